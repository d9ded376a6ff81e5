//! A cluster that restores its own backup, and imports.

use std::{rc::Rc, sync::Arc, time::Duration};

use ledgerline_backup::{
    Catalog, Error, Repository,
    job::{self, Schedule},
    restore::{Import, Moment, Phase, Progress, Request, Restored, Sizes, restore, statuses},
};
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::{KeyRange, Version};
use ledgerline_runtime::{Signal, race};
use ledgerline_sim::{
    audit,
    backup::{self, place},
    cluster::{Cluster, Machine},
    model::Row,
    story::Story,
};

use crate::SECOND;

pub fn import(version: Version, may_overwrite: bool) -> Import {
    Import { from: "export".into(), range: keys(), version, time: None, may_overwrite }
}

pub fn row(key: &'static str) -> [Row; 1] {
    [(key.into(), "imported".into())]
}

/// A cluster that backs itself up, and into whose keys under `k` that backup is restored.
pub struct Site {
    pub cluster: Rc<Cluster>,
    pub database: Database,
}

pub fn keys() -> KeyRange {
    KeyRange::prefix(b"k")
}

pub fn request(moment: Moment, may_overwrite: bool) -> Request {
    let sizes = Sizes { transaction_bytes: 200, log_stage_bytes: 1000 };
    Request { range: keys(), may_overwrite, ..backup::request(moment, sizes) }
}

impl Site {
    pub fn new(cluster: &Rc<Cluster>, story: &Story) -> Self {
        Self { cluster: cluster.clone(), database: story.operator.database.clone() }
    }

    pub async fn with_stopped_backup(cluster: &Rc<Cluster>, story: &Story) -> Self {
        let site = Self::new(cluster, story);
        site.back_up_some_work().await;
        job::stop(&site.database).await.unwrap();
        site
    }

    /// The time of day.
    pub fn now(&self) -> Duration {
        self.database.runtime().unix_time()
    }

    pub fn repository(&self) -> Repository {
        Repository::new(Arc::new(self.cluster.bucket.clone()))
    }

    pub async fn catalog(&self) -> Catalog {
        Catalog::load(self.repository()).await.unwrap()
    }

    pub async fn start_backup(&self, snapshot_interval: Duration) {
        let snapshot_bytes_per_second = 50_000_000.try_into().ok();
        let schedule = Schedule { snapshot_interval, snapshot_bytes_per_second, workers: None };
        job::start(&self.database, &self.repository(), &place(), schedule).await.unwrap();
        self.backed_up().await;
    }

    /// Waits until the present can be restored, and returns its version.
    pub async fn backed_up(&self) -> Version {
        let status = async || job::status(&self.database).await.unwrap().unwrap();
        let present = status().await.version;
        while status().await.progress.restorable_to() < Some(present) {
            self.cluster.sleep(SECOND / 10).await;
        }
        present
    }

    pub async fn write(&self, write: impl Fn(&Transaction)) {
        let commit = self.database.run(async |tx| {
            write(&tx);
            Ok(())
        });
        commit.await.unwrap();
    }

    pub async fn rows(&self) -> Vec<Row> {
        audit::read_all(&self.database, keys()).await.unwrap()
    }

    /// Backs up a snapshot, and then several stages of log with every sort of mutation.
    pub async fn back_up_some_work(&self) {
        self.write(|tx| (0..200).for_each(|row| tx.set(format!("k{row:03}"), [row; 8]))).await;
        self.start_backup(3600 * SECOND).await;
        for round in 0..6 {
            let work = |tx: &Transaction| {
                (round..200).step_by(3).for_each(|row| tx.add(format!("k{row:03}"), 1));
                (0..20).for_each(|_| tx.add("k198", 1));
                tx.clear_range(format!("k0{round}0"), format!("k0{round}5"));
                tx.set(format!("k1{round}0"), "set");
            };
            self.write(work).await;
            self.backed_up().await;
        }
    }

