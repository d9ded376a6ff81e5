//! Clients that ask the logs themselves whether a read version's generation is unsealed.

use std::{cell::Cell, time::Duration};

use ledgerline_client::Database;
use ledgerline_protocol::{Process, Version};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::Scenario,
    world::{Link, MachineId},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{machine_at, view},
    stage,
};

fn links(from: MachineId, others: impl IntoIterator<Item = MachineId>) -> Vec<Link> {
    others.into_iter().flat_map(|to| Link { from, to }.both_ways()).collect()
}

/// Of a hundred read versions in a row.
async fn mean_time(cluster: &Cluster, database: &Database) -> Duration {
    let began = cluster.timeline().now();
    for _ in 0..100 {
        database.begin().read_version().await.unwrap();
    }
    (cluster.timeline().now() - began) / 100
}

pub(super) async fn keep_reading_since(
    cluster: &Cluster,
    reader: &Database,
    acknowledged: &Cell<Version>,
) {
    loop {
        let least = acknowledged.get();
        let version = reader.begin().read_version().await.unwrap();
        assert!(version >= least, "P2: a read version misses an acknowledged commit");
        cluster.sleep(SECOND / 100).await;
    }
}

#[test]
fn a_read_version_takes_one_round_trip_and_two_for_a_client_that_reaches_no_log() {
    const ROUND_TRIP: Duration = Duration::from_millis(10);
    stage(Scenario::calm(7), async |cluster, story| {
        let (database, machines) = (application(cluster), cluster.network.machines());
        for (place, &machine) in machines.iter().enumerate() {
            cluster.network.slow_down(&links(machine, machines[..place].to_vec()), ROUND_TRIP / 2);
        }
        let time = mean_time(cluster, &database).await;
        assert!(time < ROUND_TRIP * 3 / 2, "it took {time:?}");

        let logs = view(story).cluster_state.generation.as_ref().unwrap().logs.teams.concat();
        let logs = logs.iter().map(|log: &Process| machine_at(cluster, &log.address).id);
        cluster.network.cut(&links(*machines.last().unwrap(), logs));
        let time = mean_time(cluster, &database).await;
        assert!(time < ROUND_TRIP * 11 / 4, "it took {time:?}");
    });
}

#[test]
fn a_client_that_is_cut_off_together_with_its_proxy_gets_no_stale_read_version() {
    stage(Scenario::calm(7), async |cluster, story| {
        let (writer, reader) = (application(cluster), application(cluster));
        let front = view(story).cluster_state.generation.as_ref().unwrap().sequencer.clone();
        let mut others = cluster.network.machines();
        let island = [others.pop().unwrap(), machine_at(cluster, &front.address).id];
        others.retain(|machine| !island.contains(machine));
        let cut = island.map(|machine| links(machine, others.clone())).concat();

        let acknowledged = Cell::new(Version(0));
        let read = keep_reading_since(cluster, &reader, &acknowledged);
        race(read, async {
            cluster.sleep(SECOND).await;
            cluster.network.cut(&cut);
            cluster.sleep(2 * SECOND).await;
            let transaction = writer.begin();
            transaction.set("key", "value");
            acknowledged.set(transaction.commit().await.unwrap().unwrap().version);
            cluster.sleep(SECOND).await;
            cluster.network.heal(&cut);
            cluster.sleep(5 * SECOND).await;
        })
        .await;
    });
}
