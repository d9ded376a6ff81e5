//! What the event loop shares with its watchdog, and has heard from others'. See [`crate::health::watchdog`].

use std::{cell::RefCell, collections::BTreeMap};

use ledgerline_protocol::Address;
use ledgerline_runtime::{Instant, Runtime, Signal, probe};

#[derive(Default)]
pub struct WatchdogState {
    /// When the event loop should next wake. `None` while no commit or recovery waits for this node.
    pub due: Signal<Option<Instant>>,
    /// Until when other nodes' watchdogs have excused them.
    pub excused_until: RefCell<BTreeMap<Address, Instant>>,
}

impl WatchdogState {
    pub fn expect_progress_by(&self, due: Option<Instant>) {
        if self.due.get() != due {
            self.due.set(due);
        }
    }

    pub fn is_excused(&self, node: &Address, now: Instant) -> bool {
        self.excused_until.borrow().get(node).is_some_and(|&until| now < until)
    }

    pub async fn wait_while_excused(&self, runtime: &Runtime, node: &Address) {
        while self.is_excused(node, runtime.now()) {
            probe("health: waited for a node whose event loop was busy");
            let until = self.excused_until.borrow()[node];
            runtime.sleep(until - runtime.now()).await;
        }
    }
}
