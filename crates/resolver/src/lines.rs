//! Lines in which transactions wait for ranges, oldest transaction first.
//!
//! A line takes its range from whoever began it, and anyone whose range meets that joins it. A claim is called
//! once none of its lines is held, and then holds them all. Until then it waits in just one, and holds nothing.
//! So no line stands idle, and however many claims wait, as many run as have different keys.
//!
//! A wide claim might never find all its lines free at once. So one that reaches the head of a line, and has to move to another, *insists*: it keeps
//! each line that it gets, in the order of their keys, which rules out a deadlock. Only a few claims may at a time.
//! Nothing but time is lost by a wrong guess here.
//!
//! A claim's age is whatever its client says. So when a turn ends, the oldest claim of *another* client goes next.
//!
//! A *bystander* wants only some inner part of a line's range. Bystanders may have nothing to do with
//! each other, so when a turn ends, they are all sent away to try again.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::Bound,
    rc::Rc,
};

use futures::channel::oneshot;
use ledgerline_protocol::{ConflictRange, Key, KeyRange, PrefixedRanges, Version, prefix_end};
use ledgerline_runtime::{ClientId, Signal, probe};
use slab::Slab;

/// The memory of all lines together. A transaction that finds no place backs off instead.
const BYTES_MAX: usize = 32 << 20;
/// What a place in a line takes beyond its range, of which there are two copies.
const PLACE_BYTES: usize = 512;
/// The seniority of a claim that insists. Any less is kept for those that have waited for the slow period.
pub const INSISTING: Version = Version(64);
/// The least seniority that a client may state.
pub const SENIORITY_MIN: Version = Version(INSISTING.0 + 1);
/// That of a claim which has lost its own. It goes last, and never insists.
pub const SENIORITY_LOST: Version = Version(u64::MAX);
/// Others go on moving from line to line.
const INSISTING_MAX: usize = 16;
const INSISTING_OF_A_CLIENT_MAX: usize = INSISTING_MAX / 4;
/// A claim whose moves have taken more lookups is sent away, which bounds what it can cost.
const LOOKUPS_MAX: usize = 2048;

#[derive(Clone, Default)]
pub struct Lines(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    /// The lines, by the beginnings of their ranges, which are disjoint.
    lines: BTreeMap<Key, Line>,
    claims: Slab<Claim>,
    bytes: usize,
    arrivals: u64,
    /// The beginnings of the lines in which an exclusive turn is under way.
    reserved: BTreeSet<Key>,
    /// The client of each claim that insists.
    insisting: Vec<ClientId>,
}

struct Line {
    end: Key,
    /// `None` only while it changes hands.
    holder: Option<ClaimId>,
    waiting: BTreeSet<Rank>,
    /// The same, by client.
    by_client: BTreeSet<(ClientId, Rank)>,
    /// Some of those waiting.
    bystanders: BTreeSet<Rank>,
}

/// Who asks for a turn, and of which kind.
#[derive(Clone, Copy, Default)]
pub struct Claimant {
    pub client: ClientId,
    pub is_exclusive: bool,
    /// Its last attempt took too long to fit surely in the time for which blind writes give way.
    pub is_slow: bool,
    /// Its commits have been seen to come from `client`, and not from a relay or another address.
    pub is_known: bool,
}

impl Claimant {
    /// Whether a commit from `sender` that says it holds a turn may be this one's.
    pub fn may_be(&self, sender: Option<ClientId>) -> bool {
        !self.is_known || sender.is_none_or(|it| it == self.client)
    }
}

struct Claim {
    claimant: Claimant,
    rank: Rank,
    /// Disjoint, and in order. Its lines may be far wider.
    ranges: Vec<KeyRange>,
    /// How many of those, from the first, are in the lines that it holds.
    taken: usize,
    held: Vec<Key>,
    waits_in: Option<Key>,
    lookups: usize,
    bytes: usize,
    /// Those of its ranges over which a write has been refused that does not stand in line.
    defended: Vec<KeyRange>,
    insists: Signal<bool>,
    /// Tells the transaction that its turn has come. Taken when it is called, or sent away.
    call: Option<oneshot::Sender<()>>,
    /// Dropped at the next write to any of its lines.
    watcher: Option<oneshot::Sender<()>>,
}

