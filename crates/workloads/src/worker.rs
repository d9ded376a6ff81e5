//! Offers a workload's transactions to one client, and records how each went.
//!
//! In an open loop, arrivals follow a Poisson schedule that never waits for the store, and
//! latency runs from the scheduled moment. So a stall is charged to every transaction that it
//! delays, including those that the worker itself was too busy to start.

use std::{
    cell::{Cell, RefCell},
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use ledgerline_layers::{Error, Result, Store, Transaction, range_of};
use ledgerline_runtime::{Instant, Runtime, race};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use crate::{
    Call, Waits, Workload,
    trace::{Trace, Traced},
    workload::scatter,
};

/// How many parts one worker loads or audits at once.
const PARTS_IN_FLIGHT: usize = 8;
/// Arrivals closer together than this share a wake-up.
const SLEEP_MIN: Duration = Duration::from_micros(100);
/// How soon a waiting worker notices that the run has been stopped.
const SLEEP_MAX: Duration = Duration::from_millis(100);
/// Keeps a closed-loop client from spinning on an error that comes at once.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(10);
/// One transaction in so many is traced.
const TRACE_EVERY: u64 = 10;

/// The load of all workers together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Pace {
    /// So many a second of the transactions that the workload counts. Beyond `in_flight_max`,
    /// arrivals wait for their turn while their latency runs.
    Open { rate: f64, in_flight_max: usize, burst: Option<Burst> },
    /// Each client starts a transaction when its last one ends.
    Closed { clients: usize },
}

/// A different rate for a while. What has not started by its end never does.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Burst {
    pub rate: f64,
    pub from: Duration,
    pub until: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub pace: Pace,
    pub length: Duration,
    /// How long to wait afterwards for transactions in flight.
    pub grace: Duration,
}

/// One finished transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    pub kind: usize,
    /// Counted from the start of the drive.
    pub finished: Duration,
    pub latency: Duration,
    pub attempts: u32,
    /// Whether an error reached the application.
    pub failed: bool,
    pub waits: Option<Waits>,
}

/// What a drive left undone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Ending {
    /// Overdue arrivals that were given up because too many were in flight.
    pub unstarted: u64,
    /// Transactions still running after the grace period.
    pub abandoned: u64,
}

impl std::iter::Sum for Ending {
    fn sum<I: Iterator<Item = Self>>(endings: I) -> Self {
        endings.fold(Self::default(), |sum, ending| Self {
            unstarted: sum.unstarted + ending.unstarted,
            abandoned: sum.abandoned + ending.abandoned,
        })
    }
}

/// Where one worker leaves its results, for an onlooker on any thread.
#[derive(Default)]
pub struct Progress {
    samples: Mutex<Vec<Sample>>,
    error: Mutex<Option<Error>>,
    parts: AtomicUsize,
    stopped: AtomicBool,
}

impl Progress {
    /// The samples since the last call. They pile up until somebody takes them.
    pub fn take_samples(&self) -> Vec<Sample> {
        std::mem::take(&mut self.samples.lock())
    }

    /// The last error that reached the application.
    pub fn take_error(&self) -> Option<Error> {
        self.error.lock().take()
    }

    /// How many parts the current load or audit has finished.
    pub fn parts(&self) -> usize {
        self.parts.load(Ordering::Relaxed)
    }

    /// Ends the current drive early, and any later one at once.
    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    /// Lets later drives run again.
    pub fn resume(&self) {
        self.stopped.store(false, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }
}

pub struct Worker<W: Workload, S> {
    workload: Arc<W>,
    store: S,
    runtime: Runtime,
    index: usize,
    workers: usize,
    client: RefCell<W::Client>,
    progress: Arc<Progress>,
    wrong_answer: RefCell<Option<Error>>,
    calls: Cell<u64>,
}

impl<W: Workload, S: Store> Worker<W, S> {
    /// Worker number `index` of `workers`.
    pub fn new(workload: Arc<W>, store: S, runtime: Runtime, index: usize, workers: usize) -> Self {
        let client = workload.client(SmallRng::seed_from_u64(runtime.random()), workers).into();
        let (progress, wrong_answer, calls) = Default::default();
        Self { workload, store, runtime, index, workers, client, progress, wrong_answer, calls }
    }

