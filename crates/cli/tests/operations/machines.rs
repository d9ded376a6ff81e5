//! Excluding machines, declaring them lost, and restarting them in turn.

use ledgerline_cli::local::Signal;
use ledgerline_protocol::status::{Role, Status};

use crate::{Fixture, eventually, increment};

#[tokio::test]
async fn an_excluded_machine_is_drained_unless_the_cluster_needs_it() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 6).await;
    assert_eq!(increment(fixture.cluster.database()).await, 1);
    fixture.run(&["exclude", "nobody"]).await.fails_with(&["no machine called nobody"]);
    assert!(!fixture.run(&["exclude", "node-0", "node-1", "node-2", "node-3"]).await.success);
    fixture.run(&["declare-lost", "node-0"]).await.fails_with(&["is up"]);

    let by_address = fixture.cluster.plan().address(0);
    let said = fixture.run(&["exclude", by_address.as_str()]).await.output();
    assert!(said.contains("safe to remove node-0"), "{said}");
    (0..3).for_each(|index| fixture.cluster.node(index).kill());
    assert_eq!(increment(fixture.cluster.database()).await, 2);

    fixture.run(&["include", "node-0"]).await.output();
    let counts =
        fixture.run(&["configure", "--proxies", "2", "--resolvers", "auto"]).await.output();
    assert_eq!(counts, "proxies    2\nresolvers  auto\nlog teams  auto\n");
}

#[tokio::test]
async fn a_frozen_machine_cannot_be_declared_lost() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    let declare = ["declare-lost", "--yes", "node-4"];
    fixture.cluster.node(4).signal(Signal::STOP);
    eventually(fixture.cluster.wait_for(|s| s.available && s.failures_survivable == 1)).await;
    fixture.run(&declare).await.fails_with(&["still running"]);
    fixture.cluster.node(4).kill();
    assert!(fixture.run(&declare).await.output().contains("is lost"));
}

#[tokio::test]
async fn a_machine_that_a_new_controller_has_never_heard_from_can_be_named() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 7).await;
    let status = eventually(fixture.cluster.wait_for(|s| s.failures_survivable == 2)).await;
    let with = |role| status.nodes.iter().position(|node| node.roles.contains(&role)).unwrap();
    let dead = [with(Role::Controller), with(Role::Distributor)];
    dead.iter().for_each(|&index| fixture.cluster.node(index).kill());
    let has_forgotten = |s: &Status| s.available && s.nodes.len() < status.nodes.len();
    eventually(fixture.cluster.wait_for(has_forgotten)).await;
    fixture.run(&["exclude", "--no-wait", &format!("node-{}", dead[0])]).await.output();
}

#[tokio::test]
async fn nodes_restart_in_turn_without_an_error_or_a_lost_commit() {
    let Fixture { cluster, _dir } = &mut Fixture::start(|plan| plan.nodes = 5).await;
    let database = cluster.database().clone();
    let count = async {
        for expected in 1.. {
            assert_eq!(increment(&database).await, expected);
        }
    };
    let restart = async {
        for index in 0..5 {
            assert!(eventually(cluster.node(index).stop()).await.success());
            eventually(cluster.restart(index)).await.unwrap();
            eventually(cluster.wait_for_full_strength()).await;
        }
    };
    ledgerline_runtime::race(count, restart).await;
}