type ClaimId = usize;
/// The transaction's age, and then the order of arrival.
type Rank = (Version, u64, ClaimId);

/// One range of an exclusive turn under way.
pub struct Reservation {
    pub range: KeyRange,
    pub holder: Claimant,
    turn: ClaimId,
}

/// Dropping it leaves the lines.
pub struct Place {
    lines: Lines,
    id: ClaimId,
    pub called: oneshot::Receiver<()>,
    /// Whether it keeps the lines that it has while it waits for another.
    pub insists: Signal<bool>,
}

impl Lines {
    pub fn join(
        &self,
        ranges: &[KeyRange],
        seniority: Version,
        claimant: Claimant,
    ) -> Option<Place> {
        let state = &mut *self.0.borrow_mut();
        let bytes = ranges
            .iter()
            .map(|range| PLACE_BYTES + 2 * (range.begin.len() + range.end.len()))
            .sum();
        if state.bytes + bytes > BYTES_MAX {
            return None;
        }
        state.bytes += bytes;
        state.arrivals += 1;
        let ((call, called), insists) = (oneshot::channel(), Signal::new(false));
        let id = state.claims.insert(Claim {
            claimant,
            rank: (seniority, state.arrivals, state.claims.vacant_key()),
            ranges: merged(ranges.to_vec()),
            taken: 0,
            held: Vec::new(),
            waits_in: None,
            lookups: 0,
            bytes,
            defended: Vec::new(),
            insists: insists.clone(),
            call: Some(call),
            watcher: None,
        });
        state.advance(id);
        Some(Place { lines: self.clone(), id, called, insists })
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().claims.is_empty()
    }

    /// Tells the holders of the lines that the writes of `transactions` fall in.
    pub fn on_writes<'a>(&self, transactions: impl Iterator<Item = &'a PrefixedRanges>) {
        let State { lines, claims, .. } = &mut *self.0.borrow_mut();
        if lines.is_empty() {
            return;
        }
        for writes in transactions.filter(|writes| any_line_under(lines, writes.borrowed().prefix))
        {
            for holder in writes.expand().iter().filter_map(|write| holder_at(lines, write)) {
                claims[holder].watcher = None;
            }
        }
    }

    /// Whether anybody waits in a line that begins at `key`.
    pub fn is_awaited(&self, key: &[u8]) -> bool {
        self.0.borrow().lines.get(key).is_some_and(|line| !line.waiting.is_empty())
    }

    pub fn any_reserved(&self) -> bool {
        !self.0.borrow().reserved.is_empty()
    }

    /// Whether any line has a key that begins with `prefix`.
    pub fn any_under(&self, prefix: &[u8]) -> bool {
        any_line_under(&self.0.borrow().lines, prefix)
    }

    /// Shows `pick` one range that `range` meets in each reserved line, from the last line down, and
    /// returns the first that it takes. Each line but the first takes one from `lines_left`.
    pub fn find_reserved(
        &self,
        range: ConflictRange<'_>,
        lines_left: &mut usize,
        mut pick: impl FnMut(&Reservation) -> bool,
    ) -> Option<Reservation> {
        let State { lines, claims, reserved, .. } = &*self.0.borrow();
        let earlier = reserved.range::<[u8], _>((Bound::Unbounded, end_of(range))).rev();
        let met = earlier.map(|it| &lines[it]).take_while(|line| *line.end > *range.begin());
        let reservation = |line: &Line| {
            let (turn, claim) = line.holder.map(|turn| (turn, &claims[turn]))?;
            let range = claim.reserved_in(range)?.clone();
            Some(Reservation { range, holder: claim.claimant, turn })
        };
        for (index, line) in met.enumerate() {
            *lines_left = lines_left.checked_sub(index.min(1))?;
            if let Some(picked) = reservation(line).filter(&mut pick) {
                return Some(picked);
            }
        }
        None
    }

    /// Who has the turn in the last line that `range` meets.
    pub fn holder(&self, range: ConflictRange<'_>) -> Option<Claimant> {
        let State { lines, claims, .. } = &*self.0.borrow();
        holder_at(lines, range).map(|holder| claims[holder].claimant)
    }

    /// Notes that a write which does not stand in line has been refused over `reservation`.
    pub fn on_defended(&self, Reservation { range, turn, .. }: &Reservation) {
        let claims = &mut self.0.borrow_mut().claims;
        let defended = &mut claims[*turn].defended;
        if !defended.contains(range) {
            defended.push(range.clone());
        }
    }

    /// Whether an exclusive turn under way covers `range`.
    pub fn is_reserved(&self, range: ConflictRange<'_>) -> bool {
        let state = self.0.borrow();
        let holder = holder_at(&state.lines, range);
        holder.is_some_and(|holder| state.claims[holder].reserved_in(range).is_some())
    }
}

