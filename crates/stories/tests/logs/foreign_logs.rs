//! Log segments that are not beside the identity of the node that wrote them.

use std::{cell::RefCell, rc::Rc};

use ledgerline_client::Transaction;
use ledgerline_protocol::messages::control::Configure;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND, application,
    disks::move_disk,
    inspect::{machine_at, status, view},
    seed, stage, stage_on,
};

use super::power_cuts::with_pipeline_machines;

fn logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    let team = view(story).cluster_state.generation.clone().unwrap().logs.teams.remove(0);
    team.iter().map(|log| machine_at(cluster, &log.address)).collect()
}

/// A log's disk and its segments' names, from a cluster that has more batches, and so many recoveries.
fn log_of_another_cluster(recoveries: u32) -> (DiskImage, Vec<String>) {
    let log = Rc::new(RefCell::default());
    let taken = log.clone();
    stage_on(seed() + 1000, Scenario::calm(5), async move |cluster, story| {
        for round in 0..recoveries {
            assert!(story.operator.configure(Configure::Resolvers(Some(2 - round % 2))).await);
            cluster.sleep(SECOND).await;
        }
        for _ in 0..1000 {
            story.commit().await;
        }
        let drive = &logs(cluster, story)[0].nodes[0].drive;
        taken.replace((drive.borrow().image(), drive.borrow().file_names("log-")));
    });
    log.take()
}

#[test]
fn segments_of_another_cluster_are_neither_counted_nor_erased() {
    for recoveries in [0, 8] {
        let (foreign, names) = log_of_another_cluster(recoveries);
        stage(Scenario::calm(5), async move |cluster, story| {
            let (machines, log) = (cluster.machines(), logs(cluster, story).remove(0));
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            log.nodes[0].drive.borrow().add_files(&foreign, "log-");
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            story.within(10 * SECOND, "commit", story.commit()).await.unwrap();
            cluster.sleep(40 * SECOND).await;
            let left = log.nodes[0].drive.borrow().file_names("log-");
            assert!(names.iter().all(|name| left.contains(name)), "{names:?} became {left:?}");
        });
    }
}

/// Two disks go back in time, the log with the last commit is late, and the fourth has moved and lost its
/// identity. It must not take the late one's place, or an operator would be asked to give up its own.
#[test]
fn a_log_that_has_moved_without_its_identity_takes_its_own_place() {
    for moved in 0..4 {
        with_pipeline_machines(async move |cluster, story| {
            let (database, mut logs) = (application(cluster), logs(cluster, story));
            logs.rotate_left(moved);
            let images = Vec::from_iter(logs.iter().map(|it| it.nodes[0].drive.borrow().image()));
            let transaction = database.begin();
            transaction.set("last", "yes");
            transaction.commit().await.unwrap();
            let mut machines = cluster.machines();
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            for (log, image) in logs.iter().zip(&images).take(3) {
                log.nodes[0].drive.borrow_mut().restore(image);
            }
            logs[0].nodes[0].drive.borrow().remove_files("identity");
            logs[0].nodes[0].drive.borrow_mut().replace_stores(&DiskImage::default());
            machines.retain(|machine| ![logs[0].id, logs[3].id].contains(&machine.id));
            machines.push(move_disk(cluster, &logs[0]));
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(10 * SECOND).await;
            let advice = status(story).await.waiting_for.unwrap();
            assert!(advice.contains(logs[3].name.as_str()), "{advice}");
            assert!(!advice.contains(logs[0].name.as_str()), "{advice}");
            cluster.restore_power(&logs[3]);
            let last = database.run(|tx: Transaction| tx.get("last")).await;
            assert_eq!(last, Ok(Some("yes".into())));
        });
    }
}
