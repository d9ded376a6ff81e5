//! Following the view, from a few nodes at once so that no two failures can hide a recovery.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{Address, Descent, View, limits::COPIES, messages::control::FollowView};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::{Instant, Runtime, Signal, race};
use parking_lot::Mutex;

use super::pipeline::Pipeline;
use crate::{backoff::Backoff, founding};

/// How long a node may lag behind the others, or give no view at all, before another is tried.
const LAG_MAX: Duration = Duration::from_secs(1);
/// How long a node that failed stays at the back of the line.
const FAILURE_REMEMBERED: Duration = Duration::from_secs(5);
const RETRY: Backoff = Backoff::from_millis(10, 250);
const OTHER_RUN: &str = "the node is of another run of the cluster than this client knows: its data \
     folder was put back, or comes from a copy. If all were put back, restart each client";

#[derive(Default)]
struct Sources {
    followed: Vec<Address>,
    /// The last failure of each candidate that has not given a view since.
    failures: BTreeMap<Address, (Instant, RpcError)>,
    /// When the last attempt began that was refused.
    refused_at: Option<Instant>,
    /// The last view that was not believed. It still tells whom to ask.
    unproven: Option<Arc<View>>,
    /// A view by which the client's own is [overtaken](ledgerline_protocol::ClusterState::is_overtaken_by), if no node
    /// has given a view of the client's run since. Its coordinators can tell whether that is true.
    later: Option<Arc<View>>,
}

pub(super) struct ViewFollower<'a> {
    rpc: &'a Rpc,
    seeds: &'a Mutex<Vec<Address>>,
    view: &'a Signal<Option<Arc<View>>>,
    /// Is told when the cluster refuses this client.
    pipeline: &'a Pipeline,
    sources: Mutex<Sources>,
    /// The newest view that was not believed. It still names the other site, which may have taken over.
    pub hearsay: Signal<Option<Arc<View>>>,
}

impl<'a> ViewFollower<'a> {
    pub fn new(
        rpc: &'a Rpc,
        seeds: &'a Mutex<Vec<Address>>,
        view: &'a Signal<Option<Arc<View>>>,
        pipeline: &'a Pipeline,
    ) -> Self {
        Self { rpc, seeds, view, pipeline, sources: Mutex::default(), hearsay: Signal::default() }
    }

    fn runtime(&self) -> &Runtime {
        self.rpc.runtime()
    }

    fn seeds(&self) -> Vec<Address> {
        self.seeds.lock().clone()
    }

    pub async fn run(&self) {
        if !self.seeds().is_empty() {
            let follow = async {
                join_all((0..COPIES).map(|_| self.keep_following())).await;
                unreachable!("the followers never end")
            };
            let reason = race(self.rpc.cluster_identity().stopped(), follow).await;
            self.pipeline.set_refusal(Some(reason));
            std::future::pending().await
        }
    }

    async fn keep_following(&self) {
        let mut backoff = RETRY;
        loop {
            let Some(node) = self.choose_source() else {
                // The other followers have taken all the candidates that there are so far.
                _ = self.runtime().timeout(LAG_MAX, self.view_newer_than(self.view.get())).await;
                continue;
            };
            let began = self.runtime().now();
            let ended = self.follow(&node).await;
            let now = self.runtime().now();
            self.sources.lock().followed.retain(|followed| *followed != node);
            if let Err(error) = ended {
                if matches!(error, RpcError::Refused(_)) {
                    let refused_at = &mut self.sources.lock().refused_at;
                    *refused_at = Some(began).max(*refused_at);
                }
                self.sources.lock().failures.insert(node, (now, error));
                self.note_refusal();
                if now - began > FAILURE_REMEMBERED {
                    backoff = RETRY;
                }
                backoff.wait(self.runtime()).await;
            }
        }
    }

    /// Each node that might give a view, and whether it is a coordinator. Those are preferred,
    /// because they are on different machines and are replaced when they fail.
    fn candidates(&self) -> BTreeMap<Address, bool> {
        let mut candidates: BTreeMap<_, _> =
            self.seeds().iter().map(|seed| (seed.clone(), false)).collect();
        let unproven = self.sources.lock().unproven.clone();
        let later = self.sources.lock().later.clone();
        for view in unproven.into_iter().chain(later).chain(self.view.get()) {
            let pipeline =
                view.cluster_state.generation.iter().flat_map(|current| current.processes());
            let others = pipeline.map(|process| &process.address).chain(&view.map_holders);
            candidates.extend(others.map(|node| (node.clone(), false)));
            candidates.extend(
                view.cluster_state.coordinators.addresses().map(|node| (node.clone(), true)),
            );
        }
        candidates
    }

    fn choose_source(&self) -> Option<Address> {
        let (candidates, now) = (self.candidates(), self.runtime().now());
        let mut sources = self.sources.lock();
        sources.failures.retain(|node, _| candidates.contains_key(node));
        let free = candidates.into_iter().filter(|(node, _)| !sources.followed.contains(node));
        let (node, _) = free.min_by_key(|(node, is_coordinator)| {
            let failed = sources.failures.get(node).map(|(at, _)| *at);
            (
                failed.filter(|at| now - *at < FAILURE_REMEMBERED),
                !is_coordinator,
                self.runtime().random(),
            )
        })?;
        sources.followed.push(node.clone());
        Some(node)
    }

