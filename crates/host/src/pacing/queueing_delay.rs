//! How much longer than usual transactions take from read version to commit.
//!
//! Every queue that a transaction meets shows in that time, and a proxy sees it at once, where the
//! controller's news takes 0.3 s. But it also shows what applications do meanwhile. So it slows
//! normal work only while the controller says that some part is saturated, and whatever it shows
//! at other times becomes the usual.

use std::time::Duration;

use ledgerline_runtime::Instant;

/// A commit's *age* is the time since its read version. These are the time constants of the recent
/// age, of the usual one, and of the count of commits.
const RECENT: Duration = Duration::from_millis(15);
const USUAL: Duration = Duration::from_secs(1);
const COUNTED: Duration = Duration::from_millis(100);
/// Fewer commits than this may be those of one odd client, and say nothing.
const COMMITS_MIN: f64 = 16.0;
/// The first guess at the usual age. Too high a guess only leaves the steering to the controller
/// for a few seconds.
const USUAL_FIRST: Duration = Duration::from_millis(50);
/// The start of an overload must not be taken for usual, so there an age counts for at most this
/// many times the usual one, plus the margin.
const LEARNED_FACTOR_MAX: f64 = 2.0;
const LEARNED_MARGIN: Duration = Duration::from_millis(2);

/// Ages are in seconds.
pub struct QueueingDelay {
    recent: f64,
    usual: f64,
    commits: f64,
    observed: Instant,
}

impl QueueingDelay {
    pub fn new(now: Instant) -> Self {
        Self { recent: 0.0, usual: USUAL_FIRST.as_secs_f64(), commits: 0.0, observed: now }
    }

    /// Takes the ages of one batch's commits. A rise becomes usual only if `is_unloaded`: no
    /// part of the cluster is saturated, and batch work is not the cause.
    pub fn observe(&mut self, ages: &mut [Duration], is_unloaded: bool, now: Instant) {
        if ages.is_empty() {
            return;
        }
        self.commits = self.commits_at(now) + ages.len() as f64;
        let median = ages.select_nth_unstable(ages.len() / 2).1.as_secs_f64();
        let elapsed = now - std::mem::replace(&mut self.observed, now);
        self.recent += (median - self.recent) * weight(elapsed, RECENT);
        if is_unloaded || self.recent < self.usual {
            let bound = self.usual * LEARNED_FACTOR_MAX + LEARNED_MARGIN.as_secs_f64();
            self.usual += (self.recent.min(bound) - self.usual) * weight(elapsed, USUAL);
        }
    }

    pub fn get(&self, now: Instant) -> Duration {
        match self.commits_at(now) >= COMMITS_MIN {
            true => Duration::from_secs_f64((self.recent - self.usual).max(0.0)),
            false => Duration::ZERO,
        }
    }

    fn commits_at(&self, now: Instant) -> f64 {
        self.commits * (1.0 - weight(now - self.observed, COUNTED))
    }
}

/// How much of a moving average is renewed in `elapsed`.
pub(super) fn weight(elapsed: Duration, time_constant: Duration) -> f64 {
    elapsed.div_duration_f64(elapsed + time_constant)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_rise_of_most_commits_counts() {
        let (mut now, mut queueing_delay) =
            (Instant::default(), QueueingDelay::new(Instant::default()));
        let mut run = |batches, gap, ages: &[u64], is_unloaded| {
            for _ in 0..batches {
                now = now + Duration::from_millis(gap);
                let mut ages: Vec<_> = ages.iter().copied().map(Duration::from_millis).collect();
                queueing_delay.observe(&mut ages, is_unloaded, now);
            }
            queueing_delay.get(now).as_secs_f64().mul_add(1e3, 0.5) as u64
        };
        assert_eq!(run(5000, 2, &[3, 3, 4000], true), 0);
        assert_eq!(run(5000, 2, &[23, 23, 4000], false), 20);
        assert_eq!(run(50, 100, &[4000], false), 0, "one slow client");
        assert_eq!(run(10_000, 2, &[200], true), 0, "an application that has become slow");
    }
}
