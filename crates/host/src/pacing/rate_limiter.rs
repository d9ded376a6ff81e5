//! Limits the rate at which transactions of one priority start.
//!
//! Slowing a transaction before it has its read version wastes no work and ages no snapshot. Nobody
//! knows the cluster's capacity, which changes with the work, so the limit is steered by the
//! controller's [`Admission`]. That news is about 0.3 s old, so every step is a small one. Between
//! steps, the proxy's own measure of [`super::queueing_delay`] adjusts the limit, which keeps queues short
//! and steady. Long ones would cost no throughput, but a hot range gets one commit for each pass
//! through them, and would fall behind for as long as an overload lasts.

use std::time::Duration;

use ledgerline_protocol::messages::{control::Admission, proxy::Priority};
use ledgerline_runtime::{Instant, probe};

use super::fair_queue::{FairQueue, Flow};

const STEER_INTERVAL: Duration = Duration::from_millis(100);
/// A rate limiter that has had no request for this long starts its measurements afresh.
const IDLE_AFTER: Duration = Duration::from_millis(300);
/// Transactions a second that start however bad things are.
pub const RATE_MIN: f64 = 50.0;
/// Normal work is steered to this backlog: enough to keep every server busy.
pub const BACKLOG_WANTED: Duration = Duration::from_millis(40);
/// Backlog beyond that is worked off in about this time. With much less, the limit would oscillate.
const DRAIN_TIME: Duration = Duration::from_millis(800);
/// The target and the drain time for queueing delay, which unlike backlog is known at once.
const DELAY_WANTED: Duration = Duration::from_millis(8);
const DELAY_DRAIN_TIME: Duration = Duration::from_millis(100);
/// Batch work slows at once at the least queueing delay. From [`DELAY_NOTICEABLE`], its limit falls too.
const BATCH_DELAY_WANTED: Duration = Duration::from_micros(700);
const BATCH_DELAY_DRAIN_TIME: Duration = Duration::from_millis(3);
const DELAY_NOTICEABLE: Duration = Duration::from_millis(2);
/// The least share of the limit that any backlog or queueing delay leaves.
const RATE_FACTOR_MIN: f64 = 0.1;
/// The weight of the latest rate in the moving average that estimates the capacity.
const SMOOTHING: f64 = 0.1;
const SMOOTHING_WHILE_OPEN: f64 = 0.3;
/// The factor by which the estimate of capacity grows in each step while there is room.
const INCREASE_FACTOR: f64 = 1.1;
/// That growth would overshoot, before news of it came, any limit that is less than this many times the rate.
const SHARE_HELD_MAX: f64 = 1.2;
/// The factor by which the limit on batch work falls in each step while the cluster has no room.
const BATCH_DECREASE_FACTOR: f64 = 0.75;
const BATCH_RATE_FIRST: f64 = 1000.0;
/// How much of the rate may be saved up for a burst.
const BURST: Duration = Duration::from_millis(20);
/// A request that would wait longer is refused, which bounds the queue.
pub const WAIT_MAX: Duration = Duration::from_secs(1);
const REQUESTS_MAX: usize = 10_000;

pub struct RateLimiter<T> {
    priority: Priority,
    /// Transactions a second. `None` while the rate limiter is wide open, which for batch work it never
    /// is.
    limit: Option<f64>,
    /// The rate that the cluster is thought to bear.
    capacity: f64,
    /// What that is never taken to exceed.
    capacity_max: f64,
    /// What share of a transaction each unit of a request's cost counts as.
    unit: f64,
    /// Bounds the factor by which batch work's limit changes in a step.
    pub growth_max: Option<f64>,
    /// The rate when the limiter was last open. After a stall, the estimate of capacity starts from
    /// half of that.
    capacity_when_open: f64,
    /// How many times normal work has been steered.
    steps: f64,
    /// The token bucket. It may go below zero, so that a large request need not wait for more than
    /// its turn.
    tokens: f64,
    refilled: Instant,
    waiting: FairQueue<T>,
    period: Period,
}

/// What has happened since the last step of steering.
struct Period {
    began: Instant,
    started: f64,
    any_waited: bool,
    delay_min: Duration,
    delay_max: Duration,
}

impl Period {
    fn new(began: Instant, queueing_delay: Duration) -> Self {
        Self {
            began,
            started: 0.0,
            any_waited: false,
            delay_min: queueing_delay,
            delay_max: queueing_delay,
        }
    }
}

