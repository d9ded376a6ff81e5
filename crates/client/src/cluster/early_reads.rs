//! When to make [early reads](ledgerline_protocol::early_reads), and at which version.
//!
//! One that is not proven is work lost at storage, which admission has not allowed. So each takes
//! *credit*, and only a proof returns that, with a quarter more. Early reads therefore stop while over
//! a fifth of them fail, and while read versions do not come. Ordinary reads slowly earn new credit.
//!
//! In a large cluster, a read at the newest version waits for storage to hear of that. So a busy client takes a base
//! that storage has already. That fails a program which reads what it has only just written, and is then given up.

use std::time::Duration;

use ledgerline_protocol::Version;
use ledgerline_runtime::{Instant, probe, provoke};

/// With an older base, more proofs would fail, and each would cost a resolver more.
const BASE_AGE_MAX: Duration = Duration::from_secs(1);
/// The credit that an early read takes. An ordinary one that could have been early earns 1.
const PRICE: usize = 64;
const REFUND: usize = PRICE + PRICE / 4;
/// Bounds the early reads that are lost when proofs begin to fail.
const CREDIT_MAX: usize = 2048 * PRICE;
/// Once so many more have failed than were proven, only the newest base is used for a while.
const EXCESS_FAILURES_MAX: usize = 128;
const NEWEST_ONLY_FOR: Duration = Duration::from_secs(2);

pub(super) struct EarlyReads {
    /// The newest version that is known to be committed, and when it was last heard of.
    base: Option<(Version, Instant)>,
    credit: usize,
    storage_lag: Duration,
    excess_failures: usize,
    newest_only_until: Instant,
}

impl EarlyReads {
    pub fn new() -> Self {
        let (storage_lag, excess_failures, newest_only_until) = Default::default();
        Self { base: None, credit: CREDIT_MAX, storage_lag, excess_failures, newest_only_until }
    }

    /// An old base gives way even to a lower version, since it may be of a dropped history.
    pub fn on_committed(&mut self, version: Version, now: Instant) {
        if self.base(now).is_none_or(|base| base <= version) {
            self.base = Some((version, now));
        }
    }

    pub fn base(&self, now: Instant) -> Option<Version> {
        self.base.filter(|&(_, heard)| now < heard + BASE_AGE_MAX).map(|(version, _)| version)
    }

    /// The base for so many reads, if they should be early.
    pub fn begin(&mut self, reads: usize, now: Instant) -> Option<Version> {
        let base = self.base(now)?;
        if self.credit < reads * PRICE && !provoke("client: read early without credit") {
            probe("client: stopped its early reads");
            self.credit += reads;
            return None;
        }
        self.credit = self.credit.saturating_sub(reads * PRICE);
        Some(base)
    }

    /// Whether a round of several transactions may have an older base than the newest.
    pub fn may_go_back(&self, now: Instant) -> bool {
        now >= self.newest_only_until
    }

    /// What a round of several transactions should use in place of the `newest` base.
    pub fn stored_base(&mut self, newest: Version, now: Instant) -> Version {
        if self.excess_failures > EXCESS_FAILURES_MAX {
            (self.excess_failures, self.newest_only_until) = (0, now + NEWEST_ONLY_FOR);
        }
        match self.may_go_back(now) {
            true => newest.minus(self.storage_lag.as_micros() as u64),
            false => newest,
        }
    }

    /// Of so many `reads`, so many were `proven`.
    pub fn on_answer(&mut self, proven: usize, reads: usize, storage_lag: Duration) {
        self.storage_lag = storage_lag;
        self.credit = CREDIT_MAX.min(self.credit + proven * REFUND);
        self.excess_failures = (self.excess_failures + reads - proven).saturating_sub(proven);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100,000 reads are early, if so many in ten of those are proven.
    fn early_of_many(early: &mut EarlyReads, proven_in_ten: usize) -> usize {
        (0..100_000).fold(0, |count, _| {
            let is_early = early.begin(1, Instant::default()).is_some();
            let is_proven = is_early && count % 10 < proven_in_ten;
            early.on_answer(is_proven.into(), is_early.into(), Duration::ZERO);
            count + usize::from(is_early)
        })
    }

    #[test]
    fn early_reads_stop_while_proofs_fail_and_then_resume() {
        let mut early = EarlyReads::new();
        early.on_committed(Version(1), Instant::default());
        assert_eq!(early_of_many(&mut early, 9), 100_000);
        assert!(early_of_many(&mut early, 0) < CREDIT_MAX / PRICE + 1_900);
        assert!(early_of_many(&mut early, 5) < 5_000);
        assert!(early_of_many(&mut early, 9) > 99_000);
    }

    #[test]
    fn the_base_is_one_that_storage_has_unless_most_proofs_fail() {
        let (mut early, now, newest) = (EarlyReads::new(), Instant::default(), Version(50_000));
        assert_eq!(early.stored_base(newest, now), newest);
        let lag = Duration::from_millis(20);
        (0..100).for_each(|_| early.on_answer(60, 100, lag));
        assert_eq!(early.stored_base(newest, now), Version(30_000));
        (0..2).for_each(|_| early.on_answer(0, 100, lag));
        assert_eq!(early.stored_base(newest, now), newest);
        assert_eq!(early.stored_base(newest, now + NEWEST_ONLY_FOR), Version(30_000));
    }

    #[test]
    fn the_base_goes_back_only_once_it_is_old() {
        let (mut early, now) = (EarlyReads::new(), Instant::default());
        early.on_committed(Version(9), now);
        early.on_committed(Version(5), now);
        assert_eq!(early.begin(1, now), Some(Version(9)));
        assert_eq!(early.begin(1, now + BASE_AGE_MAX), None);
        early.on_committed(Version(5), now + BASE_AGE_MAX);
        assert_eq!(early.begin(1, now + BASE_AGE_MAX), Some(Version(5)));
    }
}
