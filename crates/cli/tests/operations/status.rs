//! What `status` says of a cluster in trouble.

use serde_json::{Value, json};

use crate::{Fixture, eventually};

#[tokio::test]
async fn status_tells_of_a_lost_node_and_of_a_lost_cluster() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    let status_json = async |fixture: &Fixture| -> Value {
        serde_json::from_str(&fixture.run(&["status", "--json"]).await.stdout).unwrap()
    };
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let status = status_json(&fixture).await;
    assert_eq!([&status["available"], &status["failures_survivable"]], [&json!(true), &json!(2)]);
    assert!(status["shards_moving"].is_u64());
    let nodes = status["nodes"].as_array().unwrap();
    let roles: Vec<_> = nodes.iter().flat_map(|node| node["roles"].as_array().unwrap()).collect();
    for role in ["coordinator", "controller", "sequencer", "proxy", "resolver", "log", "storage"] {
        assert!(roles.contains(&&json!(role)), "no {role} in {status:#}");
    }

    fixture.cluster.node(4).kill();
    // Three logs go on committing until the recovery begins, and then the cluster is unavailable for a moment.
    let (view, dead) = (fixture.cluster.database().view(), &fixture.cluster.nodes()[4].address);
    eventually(view.wait_until(|view| {
        let generation = view.as_ref().and_then(|view| view.cluster_state.generation.as_ref());
        generation.is_some_and(|it| it.processes().all(|process| process.address != *dead))
    }))
    .await;
    eventually(fixture.cluster.wait_for(|s| s.available && s.failures_survivable == 1)).await;
    let text = fixture.run(&["status"]).await.output();
    assert!(text.contains("DEGRADED") && text.contains("1 more machine"), "{text}");

    let impatient = fixture.run(&["status", "--wait", "--timeout", "1s"]).await;
    assert!(!impatient.success && impatient.stderr.contains("healthy within 1s"), "{impatient:#?}");

    // Two nodes still answer.
    (2..4).for_each(|index| fixture.cluster.node(index).kill());
    eventually(fixture.cluster.wait_for(|s| !s.available)).await;
    let outcome = fixture.run(&["status"]).await;
    assert!(!outcome.success && outcome.stdout.contains("UNAVAILABLE"), "{outcome:#?}");

    (0..2).for_each(|index| fixture.cluster.node(index).kill());
    assert_eq!(status_json(&fixture).await["available"], false);
    assert!(!fixture.run(&["status"]).await.success);
}

#[tokio::test]
async fn status_is_not_healthy_while_a_disk_is_nearly_full() {
    // With three times the reserve free, commits still go on.
    let free = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let reserve = format!("--disk-reserve={}", free.f_bavail * free.f_frsize / 3);
    let fixture = Fixture::start(|plan| plan.node_arguments.push(reserve)).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    let text = fixture.run(&["status"]).await.output();
    assert!(text.contains("DEGRADED") && text.contains("is nearly full"), "{text}");
}
