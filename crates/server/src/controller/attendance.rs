//! Heartbeats, and how much silence to put up with.
//!
//! A node always has one heartbeat waiting here. It is answered when the view changes or after a
//! short hold, and the node sends the next at once. So news travels without polling, a closed socket
//! shows a death immediately, and either side takes the other's silence for a freeze or a partition.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    Address, Process, View,
    messages::control::{Heartbeat, HeartbeatReply, Identify, Orders},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Signal, race};

use super::{Controller, probation::Charge, roster::Health};

const HOLD: Duration = Duration::from_millis(100);
/// In a cluster this large, nodes that no commit waits for are heard from less often.
const LARGE_CLUSTER_NODES: usize = 64;
const HOLD_LONG: Duration = Duration::from_secs(1);
/// The last controller has already been given up by the coordinators, so it gets little patience.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_millis(30);
const FALSE_ALARMS_TOLERATED: u32 = 2;
const FALSE_ALARM_LASTS: Duration = Duration::from_secs(60);
const PATIENCE_DOUBLINGS_MAX: u32 = 4;

impl Controller {
    pub fn on_heartbeat(self: &Rc<Self>, heartbeat: Heartbeat, responder: Responder<Heartbeat>) {
        let Heartbeat { edition, hold, .. } = heartbeat;
        let address = heartbeat.info.process.address.clone();
        self.silent_since_lost.borrow_mut().remove(&heartbeat.info.process.machine);
        let now = self.host.runtime.now();
        if self.roster.update(|roster| roster.hear(heartbeat, now)) {
            self.stir();
        }
        let beats = self.beats.borrow_mut().entry(address.clone()).or_default().clone();
        let beat = beats.update(|beats| {
            *beats += 1;
            *beats
        });
        let this = self.clone();
        self.tasks.spawn(async move {
            let disconnected = responder.disconnected();
            let silent = async {
                let newer = |view: &Rc<View>| (view.edition != edition).then(|| View::clone(view));
                let view = this.host.runtime.timeout(hold, this.view.wait_for(newer)).await;
                let orders = this.orders_for(&address);
                let patience = orders.patience;
                responder.send(&HeartbeatReply { view: view.ok(), orders });
                _ = this.host.runtime.patiently(patience, std::future::pending::<()>()).await;
                ("has gone silent", Charge::Stuck)
            };
            let closed = async {
                disconnected.wait_until(|closed| *closed).await;
                ("has closed its connection", Charge::Suspect)
            };
            let next = async {
                beats.wait_until(|beats| *beats > beat).await;
                None
            };
            if let Some((how, charge)) =
                race(next, async { Some(race(closed, silent).await) }).await
            {
                this.mark_down(&address, how, charge);
            }
        });
    }

    fn orders_for(&self, address: &Address) -> Orders {
        let matters = || {
            let record = self.record();
            let mut pipeline = record.generation.iter().flat_map(|g| g.processes());
            record.coordinators.addresses().any(|other| other == address)
                || pipeline.any(|process| process.address == *address)
        };
        let small = self.roster.read(|roster| roster.members().len()) < LARGE_CLUSTER_NODES;
        let (hold, patience) = match small || matters() {
            true => (HOLD, self.patience()),
            false => (HOLD_LONG, self.patience() + HOLD_LONG),
        };
        let admission = self.throttle.borrow().admission.clone();
        let false_alarms = self.false_alarms.get();
        Orders { hold, patience, false_alarms, trim: self.trim.get(), admission }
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
    pub(super) async fn call_roll(self: Rc<Self>, process: Process, predecessor: Option<Address>) {
        let Process { address, .. } = &process;
        let limit = match Some(address) == predecessor.as_ref() {
            true => PREDECESSOR_TIMEOUT,
            // It may have failed along with the predecessor, and so have had one patience already.
            false => self.patience() / 2,
        };
        let identity =
            self.host.runtime.patiently(limit, self.host.rpc.call(address, &Identify)).await;
        if matches!(identity, Ok(Ok(_))) {
            let limit = HOLD_LONG + 2 * self.patience();
            _ = self.host.runtime.patiently(limit, std::future::pending::<()>()).await;
        }
        if self.roster.read(|roster| roster.health(&process)) == Health::Unheard {
            self.mark_down(address, "does not answer the new controller", Charge::Suspect);
        }
    }

    /// Doubles with each recent false alarm beyond the first few.
    pub(super) fn patience(&self) -> Duration {
        let doublings = self.false_alarms.get().saturating_sub(FALSE_ALARMS_TOLERATED);
        self.host.settings.patience * (1 << doublings.min(PATIENCE_DOUBLINGS_MAX))
    }

    /// A cluster so slow that it keeps losing controllers must grow patient too.
    pub(super) fn inherit_false_alarms(self: &Rc<Self>, count: u32) {
        for _ in 0..count.min(FALSE_ALARMS_TOLERATED + PATIENCE_DOUBLINGS_MAX) {
            let this = self.clone();
            self.tasks.spawn(async move { this.false_alarm().await });
        }
    }

    pub(super) async fn false_alarm(&self) {
        self.false_alarms.update(|count| count + 1);
        self.host.runtime.sleep(FALSE_ALARM_LASTS).await;
        self.false_alarms.update(|count| count - 1);
    }
}

/// Counts one node's heartbeats.
pub(super) type Beats = Signal<u64>;
