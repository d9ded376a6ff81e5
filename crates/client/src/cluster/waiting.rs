//! The transactions that wait for a read version, in order of arrival.
//!
//! Retries have waited once already, and go ahead of first attempts.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    task::{Poll, Waker},
};

use futures::future::poll_fn;
use ledgerline_protocol::{
    ConflictRangesBuilder, Version,
    early_reads::{Probes, Proof},
    messages::proxy::{GetReadVersion, Priority},
};
use parking_lot::Mutex;

use super::read_queue::{Probing, ReadQueue, Reads};
use crate::{Error, error::Rejection};

/// A round's transactions all read at once, and others queue behind them, so rounds of batch
/// priority are small.
const BATCH_TRANSACTIONS_MAX: u32 = 8;
const PROBE_BYTES_USUAL: usize = 96;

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

pub(super) struct Waiting {
    round_transactions_max: u32,
    /// Both have the oldest at the front. The last group can be joined until it is full.
    first_attempts: VecDeque<Group>,
    retries: VecDeque<Group>,
}

/// Transactions that came together, and will share an answer.
struct Group {
    transactions: u32,
    answer: Arc<Answer>,
}

/// Those for whom one request is sent.
#[derive(Default)]
pub(super) struct Round {
    groups: Vec<Group>,
    pub transactions: u32,
}

impl Waiting {
    pub fn new(priority: Priority) -> Self {
        let round_transactions_max = match priority {
            Priority::Batch => BATCH_TRANSACTIONS_MAX,
            Priority::Normal | Priority::System => GetReadVersion::TRANSACTIONS_MAX,
        };
        Self { round_transactions_max, first_attempts: VecDeque::new(), retries: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.first_attempts.is_empty() && self.retries.is_empty()
    }

    /// Whether more wait than the next round can take.
    pub fn is_overfull(&self) -> bool {
        self.first_attempts.len() > 1 || self.retries.len() > 1
    }

    pub fn join(&mut self) -> Arc<Answer> {
        join_last(&mut self.first_attempts, self.round_transactions_max)
    }

    pub fn join_again(&mut self) -> Arc<Answer> {
        join_last(&mut self.retries, self.round_transactions_max)
    }

    /// The oldest retries and the oldest first attempts, so that neither can starve the other.
    /// They share a round if they fit.
    pub fn next_rounds(&mut self) -> Vec<Round> {
        let mut rounds = Vec::<Round>::new();
        for group in
            [self.retries.pop_front(), self.first_attempts.pop_front()].into_iter().flatten()
        {
            let room = self.round_transactions_max - group.transactions;
            let mut round = rounds.pop_if(|round| round.transactions <= room).unwrap_or_default();
            round.transactions += group.transactions;
            round.groups.push(group);
            rounds.push(round);
        }
        rounds
    }
}

fn join_last(groups: &mut VecDeque<Group>, transactions_max: u32) -> Arc<Answer> {
    if groups.back().is_none_or(|group| group.transactions == transactions_max) {
        while groups.pop_front_if(|group| group.is_abandoned()).is_some() {}
        groups.push_back(Group { transactions: 0, answer: Arc::default() });
    }
    let group = groups.back_mut().expect("one was just added");
    group.transactions += 1;
    group.answer.clone()
}

impl Group {
    fn is_abandoned(&self) -> bool {
        Arc::strong_count(&self.answer) == 1
    }
}

impl Drop for Group {
    /// Nobody is left waiting, even by a panic.
    fn drop(&mut self) {
        self.answer.set(Err(Error::Cancelled.into())).fail(&Error::Cancelled);
    }
}

impl Round {
    pub fn reads_held(&self) -> usize {
        self.groups.iter().map(|group| group.answer.waiters.lock().reads.len()).sum()
    }

    /// Sends the reads that are held, about `count`, at `base`. Call it once at most.
    pub fn read_early(&self, base: Version, count: usize, queue: &ReadQueue) -> Probes {
        let ranges = ConflictRangesBuilder::with_capacity(count * PROBE_BYTES_USUAL);
        let mut probes = Probing { base, ranges, count: 0 };
        for Group { answer, .. } in &self.groups {
            let held = &mut answer.waiters.lock().reads;
            queue.add(|queued| held.send_early(answer, &mut probes, queued));
        }
        Probes { base, ranges: probes.ranges.finish() }
    }

    pub fn answer(self, outcome: &Outcome, proof: Proof, queue: &ReadQueue) {
        for group in self.groups {
            _ = group.answer.proof.set(proof);
            let reads = group.answer.set(outcome.clone());
            match outcome {
                Ok(version) => queue.add_at(*version, reads),
                Err(rejection) => {
                    reads.fail(&rejection.error);
                    // Early reads wait in the queue's task.
                    queue.add(|_| ());
                }
            }
        }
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

    /// The first outcome stands. Returns the reads that were held.
    fn set(&self, outcome: Outcome) -> Reads {
        let mut waiters = self.waiters.lock();
        _ = self.outcome.set(outcome);
        let Waiters { tasks, reads } = std::mem::take(&mut *waiters);
        drop(waiters);
        tasks.into_iter().for_each(Waker::wake);
        reads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: usize = GetReadVersion::TRANSACTIONS_MAX as usize;

    /// Serves everybody, each round with the next version.
    fn versions(mut waiting: Waiting, answers: Vec<Arc<Answer>>) -> Vec<u64> {
        let mut version = 0;
        while !waiting.is_empty() {
            for round in waiting.next_rounds() {
                assert!(round.transactions as usize <= FULL);
                version += 1;
                round.answer(&Ok(Version(version)), Proof::default(), &ReadQueue::default());
            }
        }
        let outcomes = answers.into_iter().map(|answer| answer.peek().unwrap().clone());
        outcomes.map(|outcome| outcome.ok().unwrap().0).collect()
    }

    #[test]
    fn a_long_queue_is_served_in_order() {
        let mut waiting = Waiting::new(Priority::Normal);
        let answers = Vec::from_iter((0..100 * FULL).map(|_| waiting.join()));
        let versions = versions(waiting, answers);
        assert!(versions.is_sorted() && versions.last() == Some(&100));
    }

    #[test]
    fn retries_go_first_but_starve_nobody() {
        let mut waiting = Waiting::new(Priority::Normal);
        let mut answers = Vec::from_iter((0..10 * FULL).map(|_| waiting.join()));
        answers.extend((0..10 * FULL).map(|_| waiting.join_again()));
        let versions = versions(waiting, answers);
        assert_eq!((versions[10 * FULL], versions[0]), (1, 2));
    }
}