    pub async fn restore(&self, moment: Moment, may_overwrite: bool) -> Result<Restored, Error> {
        self.carry_out(&request(moment, may_overwrite)).await
    }

    /// Once the request is accepted, the store serves all restores again.
    pub async fn carry_out(&self, request: &Request) -> Result<Restored, Error> {
        let release = |_| self.cluster.bucket.limit_file_reads(None);
        restore(&self.database, &self.catalog().await, request, release).await
    }

    pub async fn stall_restore(&self, moment: Moment, files: usize) {
        self.stall(&request(moment, true), files).await;
    }

    /// Begins a restore, kills its command, and lets it load only so many files.
    pub async fn stall(&self, request: &Request, files: usize) {
        let (catalog, is_writing) = (self.catalog().await, Signal::new(false));
        let on_progress = |progress| {
            is_writing.set(
                matches!(progress, Progress::Running(it) if it.restore.phase == Phase::Writing),
            )
        };
        let restore = async { Some(restore(&self.database, &catalog, request, on_progress).await) };
        let kill = async {
            is_writing.wait_until(|is_writing| *is_writing).await;
            None
        };
        let outcome = race(restore, kill).await;
        assert!(outcome.is_none(), "it ended before it could be killed: {outcome:?}");
        self.cluster.bucket.limit_file_reads(Some(files));
        self.cluster.sleep(3 * SECOND / 2).await;
        assert!(self.is_restoring().await);
    }

    pub async fn is_restoring(&self) -> bool {
        statuses(&self.database).await.unwrap().iter().any(|it| it.restore.is_running())
    }

    pub async fn until_restores_end(&self) {
        self.cluster.bucket.limit_file_reads(None);
        while self.is_restoring().await {
            self.cluster.sleep(SECOND / 10).await;
        }
    }

    pub fn cut_all_power(&self) {
        self.cluster.machines().iter().for_each(|machine| self.cluster.cut_power(machine));
        self.cluster.machines().iter().for_each(|machine| self.cluster.restore_power(machine));
    }

    pub async fn start_on(&self, workers: u32, snapshot_interval: Duration) {
        let (snapshot_bytes_per_second, workers) =
            (20_000.try_into().ok(), workers.try_into().ok());
        let schedule = Schedule { snapshot_interval, snapshot_bytes_per_second, workers };
        job::start(&self.database, &self.repository(), &place(), schedule).await.unwrap();
    }

    pub async fn workers(&self) -> u32 {
        job::status(&self.database).await.unwrap().unwrap().progress.workers
    }

    /// About 150 kB a second, with atomic operations, and clears that cross parts.
    pub async fn work_for(&self, time: Duration) {
        let rng = &self.cluster.rng;
        let key = |row: usize| format!("k{row:03}");
        let change = |tx: &Transaction| {
            let first = rng.below(500);
            tx.clear_range(key(first), key(first + 20));
            (0..30).for_each(|_| tx.set(key(rng.below(500)), [rng.u64() as u8; 100]));
            (0..10).for_each(|_| tx.add(key(rng.below(500)), 1));
        };
        let end = self.cluster.timeline().now() + time;
        while self.cluster.timeline().now() < end {
            self.write(change).await;
            self.cluster.sleep(SECOND / 50).await;
        }
    }

    pub fn another_than_the_leader(&self) -> Rc<Machine> {
        let leader = self.database.view().get().unwrap().distributor.clone();
        let leader = leader.and_then(|it| self.cluster.machine_at(&it.address)).map(|it| it.id);
        let others = self.cluster.machines().into_iter().filter(|it| Some(it.id) != leader);
        self.cluster.rng.pick_any(others).unwrap()
    }
}

impl Site {
    /// Each shard costs a scan a round trip.
    pub async fn write_many_shards(&self) {
        self.write(|tx| (0..300).for_each(|row| tx.set(format!("k{row:03}"), [0; 1000]))).await;
        while self.database.run(|tx| tx.locations(keys())).await.unwrap().len() < 60 {
            self.cluster.sleep(SECOND).await;
        }
    }
}
