//! The one batching rule: a round begins at once, unless the last began less than an interval ago.
//!
//! A round of read versions or of commits costs the same messages however many it serves, so under
//! load rounds must be spaced out. A round never waits for the one before it to end. An interval
//! may follow the load, but never the time that rounds take, which it would only lengthen.

use std::time::Duration;

use crate::{Instant, Runtime, race};

/// An urgent round is early by at most this, which is all of a small cluster's intervals. In a large
/// one nearly every round has somebody in a hurry, and rounds cost too much to follow them.
const HASTE_MAX: Duration = Duration::from_micros(1250);

pub struct Pacer {
    runtime: Runtime,
    interval: Duration,
    stretched: Duration,
    due: Instant,
    /// Not even an urgent round begins before this.
    firm: Instant,
}

impl Pacer {
    pub fn new(runtime: &Runtime, interval: Duration) -> Self {
        let (stretched, due, firm) = Default::default();
        Self { runtime: runtime.clone(), interval, stretched, due, firm }
    }

    /// It counts from the next round on.
    pub fn set_interval(&mut self, interval: Duration) {
        self.interval = interval;
    }

    /// Sets a longer interval for rounds that are not urgent.
    pub fn stretch_to(&mut self, interval: Duration) {
        self.stretched = interval;
    }

    /// When the next round may begin.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Waits until the next round may begin.
    pub async fn wait(&mut self) {
        self.wait_unless(std::future::pending()).await;
    }

    /// Like [`Self::wait`], but ends early once `urgent` does: when the round is full, for example.
    pub async fn wait_unless(&mut self, urgent: impl Future<Output = ()>) {
        let firm = self.firm - self.runtime.now();
        if !firm.is_zero() {
            self.runtime.sleep_exactly(firm).await;
        }
        let left = self.due - self.runtime.now();
        if !left.is_zero() {
            race(urgent, async { self.runtime.sleep_exactly(left).await }).await;
        }
        let now = self.runtime.now();
        self.due = now + self.interval.max(self.stretched);
        self.firm = now + self.interval.saturating_sub(HASTE_MAX);
    }
}
