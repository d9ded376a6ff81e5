//! Splits and merges shards, so that each is a small part of one server's load.
//!
//! The limit follows the size of the data: a few hundred megabytes need shards of a few megabytes
//! to be spread evenly, and terabytes need the largest. A split makes pieces of half the limit,
//! and a merge makes at most a quarter, so neither undoes the other.
//!
//! A shard with long bounds, or of a huge cluster, may be larger still, so that the map stays small.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    Address, Key, KeyRange,
    messages::storage::{Cut, Measurement},
    shard_map::{Replica, Shard},
};
use ledgerline_runtime::probe;

use super::{
    Planner,
    map::{Entry, Handoff, Load, includes},
    moves::Urgency,
};

/// No shard may have more than this part of a server's fair share of bytes. Nor of work, while one of
/// its owners is short of time.
const BYTES_DIVISOR: u64 = 16;
const WORK_DIVISOR: u64 = 8;
/// A server reads the bounds of all its shards in one transaction, and sends them in one message. So
/// a shard may be as large a part of a server's fair share as its bounds are of this.
const BOUNDS_BYTES_PER_SERVER: u64 = 1 << 20;
/// Nor is a shard cut for its bytes while it has less than this part of all data. So the map has twice as
/// many shards at most, which the distributor keeps in about 100 MB.
const SHARDS_WANTED: u64 = 1 << 16;
const PIECES_BY_WORK_MAX: u64 = 16;
/// Bounds each of the resizer's two lists. What does not fit comes up again in a later survey.
const BACKLOG_MAX: usize = 4096;

type Pair<'a> = (&'a Entry, &'a Entry);

/// A question for a server: where would this range be cut?
#[derive(Debug)]
pub struct CutRequest {
    pub server: Address,
    pub range: KeyRange,
    pub cut: Cut,
}

#[derive(Default)]
pub struct Resizer {
    /// Where to cut each range, and the first key of its growing end, if it has one.
    splits: BTreeMap<KeyRange, (Vec<Key>, Option<Key>)>,
    /// Shards that may be small enough to merge with a neighbour.
    small: BTreeSet<Key>,
}

impl Resizer {
    pub fn consider_merging(&mut self, begin: Key) {
        if self.small.len() < BACKLOG_MAX {
            self.small.insert(begin);
        }
    }
}

impl Planner {
    /// Sorts freshly measured shards into those to cut, to merge, and to keep an eye on.
    pub(super) fn classify(&mut self, measured: Vec<Key>) -> Vec<CutRequest> {
        let fair = self.fair_share();
        let mut cut_requests = Vec::new();
        for begin in measured {
            let entry = self.map.entry(&begin);
            let limit = self.shard_limit(fair, &begin, &entry.shard.range.end);
            if entry.bytes_so_far.is_some()
                && entry.load.bytes > limit.bytes
                && let cuts = self.forecast.cuts(&entry.shard.range, limit.bytes / 2)
                && !cuts.is_empty()
            {
                self.on_cuts(entry.shard.range.clone(), Measurement { cuts, ..Default::default() });
                continue;
            }
            cut_requests.extend(self.cut_request(entry, limit));
            if entry.load.work > limit.work / 4 {
                self.surveyor.watch(begin);
            } else if is_small(entry.load, limit) {
                self.resizer.consider_merging(begin);
            }
        }
        cut_requests
    }

    pub fn on_cuts(&mut self, range: KeyRange, answer: Measurement) {
        let Measurement { mut cuts, growing_end, written_bytes_per_second, .. } = answer;
        let growing_end = growing_end.filter(|_| self.is_worth_a_handoff(written_bytes_per_second));
        if let Some(end) = &growing_end {
            cuts.retain(|cut| !end.contains(cut));
            cuts.extend([end.begin.clone(), end.end.clone()]);
            cuts.retain(|cut| *cut != range.end);
            cuts.sort();
            cuts.dedup();
        }
        let are_inside = cuts.first().is_some_and(|first| range.begin < *first)
            && cuts.last().is_some_and(|last| *last < range.end);
        let are_ordered = cuts.is_sorted_by(|left, right| left < right);
        if are_inside && are_ordered && self.resizer.splits.len() < BACKLOG_MAX {
            self.resizer.splits.insert(range, (cuts, growing_end.map(|end| end.begin)));
        }
    }

