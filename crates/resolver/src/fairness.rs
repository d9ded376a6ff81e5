//! Keeps any one client from holding a range for more than a sixth of the time.
//!
//! A quick turn that ends in a write is what every transaction in its line needs, and is free. So is
//! one that hinders nobody. Any other time in a turn is time that others lose, and costs five times as long without turns.
//! Transactions without turns still run, and back off when they conflict.
//!
//! The *connection* pays that at once, for every range, and once for turns that overlap. A client may have any number of connections,
//! so it pays too. But thousands of honest ones may share its certificate and host. So it pays only
//! for the keys that were held, and on credit: its turns there get shorter, and stop once it owes more
//! than one connection ever could.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Key, KeyRange};
use ledgerline_rpc::CallerId;
use ledgerline_runtime::{ClientId, Instant};

const PENALTY_FACTOR: u32 = 5;
/// A connection's penalty shorter than this is carried over, so a few abandoned turns cost nothing.
const PENALTY_TOLERATED: Duration = Duration::from_millis(50);
/// Keys are cut to this length, so that penalties take little memory.
const KEY_BYTES_MAX: usize = 128;

pub struct Penalties {
    /// The penalty for the longest turn, and a little more.
    client_penalty_tolerated: Duration,
    state: RefCell<State>,
}

/// When each penalty ends.
#[derive(Default)]
struct State {
    /// With when it was last charged.
    connections: BTreeMap<CallerId, (Instant, Instant)>,
    /// By where each range begins, with where it ends. One client's ranges are disjoint.
    clients: BTreeMap<(ClientId, Key), (Key, Instant)>,
    charges_until_cleanup: usize,
}

impl Penalties {
    pub fn new(turn_max: Duration) -> Self {
        let client_penalty_tolerated = turn_max * PENALTY_FACTOR + PENALTY_TOLERATED;
        Self { client_penalty_tolerated, state: RefCell::default() }
    }

    /// How long a turn `caller` can still pay for, unless it may have none.
    pub fn credit(&self, caller: CallerId, ranges: &[KeyRange], now: Instant) -> Option<Duration> {
        let state = self.state.borrow();
        if state.connections.get(&caller).is_some_and(|(until, _)| *until - now > PENALTY_TOLERATED)
        {
            return None;
        }
        self.client_credit(caller.client, ranges, now)
    }

    /// Likewise, whichever connection asks.
    pub fn client_credit(
        &self,
        client: ClientId,
        ranges: &[KeyRange],
        now: Instant,
    ) -> Option<Duration> {
        let owed = self.state.borrow().client_penalty_end(client, ranges) - now;
        Some(self.client_penalty_tolerated.checked_sub(owed)? / PENALTY_FACTOR)
    }

    pub fn charge(&self, caller: CallerId, ranges: &[KeyRange], held: Duration, now: Instant) {
        if held.is_zero() {
            return;
        }
        self.charge_client(caller.client, ranges, held, now);
        let connections = &mut self.state.borrow_mut().connections;
        let (until, charged) = connections.entry(caller).or_default();
        let since_last = held.min(now - std::mem::replace(charged, now));
        *until = (*until + since_last * PENALTY_FACTOR).max(now + held * PENALTY_FACTOR);
    }

    pub fn charge_client(
        &self,
        client: ClientId,
        ranges: &[KeyRange],
        held: Duration,
        now: Instant,
    ) {
        let state = &mut *self.state.borrow_mut();
        state.forget_ended(now);
        // A client pays nothing off while it holds a turn.
        let owed = (state.client_penalty_end(client, ranges) + held).max(now);
        for range in ranges {
            state.bar(client, shortened(range), owed + held * PENALTY_FACTOR);
        }
    }
}

impl State {
    fn client_penalty_end(&self, client: ClientId, ranges: &[KeyRange]) -> Instant {
        let penalties = ranges.iter().flat_map(|range| self.overlapping(client, shortened(range)));
        penalties.map(|(_, (_, until))| *until).max().unwrap_or_default()
    }

    fn overlapping(
        &self,
        client: ClientId,
        KeyRange { begin, end }: KeyRange,
    ) -> impl Iterator<Item = (&(ClientId, Key), &(Key, Instant))> {
        let earlier = self.clients.range((client, Key::new())..(client, end));
        earlier.rev().take_while(move |(_, (end, _))| *end > begin)
    }

    /// Joins `range` with the client's ranges that it meets.
    fn bar(&mut self, client: ClientId, mut range: KeyRange, until: Instant) {
        let met = Vec::from_iter(self.overlapping(client, range.clone()).map(|(it, _)| it.clone()));
        for key in met {
            let (end, _) = self.clients.remove(&key).expect("it was just seen");
            range = KeyRange::new(range.begin.min(key.1), range.end.max(end));
        }
        self.clients.insert((client, range.begin), (range.end, until));
    }

    /// Seldom enough that each charge pays for looking at one penalty.
    fn forget_ended(&mut self, now: Instant) {
        if self.charges_until_cleanup == 0 {
            self.connections.retain(|_, (until, _)| *until > now);
            self.clients.retain(|_, (_, until)| *until > now);
            self.charges_until_cleanup = 1 + self.connections.len().max(self.clients.len()) / 2;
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

    /// For how many milliseconds a connection goes without turns after 100 of 20 ms, on different keys.
    fn penalty(gap_millis: u64) -> u64 {
        let penalties = Penalties::new(Duration::from_secs(1));
        let caller = CallerId { client: ClientId(1), connection: 1 };
        let at = |millis| Instant(Duration::from_millis(1000 + millis));
        for turn in 1..=100 {
            let range = KeyRange::single(&[turn as u8]);
            penalties.charge(caller, &[range], Duration::from_millis(20), at(turn * gap_millis));
        }
        let has_credit =
            |wait: &u64| penalties.credit(caller, &[], at(100 * gap_millis + wait)).is_some();
        (0..).find(has_credit).unwrap() + PENALTY_TOLERATED.as_millis() as u64
    }

    #[test]
    fn one_stall_of_a_client_costs_one_penalty_however_many_turns_it_held() {
        assert_eq!(penalty(0), 100);
        assert_eq!(penalty(20), 100 * 100 - 99 * 20);
    }
}
