//! Carries the news that futures are ready from the library's network thread to the one that awaits them.
//!
//! A callback only adds a number to one list. Waking the waiting task from there would move several of its
//! cache lines to the other core and back.

use std::{
    ffi::c_void,
    future::poll_fn,
    task::{Poll, Waker},
};

use parking_lot::Mutex;

/// Both threads read tickets, so they should share no cache line with anything that is written.
const TICKETS_MADE_TOGETHER: usize = 256;

#[derive(Default)]
pub struct Completions {
    ready: Ready,
    waiting: Mutex<Waiting>,
}

/// The tickets whose callbacks have run, and the task that takes them. It has cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
struct Ready(Mutex<(Vec<&'static Ticket>, Option<Waker>)>);

#[derive(Default)]
struct Waiting {
    /// By ticket.
    wakers: Vec<Option<Waker>>,
    unused: Vec<&'static Ticket>,
}

/// A callback's parameter. It is used again once that has run, and never freed, so there are as many as
/// have ever been awaited at once.
pub struct Ticket {
    completions: &'static Completions,
    number: usize,
}

impl Completions {
    /// Call it inside a tokio runtime. It is never freed, since a callback may come at any time.
    pub fn start() -> &'static Self {
        let this: &Self = Box::leak(Box::default());
        let mut tickets = Vec::new();
        tokio::spawn(poll_fn(move |cx| {
            let mut ready = this.ready.0.lock();
            std::mem::swap(&mut ready.0, &mut tickets);
            ready.1 = Some(cx.waker().clone());
            drop(ready);
            let Waiting { wakers, unused } = &mut *this.waiting.lock();
            tickets.iter().filter_map(|it| wakers[it.number].take()).for_each(Waker::wake);
            unused.append(&mut tickets);
            Poll::<()>::Pending
        }));
        this
    }

    /// A ticket whose callback will wake `waker`.
    pub fn ticket(&'static self, waker: Waker) -> *mut c_void {
        let Waiting { wakers, unused } = &mut *self.waiting.lock();
        if unused.is_empty() {
            let numbers = (wakers.len()..).take(TICKETS_MADE_TOGETHER);
            let tickets = numbers.map(|number| Ticket { completions: self, number });
            unused.extend(&*Vec::from_iter(tickets).leak());
            wakers.resize(wakers.len() + TICKETS_MADE_TOGETHER, None);
        }
        let ticket = unused.pop().expect("some were just made");
        wakers[ticket.number] = Some(waker);
        std::ptr::from_ref(ticket).cast_mut().cast()
    }
}

/// # Safety
///
/// `ticket` must be from [`Completions::ticket`], and be passed once.
pub unsafe extern "C" fn on_ready(_future: *mut c_void, ticket: *mut c_void) {
    let ticket = unsafe { &*ticket.cast::<Ticket>() };
    let mut ready = ticket.completions.ready.0.lock();
    ready.0.push(ticket);
    let taker = ready.1.take();
    drop(ready);
    taker.into_iter().for_each(Waker::wake);
}
