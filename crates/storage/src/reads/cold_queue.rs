//! The order in which cold gets go to the disk.
//!
//! A crowd of devices that reconnect can ask for a tenth of a second of the disk's time at once. Only a few gets are
//! let through at a time, so the backlog waits here, and not in the kernel ahead of a log's sync. Groups are taken from
//! its two ends in turn: later gets pass it with up to half of the disk's time, and none waits for ever.
//! Each tenant has such a backlog of its own, and they share the disk by their weights.

use ledgerline_host::pacing::fair_queue::{FairQueue, Principal};

/// The engine joins the reads of a group whose values are neighbours on disk.
const GETS_IN_A_GROUP: usize = 16;
/// No group begins while this many gets are with the engine.
const IN_FLIGHT_MAX: usize = 24;

pub struct ColdQueue<T> {
    waiting: FairQueue<T>,
    in_flight: usize,
    is_claimed: bool,
    took_oldest: bool,
}

impl<T> Default for ColdQueue<T> {
    fn default() -> Self {
        Self { waiting: FairQueue::default(), in_flight: 0, is_claimed: false, took_oldest: false }
    }
}

impl<T> ColdQueue<T> {
    pub fn push(&mut self, principal: Principal, get: T) {
        self.waiting.push(principal, 1, get);
    }

    /// Says whether a group may begin. If so, the caller must [take](Self::take_group) it.
    pub fn claim_group(&mut self) -> bool {
        let is_due = !self.is_claimed && !self.waiting.is_empty() && self.in_flight < IN_FLIGHT_MAX;
        self.is_claimed |= is_due;
        is_due
    }

    pub fn take_group(&mut self) -> Vec<T> {
        let count = self.waiting.len().min(GETS_IN_A_GROUP);
        let takes_oldest = !self.took_oldest || count == self.waiting.len();
        (self.is_claimed, self.took_oldest) = (false, takes_oldest);
        self.in_flight += count;
        let pop = if takes_oldest { FairQueue::pop } else { FairQueue::pop_newest };
        let mut group = Vec::from_iter((0..count).filter_map(|_| Some(pop(&mut self.waiting)?.1)));
        if !takes_oldest {
            group.reverse();
        }
        group
    }

    pub fn on_finished(&mut self, count: usize) {
        self.in_flight -= count;
    }
}

#[cfg(test)]
fn tenant(weight: u32) -> Principal {
    Principal { id: ledgerline_runtime::ClientId(weight.into()), weight }
}

#[test]
fn tenants_share_the_disk_by_weight_however_many_gets_each_has_waiting() {
    let mut queue = ColdQueue::default();
    for (weight, gets) in [(1, 5000), (3, 500)] {
        (0..gets).for_each(|_| queue.push(tenant(weight), weight));
    }
    let served = (0..25).flat_map(|_| queue.take_group());
    assert_eq!(served.filter(|weight| *weight == 3).count(), 300);
}

#[test]
fn later_gets_pass_a_backlog_and_do_not_starve_it() {
    let (mut queue, mut groups) = (ColdQueue::default(), std::collections::VecDeque::new());
    (0..1000).for_each(|get| queue.push(tenant(1), get));
    let mut answered = Vec::new();
    for later in 1000..1200 {
        queue.push(tenant(1), later);
        while queue.claim_group() {
            groups.push_back(queue.take_group());
        }
        assert!(queue.in_flight < IN_FLIGHT_MAX + GETS_IN_A_GROUP);
        let group = groups.pop_front().unwrap();
        queue.on_finished(group.len());
        answered.extend(group);
        assert!(later < 1003 || answered.contains(&(later - 3)), "{later}");
    }
    assert!((0..1000).all(|get| answered.contains(&get)));
}
