//! A cluster in three zones.

use std::fs;

use crate::{Fixture, eventually, increment};

#[tokio::test]
async fn a_zone_of_three_machines_is_destroyed_and_commits_go_on() {
    let mut fixture = Fixture::start(|plan| (plan.nodes, plan.zones) = (9, Some(3))).await;
    let database = fixture.cluster.database().clone();
    eventually(fixture.cluster.wait_for(|it| it.available && it.vital_zones.is_empty())).await;
    let report = fixture.run(&["status"]).await.output();
    assert!(report.contains("3 in zone-0") && report.contains("node-4 in zone-1"), "{report}");

    for count in 1..=200 {
        assert_eq!(increment(&database).await, count);
        if count == 100 {
            let doomed = [0, 3, 6];
            doomed.iter().for_each(|&node| fixture.cluster.node(node).kill());
            for node in doomed {
                fs::remove_dir_all(&fixture.cluster.nodes()[node].data_dir).unwrap();
            }
        }
    }
    let status = eventually(fixture.cluster.wait_for(|it| it.available)).await;
    assert!(!status.vital_zones.is_empty() && status.failures_survivable < 2, "{status:?}");
}
