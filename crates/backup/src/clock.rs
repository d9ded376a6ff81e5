//! Between versions and times of day.
//!
//! Versions rise by one each microsecond, except that they stand still in an outage and can be made
//! to leap. So a few readings of the clock are enough: those on both sides of each such *break*.
//! Between two readings that agree, a time gives its version. Within a break it only gives bounds.
//!
//! The readings come from whichever node ran the backup, whose clock may have been wrong. So times
//! can fall, and one time can come twice. A lookup then says how far apart the candidates are.

use std::{ops::RangeInclusive, time::Duration};

use ledgerline_client::LEAP_MIN;
use ledgerline_protocol::Version;

use crate::manifest::{ClockReading, Entry, Manifest};

/// A reading that is no further than this from what the last one predicts is not kept.
const TOLERANCE_MICROS: u64 = 100_000;
/// Versions that are no further apart count as one answer. Either may be off by the tolerance.
pub(crate) const DOUBT_MAX: u64 = 2 * TOLERANCE_MICROS;

impl ClockReading {
    pub fn new(version: Version, unix_micros: u64) -> Self {
        Self { version, unix_micros, follows_leap: false }
    }

    /// The reading from a commit that was sent and answered at these times. A slow one cannot say
    /// when it got its version, so it is taken to agree with the `last` reading as far as it can.
    pub fn of_commit(
        version: Version,
        sent: Duration,
        answered: Duration,
        last: Option<Self>,
    ) -> Self {
        let predicted = last.map_or(u64::MAX, |last| last.time_at(version));
        let earliest = micros(sent).saturating_add(TOLERANCE_MICROS / 2);
        Self::new(version, predicted.max(earliest).min(micros(answered)))
    }

    /// Whether it is too long before its commit was `answered` to be more than a guess.
    pub fn is_guess(self, answered: Duration) -> bool {
        micros(answered).saturating_sub(self.unix_micros) > TOLERANCE_MICROS
    }

    /// Whether there was no break between the two.
    pub fn agrees_with(self, other: Self) -> bool {
        self.disagreement(other) <= TOLERANCE_MICROS
    }

    /// Whether `next` only lengthens the steady stretch that this reading began.
    pub fn is_continued_by(self, next: Self) -> bool {
        self.agrees_with(next) && !next.follows_leap
    }

    fn disagreement(self, other: Self) -> u64 {
        self.time_at(other.version).abs_diff(other.unix_micros)
    }

    fn version_at(self, unix_micros: u64) -> Version {
        Version((self.version.0.saturating_add(unix_micros)).saturating_sub(self.unix_micros))
    }

    fn time_at(self, version: Version) -> u64 {
        self.unix_micros.saturating_add(version.0).saturating_sub(self.version.0)
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(u64::MAX)
}

impl Manifest {
    /// Takes note of a reading, unless it has one that is as new.
    pub fn add_clock(&mut self, reading: ClockReading) {
        match &mut self.clock {
            Some((newest, _)) if reading.version <= newest.version => {}
            Some((newest, kept)) if kept.is_continued_by(reading) => *newest = reading,
            clock => {
                let before = clock.replace((reading, reading)).filter(|(it, kept)| it != kept);
                let readings = before.map(|(newest, _)| newest).into_iter().chain([reading]);
                self.entries.extend(readings.map(Entry::Clock));
            }
        }
    }
}

/// The stretches without a break, each as its last version and its length in microseconds. That time
/// has surely passed, whatever the clock or the versions did at the breaks.
fn steady(readings: &[ClockReading]) -> impl DoubleEndedIterator<Item = (Version, u64)> {
    let pairs = readings.windows(2).filter(|pair| pair[0].disagreement(pair[1]) <= DOUBT_MAX);
    pairs.filter(|pair| !pair[1].follows_leap).map(|pair| {
        let by_clock = pair[1].unix_micros.saturating_sub(pair[0].unix_micros);
        (pair[1].version, by_clock.min(pair[1].version.since(pair[0].version)))
    })
}

/// A backup's readings of the clock.
#[derive(Default)]
pub struct Clock {
    /// In the order of their versions.
    readings: Vec<ClockReading>,
    /// The readings that are missing since the last one were all at or below this version.
    missing_through: Option<Version>,
}

impl Clock {
    pub(crate) fn push(&mut self, reading: ClockReading) {
        // A break would have left a reading, so this one holds back to those that are missing, if there are any.
        self.missing_through.take_if(|_| reading.follows_leap);
        let last = self.readings.last().map(|last| last.version);
        let is_between = |version: &Version| last < Some(*version) && *version < reading.version;
        if let Some(version) = self.missing_through.take().filter(is_between) {
            self.readings.push(ClockReading::new(version, reading.time_at(version)));
        }
        self.readings.push(reading);
    }

