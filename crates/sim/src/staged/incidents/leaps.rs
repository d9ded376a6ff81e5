//! A leap of the versions passes those of other histories, and takes no time.

use std::{rc::Rc, time::Duration};

use ledgerline_backup::{
    Error, job,
    restore::{Import, ImportWriter, Moment, statuses},
};
use ledgerline_client::{Database, Version};
use ledgerline_protocol::version_line::first_version;

use super::{
    SECOND, application,
    imports::{import, row},
    restores::{Site, scenario},
    stage,
};
use crate::{
    cluster::Cluster, scenario::Scenario, staged::foundings::on_seeds, world::BucketTrouble,
};

const DAY: u64 = 24 * 3600 * 1_000_000;

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

/// Leaves the versions far below a line, as they are after a long run. So the next cold start leaps by a year.
pub(super) async fn age(database: &Database) {
    database.advance_version_past(present(database).await.plus(400 * DAY)).await.unwrap();
}

pub(super) async fn cold_start(cluster: &Rc<Cluster>, database: &Database) {
    let before = present(database).await;
    cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
    assert!(present(database).await.since(before) > 300 * DAY, "it has not leapt far");
}

#[test]
fn disks_that_are_put_back_pass_the_undone_versions_although_those_were_ahead_of_the_clock() {
    on_seeds(1, Scenario::calm(3), async |cluster, story| {
        let (database, machines) = (&story.operator.database, cluster.machines());
        let line = || first_version(database.runtime().unix_time());
        let ahead = line().plus(60_000_000);
        database.advance_version_past(ahead).await.unwrap();
        cluster.sleep(SECOND).await;
        let images = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
        while line() < ahead.plus(2_000_000) {
            cluster.sleep(SECOND).await;
        }
        let undone = present(database).await;
        for (machine, image) in machines.iter().zip(&images) {
            cluster.cut_power(machine);
            machine.nodes[0].drive.borrow_mut().restore(image);
        }
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        assert!(present(&application(cluster)).await > undone, "undone versions come again");
    });
}

#[test]
fn cold_starts_keep_a_cluster_on_its_line() {
    stage(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        for _ in 0..3 {
            cluster.sleep(5 * SECOND).await;
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            let version = present(database).await;
            assert!(version < first_version(database.runtime().unix_time()).plus(DAY));
        }
    });
}

#[test]
fn an_import_passes_the_versions_to_which_a_cold_start_has_taken_its_source() {
    stage(scenario(), async |cluster, story| {
        let database = &story.operator.database;
        let (exported, time) = (present(database).await, database.runtime().unix_time());
        cluster.sleep(20 * SECOND).await;
        let restarted = first_version(database.runtime().unix_time());
        let load = async |writer: &ImportWriter| Ok::<_, Error>(writer.write(&row("k1")).await?);
        Import { time: Some(time), ..import(exported, false) }.run(database, load).await.unwrap();
        assert!(present(database).await > restarted, "the source's later versions come again");
    });
}

#[test]
fn a_cold_start_puts_a_backup_no_further_behind_than_it_takes() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        age(&site.database).await;
        site.start_backup(3600 * SECOND).await;
        cluster.bucket.set_trouble(Some(BucketTrouble::Refusing));
        cold_start(cluster, &site.database).await;
        let lag = job::status(&site.database).await.unwrap().unwrap().lag().unwrap();
        assert!(lag < Duration::from_mins(1), "it is {lag:?} behind");
        cluster.bucket.set_trouble(None);
    });
}

#[test]
fn a_cold_start_makes_no_snapshot_due() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        age(&site.database).await;
        site.start_backup(3600 * SECOND).await;
        cluster.sleep(2 * SECOND).await;
        cold_start(cluster, &site.database).await;
        cluster.sleep(10 * SECOND).await;
        let (_, manifest) = site.repository().manifest().await.unwrap().unwrap();
        assert_eq!(manifest.snapshots_begun, 1);
    });
}

#[test]
fn a_cold_start_ages_neither_a_restore_nor_its_mark() {
    stage(scenario(), async |cluster, story| {
        age(&story.operator.database).await;
        let site = Site::with_stopped_backup(cluster, story).await;
        let old = site.catalog().await.newest().unwrap();
        site.start_backup(3600 * SECOND).await;
        site.stall_restore(Moment::Version(old), 0).await;
        let marked = site.catalog().await.oldest_marked().await.unwrap().expect("it has a mark");
        // The next driver would place another.
        let marks = |name: &String| name.starts_with("restoring/") && *name != marked.1;
        cold_start(cluster, &site.database).await;
        site.backed_up().await;
        cluster.bucket.tamper(|objects| objects.retain(|name, _| !marks(name)));
        let found = site.catalog().await.oldest_marked().await.unwrap();
        assert_eq!(found, Some(marked), "the mark has lapsed");
        assert!(statuses(&site.database).await.unwrap()[0].elapsed < Duration::from_mins(1));
    });
}
