//! Quillbox, on threads of its own, while a scenario works on the cluster.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_client::Database;
use ledgerline_workloads::{
    Pace, Plan, Progress, Worker, Workload,
    quillbox::{Quillbox, Shape},
};
use parking_lot::Mutex;
use tokio::{runtime::Builder, task};

use crate::rig::Rig;

const WORKERS: usize = 6;

pub struct Job {
    quillbox: Arc<Quillbox>,
    cluster_file: std::path::PathBuf,
    driving: Arc<Mutex<Vec<Arc<Progress>>>>,
}

/// The saves that finished in some span of time.
pub struct Saves {
    per_second: f64,
    pub p99: Duration,
    pub slowest: Duration,
    /// The longest time in which none finished.
    pub gap: Duration,
    pub failed: usize,
}

#[derive(Clone, Copy)]
enum Step {
    Load,
    Drive(Plan),
    Audit,
}

impl Job {
    pub async fn load(rig: &Rig, bytes: u64) -> Result<Self> {
        let quillbox = Arc::new(Quillbox::new(rand::random(), Shape::with_bytes(bytes)));
        let job = Self { quillbox, cluster_file: rig.cluster_file(), driving: Arc::default() };
        job.on_every_worker(Step::Load).await?;
        Ok(job)
    }

    /// Offers `rate` saves a second for as long as `scenario` takes, and then audits all the data.
    pub async fn during(
        &self,
        rate: f64,
        scenario: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let pace = Pace::Open { rate, in_flight_max: 3000, burst: None };
        let plan =
            Plan { pace, length: Duration::from_secs(86_400), grace: Duration::from_secs(30) };
        let scenario = async {
            let outcome = scenario.await;
            self.driving.lock().drain(..).for_each(|progress| progress.stop());
            outcome
        };
        futures::try_join!(self.on_every_worker(Step::Drive(plan)), scenario)?;
        self.on_every_worker(Step::Audit).await?;
        println!("every answer was right, and so is the audit");
        Ok(())
    }

    /// What clients felt while `work` went on.
    pub async fn saves_during<T>(&self, work: impl Future<Output = T>) -> (Saves, T) {
        let take = || -> Vec<_> {
            self.driving.lock().iter().flat_map(|progress| progress.take_samples()).collect()
        };
        take();
        let began = Instant::now();
        let outcome = work.await;
        let (save, _) = self.quillbox.counted().expect("Quillbox counts its saves");
        let mut samples = take();
        samples.retain(|sample| sample.kind == save);
        samples.sort_by_key(|sample| sample.finished);
        let gap = samples.windows(2).map(|pair| pair[1].finished - pair[0].finished).max();
        samples.sort_by_key(|sample| sample.latency);
        let latency =
            |rank: usize| samples.get(rank).map_or(Duration::ZERO, |sample| sample.latency);
        let saves = Saves {
            per_second: samples.len() as f64 / began.elapsed().as_secs_f64(),
            p99: latency(samples.len() * 99 / 100),
            slowest: latency(samples.len().saturating_sub(1)),
            gap: gap.unwrap_or(began.elapsed()),
            failed: samples.iter().filter(|sample| sample.failed).count(),
        };
        (saves, outcome)
    }

    pub async fn saves_for(&self, seconds: u64) -> Saves {
        self.saves_during(tokio::time::sleep(Duration::from_secs(seconds))).await.0
    }

    async fn on_every_worker(&self, step: Step) -> Result<()> {
        let start = |index| {
            let (quillbox, driving) = (self.quillbox.clone(), self.driving.clone());
            let cluster_file = self.cluster_file.clone();
            let work = async move |database: Database| {
                let runtime = database.runtime().clone();
                let worker = Worker::new(quillbox, database, runtime, index, WORKERS);
                match step {
                    Step::Load => worker.load().await?,
                    Step::Audit => worker.audit().await?,
                    Step::Drive(plan) => {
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
impl Drop for Job {
    fn drop(&mut self) {
        self.driving.lock().iter().for_each(|progress| progress.stop());
    }
}

impl fmt::Display for Saves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { per_second, p99, slowest, failed, .. } = self;
        write!(f, "{per_second:.0} saves/s, p99 {p99:.1?}, slowest {slowest:.0?}, {failed} failed")
    }
}
