//! How old a version is.
//!
//! Versions tell the time, except that a cold start, a restore, an import, a failover or a forced recovery makes
//! them leap. So the distributor notes the present every few seconds, under a system key. When that has moved
//! much further than usual, the stretch between does not count as age. An age is then wrong by at
//! most one such step for each leap. Whatever turns versions into time across a recovery does so here.
//!
//! An import may leap by less than that, and as often as it likes. So it notes a short leap itself.

use std::time::Duration;

use ledgerline_protocol::{
    Version,
    limits::VERSIONS_PER_SECOND,
    stored::{self, Stored},
};
use serde::{Deserialize, Serialize};

use crate::{Database, Options, Result, Transaction};

const NOTED_EVERY: u64 = 5 * VERSIONS_PER_SECOND;
/// Versions that have moved by more than this at once count as having leapt.
pub const LEAP_MIN: u64 = 3 * NOTED_EVERY;
/// Leaps up to this length are noted before they are made. If one then is not, ages fall short by as much.
const NOTED_AHEAD_MAX: u64 = 4 * LEAP_MIN;
/// Beyond this many, two neighbours count as one.
const LEAPS_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leaps {
    /// The present, when it was last noted.
    pub noted: Version,
    /// The stretches of versions that took no time, oldest first.
    pub skipped: Vec<(Version, Version)>,
}

impl Leaps {
    pub const KEY: &[u8] = b"\xff/leaps";

    /// The leaps up to the read version of `tx`.
    pub async fn read(tx: &Transaction) -> Result<Self> {
        Ok(Self::read_and_advance(tx).await?.0)
    }

    /// Likewise, and notes the present if that is due.
    pub async fn update(tx: &Transaction) -> Result<Self> {
        let (leaps, is_due) = Self::read_and_advance(tx).await?;
        if is_due {
            leaps.write(tx);
        }
        Ok(leaps)
    }

    /// Like [`Database::advance_version_past`], but the leap takes no time however short it is.
    pub async fn leap_past(database: &Database, version: Version) -> Result<()> {
        let note = async |tx: Transaction| {
            let mut leaps = Self::read(&tx).await?;
            if (1..=NOTED_AHEAD_MAX).contains(&version.since(leaps.noted)) {
                leaps.skip(leaps.noted, version);
                leaps.noted = version;
                leaps.write(&tx);
            }
            Ok(())
        };
        let options = Options { timeout: database.options().timeout, ..Options::system() };
        database.with_options(options).run(note).await?;
        database.advance_version_past(version).await
    }

    fn write(&self, tx: &Transaction) {
        tx.add_read_conflict_key(Self::KEY);
        tx.set(Self::KEY, stored::encode(self));
    }

    async fn read_and_advance(tx: &Transaction) -> Result<(Self, bool)> {
        let value = tx.snapshot().get(Self::KEY).await?;
        let mut leaps: Self = value.and_then(|it| stored::decode(&it).ok()).unwrap_or_default();
        let is_due = leaps.advance(tx.read_version().await?) >= NOTED_EVERY;
        Ok((leaps, is_due))
    }

    /// Says by how many versions the present has moved.
    fn advance(&mut self, present: Version) -> u64 {
        let last = std::mem::replace(&mut self.noted, present);
        if self.time_between(last, present) > Duration::from_micros(LEAP_MIN) {
            self.skip(last.plus(NOTED_EVERY), present);
        }
        present.since(last)
    }

    /// Adds a stretch, less what was noted ahead.
    fn skip(&mut self, from: Version, to: Version) {
        let from = self.skipped.last().map_or(from, |last| from.max(last.1));
        if from < to {
            self.skipped.push((from, to));
        }
        if self.skipped.len() > LEAPS_MAX {
            self.join_two();
        }
    }

    /// Counts the time between two leaps as if it had passed before both. Only versions from between
    /// them then seem younger, so it takes the two for which that is the least share of their age.
    fn join_two(&mut self) {
        let harmlessness = |&second: &usize| {
            let start = second.checked_sub(2).map_or(Version(0), |it| self.skipped[it].1);
            let end = self.skipped[second].1;
            100 * self.age(end).as_micros() / self.time_between(start, end).as_micros().max(1)
        };
        let second = (1..self.skipped.len()).max_by_key(harmlessness).expect("there are many");
        let ((from, to), next) = (self.skipped[second - 1], self.skipped.remove(second));
        self.skipped[second - 1] = (from.plus(next.0.since(to)), next.1);
    }

