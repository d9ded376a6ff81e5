//! A workload, usually Quillbox, on threads of its own, while a scenario works on the cluster.

use std::{
    fmt,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_client::{Database, Options, Priority};
use ledgerline_workloads::{
    Kind, Pace, Plan, Progress, Sample, Worker, Workload,
    quillbox::{Quillbox, Shape},
};
use parking_lot::Mutex;
use tokio::{runtime::Builder, task};

use crate::rig::Rig;

const WORKERS: usize = 6;

pub struct Job<W = Quillbox> {
    pub workload: Arc<W>,
    cluster_file: std::path::PathBuf,
    driving: Arc<Mutex<Vec<Arc<Progress>>>>,
}

/// The transactions that finished in some span of time.
pub struct Felt {
    kinds: &'static [Kind],
    /// The kind that stands for saves, unless all do.
    counted: Option<usize>,
    samples: Vec<Sample>,
    span: Duration,
}

/// A summary of some of them, usually the saves.
pub struct Saves {
    pub per_second: f64,
    pub attempts: f64,
    pub p50: Duration,
    pub p99: Duration,
    pub slowest: Duration,
    /// The longest time in which none finished.
    pub gap: Duration,
    pub failed: usize,
}

#[derive(Clone, Copy)]
enum Step {
    Load,
    Drive(Plan, Priority),
    Audit,
}

impl Job {
    pub async fn load(rig: &Rig, bytes: u64) -> Result<Self> {
        Self::of(rig, Quillbox::new(rand::random(), Shape::with_bytes(bytes))).loaded().await
    }

    /// Offers `rate` saves a second for as long as `scenario` takes, and then audits all the data.
    pub async fn during(
        &self,
        rate: f64,
        scenario: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.audited(Pace::Open { rate, in_flight_max: 3000, burst: None }, scenario).await?;
        println!("every answer was right, and so is the audit");
        Ok(())
    }
}

impl<W: Workload + 'static> Job<W> {
    pub fn of(rig: &Rig, workload: W) -> Self {
        Self {
            workload: workload.into(),
            cluster_file: rig.cluster_file(),
            driving: Arc::default(),
        }
    }

    pub async fn loaded(self) -> Result<Self> {
        self.on_every_worker(Step::Load).await.map(|()| self)
    }

    pub async fn audited<T>(
        &self,
        pace: Pace,
        scenario: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let outcome = self.drive(pace, scenario).await?;
        self.audit().await.map(|()| outcome)
    }

    pub async fn audit(&self) -> Result<()> {
        self.on_every_worker(Step::Audit).await
    }

    /// Keeps up `pace` for as long as `scenario` takes.
    pub async fn drive<T>(
        &self,
        pace: Pace,
        scenario: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.drive_at(Priority::Normal, pace, scenario).await
    }

    pub async fn drive_at<T>(
        &self,
        priority: Priority,
        pace: Pace,
        scenario: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let plan =
            Plan { pace, length: Duration::from_secs(86_400), grace: Duration::from_secs(30) };
        let scenario = async {
            let outcome = scenario.await;
            self.driving.lock().drain(..).for_each(|progress| progress.stop());
            outcome
        };
        Ok(futures::try_join!(self.on_every_worker(Step::Drive(plan, priority)), scenario)?.1)
    }

    /// What clients felt while `work` went on.
    pub async fn felt_during<T>(&self, work: impl Future<Output = T>) -> (Felt, T) {
        let take = || -> Vec<_> {
            self.driving.lock().iter().flat_map(|progress| progress.take_samples()).collect()
        };
        take();
        let began = Instant::now();
        let outcome = work.await;
        let (kinds, counted) = (self.workload.kinds(), self.workload.counted().map(|(k, _)| k));
        (Felt { kinds, counted, span: began.elapsed(), samples: take() }, outcome)
    }

    pub async fn saves_during<T>(&self, work: impl Future<Output = T>) -> (Saves, T) {
        let (felt, outcome) = self.felt_during(work).await;
        (felt.saves(), outcome)
    }

    pub async fn saves_for(&self, seconds: u64) -> Saves {
        self.saves_during(tokio::time::sleep(Duration::from_secs(seconds))).await.0
    }

    async fn on_every_worker(&self, step: Step) -> Result<()> {
        let start = |index| {
            let (workload, driving) = (self.workload.clone(), self.driving.clone());
            let cluster_file = self.cluster_file.clone();
            let work = async move |database: Database| {
                let priority =
                    if let Step::Drive(_, priority) = step { priority } else { Priority::Normal };
                let database = database.with_options(Options { priority, ..Options::default() });
                let runtime = database.runtime().clone();
                let worker = Worker::new(workload, database, runtime, index, WORKERS);
                match step {
                    Step::Load => worker.load().await?,
                    Step::Audit => worker.audit().await?,
                    Step::Drive(plan, _) => {
                        driving.lock().push(worker.progress().clone());
                        ensure!(worker.drive(plan).await?.abandoned == 0, "transactions hung");
                    }
                }
                Ok(())
            };
            task::spawn_blocking(move || {
                let tokio = Builder::new_current_thread().enable_all().build()?;
                tokio.block_on(async { work(Database::open(cluster_file)?).await })
            })
        };
        try_join_all((0..WORKERS).map(start).map(async |thread| thread.await?)).await.map(drop)
    }
}

