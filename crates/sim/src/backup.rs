//! A backup that runs through the storm, with troubles of its own, and is then restored into a new
//! cluster in another storm. What comes out must be exactly the model's snapshot at that version.

use std::{cell::RefCell, future::pending, ops::RangeInclusive, rc::Rc, time::Duration};

use futures::{TryStreamExt, future::join};
use ledgerline_backup::{
    Catalog, Error, Place, Repository,
    job::{self, Schedule},
    manifest::Object,
    restore::{Moment, Phase, Progress, Request, Sizes, restore, run_part, statuses},
};
use ledgerline_client::Database;
use ledgerline_protocol::{KeyRange, Version};
use ledgerline_runtime::{Signal, probe, race};

use crate::{
    audit,
    cluster::Cluster,
    faults::FaultInjector,
    model::{self, History, Row, Snapshots},
    scenario::Scenario,
    story::{Story, TIME_LIMIT},
    world::{BucketTrouble, SimRng},
};

pub fn place() -> Place {
    Place { url: "sim://bucket".into(), key_file: None }
}

/// A restore of all keys, which must be empty.
pub fn request(moment: Moment, sizes: Sizes) -> Request {
    let (into_prefix, may_overwrite, workers) = Default::default();
    Request {
        place: place(),
        range: KeyRange::USER,
        into_prefix,
        moment,
        may_overwrite,
        workers,
        sizes,
    }
}

pub struct BackupDrill {
    cluster: Rc<Cluster>,
    database: Database,
    rng: SimRng,
    place: RefCell<Place>,
    /// What status has called restorable, and the version before which that has been given up.
    promised: RefCell<(Vec<RangeInclusive<Version>>, Version)>,
}

impl BackupDrill {
    pub fn new(cluster: &Rc<Cluster>, database: &Database) -> Self {
        let (cluster, database, rng) = (cluster.clone(), database.clone(), cluster.rng.fork());
        Self { cluster, database, rng, place: place().into(), promised: RefCell::default() }
    }

    async fn repository(&self) -> Result<Repository, Error> {
        let place = self.place.borrow().clone();
        Repository::open(&self.cluster.bucket, &place, self.database.runtime()).await
    }

    async fn catalog(&self) -> Result<Catalog, Error> {
        Catalog::load(self.repository().await?).await
    }

    pub async fn start(&self) {
        let schedule = Schedule {
            snapshot_interval: self.rng.millis(300.0, 30_000.0),
            snapshot_bytes_per_second: self.rng.pick(&[200_000, 50_000_000]).try_into().ok(),
            workers: self.rng.pick(&[0, 0, 2, 5]).try_into().ok(),
        };
        let place = &self.place.borrow().clone();
        let start =
            async || job::start(&self.database, &self.repository().await?, place, schedule).await;
        while start().await.is_err() {
            self.cluster.sleep(Duration::from_millis(100)).await;
        }
    }

    /// Starts the backup, and then stops, restarts and expires it at random until dropped.
    pub async fn disturb(&self) {
        let Self { cluster, database, rng, .. } = self;
        self.place.borrow_mut().key_file = rng.chance(0.3).then(|| "key".into());
        let duration = cluster.scenario.fault_mix.duration;
        cluster.sleep(duration.mul_f64(rng.fraction().powi(3))).await;
        self.start().await;
        loop {
            cluster.sleep(duration.mul_f64(rng.fraction() / 3.0)).await;
            if let Ok(Some(status)) = job::status(database).await {
                self.promised.borrow_mut().0.extend(status.progress.windows);
            }
            match rng.below(6) {
                0..3 => {
                    cluster.bucket.set_trouble(Some(rng.pick(&BucketTrouble::ALL)));
                    cluster.sleep(rng.millis(500.0, 10_000.0)).await;
                    cluster.bucket.set_trouble(None);
                }
                3 => {
                    _ = job::stop(database).await;
                    cluster.sleep(rng.millis(1.0, 3000.0)).await;
                    self.start().await;
                }
                4 => self.expire().await,
                _ => {}
            }
        }
    }

    async fn expire(&self) {
        let Ok(mut catalog) = self.catalog().await else { return };
        let Some(version) = self.pick_version(&catalog) else { return };
        let given_up = self.promised.borrow().1.max(version);
        self.promised.borrow_mut().1 = given_up;
        if catalog.expire_before(version).await.is_ok_and(|deleted| deleted > 0) {
            probe("drill: expired part of a backup");
        }
    }

    /// The ends of a window are the likeliest places for a mistake.
    fn pick_version(&self, catalog: &Catalog) -> Option<Version> {
        let (from, to) = self.rng.pick_any(catalog.windows())?.into_inner();
        let within = from.plus(self.rng.below(to.since(from) as usize + 1) as u64);
        Some(self.rng.pick(&[from, to, within, within]))
    }

