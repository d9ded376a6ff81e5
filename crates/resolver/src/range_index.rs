//! The reads, or the writes, of many transactions, arranged to find those that meet another's.
//!
//! Most transactions stay within one user's keys and meet nobody. So each is listed by its *hull*, one interval around
//! all its ranges, and those are looked at only if hulls meet. One whose ranges are scattered is in the way of many.
//! Once searching it has cost as much as listing them one by one would, that is done.
//!
//! Fence keys are left out: every attempt reads one, and nearly none is ever written.

use std::{cell::OnceCell, collections::BTreeMap};

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KEYSPACE_END, Key, PrefixedRanges, prefix_end,
};
use ledgerline_runtime::{probe, provoke};
use smallvec::SmallVec;

use super::{
    history::search_cost,
    intervals::{Handle, Interval, Intervals},
};

/// Listing and removing a range takes as long as so many searches for one.
const SEARCHES_FOR_A_LISTING: usize = 4;
/// Listing more at once would keep the thread for milliseconds.
const LISTED_RANGES_MAX: usize = 4096;
/// Sets of up to so many bytes may be compared range by range.
const UNSORTED_BYTES_MAX: usize = 1 << 10;
/// What it takes to go down the tree, in comparisons.
const DESCENT_COST: usize = 16;

/// One transaction's ranges.
pub struct RangeSet {
    source: PrefixedRanges,
    /// Of those among the stored keys.
    hull: Option<Interval>,
    len: OnceCell<usize>,
    sorted: OnceCell<Sorted>,
}

struct Sorted {
    ranges: ConflictRanges,
    /// By first key.
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    /// Among the ranges as they came.
    nth: u32,
    offset: u32,
    /// The entry that reaches furthest, of this and those before it.
    furthest: u32,
}

impl RangeSet {
    pub fn new(source: PrefixedRanges) -> Self {
        let prefix = source.prefix();
        let hull = match prefix_end(prefix) {
            Some(end) if **prefix < *KEYSPACE_END => {
                Some(Interval { first: prefix.clone(), last: end.into() })
            }
            _ => hull_of(&source.expand()),
        };
        Self { source, hull, len: OnceCell::new(), sorted: OnceCell::new() }
    }

    /// Whether it has only fence keys, and some.
    pub fn is_fence(&self) -> bool {
        self.hull.is_none() && !self.source.is_empty()
    }

    /// Which of the ranges meets `range`, if any does.
    pub fn find(&self, range: ConflictRange<'_>, cost: &mut usize) -> Option<u32> {
        let sorted = self.sorted();
        *cost += search_cost(sorted.entries.len());
        let begun = sorted.entries.partition_point(|it| range.reaches(sorted.range(it).begin()));
        let furthest = &sorted.entries[sorted.entries[..begun].last()?.furthest as usize];
        sorted.range(furthest).intersects(range).then_some(furthest.nth)
    }

    /// Which of a few ranges meets a few with a prefix, as one user's saves do, with no need to sort either. `None` if
    /// the sets are not such.
    fn meet_group(&self, other: &Self, cost: &mut usize) -> Option<Option<u32>> {
        let (own, group) = (self.source.borrowed(), other.source.borrowed());
        let are_few = own.bytes().max(group.bytes()) <= UNSORTED_BYTES_MAX;
        (are_few && own.prefix.is_empty() && !group.prefix.is_empty()).then(|| {
            *cost += (own.bytes() + group.bytes()) / DESCENT_COST;
            let (ranges, is_met) = (self.source.expand(), |range| group.intersects(range));
            ranges.iter().position(is_met).map(|nth| nth as u32)
        })
    }

    /// One range of each that meet. Only writes have a prefix, and it may not say which of those it is.
    fn meet(&self, other: &Self, cost: &mut usize) -> Option<[u32; 2]> {
        if let Some(met) = self.meet_group(other, cost) {
            return met.map(|own| [own, 0]);
        } else if let Some(met) = other.meet_group(self, cost) {
            return met.map(|theirs| [0, theirs]);
        } else if self.len() > other.len() {
            return other.meet(self, cost).map(|[theirs, own]| [own, theirs]);
        }
        self.iter().find_map(|(nth, range)| Some([nth, other.find(range, cost)?]))
    }

    fn len(&self) -> usize {
        *self.len.get_or_init(|| self.source.count())
    }

    fn iter(&self) -> impl Iterator<Item = (u32, ConflictRange<'_>)> {
        let sorted = self.sorted();
        sorted.entries.iter().map(|entry| (entry.nth, sorted.range(entry)))
    }

    fn sorted(&self) -> &Sorted {
        self.sorted.get_or_init(|| {
            let ranges = self.source.expand();
            let entry = |(nth, (_, offset))| Entry { nth, offset: offset as u32, furthest: 0 };
            let mut entries = Vec::from_iter((0..).zip(ranges.placed()).map(entry));
            let range = |entry: &Entry| ranges.at(entry.offset as usize);
            entries.sort_by_key(|entry| range(entry).begin());
            let mut furthest = 0;
            for at in 0..entries.len() {
                furthest = std::cmp::max_by_key(furthest, at, |&it| reach(range(&entries[it])));
                entries[at].furthest = furthest as u32;
            }
            Sorted { ranges, entries }
        })
    }
}

impl Sorted {
    fn range(&self, entry: &Entry) -> ConflictRange<'_> {
        self.ranges.at(entry.offset as usize)
    }
}

/// Its last bound, and whether that is part of it.
fn reach(range: ConflictRange<'_>) -> (&[u8], bool) {
    match range {
        ConflictRange::Key(key) => (key, true),
        ConflictRange::Span { end, .. } => (end, false),
    }
}

