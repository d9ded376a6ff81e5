//! Runs the tasks of every process on one thread. Time stands still while any task can run, and
//! then jumps to the next alarm.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    rc::Rc,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Wake, Waker},
    time::Duration,
};

use futures::future::{BoxFuture, LocalBoxFuture};
use parking_lot::Mutex;
use slab::Slab;

use super::{Process, Scheduling, SimRng, Timeline, cost::Transfer};

thread_local! {
    static CURRENT: RefCell<Option<Process>> = const { RefCell::new(None) };
}

/// The process whose task is running, for probes and traces, which are not handed one.
pub fn current_process() -> Option<Process> {
    CURRENT.with_borrow(Clone::clone)
}

/// Charges the running process, and returns when it will be done, unless its work is free.
pub(super) fn charge(transfer: Transfer) -> Option<Duration> {
    CURRENT.with_borrow(|process| process.as_ref()?.charge(transfer))
}

/// Clones are the same executor.
#[derive(Clone)]
pub struct Executor(Rc<Shared>);

struct Shared {
    timeline: Timeline,
    rng: SimRng,
    inbox: Arc<Inbox>,
    tasks: RefCell<Slab<Task>>,
    polls: Cell<u64>,
}

struct Task {
    process: Process,
    ticket: Arc<Ticket>,
    /// The task's future, which is taken out while it is polled.
    body: Option<(LocalBoxFuture<'static, ()>, Waker)>,
}

/// The part of the executor that wakers and `Runtime::spawn` reach, which must be `Sync`.
#[derive(Default)]
pub(super) struct Inbox(Mutex<VecDeque<Work>>);

enum Work {
    Start(Process, BoxFuture<'static, ()>),
    Poll(Arc<Ticket>),
}

impl Inbox {
    pub fn spawn(&self, process: Process, task: BoxFuture<'static, ()>) {
        self.0.lock().push_back(Work::Start(process, task));
    }
}

struct Ticket {
    slot: usize,
    /// Stays set once the task has ended, so that a late wake does nothing.
    queued: AtomicBool,
    inbox: Arc<Inbox>,
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.load(Relaxed) {
            self.queued.store(true, Relaxed);
            self.inbox.0.lock().push_back(Work::Poll(self.clone()));
        }
    }
}

impl Executor {
    pub fn new(rng: SimRng) -> Self {
        let (timeline, inbox, tasks, polls) = Default::default();
        Self(Rc::new(Shared { timeline, rng, inbox, tasks, polls }))
    }

    pub fn timeline(&self) -> &Timeline {
        &self.0.timeline
    }

    pub fn polls(&self) -> u64 {
        self.0.polls.get()
    }

    pub fn start_process(&self, name: impl Into<String>, scheduling: Scheduling) -> Process {
        let Shared { timeline, inbox, rng, .. } = &*self.0;
        Process::new(name.into(), timeline.clone(), inbox.clone(), rng.fork(), scheduling)
    }

    pub fn spawn(&self, process: &Process, task: impl Future<Output = ()> + 'static) {
        self.insert(process.clone(), Box::pin(task));
    }

    fn insert(&self, process: Process, future: LocalBoxFuture<'static, ()>) {
        if process.is_dead() {
            return;
        }
        let mut tasks = self.0.tasks.borrow_mut();
        let (slot, inbox) = (tasks.vacant_key(), self.0.inbox.clone());
        let ticket = Arc::new(Ticket { slot, queued: AtomicBool::new(false), inbox });
        ticket.wake_by_ref();
        let body = Some((future, Waker::from(ticket.clone())));
        tasks.insert(Task { process, ticket, body });
    }

    /// Drops all its tasks. Their destructors run, but can no longer reach the network or a disk.
    pub fn kill(&self, process: &Process) {
        process.mark_dead();
        let mut bodies = Vec::new();
        self.0.tasks.borrow_mut().retain(|_, task| {
            let doomed = task.process.is(process);
            if doomed {
                task.ticket.queued.store(true, Relaxed);
                bodies.push(task.body.take());
            }
            !doomed
        });
    }

    /// Does the next thing. False if nothing will ever happen again.
    pub fn step(&self) -> bool {
        let work = self.0.inbox.0.lock().pop_front();
        match work {
            Some(Work::Start(process, future)) => self.insert(process, future),
            Some(Work::Poll(ticket)) => self.poll(&ticket),
            None => return self.0.timeline.advance(),
        }
        true
    }

    fn poll(&self, ticket: &Arc<Ticket>) {
        let Some((mut future, waker)) = self.check_out(ticket) else { return };
        self.0.polls.set(self.0.polls.get() + 1);
        self.0.timeline.witness(ticket.slot as u64);
        let ended = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
        let mut tasks = self.0.tasks.borrow_mut();
        match tasks.get_mut(ticket.slot).filter(|task| Arc::ptr_eq(&task.ticket, ticket)) {
            Some(_) if ended => tasks.remove(ticket.slot).ticket.queued.store(true, Relaxed),
            Some(task) => task.body = Some((future, waker)),
            None => {}
        }
    }

    fn check_out(&self, ticket: &Arc<Ticket>) -> Option<(LocalBoxFuture<'static, ()>, Waker)> {
        let mut tasks = self.0.tasks.borrow_mut();
        let task = tasks.get_mut(ticket.slot).filter(|task| Arc::ptr_eq(&task.ticket, ticket))?;
        ticket.queued.store(false, Relaxed);
        let body = task.body.take_if(|(_, waker)| task.process.admit(waker))?;
        CURRENT.set(Some(task.process.clone()));
        Some(body)
    }

    /// Drops everything, which breaks the cycles that would keep a finished run in memory.
    pub fn shut_down(&self) {
        let tasks = self.0.tasks.take();
        for (_, task) in &tasks {
            task.process.mark_dead();
            task.ticket.queued.store(true, Relaxed);
        }
        drop(tasks);
        let work = std::mem::take(&mut *self.0.inbox.0.lock());
        drop(work);
        self.0.timeline.clear();
        CURRENT.set(None);
    }
}
