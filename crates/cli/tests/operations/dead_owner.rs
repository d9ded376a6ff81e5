//! A storage server dies, and there is no other to take its place.

use std::fs;

use ledgerline_protocol::status::Status;

use crate::{Fixture, eventually, increment};

const PIPELINE_NODES: usize = 2;
const OWNERS: [usize; 3] = [2, 3, 4];

async fn start() -> Fixture {
    let fixture = Fixture::start(|plan| {
        (plan.nodes, plan.pipeline_nodes) = (PIPELINE_NODES + OWNERS.len(), PIPELINE_NODES);
        plan.node_arguments = vec!["--replace-after=1s".into()];
    });
    let fixture = fixture.await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    fixture
}

/// Waits until the logs have let go of all that has been committed so far.
async fn wait_for_trimming(fixture: &Fixture) {
    let status = eventually(fixture.cluster.wait_for(|status| status.available)).await;
    let newest = status.nodes.iter().map(|node| node.report.watermark.number).max().unwrap();
    let is_trimmed =
        |status: &Status| status.distribution.as_ref().is_some_and(|map| map.trim > newest);
    eventually(fixture.cluster.wait_for(is_trimmed)).await;
}

#[tokio::test]
async fn a_pipeline_node_stands_in_and_the_logs_are_trimmed() {
    let mut fixture = start().await;
    let database = fixture.cluster.database().clone();
    increment(&database).await;
    fixture.cluster.node(OWNERS[0]).kill();
    increment(&database).await;
    wait_for_trimming(&fixture).await;
    assert!(fixture.run(&["status"]).await.stdout.contains("holds data until another machine can"));

    // Now the fallback servers must have the count, since no other disk does.
    OWNERS.iter().for_each(|&node| fixture.cluster.node(node).kill());
    for node in OWNERS {
        fs::remove_dir_all(fixture.cluster.plan().data_dir(node).join("storage")).unwrap();
        fixture.cluster.restart(node).await.unwrap();
    }
    assert_eq!(increment(&database).await, 3);
    let is_relieved = |status: &Status| {
        status.distribution.as_ref().is_some_and(|map| map.fallback_servers.is_empty())
    };
    eventually(fixture.cluster.wait_for(is_relieved)).await;
    fixture.run(&["status", "--wait"]).await.output();
    fixture.run(&["check"]).await.output();
}
