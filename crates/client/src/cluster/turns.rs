//! Waiting for a turn at a hot range.
//!
//! The wait hides in the next attempt's read version. That is the later of an ordinary one, which
//! makes it strictly serializable, and the one that comes with the turn, which makes it likely to
//! commit. If no turn can be had, the attempt backs off and goes without.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::try_join};
use ledgerline_protocol::{
    Version,
    messages::{proxy::Priority, resolver::AwaitTurn},
};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{probe, race};

use super::{Cluster, ReadVersion};

/// Keeps the turn for as long as the attempt has its read version.
pub(crate) type Turn = Option<Arc<Replies<Version>>>;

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
            let turn = this.runtime().timeout(claim.wait_max, this.turn(&claim));
            match try_join(ordinary.outcome(), turn.map(|turn| Ok(turn.ok().flatten()))).await {
                Ok((ordinary, Some((version, turn)))) => {
                    (Ok(ordinary.max(version)), Some(turn.into()))
                }
                Ok((_, None)) => {
                    probe("client: went without a turn");
                    (this.read_version_for_retry(priority).outcome().await, None)
                }
                Err(setback) => (Err(setback), None),
            }
        };
        ReadVersion::InTurn(version.boxed().shared())
    }

    async fn turn(&self, claim: &Claim) -> Option<(Version, Replies<Version>)> {
        let record = self.view.get()?.record.clone();
        let seats = &record.generation.as_ref()?.resolvers;
        let seat = seats.iter().rfind(|seat| seat.begin <= claim.request.ranges[0].begin)?;
        let request = AwaitTurn { ordinal: record.ordinal(), ..claim.request.clone() };
        let mut turn = self.rpc.stream(&seat.process.address, &request);
        let called = async {
            let version = turn.next().await.ok();
            if version.is_none() {
                self.runtime().sleep(claim.backoff).await;
            }
            version
        };
        let version = race(called, self.generation_after(record.ordinal()).map(|()| None)).await?;
        Some((version, turn))
    }
}