    pub(super) fn split(&mut self) {
        while !self.map.edit_is_full()
            && let Some((range, (cuts, growing_end))) = self.resizer.splits.pop_first()
        {
            if self.map.get(&range.begin).is_some_and(|entry| entry.shard.range == range) {
                let Entry { shard, load: Load { bytes, .. }, .. } =
                    self.map.entry(&range.begin).clone();
                // Balancing may have begun to move the shard, not knowing that it would grow faster
                // than it is copied.
                if growing_end.is_some() && shard.moving.is_some() && self.is_fit(&shard.owners) {
                    self.send(&range.begin, shard.owners);
                }
                self.split_at(range, cuts, growing_end.is_some());
                if let Some(begin) = growing_end.filter(|begin| self.map.get(begin).is_some()) {
                    self.hand_off(&begin, bytes);
                }
            }
        }
    }

    /// Joins all that can be joined before it moves any, or a shard could be sent away from a
    /// neighbour that has just come to join it.
    pub(super) fn merge(&mut self) {
        let fair = self.fair_share();
        let mut apart = Vec::new();
        while !self.map.edit_is_full()
            && let Some(begin) = self.resizer.small.pop_first()
        {
            let pairs = self.mergeable_pairs(&begin, fair);
            match pairs.iter().find(|(left, right)| left.shard.owners == right.shard.owners) {
                Some((left, _)) => self.join(left.shard.range.begin.clone()),
                None if pairs.is_empty() => {}
                None => apart.push(begin),
            }
        }
        for begin in apart {
            let pairs = self.mergeable_pairs(&begin, fair);
            if let Some((mover, host)) = pairs.iter().find_map(|&pair| self.move_to_merge(pair)) {
                probe("distributor: moved a shard to merge it");
                self.send(&mover.shard.range.begin.clone(), host.shard.owners.clone());
            }
        }
    }

