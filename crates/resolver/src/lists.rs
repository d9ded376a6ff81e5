//! The ranges written by very large transactions, left as they came.
//!
//! Filing 72,000 keys in the history's buckets takes 5 to 17 ms, for which every commit waits. But
//! so many come in order, and an ordered list can be searched where it lies. Few reads ever do
//! that: only those whose read versions are older than the list.

use std::collections::VecDeque;

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, KeyRange, Version, key_after,
};
use ledgerline_runtime::{probe, provoke};

use super::history::{first_overlap, search_cost};

/// An old read searches every list. So beyond this many lists, only writes of several times the
/// least size get one.
const LISTS_USUAL: usize = 8;
const ALWAYS_LISTED_FACTOR: usize = 4;

/// Of one transaction's writes that are out of order, the most that are filed.
const FILED_MAX: usize = 4096;

pub struct Lists {
    /// Oldest first.
    lists: VecDeque<List>,
    /// Fewer bytes of writes are not worth a list.
    pub bytes_min: usize,
}

struct List {
    version: Version,
    writes: ConflictRanges,
    /// The offsets of the listed ranges, which are in order and disjoint. Never empty.
    places: Vec<u32>,
    unsorted: Option<Unsorted>,
}

/// Writes that came out of order, as versionstamped keys may, and were too many to file. A read
/// that falls among them is compared with each.
struct Unsorted {
    places: Vec<u32>,
    /// Covers them all.
    hull: KeyRange,
}

impl Lists {
    pub fn new(bytes_min: usize) -> Self {
        Self { lists: VecDeque::new(), bytes_min }
    }

    /// Lists the writes that come in rising order, if they are many. A few others go to `file`.
    /// Returns the bytes that the list takes.
    pub fn record(
        &mut self,
        writes: &ConflictRanges,
        version: Version,
        mut file: impl FnMut(ConflictRange<'_>),
    ) -> usize {
        let factor = if self.lists.len() < LISTS_USUAL { 1 } else { ALWAYS_LISTED_FACTOR };
        if writes.is_empty() || writes.packed().len() / factor < self.bytes_min {
            writes.iter().for_each(file);
            return 0;
        }
        let (mut places, mut last) = (Vec::new(), None::<ConflictRange>);
        let mut unsorted = Vec::new();
        for (write, place) in writes.placed() {
            if last.is_some_and(|last| last.reaches(write.begin())) {
                unsorted.push(place as u32);
            } else {
                places.push(place as u32);
                last = Some(write);
            }
        }
        if unsorted.len() <= FILED_MAX && !provoke("resolver: left a few writes unsorted") {
            unsorted.drain(..).for_each(|place| file(writes.at(place as usize)));
        }
        let places_bytes = (places.capacity() + unsorted.capacity()) * size_of::<u32>();
        let unsorted = Unsorted::of(writes, unsorted);
        // A clone would keep the whole share that the writes came in, with all its reads.
        let mut own = ConflictRangesBuilder::with_capacity(writes.packed().len());
        own.extend(writes);
        self.lists.push_back(List { version, writes: own.finish(), places, unsorted });
        writes.packed().len() + places_bytes
    }

    /// One of `reads`, which are in order, that was written after `version`. It gives up once `cost`
    /// passes `cost_max`.
    pub fn conflict<'r>(
        &self,
        reads: &[ConflictRange<'r>],
        version: Version,
        cost: &mut usize,
        cost_max: usize,
    ) -> Option<ConflictRange<'r>> {
        let mut newer = self.lists.iter().rev().take_while(|list| list.version > version);
        let conflict = newer.find_map(|list| {
            let sorted = (*cost <= cost_max).then(|| list.conflict(reads, cost))?;
            sorted.or_else(|| list.unsorted.as_ref()?.conflict(&list.writes, reads, cost, cost_max))
        });
        conflict.inspect(|_| probe("resolver: found a write in a list"))
    }

    pub fn forget_through(&mut self, floor: Version) {
        while self.lists.pop_front_if(|list| list.version <= floor).is_some() {}
    }
}

impl Unsorted {
    fn of(writes: &ConflictRanges, places: Vec<u32>) -> Option<Self> {
        let all = places.iter().map(|&place| writes.at(place as usize));
        let begin = all.clone().map(ConflictRange::begin).min()?;
        let last = all.map(|write| match write {
            ConflictRange::Key(last) | ConflictRange::Span { end: last, .. } => last,
        });
        let hull = KeyRange::new(begin.to_vec(), key_after(last.max()?));
        Some(Self { places, hull })
    }

    fn conflict<'r>(
        &self,
        writes: &ConflictRanges,
        reads: &[ConflictRange<'r>],
        cost: &mut usize,
        cost_max: usize,
    ) -> Option<ConflictRange<'r>> {
        first_overlap(reads, ConflictRange::Span { begin: &self.hull.begin, end: &self.hull.end })?;
        *cost += self.places.len() * search_cost(reads.len());
        let mut places = self.places.iter().take_while(|_| *cost <= cost_max);
        places.find_map(|&place| first_overlap(reads, writes.at(place as usize)))
    }
}

impl List {
    /// The two lists leap over each other, so parts that do not interleave cost next to nothing.
    fn conflict<'r>(
        &self,
        mut reads: &[ConflictRange<'r>],
        cost: &mut usize,
    ) -> Option<ConflictRange<'r>> {
        let (mut places, write_at) =
            (&self.places[..], |place: u32| self.writes.at(place as usize));
        loop {
            let begin = reads.first()?.begin();
            places = &places[gallop(places, cost, |&place| !write_at(place).reaches(begin))..];
            let write = write_at(*places.first()?);
            reads = &reads[gallop(reads, cost, |read| !read.reaches(write.begin()))..];
            if let Some(read) = reads.first().filter(|read| read.intersects(write)) {
                return Some(*read);
            }
        }
    }
}

/// Like `partition_point`, but quicker the nearer that is to the front.
fn gallop<T>(items: &[T], cost: &mut usize, is_before: impl Fn(&T) -> bool) -> usize {
    let mut bound = 1;
    while items.get(bound).is_some_and(&is_before) {
        bound *= 2;
    }
    *cost += 2 * search_cost(bound);
    bound / 2 + items[bound / 2..items.len().min(bound)].partition_point(is_before)
}
