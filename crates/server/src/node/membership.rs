//! Finding the controller and staying in touch with it.
//!
//! A node believes only a controller's own word that it is one, so a dead controller is never
//! passed around. A chosen cluster state is a fact, and the node with the newer one passes it on. [`runs`](super::runs)
//! says when that is not enough.

use std::{collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join, stream::FuturesUnordered};
use ledgerline_host::{
    halt::{OtherRun, Reason},
    health::{
        Steadiness,
        timing::{BEATS_PER_TIMEOUT, INTERVAL_IDLE, TIMEOUTS_NONCRITICAL},
        verdicts::{self, FAILURE_TIMEOUT_MAX},
    },
};
use ledgerline_protocol::{
    Address, ClusterState, Descent, Process,
    messages::control::{
        Declarations, FindController, FindControllerReply, Heartbeat, HeartbeatReply, Learn,
    },
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, race};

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
const INFORM_SEEDS_EVERY: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn stay_member(self: Rc<Self>) {
        let mut steadiness = Steadiness::default();
        loop {
            let controller = self.next_controller().await;
            self.follow(&controller, &mut steadiness).await;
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

    /// A new controller tells every node. So the bystanders of a large cluster first wait for that, and leave the
    /// coordinators their processors for the election.
    async fn next_controller(&self) -> Address {
        let (runtime, elected) = (&self.host.runtime, &self.host.vital_signs.elected);
        let told = async {
            loop {
                elected.wait_until(Option::is_some).await;
                let Some(winner) = elected.update(Option::take) else { continue };
                let another = elected.wait_until(Option::is_some).map(|()| None);
                if let Some(found) = race(self.ask_until_found(&winner).map(Some), another).await {
                    return found;
                }
            }
        };
        let sought = async {
            let hold = self.host.directives.read(|directives| directives.hold);
            if hold >= INTERVAL_IDLE {
                runtime.sleep(hold.mul_f64(0.5 + runtime.random_fraction())).await;
            }
            self.find_controller().await
        };
        race(told, sought).await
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
                Ok(FindControllerReply { cluster_state, is_behind, is_controller, lost }) => {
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
            _ = self.host.runtime.timeout(FIND_CONTROLLER_HOLD, news).await;
        }
        FindControllerReply {
            cluster_state: self.host.cluster_state().as_ref().and_then(newer),
            is_behind: is_behind(),
            is_controller: self.controller.read(Option::is_some),
            lost: self.declarations_at(theirs),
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

    /// Ends once the controller counts as down, if it does not answer a heartbeat that it may `hold`.
    ///
    /// Elections wait only for the coordinators to say so. Each goes by its own lateness alone, so a controller that
    /// stalls cannot earn itself a longer timeout. They begin their roll call meanwhile, in case it has not failed alone.
    async fn until_silent(&self, controller: &Address, hold: Duration) {
        let host = &self.host;
        // A node that has just started has yet to be told how slow the cluster is.
        let is_new = hold.is_zero() && self.is_bystander();
        let limit =
            if is_new { FAILURE_TIMEOUT_MAX } else { hold + host.timeouts(TIMEOUTS_NONCRITICAL) };
        let stuck = host.runtime.sleep_patiently(limit);
        if !host.is_coordinator() {
            return stuck.await;
        }
        let present_timeout = || {
            let least = host.settings.failure_timeout.max(host.lateness.get());
            verdicts::failure_timeout(least, host.links.borrow().round_trip, Duration::ZERO)
        };
        let timeout = present_timeout();
        // The node's own stalls may be forgotten meanwhile, and an election may need its vote.
        let overdue = async {
            let (mut waited, step) = (Duration::ZERO, hold + host.settings.failure_timeout);
            while let left = (hold + timeout.min(present_timeout())).saturating_sub(waited)
                && !left.is_zero()
            {
                host.runtime.sleep_patiently(left.min(step)).await;
                waited += left.min(step);
            }
        };
        let roll_call = async {
            host.runtime.sleep(hold + timeout / BEATS_PER_TIMEOUT).await;
            let state = host.cluster_state();
            let holders = state.iter().flat_map(|it| it.pipeline()).map(|it| &it.address);
            host.vital_signs.begin_roll_call(&host.control_rpc, holders);
        };
        let silent = async {
            join(overdue, roll_call).await;
            host.vital_signs.wait_while_busy(&host.runtime, controller, timeout).await;
        };
        race(silent, stuck).await
    }

    /// Sends heartbeats to `controller`, until that fails, falls silent or is succeeded.
    async fn follow(&self, controller: &Address, steadiness: &mut Steadiness) {
        let (host, peer) = (&self.host, self.host.bypass.peer(controller));
        let (mut edition, signs) = (Default::default(), &host.vital_signs);
        loop {
            let leaving = self.leaving.get();
            let hold = host.directives.read(|directives| directives.hold);
            let reply = peer.report(&Heartbeat {
                sent: host.runtime.now().0,
                info: host.info.clone(),
                report: self.report(),
                edition,
                hold,
                leaving,
                state: host.cluster_state().map(|it| it.id()),
                copy_of: self.copy_of.borrow().clone(),
                nodes_known: signs.nodes.borrow().len(),
            });
            // The controller must stop counting on this node at once, and not when its hold has ended.
            let leaves =
                self.leaving.wait_until(|is_leaving| *is_leaving != leaving).map(|()| None);
            let succeeded = signs.elected.wait_until(|it| it.iter().any(|it| it != controller));
            let lost = race(self.until_silent(controller, hold), succeeded);
            let HeartbeatReply { view, directives, committed, is_refused, copy_of, nodes } =
                match race(race(reply.map(Result::ok), lost.map(|()| None)).map(Some), leaves).await
                {
                    Some(Some(reply)) => reply,
                    Some(None) => return,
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
            nodes.map(|nodes| signs.nodes.replace(nodes));
            signs.end_roll_call();
            if committed > self.committed.get() {
                self.committed.set(committed);
                steadiness.on_commit(host.runtime.now());
                signs.last_steady.set(steadiness.last_steady());
            }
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
