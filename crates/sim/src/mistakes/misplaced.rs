//! Nodes are given a store or a log that is not their own.

use std::{convert::Infallible, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_engine::Place;
use ledgerline_protocol::{Key, KeyRange, messages::storage, status::Status};
use ledgerline_runtime::{probe, race};

use super::{
    POLL, Stage,
    clone::{FOREIGN_KEY, set},
};
use crate::{
    cluster::{Cluster, Node},
    model::{self, Query},
    operator::Operator,
    scenario::Scenario,
    story::TIME_LIMIT,
    world::DiskImage,
};

const LOG_PREFIX: &str = "log-";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Donor {
    Neighbour,
    OtherCluster,
    Clone,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    /// The whole folder `storage`.
    Stores,
    LiveStore,
    /// A store, where the node would put one of its own that is damaged.
    Quarantine,
    LogBesideOwn,
    LogInsteadOfOwn,
}

impl Stage<'_> {
    pub(super) async fn misplace(&self) -> Result<(), String> {
        use Part::*;
        let (cluster, rng) = (self.cluster, self.rng());
        let donor = rng.pick(&[Donor::Neighbour, Donor::OtherCluster, Donor::Clone, Donor::Clone]);
        let part = rng.pick(&[Stores, LiveStore, Quarantine, LogBesideOwn, LogInsteadOfOwn]);
        let disks = self.disks_of(donor).await?;
        self.story.heal().await?;
        // Each taker may lose what it had, which is a failure like any other.
        let survivable =
            self.status(|it: &Status| it.failures_survivable_without_snapshots).await.unwrap_or(0);
        let nodes = cluster.nodes();
        let places = rng.sample(0..nodes.len(), rng.within(1..=survivable.max(1) as usize));
        let takers = Vec::from_iter(places.iter().map(|&place| nodes[place].clone()));
        tracing::info!(?donor, ?part, ?takers, "misplacing");

        // A clone's node in the same place has the taker's own id.
        let shift = if donor == Donor::Neighbour { rng.within(1..=disks.len() - 1) } else { 0 };
        let (mut gifts, mut before) =
            (places.iter().map(|it| (it + shift) % disks.len()), Vec::new());
        self.restart_changed(&takers, |node| {
            let (mut drive, gift) = (node.drive.borrow_mut(), &disks[gifts.next().unwrap_or(0)]);
            let (own, own_logs) = (drive.image(), drive.file_names(LOG_PREFIX));
            match part {
                Stores => drive.replace_stores(gift),
                LiveStore => drive.copy_live_store(gift, Place::Live),
                Quarantine => drive.add_to_quarantine(gift),
                LogBesideOwn | LogInsteadOfOwn => {
                    if part == LogInsteadOfOwn {
                        drive.remove_files(LOG_PREFIX);
                    }
                    drive.add_files(gift, LOG_PREFIX);
                }
            }
            let mut logs = drive.file_names(LOG_PREFIX);
            logs.retain(|name| !own_logs.contains(name));
            before.push((own, logs, drive.image()));
        });
        race(self.meanwhile(2000.0, 15_000.0), async { match self.question(&takers).await {} })
            .await;

        for (node, (own, logs, given)) in takers.iter().zip(&before) {
            let (now, key) =
                (node.drive.borrow().image(), KeyRange::single(FOREIGN_KEY.as_bytes()));
            if now.rows(&key).await != given.rows(&key).await {
                return Err(format!("{node:?} erased a store that came from {donor:?}"));
            }
            // A clone's log has segments of their common past, which the node may trim.
            let left = node.drive.borrow().file_names(LOG_PREFIX);
            if donor == Donor::OtherCluster && !logs.iter().all(|name| left.contains(name)) {
                return Err(format!("{node:?} erased the log of another cluster"));
            }
            if matches!(part, Stores | LiveStore) {
                let put_back = |node: &Rc<Node>| node.drive.borrow_mut().replace_stores(own);
                self.restart_changed(std::slice::from_ref(node), put_back);
            }
        }
        match donor {
            Donor::Neighbour => probe("mistake: a node was given part of another's folder"),
            Donor::OtherCluster => probe("mistake: a node was given part of another cluster"),
            Donor::Clone => probe("mistake: a node was given part of a clone"),
        }
        Ok(())
    }

    async fn disks_of(&self, donor: Donor) -> Result<Vec<DiskImage>, String> {
        let (ours, rng) = (self.cluster, self.rng());
        let images = |it: &Cluster| it.nodes().iter().map(|it| it.drive.borrow().image()).collect();
        let theirs = match donor {
            Donor::Neighbour => return Ok(images(ours)),
            Donor::Clone => self.start_clone().await?.cluster,
            Donor::OtherCluster => {
                let scenario =
                    Scenario { settings: ours.scenario.settings.clone(), ..Scenario::calm(3) };
                let other = Cluster::new(scenario, ours.executor.clone(), rng.fork());
                let operator = Operator::new(&other);
                operator.found().await?;
                let write = set(&operator.database, FOREIGN_KEY, "theirs");
                self.story.within(TIME_LIMIT, "have a neighbour that commits", write).await??;
                other
            }
        };
        // A row goes to disk when it leaves the window.
        ours.sleep(Duration::from_micros(ours.scenario.settings.window_versions) + 5 * POLL).await;
        let disks = images(&theirs);
        theirs.switch_off();
        Ok(disks)
    }

    /// Asks the nodes directly, whatever the shard map says, and has the model judge their answers.
    async fn question(&self, nodes: &[Rc<Node>]) -> Infallible {
        let database = &self.story.operator.database;
        let ask = async |node: &Rc<Node>, range: KeyRange| {
            let (version, query) = (self.history.version_seen(), Query::all_of(range.clone()));
            let (rows_max, bytes_max) = (u32::MAX, 10_000);
            let scan = storage::Scan {
                version,
                range,
                reverse: false,
                rows_max,
                bytes_max,
                is_bulk: false,
                prefetch: None,
            };
            if let Ok(Ok(storage::Scanned { found: page, .. })) =
                database.rpc().call(&node.address, &scan).await
            {
                let limit = if page.more { page.rows.len() } else { query.limit };
                let now = self.cluster.timeline().now();
                self.history.record_answer(now, version, Query { limit, ..query }, &page.rows);
            }
        };
        loop {
            let newest = self.history.version_seen();
            let ranges = [
                KeyRange::single(&Key::from(FOREIGN_KEY)),
                model::ledger_between(newest.minus(self.rng().magnitude(1e5, 3e7) as u64), newest),
            ];
            let asked = nodes.iter().flat_map(|node| ranges.clone().map(|range| ask(node, range)));
            futures::join!(self.cluster.sleep(POLL), async {
                _ = database.runtime().timeout(POLL, join_all(asked)).await;
            });
        }
    }
}
