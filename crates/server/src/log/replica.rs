//! What a log holds of one generation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use ledgerline_protocol::{
    BatchId, BatchNumber, Version,
    messages::log::{Batch, Memory, SealReply, Stripe},
};
use ledgerline_runtime::Signal;

use super::{
    archive::Archive, coverage::Coverage, filter::MutationFilter, segment::Location,
    staged_payloads::StagedPayloads,
};

pub struct Replica {
    pub stripe: Stripe,
    pub memory: Memory,
    pub sealed: Cell<bool>,
    /// The highest watermark that the log has heard of.
    pub watermark: Signal<BatchId>,
    pub staging: Signal<StagedPayloads>,
    /// The batch that the log took last.
    pub latest: Signal<BatchNumber>,
    pub filter: MutationFilter,
    pub coverage: RefCell<Coverage>,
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
    pub fn new(stripe: Stripe, memory: Memory) -> Rc<Self> {
        Rc::new(Self {
            stripe,
            memory,
            sealed: Cell::new(memory != Memory::Unbroken),
            watermark: Signal::default(),
            staging: Signal::default(),
            latest: Signal::default(),
            filter: MutationFilter::default(),
            coverage: Coverage::new(stripe).into(),
            batches: RefCell::default(),
            archive: Archive::new(stripe.generation),
        })
    }

    pub fn raise_watermark(&self, watermark: BatchId) {
        if watermark > self.watermark.get() {
            let old = self.watermark.get();
            assert!(watermark.number > old.number, "one batch has two versions");
            assert!(watermark.version > old.version, "versions must rise with numbers");
            self.watermark.set(watermark);
        }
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
        assert!(number <= self.watermark.get().number, "skipped a batch that a recovery may need");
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
        let committed = self.watermark.get().number;
        while let Some((&number, Held { cached: None, location: Some(location), .. })) =
            batches.range(self.archive.end()..).next()
            && number <= committed
        {
            self.archive.push(number, location.clone());
            batches.remove(&number);
        }
    }

    /// Leaves a batch to the disk, unless a recovery might still need it from this log alone.
    pub fn uncache(&self, number: BatchNumber) -> bool {
        let mut batches = self.batches.borrow_mut();
        let Some(held) = batches.get_mut(&number) else { return true };
        if number > self.watermark.get().number || held.location.is_none() {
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
        self.coverage.borrow_mut().forget_through(number);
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
            Some(Held { location: Some(location), .. }) => location.len,
            _ => 0,
        }
    }

    pub async fn batch(&self, number: BatchNumber) -> Option<Rc<Batch>> {
        let batch = self.read(number).await;
        if batch.is_none() {
            self.coverage.borrow_mut().on_unreadable(number);
        }
        batch
    }

    async fn read(&self, number: BatchNumber) -> Option<Rc<Batch>> {
        let location = match self.batches.borrow().get(&number) {
            Some(Held { cached: Some(batch), .. }) => return Some(batch.clone()),
            held => held.and_then(|held| held.location.clone()),
        };
        let Some(location) = location else { return self.archive.batch(number).await };
        let frame = location.read().await.ok()?.pop();
        if frame.is_none() && self.batches.borrow_mut().remove(&number).is_some() {
            tracing::error!(%number, "a batch in the log is damaged; its teammates have copies");
        }
        frame?.batch
    }

    /// From now on the replica takes no batch and confirms no read version.
    pub fn close(&self) {
        self.sealed.set(true);
        self.staging.update(StagedPayloads::clear);
    }

    /// Closes the replica, and says what it holds. That includes batches whose write is still under
    /// way, so it covers all that will ever be acknowledged.
    pub fn seal(&self) -> SealReply {
        self.close();
        let watermark = self.watermark.get();
        let batches = self.batches.borrow();
        let tail = batches.range(watermark.number.next()..);
        let tail = tail.map(|(&number, held)| BatchId { number, version: held.version }).collect();
        SealReply { memory: self.memory, watermark, tail }
    }
}
