//! Lines in which transactions wait for ranges, oldest transaction first.
//!
//! A line takes its range from whoever began it, and anyone whose range meets that joins it. A
//! transaction stands in all its lines at once, and is called when it is first in each and none is
//! held. All lines go by the same order, so there is no deadlock. Nothing but time is lost by a
//! wrong guess here.
//!
//! A claim's age is whatever its client says. So when a turn ends, the oldest claim of *another* client
//! in that line is *promoted*: it goes ahead of every stated age, in all its lines.
//!
//! A *bystander* wants only some inner part of a line's range. Bystanders may have nothing to do with
//! each other, so when a turn ends, they are all sent away to try again.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::Bound,
    rc::Rc,
};

use futures::channel::oneshot;
use ledgerline_protocol::{ConflictRange, Key, KeyRange, PrefixedRanges, Version, prefix_end};
use ledgerline_runtime::{ClientId, Signal};

/// The memory of all lines together. A transaction that finds no place backs off instead.
const BYTES_MAX: usize = 32 << 20;
/// What a place in a line takes beyond its range, of which there are two copies.
const PLACE_BYTES: usize = 512;
/// The seniority of a promoted claim. Any less is kept for those that have waited for the slow period.
pub const PROMOTED: Version = Version(64);
/// The least seniority that a client may state.
pub const SENIORITY_MIN: Version = Version(PROMOTED.0 + 1);
/// That of a claim which has lost its own, and is never promoted.
pub const SENIORITY_LOST: Version = Version(u64::MAX);

#[derive(Clone, Default)]
pub struct Lines(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    /// The lines, by the beginnings of their ranges, which are disjoint.
    lines: BTreeMap<Key, Line>,
    claims: BTreeMap<Rank, Claim>,
    bytes: usize,
    arrivals: u64,
    /// The beginnings of the lines in which an exclusive turn is under way.
    reserved: BTreeSet<Key>,
}

struct Line {
    end: Key,
    holder: Option<Rank>,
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
    /// Shared with its [`Place`], since a promotion changes it.
    rank: Rc<Cell<Rank>>,
    lines: Vec<Key>,
    bytes: usize,
    /// If its turn is exclusive, its own ranges, in order. Its lines may be far wider.
    reserves: Option<Vec<KeyRange>>,
    /// Those of them over which a write has been refused that does not stand in line.
    defended: Vec<KeyRange>,
    is_in_the_way: Signal<bool>,
    /// Tells the transaction that its turn has come. Taken when it is called, or sent away.
    call: Option<oneshot::Sender<()>>,
    /// Dropped at the next write to any of its lines.
    watcher: Option<oneshot::Sender<()>>,
}

/// The transaction's age, and then the order of arrival.
pub type Rank = (Version, u64);

/// One range of an exclusive turn under way.
pub struct Reservation {
    pub range: KeyRange,
    pub holder: Claimant,
    pub turn: Rank,
}

/// Dropping it leaves the lines.
pub struct Place {
    lines: Lines,
    rank: Rc<Cell<Rank>>,
    pub called: oneshot::Receiver<()>,
    /// Whether it keeps others waiting in a line that is free, because it waits in another.
    pub is_in_the_way: Signal<bool>,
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
        state.arrivals += 1;
        let rank = (seniority, state.arrivals);
        let stand = |range| state.stand(range, claimant.client, rank);
        let lines: Vec<_> = ranges.iter().filter_map(stand).collect();
        state.bytes += bytes;
        let (call, called) = oneshot::channel();
        let reserves = claimant.is_exclusive.then(|| merged(ranges.to_vec()));
        // It may have displaced the first of a line, or be the first to stand behind that.
        let heads = state.first_two_in(&lines);
        let (is_in_the_way, shared_rank) = (Signal::new(false), Rc::new(Cell::new(rank)));
        let claim = Claim {
            claimant,
            rank: shared_rank.clone(),
            lines,
            bytes,
            reserves,
            defended: Vec::new(),
            is_in_the_way: is_in_the_way.clone(),
            call: Some(call),
            watcher: None,
        };
        state.claims.insert(rank, claim);
        state.call_if_first(rank);
        heads.into_iter().for_each(|head| state.note_if_in_the_way(head));
        Some(Place { lines: self.clone(), rank: shared_rank, called, is_in_the_way })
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
                claims.get_mut(&holder).expect("a holder has a claim").watcher = None;
            }
        }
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
            let (turn, claim) = line.holder.map(|turn| (turn, &claims[&turn]))?;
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
        holder_at(lines, range).map(|holder| claims[&holder].claimant)
    }

    /// Notes that a write which does not stand in line has been refused over `reservation`.
    pub fn on_defended(&self, Reservation { range, turn, .. }: &Reservation) {
        let claims = &mut self.0.borrow_mut().claims;
        let defended = &mut claims.get_mut(turn).expect("a holder has a claim").defended;
        if !defended.contains(range) {
            defended.push(range.clone());
        }
    }

    /// Whether an exclusive turn under way covers `range`.
    pub fn is_reserved(&self, range: ConflictRange<'_>) -> bool {
        let state = self.0.borrow();
        let holder = holder_at(&state.lines, range);
        holder.is_some_and(|holder| state.claims[&holder].reserved_in(range).is_some())
    }
}

