//! Who is refused for the sake of an exclusive turn.
//!
//! A transaction that reads and writes a reserved range conflicts, and so joins the line. A *blind*
//! write, to a range that its transaction has not read, never loses a conflict and never stands in
//! line, but spoils a turn just as well. So it is refused too, and its client soon sends it again. Once the holder
//! has written the range, it stays closed for a moment to blind writes of all of it, or every transaction there
//! would need three attempts. A holder that does not write it is charged for those it has kept out.
//!
//! Any commit can say that it holds a turn. One that comes from another client than the holder is
//! refused when a blind write would be. But a true holder too may look like another client to its
//! proxy, through a relay or from a second address. So that holds only for a holder which has been
//! seen to commit under its own name, as it does when it loses the turn before an exclusive one.
//!
//! Anybody can take turns without end, so blind writes are refused only in the first part of each
//! [`PERIOD`], and pass in the rest. Periods go by version, which makes them the same at all
//! resolvers: a write that must pass several finds them open together.
//!
//! A slow transaction does not fit in that part. So in the first period of each [`CYCLE`], the *slow
//! period*, they give way to slow turns throughout. The other periods pay for that. One that is starving
//! waits for the slow period before it takes its turn. Since this schedule is fixed, no number of
//! clients, ranges or resolvers can refuse a blind write for more than half of a cycle.
//!
//! One turn can fill the slow period, and any claim can say that it is the oldest. So clients that wait
//! for it at the same keys go first by rotation, ahead of all who have not waited.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use futures::channel::oneshot;
use ledgerline_protocol::{
    ConflictRange, KeyRange, SYSTEM_BEGIN, Version,
    messages::{
        proxy::Abort,
        resolver::{AwaitTurn, Footprint},
    },
};
use ledgerline_runtime::{ClientId, probe};

use super::lines::{INSISTING, Lines, Reservation};

/// In versions, which are microseconds. A little more than the longest turn.
const PERIOD: u64 = 1_200_000;
const CYCLE_PERIODS: u64 = 12;
const CYCLE: u64 = CYCLE_PERIODS * PERIOD;
/// A write of a whole reserved range contends for it as an equal, and gives way for half the time.
const WHOLE_REFUSED: u64 = 540_000;
/// Writes of some part may have nothing to do with each other, and give way for only a sixth.
const PART_REFUSED: u64 = 105_000;
const _: () = assert!(PERIOD + (CYCLE_PERIODS - 1) * WHOLE_REFUSED < CYCLE / 2);
const _: () = assert!(PERIOD + (CYCLE_PERIODS - 1) * PART_REFUSED < CYCLE / 6);
pub(super) const SLOW_ATTEMPT: Duration = Duration::from_micros(PART_REFUSED / 2);
/// A slow transaction that has kept losing for two periods is starving.
const STARVING: Duration = Duration::from_micros(2 * PERIOD);
/// Longer than a slow attempt and its back-off, and less than a client waits for a turn.
const SLOW_PERIOD_WAIT_MAX: u64 = 3_500_000;
/// Any more do not wait, and meet the slow period only by chance.
const STARVING_CLAIMS_MAX: usize = 64;
const STARVING_CLAIMS_OF_A_CLIENT_MAX: usize = STARVING_CLAIMS_MAX / 4;
const _: () = assert!(STARVING_CLAIMS_MAX as u64 <= INSISTING.0);
/// Of a holder's own ranges that are examined for its transaction, and of the recent ones, whose
/// oldest is forgotten early. Each may cost a pass over the transaction's ranges.
const RANGES_MAX: usize = 8;
/// A transaction whose writes span this many reserved lines is refused. No turn has so many.
const LINES_MAX: usize = 2 * AwaitTurn::RANGES_MAX;
const SENDERS_REMEMBERED: Duration = Duration::from_secs(5);
/// How long a range stays closed after its turn, and a writer with too many readers to beat is told to wait.
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Reservations {
    /// The last few ranges that a turn has written after it had a blind write refused, and when.
    recent: RefCell<VecDeque<(KeyRange, Version)>>,
    /// When a write last spoiled a slow turn, to which it would have given way in the slow period.
    spoiled: Cell<Option<Version>>,
    starving: RefCell<Vec<Starving>>,
    /// The clients that have gone ahead of others in a slow period, the latest last. The earliest is forgotten.
    went_first: RefCell<VecDeque<ClientId>>,
    /// Who has lately sent a commit that held a turn, and when.
    senders: RefCell<BTreeMap<ClientId, Version>>,
}

/// A claim that waits for the slow period.
struct Starving {
    client: ClientId,
    seniority: Version,
    /// From the first of its keys to the last.
    span: KeyRange,
    call: oneshot::Sender<Version>,
}

