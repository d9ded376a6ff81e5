//! A timer finer than tokio's, whose whole milliseconds would be counted as the store's latency.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::{Interest, unix::AsyncFd};

pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    #[allow(unsafe_code, reason = "tokio has no safe way to watch a file descriptor")]
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// One sleep at a time, and not of zero length, which would disarm the timer.
    pub async fn sleep(&self, duration: Duration) {
        let it_value = duration.try_into().expect("sleeps are short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        // Setting the timer forgets its last expiry, so it never needs to be read.
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the timer is valid");
        self.0.readable().await.expect("the event loop is running").clear_ready();
    }
}