impl Line {
    /// Returns false if it was waiting already.
    fn add(&mut self, client: ClientId, rank: Rank) -> bool {
        self.by_client.insert((client, rank));
        self.waiting.insert(rank)
    }

    fn remove(&mut self, client: ClientId, rank: Rank) {
        self.waiting.remove(&rank);
        self.by_client.remove(&(client, rank));
        self.bystanders.remove(&rank);
    }

    /// The first that waits and is not of `client`, however many of its own come before.
    fn first_not_of(&self, client: ClientId) -> Option<Rank> {
        let first = *self.waiting.first()?;
        if !self.by_client.contains(&(client, first)) {
            return Some(first);
        }
        let firsts = successors(self.by_client.first(), |(previous, _)| {
            let its_last = (*previous, (SENIORITY_LOST, u64::MAX));
            self.by_client.range((Bound::Excluded(its_last), Bound::Unbounded)).next()
        });
        firsts.filter(|(it, _)| *it != client).map(|(_, rank)| *rank).min()
    }
}

impl Claim {
    /// The first of the ranges which it reserves that `range` meets.
    fn reserved_in(&self, range: ConflictRange<'_>) -> Option<&KeyRange> {
        let own = self.reserves.as_ref()?;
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
fn holder_at(lines: &BTreeMap<Key, Line>, range: ConflictRange<'_>) -> Option<Rank> {
    let (_, nearest) = lines.range::<[u8], _>((Bound::Unbounded, end_of(range))).next_back()?;
    nearest.holder.filter(|_| *nearest.end > *range.begin())
}

impl State {
    /// Returns the line for `range`, unless `rank` was in it already.
    fn stand(&mut self, range: &KeyRange, client: ClientId, rank: Rank) -> Option<Key> {
        let nearest = self.lines.range_mut(..range.end.clone()).next_back();
        if let Some((begin, line)) = nearest.filter(|(_, line)| line.end > range.begin) {
            let is_inner = range.begin > begin || *range == KeyRange::single(begin);
            if is_inner && range.end < line.end {
                line.bystanders.insert(rank);
            }
            return line.add(client, rank).then(|| begin.clone());
        }
        let (end, bystanders) = (range.end.clone(), BTreeSet::new());
        let (waiting, by_client) = ([rank].into(), [(client, rank)].into());
        let line = Line { end, holder: None, waiting, by_client, bystanders };
        self.lines.insert(range.begin.clone(), line);
        Some(range.begin.clone())
    }

    fn call_if_first(&mut self, rank: Rank) {
        let claim = self.claims.get_mut(&rank).expect("whoever waits has a claim");
        let is_first = |line: &Line| line.holder.is_none() && line.waiting.first() == Some(&rank);
        if !claim.lines.iter().all(|begin| is_first(&self.lines[begin])) {
            return;
        }
        for begin in &claim.lines {
            let line = self.lines.get_mut(begin).expect("a line outlives its places");
            line.holder = Some(rank);
            line.remove(claim.claimant.client, rank);
        }
        if claim.reserves.is_some() {
            self.reserved.extend(claim.lines.iter().cloned());
        }
        _ = claim.call.take().map(|call| call.send(()));
    }

    fn note_if_in_the_way(&self, rank: Rank) {
        let Claim { lines, is_in_the_way, .. } = &self.claims[&rank];
        let is_blocked = |line: &Line| {
            line.holder.is_none() && line.waiting.len() > 1 && line.waiting.first() == Some(&rank)
        };
        let blocks_any = lines.iter().any(|begin| is_blocked(&self.lines[begin]));
        if is_in_the_way.get() != blocks_any {
            is_in_the_way.set(blocks_any);
        }
    }

    fn first_two_in(&self, lines: &[Key]) -> BTreeSet<Rank> {
        lines.iter().flat_map(|begin| self.lines[begin].waiting.iter().take(2)).copied().collect()
    }

    /// Moves a claim that waits to the same new rank in all its lines, so they keep one order.
    fn promote(&mut self, old: Rank) {
        self.arrivals += 1;
        let new = (PROMOTED, self.arrivals);
        let claim = self.claims.remove(&old).expect("whoever waits has a claim");
        for begin in &claim.lines {
            let line = self.lines.get_mut(begin).expect("a line outlives its places");
            if line.bystanders.contains(&old) {
                line.bystanders.insert(new);
            }
            line.remove(claim.claimant.client, old);
            line.add(claim.claimant.client, new);
        }
        claim.rank.set(new);
        let heads = self.first_two_in(&claim.lines);
        self.claims.insert(new, claim);
        heads.into_iter().for_each(|head| self.note_if_in_the_way(head));
    }

    fn leave(&mut self, rank: Rank) {
        let Claim { claimant, lines, bytes, .. } =
            self.claims.remove(&rank).expect("one claim a place");
        self.bytes -= bytes;
        for begin in &lines {
            let line = &self.lines[begin];
            if line.holder == Some(rank)
                && let Some(other) = line.first_not_of(claimant.client)
                && (SENIORITY_MIN..SENIORITY_LOST).contains(&other.0)
            {
                self.promote(other);
            }
        }
        let mut next = Vec::new();
        for begin in lines {
            let line = self.lines.get_mut(&begin).expect("a line outlives its places");
            line.remove(claimant.client, rank);
            if line.holder.take_if(|holder| *holder == rank).is_some() {
                self.reserved.remove(&begin);
                for bystander in &line.bystanders {
                    self.claims.get_mut(bystander).expect("whoever waits has a claim").call = None;
                }
            }
            next.extend(line.waiting.first().copied());
            if line.holder.is_none() && line.waiting.is_empty() {
                self.lines.remove(&begin);
            }
        }
        for rank in next {
            self.call_if_first(rank);
            self.note_if_in_the_way(rank);
        }
    }
}

impl Place {
    /// Ends when any line of a transaction whose turn it is gets its next write.
    pub fn next_write(&self) -> impl Future<Output = ()> + use<> {
        let (watcher, dropped) = oneshot::channel();
        let claims = &mut self.lines.0.borrow_mut().claims;
        claims.get_mut(&self.rank.get()).expect("one claim a place").watcher = Some(watcher);
        async { _ = dropped.await }
    }

    /// The keys for which others wait during its turn: its `own` ranges, and those of its lines.
    pub fn held_with(&self, own: &[KeyRange]) -> Vec<KeyRange> {
        let State { lines, claims, .. } = &*self.lines.0.borrow();
        let range_of = |begin: &Key| KeyRange::new(begin.clone(), lines[begin].end.clone());
        merged(
            claims[&self.rank.get()]
                .lines
                .iter()
                .map(range_of)
                .chain(own.iter().cloned())
                .collect(),
        )
    }

    /// Its ranges over which a write has been refused that does not stand in line.
    pub fn defended(&self) -> Vec<KeyRange> {
        self.lines.0.borrow().claims[&self.rank.get()].defended.clone()
    }

    pub fn is_in_several_lines(&self) -> bool {
        self.lines.0.borrow().claims[&self.rank.get()].lines.len() > 1
    }

    /// The ranges of its lines in which others wait, and in which it is first or has its turn.
    pub fn lines_held_up(&self) -> Vec<KeyRange> {
        let State { lines, claims, .. } = &*self.lines.0.borrow();
        let is_held_up = |line: &Line| match line.holder {
            Some(holder) => holder == self.rank.get() && !line.waiting.is_empty(),
            None => line.waiting.len() > 1 && line.waiting.first() == Some(&self.rank.get()),
        };
        let own = claims[&self.rank.get()].lines.iter().map(|begin| (begin, &lines[begin]));
        own.filter(|(_, line)| is_held_up(line))
            .map(|(begin, line)| KeyRange::new(begin.clone(), line.end.clone()))
            .collect()
    }

    pub fn holds_up_bystanders(&self) -> bool {
        let State { lines, claims, .. } = &*self.lines.0.borrow();
        claims[&self.rank.get()].lines.iter().any(|begin| !lines[begin].bystanders.is_empty())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lines.0.borrow_mut().leave(self.rank.get());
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
        let [a, b, mut next_a, mut last_a] =
            ["a", "b", "a", "a"].map(|it| join(it, 2, SENIORITY_MIN));
        let (mut young, mut old) = (join("a", 1, Version(900)), join("ab", 3, Version(800)));
        let mut lost = join("a", 4, SENIORITY_LOST);
        drop(b);
        let mut next_b = join("b", 2, SENIORITY_MIN);
        assert!(!is_called(&mut next_b) && old.is_in_the_way.get());
        drop(a);
        assert!(is_called(&mut old) && !is_called(&mut next_a));
        drop(old);
        assert!(is_called(&mut next_a) && is_called(&mut next_b) && !is_called(&mut young));
        let mut later_a = join("a", 2, SENIORITY_MIN);
        drop(next_a);
        assert!(is_called(&mut young) && !is_called(&mut last_a));
        drop((young, last_a));
        assert!(is_called(&mut later_a) && !is_called(&mut lost));
        drop((later_a, next_b, lost));
        assert!(lines.0.borrow().lines.is_empty() && lines.is_empty());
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
            (Lines::default(), KeyRange::new("a", "w"), KeyRange::new("c", "e"));
        let beginner = lines.join(std::slice::from_ref(&wide), Version(1), claimant(false));
        let mut inner = lines.join(std::slice::from_ref(&own), Version(2), claimant(true)).unwrap();
        let _other = join(&lines, "g", 3);
        drop(beginner);
        assert!(is_called(&mut inner));
        let reserved =
            [b"b", b"c", b"d", b"e"].map(|key| lines.is_reserved(ConflictRange::Key(key)));
        assert_eq!(reserved, [false, true, true, false]);
        assert_eq!(inner.held_with(&[own]), [wide]);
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