impl Reservations {
    pub fn note_sender(&self, transaction: &Footprint, version: Version) {
        self.senders.borrow_mut().extend(transaction.sender.map(|it| (ClientId(it), version)));
    }

    pub fn has_sent_since(&self, client: ClientId, version: Version) -> bool {
        self.senders.borrow().get(&client).is_some_and(|at| *at > version)
    }

    pub fn forget_senders(&self, now: Version) {
        self.senders.borrow_mut().retain(|_, at| now.time_since(*at) < SENDERS_REMEMBERED);
    }

    /// If a slow claim should wait for the slow period: the seniority that it gets when that begins.
    pub fn slow_period(
        &self,
        client: ClientId,
        &AwaitTurn { ref ranges, seniority, .. }: &AwaitTurn,
        now: Version,
    ) -> Option<oneshot::Receiver<Version>> {
        let is_needed = self.spoiled.get().is_some_and(|at| now.since(at) < CYCLE);
        if !is_needed || !is_slow_period_near(now) || now.time_since(seniority) < STARVING {
            return None;
        }
        let begin = ranges.iter().map(|it| &it.begin).min()?;
        let span = KeyRange::new(begin.clone(), ranges.iter().map(|it| &it.end).max()?.clone());
        let (starving, (call, called)) = (&mut *self.starving.borrow_mut(), oneshot::channel());
        starving.retain(|it| !it.call.is_canceled());
        let own = starving.iter().filter(|it| it.client == client).count();
        (starving.len() < STARVING_CLAIMS_MAX && own < STARVING_CLAIMS_OF_A_CLIENT_MAX).then(|| {
            starving.push(Starving { client, seniority, span, call });
            called
        })
    }

    /// How soon the slow period begins, if another client waits for it at `ranges`.
    pub fn time_left(
        &self,
        client: ClientId,
        ranges: &[KeyRange],
        now: Version,
    ) -> Option<Duration> {
        let waits = |it: &Starving| {
            it.client != client && ranges.iter().any(|range| range.intersects(&it.span))
        };
        let is_awaited = self.starving.borrow().iter().any(waits);
        is_awaited.then(|| Duration::from_micros(CYCLE - now.0 % CYCLE))
    }

    /// Wakes them in order, since the first in an empty line has its turn at once.
    pub fn call_starving(&self, now: Version) {
        if is_slow_period_near(now) {
            return;
        }
        let (mut starving, went_first) = (self.starving.take(), &mut *self.went_first.borrow_mut());
        starving.retain(|it| !it.call.is_canceled());
        starving.sort_by_key(|it| (went_first.iter().position(|c| *c == it.client), it.seniority));
        for claim in &starving {
            let first = starving.iter().find(|it| it.span.intersects(&claim.span));
            if let Some(first) = first.filter(|it| it.client != claim.client) {
                went_first.retain(|client| *client != first.client);
                went_first.push_back(first.client);
            }
        }
        went_first.drain(..went_first.len().saturating_sub(STARVING_CLAIMS_MAX));
        (0..).zip(starving).for_each(|(place, claim)| _ = claim.call.send(Version(place)));
    }

    /// Keeps blind writes out of `range` for a moment after `version`, which never falls.
    pub fn close(&self, range: KeyRange, version: Version) {
        let recent = &mut *self.recent.borrow_mut();
        recent.drain(..recent.len().saturating_sub(RANGES_MAX - 1));
        recent.push_back((range, version));
    }