    /// Stops the backup, restores it and checks the result. Call it once nothing more can commit,
    /// and the cluster has these `contents`.
    pub async fn conclude(
        &self,
        story: &Story,
        snapshots: &Snapshots,
        contents: &[Row],
    ) -> Result<(), String> {
        let catch_up = async {
            // As after years of service, so that the restore makes the new cluster's versions leap.
            if self.rng.chance(0.5) {
                let leap = self.database.advance_version_past(Version(1 << 48));
                leap.await.expect("an operator may");
            }
            self.start().await;
            let status = async || job::status(&self.database).await.ok().flatten();
            let present = status().await.expect("it has been started").version;
            while status().await.and_then(|it| it.progress.restorable_to()) < Some(present) {
                self.cluster.sleep(Duration::from_millis(200)).await;
            }
        };
        story.within(TIME_LIMIT, "bring its backup up to date", catch_up).await?;
        self.cluster.machines().iter().for_each(|machine| self.cluster.cut_power(machine));
        self.cluster.sleep(Duration::from_secs(1)).await;

        let catalog = self.catalog().await.map_err(failed)?;
        self.check_promises(&catalog)?;
        catalog.verify(self.database.runtime(), drop).await.map_err(failed)?;
        self.restore_elsewhere(&catalog, snapshots, contents).await?;
        self.check_damage_is_named(&catalog).await
    }

    fn check_promises(&self, catalog: &Catalog) -> Result<(), String> {
        let ((promised, given_up), windows) = (self.promised.take(), catalog.windows());
        let owed = promised.iter().filter(|window| *window.end() >= given_up);
        let mut ends = owed.flat_map(|window| [given_up.max(*window.start()), *window.end()]);
        match ends.find(|end| !windows.iter().any(|window| window.contains(end))) {
            Some(lost) => Err(format!("backup: {lost} was restorable, and now {windows:?} are")),
            None => Ok(()),
        }
    }

    async fn restore_elsewhere(
        &self,
        catalog: &Catalog,
        snapshots: &Snapshots,
        contents: &[Row],
    ) -> Result<(), String> {
        let Self { cluster: old, rng, .. } = self;
        // Its one client is idle, and only there for faults to strike.
        let scenario = Scenario { clients: vec![Vec::new()], ..Scenario::draw(rng) };
        let cluster = Cluster::new(scenario, old.executor.clone(), rng.fork());
        let story = Story::found(cluster.clone(), History::default()).await?;
        let database = &story.operator.database;
        let bytes = files(catalog).await?.iter().map(|file| file.bytes).sum::<u64>() as usize;
        let sizes = Sizes {
            transaction_bytes: (bytes / rng.pick(&[3, 30, 200])).clamp(1, 100_000),
            log_stage_bytes: (bytes / rng.pick(&[1, 4, 20])) as u64,
        };

        let version = self.pick_version(catalog).expect("it is up to date");
        let all = Request {
            place: self.place.borrow().clone(),
            ..request(Moment::Version(version), sizes)
        };
        // Otherwise the new nodes find no backup, and the command must do their work.
        if rng.chance(0.8) {
            let objects = old.bucket.tamper(|objects| objects.clone());
            cluster.bucket.tamper(|copy| *copy = objects);
        }
        let injector = FaultInjector::new(&cluster, &story.operator, &story.start_clients());
        let store_outages = async {
            for _ in 0..rng.below(4) {
                cluster.sleep(rng.millis(100.0, 3000.0)).await;
                cluster.bucket.set_trouble(Some(rng.pick(&BucketTrouble::ALL)));
                cluster.sleep(rng.millis(100.0, 5000.0)).await;
                cluster.bucket.set_trouble(None);
            }
        };
        let stormy = join(
            join(injector.run_faults(), store_outages),
            self.restore_with_crashes(database, catalog, &all),
        );
        let allowed = cluster.scenario.fault_mix.duration + 2 * TIME_LIMIT;
        story.within(allowed, "restore a backup", stormy).await?.1.map_err(failed)?;
        let read_all = async || {
            story
                .within(TIME_LIMIT, "serve a restore", audit::read_all(database, KeyRange::USER))
                .await?
        };
        let restored = read_all().await?;
        snapshots
            .check(version, &KeyRange::USER, &restored)
            .map_err(|why| format!("restore: {why}"))?;
        let replicas = audit::check_replicas(&cluster, database, &restored);
        story.within(TIME_LIMIT, "compare restored replicas", replicas).await??;
        let (present, newest) = (database.run(|tx| tx.read_version()).await, catalog.newest());
        if present.map_err(|error| error.to_string())? <= newest.map_err(failed)? {
            return Err("restore: versions are no higher than the backup's".into());
        }

        // Then some keys at the newest version, where even those outside the model are known.
        let keys = contents.iter().map(|(key, _)| key.clone());
        let mut bounds = rng.sample(keys.chain([KeyRange::USER.begin, KeyRange::USER.end]), 2);
        bounds.sort();
        let range = KeyRange::new(bounds[0].clone(), bounds[1].clone());
        let some = Request { range: range.clone(), moment: Moment::Newest, ..all };
        let is_occupied = restored.iter().any(|(key, _)| range.contains(key));
        let attempts = async {
            if is_occupied {
                let outcome = restore(database, catalog, &some, drop).await;
                assert!(matches!(outcome, Err(Error::NotEmpty(_))), "overwrote: {outcome:?}");
            }
            restore(database, catalog, &Request { may_overwrite: true, ..some }, drop).await
        };
        story.within(TIME_LIMIT, "restore a range", attempts).await?.map_err(failed)?;
        let kept = restored.into_iter().filter(|(key, _)| !range.contains(key));
        let replaced = contents.iter().filter(|(key, _)| range.contains(key)).cloned();
        let mut expected = Vec::from_iter(kept.chain(replaced));
        expected.sort();
        let difference = model::difference(&read_all().await?, &expected);
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        difference.map_or(Ok(()), |it| Err(format!("restore: after one of {range}, {it}")))
    }