    /// The time for which the cluster has run since `version`.
    pub fn age(&self, version: Version) -> Duration {
        self.time_between(version, self.noted)
    }

    /// The time for which the cluster ran from `start` to `end`.
    pub fn time_between(&self, start: Version, end: Version) -> Duration {
        let skipped = self.skipped.iter().map(|&(from, to)| to.min(end).since(from.max(start)));
        skipped.fold(end, Version::minus).time_since(start)
    }

    /// The version from which the cluster ran for `span` until `end`.
    pub fn count_back(&self, end: Version, span: Duration) -> Version {
        let start = end.minus(span.as_micros().try_into().unwrap_or(u64::MAX));
        self.skipped.iter().rev().fold(start, |start, &(from, to)| {
            if start < to { start.minus(to.min(end).since(from)) } else { start }
        })
    }

    pub fn has_skipped(&self, version: Version) -> bool {
        self.skipped.iter().any(|&(from, to)| (from..=to).contains(&version))
    }
}

#[derive(Serialize, Deserialize)]
pub struct LeapsLayout {
    noted: u64,
    skipped: Vec<(u64, u64)>,
}

impl Stored for Leaps {
    const NAME: &'static str = "leaps";
    const VERSION: u8 = 1;
    type Layout = LeapsLayout;

    fn to_layout(&self) -> LeapsLayout {
        let skipped = self.skipped.iter().map(|(from, to)| (from.0, to.0)).collect();
        LeapsLayout { noted: self.noted.0, skipped }
    }

    fn from_layout(LeapsLayout { noted, skipped }: LeapsLayout) -> Option<Self> {
        let skipped = skipped.into_iter().map(|(from, to)| (Version(from), Version(to))).collect();
        Some(Self { noted: Version(noted), skipped })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_counts_as_one_step_however_many_there_are() {
        let at = |seconds| Version(seconds * VERSIONS_PER_SECOND);
        let mut leaps = Leaps::default();
        [5, 10, 1000, 1005].into_iter().for_each(|seconds| _ = leaps.advance(at(seconds)));
        let ages = [0, 8, 500, 1001, 2000].map(|seconds| leaps.age(at(seconds)).as_secs());
        assert_eq!(ages, [20, 12, 5, 4, 0]);
        (2..200).for_each(|count| _ = leaps.advance(at(1000 * count)));
        assert_eq!(leaps.skipped.len(), LEAPS_MAX);
        assert_eq!(leaps.age(at(0)).as_secs(), 20 + 5 * 198);
        for count in 2..200 {
            let (age, truth) = (leaps.age(at(1000 * count)).as_secs(), 5 * (199 - count));
            assert!((truth * 9 / 10..=truth).contains(&age), "{age} s for {truth} s");
        }
    }

    #[test]
    fn a_leap_that_was_noted_ahead_is_taken_off_once() {
        let at = |seconds| Version(seconds * VERSIONS_PER_SECOND);
        for (present, age) in [(10, 10), (20, 10), (52, 12), (1000, 10)] {
            let mut leaps = Leaps { noted: at(10), skipped: Vec::new() };
            leaps.skip(at(10), at(40));
            leaps.skip(at(11), at(50));
            leaps.advance(at(present));
            assert_eq!(leaps.age(at(0)).as_secs(), age, "at {present}");
        }
    }

    #[test]
    fn a_leap_is_no_part_of_the_time_that_is_kept() {
        let skipped = [(10, 1000), (1005, 2000), (3000, 4000)];
        let skipped = skipped.map(|(from, to)| (Version(from), Version(to))).into();
        let leaps = Leaps { noted: Version(4001), skipped };
        let start = |span| leaps.count_back(Version(2010), Duration::from_micros(span)).0;
        assert_eq!([4, 12, 20, 99].map(start), [2006, 1003, 5, 0]);
    }
}