    /// A range that `transaction`, checked at `version`, would take from an exclusive turn.
    pub fn range_taken(
        &self,
        lines: &Lines,
        transaction: &Footprint,
        version: Version,
    ) -> Option<KeyRange> {
        let recent = &mut *self.recent.borrow_mut();
        while recent.pop_front_if(|(_, at)| version.time_since(*at) >= RETRY_AFTER).is_some() {}
        if recent.is_empty() && !lines.any_reserved() {
            return None;
        } else if let Some(read) = read_and_written(lines, transaction) {
            return Some(read);
        }
        let phase = version.0 % PERIOD;
        let writes = transaction.writes.borrowed();
        let may_meet = lines.any_under(writes.prefix)
            || recent.iter().any(|(range, _)| writes.may_intersect(span(range)));
        if !may_meet {
            return None;
        }

        // Fences, and other writes of system keys, are never refused.
        let writes = transaction.writes.expand();
        let writes = writes.iter().filter(|write| !write.reaches(SYSTEM_BEGIN));
        let gives_way = |write: ConflictRange, range: &KeyRange| match phase {
            ..PART_REFUSED => write.intersects(span(range)),
            PART_REFUSED..WHOLE_REFUSED => covers(write, range),
            _ => false,
        };
        let sender = transaction.sender.map(ClientId);
        let is_still_kept = |range: &&KeyRange| {
            let is_holder = || lines.holder(span(range)).is_some_and(|it| it.may_be(sender));
            let pretends = || sender.is_some() && !is_holder();
            writes.clone().any(|it| gives_way(it, range) && covers(it, range))
                && (pretends() || read_in(transaction, range).is_none())
        };
        if let Some(range) = recent.iter().map(|(range, _)| range).find(is_still_kept) {
            return Some(named(range, transaction));
        }

        let (mut lines_left, mut passes_left) = (LINES_MAX, RANGES_MAX);
        for write in writes {
            let is_taken = |met: &Reservation| {
                let (holder, gives_way) = (met.holder, gives_way(write, &met.range));
                if !gives_way && !holder.is_slow {
                    return false;
                } else if transaction.holds_turn && holder.may_be(sender) {
                    // A turn elsewhere is no excuse for a blind write.
                    passes_left = passes_left.saturating_sub(1);
                    if passes_left == 0 || read_in(transaction, &met.range).is_some() {
                        return false;
                    }
                }
                gives_way || self.yields_to_slow_turn(version)
            };
            if let Some(met) = lines.find_reserved(write, &mut lines_left, is_taken) {
                if transaction.holds_turn || read_in(transaction, &met.range).is_none() {
                    probe("resolver: refused a blind write for a turn");
                    lines.on_defended(&met);
                }
                return Some(named(&met.range, transaction));
            } else if lines_left == 0 && phase < WHOLE_REFUSED {
                // Turns of its own must not hide those of others.
                return Some(write.to_key_range());
            }
        }
        None
    }

    fn yields_to_slow_turn(&self, version: Version) -> bool {
        let is_slow_period = version.0 % CYCLE < PERIOD;
        if !is_slow_period {
            self.spoiled.set(Some(version));
        }
        is_slow_period
    }
}

fn is_slow_period_near(now: Version) -> bool {
    now.0 % CYCLE >= CYCLE - SLOW_PERIOD_WAIT_MAX
}

fn read_and_written(lines: &Lines, transaction: &Footprint) -> Option<KeyRange> {
    if transaction.holds_turn || !lines.any_reserved() {
        return None;
    }
    let reserved = transaction.reads.iter().filter(|&read| lines.is_reserved(read));
    let mut reserved = reserved.take(AwaitTurn::RANGES_MAX);
    let read = reserved.find(|&read| transaction.writes.borrowed().intersects(read))?;
    probe("resolver: refused a transaction that jumped a line");
    Some(read.to_key_range())
}

/// What to tell a transaction that has been refused over `range`. Blind writes do not conflict.
pub fn abort_over(range: &KeyRange, transaction: &Footprint) -> Abort {
    match read_in(transaction, range) {
        Some(_) => Abort::Conflict(range.clone()),
        None => Abort::Reserved,
    }
}

/// A conflict names what the loser has read, since that is what it will ask a turn for.
fn named(range: &KeyRange, transaction: &Footprint) -> KeyRange {
    read_in(transaction, range).map_or_else(|| range.clone(), ConflictRange::to_key_range)
}

fn read_in<'a>(transaction: &'a Footprint, range: &KeyRange) -> Option<ConflictRange<'a>> {
    transaction.reads.iter().find(|read| read.intersects(span(range)))
}

fn span(range: &KeyRange) -> ConflictRange<'_> {
    ConflictRange::Span { begin: &range.begin, end: &range.end }
}

