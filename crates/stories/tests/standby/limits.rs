//! What one site can know or do without the other.

use ledgerline_client::{ChangeFeedError, Error, Options, RestoreNotice, admin};
use ledgerline_protocol::{KeyRange, Trust, site::LEAP_MIN};

use ledgerline_stories::{SECOND, sites::Sites, stage, stage_at_length};

use super::{assert_same_rows, mishaps::set, scenario};

#[test]
fn a_primary_whose_disks_went_back_refuses_a_lost_position_that_its_standby_gave() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let images = Vec::from_iter(cluster.nodes().iter().map(|it| it.drive.borrow().image()));
        sites.sleep(SECOND).await;
        let version = set(&sites.application(0), "forgotten").await;
        sites.sleep(SECOND).await;
        let position = sites.local(1, Trust::Client).position_at(version).await.unwrap();
        sites.cut_power(0);
        cluster
            .nodes()
            .iter()
            .zip(&images)
            .for_each(|(it, old)| it.drive.borrow_mut().restore(old));
        sites.restore_power(0);
        sites.sleep(10 * SECOND).await;
        let changes = sites.application(0).changes(KeyRange::USER, position).next().await;
        assert!(changes.is_err(), "a feed joins two histories");
    });
}

#[test]
fn a_feed_does_not_wait_for_an_import_at_a_site_that_has_stopped() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let before = set(&sites.application(0), "before").await;
        let operator = sites.local(0, Trust::Operator).with_options(Options::system());
        let begin = operator.run(async |tx| {
            tx.clear_range("i", "j");
            let notice = RestoreNotice::abandoned(KeyRange::new("i", "j"));
            RestoreNotice { is_finished: false, ..notice }.write(&tx);
            Ok(())
        });
        begin.await.unwrap();
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        let local = sites.local(0, Trust::Client);
        let mut feed = local.changes(KeyRange::USER, before);
        let end = async {
            loop {
                feed.next().await?;
            }
        };
        let end: Result<Result<(), _>, _> = local.runtime().timeout(20 * SECOND, end).await;
        assert!(matches!(end, Ok(Err(ChangeFeedError::Cluster(Error::Rejected(_))))), "{end:?}");
    });
}

/// Known issue: standby-cannot-repair.
#[test]
#[should_panic(expected = "the standby cannot change its own keys")]
fn a_standby_that_hears_nothing_can_commit_what_a_repair_needs() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.cut_power(0);
        sites.sleep(SECOND).await;
        let operator = sites.local(1, Trust::Operator).with_options(Options::system());
        let commit = operator.run(async |tx| {
            tx.set(b"\xff/own", "");
            Ok(())
        });
        let outcome = operator.runtime().timeout(10 * SECOND, commit).await;
        assert!(matches!(outcome, Ok(Ok(()))), "the standby cannot change its own keys");
    });
}

#[test]
fn a_standby_that_is_told_to_stop_repairs_its_shards_and_takes_a_snapshot() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let kept = set(&sites.application(0), "kept").await;
        assert_same_rows(&sites).await;
        cluster.network.cut(&sites.between_nodes());
        let missed = set(&sites.application(0), "missed").await;
        let (admin, local) = (sites.admin(1), sites.local(1, Trust::Operator));
        let owners = async || {
            let shards = local.run(|tx| tx.locations(KeyRange::single(b"kept"))).await.unwrap();
            shards[0].addresses.clone()
        };
        let (lost, standby) = (owners().await[0].clone(), &sites.clusters[1]);
        standby.take_down(standby.nodes().iter().find(|it| it.address == lost).unwrap());
        while !admin.status().await.is_ok_and(|it| it.is_stalled()) {
            sites.sleep(SECOND).await;
        }
        admin.detach(false).await.unwrap_err();
        admin.detach(true).await.unwrap();
        while owners().await.contains(&lost) {
            sites.sleep(SECOND).await;
        }
        let copy = local.create_snapshot("copy", KeyRange::USER, 600 * SECOND).await.unwrap();
        assert!(copy.begin().get("kept").await.unwrap().is_some());
        assert!(copy.version().since(kept) > LEAP_MIN, "it uses the primary's versions");
        admin.fail_over(false).await.unwrap_err();

        cluster.network.heal(&sites.between_nodes());
        sites.attach(1).await;
        assert_same_rows(&sites).await;
        let application = sites.application(0);
        assert_eq!(application.was_dropped(missed).await, Ok(false));
        assert_eq!(application.was_dropped(copy.version()).await, Ok(true));
    });
}

/// Known issue: remote-durability-hangs.
#[test]
#[should_panic(expected = "a remote commit waits for a site that is gone")]
fn a_remote_commit_ends_after_a_failover() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        let application = sites.application(1);
        let replicated = application.replicated(set(&application, "key").await);
        let outcome = application.runtime().timeout(10 * SECOND, replicated).await;
        assert!(outcome.is_ok(), "a remote commit waits for a site that is gone");
    });
}

#[test]
fn a_standby_that_restarts_without_its_primary_knows_where_its_shards_are() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (operator, standby) = (sites.local(1, Trust::Operator), &sites.clusters[1]);
        let status = async || admin::status(operator.rpc(), &standby.file()).await.unwrap();
        [0, 1].into_iter().for_each(|site| sites.cut_power(site));
        sites.restore_power(1);
        sites.sleep(10 * SECOND).await;
        let seen = status().await;
        assert!(seen.available && !seen.is_only_hopeful(), "its metrics call it unavailable");
        assert_eq!(seen.distribution.unwrap().copies_min, 3);

        let shards = operator.run(|tx| tx.locations(KeyRange::single(b"key"))).await.unwrap();
        let lost = &shards[0].addresses[0];
        standby.cut_power(&standby.machine_at(lost).unwrap());
        sites.sleep(10 * SECOND).await;
        assert_eq!(status().await.distribution.unwrap().copies_min, 2);
        sites.restore_power(0);
        while status().await.distribution.is_none_or(|it| it.copies_min < 3) {
            sites.sleep(SECOND).await;
        }
    });
}
