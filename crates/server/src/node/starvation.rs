//! Noticing that this process is kept from running: by a quota, other programs, or its host.
//!
//! Stalls that are each shorter than the patience pass every failure detector, and can still take
//! most of a role's time. The node itself sees them, as timers that ring late although it was not
//! working. One stall alone, however long, is no starvation: the controller knows of that.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use ledgerline_protocol::status::Starvation;
use ledgerline_runtime::Instant;

use crate::host::Host;

/// Timers are late by less than this on any busy machine.
const STALL_MIN: Duration = Duration::from_millis(15);
const NAPS_REMEMBERED: usize = 20;
const NAP_LONGEST_MIN: Duration = Duration::from_millis(100);
/// A node that takes less than this share of a core, and remembers no stall, naps longer.
const IDLE: f32 = 0.02;
const NAP_LONGEST_IDLE: Duration = Duration::from_secs(1);
const STALLS_REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// With each nap, so a stall counts half after some twenty seconds of running.
const STALL_FADING: f32 = 0.998;

pub async fn watch(host: Rc<Host>) {
    let (runtime, mut naps) = (&host.runtime, Naps::default());
    let (mut starved_until, mut is_idle) = (Instant::default(), false);
    loop {
        // Of no fixed length, or they would keep step with a quota's period and never be late.
        let longest = host.orders.read(|orders| orders.hold).max(NAP_LONGEST_MIN);
        let share = 0.1 + 0.9 * runtime.random_fraction();
        let nap = if is_idle { NAP_LONGEST_IDLE } else { longest }.mul_f64(share);
        let (start, cpu) = (runtime.now(), runtime.usage().cpu);
        runtime.sleep(nap).await;
        let (late, worked) = (runtime.now() - (start + nap), runtime.usage().cpu - cpu);
        naps.add(longest.mul_f64(share), late.saturating_sub(worked));
        is_idle = worked < longest.max(nap).mul_f32(IDLE) && naps.longest_stall().is_zero();
        let mut starvation = Starvation { share: naps.share_stalled(), ..host.starvation.get() };
        if starvation.is_severe() {
            starved_until = runtime.now() + STALLS_REMEMBERED_FOR;
        }
        starvation.stall = match runtime.now() < starved_until {
            true => naps.longest_stall().max(starvation.stall.mul_f32(STALL_FADING)),
            false => Duration::ZERO,
        };
        host.starvation.set(starvation);
    }
}

/// The last few *naps*, the sleeps by which the node tests its timers, each with its stall.
#[derive(Default)]
struct Naps(VecDeque<(Duration, Duration)>);

impl Naps {
    fn add(&mut self, nap: Duration, stall: Duration) {
        if self.0.len() == NAPS_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((nap, if stall < STALL_MIN { Duration::ZERO } else { stall }));
    }

    fn longest_stall(&self) -> Duration {
        self.0.iter().map(|&(_, stall)| stall).max().unwrap_or_default()
    }

    fn share_stalled(&self) -> f32 {
        let stalled =
            self.0.iter().map(|&(_, stall)| stall).sum::<Duration>() - self.longest_stall();
        let napped: Duration = self.0.iter().map(|&(nap, _)| nap).sum();
        // A few naps prove little.
        stalled.div_duration_f32(stalled + napped.max(Duration::from_secs(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share_after(stalls: impl IntoIterator<Item = u64>) -> f32 {
        let mut naps = Naps::default();
        for stall in stalls {
            naps.add(Duration::from_millis(50), Duration::from_millis(stall));
        }
        naps.share_stalled()
    }

    #[test]
    fn only_repeated_and_recent_stalls_count() {
        assert_eq!(share_after([0, 0, 60_000, 0]), 0.0);
        assert_eq!(share_after([10; 30]), 0.0);
        assert!(share_after([50; 30]) > 0.45);
        assert_eq!(share_after([50; 30].into_iter().chain([0; 20])), 0.0);
    }
}