/// Or the threads would keep a failed scenario from ending.
impl<W> Drop for Job<W> {
    fn drop(&mut self) {
        self.driving.lock().iter().for_each(|progress| progress.stop());
    }
}

impl Felt {
    /// Those that finished in this part of the drive, counted from its start.
    pub fn within(&self, part: Range<Duration>) -> Self {
        let samples = self.samples.iter().filter(|sample| part.contains(&sample.finished));
        Self { samples: samples.copied().collect(), span: part.end - part.start, ..*self }
    }

    /// Those that were due from this moment of the drive on.
    pub fn begun_after(&self, moment: Duration) -> Self {
        let samples = self.samples.iter().filter(|it| it.finished >= moment + it.latency);
        Self { samples: samples.copied().collect(), ..*self }
    }

    pub fn of_all(&self) -> Saves {
        self.summary(|_| true)
    }

    pub fn saves(&self) -> Saves {
        self.summary(|kind| self.is_save(kind))
    }

    /// The end of the last `window` in which the saves' p99 was above `limit`, from the start.
    pub fn unsettled_for(&self, limit: Duration, window: Duration) -> Duration {
        let start = self.samples.iter().map(|sample| sample.finished).min().unwrap_or_default();
        self.unsettled_from(start, limit, window)
    }

    pub fn unsettled_from(&self, start: Duration, limit: Duration, window: Duration) -> Duration {
        let saves = self.samples.iter().filter(|sample| self.is_save(sample.kind));
        let mut windows = std::collections::BTreeMap::<u32, (usize, usize)>::new();
        for save in saves {
            let number = (save.finished - start).div_duration_f64(window) as u32;
            let (all, slow) = windows.entry(number).or_default();
            (*all, *slow) = (*all + 1, *slow + usize::from(save.latency > limit));
        }
        let last = windows.into_iter().rfind(|(_, (all, slow))| 100 * slow > *all);
        last.map_or(Duration::ZERO, |(number, _)| window * (number + 1))
    }

    fn is_save(&self, kind: usize) -> bool {
        self.counted.is_none_or(|counted| counted == kind)
    }

    pub fn of_kind(&self, name: &str) -> Saves {
        self.summary(|kind| self.kinds[kind].name == name)
    }

    fn summary(&self, wanted: impl Fn(usize) -> bool) -> Saves {
        let mut samples: Vec<_> =
            self.samples.iter().filter(|sample| wanted(sample.kind)).collect();
        samples.sort_by_key(|sample| sample.finished);
        let gap = samples.windows(2).map(|pair| pair[1].finished - pair[0].finished).max();
        samples.sort_by_key(|sample| sample.latency);
        let latency =
            |rank: usize| samples.get(rank).map_or(Duration::ZERO, |sample| sample.latency);
        let attempts: f64 = samples.iter().map(|sample| f64::from(sample.attempts)).sum();
        Saves {
            per_second: samples.len() as f64 / self.span.as_secs_f64(),
            attempts: attempts / samples.len() as f64,
            p50: latency(samples.len() / 2),
            p99: latency(samples.len() * 99 / 100),
            slowest: latency(samples.len().saturating_sub(1)),
            gap: gap.unwrap_or(self.span),
            failed: samples.iter().filter(|sample| sample.failed).count(),
        }
    }
}

impl Saves {
    pub fn against(&self, calm: &Self) -> String {
        format!(
            "{:.0}% of {:.0}/s, p99 {:.2} times {:.1?}",
            100.0 * self.per_second / calm.per_second,
            calm.per_second,
            self.p99.div_duration_f64(calm.p99),
            calm.p99,
        )
    }
}

impl fmt::Display for Saves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { per_second, p99, slowest, failed, .. } = self;
        write!(f, "{per_second:.0} saves/s, p99 {p99:.1?}, slowest {slowest:.0?}, {failed} failed")
    }
}
