//! The one batching rule: a round begins at once, unless the last began less than an interval ago.
//!
//! A round of read versions or of commits costs the same messages however many it serves, so under
//! load rounds must be spaced out. The interval is fixed, and a round never waits for the one
//! before it to end. Intervals that grew when rounds were slow made them slower still.

use std::time::Duration;

use crate::{Instant, Runtime, race};

pub struct Pacer {
    runtime: Runtime,
    interval: Duration,
    due: Instant,
}

impl Pacer {
    pub fn new(runtime: &Runtime, interval: Duration) -> Self {
        Self { runtime: runtime.clone(), interval, due: Instant::default() }
    }

    /// Waits until the next round may begin.
    pub async fn wait(&mut self) {
        self.wait_unless(std::future::pending()).await;
    }

    /// Like [`Self::wait`], but ends early once `urgent` does: when the round is full, for example.
    pub async fn wait_unless(&mut self, urgent: impl Future<Output = ()>) {
        let left = self.due - self.runtime.now();
        if !left.is_zero() {
            race(urgent, async { self.runtime.sleep_exactly(left).await }).await;
        }
        self.due = self.runtime.now() + self.interval;
    }
}
