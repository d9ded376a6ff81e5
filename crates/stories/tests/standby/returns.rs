//! A primary that returns with another history than the sites went on with.

use futures::future::join;
use ledgerline_client::{ChangeFeedError, Error, Position, Transaction, admin};
use ledgerline_protocol::{
    KeyRange, Trust, Version,
    messages::control::Configure,
    site::{SiteChange, SiteRole},
    version_line::{first_version, line_above},
};

use ledgerline_stories::{SECOND, sites::Sites, stage, stage_at_length};

use super::{assert_same_rows, mishaps::set, scenario};

#[test]
fn a_primary_whose_disks_went_back_is_found_out_although_it_uses_the_standbys_very_version() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let early = sites.local(0, Trust::Operator);
        let restart = early.runtime().unix_time() + 23 * SECOND;
        early.advance_version_past(first_version(restart)).await.unwrap();
        sites.sleep(2 * SECOND).await;
        let images = Vec::from_iter(cluster.nodes().iter().map(|it| it.drive.borrow().image()));
        // The versions are then where the restart will leap to, and the old disks have no trace of that.
        let landing = line_above(first_version(restart).plus(1), restart);
        early.advance_version_past(landing).await.unwrap();
        sites.sleep(20 * SECOND).await;
        let before = sites.application(0);
        let position = before.position_at(set(&before, "forgotten").await).await.unwrap();
        sites.sleep(SECOND).await;
        sites.cut_power(0);
        for (node, image) in cluster.nodes().iter().zip(&images) {
            node.drive.borrow_mut().restore(image);
        }
        sites.sleep(SECOND).await;
        let admin = sites.admin(1);
        let progress = async || admin.status().await.unwrap().progress.unwrap();
        let reached = progress().await.version.unwrap();
        sites.restore_power(0);

        let application = sites.application(0);
        let version = set(&application, "only here").await;
        assert!(version < reached);
        let runtime = application.rpc().runtime();
        assert!(runtime.timeout(2 * SECOND, application.replicated(version)).await.is_err());

        let operator = sites.local(0, Trust::Operator);
        operator.advance_version_past(reached.minus(1)).await.unwrap();
        sites.sleep(10 * SECOND).await;
        let progress = progress().await;
        assert_eq!(progress.version, Some(reached), "the standby has followed on");
        assert!(
            progress.trouble.as_ref().is_some_and(|it| it.contains("has lost")),
            "{progress:?}"
        );
        let saved: Position = position.to_string().parse().unwrap();
        let changes = application.changes(KeyRange::USER, saved).next().await;
        assert!(matches!(changes, Err(ChangeFeedError::TooFarBehind(_))), "{changes:?}");
    });
}

#[test]
fn a_forced_return_to_a_replaced_primary_applies_no_retried_commit_twice() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (admin, links) = (sites.admin(1), sites.between(0, 1));
        let application = sites.application(0);
        application.wait_for_standby(true);
        set(&application, "before").await;
        cluster.network.cut(&links);
        let add = application.run(async |tx: Transaction| {
            tx.add("counter", 1);
            Ok(())
        });
        let there_and_back = async {
            admin.fail_over(false).await.unwrap();
            cluster.network.heal(&links);
            sites.sleep(5 * SECOND).await;
            assert_eq!(sites.record(0).await.role, SiteRole::Stopped);
            sites.cut_power(1);
            sites.admin(0).fail_over(true).await.unwrap();
            sites.sleep(5 * SECOND).await;
            let counter = sites.application(0).run(|tx| tx.get("counter")).await.unwrap();
            assert_eq!(counter.as_deref(), Some(&1u64.to_le_bytes()[..]));
        };
        let (outcome, ()) = join(add, there_and_back).await;
        assert!(matches!(outcome, Err(Error::CommitUnresolved(_))), "{outcome:?}");
    });
}

/// The first site hands over, and its standby never hears of that.
pub async fn hand_over_unheard(sites: &Sites) {
    let (cluster, site) = (&sites.clusters[0], sites.record(0).await);
    cluster.network.cut(&sites.between_nodes());
    set(&sites.application(0), "last").await;
    let change = SiteChange::HandOver { attachment: site.attachment, epoch: site.epoch };
    let operator = sites.local(0, Trust::Operator);
    admin::configure(operator.rpc(), &cluster.file(), Configure::Site(change)).await.unwrap();
}

#[test]
fn sites_that_have_each_failed_over_unknown_to_the_other_let_the_operator_choose() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        hand_over_unheard(&sites).await;
        sites.cut_power(1);
        sites.admin(0).fail_over(false).await.unwrap();
        sites.cut_power(0);
        sites.restore_power(1);
        sites.persist(async || sites.admin(1).fail_over(false).await).await;
        let application = sites.application(1);
        set(&application, "key").await;
        cluster.network.heal(&sites.between_nodes());
        sites.restore_power(0);
        sites.until_stopped(1).await;
        let choose = async {
            sites.until_stopped(0).await;
            sites.admin(1).fail_over(true).await.unwrap();
            sites.attach(0).await;
        };
        let read = async { assert!(application.run(|tx| tx.get("key")).await.unwrap().is_some()) };
        join(choose, read).await;
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_failover_drops_the_versions_to_which_the_old_primary_had_leapt() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (application, far) = (sites.application(0), Version(1 << 52));
        cluster.network.cut(&sites.between_nodes());
        sites.local(0, Trust::Operator).advance_version_past(far).await.unwrap();
        let version = set(&application, "dropped").await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        assert_eq!(application.was_dropped(version).await, Ok(true));
        assert_eq!(application.replicated(version).await, Ok(false));

        sites.local(1, Trust::Operator).advance_version_past(far).await.unwrap();
        assert_eq!(application.was_dropped(version).await, Ok(true));
        assert_eq!(application.was_dropped(set(&application, "kept").await).await, Ok(false));
    });
}