    fn mergeable_pairs(&self, begin: &Key, fair: Load) -> Vec<Pair<'_>> {
        let Some(entry) = self.map.get(begin) else { return Vec::new() };
        let before = self.map.before(begin).map(|before| (before, entry));
        let after = self.map.get(&entry.shard.range.end).map(|after| (entry, after));
        let pairs = [before, after].into_iter().flatten();
        pairs.filter(|(left, right)| self.may_merge(left, right, fair)).collect()
    }

    /// The most that a shard with these bounds should carry, if `fair` is a server's share.
    fn shard_limit(&self, fair: Load, begin: &Key, end: &Key) -> Load {
        let worth = fair.bytes / BOUNDS_BYTES_PER_SERVER * (begin.len() + end.len()) as u64;
        let worth = worth.max(self.map.total().bytes / SHARDS_WANTED);
        let bytes = (fair.bytes / BYTES_DIVISOR).min(self.settings.shard_bytes_max.max(worth));
        Load { bytes: bytes.max(1), work: fair.work / WORK_DIVISOR }
    }

    fn cut_request(&self, entry: &Entry, limit: Load) -> Option<CutRequest> {
        // Writes at the end of a range would otherwise shave off a cold sliver in every survey.
        let has_aged = self.now - entry.cut_at >= self.settings.replace_after / 4;
        let reserved_bytes = self.reserved_bytes(entry);
        let is_short = |owner: &Replica| self.roster.server(owner.node).is_short_of_time();
        let cut = if entry.is_system() || reserved_bytes > 0 && entry.shard.moving.is_some() {
            return None;
        } else if entry.bytes_to_move() > limit.bytes.max(reserved_bytes) {
            Cut::EveryBytes(limit.bytes.div_ceil(2))
        } else if entry.load.work > limit.work
            && has_aged
            && entry.shard.owners.iter().any(is_short)
        {
            let pieces = 2 * entry.load.work / limit.work;
            Cut::ByTraffic(pieces.min(PIECES_BY_WORK_MAX) as u32)
        } else {
            return None;
        };
        let shard = &entry.shard;
        let owner = shard.owners.iter().find(|owner| self.holds(owner, shard))?;
        let server = self.roster.server(owner.node).replica.address.clone();
        Some(CutRequest { server, range: shard.range.clone(), cut })
    }

    /// Splits a shard at `cuts`. If it is moving, each piece goes on moving by itself.
    pub(super) fn split_at(&mut self, range: KeyRange, cuts: Vec<Key>, is_handoff: bool) {
        probe("distributor: split a shard");
        let mut whole = self.map.take(&range.begin);
        whole.handoff = (is_handoff || self.handoff(&whole).is_some()).then_some(Handoff::Behind);
        if is_handoff {
            whole.load.work = 0;
        }
        let piece_load = whole.load.divided(cuts.len() as u64 + 1);
        let (mut begin, mut load_left) = (range.begin, whole.load);
        let mut cuts = cuts.into_iter();
        while begin < range.end {
            let (end, load) = match cuts.next().filter(|_| !self.map.edit_is_full()) {
                Some(cut) => (cut, piece_load),
                None => (range.end.clone(), load_left),
            };
            load_left = load_left - load;
            self.surveyor.watch(begin.clone());
            let shard = Shard { range: KeyRange::new(begin, end.clone()), ..whole.shard.clone() };
            self.map.put(Entry { shard, load, measured: false, cut_at: self.now, ..whole.clone() });
            begin = end;
        }
    }

    fn may_merge(&self, left: &Entry, right: &Entry, fair: Load) -> bool {
        let limit = self.shard_limit(fair, &left.shard.range.begin, &right.shard.range.end);
        let is_at_rest = |entry: &Entry| {
            let has_aged = self.now - entry.cut_at >= self.settings.replace_after;
            entry.measured && has_aged && entry.shard.moving.is_none() && !entry.is_system()
        };
        let is_alike = left.shard.owners != right.shard.owners || left.vacated == right.vacated;
        is_at_rest(left) && is_at_rest(right) && is_alike && is_small(left.load + right.load, limit)
    }

    fn join(&mut self, begin: Key) {
        probe("distributor: merged two shards");
        let mut left = self.map.take(&begin);
        let right = self.map.take(&left.shard.range.end);
        left.shard.range.end = right.shard.range.end;
        self.map.put(Entry { load: left.load + right.load, ..left });
        self.resizer.consider_merging(begin);
    }

    /// Which of two small neighbours should move to the other's team so that they can merge, if
    /// that can start now.
    fn move_to_merge<'a>(&self, (left, right): Pair<'a>) -> Option<Pair<'a>> {
        let (mover, host, beyond) = if left.load.bytes < right.load.bytes {
            (left, right, self.map.before(&left.shard.range.begin))
        } else {
            (right, left, self.map.get(&right.shard.range.end))
        };
        // The shard's other neighbour may be on the way to join it.
        let is_awaited = beyond.is_some_and(|beyond| beyond.shard.moving.is_some());
        let is_welcome = host.shard.owners.iter().all(|owner| {
            let is_there = includes(&mover.shard.owners, owner.node);
            self.holds(owner, &host.shard)
                && (is_there || self.has_room(owner.node, mover.load.bytes, Urgency::Routine))
        });
        let is_welcome = is_welcome && self.is_fit(&host.shard.owners);
        let may_go = !is_awaited && is_welcome && self.can_leave(mover, Urgency::Routine);
        may_go.then_some((mover, host))
    }
}

fn is_small(load: Load, limit: Load) -> bool {
    load.bytes <= limit.bytes / 4 && load.work <= limit.work / 4
}
