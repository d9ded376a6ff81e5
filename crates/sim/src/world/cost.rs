//! What work costs, in runs that measure speed. Runs that look for bugs leave it free.
//!
//! A process has one core. Its tasks take turns in the order in which they woke, as on a real event
//! loop, and each poll keeps the core busy for as long as what it did would take. The simulator
//! sees only polls, sends and bytes, so a role's own work is folded into its price for a byte.
//! A machine's network card sends, and receives, one segment after another at a fixed rate.

use std::{collections::VecDeque, ops::Sub, task::Waker, time::Duration};

use super::Timeline;

#[derive(Clone, Copy, Debug, Default)]
pub struct CpuCosts {
    /// To leave the kernel's sleep, and go back to it.
    pub wake_up: Duration,
    pub poll: Duration,
    /// For each write to a socket, and each read that brings something.
    pub send: Duration,
    pub receive: Duration,
    pub sent_kilobyte: Duration,
    pub received_kilobyte: Duration,
    /// The process's clock shows the work of a poll as it is done, so that the process can time it.
    pub shows_on_clock: bool,
}

/// Totals since a process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuUsage {
    pub busy: Duration,
    pub wake_ups: u64,
    pub polls: u64,
    pub sends: u64,
    pub receives: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Sub for CpuUsage {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            busy: self.busy - earlier.busy,
            wake_ups: self.wake_ups - earlier.wake_ups,
            polls: self.polls - earlier.polls,
            sends: self.sends - earlier.sends,
            receives: self.receives - earlier.receives,
            sent_bytes: self.sent_bytes - earlier.sent_bytes,
            received_bytes: self.received_bytes - earlier.received_bytes,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Transfer {
    Sent(usize),
    Received(usize),
}

pub(super) struct Core {
    pub costs: CpuCosts,
    pub cpu_usage: CpuUsage,
    busy_until: Duration,
    /// The tasks that have woken. The first has an alarm for when the core is free.
    ready: VecDeque<Waker>,
}

impl Core {
    pub fn new(costs: CpuCosts) -> Self {
        Self {
            costs,
            cpu_usage: CpuUsage::default(),
            busy_until: Duration::ZERO,
            ready: VecDeque::new(),
        }
    }

    /// Whether it is this task's turn. If not, `waker` is woken when it is.
    pub fn admit(&mut self, waker: &Waker, timeline: &Timeline) -> bool {
        let now = timeline.now();
        let is_this_task = |ready: &Waker| ready.data() == waker.data();
        if !self.ready.iter().any(is_this_task) {
            self.ready.push_back(waker.clone());
        }
        if !is_this_task(&self.ready[0]) {
            return false;
        }
        if now < self.busy_until {
            timeline.wake_at(self.busy_until, waker.clone());
            return false;
        }
        if now > self.busy_until {
            self.busy_until = now;
            self.cpu_usage.wake_ups += 1;
            self.spend(self.costs.wake_up);
        }
        self.cpu_usage.polls += 1;
        self.spend(self.costs.poll);
        self.ready.pop_front();
        self.ready.front().inspect(|&next| timeline.wake_at(self.busy_until, next.clone()));
        true
    }

    /// Returns when the core will have done it.
    pub fn charge(&mut self, transfer: Transfer) -> Duration {
        let (cpu_usage, costs) = (&mut self.cpu_usage, &self.costs);
        let (count, total, each, kilobyte, bytes) = match transfer {
            Transfer::Sent(bytes) => (
                &mut cpu_usage.sends,
                &mut cpu_usage.sent_bytes,
                costs.send,
                costs.sent_kilobyte,
                bytes,
            ),
            Transfer::Received(bytes) => {
                let CpuUsage { receives, received_bytes, .. } = cpu_usage;
                (receives, received_bytes, costs.receive, costs.received_kilobyte, bytes)
            }
        };
        (*count, *total) = (*count + 1, *total + bytes as u64);
        self.spend(each + kilobyte * bytes as u32 / 1000);
        self.busy_until
    }

    /// The time as the task that is running sees it.
    pub fn time_within_poll(&self, now: Duration) -> Duration {
        if self.costs.shows_on_clock { now.max(self.busy_until) } else { now }
    }

    fn spend(&mut self, time: Duration) {
        self.busy_until += time;
        self.cpu_usage.busy += time;
    }
}

/// Every machine's network card.
#[derive(Default)]
pub(super) struct Interfaces {
    /// Each way. `None` is no limit.
    pub bytes_per_second: Option<u64>,
    /// A card drops some packets while its queue is longer than this.
    pub queue_max: Option<Duration>,
    /// By machine, until when it is busy sending, and receiving.
    busy_until: Vec<[Duration; 2]>,
}

impl Interfaces {
    /// Whether what is sent `now` would meet a full queue.
    pub fn is_full(&self, [from, to]: [usize; 2], now: Duration) -> bool {
        let busy_until = |machine: usize, way: usize| Some(self.busy_until.get(machine)?[way]);
        let busy_until = busy_until(from, 0).max(busy_until(to, 1)).unwrap_or_default();
        from != to && self.queue_max.is_some_and(|queue_max| busy_until > now + queue_max)
    }

    /// Returns when the bytes have passed both cards, their journey aside.
    pub fn carry(&mut self, [from, to]: [usize; 2], bytes: usize, now: Duration) -> Duration {
        let Some(rate) = self.bytes_per_second.filter(|_| from != to) else { return now };
        let time = Duration::from_nanos(bytes as u64 * 1_000_000_000 / rate);
        self.busy_until.resize(self.busy_until.len().max(from.max(to) + 1), Default::default());
        let mut pass = |machine: usize, way: usize| {
            let busy_until = &mut self.busy_until[machine][way];
            *busy_until = now.max(*busy_until) + time;
            *busy_until
        };
        pass(from, 0).max(pass(to, 1))
    }
}
