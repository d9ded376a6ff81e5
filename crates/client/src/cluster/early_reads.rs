//! When to make [early reads](ledgerline_protocol::early_reads), and at which version.
//!
//! One that is not proven is work lost at storage, which admission has not allowed. So each takes
//! *credit*, and only a proof returns that, with a quarter more. Early reads therefore stop while over
//! a fifth of them fail, and while read versions do not come. Ordinary reads slowly earn new credit.

use std::time::Duration;

use ledgerline_protocol::Version;
use ledgerline_runtime::{Instant, probe, provoke};

/// With an older base, more proofs would fail, and each would cost a resolver more.
const BASE_AGE_MAX: Duration = Duration::from_secs(1);
/// The credit that an early read takes. An ordinary one that could have been early earns 1.
const PRICE: usize = 64;
const REFUND: usize = PRICE + PRICE / 4;
/// Bounds the early reads that are lost when proofs begin to fail.
const CREDIT_MAX: usize = 1024 * PRICE;

pub(super) struct EarlyReads {
    /// The newest version that is known to be committed, and when it was last heard of.
    base: Option<(Version, Instant)>,
    credit: usize,
}

impl EarlyReads {
    pub fn new() -> Self {
        Self { base: None, credit: CREDIT_MAX }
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

    pub fn on_proven(&mut self, reads: usize) {
        self.credit = CREDIT_MAX.min(self.credit + reads * REFUND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100,000 reads are early, if so many in ten of those are proven.
    fn early_of_many(early: &mut EarlyReads, proven_in_ten: usize) -> usize {
        (0..100_000).fold(0, |count, _| {
            let is_early = early.begin(1, Instant::default()).is_some();
            early.on_proven(usize::from(is_early && count % 10 < proven_in_ten));
            count + usize::from(is_early)
        })
    }

    #[test]
    fn early_reads_stop_while_proofs_fail_and_then_resume() {
        let mut early = EarlyReads::new();
        early.on_committed(Version(1), Instant::default());
        assert_eq!(early_of_many(&mut early, 9), 100_000);
        assert!(early_of_many(&mut early, 0) < 3_000);
        assert!(early_of_many(&mut early, 5) < 5_000);
        assert!(early_of_many(&mut early, 9) > 99_000);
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
