//! The transactions that have passed their check here, and whose outcome no cut has told yet.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
};

use ledgerline_protocol::{
    ConflictRange, KEYSPACE_END, Version, Versionstamp,
    messages::{
        resolver::{Candidate, CheckId, CheckShare, Footprint, Race, ReadId, Side},
        sequencer::Part,
    },
};
use ledgerline_runtime::probe;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use super::range_index::{Meetings, RangeIndex, RangeSet};

/// A reader with more writers to beat is refused, since it is all but sure to lose. That goes only for those that were
/// checked in so many versions before it: older ones may have stalled, or been given up.
const WRITERS_MAX: usize = 64;
const RECENT_VERSIONS: u64 = 50_000;
/// A race takes as long to pass on as so many comparisons.
const RACE_COST: usize = 32;

#[derive(Default)]
pub struct Candidates {
    checks: BTreeMap<CheckId, Check>,
    entries: Slab<Entry>,
    reads: RangeIndex,
    writes: RangeIndex,
    /// The keys of bounded adds, which meet both of those, and not each other.
    added: RangeIndex,
    /// The writes that only those meet, and the entries that have some and are not in that index yet.
    unlisted: RangeIndex,
    waiting_unlisted: FxHashSet<usize>,
    /// How many entries' reads meet those writes too.
    readers_of_unlisted: usize,
    /// The reads that are not in their index yet. A lone proxy's are mostly settled before anybody looks for them.
    waiting_reads: FxHashMap<usize, RangeSet>,
    /// The entries that write fence keys.
    fences: BTreeSet<usize>,
}

struct Check {
    /// The last version at which its transactions may commit.
    expiry: Version,
    /// How many of them no cut has named, here or elsewhere.
    unsettled: u16,
    entries: Vec<usize>,
}

struct Entry {
    candidate: Candidate,
    seat: u16,
    /// How many keys it adds to. A [`ReadId`] counts those first.
    added: u32,
    /// The version of the last cut before it came.
    checked: Version,
    footprint: Footprint,
    fence_key: OnceCell<Option<(u32, usize)>>,
}

impl Entry {
    fn unlisted(&self) -> RangeSet {
        RangeSet::new(self.footprint.unlisted.clone().into())
    }

    /// Which of its reads that is, at the one resolver where it reads it.
    fn fence_key(&self) -> Option<(u32, ConflictRange<'_>)> {
        let reads = &self.footprint.reads;
        let (nth, offset) = (*self.fence_key.get_or_init(|| {
            let (nth, (read, offset)) = (0..).zip(reads.placed()).last()?;
            read.reaches(KEYSPACE_END).then_some((nth, offset))
        }))?;
        Some((self.added + nth, reads.at(offset)))
    }
}

/// Why a transaction has not become a candidate.
pub enum Rejection {
    /// Over its read of this place.
    Conflict(u32),
    CostlyReads,
    CostlyWrites,
}

impl Candidates {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Takes in the transaction at `place`, whose verdict holds from `checked` to `expiry`, and returns its races.
    pub fn admit(
        &mut self,
        (share, place): (&CheckShare, u16),
        footprint: &Footprint,
        [checked, expiry]: [Version; 2],
        (cost, cost_max): (&mut usize, usize),
    ) -> Result<Vec<Race>, Rejection> {
        let (candidate, seat) = (Candidate { check: share.check, place }, share.seat);
        let reads = RangeSet::new(footprint.reads.clone().into());
        let writes = RangeSet::new(footprint.writes.clone());
        let added = footprint.added.iter().count() as u32;
        let keys = (added > 0).then(|| RangeSet::new(footprint.added.clone().into()));
        let (footprint, fence_key) = (footprint.clone(), OnceCell::new());
        let own = Entry { candidate, seat, added, checked, footprint, fence_key };

        let mut recent = 0;
        let mut is_no_crowd = |entry: usize| {
            recent += usize::from(checked.since(self.entries[entry].checked) < RECENT_VERSIONS);
            recent <= WRITERS_MAX
        };
        let mut writers = self.writes.search(&reads, &mut is_no_crowd, cost, cost_max);
        writers.extend(self.added.search(&reads, &mut is_no_crowd, cost, cost_max));
        if keys.is_some() || own.footprint.reads_meet_unlisted {
            for entry in self.waiting_unlisted.drain() {
                self.unlisted.insert(entry, self.entries[entry].unlisted());
            }
        }
        if own.footprint.reads_meet_unlisted {
            writers.extend(self.unlisted.search(&reads, &mut is_no_crowd, cost, cost_max));
        }
        writers.values_mut().for_each(|[nth, _]| *nth += added);
        if let Some(keys) = &keys {
            writers.extend(self.writes.search(keys, &mut is_no_crowd, cost, cost_max));
            writers.extend(self.unlisted.search(keys, is_no_crowd, cost, cost_max));
        }
        if *cost + RACE_COST * writers.len() > cost_max {
            return Err(Rejection::CostlyReads);
        }
        writers.extend(self.fences_against(&own));
        let mut races = Vec::new();
        for (&entry, &[nth, _]) in &writers {
            let rival = self.entries[entry].candidate;
            // Its own payload's come first, unless they are held up. So a hot key has few candidates.
            if recent > WRITERS_MAX || rival.check == share.check && rival.place < place {
                return Err(Rejection::Conflict(nth));
            }
            let side =
                Side::Reader { read_version: own.footprint.read_version.unwrap_or_default() };
            races.push(Race { place, side, rival, read: ReadId { seat, nth } });
        }

        // A whole check is ordered at once, so its readers come before its later writers anyway.
        let is_first = || !self.checks.contains_key(&share.check);
        if !self.waiting_reads.is_empty() && (!share.is_whole || is_first()) {
            for (entry, reads) in self.waiting_reads.drain() {
                self.reads.insert(entry, reads);
            }
        }
        let readers_max = cost_max.saturating_sub(*cost) / RACE_COST;
        let mut readers = self.reads.search(&writes, up_to(readers_max), cost, cost_max);
        if let Some(keys) = &keys {
            readers.extend(self.reads.search(keys, up_to(readers_max), cost, cost_max));
        }
        if self.readers_of_unlisted > 0 {
            let met = self.reads.search(&own.unlisted(), |_| true, cost, cost_max).into_iter();
            readers.extend(met.filter(|&(it, _)| self.entries[it].footprint.reads_meet_unlisted));
        }
        readers.iter_mut().for_each(|(&entry, [_, nth])| *nth += self.entries[entry].added);
        if !self.added.is_empty() {
            for changed in [&writes, &own.unlisted()] {
                readers.extend(self.added.search(changed, up_to(readers_max), cost, cost_max));
            }
        }
        if *cost > cost_max || readers.len() > readers_max {
            return Err(Rejection::CostlyWrites);
        } else if writes.is_fence() {
            readers = self.fenced_by(&writes);
        }
        races.extend(readers.into_iter().map(|(entry, [_, nth])| {
            let Entry { candidate: rival, seat, .. } = self.entries[entry];
            Race { place, side: Side::Writer, rival, read: ReadId { seat, nth } }
        }));
        // It may have a share for a past map here too.
        races.retain(|race| race.rival != candidate);
        *cost += RACE_COST * races.len();

        let has_unlisted = !own.footprint.unlisted.is_empty();
        self.readers_of_unlisted += usize::from(own.footprint.reads_meet_unlisted);
        let entry = self.entries.insert(own);
        self.waiting_unlisted.extend(has_unlisted.then_some(entry));
        self.fences.extend(writes.is_fence().then_some(entry));
        match share.is_whole {
            true => _ = self.waiting_reads.insert(entry, reads),
            false => self.reads.insert(entry, reads),
        }
        self.writes.insert(entry, writes);
        keys.into_iter().for_each(|keys| self.added.insert(entry, keys));
        let unsettled = share.transactions;
        let check = self.checks.entry(share.check);
        let check = check.or_insert(Check { expiry, unsettled, entries: Vec::new() });
        check.expiry = check.expiry.max(expiry);
        check.entries.push(entry);
        Ok(races)
    }

