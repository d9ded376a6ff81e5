//! Finding a log that is much slower than its team, batch after batch.
//!
//! Commits wait for three logs. So one slow log of four delays nobody, and a recovery to replace it
//! would do more harm than it does. It is reported only after half a minute, since its team has no
//! spare meanwhile. A slow log that commits do wait for is reported within seconds.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{Address, limits::COPIES};
use ledgerline_runtime::Instant;

use super::timing::OUTLIER_FACTOR;

/// Added to what is normal for a batch, so that quick disks may differ by a few milliseconds.
const LATE_MARGIN: Duration = Duration::from_millis(5);
/// A log is slow once its time late, less its time punctual, reaches either limit. The first counts
/// only the batches for which commits waited, and the second counts all.
const LATENESS_TOLERATED: [Duration; 2] = [Duration::from_millis(1500), Duration::from_secs(30)];

pub struct Laggards {
    /// No batch stands for more time than this, however long the pause before it.
    batch_interval_max: Duration,
    logs: BTreeMap<Address, Lateness>,
}

#[derive(Default)]
struct Lateness {
    observed: Option<Instant>,
    /// Whether commits waited for it in the last batch.
    was_awaited: bool,
    /// Time late less time punctual, for each of [`LATENESS_TOLERATED`].
    balances: [Duration; 2],
}

impl Laggards {
    pub fn new<'a>(logs: impl Iterator<Item = &'a Address>, batch_interval_max: Duration) -> Self {
        let logs = logs.map(|log| (log.clone(), Lateness::default())).collect();
        Self { batch_interval_max, logs }
    }

    /// `times` is how long each log of a team took over one batch, fastest first.
    pub fn observe(&mut self, times: &[(&Address, Duration)], now: Instant) {
        assert!(times.len() >= COPIES, "a batch was durable on fewer than three logs");
        let limit = times[1].1 * OUTLIER_FACTOR + LATE_MARGIN;
        let was_commit_late = times[COPIES - 1].1 > limit;
        for &(log, time) in times {
            let log = self.logs.get_mut(log).expect("a log of this generation");
            let elapsed = now - log.observed.replace(now).unwrap_or(now);
            let elapsed = elapsed.min(self.batch_interval_max);
            let is_late = [time > limit && was_commit_late, time > limit];
            // The pause before a first late batch is no time for which commits were late.
            let was_awaited = std::mem::replace(&mut log.was_awaited, is_late[0]);
            let late_for = [if was_awaited { elapsed } else { elapsed.min(time) }, elapsed];
            for (at, balance) in log.balances.iter_mut().enumerate() {
                *balance = match is_late[at] {
                    true => (*balance + late_for[at]).min(2 * LATENESS_TOLERATED[at]),
                    false => balance.saturating_sub(elapsed),
                };
            }
        }
    }

    /// Commits wait for a log only beside a second slow one, whose count may lag a little. A recovery moves only those
    /// that are named, so with one the other is named too.
    pub fn slow_logs(&self) -> Vec<Address> {
        let [mut if_awaited, if_not] = LATENESS_TOLERATED;
        if self.logs.values().any(|log| log.balances[0] >= if_awaited) {
            if_awaited /= 2;
        }
        let is_slow = |log: &Lateness| log.balances[0] >= if_awaited || log.balances[1] >= if_not;
        self.logs.iter().filter(|(_, log)| is_slow(log)).map(|(log, _)| log.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many batches, 10 ms apart, how many logs are reported. `pattern` has the number of
    /// late logs in each batch.
    fn reported(team: usize, pattern: &str) -> Option<(usize, usize)> {
        let logs = ["a", "b", "c", "d"].map(Address::new);
        let mut laggards = Laggards::new(logs.iter(), Duration::from_millis(250));
        (0..30_000).zip(pattern.bytes().cycle()).find_map(|(batch, late)| {
            let millis = |place| if place + usize::from(late - b'0') >= team { 30 } else { 2 };
            let times = (0..team).map(|place| (&logs[place], Duration::from_millis(millis(place))));
            laggards.observe(&Vec::from_iter(times), Instant(Duration::from_millis(10) * batch));
            Some((batch as usize, laggards.slow_logs().len())).filter(|&(_, count)| count > 0)
        })
    }

    #[test]
    fn a_log_that_is_mostly_late_is_reported_and_one_with_hiccups_is_not() {
        assert_eq!(reported(3, "1"), Some((150, 1)));
        assert_eq!(reported(3, "1111111000"), Some((366, 1)));
        assert_eq!(reported(3, "11111000000"), None);
    }

    #[test]
    fn the_pause_before_a_first_late_batch_does_not_count_as_late() {
        let (logs, pause) = (["a", "b", "c"].map(Address::new), Duration::from_millis(250));
        let mut laggards = Laggards::new(logs.iter(), pause);
        let first_reported = (0..10).find(|&batch| {
            let times = [2, 2, if batch == 0 { 2 } else { 30 }].map(Duration::from_millis);
            laggards.observe(&Vec::from_iter(logs.iter().zip(times)), Instant(pause * batch));
            !laggards.slow_logs().is_empty()
        });
        assert_eq!(first_reported, Some(7));
    }

    #[test]
    fn a_fourth_log_is_reported_only_after_half_a_minute_unless_another_is_late_too() {
        assert_eq!(reported(4, "1"), Some((3000, 1)));
        assert_eq!(reported(4, "2"), Some((150, 2)));
    }
}
