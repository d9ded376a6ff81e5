//! Clusters whose machines name zones.

use std::rc::Rc;

use ledgerline_client::Transaction;
use ledgerline_protocol::Zone;

use super::{SECOND, application, stage};
use crate::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
};

fn in_three_zones(machines: usize) -> Scenario {
    let mut scenario = Scenario { zones: 3, ..Scenario::calm(machines) };
    scenario.settings.shard_bytes_max = 16 << 10;
    scenario.settings.replace_after = 3 * SECOND;
    scenario
}

fn zone_of(machine: &Machine) -> Zone {
    machine.nodes[0].zone.clone().unwrap()
}

fn machines_in(cluster: &Cluster, zone: &Zone) -> Vec<Rc<Machine>> {
    cluster.machines().into_iter().filter(|machine| zone_of(machine) == *zone).collect()
}

async fn fill(cluster: &Cluster, story: &Story) {
    for key in 0..100u8 {
        let write = async |tx: Transaction| {
            tx.set([b'f', key], [key; 2000]);
            Ok(())
        };
        story.operator.database.run(write).await.unwrap();
    }
    cluster.sleep(5 * SECOND).await;
    story.heal().await.unwrap();
}

#[test]
fn a_client_reads_in_its_own_zone_while_it_can() {
    stage(in_three_zones(6), async |cluster, story| {
        fill(cluster, story).await;
        let (client, zone) = (application(cluster), Zone::new("z1"));
        client.set_zone(Some(zone.clone()));
        let read_everything = async || {
            for key in 0..100u8 {
                let value = client.run(async |tx: Transaction| tx.get([b'f', key]).await).await;
                assert_eq!(value.unwrap().unwrap()[0], key);
            }
        };
        let reads_in_zone = async || {
            let mut reads = 0;
            for machine in machines_in(cluster, &zone) {
                let seen = machine.nodes[0].handle().unwrap().observe().await.unwrap();
                reads += seen.metrics.counter("reads");
            }
            reads
        };
        let before = reads_in_zone().await;
        read_everything().await;
        let reads = reads_in_zone().await - before;
        assert!(reads >= 100, "{reads}");

        machines_in(cluster, &zone).iter().for_each(|machine| cluster.cut_power(machine));
        read_everything().await;
    });
}
