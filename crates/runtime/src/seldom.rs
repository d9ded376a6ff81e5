//! Spares a future that seldom wakes from being polled whenever its neighbours do.
//!
//! A task polls every branch of a race, whichever woke it. A node wakes thousands of times a second
//! with cold caches, and going through its timers and signals each time cost more than its work.

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll, Wake, Waker},
};

use pin_project_lite::pin_project;

use crate::sync::{AtomicWaker, atomic::AtomicBool};

/// `future`, but polled only after it has itself been woken.
pub fn seldom<F: Future>(future: F) -> Seldom<F> {
    Seldom { future, flag: Arc::new(Flag { is_woken: true.into(), task: AtomicWaker::new() }) }
}

pin_project! {
    #[must_use]
    pub struct Seldom<F> {
        #[pin]
        future: F,
        flag: Arc<Flag>,
    }
}

struct Flag {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.is_woken.store(true, Ordering::Release);
        self.task.wake();
    }
}

impl<F: Future> Future for Seldom<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        this.flag.task.register(cx.waker());
        if !this.flag.is_woken.swap(false, Ordering::Acquire) {
            return Poll::Pending;
        }
        this.future.poll(&mut Context::from_waker(&Waker::from(this.flag.clone())))
    }
}

#[cfg(all(test, feature = "real"))]
mod tests {
    use std::{cell::Cell, pin::pin};

    use futures::future::poll_fn;

    use super::*;

    #[test]
    fn only_its_own_waker_gets_it_polled() {
        let (polls, waker) = (Cell::new(0), Cell::new(None));
        let mut future = pin!(seldom(poll_fn(|cx| {
            polls.update(|polls| polls + 1);
            waker.set(Some(cx.waker().clone()));
            Poll::<()>::Pending
        })));
        let mut poll = || _ = future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        (0..3).for_each(|_| poll());
        assert_eq!(polls.get(), 1);
        waker.take().unwrap().wake();
        (0..3).for_each(|_| poll());
        assert_eq!(polls.get(), 2);
    }
}
