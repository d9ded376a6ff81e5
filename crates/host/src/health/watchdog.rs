//! Telling a busy node from a frozen one.
//!
//! A scheduler may keep a thread waiting for long after it has used up its turn, while it runs one that
//! mostly sleeps at once. So the *watchdog* runs on a thread of its own. While the event loop is overdue, it
//! sends [`StillAlive`] to those who would otherwise time the node out. A frozen process sends nothing.
//!
//! The watchdog cannot tell a loop that waits for a core from one that has hung. So it excuses each stall only
//! briefly, and all stalls together only for a small share of the time.

use std::{rc::Rc, sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{Address, View, messages::control::StillAlive};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Instant, Signal};

use crate::Host;

/// A notice holds for one failure timeout, and this many are sent in that time.
const NOTICES_PER_TIMEOUT: u32 = 5;
/// So a loop that has hung is given up within five failure timeouts.
const NOTICES_PER_STALL_MAX: u32 = 3 * NOTICES_PER_TIMEOUT;
/// Beyond this many failure timeouts, the node is excused for only one part in [`EXCUSED_PART`] of the time.
const EXCUSED_BURST_TIMEOUTS: u32 = 8;
const EXCUSED_PART: u32 = 10;

pub fn on_still_alive(host: &Host, StillAlive { node }: StillAlive) {
    let (mut excused_until, now) = (host.watchdog.excused_until.borrow_mut(), host.runtime.now());
    excused_until.retain(|_, until| now < *until);
    excused_until.insert(node, now + host.settings.failure_timeout);
}

/// Keeps the watchdog running, until dropped.
pub async fn run(host: Rc<Host>) {
    let Some(side_thread) = host.runtime.side_thread() else {
        return tracing::warn!("cannot start a thread, so this node may seem dead when it is busy");
    };
    let watcher = Watcher {
        rpc: host.rpc.separate_on(side_thread.clone()),
        own: host.address().clone(),
        view: host.view.clone(),
        due: host.watchdog.due.clone(),
        interval: host.settings.failure_timeout / NOTICES_PER_TIMEOUT,
    };
    let (task, running) = watcher.watch().remote_handle();
    side_thread.spawn(task);
    running.await;
}

struct Watcher {
    rpc: Rpc,
    own: Address,
    view: Signal<Option<Arc<View>>>,
    due: Signal<Option<Instant>>,
    interval: Duration,
}

impl Watcher {
    async fn watch(self) {
        let (runtime, timeout) = (self.rpc.runtime(), self.interval * NOTICES_PER_TIMEOUT);
        // A token bucket of excused time, kept as the instant at which it is full again.
        let (mut refilled, mut excused_until) = (Instant::default(), Instant::default());
        loop {
            let due = self.due.wait_for(|due| *due).await;
            let check = due + self.interval;
            runtime.sleep(check - runtime.now()).await;
            if runtime.now() - check > self.interval {
                // The whole process has stalled, so the event loop is about to wake as well.
                runtime.sleep(self.interval).await;
            }
            let spent = (refilled - runtime.now()) / EXCUSED_PART;
            let has_tokens = spent < timeout * EXCUSED_BURST_TIMEOUTS;
            let is_needed = |_: &u32| has_tokens && self.due.get() == Some(due);
            for _ in (0..NOTICES_PER_STALL_MAX).take_while(is_needed) {
                self.send_notice();
                let now = runtime.now();
                let added = (now + timeout) - excused_until.max(now);
                (refilled, excused_until) =
                    (refilled.max(now) + added * EXCUSED_PART, now + timeout);
                runtime.sleep(self.interval).await;
            }
            self.due.wait_until(|next| *next != Some(due)).await;
        }
    }

    /// The controller times out the other nodes, and they time out the controller.
    fn send_notice(&self) {
        let Some(view) = self.view.get() else { return };
        let send = |to: &Address| drop(self.rpc.call(to, &StillAlive { node: self.own.clone() }));
        if view.controller.as_ref() == Some(&self.own) {
            let nodes = view.cluster_state.processes().map(|process| &process.address);
            nodes.filter(|node| **node != self.own).for_each(send);
        } else {
            view.controller.iter().for_each(send);
        }
    }
}
