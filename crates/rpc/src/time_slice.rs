//! Sharing a node's thread among clients.
//!
//! The event loop gives every ready connection a turn, so a client with a thousand busy connections
//! would get a thousand turns to another's one. Instead all of a client's connections share one time
//! slice. When it is used up they wait in line, while the node's other tasks run. Nothing waits for
//! a clock, so a client that is alone still gets the whole thread.

use std::{pin::pin, task::Poll, time::Duration};

use futures::future::poll_immediate;
use ledgerline_runtime::{Runtime, yield_now};
use tokio::sync::Mutex;

/// Another client's request may wait this long at each of its hops.
const LENGTH: Duration = Duration::from_micros(250);

/// How much of it has been used. The lock is fair, and so is the line.
#[derive(Default)]
pub(crate) struct TimeSlice(Mutex<Duration>);

impl TimeSlice {
    /// Runs all the work of one connection: reading, decrypting, answering and writing.
    pub async fn run<T>(&self, runtime: &Runtime, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let mut used = match self.0.try_lock() {
                Ok(used) => used,
                Err(_) => self.0.lock().await,
            };
            // Before the poll, so that no wake-up of `work` can be lost in the pause.
            if *used >= LENGTH {
                yield_now().await;
                *used = Duration::ZERO;
            }
            let began = runtime.now();
            if let Some(output) = poll_immediate(&mut work).await {
                return output;
            }
            *used += runtime.now() - began;
            drop(used);
            until_woken().await;
        }
    }
}

async fn until_woken() {
    let mut has_waited = false;
    std::future::poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await
}
