//! Keeps any one client from holding a range for more than a sixth of the time.
//!
//! A quick turn that ends in a write is what every transaction in its line needs, and is free. So is
//! one that hinders nobody. Any other time in a turn is time that others lose, and costs five times as long without turns.
//! Transactions without turns still run, and back off when they conflict.
//!
//! The penalty is for the keys that were held, each range by itself, so a slow turn takes no turns away elsewhere.
//! The *connection* pays it at once. A client may have any number of connections, so it pays too. But thousands
//! of honest ones may share its certificate and host. So it pays on credit: its turns there get shorter, and stop once it
//! owes more than one connection ever could.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Key, KeyRange};
use ledgerline_runtime::Instant;

const PENALTY_FACTOR: u32 = 5;
/// A penalty shorter than this is carried over, so a few abandoned turns cost nothing.
const PENALTY_TOLERATED: Duration = Duration::from_millis(50);
/// Keys are cut to this length, so that penalties take little memory.
const KEY_BYTES_MAX: usize = 128;

/// Those of connections, or those of clients.
pub struct Penalties<Payer> {
    tolerated: Duration,
    state: RefCell<State<Payer>>,
}

struct State<Payer> {
    /// By where each range begins, with where it ends and when its penalty does. One payer's ranges are disjoint.
    ranges: BTreeMap<(Payer, Key), (Key, Instant)>,
    charges_until_cleanup: usize,
}

impl<Payer: Copy + Ord> Penalties<Payer> {
    /// A payer may owe the penalty for a turn of `credit`.
    pub fn new(credit: Duration) -> Self {
        let state = State { ranges: BTreeMap::new(), charges_until_cleanup: 0 };
        Self { tolerated: credit * PENALTY_FACTOR + PENALTY_TOLERATED, state: state.into() }
    }

    /// How long a turn `payer` can still pay for, unless it may have none.
    pub fn credit(&self, payer: Payer, ranges: &[KeyRange], now: Instant) -> Option<Duration> {
        let state = self.state.borrow();
        let ends = ranges.iter().map(|range| state.penalty_end(payer, shortened(range)));
        Some(self.tolerated.checked_sub(ends.max().unwrap_or_default() - now)? / PENALTY_FACTOR)
    }

    pub fn charge(&self, payer: Payer, ranges: &[KeyRange], held: Duration, now: Instant) {
        let state = &mut *self.state.borrow_mut();
        // Shortened ranges may coincide, and are charged only once.
        let owed = |range: KeyRange| (state.penalty_end(payer, range.clone()), range);
        let charged = ranges.iter().filter(|_| !held.is_zero()).map(shortened);
        for (end, range) in Vec::from_iter(charged.map(owed)) {
            state.forget_ended(now);
            // Nothing is paid off during a turn.
            state.bar(payer, range, (end + held).max(now) + held * PENALTY_FACTOR);
        }
    }
}

impl<Payer: Copy + Ord> State<Payer> {
    fn penalty_end(&self, payer: Payer, range: KeyRange) -> Instant {
        self.overlapping(payer, range).map(|(_, (_, until))| *until).max().unwrap_or_default()
    }

    fn overlapping(
        &self,
        payer: Payer,
        KeyRange { begin, end }: KeyRange,
    ) -> impl Iterator<Item = (&(Payer, Key), &(Key, Instant))> {
        let earlier = self.ranges.range((payer, Key::new())..(payer, end));
        earlier.rev().take_while(move |(_, (end, _))| *end > begin)
    }

    /// Joins `range` with the payer's ranges that it meets.
    fn bar(&mut self, payer: Payer, mut range: KeyRange, mut until: Instant) {
        let met = Vec::from_iter(self.overlapping(payer, range.clone()).map(|(it, _)| it.clone()));
        for key in met {
            let (end, earlier) = self.ranges.remove(&key).expect("it was just seen");
            range = KeyRange::new(range.begin.min(key.1), range.end.max(end));
            until = until.max(earlier);
        }
        self.ranges.insert((payer, range.begin), (range.end, until));
    }

    /// Seldom enough that each charge pays for looking at one penalty.
    fn forget_ended(&mut self, now: Instant) {
        if self.charges_until_cleanup == 0 {
            self.ranges.retain(|_, (_, until)| *until > now);
            self.charges_until_cleanup = 1 + self.ranges.len() / 2;
        }
        self.charges_until_cleanup -= 1;
    }
}

/// Nearly the same keys, and never none. A long end gives way to one above all that begin like it.
fn shortened(KeyRange { begin, end }: &KeyRange) -> KeyRange {
    let cut = |key: &Key| key[..key.len().min(KEY_BYTES_MAX)].to_vec();
    let beyond = (end.len() > KEY_BYTES_MAX).then_some(u8::MAX);
    KeyRange::new(cut(begin), Vec::from_iter(cut(end).into_iter().chain(beyond)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_penalty_is_five_times_the_turn_and_does_not_spread_to_other_keys() {
        let penalties = Penalties::new(Duration::ZERO);
        let keys = [b"a", b"b", b"c"].map(|key| KeyRange::single(key));
        let at = |millis: u64| Instant(Duration::from_millis(1000 + millis));
        penalties.charge(1, &keys[..1], Duration::from_millis(100), at(0));
        penalties.charge(1, &keys[..2], Duration::from_millis(20), at(20));
        let barred_until = |payer, key: usize| {
            (20..).find(|&now| penalties.credit(payer, &keys[key..=key], at(now)).is_some())
        };
        assert_eq!([0, 1, 2].map(|key| barred_until(1, key)), [570, 70, 20].map(Some));
        assert_eq!(barred_until(2, 0), Some(20));
    }
}
