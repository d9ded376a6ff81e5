//! Excluding machines, declaring them lost, and restarting them in turn.

use std::{process::Stdio, time::Duration};

use ledgerline_cli::local::Signal;
use ledgerline_protocol::{
    Address, ClusterFile,
    status::{NodeStatus, Role, Status},
};
use tokio::{
    net::{TcpStream, UdpSocket},
    time::timeout,
};

use crate::{Fixture, command, eventually, increment};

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
async fn the_last_machine_in_the_cluster_file_is_not_safe_to_remove_until_the_file_names_another() {
    let fixture = Fixture::start(|plan| plan.nodes = 6).await;
    let (plan, id) = (fixture.cluster.plan(), fixture.cluster.id());
    let path = plan.dir.join("other.cluster");
    let run_with = async |seeds: &[usize], arguments: &[&str]| {
        let seeds = seeds.iter().map(|node| plan.address(*node)).collect();
        std::fs::write(&path, ClusterFile { id, seeds, requires_tls: false }.to_string()).unwrap();
        crate::run(&[arguments, &["--cluster", path.to_str().unwrap()]].concat()).await
    };
    let refused = run_with(&[5], &["exclude", "node-5"]).await;
    let advice = "change the addresses in every copy of the file";
    assert!(!refused.success && refused.stderr.contains(advice), "{refused:#?}");
    let said = run_with(&[5], &["status"]).await.stdout;
    assert!(said.contains(advice) && !said.contains("safe to remove"), "{said}");
    let said = run_with(&[0, 1, 2, 5], &["exclude", "node-5"]).await.output();
    assert!(said.contains("safe to remove node-5"), "{said}");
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
async fn a_frozen_machine_that_is_neither_a_coordinator_nor_a_log_cannot_be_declared_lost() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let added = eventually(fixture.cluster.add_node()).await.unwrap();
    eventually(fixture.cluster.wait_for(|status| status.nodes.len() == 6)).await;
    fixture.cluster.node(added).signal(Signal::STOP);
    eventually(fixture.cluster.wait_for(|s| s.nodes.iter().any(|it| it.down_for.is_some()))).await;
    let declare = ["declare-lost", "--yes", "node-5"];
    fixture.run(&declare).await.fails_with(&["still running"]);
    fixture.cluster.node(added).kill();
    assert!(fixture.run(&declare).await.output().contains("is lost"));
}

/// Freezes `node-4`, and fills its kernel's queue of connections. The other nodes do that by themselves
/// in half an hour or so. It is a coordinator, so the command finds it whoever is the controller.
async fn freeze_for_long(fixture: &mut Fixture) -> Address {
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let address = fixture.cluster.plan().address(4);
    fixture.cluster.node(4).signal(Signal::STOP);
    let is_up = |it: &NodeStatus| it.info.process.address == address && it.down_for.is_none();
    eventually(fixture.cluster.wait_for(|s| s.available && !s.nodes.iter().any(is_up))).await;
    let connect = || timeout(Duration::from_secs(2), TcpStream::connect(address.as_str()));
    // One attempt may run out of time only because this process was held up.
    let mut unanswered = 0;
    while unanswered < 3 {
        match connect().await {
            // A connection that is reset stays in the queue, and frees our port at once.
            Ok(stream) => (_, unanswered) = (stream.unwrap().set_zero_linger(), 0),
            Err(_) => unanswered += 1,
        }
    }
    address
}

#[tokio::test]
async fn a_frozen_machine_whose_kernel_takes_no_more_connections_cannot_be_declared_lost() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    freeze_for_long(&mut fixture).await;
    let declare = ["declare-lost", "--yes", "node-4"];
    fixture.run(&declare).await.fails_with(&["still running", "--assume-gone node-4"]);
    // A dead machine can look just so.
    let insist = ["declare-lost", "--yes", "--behind-gateway", "node-4"];
    assert!(fixture.run(&insist).await.output().contains("is lost"));
    fixture.cluster.node(4).kill();
}

/// The socket stands for a firewall that drops datagrams.
#[tokio::test]
async fn a_machine_that_is_frozen_for_long_behind_a_firewall_cannot_be_declared_lost() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    let address = freeze_for_long(&mut fixture).await;
    let _firewall = UdpSocket::bind(address.as_str()).await.unwrap();
    let outcome = fixture.run(&["declare-lost", "--yes", "node-4"]).await;
    fixture.cluster.node(4).kill();
    assert!(!outcome.success, "a frozen machine was declared lost");
}

#[tokio::test]
async fn a_coordinator_that_was_replaced_at_its_own_address_leaves_no_name_behind() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    let status = eventually(fixture.cluster.wait_for_full_strength()).await;
    let index = status.nodes.iter().position(|it| !it.roles.contains(&Role::Controller)).unwrap();
    let dead = fixture.cluster.node(index);
    dead.kill();
    std::fs::remove_dir_all(&dead.data_dir).unwrap();
    let (name, mut argv) = (dead.machine.to_string(), dead.argv.clone());
    let at = argv.iter().position(|argument| argument == "--machine").unwrap();
    argv[at + 1] = "replacement".into();
    let _replacement = command(&argv[1..]).stderr(Stdio::null()).spawn().unwrap();
    let is_new = |node: &NodeStatus| node.info.process.machine.as_str() == "replacement";
    eventually(fixture.cluster.wait_for(|s| s.available && s.nodes.iter().any(is_new))).await;
    assert!(fixture.run(&["exclude", &name]).await.output().contains("safe to remove"));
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
