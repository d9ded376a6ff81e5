//! Telling a busy node from a frozen one.
//!
//! An event loop may have a long turn, or wait long for a core, while a thread that mostly sleeps runs at
//! once. So while the loop is overdue, such a thread sends *beats* to those who would otherwise time the
//! node out. A frozen process sends none.
//!
//! Its connections stand ready, since a node that is late has no time for a handshake. They carry only a ping
//! a second while the loop is punctual, so they cost the controller of a large cluster little.
//!
//! Beats do not say that the node gets anything done. Only heartbeats do, which come from the event loop.

use std::{rc::Rc, sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{Address, View, messages::control::Beat};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::{Instant, Signal};

use super::timing::{BEATS_PER_TIMEOUT, INTERVAL_IDLE};
use crate::Host;

/// Sends the node's beats, until dropped.
pub async fn run(host: Rc<Host>) {
    let Some(side_thread) = host.runtime.side_thread() else {
        return tracing::warn!("cannot start a thread, so this node may seem dead when it is busy");
    };
    let sender = Sender {
        rpc: host.rpc.separate_on(side_thread.clone()),
        own: host.address().clone(),
        view: host.view.clone(),
        due: host.vital_signs.due.clone(),
        interval: host.settings.failure_timeout / BEATS_PER_TIMEOUT,
    };
    let (task, running) = sender.run().remote_handle();
    side_thread.spawn(task);
    running.await;
}

/// Tells a node that `controller` has been elected.
pub fn announce(rpc: &Rpc, controller: &Address, to: &Address) {
    Peer::notify([&rpc.peer(to)], &Beat::Elected(controller.clone()));
}

struct Sender {
    rpc: Rpc,
    own: Address,
    view: Signal<Option<Arc<View>>>,
    due: Signal<Option<Instant>>,
    interval: Duration,
}

impl Sender {
    async fn run(self) {
        let (runtime, mut pinged) = (self.rpc.runtime(), None);
        loop {
            let due = self.due.wait_for(|due| *due).await;
            let (judges, now) = (self.judges(), runtime.now());
            if pinged.is_none_or(|at| now - at >= INTERVAL_IDLE) {
                judges.iter().for_each(|judge| drop(judge.ping()));
                pinged = Some(now);
            }
            let check = due.max(now) + self.interval;
            runtime.sleep(check - now).await;
            // After a stall of the whole process, the event loop is about to wake as well.
            if self.due.get() == Some(due) && runtime.now() - check < 2 * self.interval {
                Peer::notify(&judges, &Beat::Busy(self.own.clone()));
            }
        }
    }

    /// The controller times out the other nodes, and the coordinators time out the controller.
    fn judges(&self) -> Vec<Peer> {
        let Some(view) = self.view.get() else { return Vec::new() };
        let judges = match &view.controller {
            Some(it) if *it == self.own => {
                Vec::from_iter(view.cluster_state.coordinators.addresses())
            }
            other => Vec::from_iter(other),
        };
        judges.into_iter().map(|judge| self.rpc.peer(judge)).collect()
    }
}
