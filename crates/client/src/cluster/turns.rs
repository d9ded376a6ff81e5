//! Waiting for a turn at a hot range.
//!
//! The wait hides in the next attempt's read version. That is the later of an ordinary one, which
//! makes it strictly serializable, and the one that comes with the turn, which makes it likely to
//! commit. If no turn can be had, the attempt backs off and goes without.
//!
//! The ordinary one comes first. Under overload it can take a second, for which a transaction that
//! already had its turn would hold up the whole line.
//!
//! An *early* turn brings a version that is not committed yet, and that a recovery may pass over.
//! Reads can use it all the same: storage answers only once it has applied every commit up to it,
//! and no later commit can then fall below it. So an answer is a final snapshot, and no transaction
//! that begins afterwards gets an older one. But the bare number must stay here until the cluster
//! has reached it. Otherwise the application could get an older read version next, and a commit in
//! doubt could not be fenced.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use ledgerline_protocol::{
    Version,
    messages::{
        proxy::Priority,
        resolver::{AwaitTurn, Turn},
    },
};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{probe, race};

use super::{Cluster, ReadVersion, server::Errand};
use crate::{Result, backoff::Backoff};

const REACH_RETRY: Backoff = Backoff::from_millis(2, 100);

/// Keeps the turn for as long as the attempt has its read version.
pub(crate) struct Hold {
    pub turn: Turn,
    /// Ends once the turn's version is committed.
    reached: Shared<BoxFuture<'static, (Result<()>, Stream)>>,
}

/// The turn lasts while this is kept.
type Stream = Arc<Replies<Turn>>;

impl Hold {
    pub(super) async fn reached(&self) -> Result<()> {
        self.reached.clone().await.0
    }
}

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
            match this.runtime().timeout(claim.wait_max, this.turn(&claim, priority)).await {
                Ok(Some(hold)) => (Ok(ordinary.max(hold.turn.version)), Some(hold.into())),
                _ => {
                    probe("client: went without a turn");
                    (this.read_version_for_retry(priority).outcome().await, None)
                }
            }
        };
        ReadVersion::InTurn(version.boxed().shared())
    }

    async fn turn(self: &Arc<Self>, claim: &Claim, priority: Priority) -> Option<Hold> {
        let proxies = self.proxies().await.ok()?;
        let resolver = proxies.resolver_for(&claim.request.ranges[0].begin)?;
        if resolver.is_cut_off() {
            self.runtime().sleep(claim.backoff).await;
            return None;
        }
        let request = AwaitTurn { ordinal: proxies.ordinal, ..claim.request.clone() };
        let mut stream = resolver.peer.stream(&request);
        // A link is watched only while a request is out on it.
        let errand = Errand::begin(resolver, self.runtime().now());
        let called = async {
            let turn = stream.next().await.ok();
            if turn.is_none() {
                self.runtime().sleep(claim.backoff).await;
            }
            turn
        };
        let turn = race(called, self.server_lost(proxies.ordinal, resolver).map(|()| None)).await?;
        if turn.is_rushed {
            self.runtime().keep_vigil(Turn::VIGIL);
        }
        let (this, ordinal, resolver) = (self.clone(), proxies.ordinal, resolver.clone());
        let reached = async move {
            let lost = this.server_lost(ordinal, &resolver).map(|()| false);
            let is_told =
                turn.is_committed || race(stream.next().map(|word| word.is_ok()), lost).await;
            drop(errand);
            let reached = if is_told { Ok(()) } else { this.reach(turn.version, priority).await };
            (reached, Arc::new(stream))
        };
        Some(Hold { turn, reached: reached.boxed().shared() })
    }

    /// Waits until read versions have reached `version`. Even an idle cluster's rise, so this ends.
    async fn reach(&self, version: Version, priority: Priority) -> Result<()> {
        probe("client: lost the resolver of an early turn");
        let mut backoff = REACH_RETRY;
        while self.read_version_for_retry(priority).get().await? < version {
            backoff.wait(self.runtime()).await;
        }
        Ok(())
    }
}
