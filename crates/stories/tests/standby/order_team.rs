//! Sites that have an order team while they are the primary.

use std::rc::Rc;

use ledgerline_protocol::{Trust, status::NodeClass};
use ledgerline_runtime::race;
use ledgerline_sim::{cluster::Cluster, probes, scenario::Scenario};
use ledgerline_stories::{
    SECOND, chosen_seed, foundings::cluster_state, play_in_parallel, sites::Sites, stage_at_length,
    stage_at_length_on,
};

use super::{change_primary, now, play};

const MACHINES: usize = 9;

fn scenario() -> Scenario {
    let mut scenario = super::scenario();
    scenario.machines = vec![vec![NodeClass::Any]; MACHINES];
    scenario.settings.order_team_from = 1;
    scenario
}

async fn start(primary: &Rc<Cluster>, has_witness: bool) -> Sites {
    let others = [MACHINES, 3].into_iter().take(1 + usize::from(has_witness));
    let others = others.map(|machines| primary.start_another(machines));
    let sites = Sites::of([primary.clone()].into_iter().chain(others).collect());
    sites.sleep(SECOND / 2).await;
    for site in 1..sites.clusters.len() {
        sites.found(site).await;
    }
    sites
}

async fn has_order_team(sites: &Sites, site: usize) -> bool {
    let database = sites.local(site, Trust::Client);
    database.run(|tx| tx.get("")).await.unwrap();
    cluster_state(&database).generation.as_ref().unwrap().logs.has_order_team
}

#[test]
fn the_order_team_follows_a_switchover_which_loses_nothing() {
    for has_witness in [false, true] {
        stage_at_length(scenario(), async move |cluster, _| {
            let sites = &start(cluster, has_witness).await;
            let lost = play(sites, async |ledger| {
                let began = now(sites);
                for site in [1, 0] {
                    sites.admin(site).switch_over().await.unwrap();
                    sites.sleep(15 * SECOND).await;
                    assert!(has_order_team(sites, site).await);
                    assert!(!has_order_team(sites, 1 - site).await);
                }
                let pause = ledger.longest_pause_since(began);
                assert!(pause < SECOND, "commits paused for {pause:?}");
                assert_eq!(*ledger.unknown.borrow(), [] as [u64; 0]);
            });
            assert!(lost.await.is_empty());
        });
    }
}

/// The notice of a leap is the one payload that is ordered before any log has it.
#[test]
fn a_primary_with_an_order_team_leaps_amid_crashes() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = &start(cluster, false).await;
        let operator = sites.local(0, Trust::Operator);
        let leaps = async {
            for _ in 0..6 {
                let present = operator.run(|tx| tx.read_version()).await.unwrap();
                operator.advance_version_past(present.plus(1 << 32)).await.unwrap();
                sites.sleep(SECOND).await;
            }
        };
        let events = race(leaps, async { match sites.disturb().await {} });
        assert!(play(sites, async |_| events.await).await.is_empty());
    });
}

#[test]
fn a_primary_with_an_order_team_changes_amid_crashes_and_partitions() {
    let first = chosen_seed().map_or(0, |seed| 3 * seed);
    play_in_parallel(first..first + 3, |seed| {
        stage_at_length_on(seed, scenario(), async |cluster, _| {
            let sites = &start(cluster, cluster.rng.chance(0.5)).await;
            let changes = async {
                let primary = change_primary(sites, 0).await;
                sites.sleep(cluster.rng.millis(10.0, 8000.0)).await;
                change_primary(sites, primary).await;
            };
            let faults = async { match sites.disturb().await {} };
            let events = probes::provoking(cluster.rng.fork(), race(changes, faults));
            play(sites, async |_| events.await).await;
        });
    });
}
