use std::time::Duration;

use ledgerline_runtime::Runtime;

/// Delays that double up to a limit.
#[derive(Clone, Copy)]
pub(crate) struct Backoff {
    next: Duration,
    limit: Duration,
}

impl Backoff {
    pub const fn from_millis(first: u64, limit: u64) -> Self {
        Self { next: Duration::from_millis(first), limit: Duration::from_millis(limit) }
    }

    /// Drawn from the upper half, so that clients that failed together do not return together.
    pub fn draw(&mut self, runtime: &Runtime) -> Duration {
        let delay = self.next.mul_f64(0.5 + runtime.random_fraction() / 2.0);
        self.next = (self.next * 2).min(self.limit);
        delay
    }

    pub async fn wait(&mut self, runtime: &Runtime) {
        runtime.sleep(self.draw(runtime)).await;
    }
}
