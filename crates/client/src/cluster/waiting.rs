//! The transactions that wait for a read version, in order of arrival.
//!
//! Retries have waited once already, and go ahead of first attempts. In an overload, order of arrival alone would have
//! everybody begin just as their time runs out. So a transaction that has used too much of its time is *late*. It goes only
//! when nobody else waits, and then the last to have become late goes first. The others time out here, at no cost to the cluster.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ledgerline_protocol::{
    early_reads::Proof,
    messages::proxy::{GetReadVersion, Priority},
};
use ledgerline_runtime::{Instant, probe};

use super::{
    hot_values::HotProbes,
    read_queue::{Answer, Outcome, Probing, ReadQueue},
};
use crate::Error;

/// A round's transactions all read at once, and others queue behind them, so rounds of batch
/// priority are small.
const BATCH_TRANSACTIONS_MAX: u32 = 8;
/// A transaction looks among so many of the last groups for one with about the same timeout.
const GROUPS_OPEN: usize = 8;
/// A retry and a first attempt are late after these parts of their timeouts.
const LATE_DIVISORS: [u32; 2] = [2, 8];
/// While a proxy refuses requests, fewer are kept in flight, between these bounds. So the queue is here, where it is cheapest.
const ROUNDS_IN_FLIGHT: (f32, f32) = (4.0, 64.0);
/// A refusal takes one round off, and so many grants bring it back.
const GRANTS_FOR_A_ROUND: f32 = 32.0;

pub(super) struct Waiting {
    priority: Priority,
    /// How many transactions a round should have, if the proxy's last answer said that it holds work back.
    limit: Option<u32>,
    rounds_max: f32,
    /// The retries and the first attempts, and then the late ones, each with the oldest at the front.
    lines: [VecDeque<Group>; 2],
    late: VecDeque<Group>,
    transactions: u32,
}

/// When a transaction began, and when it times out.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub begun: Instant,
    pub deadline: Instant,
}

/// Transactions that came together, and will share an answer.
struct Group {
    transactions: u32,
    answer: Arc<Answer>,
    /// Of the one that can wait longest.
    span: Option<Span>,
}

/// Those for whom one request is sent.
#[derive(Default)]
pub(super) struct Round {
    groups: Vec<Group>,
    pub transactions: u32,
}

