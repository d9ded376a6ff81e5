//! The runtime's `sync` module, on loom.

use std::{cell::Cell, task::Waker};

pub mod atomic {
    use std::sync::atomic::Ordering;

    pub use loom::sync::atomic::AtomicUsize;

    pub struct AtomicBool(loom::sync::atomic::AtomicBool);

    impl From<bool> for AtomicBool {
        fn from(value: bool) -> Self {
            Self(value.into())
        }
    }

    impl AtomicBool {
        pub fn load(&self, order: Ordering) -> bool {
            self.0.load(order)
        }

        pub fn swap(&self, value: bool, order: Ordering) -> bool {
            self.0.swap(value, order)
        }

        /// Loom lets a swap overwrite a plain store that it has not read, which the memory model forbids.
        pub fn store(&self, value: bool, order: Ordering) {
            self.0.swap(value, order);
        }
    }
}

#[derive(Default)]
pub struct Mutex<T>(loom::sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(loom::sync::Mutex::new(value))
    }

    pub fn lock(&self) -> loom::sync::MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }
}

pub struct AtomicWaker(Mutex<Option<Waker>>);

impl AtomicWaker {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    pub fn register(&self, waker: &Waker) {
        *self.0.lock() = Some(waker.clone());
    }

    pub fn take(&self) -> Option<Waker> {
        self.0.lock().take()
    }

    pub fn wake(&self) {
        self.take().into_iter().for_each(Waker::wake);
    }
}

loom::thread_local! {
    static IS_SOCKET_THREAD: Cell<bool> = Cell::new(false);
}

pub fn is_socket_thread() -> bool {
    IS_SOCKET_THREAD.with(Cell::get)
}

pub fn mark_socket_thread() {
    IS_SOCKET_THREAD.with(|it| it.set(true));
}
