//! Founding a cluster again, by force or from copies of its disks.

use std::{rc::Rc, sync::Arc, time::Duration};

use ledgerline_client::{Database, admin::Refounding};
use ledgerline_protocol::{ClusterState, status::NodeClass};
use ledgerline_sim::{
    cluster::{Cluster, Machine},
    operator::Operator,
    run::run,
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
    world::DiskImage,
};

use crate::{chosen_seed, play_in_parallel};

pub const STORY_TIMEOUT: Duration = Duration::from_secs(300);

pub fn on_seeds(
    count: u64,
    scenario: Scenario,
    plot: impl AsyncFn(&Rc<Cluster>, &Story) + Copy + Sync + 'static,
) {
    play_in_parallel(chosen_seed().map_or(0..count, |seed| seed..seed + 1), |seed| {
        let report = run(seed, scenario.clone(), async move |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            story.within(STORY_TIMEOUT, "get through the story", plot(&cluster, &story)).await
        });
        assert_eq!(report.violation, None, "seed {seed}");
    });
}

pub fn cluster_state(database: &Database) -> Arc<ClusterState> {
    database.view().get().unwrap().cluster_state.clone()
}

pub fn erase(machine: &Machine) {
    machine.nodes.iter().for_each(|node| node.drive.borrow_mut().restore(&DiskImage::default()));
}

pub async fn force_recovery(cluster: &Rc<Cluster>) -> Refounding {
    let (operator, file) = (Operator::new(cluster), cluster.file());
    let rpc = operator.database.rpc();
    let plan = Refounding::force(rpc, &file, &[]).await.unwrap();
    plan.carry_out(rpc, &file).await.unwrap();
    plan
}

pub fn put_in(machine: &Machine, image: &DiskImage) {
    machine.nodes[0].drive.borrow_mut().restore(image);
}

/// Starts copies of the disks at other addresses, and makes them the seeds.
pub fn start_copies(cluster: &Rc<Cluster>, disks: &[DiskImage]) -> Vec<Rc<Machine>> {
    let copies = Vec::from_iter(disks.iter().map(|_| cluster.add_machine(&[NodeClass::Any])));
    cluster.set_seeds(&Vec::from_iter(copies.iter().map(|it| it.nodes[0].address.clone())));
    for (copy, disk) in copies.iter().zip(disks) {
        cluster.cut_power(copy);
        put_in(copy, disk);
        cluster.restore_power(copy);
    }
    copies
}
