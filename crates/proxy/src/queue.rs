//! The commits that wait for a payload, and the account of the payloads in flight.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::transaction::Transaction;

const PAYLOADS_IN_FLIGHT_MAX: usize = 64;
/// So many more may wait for nothing but verdicts, or one frozen resolver would stop all commits.
const AWAITING_VERDICTS_MAX: usize = 1024;
/// Bounds what logs keep staged, and the tail that a recovery must copy.
const FULL_PAYLOADS_IN_FLIGHT_MAX: usize = 8;
/// A versionstamp's index has 16 bits.
const PAYLOAD_TRANSACTIONS_MAX: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Queue {
    pub transactions: VecDeque<Transaction>,
    pub bytes: usize,
    /// How many of the transactions, at the front, have overtaken the rest. Each part is in order of arrival.
    overtaking: usize,
    /// One of the waiting commits holds a turn at a hot range.
    is_urgent: bool,
    next_sequence: u64,
    /// The bytes and the transactions of each payload in flight, by sequence number.
    in_flight: BTreeMap<u64, (usize, usize)>,
    bytes_in_flight: usize,
    /// Of those, the payloads that wait for room, or are still going to the logs in pieces.
    pub bytes_in_pieces: usize,
    /// How many of the payloads wait for nothing but verdicts.
    pub awaiting_verdicts: usize,
    transactions_in_flight: usize,
    last_time: Duration,
}

impl Queue {
    pub fn push(&mut self, transaction: Transaction, goes_first: bool) {
        self.bytes += transaction.bytes();
        self.is_urgent |= transaction.holds_turn;
        match goes_first || transaction.holds_turn {
            true => {
                self.transactions.insert(self.overtaking, transaction);
                self.overtaking += 1;
            }
            false => self.transactions.push_back(transaction),
        }
    }

    pub fn payloads_in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// Waiting or in flight.
    pub fn transactions_under_way(&self) -> usize {
        self.transactions.len() + self.transactions_in_flight
    }

    /// How long the last payload took.
    pub fn last_time(&self) -> Duration {
        self.last_time
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.bytes_in_flight
    }

    pub fn can_send(&self, full_bytes: usize) -> bool {
        // Pieces may take seconds, for which a little more need not wait.
        let passed = if self.bytes < full_bytes { self.bytes_in_pieces } else { 0 };
        let passed = passed.min(FULL_PAYLOADS_IN_FLIGHT_MAX * full_bytes);
        !self.transactions.is_empty()
            && self.in_flight.len()
                < PAYLOADS_IN_FLIGHT_MAX + self.awaiting_verdicts.min(AWAITING_VERDICTS_MAX)
            && self.bytes_in_flight - passed < FULL_PAYLOADS_IN_FLIGHT_MAX * full_bytes
    }

    /// Whether the next payload should not wait for more: others wait for it, or it is full.
    pub fn must_send(&self, full_bytes: usize) -> bool {
        (self.is_urgent || self.bytes >= full_bytes) && self.can_send(full_bytes)
    }

    /// The transactions of the next payload.
    pub fn take(&mut self, full_bytes: usize) -> Vec<Transaction> {
        let (mut taken, mut bytes) = (Vec::with_capacity(self.transactions.len()), 0);
        while bytes < full_bytes
            && taken.len() < PAYLOAD_TRANSACTIONS_MAX
            && let Some(transaction) = self.transactions.pop_front()
        {
            bytes += transaction.bytes();
            taken.push(transaction);
        }
        self.bytes -= bytes;
        self.overtaking = self.overtaking.saturating_sub(taken.len());
        self.is_urgent &= self.overtaking > 0;
        taken
    }

    pub fn take_all(&mut self) -> Vec<Transaction> {
        (self.bytes, self.overtaking) = (0, 0);
        self.transactions.drain(..).collect()
    }

    /// Returns the new payload's sequence number, and that of the oldest in flight.
    pub fn on_sending(&mut self, bytes: usize, transactions: usize) -> (u64, u64) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.in_flight.insert(sequence, (bytes, transactions));
        self.transactions_in_flight += transactions;
        self.bytes_in_flight += bytes;
        (sequence, *self.in_flight.keys().next().expect("one was just added"))
    }

    pub fn on_settled(&mut self, sequence: u64, time: Duration) {
        let (bytes, transactions) = self.in_flight.remove(&sequence).expect("settled once");
        self.bytes_in_flight -= bytes;
        self.transactions_in_flight -= transactions;
        assert!(!self.in_flight.is_empty() || self.bytes_in_flight == 0, "bytes are miscounted");
        self.last_time = time;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{CommitId, Version};

    use super::*;

    #[test]
    fn commits_that_overtake_others_keep_their_own_order() {
        let (mut queue, mut order) = (Queue::default(), Vec::new());
        for attempt in 0..8 {
            let (mut transaction, _) = Transaction::fence(&[]);
            transaction.attempt = Some((CommitId { client: 0, attempt }, Version(0)));
            queue.push(transaction, attempt % 2 == 1);
            if attempt == 3 {
                order.extend(queue.take(1));
            }
        }
        order.extend(queue.take(usize::MAX));
        let order = Vec::from_iter(order.iter().map(|it| it.attempt.unwrap().0.attempt));
        assert_eq!(order, [1, 3, 5, 7, 0, 2, 4, 6]);
    }
}
