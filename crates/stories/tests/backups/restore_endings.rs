//! What becomes of a restore whose command has gone, and of one that others get in the way of.

use std::collections::BTreeMap;

use ledgerline_backup::restore::{Moment, Request, Sizes, abandon, oldest_needed, statuses};
use ledgerline_client::Options;
use ledgerline_protocol::{
    KeyRange, METADATA_VERSION_KEY,
    tenants::{STAMP_KEY, Tenant, withdrawn_key},
};

use ledgerline_sim::scenario::Scenario;
use ledgerline_stories::{
    SECOND,
    restores::{Site, keys, request},
    stage,
};

use super::restores::scenario;

pub(super) fn tenant() -> Tenant {
    Tenant { write: vec!["ada/".into()], ..Tenant::default() }
}

#[test]
fn the_same_request_reports_a_restore_that_finished_unseen_and_erases_nothing() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let restored = site.rows().await;
        site.stall_restore(Moment::Newest, 1).await;
        site.until_restores_end().await;
        site.write(|tx| tx.set("k-later", "")).await;
        let later = site.rows().await;
        for (had_finished, rows) in [(true, later), (false, restored)] {
            let outcome = site.restore(Moment::Newest, true).await.unwrap();
            assert!(site.rows().await == rows && outcome.had_finished == had_finished);
        }
    });
}

#[test]
fn an_abandoned_restore_changes_the_metadata_version() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let version = async || site.database.run(|tx| tx.get(METADATA_VERSION_KEY)).await.unwrap();
        let before = version().await;
        site.stall_restore(Moment::Newest, 1).await;
        abandon(&site.database, &KeyRange::USER).await.unwrap();
        assert_ne!(version().await, before);
    });
}

#[test]
fn a_restore_of_all_keys_brings_the_tenants_without_its_command() {
    stage(scenario(), async |cluster, story| {
        let system = story.operator.database.with_options(Options::system());
        let desk = Site { cluster: cluster.clone(), database: system.clone() };
        desk.database.set_tenant("ada", &tenant()).await.unwrap();
        let site = Site::with_stopped_backup(cluster, story).await;
        desk.database.revoke_tenant("ada").await.unwrap();
        desk.write(|tx| tx.clear(withdrawn_key("ada"))).await;
        desk.write(|tx| tx.clear(STAMP_KEY)).await;
        site.stall(&Request { range: KeyRange::USER, ..request(Moment::Newest, true) }, 1).await;
        site.until_restores_end().await;
        let tenants = system.run(async |tx| tx.tenants().await).await.unwrap();
        assert_eq!(tenants, BTreeMap::from([("ada".into(), tenant())]));
    });
}

#[test]
fn an_expiry_must_keep_a_restores_snapshot_and_not_only_its_version() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        site.stall_restore(Moment::Newest, 1).await;
        let catalog = site.catalog().await;
        let needed = oldest_needed(&site.database, &catalog).await.unwrap();
        assert_eq!(needed, Some(*catalog.windows()[0].start()));
    });
}

#[test]
fn small_rows_are_restored_under_a_long_prefix() {
    stage(Scenario::calm(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        site.write(|tx| (0..1200).for_each(|row| tx.set(format!("k{row}"), ""))).await;
        site.backed_up().await;
        let prefix = "x".repeat(9000);
        let (into_prefix, sizes) = (Some(prefix.clone().into()), Sizes::default());
        let request = Request { into_prefix, sizes, ..request(Moment::Newest, false) };
        site.carry_out(&request).await.unwrap();
        assert!(site.database.run(|tx| tx.get(format!("{prefix}1199"))).await.unwrap().is_some());
    });
}

#[test]
fn an_expiry_that_knows_no_cluster_spares_a_running_restore() {
    expire_beside_a_restore(|_| true);
}

/// Known issue: expire-from-breaks-restore.
#[test]
#[should_panic(expected = "the expiry has cut the restore short")]
fn an_expiry_spares_a_restore_that_could_leave_no_mark() {
    expire_beside_a_restore(|name| !name.starts_with("restoring/"));
}

fn expire_beside_a_restore(is_stored: fn(&str) -> bool) {
    stage(scenario(), async move |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let old = site.catalog().await.newest().unwrap();
        site.start_backup(SECOND / 2).await;
        cluster.sleep(3 * SECOND).await;
        let new = site.backed_up().await;
        site.stall_restore(Moment::Version(old), 0).await;
        cluster.bucket.tamper(|objects| objects.retain(|name, _| is_stored(name)));
        site.catalog().await.expire_before(new).await.unwrap();
        site.until_restores_end().await;
        let failure = statuses(&site.database).await.unwrap()[0].restore.error();
        assert!(failure.is_none(), "the expiry has cut the restore short");
    });
}

#[test]
fn a_feed_shows_nothing_of_a_restore_until_it_has_finished() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let before = site.database.run(|tx| tx.read_version()).await.unwrap();
        site.stall_restore(Moment::Newest, 1).await;
        let mut feed = site.database.changes(keys(), before);
        let change = async { while feed.next().await.unwrap().commits.is_empty() {} };
        let outcome = site.database.runtime().timeout(3 * SECOND, change).await;
        assert!(outcome.is_err(), "a feed shows locked keys");
    });
}

#[test]
fn an_abandoned_restore_leaves_all_its_rows_or_none() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let whole = site.rows().await;
        site.stall_restore(Moment::Newest, 4).await;
        abandon(&site.database, &KeyRange::USER).await.unwrap();
        let rows = site.rows().await;
        assert!(rows.is_empty() || rows == whole, "half-written keys are served");
    });
}

/// Known issue: backup-manifest-rollback.
#[test]
#[should_panic(expected = "an old manifest passes for the newest")]
fn an_old_manifest_that_is_put_back_is_noticed_without_the_cluster() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let old = cluster.bucket.tamper(|objects| objects.clone());
        site.start_backup(3600 * SECOND).await;
        ledgerline_backup::job::stop(&site.database).await.unwrap();
        cluster.sleep(3 * SECOND).await;
        cluster.bucket.tamper(|objects| *objects = old);
        let verdict = site.catalog().await.verify(site.database.runtime(), drop).await;
        assert!(verdict.is_err(), "an old manifest passes for the newest");
    });
}
