//! What a log holds of one generation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use futures::{channel::oneshot, future::Shared};
use ledgerline_protocol::{
    BatchId, BatchNumber, ClusterState, FoundingId, GenerationId, Version,
    limits::WINDOW_VERSIONS,
    messages::log::{Batch, LogError, Marks, Memory, SealReply, Stripe, Unserved},
};
use ledgerline_runtime::{Instant, Signal};

use super::{
    archive::{Archive, SPAN_BYTES_MAX},
    coverage::Coverage,
    cuts::Cuts,
    filter::MutationFilter,
    left_behind::LeftBehind,
    segment::Location,
    segment_name::Writer,
    staged_payloads::StagedPayloads,
};

/// One step of a scrub looks at no more batches outside the archive.
const CHECKED_AT_ONCE_MAX: usize = 4096;

/// Ends once a batch is on disk, or never will be.
pub type Filing = Shared<oneshot::Receiver<Result<(), LogError>>>;

pub struct Replica {
    pub stripe: Stripe,
    pub memory: Memory,
    /// Who wrote the oldest segment that an earlier boot has left of the stripe.
    pub writer: Option<Writer>,
    pub sealed: Cell<bool>,
    /// The highest watermark that the log has heard of.
    pub watermark: Signal<BatchId>,
    /// Likewise the [filed mark](Marks). The tail begins after it.
    pub filed: Cell<BatchId>,
    pub staging: Signal<StagedPayloads>,
    /// This boot [spools](super::spool) the stripe.
    pub spools: bool,
    /// Then, the batches above the filed mark whose decisions have come.
    pub filings: RefCell<BTreeMap<BatchNumber, Filing>>,
    pub cuts: Cuts,
    pub left_behind: LeftBehind,
    /// The batch that the log took last.
    pub latest: Signal<BatchNumber>,
    pub filter: MutationFilter,
    pub coverage: RefCell<Coverage>,
    /// Until then the log fetches every batch that it lacks, and not only the damaged ones.
    pub fill_until: Cell<Instant>,
    /// A batch that is here as well as in `archive` has been written again since.
    batches: RefCell<BTreeMap<BatchNumber, Held>>,
    /// Takes over the oldest of `batches`, once they are committed and only on disk.
    archive: Archive,
}

/// One batch, in memory, on disk, or both.
struct Held {
    version: Version,
    cached: Option<Rc<Batch>>,
    location: Option<Location>,
}

impl Replica {
    pub fn new(stripe: Stripe, memory: Memory, writer: Option<Writer>, spools: bool) -> Rc<Self> {
        Rc::new(Self {
            stripe,
            memory,
            writer,
            sealed: Cell::new(memory != Memory::Unbroken),
            watermark: Signal::default(),
            filed: Cell::default(),
            staging: Signal::new(StagedPayloads::new(spools)),
            spools,
            filings: RefCell::default(),
            cuts: Cuts::default(),
            left_behind: LeftBehind::default(),
            latest: Signal::default(),
            filter: MutationFilter::default(),
            coverage: Coverage::new(stripe).into(),
            fill_until: Cell::default(),
            batches: RefCell::default(),
            archive: Archive::new(stripe.generation),
        })
    }

    /// Whether `founding` wrote the stripe, or has its generation as the `current` one.
    pub fn is_in_history(
        &self,
        founding: Option<FoundingId>,
        current: Option<GenerationId>,
    ) -> bool {
        self.writer.is_none_or(|writer| Some(writer.founding) == founding)
            || current == Some(self.stripe.generation)
    }

    pub fn marks(&self) -> Marks {
        Marks { watermark: self.watermark.get(), filed: self.filed.get() }
    }

    pub fn raise(&self, Marks { watermark, filed }: Marks) {
        self.raise_watermark(watermark.max(filed));
        if filed > self.filed.get() {
            self.filed.set(filed);
            self.cuts.on_filed(filed);
            if self.spools {
                self.staging.update(|staging| staging.on_filed(filed));
                self.filings.replace_with(|filings| filings.split_off(&filed.number.next()));
            }
        }
    }

    pub fn raise_watermark(&self, watermark: BatchId) {
        if watermark > self.watermark.get() {
            let old = self.watermark.get();
            assert!(watermark.number > old.number, "one batch has two versions");
            assert!(watermark.version > old.version, "versions must rise with numbers");
            self.watermark.set(watermark);
        }
    }

