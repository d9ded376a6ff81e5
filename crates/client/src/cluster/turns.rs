//! Waiting for a turn at a hot range.
//!
//! The wait hides in the next attempt's read version. That is the later of an ordinary one, which
//! makes it strictly serializable, and the one that comes with the turn, which makes it likely to
//! commit. If no turn can be had, the attempt backs off and goes without.
//!
//! The ordinary one comes first. Under overload it can take a second, for which a transaction that
//! already had its turn would hold up the whole line.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{
    Version,
    messages::{proxy::Priority, resolver::AwaitTurn},
};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{probe, race};

use super::{Cluster, ReadVersion, server::InFlight};

/// The resolver's stream, which keeps the turn for as long as the attempt has its read version.
pub(crate) type Turn = Arc<Replies<Version>>;

/// What a transaction that has lost a conflict should wait for.
#[derive(Clone)]
pub(crate) struct Claim {
    pub request: AwaitTurn,
    /// For when the resolver has no place in line.
    pub backoff: Duration,
    pub wait_max: Duration,
}

impl Cluster {
    pub fn read_version_in_turn(self: &Arc<Self>, claim: Claim, priority: Priority) -> ReadVersion {
        let (this, ordinary) = (self.clone(), self.read_version_for_retry(priority));
        let version = async move {
            let ordinary = match ordinary.outcome().await {
                Ok(ordinary) => ordinary,
                refused => return (refused, None),
            };
            match this.runtime().timeout(claim.wait_max, this.turn(&claim)).await {
                Ok(Some((version, turn))) => (Ok(ordinary.max(version)), Some(turn)),
                _ => {
                    probe("client: went without a turn");
                    (this.read_version_for_retry(priority).outcome().await, None)
                }
            }
        };
        ReadVersion::InTurn(version.boxed().shared())
    }

    async fn turn(&self, claim: &Claim) -> Option<(Version, Turn)> {
        let proxies = self.proxies().await.ok()?;
        let resolver = proxies.resolver_for(&claim.request.ranges[0].begin)?;
        if resolver.is_cut_off() {
            self.runtime().sleep(claim.backoff).await;
            return None;
        }
        let request = AwaitTurn { ordinal: proxies.ordinal, ..claim.request.clone() };
        let mut stream = resolver.peer.stream(&request);
        // A link is watched only while a request is out on it.
        let _in_flight = InFlight::begin(resolver, self.runtime().now());
        let called = async {
            let turn = stream.next().await.ok();
            if turn.is_none() {
                self.runtime().sleep(claim.backoff).await;
            }
            turn
        };
        let lost = self.server_lost(proxies.ordinal, resolver).map(|()| None);
        Some((race(called, lost).await?, Arc::new(stream)))
    }
}
