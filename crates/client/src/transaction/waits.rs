//! Explains a slow transaction, by what it waited for.
//!
//! Each transaction has a `tracing` span, and each wait a child of it, at the level `TRACE`. Without a subscriber for
//! those, an observer or a timesheet, nothing is timed.

use std::{sync::OnceLock, task::Context, time::Duration};

use futures::FutureExt;
use ledgerline_runtime::{Instant, Runtime};
use tracing::{Span, trace_span};

use super::timesheet::Timesheet;
use crate::{Pending, Version, cluster::ReadVersion};

/// One wait of a transaction. Those of concurrent reads overlap.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    /// `read_version`, `turn`, `get`, `get_key`, `get_range`, `survey`, `commit` or `backoff`. A `turn` is the wait for
    /// a read version that is also one in line at a hot range, or for a snapshot to open.
    pub step: &'static str,
    /// Counts from 0.
    pub attempt: u64,
    pub took: Duration,
}

type Observer = Box<dyn Fn(Wait) + Send + Sync>;

pub(super) struct Listeners {
    span: Span,
    observer: OnceLock<Observer>,
    pub timesheet: Timesheet,
}

impl Listeners {
    pub fn new() -> Self {
        Self {
            span: trace_span!("transaction"),
            observer: OnceLock::new(),
            timesheet: Timesheet::default(),
        }
    }

    pub fn observe(&self, observer: Observer) {
        self.observer.get_or_init(|| observer);
    }

    pub fn are_present(&self) -> bool {
        !self.span.is_disabled() || self.observer.get().is_some() || self.timesheet.is_kept()
    }
}

/// The attempt that waits.
#[derive(Clone, Copy)]
pub(super) struct Waiter<'a> {
    pub listeners: &'a Listeners,
    pub runtime: &'a Runtime,
    pub attempt: u64,
}

/// Times an operation from its first poll until it is dropped. Any wait for its read version is a step of its own.
pub(super) struct Stopwatch<'a> {
    step: Step<'a>,
    /// The read version if it has not come, and the step that follows.
    first: Option<(Pending<Version>, &'static str)>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(
        waiter: Waiter<'a>,
        version: Option<ReadVersion>,
        name: &'static str,
    ) -> Box<Self> {
        let awaited = version.filter(|version| version.peek().is_none());
        let first_name = match awaited {
            Some(ReadVersion::InTurn(_)) => "turn",
            Some(_) => "read_version",
            None => name,
        };
        let first = awaited.filter(|_| name != "read_version").map(|it| (it.get().boxed(), name));
        Box::new(Self { step: Step::begin(waiter, first_name), first })
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) {
        if let Some((_, next)) =
            self.first.take_if(|(version, _)| version.poll_unpin(cx).is_ready())
        {
            self.step = Step::begin(self.step.waiter, next);
        }
    }
}

struct Step<'a> {
    waiter: Waiter<'a>,
    name: &'static str,
    began: Instant,
    _span: Span,
}

impl<'a> Step<'a> {
    fn begin(waiter: Waiter<'a>, name: &'static str) -> Self {
        let (parent, attempt) = (&waiter.listeners.span, waiter.attempt);
        let _span = trace_span!(parent: parent, "wait", step = name, attempt);
        let began = waiter.runtime.now();
        waiter.listeners.timesheet.on_wait_begun(began);
        Self { waiter, name, began, _span }
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        let Waiter { listeners, runtime, attempt } = self.waiter;
        let now = runtime.now();
        listeners.timesheet.on_wait_ended(self.name, now);
        if let Some(observer) = listeners.observer.get() {
            observer(Wait { step: self.name, attempt, took: now - self.began });
        }
    }
}
