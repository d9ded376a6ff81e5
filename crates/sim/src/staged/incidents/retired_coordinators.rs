//! The first coordinators boot again after they were replaced: two as they died, two erased, and one with an old disk.

use std::rc::Rc;

use ledgerline_protocol::{messages::control::Configure, status::NodeClass};

use super::{
    SECOND, application,
    margins::stage_at_length,
    other_runs::{expect, images, restart_all_with, restart_with, set, waiting_for},
};
use crate::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    staged::inspect::status,
    story::Story,
    world::DiskImage,
};

/// Excludes `count` of the five founders. Returns the folders that the five had before, in which `k` is "old".
async fn retire_founders(cluster: &Rc<Cluster>, story: &Story, count: usize) -> Vec<DiskImage> {
    set(&application(cluster), "old").await;
    cluster.sleep(12 * SECOND).await;
    let (early, founders) = (images(cluster), cluster.machines());
    founders[..2].iter().for_each(|it| cluster.take_down(&it.nodes[0]));
    (0..count).for_each(|_| _ = cluster.add_machine(&[NodeClass::Any]));
    cluster.sleep(5 * SECOND).await;
    let names = Vec::from_iter(founders[..count].iter().map(|it| it.name.clone()));
    assert!(story.operator.configure(Configure::Exclude(names.clone())).await);
    while status(story).await.safe_to_remove.len() < names.len() {
        cluster.sleep(SECOND).await;
    }
    founders[2..4].iter().for_each(|it| cluster.take_down(&it.nodes[0]));
    set(&story.operator.database, "new").await;
    early
}

fn with_two_erased(mut folders: Vec<DiskImage>) -> Vec<DiskImage> {
    folders[2..4].fill_with(DiskImage::default);
    folders
}

/// However often the node was taken down.
fn start(cluster: &Rc<Cluster>, node: &Rc<Node>) {
    while node.process().is_none() {
        cluster.bring_up(node);
    }
}

/// Starts or restarts as many nodes as there are `folders`.
fn start_with(cluster: &Rc<Cluster>, folders: &[DiskImage]) {
    restart_all_with(cluster, folders);
    cluster.nodes()[..folders.len()].iter().for_each(|node| start(cluster, node));
}

/// Cuts the power, and starts only the founders.
async fn boot_founders(cluster: &Rc<Cluster>, folders: &[DiskImage]) {
    cluster.nodes().iter().for_each(|node| cluster.take_down(node));
    start_with(cluster, folders);
    cluster.sleep(10 * SECOND).await;
}

#[test]
fn retired_coordinators_that_boot_beside_their_successors_join_them() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let folders = with_two_erased(retire_founders(cluster, story, 5).await);
        // Each round meets the controller's word to the seeds at another moment.
        for _ in 0..4 {
            start_with(cluster, &folders);
            cluster.sleep(10 * SECOND + SECOND / 2).await;
            expect(cluster, story, "new").await;
            assert_eq!(waiting_for(cluster, story).await, "");
        }
    });
}

#[test]
fn a_revived_run_stops_when_the_later_one_boots_and_shows_clients_the_way() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
        let (nodes, misled) = (cluster.nodes(), application(cluster));
        set(&misled, "revived").await;
        nodes[5..].iter().for_each(|node| start(cluster, node));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        let read = story.within(5 * SECOND, "answer", misled.run(|tx| tx.get("k"))).await;
        assert!(!matches!(read, Ok(Ok(_))), "the revived run serves: {read:?}");
        let said = waiting_for(cluster, story).await;
        assert!(said.contains("had left behind"), "{said}");

        nodes[..5].iter().for_each(|node| restart_with(cluster, node, &DiskImage::default()));
        cluster.sleep(10 * SECOND).await;
        expect(cluster, story, "new").await;
        assert_eq!(waiting_for(cluster, story).await, "");
    });
}

#[test]
fn two_folders_of_later_coordinators_do_not_stop_a_cluster_that_was_put_back() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let early = retire_founders(cluster, story, 4).await;
        let (nodes, late) = (cluster.nodes(), images(cluster));
        boot_founders(cluster, &early).await;
        (4..6).for_each(|stray| restart_with(cluster, &nodes[stray], &late[stray]));
        start(cluster, &nodes[5]);
        cluster.sleep(15 * SECOND).await;
        expect(cluster, story, "old").await;
    });
}

/// Known issue: retired-coordinators-revive. No machine that runs has a trace of the later coordinators.
#[test]
#[should_panic(expected = "the retired coordinators serve")]
fn retired_coordinators_do_not_serve_while_all_their_successors_are_off() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        boot_founders(cluster, &with_two_erased(retire_founders(cluster, story, 4).await)).await;
        let database = application(cluster);
        let read = story.within(10 * SECOND, "serve", database.run(|tx| tx.get("k"))).await;
        assert!(!matches!(read, Ok(Ok(_))), "the retired coordinators serve");
    });
}