impl Line {
    fn add(&mut self, begin: &Key, range: &KeyRange, client: ClientId, rank: Rank) {
        let is_inner = range.begin > begin || *range == KeyRange::single(begin);
        if is_inner && range.end < self.end {
            self.bystanders.insert(rank);
        }
        self.by_client.insert((client, rank));
        self.waiting.insert(rank);
    }

    fn remove(&mut self, client: ClientId, rank: Rank) {
        self.waiting.remove(&rank);
        self.by_client.remove(&(client, rank));
        self.bystanders.remove(&rank);
    }

    /// Who follows a turn of `client`, and whether that is for want of another client.
    fn next_after(&self, client: ClientId) -> Option<(bool, Rank)> {
        let first = *self.waiting.first()?;
        if first.0 < INSISTING {
            return Some((false, first));
        }
        let other = self.first_not_of(client).filter(|other| other.0 < SENIORITY_LOST);
        Some((other.is_none(), other.unwrap_or(first)))
    }

    /// The first that waits and is not of `client`, however many of its own come before.
    fn first_not_of(&self, client: ClientId) -> Option<Rank> {
        let first = *self.waiting.first()?;
        if !self.by_client.contains(&(client, first)) {
            return Some(first);
        }
        let firsts = successors(self.by_client.first(), |(previous, _)| {
            let its_last = (*previous, (SENIORITY_LOST, u64::MAX, 0));
            self.by_client.range((Bound::Excluded(its_last), Bound::Unbounded)).next()
        });
        firsts.filter(|(it, _)| *it != client).map(|(_, rank)| *rank).min()
    }
}

impl Claim {
    fn is_reserving(&self) -> bool {
        self.claimant.is_exclusive && self.taken == self.ranges.len()
    }

    /// The first of the ranges which it reserves that `range` meets.
    fn reserved_in(&self, range: ConflictRange<'_>) -> Option<&KeyRange> {
        let own = self.is_reserving().then_some(&self.ranges)?;
        let nearest = own.get(own.partition_point(|own| *own.end <= *range.begin()));
        nearest.filter(|own| range.reaches(&own.begin))
    }
}

fn end_of(range: ConflictRange<'_>) -> Bound<&[u8]> {
    match range {
        ConflictRange::Key(key) => Bound::Included(key),
        ConflictRange::Span { end, .. } => Bound::Excluded(end),
    }
}

/// The same keys, as disjoint ranges in order.
fn merged(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.sort_unstable_by(|a, b| a.begin.cmp(&b.begin));
    ranges.dedup_by(|next, last| {
        let overlaps = next.begin < last.end;
        if overlaps && next.end > last.end {
            last.end = next.end.clone();
        }
        overlaps
    });
    ranges
}

/// Whether any line has a key that begins with `prefix`.
fn any_line_under(lines: &BTreeMap<Key, Line>, prefix: &[u8]) -> bool {
    let end = prefix_end(prefix);
    let upto = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
    let nearest = lines.range::<[u8], _>((Bound::Unbounded, upto)).next_back();
    nearest.is_some_and(|(_, line)| *line.end > *prefix)
}

/// Whose turn it is in the last line that `range` meets.
fn holder_at(lines: &BTreeMap<Key, Line>, range: ConflictRange<'_>) -> Option<ClaimId> {
    let (_, nearest) = lines.range::<[u8], _>((Bound::Unbounded, end_of(range))).next_back()?;
    nearest.holder.filter(|_| *nearest.end > *range.begin())
}

