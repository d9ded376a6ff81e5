//! An operator and an application that make, read and delete snapshots through the storm.
//!
//! Every row that they are given must be the model's at that version. Once the cluster has healed, a snapshot must
//! be readable whole, unless it was ended for a reason that holds, or three machines have lost what they had.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::{TryStreamExt, future::join3};
use ledgerline_client::{Database, Error, Scan, Snapshot, Transaction};
use ledgerline_protocol::{KeyRange, Trust, Version, limits::COPIES};
use ledgerline_runtime::{probe, race};

use crate::{
    cluster::{Cluster, Machine},
    model::{LEDGER, MODELLED, Row, Snapshots},
    operator::Operator,
    story::{Story, TIME_LIMIT},
    world::SimRng,
};

const FOR_THE_WHOLE_RUN: Duration = Duration::from_hours(10);
/// A snapshot that has lost some keys says so only after a minute.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct SnapshotDrill {
    cluster: Rc<Cluster>,
    operator: Rc<Operator>,
    application: Database,
    rng: SimRng,
    /// Those that it has not begun to delete.
    kept: RefCell<Vec<Snapshot>>,
    readings: RefCell<Vec<(Version, KeyRange, Vec<Row>)>>,
}

impl SnapshotDrill {
    pub fn new(cluster: &Rc<Cluster>, operator: &Rc<Operator>) -> Self {
        let application =
            cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Client);
        let (rng, (kept, readings)) = (cluster.rng.fork(), Default::default());
        Self {
            cluster: cluster.clone(),
            operator: operator.clone(),
            application,
            rng,
            kept,
            readings,
        }
    }

    /// Never ends.
    pub async fn run(&self) {
        let share_of_storm = |most: f64| {
            self.cluster
                .sleep(self.cluster.scenario.fault_mix.duration.mul_f64(most * self.rng.fraction()))
        };
        let changing = async {
            loop {
                share_of_storm(0.25).await;
                let old = self.rng.pick_any(self.kept.borrow().clone());
                match old.filter(|_| self.rng.chance(0.2)) {
                    Some(old) => self.delete(old).await,
                    None => self.create().await,
                }
            }
        };
        let reading = async {
            loop {
                share_of_storm(0.05).await;
                race(self.read_some(), self.cluster.sleep(PATIENCE)).await;
            }
        };
        join3(changing, reading, self.make_way_for_exclusions()).await;
    }

    async fn create(&self) {
        let Self { rng, .. } = self;
        let range = rng.pick(&[KeyRange::ALL, KeyRange::ALL, MODELLED, LEDGER]);
        let keep = if rng.chance(0.2) { rng.millis(100.0, 10_000.0) } else { FOR_THE_WHOLE_RUN };
        let before =
            self.application.run(|tx| tx.read_version()).await.expect("nothing forbids it");
        let created = match rng.chance(0.3) {
            true => self.application.take_snapshot(range).await,
            false => {
                self.operator
                    .database
                    .create_snapshot(&rng.below(20).to_string(), range, keep)
                    .await
            }
        };
        match created {
            Ok(snapshot) => {
                assert!(
                    snapshot.version() > before,
                    "a snapshot lacks a commit from before it was asked for"
                );
                self.kept.borrow_mut().push(snapshot);
            }
            Err(error) => assert!(matches!(error, Error::Snapshot(_)), "no snapshot: {error}"),
        }
    }

    async fn delete(&self, snapshot: Snapshot) {
        self.kept.borrow_mut().retain(|it| it.version() != snapshot.version());
        snapshot.delete().await.expect("nothing forbids it");
    }

    /// A machine that has a snapshot is never said to be safe to remove.
    async fn make_way_for_exclusions(&self) {
        loop {
            self.cluster.sleep(PATIENCE).await;
            let is_in_the_way = self.operator.with_status(|status| {
                status.configuration.excluded.iter().any(|it| status.has_snapshots_on(it))
            });
            let kept = self.kept.borrow().clone();
            for snapshot in kept.into_iter().filter(|_| is_in_the_way == Some(true)) {
                self.delete(snapshot).await;
            }
        }
    }

    async fn read_some(&self) {
        let Some(snapshot) = self.rng.pick_any(self.kept.borrow().clone()) else { return };
        let mut tx = snapshot.begin();
        if self.rng.chance(0.3) {
            tx = self.application.begin();
            tx.set_read_version(snapshot.version());
        }
        _ = self.read(&snapshot, tx).await;
    }

    async fn read(&self, snapshot: &Snapshot, tx: Transaction) -> Result<(), Error> {
        tx.configure(|options| options.read_your_writes = false);
        for range in [LEDGER, MODELLED].into_iter().filter(|it| snapshot.record().range.covers(it))
        {
            let scan = if self.rng.chance(0.3) {
                Scan::from(&range).reverse()
            } else {
                Scan::from(&range)
            };
            let mut rows: Vec<Row> = tx.scan(scan).try_collect().await?;
            rows.sort();
            let key = self.rng.pick_any(&rows).map_or(&range.begin, |(key, _)| key).clone();
            self.readings.borrow_mut().push((snapshot.version(), range, rows));
            let row = tx.get(&key).await?.map(|value| (key.clone(), value));
            self.readings.borrow_mut().push((
                snapshot.version(),
                KeyRange::single(&key),
                Vec::from_iter(row),
            ));
        }
        Ok(())
    }

    /// The cluster must have healed. No snapshot is left afterwards.
    pub async fn conclude(self, story: &Story, model: &Snapshots) -> Result<(), String> {
        let (database, machines) = (&self.operator.database, self.cluster.machines());
        let is_harmed =
            |it: &&Rc<Machine>| it.nodes.iter().any(|node| node.drive.borrow().has_been_harmed());
        let harmed =
            machines.iter().filter(is_harmed).count() + self.cluster.destroyed_machines().len();
        for snapshot in self.kept.take() {
            let limit = if harmed < COPIES { TIME_LIMIT } else { PATIENCE };
            let read = story
                .within(limit, "serve a snapshot", self.read(&snapshot, snapshot.begin()))
                .await;
            match read.and_then(|read| read.map_err(|error| error.to_string())) {
                Ok(()) => probe("snapshots: one was read whole after the storm"),
                Err(why)
                    if why.contains("expired") && snapshot.record().keep < FOR_THE_WHOLE_RUN => {}
                Err(why) if why.contains("short of disk") && harmed > 0 => {}
                Err(_) if harmed >= COPIES => probe("snapshots: one was lost with three machines"),
                Err(why) => {
                    return Err(format!(
                        "with {harmed} machines harmed, {} is lost: {why}",
                        snapshot.record()
                    ));
                }
            }
            story.within(TIME_LIMIT, "delete a snapshot", self.delete(snapshot)).await?;
        }
        for (version, range, rows) in self.readings.take() {
            model.check(version, &range, &rows).map_err(|why| format!("in a snapshot {why}"))?;
        }
        let leftover = async || {
            for listed in database.snapshots().await.map_err(|error| error.to_string())? {
                database
                    .delete_snapshot(listed.snapshot.id)
                    .await
                    .map_err(|error| error.to_string())?;
            }
            let keeper = self
                .cluster
                .nodes()
                .into_iter()
                .find(|it| !it.drive.borrow().saved_snapshots().is_empty());
            Ok(keeper.map(|node| format!("{node:?} has one")))
        };
        story.eventually("erase its snapshots", leftover).await
    }
}
