//! Talking to another cluster than one's own: the other [site](ledgerline_protocol::site), or a witness.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address, View,
    limits::COPIES,
    messages::{
        Call, ForAnyNode,
        control::FollowView,
        standby::{FollowProgress, Progress},
    },
    site::Remote,
};
use ledgerline_rpc::{Replies, Rpc, RpcError};
use ledgerline_runtime::{Instant, Runtime};

use crate::backoff::Backoff;

/// A second node is asked after this long, and so on. It allows for dialling across an ocean.
const HEDGE: Duration = Duration::from_millis(400);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A standby that follows reports several times a second.
const PROGRESS_SILENCE_MAX: Duration = Duration::from_millis(600);
const RETRY: Backoff = Backoff::from_millis(20, 250);

/// Connections to another cluster, which go only to the addresses given.
pub struct Distant {
    rpc: Rpc,
    seeds: Vec<Address>,
    /// The index of the seed to ask first.
    preferred: AtomicUsize,
}

impl Distant {
    pub fn new(runtime: &Runtime, Remote { id, seeds }: &Remote) -> Self {
        let preferred = runtime.random_below(seeds.len().max(1)).into();
        Self { rpc: Rpc::new(runtime.clone(), *id), seeds: seeds.clone(), preferred }
    }

    pub fn rpc(&self) -> &Rpc {
        &self.rpc
    }

    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    /// The first answer of any node, if one comes soon. The request must be safe to repeat.
    pub async fn call<R: Call + ForAnyNode + Sync>(&self, request: &R) -> Option<R::Reply> {
        self.ask_any(|node| {
            let reply = self.rpc.seed(node).call(request);
            async { reply.await.ok() }
        })
        .await
    }

    /// A standby's progress, and the stream of its later reports.
    pub async fn progress(&self) -> Option<(Progress, Replies<Progress>)> {
        self.ask_any(|node| {
            let mut reports = self.rpc.seed(node).stream(&FollowProgress { forwarded: false });
            async { Some((reports.next().await.ok()?, reports)) }
        })
        .await
    }

    async fn ask_any<T, F: Future<Output = Option<T>>>(
        &self,
        ask: impl Fn(&Address) -> F,
    ) -> Option<T> {
        let (count, first) = (self.seeds.len(), self.preferred.fetch_add(1, Relaxed));
        let (runtime, mut asked) = (self.rpc.runtime(), FuturesUnordered::new());
        let mut unasked = (first..first + count).map(|index| index % count);
        let end = runtime.now() + TIMEOUT;
        while runtime.now() < end {
            if let Some(index) = unasked.next() {
                let answer = ask(&self.seeds[index]);
                asked.push(async move { Some((index, answer.await?)) });
            }
            if let Ok(next) = runtime.timeout(HEDGE, asked.next()).await
                && let Some((index, answer)) = next?
            {
                self.preferred.store(index, Relaxed);
                return Some(answer);
            }
        }
        None
    }

    pub async fn follow_progress(&self, on_progress: impl Fn(Progress)) -> Infallible {
        let (runtime, mut backoff) = (self.rpc.runtime(), RETRY);
        loop {
            if let Some((first, mut reports)) = self.progress().await {
                on_progress(first);
                while let Ok(Ok(next)) = runtime.timeout(PROGRESS_SILENCE_MAX, reports.next()).await
                {
                    backoff = RETRY;
                    on_progress(next);
                }
            }
            backoff.wait(runtime).await;
        }
    }

    /// Follows three nodes at once, so that no two failures can hide a change. Views come in no order.
    pub async fn follow_views(&self, on_view: impl Fn(View)) -> Infallible {
        self.follow_views_and_ends(on_view, |_, _, _| {}).await
    }

    /// Likewise, and tells `on_end` why each stream has ended, with its node and the time at which it was opened.
    pub async fn follow_views_and_ends(
        &self,
        on_view: impl Fn(View),
        on_end: impl Fn(&Address, Instant, RpcError),
    ) -> Infallible {
        let (runtime, on_view, on_end) = (self.rpc.runtime(), &on_view, &on_end);
        let follow = |lane: usize| async move {
            let mut backoff = RETRY;
            for index in (lane..self.seeds.len()).step_by(COPIES).cycle() {
                let (node, began) = (&self.seeds[index], runtime.now());
                let mut views = self.rpc.seed(node).stream(&FollowView);
                let mut next =
                    runtime.timeout(TIMEOUT, views.next()).await.unwrap_or(Err(RpcError::Lost));
                let error = loop {
                    match next {
                        Ok(view) => on_view(view),
                        Err(error) => break error,
                    }
                    (next, backoff) = (views.next().await, RETRY);
                };
                on_end(node, began, error);
                backoff.wait(runtime).await;
            }
        };
        join_all((0..COPIES).map(follow)).await;
        std::future::pending().await
    }
}
