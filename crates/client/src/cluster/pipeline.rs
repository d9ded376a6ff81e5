//! The routes into the current generation's pipeline, and questions that may be asked twice.
//!
//! Requests go to the proxies that are within reach or, if [`super::links`] finds none, to
//! *relays*: coordinators that pass them on.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::pending;
use ledgerline_protocol::{
    Address, GenerationId, Key, Process, ResolverPartition, View,
    messages::{Call, proxy::Refusal},
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Instant, Runtime, Signal, probe, provoke, race};

use super::{
    confirmations::Confirmations,
    hedge::{self, Reply, Timeouts},
    server::{Link, Server},
};
use crate::{Error, Result, backoff::Backoff, error::Rejection};

/// A new generation ends the wait early, so this matters only if the same proxies come back.
const RETRY: Backoff = Backoff::from_millis(10, 200);
/// Each retry asks every proxy, so the wait is that of [`RETRY`] for each of them, up to this.
const RETRY_ALL_MAX: Duration = Duration::from_secs(2);
/// With so many requests at one proxy, commits go to another that has under half as many.
const SPILL_OVER_FROM: u32 = 64;
/// With so many proxies, their own rounds are at least as far apart as a client's ever are. So a commit loses
/// little by waiting for the client's.
const MANY_PROXIES: usize = 5;
const FINAL_WAIT: Duration = Duration::from_secs(2);
/// How long a request waits for an older refusal to be repeated or lifted. Nodes are dialled several times in it.
const REFUSAL_DOUBTED_FOR: Duration = Duration::from_secs(1);

/// One more than the epoch of a site, or zero before it has one, and the ordinal of a generation there.
type Term = (u64, u64);
/// Tells a generation from those of other sites and runs too.
pub(super) type Generation = (Term, Option<GenerationId>);

/// Clones share their state.
#[derive(Clone)]
pub(super) struct Pipeline {
    rpc: Rpc,
    state: Signal<State>,
    pub confirmations: Arc<Confirmations>,
}

#[derive(Default)]
struct State {
    proxies: Option<Arc<Proxies>>,
    /// Why the cluster will not talk to this client, if it will not.
    refusal: Option<String>,
    /// When the last attempt began that was refused, unless the refusal is for good.
    refused_at: Option<Instant>,
    is_broken: bool,
}

/// One generation's proxies, as long as the same ones are within reach.
pub(super) struct Proxies {
    pub ordinal: u64,
    pub run: Option<GenerationId>,
    /// Orders generations even of different sites.
    pub term: Term,
    routes: Arc<Routes>,
    /// The servers to ask: proxies, or else relays.
    servers: Vec<Arc<Server>>,
    /// Why no route will take this client, if that is why none is left.
    refusal: Option<String>,
    last_to_answer: AtomicUsize,
}

/// The routes into one generation's pipeline.
struct Routes {
    run: Option<GenerationId>,
    /// The cluster state's proxies and resolvers, which change within a generation.
    source: (Vec<Process>, Vec<ResolverPartition>),
    dismissed: Vec<Process>,
    proxies: Vec<Arc<Server>>,
    are_proxies_many: bool,
    /// Other nodes, which pass requests on.
    relays: Vec<Arc<Server>>,
    /// The resolvers, each with its first key. A client asks them only for turns.
    resolvers: Vec<(Key, Arc<Server>)>,
}

impl Routes {
    /// It takes a majority, since one refusal among nodes that are down may be a reused address.
    fn refusal(&self) -> Option<String> {
        let refusals = self.proxies.iter().chain(&self.relays).filter_map(|it| match it.link() {
            Link::Refused(reason) => Some(format!("{}: {reason}", it.peer.address())),
            _ => None,
        });
        let mut refusals: Vec<_> = refusals.collect();
        let is_majority = refusals.len() > (self.proxies.len() + self.relays.len()) / 2;
        refusals.pop().filter(|_| is_majority)
    }
}

