//! With a witness, a primary that has been replaced serves nobody, however its failover is timed.

use std::sync::Arc;

use futures::future::join;
use ledgerline_client::{Database, Error, Options, Priority, admin};
use ledgerline_protocol::{
    KeyRange, Trust, View, messages::sequencer::AdvanceVersion, status::Status,
};

use ledgerline_stories::{
    SECOND,
    foundings::erase,
    sites::{LAG_VERSIONS_MAX, Sites},
    stage,
};

use super::{mishaps::set, scenario};

pub fn impatient(database: &Database) -> Database {
    database.with_options(Options { timeout: Some(5 * SECOND), ..Options::default() })
}

#[test]
fn a_primary_that_was_frozen_through_a_failover_answers_nobody_on_waking() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (admin, stranded, moved) = (sites.admin(1), sites.application(0), sites.application(1));
        set(&stranded, "before").await;
        sites.sleep(3 * SECOND).await;
        let processes = Vec::from_iter(cluster.machines().iter().flat_map(|it| it.processes()));
        processes.iter().for_each(|process| process.pause());
        cluster.network.cut(&sites.around(0));
        admin.fail_over(false).await.unwrap();
        set(&moved, "after").await;
        processes.iter().for_each(|process| process.resume());
        assert_eq!(impatient(&stranded).run(|tx| tx.get("after")).await, Err(Error::TimedOut));
    });
}

#[test]
fn a_link_that_heals_during_a_failover_leaves_one_primary() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        sites.sleep(3 * SECOND).await;
        let (stranded, between_sites) = (sites.application(0), sites.between_nodes());
        let (moved, admin) = (sites.application(1), sites.admin(1));
        let to_standby = sites.links_of(sites.newest_desk(), 1);
        cluster.network.cut(&sites.around(0));
        let heal = async {
            // The command's last request is held up, and it sees nothing of the standby meanwhile.
            sites.sleep(2 * SECOND).await;
            cluster.network.cut(&to_standby);
            cluster.network.heal(&between_sites);
            sites.sleep(8 * SECOND).await;
            set(&stranded, "meanwhile").await;
            cluster.network.heal(&to_standby);
            let is_primary = |it: &Option<Arc<View>>| {
                it.iter().flat_map(|it| it.cluster_state.site()).any(|it| it.epoch == 1)
            };
            moved.view().wait_until(is_primary).await;
            cluster.network.cut(&between_sites);
        };
        join(admin.fail_over(false), heal).await.0.unwrap();
        set(&moved, "after").await;
        assert_eq!(impatient(&stranded).run(|tx| tx.get("after")).await, Err(Error::TimedOut));
    });
}

#[test]
fn a_failover_that_is_forced_past_a_lost_witness_gives_a_primary_that_serves() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        [0, 2].into_iter().for_each(|site| sites.cut_power(site));
        let refusal = sites.admin(1).fail_over(false).await.unwrap_err().to_string();
        assert!(refusal.contains("the witness does not answer"), "{refusal}");
        assert_eq!(sites.admin(1).fail_over(true).await.unwrap().witness, None);
        set(&impatient(&sites.application(1)), "key").await;
    });
}

#[test]
fn a_witness_that_has_allowed_a_failover_stops_a_primary_that_reaches_it_again() {
    for (is_forced, disks_go_back) in [(true, false), (false, true)] {
        stage(scenario(), async move |cluster, _| {
            let sites = Sites::start(cluster, true).await;
            sites.attach(1).await;
            let (admin, stranded, nodes) =
                (sites.admin(1), sites.application(0), sites.clusters[1].nodes());
            let images = Vec::from_iter(nodes.iter().map(|it| it.drive.borrow().image()));
            sites.sleep(3 * SECOND).await;
            cluster.network.cut(&sites.around(0));
            if disks_go_back {
                sites.cut_power(1);
                nodes
                    .iter()
                    .zip(&images)
                    .for_each(|(node, image)| node.drive.borrow_mut().restore(image));
                sites.restore_power(1);
            }
            sites.persist(async || admin.fail_over(is_forced).await).await;
            // The new primary has had no chance to speak to the witness.
            cluster.network.cut(&sites.between(1, 2));
            cluster.network.heal(&sites.between(0, 2));
            sites.sleep(6 * SECOND).await;
            assert_eq!(impatient(&stranded).run(|tx| tx.get("key")).await, Err(Error::TimedOut));
        });
    }
}

#[test]
fn a_primary_that_nobody_confirms_says_that_it_is_unavailable() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (operator, file) = (sites.local(0, Trust::Operator), cluster.file());
        let status = async || admin::status(operator.rpc(), &file).await.unwrap();
        let links = sites.around(0);
        cluster.network.cut(&links);
        sites.sleep(3 * SECOND).await;
        let Status { available, waiting_for, .. } = status().await;
        assert!(!available && waiting_for.unwrap().contains("witness"));
        cluster.network.heal(&links);
        sites.sleep(5 * SECOND).await;
        assert!(status().await.available);
    });
}

