//! Finding the controller and staying in touch with it.
//!
//! A node believes only a controller's own word that it is one, so a dead controller is never
//! passed around. A chosen cluster state is a fact, and the node with the newer one passes it on. [`runs`](super::runs)
//! says when that is not enough.

use std::{collections::BTreeSet, ops::Range, rc::Rc, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use ledgerline_host::{
    halt::{OtherRun, Reason},
    health::verdicts::{self, FAILURE_TIMEOUT_MAX},
};
use ledgerline_protocol::{
    Address, ClusterState, Descent, Process,
    messages::control::{
        Declarations, FindController, FindControllerReply, Heartbeat, HeartbeatReply, Learn,
    },
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, TimedOut, race};

use super::state::Node;

/// How long a node that is not the controller keeps a seeker waiting, in case it becomes it.
const FIND_CONTROLLER_HOLD: Duration = Duration::from_secs(1);
const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// Every node dials every coordinator, and a busy one must not be kept busy by that. So after a dial
/// that has timed out, the delay is this for each role, by which a node can tell the cluster's size.
const REDIAL_DELAY_FOR_EACH_ROLE: Duration = Duration::from_millis(50);
/// If the coordinators that a node knows stay silent this long, they may all have been replaced.
const WIDER_SEARCH_AFTER: Duration = Duration::from_secs(1);
/// That search rests for half as long as it has taken, up to this: each round opens new connections.
const WIDER_SEARCH_REST_MAX: Duration = Duration::from_secs(10);
const SEEDS_ASKED_MAX: usize = 8;
/// A grown failure timeout excuses one stall of the controller. For another it must first be punctual
/// for this long, unless this node stalls too.
const PUNCTUAL_TIME_MIN: Duration = Duration::from_secs(1);
/// Where many nodes share a core, bystanders spread their questions over so many waits for it. If all
/// asked every coordinator at once, the coordinators would not hear each other, and would elect again.
const SEARCH_SPREAD_CORE_WAITS: u32 = 3;
/// A cluster with fewer roles has too few nodes for their heartbeats to be what makes controllers late.
const CROWD_ROLES_MIN: usize = 12;
const INFORM_SEEDS_EVERY: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn stay_member(self: Rc<Self>) {
        let mut last = None;
        loop {
            let (began, controller) = (self.host.runtime.now(), self.find_controller().await);
            let is_same = last.replace(controller.clone()).as_ref() == Some(&controller);
            self.follow(&controller, is_same.then(|| began..self.host.runtime.now())).await;
            if self.host.controller.update(Option::take).is_some() {
                tracing::info!(%controller, "lost touch with the controller");
            }
        }
    }

    /// A seed that has lost its disk, and whose fellow seeds have all left, cannot find the
    /// cluster. Nor then can anybody who has only the cluster file. So the controller finds the
    /// seed, and also any missing node, whose own file may name only machines that have left.
    pub(super) async fn keep_seeds_informed(self: Rc<Self>) {
        let mut told = 0;
        loop {
            let missing = self.controller.wait_for(|it| Some(it.as_ref()?.missing_nodes())).await;
            let count = missing.len().min(SEEDS_ASKED_MAX);
            // In turn, or machines that are gone for good would crowd out the one that is back.
            let missing = missing.iter().cycle().skip(told % missing.len().max(1)).take(count);
            told += count;
            if let Some(cluster_state) = self.host.cluster_state() {
                let seeds = self.cluster.seeds.iter().take(SEEDS_ASKED_MAX);
                for node in BTreeSet::from_iter(seeds.chain(missing)) {
                    drop(self.host.rpc.seed(node).call(&Learn(cluster_state.clone())));
                }
            }
            self.host.runtime.sleep(INFORM_SEEDS_EVERY).await;
        }
    }

    async fn find_controller(&self) -> Address {
        loop {
            let cluster_state = self.host.cluster_state();
            let epoch =
                cluster_state.as_ref().map(|cluster_state| cluster_state.coordinators.epoch);
            let coordinators = cluster_state
                .iter()
                .flat_map(|cluster_state| cluster_state.coordinators.addresses());
            let coordinators: BTreeSet<_> = coordinators.cloned().collect();
            let delay = if cluster_state.is_some() { WIDER_SEARCH_AFTER } else { Duration::ZERO };

            let near = coordinators.iter().map(|address| self.ask_until_found(address));
            let mut near: FuturesUnordered<_> = near.collect();
            let near = async {
                match near.next().await {
                    Some(found) => found,
                    None => std::future::pending().await,
                }
            };
            let far = async {
                self.host.runtime.sleep(delay).await;
                self.search_widely(cluster_state.as_deref()).await
            };
            let moved = self
                .host
                .wait_for_cluster_state(|r| (Some(r.coordinators.epoch) > epoch).then_some(None));
            if let Some(controller) = race(moved, async { Some(race(near, far).await) }).await {
                return controller;
            }
        }
    }

    /// Asks a few seeds and old role holders at a time. Any that is alive knows a newer cluster state.
    async fn search_widely(&self, cluster_state: Option<&ClusterState>) -> Address {
        let holders =
            cluster_state.into_iter().flat_map(ClusterState::pipeline).map(|it| &it.address);
        let contacts: BTreeSet<_> = self.cluster.seeds.iter().chain(holders).collect();
        let (runtime, mut turns) = (&self.host.runtime, contacts.iter().cycle());
        let began = runtime.now();
        loop {
            let some = turns.by_ref().take(contacts.len().min(SEEDS_ASKED_MAX));
            let mut asked: FuturesUnordered<_> = some.map(|to| self.ask_until_found(to)).collect();
            if let Ok(Some(found)) =
                self.host.runtime.timeout(FIND_CONTROLLER_HOLD, asked.next()).await
            {
                return found;
            }
            drop(asked);
            // A node that has yet to join has only its seeds, and no other way to hear of the cluster.
            if cluster_state.is_some() {
                let rest = WIDER_SEARCH_REST_MAX.min((runtime.now() - began) / 2);
                runtime.sleep(rest.mul_f64(0.5 + runtime.random_fraction())).await;
            }
        }
    }

    async fn ask_until_found(&self, address: &Address) -> Address {
        let mut needs_cluster_state = false;
        loop {
            let spread = self.host.core_wait() * SEARCH_SPREAD_CORE_WAITS;
            if !spread.is_zero() && !needs_cluster_state && self.is_bystander() {
                self.host.runtime.sleep(spread.mul_f64(self.host.runtime.random_fraction())).await;
            }
            let cluster_state = self.host.cluster_state();
            let revision = cluster_state.as_ref().map(|cluster_state| cluster_state.revision);
            let (disk, process) = (self.host.info.id, &self.host.info.process);
            let has_moved =
                cluster_state.iter().any(|it| it.coordinators.has_moved(disk, &process.address));
            let is_coordinator = cluster_state.iter().any(|it| it.coordinators.includes(address));
            let request = FindController {
                moved: has_moved.then(|| (disk, process.clone())),
                revision,
                lost: self.declarations_at(revision),
                cluster_state: cluster_state.filter(|_| needs_cluster_state),
            };
            let asked = self.host.runtime.now();
            let reply = match is_coordinator {
                true => self.host.bypass.call(address, &request),
                false => self.host.bypass.seed(address).call(&request),
            };
            match reply.await {
                Ok(FindControllerReply {
                    cluster_state,
                    is_behind,
                    is_controller,
                    lost,
                    core_wait,
                }) => {
                    if core_wait > self.host.core_wait() && self.is_bystander() {
                        self.host.directives.update(|it| it.core_wait = core_wait);
                    }
                    self.learn_declarations(revision, lost);
                    needs_cluster_state = is_behind;
                    if let Some(cluster_state) = cluster_state {
                        self.host.learn(cluster_state.clone());
                        // The node may take a moment to join the cluster state's founding, or may
                        // never.
                        let joined = self.host.wait_for_cluster_state(|own| Some(own.founding.id));
                        if joined.await != cluster_state.founding.id {
                            continue;
                        }
                        // It would be told the same again at once.
                        if !is_controller && self.host.descent(&cluster_state) != Descent::Direct {
                            self.host.runtime.sleep(REDIAL_DELAY).await;
                        }
                    }
                    if is_controller && !is_behind {
                        if is_coordinator {
                            return address.clone();
                        }
                        // This may be an alias. The controller is being asked at its own address too.
                        self.host.runtime.sleep(FIND_CONTROLLER_HOLD).await;
                    }
                }
                Err(error @ RpcError::Refused(_)) => {
                    self.on_refused(address, error).await;
                    self.host.runtime.sleep(FIND_CONTROLLER_HOLD).await;
                }
                Err(_) => self.host.runtime.sleep(self.redial_delay(asked)).await,
            }
        }
    }

    /// Whether no election and no commit waits for this node.
    fn is_bystander(&self) -> bool {
        let is_other = |process: &Process| process.address != *self.host.address();
        self.host.cluster_state().is_some_and(|it| it.processes().all(is_other))
    }

    fn redial_delay(&self, asked: Instant) -> Duration {
        let runtime = &self.host.runtime;
        let was_slow = runtime.now() - asked > FIND_CONTROLLER_HOLD;
        let may_wait =
            |it: &Arc<ClusterState>| was_slow && !it.coordinators.includes(self.host.address());
        let roles =
            self.host.cluster_state().filter(may_wait).map_or(0, |it| it.pipeline().count());
        let delay = REDIAL_DELAY_FOR_EACH_ROLE * roles as u32;
        REDIAL_DELAY.max(delay.mul_f64(0.5 + runtime.random_fraction()))
    }

    pub(super) async fn on_find_controller(
        &self,
        FindController { revision: theirs, cluster_state, lost, moved }: FindController,
    ) -> FindControllerReply {
        let was_given_one =
            cluster_state.map(|cluster_state| self.host.learn(cluster_state)).is_some();
        let is_behind =
            || !was_given_one && self.host.cluster_state().map(|own| own.revision) < theirs;
        let newer = |cluster_state: &Arc<ClusterState>| {
            (Some(cluster_state.revision) > theirs).then(|| cluster_state.clone())
        };
        self.learn_declarations(theirs, lost);
        if let Some((disk, process)) = moved {
            self.coordinator.note_moved(disk, process);
        }
        if !is_behind() {
            let learned = async { _ = self.host.wait_for_cluster_state(newer).await };
            let news = race(self.controller.wait_until(Option::is_some), learned);
            let stalls = self.host.present_stall.get() > self.host.settings.failure_timeout;
            self.host.crowding.borrow_mut().on_seeker(stalls, self.host.runtime.now());
            _ = self.host.runtime.timeout(FIND_CONTROLLER_HOLD, news).await;
            self.host.crowding.borrow_mut().on_seeker_answered();
        }
        FindControllerReply {
            cluster_state: self.host.cluster_state().as_ref().and_then(newer),
            is_behind: is_behind(),
            is_controller: self.controller.read(Option::is_some),
            lost: self.declarations_at(theirs),
            core_wait: self.host.core_wait(),
        }
    }

    /// Empty unless this node's cluster state has that `revision`.
    fn declarations_at(&self, revision: Option<u64>) -> Declarations {
        let own = self.host.cluster_state().filter(|own| Some(own.revision) == revision);
        let silent = self.host.directives.read(|directives| directives.lost.clone());
        own.map(|_| self.host.lost.read(|lost| lost.to_pass_on(&silent))).unwrap_or_default()
    }

    fn learn_declarations(&self, revision: Option<u64>, told: Declarations) {
        let is_same = self.host.cluster_state().is_some_and(|own| Some(own.revision) == revision);
        if is_same && told != Declarations::default() {
            self.host.directives.update(|it| it.lost.extend(told.logs.iter().cloned()));
            self.host.lost.update(|lost| lost.add(told));
        }
    }

    fn on_late_controller(&self, controller: &Address) {
        if self.host.cluster_state().is_some_and(|it| it.pipeline().count() >= CROWD_ROLES_MIN) {
            self.host.crowding.borrow_mut().on_late_controller(controller, self.host.runtime.now());
        }
    }

    /// Sends heartbeats to `controller`, until that fails or falls silent. `late` is the last time that
    /// it kept this node waiting.
    async fn follow(&self, controller: &Address, mut late: Option<Range<Instant>>) {
        let (host, peer) = (&self.host, self.host.bypass.peer(controller));
        let mut edition = Default::default();
        loop {
            let leaving = self.leaving.get();
            let (info, report) = (host.info.clone(), self.report());
            let hold = host.directives.read(|directives| directives.hold);
            let least = host.settings.failure_timeout.max(host.core_wait());
            let round_trip = report.links.round_trip;
            let short = verdicts::failure_timeout(least, round_trip, Duration::ZERO);
            let sent = host.runtime.now();
            let (state, copy_of) =
                (host.cluster_state().map(|it| it.id()), self.copy_of.borrow().clone());
            let heartbeat =
                Heartbeat { sent: sent.0, info, report, edition, hold, leaving, state, copy_of };
            let reply = peer.report(&heartbeat);
            let is_excused = late.as_ref().is_none_or(|late| {
                sent - late.end > PUNCTUAL_TIME_MIN || host.stalled_until.get() > late.start
            });
            let timeout =
                if is_excused { host.timeouts(1.0) } else { host.timeouts(1.0).min(short) };
            // The controller has a whole crowd to answer, and gets no more of a core for that.
            let timeout = timeout.max(2 * host.core_wait());
            // A node that has just started has yet to be told how slow the cluster is.
            let is_new = hold.is_zero() && self.is_bystander();
            let limit = if is_new { FAILURE_TIMEOUT_MAX } else { hold + timeout.max(hold) };
            // The controller must stop counting on this node at once, and not when its hold has ended.
            let leaves =
                self.leaving.wait_until(|is_leaving| *is_leaving != leaving).map(|()| None);
            let silence = async {
                host.runtime.sleep_patiently(limit).await;
                host.watchdog.wait_while_excused(&host.runtime, controller).await;
                Err(TimedOut)
            };
            let HeartbeatReply { view, directives, committed, is_refused, copy_of } =
                match race(race(reply.map(Ok), silence).map(Some), leaves).await {
                    Some(Ok(Ok(reply))) => reply,
                    Some(Ok(Err(_))) => return,
                    Some(Err(TimedOut)) => return self.on_late_controller(controller),
                    None => continue,
                };
            if is_refused {
                if !self.may_refuse(controller).await {
                    return host.runtime.sleep(FIND_CONTROLLER_HOLD).await;
                }
                host.halt.stop(Reason::OtherRun(OtherRun));
                return std::future::pending().await;
            }
            self.copy_of.replace(copy_of);
            if host.runtime.now() - sent > hold + short {
                late = Some(sent..host.runtime.now());
            }
            self.committed.update(|known| committed.max(known));
            if host.directives.read(|old| *old != directives) {
                host.directives.set(directives);
            }
            if let Some(view) = view {
                edition = view.edition;
                host.learn_view(view);
            }
            if host.controller.read(Option::is_none) {
                host.controller.set(Some(controller.clone()));
            }
        }
    }
}
