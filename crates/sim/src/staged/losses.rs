//! Short staged stories in which a machine or a disk is gone for good, each a test.

use std::{rc::Rc, sync::Arc, time::Duration};

use ledgerline_client::admin;
use ledgerline_protocol::{
    Record,
    messages::control::{Configure, Learn},
};

use super::incidents::{SECOND, stage};
use crate::{
    cluster::{Cluster, Machine},
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskImage, DiskTrouble},
};

const HOUR: Duration = Duration::from_secs(3600);

fn record(story: &Story) -> Arc<Record> {
    story.operator.database.view().get().unwrap().record.clone()
}

async fn declare_lost(cluster: &Cluster, story: &Story, machine: &Machine) {
    let rpc = story.operator.database.rpc();
    admin::declare_lost(rpc, &cluster.file(), machine.name.clone()).await.unwrap();
}

#[test]
fn a_lost_machine_may_be_erased_and_join_again_under_its_name() {
    for victim in 0..3 {
        stage(Scenario::calm(3), async move |cluster, story| {
            let machine = &cluster.machines()[victim];
            cluster.cut_power(machine);
            cluster.sleep(2 * SECOND).await;
            declare_lost(cluster, story, machine).await;
            cluster.sleep(2 * SECOND).await;
            machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
            cluster.restore_power(machine);
            story.commit().await;
            story.heal().await.unwrap();
        });
    }
}

#[test]
fn a_declaration_reaches_the_distributor_even_if_there_was_no_controller() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.replace_after = HOUR;
    stage(scenario, async |cluster, story| {
        let lost = cluster.machine_at(&record(story).founders[0].address).unwrap();
        let machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let survivors = machines.iter().filter(|machine| !Rc::ptr_eq(machine, &lost));
        survivors.for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(2 * SECOND).await;
        declare_lost(cluster, story, &lost).await;
        story.commit().await;
        cluster.destroy(&lost);
        story.heal().await.unwrap();
    });
}