impl Waiting {
    pub fn new(priority: Priority) -> Self {
        let (lines, late) = Default::default();
        Self { priority, limit: None, rounds_max: ROUNDS_IN_FLIGHT.1, lines, late, transactions: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.transactions == 0
    }

    /// Whether more wait than the next round can take.
    pub fn is_overfull(&self) -> bool {
        self.transactions > self.round_max()
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// How many rounds may be in flight.
    pub fn rounds_max(&self) -> usize {
        self.rounds_max as usize
    }

    pub fn on_granted(&mut self, limit: Option<u32>) {
        let more = if limit.is_some() { GRANTS_FOR_A_ROUND.recip() } else { 1.0 };
        (self.limit, self.rounds_max) = (limit, ROUNDS_IN_FLIGHT.1.min(self.rounds_max + more));
    }

    /// Until the proxy says how large rounds should be, they are small.
    pub fn on_refused(&mut self) {
        self.limit.get_or_insert(BATCH_TRANSACTIONS_MAX / 2);
        self.rounds_max = ROUNDS_IN_FLIGHT.0.max(self.rounds_max - 1.0);
    }

    fn round_max(&self) -> u32 {
        let most = match self.priority {
            Priority::Batch => BATCH_TRANSACTIONS_MAX,
            Priority::Normal | Priority::System => GetReadVersion::TRANSACTIONS_MAX,
        };
        self.limit.unwrap_or(most).clamp(1, most)
    }

    pub fn join(&mut self, is_retry: bool, span: Option<Span>) -> Arc<Answer> {
        let (most, is_limited) = (self.round_max(), self.is_limited());
        let line = &mut self.lines[usize::from(!is_retry)];
        let fits = |it: &Group| it.transactions < most && (!is_limited || it.is_like(span));
        let place = line.iter().rev().take(GROUPS_OPEN).position(fits).unwrap_or_else(|| {
            while let Some(group) = line.pop_front_if(|group| group.is_abandoned()) {
                self.transactions -= group.transactions;
            }
            line.push_back(Group { transactions: 0, answer: Arc::default(), span });
            0
        });
        let group = line.iter_mut().nth_back(place).expect("it was just found");
        group.span = group.span.zip(span).map(|(a, b)| if a.deadline < b.deadline { b } else { a });
        (group.transactions, self.transactions) = (group.transactions + 1, self.transactions + 1);
        group.answer.clone()
    }

    /// The oldest retries and the oldest first attempts, so that neither can starve the other, and else late ones.
    /// They share a round if they fit.
    pub fn next_rounds(&mut self, now: Instant) -> Vec<Round> {
        for (line, divisor) in self.lines.iter_mut().zip(LATE_DIVISORS) {
            let is_late = |it: Span| now - it.begun > (it.deadline - it.begun) / divisor;
            while let Some(group) = line.pop_front_if(|group| group.span.is_some_and(is_late)) {
                probe("client: put a late transaction behind the others");
                self.late.push_back(group);
            }
        }
        let (most, mut rounds) = (self.round_max(), Vec::<Round>::new());
        let is_limited = self.is_limited();
        let fits = |round: &Round, group: &Group| {
            round.transactions + group.transactions <= most
                && (!is_limited || group.is_like(round.groups[0].span))
        };
        for line in &mut self.lines {
            let mut next = line.pop_front();
            while let Some(group) = next {
                let mut round = rounds.pop_if(|it| fits(it, &group)).unwrap_or_default();
                self.transactions -= round.add(group);
                next = line.pop_front_if(|group| fits(&round, group));
                rounds.push(round);
            }
        }
        while let Some(group) = self.late.pop_front_if(|group| group.is_abandoned()) {
            self.transactions -= group.transactions;
        }
        // A client that nobody holds back has room for them too.
        if rounds.is_empty() || !is_limited {
            let mut round = Round::default();
            while let Some(group) =
                self.late.pop_back_if(|group| round.groups.is_empty() || fits(&round, group))
            {
                self.transactions -=
                    if group.is_abandoned() { group.transactions } else { round.add(group) };
            }
            rounds.extend((round.transactions > 0).then_some(round));
        }
        rounds
    }
}

impl Group {
    fn is_abandoned(&self) -> bool {
        Arc::strong_count(&self.answer) == 1
    }

    /// Whether its timeout is within a factor of two of that of `other`.
    fn is_like(&self, other: Option<Span>) -> bool {
        let [own, other] =
            [self.span, other].map(|it| it.map_or(Duration::MAX, |it| it.deadline - it.begun));
        own.max(other) / 2 <= own.min(other)
    }
}

impl Drop for Group {
    /// Nobody is left waiting, even by a panic.
    fn drop(&mut self) {
        self.answer.set(Err(Error::Cancelled.into()), Proof::default()).fail(&Error::Cancelled);
    }
}

impl Round {
    /// Returns by how many transactions it has grown.
    fn add(&mut self, group: Group) -> u32 {
        let count = group.transactions;
        self.transactions += count;
        self.groups.push(group);
        count
    }

    /// How long it may wait at a proxy: a quarter of the most time that any of its transactions has left.
    pub fn patience(&self, now: Instant) -> Duration {
        let left = |it: &Group| it.span.map_or(Duration::MAX, |it| it.deadline - now);
        GetReadVersion::PATIENCE_MAX.min(self.groups.iter().map(left).max().unwrap_or_default() / 4)
    }

    pub fn reads_held(&self, hot: &HotProbes) -> usize {
        self.groups.iter().map(|group| group.answer.reads_held(hot)).sum()
    }

    /// Sends the reads that are held, as far as `probes` has room. Call it once at most.
    pub fn read_early(&self, probes: &mut Probing, hot: &HotProbes, queue: &ReadQueue) {
        self.groups.iter().for_each(|group| group.answer.read_early(probes, hot, queue));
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
    use ledgerline_protocol::Version;

    use super::*;

    const FULL: usize = GetReadVersion::TRANSACTIONS_MAX as usize;

    /// Serves everybody, each round with the next version.
    fn versions(mut waiting: Waiting, answers: Vec<Arc<Answer>>, now: Instant) -> Vec<u64> {
        let mut version = 0;
        while !waiting.is_empty() {
            for round in waiting.next_rounds(now) {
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
        let answers = Vec::from_iter((0..100 * FULL).map(|_| waiting.join(false, None)));
        let versions = versions(waiting, answers, Instant::default());
        assert!(versions.is_sorted() && versions.last() == Some(&100));
    }

    #[test]
    fn retries_go_first_but_starve_nobody() {
        let mut waiting = Waiting::new(Priority::Normal);
        let mut answers = Vec::from_iter((0..10 * FULL).map(|_| waiting.join(false, None)));
        answers.extend((0..10 * FULL).map(|_| waiting.join(true, None)));
        let versions = versions(waiting, answers, Instant::default());
        assert_eq!((versions[10 * FULL], versions[0]), (1, 2));
    }

    #[test]
    fn late_ones_go_last_and_newest_first_unless_they_have_given_up() {
        let at = |millis| Instant(Duration::from_millis(millis));
        let mut waiting = Waiting::new(Priority::Normal);
        waiting.on_granted(Some(1));
        let mut answers = Vec::from_iter([0, 10, 20, 400, 410].map(|begun| {
            waiting.join(false, Some(Span { begun: at(begun), deadline: at(begun + 1000) }))
        }));
        answers.remove(1);
        assert_eq!(versions(waiting, answers, at(420)), [4, 3, 1, 2]);
    }
}
