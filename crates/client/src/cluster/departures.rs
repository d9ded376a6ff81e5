//! Commits that leave with the next round of read versions, in the same write to the same proxy.
//!
//! A packet costs a proxy more than the requests in it. A busy client writes once a round anyway, so with many
//! proxies its commits wait for that. They wait only while the rounds' pacer does, which is at most two milliseconds,
//! and never for whatever else holds a round back. So the commits of a client that is not busy do not wait at all.

use std::sync::Arc;

use futures::channel::oneshot;
use ledgerline_protocol::messages::proxy::{Commit, CommitOutcome};
use ledgerline_rpc::PendingReply;
use ledgerline_runtime::{Instant, Signal, probe};

use super::{pipeline::Proxies, server::Server};

/// Whom a commit was sent to.
pub(super) type Sent = (Arc<Server>, PendingReply<CommitOutcome>);

/// Clones share their state.
#[derive(Clone, Default)]
pub(super) struct Departures(Signal<State>);

#[derive(Default)]
struct State {
    /// Commits are held until this time, and none after it. That bounds their number.
    next_round: Instant,
    held: Vec<(Commit, Arc<Proxies>, oneshot::Sender<Sent>)>,
}

impl Departures {
    /// The caller must [`send`](Self::send) at that time, if any commit is [held](Self::any_held).
    pub fn expect_round(&self, at: Instant) {
        self.0.update(|state| state.next_round = at);
    }

    /// Gives the commit back unless a round is about to leave.
    #[allow(clippy::result_large_err, reason = "most commits come back")]
    pub fn hold(
        &self,
        commit: Commit,
        proxies: &Arc<Proxies>,
        now: Instant,
    ) -> Result<oneshot::Receiver<Sent>, Commit> {
        // To look first spares the rounds' task a wake-up.
        if self.0.read(|state| now >= state.next_round) {
            return Err(commit);
        }
        self.0.update(|state| {
            if now >= state.next_round {
                return Err(commit);
            }
            let (sender, sent) = oneshot::channel();
            state.held.push((commit, proxies.clone(), sender));
            Ok(sent)
        })
    }

    pub async fn any_held(&self) {
        self.0.wait_until(|state| !state.held.is_empty()).await;
    }

    /// A request for a read version that follows in the same poll shares their write, since a proxy with
    /// unsent bytes [ranks](Server::rank) higher.
    pub fn send(&self, has_readers: bool, now: Instant) {
        let mut chosen: Option<(Arc<Proxies>, Arc<Server>)> = None;
        let held = self.0.update(std::mem::take).held.into_iter();
        for (commit, proxies, sent) in held.filter(|(.., sent)| !sent.is_canceled()) {
            probe("client: a commit left with a round");
            chosen.take_if(|(among, _)| !Arc::ptr_eq(among, &proxies));
            let (_, proxy) = chosen.get_or_insert_with(|| {
                let shared = has_readers.then(|| proxies.for_round(now)).flatten();
                (proxies.clone(), shared.unwrap_or_else(|| proxies.for_commit(now)).clone())
            });
            _ = sent.send((proxy.clone(), proxy.peer.call(&commit)));
        }
    }
}
