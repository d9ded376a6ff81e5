//! Short staged stories in which one or two machines once stopped a cluster.

use ledgerline_protocol::{
    messages::control::Configure,
    status::{NodeClass, Problem},
};

use ledgerline_sim::{
    faults::Misbehaviour,
    scenario::Scenario,
    world::{Barrier, DiskTrouble, Link},
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, has_pipeline_role, links_between, machine_at, problems, view},
    seed, stage, stage_on,
};

#[test]
fn a_machine_that_cannot_be_dialled_gets_no_role_and_no_seat() {
    for barrier in [Barrier::Drop, Barrier::Refuse] {
        let mut scenario = Scenario::calm(5);
        scenario.settings.replace_after = 2 * SECOND;
        stage(scenario, async move |cluster, story| {
            let hidden = cluster.add_machine(&[NodeClass::Pipeline]);
            let restarts = async {
                for machine in &cluster.machines()[..5] {
                    Misbehaviour::Crash.during(cluster, machine, cluster.sleep(4 * SECOND)).await;
                    cluster.sleep(4 * SECOND).await;
                    assert!(
                        view(story).cluster_state.processes().all(|it| it.machine != hidden.name)
                    );
                }
                let address = hidden.nodes[0].address.clone();
                assert_eq!(problems(story).await, [(address, Problem::Unreachable)]);
            };
            let body = story.demand_progress(restarts);
            Misbehaviour::DialOutOnly(barrier).during(cluster, &hidden, body).await.unwrap();
        });
    }
}

#[test]
fn a_controller_that_loses_links_leaves_five_coordinators_behind() {
    for machines in [5, 7] {
        stage(Scenario::calm(machines), async |cluster, story| {
            let (bad, before) = (controller(cluster, story), view(story));
            let others = before.cluster_state.coordinators.members.iter().map(|it| &it.machine);
            let seen: Vec<_> = others.filter(|name| **name != bad.name).take(2).collect();
            let unseen = cluster.machines().into_iter().filter(|it| !seen.contains(&&it.name));
            cluster.network.cut(&links_between(&bad, unseen.map(|machine| machine.id)));
            let body = async {
                cluster.sleep(25 * SECOND).await;
                cluster.cut_power(&bad);
                cluster.sleep(15 * SECOND).await;
            };
            story.demand_progress(body).await.unwrap();
            assert_eq!(view(story).cluster_state.coordinators.members.len(), 5);
        });
    }
}

#[test]
fn a_controller_that_cannot_reach_a_team_of_logs_resigns() {
    for teams in [1, 2] {
        let mut scenario = Scenario::calm(5);
        scenario.machines.fill(vec![NodeClass::Storage]);
        stage(scenario, async move |cluster, story| {
            (0..10).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
            assert!(story.operator.configure(Configure::LogTeams(Some(teams))).await);
            cluster.sleep(10 * SECOND).await;
            let (bad, before) = (controller(cluster, story), view(story));
            let logs = &before.cluster_state.generation.as_ref().unwrap().logs.teams[0];
            let logs = logs.iter().map(|log| machine_at(cluster, &log.address).id);
            cluster.network.cut(&links_between(&bad, logs));
            let body = async {
                cluster.sleep(5 * SECOND).await;
                let sequencer =
                    view(story).cluster_state.generation.as_ref().unwrap().sequencer.clone();
                cluster.cut_power(&machine_at(cluster, &sequencer.address));
                cluster.sleep(15 * SECOND).await;
            };
            story.demand_progress(body).await.unwrap();
        });
    }
}

#[test]
fn five_machines_survive_two_down_at_a_time_however_long_the_first_was_away() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.machines();
        let body = async {
            cluster.cut_power(&machines[0]);
            cluster.sleep(25 * SECOND).await;
            cluster.cut_power(&machines[1]);
            cluster.sleep(SECOND).await;
            cluster.restore_power(&machines[0]);
            cluster.sleep(15 * SECOND).await;
            let victim = machines[2..].iter().find(|it| has_pipeline_role(story, it));
            cluster.cut_power(victim.unwrap());
            cluster.sleep(12 * SECOND).await;
        };
        story.demand_progress(body).await.unwrap();
    });
}

/// It takes luck that the heartbeats' connections are reset, and not those of the probes.
#[test]
fn a_controller_that_two_machines_cannot_dial_resigns_if_a_third_has_a_hung_disk() {
    ledgerline_stories::play_in_parallel((0..60).map(|it| seed() * 60 + it), |seed| {
        stage_on(seed, Scenario::calm(5), async |cluster, story| {
            let bad = controller(cluster, story);
            let others =
                Vec::from_iter(cluster.machines().into_iter().filter(|it| it.id != bad.id));
            let hung = DiskTrouble::Slow(3600 * SECOND);
            others[0].nodes[0].drive.borrow().set_trouble(Some(hung));
            let links =
                Vec::from_iter(others[1..3].iter().map(|it| Link { from: it.id, to: bad.id }));
            cluster.network.bar_dials(&links, Barrier::Drop);
            cluster.network.reset_connections(bad.id, 0.4);
            story.demand_progress(cluster.sleep(12 * SECOND)).await.unwrap();
        });
    });
}