    /// Takes note that readings up to `version` have been lost, or were not loaded.
    pub(crate) fn skip_through(&mut self, version: Version) {
        self.missing_through = self.missing_through.max(Some(version));
    }

    /// The first reading, if the versions may have leapt before it, as at a standby that lagged until it took over.
    fn start(&self) -> Option<&ClockReading> {
        self.readings.first().filter(|first| first.follows_leap)
    }

    /// Whether `time` is well before that reading, so that nothing tells its version.
    pub(crate) fn begins_after(&self, time: Duration) -> bool {
        self.start().is_some_and(|first| micros(time).saturating_add(DOUBT_MAX) < first.unix_micros)
    }

    /// Like [`Self::time_at`], unless a leap that no reading shows may lie between `version` and the nearest one.
    pub fn known_time_at(&self, version: Version) -> Option<Duration> {
        let is_far = self.start().is_some_and(|first| first.version.since(version) > LEAP_MIN)
            || self.readings.last().is_some_and(|last| version.since(last.version) > LEAP_MIN);
        self.time_at(version).filter(|_| !is_far)
    }

    /// The lowest and the highest version that can have been the last one committed by a time since
    /// 1970. Beyond the readings, that is as far as versions can have got without a leap.
    ///
    /// Every jump of the clock over `time` counts, even one that was taken back: it may have been an
    /// outage, and the readings that seem to correct it may be the wrong ones.
    pub(crate) fn versions_at(&self, time: Duration) -> Option<RangeInclusive<Version>> {
        self.versions_among(time, |_, _| true)
    }

    /// The lowest version at which the clock showed `time`, or else jumped over it.
    pub(crate) fn first_version_at(&self, time: Duration) -> Option<Version> {
        let shown = self.versions_among(time, |from, to| from.disagreement(to) <= DOUBT_MAX);
        Some(*shown.or_else(|| self.versions_at(time))?.start())
    }

    /// Like [`Self::versions_at`], but goes only by the neighbouring readings that `count`.
    fn versions_among(
        &self,
        time: Duration,
        count: impl Fn(ClockReading, ClockReading) -> bool,
    ) -> Option<RangeInclusive<Version>> {
        let (time, first, last) = (micros(time), self.readings.first()?, self.readings.last()?);
        let mut bounds = Vec::new();
        if time <= first.unix_micros {
            bounds.push(first.version_at(time));
        }
        if time >= last.unix_micros {
            bounds.extend([last.version, last.version_at(time)]);
        }
        for pair in self.readings.windows(2) {
            let (from, to) = (pair[0], pair[1]);
            if (from.unix_micros..=to.unix_micros).contains(&time) && count(from, to) {
                let estimate =
                    |it: ClockReading| it.version_at(time).max(from.version).min(to.version);
                bounds.extend([estimate(from), estimate(to)]);
            }
        }
        Some(*bounds.iter().min()?..=*bounds.iter().max()?)
    }

    /// Whether the versions may have stood still at `time`. Then even the nearest of them may have been
    /// committed long before.
    pub(crate) fn is_in_outage(&self, time: Duration) -> bool {
        let time = micros(time);
        self.readings.windows(2).any(|pair| {
            let (from, to) = (pair[0], pair[1]);
            (from.unix_micros.saturating_add(DOUBT_MAX)..to.unix_micros).contains(&time)
                && to.unix_micros.saturating_sub(from.time_at(to.version)) > DOUBT_MAX
        })
    }

    /// A version from which it has surely taken `span` to get to `end`, or else zero.
    pub(crate) fn count_back(&self, end: Version, span: Duration) -> Version {
        let (mut start, mut left) = (end, micros(span));
        let mut stretches = steady(&self.readings).rev();
        while left > 0 {
            let Some((last, length)) = stretches.next() else { return Version(0) };
            let counted = length.saturating_sub(last.since(end)).min(left);
            (start, left) = (last.min(end).minus(counted), left - counted);
        }
        start
    }