    /// The last batch that is known to be filed in this generation. `None` if it is not a chosen one
    /// that is still kept.
    pub fn committed_end(&self, cluster_state: &ClusterState) -> Option<BatchNumber> {
        let mut sets = cluster_state.log_sets();
        sets.find(|logs| logs.generation == self.stripe.generation)?;
        Some(sets.next().map_or(self.filed.get().number, |next| next.first.previous()))
    }

    /// Whether a peer's batch can be of this generation, by all that the log knows of it.
    pub fn agrees_with(&self, BatchId { number, version }: BatchId) -> bool {
        let watermark = self.watermark.get();
        number.cmp(&watermark.number) == version.cmp(&watermark.version)
            && self.version_of(number).is_none_or(|known| known == version)
    }

    pub fn insert_cached(&self, batch: Rc<Batch>) {
        let BatchId { number, version } = batch.batch_id;
        assert_eq!(self.stripe.number_from(number), number, "the batch is another team's");
        let held = Held { version, cached: Some(batch), location: None };
        self.batches.borrow_mut().insert(number, held);
        self.latest.set(number);
    }

    /// Gives up a batch that this log has not written, and that three others have.
    pub fn skip(&self, number: BatchNumber) {
        assert!(number <= self.filed.get().number, "skipped a batch that a recovery may need");
        self.batches.borrow_mut().remove(&number);
    }

    /// Whether the batch is in memory, or was a moment ago.
    pub fn has_recent(&self, number: BatchNumber) -> bool {
        self.batches.borrow().contains_key(&number)
    }

    pub fn insert_location(&self, BatchId { number, version }: BatchId, location: Location) {
        let mut batches = self.batches.borrow_mut();
        let held = batches.entry(number).or_insert(Held { version, cached: None, location: None });
        assert_eq!(held.version, version, "one batch has two versions");
        held.location = Some(location);
        self.coverage.borrow_mut().on_written(number);
        self.archive_oldest(&mut batches);
    }

    fn archive_oldest(&self, batches: &mut BTreeMap<BatchNumber, Held>) {
        let committed = self.filed.get().number;
        while let Some((&number, Held { cached: None, location: Some(location), .. })) =
            batches.range(self.archive.end()..).next()
            && number <= committed
        {
            self.archive.push(number, location.clone());
            batches.remove(&number);
        }
    }

    pub fn cached(&self, number: BatchNumber) -> Option<Rc<Batch>> {
        self.batches.borrow().get(&number)?.cached.clone()
    }

    /// Leaves a batch to the disk, unless a recovery might still need it from this log alone.
    pub fn uncache(&self, number: BatchNumber) -> bool {
        let mut batches = self.batches.borrow_mut();
        let Some(held) = batches.get_mut(&number) else { return true };
        if number > self.filed.get().number || held.location.is_none() {
            return false;
        }
        held.cached = None;
        self.archive_oldest(&mut batches);
        true
    }

    pub fn forget_through(&self, number: BatchNumber) {
        let mut batches = self.batches.borrow_mut();
        *batches = batches.split_off(&number.next());
        self.archive.forget_through(number);
        self.filter.forget_through(number);
        self.coverage.borrow_mut().forget_through(number);
    }

    /// Lets many subscribers that are behind share the work of reading and of sorting, with so many `bytes` for each.
    pub fn lend(&self, bytes: usize) {
        let bytes = if self.filter.has_many_readers() { bytes } else { 0 };
        self.filter.spare_bytes.set(bytes);
        self.archive.spare_bytes.set(bytes);
    }

    /// Of the archived batches that are in memory again.
    pub fn read_back_bytes(&self) -> usize {
        self.archive.kept_bytes()
    }

    /// A batch's version, or `None` if only the disk can tell.
    pub fn version_of(&self, number: BatchNumber) -> Option<Version> {
        self.batches.borrow().get(&number).map(|held| held.version)
    }

    /// Whether [`Self::batch`] may have to read the disk.
    pub fn is_on_disk(&self, number: BatchNumber) -> bool {
        let held = self.batches.borrow().get(&number).map(|held| held.cached.is_none());
        held.unwrap_or_else(|| number < self.archive.end())
    }

    /// About how large a batch is. Zero for one that is archived, or not here.
    pub fn bytes_of(&self, number: BatchNumber) -> usize {
        match self.batches.borrow().get(&number) {
            Some(Held { cached: Some(batch), .. }) => batch.bytes(),
            Some(Held { location: Some(location), .. }) => location.bytes(),
            _ => 0,
        }
    }

    pub async fn batch(&self, number: BatchNumber) -> Option<Rc<Batch>> {
        self.try_batch(number).await.ok()
    }

