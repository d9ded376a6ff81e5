//! Between versions and times of day.
//!
//! Versions rise by one each microsecond, except that they stand still in an outage and can be made
//! to leap. So a few readings of the clock are enough: those on both sides of each such change.

use ledgerline_protocol::Version;

use crate::manifest::{ClockReading, Entry, Manifest};

/// A reading that is no further than this from what the last one predicts is not kept.
const TOLERANCE_MICROS: u64 = 100_000;

impl ClockReading {
    fn version_at(self, unix_micros: u64) -> Version {
        Version((self.version.0.saturating_add(unix_micros)).saturating_sub(self.unix_micros))
    }

    fn time_at(self, version: Version) -> u64 {
        self.unix_micros.saturating_add(version.0).saturating_sub(self.version.0)
    }
}

impl Manifest {
    pub fn add_clock(&mut self, reading: ClockReading) {
        match &mut self.clock {
            Some((newest, kept))
                if kept.time_at(reading.version).abs_diff(reading.unix_micros)
                    <= TOLERANCE_MICROS =>
            {
                *newest = reading
            }
            clock => {
                let before = clock.replace((reading, reading)).filter(|(it, kept)| it != kept);
                let readings = before.map(|(newest, _)| newest).into_iter().chain([reading]);
                self.entries.extend(readings.map(Entry::Clock));
            }
        }
    }
}

/// The last version that was committed by that time. In doubt it errs early, since people restore
/// to just before an accident. `None` only if there are no `readings`.
pub(crate) fn version_at(readings: &[ClockReading], unix_micros: u64) -> Option<Version> {
    let Some(index) = readings.iter().position(|reading| reading.unix_micros >= unix_micros) else {
        return Some(readings.last()?.version_at(unix_micros));
    };
    let estimate = readings[index].version_at(unix_micros);
    Some(match readings[..index].last() {
        Some(before) => estimate.min(before.version_at(unix_micros)).max(before.version),
        None => estimate,
    })
}

/// When a version was committed. In doubt it errs late, so that the time names no earlier version.
pub(crate) fn time_at(readings: &[ClockReading], version: Version) -> Option<u64> {
    let after = readings.iter().find(|reading| reading.version >= version);
    Some(after.or(readings.last())?.time_at(version))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    #[test]
    fn a_time_finds_its_version_across_an_outage_and_a_leap() {
        let mut manifest = Manifest::default();
        let steady = (0..=10).map(|second| (second, 1000 + second));
        for (version, time) in steady.chain([(11, 1060), (12, 1061), (500, 1062), (501, 1063)]) {
            let (version, unix_micros) = (Version(version * SECOND), time * SECOND);
            manifest.add_clock(ClockReading { version, unix_micros });
        }
        assert_eq!(manifest.entries.len(), 5, "steady readings are not kept");
        let readings = crate::catalog::readings(&manifest);
        let at = |time| Some(version_at(&readings, time * SECOND / 10)?.0 * 10 / SECOND);
        let found = [10_045, 10_300, 10_605, 10_615, 10_625, 10_631].map(at);
        assert_eq!(found, [Some(45), Some(100), Some(115), Some(125), Some(5005), Some(5011)]);
        assert_eq!(time_at(&readings, Version(7 * SECOND)), Some(1007 * SECOND));
    }
}