impl<T> RateLimiter<T> {
    pub fn new(priority: Priority, now: Instant) -> Self {
        let limit = (priority == Priority::Batch).then_some(BATCH_RATE_FIRST);
        Self {
            priority,
            limit,
            capacity: limit.unwrap_or(0.0),
            capacity_max: f64::INFINITY,
            unit: 1.0,
            growth_max: None,
            capacity_when_open: 0.0,
            steps: 0.0,
            tokens: 0.0,
            refilled: now,
            waiting: FairQueue::default(),
            period: Period::new(now, Duration::ZERO),
        }
    }

    /// For batch work that may become far dearer at any moment, and so must never earn a high rate.
    pub fn batch_up_to(capacity_max: f64, unit: f64, now: Instant) -> Self {
        Self { capacity_max, unit, ..Self::new(Priority::Batch, now) }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// Whether the limiter holds some requests back, and yet admits clearly more than [`RATE_MIN`].
    pub fn uses_headroom(&self) -> bool {
        !self.waiting.is_empty() && self.limit.is_some_and(|limit| limit > 4.0 * RATE_MIN)
    }

    pub fn is_holding_back(&self) -> bool {
        !self.waiting.is_empty() && self.tokens < 0.0
    }

    /// Lets nothing pass for `time`, and then begins at the least rate.
    pub fn shut(&mut self, time: Duration, now: Instant) {
        (self.limit, self.capacity) = (Some(RATE_MIN), RATE_MIN);
        (self.tokens, self.refilled) = (-RATE_MIN * time.as_secs_f64(), now);
    }

    /// Forgets its limit and its debt.
    pub fn restart(&mut self, now: Instant) {
        let (waiting, capacity_max) = (std::mem::take(&mut self.waiting), self.capacity_max);
        *self = Self { waiting, capacity_max, unit: self.unit, ..Self::new(self.priority, now) };
    }

    /// After an idle time, begins with room for work that has gone by the limiter at `cost_rate` a second.
    pub fn resume(&mut self, cost_rate: f64, now: Instant) {
        if self.waiting.is_empty() && now - self.refilled > IDLE_AFTER {
            self.capacity =
                (2.0 * cost_rate * self.unit).clamp(BATCH_RATE_FIRST, self.capacity_max);
            (self.limit, self.period) = (Some(self.capacity), Period::new(now, Duration::ZERO));
        }
    }

    /// Queues a request on behalf of so many transactions, or gives it back.
    pub fn push(&mut self, flow: Flow, transactions: u32, request: T) -> Result<(), T> {
        let room = self.limit.map_or(f64::MAX, |limit| limit * WAIT_MAX.as_secs_f64() / self.unit);
        let requests_max =
            if self.waiting.is_waiting(flow) { REQUESTS_MAX } else { 2 * REQUESTS_MAX };
        if !self.waiting.has_room(flow, room) || self.waiting.len() >= requests_max {
            return Err(request);
        }
        self.waiting.push(flow, transactions, request);
        Ok(())
    }

    /// The next request that may go now.
    pub fn pop(
        &mut self,
        now: Instant,
        admission: &Admission,
        queueing_delay: Duration,
    ) -> Option<(u32, T)> {
        let heeds_delay = admission.is_crowded || self.priority == Priority::Batch;
        let queueing_delay = if heeds_delay { queueing_delay } else { Duration::ZERO };
        self.period.delay_min = self.period.delay_min.min(queueing_delay);
        self.period.delay_max = self.period.delay_max.max(queueing_delay);
        if now - self.period.began >= STEER_INTERVAL {
            self.steer(now, admission, queueing_delay);
        }
        let share = match self.priority {
            Priority::Batch => {
                rate_factor(queueing_delay, BATCH_DELAY_WANTED, BATCH_DELAY_DRAIN_TIME).min(1.0)
            }
            _ => rate_factor(queueing_delay, DELAY_WANTED, DELAY_DRAIN_TIME),
        };
        let elapsed = now - std::mem::replace(&mut self.refilled, now);
        self.tokens = self.limit.map_or(0.0, |limit| {
            let limit = (limit * share).max(RATE_MIN);
            (self.tokens + limit * elapsed.as_secs_f64()).min(limit * BURST.as_secs_f64())
        });
        if self.tokens < 0.0 {
            self.period.any_waited |= !self.waiting.is_empty();
            return None;
        }
        let (transactions, request) = self.waiting.pop()?;
        self.tokens -= self.unit * f64::from(transactions);
        self.period.started += self.unit * f64::from(transactions);
        Some((transactions, request))
    }

    /// Takes back the charge for a request that has just been popped, and is not served after all.
    pub fn refund(&mut self, transactions: u32) {
        self.tokens += self.unit * f64::from(transactions);
        self.period.started -= self.unit * f64::from(transactions);
    }

    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.waiting.pop()).map(|(_, request)| request)
    }

    fn steer(&mut self, now: Instant, admission: &Admission, queueing_delay: Duration) {
        let mut period = std::mem::replace(&mut self.period, Period::new(now, queueing_delay));
        // The limiter steers only when requests come, so after an idle time the period tells of a
        // load that is gone.
        if now - period.began > IDLE_AFTER && self.waiting.len() <= 1 {
            period = Period::new(period.began, queueing_delay);
        }
        let rate = period.started / (now - period.began).as_secs_f64();
        let must_yield = admission.is_crowded || queueing_delay > DELAY_NOTICEABLE;
        let limit = match self.priority {
            Priority::Batch => Some(self.steer_batch(rate, period.any_waited, must_yield)),
            _ => self.steer_normal(rate, &period, admission.backlog),
        };
        self.capacity = self.capacity.max(RATE_MIN);
        self.limit = limit.map(|limit| limit.max(RATE_MIN));
    }

    /// The backlog sets how far the limit is from the capacity, and the capacity follows the rate.
    fn steer_normal(&mut self, rate: f64, period: &Period, backlog: Duration) -> Option<f64> {
        // A new generation's rate limiter often meets a backlog at once, and must not start from nothing.
        self.steps += 1.0;
        let first_steps = self.steps.recip();
        if self.steps == 1.0 {
            self.capacity_when_open = rate;
        }
        if backlog.max(period.delay_min) < BACKLOG_WANTED && !period.any_waited {
            self.capacity += (rate - self.capacity) * SMOOTHING_WHILE_OPEN.max(first_steps);
            self.capacity_when_open = self.capacity;
            return None;
        } else if backlog < BACKLOG_WANTED / 3 && period.delay_max < DELAY_WANTED {
            self.capacity *= INCREASE_FACTOR;
            if self.capacity < self.capacity_when_open / 2.0 {
                self.capacity_when_open /= 2.0;
                self.capacity = self.capacity_when_open;
            }
        } else {
            probe("proxy: slowed transactions for a backlog");
            self.capacity += (rate - self.capacity) * SMOOTHING.max(first_steps);
        }
        Some(self.capacity * rate_factor(backlog, BACKLOG_WANTED, DRAIN_TIME))
    }

    /// Batch work gives way before any backlog forms, so that normal work is not delayed.
    fn steer_batch(&mut self, rate: f64, any_waited: bool, must_yield: bool) -> f64 {
        let raised = (self.capacity * INCREASE_FACTOR + RATE_MIN).min(self.capacity_max);
        let raised = self.growth_max.map_or(raised, |factor| raised.min(self.capacity * factor));
        self.capacity = match (must_yield, any_waited) {
            (true, _) => self.capacity * BATCH_DECREASE_FACTOR,
            (false, true) => raised,
            (false, false) => raised.min((2.0 * rate).max(BATCH_RATE_FIRST)),
        };
        self.capacity
    }
}

