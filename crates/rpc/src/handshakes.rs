//! Which peers are slow to finish a handshake.
//!
//! A node that gets a role is dialled by hundreds at once, just when it has most to do. Its kernel accepts
//! at once, and its part of TLS can then take a second. A request that waits for that has found a
//! link that works, and a peer that is busy.
//!
//! Some faults look the same, such as a path that drops large packets. So once a handshake has failed,
//! later ones prove nothing until one succeeds.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Address;
use ledgerline_runtime::Instant;
use parking_lot::Mutex;

/// A quicker one is forgotten as it ends, or a peer that keeps hanging up would always seem busy.
const SLOW: Duration = Duration::from_millis(50);

/// Has an entry for each address that has accepted a connection, as [`crate::Rpc`] has.
#[derive(Default)]
pub(crate) struct Handshakes(Mutex<BTreeMap<Address, WithPeer>>);

#[derive(Default)]
struct WithPeer {
    under_way: u32,
    last_slow_success: Option<Instant>,
    has_last_failed: bool,
}

impl Handshakes {
    pub fn begin(&self, peer: &Address) {
        self.0.lock().entry(peer.clone()).or_default().under_way += 1;
    }

    pub fn succeed(&self, peer: &Address, began: Instant, now: Instant) {
        self.end(peer, |it| {
            let counts = !std::mem::take(&mut it.has_last_failed) && now - began >= SLOW;
            it.last_slow_success = counts.then_some(now).or(it.last_slow_success);
        })
    }

    pub fn fail(&self, peer: &Address) {
        self.end(peer, |it| it.has_last_failed = true)
    }

    /// A handshake has succeeded, but with another node.
    pub fn on_misdial(&self, peer: &Address) {
        self.0.lock().entry(peer.clone()).or_default().has_last_failed = true;
    }

    fn end(&self, peer: &Address, record: impl FnOnce(&mut WithPeer)) {
        let mut peers = self.0.lock();
        let with_peer = peers.get_mut(peer).expect("a handshake begins before it ends");
        with_peer.under_way -= 1;
        record(with_peer);
    }

    /// See [`crate::Rpc::has_awaited_handshake`].
    pub fn was_awaited(&self, peer: &Address, within: Duration, now: Instant) -> bool {
        self.0.lock().get(peer).filter(|it| !it.has_last_failed).is_some_and(|it| {
            it.under_way > 0 || it.last_slow_success.is_some_and(|at| now - at < within)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_handshakes_count_and_none_after_a_failure() {
        let (handshakes, peer) = (Handshakes::default(), &Address::new("a:1"));
        let at = |millis| Instant(Duration::from_millis(millis));
        let counts_at = |millis| handshakes.was_awaited(peer, Duration::from_secs(1), at(millis));
        handshakes.begin(peer);
        handshakes.succeed(peer, at(0), at(10));
        assert!(!counts_at(20));
        handshakes.begin(peer);
        assert!(counts_at(500));
        handshakes.succeed(peer, at(20), at(700));
        assert!(counts_at(1600) && !counts_at(1700));
        handshakes.begin(peer);
        handshakes.fail(peer);
        handshakes.begin(peer);
        assert!(!counts_at(5000));
        handshakes.succeed(peer, at(5000), at(5100));
        handshakes.on_misdial(peer);
        handshakes.begin(peer);
        handshakes.succeed(peer, at(5200), at(5300));
        assert!(!counts_at(5300));
    }
}
