//! An import's lock holds at both sites, and outlasts a failover.

use std::future::pending;

use ledgerline_backup::{
    Error,
    restore::{ImportWriter, Moment, abandon},
};
use ledgerline_client::{Database, Error::Locked};
use ledgerline_protocol::{KeyRange, Trust, Version};
use ledgerline_runtime::{Signal, race};

use ledgerline_sim::world::BucketTrouble;
use ledgerline_stories::{
    SECOND,
    restores::{Site, import, keys, row},
    sites::Sites,
    stage_at_length,
};

use super::{assert_same_rows, mishaps::set, scenario};

/// Has an import die after its first row.
pub async fn import_half(primary: &Database) {
    let has_written = Signal::new(false);
    let stall = async |writer: &ImportWriter| {
        writer.write(&row("k1")).await?;
        has_written.set(true);
        pending::<Result<(), Error>>().await
    };
    let stalled = async { import(Version(1), true).run(primary, stall).await.unwrap() };
    race(stalled, has_written.wait_until(|it| *it)).await;
}

pub async fn import_whole(primary: &Database) {
    let load = async |writer: &ImportWriter| writer.write(&row("k2")).await;
    import(Version(1), true).run(primary, load).await.unwrap();
}

#[test]
fn half_imported_keys_stay_locked_after_a_failover_until_another_import_replaces_them() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        import_half(&sites.local(0, Trust::Operator)).await;
        sites.sleep(3 * SECOND).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        let application = sites.application(1);
        set(&application, "other").await;
        sites.sleep(20 * SECOND).await;
        assert_eq!(application.begin().get("k1").await, Err(Locked));

        import_whole(&sites.local(1, Trust::Operator)).await;
        assert_eq!(application.run(|tx| tx.get("k1")).await, Ok(None));
    });
}

#[test]
fn a_standby_unlocks_the_keys_of_an_import_that_another_has_replaced() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let primary = sites.local(0, Trust::Operator);
        // It gets all the notices at once.
        sites.cut_power(1);
        import_half(&primary).await;
        import_whole(&primary).await;
        sites.restore_power(1);
        assert_same_rows(&sites).await;
        sites.persist(async || sites.admin(1).switch_over().await).await;
        set(&sites.application(1), "k3").await;
    });
}

#[test]
fn a_standbys_backup_restores_a_version_from_within_an_import() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let [primary, standby] = [0, 1].map(|it| Site {
            cluster: cluster.clone(),
            database: sites.local(it, Trust::Operator),
        });
        set(&primary.database, "k0").await;
        let before = primary.rows().await;
        standby.start_backup(SECOND / 2).await;
        import_half(&primary.database).await;
        sites.sleep(10 * SECOND).await;
        let within = standby.backed_up().await;
        sites.admin(0).detach(false).await.unwrap();
        primary.restore(Moment::Version(within), true).await.unwrap();
        assert_eq!(primary.rows().await, before);
    });
}

/// Returns once the standby has replaced a primary that was lost within an import.
async fn fail_over_within_an_import(sites: &Sites) {
    import_half(&sites.local(0, Trust::Operator)).await;
    sites.sleep(3 * SECOND).await;
    sites.cut_power(0);
    sites.admin(1).fail_over(false).await.unwrap();
}

#[test]
fn a_site_that_failed_within_an_import_rejoins_only_once_that_is_settled() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        fail_over_within_an_import(&sites).await;
        sites.restore_power(0);
        sites.until_stopped(0).await;
        let (old, new) = (sites.admin(0), sites.admin(1));
        let plan = old.plan_attachment(&new).await.unwrap();
        let refusal = old.attach(&new, plan, None).await.unwrap_err().to_string();
        assert!(refusal.contains("import is unfinished"), "{refusal}");
        for site in [0, 1] {
            let local = sites.local(site, Trust::Client);
            let read = local.runtime().timeout(3 * SECOND, local.run(|tx| tx.get("k1"))).await;
            assert!(!matches!(read, Ok(Ok(_))), "site {site} shows keys half imported");
        }

        // The old site still has its own record of the import, and its lock.
        import_whole(&sites.local(1, Trust::Operator)).await;
        sites.attach(0).await;
        assert_same_rows(&sites).await;
        sites.persist(async || old.switch_over().await).await;
        set(&sites.application(0), "k3").await;
        assert_eq!(sites.application(0).run(|tx| tx.get("k1")).await, Ok(None));
    });
}

#[test]
fn a_standbys_backup_has_no_half_import_and_all_later_commits_after_a_failover() {
    for is_store_down in [false, true] {
        stage_at_length(scenario(), async move |cluster, _| {
            let sites = Sites::start(cluster, false).await;
            sites.attach(1).await;
            let database = sites.local(1, Trust::Operator);
            let standby = Site { cluster: sites.clusters[1].clone(), database };
            set(&sites.application(0), "k0").await;
            assert_same_rows(&sites).await;
            let before = standby.rows().await;
            standby.start_backup(3600 * SECOND).await;
            standby.cluster.bucket.set_trouble(is_store_down.then_some(BucketTrouble::Refusing));
            fail_over_within_an_import(&sites).await;
            let within = set(&sites.application(1), "other").await;
            abandon(&standby.database, &keys()).await.unwrap().unwrap();
            let between = set(&sites.application(1), "k-between").await;
            let settled = standby.rows().await;
            import_whole(&standby.database).await;
            let imported = standby.rows().await;
            standby.cluster.bucket.set_trouble(None);
            let after = standby.backed_up().await;

            sites.admin(1).detach(false).await.unwrap();
            for (version, rows) in [(within, before), (between, settled), (after, imported)] {
                standby.restore(Moment::Version(version), true).await.unwrap();
                assert_eq!(standby.rows().await, rows, "as of {version}");
            }
        });
    }
}

#[test]
fn a_feed_goes_on_if_a_failover_drops_only_what_it_has_withheld() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (primary, reader) = (sites.local(0, Trust::Operator), sites.application(0));
        let mut feed = reader.changes(KeyRange::USER, set(&reader, "before").await);
        let follow = async {
            let mut keys = Vec::new();
            while !keys.contains(&b"last".to_vec()) {
                let commits = feed.next().await.expect("a good position is refused").commits;
                keys.extend(
                    commits.iter().flat_map(|it| it.mutations.iter()).map(|it| it.key.to_vec()),
                );
            }
            assert!(!keys.contains(&b"dropped".to_vec()));
        };
        let fail_over = async {
            import_half(&primary).await;
            sites.sleep(3 * SECOND).await;
            cluster.network.cut(&sites.between_nodes());
            set(&reader, "dropped").await;
            sites.sleep(SECOND).await;
            sites.cut_power(0);
            let admin = sites.admin(1);
            sites.persist(async || admin.fail_over(true).await).await;
            import_whole(&sites.local(1, Trust::Operator)).await;
            assert_eq!(sites.application(1).run(|tx| tx.get("dropped")).await, Ok(None));
            set(&sites.application(1), "last").await;
        };
        futures::join!(follow, fail_over);
    });
}
