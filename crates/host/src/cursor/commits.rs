//! A cursor that starts at a version instead of a batch number, and yields chunked commits whole.

use std::{cell::Cell, collections::VecDeque, rc::Rc};

use futures::{future::OptionFuture, lock::Mutex};
use ledgerline_protocol::{
    Key, KeyRange, Mutations, MutationsBuilder, RangeList, Version,
    ingest::Record,
    messages::{
        changes::Committed,
        log::{ChunkedCommit, Entry},
    },
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Instant, yield_now};

use super::{
    chunks::{Assembler, Chunks},
    position::Cursor,
    reader::{Hedges, NoEntry, Reader},
    seek,
};
use crate::Host;

/// The reader's memory budget. The assembler takes a part of it, for the chunks of commits that
/// overlap.
const BUDGET_BYTES: usize = 64 << 20;
/// A log sends this much ahead to a reader that is behind, which then gets entries in full groups.
const READ_AHEAD_BYTES: usize = 2 << 20;
const READ_AHEAD_GROUPS: usize = 16;

/// What was committed to one key range, version by version.
pub struct CommitReader {
    /// The version of the batch after which it has begun.
    pub origin: Version,
    cursor: Cursor,
    /// The end of the range. The cursor also follows the records of ingestions, which lie beyond it.
    end: Option<Key>,
    assembler: Assembler<MutationsBuilder>,
    /// Entries that have been read, but not yet handed over.
    entries: VecDeque<Entry>,
    /// Of those that were read last.
    group_bytes: usize,
    reader: BackgroundReader,
    fetching: Rc<Mutex<()>>,
}

/// A cursor's owner that never waits for a particular version, and so prompts no hedging.
struct BackgroundReader {
    hedges: Hedges,
    rpc: Rpc,
    is_entry_arriving: Rc<Cell<bool>>,
    /// The search for it reads no mutations, and would wait for a frozen log at many of its steps.
    has_position: bool,
}

impl CommitReader {
    /// It may read far more than storage does, so give it [separate](Rpc::separate) connections.
    pub async fn after(
        host: &Rc<Host>,
        rpc: Rpc,
        version: Version,
        range: &KeyRange,
    ) -> Result<Self, NoEntry> {
        let ranges = RangeList::from_iter([range, &Record::KEYS]);
        Ok(Self { end: Some(range.end.clone()), ..Self::of_all(host, rpc, version, ranges).await? })
    }

    /// Likewise for any `ranges`, where no ingestion can happen.
    pub async fn of_all(
        host: &Rc<Host>,
        rpc: Rpc,
        version: Version,
        ranges: RangeList,
    ) -> Result<Self, NoEntry> {
        let (hedges, is_entry_arriving) = Default::default();
        let mut reader = BackgroundReader { hedges, rpc, is_entry_arriving, has_position: false };
        let position = seek::position_at(host, version, &reader).await?;
        reader.has_position = true;
        let cursor = Cursor::after(host.clone(), position.number, ranges);
        let (assembler, entries) = (Assembler::new(BUDGET_BYTES), VecDeque::new());
        Ok(Self {
            origin: position.version,
            cursor,
            end: None,
            assembler,
            entries,
            group_bytes: 0,
            reader,
            fetching: Rc::default(),
        })
    }

    /// Readers that share `fetching` take turns to fetch the chunks that they have missed.
    pub fn sharing(self, fetching: &Rc<Mutex<()>>) -> Self {
        Self { fetching: fetching.clone(), ..self }
    }

    /// About what has come from the logs, and has not been handed over.
    pub fn bytes(&self) -> usize {
        self.assembler.bytes()
            + self.group_bytes * usize::from(self.has_more())
            + READ_AHEAD_BYTES.min(self.group_bytes * READ_AHEAD_GROUPS)
    }

    /// The next batch, whether it touches the range or not. Range clears are not cut to fit. An
    /// error loses nothing, and nor does cancelling.
    pub async fn next(&mut self) -> Result<Committed, NoEntry> {
        if self.entries.is_empty() {
            // A reader that is catching up would otherwise keep the node's other work out.
            yield_now().await;
            self.entries = self.cursor.next(&self.reader).await?.into();
            self.group_bytes = self.entries.iter().map(Entry::bytes).sum();
        }
        let Entry { batch_id, mutations, .. } = &mut self.entries[0];
        if let Some(end) = &self.end
            && mutations.iter().any(|it| it.key >= end)
        {
            // The logs never had the rows of an ingestion.
            if Record::all_in(mutations, batch_id.version).next().is_some() {
                return Err(NoEntry::Trimmed);
            }
            *mutations = mutations.iter().filter(|it| it.key < end).collect();
        }
        let is_delivery =
            matches!(self.entries[0].chunked_commit, Some(ChunkedCommit::Delivery { .. }));
        let _turn = OptionFuture::from(is_delivery.then(|| self.fetching.lock())).await;
        let chunks = self.assembler.on_entry(&self.entries[0], &self.cursor, &self.reader).await?;
        let Entry { batch_id, mut mutations, .. } = self.entries.pop_front().expect("just seen");
        if let Some(mut all) = chunks {
            all.extend(&mutations);
            mutations = all.finish();
        }
        Ok(Committed { version: batch_id.version, mutations })
    }

    /// Set a few times a second while [`Self::next`] waits for a large entry that is on its way.
    pub fn is_entry_arriving(&self) -> Rc<Cell<bool>> {
        self.reader.is_entry_arriving.clone()
    }

    /// Whether the next batch has arrived already.
    pub fn has_more(&self) -> bool {
        !self.entries.is_empty()
    }
}

impl Chunks for MutationsBuilder {
    fn new(_budget_bytes: usize) -> Self {
        Self::default()
    }

    fn push(&mut self, chunk: Mutations) {
        self.extend(&chunk);
    }

    fn bytes(&self) -> usize {
        self.len()
    }
}

impl Reader for BackgroundReader {
    fn wanted_since(&self) -> Option<Instant> {
        None
    }

    async fn wants_more(&self) {
        std::future::pending().await
    }

    fn hedges(&self) -> &Hedges {
        &self.hedges
    }

    fn on_large_entry(&self) {
        self.is_entry_arriving.set(true);
    }

    fn is_patient(&self) -> bool {
        self.has_position
    }

    fn rpc(&self) -> Option<&Rpc> {
        Some(&self.rpc)
    }
}
