//! What one site can know or do without the other.

use ledgerline_client::Options;
use ledgerline_protocol::{KeyRange, Trust, Version};

use super::{SECOND, mishaps::set, scenario, sites::Sites, stage, stage_at_length};

/// Known issue: was-dropped-forgets-leap.
#[test]
#[should_panic(expected = "a dropped version passes for kept")]
fn a_version_to_which_a_lost_primary_had_leapt_stays_dropped_beside_a_new_standby() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, far) = (Sites::start(cluster, false).await, Version(1 << 52));
        sites.attach(1).await;
        cluster.network.cut(&sites.between_nodes());
        sites.local(0, Trust::Operator).advance_version_past(far).await.unwrap();
        let version = set(&sites.application(0), "dropped").await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        sites.admin(1).detach(false).await.unwrap();
        Sites::start(&sites.clusters[1], false).await.attach(1).await;
        sites.local(1, Trust::Operator).advance_version_past(version).await.unwrap();
        let is_dropped = sites.application(1).was_dropped(version).await.unwrap();
        assert!(is_dropped, "a dropped version passes for kept");
    });
}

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
