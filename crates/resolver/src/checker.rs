use std::collections::VecDeque;

use ledgerline_host::Settings;
use ledgerline_protocol::{
    ConflictRange, KeyRange, PrefixedRanges, Version,
    early_reads::{Probes, Proof},
    messages::resolver::{Footprint, Verdict},
};
use ledgerline_runtime::{probe, provoke};

use super::{history::History, lists::Lists};

/// Every later check waits while a share is checked, and a read with an old version may have to be
/// compared with thousands of writes. So the reads of one share get this many comparisons, about
/// 20 ms' worth, and each transaction a few more. One that needs more is refused as too old: with a
/// newer read version it has fewer writes to be compared with.
const SHARE_COST_MAX: usize = 2 << 20;
const OWN_COST_MAX: usize = 4 << 10;
/// Ordered reads are checked together if they take this part of what a list of writes must.
const ORDERED_READS_DIVISOR: usize = 32;
/// A probe that needs more comparisons goes unproven. Reading again is cheaper.
const PROBE_COST_MAX: usize = 512;
/// What it takes to find a probe's buckets, in comparisons.
const PROBE_COST_MIN: usize = 16;

/// The writes that have been ordered, and what they mean for a read.
pub struct Checker {
    history: History,
    lists: Lists,
    /// The writes that only probes and bounded adds see.
    unlisted: History,
    /// The keys of bounded adds, which every read sees but that of another bounded add.
    added: History,
    /// Of the last of those. Most clusters have none.
    newest_added: Version,
    window: Window,
}

impl Checker {
    /// Knows of no write at or before `opening`. If `window_versions` of history would take more
    /// than about `history_bytes_max`, it keeps less.
    pub fn new(opening: Version, window_versions: u64, history_bytes_max: u64) -> Self {
        let window = Window {
            floor: opening,
            newest: opening,
            versions_max: window_versions,
            bytes_max: history_bytes_max,
            batches: VecDeque::new(),
            bytes: 0,
        };
        let lists = Lists::new(Settings::default().list_bytes_min);
        let [history, unlisted, added] = [(); 3].map(|()| History::new(opening));
        Self { history, lists, unlisted, added, newest_added: Version(0), window }
    }

    /// Keeps a transaction's writes as a list, unfiled, if they take this many bytes.
    pub fn listing_from(self, bytes: usize) -> Self {
        Self { lists: Lists::new(bytes), ..self }
    }

    /// Read versions below `floor` are too old from now on.
    pub fn refuse_below(&mut self, floor: Version) {
        self.window.floor = self.window.floor.max(floor);
    }

    pub fn newest(&self) -> Version {
        self.window.newest
    }

    /// The verdicts on a batch whose order is known beforehand. Checking candidates and settling their races must
    /// never pass a transaction that this refuses.
    pub fn check(&mut self, version: Version, transactions: &[Footprint]) -> Vec<Verdict> {
        self.advance(version);
        let mut cost = 0;
        let check = |transaction| {
            // Nobody can have seen this batch's writes, whatever read version they claim.
            let verdict = self.judge(transaction, version.minus(1), &mut cost);
            if verdict == Verdict::Pass {
                self.record(version, std::slice::from_ref(transaction));
            }
            verdict
        };
        transactions.iter().map(check).collect()
    }

    /// There are no more writes below `version`.
    pub fn advance(&mut self, version: Version) {
        if version == self.window.newest {
            return;
        }
        let evicted_bytes = self.window.advance(version);
        self.history.forget_through(self.window.floor);
        self.history.hasten(evicted_bytes);
        self.lists.forget_through(self.window.floor);
        self.unlisted.forget_through(self.window.floor);
        self.unlisted.hasten(evicted_bytes);
        self.added.forget_through(self.window.floor);
        self.added.hasten(evicted_bytes);
    }

    pub fn record(&mut self, version: Version, transactions: &[Footprint]) {
        self.advance(version);
        let mut bytes = 0;
        for transaction in transactions {
            bytes += self.record_writes(&transaction.writes, version);
            transaction.unlisted.iter().for_each(|write| self.unlisted.record(write, version));
            for key in transaction.added.iter() {
                self.added.record(key, version);
                self.newest_added = version;
            }
        }
        bytes += self.added.take_growth();
        self.window
            .charge((bytes + self.unlisted.take_growth() + self.history.take_growth()) as u64);
    }

    /// Which of the ranges are sure to have no write since their base, among the keys of `own`.
    /// It adds its comparisons to `cost`.
    pub fn prove(&mut self, probes: &Probes, own: &KeyRange, cost: &mut usize) -> Proof {
        if probes.base < self.window.floor {
            probe("resolver: a probe was older than its history");
            return Proof::default();
        }
        let (own, mut unwritten) = (ConflictRange::Span { begin: &own.begin, end: &own.end }, 0);
        let cost_max = *cost + 2 * OWN_COST_MAX;
        for (place, range) in probes.ranges.iter().take(Probes::RANGES_MAX).enumerate() {
            if *cost > cost_max {
                break;
            }
            *cost += 1;
            let is_unwritten =
                !range.intersects(own) || self.is_unwritten(range, probes.base, cost);
            unwritten |= u128::from(is_unwritten) << place;
        }
        Proof { checked: self.window.newest, unwritten }
    }

