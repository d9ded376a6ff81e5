//! Heartbeats.
//!
//! A node always has one heartbeat waiting here. It is answered when the view changes or after a
//! short hold, and the node sends the next at once. So news travels without polling, a closed
//! socket shows a death immediately, and either side takes the other's silence for a freeze or a
//! partition. [`silence`](super::silence) says when.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::{FutureExt, future::join};
use ledgerline_host::health::{
    beats,
    probation::Charge,
    timing::{INTERVAL, INTERVAL_IDLE, TIMEOUTS_NONCRITICAL},
};
use ledgerline_protocol::{
    Address, Ballot, Process, View,
    messages::control::{Directives, Heartbeat, HeartbeatReply, Identify},
    status::NodeClass,
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{
    roster::{Health, Member},
    silence::is_on_every_path,
    state::{Beats, Controller},
};

/// For the nodes that every commit waits for. A freeze is noticed after this and one timeout.
const HOLD_SHORT: Duration = Duration::from_millis(50);
/// In a cluster this large, nodes without a role are heard from less often.
const LARGE_CLUSTER_NODES: usize = 64;
/// How long a new controller waits for the nodes that matter before it places any role, or takes any for down.
const ROLL_CALL_WAIT: Duration = Duration::from_millis(40);
const NODES_TOLD_AT_ONCE: usize = 16;

impl Controller {
    pub fn on_heartbeat(
        self: &Rc<Self>,
        mut heartbeat: Heartbeat,
        responder: Responder<Heartbeat>,
    ) {
        let Some(responder) = self.admit(&mut heartbeat, responder) else { return };
        let Heartbeat { edition, hold, sent, nodes_known, .. } = heartbeat;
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
            let known = (edition, nodes_known);
            race(next, this.answer_then_time_out(&process, known, hold, responder)).await;
        });
    }

    /// Answers a heartbeat, and marks its node down unless the next one cancels this in time.
    async fn answer_then_time_out(
        &self,
        process: &Process,
        (edition, nodes_known): ((Ballot, u64), usize),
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
            let (view, directives) = (view.ok(), self.directives(self.hold_for(&process.address)));
            let committed = self.roster.read(|roster| roster.committed.version);
            let copy_of = self.roster.read(|roster| roster.get(&process.address)?.copy_of.clone());
            responder.send(&HeartbeatReply {
                view,
                directives,
                committed,
                is_refused: false,
                copy_of,
                nodes: self.nodes_for(&process.address, nodes_known),
            });
            self.until_down(&process.address, Duration::ZERO).await;
            ("has gone silent", Charge::Stuck)
        };
        let (how, charge) = race(closed, silent).await;
        self.mark_down(process, how, charge);
    }

    /// How long the node's heartbeats are held.
    pub(super) fn hold_for(&self, address: &Address) -> Duration {
        let cluster_state = self.cluster_state();
        let is_large = self.roster.read(|roster| roster.members().len()) >= LARGE_CLUSTER_NODES;
        if is_on_every_path(&cluster_state, address) {
            HOLD_SHORT
        } else if !is_large || cluster_state.processes().any(|it| it.address == *address) {
            INTERVAL
        } else {
            INTERVAL_IDLE
        }
    }

    /// The roster only grows, so its length tells whether a coordinator has all of it.
    fn nodes_for(&self, address: &Address, known: usize) -> Option<Vec<Address>> {
        self.roster.read(|roster| {
            let count = roster.members().len();
            let is_news = count > known || count < known && !self.is_newly_elected();
            (is_news && self.cluster_state().coordinators.includes(address)).then(|| {
                // A recovery needs the spares first.
                let mut members = Vec::from_iter(roster.members());
                members.sort_by_key(|it| it.info.class != NodeClass::Pipeline);
                members.into_iter().map(|it| it.process().address.clone()).collect()
            })
        })
    }

    fn directives(&self, hold: Duration) -> Directives {
        let assessment = self.assessment.borrow();
        Directives {
            hold,
            failure_timeout: assessment.failure_timeout,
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
    /// a dead one will never send a heartbeat. It tells those first that it is elected, and then all others.
    pub(super) fn call_roll(self: &Rc<Self>) {
        let (cluster_state, suspects) = (self.cluster_state(), self.host.directives.get().suspects);
        // The suspects include the machines that were missing, which status must not forget.
        for process in BTreeSet::from_iter(cluster_state.processes().chain(&suspects)) {
            beats::announce(&self.host.control_rpc, self.host.address(), &process.address);
            self.tasks.spawn(self.clone().check_on(process.clone()));
        }
        let this = self.clone();
        self.tasks.spawn(async move {
            let (host, nodes) = (&this.host, this.host.vital_signs.nodes.borrow().clone());
            let others =
                nodes.iter().filter(|it| cluster_state.processes().all(|p| p.address != **it));
            // Each costs two handshakes, which must not hold up a recovery.
            for some in Vec::from_iter(others).chunks(NODES_TOLD_AT_ONCE) {
                let unheard =
                    some.iter().filter(|it| this.roster.read(|roster| roster.get(it).is_none()));
                unheard.for_each(|to| beats::announce(&host.control_rpc, host.address(), to));
                host.runtime.sleep(ROLL_CALL_WAIT / 4).await;
            }
        });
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

    async fn check_on(self: Rc<Self>, process: Process) {
        let (runtime, address) = (&self.host.runtime, &process.address);
        let silent_for = self.host.vital_signs.unanswered_for(address, runtime.now());
        let silent = async {
            join(self.until_down(address, silent_for), runtime.sleep_patiently(ROLL_CALL_WAIT))
                .await;
            false
        };
        if race(self.host.control_rpc.call(address, &Identify).map(|it| it.is_ok()), silent).await {
            // It may be unable to dial. If all commits wait for it, that must be found before this
            // controller resigns for being stuck, or every successor would do the same.
            let wait = match is_on_every_path(&self.cluster_state(), address) {
                true => HOLD_SHORT + self.timeouts(TIMEOUTS_NONCRITICAL / 2.0),
                false => INTERVAL_IDLE + self.timeouts(TIMEOUTS_NONCRITICAL),
            };
            runtime.sleep_patiently(wait).await;
        }
        if self.roster.read(|roster| roster.health(&process)) == Health::Unheard {
            self.mark_down(&process, "does not answer the new controller", Charge::Suspect);
        }
    }
}
