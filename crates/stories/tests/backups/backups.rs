//! A backup whose store is down, and change feeds that fall behind.

use std::rc::Rc;

use ledgerline_backup::job::{self, Status};
use ledgerline_client::{ChangeFeedError, Database, HoldError};
use ledgerline_protocol::{BatchNumber, KeyRange, Version};

use ledgerline_sim::{
    backup::BackupDrill,
    cluster::Cluster,
    scenario::Scenario,
    story::Story,
    world::{BucketTrouble, DiskTrouble},
};
use ledgerline_stories::{SECOND, application, stage};

/// Logs keep two seconds by themselves, and twenty for a hold.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.settings.window_versions = 1_000_000;
    scenario.settings.log_retention_versions = 2_000_000;
    scenario.settings.hold_limit = 20 * SECOND;
    scenario
}

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

async fn work(cluster: &Cluster, story: &Story, seconds: u32) {
    for _ in 0..10 * seconds {
        story.commit().await;
        cluster.sleep(SECOND / 10).await;
    }
}

async fn backed_up(cluster: &Cluster, story: &Story) -> Status {
    let (database, present) = (&story.operator.database, present(&story.operator.database).await);
    loop {
        match job::status(database).await.unwrap() {
            Some(status) if status.progress.restorable_to() >= Some(present) => return status,
            _ => cluster.sleep(SECOND / 10).await,
        }
    }
}

/// Starts a backup, and takes its store down. Returns the newest batch by then.
async fn begin_outage(cluster: &Rc<Cluster>, story: &Story, trouble: BucketTrouble) -> BatchNumber {
    BackupDrill::new(cluster, &story.operator.database).start().await;
    backed_up(cluster, story).await;
    cluster.bucket.set_trouble(Some(trouble));
    story.operator.look_again().await;
    let newest = |status: &ledgerline_protocol::status::Status| {
        status.nodes.iter().map(|node| node.report.watermark.number).max()
    };
    story.operator.with_status(newest).flatten().unwrap()
}

fn trimmed(story: &Story) -> BatchNumber {
    story.operator.with_status(|status| status.distribution.as_ref().unwrap().trim).unwrap()
}

fn is_behind(story: &Story) -> bool {
    story.operator.with_status(|status| status.backup().unwrap().is_behind()).unwrap()
}

#[test]
fn a_short_outage_of_the_store_leaves_no_gap_although_the_worker_dies() {
    stage(scenario(), async |cluster, story| {
        let newest = begin_outage(cluster, story, BucketTrouble::Hanging).await;
        let worker = story.operator.database.view().get().unwrap().distributor.clone().unwrap();
        cluster.cut_power(&cluster.machine_at(&worker.address).unwrap());
        work(cluster, story, 12).await;
        assert!(is_behind(story) && trimmed(story) < newest);
        cluster.bucket.set_trouble(None);
        assert_eq!(backed_up(cluster, story).await.progress.windows.len(), 1);
    });
}

#[test]
fn a_long_outage_of_the_store_does_not_pin_the_logs_and_the_backup_mends_itself() {
    stage(scenario(), async |cluster, story| {
        let newest = begin_outage(cluster, story, BucketTrouble::Refusing).await;
        work(cluster, story, 25).await;
        assert!(is_behind(story) && trimmed(story) > newest);
        cluster.bucket.set_trouble(None);
        assert_eq!(backed_up(cluster, story).await.progress.windows.len(), 2);
        cluster.sleep(2 * SECOND).await;
        assert!(!is_behind(story));
        assert_eq!(story.operator.with_status(|status| status.backup().unwrap().gaps), Some(1));
    });
}

