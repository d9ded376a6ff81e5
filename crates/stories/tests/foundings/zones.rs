//! Clusters whose machines name zones.

use std::{collections::BTreeSet, rc::Rc};

use ledgerline_client::Transaction;
use ledgerline_protocol::{KeyRange, Zone, status::NodeClass};

use ledgerline_sim::{
    audit,
    cluster::{Cluster, Machine},
    scenario::Scenario,
    scenario_of,
    story::Story,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{status, view},
    seed, stage,
};

use super::other_runs::restart_with;

fn in_three_zones(machines: usize) -> Scenario {
    let mut scenario = Scenario { zones: 3, ..Scenario::calm(machines) };
    scenario.settings.shard_bytes_max = 16 << 10;
    scenario.settings.replace_after = 3 * SECOND;
    scenario
}

fn zone_of(machine: &Machine) -> Zone {
    machine.nodes[0].zone.borrow().clone().unwrap()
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

/// For each shard, how many copies it has, and in how many zones.
async fn spreads(cluster: &Cluster, story: &Story) -> BTreeSet<(usize, usize)> {
    let shards = story.operator.database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
    assert!(shards.len() > 5, "{shards:?}");
    let spread = |owners: &[_]| {
        let zones = owners.iter().map(|owner| zone_of(&cluster.machine_at(owner).unwrap()));
        (owners.len(), BTreeSet::from_iter(zones).len())
    };
    shards.iter().map(|shard| spread(&shard.addresses)).collect()
}

#[test]
fn copies_leave_a_zone_that_has_failed_and_go_back_when_it_returns() {
    stage(in_three_zones(9), async |cluster, story| {
        fill(cluster, story).await;
        assert_eq!(spreads(cluster, story).await, [(3, 3)].into());
        let failed = machines_in(cluster, &Zone::new("z0"));
        failed.iter().for_each(|machine| cluster.cut_power(machine));
        while spreads(cluster, story).await != [(3, 2)].into() {
            cluster.sleep(SECOND).await;
        }
        failed.iter().for_each(|machine| cluster.restore_power(machine));
        while spreads(cluster, story).await != [(3, 3)].into() {
            cluster.sleep(SECOND).await;
        }
    });
}

/// No operator acts. The zone comes back with empty disks, and then every answer is audited.
#[test]
fn a_whole_zone_fails_under_load_and_nothing_is_lost() {
    for (machines, zone) in [(5, "z0"), (6, "z1"), (9, "z2"), (12, "z0")] {
        let mut scenario = in_three_zones(machines);
        // The nodes that are first in line for logs are all in the zone.
        let in_zone = scenario.machines.iter_mut().enumerate();
        let in_zone = in_zone.filter(|(index, _)| format!("z{}", index % 3) == zone);
        in_zone.for_each(|(_, nodes)| nodes.push(NodeClass::Pipeline));
        (scenario.clients, scenario.pace) = (scenario_of(seed()).clients, SECOND / 5);
        stage(scenario, async move |cluster, story| {
            fill(cluster, story).await;
            let clients = story.start_clients();
            while story.operator.with_status(|status| status.vital_zones.is_empty()) != Some(true) {
                cluster.sleep(SECOND / 10).await;
            }
            cluster.sleep(cluster.rng.millis(500.0, 1500.0)).await;
            let failed = machines_in(cluster, &Zone::new(zone));
            failed.iter().for_each(|machine| cluster.cut_power(machine));
            story.within(5 * SECOND, "commit without the zone", story.commit()).await.unwrap();
            let contents = audit::read_all(&story.operator.database, KeyRange::new("f", "g"));
            assert_eq!(contents.await.unwrap().len(), 100);

            for node in failed.iter().flat_map(|machine| &machine.nodes) {
                node.drive.borrow_mut().restore(&DiskImage::default());
            }
            cluster.sleep(SECOND).await;
            failed.iter().for_each(|machine| cluster.restore_power(machine));
            story.conclude(&clients).await.unwrap();
        });
    }
}

#[test]
fn status_names_the_zone_that_has_too_much() {
    stage(Scenario { zones: 2, ..Scenario::calm(6) }, async |_, story| {
        let vital = story.operator.with_status(|status| status.vital_zones.len());
        assert_eq!(vital, Some(1), "one of two zones has three coordinators");
    });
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

/// A spare machine keeps restarting, which puts off the epoch in which the new disk has a whole vote.
#[test]
fn a_zone_with_two_coordinators_is_vital_while_a_third_has_a_new_disk() {
    stage(in_three_zones(9), async |cluster, story| {
        fill(cluster, story).await;
        let coordinators = view(story).cluster_state.coordinators.clone();
        let votes = |it: &Rc<Machine>| coordinators.includes(&it.nodes[0].address);
        let (voters, spares): (Vec<_>, Vec<_>) = cluster.machines().into_iter().partition(votes);
        let has_two = |zone: &Zone| voters.iter().filter(|it| zone_of(it) == *zone).count() == 2;
        let spare = spares.iter().find(|it| has_two(&zone_of(it))).unwrap();
        let zone = zone_of(spare);
        let emptied = voters.iter().rfind(|it| zone_of(it) != zone).unwrap();
        restart_with(cluster, &emptied.nodes[0], &DiskImage::default());
        for _ in 0..40 {
            cluster.take_down(&spare.nodes[0]);
            cluster.bring_up(&spare.nodes[0]);
            cluster.sleep(SECOND / 2).await;
            let status = status(story).await;
            let is_vital = status.waiting_for.is_some() || status.vital_zones.contains(&zone);
            let is_renewed = view(story).cluster_state.coordinators.epoch > coordinators.epoch;
            assert!(is_vital || is_renewed, "status says that the zone can be lost");
        }
    });
}

#[test]
fn a_dead_coordinator_is_replaced_while_a_spare_keeps_restarting() {
    stage(in_three_zones(9), async |cluster, story| {
        let coordinators = || view(story).cluster_state.coordinators.clone();
        let votes = |it: &Rc<Machine>| coordinators().includes(&it.nodes[0].address);
        let (voters, spares): (Vec<_>, Vec<_>) = cluster.machines().into_iter().partition(votes);
        cluster.cut_power(&voters[0]);
        for _ in 0..40 {
            cluster.take_down(&spares[0].nodes[0]);
            cluster.bring_up(&spares[0].nodes[0]);
            cluster.sleep(SECOND / 2).await;
        }
        assert!(!votes(&voters[0]), "the dead coordinator keeps its seat");
    });
}
