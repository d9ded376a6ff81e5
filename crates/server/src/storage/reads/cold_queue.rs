//! The order in which cold gets go to the disk.
//!
//! A crowd of devices that reconnect can ask for a tenth of a second of the disk's time at once. Only a few gets are
//! let through at a time, so the backlog waits here, and not in the kernel ahead of a log's sync. Groups are taken from
//! its two ends in turn: later gets pass it with up to half of the disk's time, and none waits for ever.

use std::collections::VecDeque;

/// The engine joins the reads of a group whose values are neighbours on disk.
const GETS_IN_A_GROUP: usize = 16;
/// No group begins while this many gets are with the engine.
const IN_FLIGHT_MAX: usize = 24;

pub struct ColdQueue<T> {
    waiting: VecDeque<T>,
    in_flight: usize,
    is_claimed: bool,
    took_oldest: bool,
}

impl<T> Default for ColdQueue<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), in_flight: 0, is_claimed: false, took_oldest: false }
    }
}

impl<T> ColdQueue<T> {
    pub fn push(&mut self, get: T) {
        self.waiting.push_back(get);
    }

    /// Says whether a group may begin. If so, the caller must [take](Self::take_group) it.
    pub fn claim_group(&mut self) -> bool {
        let is_due = !self.is_claimed && !self.waiting.is_empty() && self.in_flight < IN_FLIGHT_MAX;
        self.is_claimed |= is_due;
        is_due
    }

    pub fn take_group(&mut self) -> Vec<T> {
        let count = self.waiting.len().min(GETS_IN_A_GROUP);
        let first = if self.took_oldest { self.waiting.len() - count } else { 0 };
        (self.is_claimed, self.took_oldest) = (false, first == 0);
        self.in_flight += count;
        self.waiting.drain(first..first + count).collect()
    }

    pub fn on_finished(&mut self, count: usize) {
        self.in_flight -= count;
    }
}

#[test]
fn later_gets_pass_a_backlog_and_do_not_starve_it() {
    let (mut queue, mut groups) = (ColdQueue::default(), VecDeque::new());
    (0..1000).for_each(|get| queue.push(get));
    let mut answered = Vec::new();
    for later in 1000..1200 {
        queue.push(later);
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
