//! A standby that is stopped has versions of its own. They mislead no feed, and no later command.

use ledgerline_client::{ChangeFeedError, Database, admin};
use ledgerline_protocol::{
    KeyRange, Trust, Version,
    messages::control::Configure,
    site::{Site, SiteChange},
};
use ledgerline_runtime::race;

use ledgerline_stories::{SECOND, sites::Sites, stage_at_length, tenants::writer_of};

use super::{mishaps::set, returns::hand_over_unheard, scenario};

/// Demands that the feed `after` a version leads on to the commit of the key `last`.
async fn follow_to_last(database: &Database, after: Version) {
    let mut feed = database.changes(KeyRange::single(b"last"), after);
    while feed.next().await.expect("a feed ends at a version that was kept").commits.is_empty() {}
}

#[test]
fn feeds_go_on_through_a_forced_failover_that_suspends_tenants() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.local(0, Trust::Operator).set_tenant("any", &writer_of("t/")).await.unwrap();
        sites.attach(1).await;
        let (primary, local) = (sites.application(0), sites.local(1, Trust::Client));
        sites.sleep(2 * SECOND).await;
        let kept = set(&primary, "kept").await;
        assert_eq!(primary.replicated(kept).await, Ok(true));
        let fail_over = async {
            sites.cut_power(0);
            sites.admin(1).fail_over(true).await.unwrap();
            sites.sleep(SECOND).await;
            set(&sites.application(1), "last").await;
            follow_to_last(&sites.application(1), kept).await;
        };
        futures::join!(follow_to_last(&local, kept), fail_over);
    });
}

#[test]
fn the_primary_refuses_all_versions_of_a_stopped_site_that_is_attached_again() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.admin(1).detach(true).await.unwrap();
        let (primary, local) = (sites.application(0), sites.local(1, Trust::Client));
        set(&primary, "missed").await;
        let mut last = Version(0);
        let read = async {
            loop {
                let tx = local.begin();
                if let Ok(None) = tx.get("missed").await {
                    last = tx.read_version().await.unwrap();
                }
                sites.sleep(SECOND / 50).await;
            }
        };
        race(sites.begin_attaching(1), read).await;
        sites.until_ready(1).await;
        assert!(last > Version(0));
        let changes = primary.changes(KeyRange::USER, last).next().await;
        let is_refused = matches!(changes, Err(ChangeFeedError::TooFarBehind(_)));
        assert!(is_refused, "a feed skips a commit: {changes:?}");
    });
}

#[test]
fn a_failover_drops_nothing_of_a_site_that_was_stopped_after_it_had_handed_over() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        hand_over_unheard(&sites).await;
        sites.admin(0).detach(true).await.unwrap();
        let outcome = sites.admin(1).fail_over(false).await;
        assert!(outcome.is_err_and(|it| it.to_string().contains("later commits")), "it drops one");
        sites.admin(0).fail_over(true).await.unwrap();
        assert!(sites.application(0).run(|tx| tx.get("last")).await.unwrap().is_some());
    });
}

#[test]
fn a_failover_at_a_former_primary_drops_nothing_of_a_site_that_was_stopped_in_mid_switchover() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        for site in [1, 0] {
            sites.persist(async || sites.admin(site).switch_over().await).await;
        }
        sites.sleep(2 * SECOND).await;
        assert!(!sites.admin(1).status().await.unwrap().awaits_takeover());
        hand_over_unheard(&sites).await;
        sites.sleep(SECOND).await;
        assert!(sites.admin(0).status().await.unwrap().awaits_takeover());
        sites.admin(0).detach(true).await.unwrap();
        assert_only_the_stopped_site_takes_over(&sites).await;
    });
}

#[test]
fn a_failover_drops_nothing_of_a_site_that_was_stopped_after_it_had_called_off_a_switchover() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        hand_over_unheard(&sites).await;
        // As far as a forced failover gets that is interrupted before its last step.
        let Site { attachment, epoch, .. } = *sites.record(1).await;
        let call_off = Configure::Site(SiteChange::CallOff { attachment, epoch });
        let (operator, file) = (sites.local(1, Trust::Operator), sites.clusters[1].file());
        admin::configure(operator.rpc(), &file, call_off).await.unwrap();
        sites.admin(0).detach(true).await.unwrap();
        assert_only_the_stopped_site_takes_over(&sites).await;
    });
}

async fn assert_only_the_stopped_site_takes_over(sites: &Sites) {
    let refusal = sites.admin(1).fail_over(false).await.expect_err("it has dropped a commit");
    assert!(refusal.to_string().contains("--force` there"), "{refusal}");
    sites.admin(0).fail_over(true).await.unwrap();
    assert!(sites.application(1).run(|tx| tx.get("last")).await.unwrap().is_some());
}

#[test]
fn a_switchover_is_undone_beside_a_standby_that_has_been_stopped() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        hand_over_unheard(&sites).await;
        sites.admin(1).detach(true).await.unwrap();
        sites.admin(0).fail_over(false).await.unwrap();
        assert!(sites.application(0).run(|tx| tx.get("last")).await.unwrap().is_some());
    });
}
