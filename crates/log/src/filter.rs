//! Picking each subscriber's mutations out of a batch.
//!
//! Every storage server is served every batch, so reading the whole batch for each makes one
//! commit cost more with every server added. A batch that many subscribers want is therefore sorted
//! by key, once. Each subscriber's ranges and the sorted keys then leap over each other, and the
//! mutations of other servers are never looked at.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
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

#[derive(Default)]
pub struct MutationFilter {
    recent: RefCell<BTreeMap<BatchNumber, Recent>>,
    /// How many subscribers read the last batch to be forgotten, which is the best guess for the
    /// next.
    readers_expected: Cell<u32>,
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
    clears: Vec<(Mutations, Range<usize>)>,
}

impl MutationFilter {
    /// The mutations that touch `ranges`, in their order.
    pub fn select(&self, batch: &Batch, ranges: &RangeList) -> Mutations {
        let Batch { batch_id, mutations, .. } = batch;
        let mut recent = self.recent.borrow_mut();
        while !recent.contains_key(&batch_id.number) && is_full(&recent) {
            let oldest = recent.first_entry().expect("there are several");
            if batch_id.number < *oldest.key() {
                return read_through(mutations, ranges);
            }
            self.readers_expected.set(oldest.remove().readers);
        }
        let Recent { readers, index } = recent.entry(batch_id.number).or_default();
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
        index.get_or_insert_with(|| Index::of(mutations)).select(mutations, ranges)
    }
}

fn is_full(recent: &BTreeMap<BatchNumber, Recent>) -> bool {
    let sorted = recent.values().flat_map(|it| &it.index).map(|index| index.points.len());
    recent.len() >= *BATCHES_REMEMBERED.end()
        || recent.len() >= *BATCHES_REMEMBERED.start()
            && sorted.sum::<usize>() > SORTED_MUTATIONS_MAX
}

impl Index {
    fn of(mutations: &Mutations) -> Self {
        probe("log: sorted a batch for its many subscribers");
        let (mut points, mut clears) = (Vec::new(), Vec::new());
        for (mutation, place) in mutations.placed() {
            let key_end = place.end - mutation.operand.len();
            match mutation.kind {
                MutationKind::ClearRange => clears.push((mutations.picked([place.clone()]), place)),
                _ => points.push((key_end - mutation.key.len()..key_end, place)),
            }
        }
        let packed = &mutations.packed()[..];
        points.sort_by_key(|(key, _)| &packed[key.clone()]);
        Self { points, clears }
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
        for (clear, place) in &self.clears {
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
    use ledgerline_protocol::KeyRange;
    use proptest::{collection, prelude::*};

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        collection::vec(0..4u8, 0..4)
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
