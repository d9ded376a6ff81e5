//! An object store whose answers are wrong.

use ledgerline_backup::{
    Error,
    job::{self, Schedule},
    restore::Moment,
};

use ledgerline_sim::{backup::place, world::BucketTrouble};
use ledgerline_stories::{SECOND, restores::Site, stage};

use super::{restore_endings::tenant, restores::scenario};

async fn resume(site: &Site) -> Result<(), Error> {
    let (snapshot_interval, snapshot_bytes_per_second, workers) = (3600 * SECOND, None, None);
    let schedule = Schedule { snapshot_interval, snapshot_bytes_per_second, workers };
    job::start(&site.database, &site.repository(), &place(), schedule).await
}

#[test]
fn a_backup_keeps_its_history_although_its_manifest_is_not_listed_for_a_while() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let oldest = *site.catalog().await.windows()[0].start();
        let hidden = cluster.bucket.tamper(|objects| {
            Vec::from_iter(objects.extract_if(.., |name, _| name.starts_with("manifests/")))
        });
        resume(&site).await.unwrap();
        cluster.sleep(3 * SECOND).await;
        let trouble = job::status(&site.database).await.unwrap().unwrap().progress.trouble;
        cluster.bucket.tamper(|objects| objects.extend(hidden));
        let present = site.backed_up().await;
        let window = site.catalog().await.windows().remove(0);
        assert!(window.contains(&oldest) && window.contains(&present), "it began afresh");
        assert!(trouble.is_some_and(|it| it.contains("lacks the backup's newest manifest")));
    });
}

#[test]
fn a_restore_outlasts_a_gateway_that_denies_every_object() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let rows = site.rows().await;
        site.stall_restore(Moment::Newest, 0).await;
        cluster.bucket.set_trouble(Some(BucketTrouble::Unrouted));
        cluster.bucket.limit_file_reads(None);
        cluster.sleep(3 * SECOND).await;
        cluster.bucket.set_trouble(None);
        site.until_restores_end().await;
        assert_eq!(site.rows().await, rows);
    });
}

#[test]
fn a_resumed_backup_holds_the_logs_although_its_store_is_down_from_the_start() {
    let mut scenario = scenario();
    (scenario.settings.log_retention_versions, scenario.settings.hold_limit) =
        (4_000_000, 60 * SECOND);
    stage(scenario, async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        resume(&site).await.unwrap();
        cluster.bucket.set_trouble(Some(BucketTrouble::Refusing));
        for _ in 0..12 {
            story.commit().await;
            cluster.sleep(SECOND).await;
        }
        cluster.bucket.set_trouble(None);
        site.backed_up().await;
        assert_eq!(site.catalog().await.windows().len(), 1, "it has a gap");
    });
}

#[test]
fn a_secured_version_outlasts_any_write_of_a_manifest_that_is_repeated_late() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let earlier = cluster.bucket.tamper(|objects| objects.clone());
        let present = job::secure(&site.database).await.unwrap();
        while job::status(&site.database).await.unwrap().unwrap().securing.is_some() {
            cluster.sleep(SECOND / 10).await;
        }
        job::stop(&site.database).await.unwrap();
        cluster.sleep(SECOND).await;
        cluster.bucket.tamper(|objects| objects.extend(earlier));
        assert!(site.catalog().await.newest().unwrap() >= present);
    });
}

#[test]
fn a_lost_table_of_tenants_is_damage_and_no_older_one_takes_its_place() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.database.set_tenant("ada", &tenant()).await.unwrap();
        site.start_backup(3600 * SECOND).await;
        site.database.revoke_tenant("ada").await.unwrap();
        site.backed_up().await;
        let (name, _) = cluster.bucket.tamper(|objects| objects.pop_last()).unwrap();
        assert!(name.starts_with("tenants/"), "{name}");
        let catalog = site.catalog().await;
        let verified = catalog.verify(site.database.runtime(), drop).await;
        for outcome in [verified, catalog.tenants().await.map(drop)] {
            assert!(matches!(outcome, Err(Error::Damaged(all)) if all[0].name == name));
        }
    });
}
