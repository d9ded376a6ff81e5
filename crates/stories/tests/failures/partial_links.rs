//! Links that carry heartbeats and pings, but not all that commits need.

use ledgerline_client::Transaction;
use ledgerline_protocol::messages::control::Configure;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    world::{Barrier, Link},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, has_pipeline_role, machine_at, problems, view},
    stage,
};

fn links_to(cluster: &Cluster, machine: &Machine) -> Vec<Link> {
    cluster.network.machines().into_iter().map(|from| Link { from, to: machine.id }).collect()
}

/// Begins a `fault`, and for 20 s demands commits of so many values of 4 kB.
async fn demand_commits(cluster: &Cluster, story: &Story, values: u8, fault: impl FnOnce()) {
    let (database, end) = (application(cluster), cluster.timeline().now() + 20 * SECOND);
    let write = async |transaction: Transaction| {
        (0..values).for_each(|key| transaction.set([key], [1; 4000]));
        Ok(())
    };
    fault();
    while cluster.timeline().now() < end {
        story.within(10 * SECOND, "commit", database.run(write)).await.unwrap().unwrap();
        cluster.sleep(SECOND / 2).await;
    }
}

async fn deafen_to_full_packets(cluster: &Cluster, story: &Story, machine: &Machine) {
    let set = |it| cluster.network.set_dropping_full_packets(&links_to(cluster, machine), it);
    demand_commits(cluster, story, 1, || set(true)).await;
    assert!(!has_pipeline_role(story, machine));
    let blamed = Vec::from_iter(problems(story).await.into_iter().map(|it| it.0));
    assert_eq!(blamed, [machine.nodes[0].address.clone()]);
    set(false);
    cluster.sleep(8 * SECOND).await;
    assert_eq!(problems(story).await, []);
}

#[test]
fn a_proxy_that_gets_no_full_packets_loses_its_role() {
    stage(Scenario::calm(5), async |cluster, story| {
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let machine = machine_at(cluster, &generation.proxies[0].address);
        deafen_to_full_packets(cluster, story, &machine).await;
    });
}

#[test]
fn a_controller_that_gets_no_full_packets_stops_no_commits() {
    stage(Scenario::calm(5), async |cluster, story| {
        deafen_to_full_packets(cluster, story, &controller(cluster, story)).await;
    });
}

/// As with no ports left, or a full connection table. A commit of 640 kB goes in pieces.
#[test]
fn proxies_that_cannot_dial_commit_large_payloads_with_no_recovery() {
    for barrier in [Barrier::Drop, Barrier::Refuse] {
        stage(Scenario::calm(5), async move |cluster, story| {
            assert!(story.operator.configure(Configure::Proxies(Some(2))).await);
            cluster.sleep(6 * SECOND).await;
            let generation = view(story).cluster_state.generation.clone().unwrap();
            assert_eq!(generation.proxies.len(), 2);
            let proxies = generation.proxies.iter().map(|it| machine_at(cluster, &it.address));
            let links = proxies.flat_map(|it| links_to(cluster, &it)).map(Link::reversed);
            let bar = || cluster.network.bar_dials(&Vec::from_iter(links), barrier);
            demand_commits(cluster, story, 160, bar).await;
            assert_eq!(story.operator.generation(), generation.id().ordinal, "a log was blamed");
        });
    }
}
