//! Which caller, if any, is the cause of most of a proxy's work.
//!
//! Admission slows everybody alike, and only at their read versions. That is unfair beside a client
//! that asks for far more than the rest, and useless against one that commits without asking. So
//! while a *heavy hitter* does over twice as much as all others together, it alone is slowed. That
//! ends when the others have a third of the work, so they cannot starve it.
//!
//! Relayed requests do not say whose they are. They are counted as the busiest client's, which
//! could otherwise hide half of its work behind relays.

use std::time::Duration;

use ledgerline_rpc::CallerId;
use ledgerline_runtime::{ClientId, Instant};
use rustc_hash::FxHashMap;

const HALF_LIFE: Duration = Duration::from_millis(250);
/// What stays on the account of a few read versions a second, or of one small commit.
const TRIFLE: usize = 1 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Heavy,
    /// Another is heavy.
    Light,
    /// Nobody is, or the caller is alone.
    Even,
}

/// Work is a request's cost, divided by its principal's weight.
#[derive(Default)]
pub struct HeavyHitter {
    total: usize,
    requests: usize,
    by_client: FxHashMap<ClientId, usize>,
    by_connection: FxHashMap<u64, usize>,
    /// Those that had done most when they last did any. The client is never [`ClientId::NODES`].
    client: Option<ClientId>,
    connection: u64,
    halved: Instant,
}

impl HeavyHitter {
    pub fn on_work(&mut self, CallerId { client, connection }: CallerId, bytes: usize) {
        self.total += bytes;
        self.requests += 1;
        *self.by_client.entry(client).or_default() += bytes;
        *self.by_connection.entry(connection).or_default() += bytes;
        if client != ClientId::NODES && self.of_client(Some(client)) > self.of_client(self.client) {
            self.client = Some(client);
        }
        if self.of_connection(connection) > self.of_connection(self.connection) {
            self.connection = connection;
        }
    }

    /// The heavy hitter is the smallest group of callers that has most of the work. So a connection is
    /// blamed before its client, since honest connections may share that certificate and host.
    pub fn standing_of(&mut self, caller: CallerId, now: Instant) -> Standing {
        self.decay(now);
        let (relayed, direct) =
            (self.of_client(Some(ClientId::NODES)), self.of_client(self.client));
        let (is_relayed, is_direct) =
            (caller.client == ClientId::NODES, Some(caller.client) == self.client);
        let suspects = [
            (self.of_connection(self.connection), caller.connection == self.connection),
            (relayed, is_relayed),
            (direct, is_direct),
            (direct + relayed, is_direct || is_relayed),
        ];
        // Nodes make requests of their own, which look like relayed ones. No client is slowed for those.
        let has_others = |work: usize| match is_relayed {
            true => work < self.total,
            false => work.min(direct) + relayed < self.total,
        };
        match suspects.into_iter().find(|(work, _)| is_most(*work, self.total)) {
            Some((_, false)) => Standing::Light,
            Some((work, true)) if has_others(work) => Standing::Heavy,
            _ => Standing::Even,
        }
    }

    /// Whether all but the heavy hitter, which is of `client`, do as little as a monitor, and the mean
    /// request costs at most `ordinary_cost`.
    pub fn is_harmless(&self, client: ClientId, ordinary_cost: usize) -> bool {
        let own = self.of_connection(self.connection);
        let own = if is_most(own, self.total) { own } else { self.of_client(Some(client)) };
        self.total.saturating_sub(own) <= TRIFLE && self.total <= self.requests * ordinary_cost
    }

    /// The work of all callers together.
    pub fn recent_work(&self) -> usize {
        self.total
    }

    /// About how much work all callers do in a second.
    pub fn rate(&self) -> f64 {
        self.total as f64 / (1.5 * HALF_LIFE.as_secs_f64())
    }

    fn of_client(&self, client: Option<ClientId>) -> usize {
        client.and_then(|client| self.by_client.get(&client)).copied().unwrap_or(0)
    }

    fn of_connection(&self, connection: u64) -> usize {
        self.by_connection.get(&connection).copied().unwrap_or(0)
    }

    fn decay(&mut self, now: Instant) {
        if now - self.halved >= HALF_LIFE {
            let halvings = (now - self.halved).div_duration_f32(HALF_LIFE) as u32;
            let halve = |work: &mut usize| {
                *work = work.checked_shr(halvings).unwrap_or(0);
                *work > 0
            };
            halve(&mut self.requests);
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
    use super::{Standing::*, *};

    /// Each connection's client and work.
    fn standings<const N: usize>(work: [(u64, usize); N]) -> [Standing; N] {
        let mut heavy_hitter = HeavyHitter::default();
        let caller = |at: usize| CallerId { client: ClientId(work[at].0), connection: at as u64 };
        (0..N).for_each(|at| heavy_hitter.on_work(caller(at), work[at].1));
        std::array::from_fn(|at| heavy_hitter.standing_of(caller(at), Instant::default()))
    }

    #[test]
    fn a_connection_or_a_client_is_heavy_with_over_two_thirds() {
        assert_eq!(standings([(1, 90)]), [Even]);
        assert_eq!(standings([(1, 60), (2, 40)]), [Even, Even]);
        assert_eq!(standings([(1, 30), (1, 30), (1, 30)]), [Even, Even, Even]);
        assert_eq!(standings([(1, 90), (1, 10)]), [Heavy, Light]);
        assert_eq!(standings([(1, 40), (1, 40), (2, 20)]), [Heavy, Heavy, Light]);
    }

    #[test]
    fn a_lone_client_is_not_heavy_beside_the_nodes_own_requests() {
        let ClientId(nodes) = ClientId::NODES;
        assert_eq!(standings([(1, 45), (1, 45), (nodes, 1)]), [Even, Even, Light]);
        assert_eq!(standings([(1, 90), (nodes, 1)]), [Even, Light]);
        assert_eq!(standings([(1, 90), (nodes, 1), (2, 1)]), [Heavy, Light, Light]);
        assert_eq!(standings([(nodes, 90), (nodes, 1)]), [Heavy, Light]);
    }

    #[test]
    fn relays_do_not_hide_a_client() {
        let ClientId(nodes) = ClientId::NODES;
        assert_eq!(standings([(nodes, 40), (nodes, 40), (2, 20)]), [Heavy, Heavy, Light]);
        assert_eq!(standings([(nodes, 50), (1, 40), (2, 10)]), [Heavy, Heavy, Light]);
    }
}
