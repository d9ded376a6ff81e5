//! Noticing that this node's event loop is kept from running: by a quota, other programs, its host,
//! or its own long turns.
//!
//! Stalls that are each shorter than the failure timeout pass every other detector, and can still
//! take most of a role's time. The node sees them itself, as sleeps that end late.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use ledgerline_protocol::status::Stalls;

use super::{
    recent::RecentDelays,
    timing::{INTERVAL, INTERVAL_IDLE, OUTLIER_FACTOR},
    verdicts::FAILURE_TIMEOUT_MAX,
};
use crate::Host;

/// Timers are late by less than this on any busy machine.
const STALL_MIN: Duration = Duration::from_millis(15);
const SLEEPS_REMEMBERED: usize = 20;
/// A node with no role that takes less than this share of a core, and has not just
/// stalled, sleeps longer.
const IDLE: f32 = 0.02;

pub async fn watch(host: Rc<Host>) {
    let (runtime, mut sleeps, mut delays) =
        (&host.runtime, Sleeps::default(), RecentDelays::default());
    let (mut is_idle, mut is_awaited, mut has_stalled) = (false, false, false);
    loop {
        // Sleeps of a fixed length could keep step with a CPU quota's period, and never be late.
        // One that follows a long stall is short, so that a node which runs only for moments soon shows it.
        let fraction = 0.1 + if has_stalled { 0.1 } else { 0.9 } * runtime.random_fraction();
        let sleep = if is_idle { INTERVAL_IDLE } else { INTERVAL }.mul_f64(fraction);
        let (start, before) = (runtime.now(), runtime.usage());
        host.vital_signs.expect_turn_by(is_awaited.then_some(start + sleep));
        runtime.sleep(sleep).await;
        let (now, after) = (runtime.now(), runtime.usage());
        let (late, worked) = (now - (start + sleep), after.cpu - before.cpu);
        delays.add(late, now);
        // A node that is late because it works is saturated, and its role would be as heavy anywhere.
        // The work of its other threads is no such excuse.
        let stall = late.saturating_sub(after.thread_cpu - before.thread_cpu);
        sleeps.add(INTERVAL.mul_f64(fraction), stall);
        has_stalled = stall > INTERVAL / 2;
        let has_role =
            host.cluster_state().is_some_and(|it| it.pipeline().any(|it| *it == host.info.process));
        is_awaited = has_role || host.controller.read(|it| it.as_ref() == Some(host.address()));
        is_idle = !is_awaited
            && worked < INTERVAL.max(sleep).mul_f32(IDLE)
            && sleeps.longest_stall().is_zero();
        host.stalls.set(Stalls { share: sleeps.share_stalled(), recurring: delays.recurring(now) });
        host.present_stall.set(delays.present(now));
        let usual = delays.recurring(now).min(delays.present(now));
        host.rpc.stall().set(usual);
        host.lateness.set((usual * OUTLIER_FACTOR).min(FAILURE_TIMEOUT_MAX));
    }
}

/// The last few sleeps, each with the stall at its end.
#[derive(Default)]
struct Sleeps(VecDeque<(Duration, Duration)>);

impl Sleeps {
    fn add(&mut self, sleep: Duration, stall: Duration) {
        if self.0.len() == SLEEPS_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((sleep, if stall < STALL_MIN { Duration::ZERO } else { stall }));
    }

    fn longest_stall(&self) -> Duration {
        self.0.iter().map(|&(_, stall)| stall).max().unwrap_or_default()
    }

    /// The share of time lost to stalls, without the longest, so that one freeze does not count.
    fn share_stalled(&self) -> f32 {
        let stalled =
            self.0.iter().map(|&(_, stall)| stall).sum::<Duration>() - self.longest_stall();
        let slept: Duration = self.0.iter().map(|&(sleep, _)| sleep).sum();
        // A few sleeps prove little.
        stalled.div_duration_f32(stalled + slept.max(INTERVAL_IDLE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share_after(stalls: impl IntoIterator<Item = u64>) -> f32 {
        let mut sleeps = Sleeps::default();
        for stall in stalls {
            sleeps.add(Duration::from_millis(50), Duration::from_millis(stall));
        }
        sleeps.share_stalled()
    }

    #[test]
    fn only_repeated_and_recent_stalls_count() {
        assert_eq!(share_after([0, 0, 60_000, 0]), 0.0);
        assert_eq!(share_after([10; 30]), 0.0);
        assert!(share_after([50; 30]) > 0.45);
        assert_eq!(share_after([50; 30].into_iter().chain([0; 20])), 0.0);
    }
}
