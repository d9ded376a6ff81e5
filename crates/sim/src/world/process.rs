use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::future::BoxFuture;
use ledgerline_protocol::status::Cores;
use parking_lot::Mutex;

use super::{
    CpuCosts, CpuUsage, SimRng, Timeline,
    cost::{Core, Transfer},
    executor::Inbox,
    timeline::Timer,
};

/// A process that is polled this often in one instant is made to wait, so that even a loop that
/// never sleeps lets time pass.
const POLLS_IN_AN_INSTANT_MAX: u32 = 200;
const SPIN_PAUSE: Duration = Duration::from_micros(200);

/// How a process's clock and scheduler behave while nothing is being done to them.
#[derive(Clone, Copy, Debug)]
pub struct Scheduling {
    /// The most by which its clock's rate may differ from 1.
    pub drift: f64,
    /// If not, its time of day goes by its own clock, which is days off, and drifts and leaps.
    pub knows_time_of_day: bool,
    /// Its timers fire on multiples of this, as a timer wheel's do.
    pub timer_tick: Duration,
    /// The chance that it has to wait for a core when it wakes.
    pub stall_chance: f64,
    pub stall_max: Duration,
}

impl Scheduling {
    pub const PERFECT: Self = Self {
        drift: 0.0,
        knows_time_of_day: true,
        timer_tick: Duration::from_nanos(1),
        stall_chance: 0.0,
        stall_max: Duration::ZERO,
    };
}

/// One run of one program, with a clock of its own. Clones are the same process.
#[derive(Clone)]
pub struct Process(Arc<Shared>, Thread);

/// Where the tasks run that are spawned through one clone of a [`Process`].
#[derive(Clone, Copy, PartialEq)]
enum Thread {
    EventLoop,
    /// It mostly sleeps, so its work is free, and only a pause of the whole process holds it up.
    Side,
}

struct Shared {
    id: u64,
    name: String,
    timeline: Timeline,
    inbox: Arc<Inbox>,
    rng: SimRng,
    scheduling: Scheduling,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    clock: Clock,
    time_of_day_error: Duration,
    dead: bool,
    pauses: u32,
    /// The tasks that woke during a pause.
    parked: Vec<Waker>,
    stalled_until: Duration,
    last_poll: Duration,
    polls_in_this_instant: u32,
    polls: u64,
    /// The process's core. Without one, its work takes no time.
    core: Option<Core>,
    shared_cores: Option<Cores>,
    withheld_share: Option<f32>,
}

/// Read `reading` at true time `at`, and has run at `rate` since.
#[derive(Clone, Copy, Default)]
struct Clock {
    at: Duration,
    reading: Duration,
    rate: f64,
}

impl Clock {
    fn read(&self, now: Duration) -> Duration {
        self.reading + Duration::from_nanos((nanos(now - self.at) * self.rate) as u64)
    }

    fn reaches(&self, reading: Duration) -> Duration {
        let wait = nanos(reading.saturating_sub(self.reading)) / self.rate;
        self.at + Duration::from_nanos((wait as u64).saturating_add(2))
    }
}

fn nanos(duration: Duration) -> f64 {
    duration.as_secs() as f64 * 1e9 + f64::from(duration.subsec_nanos())
}

