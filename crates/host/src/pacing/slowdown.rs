//! Whether a heavy hitter makes other principals' commits slower than they were.
//!
//! Queues grow long before a thread is saturated. Tenants are promised their latency, and a hot range gets one commit
//! for each round trip. So while such a *rival* is slowed, the heavy hitter's rate is steered to where the cluster's
//! load is only its share. Below that load it is never held, so a rival cannot take the heavy hitter's share either.

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::{fair_queue::Principal, queueing_delay::weight};

/// The time constants of the recent commit time and of the usual one. A rival is forgotten after the second.
const RECENT: Duration = Duration::from_millis(100);
const USUAL: Duration = Duration::from_secs(1);
const SLOWDOWN_MAX: f64 = 1.25;
/// The change of the rate in one step of steering, if the load were off by all of the cluster. It is small, since
/// the load is an average over three seconds.
const GAIN: f64 = 0.05;

/// Times are in seconds.
#[derive(Default)]
pub struct Slowdown {
    /// The last one, and when it committed.
    rival: Option<(Principal, Instant)>,
    recent: f64,
    usual: f64,
}

impl Slowdown {
    /// `rival` commits, and the last payload took `time`.
    pub fn observe(&mut self, rival: Principal, time: Duration, is_any_paced: bool, now: Instant) {
        let elapsed = self.rival.replace((rival, now)).map_or(USUAL, |(_, last)| now - last);
        self.recent += (time.as_secs_f64() - self.recent) * weight(elapsed, RECENT);
        if !is_any_paced {
            self.usual += (self.recent - self.usual) * weight(elapsed, USUAL);
        }
    }

    /// The greatest factor by which `heavy`'s rate may change in a step. `None` if it has no rival.
    pub fn growth_max(&self, heavy: Principal, load_percent: u8, now: Instant) -> Option<f64> {
        let (rival, _) =
            self.rival.filter(|(it, last)| it.id != heavy.id && now - *last < USUAL)?;
        let share = f64::from(heavy.weight) / f64::from(heavy.weight + rival.weight);
        let is_slowed = self.recent > SLOWDOWN_MAX * self.usual;
        Some(if is_slowed {
            1.0 + GAIN * (share - f64::from(load_percent) / 100.0)
        } else {
            f64::INFINITY
        })
    }
}
