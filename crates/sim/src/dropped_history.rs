//! A backup and a change feed that go on across a forced recovery, which drops commits that both
//! have. Some seeds end with this, in a cluster of its own, since the model knows only one history.
//!
//! Each commit adds a link to a chain, which names the link before it. So a state that some history
//! had is one whole chain, and a mixture of two histories is not.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    convert::Infallible,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ledgerline_backup::{
    Catalog, Repository,
    job::{self, Schedule},
    restore::{Moment, Request, Sizes, restore},
};
use ledgerline_client::{ChangeFeedError, Database, Transaction, admin::Refounding};
use ledgerline_protocol::{Key, KeyRange, Value, Version};
use ledgerline_runtime::{probe, race};

use crate::{
    audit,
    backup::{place, request},
    cluster::{Cluster, Machine},
    model::{self, History, Row},
    operator::Operator,
    scenario::Scenario,
    story::{Story, TIME_LIMIT},
    untested::CarryOut,
    world::{BucketTrouble, DiskImage, Executor, SimRng},
};

const LAST: &str = "last";
const LINKS: &str = "link/";
const POLL: Duration = Duration::from_millis(200);

pub async fn tell(executor: &Executor, rng: SimRng) -> Result<(), String> {
    let mut scenario = Scenario::calm(5);
    // With so little memory, a snapshot has many files.
    scenario.settings.memory_bytes = 1 << 20;
    scenario.settings.window_versions = 1_000_000;
    scenario.settings.log_retention_versions = rng.pick(&[2_000_000, 6_000_000]);
    let cluster = Cluster::new(scenario, executor.clone(), rng.fork());
    let story = Story::found(cluster.clone(), History::default()).await?;
    story.heal().await?;
    let (links, acknowledged, mirror) = Default::default();
    let drill = Drill { cluster, rng, links, acknowledged, mirror };
    story.within(4 * TIME_LIMIT, "go on after a forced recovery", drill.run(&story)).await?
}

struct Drill {
    cluster: Rc<Cluster>,
    rng: SimRng,
    links: Cell<u32>,
    /// The highest version of a commit, in any history.
    acknowledged: Cell<Version>,
    /// What the feed's reader has saved.
    mirror: RefCell<Option<(Version, BTreeMap<Key, Value>)>>,
}

impl Drill {
    async fn run(&self, story: &Story) -> Result<(), String> {
        let (Self { cluster, rng, .. }, old) = (self, &story.operator.database);
        self.fill(old).await;
        let snapshot_interval = rng.millis(300.0, 30_000.0);
        let schedule = Schedule {
            snapshot_interval,
            snapshot_bytes_per_second: rng.pick(&[10_000, 50_000_000]).try_into().ok(),
            // No draw of its own, so that the seeds which stories name keep their faults.
            workers: (snapshot_interval.subsec_micros() % 4).try_into().ok(),
        };
        job::start(old, &self.repository(), &place(), schedule).await.map_err(failed)?;
        let has_leapt = self.beside_applications(old, self.lose_disks(story)).await;
        cluster.sleep(rng.millis(2000.0, 5000.0)).await;

        let (operator, file) = (Operator::new(cluster), cluster.file());
        let rpc = operator.database.rpc();
        let plan = Refounding::force(rpc, &file, &[]).await.map_err(failed)?;
        plan.carry_out(rpc, &file).await.map_err(failed)?;
        probe("drill: forced a recovery");
        let new = &Operator::new(cluster).database.clone();
        if !has_leapt && present(new).await <= self.acknowledged.get() {
            return Err(format!("versions went back below {}", self.acknowledged.get()));
        }
        let delay = cluster.sleep(rng.millis(10.0, 15_000.0));
        race(delay, async { match self.write(new).await {} }).await;
        cluster.bucket.set_trouble(None);
        self.beside_applications(new, cluster.sleep(rng.millis(500.0, 5000.0))).await;

        // This makes the last commit conflict, if it is still under way.
        self.add_link(new).await;
        let contents = audit::read_all(new, KeyRange::USER).await?;
        let end = present(new).await;
        self.follow(new, end).await;
        let mirrored = Vec::from_iter(self.mirror.take().expect("it has been followed").1);
        if let Some(difference) = model::difference(&mirrored, &contents) {
            return Err(format!("a change feed across a forced recovery: {difference}"));
        }
        let status = async || job::status(new).await.ok().flatten().map(|it| it.progress);
        while !status().await.is_some_and(|progress| progress.has_reached(end)) {
            cluster.sleep(POLL).await;
        }
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        self.check_backup(&contents).await
    }

    fn repository(&self) -> Repository {
        Repository::new(Arc::new(self.cluster.bucket.clone()))
    }

    async fn fill(&self, database: &Database) {
        let fill = async |tx: Transaction| {
            (0..40u8).for_each(|row| tx.set([b'a' + row % 20, row], [row; 1000]));
            Ok(())
        };
        database.run(fill).await.expect("nothing forbids it");
    }

    /// Stops two machines, lets the other three go on, and erases those. Says whether their versions
    /// have leapt further than a forced recovery's do.
    async fn lose_disks(&self, story: &Story) -> bool {
        let (Self { cluster, rng, .. }, database) = (self, &story.operator.database);
        cluster.sleep(rng.millis(3000.0, 8000.0)).await;
        let (spared, doomed) = self.divide(story).await;
        spared.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(rng.millis(1500.0, 10_000.0)).await;
        let has_leapt = rng.chance(0.2);
        if has_leapt {
            database.advance_version_past(Version(1 << 55)).await.expect("an operator may");
            cluster.sleep(rng.millis(100.0, 3000.0)).await;
        }
        let troubles = [None, None, Some(BucketTrouble::Hanging), Some(BucketTrouble::Flaky)];
        cluster.bucket.set_trouble(rng.pick(&troubles));
        cluster.sleep(rng.millis(1.0, 1000.0)).await;
        for machine in &doomed {
            cluster.cut_power(machine);
            machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
        }
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        has_leapt
    }

