//! Picking each subscriber's mutations out of a batch.
//!
//! Every storage server is served every batch, so reading the whole batch for each makes one
//! commit cost more with every server added. A batch that many subscribers want is therefore sorted
//! by key, once. Each subscriber's ranges and the sorted keys then leap over each other, and the
//! mutations of other servers are never looked at.
//!
//! A backup's workers are as many, and may be seconds behind and apart. So a log that has memory to spare keeps
//! the indexes until their batches are trimmed.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
};

use ledgerline_protocol::{
    BatchNumber, Mutation, MutationKind, Mutations, RangeList,
    messages::log::{Batch, ChunkedCommit},
    shared_bytes,
};
use ledgerline_runtime::{probe, provoke};

/// Sorting a batch costs about as much as reading it this many times.
const READERS_WORTH_A_SORT: u32 = 8;
/// Subscribers that keep up are all within an [interval](ledgerline_host::pacing::stream) of each other. Beyond the
/// first number, batches are remembered only while their indexes together are no larger than one may be.
const BATCHES_REMEMBERED: RangeInclusive<usize> = 8..=64;
/// Sorting more would hold up the node's thread. Other tasks get in between two subscribers' reads.
const SORTED_MUTATIONS_MAX: usize = 40_000;

/// What remembering a batch takes, beside its index.
const OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub struct MutationFilter {
    remembered: RefCell<Remembered>,
    /// The most subscribers that have read one of the last batches, which is the best guess for the next.
    readers_expected: Cell<u32>,
    /// For more batches than the subscribers that keep up need.
    pub spare_bytes: Cell<usize>,
}

#[derive(Default)]
struct Remembered {
    batches: BTreeMap<BatchNumber, Recent>,
    /// In which they were first read.
    order: VecDeque<BatchNumber>,
    /// The mutations in all indexes.
    sorted: usize,
}

#[derive(Default)]
struct Recent {
    readers: u32,
    index: Option<Index>,
}

/// Places in one batch's packed mutations.
struct Index {
    /// The key and the whole of each mutation that touches one key, in key order.
    points: Vec<(Range<usize>, Range<usize>)>,
    /// Range clears are rare, and every subscriber looks at them all.
    clears: Vec<Range<usize>>,
}

impl MutationFilter {
    /// The mutations that touch `ranges`, in their order.
    pub fn select(&self, batch: &Batch, ranges: &RangeList) -> Mutations {
        let Batch { batch_id, mutations, .. } = batch;
        let (remembered, number) = (&mut *self.remembered.borrow_mut(), batch_id.number);
        if !remembered.batches.contains_key(&number) && !self.make_room(remembered, number) {
            return read_through(mutations, ranges);
        }
        let Recent { readers, index } = remembered.batches.entry(number).or_default();
        *readers += 1;
        if self.readers_expected.get().max(*readers) < READERS_WORTH_A_SORT
            && !provoke("log: sorted a batch for few subscribers")
        {
            return read_through(mutations, ranges);
        }
        let is_huge = || mutations.iter().nth(SORTED_MUTATIONS_MAX).is_some();
        if index.is_none() && is_huge() {
            return read_through(mutations, ranges);
        }
        let sort = || {
            let index = Index::of(mutations);
            remembered.sorted += index.len();
            index
        };
        index.get_or_insert_with(sort).select(mutations, ranges)
    }

    /// Returns whether the batch is to be remembered.
    fn make_room(&self, remembered: &mut Remembered, number: BatchNumber) -> bool {
        let spare_bytes = self.spare_bytes.get();
        let is_oldest = remembered.batches.keys().next().is_some_and(|first| number < *first);
        if spare_bytes == 0 && is_oldest && remembered.is_full(0) {
            return false;
        }
        if remembered.batches.len() >= *BATCHES_REMEMBERED.start() {
            let newest = remembered.batches.values().rev().take(*BATCHES_REMEMBERED.end());
            self.readers_expected.set(newest.map(|it| it.readers).max().unwrap_or_default());
        }
        while remembered.is_full(spare_bytes) {
            let first = remembered.order.pop_front().expect("there are several");
            remembered.remove(first);
        }
        remembered.order.push_back(number);
        true
    }

