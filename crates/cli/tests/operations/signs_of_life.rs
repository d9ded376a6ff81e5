//! Commands that can lose data refuse machines that may live, and change nothing without a yes.

use std::fs;

use ledgerline_cli::local::Signal;
use ledgerline_protocol::{
    KeyRange,
    status::{Distribution, NodeStatus, Role, Status},
};
use tokio::net::TcpListener;

use crate::{Fixture, eventually, fill, run, snapshot};

async fn await_down(fixture: &Fixture, nodes: &[usize]) {
    let is_up = |node: &NodeStatus| {
        let is_at = |&index| node.info.process.address == fixture.cluster.plan().address(index);
        node.down_for.is_none() && nodes.iter().any(is_at)
    };
    let are_down = |it: &Status| it.distribution.is_some() && !it.nodes.iter().any(is_up);
    eventually(fixture.cluster.wait_for(are_down)).await;
}

async fn five_nodes_of_which_the_last_is_dead() -> Fixture {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    fixture.cluster.node(4).kill();
    await_down(&fixture, &[4]).await;
    fixture
}

#[tokio::test]
async fn a_declaration_needs_a_yes_and_behind_a_forwarder_the_name_of_the_machine_too() {
    let fixture = five_nodes_of_which_the_last_is_dead().await;
    let unconfirmed = fixture.run(&["declare-lost", "node-4"]).await;
    assert!(unconfirmed.stdout.contains("will stop waiting"), "{unconfirmed:?}");
    unconfirmed.fails_with(&["nothing was changed", "--yes"]);

    let _forwarder = TcpListener::bind(fixture.cluster.plan().public_address(4)).await.unwrap();
    let declare = async |gone| fixture.run(&["declare-lost", "-y", "node-4", gone]).await;
    declare("--assume-gone=node-3").await.fails_with(&["still running", "--assume-gone node-4"]);
    assert!(declare("--assume-gone=node-4").await.output().contains("is lost"));
}

#[tokio::test]
async fn a_machine_that_answers_for_another_founding_cannot_be_declared_lost() {
    let mut fixture = five_nodes_of_which_the_last_is_dead().await;
    let (plan, id) = (fixture.cluster.plan().clone(), fixture.cluster.id());
    // It is erased, and founds the cluster again with two new nodes.
    fs::remove_dir_all(plan.data_dir(4)).unwrap();
    let file = plan.dir.join("second.cluster");
    let seeds = [4, 5, 6].map(|node| plan.address(node).to_string());
    fs::write(&file, format!("ledgerline:{id}@{}", seeds.join(","))).unwrap();
    let file = file.to_str().unwrap();
    // The first founding would recruit a node that belongs to none.
    (0..4).for_each(|node| fixture.cluster.node(node).signal(Signal::STOP));
    let _second = [4, 5, 6].map(|node| {
        let mut node = crate::command(&plan.argv(node)[1..]);
        node.args(["--cluster", file]).stderr(std::process::Stdio::null()).spawn().unwrap()
    });
    run(&["init", "--cluster", file]).await.output();
    (0..4).for_each(|node| fixture.cluster.node(node).signal(Signal::CONT));
    await_down(&fixture, &[4]).await;

    let insist = ["declare-lost", "--yes", "node-4", "--assume-gone", "node-4"];
    fixture.run(&insist).await.fails_with(&["still running", "it answers at"]);
}

#[tokio::test]
async fn the_last_copy_of_a_shard_is_not_written_off_while_its_node_is_frozen() {
    let mut fixture = Fixture::start(|plan| {
        (plan.nodes, plan.pipeline_nodes) = (11, 5);
        plan.node_arguments = vec!["--shard-size=64KiB".into()];
    })
    .await;
    let database = fixture.cluster.database().clone();
    fill(&database, "k", 2).await;
    let (_, rows) = snapshot(&database).await;
    let team = eventually(async {
        let is_at_rest = |map: &Distribution| map.shards > 10 && map.shards_moving == 0;
        loop {
            fixture.cluster.wait_for(|it| it.distribution.iter().any(is_at_rest)).await;
            let holders = database.view().get().unwrap().map_holders.clone();
            let shards = database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
            let mut teams = shards.into_iter().map(|shard| shard.addresses);
            if let Some(team) = teams.find(|team| team.iter().any(|it| !holders.contains(it))) {
                return team;
            }
        }
    })
    .await;
    let is_in_team = |&node: &usize| team.contains(&fixture.cluster.nodes()[node].address);
    let team = Vec::from_iter((0..11).filter(is_in_team));
    fixture.cluster.node(team[0]).signal(Signal::STOP);
    team[1..].iter().for_each(|&node| fixture.cluster.node(node).kill());
    let lacks_copies = |it: &Status| it.distribution.iter().any(|map| map.copies_min == 0);
    eventually(fixture.cluster.wait_for(lacks_copies)).await;

    let frozen = format!("node-{} is still running", team[0]);
    fixture.run(&["force-recover", "--yes"]).await.fails_with(&["nothing was changed", &frozen]);
    fixture.cluster.node(team[0]).signal(Signal::CONT);
    assert!(snapshot(&database).await.1 == rows);
}

#[tokio::test]
async fn a_recovery_is_not_forced_while_a_node_is_frozen() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 7).await;
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    let has = |node: usize, role| {
        let is_it =
            |it: &&NodeStatus| it.info.process.address == fixture.cluster.plan().address(node);
        status.nodes.iter().find(is_it).unwrap().roles.contains(&role)
    };
    // Three coordinators come first, and a log comes last, so that it is spared.
    let mut nodes = Vec::from_iter(0..7);
    nodes.sort_by_key(|&node| has(node, Role::Log));
    nodes[..6].sort_by_key(|&node| !has(node, Role::Coordinator));
    let frozen = fixture.cluster.plan().address(nodes[5]);
    fixture.cluster.node(nodes[5]).signal(Signal::STOP);
    nodes[..3].iter().for_each(|&node| fixture.cluster.node(node).kill());
    eventually(fixture.cluster.wait_for(|it| it.is_quorum_lost)).await;

    let words = ["nothing was changed", "is still running", frozen.as_str()];
    fixture.run(&["force-recover", "--yes"]).await.fails_with(&words);
}
