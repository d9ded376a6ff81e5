//! A workload, usually Quillbox, on threads of its own, while a scenario works on the cluster.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledgerline_client::{Database, Options, Priority};
use ledgerline_workloads::{
    Pace, Plan, Progress, Worker, Workload,
    quillbox::{Quillbox, Shape},
};
use parking_lot::Mutex;
use tokio::{runtime::Builder, task};

use crate::{
    latencies::{Latencies, Saves},
    rig::Rig,
};

const WORKERS: usize = 6;

pub struct Job<W = Quillbox> {
    pub workload: Arc<W>,
    cluster_file: std::path::PathBuf,
    driving: Arc<Mutex<Vec<Arc<Progress>>>>,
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
    pub async fn felt_during<T>(&self, work: impl Future<Output = T>) -> (Latencies, T) {
        let take = || -> Vec<_> {
            self.driving.lock().iter().flat_map(|progress| progress.take_samples()).collect()
        };
        take();
        let began = Instant::now();
        let outcome = work.await;
        let (kinds, counted) = (self.workload.kinds(), self.workload.counted().map(|(k, _)| k));
        (Latencies::new(kinds, counted, take(), began.elapsed()), outcome)
    }

    pub async fn saves_during<T>(&self, work: impl Future<Output = T>) -> (Saves, T) {
        let (latencies, outcome) = self.felt_during(work).await;
        (latencies.saves(), outcome)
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