/// The last line that `range` meets.
fn line_at<'a>(
    lines: &'a mut BTreeMap<Key, Line>,
    range: &KeyRange,
) -> Option<(&'a Key, &'a mut Line)> {
    let earlier = (Bound::Unbounded, Bound::Excluded(&range.end[..]));
    lines.range_mut::<[u8], _>(earlier).next_back().filter(|(_, line)| line.end > range.begin)
}

impl State {
    /// Calls a claim that waits in no line, or else puts it in the first of its lines that another holds.
    fn advance(&mut self, id: ClaimId) {
        let Self { lines, claims, reserved, insisting, .. } = self;
        let claim = &mut claims[id];
        let (client, has_waited, count) =
            (claim.claimant.client, claim.lookups > 0, claim.ranges.len());
        let is_held = |line: &Line| line.holder.is_some_and(|holder| holder != id);
        let blocked = (claim.taken..count)
            .find(|&at| line_at(lines, &claim.ranges[at]).is_some_and(|(_, line)| is_held(line)));
        claim.lookups += blocked.unwrap_or(count) + 1 - claim.taken;
        if blocked.is_some() && has_waited && !claim.insists.get() {
            let own = insisting.iter().filter(|it| **it == client).count();
            let has_room = insisting.len() < INSISTING_MAX && own < INSISTING_OF_A_CLIENT_MAX;
            if has_room && claim.rank.0 < SENIORITY_LOST {
                probe("resolver: a claim insisted");
                insisting.push(client);
                claim.insists.set(true);
                claim.rank.0 = claim.rank.0.min(INSISTING);
            } else if claim.lookups > LOOKUPS_MAX {
                claim.call = None;
                return;
            }
        }
        if blocked.is_none() || claim.insists.get() {
            let taken = std::mem::replace(&mut claim.taken, blocked.unwrap_or(count));
            for range in &claim.ranges[taken..claim.taken] {
                match line_at(lines, range) {
                    Some((begin, line)) => {
                        claim.held.extend(line.holder.replace(id).is_none().then(|| begin.clone()))
                    }
                    None => {
                        let (waiting, by_client, bystanders) = Default::default();
                        let (end, holder) = (range.end.clone(), Some(id));
                        let line = Line { end, holder, waiting, by_client, bystanders };
                        lines.insert(range.begin.clone(), line);
                        claim.held.push(range.begin.clone());
                    }
                }
            }
        }
        if let Some(range) = blocked.map(|at| &claim.ranges[at]) {
            let (begin, line) = line_at(lines, range).expect("it was just seen");
            line.add(begin, range, client, claim.rank);
            claim.waits_in = Some(begin.clone());
            return;
        }
        if claim.is_reserving() {
            reserved.extend(claim.held.iter().cloned());
        }
        _ = claim.call.take().map(|call| call.send(()));
        self.stop_insisting(id);
    }

    fn stop_insisting(&mut self, id: ClaimId) {
        let Claim { claimant, insists, .. } = &self.claims[id];
        if insists.get() {
            insists.set(false);
            let place = self.insisting.iter().position(|it| *it == claimant.client);
            self.insisting.swap_remove(place.expect("whoever insists is listed"));
        }
    }

    fn step_out(&mut self, id: ClaimId) {
        let Claim { claimant, rank, waits_in, .. } = &mut self.claims[id];
        if let Some(line) = waits_in.take().and_then(|begin| self.lines.get_mut(&begin)) {
            line.remove(claimant.client, *rank);
        }
    }

    fn leave(&mut self, id: ClaimId) {
        self.stop_insisting(id);
        self.step_out(id);
        let Claim { claimant, held, bytes, .. } = self.claims.remove(id);
        self.bytes -= bytes;
        // The lines share one order, or those who also want an earlier line could keep a later one from all others.
        let mut heads = BTreeSet::new();
        for begin in &held {
            self.reserved.remove(begin);
            let line = self.lines.get_mut(begin).expect("a line outlives its holder");
            line.holder = None;
            for (.., bystander) in std::mem::take(&mut line.bystanders) {
                self.step_out(bystander);
                self.claims[bystander].call = None;
            }
            heads.extend(self.head_of(begin, claimant.client));
        }
        while let Some(((_, (.., next)), begin)) = heads.pop_first() {
            if self.lines[begin].holder.is_none() {
                self.step_out(next);
                self.advance(next);
                heads.extend(self.head_of(begin, claimant.client));
            }
        }
    }

