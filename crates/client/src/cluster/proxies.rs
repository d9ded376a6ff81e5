//! The ways into the current generation's pipeline, and questions that may be asked twice.
//!
//! Requests go to the proxies that are within reach or, if [`super::links`] finds none, to
//! *relays*: coordinators that pass them on.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::{
    Address, Key, View,
    messages::{Call, proxy::Refusal},
};
use ledgerline_runtime::{probe, race};

use super::{
    Cluster,
    hedge::{Reply, Timeouts},
    server::Server,
};
use crate::{Error, Result, backoff::Backoff, error::Setback};

/// A new generation ends the wait early, so this matters only if the same proxies come back.
const RETRY: Backoff = Backoff::from_millis(10, 200);
const LAST_HOPE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Pipeline {
    pub proxies: Option<Arc<Proxies>>,
    /// Why the cluster will not talk to this client, if it will not.
    refusal: Option<String>,
    is_broken: bool,
}

/// One generation's proxies, as long as the same ones are within reach.
pub(super) struct Proxies {
    pub ordinal: u64,
    ways: Arc<Ways>,
    /// Those to ask: proxies, or else relays.
    servers: Vec<Arc<Server>>,
    last_to_answer: AtomicUsize,
}

/// The ways into one generation's pipeline.
struct Ways {
    proxies: Vec<Arc<Server>>,
    /// Other nodes, which pass requests on.
    relays: Vec<Arc<Server>>,
    /// Each with its first key. A client asks them only for turns.
    resolvers: Vec<(Key, Arc<Server>)>,
}

impl Proxies {
    fn new(ordinal: u64, ways: Arc<Ways>) -> Arc<Self> {
        let within_reach = |servers: &Vec<Arc<Server>>| {
            let servers: Vec<_> = servers.iter().filter(|s| !s.is_cut_off()).cloned().collect();
            (!servers.is_empty()).then_some(servers)
        };
        let servers = within_reach(&ways.proxies).or_else(|| within_reach(&ways.relays));
        let servers = servers.unwrap_or_else(|| ways.proxies.clone());
        Arc::new(Self { ordinal, ways, servers, last_to_answer: AtomicUsize::new(0) })
    }

    /// A commit cannot be hedged, so it goes to the proxy that was last seen to be well.
    pub fn last_to_answer(&self) -> &Arc<Server> {
        &self.servers[self.last_to_answer.load(Relaxed)]
    }

    /// Every server whose link is watched.
    pub fn watched(&self) -> impl Iterator<Item = &Arc<Server>> {
        let Ways { proxies, relays, resolvers, .. } = &*self.ways;
        proxies.iter().chain(relays).chain(resolvers.iter().map(|(_, it)| it))
    }

    pub fn resolver_for(&self, key: &Key) -> Option<&Arc<Server>> {
        self.ways.resolvers.iter().rfind(|(begin, _)| begin <= key).map(|(_, resolver)| resolver)
    }
}

impl Cluster {
    pub(super) fn adopt_generation(&self, view: &View) {
        let Some(generation) = &view.cluster_state.generation else { return };
        let ordinal = generation.id().ordinal;
        if self.pipeline.read(|pipeline| pipeline.ordinal() >= ordinal) {
            return;
        }
        let proxies = || generation.proxies.iter().map(|proxy| &proxy.address);
        let relays =
            view.cluster_state.coordinators.addresses().filter(|a| proxies().all(|p| p != *a));
        let ways = Ways {
            proxies: self.servers_at(proxies()),
            relays: self.servers_at(relays),
            resolvers: (generation.resolvers.iter())
                .map(|seat| (seat.begin.clone(), Server::new(self.rpc.peer(&seat.process.address))))
                .collect(),
        };
        self.pipeline
            .update(|pipeline| pipeline.proxies = Some(Proxies::new(ordinal, ways.into())));
    }

