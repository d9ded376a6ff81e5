use std::{
    collections::BTreeMap,
    sync::Arc,
    task::{Poll, Waker},
};

use futures::future::poll_fn;

use crate::sync::Mutex;

/// A shared value that tasks can wait on. Clones share the value. Waiters wake in the order in
/// which they came, which keeps simulated runs repeatable.
///
/// The closures run under a lock, so they must not use the same signal.
pub struct Signal<T>(Arc<Mutex<State<T>>>);

struct State<T> {
    value: T,
    waiters: BTreeMap<u64, Waker>,
    tickets: u64,
}

impl<T> Signal<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new(State { value, waiters: BTreeMap::new(), tickets: 0 })))
    }

    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.read(T::clone)
    }

    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.0.lock().value)
    }

    pub fn set(&self, value: T) {
        self.update(|old| std::mem::replace(old, value));
    }

    /// Changes the value, and has every waiter look again.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let mut state = self.0.lock();
        let result = change(&mut state.value);
        let waiters = std::mem::take(&mut state.waiters);
        drop(state);
        waiters.into_values().for_each(Waker::wake);
        result
    }

    /// Waits until `look` finds something in the value.
    pub async fn wait_for<R>(&self, mut look: impl FnMut(&T) -> Option<R>) -> R {
        let mut waiter = Waiter { signal: self, ticket: None };
        poll_fn(move |cx| {
            let waiter = &mut waiter;
            let mut state = waiter.signal.0.lock();
            if let Some(found) = look(&state.value) {
                return Poll::Ready(found);
            }
            state.tickets += 1;
            let ticket = *waiter.ticket.get_or_insert(state.tickets);
            state
                .waiters
                .entry(ticket)
                .or_insert_with(|| cx.waker().clone())
                .clone_from(cx.waker());
            Poll::Pending
        })
        .await
    }

    pub async fn wait_until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.wait_for(|value| holds(value).then_some(())).await;
    }
}

/// Takes an abandoned wait off the list, which would otherwise grow while the value does not
/// change.
struct Waiter<'a, T> {
    signal: &'a Signal<T>,
    ticket: Option<u64>,
}

impl<T> Drop for Waiter<'_, T> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            let waker = self.signal.0.lock().waiters.remove(&ticket);
            drop(waker);
        }
    }
}

impl<T> Clone for Signal<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Default> Default for Signal<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}
