//! Clusters that have far more nodes than cores.
//!
//! There the controller gets no more of a core than any other node, and has all of them to answer. If
//! it is deposed for being late, every node turns to every coordinator, and then none of those is
//! punctual again. Stalls show that too late, so such a cluster has a *core wait*, which is zero in
//! any other. It is the least failure timeout, and it slows all that nodes ask of the coordinators.
//!
//! It follows from the cores that nodes say they share. But they cannot see a hypervisor or other
//! programs, and until there is a controller nobody counts them. So a node also assumes it once more
//! controllers have been late than two bad machines explain, or if it stalls while many seek one.

use std::time::Duration;

use ledgerline_protocol::{Address, limits::COPIES};
use ledgerline_runtime::Instant;

/// A node may wait this long for each node that shares its core: a few of the kernel's time slices.
pub const WAIT_FOR_EACH_NODE: Duration = Duration::from_millis(10);
/// Being stuck does not shorten the core wait, so it must leave time for a cure.
pub const WAIT_MAX: Duration = Duration::from_secs(1);
const SIGN_REMEMBERED: Duration = Duration::from_secs(15);
const SWAMPING_SEEKERS: usize = 64;

/// The signs of a crowd that one node has seen for itself.
#[derive(Default)]
pub struct Crowding {
    /// The last few that it has given up, and when. The latest is last.
    late_controllers: Vec<(Address, Instant)>,
    /// How many nodes are waiting for it to say whether it is the controller.
    seekers: usize,
    last_swamped: Option<Instant>,
}

impl Crowding {
    pub fn on_late_controller(&mut self, controller: &Address, now: Instant) {
        let late = &mut self.late_controllers;
        late.retain(|(other, _)| other != controller);
        late.push((controller.clone(), now));
        late.drain(..late.len().saturating_sub(COPIES));
    }

    pub fn on_seeker(&mut self, has_just_stalled: bool, now: Instant) {
        self.seekers += 1;
        if has_just_stalled && self.seekers >= SWAMPING_SEEKERS {
            self.last_swamped = Some(now);
        }
    }

    pub fn on_seeker_answered(&mut self) {
        self.seekers -= 1;
    }

    pub fn core_wait(&self, now: Instant) -> Duration {
        let is_recent = |at: Instant| now - at < SIGN_REMEMBERED;
        let late = self.late_controllers.iter().filter(|&&(_, at)| is_recent(at)).count();
        let is_crowded = late == COPIES || self.last_swamped.is_some_and(is_recent);
        if is_crowded { WAIT_MAX } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> Instant {
        Instant(Duration::from_secs(second))
    }

    #[test]
    fn two_late_controllers_prove_nothing_and_three_are_soon_forgotten() {
        let mut crowding = Crowding::default();
        for (second, address) in (0..).zip(["a:1", "b:1", "a:1", "b:1"]) {
            crowding.on_late_controller(&Address::new(address), at(second));
        }
        assert_eq!(crowding.core_wait(at(4)), Duration::ZERO);
        crowding.on_late_controller(&Address::new("c:1"), at(4));
        assert_eq!([4, 17].map(|it| crowding.core_wait(at(it))), [WAIT_MAX, Duration::ZERO]);
    }

    #[test]
    fn it_takes_both_many_seekers_and_a_stall_to_swamp_a_node() {
        let wait = |seekers, has_stalled| {
            let mut crowding = Crowding::default();
            (0..seekers).for_each(|_| crowding.on_seeker(has_stalled, at(0)));
            crowding.core_wait(at(1)).as_secs()
        };
        assert_eq!([wait(9, true), wait(999, false), wait(999, true)], [0, 0, 1]);
    }
}