    pub fn progress(&self) -> &Arc<Progress> {
        &self.progress
    }

    /// Writes this worker's share of the data. All must have finished before any drives.
    pub async fn load(&self) -> Result<()> {
        self.for_own_parts(async |part| self.workload.load(&self.store, part).await).await
    }

    /// Checks this worker's share of the data, once no worker is driving.
    pub async fn audit(&self) -> Result<()> {
        self.for_own_parts(async |part| self.workload.audit(&self.store, part).await).await
    }

    /// Removes the job's data. The first worker does it for all.
    pub async fn erase(&self) -> Result<()> {
        let erase = async |transaction: &S::Transaction| {
            if self.index == 0 {
                transaction.clear_range(range_of(self.workload.space()));
            }
            transaction.commit().await.map(drop)
        };
        self.store.retry_at_least_once(erase).await
    }

    /// Runs this worker's share of `plan`. Fails only on a wrong answer.
    pub async fn drive(&self, plan: Plan) -> Result<Ending> {
        self.drive_with(plan, async |duration| self.runtime.sleep(duration).await).await
    }

    /// Like [`Self::drive`], for measuring. An ordinary sleep's whole milliseconds between
    /// arrivals would be counted as the store's latency.
    pub async fn drive_exactly(&self, plan: Plan) -> Result<Ending> {
        self.drive_with(plan, async |duration| self.runtime.sleep_exactly(duration).await).await
    }

    async fn drive_with(&self, plan: Plan, sleep: impl AsyncFn(Duration)) -> Result<Ending> {
        let start = self.runtime.now();
        let ending = match plan.pace {
            Pace::Closed { clients } => self.closed_loop(start, plan, clients).await,
            Pace::Open { rate, in_flight_max, burst } => {
                let share = self.workload.counted().map_or(1.0, |(_, share)| share);
                let random = SmallRng::seed_from_u64(self.runtime.random());
                let schedule = Schedule::new(rate, burst, share * self.workers as f64, random);
                let in_flight_max = in_flight_max.div_ceil(self.workers);
                self.open_loop(start, plan, schedule, in_flight_max, sleep).await
            }
        };
        self.wrong_answer.take().map_or(Ok(ending), Err)
    }

    async fn for_own_parts(&self, work: impl AsyncFn(usize) -> Result<()>) -> Result<()> {
        self.progress.parts.store(0, Ordering::Relaxed);
        let parts = self.workload.parts();
        let own = stream::iter((self.index..parts).step_by(self.workers).map(Ok));
        own.try_for_each_concurrent(PARTS_IN_FLIGHT, async |rank| {
            work(scatter(rank, parts)).await?;
            self.progress.parts.fetch_add(1, Ordering::Relaxed);
            Ok(())
        })
        .await
    }

