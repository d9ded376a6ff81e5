//! Who is refused for the sake of an exclusive turn.
//!
//! A transaction that reads and writes a reserved range conflicts, and so joins the line. A *blind*
//! write, to a range that its transaction has not read, never loses a conflict and never stands in
//! line, but spoils a turn just as well. So it is refused too, as if for overload. Once the holder
//! has written the range, it stays closed to blind writes for a moment, or every transaction there
//! would need three attempts. A holder that does not write it is charged for those it has kept out.
//!
//! Anybody can take turns without end, so blind writes are refused only in the first part of each
//! [`PERIOD`], and always pass in the rest. Periods go by version, which makes them the same at all
//! resolvers: a write that must pass several finds them open together.

use std::{cell::RefCell, collections::VecDeque, time::Duration};

use ledgerline_protocol::{
    ConflictRange, KeyRange, SYSTEM_BEGIN, Version,
    messages::{
        proxy::{Abort, Refusal},
        resolver::{AwaitTurn, Footprint},
    },
};
use ledgerline_runtime::probe;

use super::lines::Lines;

/// In versions, which are microseconds.
const PERIOD: u64 = 1_200_000;
/// A write of a whole reserved range contends for it as an equal, and gives way for half the time.
const WHOLE_REFUSED: u64 = PERIOD / 2;
/// Writes of some part may have nothing to do with each other, and give way for only a sixth.
const PART_REFUSED: u64 = PERIOD / 6;
/// Of the reserved ranges that are examined for a transaction, and of the recent ones, whose oldest
/// is forgotten early. Each may cost a pass over the transaction's ranges.
const RANGES_MAX: usize = 8;
/// How long a refused writer is told to wait, and its range stays closed to blind writes.
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Reservations {
    /// The last few ranges that a turn has written after it had a blind write refused, and when.
    recent: RefCell<VecDeque<(KeyRange, Version)>>,
}

impl Reservations {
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
        if phase >= WHOLE_REFUSED || !may_meet {
            return None;
        }

        // Fences, and other writes of system keys, are never refused.
        let writes = transaction.writes.expand();
        let writes = writes.iter().filter(|write| !write.reaches(SYSTEM_BEGIN));
        let gives_way = |write: ConflictRange, range: &KeyRange| {
            if phase < PART_REFUSED { write.intersects(span(range)) } else { covers(write, range) }
        };
        let is_still_kept = |range: &&KeyRange| {
            writes.clone().any(|it| gives_way(it, range)) && read_in(transaction, range).is_none()
        };
        if let Some(range) = recent.iter().map(|(range, _)| range).find(is_still_kept) {
            return Some(range.clone());
        }

        let met = writes.flat_map(|write| {
            lines.reserved_in(write, RANGES_MAX).into_iter().map(move |it| (write, it))
        });
        for (_, met) in met.take(RANGES_MAX).filter(|(write, it)| gives_way(*write, &it.range)) {
            match read_in(transaction, &met.range) {
                Some(_) if transaction.holds_turn => {}
                Some(read) => return Some(read.to_key_range()),
                // A turn elsewhere is no excuse.
                None => {
                    probe("resolver: refused a blind write for a turn");
                    lines.on_defended(&met);
                    return Some(met.range);
                }
            }
        }
        None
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

    use super::*;

    /// In how many sixths of a period a transaction is refused, beside a turn over `reserved`.
    fn sixths_refused(reserved: KeyRange, reads: &[ConflictRange], write: ConflictRange) -> usize {
        let lines = Lines::default();
        let _turn = lines.join(&[reserved], Version(1), true);
        // A later line, whose turn is not exclusive, must not hide that one.
        let _later = lines.join(&[KeyRange::single(b"x")], Version(1), false);
        let transaction = Footprint {
            read_version: Some(Version(1)),
            holds_turn: true,
            reads: reads.iter().copied().collect(),
            writes: ConflictRanges::from_iter([write]).into(),
        };
        let versions = (0..6).map(|sixth| Version(7 * PERIOD + sixth * PERIOD / 6));
        let reservations = Reservations::default();
        versions.filter_map(|it| reservations.range_taken(&lines, &transaction, it)).count()
    }

    #[test]
    fn a_range_stays_closed_for_a_moment_after_its_turn_and_only_to_blind_writes() {
        let (lines, reservations) = (Lines::default(), Reservations::default());
        let is_refused = |reads: &[ConflictRange], millis: u64| {
            let transaction = Footprint {
                read_version: Some(Version(1)),
                holds_turn: false,
                reads: reads.iter().copied().collect(),
                writes: ConflictRanges::from_iter([Key(b"c")]).into(),
            };
            reservations.range_taken(&lines, &transaction, Version(millis * 1000)).is_some()
        };
        let turn = lines.join(&[KeyRange::single(b"c")], Version(1), true).unwrap();
        assert!(is_refused(&[], 1));
        turn.defended().into_iter().for_each(|range| reservations.close(range, Version(1000)));
        drop(turn);
        assert!(is_refused(&[], 50) && !is_refused(&[Key(b"c")], 50));
        assert!(!is_refused(&[], 51));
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
