//! Transactions that are open, or in doubt, while their client goes from one site to the other.

use futures::future::join;
use ledgerline_client::{Error, Result};
use ledgerline_protocol::{Trust, Versionstamp};

use ledgerline_stories::{SECOND, sites::Sites, stage, stage_at_length};

use super::{mishaps::set, scenario};

#[test]
fn a_client_of_the_new_cluster_goes_on_at_the_primary_but_its_transactions_do_not() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        set(&sites.application(0), "key").await;
        let early = sites.application(1);
        // Its generations then count further than the primary's.
        for _ in 0..4 {
            sites.cut_power(1);
            sites.restore_power(1);
            early.run(|tx| tx.get("key")).await.unwrap();
        }
        let (reader, writer) = (early.begin(), early.begin());
        assert_eq!(join(reader.get("twin"), writer.get("key")).await, (Ok(None), Ok(None)));
        sites.begin_attaching(1).await;
        while early.run(|tx| tx.get("key")).await.unwrap().is_none() {}
        writer.set("key", "there was none");
        assert_eq!(writer.commit().await, Err(Error::TooOld));
        assert_eq!(reader.get("key").await, Err(Error::TooOld));
    });
}

#[test]
fn a_standby_takes_no_commit_that_has_only_conflict_ranges() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let tx = sites.local(1, Trust::Client).begin();
        tx.get("key").await.unwrap();
        set(&sites.application(0), "key").await;
        tx.add_write_conflict_key("key");
        assert!(matches!(tx.commit().await, Err(Error::Rejected(why)) if why.contains("primary")));
    });
}

/// The outcome of a commit at the first site, whose client hears nothing until `events` are over.
async fn in_doubt_during(
    sites: &Sites,
    events: impl Future<Output = ()>,
) -> Result<Option<Versionstamp>> {
    let (network, application) = (&sites.clusters[0].network, sites.application(0));
    let desk = sites.newest_desk();
    let mut links = [0, 1].map(|site| sites.links_of(desk, site)).concat();
    links.retain(|link| link.to == desk);
    let tx = application.begin();
    tx.get("key").await.unwrap();
    tx.set("key", "");
    network.cut(&links);
    // The proxy's own answer must never come.
    let view = application.view().get().unwrap();
    for proxy in &view.cluster_state.generation.as_ref().unwrap().proxies {
        links.retain(|link| link.from != sites.clusters[0].machine_at(&proxy.address).unwrap().id);
    }
    let meanwhile = async {
        sites.sleep(SECOND / 2).await;
        assert!(sites.application(0).run(|tx| tx.get("key")).await.unwrap().is_some());
        events.await;
        sites.sleep(2 * SECOND).await;
        network.heal(&links);
    };
    join(tx.commit(), meanwhile).await.0
}

fn with_long_logs() -> ledgerline_sim::scenario::Scenario {
    let mut scenario = scenario();
    scenario.settings.log_retention_versions = 120_000_000;
    scenario
}

#[test]
fn a_commit_from_before_the_standby_was_attached_is_resolved_after_a_switchover() {
    stage(with_long_logs(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let outcome = in_doubt_during(&sites, async {
            sites.attach(1).await;
            sites.admin(1).switch_over().await.unwrap();
        });
        assert!(outcome.await.unwrap().is_some());
    });
}

#[test]
fn a_dropped_commit_is_not_resolved_as_committed_by_the_site_that_has_rejoined() {
    stage_at_length(with_long_logs(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        cluster.network.cut(&sites.between_nodes());
        let outcome = in_doubt_during(&sites, async {
            sites.cut_power(0);
            sites.admin(1).fail_over(false).await.unwrap();
            assert_eq!(sites.application(1).run(|tx| tx.get("key")).await, Ok(None));
            cluster.network.heal(&sites.between_nodes());
            sites.restore_power(0);
            sites.attach(0).await;
            sites.persist(async || sites.admin(0).switch_over().await).await;
        });
        assert_eq!(outcome.await, Err(Error::Interrupted));
    });
}
