//! The gets and scans that are ready to be sent, and those that wait for a read version.
//!
//! Any thread adds to the queue, and one task empties it. So what it takes to route a read, and to
//! wait for its reply, stays in the cache of one core.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::future::poll_fn;
use ledgerline_protocol::{
    ConflictRange, ConflictRangesBuilder, Version,
    early_reads::{Probes, Proof},
    messages::storage::{Get, Scan},
};
use parking_lot::Mutex;

use super::{
    hot_values::{HotProbes, HotValues},
    reply::Sender,
    request::{Request, Versioned},
};
use crate::{Error, Result, error::Rejection, handover::Awaited};

const PROBE_BYTES_USUAL: usize = 96;

pub(super) struct Read<R: Request> {
    pub request: R,
    pub reply: Sender<R::Output>,
    /// Set while the request is at a base, and not at its transaction's read version.
    pub early: Option<Early>,
    /// It was made before its transaction had a read version.
    pub is_first: bool,
}

impl<R: Request> Read<R> {
    pub fn new(request: R, reply: Sender<R::Output>) -> Self {
        Self { request, reply, early: None, is_first: false }
    }
}

impl<R: Versioned> Read<R> {
    fn release_at(&mut self, version: Version) {
        *self.request.version_mut() = version;
        self.is_first = true;
    }
}

#[derive(Default)]
pub(super) struct Reads {
    pub gets: Vec<Read<Get>>,
    pub scans: Vec<Read<Scan>>,
}

impl Reads {
    pub fn fail(self, error: &Error) {
        self.gets.into_iter().for_each(|read| read.reply.send(Err(error.clone())));
        self.scans.into_iter().for_each(|read| read.reply.send(Err(error.clone())));
    }
}

/// A round's probes in the making.
pub(super) struct Probing {
    base: Version,
    ranges: ConflictRangesBuilder,
    count: usize,
}

impl Probing {
    /// With the `hot` keys in its first places, and room for about `count` reads.
    pub fn new(base: Version, hot: &HotProbes, count: usize) -> Self {
        let bytes = (hot.keys().len() + count) * PROBE_BYTES_USUAL;
        let mut ranges = ConflictRangesBuilder::with_capacity(bytes);
        hot.keys().for_each(|key| ranges.push(ConflictRange::Key(key)));
        Self { base, ranges, count: hot.keys().len() }
    }

    pub fn finish(self) -> Probes {
        Probes { base: self.base, ranges: self.ranges.finish() }
    }

    fn take<R: Versioned>(
        &mut self,
        held: &mut Vec<Read<R>>,
        answer: &Arc<Answer>,
        queued: &mut Vec<Read<R>>,
        is_spared: impl Fn(&R) -> bool,
    ) {
        queued.extend(held.extract_if(.., |read| {
            let mut buffer = Vec::new();
            let Some(range) = read.request.probe(&mut buffer) else { return false };
            let bytes = self.ranges.len() + range.packed_bytes();
            if self.count == Probes::RANGES_MAX
                || bytes > Probes::BYTES_MAX
                || is_spared(&read.request)
            {
                return false;
            }
            self.ranges.push(range);
            read.release_at(self.base);
            read.early = Some(Early { answer: answer.clone(), base: self.base, place: self.count });
            self.count += 1;
            true
        }));
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    pub hot_values: HotValues,
    queued: Mutex<(Reads, Option<Waker>)>,
    in_flight: AtomicUsize,
    /// How long read versions take, in microseconds. It falls at once and rises slowly, so few come sooner.
    version_micros: AtomicU64,
}

/// Counts a read as in flight until it is dropped.
pub(super) struct ReadInFlight<'a>(&'a AtomicUsize);

impl ReadQueue {
    pub fn add(&self, add: impl FnOnce(&mut Reads)) {
        let mut queued = self.queued.lock();
        add(&mut queued.0);
        let sender = queued.1.take();
        drop(queued);
        sender.into_iter().for_each(Waker::wake);
    }

    /// For reads that were made before their version was known. Even with none, it wakes the task
    /// that sends reads, whose early ones may be waiting for that version.
    pub fn add_at(&self, version: Version, mut reads: Reads) {
        reads.gets.iter_mut().for_each(|read| read.release_at(version));
        reads.scans.iter_mut().for_each(|read| read.release_at(version));
        self.add(|queued| {
            queued.gets.append(&mut reads.gets);
            queued.scans.append(&mut reads.scans);
        });
    }

