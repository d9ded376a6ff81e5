//! A second reader of the logs, which goes on where a server with a full window has stopped.

use std::collections::VecDeque;

use ledgerline_host::cursor::{Assembler, Cursor, Unhurried};
use ledgerline_protocol::ingest::Record;
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::shard_map::WrittenOff;
use ledgerline_protocol::{BatchId, KeyRange, Mutation, Mutations, MutationsBuilder, Version};
use ledgerline_runtime::yield_now;

use crate::range_map::RangeSet;
use crate::shared::Shared;
use crate::work::Work;

const STEP_WORK: usize = 256;

pub struct Stream {
    cursor: Cursor,
    reader: Unhurried,
    assembler: Assembler<MutationsBuilder>,
    entries: VecDeque<Entry>,
    /// The server has judged the write-offs up to this version.
    applied: Version,
    work: Work,
}

/// A batch, with the chunks of the large commit that it delivers.
pub struct Committed {
    pub id: BatchId,
    chunks: Mutations,
    own: Mutations,
}

impl Committed {
    pub fn mutations(&self) -> impl Iterator<Item = Mutation<'_>> {
        self.chunks.iter().chain(self.own.iter())
    }

    /// The ranges that it gives rows without a mutation.
    pub fn ingested(&self) -> impl Iterator<Item = KeyRange> {
        Record::all_in(&self.own, self.id.version).map(|record| record.range)
    }
}

impl Stream {
    pub fn after<'a>(
        shared: &Shared,
        position: BatchId,
        ranges: impl Iterator<Item = &'a KeyRange>,
    ) -> Self {
        let ranges = RangeSet::from_iter(ranges.cloned().chain([WrittenOff::KEYS, Record::KEYS]));
        Self {
            cursor: Cursor::after(shared.host.clone(), position.number, ranges.ranges().collect()),
            reader: Unhurried::default(),
            // With no budget, it keeps one commit at a time.
            assembler: Assembler::new(0),
            entries: VecDeque::new(),
            applied: shared.store.borrow().applied().version,
            work: Work::up_to(STEP_WORK),
        }
    }

    /// Waits for the next batch. `None` if the logs do not give it. Safe to cancel.
    pub async fn wait(&mut self) -> Option<()> {
        if self.entries.is_empty() {
            self.entries = self.cursor.next(&self.reader).await.ok()?.into();
        }
        let Entry { batch_id, mutations, .. } = &self.entries[0];
        // The clear of a write-off must spare this store's rows, and so must all later ones.
        if batch_id.version > self.applied
            && mutations.iter().any(|it| WrittenOff::KEYS.contains(it.key))
        {
            return std::future::pending().await;
        }
        Some(())
    }

    pub async fn next(&mut self) -> Option<Committed> {
        self.wait().await?;
        self.pace(0).await;
        let chunks = self.assembler.on_entry(&self.entries[0], &self.cursor, &self.reader).await;
        let chunks = chunks.ok()?.unwrap_or_default().finish();
        let Entry { batch_id, mutations, .. } = self.entries.pop_front().expect("it has come");
        Some(Committed { id: batch_id, chunks, own: mutations })
    }

    /// Counts the work for a mutation of this size, and lets other tasks in when that is due.
    pub async fn pace(&mut self, bytes: usize) {
        self.work.spend_on(bytes);
        if self.work.renew_if_spent() {
            yield_now().await;
        }
    }
}
