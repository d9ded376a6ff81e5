//! The gets and scans that are ready to be sent.
//!
//! Any thread adds to the queue, and one task empties it. So what it takes to route a read, and to
//! wait for its reply, stays in the cache of one core.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Waker},
};

use futures::channel::oneshot;
use ledgerline_protocol::{
    ConflictRangesBuilder, Version,
    early_reads::Probes,
    messages::storage::{Get, Scan},
};
use parking_lot::Mutex;

use super::{
    request::{Request, Versioned},
    waiting::{Answer, Early},
};
use crate::{Error, Result};

pub(super) struct Read<R: Request> {
    pub request: R,
    pub reply: oneshot::Sender<Result<R::Output>>,
    /// Set while the request is at a base, and not at its transaction's read version.
    pub early: Option<Early>,
}

#[derive(Default)]
pub(super) struct Reads {
    pub gets: Vec<Read<Get>>,
    pub scans: Vec<Read<Scan>>,
}

impl Reads {
    pub fn len(&self) -> usize {
        self.gets.len() + self.scans.len()
    }

    /// Moves those that `probes` has room for to `queued`, as early reads for `answer` to prove.
    pub fn send_early(&mut self, answer: &Arc<Answer>, probes: &mut Probing, queued: &mut Self) {
        probes.take(&mut self.gets, answer, &mut queued.gets);
        probes.take(&mut self.scans, answer, &mut queued.scans);
    }

    pub fn fail(self, error: &Error) {
        self.gets.into_iter().for_each(|read| _ = read.reply.send(Err(error.clone())));
        self.scans.into_iter().for_each(|read| _ = read.reply.send(Err(error.clone())));
    }
}

/// A round's probes in the making.
pub(super) struct Probing {
    pub base: Version,
    pub ranges: ConflictRangesBuilder,
    pub count: usize,
}

impl Probing {
    fn take<R: Versioned>(
        &mut self,
        held: &mut Vec<Read<R>>,
        answer: &Arc<Answer>,
        queued: &mut Vec<Read<R>>,
    ) {
        queued.extend(held.extract_if(.., |read| {
            let Some(range) = read.request.probe() else { return false };
            let bytes = self.ranges.len() + range.packed_bytes();
            if self.count == Probes::RANGES_MAX || bytes > Probes::BYTES_MAX {
                return false;
            }
            self.ranges.push(range);
            *read.request.version_mut() = self.base;
            read.early = Some(Early { answer: answer.clone(), base: self.base, place: self.count });
            self.count += 1;
            true
        }));
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    queued: Mutex<(Reads, Option<Waker>)>,
    in_flight: AtomicUsize,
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
        reads.gets.iter_mut().for_each(|read| read.request.version = version);
        reads.scans.iter_mut().for_each(|read| read.request.version = version);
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