    /// Who is next in a line that `client` has left, unless that is held again. A line that nobody wants ends.
    fn head_of<'a>(&mut self, begin: &'a Key, client: ClientId) -> Option<((bool, Rank), &'a Key)> {
        let line = Some(&self.lines[begin]).filter(|line| line.holder.is_none())?;
        let next = line.next_after(client);
        if next.is_none() {
            self.lines.remove(begin);
        }
        Some((next?, begin))
    }
}

impl Place {
    /// Ends when any line of a transaction whose turn it is gets its next write.
    pub fn next_write(&self) -> impl Future<Output = ()> + use<> {
        let (watcher, dropped) = oneshot::channel();
        self.lines.0.borrow_mut().claims[self.id].watcher = Some(watcher);
        async { _ = dropped.await }
    }

    /// The keys for which others wait during its turn: its own ranges, and those of its lines.
    pub fn held(&self) -> Vec<KeyRange> {
        let mut ranges = self.held_lines(|_| true);
        ranges.extend_from_slice(&self.lines.0.borrow().claims[self.id].ranges);
        merged(ranges)
    }

    /// Its ranges over which a write has been refused that does not stand in line.
    pub fn defended(&self) -> Vec<KeyRange> {
        self.lines.0.borrow().claims[self.id].defended.clone()
    }

    pub fn is_in_several_lines(&self) -> bool {
        self.lines.0.borrow().claims[self.id].held.len() > 1
    }

    /// The ranges of the lines that it holds, and in which others wait.
    pub fn lines_held_up(&self) -> Vec<KeyRange> {
        self.held_lines(|line| !line.waiting.is_empty())
    }

    pub fn holds_up_bystanders(&self) -> bool {
        !self.held_lines(|line| !line.bystanders.is_empty()).is_empty()
    }