    fn is_unwritten(&mut self, range: ConflictRange<'_>, base: Version, cost: &mut usize) -> bool {
        *cost += PROBE_COST_MIN;
        let allowed = if provoke("resolver: gave up on a probe") { 0 } else { PROBE_COST_MAX };
        let cost_max = *cost + allowed;
        let write = self.conflict(&[range], base, cost, cost_max);
        let write = write.or_else(|| self.unlisted.conflict(&[range], base, cost, cost_max));
        // A search that has given up finds nothing too.
        write.is_none() && *cost <= cost_max
    }

    #[cfg(test)]
    pub(super) fn filed_bytes(&self) -> usize {
        self.history.bytes()
    }

    /// Whether a write to `range` has passed since `version`, as far as the history tells.
    pub fn written_after(&mut self, range: ConflictRange<'_>, version: Version) -> bool {
        self.conflict(&[range], version, &mut 0, usize::MAX).is_some()
    }

    /// Returns the bytes that the writes take as a list. The history counts those that are filed.
    fn record_writes(&mut self, writes: &PrefixedRanges, version: Version) -> usize {
        let group = writes.borrowed();
        if group.bytes() < self.lists.bytes_min && self.history.record_group(group, version) {
            return 0;
        }
        self.lists.record(&writes.expand(), version, |write| self.history.record(write, version))
    }

    fn conflict<'r>(
        &mut self,
        reads: &[ConflictRange<'r>],
        version: Version,
        cost: &mut usize,
        cost_max: usize,
    ) -> Option<ConflictRange<'r>> {
        let has_added = self.newest_added > version;
        self.ordinary_conflict(reads, version, cost, cost_max)
            .or_else(|| has_added.then(|| self.added.conflict(reads, version, cost, cost_max))?)
    }

    fn ordinary_conflict<'r>(
        &mut self,
        reads: &[ConflictRange<'r>],
        version: Version,
        cost: &mut usize,
        cost_max: usize,
    ) -> Option<ConflictRange<'r>> {
        let filed = self.history.conflict(reads, version, cost, cost_max);
        filed.or_else(|| self.lists.conflict(reads, version, cost, cost_max))
    }

    /// It can have seen no write after `seen_max`. `cost` counts the comparisons for its whole share.
    pub fn judge(
        &mut self,
        transaction: &Footprint,
        seen_max: Version,
        cost: &mut usize,
    ) -> Verdict {
        let Some(read_version) = transaction.read_version else { return Verdict::Pass };
        if read_version < self.window.floor {
            probe("resolver: a read version was too old");
            return Verdict::TooOld;
        }
        let (seen, reads, cost_max) =
            (read_version.min(seen_max), &transaction.reads, cost_max(*cost));
        for key in transaction.added.iter() {
            let write = self.ordinary_conflict(&[key], seen, cost, cost_max);
            if write.or_else(|| self.unlisted.conflict(&[key], seen, cost, cost_max)).is_some() {
                return Verdict::Conflict(key.to_key_range());
            } else if *cost > cost_max {
                return Verdict::TooOld;
            }
        }
        let are_many = reads.packed().len() >= self.lists.bytes_min / ORDERED_READS_DIVISOR;
        let mut conflict = |reads: &[ConflictRange], cost: &mut usize| {
            let read = self.conflict(reads, seen, cost, cost_max);
            let unlisted = || self.unlisted.conflict(reads, seen, cost, cost_max);
            let read = read.or_else(|| transaction.reads_meet_unlisted.then(unlisted)?);
            read.map(ConflictRange::to_key_range)
        };
        let mut check = |reads: &[ConflictRange]| match conflict(reads, cost) {
            Some(read) => Some(Verdict::Conflict(read)),
            None if *cost > cost_max => {
                probe("resolver: gave up on a costly check");
                Some(Verdict::TooOld)
            }
            None => None,
        };
        let refusal = match are_many && reads.is_ordered() {
            true => check(&Vec::from_iter(reads.iter())),
            false => reads.iter().find_map(|read| check(&[read])),
        };
        refusal.unwrap_or(Verdict::Pass)
    }
}

/// Where a transaction gives up, if those before it in its share have taken `cost`.
pub fn cost_max(cost: usize) -> usize {
    SHARE_COST_MAX.max(cost) + OWN_COST_MAX
}

/// Decides how far back the history reaches.
struct Window {
    /// Every write above this is in the history.
    floor: Version,
    newest: Version,
    versions_max: u64,
    bytes_max: u64,
    /// The bytes that each batch above the floor recorded, oldest first, and their sum.
    batches: VecDeque<(Version, u64)>,
    bytes: u64,
}

impl Window {
    /// Returns the bytes that the floor has passed early, for want of memory.
    fn advance(&mut self, version: Version) -> u64 {
        assert!(version > self.newest, "batches out of order");
        self.newest = version;
        self.floor = self.floor.max(version.minus(self.versions_max));
        let mut evicted = 0;
        while let Some(&(oldest, bytes)) = self.batches.front()
            && (oldest <= self.floor || self.bytes > self.bytes_max)
        {
            evicted += if oldest > self.floor { bytes } else { 0 };
            self.floor = self.floor.max(oldest);
            self.bytes -= bytes;
            self.batches.pop_front();
        }
        evicted
    }

    fn charge(&mut self, bytes: u64) {
        match self.batches.back_mut() {
            Some((version, charged)) if *version == self.newest => *charged += bytes,
            _ => self.batches.extend((bytes > 0).then_some((self.newest, bytes))),
        }
        self.bytes += bytes;
    }
}
