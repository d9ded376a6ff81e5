//! The transactions that wait for a read version, in order of arrival.
//!
//! Retries have waited once already, and go ahead of first attempts.

use std::{collections::VecDeque, sync::Arc};

use ledgerline_protocol::{
    ConflictRangesBuilder, Version,
    early_reads::{Probes, Proof},
    messages::proxy::{GetReadVersion, Priority},
};

use super::read_queue::{Answer, Outcome, Probing, ReadQueue};
use crate::Error;

/// A round's transactions all read at once, and others queue behind them, so rounds of batch
/// priority are small.
const BATCH_TRANSACTIONS_MAX: u32 = 8;
const PROBE_BYTES_USUAL: usize = 96;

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
        self.answer.set(Err(Error::Cancelled.into()), Proof::default()).fail(&Error::Cancelled);
    }
}

impl Round {
    pub fn reads_held(&self) -> usize {
        self.groups.iter().map(|group| group.answer.reads_held()).sum()
    }

    /// Sends the reads that are held, about `count`, at `base`. Call it once at most.
    pub fn read_early(&self, base: Version, count: usize, queue: &ReadQueue) -> Probes {
        let ranges = ConflictRangesBuilder::with_capacity(count * PROBE_BYTES_USUAL);
        let mut probes = Probing { base, ranges, count: 0 };
        for Group { answer, .. } in &self.groups {
            answer.read_early(&mut probes, queue);
        }
        Probes { base, ranges: probes.ranges.finish() }
    }

    pub fn answer(self, outcome: &Outcome, proof: Proof, queue: &ReadQueue) {
        for group in self.groups {
            let reads = group.answer.set(outcome.clone(), proof);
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
