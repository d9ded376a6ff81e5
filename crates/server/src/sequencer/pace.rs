//! How often batches begin, and how often the watermark moves. Both bound the cluster's messages
//! under load, and neither makes anyone wait under a light one.

use std::time::Duration;

use ledgerline_runtime::Instant;

const BATCH_INTERVAL: Duration = Duration::from_micros(200);
/// How far either may run ahead of its pace.
const BURST: Duration = Duration::from_millis(2);
/// A storage server gets at most one message from the logs in this time.
const DELIVERY_INTERVAL: Duration = Duration::from_millis(1);
/// Where batches are slow, the network or the nodes are crowded, and a longer rest is both needed
/// and little felt. So a rest may be this share of a batch's time, up to the limit.
const REST_DIVISOR: u32 = 2;
const SLOW_REST_MAX: Duration = Duration::from_millis(20);
/// A batch's time is averaged over about this many.
const SMOOTHING: u32 = 64;

#[derive(Default)]
pub struct BatchPace(Debt);

impl BatchPace {
    /// How long one more batch must wait.
    pub fn wait(&mut self, now: Instant) -> Duration {
        self.0.add(BATCH_INTERVAL, now)
    }
}

pub struct WatermarkPace {
    teams: usize,
    /// From its number to its third copy.
    batch_time: Duration,
    debt: Debt,
}

impl WatermarkPace {
    pub fn new(teams: usize) -> Self {
        Self { teams, batch_time: Duration::ZERO, debt: Debt::default() }
    }

    pub fn observe(&mut self, batch_time: Duration) {
        self.batch_time = (self.batch_time * (SMOOTHING - 1) + batch_time) / SMOOTHING;
    }

    /// How long the watermark should stay after a step over so many batches. A step costs a message
    /// from each team that it passes, and no more for passing a team many times.
    pub fn rest_after(&mut self, batches: usize, now: Instant) -> Duration {
        // One team serves few proxies, which already space their batches out.
        if self.teams == 1 {
            return Duration::ZERO;
        }
        let slow_rest = (self.batch_time / REST_DIVISOR).min(SLOW_REST_MAX);
        let each = DELIVERY_INTERVAL.max(slow_rest / self.teams as u32);
        self.debt.add(each * batches.min(self.teams) as u32, now)
    }
}

/// When all that has been done so far would have been due.
#[derive(Default)]
struct Debt(Instant);

impl Debt {
    /// Returns the time until the debt is within a burst.
    fn add(&mut self, cost: Duration, now: Instant) -> Duration {
        self.0 = self.0.max(now) + cost;
        self.0 - (now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The messages that a storage server gets in a second, and the longest rest.
    fn second(teams: usize, batches: u32, batch_time: Duration) -> (usize, Duration) {
        let mut pace = WatermarkPace::new(teams);
        (0..1000).for_each(|_| pace.observe(batch_time));
        let (mut durable, mut messages) = (0, 0);
        let (mut rests_until, mut longest) = (Instant::default(), Duration::ZERO);
        for now in (0..batches).map(|n| Instant(Duration::from_secs(1) * n / batches)) {
            durable += 1;
            if now >= rests_until {
                messages += durable.min(teams);
                let rest = pace.rest_after(std::mem::take(&mut durable), now);
                (rests_until, longest) = (now + rest, longest.max(rest));
            }
        }
        (messages, longest)
    }

    #[test]
    fn the_watermark_rests_only_where_that_saves_messages() {
        let (quick, slow) = (Duration::from_millis(2), Duration::from_millis(100));
        assert_eq!(second(1, 5000, slow), (5000, Duration::ZERO));
        assert_eq!(second(10, 800, quick), (800, Duration::ZERO));
        let (messages, longest) = second(10, 5000, quick);
        assert!(messages < 1100 && longest <= Duration::from_millis(10), "{messages} {longest:?}");
        let (messages, longest) = second(10, 5000, slow);
        assert!(messages < 550 && longest <= SLOW_REST_MAX, "{messages} {longest:?}");
    }
}
