//! Recoveries that have a hundred megabytes to hand over to the new logs.

use std::{future::pending, rc::Rc};

use futures::future::join_all;
use ledgerline_protocol::{Process, limits::VALUE_BYTES_MAX, messages::control::Configure};
use ledgerline_runtime::race;
use ledgerline_server::memory::roles_bytes;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    story::Story,
    world::DiskTrouble,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{machine_at, view},
    stage,
};

fn logs(story: &Story) -> Vec<Process> {
    view(story).cluster_state.generation.as_ref().unwrap().logs.teams[0].clone()
}

fn node_of(cluster: &Cluster, process: &Process) -> Rc<Node> {
    machine_at(cluster, &process.address).nodes[0].clone()
}

async fn exclude(story: &Story, processes: &[Process]) {
    let machines = processes.iter().map(|process| process.machine.clone()).collect();
    assert!(story.operator.configure(Configure::Exclude(machines)).await);
}

/// Each proxy has a commit of 9.5 MB waiting for the logs' disks when `disturb` begins a recovery.
fn recover_with_a_large_tail(
    (machines, proxies, memory_mib): (usize, u32, u64),
    disturb: impl AsyncFnOnce(&Cluster, &Story, &[Process]) + 'static,
) {
    let mut scenario = Scenario::calm(machines);
    scenario.settings.memory_bytes = roles_bytes(memory_mib << 20);
    stage(scenario, async move |cluster, story| {
        cluster.network.limit_bandwidth(1000 << 20);
        assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
        cluster.sleep(5 * SECOND).await;
        let load = async |client: u32| {
            let (transaction, value) = (application(cluster).begin(), vec![0; VALUE_BYTES_MAX]);
            (0..95).for_each(|key| transaction.set(format!("{client}/{key}"), &value));
            transaction.read_version().await.unwrap();
            cluster.sleep(SECOND / 2 + client * SECOND / 200).await;
            _ = transaction.commit().await;
            pending::<()>().await
        };
        let old = logs(story);
        let nodes = Vec::from_iter(old.iter().map(|log| node_of(cluster, log)));
        let set_trouble = |it| nodes.iter().for_each(|node| node.drive.borrow().set_trouble(it));
        let recover = async {
            cluster.sleep(SECOND / 2 - SECOND / 100).await;
            set_trouble(Some(DiskTrouble::Slow(SECOND / 3)));
            cluster.sleep(SECOND / 4).await;
            disturb(cluster, story, &old).await;
            set_trouble(None);
            story.within(10 * SECOND, "resume commits", story.commit()).await.unwrap();
        };
        race(recover, async { _ = join_all((0..32).map(load)).await }).await;
    });
}

#[test]
fn large_nodes_hand_over_a_large_tail_when_their_logs_are_excluded() {
    recover_with_a_large_tail((10, 5, 8192), async |_, story, logs| exclude(story, logs).await);
}

#[test]
fn small_nodes_hand_over_a_large_tail_when_their_logs_are_excluded() {
    recover_with_a_large_tail((10, 5, 256), async |_, story, logs| exclude(story, logs).await);
}

#[test]
fn small_nodes_hand_over_a_large_tail_when_two_logs_crash() {
    recover_with_a_large_tail((27, 12, 256), async |cluster, story, logs| {
        let controller = view(story).controller.clone();
        let others = logs.iter().filter(|log| Some(&log.address) != controller.as_ref());
        others.take(2).for_each(|log| cluster.take_down(&node_of(cluster, log)));
    });
}
