//! Backups whose work is spread over several nodes, and stores that limit what those may do.

use ledgerline_backup::{
    job::{self},
    restore::Moment,
};

use ledgerline_sim::{scenario::Scenario, world::Link};
use ledgerline_stories::{SECOND, restores::Site, stage, stage_and_count_probes};

/// Files of 3 kB, so that a light load needs several parts.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(7);
    (scenario.settings.window_versions, scenario.settings.memory_bytes) = (1_000_000, 1 << 20);
    scenario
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

#[test]
fn a_surge_gets_its_workers_before_one_has_copied_a_whole_round() {
    let probes = stage_and_count_probes(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_on(0, 3600 * SECOND).await;
        site.backed_up().await;
        futures::future::join_all((0..6).map(|_| site.work_for(2 * SECOND))).await;
        assert!(site.workers().await > 1);
        let (rows, version) = (site.rows().await, site.backed_up().await);
        site.restore(Moment::Version(version), true).await.unwrap();
        assert_eq!(site.rows().await, rows);
    });
    assert!(probes.contains_key("backup: began a round again, with other parts"));
}

/// The slow one hears of everything late, and is never silent.
#[test]
fn a_slow_worker_hands_its_part_on_and_the_restore_is_exact() {
    let probes = stage_and_count_probes(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_on(6, SECOND).await;
        site.backed_up().await;
        for _ in 0..3 {
            site.work_for(2 * SECOND).await;
            let (to, machines) = (site.another_than_the_leader().id, cluster.network.machines());
            let others = machines.into_iter().filter(|from| *from != to);
            let links = Vec::from_iter(others.map(|from| Link { from, to }));
            cluster.network.slow_down(&links, SECOND / 2);
            site.work_for(2 * SECOND).await;
            cluster.network.speed_up(&links, SECOND / 2);
        }
        let (rows, version) = (site.rows().await, site.backed_up().await);
        assert_eq!(site.catalog().await.windows().len(), 1);
        site.restore(Moment::Version(version), true).await.unwrap();
        assert_eq!(site.rows().await, rows);
    });
    assert!(probes.contains_key("backup: gave a late part to another node"));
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
