//! Which caller, if any, is the cause of most of a proxy's work.
//!
//! Admission slows everybody alike, and only at their read versions. That is unfair beside a client
//! that asks for far more than the rest, and useless against one that commits without asking. So
//! while a *heavy hitter* does over twice as much as all others together, it alone is slowed. The
//! others can use that only until they have a third of the work.

use std::time::Duration;

use ledgerline_rpc::CallerId;
use ledgerline_runtime::{ClientId, Instant};
use rustc_hash::FxHashMap;

const HALF_LIFE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    Heavy,
    /// Another is heavy.
    Light,
    /// Nobody is, or the caller is alone.
    Even,
}

/// Work is counted in bytes.
#[derive(Default)]
pub struct HeavyHitter {
    total: usize,
    by_client: FxHashMap<ClientId, usize>,
    by_connection: FxHashMap<u64, usize>,
    /// The last to do work while its client had most of it, and likewise its connection.
    client: Option<ClientId>,
    connection: Option<u64>,
    halved: Instant,
}

impl HeavyHitter {
    pub fn on_work(&mut self, CallerId { client, connection }: CallerId, bytes: usize) {
        self.total += bytes;
        let add = |work: &mut usize| {
            *work += bytes;
            is_most(*work, self.total)
        };
        if add(self.by_client.entry(client).or_default()) {
            self.client = Some(client);
        }
        if add(self.by_connection.entry(connection).or_default()) {
            self.connection = Some(connection);
        }
    }

    /// One connection comes before its client, since honest ones may share its certificate and host.
    pub fn weight_of(&mut self, caller: CallerId, now: Instant) -> Weight {
        self.decay(now);
        let connection = self
            .connection
            .and_then(|it| Some((*self.by_connection.get(&it)?, it == caller.connection)));
        let client =
            self.client.and_then(|it| Some((*self.by_client.get(&it)?, it == caller.client)));
        match connection.into_iter().chain(client).find(|(work, _)| is_most(*work, self.total)) {
            Some((_, false)) => Weight::Light,
            Some((work, true)) if work < self.total => Weight::Heavy,
            _ => Weight::Even,
        }
    }

    fn decay(&mut self, now: Instant) {
        if now - self.halved >= HALF_LIFE {
            let halvings = (now - self.halved).div_duration_f32(HALF_LIFE) as u32;
            let halve = |work: &mut usize| {
                *work = work.checked_shr(halvings).unwrap_or(0);
                *work > 0
            };
            self.by_client.retain(|_, work| halve(work));
            self.by_connection.retain(|_, work| halve(work));
            (self.total, self.halved) = (self.by_client.values().sum(), now);
        }
    }
}

fn is_most(work: usize, total: usize) -> bool {
    work > total - total / 3
}

#[cfg(test)]
mod tests {
    use super::{Weight::*, *};

    /// Each connection's client and work.
    fn weights<const N: usize>(work: [(u64, usize); N]) -> [Weight; N] {
        let mut heavy_hitter = HeavyHitter::default();
        let caller = |at: usize| CallerId { client: ClientId(work[at].0), connection: at as u64 };
        (0..N).for_each(|at| heavy_hitter.on_work(caller(at), work[at].1));
        std::array::from_fn(|at| heavy_hitter.weight_of(caller(at), Instant::default()))
    }

    #[test]
    fn a_connection_or_a_client_is_heavy_with_over_two_thirds() {
        assert_eq!(weights([(0, 90)]), [Even]);
        assert_eq!(weights([(0, 60), (1, 40)]), [Even, Even]);
        assert_eq!(weights([(0, 30), (0, 30), (0, 30)]), [Even, Even, Even]);
        assert_eq!(weights([(0, 90), (0, 10)]), [Heavy, Light]);
        assert_eq!(weights([(0, 40), (0, 40), (1, 20)]), [Heavy, Heavy, Light]);
    }
}