#[test]
fn a_hold_keeps_a_feed_whole_until_the_logs_are_short_of_disk() {
    stage(scenario(), async |cluster, story| {
        let database = application(cluster);
        let saved = present(&database).await;
        let resume = async || database.changes(KeyRange::USER, saved).next().await;
        database.hold_changes("reader", saved).await.unwrap();
        work(cluster, story, 10).await;
        assert!(resume().await.is_ok());

        let free = DiskTrouble::Full(2 * cluster.scenario.settings.disk_reserve_bytes);
        cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(Some(free)));
        work(cluster, story, 5).await;
        assert_eq!(resume().await, Err(ChangeFeedError::TooFarBehind(saved)));
        let told = database.hold_changes("reader", saved).await;
        let is_told = |why: &str| why.contains("short of disk");
        assert!(
            matches!(told, Err(ChangeFeedError::Hold(HoldError::Broken(why))) if is_told(&why))
        );
    });
}

/// The versions of a FoundationDB cluster after four months.
const LEAP: u64 = 10_000_000_000_000;

/// A reader is away for twenty seconds, during which the versions leap.
fn resume_a_feed_across_a_leap(is_held: bool) {
    stage(Scenario::calm(5), async move |cluster, story| {
        let database = application(cluster);
        work(cluster, story, 5).await;
        let saved = present(&database).await;
        if is_held {
            database.hold_changes("reader", saved).await.unwrap();
        }
        work(cluster, story, 5).await;
        story.operator.database.advance_version_past(saved.plus(LEAP)).await.unwrap();
        work(cluster, story, 15).await;
        let resumed = database.changes(KeyRange::USER, saved).next().await.map(drop);
        assert_eq!((resumed, database.hold_changes("reader", saved).await), (Ok(()), Ok(())));
    });
}

#[test]
fn a_hold_lasts_for_twenty_seconds_across_a_leap() {
    resume_a_feed_across_a_leap(true);
}

#[test]
fn the_logs_keep_twenty_seconds_across_a_leap_without_a_hold() {
    resume_a_feed_across_a_leap(false);
}

#[test]
fn a_new_distributor_breaks_a_hold_from_before_a_leap_when_it_is_due() {
    stage(scenario(), async |cluster, story| {
        let (database, operator) = (application(cluster), &story.operator.database);
        let saved = present(&database).await;
        database.hold_changes("reader", saved).await.unwrap();
        operator.advance_version_past(saved.plus(LEAP)).await.unwrap();
        let distributor = operator.view().get().unwrap().distributor.clone().unwrap();
        cluster.cut_power(&cluster.machine_at(&distributor.address).unwrap());
        work(cluster, story, 8).await;
        assert!(database.changes(KeyRange::USER, saved).next().await.is_ok());
        assert_eq!(database.hold_changes("reader", saved).await, Ok(()));
        work(cluster, story, 18).await;
        let told = database.hold_changes("reader", saved).await;
        assert!(matches!(told, Err(ChangeFeedError::Hold(HoldError::Broken(_)))), "{told:?}");
    });
}

#[test]
fn a_short_outage_of_the_store_leaves_no_gap_across_a_leap() {
    stage(Scenario::calm(5), async |cluster, story| {
        let database = &story.operator.database;
        BackupDrill::new(cluster, database).start().await;
        let version = backed_up(cluster, story).await.version;
        cluster.bucket.set_trouble(Some(BucketTrouble::Refusing));
        work(cluster, story, 5).await;
        database.advance_version_past(version.plus(LEAP)).await.unwrap();
        work(cluster, story, 15).await;
        cluster.bucket.set_trouble(None);
        let progress = backed_up(cluster, story).await.progress;
        assert_eq!(progress.gaps(), 0, "{:?}", progress.windows);
    });
}

#[test]
fn a_leap_of_the_versions_makes_no_server_look_stuck() {
    stage(Scenario::calm(5), async |cluster, story| {
        story.operator.database.advance_version_past(Version(1 << 50)).await.unwrap();
        for _ in 0..20 {
            work(cluster, story, 1).await;
            assert_eq!(story.operator.complaint(), None);
        }
    });
}