    fn held_lines(&self, is_wanted: impl Fn(&Line) -> bool) -> Vec<KeyRange> {
        let State { lines, claims, .. } = &*self.lines.0.borrow();
        let held = claims[self.id].held.iter().map(|begin| (begin, &lines[begin]));
        held.filter(|(_, line)| is_wanted(line))
            .map(|(begin, line)| KeyRange::new(begin.clone(), line.end.clone()))
            .collect()
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lines.0.borrow_mut().leave(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claimant(is_exclusive: bool) -> Claimant {
        Claimant { is_exclusive, ..Claimant::default() }
    }

    fn join(lines: &Lines, keys: &str, seniority: u64) -> Place {
        let ranges: Vec<_> = keys.bytes().map(|key| KeyRange::single(&[key])).collect();
        lines.join(&ranges, Version(seniority), claimant(keys.len() > 1)).unwrap()
    }

    fn is_called(place: &mut Place) -> bool {
        place.called.try_recv() != Ok(None)
    }

    #[test]
    fn the_oldest_goes_next_and_those_who_leave_hold_nobody_up() {
        let lines = Lines::default();
        let [mut first, mut elsewhere, mut young, mut old, oldest] =
            [("a", 9), ("b", 9), ("a", 3), ("a", 2), ("a", 1)]
                .map(|(key, age)| join(&lines, key, age));
        assert!(is_called(&mut first) && is_called(&mut elsewhere));
        drop((oldest, first));
        assert!(is_called(&mut old) && !is_called(&mut young));
        drop(old);
        assert!(is_called(&mut young));
        drop((young, elsewhere));
        let state = lines.0.borrow();
        assert_eq!((state.lines.len(), state.claims.len(), state.bytes), (0, 0, 0));
    }

    #[test]
    fn a_client_of_any_age_lets_the_oldest_of_the_others_go_after_each_of_its_turns() {
        let lines = Lines::default();
        let join = |keys: &str, client, seniority| {
            let ranges = Vec::from_iter(keys.bytes().map(|key| KeyRange::single(&[key])));
            let claimant = Claimant { client: ClientId(client), ..claimant(true) };
            lines.join(&ranges, seniority, claimant).unwrap()
        };
        let [a, mut next_a, mut last_a] = ["a"; 3].map(|it| join(it, 2, SENIORITY_MIN));
        let (mut young, mut old) = (join("a", 1, Version(900)), join("ab", 3, Version(800)));
        let mut lost = join("a", 4, SENIORITY_LOST);
        drop(a);
        assert!(is_called(&mut old) && !is_called(&mut next_a));
        let mut b = join("b", 2, SENIORITY_MIN);
        drop(old);
        assert!(is_called(&mut next_a) && is_called(&mut b) && !is_called(&mut young));
        let mut later_a = join("a", 2, SENIORITY_MIN);
        drop(next_a);
        assert!(is_called(&mut young) && !is_called(&mut last_a));
        drop((young, last_a));
        assert!(is_called(&mut later_a) && !is_called(&mut lost));
        drop((later_a, b, lost));
        assert!(lines.0.borrow().lines.is_empty() && lines.is_empty());
    }

    /// Each wants ten of 10,000 keys. If each had to be first in all its lines, about 40 would run at a time.
    #[test]
    fn a_crowd_of_wide_claims_keeps_many_running_and_all_are_called() {
        let (lines, mut random) = (Lines::default(), 1u64);
        let mut key = |_| {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            KeyRange::single(&((random >> 33) % 10_000).to_be_bytes())
        };
        let mut join = |age| {
            let ranges = Vec::from_iter((0..10).map(&mut key));
            lines.join(&ranges, SENIORITY_MIN.plus(age), claimant(true)).unwrap()
        };
        let (mut places, mut rounds) = (Vec::from_iter((0..5000).map(&mut join)), 0);
        while !places.is_empty() && rounds < 30 {
            let called = places.extract_if(.., |it| it.called.try_recv().unwrap().is_some());
            drop(Vec::from_iter(called));
            rounds += 1;
        }
        assert_eq!((places.len(), lines.0.borrow().lines.len()), (0, 0));
    }

    #[test]
    fn a_holder_hears_of_writes_to_its_own_lines_only() {
        let lines = Lines::default();
        let (first, other, _second) =
            (join(&lines, "b", 1), join(&lines, "d", 2), join(&lines, "b", 3));
        let written = [first.next_write(), other.next_write()];
        let writes = [b"a", b"b", b"e"].map(|key| ConflictRange::Key(key));
        lines.on_writes(
            [&ledgerline_protocol::ConflictRanges::from_iter(writes).into()].into_iter(),
        );
        assert_eq!(written.map(futures::FutureExt::now_or_never), [Some(()), None]);
    }

    #[test]
    fn a_turn_in_a_wide_line_reserves_its_own_keys_and_holds_the_whole_line() {
        let (lines, wide, own) =
            (Lines::default(), KeyRange::new("a", "w"), KeyRange::new("a", "e"));
        let beginner = lines.join(std::slice::from_ref(&wide), Version(1), claimant(false));
        let mut inner = lines.join(std::slice::from_ref(&own), Version(2), claimant(true)).unwrap();
        let _other = join(&lines, "g", 3);
        drop(beginner);
        assert!(is_called(&mut inner));
        let reserved =
            [b"a", b"d", b"e", b"g"].map(|key| lines.is_reserved(ConflictRange::Key(key)));
        assert_eq!(reserved, [true, true, false, false]);
        assert_eq!(inner.held(), [wide]);
    }

    #[test]
    fn a_wide_claim_is_not_starved_by_narrow_ones() {
        let lines = Lines::default();
        let (a, b) = (join(&lines, "a", 5), join(&lines, "b", 5));
        let (mut wide, mut next_a) = (join(&lines, "aba", 1), join(&lines, "a", 6));
        drop(a);
        assert!(!is_called(&mut wide) && !is_called(&mut next_a) && !lines.any_reserved());
        drop(b);
        assert!(is_called(&mut wide) && !is_called(&mut next_a));
        let reserved = [b"a", b"b", b"c"].map(|key| lines.is_reserved(ConflictRange::Key(key)));
        assert_eq!(reserved, [true, true, false]);
        drop(wide);
        assert!(is_called(&mut next_a) && !lines.any_reserved());
    }
}
