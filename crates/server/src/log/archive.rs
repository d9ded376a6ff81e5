//! Finds the committed batches that have left memory.
//!
//! While a storage server is down, these pile up by the thousand every second. An index entry for
//! each would outgrow any budget, so there is one for each *span*: a megabyte of one segment, which
//! is read whole. That is also what a subscriber that is catching up wants.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use ledgerline_protocol::{BatchNumber, GenerationId, messages::log::Batch};
use ledgerline_runtime::probe;

use super::segment::Location;

const SPAN_BYTES_MAX: u64 = 1 << 20;
/// A few subscribers may be catching up at once.
const SPANS_KEPT: usize = 4;

pub struct Archive {
    generation: GenerationId,
    /// By the last batch of each.
    spans: RefCell<BTreeMap<BatchNumber, Span>>,
    /// The contents of the spans read last, by the same key.
    kept: RefCell<VecDeque<(BatchNumber, Vec<Rc<Batch>>)>>,
}

/// Has every batch from `first` to its last that the log has, among frames of all kinds.
#[derive(Clone)]
struct Span {
    first: BatchNumber,
    location: Location,
}

impl Archive {
    pub fn new(generation: GenerationId) -> Self {
        Self { generation, spans: RefCell::default(), kept: RefCell::default() }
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

    pub fn forget_through(&self, number: BatchNumber) {
        let mut spans = self.spans.borrow_mut();
        *spans = spans.split_off(&number.next());
        if let Some(oldest) = spans.values_mut().next() {
            oldest.first = oldest.first.max(number.next());
        }
        self.kept.borrow_mut().retain(|(last, _)| *last > number);
    }

    pub async fn batch(&self, number: BatchNumber) -> Option<Rc<Batch>> {
        let (last, span) = {
            let spans = self.spans.borrow();
            let (last, span) = spans.range(number..).next().filter(|(_, of)| of.first <= number)?;
            (*last, span.clone())
        };
        let find = |batches: &[Rc<Batch>]| {
            let index = batches.binary_search_by_key(&number, |batch| batch.mark.number).ok()?;
            Some(batches[index].clone())
        };
        if let Some((_, batches)) = self.kept.borrow().iter().find(|(key, _)| *key == last) {
            return find(batches);
        }
        probe("log: read a batch from disk");
        let frames = span.location.read().await.ok()?.into_iter();
        let own = frames.filter(|frame| frame.stripe.generation == self.generation);
        let mut batches: Vec<_> = own.filter_map(|frame| frame.batch).collect();
        batches.sort_by_key(|batch| batch.mark.number);
        let found = find(&batches);
        if found.is_none() {
            probe("log: found a damaged batch");
            tracing::error!(%number, "a batch in the log is damaged; its teammates have copies");
        }
        let mut kept = self.kept.borrow_mut();
        kept.truncate(SPANS_KEPT - 1);
        kept.push_front((last, batches));
        found
    }
}
