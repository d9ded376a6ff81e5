//! Heartbeats.
//!
//! A node always has one heartbeat waiting here. It is answered when the view changes or after a
//! short hold, and the node sends the next at once. So news travels without polling, a closed
//! socket shows a death immediately, and either side takes the other's silence for a freeze or a
//! partition.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use ledgerline_protocol::{
    Address, Ballot, BootId, ClusterState, Machine, Process, View,
    messages::control::{Directives, Heartbeat, HeartbeatReply, Identify},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{
    Controller, ROLL_CALL_WAIT,
    roster::{Health, Member},
};
use crate::health::{
    probation::Charge,
    timing::{INTERVAL, INTERVAL_IDLE, TIMEOUTS_UNHURRIED},
};

/// For the nodes that every commit waits for. A freeze is noticed after this and one timeout.
const HOLD_SHORT: Duration = Duration::from_millis(50);
/// In a cluster this large, nodes without a role are heard from less often.
const LARGE_CLUSTER_NODES: usize = 64;

impl Controller {
    pub fn on_heartbeat(self: &Rc<Self>, heartbeat: Heartbeat, responder: Responder<Heartbeat>) {
        let Heartbeat { edition, hold, sent, .. } = heartbeat;
        let process = heartbeat.info.process.clone();
        self.lost.borrow_mut().remove(&process.machine);
        let beats = self.beats.borrow_mut().entry(process.address.clone()).or_default().clone();
        let boot = process.boot;
        // Its connection has been given up, and the closing must not be taken for a death.
        if beats.read(|beats| beats.last.is_some_and(|last| last.0 == boot && last.1 > sent)) {
            return probe("controller: ignored an overtaken heartbeat");
        }
        let now = self.host.runtime.now();
        if self.roster.update(|roster| roster.hear(heartbeat, now)) {
            self.stir();
        }
        let beat = beats.update(|beats| {
            *beats = Beats { count: beats.count + 1, last: Some((boot, sent)) };
            beats.count
        });
        let this = self.clone();
        self.tasks.spawn(async move {
            let next = beats.wait_until(|beats| beats.count > beat);
            race(next, this.answer_and_give_up(&process, edition, hold, responder)).await;
        });
    }

    /// Answers a heartbeat, and marks its node down unless the next one cancels this in time.
    async fn answer_and_give_up(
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
            let (hold, timeout) = self.schedule_for(&process.address);
            responder.send(&HeartbeatReply { view: view.ok(), directives: self.directives(hold) });
            self.host.runtime.sleep_patiently(timeout).await;
            if hold == HOLD_SHORT {
                self.wait_while_commits_go_on().await;
            }
            ("has gone silent", Charge::Stuck)
        };
        let (how, charge) = race(closed, silent).await;
        self.mark_down(process, how, charge);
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
        _ = runtime.timeout(self.timeouts(TIMEOUTS_UNHURRIED), stop).await;
    }

    /// How long the node's heartbeats are held, and how long it may then be silent.
    fn schedule_for(&self, address: &Address) -> (Duration, Duration) {
        let (cluster_state, unhurried) = (self.cluster_state(), self.timeouts(TIMEOUTS_UNHURRIED));
        let is_large = self.roster.read(|roster| roster.members().len()) >= LARGE_CLUSTER_NODES;
        if is_on_every_path(&cluster_state, address) {
            (HOLD_SHORT, self.failure_timeout())
        } else if !is_large || cluster_state.processes().any(|process| process.address == *address)
        {
            (INTERVAL, unhurried)
        } else {
            (INTERVAL_IDLE, unhurried + INTERVAL_IDLE)
        }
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
        self.stir();
    }

    /// A new controller cannot wait for heartbeats that will never come, so it asks.
    pub(super) async fn call_roll(self: Rc<Self>, process: Process, predecessor: Option<Machine>) {
        let (runtime, address) = (&self.host.runtime, &process.address);
        let limit = match Some(&process.machine) == predecessor.as_ref() {
            true if is_on_every_path(&self.cluster_state(), address) => ROLL_CALL_WAIT,
            _ => self.schedule_for(address).1,
        };
        let identity = runtime.patiently(limit, self.host.rpc.call(address, &Identify)).await;
        if matches!(identity, Ok(Ok(_))) {
            runtime.sleep_patiently(INTERVAL_IDLE + self.timeouts(TIMEOUTS_UNHURRIED)).await;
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

/// One node's heartbeats.
#[derive(Default)]
pub(super) struct Beats {
    count: u64,
    /// Who sent the latest, and when.
    last: Option<(BootId, Duration)>,
}
