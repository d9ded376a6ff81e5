//! Limits the rate of work for a backlog behind the commits, which their latency does not show.
//!
//! The controller's backlog is news from 0.3 s ago, of queues that take seconds to empty. It sets how far the limit is from
//! an estimate of the capacity, which slowly follows the rate. There is no limit until a backlog is too long.

use std::time::Duration;

/// How often admission is steered.
pub const STEP: Duration = Duration::from_millis(25);
/// The cost that passes in a second however bad things are.
pub const RATE_MIN: f64 = 128e3;
/// Work is steered to this backlog: enough to keep every server busy.
const BACKLOG_WANTED: Duration = Duration::from_millis(40);
/// Backlog beyond that is worked off in about this time. With much less, the limit would oscillate.
const DRAIN_TIME: Duration = Duration::from_millis(800);
/// The least share of the capacity that any backlog leaves.
const SHARE_MIN: f64 = 0.1;
/// The time constants of what is recent, and of the estimate of capacity.
const QUICK: Duration = Duration::from_millis(350);
const SLOW: Duration = Duration::from_secs(1);

/// Rates are in cost a second.
#[derive(Default)]
pub struct Limit {
    throughput: f64,
    /// The rate that the slowest part behind the commits is thought to bear. Without a backlog it is the recent rate.
    capacity: f64,
    /// For how long there has been work, up to [`SLOW`].
    age: Duration,
    /// Set from a backlog that is too long until the estimate of capacity no longer binds.
    episode: Option<Episode>,
}

#[derive(Default)]
struct Episode {
    /// In seconds.
    recent_backlog: f64,
    clear_time: Duration,
}

impl Limit {
    /// Takes the cost that has passed in the `elapsed` time, and returns the next rate, which may be infinite.
    pub fn steer(&mut self, elapsed: Duration, passed: f64, backlog: Duration) -> f64 {
        let rate = passed / elapsed.as_secs_f64();
        self.throughput += (rate - self.throughput) * weight(elapsed, QUICK);
        // A new generation's proxy often meets a backlog at once, and must not start from nothing.
        let followed = self.capacity + (rate - self.capacity) * weight(elapsed, self.age);
        if rate > 0.0 {
            self.age = SLOW.min(self.age + elapsed);
        }
        let is_needed = backlog >= BACKLOG_WANTED;
        self.episode.take_if(|_| !is_needed && self.capacity > 2.0 * self.throughput);
        let Some(Episode { recent_backlog, clear_time }) = &mut self.episode else {
            self.capacity = followed;
            // A trickle has caused no backlog.
            self.episode = (is_needed && followed > RATE_MIN).then(Episode::default);
            return self.rate(backlog);
        };
        let is_falling = backlog.as_secs_f64() < 0.95 * *recent_backlog;
        *recent_backlog += (backlog.as_secs_f64() - *recent_backlog) * weight(elapsed, QUICK);
        let is_clear = backlog < BACKLOG_WANTED / 3;
        *clear_time = if is_clear { *clear_time + elapsed } else { Duration::ZERO };
        if is_clear {
            // Gently at first, since news of an overshoot is late. But after a stall the estimate is far too low.
            let haste = 0.25 + 6.0 * clear_time.div_duration_f64(SLOW).powi(2);
            self.capacity *= 1.0 + weight(elapsed, SLOW) * haste;
        } else if !is_falling || followed > self.capacity {
            // The low rate at which a backlog is worked off says nothing of the capacity.
            self.capacity = followed.max(RATE_MIN);
        }
        self.rate(backlog)
    }

    fn rate(&self, backlog: Duration) -> f64 {
        let rate = RATE_MIN.max(self.capacity * share_for(backlog));
        if self.is_closed() { rate } else { f64::INFINITY }
    }

    /// Whether it is being steered by a backlog, or has yet to recover from one.
    pub fn is_closed(&self) -> bool {
        self.episode.is_some()
    }

    pub fn throughput(&self) -> f64 {
        self.throughput
    }
}

/// The share of the capacity at which `backlog` comes to what is wanted in about [`DRAIN_TIME`].
fn share_for(backlog: Duration) -> f64 {
    let excess = backlog.as_secs_f64() - BACKLOG_WANTED.as_secs_f64();
    SHARE_MIN.max(1.0 - excess / DRAIN_TIME.as_secs_f64())
}

/// The backlog for which work is limited to `share` of its recent rate.
pub(super) fn backlog_for(share: f64) -> Duration {
    let seconds = BACKLOG_WANTED.as_secs_f64() + (1.0 - share) * DRAIN_TIME.as_secs_f64();
    // Growth would overshoot any less room before news of that came.
    let least = if share < 1.2 { BACKLOG_WANTED / 2 } else { Duration::ZERO };
    Duration::try_from_secs_f64(seconds).unwrap_or_default().max(least)
}

/// How much of a moving average is renewed in `elapsed`.
pub fn weight(elapsed: Duration, time_constant: Duration) -> f64 {
    elapsed.div_duration_f64(elapsed + time_constant)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 1e8;

    /// A server of that capacity, whose queue is reported 0.3 s late.
    struct Plant {
        limit: Limit,
        rate: f64,
        /// In seconds, now and in each earlier step.
        queues: [f64; 13],
    }

    impl Plant {
        fn new() -> Self {
            Self { limit: Limit::default(), rate: f64::INFINITY, queues: [0.0; 13] }
        }

        /// Offers a multiple of the capacity. Returns the share of that which was used, and the longest queue.
        fn run(&mut self, seconds: u32, offered: f64) -> (f64, f64) {
            let (step, mut used, mut longest) = (STEP.as_secs_f64(), 0.0, 0.0f64);
            for _ in 0..(f64::from(seconds) / step) as u32 {
                let passed = self.rate.min(offered * CAPACITY) * step;
                let work = self.queues[0] + passed / CAPACITY;
                self.queues.rotate_right(1);
                self.queues[0] = (work - step).max(0.0);
                (used, longest) = (used + work.min(step), longest.max(self.queues[0]));
                self.rate =
                    self.limit.steer(STEP, passed, Duration::from_secs_f64(self.queues[12]));
            }
            (used / f64::from(seconds), longest)
        }
    }

    #[test]
    fn overload_is_met_with_full_use_and_a_short_queue_and_leaves_no_trace() {
        for offered in [1.1, 3.0, 10.0] {
            let mut plant = Plant::new();
            plant.run(5, 0.5);
            let (first, _) = plant.run(15, offered);
            let (used, queue) = plant.run(30, offered);
            assert!(first > 0.9 && used > 0.97 && queue < 0.2, "{first} {used} {queue}");
            plant.run(1, 0.5);
            assert!(plant.rate.is_infinite());
        }
    }

    #[test]
    fn nothing_is_held_back_until_a_backlog_is_too_long() {
        let mut plant = Plant::new();
        plant.run(60, 0.0);
        assert!(plant.run(1, 0.99).0 > 0.98 && plant.rate.is_infinite());
    }

    #[test]
    fn the_limit_is_gone_within_three_seconds_of_a_stall_even_if_it_began_in_one() {
        for seconds_before in [0, 5] {
            let mut plant = Plant::new();
            plant.run(seconds_before, 0.7);
            for _ in 0..10 {
                plant.queues[0] = 2.0;
                plant.run(1, 0.7);
            }
            plant.queues[0] = 0.0;
            plant.run(3, 0.7);
            assert!(plant.rate.is_infinite(), "{}", plant.rate);
        }
    }
}
