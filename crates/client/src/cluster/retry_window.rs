//! Bounds how many of a client's retries run without a turn.
//!
//! The resolvers' lines are bounded, and so is the wait in them. If the rest of a backlog all tried again, their reads
//! would make every attempt slow. A slow attempt nearly always conflicts, so the backlog would never end. So they wait
//! here, in order, where they cost nothing and have no read version to grow old.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{StreamExt, channel::oneshot, stream::FuturesUnordered};
use ledgerline_runtime::{Runtime, Signal};
use parking_lot::Mutex;

const RUNNING_MAX: usize = 16;
/// An attempt that takes longer counts no more, so a program that leaves some open holds up no others for long.
const COUNTS_FOR: Duration = Duration::from_millis(250);

/// Dropping it makes room for the next.
#[derive(Clone)]
pub(crate) struct Permit(Arc<Mutex<Option<oneshot::Sender<()>>>>);

impl Permit {
    pub fn give_back(&self) {
        self.0.lock().take();
    }
}

#[derive(Default)]
pub(super) struct RetryWindow {
    /// At most one for each open transaction, and those given up since the line last moved past them.
    waiting: Signal<VecDeque<oneshot::Sender<Permit>>>,
}

impl RetryWindow {
    pub async fn enter(&self) -> Option<Permit> {
        let (waiter, permit) = oneshot::channel();
        self.waiting.update(|it| it.push_back(waiter));
        permit.await.ok()
    }

    pub async fn serve(&self, runtime: &Runtime) {
        let mut running = FuturesUnordered::new();
        loop {
            if running.len() == RUNNING_MAX {
                running.next().await;
            }
            self.waiting.wait_until(|it| !it.is_empty()).await;
            let (permit, dropped) = oneshot::channel();
            let permit = Permit(Arc::new(Mutex::new(Some(permit))));
            if self.waiting.update(VecDeque::pop_front).is_some_and(|it| it.send(permit).is_ok()) {
                running.push(runtime.timeout(COUNTS_FOR, dropped));
            }
        }
    }
}
