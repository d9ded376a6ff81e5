//! Logs each time that the event loop is kept from its sockets and timers.
//!
//! It counts the thread's processor time and not the clock's, so it tells of the node's own work,
//! however busy the machine is with others'.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

const TICK: Duration = Duration::from_millis(2);

/// A task for the node's event loop. It never ends.
pub async fn log_longer_than(threshold: Duration) {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    loop {
        let before = cpu_time();
        tokio::time::sleep(TICK).await;
        let stall = cpu_time().saturating_sub(before + TICK);
        if stall > threshold {
            tracing::warn!(stall_ms = stall.as_millis(), "the event loop was held up");
        }
    }
}