impl Proxies {
    fn new(term @ (_, ordinal): Term, routes: Arc<Routes>) -> Arc<Self> {
        let with = |link, servers: &Vec<Arc<Server>>| {
            let servers: Vec<_> = servers.iter().filter(|it| it.link() == link).cloned().collect();
            (!servers.is_empty()).then_some(servers)
        };
        let best =
            |link: Link| with(link.clone(), &routes.proxies).or_else(|| with(link, &routes.relays));
        let servers = best(Link::Well).or_else(|| best(Link::Avoided));
        let refusal = servers.is_none().then(|| routes.refusal()).flatten();
        let servers = servers.unwrap_or_else(|| routes.proxies.clone());
        Arc::new(Self {
            ordinal,
            run: routes.run,
            term,
            routes,
            servers,
            refusal,
            last_to_answer: AtomicUsize::new(0),
        })
    }

    /// Whether anything but this copy has its routes.
    pub fn are_routes_shared(&self) -> bool {
        Arc::strong_count(&self.routes) > 1
    }

    pub fn has_relay_answered_since(&self, moment: Instant, except: &Server) -> bool {
        let mut others = self.routes.relays.iter().filter(|&relay| !std::ptr::eq(&**relay, except));
        others.any(|relay| relay.has_answered_since(moment))
    }

    /// A commit cannot be hedged, so it goes to the proxy that was last seen to be well. But the proxy that
    /// gives read versions most freely would get more commits than it can send, so they spill over.
    pub fn for_commit(&self, now: Instant) -> &Arc<Server> {
        let last = &self.servers[self.last_to_answer.load(Relaxed)];
        let queued = last.requests_in_flight();
        if queued < SPILL_OVER_FROM {
            return last;
        }
        let well = self.servers.iter().filter(|it| it.seems_well(now));
        let idlest = well.min_by_key(|it| it.requests_in_flight());
        idlest.filter(|it| 2 * it.requests_in_flight() < queued).unwrap_or(last)
    }

    pub fn are_many(&self) -> bool {
        self.routes.are_proxies_many
    }

    /// The proxy that a round of read versions would ask now, unless it is too doubtful for commits.
    pub fn for_round(&self, now: Instant) -> Option<&Arc<Server>> {
        let ranked = self.servers.iter().map(|it| (it.rank(now), it));
        let (rank, best) = ranked.min_by_key(|&(rank, _)| rank)?;
        (!rank.is_suspect && best.seems_well(now)).then_some(best)
    }

    /// Every server whose link is watched.
    pub fn watched(&self) -> impl Iterator<Item = &Arc<Server>> {
        let Routes { proxies, relays, resolvers, .. } = &*self.routes;
        proxies.iter().chain(relays).chain(resolvers.iter().map(|(_, it)| it))
    }

    pub fn resolver_for(&self, key: &Key) -> Option<&Arc<Server>> {
        self.routes.resolvers.iter().rfind(|(begin, _)| begin <= key).map(|(_, resolver)| resolver)
    }
}

impl Pipeline {
    pub fn new(rpc: Rpc) -> Self {
        Self { rpc, state: Signal::default(), confirmations: Arc::default() }
    }

    pub fn generation(&self) -> Option<Generation> {
        self.state.read(|state| state.proxies.as_ref().map(|it| (it.term, it.run)))
    }

    pub fn runtime(&self) -> &Runtime {
        self.rpc.runtime()
    }

    pub fn adopt(&self, view: &View) {
        let Some(generation) = &view.cluster_state.generation else { return };
        let site = view.cluster_state.configuration.site.as_ref();
        let term = (site.map_or(0, |site| site.epoch + 1), generation.id().ordinal);
        let source = (generation.proxies.clone(), generation.resolvers.clone());
        let is_known = |known: &Arc<Proxies>| {
            let is_same =
                known.routes.source == source && known.routes.dismissed == generation.dismissed;
            known.term > term || known.term == term && is_same
        };
        if self.state.read(|state| state.proxies.iter().any(is_known)) {
            return;
        }
        self.confirmations.adopt(&self.rpc, &generation.logs);
        let proxies = || generation.proxies.iter().map(|proxy| &proxy.address);
        let relays =
            view.cluster_state.coordinators.addresses().filter(|a| proxies().all(|p| p != *a));
        let routes = Routes {
            run: view.cluster_state.run(),
            source,
            dismissed: generation.dismissed.clone(),
            proxies: self.servers_at(proxies()),
            are_proxies_many: generation.proxies.len() >= MANY_PROXIES
                || provoke("client: took a few proxies for many"),
            relays: self.servers_at(relays),
            resolvers: (generation.resolvers.iter())
                .map(|it| (it.begin.clone(), Server::new(self.rpc.peer(&it.process.address))))
                .collect(),
        };
        self.state.update(|state| state.proxies = Some(Proxies::new(term, routes.into())));
    }

