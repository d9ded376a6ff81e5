//! For feeds and watches, a restore takes effect at its end.

use futures::FutureExt;
use ledgerline_backup::restore::Moment;
use ledgerline_client::{ChangeFeed, MutationKind};
use ledgerline_protocol::KeyRange;

use ledgerline_stories::{
    SECOND, application,
    restores::{Site, keys},
    stage,
    tenants::{connect, set_tenant, writer_of},
};

use super::restores::scenario;

/// How many keys the next changes set.
async fn next_sets(feed: &mut ChangeFeed) -> usize {
    loop {
        let commits = feed.next().await.unwrap().commits;
        let mutations = commits.iter().flat_map(|it| it.mutations.iter());
        if !commits.is_empty() {
            return mutations.filter(|it| it.kind == MutationKind::Set).count();
        }
    }
}

#[test]
fn a_feed_gives_all_of_a_restore_at_once_even_if_that_outlasts_the_logs() {
    let mut scenario = scenario();
    scenario.settings.log_retention_versions = 10_000_000;
    stage(scenario, async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        set_tenant(story, "own", &writer_of("k")).await;
        let (reader, tenant) = (&application(cluster), &connect(cluster, "own"));
        let present = async || reader.run(|tx| tx.read_version()).await.unwrap();
        let (rows, before) = (site.rows().await.len(), present().await);
        let restore = async {
            site.stall_restore(Moment::Newest, 4).await;
            let during = present().await;
            next_sets(&mut reader.changes_within_restores(keys(), before)).await;
            let mut beside = reader.changes(KeyRange::prefix(b"j"), before);
            while beside.next().await.unwrap().through < during {}
            cluster.sleep(25 * SECOND).await;
            site.until_restores_end().await;
        };
        let (mut feed, mut own) = (reader.changes(keys(), before), tenant.changes(keys(), before));
        let (sets, own_sets, ()) =
            futures::join!(next_sets(&mut feed), next_sets(&mut own), restore);
        assert!(sets >= rows && own_sets == sets, "{sets} and {own_sets} of {rows} rows");
        site.write(|tx| tx.set("k-later", "")).await;
        assert_eq!(next_sets(&mut feed).await, 1);
    });
}

#[test]
fn a_reader_keeps_its_hold_through_a_restore_that_outlasts_the_limit() {
    let mut scenario = scenario();
    let settings = &mut scenario.settings;
    (settings.log_retention_versions, settings.hold_limit) = (10_000_000, 12 * SECOND);
    stage(scenario, async |cluster, story| {
        let (site, reader) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        let mut feed = reader.changes(keys(), reader.run(|tx| tx.read_version()).await.unwrap());
        site.stall_restore(Moment::Newest, 4).await;
        for _ in 0..25 {
            let _ = reader.runtime().timeout(SECOND, next_sets(&mut feed)).await;
            let held = reader.hold_changes("job", feed.position().await.unwrap()).await;
            assert!(held.is_ok(), "a reader that kept up has lost its hold: {held:?}");
        }
        let saved = feed.position().await.unwrap();
        drop(feed);
        site.until_restores_end().await;
        cluster.sleep(3 * SECOND).await;
        assert!(next_sets(&mut reader.changes(keys(), saved)).await >= site.rows().await.len());
        assert_eq!(reader.broken_hold("job").await, None);
        cluster.sleep(15 * SECOND).await;
        assert!(reader.broken_hold("job").await.is_some(), "a hold no longer ages");
    });
}

/// Known issue: dead-import-keeps-dead-holds.
#[test]
#[should_panic(expected = "a dead reader's hold outlasts the limit")]
fn a_hold_that_nobody_moves_is_broken_during_a_restore_that_does_not_end() {
    let mut scenario = scenario();
    let settings = &mut scenario.settings;
    (settings.log_retention_versions, settings.hold_limit) = (10_000_000, 12 * SECOND);
    stage(scenario, async |cluster, story| {
        let (site, reader) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        let present = reader.run(|tx| tx.read_version()).await.unwrap();
        let position = reader.changes(KeyRange::prefix(b"j"), present).position().await.unwrap();
        reader.hold_changes("dead", position).await.unwrap();
        site.stall_restore(Moment::Newest, 4).await;
        cluster.sleep(30 * SECOND).await;
        assert!(
            reader.broken_hold("dead").await.is_some(),
            "a dead reader's hold outlasts the limit"
        );
    });
}

#[test]
fn a_feed_answers_a_few_times_a_second_during_a_restore() {
    stage(scenario(), async |cluster, story| {
        let (site, reader) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        let mut feed = reader.changes(keys(), reader.run(|tx| tx.read_version()).await.unwrap());
        site.stall_restore(Moment::Newest, 4).await;
        for _ in 0..40 {
            let changes = reader.runtime().timeout(2 * SECOND, feed.next()).await;
            let changes = changes.expect("a feed is silent").unwrap();
            assert_eq!(
                (changes.commits.len(), changes.through),
                (0, feed.position().await.unwrap().version())
            );
            assert_eq!(reader.was_restoring(&keys(), changes.through).await, Ok(false));
        }
    });
}

#[test]
fn a_watch_fires_after_a_restore_and_only_if_that_has_changed_its_key() {
    stage(scenario(), async |cluster, story| {
        let (site, reader) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        site.write(|tx| tx.set("k100", "changed")).await;
        let tx = reader.begin();
        let [mut changed, mut same] =
            ["k100", "k101"].map(|key| tx.watch(key).boxed_local().fuse());
        tx.commit().await.unwrap();
        let stall = async {
            site.stall_restore(Moment::Newest, 1).await;
            cluster.sleep(12 * SECOND).await;
        };
        futures::select_biased! {
            _ = changed => panic!("a watch fires during a restore"),
            _ = same => panic!("a watch fires during a restore"),
            () = stall.fuse() => {}
        }
        site.until_restores_end().await;
        story.within(5 * SECOND, "fire the watch", changed).await.unwrap().unwrap();
        assert!(reader.runtime().timeout(12 * SECOND, same).await.is_err());
    });
}

/// As the C API takes one for the tag `ledgerline:long`.
#[test]
fn a_snapshot_of_all_keys_waits_for_a_restore() {
    stage(scenario(), async |cluster, story| {
        let (site, reader) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        let rows = site.rows().await.len();
        site.stall_restore(Moment::Newest, 1).await;
        let resume = async {
            cluster.sleep(3 * SECOND).await;
            site.until_restores_end().await;
        };
        let (leased, ()) =
            futures::join!(reader.lease_whole_snapshot(std::future::pending()), resume);
        let (snapshot, _lease) = leased.unwrap();
        assert_eq!(snapshot.begin().get_range(keys()).await.unwrap().rows.len(), rows);
    });
}
