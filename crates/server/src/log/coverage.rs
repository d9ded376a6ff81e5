//! Which of a stripe's batches a log has written, and so whether it is still a copy of them.

use std::collections::BTreeMap;

use ledgerline_protocol::{BatchNumber, messages::log::Stripe};

pub struct Coverage {
    stripe: Stripe,
    /// The first and the last batch of each run without a gap. A log that keeps up has one.
    runs: BTreeMap<BatchNumber, BatchNumber>,
    /// The last batch that was written and could not be read back, or zero.
    pub damaged_through: BatchNumber,
}

impl Coverage {
    pub fn new(stripe: Stripe) -> Self {
        Self { stripe, runs: BTreeMap::new(), damaged_through: BatchNumber(0) }
    }

    pub fn on_written(&mut self, number: BatchNumber) {
        if self.run_with(number).is_none() {
            let first = self.run_with(self.before(number)).unwrap_or(number);
            let last = self.runs.remove(&number.plus(self.stripe.stride.get())).unwrap_or(number);
            self.runs.insert(first, last);
        }
    }

    /// A batch that was skipped, or has been trimmed, is no damage.
    pub fn on_unreadable(&mut self, number: BatchNumber) {
        if self.stripe.number_from(number) == number && self.run_with(number).is_some() {
            self.damaged_through = self.damaged_through.max(number);
        }
    }

    pub fn forget_through(&mut self, number: BatchNumber) {
        while self.runs.first_key_value().is_some_and(|(_, last)| *last <= number) {
            self.runs.pop_first();
        }
    }

    /// The stripe's last batch up to `end` that was never written, or zero.
    pub fn last_gap(&self, end: BatchNumber) -> BatchNumber {
        let last = self.before(self.stripe.number_from(end.next()));
        let gap = self.run_with(last).map_or(last, |first| self.before(first));
        if gap < self.stripe.first { BatchNumber(0) } else { gap }
    }

    /// The first batch of the run that `number` is in.
    fn run_with(&self, number: BatchNumber) -> Option<BatchNumber> {
        let (first, last) = self.runs.range(..=number).next_back()?;
        (number <= *last).then_some(*first)
    }

    fn before(&self, number: BatchNumber) -> BatchNumber {
        BatchNumber(number.0.saturating_sub(self.stripe.stride.get()))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::GenerationId;

    use super::*;

    #[test]
    fn gaps_and_damage_are_told_apart() {
        let (generation, stride) = (GenerationId { ordinal: 1, attempt: 0 }, 2.try_into().unwrap());
        let mut coverage = Coverage::new(Stripe { generation, first: BatchNumber(5), stride });
        [7, 5, 15, 11, 13, 13].map(BatchNumber).into_iter().for_each(|it| coverage.on_written(it));
        let gaps = [4, 8, 9, 16, 17].map(|end| coverage.last_gap(BatchNumber(end)).0);
        assert_eq!(gaps, [0, 0, 9, 9, 17]);
        [7, 9, 12, 17].map(BatchNumber).into_iter().for_each(|it| coverage.on_unreadable(it));
        assert_eq!(coverage.damaged_through, BatchNumber(7));
    }
}