    /// Whether the routes are those of a cluster that was no site yet.
    pub fn predates_sites(&self) -> bool {
        self.state.read(|state| state.proxies.as_ref().is_some_and(|it| it.term.0 == 0))
    }

    fn servers_at<'a>(&self, addresses: impl Iterator<Item = &'a Address>) -> Vec<Arc<Server>> {
        let mut servers: Vec<_> = addresses.map(|at| Server::new(self.rpc.peer(at))).collect();
        // Ties go to the first, and all clients must not start with the same one.
        let first = self.runtime().random_below(servers.len());
        servers.rotate_left(first);
        servers
    }

    /// Call it when a server's link has changed.
    pub fn reroute(&self) {
        self.state.update(|State { proxies, .. }| {
            *proxies = proxies.take().map(|old| Proxies::new(old.term, old.routes.clone()));
        });
    }

    pub fn set_refusal(&self, refusal: Option<String>) {
        self.set_refusal_as_of(refusal, None);
    }

    /// For a refusal that may end, as when a tenant is given rights. See [`State::refused_at`].
    pub fn set_refusal_as_of(&self, refusal: Option<String>, at: Option<Instant>) {
        let at = at.filter(|_| refusal.is_some());
        if self.state.read(|state| (&state.refusal, state.refused_at) != (&refusal, at)) {
            self.state.update(|state| (state.refusal, state.refused_at) = (refusal, at));
        }
    }

    pub fn mark_broken(&self) {
        self.state.update(|state| state.is_broken = true);
    }

    pub fn check_welcome(&self) -> Result<()> {
        self.state.read(State::check_welcome)
    }

    /// A refusal from before the call may be out of date, so it waits for the next.
    pub async fn proxies(&self) -> Result<Arc<Proxies>> {
        if matches!(self.check_welcome(), Err(Error::Refused(_))) {
            let asked = self.runtime().now();
            let is_settled = move |state: &State| {
                !matches!(state.check_welcome(), Err(Error::Refused(_)))
                    || state.refusal.is_some() && state.refused_at.is_none_or(|at| at >= asked)
            };
            let settled = self.state.wait_until(is_settled);
            _ = Box::pin(self.runtime().timeout(REFUSAL_DOUBTED_FOR, settled)).await;
        }
        let look =
            |state: &State| state.check_welcome().map(|()| state.proxies.clone()).transpose();
        self.state.wait_for(look).await
    }

    /// Ends with the error that a transaction would get, once the cluster refuses this client.
    pub async fn refusal(&self) -> Error {
        loop {
            self.state.wait_until(|state| state.check_welcome().is_err()).await;
            if let Err(error) = self.proxies().await {
                return error;
            }
        }
    }

    /// Like [`Self::proxies`], but a copy of its own, and also for a client that is refused.
    pub async fn last_known_proxies(&self) -> Arc<Proxies> {
        let shared = self.state.wait_for(|state| state.proxies.clone()).await;
        Proxies::new(shared.term, shared.routes.clone())
    }

    /// Ends once there are other routes than those of `known`, in any generation.
    pub async fn routes_after(&self, known: &Proxies) {
        let is_other = |it: &Arc<Proxies>| !Arc::ptr_eq(&it.routes, &known.routes);
        self.state.wait_until(|state| state.proxies.iter().any(is_other)).await;
    }

    /// Also ends if the client is broken, since it would then never hear of one.
    pub async fn generation_after(&self, term: Term) {
        self.state.wait_until(|state| state.is_past(term)).await;
    }

    /// Ends once `server`, one of `known`, is dismissed, or its generation is over.
    pub async fn role_ended(&self, known: &Proxies, server: &Server) {
        self.state.wait_until(|state| state.has_ended_role(known, server)).await;
    }

    /// Ends when an answer from `server`, one of `known`, can no longer be counted on.
    pub async fn server_lost(&self, known: &Proxies, server: &Server) {
        self.state.wait_until(|it| it.has_ended_role(known, server) || server.is_cut_off()).await;
    }

    /// Asks until some proxy of some generation answers, or says that it is overloaded. The request
    /// is made anew for each try, and the one that was answered comes back with the answer.
    ///
    /// Every node has a client of its own, and all of them ask throughout an outage. So a request
    /// that `is_of_system` waits up to twice as long between tries, if there are several proxies.
    pub async fn ask_proxies<T, R: Call<Reply = Result<T, Refusal>>>(
        &self,
        hedge: Duration,
        is_of_system: bool,
        request: impl Fn(&Proxies) -> R,
    ) -> Result<(R, T), Rejection> {
        let mut backoff = RETRY;
        // The oldest try that a change of route has left behind, with its generation. It goes on,
        // or a client whose route changed more often than answers came would never get one.
        let mut earlier: Option<(Term, Pin<Box<_>>)> = None;
        loop {
            let proxies = self.proxies().await?;
            earlier.take_if(|(term, _)| *term != proxies.term);
            let mut current =
                Some(Box::pin(self.ask_once(proxies.clone(), request(&proxies), hedge)));
            let answer = async {
                let answer = current.as_mut()?.await;
                current = None;
                if answer.is_none() {
                    let count = proxies.servers.len() as u32;
                    let wait = RETRY_ALL_MAX.min(backoff.draw(self.runtime()) * count);
                    let more = if is_of_system { wait - wait / count } else { Duration::ZERO };
                    self.runtime().sleep(wait + more).await;
                }
                answer
            };
            let earlier_answer = async {
                if let Some((_, ask)) = &mut earlier
                    && let answer @ Some(_) = ask.await
                {
                    return answer;
                }
                earlier = None;
                pending().await
            };
            let superseded = async {
                let is_current = |current: &Arc<Proxies>| Arc::ptr_eq(current, &proxies);
                let has_changed = |p: &State| p.is_broken || !p.proxies.iter().any(is_current);
                self.state.wait_until(has_changed).await;
                probe("client: asked again in a new generation, or by another way");
                None
            };
            if let Some(answer) = race(race(answer, earlier_answer), superseded).await {
                return answer;
            }
            earlier = earlier.or(current.map(|ask| (proxies.term, ask)));
        }
    }

    async fn ask_once<T, R: Call<Reply = Result<T, Refusal>>>(
        &self,
        proxies: Arc<Proxies>,
        request: R,
        hedge: Duration,
    ) -> Option<Result<(R, T), Rejection>> {
        let judge = |reply| match reply {
            Ok(answer) => Reply::Answer(Ok(answer)),
            Err(Refusal::Overloaded { retry_after }) => Reply::Answer(Err(overloaded(retry_after))),
            Err(Refusal::Unavailable) => Reply::Failure(()),
        };
        let time_limit = Timeouts { hedge, renewals: 0, final_wait: FINAL_WAIT };
        let ask =
            hedge::ask(self.runtime(), &proxies.servers, None, &request, None, time_limit, judge);
        let (answer, index) = ask.await.answer?;
        proxies.last_to_answer.store(index, Relaxed);
        Some(answer.map(|answer| (request, answer)))
    }
}

impl State {
    fn is_past(&self, term: Term) -> bool {
        self.proxies.as_ref().is_some_and(|proxies| proxies.term > term) || self.is_broken
    }

    fn has_ended_role(&self, known: &Proxies, server: &Server) -> bool {
        // Routes list nobody who was dismissed before them, and a later boot may have the same address.
        let (proxies, resolvers) = &known.routes.source;
        let is_server = |process: &Process| {
            process.address == *server.peer.address()
                && (proxies.contains(process) || resolvers.iter().any(|it| it.process == *process))
        };
        let newer = self.proxies.iter().filter(|it| !Arc::ptr_eq(&it.routes, &known.routes));
        self.is_past(known.term) || newer.flat_map(|it| &it.routes.dismissed).any(is_server)
    }

    fn check_welcome(&self) -> Result<()> {
        if self.is_broken {
            return Err(Error::Broken);
        }
        let refusal = self.refusal.as_ref().or_else(|| self.proxies.as_ref()?.refusal.as_ref());
        refusal.cloned().map_or(Ok(()), |reason| Err(Error::Refused(reason)))
    }
}

pub(super) fn overloaded(retry_after: Duration) -> Rejection {
    Rejection { retry_after: Some(retry_after), ..Error::Overloaded.into() }
}
