//! Instants, timeouts and races.

use std::{
    ops::{Add, Sub},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, poll_fn},
};
use pin_project_lite::pin_project;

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
    /// Sleeps until the next multiple of `period`, so that an idle process wakes once for all its
    /// periodic chores.
    pub fn tick(&self, period: Duration) -> BoxFuture<'static, ()> {
        self.sleep(period - Duration::from_nanos_u128(self.now().0.as_nanos() % period.as_nanos()))
    }

    /// Gives up on `work` after `limit`. Work that is ready at once costs no timer.
    pub fn timeout<F: Future>(
        &self,
        limit: Duration,
        work: F,
    ) -> impl Future<Output = Result<F::Output, TimedOut>> {
        race(work.map(Ok), async move {
            self.sleep(limit).await;
            Err(TimedOut)
        })
    }

    /// Like [`Self::timeout`], for deciding that *another* process has failed. It waits in several
    /// steps, so a pause of this process, or a leap of its clock, uses up only one of them.
    pub async fn patiently<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        race(async { Ok(work.await) }, async {
            self.sleep_patiently(limit).await;
            Err(TimedOut)
        })
        .await
    }

    /// The wait of [`Self::patiently`]. If steps end late more than once, a few do not count: while
    /// this process is behind with its work, the answer may be lying unread, or the question unsent.
    pub async fn sleep_patiently(&self, duration: Duration) {
        const STEPS: u32 = 3;
        const LATE: Duration = Duration::from_millis(40);
        const LATE_STEPS_FORGIVEN: u32 = 6;
        let (mut steps, mut late_steps) = (0, 0u32);
        while steps < STEPS + late_steps.saturating_sub(1).min(LATE_STEPS_FORGIVEN) {
            let due = self.now() + duration / STEPS;
            self.sleep(duration / STEPS).await;
            steps += 1;
            late_steps += u32::from(self.now() - due > LATE);
        }
    }
}

/// The result of whichever ends first. If both are ready, `first` wins.
pub fn race<T, A: Future<Output = T>, B: Future<Output = T>>(first: A, second: B) -> Race<A, B> {
    Race { racers: Some(Racers { first, second }) }
}

pin_project! {
    /// Written by hand because an `async fn` keeps room for its arguments twice, and races nest.
    #[must_use]
    pub struct Race<A, B> {
        // The two futures. Dropped as soon as one ends.
        #[pin]
        racers: Option<Racers<A, B>>,
    }
}

pin_project! {
    struct Racers<A, B> {
        #[pin]
        first: A,
        #[pin]
        second: B,
    }
}

impl<T, A: Future<Output = T>, B: Future<Output = T>> Future for Race<A, B> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<T> {
        let mut slot = self.project().racers;
        let racers = slot.as_mut().as_pin_mut().expect("polled after its end").project();
        let output = match racers.first.poll(cx) {
            Poll::Ready(output) => output,
            Poll::Pending => ready!(racers.second.poll(cx)),
        };
        slot.set(None);
        Poll::Ready(output)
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
