//! Heartbeats.
//!
//! A node always has one heartbeat waiting here. It is answered when the view changes or after a
//! short hold, and the node sends the next at once. So news travels without polling, a closed
//! socket shows a death immediately, and either side takes the other's silence for a freeze or a
//! partition.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use ledgerline_protocol::{
    Address, Ballot, BootId, Machine, Process, Record, View,
    messages::control::{Heartbeat, HeartbeatReply, Identify, Orders},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{Controller, probation::Charge, roster::Health};

const HOLD: Duration = Duration::from_millis(100);
/// In a cluster this large, nodes that no commit waits for are heard from less often.
const LARGE_CLUSTER_NODES: usize = 64;
const HOLD_LONG: Duration = Duration::from_secs(1);
/// The last controller has already been given up by the coordinators, so its machine gets little
/// patience.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(30);
const MISSING_AFTER: Duration = Duration::from_secs(5);

impl Controller {
    pub fn on_heartbeat(self: &Rc<Self>, heartbeat: Heartbeat, responder: Responder<Heartbeat>) {
        let Heartbeat { edition, hold, .. } = heartbeat;
        let address = heartbeat.info.process.address.clone();
        self.lost.borrow_mut().remove(&heartbeat.info.process.machine);
        let beats = self.beats.borrow_mut().entry(address.clone()).or_default().clone();
        let (boot, sent) = (heartbeat.info.process.boot, heartbeat.sent);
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
            race(next, this.answer_and_give_up(&address, edition, hold, responder)).await;
        });
    }

    /// Answers a heartbeat, and marks its node down unless the next one cancels this in time.
    async fn answer_and_give_up(
        &self,
        address: &Address,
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
            let orders = self.orders_for(address);
            let patience = orders.failure_timeout;
            responder.send(&HeartbeatReply { view: view.ok(), orders });
            self.host.runtime.sleep_patiently(patience).await;
            ("has gone silent", Charge::Stuck)
        };
        let (how, charge) = race(closed, silent).await;
        self.mark_down(address, how, charge);
    }

    fn orders_for(&self, address: &Address) -> Orders {
        let matters = || self.record().processes().any(|process| process.address == *address);
        let (hold, patience) = match !self.is_cluster_large() || matters() {
            true => (HOLD, self.failure_timeout()),
            false => (HOLD_LONG, self.failure_timeout() + HOLD_LONG),
        };
        let admission = self.throttle.borrow().admission.clone();
        let false_alarms = self.patience.borrow().false_alarms;
        let lost = self.lost.borrow().clone();
        Orders {
            hold,
            failure_timeout: patience,
            false_alarms,
            lost,
            trim: self.trim.get(),
            admission,
        }
    }

    pub(super) fn is_cluster_large(&self) -> bool {
        self.roster.read(|roster| roster.members().len()) >= LARGE_CLUSTER_NODES
    }

    /// Those that have had time to come back by themselves, the latest to go first.
    pub fn missing_nodes(&self) -> Vec<Address> {
        let (now, distribution) = (self.host.runtime.now(), self.distribution.borrow());
        let servers = distribution.iter().flat_map(|it| &it.servers_in_use);
        self.roster.read(|roster| {
            let down = roster.members().filter_map(|m| Some((m.down_since?, &m.process().address)));
            let named = servers.map(|server| &server.address).chain(roster.absent());
            let unheard = named.filter(|node| roster.get(node).is_none());
            let missing = down.chain(unheard.map(|node| (self.elected, node)));
            let missing = missing.filter(|&(since, _)| now - since >= MISSING_AFTER);
            BTreeSet::from_iter(missing).into_iter().rev().map(|(_, node)| node.clone()).collect()
        })
    }

    fn mark_down(&self, address: &Address, how: &str, charge: Charge) {
        tracing::warn!(node = %address, "a node {how}");
        let now = self.host.runtime.now();
        self.roster.update(|roster| {
            roster.mark_down(address, now);
            roster.charge(address, charge, now);
        });
        self.stir();
    }

    /// A new controller cannot wait for heartbeats that will never come, so it asks.
    pub(super) async fn call_roll(self: Rc<Self>, process: Process, suspect: Option<Machine>) {
        let Process { address, machine, .. } = &process;
        let limit = match Some(machine) == suspect.as_ref() {
            true => PREDECESSOR_TIMEOUT,
            // It may have failed along with the predecessor, and so have had one patience already.
            false => self.failure_timeout() / 2,
        };
        let identity =
            self.host.runtime.patiently(limit, self.host.rpc.call(address, &Identify)).await;
        if matches!(identity, Ok(Ok(_))) {
            let limit = HOLD_LONG + 2 * self.failure_timeout();
            self.host.runtime.sleep_patiently(limit).await;
        }
        if self.roster.read(|roster| roster.health(&process)) == Health::Unheard {
            self.mark_down(address, "does not answer the new controller", Charge::Suspect);
        }
    }

    pub(super) fn failure_timeout(&self) -> Duration {
        self.patience.borrow().current()
    }

    pub(super) fn adapt_patience(&self, record: &Record) {
        let needed = record.pipeline().map(|process| &process.address).chain([self.host.address()]);
        let stall = self.roster.read(|roster| {
            needed.filter_map(|node| Some(roster.get(node)?.report.starvation.stall)).max()
        });
        if let Some(stall) = stall {
            self.patience.borrow_mut().adapt(stall, self.host.runtime.now());
        }
    }
}

/// One node's heartbeats.
#[derive(Default)]
pub(super) struct Beats {
    count: u64,
    /// Who sent the latest, and when.
    last: Option<(BootId, Duration)>,
}
