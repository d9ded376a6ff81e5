use std::{
    ops::{Add, Sub},
    pin::pin,
    task::Poll,
    time::Duration,
};

use futures::future::{Either, poll_fn, select};

use crate::Runtime;

/// Time since some moment before the process started. It never goes back, but it may leap
/// forward, and it means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedOut;

impl Runtime {
    /// Gives up on `work` after `limit`. Work that is ready at once costs no timer.
    pub async fn timeout<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        race(async { Ok(work.await) }, async {
            self.sleep(limit).await;
            Err(TimedOut)
        })
        .await
    }

    /// Like [`Self::timeout`], for deciding that *another* process has failed. It waits in several
    /// steps, so a pause of this process, or a leap of its clock, uses up only one of them.
    pub async fn patiently<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        const STEPS: u32 = 3;
        race(async { Ok(work.await) }, async {
            for _ in 0..STEPS {
                self.sleep(limit / STEPS).await;
            }
            Err(TimedOut)
        })
        .await
    }
}

/// The result of whichever ends first. If both are ready, `first` wins.
pub async fn race<T>(first: impl Future<Output = T>, second: impl Future<Output = T>) -> T {
    match select(pin!(first), pin!(second)).await {
        Either::Left((output, _)) | Either::Right((output, _)) => output,
    }
}

/// Lets the other ready tasks run first.
pub async fn yield_now() {
    let mut yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
