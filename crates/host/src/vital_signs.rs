//! What a node knows of others' lives beside heartbeats, and what it shares with the thread of its own
//! [beats](crate::health::beats).

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use futures::FutureExt;
use ledgerline_protocol::{Address, messages::control::Beat};
use ledgerline_rpc::{PendingReply, Rpc};
use ledgerline_runtime::{Instant, Runtime, Signal, probe};

#[derive(Default)]
pub struct VitalSigns {
    /// When the event loop should next wake. `None` while no commit or recovery waits for this node.
    pub due: Signal<Option<Instant>>,
    /// The last node that has said that it is elected, until this one has turned to it.
    pub elected: Signal<Option<Address>>,
    /// On a coordinator: all nodes, as the controller knows them.
    pub nodes: RefCell<Vec<Address>>,
    /// When commits last flowed steadily, by the word of one controller after another.
    pub last_steady: Cell<Option<Instant>>,
    /// When each node last said that it was busy.
    busy: RefCell<BTreeMap<Address, Instant>>,
    /// On a coordinator whose controller is overdue: a ping of each role holder, and when it was sent.
    roll_call: RefCell<BTreeMap<Address, (Instant, PendingReply<()>)>>,
}

impl VitalSigns {
    pub fn expect_turn_by(&self, due: Option<Instant>) {
        if self.due.get() != due {
            self.due.set(due);
        }
    }

    pub fn hear(&self, beat: Beat, runtime: &Runtime) {
        match beat {
            Beat::Busy(node) => _ = self.busy.borrow_mut().insert(node, runtime.now()),
            Beat::Elected(node) => self.elected.set(Some(node)),
        }
    }

    pub fn is_busy(&self, node: &Address, within: Duration, now: Instant) -> bool {
        self.busy.borrow().get(node).is_some_and(|&at| now - at < within)
    }

    /// Ends once the node's beats have stopped for `timeout`.
    pub async fn wait_while_busy(&self, runtime: &Runtime, node: &Address, timeout: Duration) {
        while self.is_busy(node, timeout, runtime.now()) {
            probe("health: waited for a node whose event loop was busy");
            let until = self.busy.borrow()[node] + timeout;
            runtime.sleep(until - runtime.now()).await;
        }
    }

    /// If this node is then elected, it need not wait a second timeout for those that failed with the controller.
    pub fn begin_roll_call<'a>(&self, rpc: &Rpc, nodes: impl Iterator<Item = &'a Address>) {
        let ping = |node: &Address| (node.clone(), (rpc.runtime().now(), rpc.peer(node).ping()));
        self.roll_call.replace(nodes.map(ping).collect());
    }

    pub fn end_roll_call(&self) {
        self.roll_call.take();
    }

    /// For how long the node has not answered the roll call. That is told only once.
    pub fn unanswered_for(&self, node: &Address, now: Instant) -> Duration {
        let Some((sent, pong)) = self.roll_call.borrow_mut().remove(node) else {
            return Duration::ZERO;
        };
        if pong.now_or_never().is_some() { Duration::ZERO } else { now - sent }
    }
}