    fn fences_against(&self, attempt: &Entry) -> Meetings {
        let met = self.fences.iter().filter_map(|&fence| {
            let (nth, key) = attempt.fence_key()?;
            Some((fence, [nth, self.writes.set_of(fence).find(key, &mut 0)?]))
        });
        met.collect()
    }

    fn fenced_by(&self, fence: &RangeSet) -> Meetings {
        let met = self.entries.iter().filter_map(|(entry, attempt)| {
            let (nth, key) = attempt.fence_key()?;
            Some((entry, [fence.find(key, &mut 0)?, nth]))
        });
        met.collect()
    }

    /// Takes out those that `part` settles. Returns the ones that commit, with their versionstamps filled in.
    pub fn settle(&mut self, first: Versionstamp, part: &Part) -> Vec<Footprint> {
        let Some(mut check) = self.checks.remove(&part.check) else { return Vec::new() };
        let commits = |entry: &mut usize| part.commits(self.entries[*entry].candidate.place);
        let committed = Vec::from_iter(check.entries.extract_if(.., commits));
        check.unsettled = check.unsettled.saturating_sub(part.settled);
        match check.unsettled {
            0 => check.entries.into_iter().for_each(|entry| _ = self.remove(entry)),
            _ => _ = self.checks.insert(part.check, check),
        }
        let stamped = |entry| {
            let Entry { candidate, mut footprint, .. } = self.remove(entry);
            footprint.stamp_as(Versionstamp { index: first.index + candidate.place, ..first });
            footprint
        };
        committed.into_iter().map(stamped).collect()
    }

    /// Takes out those that no cut after `version` can commit.
    pub fn expire(&mut self, version: Version) {
        let expired = self.checks.extract_if(.., |_, check| check.expiry <= version);
        for entry in Vec::from_iter(expired.flat_map(|(_, check)| check.entries)) {
            probe("resolver: a candidate expired");
            self.remove(entry);
        }
    }

    /// The checks with a candidate that writes any of `ranges`, or some of those.
    pub fn checks_writing(&mut self, ranges: &RangeSet) -> BTreeSet<CheckId> {
        let writers = self.writes.search(ranges, up_to(WRITERS_MAX), &mut 0, usize::MAX);
        writers.into_keys().map(|entry| self.entries[entry].candidate.check).collect()
    }

    pub fn has(&self, check: CheckId) -> bool {
        self.checks.contains_key(&check)
    }

    fn remove(&mut self, entry: usize) -> Entry {
        if self.waiting_reads.remove(&entry).is_none() {
            self.reads.remove(entry);
        }
        self.writes.remove(entry);
        if self.entries[entry].added > 0 {
            self.added.remove(entry);
        }
        if !self.entries[entry].footprint.unlisted.is_empty()
            && !self.waiting_unlisted.remove(&entry)
        {
            self.unlisted.remove(entry);
        }
        self.readers_of_unlisted -= usize::from(self.entries[entry].footprint.reads_meet_unlisted);
        self.fences.remove(&entry);
        self.entries.remove(entry)
    }
}

/// Ends a search once it has found more than `count`.
fn up_to(count: usize) -> impl FnMut(usize) -> bool {
    let mut rest = 0..count;
    move |_| rest.next().is_some()
}