impl Process {
    pub(super) fn new(
        name: String,
        timeline: Timeline,
        inbox: Arc<Inbox>,
        rng: SimRng,
        scheduling: Scheduling,
    ) -> Self {
        let rate = 1.0 + scheduling.drift * (2.0 * rng.fraction() - 1.0);
        let clock = Clock { at: timeline.now(), reading: rng.millis(1e-3, 1e9), rate };
        let state = Mutex::new(State { clock, ..State::default() });
        Self(
            Arc::new(Shared { id: rng.u64(), name, timeline, inbox, rng, scheduling, state }),
            Thread::EventLoop,
        )
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The simulation's true time, which is not what the process's own clock says.
    pub fn true_time(&self) -> Duration {
        self.0.timeline.now()
    }

    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn is_dead(&self) -> bool {
        self.0.state.lock().dead
    }

    /// A measure of the work that it has done.
    pub fn polls(&self) -> u64 {
        self.0.state.lock().polls
    }

    /// From now on its work takes time. A later call changes the prices.
    pub fn charge_for_cpu(&self, costs: CpuCosts) {
        self.0.state.lock().core.get_or_insert_with(|| Core::new(costs)).costs = costs;
    }

    /// From now on it says that it runs on these. That does not slow it.
    pub fn claim_cores(&self, cores: Cores) {
        self.0.state.lock().shared_cores = Some(cores);
    }

    /// Has the process say that its host withholds this share of its processor time. It is no slower for that.
    pub fn claim_withheld_share(&self, share: f32) {
        self.0.state.lock().withheld_share = Some(share);
    }

    pub(super) fn claimed_withheld_share(&self) -> Option<f32> {
        self.0.state.lock().withheld_share
    }

    pub(super) fn claimed_cores(&self) -> Option<Cores> {
        self.0.state.lock().shared_cores
    }

    /// `None` if its work is free.
    pub fn cpu_usage(&self) -> Option<CpuUsage> {
        self.0.state.lock().core.as_ref().map(|core| core.cpu_usage)
    }

    /// Returns when it will have done so, unless its work is free.
    pub(super) fn charge(&self, transfer: Transfer) -> Option<Duration> {
        if self.1 == Thread::Side {
            return None;
        }
        self.0.state.lock().core.as_mut().map(|core| core.charge(transfer))
    }

    pub(super) fn side_thread(&self) -> Self {
        Self(self.0.clone(), Thread::Side)
    }

    /// Keeps only the event loop from running, as a scheduler or a deadlock does.
    pub fn stall_event_loop(&self, length: Duration) {
        self.0.state.lock().stalled_until = self.0.timeline.now() + length;
    }

    /// Pauses nest.
    pub fn pause(&self) {
        self.0.state.lock().pauses += 1;
    }

    pub fn resume(&self) {
        let mut state = self.0.state.lock();
        state.pauses -= 1;
        let parked = std::mem::take(&mut state.parked);
        drop(state);
        // After a long pause, a real process finds its timers and sockets ready in no set order.
        self.0.rng.sample(parked, usize::MAX).into_iter().for_each(Waker::wake);
    }

    pub fn leap_clock(&self, by: Duration) {
        self.adjust_clock(|clock| clock.reading += by);
    }

    /// Sets the time of day ahead, and leaves the monotonic clock alone.
    pub fn step_time_of_day(&self, by: Duration) {
        self.0.state.lock().time_of_day_error += by;
    }

    pub fn set_clock_rate(&self, rate: f64) {
        self.adjust_clock(|clock| clock.rate = rate);
    }

    fn adjust_clock(&self, adjust: impl FnOnce(&mut Clock)) {
        let now = self.0.timeline.now();
        let mut state = self.0.state.lock();
        state.clock = Clock { at: now, reading: state.clock.read(now), ..state.clock };
        adjust(&mut state.clock);
        drop(state);
        self.0.timeline.ring_early(self.0.id);
    }

    pub(super) fn rng(&self) -> &SimRng {
        &self.0.rng
    }

    pub(super) fn read_clock(&self) -> Duration {
        let (state, now) = (self.0.state.lock(), self.0.timeline.now());
        let core = state.core.as_ref().filter(|_| self.1 != Thread::Side);
        state.clock.read(core.map_or(now, |core| core.time_within_poll(now)))
    }

    pub(super) fn time_of_day(&self) -> Duration {
        let error = self.0.state.lock().time_of_day_error;
        error
            + if self.0.scheduling.knows_time_of_day { self.true_time() } else { self.read_clock() }
    }

    pub(super) fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep_by_ticks(duration, self.0.scheduling.timer_tick)
    }

    /// An exact sleep is exact only in runs that measure speed. The others show that nothing
    /// depends on it.
    pub(super) fn sleep_exactly(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match self.cpu_usage() {
            Some(_) => self.sleep_by_ticks(duration, Duration::from_nanos(1)),
            None => self.sleep(duration),
        }
    }

    fn sleep_by_ticks(&self, duration: Duration, tick: Duration) -> BoxFuture<'static, ()> {
        let tick = tick.as_nanos() as u64;
        let deadline = self.read_clock().saturating_add(duration).as_nanos();
        let deadline = deadline.min(u128::from(u64::MAX / 4)) as u64;
        Box::pin(Sleep {
            deadline: Duration::from_nanos(deadline.next_multiple_of(tick)),
            timer: Timer::new(self.0.timeline.clone(), Some(self.0.id)),
            process: self.clone(),
        })
    }

    pub(super) fn spawn(&self, task: BoxFuture<'static, ()>) {
        if !self.is_dead() {
            self.0.inbox.spawn(self.clone(), task);
        }
    }

    pub(super) fn mark_dead(&self) {
        let mut state = self.0.state.lock();
        state.dead = true;
        state.parked.clear();
    }

    /// Whether a task that has woken may run now. If not, `waker` is woken when it may.
    pub(super) fn admit(&self, waker: &Waker) -> bool {
        let Shared { timeline, rng, scheduling, state, .. } = &*self.0;
        let (mut state, now) = (state.lock(), timeline.now());
        if state.pauses > 0 {
            state.parked.push(waker.clone());
            return false;
        }
        if self.1 == Thread::Side {
            return true;
        }
        if now > state.last_poll {
            (state.last_poll, state.polls_in_this_instant) = (now, 0);
            if now > state.stalled_until && rng.chance(scheduling.stall_chance) {
                state.stalled_until = now + scheduling.stall_max.mul_f64(rng.fraction().powi(3));
            }
        }
        if state.polls_in_this_instant == POLLS_IN_AN_INSTANT_MAX {
            state.stalled_until = now + SPIN_PAUSE;
        }
        if now < state.stalled_until {
            timeline.wake_at(state.stalled_until, waker.clone());
            return false;
        }
        if state.core.as_mut().is_some_and(|core| !core.admit(waker, timeline)) {
            return false;
        }
        state.polls_in_this_instant += 1;
        state.polls += 1;
        true
    }
}

struct Sleep {
    /// By the process's clock.
    deadline: Duration,
    timer: Timer,
    process: Process,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let (clock, deadline) = (self.process.0.state.lock().clock, self.deadline);
        if clock.read(self.process.0.timeline.now()) >= deadline {
            return Poll::Ready(());
        }
        self.timer.arm(cx.waker(), || clock.reaches(deadline));
        Poll::Pending
    }
}