    fn servers_at<'a>(&self, addresses: impl Iterator<Item = &'a Address>) -> Vec<Arc<Server>> {
        let mut servers: Vec<_> = addresses.map(|at| Server::new(self.rpc.peer(at))).collect();
        // Ties go to the first, and all clients must not start with the same one.
        let first = self.runtime().random_below(servers.len());
        servers.rotate_left(first);
        servers
    }

    /// Call it when a server has been cut off, or has come back.
    pub(super) fn reroute(&self) {
        self.pipeline.update(|Pipeline { proxies, .. }| {
            *proxies = proxies.take().map(|old| Proxies::new(old.ordinal, old.ways.clone()));
        });
    }

    pub(super) fn set_refusal(&self, refusal: Option<String>) {
        if self.pipeline.read(|pipeline| pipeline.refusal != refusal) {
            self.pipeline.update(|pipeline| pipeline.refusal = refusal);
        }
    }

    pub(super) fn mark_broken(&self) {
        self.pipeline.update(|pipeline| pipeline.is_broken = true);
    }

    pub(super) fn check_welcome(&self) -> Result<()> {
        self.pipeline.read(Pipeline::check_welcome)
    }

    pub(super) async fn proxies(&self) -> Result<Arc<Proxies>> {
        let look = |pipeline: &Pipeline| {
            pipeline.check_welcome().map(|()| pipeline.proxies.clone()).transpose()
        };
        self.pipeline.wait_for(look).await
    }

    /// Also ends if the client is broken, since it would then never hear of one.
    pub(super) async fn generation_after(&self, ordinal: u64) {
        self.pipeline.wait_until(|pipeline| pipeline.is_past(ordinal)).await;
    }

    /// Ends when an answer from `server`, of generation `ordinal`, can no longer be counted on.
    pub(super) async fn server_lost(&self, ordinal: u64, server: &Server) {
        self.pipeline.wait_until(|pipeline| pipeline.is_past(ordinal) || server.is_cut_off()).await;
    }

    /// Asks until some proxy of some generation answers, or says that it is overloaded.
    pub(super) async fn ask_proxies<T, R: Call<Reply = Result<T, Refusal>>>(
        &self,
        hedge: Duration,
        request: impl Fn(u64) -> R,
    ) -> Result<T, Setback> {
        let judge = |reply| match reply {
            Ok(answer) => Reply::Answer(Ok(answer)),
            Err(Refusal::Overloaded { retry_after }) => Reply::Answer(Err(overloaded(retry_after))),
            Err(Refusal::Unavailable) => Reply::Excuse(()),
        };
        let time_limit = Timeouts { hedge, renewals: 0, last_hope: LAST_HOPE };
        let mut backoff = RETRY;
        loop {
            let proxies = self.proxies().await?;
            let ask = async {
                let request = request(proxies.ordinal);
                let answer =
                    self.ask(&proxies.servers, None, &request, time_limit, judge).await.answer;
                if answer.is_none() {
                    backoff.wait(self.runtime()).await;
                }
                answer
            };
            let superseded = async {
                let is_current = |current: &Arc<Proxies>| Arc::ptr_eq(current, &proxies);
                let has_changed = |p: &Pipeline| p.is_broken || !p.proxies.iter().any(is_current);
                self.pipeline.wait_until(has_changed).await;
                probe("client: asked again in a new generation, or by another way");
                None
            };
            if let Some((answer, index)) = race(ask, superseded).await {
                proxies.last_to_answer.store(index, Relaxed);
                return answer;
            }
        }
    }
}

impl Pipeline {
    fn ordinal(&self) -> u64 {
        self.proxies.as_ref().map_or(0, |proxies| proxies.ordinal)
    }

    fn is_past(&self, ordinal: u64) -> bool {
        self.ordinal() > ordinal || self.is_broken
    }

    fn check_welcome(&self) -> Result<()> {
        if self.is_broken {
            return Err(Error::Broken);
        }
        self.refusal.clone().map_or(Ok(()), |reason| Err(Error::Refused(reason)))
    }
}

pub(super) fn overloaded(retry_after: Duration) -> Setback {
    Setback { error: Error::Overloaded, retry_after: Some(retry_after) }
}