    /// Ends well if the node is no coordinator, and should make way for one.
    async fn follow(&self, node: &Address) -> Result<(), RpcError> {
        // Other nodes may share a machine, and so all be cut off by one or two failures.
        let make_way = async {
            let is_outsider = |view: &Arc<View>| !is_coordinator(view, node);
            self.view.wait_until(|view| view.as_ref().is_some_and(is_outsider)).await;
            self.runtime().sleep(FAILURE_REMEMBERED).await;
            Ok(())
        };
        race(make_way, self.take_views(node)).await
    }

    async fn take_views(&self, node: &Address) -> Result<(), RpcError> {
        let is_first_contact = self.view.read(Option::is_none);
        let may_be_alias = self.seeds().contains(node)
            && self.view.read(|view| view.as_ref().is_none_or(|it| !is_coordinator(it, node)));
        let mut views = match may_be_alias {
            true => self.rpc.seed(node).stream(&FollowView),
            false => self.rpc.stream(node, &FollowView),
        };
        let mut last = None;
        loop {
            let lagging = async {
                if last.is_some() {
                    self.view_newer_than(last).await;
                }
                self.runtime().sleep(LAG_MAX).await;
                Err(RpcError::Lost)
            };
            let view = Arc::new(race(views.next(), lagging).await?);
            let theirs = &view.cluster_state.founding;
            self.rpc.cluster_identity().hear_of(theirs);
            founding::join(self.rpc, &self.seeds(), Some(theirs)).await;
            if self.rpc.founding() != Some(theirs.id) {
                // Otherwise the next request names our founding, and the node explains its refusal.
                let reason = founding::why_not_join(self.rpc, theirs.id);
                return Err(reason.map_or(RpcError::Lost, RpcError::Refused));
            }
            if !self.believes(&view)? {
                last = None;
                continue;
            }
            self.rpc.cluster_identity().raise_cluster_version(view.cluster_state.cluster_version);
            self.sources.lock().failures.remove(node);
            self.pipeline.set_refusal(None);
            if self.view.read(|newest| is_newer(Some(&view), newest.as_ref())) {
                self.view.set(Some(view.clone()));
            }
            if is_first_contact && !is_coordinator(&view, node) {
                return Ok(());
            }
            last = Some(view);
        }
    }

    /// A node's folder may be from a copy of the cluster. So only a node that has heard a controller can give the
    /// client its first view, take it into another run, or turn it away.
    fn believes(&self, view: &Arc<View>) -> Result<bool, RpcError> {
        let theirs = &view.cluster_state;
        let own = self.view.get().filter(|own| own.cluster_state.founding.id == theirs.founding.id);
        let is_later = own.iter().any(|own| own.cluster_state.is_overtaken_by(theirs));
        let descent = own.map_or(Descent::Unproven, |own| own.cluster_state.descent(theirs));
        if descent == Descent::Diverged && view.controller.is_some() {
            return Err(RpcError::Refused(OTHER_RUN.into()));
        }
        let is_believed = descent == Descent::Direct || view.controller.is_some();
        if is_later || is_believed {
            self.sources.lock().later = (!is_believed).then(|| view.clone());
        }
        if descent == Descent::Unproven {
            self.sources.lock().unproven = (!is_believed).then(|| view.clone());
        }
        if !is_believed && self.hearsay.read(|newest| is_newer(Some(view), newest.as_ref())) {
            self.hearsay.set(Some(view.clone()));
        }
        Ok(is_believed)
    }

    async fn view_newer_than(&self, known: Option<Arc<View>>) {
        self.view.wait_until(|newest| is_newer(newest.as_ref(), known.as_ref())).await;
    }

    /// Transactions fail, instead of waiting, once every candidate has failed and some have
    /// refused us. One refusal among nodes that are down may be a reused address, so
    /// after first contact it takes a majority of all, or of the seeds, or three beside a later view.
    fn note_refusal(&self) {
        let candidates = self.candidates();
        let sources = self.sources.lock();
        let failures = candidates.keys().map(|node| Some((node, &sources.failures.get(node)?.1)));
        let Some(failures) = failures.collect::<Option<Vec<_>>>() else { return };
        let refusals = failures.iter().filter_map(|(node, error)| match error {
            RpcError::Refused(reason) => Some((*node, reason)),
            _ => None,
        });
        let refusals: Vec<_> = refusals.collect();
        let from_seeds = refusals.iter().filter(|(node, _)| self.seeds().contains(node)).count();
        let is_refused = self.view.read(Option::is_none) && sources.unproven.is_none()
            || refusals.len() > candidates.len() / 2
            || sources.later.is_some() && refusals.len() >= COPIES
            || from_seeds > self.seeds().len() / 2;
        let refusal = refusals.first().filter(|_| is_refused);
        let refusal = refusal.map(|(node, reason)| format!("{node}: {reason}"));
        self.pipeline.set_refusal_as_of(refusal, sources.refused_at);
    }
}

fn is_coordinator(view: &View, node: &Address) -> bool {
    view.cluster_state.coordinators.addresses().any(|coordinator| coordinator == node)
}

fn is_newer(view: Option<&Arc<View>>, other: Option<&Arc<View>>) -> bool {
    view.map(|view| view.recency()) > other.map(|other| other.recency())
}