    pub fn has_many_readers(&self) -> bool {
        self.readers_expected.get() >= READERS_WORTH_A_SORT
            || provoke("log: lent memory for few subscribers")
    }

    pub fn forget_through(&self, last: BatchNumber) {
        let remembered = &mut *self.remembered.borrow_mut();
        remembered.order.retain(|number| *number > last);
        while let Some(&first) = remembered.batches.keys().next().filter(|first| **first <= last) {
            remembered.remove(first);
        }
    }
}

impl Remembered {
    fn is_full(&self, spare_bytes: usize) -> bool {
        let count = self.batches.len();
        let bytes = count * OVERHEAD_BYTES + self.sorted * size_of::<[Range<usize>; 2]>();
        bytes >= spare_bytes
            && (count >= *BATCHES_REMEMBERED.end()
                || count >= *BATCHES_REMEMBERED.start() && self.sorted > SORTED_MUTATIONS_MAX)
    }

    fn remove(&mut self, number: BatchNumber) {
        let index = self.batches.remove(&number).and_then(|it| it.index);
        self.sorted -= index.map_or(0, |it| it.len());
    }
}

impl Index {
    fn of(mutations: &Mutations) -> Self {
        probe("log: sorted a batch for its many subscribers");
        let (mut points, mut clears) = (Vec::new(), Vec::new());
        for (mutation, place) in mutations.placed() {
            let key_end = place.end - mutation.operand.len();
            match mutation.kind {
                MutationKind::ClearRange => clears.push(place),
                _ => points.push((key_end - mutation.key.len()..key_end, place)),
            }
        }
        let packed = &mutations.packed()[..];
        points.sort_by_key(|(key, _)| &packed[key.clone()]);
        points.shrink_to_fit();
        Self { points, clears }
    }

    fn len(&self) -> usize {
        self.points.len() + self.clears.len()
    }

    fn select(&self, mutations: &Mutations, ranges: &RangeList) -> Mutations {
        let packed = &mutations.packed()[..];
        let (mut points, mut at, mut places) = (&self.points[..], 0, Vec::new());
        while let Some((first, _)) = points.first() {
            at = ranges.first_ending_after(&packed[first.clone()], at);
            let Some((begin, end)) = ranges.get(at) else { break };
            points = &points[points.partition_point(|(key, _)| packed[key.clone()] < *begin)..];
            let inside = points.iter().take_while(|(key, _)| packed[key.clone()] < *end).count();
            places.extend(points[..inside].iter().map(|(_, place)| place.clone()));
            (points, at) = (&points[inside..], at + 1);
        }
        for place in &self.clears {
            let clear = mutations.slice(place.clone());
            if clear.iter().any(|clear| touches(&clear, ranges, &mut 0)) {
                places.push(place.clone());
            }
        }
        places.sort_unstable_by_key(|place| place.start);
        mutations.picked(places)
    }
}

pub fn filter_chunk(chunked_commit: &ChunkedCommit, ranges: &RangeList) -> ChunkedCommit {
    match *chunked_commit {
        ChunkedCommit::Chunk { first, ref mutations } => {
            ChunkedCommit::Chunk { first, mutations: read_through(mutations, ranges) }
        }
        ChunkedCommit::Delivery { first } => ChunkedCommit::Delivery { first },
    }
}

