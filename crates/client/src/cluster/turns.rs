//! Waiting for a turn at a hot range.
//!
//! The wait is part of getting the next attempt's read version. That is the later of an ordinary one, which
//! makes it strictly serializable, and the one that comes with the turn, which makes it likely to
//! commit. If no turn can be had, the attempt backs off and goes without.
//!
//! The ordinary one comes first. Under overload it can take a second, for which a transaction that
//! already had its turn would hold up the whole line.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{Version, messages::resolver::AwaitTurn};
use ledgerline_rpc::Replies;
use ledgerline_runtime::race;

use super::{pipeline::Pipeline, server::InFlight};

/// The resolver's stream, which keeps the turn for as long as the attempt has its read version.
pub(crate) type Turn = Arc<Replies<Version>>;

/// What a transaction that has lost a conflict should wait for.
#[derive(Clone)]
pub(crate) struct TurnWait {
    pub request: AwaitTurn,
    /// How long to wait instead, if the resolver has no place in line.
    pub backoff: Duration,
    pub wait_max: Duration,
}

/// `None`, after the back-off, if the resolver has no place in line.
pub(super) async fn await_turn(
    pipeline: &Pipeline,
    turn_wait: &TurnWait,
) -> Option<(Version, Turn)> {
    let proxies = pipeline.proxies().await.ok()?;
    let resolver = proxies.resolver_for(&turn_wait.request.ranges[0].begin)?;
    if resolver.is_cut_off() {
        pipeline.runtime().sleep(turn_wait.backoff).await;
        return None;
    }
    let request = AwaitTurn { ordinal: proxies.ordinal, ..turn_wait.request.clone() };
    let mut stream = resolver.peer.stream(&request);
    // A link is watched only while a request is out on it.
    let _in_flight = InFlight::begin(resolver, pipeline.runtime().now());
    let called = async {
        let turn = stream.next().await.ok();
        if turn.is_none() {
            pipeline.runtime().sleep(turn_wait.backoff).await;
        }
        turn
    };
    let lost = pipeline.server_lost(proxies.ordinal, resolver).map(|()| None);
    Some((race(called, lost).await?, Arc::new(stream)))
}
