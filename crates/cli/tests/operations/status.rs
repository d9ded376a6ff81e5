//! What `status` says of a cluster in trouble.

use std::time::Duration;

use futures::future::join_all;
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

#[tokio::test]
async fn attempts_that_are_too_old_are_not_shown_as_commits() {
    let fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database();
    let old = eventually(database.run(|tx| tx.read_version())).await.unwrap();
    tokio::time::sleep(Duration::from_secs(8)).await;
    let attempts = (0..100).map(async |key| {
        loop {
            let tx = database.begin();
            tx.set_read_version(old);
            tx.add_read_conflict_key("a");
            tx.set(format!("{key}"), "");
            _ = tx.commit().await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    let look = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        (fixture.run(&["status"]).await.stdout, fixture.run(&["top", "--json"]).await.output())
    };
    let attempts = async { join_all(attempts).await.remove(0) };
    let (status, top) = ledgerline_runtime::race(attempts, look).await;
    let shown = status.split(" commits/s").next().unwrap().rsplit(' ').next().unwrap();
    // The cluster makes a few of its own.
    assert!(shown.parse::<u64>().unwrap() < 100, "{status}");
    let top: Value = serde_json::from_str(&top).unwrap();
    let clients = top["clients"].as_array().unwrap().iter();
    assert!(
        clients.map(|it| it["commits_per_second"].as_f64().unwrap()).sum::<f64>() < 100.0,
        "{top}"
    );
}
