//! Backups whose work is spread over several nodes, and stores that limit what those may do.

use std::{rc::Rc, time::Duration};

use ledgerline_backup::{
    job::{self, Schedule},
    restore::Moment,
};
use ledgerline_client::Transaction;

use super::{SECOND, restores::Site, stage, stage_and_count_probes};
use crate::{backup::place, cluster::Machine, scenario::Scenario};

/// Files of 3 kB, so that a light load needs several parts.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(7);
    (scenario.settings.window_versions, scenario.settings.memory_bytes) = (1_000_000, 1 << 20);
    scenario
}

impl Site {
    async fn start_on(&self, workers: u32, snapshot_interval: Duration) {
        let (snapshot_bytes_per_second, workers) =
            (20_000.try_into().ok(), workers.try_into().ok());
        let schedule = Schedule { snapshot_interval, snapshot_bytes_per_second, workers };
        job::start(&self.database, &self.repository(), &place(), schedule).await.unwrap();
    }

    async fn workers(&self) -> u32 {
        job::status(&self.database).await.unwrap().unwrap().progress.workers
    }

    /// About 150 kB a second, with atomic operations, and clears that cross parts.
    async fn work_for(&self, time: Duration) {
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

    fn another_than_the_leader(&self) -> Rc<Machine> {
        let leader = self.database.view().get().unwrap().distributor.clone();
        let leader = leader.and_then(|it| self.cluster.machine_at(&it.address)).map(|it| it.id);
        let others = self.cluster.machines().into_iter().filter(|it| Some(it.id) != leader);
        self.cluster.rng.pick_any(others).unwrap()
    }
}

#[test]
fn the_log_gets_more_workers_under_load_and_gives_them_up_afterwards() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_on(0, 3600 * SECOND).await;
        site.work_for(4 * SECOND).await;
        assert!(site.workers().await > 1);
        let (rows, version) = (site.rows().await, site.backed_up().await);
        cluster.sleep(6 * SECOND).await;
        assert_eq!(site.workers().await, 1);
        site.restore(Moment::Version(version), true).await.unwrap();
        assert_eq!(site.rows().await, rows);
    });
}

/// A frozen worker wakes after its task has gone to another node, so both work on it.
#[test]
fn workers_that_die_or_freeze_leave_no_gap_and_every_restore_is_exact() {
    let probes = stage_and_count_probes(scenario(), async |cluster, story| {
        let (site, mut moments) = (Site::new(cluster, story), Vec::new());
        site.start_on(6, SECOND).await;
        site.backed_up().await;
        for is_killed in [true, false].repeat(2) {
            site.work_for(2 * SECOND).await;
            let victim = site.another_than_the_leader();
            let outage = async {
                if is_killed {
                    cluster.cut_power(&victim);
                    cluster.sleep(2 * SECOND).await;
                    cluster.restore_power(&victim);
                } else {
                    victim.processes().iter().for_each(|process| process.pause());
                    cluster.sleep(3 * SECOND).await;
                    victim.processes().iter().for_each(|process| process.resume());
                }
            };
            futures::join!(outage, site.work_for(3 * SECOND));
            moments.push((site.rows().await, site.backed_up().await));
        }
        job::stop(&site.database).await.unwrap();
        assert_eq!(site.catalog().await.windows().len(), 1);
        for (rows, version) in moments {
            site.catalog().await.expire_before(version).await.unwrap();
            site.restore(Moment::Version(version), true).await.unwrap();
            assert_eq!(site.rows().await, rows);
        }
    });
    assert!(probes.contains_key("backup: a worker failed"));
}

#[test]
fn a_backup_needs_neither_the_right_to_delete_nor_two_writes_of_a_name_in_a_second() {
    let probes = stage_and_count_probes(Scenario::calm(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        cluster.bucket.set_strict(true);
        site.start_backup(SECOND).await;
        let first = site.backed_up().await;
        site.start_backup(2 * SECOND).await;
        site.work_for(20 * SECOND).await;
        let last = site.backed_up().await;
        job::stop(&site.database).await.unwrap();
        cluster.bucket.set_strict(false);
        site.catalog().await.expire_before(last).await.unwrap();
        assert!(!site.catalog().await.windows()[0].contains(&first), "it cannot be expired");
    });
    assert!(!probes.contains_key("backup: had to begin another session"));
}