fn covers(write: ConflictRange<'_>, range: &KeyRange) -> bool {
    match write {
        ConflictRange::Key(_) => ConflictRange::between(&range.begin, &range.end) == Some(write),
        ConflictRange::Span { begin, end } => *begin <= *range.begin && *range.end <= *end,
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{ConflictRange::Key, ConflictRanges};

    use super::{super::lines::Claimant, *};

    const HOLDER: u64 = 1;

    fn claimant(client: u64, is_exclusive: bool) -> Claimant {
        Claimant { client: ClientId(client), is_exclusive, is_slow: false, is_known: true }
    }

    fn sixths_refused_in(lines: &Lines, transaction: &Footprint) -> usize {
        let versions = (0..6).map(|sixth| Version(7 * PERIOD + sixth * PERIOD / 6));
        let reservations = Reservations::default();
        versions.filter_map(|it| reservations.range_taken(lines, transaction, it)).count()
    }

    /// In how many sixths of a period a transaction is refused, beside a turn over `reserved`.
    fn sixths_refused(reserved: KeyRange, reads: &[ConflictRange], write: ConflictRange) -> usize {
        let lines = Lines::default();
        let _turn = lines.join(&[reserved], Version(1), claimant(HOLDER, true));
        // A later line, whose turn is not exclusive, must not hide that one.
        let _later = lines.join(&[KeyRange::single(b"x")], Version(1), claimant(HOLDER, false));
        let transaction = Footprint {
            read_version: Some(Version(1)),
            holds_turn: true,
            sender: Some(HOLDER),
            reads: reads.iter().copied().collect(),
            writes: ConflictRanges::from_iter([write]).into(),
            ..Footprint::default()
        };
        sixths_refused_in(&lines, &transaction)
    }

    #[test]
    fn one_that_pretends_to_hold_a_turn_gives_way_even_behind_turns_of_its_own() {
        let all = [ConflictRange::Span { begin: b"a", end: b"z" }];
        let sent_by = |sender| Footprint {
            read_version: Some(Version(1)),
            holds_turn: true,
            sender,
            reads: all.into_iter().collect(),
            writes: ConflictRanges::from_iter(all).into(),
            ..Footprint::default()
        };
        let lines = Lines::default();
        let join = |key: &[u8], client| {
            lines.join(&[KeyRange::single(key)], Version(1), claimant(client, true))
        };
        let _turn = join(b"c", HOLDER);
        let senders = [Some(HOLDER), None, Some(2)];
        assert_eq!(senders.map(|it| sixths_refused_in(&lines, &sent_by(it))), [0, 0, 3]);
        for count in [1, 20, 200] {
            let _own = Vec::from_iter((0..count).map(|number| join(&[b'x', number], 2)));
            assert_eq!(sixths_refused_in(&lines, &sent_by(Some(2))), 3);
        }
    }

    #[test]
    fn a_range_stays_closed_for_a_moment_after_its_turn_and_only_to_blind_writes() {
        let (lines, reservations) = (Lines::default(), Reservations::default());
        let is_refused = |reads: &[ConflictRange], millis: u64| {
            let transaction = Footprint {
                read_version: Some(Version(1)),
                holds_turn: false,
                sender: None,
                reads: reads.iter().copied().collect(),
                writes: ConflictRanges::from_iter([Key(b"c")]).into(),
                ..Footprint::default()
            };
            reservations.range_taken(&lines, &transaction, Version(millis * 1000)).is_some()
        };
        let turn =
            lines.join(&[KeyRange::single(b"c")], Version(1), claimant(HOLDER, true)).unwrap();
        assert!(is_refused(&[], 1));
        turn.defended().into_iter().for_each(|range| reservations.close(range, Version(1000)));
        drop(turn);
        assert!(is_refused(&[], 50) && !is_refused(&[Key(b"c")], 50));
        assert!(!is_refused(&[], 51));
    }

    /// Each write meets a new client's slow turn, at a resolver that knows of no other.
    #[test]
    fn slow_turns_of_any_number_of_clients_and_resolvers_fit_in_the_half_or_the_sixth() {
        let millis_refused = |write: ConflictRange| {
            let transaction = Footprint {
                read_version: Some(Version(1)),
                holds_turn: false,
                sender: None,
                reads: ConflictRanges::default(),
                writes: ConflictRanges::from_iter([write]).into(),
                ..Footprint::default()
            };
            let is_refused = |&millis: &u64| {
                let claimant = Claimant { is_slow: true, ..claimant(millis, true) };
                let (lines, version) = (Lines::default(), Version(millis * 1000 + 500));
                let _turn = lines.join(&[KeyRange::new("b", "e")], Version(1), claimant);
                Reservations::default().range_taken(&lines, &transaction, version).is_some()
            };
            (0..72_000).filter(is_refused).count()
        };
        let whole = millis_refused(ConflictRange::Span { begin: b"a", end: b"z" });
        let part = millis_refused(Key(b"c"));
        assert!((35_000..=36_000).contains(&whole), "{whole} ms of 72 s");
        assert!((11_000..=12_000).contains(&part), "{part} ms of 72 s");
    }

    #[test]
    fn blind_writes_give_way_for_half_of_the_time_or_a_sixth() {
        let (key, span) = (|| KeyRange::single(b"c"), || KeyRange::new("b", "e"));
        let wide = ConflictRange::Span { begin: b"a", end: b"z" };
        assert_eq!(sixths_refused(key(), &[], Key(b"c")), 3);
        assert_eq!(sixths_refused(key(), &[Key(b"x")], wide), 3);
        assert_eq!(sixths_refused(span(), &[], wide), 3);
        assert_eq!(sixths_refused(span(), &[], Key(b"c")), 1);
        assert_eq!(sixths_refused(span(), &[], Key(b"e")), 0);
        assert_eq!(sixths_refused(span(), &[Key(b"d")], Key(b"c")), 0, "the holder");
        assert_eq!(sixths_refused(KeyRange::single(b"\xffa"), &[], Key(b"\xffa")), 0);
    }
}
