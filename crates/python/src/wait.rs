//! Blocking a Python thread on a future.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};

use pyo3::Python;

use crate::errors::{Failure, Result};

/// How soon Ctrl-C, or any signal's handler, interrupts a wait.
const SIGNALS_EVERY: Duration = Duration::from_millis(50);

/// A poll may run Python code that waits in turn, and uses up the thread's token. So each wait has a flag too.
struct Alarm {
    is_set: AtomicBool,
    thread: Thread,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.thread.unpark();
    }
}

/// Polls with the GIL, and waits without it. An exception from a signal's handler drops the future.
pub fn wait<T, E: Into<Failure>>(
    py: Python<'_>,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let alarm = Arc::new(Alarm { is_set: false.into(), thread: thread::current() });
    let (mut work, waker) = (pin!(work), Waker::from(alarm.clone()));
    loop {
        if let Poll::Ready(outcome) = work.as_mut().poll(&mut Context::from_waker(&waker)) {
            return outcome.map_err(Into::into);
        }
        py.check_signals()?;
        while !alarm.is_set.swap(false, Ordering::Acquire) {
            py.detach(|| thread::park_timeout(SIGNALS_EVERY));
            py.check_signals()?;
        }
    }
}