    /// When a version was committed, since 1970. In doubt it errs late, so that the time names no
    /// earlier version.
    pub fn time_at(&self, version: Version) -> Option<Duration> {
        let (earlier, later) =
            self.readings.split_at(self.readings.partition_point(|it| it.version < version));
        let after = later.first().or(earlier.last())?;
        // Counting back from the next reading would take a leap between them for time.
        let before = earlier.last().filter(|before| !before.agrees_with(*after));
        let forwards = before.map_or(0, |it| it.time_at(version).min(after.unix_micros));
        Some(Duration::from_micros(forwards.max(after.time_at(version))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const MONTH: u64 = 30 * 24 * 3600;

    /// What a manifest keeps of these versions and times, in seconds.
    fn clock(readings: impl IntoIterator<Item = (u64, u64)>) -> Clock {
        let (mut manifest, mut clock) = (Manifest::default(), Clock::default());
        for (version, time) in readings {
            let (version, unix_micros) = (Version(version * SECOND), time * SECOND);
            manifest.add_clock(ClockReading::new(version, unix_micros));
        }
        for entry in manifest.entries {
            let Entry::Clock(reading) = entry else { unreachable!() };
            clock.push(reading);
        }
        clock.push(manifest.clock.unwrap().0);
        clock
    }

    /// All in tenths of a second.
    fn at(clock: &Clock, time: u64) -> [u64; 2] {
        let versions = clock.versions_at(Duration::from_millis(100 * time)).unwrap();
        [versions.start(), versions.end()].map(|version| version.0 * 10 / SECOND)
    }

    #[test]
    fn a_time_finds_its_version_across_an_outage_and_a_leap() {
        let steady = (0..=10).map(|second| (second, 1000 + second));
        let clock = clock(steady.chain([(11, 1060), (12, 1061), (500, 1062), (501, 1063)]));
        assert_eq!(clock.readings.len(), 6, "steady readings are not kept");
        let found = [10_045, 10_300, 10_605, 10_615, 10_625, 10_631].map(|time| at(&clock, time));
        let expected = [[45, 45], [100, 110], [115, 115], [125, 4995], [5005, 5005], [5010, 5011]];
        assert_eq!(found, expected);
        assert_eq!(clock.time_at(Version(7 * SECOND)), Some(Duration::from_secs(1007)));
    }

    #[test]
    fn a_clock_that_was_wrong_for_a_moment_leaves_the_times_that_it_jumped_over_in_doubt() {
        for (wrong, found) in [(0, [[50, 130], [200, 200]]), (2 * MONTH, [[50, 50], [90, 200]])] {
            let offset = |second| if (10..13).contains(&second) { wrong } else { MONTH };
            let clock = clock((0..30).map(|second| (second, offset(second) + second)));
            assert_eq!([50, 200].map(|time| at(&clock, 10 * MONTH + time)), found);
            let first = [5, 20].map(|it| clock.first_version_at(Duration::from_secs(MONTH + it)));
            assert_eq!(first, [5, 20].map(|second| Some(Version(second * SECOND))));
        }
    }

    #[test]
    fn a_time_that_came_twice_has_both_its_versions() {
        // 100 s ahead at first. Once it has been put right, there is an outage of 10 s.
        let clock = clock([(0, 100), (200, 300), (201, 201), (220, 220), (221, 231), (240, 250)]);
        assert_eq!(at(&clock, 2100), [1100, 2100]);
        assert_eq!(at(&clock, 2250), [1250, 2210], "in the outage");
        assert_eq!(at(&clock, 2600), [1600, 2500], "after the end");
    }

    #[test]
    fn a_slow_commit_is_no_break() {
        let (version, time) = (Version(SECOND), Duration::from_millis);
        let last = ClockReading::new(Version(0), 9 * SECOND);
        let reading = |sent, answered| {
            ClockReading::of_commit(version, time(sent), time(answered), Some(last))
        };
        assert!(last.agrees_with(reading(9990, 12_000)));
        assert_eq!(reading(12_000, 12_005).unix_micros, 12_005_000);
    }
}
