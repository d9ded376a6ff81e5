//! Heartbeats.
//!
//! A node always has one heartbeat waiting here. It is answered when the view changes or after a
//! short hold, and the node sends the next at once. So news travels without polling, a closed
//! socket shows a death immediately, and either side takes the other's silence for a freeze or a
//! partition.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use ledgerline_host::health::{
    probation::Charge,
    timing::{INTERVAL, INTERVAL_IDLE, TIMEOUTS_NONCRITICAL},
};
use ledgerline_protocol::{
    Address, Ballot, ClusterState, Machine, Process, View,
    messages::control::{Directives, Heartbeat, HeartbeatReply, Identify},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{
    roster::{Health, Member},
    state::Beats,
    state::Controller,
};

/// For the nodes that every commit waits for. A freeze is noticed after this and one timeout.
const HOLD_SHORT: Duration = Duration::from_millis(50);
/// In a cluster this large, nodes without a role are heard from less often.
const LARGE_CLUSTER_NODES: usize = 64;
/// How long a new controller waits for the nodes that matter before it places any role. It is
/// also the whole timeout for the last controller's machine, which has timed out once already.
const ROLL_CALL_WAIT: Duration = Duration::from_millis(40);

impl Controller {
    pub fn on_heartbeat(
        self: &Rc<Self>,
        mut heartbeat: Heartbeat,
        responder: Responder<Heartbeat>,
    ) {
        let Some(responder) = self.admit(&mut heartbeat, responder) else { return };
        let Heartbeat { edition, hold, sent, .. } = heartbeat;
        let process = heartbeat.info.process.clone();
        self.lost.borrow_mut().remove(&process.machine);
        let beats = self.beats.borrow_mut().entry(process.address.clone()).or_default().clone();
        let boot = process.boot;
        // An older heartbeat came on an abandoned connection, whose closing would look like a crash.
        if beats.read(|beats| beats.last.is_some_and(|last| last.0 == boot && last.1 > sent)) {
            return probe("controller: ignored an overtaken heartbeat");
        }
        let now = self.host.runtime.now();
        if self.roster.update(|roster| roster.hear(heartbeat, now)) {
            self.notify();
        }
        let beat = beats.update(|beats| {
            *beats = Beats { count: beats.count + 1, last: Some((boot, sent)) };
            beats.count
        });
        let this = self.clone();
        self.tasks.spawn(async move {
            let next = beats.wait_until(|beats| beats.count > beat);
            race(next, this.answer_then_time_out(&process, edition, hold, responder)).await;
        });
    }

    /// Answers a heartbeat, and marks its node down unless the next one cancels this in time.
    async fn answer_then_time_out(
        &self,
        process: &Process,
        edition: (Ballot, u64),
        hold: Duration,
        responder: Responder<Heartbeat>,
    ) {
        let disconnected = responder.disconnected();
        let closed = async {
            disconnected.wait_until(|closed| *closed).await;
            ("has closed its connection", Charge::Suspect)
        };
        let silent = async {
            let newer = |view: &Rc<View>| (view.edition != edition).then(|| View::clone(view));
            let view = self.host.runtime.timeout(hold, self.view.wait_for(newer)).await;
            let (hold, _) = self.schedule_for(&process.address);
            let (view, directives) = (view.ok(), self.directives(hold));
            let committed = self.roster.read(|roster| roster.committed.version);
            let copy_of = self.roster.read(|roster| roster.get(&process.address)?.copy_of.clone());
            responder.send(&HeartbeatReply {
                view,
                directives,
                committed,
                is_refused: false,
                copy_of,
            });
            self.time_out(&process.address).await;
            if hold == HOLD_SHORT {
                self.wait_while_commits_go_on().await;
            }
            self.host.watchdog.wait_while_excused(&self.host.runtime, &process.address).await;
            ("has gone silent", Charge::Stuck)
        };
        let (how, charge) = race(closed, silent).await;
        self.mark_down(process, how, charge);
    }

    /// Waits for as long as the node may be silent. A long timeout may shrink meanwhile.
    async fn time_out(&self, address: &Address) {
        let mut waited = Duration::ZERO;
        while let left = self.schedule_for(address).1.saturating_sub(waited)
            && !left.is_zero()
        {
            self.host.runtime.sleep_patiently(left.min(INTERVAL_IDLE)).await;
            waited += left.min(INTERVAL_IDLE);
        }
    }

    /// A node that every commit waits for is alive if others still see commits. Then only its link to
    /// the controller is slow, and there is no hurry.
    async fn wait_while_commits_go_on(&self) {
        let runtime = &self.host.runtime;
        let stop = async {
            let is_fresh = |at| runtime.now() - at < INTERVAL + INTERVAL / 4;
            while self.roster.read(|roster| roster.last_commit.is_some_and(is_fresh)) {
                probe("controller: waited for a silent node, since commits went on");
                runtime.sleep(HOLD_SHORT).await;
            }
        };
        _ = runtime.timeout(self.timeouts(TIMEOUTS_NONCRITICAL), stop).await;
    }

    /// How long the node's heartbeats are held, and how long it may then be silent.
    fn schedule_for(&self, address: &Address) -> (Duration, Duration) {
        let (cluster_state, noncritical) =
            (self.cluster_state(), self.timeouts(TIMEOUTS_NONCRITICAL));
        let is_large = self.roster.read(|roster| roster.members().len()) >= LARGE_CLUSTER_NODES;
        if is_on_every_path(&cluster_state, address) {
            (HOLD_SHORT, self.failure_timeout())
        } else if !is_large || cluster_state.processes().any(|process| process.address == *address)
        {
            (INTERVAL.max(self.assessment.borrow().core_wait / 2), noncritical)
        } else {
            (INTERVAL_IDLE, noncritical + INTERVAL_IDLE)
        }
    }

    fn directives(&self, hold: Duration) -> Directives {
        let assessment = self.assessment.borrow();
        Directives {
            hold,
            failure_timeout: assessment.failure_timeout,
            core_wait: assessment.core_wait,
            suspects: assessment.suspects.clone(),
            lost: self.lost.borrow().clone(),
            trim: self.trim.get(),
            admission: self.throttle.borrow().admission.clone(),
            payload_room_bytes: assessment.payload_room_bytes,
            load_percent: assessment.load_percent,
            stream_interval: assessment.stream_interval,
            can_copies_wait: self.distribution.borrow().iter().any(|it| it.can_copies_wait),
        }
    }

    /// Every node that is known of and silent, since any of them may be unable to find the cluster.
    pub fn missing_nodes(&self) -> BTreeSet<Address> {
        let distribution = self.distribution.borrow();
        let servers = distribution.iter().flat_map(|it| &it.servers_in_use);
        self.roster.read(|roster| {
            let members = roster.members().map(|member| &member.process().address);
            let known = members.chain(servers.map(|it| &it.address)).chain(roster.absent());
            known.filter(|node| !roster.get(node).is_some_and(Member::is_up)).cloned().collect()
        })
    }

    fn mark_down(&self, process: &Process, how: &str, charge: Charge) {
        tracing::warn!(node = %process.address, "a node {how}");
        let now = self.host.runtime.now();
        self.roster.update(|roster| {
            roster.mark_down(process, now);
            roster.probations.charge(&process.machine, charge, now);
        });
        self.notify();
    }

    /// The *roll call*: a new controller asks each role holder and suspect whether it is alive, since
    /// a dead one will never send a heartbeat.
    pub(super) fn call_roll(self: &Rc<Self>, last_controller: Option<&Address>) {
        let (cluster_state, suspects) = (self.cluster_state(), self.host.directives.get().suspects);
        // The last controller has timed out, so its machine is probably in trouble.
        let mut coordinators = cluster_state.coordinators.members.iter();
        let predecessor = coordinators.find(|it| Some(&it.address) == last_controller);
        let suspect = predecessor.map(|it| it.machine.clone());
        let suspect = suspect.filter(|machine| *machine != self.host.info.process.machine);
        // The suspects include the machines that were missing, which status must not forget.
        for process in BTreeSet::from_iter(cluster_state.processes().chain(&suspects)) {
            self.tasks.spawn(self.clone().check_on(process.clone(), suspect.clone()));
        }
    }

    /// Ends once a new controller has heard from enough nodes to say how the cluster is.
    pub async fn await_roll_call(&self) {
        let left = (self.elected + 2 * ROLL_CALL_WAIT) - self.host.runtime.now();
        if !left.is_zero() {
            self.host.runtime.sleep(left).await;
        }
    }

    /// Ends once it has heard from all nodes with a role, or will wait no longer for them.
    pub(super) async fn await_role_holders(&self) {
        let cluster_state = self.cluster_state();
        let all_heard = self.roster.wait_until(|roster| {
            cluster_state.processes().all(|process| roster.health(process) != Health::Unheard)
        });
        _ = self.host.runtime.timeout(ROLL_CALL_WAIT, all_heard).await;
    }

    async fn check_on(self: Rc<Self>, process: Process, predecessor: Option<Machine>) {
        let (runtime, address) = (&self.host.runtime, &process.address);
        let is_critical = is_on_every_path(&self.cluster_state(), address);
        let (hold, _) = self.schedule_for(address);
        let is_suspect = Some(&process.machine) == predecessor.as_ref();
        let silent = async {
            match is_critical && is_suspect {
                true => runtime.sleep_patiently(ROLL_CALL_WAIT).await,
                false => self.time_out(address).await,
            }
            false
        };
        if race(async { self.host.rpc.call(address, &Identify).await.is_ok() }, silent).await {
            // It may be unable to dial. If all commits wait for it, that must be found before this
            // controller resigns for being stuck, or every successor would do the same.
            let wait = match is_critical {
                true => hold + self.timeouts(TIMEOUTS_NONCRITICAL / 2.0),
                false => INTERVAL_IDLE + self.timeouts(TIMEOUTS_NONCRITICAL),
            };
            runtime.sleep_patiently(wait).await;
        }
        if self.roster.read(|roster| roster.health(&process)) == Health::Unheard {
            self.mark_down(&process, "does not answer the new controller", Charge::Suspect);
        }
    }
}

/// Whether every commit waits for the node. Without any other, some go on.
fn is_on_every_path(cluster_state: &ClusterState, address: &Address) -> bool {
    cluster_state.generation.as_ref().is_some_and(|generation| {
        let resolvers = generation.resolvers.iter().map(|resolver| &resolver.process);
        let only_proxy = generation.proxies.iter().filter(|_| generation.proxies.len() == 1);
        let mut nodes = resolvers.chain(only_proxy).chain([&generation.sequencer]);
        nodes.any(|process| process.address == *address)
    })
}