    pub async fn try_batch(&self, number: BatchNumber) -> Result<Rc<Batch>, Unserved> {
        let batch = self.read(number).await;
        if batch.is_err() {
            self.coverage.borrow_mut().on_unreadable(number);
        }
        batch
    }

    async fn read(&self, number: BatchNumber) -> Result<Rc<Batch>, Unserved> {
        let location = match self.batches.borrow().get(&number) {
            Some(Held { cached: Some(batch), .. }) => return Ok(batch.clone()),
            held => held.and_then(|held| held.location.clone()),
        };
        let Some(location) = location else { return self.archive.batch(number).await };
        let frame = location.read().await.map_err(|_| Unserved::Unreadable)?.pop();
        if frame.is_none() && self.is_at(number, &location) {
            self.batches.borrow_mut().remove(&number);
            tracing::error!(%number, "a batch in the log is damaged; its teammates have copies");
        }
        frame.and_then(|frame| frame.batch).ok_or(Unserved::Missing)
    }

    fn is_at(&self, number: BatchNumber, location: &Location) -> bool {
        self.batches.borrow().get(&number).is_some_and(|it| it.location.as_ref() == Some(location))
    }

    /// Reads back the next few batches that are only on disk, and not in the archive. Returns where to go on,
    /// and the bytes read.
    pub async fn check_unarchived(&self, from: BatchNumber) -> (Option<BatchNumber>, usize) {
        let (mut due, mut span, mut next) = (Vec::new(), None::<Location>, None);
        for (count, (&number, held)) in self.batches.borrow().range(from..).enumerate() {
            let location = held.location.as_ref().filter(|_| held.cached.is_none());
            let wider = location.map(|at| match &span {
                Some(span) => span.joined(at, SPAN_BYTES_MAX),
                None => Some(at.clone()),
            });
            if count == CHECKED_AT_ONCE_MAX || wider == Some(None) {
                next = Some(number);
                break;
            }
            due.extend(location.map(|at| (number, at.clone())));
            span = wider.flatten().or(span);
        }
        let Some(span) = span else { return (next, 0) };
        let intact = span.check(self.stripe.generation).await;
        // One that has been archived meanwhile is checked there.
        for (number, _) in due.iter().filter(|(number, at)| self.is_at(*number, at)) {
            self.on_checked(*number, intact.contains(number));
        }
        (next, span.len + span.referred)
    }

    /// Likewise for the next span of the archive, if there is one.
    pub async fn check_archived(&self, from: BatchNumber) -> Option<(BatchNumber, usize)> {
        let (numbers, span) = self.archive.span_from(from)?;
        let intact = span.check(self.stripe.generation).await;
        let (first, last) = (self.stripe.number_from(*numbers.start()), *numbers.end());
        let numbers = (first.0..=last.0).step_by(self.stripe.stride.get() as usize);
        for number in numbers.map(BatchNumber).filter(|number| !self.has_recent(*number)) {
            self.on_checked(number, intact.contains(&number));
        }
        Some((last.next(), span.len + span.referred))
    }

    fn on_checked(&self, number: BatchNumber, is_intact: bool) {
        match is_intact {
            true => self.coverage.borrow_mut().on_readable(number),
            false => self.coverage.borrow_mut().on_unreadable(number),
        }
    }

    /// From now on the replica takes no batch and confirms no read version.
    pub fn close(&self) {
        self.sealed.set(true);
        if !self.spools {
            self.staging.update(StagedPayloads::clear);
        }
    }

    /// The last batch that the log holds, or has heard to be committed. If it spools, it may have parts of
    /// later ones, which have no version yet or lie unread on its disk. A window's worth covers those.
    pub fn newest_version(&self) -> Version {
        let held = self.batches.borrow().last_key_value().map(|(_, held)| held.version);
        let known = self.watermark.get().max(self.cuts.end()).version.max(held.unwrap_or_default());
        let has_parts = self.spools || !self.left_behind.segments.borrow().is_empty();
        known.plus(if has_parts { WINDOW_VERSIONS } else { 0 })
    }

    /// Includes what is still being written, so once the replica is closed it covers all that will ever be acknowledged.
    pub fn seal_reply(&self, has_bad_blocks: bool) -> SealReply {
        let watermark = self.filed.get();
        let batches = self.batches.borrow();
        let tail = batches.range(watermark.number.next()..);
        let tail = tail.map(|(&number, held)| BatchId { number, version: held.version }).collect();
        let (memory, decisions) = (self.memory, self.cuts.decisions());
        SealReply { memory, watermark, tail, decisions, has_bad_blocks }
    }
}
