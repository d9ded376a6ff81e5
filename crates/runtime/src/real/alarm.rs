//! Sleeps that end on time. Tokio's end on whole milliseconds.

use std::{io, os::fd::OwnedFd, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

/// The kernel's timers that are not in use. There are as many as ever ran at once.
#[derive(Clone, Default)]
pub struct Alarms(Arc<Mutex<Vec<AsyncFd<OwnedFd>>>>);

impl Alarms {
    /// A sleep on a kernel timer. Call it inside the tokio runtime.
    pub fn sleep(&self, duration: Duration) -> io::Result<BoxFuture<'static, ()>> {
        let spare = self.0.lock().pop();
        let timer = spare.map_or_else(new_timer, Ok)?;
        // A time of zero would disarm the timer.
        let it_value =
            duration.max(Duration::from_nanos(1)).try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        // Setting the timer forgets its last expiry, so it never needs to be read.
        timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
        let alarms = self.clone();
        // An abandoned sleep closes its timer, which would otherwise end the next one early.
        Ok(Box::pin(async move {
            if timer.readable().await.map(|mut rung| rung.clear_ready()).is_ok() {
                alarms.0.lock().push(timer);
            }
        }))
    }
}

#[allow(unsafe_code, reason = "tokio has no safe way to watch a file descriptor")]
fn new_timer() -> io::Result<AsyncFd<OwnedFd>> {
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
    Ok(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?)
}