    /// Kills the restore's command again and again, and sometimes runs two commands, or two workers of a part.
    async fn restore_with_crashes(
        &self,
        database: &Database,
        catalog: &Catalog,
        request: &Request,
    ) -> Result<(), Error> {
        let has_written = Signal::new(false);
        // A restore first verifies its files. Most kills must still meet one that writes.
        let is_writing = Signal::new(false);
        let attempt = async || {
            let on_progress = |progress| {
                if matches!(progress, Progress::Running(it) if it.restore.phase == Phase::Writing) {
                    has_written.set(true);
                    is_writing.set(true);
                }
            };
            if restore(database, catalog, request, on_progress).await?.was_resumed {
                probe("drill: resumed a restore");
            }
            Ok(())
        };
        let (mut kills, has_second_worker) = (self.rng.below(6), self.rng.chance(0.5));
        loop {
            is_writing.set(has_written.get() && self.rng.chance(0.25));
            let rival = async {
                if self.rng.chance(0.5) {
                    _ = attempt().await;
                }
                pending().await
            };
            let kill = async {
                is_writing.wait_until(|is_writing| *is_writing && kills > 0).await;
                race(self.cluster.sleep(self.rng.millis(0.1, 300.0)), rival).await;
                Err(Error::RestoreGone)
            };
            let second_worker = async {
                if !has_second_worker {
                    pending::<()>().await;
                }
                loop {
                    for status in statuses(database).await.unwrap_or_default() {
                        let part = self.rng.below(3) as u64;
                        _ = run_part(database, catalog, status.restore.id, part, async || {}).await;
                    }
                    self.cluster.sleep(self.rng.millis(10.0, 1000.0)).await;
                }
            };
            match race(race(attempt(), second_worker), kill).await {
                Err(Error::RestoreGone) => kills = kills.saturating_sub(1),
                // An attempt that was killed has finished the work.
                Err(Error::NotEmpty(_)) if has_written.get() => return Ok(()),
                outcome => return outcome,
            }
        }
    }

    async fn check_damage_is_named(&self, catalog: &Catalog) -> Result<(), String> {
        let name = &self.rng.pick_any(files(catalog).await?).expect("a snapshot has a file").name;
        self.cluster.bucket.tamper(|objects| {
            let mut bytes = objects.remove(name).expect("it was verified").to_vec();
            let at = self.rng.below(bytes.len());
            match self.rng.below(3) {
                0 => return,
                1 => bytes.truncate(at),
                _ => bytes[at] ^= 1 << self.rng.below(8),
            }
            objects.insert(name.clone(), bytes.into());
        });
        match catalog.verify(self.database.runtime(), drop).await {
            Err(Error::Damaged(all)) if all.iter().map(|it| &it.name).eq([name]) => Ok(()),
            outcome => Err(format!("backup: {name} is damaged, but verifying gave {outcome:?}")),
        }
    }
}

async fn files(catalog: &Catalog) -> Result<Vec<Object>, String> {
    catalog.files().try_collect().await.map_err(failed)
}

fn failed(error: Error) -> String {
    format!("backup: {error}")
}