fn interval_in(ranges: &ConflictRanges, first: &[u8], last: &[u8]) -> Interval {
    let [first, last]: [Key; 2] = [first, last].map(|it| ranges.packed().slice_ref(it));
    Interval { first, last }
}

fn hull_of(ranges: &ConflictRanges) -> Option<Interval> {
    let stored = ranges.iter().filter(|range| !range.reaches(KEYSPACE_END));
    let bounds = stored.map(|range| (range.begin(), reach(range).0));
    let (first, last) = bounds.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
    Some(interval_in(ranges, first, last))
}

/// Its members have small numbers, which the caller gives them.
#[derive(Default)]
pub struct RangeIndex {
    /// A member, and for one of its ranges the place among those that are sorted.
    tree: Intervals<(usize, Option<u32>)>,
    members: Vec<Option<Member>>,
}

struct Member {
    set: RangeSet,
    handles: SmallVec<[Handle; 1]>,
    /// How many ranges have been looked for in it.
    searches: usize,
}

/// For each member that a set meets, one range of the set and one of the member.
pub type Meetings = BTreeMap<usize, [u32; 2]>;

impl RangeIndex {
    pub fn insert(&mut self, member: usize, set: RangeSet) {
        let hull = set.hull.clone().map(|hull| self.tree.insert(hull, (member, None)));
        self.members.resize_with(self.members.len().max(member + 1), || None);
        self.members[member] =
            Some(Member { set, handles: hull.into_iter().collect(), searches: 0 });
    }

    pub fn remove(&mut self, member: usize) {
        let Member { handles, .. } = self.members[member].take().expect("a member");
        handles.into_iter().for_each(|handle| self.tree.remove(handle));
    }

    pub fn is_empty(&self) -> bool {
        self.tree.is_empty()
    }

    pub fn set_of(&self, member: usize) -> &RangeSet {
        &self.member(member).set
    }

    fn member(&self, member: usize) -> &Member {
        self.members[member].as_ref().expect("a member")
    }

    /// The members that meet `set`. It gives up once `wants_more`, which is shown each, says no, or `cost` passes
    /// `cost_max`.
    pub fn search(
        &mut self,
        set: &RangeSet,
        mut wants_more: impl FnMut(usize) -> bool,
        cost: &mut usize,
        cost_max: usize,
    ) -> Meetings {
        let mut found = Meetings::new();
        let Some(hull) = &set.hull else { return found };
        // With more near its hull than it has ranges, it is cheaper to look for each of those.
        let (mut near, near_max) = (Vec::new(), set.source.borrowed().bytes() / DESCENT_COST);
        let are_few = self.tree.visit(&hull.first, &hull.last, &mut |listed| {
            near.push(listed);
            near.len() <= near_max
        });
        *cost += near.len();
        // For one of its ranges, or for all at once. Members are listed as soon as they are due, or each of its
        // ranges would be looked for in all that are scattered.
        let mut look = |own: Option<(u32, ConflictRange)>| {
            let mut searched = Vec::new();
            *cost += own.map_or(0, |_| DESCENT_COST);
            let mut consider = |(member, at): (usize, Option<u32>)| {
                *cost += 1;
                if !found.contains_key(&member) {
                    let theirs = self.set_of(member);
                    let met = meeting((set, own.map(|(at, _)| at)), (theirs, at), cost);
                    let count = own.map_or_else(|| set.len().min(theirs.len()), |_| 1);
                    searched.extend(at.is_none().then_some((member, count)));
                    found.extend(met.map(|met| (member, met)));
                    if met.is_some() && !wants_more(member) {
                        return false;
                    }
                }
                *cost <= cost_max
            };
            let goes_on = match own {
                Some((_, range)) => self.tree.visit(range.begin(), reach(range).0, &mut consider),
                None => near.iter().copied().all(consider),
            };
            searched.into_iter().for_each(|(member, count)| self.on_searched(member, count));
            goes_on && *cost <= cost_max
        };
        _ = match are_few {
            true => look(None),
            false => (0..).zip(set.iter()).all(|(own, (_, range))| look(Some((own, range)))),
        };
        found
    }

    fn on_searched(&mut self, member: usize, count: usize) {
        let Member { set, handles, searches } = self.members[member].as_mut().expect("a member");
        *searches += count;
        let is_due = *searches >= SEARCHES_FOR_A_LISTING * set.len()
            || provoke("resolver: listed a candidate's ranges early");
        if is_due && set.len() <= LISTED_RANGES_MAX {
            probe("resolver: listed a candidate's ranges one by one");
            handles.drain(..).for_each(|hull| self.tree.remove(hull));
            for (at, (_, range)) in (0..).zip(set.iter()) {
                let interval = interval_in(&set.sorted().ranges, range.begin(), reach(range).0);
                handles.push(self.tree.insert(interval, (member, Some(at))));
            }
        }
    }
}

/// One range of each set that meet. Of either, only the one at some place among its sorted ranges may count.
fn meeting(
    (set, own): (&RangeSet, Option<u32>),
    (other, theirs): (&RangeSet, Option<u32>),
    cost: &mut usize,
) -> Option<[u32; 2]> {
    fn one(set: &RangeSet, at: u32) -> (u32, ConflictRange<'_>) {
        let entry = &set.sorted().entries[at as usize];
        (entry.nth, set.sorted().range(entry))
    }
    match (own.map(|at| one(set, at)), theirs.map(|at| one(other, at))) {
        (Some((nth, range)), Some((theirs, other))) => {
            range.intersects(other).then_some([nth, theirs])
        }
        (Some((nth, range)), None) => Some([nth, other.find(range, cost)?]),
        (None, Some((theirs, range))) => Some([set.find(range, cost)?, theirs]),
        (None, None) => set.meet(other, cost),
    }
}