    /// Two machines that have a copy of everything between them, and the other three.
    async fn divide(&self, story: &Story) -> (Vec<Rc<Machine>>, Vec<Rc<Machine>>) {
        loop {
            story.operator.look_again().await;
            let mut spared = self.rng.sample(self.cluster.machines(), 5);
            let doomed = spared.split_off(2);
            let suffice = story.operator.with_status(|status| {
                let is_spared = |name| spared.iter().any(|machine| machine.name == name);
                let nodes = status.nodes.iter().map(|node| &node.info);
                let nodes =
                    Vec::from_iter(nodes.filter(|it| is_spared(it.process.machine.clone())));
                let has_copy = |team: &Vec<_>| nodes.iter().any(|node| team.contains(&node.id));
                let map = status.distribution.as_ref();
                map.is_some_and(|map| map.shards_moving == 0 && map.teams.iter().all(has_copy))
            });
            let view = story.operator.database.view().get();
            if suffice == Some(true) && view.is_some_and(|it| it.cluster_state.retired.is_empty()) {
                return (spared, doomed);
            }
        }
    }

    async fn beside_applications<T>(
        &self,
        database: &Database,
        work: impl Future<Output = T>,
    ) -> T {
        let follow = self.follow(database, Version(u64::MAX));
        race(work, async { match futures::join!(self.write(database), follow).0 {} }).await
    }

    async fn write(&self, database: &Database) -> Infallible {
        loop {
            self.add_link(database).await;
            self.cluster.sleep(self.rng.millis(50.0, 400.0)).await;
        }
    }

    async fn add_link(&self, database: &Database) {
        let link = &format!("{LINKS}{:05}", self.links.replace(self.links.get() + 1));
        let commit = database.run(async |tx| {
            let last = tx.get(LAST).await?;
            tx.set(link, last.unwrap_or_default());
            tx.set(LAST, link);
            Ok(tx)
        });
        if let Some(stamp) = commit.await.ok().and_then(|tx| tx.committed()) {
            self.acknowledged.update(|highest| highest.max(stamp.version));
        }
    }

    /// Keeps the mirror current up to `end`, and scans afresh whenever the feed says that it must.
    async fn follow(&self, database: &Database, end: Version) {
        let saved = || self.mirror.borrow().as_ref().map(|(saved, _)| *saved);
        while saved() < Some(end) {
            let Some(after) = saved() else {
                let scan = database.run(async |tx| {
                    let rows = futures::TryStreamExt::try_collect(tx.scan(KeyRange::USER)).await?;
                    Ok((tx.read_version().await?, rows))
                });
                self.mirror.replace(Some(scan.await.expect("nothing forbids it")));
                continue;
            };
            let mut feed = database.changes(KeyRange::USER, after);
            while saved().is_some_and(|saved| saved < end) {
                let changes = feed.next().await;
                let mirror = &mut *self.mirror.borrow_mut();
                match (changes, mirror.as_mut()) {
                    (Ok(changes), Some((saved, rows))) => {
                        let sets = changes.commits.iter().flat_map(|it| it.mutations.iter());
                        let copy = Key::copy_from_slice;
                        rows.extend(sets.map(|set| (copy(set.key), copy(set.operand))));
                        *saved = changes.through;
                    }
                    (Err(ChangeFeedError::TooFarBehind(_)), _) => *mirror = None,
                    (other, _) => panic!("a change feed failed: {other:?}"),
                }
            }
        }
    }

    /// Restores both ends of each window, and a version between. The last must be the `contents`.
    async fn check_backup(&self, contents: &[Row]) -> Result<(), String> {
        let Self { cluster, rng, .. } = self;
        cluster.sleep(Duration::from_secs(1)).await;
        let catalog = Catalog::load(self.repository()).await.map_err(failed)?;
        let target = Cluster::new(Scenario::calm(3), cluster.executor.clone(), rng.fork());
        let story = Story::found(target, History::default()).await?;
        let (database, mut restored) = (&story.operator.database, Vec::new());
        let sizes = Sizes { transaction_bytes: 100_000, log_stage_bytes: 1 << 20 };
        for (from, to) in catalog.windows().into_iter().map(|window| window.into_inner()) {
            for version in [from, to.minus(rng.below(5_000_000) as u64).max(from), to] {
                let request =
                    Request { may_overwrite: true, ..request(Moment::Version(version), sizes) };
                restore(database, &catalog, &request, drop).await.map_err(failed)?;
                restored = audit::read_all(database, KeyRange::USER).await?;
                if !is_one_chain(&restored) {
                    return Err(format!("the backup mixes two histories at {version}"));
                }
            }
        }
        let difference = model::difference(&restored, contents);
        difference.map_or(Ok(()), |it| Err(format!("a backup across a forced recovery: {it}")))
    }
}

fn is_one_chain(rows: &[Row]) -> bool {
    let (mut rows, mut next) = (BTreeMap::from_iter(rows.iter().cloned()), Key::from(LAST));
    while let Some(previous) = rows.remove(&next) {
        next = previous;
    }
    !next.starts_with(LINKS.as_bytes()) && !rows.keys().any(|key| key.starts_with(LINKS.as_bytes()))
}

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.expect("nothing forbids it")
}

fn failed(error: impl std::fmt::Display) -> String {
    format!("a forced recovery: {error}")
}
