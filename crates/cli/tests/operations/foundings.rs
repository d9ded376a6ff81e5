//! Founding a cluster a second time, with `init`, `readdress` or `force-recover`.

use std::{fs, process::Stdio, time::Duration};

use ledgerline_cli::local::{Plan, Signal};
use ledgerline_client::{Database, Error, Location};
use ledgerline_protocol::{
    KeyRange,
    messages::storage::{Holding, Holdings},
    status::{Distribution, NodeStatus, Role, Status},
};
use tokio::{io::AsyncReadExt, time::sleep};

use crate::{Fixture, Outcome, eventually, increment, run};

async fn erase_and_restart(fixture: &mut Fixture, nodes: &[usize]) {
    for &node in nodes {
        fs::remove_dir_all(&fixture.cluster.nodes()[node].data_dir).unwrap();
        fixture.cluster.restart(node).await.unwrap();
    }
}

#[tokio::test]
async fn a_node_and_a_client_of_an_earlier_founding_are_refused() {
    let mut fixture = Fixture::start(|_| {}).await;
    let straggler = fixture.cluster.add_node().await.unwrap();
    eventually(fixture.cluster.wait_for_full_strength()).await;
    increment(fixture.cluster.database()).await;
    (0..=straggler).for_each(|node| fixture.cluster.node(node).kill());
    erase_and_restart(&mut fixture, &[0, 1, 2]).await;
    fixture.run(&["init"]).await.output();
    fixture.shell("set founding second").await.output();

    fixture.cluster.restart(straggler).await.unwrap();
    let log = &fixture.cluster.nodes()[straggler].log_file;
    eventually(async {
        while !fs::read_to_string(log).unwrap().contains("the cluster was founded again") {
            sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    let stale = fixture.cluster.database().run(|tx| async move { tx.get("count").await });
    let stale = eventually(stale).await;
    assert!(
        matches!(&stale, Err(Error::Refused(why)) if why.contains("founded again")),
        "{stale:?}"
    );
    assert!(fixture.shell("get founding").await.output().contains("second"));
}

#[tokio::test]
async fn after_three_coordinators_lose_their_disks_only_a_forced_recovery_goes_on() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    fixture.shell("set kept yes").await.output();
    fixture.run(&["force-recover", "--yes"]).await.fails_with(&["does not need"]);
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    let has = |node: usize, role| {
        let address = &fixture.cluster.nodes()[node].address;
        status
            .nodes
            .iter()
            .any(|it| it.info.process.address == *address && it.roles.contains(&role))
    };
    let view = eventually(fixture.cluster.database().view().wait_for(Option::clone)).await;
    let cluster_state = &view.cluster_state;
    // A copy of the data and a log are spared.
    let mut nodes = [0, 1, 2, 3, 4];
    nodes.sort_by_key(|&node| {
        fixture.cluster.nodes()[node].address != cluster_state.founders[0].address
    });
    nodes[1..].sort_by_key(|&node| !has(node, Role::Log));
    nodes.iter().for_each(|&node| fixture.cluster.node(node).kill());
    erase_and_restart(&mut fixture, &nodes[2..]).await;
    for &node in &nodes[..2] {
        fixture.cluster.restart(node).await.unwrap();
    }

    let names_the_cure = |why: &String| why.contains("empty disk") && !why.contains("No answer");
    eventually(fixture.cluster.wait_for(|it| it.waiting_for.iter().any(names_the_cure))).await;
    let unconfirmed = fixture.run(&["force-recover"]).await;
    assert!(unconfirmed.stdout.contains("is lost"), "{unconfirmed:?}");
    unconfirmed.fails_with(&["nothing was changed", "--yes"]);
    fixture.run(&["force-recover", "--yes"]).await.output();
    assert!(fixture.shell("get kept; set more yes").await.output().contains("yes"));
}

/// The id on the first line of `history list` that has `state`.
async fn history_that_is(fixture: &Fixture, state: &str) -> String {
    let list = fixture.run(&["history", "list"]).await.output();
    let line = list.lines().find(|line| line.contains(state));
    line.unwrap_or_else(|| panic!("{list}")).split(' ').next().unwrap().into()
}

/// Two of `count` nodes are forced on with `spares`, while the others, which had gone on, are off. Those
/// then boot. Returns the nodes of the forced history, and those of the dropped one.
async fn fork(count: usize, spares: usize) -> (Fixture, Vec<usize>, Vec<usize>) {
    let mut fixture = Fixture::start(|plan| plan.nodes = count).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let view = eventually(fixture.cluster.database().view().wait_for(Option::clone)).await;
    let (cluster_state, mut nodes) = (&view.cluster_state, Vec::from_iter(0..count));
    let logs = &cluster_state.generation.as_ref().unwrap().logs.teams[0];
    let address = |node: usize| &fixture.cluster.nodes()[node].address;
    // The first two have a copy of the data and a log between them.
    nodes.sort_by_key(|&node| *address(node) != cluster_state.founders[0].address);
    nodes[1..].sort_by_key(|&node| logs.iter().all(|log| log.address != *address(node)));
    let (forced, dropped) = nodes.split_at(2);
    forced.iter().for_each(|&node| fixture.cluster.node(node).kill());
    // A node with no log could have nothing that the forced history lacks, and would then join that.
    let is_its_log = |it: &&NodeStatus| {
        let is_at = |&node| it.info.process.address == fixture.cluster.plan().address(node);
        dropped.iter().any(is_at) && it.roles.contains(&Role::Log)
    };
    let has_logs =
        |it: &Status| it.nodes.iter().filter(is_its_log).count() >= dropped.len().max(4) - 1;
    eventually(fixture.cluster.wait_for(has_logs)).await;
    fixture.shell("set who dropped").await.output();
    dropped.iter().for_each(|&node| fixture.cluster.node(node).kill());
    for &node in forced {
        fixture.cluster.restart(node).await.unwrap();
    }
    let (mut forced, mut addresses) = (forced.to_vec(), Vec::new());
    for _ in 0..spares {
        let spare = fixture.cluster.add_node().await.unwrap();
        addresses.push(fixture.cluster.nodes()[spare].address.to_string());
        forced.push(spare);
    }
    let force = ["force-recover", "--yes", &addresses.join(",")];
    eventually(async { while !fixture.run(&force).await.success {} }).await;
    fixture.shell("set who forced").await.output();

    for &node in dropped {
        fixture.cluster.restart(node).await.unwrap();
    }
    let is_named = async || fixture.run(&["status"]).await.stdout.contains("has superseded");
    eventually(async { while !is_named().await {} }).await;
    (fixture, forced, dropped.to_vec())
}

#[tokio::test]
async fn a_dropped_history_that_boots_is_stopped_and_can_be_read_out_and_taken_back() {
    let (fixture, ..) = fork(5, 1).await;
    assert!(fixture.shell("get who").await.output().contains("forced"));
    let serving = history_that_is(&fixture, "in service").await;
    fixture.run(&["history", "choose", &serving, "--yes"]).await.fails_with(&["neither"]);

    let old = history_that_is(&fixture, "superseded by").await;
    fixture.run(&["history", "read-out", &old]).await.fails_with(&["nothing was changed"]);
    fixture.run(&["history", "read-out", &old, "--yes"]).await.output();
    let copy = history_that_is(&fixture, "read out").await;
    let read = fixture.run(&["shell", "--history", &copy, "--exec", "get who"]).await;
    assert!(read.output().contains("dropped"));
    let said = fixture.run(&["status"]).await.output();
    assert!(said.contains("being read out") && !said.contains("Start "), "{said}");
    assert!(fixture.shell("get who").await.output().contains("forced"));

    fixture.run(&["history", "choose", &copy]).await.fails_with(&["nothing was changed"]);
    fixture.run(&["history", "choose", &copy, "--yes"]).await.output();
    assert!(fixture.shell("get who").await.output().contains("dropped"));
}

#[tokio::test]
async fn a_dropped_historys_commits_are_printed_from_its_stopped_logs() {
    let (fixture, _, dropped) = fork(5, 1).await;
    let address = fixture.cluster.plan().address(dropped[0]);
    let print = async || fixture.run(&["salvage", "print", address.as_str(), "log"]).await.stdout;
    eventually(async { while !print().await.contains(r#""dropped""#) {} }).await;
    assert!(!print().await.contains(r#""forced""#));
}

#[tokio::test]
async fn a_history_is_neither_chosen_nor_read_out_while_one_of_its_nodes_is_frozen() {
    let (mut fixture, _, dropped) = fork(7, 1).await;
    let old = history_that_is(&fixture, "superseded by").await;
    // It is a seed, and at least three logs are left beside it.
    let frozen = *dropped.iter().min().unwrap();
    fixture.cluster.node(frozen).signal(Signal::STOP);
    let address = fixture.cluster.plan().address(frozen);
    for command in ["choose", "read-out"] {
        let outcome = fixture.run(&["history", command, &old, "--yes"]).await;
        outcome.fails_with(&["nothing was changed", "is still running", address.as_str()]);
    }
    fixture.cluster.node(frozen).signal(Signal::CONT);
    assert!(fixture.shell("get who").await.output().contains("forced"));
    fixture.run(&["history", "choose", &old, "--yes"]).await.output();
    assert!(fixture.shell("get who").await.output().contains("dropped"));
}

#[tokio::test]
async fn a_history_is_found_and_forced_although_all_seeds_are_superseded() {
    let (mut fixture, mut forced, dropped) = fork(5, 4).await;
    let plan = fixture.cluster.plan().clone();
    let list = |nodes: &[usize]| {
        Vec::from_iter(nodes.iter().map(|&node| plan.address(node).to_string())).join(",")
    };
    let stale = plan.dir.join("stale.cluster");
    fs::write(&stale, format!("ledgerline:{}@{}", fixture.cluster.id(), list(&dropped))).unwrap();
    let run_stale =
        async |words: &[&str]| run(&[words, &["-C", stale.to_str().unwrap()]].concat()).await;
    let has_all_stopped = |said: &str| {
        let step = said.lines().find(|line| line.contains("has superseded")).unwrap_or_default();
        dropped.iter().all(|&node| step.contains(plan.address(node).as_str()))
    };
    eventually(async {
        loop {
            let said = fixture.run(&["status"]).await.stdout;
            if has_all_stopped(&said) && said.contains("fewest copies: 3") {
                return assert!(!said.contains("Start "), "{said}");
            }
        }
    })
    .await;

    let said = run_stale(&["status"]).await.stdout;
    assert!(said.contains(plan.address(forced[0]).as_str()) && !said.contains("init"), "{said}");

    // Three coordinators die. A copy of the shard map and one of the key are spared.
    let status = fixture.run(&["status"]).await.stdout;
    let is_coordinator = |node| {
        let row = status.lines().find(|it| it.trim().starts_with(plan.address(node).as_str()));
        row.is_some_and(|it| it.contains("coordinator"))
    };
    let database = Database::open(fixture.cluster.cluster_file()).unwrap();
    let shards = eventually(database.run(|tx| tx.locations(KeyRange::USER))).await.unwrap();
    let owners = &shards.iter().find(|shard| shard.range.contains(b"who")).unwrap().addresses;
    let keeper = *forced.iter().find(|&&node| owners.contains(&plan.address(node))).unwrap();
    forced[1..].sort_by_key(|&node| node != keeper && is_coordinator(node));
    forced.split_off(3).into_iter().for_each(|node| fixture.cluster.node(node).kill());
    let (left, gone) = (list(&forced), list(&dropped));
    let machines = Vec::from_iter(dropped.iter().map(|node| format!("node-{node}"))).join(",");
    let force =
        ["force-recover", "--yes", "--assume-gone", &gone, "--assume-gone", &machines, &left];
    eventually(async { while !run_stale(&force).await.success {} }).await;
    assert!(fixture.shell("get who").await.output().contains("forced"));
}

#[tokio::test]
async fn a_forced_recovery_names_the_keys_without_a_copy_and_serves_the_rest() {
    let (fixture, outcome) = lose_a_team_and_force_a_recovery().await;
    let (said, left) = (outcome.output(), keys_left(&fixture).await);
    assert!(said.contains("No node that is up has a copy of these keys"), "{said}");
    assert!((1..KEYS.into()).contains(&left), "{left}");
}

const KEYS: u8 = 200;

fn keys() -> impl Iterator<Item = [u8; 2]> {
    (0..KEYS).map(|n| [b'k', n])
}

async fn keys_left(fixture: &Fixture) -> usize {
    fixture.shell("prefix k limit 1000").await.output().lines().count()
}

async fn await_sync(fixture: &Fixture) {
    let database = fixture.cluster.database();
    let dropped = database.run(|tx| tx.read_version()).await.unwrap().plus(2_000_000);
    let has_synced =
        |node: &NodeStatus| node.report.storage.iter().all(|it| it.durable.version > dropped);
    eventually(fixture.cluster.wait_for(|it| it.nodes.iter().all(has_synced))).await;
}

/// The shards of a team that holds some of the keys but not the shard map, once none moves. `None` if
/// another node has any part of them, as a former owner does until the gate lets it go.
async fn shards_of_one_team_alone(fixture: &Fixture) -> Option<Vec<Location>> {
    let database = fixture.cluster.database();
    let is_at_rest = |map: &Distribution| map.shards > 20 && map.shards_moving == 0;
    fixture.cluster.wait_for(|it| it.distribution.iter().any(is_at_rest)).await;
    let holders = database.view().get().unwrap().map_holders.clone();
    let mut shards = database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
    let is_candidate = |shard: &&Location| {
        keys().any(|key| shard.range.contains(&key))
            && shard.addresses.iter().any(|it| !holders.contains(it))
    };
    let team = shards.iter().rfind(is_candidate)?.addresses.clone();
    shards.retain(|shard| shard.addresses.iter().all(|it| team.contains(it)));
    for node in fixture.cluster.nodes().iter().filter(|it| !team.contains(&it.address)) {
        let report = database.rpc().call(&node.address, &Holdings::ALL).await.unwrap();
        if shards.iter().any(|shard| report.holding(&shard.range) != Holding::None) {
            return None;
        }
    }
    Some(shards)
}

/// Until the drop of a shard is durable, its former owner has it again after a restart.
async fn lose_a_team_and_force_a_recovery() -> (Fixture, Outcome) {
    let mut fixture = Fixture::start(|plan| {
        (plan.nodes, plan.node_arguments) = (5, vec!["--shard-size=32KiB".into()]);
    })
    .await;
    let database = fixture.cluster.database().clone();
    for key in keys() {
        let write = database.run(|tx| async move {
            tx.set(key, [1; 5000]);
            Ok(())
        });
        eventually(write).await.unwrap();
    }
    // Shards still move and merge after a pause, so the team must have the same ones after the sync.
    let team = eventually(async {
        loop {
            let before = shards_of_one_team_alone(&fixture).await;
            await_sync(&fixture).await;
            match shards_of_one_team_alone(&fixture).await {
                Some(shards) if before.as_ref() == Some(&shards) => {
                    return shards[0].addresses.clone();
                }
                _ => {}
            }
        }
    })
    .await;
    let is_in_team = |&node: &usize| team.contains(&fixture.cluster.nodes()[node].address);
    let doomed: Vec<_> = (0..5).filter(is_in_team).collect();
    doomed.iter().for_each(|&node| fixture.cluster.node(node).kill());
    erase_and_restart(&mut fixture, &doomed).await;
    let names_the_cure = |why: &String| why.contains("empty disk") && !why.contains("No answer");
    eventually(fixture.cluster.wait_for(|it| it.waiting_for.iter().any(names_the_cure))).await;

    let outcome = fixture.run(&["force-recover", "--yes"]).await;
    (fixture, outcome)
}

#[tokio::test]
async fn a_readdressed_cluster_keeps_its_data() {
    readdress(&mut Fixture::start(|_| {}).await, crate::LEDGERLINE.as_ref(), || {}).await;
}

#[tokio::test]
async fn a_running_feed_ends_with_an_error_at_a_readdress() {
    let mut fixture = Fixture::start(|_| {}).await;
    let mut feed = crate::command(&["changes", "--cluster"]);
    feed.arg(fixture.cluster.cluster_file()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut feed = feed.spawn().unwrap();
    eventually(feed.stdout.as_mut().unwrap().read_u8()).await.unwrap();
    let _nodes = readdress(&mut fixture, crate::LEDGERLINE.as_ref(), || {}).await;
    let said = eventually(feed.wait_with_output()).await.unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("founded again"), "{}", said.escape_ascii());
}

#[tokio::test]
async fn nodes_restart_for_a_readdress_although_a_package_has_removed_their_program() {
    let folder = tempfile::TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = folder.path().join("ledgerline");
    fs::hard_link(crate::LEDGERLINE, &program).unwrap();
    readdress(&mut Fixture::start(|_| {}).await, &program, || fs::remove_file(&program).unwrap())
        .await;
}

/// `meanwhile` is called once the nodes run `program` at their new addresses. Returns those nodes.
async fn readdress(
    fixture: &mut Fixture,
    program: &std::path::Path,
    meanwhile: impl FnOnce(),
) -> Vec<tokio::process::Child> {
    fixture.shell("set kept yes").await.output();
    let old = fixture.cluster.plan().clone();
    (0..old.nodes).for_each(|node| fixture.cluster.node(node).kill());

    let new = Plan { base_port: old.base_port + 100, ..old.clone() };
    let mut file = fs::read_to_string(fixture.cluster.cluster_file()).unwrap();
    for node in 0..old.nodes {
        file = file.replace(old.address(node).as_str(), new.address(node).as_str());
    }
    fs::write(fixture.cluster.cluster_file(), &file).unwrap();
    fs::write(new.nodes_cluster_file(), &file).unwrap();
    let start = |node| {
        let mut command = tokio::process::Command::new(program);
        command.args(&new.argv(node)[1..]).env_clear().kill_on_drop(true);
        command.stdin(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    };
    let nodes: Vec<_> = (0..new.nodes).map(start).collect();
    meanwhile();

    eventually(async {
        while !fixture.run(&["status"]).await.stdout.contains("ledgerline readdress") {}
        // Until all have started.
        while !fixture.run(&["readdress"]).await.success {}
    })
    .await;
    assert!(fixture.shell("get kept; set more yes").await.output().contains("yes"));
    fixture.run(&["readdress"]).await.fails_with(&["does not need"]);
    nodes
}