fn read_through(mutations: &Mutations, ranges: &RangeList) -> Mutations {
    // A transaction's keys tend to lie together, so most have the prefix that decided the one before.
    let (mut at, mut decided) = (0, None::<(&[u8], bool)>);
    let wanted = mutations.placed().filter(|&(mutation, _)| match decided {
        _ if mutation.kind == MutationKind::ClearRange => touches(&mutation, ranges, &mut at),
        Some((prefix, is_wanted)) if mutation.key.starts_with(prefix) => is_wanted,
        _ => {
            let is_wanted = touches(&mutation, ranges, &mut at);
            decided = deciding_prefix(mutation.key, ranges, at).map(|prefix| (prefix, is_wanted));
            is_wanted
        }
    });
    mutations.picked(wanted.map(|(_, place)| place))
}

/// A prefix of `key` with which no bound begins, so that all keys that have it lie between the same two.
/// The range `at` is the first that ends after `key`.
fn deciding_prefix<'a>(key: &'a [u8], ranges: &RangeList, at: usize) -> Option<&'a [u8]> {
    let before = at.checked_sub(1).and_then(|before| ranges.get(before));
    let (low, high) = match ranges.get(at) {
        Some((begin, end)) if begin <= key => (begin, end),
        after => (before.unwrap_or_default().1, after.unwrap_or_default().0),
    };
    key.get(..=shared_bytes(key, low).max(shared_bytes(key, high)))
}

fn touches(mutation: &Mutation<'_>, ranges: &RangeList, at: &mut usize) -> bool {
    *at = ranges.first_ending_after(mutation.key, *at);
    ranges.get(*at).is_some_and(|(begin, _)| match mutation.kind {
        MutationKind::ClearRange => begin < mutation.operand,
        _ => begin <= mutation.key,
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BatchId, KeyRange};
    use proptest::{collection, prelude::*};

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        collection::vec(0..4u8, 0..4)
    }

    #[test]
    fn indexes_are_kept_for_late_subscribers_within_the_spare_memory() {
        let keys = Vec::from_iter((0..1000u16).map(u16::to_be_bytes));
        let sets = keys.iter().map(|key| Mutation::new(MutationKind::Set, key, b""));
        let (mutations, ranges) = (sets.collect::<Mutations>(), RangeList::default());
        let kept_with = |spare_bytes| {
            let filter = MutationFilter::default();
            filter.spare_bytes.set(spare_bytes);
            // Then from the start again, as a backup's workers that have fallen behind.
            for number in (0..300).chain(0..20).map(BatchNumber) {
                let (batch_id, mutations) =
                    (BatchId { number, ..BatchId::ORIGIN }, mutations.clone());
                let batch =
                    Batch { batch_id, commits: Vec::new(), mutations, chunked_commit: None };
                (0..10).for_each(|_| drop(filter.select(&batch, &ranges)));
            }
            let has_old = filter.remembered.borrow().batches.contains_key(&BatchNumber(10));
            let sorted = filter.remembered.borrow().sorted;
            filter.forget_through(BatchNumber(300));
            assert_eq!(filter.remembered.borrow().sorted, 0);
            (has_old, sorted)
        };
        assert_eq!(
            [0, 3_200_000, 32_000_000].map(kept_with),
            [(false, 41_000), (true, 100_000), (true, 300_000)]
        );
    }

    proptest! {
        #[test]
        fn an_index_picks_what_reading_through_does(
            bounds in collection::btree_set(key(), 0..12),
            writes in collection::vec((key(), key(), 0..5), 0..40),
        ) {
            let bounds = Vec::from_iter(bounds);
            let pairs = bounds.as_chunks().0.iter().cloned();
            let ranges: Vec<_> = pairs.map(|[begin, end]| KeyRange::new(begin, end)).collect();
            let ranges = RangeList::from_iter(&ranges);
            let mutations = Mutations::from_iter(writes.iter().map(|(key, operand, dice)| {
                let kind = if *dice == 0 { MutationKind::ClearRange } else { MutationKind::Set };
                Mutation::new(kind, key, operand)
            }));
            let indexed = Index::of(&mutations).select(&mutations, &ranges);
            prop_assert_eq!(indexed, read_through(&mutations, &ranges));
        }
    }
}
