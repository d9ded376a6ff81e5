//! The versions that a site leaps over stay out of its history, at both sites.

use ledgerline_client::{ChangeFeedError, Continuity};
use ledgerline_protocol::{KeyRange, Trust, Version};

use ledgerline_stories::{SECOND, sites::Sites, stage_at_length};

use super::{mishaps::set, scenario};

async fn assert_is_gone(sites: &Sites, site: usize, version: Version) {
    let application = sites.application(site);
    let is_dropped = application.was_dropped(version).await.unwrap();
    assert!(is_dropped, "a dropped version passes for kept");
    let continuity = application.run(async |tx| tx.continuity(&KeyRange::USER, version).await);
    assert_eq!(continuity.await, Ok(Continuity::Rewound));
    let changes = application.changes(KeyRange::USER, version).next().await;
    assert!(matches!(changes, Err(ChangeFeedError::TooFarBehind(_))), "{changes:?}");
    assert_eq!(application.was_dropped(set(&application, "kept").await).await, Ok(false));
}

#[test]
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
        let later = Sites::start(&sites.clusters[1], false).await;
        later.attach(1).await;
        sites.local(1, Trust::Operator).advance_version_past(version).await.unwrap();
        assert_is_gone(&later, 0, version).await;
        assert_eq!(later.application(0).replicated(version).await, Ok(false));
        let dropped = later.admin(0).dropped(&*later.record(0).await).await.unwrap();
        assert!(dropped.iter().any(|(kept, resumed)| (*kept..*resumed).contains(&version)));

        later.cut_power(0);
        later.admin(1).fail_over(false).await.unwrap();
        assert_is_gone(&later, 1, version).await;
    });
}

#[test]
fn a_failover_between_a_leap_and_its_notice_keeps_the_gap() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.cut_power(1);
        sites.sleep(SECOND).await;
        let images = Vec::from_iter(cluster.nodes().iter().map(|it| it.drive.borrow().image()));
        sites.sleep(SECOND).await;
        let undone = set(&sites.application(0), "undone").await;
        sites.cut_power(0);
        for (node, image) in cluster.nodes().iter().zip(&images) {
            node.drive.borrow_mut().restore(image);
        }
        sites.restore_power(1);
        sites.restore_power(0);
        // The primary then cannot read its notices, and so adds none.
        for node in cluster.nodes() {
            while node.handle().is_none() {
                sites.sleep(SECOND / 1000).await;
            }
            node.handle().unwrap().hold_storage_back(3600 * SECOND);
        }
        let admin = sites.admin(1);
        while admin.status().await.ok().and_then(|it| it.progress?.version) < Some(undone) {
            sites.sleep(SECOND / 10).await;
        }
        sites.cut_power(0);
        admin.fail_over(false).await.unwrap();
        assert_is_gone(&sites, 1, undone).await;
    });
}
