//! Finds the client that harms others who are promised their latency, and the rate that it may keep.
//!
//! A *flood* is a [`Dominant`] client that has saturated the cluster beside a *rival*, or that makes many operations which
//! may copy a large value. A rival is another tenant, or the holder of a turn. Even one commit in flight at a time can double
//! a rival's latency, so a flood is held by a rate, which that latency steers.

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::{
    accounts::{Dominant, UNBOUNDED_BYTES},
    fair_queue::Principal,
    limit::{RATE_MIN, weight},
};

/// By this part may a flood slow others, which keeps the slowest under twice their time, and by more as its share exceeds
/// its rival's.
const SLOWDOWN_MAX: f64 = 0.07;
/// In each time constant its rate grows by at most this part. It falls by as much while the cluster is saturated.
const GAIN: f64 = 0.2;
const TIME_CONSTANT: Duration = Duration::from_millis(175);
/// It keeps this share of the throughput at which it was found, however slow its rival is.
const SHARE_MIN: f64 = 0.1;
/// Appends may move on from small values to large ones, and storage must then get through what is let in before that is known.
const RATE_MAX: f64 = 5000.0 * UNBOUNDED_BYTES as f64;
/// A dominant client that makes more such operations in a second is a flood.
const COPIES_HARMLESS: f64 = 500.0;
/// For this long after its last request, a client counts as present.
pub const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Floods {
    /// With its least rate.
    flood: Option<(Dominant, f64)>,
    /// Until when which rival is present.
    rival: Option<(Principal, Instant)>,
    /// How many operations that may copy a large value the dominant client has lately made in a second.
    copies: f64,
    throughput: f64,
}

/// What has happened in a step.
pub struct Step {
    pub elapsed: Duration,
    /// The flood's cost that has passed, and whether more has lately waited.
    pub passed: f64,
    pub is_held: bool,
    /// The part by which others are slower than usual.
    pub slowdown: f64,
    pub is_crowded: bool,
}

impl Floods {
    pub fn flood(&self) -> Option<Dominant> {
        self.flood.map(|(flood, _)| flood)
    }

    pub fn on_rival(&mut self, rival: Principal, now: Instant) {
        self.rival = Some((rival, now + RECENT));
    }

    pub fn on_copies(&mut self, count: usize) {
        self.copies += count as f64;
    }

    /// The flood's next rate, which is infinite if there is none. `throughput` is that of ordinary work.
    pub fn steer(
        &mut self,
        step: Step,
        dominant: Option<Dominant>,
        throughput: f64,
        now: Instant,
    ) -> f64 {
        let Step { elapsed, passed, is_held, slowdown, is_crowded } = step;
        self.copies *= 1.0 - weight(elapsed, RECENT);
        let rate = passed / elapsed.as_secs_f64();
        self.throughput += (rate - self.throughput) * weight(elapsed, TIME_CONSTANT);
        let held = self.flood().filter(|_| is_held);
        let suspect = held.or(dominant);
        let rival = self.rival.filter(|(rival, until)| {
            now < *until && suspect.is_some_and(|it| it.principal() != *rival)
        });
        let is_harmful =
            self.copies > COPIES_HARMLESS || (is_crowded || held.is_some()) && rival.is_some();
        let least = self.flood.map_or(throughput.min(RATE_MAX) * SHARE_MIN, |(_, least)| least);
        self.flood = suspect.filter(|_| is_harmful).map(|flood| (flood, least));
        let Some((flood, _)) = self.flood else { return f64::INFINITY };
        let shares = rival.map_or(f64::MAX, |(rival, _)| {
            f64::from(flood.principal().weight) / f64::from(rival.weight)
        });
        let room = if is_crowded { -1.0 } else { 1.0 - slowdown / SLOWDOWN_MAX / shares.max(1.0) };
        (self.throughput * (1.0 + GAIN * room.min(1.0))).clamp(least, RATE_MAX).max(RATE_MIN)
    }
}
