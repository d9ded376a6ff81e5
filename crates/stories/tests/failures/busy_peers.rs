//! Nodes that are slow only because they have much to do, on links that work.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{messages::control::Configure, status::NodeClass};
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, story::Story};
use ledgerline_stories::{
    SECOND,
    inspect::{has_pipeline_role, machine_at, problems, status, view},
    stage,
};

fn with_spare_pipeline_machines() -> Scenario {
    let mut scenario = Scenario::calm(22);
    scenario.machines[6..].fill(vec![NodeClass::Pipeline]);
    scenario
}

/// Commits during `trouble`, and demands that no node has a problem, and that no recovery is for a fault.
async fn expect_no_blame(cluster: &Rc<Cluster>, story: &Story, trouble: impl Future<Output = ()>) {
    let before = story.operator.generation();
    let watch = async {
        loop {
            assert_eq!(problems(story).await, [], "a busy node was blamed");
            cluster.sleep(SECOND / 5).await;
        }
    };
    story.demand_progress(race(trouble, watch)).await.unwrap();
    let recoveries = status(story).await.recoveries.into_iter();
    let reasons = recoveries.filter(|it| it.generation > before).map(|it| it.reason);
    let faults = Vec::from_iter(reasons.filter(|it| it != "the roles can be placed better"));
    assert_eq!(faults, [""; 0], "a busy node was blamed");
}

/// As when hundreds dial a node that has just got a role, and its cores are full.
#[test]
fn slow_handshakes_of_nodes_that_get_roles_are_no_failure() {
    for time in [SECOND * 3 / 10, SECOND * 7 / 10, SECOND * 3 / 2] {
        stage(with_spare_pipeline_machines(), async move |cluster, story| {
            cluster.machines().iter().for_each(|it| cluster.network.slow_handshakes(it.id, time));
            let grow = async {
                for change in [Configure::Proxies, Configure::Resolvers, Configure::LogTeams] {
                    assert!(story.operator.configure(change(Some(2))).await);
                    cluster.sleep(8 * SECOND).await;
                }
            };
            expect_no_blame(cluster, story, grow).await;
            let generation = view(story).cluster_state.generation.clone().unwrap();
            let (proxies, resolvers) = (generation.proxies.len(), generation.resolvers.len());
            assert_eq!([proxies, resolvers, generation.logs.teams.len()], [2; 3]);
        });
    }
}

#[test]
fn a_log_whose_handshakes_never_end_loses_its_role() {
    stage(with_spare_pipeline_machines(), async |cluster, story| {
        let log = view(story).cluster_state.pipeline().last().unwrap().address.clone();
        let machine = machine_at(cluster, &log);
        cluster.network.slow_handshakes(machine.id, 3600 * SECOND);
        cluster.network.reset_connections_to(machine.id);
        story.demand_progress(cluster.sleep(8 * SECOND)).await.unwrap();
        assert!(!has_pipeline_role(story, &machine));
        cluster.network.slow_handshakes(machine.id, Duration::ZERO);
        cluster.sleep(10 * SECOND).await;
    });
}
