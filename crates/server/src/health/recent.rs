use std::time::Duration;

use ledgerline_runtime::Instant;

const PERIOD_SECONDS: u64 = 10;
const PERIODS: usize = 6;

/// The delays of about the last minute.
#[derive(Default)]
pub struct RecentDelays {
    /// Each period's number, and its two longest delays.
    periods: [(u64, [Duration; 2]); PERIODS],
}

impl RecentDelays {
    pub fn add(&mut self, delay: Duration, now: Instant) {
        let number = period_of(now);
        let period = &mut self.periods[number as usize % PERIODS];
        let [first, second] = if period.0 == number { period.1 } else { Default::default() };
        *period = (number, [first.max(delay), second.max(first.min(delay))]);
    }

    /// The second longest, since one delay alone, however long, is no habit.
    pub fn recurring(&self, now: Instant) -> Duration {
        let recent =
            self.periods.iter().filter(|(number, _)| period_of(now) - number < PERIODS as u64);
        let (mut first, mut second) = (Duration::ZERO, Duration::ZERO);
        for &delay in recent.flat_map(|(_, longest)| longest) {
            (first, second) = (first.max(delay), second.max(first.min(delay)));
        }
        second
    }
}

fn period_of(now: Instant) -> u64 {
    now.0.as_secs() / PERIOD_SECONDS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_two_delays_within_a_minute_to_make_a_habit() {
        let (mut delays, seconds) = (RecentDelays::default(), Duration::from_secs);
        delays.add(seconds(9), Instant(seconds(1)));
        assert_eq!(delays.recurring(Instant(seconds(2))), Duration::ZERO);
        delays.add(seconds(3), Instant(seconds(35)));
        delays.add(seconds(2), Instant(seconds(36)));
        let recurring = [40, 70, 100].map(|at| delays.recurring(Instant(seconds(at))).as_secs());
        assert_eq!(recurring, [3, 2, 0]);
    }
}
