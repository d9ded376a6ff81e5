//! Commands that can lose data refuse machines that may live, and change nothing without a yes.

use std::fs;

use ledgerline_cli::local::Signal;
use ledgerline_protocol::{
    Key, KeyRange, Value,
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

    let declare = ["declare-lost", "--yes", "node-4"];
    fixture.run(&declare).await.fails_with(&["still running", "another founding"]);
}

/// Five nodes for the pipeline, and seven with many shards.
async fn cluster_with_rows() -> (Fixture, Vec<(Key, Value)>) {
    let fixture = Fixture::start(|plan| {
        (plan.nodes, plan.pipeline_nodes) = (12, 5);
        plan.node_arguments = vec!["--shard-size=64KiB".into()];
    })
    .await;
    fill(fixture.cluster.database(), "k", 2).await;
    let (_, rows) = snapshot(fixture.cluster.database()).await;
    (fixture, rows)
}

/// Once nothing moves, the shards with their owners, except those that go with the shard map.
async fn shards_at_rest(fixture: &Fixture) -> Vec<(KeyRange, Vec<usize>)> {
    let database = fixture.cluster.database();
    let is_at_rest = |map: &Distribution| map.shards > 20 && map.shards_moving == 0;
    eventually(fixture.cluster.wait_for(|it| it.distribution.iter().any(is_at_rest))).await;
    let shards = eventually(database.run(|tx| tx.locations(KeyRange::USER))).await.unwrap();
    let holders = database.view().get().unwrap().map_holders.clone();
    let shards =
        shards.into_iter().filter(|it| it.addresses.iter().any(|at| !holders.contains(at)));
    let with_owners = shards.map(|shard| {
        let owns = |&node: &usize| shard.addresses.contains(&fixture.cluster.plan().address(node));
        (shard.range.clone(), (0..fixture.cluster.plan().nodes).filter(owns).collect())
    });
    with_owners.collect()
}

/// Like [`shards_at_rest`], once every store has written its rows, and the drops of its former shards.
async fn shards_on_disk(fixture: &Fixture) -> Vec<(KeyRange, Vec<usize>)> {
    let database = fixture.cluster.database();
    shards_at_rest(fixture).await;
    let written = database.run(|tx| tx.read_version()).await.unwrap().plus(2_000_000);
    let has_synced =
        |it: &NodeStatus| it.report.storage.iter().all(|it| it.durable.version > written);
    eventually(fixture.cluster.wait_for(|it| it.nodes.iter().all(has_synced))).await;
    shards_at_rest(fixture).await
}

async fn await_stranded_shards(fixture: &Fixture) {
    let is_short = |map: &Distribution| map.stranded_shards > 0;
    eventually(fixture.cluster.wait_for(|it| it.distribution.iter().any(is_short))).await;
}

#[tokio::test]
async fn an_excluded_machine_with_the_only_copy_is_not_drained_and_gets_it_back() {
    let (mut fixture, rows) = cluster_with_rows().await;
    let database = fixture.cluster.database().clone();
    let before = shards_on_disk(&fixture).await;
    let keeper = before[0].1[0];
    let name = format!("node-{keeper}");
    fixture.cluster.node(keeper).kill();
    fixture.run(&["exclude", &name]).await.output();

    // The team that has the least which the keeper has not.
    let after = shards_at_rest(&fixture).await;
    let is_kept = |range| before.iter().any(|(had, by)| by.contains(&keeper) && had.covers(range));
    let (kept, others): (Vec<_>, Vec<_>) = after.iter().partition(|(range, _)| is_kept(range));
    let not_kept = |team| others.iter().filter(|(_, owners)| owners == team).count();
    let (range, team) = kept.into_iter().min_by_key(|(_, team)| not_kept(team)).unwrap();
    team.iter().for_each(|&node| fixture.cluster.node(node).kill());
    fixture.cluster.restart(keeper).await.unwrap();
    await_stranded_shards(&fixture).await;

    let said = eventually(async {
        loop {
            let said = fixture.run(&["status"]).await.stdout;
            if said.contains("has the only copy") {
                return said;
            }
        }
    })
    .await;
    assert!(!said.contains("drained"), "{said}");
    let unconfirmed = fixture.run(&["force-recover"]).await;
    assert!(unconfirmed.stdout.contains("get them back"), "{unconfirmed:?}");
    unconfirmed.fails_with(&["nothing was changed", "--yes"]);
    fixture.run(&["force-recover", "--yes"]).await.output();
    let (_, left) = snapshot(&database).await;
    assert!(rows.iter().filter(|(key, _)| range.contains(key)).all(|row| left.contains(row)));
}

#[tokio::test]
async fn the_last_copy_of_a_shard_is_not_written_off_while_its_node_is_frozen() {
    let (mut fixture, rows) = cluster_with_rows().await;
    let (_, team) = shards_at_rest(&fixture).await.remove(0);
    fixture.cluster.node(team[0]).signal(Signal::STOP);
    team[1..].iter().for_each(|&node| fixture.cluster.node(node).kill());
    await_stranded_shards(&fixture).await;

    let frozen = format!("node-{} is still running", team[0]);
    fixture.run(&["force-recover", "--yes"]).await.fails_with(&["nothing was changed", &frozen]);
    fixture.cluster.node(team[0]).signal(Signal::CONT);
    assert!(snapshot(fixture.cluster.database()).await.1 == rows);
}

#[tokio::test]
async fn a_store_without_a_header_is_named_before_its_shards_are_given_up() {
    let (mut fixture, _) = cluster_with_rows().await;
    let (_, mut team) = shards_on_disk(&fixture).await.remove(0);
    // A founder of so young a cluster could get all its rows from the logs again.
    let founders = fixture.cluster.database().view().get().unwrap().cluster_state.founders.clone();
    team.sort_by_key(|&node| {
        founders.iter().any(|it| it.address == fixture.cluster.plan().address(node))
    });
    team.iter().for_each(|&node| fixture.cluster.node(node).kill());
    let store = fixture.cluster.plan().data_dir(team[0]).join("storage/live");
    ["HEADER.0", "HEADER.1"].iter().for_each(|it| fs::remove_file(store.join(it)).unwrap());
    fixture.cluster.restart(team[0]).await.unwrap();
    let has_one =
        |it: &NodeStatus| it.report.storage.iter().any(|it| !it.unknown_folders.is_empty());
    eventually(fixture.cluster.wait_for(|it| it.nodes.iter().any(has_one))).await;
    await_stranded_shards(&fixture).await;

    for command in ["status", "force-recover"] {
        let outcome = fixture.run(&[command]).await;
        assert!(!outcome.success && outcome.stdout.contains("unknown-1"), "{outcome:?}");
    }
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
