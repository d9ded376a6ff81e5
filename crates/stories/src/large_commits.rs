//! Machines with little memory, and what their logs hold meanwhile.

use std::cell::Cell;

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_protocol::messages::control::Configure;
use ledgerline_runtime::race;
use ledgerline_sim::{cluster::Cluster, scenario::Scenario, story::Story};

use crate::{SECOND, application, inspect::status};

/// Each of `clients` commits at once `keys` of `key_bytes`, with values of `value_bytes`.
pub async fn commit_through_many_proxies(
    cluster: &Cluster,
    story: &Story,
    (proxies, clients, bytes_per_second): (u32, u32, u64),
    (keys, key_bytes, value_bytes): (u32, usize, usize),
) {
    assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
    cluster.sleep(6 * SECOND).await;
    cluster.network.limit_bandwidth(bytes_per_second);
    let before = story.operator.generation();
    let commit = async |client: u32| {
        let fill = async |transaction: Transaction| {
            for key in 0..keys {
                let key = format!("{:7<key_bytes$}", format!("{client}/{key}/"));
                transaction.set(key, vec![0; value_bytes]);
            }
            Ok(())
        };
        application(cluster).run(fill).await.unwrap();
    };
    join_all((0..clients).map(commit)).await;
    assert_eq!(story.operator.generation(), before, "{:?}", status(story).await.recoveries);
}

pub fn small_machines(count: usize) -> Scenario {
    let mut scenario = Scenario::calm(count);
    scenario.settings.memory_bytes = 256 << 20;
    scenario.hardware.socket_buffer_bytes = 128 << 10;
    scenario
}

/// Runs `work`, and returns the most that any log has had staged meanwhile.
pub async fn most_staged_during(cluster: &Cluster, work: impl Future<Output = ()>) -> u64 {
    let most = Cell::new(0);
    let watch = async {
        loop {
            for node in cluster.nodes() {
                let queues = node.handle().unwrap().observe().await.unwrap().metrics.queues;
                most.update(|most| most.max(queues["log_staged_bytes"]));
            }
            cluster.sleep(SECOND / 200).await;
        }
    };
    race(work, watch).await;
    most.get()
}