    /// Swaps the queued reads for `empty`, and has the next one wake this task.
    pub fn take(&self, empty: &mut Reads, cx: &Context<'_>) {
        let (reads, sender) = &mut *self.queued.lock();
        std::mem::swap(reads, empty);
        sender.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
    }

    pub fn on_version_after(&self, latency: Duration) {
        let (new, old) = (latency.as_micros() as u64, self.version_micros.load(Relaxed));
        self.version_micros.store(new.min(old + new.saturating_sub(old) / 16), Relaxed);
    }

    pub fn version_latency(&self) -> Duration {
        Duration::from_micros(self.version_micros.load(Relaxed))
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.load(Relaxed)
    }

    pub fn begin_read(&self) -> ReadInFlight<'_> {
        self.in_flight.fetch_add(1, Relaxed);
        ReadInFlight(&self.in_flight)
    }
}

impl Drop for ReadInFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

pub(super) type Outcome = Result<Version, Rejection>;

/// The read version that a group of transactions will get.
#[derive(Default)]
pub(crate) struct Answer {
    /// Set under the lock of `waiters`, and read without.
    outcome: OnceLock<Outcome>,
    /// For the probes of the group's round. It is set before the outcome.
    proof: OnceLock<Proof>,
    waiters: Mutex<Waiters>,
}

/// What an early read needs before its rows may be used.
pub(super) struct Early {
    pub answer: Arc<Answer>,
    pub base: Version,
    /// Among its round's probes.
    pub place: usize,
}

impl Early {
    /// Whether the read version has come, and the rows at the base are the rows at that version.
    pub fn is_proven(&self) -> bool {
        let (Some(Ok(version)), Some(proof)) = (self.answer.peek(), self.answer.proof.get()) else {
            return false;
        };
        proof.holds(self.place, self.base, *version)
    }
}

#[derive(Default)]
struct Waiters {
    tasks: Vec<Waker>,
    /// They go to the read queue without waking their readers.
    reads: Reads,
}

impl Awaited for Answer {
    fn is_answered(&self) -> bool {
        matches!(self.peek(), Some(Ok(_)))
    }
}

impl Answer {
    pub(super) fn peek(&self) -> Option<&Outcome> {
        self.outcome.get()
    }

    pub(super) async fn wait(&self) -> &Outcome {
        let mut place = None;
        poll_fn(|cx| {
            if let Some(outcome) = self.peek() {
                return Poll::Ready(outcome);
            }
            let tasks = &mut self.waiters.lock().tasks;
            if let Some(outcome) = self.peek() {
                return Poll::Ready(outcome);
            }
            let place = *place.get_or_insert(tasks.len());
            match tasks.get_mut(place) {
                Some(task) => task.clone_from(cx.waker()),
                None => tasks.push(cx.waker().clone()),
            }
            Poll::Pending
        })
        .await
    }

    /// Has `add` put reads among those that will get this version in place of the one that it is
    /// given. If that is too late, `add` comes back with the outcome.
    pub(super) fn hold_reads<F: FnOnce(&mut Reads, Version)>(
        &self,
        add: F,
    ) -> Result<(), (Outcome, F)> {
        let mut waiters = self.waiters.lock();
        if let Some(outcome) = self.peek() {
            return Err((outcome.clone(), add));
        }
        add(&mut waiters.reads, Version::default());
        Ok(())
    }

    pub(super) fn reads_held(&self, hot: &HotProbes) -> usize {
        let Reads { gets, scans } = &self.waiters.lock().reads;
        gets.iter().filter(|it| !hot.spares(&it.request)).count() + scans.len()
    }

    /// Queues the held reads that `probes` has room for, as early reads.
    pub(super) fn read_early(
        self: &Arc<Self>,
        probes: &mut Probing,
        hot: &HotProbes,
        queue: &ReadQueue,
    ) {
        let held = &mut self.waiters.lock().reads;
        queue.add(|queued| {
            probes.take(&mut held.gets, self, &mut queued.gets, |get| hot.spares(get));
            probes.take(&mut held.scans, self, &mut queued.scans, |_| false);
        });
    }

    /// The first outcome stands. Returns the reads that were held.
    pub(super) fn set(&self, outcome: Outcome, proof: Proof) -> Reads {
        let mut waiters = self.waiters.lock();
        _ = self.proof.set(proof);
        _ = self.outcome.set(outcome);
        let Waiters { tasks, reads } = std::mem::take(&mut *waiters);
        drop(waiters);
        tasks.into_iter().for_each(Waker::wake);
        reads
    }
}
