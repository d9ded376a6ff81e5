//! Who is refused for the sake of an exclusive turn.
//!
//! A transaction that reads and writes a reserved range conflicts, and so joins the line. A *blind*
//! write, to a range that its transaction has not read, never loses a conflict and never stands in
//! line, but spoils a turn just as well. So it is refused too, as if for overload. Once the holder
//! has written the range, it stays closed to blind writes for a moment, or every transaction there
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
//! A slow transaction does not fit in that part. So a client may now and then have one slow turn
//! *extended*, which keeps blind writes out until it ends. Only a few clients at a time may do so at
//! one range. No extension reaches the end of a [`CYCLE`], where they pass whoever takes turns.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{
    ConflictRange, KeyRange, SYSTEM_BEGIN, Version,
    messages::{
        proxy::{Abort, Refusal},
        resolver::{AwaitTurn, Footprint},
    },
};
use ledgerline_runtime::{ClientId, probe};

use super::lines::{Lines, Rank, Reservation};

/// In versions, which are microseconds.
const PERIOD: u64 = 1_200_000;
/// A write of a whole reserved range contends for it as an equal, and gives way for half the time.
const WHOLE_REFUSED: u64 = PERIOD / 2;
/// Writes of some part may have nothing to do with each other, and give way for only a sixth.
const PART_REFUSED: u64 = PERIOD / 6;
pub(super) const SLOW_ATTEMPT: Duration = Duration::from_micros(PART_REFUSED / 2);
const CYCLE: u64 = 4 * PERIOD;
/// A little more than the longest turn.
const EXTENSION_MAX: u64 = PERIOD;
const EXTENSIONS_BEGIN_BEFORE: u64 = CYCLE - (PERIOD - WHOLE_REFUSED) - EXTENSION_MAX;
/// A client's extensions take at most one in so many parts of the time, at all keys together.
const EXTENSION_DIVISOR: u64 = 32;
/// Nor does one begin at a range where so many are still unpaid.
const EXTENSIONS_MAX: usize = 2;
/// Of a holder's own ranges that are examined for its transaction, and of the recent ones, whose
/// oldest is forgotten early. Each may cost a pass over the transaction's ranges.
const RANGES_MAX: usize = 8;
/// A transaction whose writes span this many reserved lines is refused. No turn has so many.
const LINES_MAX: usize = 2 * AwaitTurn::RANGES_MAX;
const SENDERS_REMEMBERED: Duration = Duration::from_secs(5);
/// How long a refused writer is told to wait, and its range stays closed to blind writes.
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Reservations {
    /// The last few ranges that a turn has written after it had a blind write refused, and when.
    recent: RefCell<VecDeque<(KeyRange, Version)>>,
    /// Each client's last, until it may have another.
    extensions: RefCell<BTreeMap<ClientId, Extension>>,
    /// Who has lately sent a commit that held a turn, and when.
    senders: RefCell<BTreeMap<ClientId, Version>>,
}

struct Extension {
    turn: Rank,
    /// Where it first refused a write.
    range: KeyRange,
    /// The versions at which it first and last refused a write.
    first: u64,
    last: u64,
}

impl Extension {
    fn is_paid_at(&self, now: u64) -> bool {
        let cost = self.last - self.first + RETRY_AFTER.as_micros() as u64;
        now >= self.first + EXTENSION_MAX.max(cost * EXTENSION_DIVISOR)
    }
}

impl Reservations {
    pub fn note_senders(&self, transactions: &[Footprint], version: Version) {
        let senders = transactions.iter().filter_map(|transaction| transaction.sender);
        self.senders.borrow_mut().extend(senders.map(|it| (ClientId(it), version)));
    }

    pub fn has_sent_since(&self, client: ClientId, version: Version) -> bool {
        self.senders.borrow().get(&client).is_some_and(|at| *at > version)
    }

    pub fn forget_senders(&self, now: Version) {
        self.senders.borrow_mut().retain(|_, at| now.time_since(*at) < SENDERS_REMEMBERED);
    }

    /// Keeps blind writes out of `range` for a moment after `version`, which never falls.
    pub fn close(&self, range: KeyRange, version: Version) {
        let recent = &mut *self.recent.borrow_mut();
        recent.drain(..recent.len().saturating_sub(RANGES_MAX - 1));
        recent.push_back((range, version));
    }

    /// A range that `transaction`, in the batch of `version`, would take from an exclusive turn.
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
            writes.clone().any(|it| gives_way(it, range))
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
                gives_way || self.extend(met, version)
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

    /// Whether a slow turn may refuse a write that would otherwise pass.
    fn extend(
        &self,
        Reservation { range, holder, turn }: &Reservation,
        Version(now): Version,
    ) -> bool {
        let extensions = &mut *self.extensions.borrow_mut();
        if let Some(latest) = extensions.get_mut(&holder.client).filter(|it| !it.is_paid_at(now)) {
            let goes_on = latest.turn == *turn && now < latest.first + EXTENSION_MAX;
            if goes_on {
                latest.last = now;
            }
            return goes_on;
        } else if now % CYCLE >= EXTENSIONS_BEGIN_BEFORE {
            return false;
        }
        extensions.retain(|_, extension| !extension.is_paid_at(now));
        if extensions.values().filter(|it| it.range.intersects(range)).count() >= EXTENSIONS_MAX {
            return false;
        }
        probe("resolver: extended a slow turn");
        let extension = Extension { turn: *turn, range: range.clone(), first: now, last: now };
        extensions.insert(holder.client, extension);
        true
    }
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
        None => Abort::Refused(Refusal::Overloaded { retry_after: RETRY_AFTER }),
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

    #[test]
    fn slow_turns_of_any_number_of_clients_leave_blind_writes_the_end_of_each_cycle() {
        let (lines, reservations) = (Lines::default(), Reservations::default());
        let write_of = |key: &[u8]| Footprint {
            read_version: Some(Version(1)),
            holds_turn: false,
            sender: None,
            reads: ConflictRanges::default(),
            writes: ConflictRanges::from_iter([Key(key)]).into(),
        };
        let (mut turn, mut passed) = (None, Vec::new());
        for tenth in 0..96 {
            // Each turn has a range of its own, where no extension is unpaid.
            let part = (tenth / 10) as u8;
            if tenth % 10 == 0 {
                drop(turn.take());
                let claimant = Claimant { is_slow: true, ..claimant(tenth, true) };
                turn =
                    lines.join(&[KeyRange::new(vec![part], vec![part + 1])], Version(1), claimant);
            }
            let transaction = write_of(&[part, b'c']);
            let taken = reservations.range_taken(&lines, &transaction, Version(tenth * 100_000));
            passed.extend(taken.is_none().then_some(tenth));
        }
        assert_eq!(passed, Vec::from_iter((30..36).chain(38..48).chain(80..84).chain(86..96)));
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
