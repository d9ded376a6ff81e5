//! How much silence counts as a failure.
//!
//! Never less than the setting, and more in two cases:
//!
//! - The pipeline has to make do with starved nodes. They say how long their stalls are.
//! - There have been *false alarms*: recoveries on account of a node that was soon well again. Each
//!   beyond the first few doubles it, and only one is forgotten in a minute, so a cluster that
//!   stays slow has one a minute.

use std::time::Duration;

use ledgerline_protocol::messages::control::Orders;
use ledgerline_runtime::Instant;

const FALSE_ALARMS_TOLERATED: u32 = 2;
const FALSE_ALARM_LASTS: Duration = Duration::from_secs(60);
const DOUBLINGS_MAX: u32 = 4;
/// The patience is at least this many times the longest stall.
const STALLS_BORNE: u32 = 2;
/// Alarms that come within this many times the least patience of each other look like a loop. The
/// accused then has that long to show that it was only slow.
const LOOP_PATIENCES: u32 = 8;

pub struct Patience {
    least: Duration,
    /// The longest that a node with a role says that it stalls.
    stall: Duration,
    pub false_alarms: u32,
    /// When the number of false alarms last changed.
    counted: Instant,
    last_alarm: Option<Instant>,
}

impl Patience {
    /// From the last controller's orders: a cluster so slow that it keeps losing controllers must
    /// grow patient too.
    pub fn inherit(least: Duration, orders: &Orders, now: Instant) -> Self {
        let stall = if orders.failure_timeout > least {
            orders.failure_timeout / STALLS_BORNE
        } else {
            Duration::ZERO
        };
        Self { least, stall, false_alarms: orders.false_alarms, counted: now, last_alarm: None }
    }

    pub fn current(&self) -> Duration {
        let doublings = self.false_alarms.saturating_sub(FALSE_ALARMS_TOLERATED).min(DOUBLINGS_MAX);
        let most = self.least * (1 << DOUBLINGS_MAX);
        (self.least * (1 << doublings)).max(self.stall.min(most) * STALLS_BORNE).min(most)
    }

    /// Whether false alarms keep coming, as they do when nodes stall too seldom to count as starved.
    pub fn is_tried(&self) -> bool {
        self.false_alarms >= FALSE_ALARMS_TOLERATED
    }

    pub fn adapt(&mut self, stall: Duration, now: Instant) {
        self.stall = stall;
        if now - self.counted >= FALSE_ALARM_LASTS {
            (self.false_alarms, self.counted) = (self.false_alarms.saturating_sub(1), now);
        }
    }

    /// Returns how soon the accused must be well again for the alarm to be a false one. Usually
    /// that is when twice the patience would have been enough.
    pub fn note_alarm(&mut self, now: Instant) -> Duration {
        let long = (self.least * LOOP_PATIENCES).max(self.current());
        let is_loop = self.last_alarm.replace(now).is_some_and(|last| now - last < long);
        if is_loop { long } else { self.current() }
    }

    pub fn note_false_alarm(&mut self, now: Instant) {
        self.false_alarms = (self.false_alarms + 1).min(FALSE_ALARMS_TOLERATED + DOUBLINGS_MAX);
        self.counted = now;
    }
}