/// The share of the capacity at which a backlog comes to what is `wanted` in about `time`.
fn rate_factor(backlog: Duration, wanted: Duration, time: Duration) -> f64 {
    RATE_FACTOR_MIN.max(1.0 - (backlog.as_secs_f64() - wanted.as_secs_f64()) / time.as_secs_f64())
}

/// The backlog for which normal work is limited to `share` of its recent rate.
pub(super) fn backlog_for(share: f64) -> Duration {
    let seconds = BACKLOG_WANTED.as_secs_f64() + (1.0 - share) * DRAIN_TIME.as_secs_f64();
    let least = if share < SHARE_HELD_MAX { BACKLOG_WANTED / 2 } else { Duration::ZERO };
    Duration::try_from_secs_f64(seconds).unwrap_or_default().max(least)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::{super::fair_queue::tests::flow, *};

    const CAPACITY: f64 = 20_000.0;

    /// A server with a fixed capacity, whose backlog reaches the rate limiters 0.3 s late.
    struct Plant {
        rate_limiters: [RateLimiter<u32>; 2],
        now: Instant,
        backlog: f64,
        news: VecDeque<Admission>,
        /// Whether there are commits, whose queueing delay shows the backlog at once.
        has_delay: bool,
    }

    impl Plant {
        fn new(has_delay: bool) -> Self {
            let now = Instant::default();
            let rate_limiters =
                [Priority::Batch, Priority::Normal].map(|p| RateLimiter::new(p, now));
            Self {
                rate_limiters,
                now,
                backlog: 0.0,
                news: vec![Admission::default(); 300].into(),
                has_delay,
            }
        }

        /// Offers batch and normal work, as multiples of the capacity. Returns the share of the
        /// capacity that each got, and the greatest backlog in seconds.
        fn run(&mut self, seconds: u32, offered: [f64; 2]) -> ([f64; 2], f64) {
            let (mut shares, mut backlog_max) = ([0.0; 2], 0.0f64);
            for _ in 0..seconds * 1000 {
                self.now = self.now + Duration::from_millis(1);
                let admission = self.news.pop_front().unwrap();
                let queueing_delay =
                    Duration::from_secs_f64(self.backlog) * u32::from(self.has_delay);
                for (index, rate_limiter) in self.rate_limiters.iter_mut().enumerate() {
                    for _ in 0..(offered[index] * CAPACITY / 1000.0) as u32 {
                        _ = rate_limiter.push(flow(1, 1), 1, 1);
                    }
                    while rate_limiter.pop(self.now, &admission, queueing_delay).is_some() {
                        self.backlog += 1.0 / CAPACITY;
                        shares[index] += 1.0 / CAPACITY / f64::from(seconds);
                    }
                }
                self.backlog = (self.backlog - 0.001).max(0.0);
                backlog_max = backlog_max.max(self.backlog);
                let (backlog, is_crowded) =
                    (Duration::from_secs_f64(self.backlog), self.backlog > 0.0);
                self.news.push_back(Admission { backlog, is_crowded, ..Admission::default() });
            }
            (shares, backlog_max)
        }
    }

    #[test]
    fn overload_is_met_with_full_use_and_a_short_backlog_and_leaves_no_trace() {
        let mut plant = Plant::new(false);
        plant.run(5, [0.0, 0.5]);
        let (_, first_backlog) = plant.run(10, [0.0, 3.0]);
        let ([_, share], backlog) = plant.run(30, [0.0, 3.0]);
        assert!(first_backlog < 1.5 && share > 0.97 && backlog < 0.2, "{share} {backlog}");
        plant.run(2, [0.0, 0.5]);
        assert_eq!((plant.rate_limiters[1].limit, plant.rate_limiters[1].waiting()), (None, 0));
    }

    #[test]
    fn the_limiter_opens_within_two_seconds_of_a_stall_even_if_it_began_in_one() {
        for seconds_before in [0, 5] {
            let mut plant = Plant::new(true);
            plant.news.iter_mut().for_each(|news| news.backlog = Duration::from_secs(2));
            plant.run(seconds_before, [0.0, 0.7]);
            for _ in 0..5 {
                plant.backlog = 2.0;
                plant.run(1, [0.0, 0.7]);
            }
            plant.backlog = 0.0;
            plant.run(1, [0.0, 0.7]);
            let ([_, share], _) = plant.run(1, [0.0, 0.7]);
            assert!(share > 0.69, "{share}");
        }
    }

    #[test]
    fn a_load_that_ends_abruptly_does_not_slow_the_next() {
        let (mut rate_limiter, at) =
            (RateLimiter::new(Priority::Normal, Instant::default()), |millis| {
                Instant(Duration::from_millis(millis))
            });
        let behind = Admission { backlog: Duration::from_secs(1), ..Admission::default() };
        (0..2).for_each(|_| rate_limiter.push(flow(1, 1), 2, ()).unwrap());
        for now in [100, 199] {
            while rate_limiter.pop(at(now), &behind, Duration::ZERO).is_some() {}
        }
        assert_eq!((rate_limiter.waiting(), rate_limiter.period.any_waited), (0, true));
        for _ in 0..100 {
            rate_limiter.push(flow(1, 1), 100, ()).unwrap();
            assert!(rate_limiter.pop(at(10_000), &Admission::default(), Duration::ZERO).is_some());
        }
    }

    #[test]
    fn queueing_delay_keeps_the_backlog_shorter_still() {
        let mut plant = Plant::new(true);
        plant.run(5, [0.0, 0.5]);
        plant.run(10, [0.0, 3.0]);
        let ([_, share], backlog) = plant.run(30, [0.0, 3.0]);
        assert!(share > 0.99 && backlog < 0.03, "{share} {backlog}");
    }

    #[test]
    fn batch_work_takes_what_is_left_and_no_more() {
        let mut plant = Plant::new(false);
        plant.run(10, [3.0, 0.5]);
        let ([batch, normal], backlog) = plant.run(30, [3.0, 0.5]);
        assert!(batch > 0.25 && normal > 0.49 && backlog < 0.1, "{batch} {normal} {backlog}");
        plant.run(10, [3.0, 3.0]);
        let ([batch, _], _) = plant.run(10, [3.0, 3.0]);
        assert!(batch < 0.01, "{batch}");
    }
}
