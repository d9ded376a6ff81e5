//! Nodes that have host names of their own, one kernel, and no `--machine`.

use std::{fs, process::Stdio};

use ledgerline_cli::local::Plan;
use ledgerline_protocol::status::Status;
use tempfile::TempDir;
use tokio::process::Command;

use crate::{Fixture, LEDGERLINE, eventually, finish, increment};

/// The node's usual machine name becomes its host name.
fn in_container(plan: &Plan, node: usize) -> Command {
    let mut argv = plan.argv(node);
    let at = argv.iter().position(|argument| argument == "--machine").unwrap();
    argv.drain(at..at + 2);
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--uts", "sh", "-c", r#"hostname "$0" && exec "$@""#]);
    command.arg(plan.machine(node).as_str()).args(argv).kill_on_drop(true);
    command
}

#[tokio::test]
async fn a_new_node_in_a_container_must_be_told_its_machine() {
    let dir = TempDir::new().unwrap();
    let plan = Plan::for_test(LEDGERLINE, dir.path());
    fs::write(plan.nodes_cluster_file(), format!("ledgerline:1@{}", plan.address(0))).unwrap();
    // A refusal leaves nothing that would make the folder look used.
    for _ in 0..2 {
        finish(in_container(&plan, 0)).await.fails_with(&["container", "--machine"]);
    }
}

#[tokio::test]
async fn containers_that_have_data_go_on_and_count_as_one_machine() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    assert_eq!(increment(fixture.cluster.database()).await, 1);
    let (plan, mut containers) = (fixture.cluster.plan().clone(), Vec::new());
    for (nodes, survivable) in [(0..2, 1), (2..5, 0)] {
        let contained = nodes.end;
        for node in nodes {
            fixture.cluster.node(node).kill();
            containers.push(in_container(&plan, node).stderr(Stdio::null()).spawn().unwrap());
        }
        let is_whole = |status: &Status| {
            let unnamed = status.nodes.iter().filter(|it| it.report.unnamed_host.is_some());
            status.available
                && unnamed.count() == contained
                && status.distribution.iter().any(|map| map.copies_min == 3)
                && status.failures_survivable == survivable
        };
        eventually(fixture.cluster.wait_for(is_whole)).await;
        let said = fixture.run(&["status", "--wait", "--timeout", "10s"]).await;
        assert!(!said.success && said.stdout.contains("share one kernel"), "{said:#?}");
    }
    assert_eq!(increment(fixture.cluster.database()).await, 2);
}
