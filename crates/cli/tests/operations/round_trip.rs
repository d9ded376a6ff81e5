//! A local cluster behind forwarders, and the drills.

use std::time::{Duration, Instant};

use ledgerline_cli::local::Delay;
use ledgerline_protocol::status::Status;

use crate::{Fixture, LEDGERLINE, command, eventually, increment, run};

const ROUND_TRIP: Duration = Duration::from_millis(10);

#[tokio::test]
async fn nodes_are_a_round_trip_away_and_can_be_restarted_and_cut_off() {
    let delay = Delay { round_trip: ROUND_TRIP, program: LEDGERLINE.into(), cores: Vec::new() };
    let mut fixture = Fixture::start(|plan| (plan.nodes, plan.delay) = (5, Some(delay))).await;
    let cluster = &mut fixture.cluster;
    assert_eq!(increment(cluster.database()).await, 1);
    let began = Instant::now();
    assert_eq!(increment(cluster.database()).await, 2);
    // A read version, a read and a commit. A busy machine only makes it longer.
    assert!(began.elapsed() > 3 * ROUND_TRIP);

    eventually(cluster.restart(4)).await.unwrap();
    eventually(cluster.wait_for_full_strength()).await;

    // It would still be heard from, if the connections that it has dialled were spared.
    let (dir, address) = (cluster.plan().dir.to_str().unwrap(), cluster.plan().address(4));
    let _drill = command(&["drill", "4", "--dir", dir, "--loss", "100"]).spawn().unwrap();
    let is_down = |status: &Status| {
        let node = status.nodes.iter().find(|node| node.info.process.address == address);
        status.available && node.is_some_and(|node| node.down_for.is_some())
    };
    eventually(cluster.wait_for(is_down)).await;
    assert_eq!(increment(cluster.database()).await, 3);

    run(&["drill", "4", "--dir", dir, "--loss", "1", "--freeze", "--for", "10ms"]).await.output();
    eventually(cluster.wait_for_full_strength()).await;
    run(&["drill", "5", "--dir", dir, "--freeze"]).await.fails_with(&["from 0 to 4"]);
    run(&["drill", "0", "--dir", dir, "--disk-delay", "1s"]).await.fails_with(&["--drills"]);
}