#[test]
fn a_replaced_primary_serves_no_priority_no_open_transaction_and_no_feed() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (admin, stranded) = (sites.admin(1), impatient(&sites.local(0, Trust::Operator)));
        sites.sleep(3 * SECOND).await;
        let mut feed = stranded.changes(KeyRange::USER, set(&stranded, "before").await);
        let (mut through, open) = (feed.next().await.unwrap().through, stranded.begin());
        open.get("before").await.unwrap();
        cluster.network.cut(&sites.around(0));
        open.set("key", "");
        let (site, outcome) = join(admin.fail_over(false), open.commit()).await;
        assert_eq!(outcome, Err(Error::CommitTimedOut));

        let urgent = stranded.begin();
        urgent.configure(|options| options.priority = Priority::System);
        assert_eq!(urgent.get("before").await, Err(Error::TimedOut));
        let limit = site.unwrap().dropped[0].0.plus(LAG_VERSIONS_MAX);
        while through <= limit
            && let Ok(Ok(changes)) = stranded.runtime().timeout(3 * SECOND, feed.next()).await
        {
            through = changes.through;
        }
        assert!(through <= limit, "a feed has gone beyond the limit");
    });
}

/// Feeds and watches show whatever is committed, whether or not its client is answered.
#[test]
fn a_commit_that_is_under_way_gets_no_version_beyond_the_limit() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (stranded, operator) = (sites.application(0), sites.local(0, Trust::Operator));
        let operator = operator.with_options(Options::system());
        sites.sleep(3 * SECOND).await;
        let present = set(&stranded, "before").await;
        let tx = impatient(&stranded).begin();
        tx.read_version().await.unwrap();
        cluster.network.cut(&sites.around(0));

        let state = operator.view().wait_for(Clone::clone).await.cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        let to = present.plus(LAG_VERSIONS_MAX * 3 / 2);
        let leap = AdvanceVersion { generation: generation.id(), to };
        operator.rpc().call(&generation.sequencer.address, &leap).await.unwrap();
        tx.set("beyond", "");
        assert!(tx.commit().await.is_err());
        cluster.network.heal(&sites.around(0));
        assert_eq!(operator.run(|tx| tx.get("beyond")).await, Ok(None));
    });
}

#[test]
fn a_witness_that_has_been_founded_again_lets_no_failover_through() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        cluster.network.cut(&sites.between(0, 1));
        sites.sleep(5 * SECOND).await;
        set(&sites.application(0), "alone").await;
        sites.cut_power(2);
        sites.clusters[2].machines().iter().for_each(|machine| erase(machine));
        sites.restore_power(2);
        sites.sleep(SECOND).await;
        sites.found(2).await;
        sites.cut_power(0);
        let outcome = sites.admin(1).fail_over(false).await;
        assert!(outcome.is_err_and(|it| it.to_string().contains("no record")), "it fails over");
        sites.admin(1).fail_over(true).await.unwrap();
        set(&sites.application(1), "forced").await;
    });
}

/// The first primary is off through a failover and the loss of the witness's disks, and boots out of the other site's reach.
fn boot_beside_blank_witness(is_successor_cut_off: bool) {
    stage(scenario(), async move |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        sites.sleep(3 * SECOND).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        sites.sleep(3 * SECOND).await;
        if is_successor_cut_off {
            cluster.network.cut(&sites.between(1, 2));
        }
        sites.found_again(2).await;
        sites.sleep(10 * SECOND).await;
        let [old, new] = [0, 1].map(|site| impatient(&sites.local(site, Trust::Client)));
        cluster.network.cut(&sites.between(0, 1));
        set(&new, "key").await;
        sites.restore_power(0);
        sites.sleep(5 * SECOND).await;
        assert_eq!(old.run(|tx| tx.get("key")).await, Err(Error::TimedOut), "two primaries");
    });
}

#[test]
fn a_witness_that_has_been_founded_again_is_told_of_the_failover() {
    boot_beside_blank_witness(false);
}

#[test]
fn a_blank_witness_that_hears_only_from_the_replaced_primary_does_not_confirm_it() {
    boot_beside_blank_witness(true);
}

/// Its next generation could not vouch for itself, and has no standby to ask.
#[test]
fn a_lone_primary_gives_a_blank_witness_a_record_that_outlasts_its_own_restart() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        sites.sleep(3 * SECOND).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        sites.sleep(3 * SECOND).await;
        sites.found_again(2).await;
        sites.sleep(10 * SECOND).await;
        sites.cut_power(1);
        sites.restore_power(1);
        sites.sleep(10 * SECOND).await;
        let application = impatient(&sites.local(1, Trust::Client));
        assert_eq!(application.run(|tx| tx.get("key")).await, Ok(None), "nobody confirms it");
    });
}

#[test]
fn a_blank_witness_takes_only_a_claim_that_is_vouched_for() {
    use ledgerline_protocol::site::{Claim, Testimony};
    let (blank, first) = (Testimony::default(), Testimony::first(0));
    assert!(!blank.confirms(0));
    assert_eq!(Claim::Primary(first).judge(blank), Err(blank));
    assert_eq!(Claim::Vouched(first).judge(blank), Ok(first));
}
