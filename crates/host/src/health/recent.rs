//! A node's recent delays: those that recur, and those of the present.

use std::time::Duration;

use ledgerline_runtime::Instant;

pub const PERIOD: Duration = Duration::from_secs(10);
/// Delays are remembered for nearly a minute, so that one in every twenty seconds always recurs.
const PERIODS: usize = 6;
/// The *present* is so many seconds. The other half of the promised ten is left for the cure.
const PRESENT_SECONDS: usize = 5;

#[derive(Default)]
pub struct RecentDelays {
    /// Each period's number, and its two longest delays.
    periods: [(u64, [Duration; 2]); PERIODS],
    /// Each second's number, and its longest delay.
    seconds: [(u64, Duration); PRESENT_SECONDS],
}

impl RecentDelays {
    pub fn add(&mut self, delay: Duration, now: Instant) {
        let number = period_of(now);
        let period = &mut self.periods[number as usize % PERIODS];
        let longest = if period.0 == number { period.1 } else { Default::default() };
        *period = (number, two_longest(longest, delay));

        let number = now.0.as_secs();
        let second = &mut self.seconds[number as usize % PRESENT_SECONDS];
        *second = (number, if second.0 == number { second.1.max(delay) } else { delay });
    }

    /// The longest delay that has ended in the last few seconds.
    pub fn present(&self, now: Instant) -> Duration {
        let is_present = |it: &&(u64, Duration)| now.0.as_secs() - it.0 < PRESENT_SECONDS as u64;
        self.seconds.iter().filter(is_present).map(|&(_, delay)| delay).max().unwrap_or_default()
    }

    /// The second longest delay, so that a single one, however long, does not count.
    pub fn recurring(&self, now: Instant) -> Duration {
        let recent =
            self.periods.iter().filter(|(number, _)| period_of(now) - number < PERIODS as u64);
        recent.flat_map(|&(_, longest)| longest).fold(Default::default(), two_longest)[1]
    }
}

fn two_longest([first, second]: [Duration; 2], delay: Duration) -> [Duration; 2] {
    [first.max(delay), second.max(first.min(delay))]
}

fn period_of(now: Instant) -> u64 {
    now.0.as_secs() / PERIOD.as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_recurs_if_there_are_two_within_a_minute() {
        let (mut delays, seconds) = (RecentDelays::default(), Duration::from_secs);
        delays.add(seconds(9), Instant(seconds(1)));
        assert_eq!(delays.recurring(Instant(seconds(2))), Duration::ZERO);
        delays.add(seconds(3), Instant(seconds(35)));
        delays.add(seconds(2), Instant(seconds(36)));
        let recurring = [40, 70, 100].map(|at| delays.recurring(Instant(seconds(at))).as_secs());
        assert_eq!(recurring, [3, 2, 0]);
        let present = [39, 40, 41].map(|at| delays.present(Instant(seconds(at))).as_secs());
        assert_eq!(present, [3, 2, 0]);
    }
}