    async fn closed_loop(&self, start: Instant, plan: Plan, clients: usize) -> Ending {
        let elapsed = || self.runtime.now() - start;
        let is_over = || elapsed() >= plan.length || self.progress.is_stopped();
        let client = async |_| {
            while !is_over() {
                if self.call(start, elapsed()).await.failed {
                    self.runtime.sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        };
        let mut running = (self.index..clients).step_by(self.workers).map(client).collect();
        while !is_over() {
            let wait = plan.length.saturating_sub(elapsed()).min(SLEEP_MAX);
            run_until(&mut running, self.runtime.sleep(wait)).await;
        }
        Ending { unstarted: 0, abandoned: self.finish(running, plan.grace).await }
    }

    async fn open_loop(
        &self,
        start: Instant,
        plan: Plan,
        mut schedule: Schedule,
        in_flight_max: usize,
        sleep: impl AsyncFn(Duration),
    ) -> Ending {
        let mut running = FuturesUnordered::new();
        let mut unstarted = 0;
        loop {
            let now = (self.runtime.now() - start).min(plan.length);
            while schedule.next < now && running.len() < in_flight_max {
                running.push(self.call(start, schedule.advance()));
            }
            if now == plan.length || self.progress.is_stopped() {
                unstarted += schedule.skip_to(now);
                break;
            }
            if let Some(burst) = schedule.burst.filter(|burst| burst.until <= now) {
                unstarted += schedule.skip_to(burst.until);
            }
            if running.len() < in_flight_max {
                let wait = schedule.next.min(plan.length) - now;
                run_until(&mut running, sleep(wait.clamp(SLEEP_MIN, SLEEP_MAX))).await;
            } else {
                _ = self.runtime.timeout(SLEEP_MAX, running.next()).await;
            }
        }
        Ending { unstarted, abandoned: self.finish(running, plan.grace).await }
    }

    /// Returns how many did not end in time.
    async fn finish(&self, mut running: FuturesUnordered<impl Future>, grace: Duration) -> u64 {
        _ = self.runtime.timeout(grace, running.by_ref().count()).await;
        running.len() as u64
    }

    async fn call(&self, start: Instant, due: Duration) -> Sample {
        let (runtime, number) = (&self.runtime, self.calls.replace(self.calls.get() + 1));
        let is_traced = self.workload.is_traced() && number.is_multiple_of(TRACE_EVERY);
        let trace = is_traced.then(|| RefCell::new(Trace::begin(runtime, start + due)));
        let store = &Traced { inner: &self.store, trace: trace.as_ref() };
        let mut call = Call { store, runtime, due, kind: 0, attempts: 0, timed: None };
        let result = self.workload.transact(&mut call, &self.client).await;
        let finished = runtime.now() - start;
        let Call { kind, attempts, timed, .. } = call;
        let latency = timed.unwrap_or(finished.saturating_sub(due));
        let waits = trace.as_ref().map(|trace| trace.borrow_mut().finish());
        let sample = Sample { kind, finished, latency, attempts, failed: result.is_err(), waits };
        self.progress.samples.lock().push(sample);
        match result {
            Ok(()) => {}
            Err(wrong @ Error::Inconsistent(_)) => {
                self.wrong_answer.borrow_mut().get_or_insert(wrong);
                self.progress.stop();
            }
            Err(error) => *self.progress.error.lock() = Some(error),
        }
        sample
    }
}

async fn run_until(running: &mut FuturesUnordered<impl Future>, alarm: impl Future<Output = ()>) {
    let work = async {
        running.count().await;
        pending().await
    };
    race(work, alarm).await;
}

/// One worker's arrivals.
struct Schedule {
    next: Duration,
    rate: f64,
    burst: Option<Burst>,
    /// Turns the rate of counted transactions on all workers into that of all on this one.
    divisor: f64,
    random: SmallRng,
}

impl Schedule {
    fn new(rate: f64, burst: Option<Burst>, divisor: f64, random: SmallRng) -> Self {
        let mut schedule = Self { next: Duration::ZERO, rate, burst, divisor, random };
        schedule.advance();
        schedule
    }

    fn advance(&mut self) -> Duration {
        let due = self.next;
        let burst = self.burst.filter(|burst| (burst.from..burst.until).contains(&due));
        let mean_gap = self.divisor / burst.map_or(self.rate, |burst| burst.rate);
        let gap = Duration::try_from_secs_f64(self.random.sample::<f64, _>(Exp1) * mean_gap);
        self.next = due.saturating_add(gap.unwrap_or(Duration::MAX));
        due
    }

    /// Drops the arrivals before `moment`, and returns how many there were.
    fn skip_to(&mut self, moment: Duration) -> u64 {
        std::iter::from_fn(|| (self.next < moment).then(|| self.advance())).count() as u64
    }
}
