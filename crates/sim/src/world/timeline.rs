use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use slab::Slab;

/// True time, which no simulated process can see, and the alarms set in it. It also keeps the
/// run's fingerprint: a hash of all that happened, and when.
#[derive(Clone, Default)]
pub struct Timeline(Arc<Shared>);

#[derive(Default)]
struct Shared {
    now_nanos: AtomicU64,
    fingerprint: AtomicU64,
    alarms: Mutex<Alarms>,
}

#[derive(Default)]
struct Alarms {
    /// Cancelled alarms stay here until their time, and are then skipped.
    due: BinaryHeap<Reverse<(u64, Alarm)>>,
    armed: Slab<Armed>,
    serials: u64,
}

struct Armed {
    serial: u64,
    owner: Option<u64>,
    waker: Waker,
}

/// Alarms for one instant ring in the order in which they were set.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Alarm {
    serial: u64,
    slot: usize,
}

impl Alarms {
    fn get(&mut self, alarm: Alarm) -> Option<&mut Armed> {
        self.armed.get_mut(alarm.slot).filter(|armed| armed.serial == alarm.serial)
    }

    fn take(&mut self, alarm: Alarm) -> Option<Waker> {
        self.get(alarm)?;
        Some(self.armed.remove(alarm.slot).waker)
    }
}

impl Timeline {
    /// Since the run began.
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.0.now_nanos.load(Relaxed))
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        Sleep { deadline: self.now() + duration, timer: Timer::new(self.clone(), None) }
    }

    pub fn fingerprint(&self) -> u64 {
        self.0.fingerprint.load(Relaxed)
    }

    pub(super) fn witness(&self, event: u64) {
        let mixed = self.fingerprint().rotate_left(23) ^ event ^ self.0.now_nanos.load(Relaxed);
        self.0.fingerprint.store(mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15), Relaxed);
    }

    pub(super) fn wake_at(&self, time: Duration, waker: Waker) {
        self.set(time, None, waker);
    }

    fn set(&self, time: Duration, owner: Option<u64>, waker: Waker) -> Alarm {
        let mut alarms = self.0.alarms.lock();
        alarms.serials += 1;
        let serial = alarms.serials;
        let alarm = Alarm { serial, slot: alarms.armed.insert(Armed { serial, owner, waker }) };
        alarms.due.push(Reverse((u64::try_from(time.as_nanos()).unwrap_or(u64::MAX), alarm)));
        alarm
    }

    /// Moves on to the next alarm and rings it. False if there is none.
    pub(super) fn advance(&self) -> bool {
        let mut alarms = self.0.alarms.lock();
        while let Some(Reverse((time, alarm))) = alarms.due.pop() {
            if let Some(waker) = alarms.take(alarm) {
                drop(alarms);
                self.0.now_nanos.store(time.max(self.0.now_nanos.load(Relaxed)), Relaxed);
                waker.wake();
                return true;
            }
        }
        false
    }

    /// Rings all of one owner's alarms now, so that it sets them again by its changed clock.
    pub(super) fn ring_early(&self, owner: u64) {
        let mut wakers = Vec::new();
        self.0.alarms.lock().armed.retain(|_, armed| {
            let owned = armed.owner == Some(owner);
            wakers.extend(owned.then(|| armed.waker.clone()));
            !owned
        });
        wakers.into_iter().for_each(Waker::wake);
    }

    pub(super) fn clear(&self) {
        let alarms = std::mem::take(&mut *self.0.alarms.lock());
        drop(alarms);
    }
}

/// Holds at most one alarm, and cancels it when dropped.
pub(super) struct Timer {
    timeline: Timeline,
    owner: Option<u64>,
    alarm: Option<Alarm>,
}

impl Timer {
    pub fn new(timeline: Timeline, owner: Option<u64>) -> Self {
        Self { timeline, owner, alarm: None }
    }

    /// Has `waker` woken by the alarm that is set already, or else by a new one at `time()`.
    pub fn arm(&mut self, waker: &Waker, time: impl FnOnce() -> Duration) {
        if let Some(alarm) = self.alarm
            && let Some(armed) = self.timeline.0.alarms.lock().get(alarm)
        {
            return armed.waker.clone_from(waker);
        }
        self.alarm = Some(self.timeline.set(time(), self.owner, waker.clone()));
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        let waker = self.alarm.and_then(|alarm| self.timeline.0.alarms.lock().take(alarm));
        drop(waker);
    }
}

struct Sleep {
    deadline: Duration,
    timer: Timer,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let deadline = self.deadline;
        if self.timer.timeline.now() >= deadline {
            return Poll::Ready(());
        }
        self.timer.arm(cx.waker(), || deadline);
        Poll::Pending
    }
}
