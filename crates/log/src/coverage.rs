//! Which of a stripe's batches a log has written, and so whether it is still a copy of them.
//!
//! Damage is seldom alone, and an index does not prove that a batch can be read. So after a restart, and after
//! any damage, a log vouches for nothing until it has [read back](super::scrub) all of the stripe and found nothing new.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use ledgerline_protocol::{BatchNumber, messages::log::Stripe};

pub struct Coverage {
    stripe: Stripe,
    /// The first and the last batch of each run without a gap. A log that keeps up has one.
    runs: BTreeMap<BatchNumber, BatchNumber>,
    /// Written, and not readable when last tried. Bounded, like `rewritten`, by the batches that are kept.
    damaged: BTreeSet<BatchNumber>,
    /// No batch is mended twice, or a disk that takes writes and fails reads would be filled.
    rewritten: BTreeSet<BatchNumber>,
    forgotten_through: BatchNumber,
    doubt: Option<Doubt>,
    /// Whether damage has been found or mended since the last pass began.
    has_news: bool,
}

/// Why the log may have damage that it does not know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    Restarted,
    FoundDamage,
}

impl Coverage {
    pub fn new(stripe: Stripe) -> Self {
        let (runs, damaged, rewritten, forgotten_through, doubt, has_news) = Default::default();
        Self { stripe, runs, damaged, rewritten, forgotten_through, doubt, has_news }
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    pub fn on_loaded(&mut self) {
        self.doubt = Some(Doubt::Restarted);
    }

    pub fn on_written(&mut self, number: BatchNumber) {
        if self.run_with(number).is_none() {
            let first = self.run_with(self.before(number)).unwrap_or(number);
            let last = self.runs.remove(&self.after(number)).unwrap_or(number);
            self.runs.insert(first, last);
        } else if self.damaged.remove(&number) {
            self.rewritten.insert(number);
            self.on_damage();
        }
    }

    /// A batch that was skipped, or has been trimmed, is no damage.
    pub fn on_unreadable(&mut self, number: BatchNumber) {
        if number > self.forgotten_through
            && self.stripe.number_from(number) == number
            && self.run_with(number).is_some()
            && self.damaged.insert(number)
        {
            self.on_damage();
        }
    }

    /// An error may pass.
    pub fn on_readable(&mut self, number: BatchNumber) {
        self.damaged.remove(&number);
    }

    fn on_damage(&mut self) {
        if self.doubt != Some(Doubt::FoundDamage) {
            let generation = self.stripe.generation;
            tracing::warn!(%generation, "the log has damaged batches: it reads back the rest, and asks its team");
        }
        (self.doubt, self.has_news) = (Some(Doubt::FoundDamage), true);
    }

    /// Returns the last batch that the pass must read.
    pub fn on_pass_begun(&mut self) -> BatchNumber {
        self.has_news = false;
        self.runs.last_key_value().map_or(BatchNumber(0), |(_, last)| *last)
    }

    pub fn on_pass_ended(&mut self) {
        self.doubt = self.doubt.filter(|_| self.has_news);
    }

    pub fn forget_through(&mut self, number: BatchNumber) {
        while self.runs.first_key_value().is_some_and(|(_, last)| *last <= number) {
            self.runs.pop_first();
        }
        self.damaged = self.damaged.split_off(&number.next());
        self.rewritten = self.rewritten.split_off(&number.next());
        self.forgotten_through = self.forgotten_through.max(number);
    }

    /// The stripe's last batch up to `end` that was never written, or zero.
    pub fn last_gap(&self, end: BatchNumber) -> BatchNumber {
        let last = self.before(self.stripe.number_from(end.next()));
        let gap = self.run_with(last).map_or(last, |first| self.before(first));
        if gap < self.stripe.first { BatchNumber(0) } else { gap }
    }

    /// The last batch up to `end` that is damaged, or is suspected for the damage to others. Else zero.
    pub fn last_damaged(&self, end: BatchNumber) -> BatchNumber {
        match self.doubt {
            Some(Doubt::FoundDamage) => end,
            _ => self.damaged.range(..=end).next_back().copied().unwrap_or_default(),
        }
    }

    /// Whether the log vouches for every batch above `trim`, up to `end`.
    pub fn is_whole(&self, trim: BatchNumber, end: BatchNumber) -> bool {
        self.doubt.is_none() && self.last_gap(end).max(self.last_damaged(end)) <= trim
    }

    /// The first run of batches from `from` to `end` that were never written.
    pub fn next_gap(
        &self,
        from: BatchNumber,
        end: BatchNumber,
    ) -> Option<RangeInclusive<BatchNumber>> {
        let from = self.stripe.number_from(from);
        let first = self.run_with(from).map_or(from, |run| self.after(self.runs[&run]));
        let next_run = self.runs.range(first..).next();
        let last = next_run.map_or(end, |(next, _)| end.min(self.before(*next)));
        (first <= last).then_some(first..=last)
    }

    /// The first run of batches from `from` to `end` that are damaged and can be mended.
    pub fn next_damage(
        &self,
        from: BatchNumber,
        end: BatchNumber,
    ) -> Option<RangeInclusive<BatchNumber>> {
        let damaged = self.damaged.range(from..).take_while(|number| **number <= end);
        let mut damaged = damaged.copied().filter(|number| !self.rewritten.contains(number));
        let first = damaged.next()?;
        let mut last = first;
        while damaged.next() == Some(self.after(last)) {
            last = self.after(last);
        }
        Some(first..=last)
    }

    /// The first batch of the run that `number` is in.
    fn run_with(&self, number: BatchNumber) -> Option<BatchNumber> {
        let (first, last) = self.runs.range(..=number).next_back()?;
        (number <= *last).then_some(*first)
    }

    fn before(&self, number: BatchNumber) -> BatchNumber {
        BatchNumber(number.0.saturating_sub(self.stripe.stride.get()))
    }

    fn after(&self, number: BatchNumber) -> BatchNumber {
        number.plus(self.stripe.stride.get())
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::GenerationId;

    use super::*;

    fn with(written: &[u64]) -> Coverage {
        let (generation, stride) = (GenerationId { ordinal: 1, attempt: 0 }, 2.try_into().unwrap());
        let mut coverage = Coverage::new(Stripe { generation, first: BatchNumber(5), stride });
        written.iter().for_each(|&number| coverage.on_written(BatchNumber(number)));
        coverage
    }

    fn pass(coverage: &mut Coverage, unreadable: &[u64]) {
        coverage.on_pass_begun();
        unreadable.iter().for_each(|&number| coverage.on_unreadable(BatchNumber(number)));
        coverage.on_pass_ended();
    }

    fn numbers(run: Option<RangeInclusive<BatchNumber>>) -> Option<(u64, u64)> {
        run.map(|run| (run.start().0, run.end().0))
    }

    #[test]
    fn gaps_and_damage_are_told_apart() {
        let (mut coverage, end) = (with(&[7, 5, 15, 11, 13, 13]), BatchNumber(20));
        let gaps = [4, 8, 9, 16, 17].map(|end| coverage.last_gap(BatchNumber(end)).0);
        assert_eq!(gaps, [0, 0, 9, 9, 17]);
        let gaps = [0, 10, 20].map(|from| numbers(coverage.next_gap(BatchNumber(from), end)));
        assert_eq!(gaps, [Some((9, 9)), Some((17, 20)), None]);
        pass(&mut coverage, &[5, 7, 9, 12, 17]);
        pass(&mut coverage, &[5, 7]);
        assert_eq!(coverage.last_damaged(end), BatchNumber(7));
        assert_eq!(numbers(coverage.next_damage(BatchNumber(0), end)), Some((5, 7)));
    }

    #[test]
    fn mending_the_damage_that_is_known_does_not_clear_the_rest() {
        let (mut coverage, end) = (with(&[5, 7, 9]), BatchNumber(9));
        coverage.on_unreadable(BatchNumber(5));
        coverage.on_written(BatchNumber(5));
        assert_eq!(coverage.last_damaged(end), end);
        pass(&mut coverage, &[]);
        assert_eq!(coverage.last_damaged(end), BatchNumber(0));
    }

    #[test]
    fn a_log_is_whole_only_after_a_pass_that_finds_nothing() {
        let mut coverage = with(&[5, 7, 9]);
        let is_whole = |coverage: &Coverage| coverage.is_whole(BatchNumber(0), BatchNumber(9));
        coverage.on_loaded();
        assert!(!is_whole(&coverage));
        pass(&mut coverage, &[7]);
        coverage.on_written(BatchNumber(7));
        assert!(!is_whole(&coverage));
        pass(&mut coverage, &[]);
        assert!(is_whole(&coverage));

        pass(&mut coverage, &[7]);
        pass(&mut coverage, &[7]);
        assert!(!is_whole(&coverage));
        assert_eq!(coverage.next_damage(BatchNumber(0), BatchNumber(9)), None, "mended twice");
    }
}
