//! Finds the committed batches that have left memory.
//!
//! While a storage server is down, these pile up by the thousand every second. An index entry for
//! each would outgrow any budget, so there is one for each *span*: a megabyte of one segment, which
//! is read whole. That is also what a subscriber that is catching up wants. Hundreds may want it at
//! once, and they share one read. With memory to spare, so do readers that are seconds apart.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    rc::Rc,
};

use futures::{
    FutureExt,
    future::{LocalBoxFuture, Shared},
};
use ledgerline_protocol::{
    BatchNumber, GenerationId,
    messages::log::{Batch, Unserved},
};
use ledgerline_runtime::probe;

use super::segment::Location;

pub const SPAN_BYTES_MAX: u64 = 1 << 20;
/// How much stays in memory for a moment, besides the newest span and those that a reader is waiting for.
const KEPT_BYTES_MAX: usize = 3 * SPAN_BYTES_MAX as usize;
const KEPT_SPANS_MAX: usize = 3;

pub struct Archive {
    generation: GenerationId,
    /// The archived spans, by the last batch of each.
    spans: RefCell<BTreeMap<BatchNumber, Span>>,
    /// The spans that were wanted last, newest first.
    kept: RefCell<VecDeque<Kept>>,
    /// For more spans than those of a moment.
    pub spare_bytes: Cell<usize>,
    /// Since the last [`Self::forget_through`].
    has_been_read: Cell<bool>,
}

struct Kept {
    numbers: RangeInclusive<BatchNumber>,
    /// A span of one batch can be far larger than the others.
    bytes: usize,
    reading: Reading,
}

impl Kept {
    fn is_awaited(&self) -> bool {
        self.reading.strong_count() > Some(1)
    }
}

/// A span's batches, in order, or `None` if the disk has failed.
type Reading = Shared<LocalBoxFuture<'static, Option<Rc<[Rc<Batch>]>>>>;

/// A stretch of a segment with every batch that the log has from `first` to the span's last, among
/// frames of all kinds.
#[derive(Clone)]
struct Span {
    first: BatchNumber,
    location: Location,
}

impl Archive {
    pub fn new(generation: GenerationId) -> Self {
        let (spans, kept, spare_bytes, has_been_read) = Default::default();
        Self { generation, spans, kept, spare_bytes, has_been_read }
    }

    /// The lowest number that may be added.
    pub fn end(&self) -> BatchNumber {
        self.spans.borrow().last_key_value().map_or(BatchNumber(0), |(last, _)| last.next())
    }

    pub fn push(&self, number: BatchNumber, location: Location) {
        assert!(number >= self.end(), "archived out of order");
        let mut spans = self.spans.borrow_mut();
        let extended = spans.last_entry().and_then(|last| {
            let location = last.get().location.joined(&location, SPAN_BYTES_MAX)?;
            Some(Span { location, ..last.remove() })
        });
        spans.insert(number, extended.unwrap_or(Span { first: number, location }));
    }

    /// Call it regularly, since it also frees what has been read.
    pub fn forget_through(&self, number: BatchNumber) {
        let mut spans = self.spans.borrow_mut();
        *spans = spans.split_off(&number.next());
        if let Some(oldest) = spans.values_mut().next() {
            oldest.first = oldest.first.max(number.next());
        }
        // The log has a stripe for each generation, and most are never read again.
        let is_in_use = self.has_been_read.take() && self.spare_bytes.get() > 0;
        self.kept
            .borrow_mut()
            .retain(|it| *it.numbers.end() > number && (is_in_use || it.is_awaited()));
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept.borrow().iter().map(|it| it.bytes).sum()
    }

    /// The first span that ends at or above `number`.
    pub fn span_from(
        &self,
        number: BatchNumber,
    ) -> Option<(RangeInclusive<BatchNumber>, Location)> {
        let spans = self.spans.borrow();
        let (&last, span) = spans.range(number..).next()?;
        Some((span.first..=last, span.location.clone()))
    }

    pub async fn batch(&self, number: BatchNumber) -> Result<Rc<Batch>, Unserved> {
        let Some(batches) = self.reading(number).ok_or(Unserved::Missing)?.await else {
            self.kept.borrow_mut().retain(|it| !it.numbers.contains(&number));
            return Err(Unserved::Unreadable);
        };
        let index = batches.binary_search_by_key(&number, |batch| batch.batch_id.number);
        index.map(|index| batches[index].clone()).map_err(|_| Unserved::Missing)
    }

    fn reading(&self, number: BatchNumber) -> Option<Reading> {
        let (spans, mut kept) = (self.spans.borrow(), self.kept.borrow_mut());
        let (&last, span) = spans.range(number..).next().filter(|(_, of)| of.first <= number)?;
        self.has_been_read.set(true);
        if let Some(found) = kept.iter().find(|it| it.numbers.contains(&number)) {
            return Some(found.reading.clone());
        }
        let reading = read(span.location.clone(), self.generation, number).boxed_local().shared();
        let (numbers, bytes) = (span.first..=last, span.location.bytes());
        kept.push_front(Kept { numbers, bytes, reading: reading.clone() });
        let (mut spans, mut bytes) = (0, 0);
        kept.retain(|it| {
            it.is_awaited() || {
                (spans, bytes) = (spans + 1, bytes + it.bytes);
                spans <= KEPT_SPANS_MAX && bytes <= KEPT_BYTES_MAX
                    || bytes <= self.spare_bytes.get()
            }
        });
        Some(reading)
    }
}

async fn read(
    span: Location,
    generation: GenerationId,
    wanted: BatchNumber,
) -> Option<Rc<[Rc<Batch>]>> {
    probe("log: read a batch from disk");
    let frames = span.read().await.ok()?.into_iter();
    let own = frames.filter(|frame| frame.stripe.generation == generation);
    let mut batches: Vec<_> = own.filter_map(|frame| frame.batch).collect();
    batches.sort_by_key(|batch| batch.batch_id.number);
    if batches.iter().all(|batch| batch.batch_id.number != wanted) {
        probe("log: found a damaged batch");
        tracing::warn!(number = %wanted, "a batch was skipped or is damaged; other logs have it");
    }
    Some(batches.into())
}
