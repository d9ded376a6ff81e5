//! How busy the node's event loop is, and how much processor time its machine is denied.

use std::time::Duration;

use ledgerline_runtime::{Instant, MachineTime, Runtime};

const LOAD_INTERVAL: Duration = Duration::from_millis(200);
/// Socket threads take over above the second of these loads, until it is below the first. They take at least a
/// quarter of the event loop's work and cost up to a core, so they are only for a loop that is nearly full.
pub(super) const RELIEF_WHEN_FULL: [f32; 2] = [0.6, 0.9];
/// Where many nodes have a role, commits wait for the busiest. And sockets are half of such a node's work.
pub(super) const RELIEF_AMONG_MANY: [f32; 2] = [0.4, 0.8];
const WITHHELD_INTERVAL: Duration = Duration::from_secs(1);
/// Time counts for half as much after this. So a machine that was denied much under load is remembered for that while
/// it is idle, and gets no role back too soon.
const WITHHELD_HALF_LIFE: Duration = Duration::from_secs(60);
/// Fewer seconds than this prove little.
const WANTED_SECONDS_MIN: f32 = 2.0;

/// Has socket threads relieve the event loop whenever it is busy, until this is dropped.
pub(super) async fn relieve_when_busy(runtime: Runtime, [until, from]: [f32; 2]) {
    let (mut load, mut relief) = (Load::new(&runtime), None);
    loop {
        runtime.tick(LOAD_INTERVAL).await;
        match load.busy_share(&runtime) {
            busy if busy >= from && relief.is_none() => relief = Some(Relief::begin(&runtime)),
            busy if busy < until => relief = None,
            _ => runtime.use_socket_threads(relief.is_some()),
        }
    }
}

struct Relief<'a>(&'a Runtime);

impl<'a> Relief<'a> {
    fn begin(runtime: &'a Runtime) -> Self {
        runtime.use_socket_threads(true);
        Self(runtime)
    }
}

impl Drop for Relief<'_> {
    fn drop(&mut self) {
        self.0.use_socket_threads(false);
    }
}

/// Measures how busy the event loop is, one interval at a time.
pub(super) struct Load {
    /// When this interval began, and for how long the loop had been busy by then.
    since: Instant,
    busy_before: Duration,
    /// How busy the loop was in the interval before this one, from 0 to 1.
    busy_share: f32,
}

impl Load {
    pub fn new(runtime: &Runtime) -> Self {
        Self { since: runtime.now(), busy_before: runtime.usage().busy, busy_share: 0.0 }
    }

    /// Of the last whole interval, from 0 to 1.
    pub fn busy_share(&mut self, runtime: &Runtime) -> f32 {
        let (now, busy) = (runtime.now(), runtime.usage().busy);
        if now - self.since >= LOAD_INTERVAL {
            let share = busy.saturating_sub(self.busy_before).div_duration_f32(now - self.since);
            *self = Self { since: now, busy_before: busy, busy_share: share.min(1.0) };
        }
        self.busy_share
    }
}

/// Measures how much of the processor time that a virtual machine wants its host withholds.
#[derive(Default)]
pub(super) struct Withheld {
    last: Option<(Instant, MachineTime)>,
    worked_seconds: f32,
    withheld_seconds: f32,
}

impl Withheld {
    /// From 0 to 1.
    pub fn share(&mut self, runtime: &Runtime) -> f32 {
        let now = runtime.now();
        if self.last.is_none_or(|(at, _)| now - at >= WITHHELD_INTERVAL)
            && let Some(time) = runtime.machine_time()
            && let Some((at, before)) = self.last.replace((now, time))
        {
            let kept = 0.5f32.powf((now - at).div_duration_f32(WITHHELD_HALF_LIFE));
            let add = |sum: f32, total: Duration, before| {
                sum * kept + total.saturating_sub(before).as_secs_f32()
            };
            self.worked_seconds = add(self.worked_seconds, time.worked, before.worked);
            self.withheld_seconds = add(self.withheld_seconds, time.withheld, before.withheld);
        }
        self.withheld_seconds / WANTED_SECONDS_MIN.max(self.worked_seconds + self.withheld_seconds)
    }
}
