//! What operators are told of a node that is silent, or that lacks what it should have.

use std::{rc::Rc, time::Duration};

use ledgerline_client::{Error, Options, admin};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    ClusterFile, KeyRange, Trust,
    messages::control::{Configure, GetStatus},
    snapshots::SNAPSHOTS,
    status::{NodeClass, Status},
};
use ledgerline_rpc::Rpc;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    world::Link,
};
use ledgerline_stories::{
    SECOND,
    inspect::{links_between, status, view},
    owners::{declare_lost, with_owners_and_spares},
    stage,
    tenants::write,
};

use super::set_aside::{lose_all_but, write_off};

async fn is_safe(story: &Story, machine: &Machine) -> bool {
    let controller = view(story).controller.clone().unwrap();
    let status =
        story.operator.database.rpc().call(&controller, &GetStatus { forwarded: false }).await;
    status.unwrap().safe_to_remove.contains(&machine.name)
}

/// Excludes the machine, and then pauses, restarts and stops it.
async fn assert_never_safe(cluster: &Rc<Cluster>, story: &Story, machine: &Machine) {
    let watch = async |seconds, when| {
        for _ in 0..seconds * 20 {
            assert!(!is_safe(story, machine).await, "it is called safe to remove {when}");
            cluster.sleep(SECOND / 20).await;
        }
    };
    assert!(story.operator.configure(Configure::Exclude(vec![machine.name.clone()])).await);
    watch(40, "while it runs").await;
    let process = machine.nodes[0].process().unwrap();
    process.pause();
    watch(3, "in a pause").await;
    cluster.cut_power(machine);
    cluster.restore_power(machine);
    watch(2, "as it starts").await;
    machine.nodes[0].leave();
    watch(1, "as it stops").await;
    cluster.cut_power(machine);
    watch(2, "while it is down").await;
}

#[test]
fn a_silent_machine_keeps_its_rows_set_aside_until_it_is_declared_lost() {
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let keeper = &owners[0];
        cluster.sleep(12 * SECOND).await;
        cluster.cut_power(keeper);
        lose_all_but(cluster, story, keeper).await;
        cluster.sleep(5 * SECOND).await;
        write_off(cluster, story).await;
        cluster.restore_power(keeper);
        cluster.sleep(3 * SECOND).await;
        assert_never_safe(cluster, story, keeper).await;
        declare_lost(cluster, story, keeper).await;
        while !is_safe(story, keeper).await {
            cluster.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_silent_machine_keeps_its_snapshot_until_that_ends() {
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let (database, keep) = (&story.operator.database, Duration::from_hours(1));
        let snapshot = database.create_snapshot("a", KeyRange::ALL, keep).await.unwrap();
        assert_never_safe(cluster, story, &owners[0]).await;
        snapshot.delete().await.unwrap();
        while !is_safe(story, &owners[0]).await {
            cluster.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_snapshot_that_could_not_be_saved_is_not_counted() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (database, keep) = (&story.operator.database, Duration::from_hours(1));
        cluster.nodes()[0].drive.borrow().corrupt_engine(Fault::NoLinks);
        let snapshot = database.create_snapshot("a", KeyRange::ALL, keep).await.unwrap();
        cluster.sleep(20 * SECOND).await;
        assert_eq!(status(story).await.keepers_of(snapshot.record().id).count(), 2);
    });
}

#[test]
fn a_node_is_not_ready_until_it_has_copied_the_shards_that_it_started_without() {
    for is_damaged in [true, false] {
        stage(Scenario::calm(3), async move |cluster, story| {
            for part in 0..30 {
                write(&story.operator.database, |tx| tx.set(format!("k{part}"), [7; 90_000]))
                    .await
                    .unwrap();
            }
            cluster.sleep(12 * SECOND).await;
            let node = &cluster.nodes()[2];
            cluster.take_down(node);
            match is_damaged {
                true => node.drive.borrow().corrupt_engine(Fault::CorruptMetadata),
                false => node.drive.borrow_mut().replace_stores(&Default::default()),
            }
            cluster.network.limit_bandwidth(1_000_000);
            cluster.bring_up(node);
            cluster.sleep(SECOND).await;
            while node.handle().unwrap().observe().await.unwrap().unready.is_some() {
                cluster.sleep(SECOND / 10).await;
            }
            let bytes =
                node.handle().unwrap().observe().await.unwrap().report.storage.unwrap().bytes;
            assert!(bytes > 2_500_000, "it is ready with {bytes} bytes");
        });
    }
}

/// The node's answer is lost, and the client asks again after the snapshot's time is up.
#[test]
fn a_snapshot_that_ends_before_its_maker_hears_of_it_is_an_error() {
    stage(Scenario::calm(3), async |cluster, story| {
        let machine = cluster.network.add_machine();
        let maker = cluster.connect(&cluster.director, machine, Trust::Operator);
        maker.snapshots().await.unwrap();
        let links =
            Vec::from_iter(cluster.machines().iter().map(|it| Link { from: it.id, to: machine }));
        let deafen = async {
            let system = story.operator.database.with_options(Options::system());
            while system.run(|tx| tx.get_range(SNAPSHOTS)).await.unwrap().rows.is_empty() {}
            cluster.network.cut(&links);
            cluster.sleep(5 * SECOND).await;
            cluster.network.heal(&links);
        };
        cluster.network.slow_down(&links, SECOND / 20);
        let (made, ()) = futures::join!(maker.create_snapshot("a", KeyRange::ALL, SECOND), deafen);
        let made = made.map(|it| it.record().clone());
        assert!(matches!(&made, Err(Error::Snapshot(why)) if why.contains("expired")), "{made:?}");
    });
}

#[test]
fn a_node_without_its_store_is_not_ready_before_it_knows_its_shards() {
    let mut scenario = Scenario::calm(8);
    scenario.machines[..5].fill(vec![NodeClass::Pipeline]);
    stage(scenario, async |cluster, story| {
        write(&story.operator.database, |tx| tx.set("k", [7; 90_000])).await.unwrap();
        cluster.sleep(45 * SECOND).await;
        let machine = cluster.machine_at(&view(story).map_holders[0]).unwrap();
        let node = &machine.nodes[0];
        cluster.take_down(node);
        cluster.sleep(2 * SECOND).await;
        // It hears from the controller long before it can read the shard map.
        let mut far = cluster.machines();
        far.retain(|it| {
            it.id != machine.id && view(story).controller.as_ref() != Some(&it.nodes[0].address)
        });
        cluster
            .network
            .slow_down(&links_between(&machine, far.iter().map(|it| it.id)), SECOND / 20);
        node.drive.borrow_mut().replace_stores(&Default::default());
        cluster.bring_up(node);
        loop {
            cluster.sleep(SECOND / 2000).await;
            if let Some(handle) = node.handle()
                && let Some(seen) = handle.observe().await.filter(|it| it.unready.is_none())
            {
                let bytes = seen.report.storage.unwrap().bytes;
                return assert!(bytes >= 90_000, "it is ready with {bytes} bytes");
            }
        }
    });
}

#[test]
fn a_store_that_has_restarted_blank_never_counts_as_a_copy() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (node, rpc) = (&owners[0].nodes[0], story.operator.database.rpc());
        let controller = view(story).controller.clone().unwrap();
        cluster.sleep(30 * SECOND).await;
        let ask = async || rpc.call(&controller, &GetStatus { forwarded: false }).await.unwrap();
        let own = |seen: &Status| {
            seen.nodes.iter().find(|it| it.info.process.address == node.address).unwrap().clone()
        };
        for _ in 0..3 {
            let before = ask().await;
            assert_eq!(before.failures_survivable, 2);
            cluster.take_down(node);
            node.drive.borrow_mut().replace_stores(&Default::default());
            cluster.bring_up(node);
            for _ in 0..300 {
                let seen = ask().await;
                let now = own(&seen);
                let is_blank = now.info.process != own(&before).info.process
                    && now.report.storage.is_none_or(|it| !it.holds_shards);
                assert!(!is_blank || seen.failures_survivable < 2, "a blank store counts");
                cluster.sleep(SECOND / 1000).await;
            }
            cluster.sleep(30 * SECOND).await;
        }
    });
}

#[test]
fn a_change_of_controller_does_not_make_a_cluster_without_a_shard_available() {
    lose_a_shard_and_the_controller(admin::settled_status);
}

/// As the metrics read it, which cannot wait.
#[test]
fn a_new_controller_calls_no_cluster_without_a_shard_available() {
    lose_a_shard_and_the_controller(async |rpc, file| {
        let seen = admin::status(rpc, file).await?;
        Ok(Status { available: seen.available && !seen.is_only_hopeful(), ..seen })
    });
}

fn lose_a_shard_and_the_controller(
    ask: impl AsyncFn(&Rpc, &ClusterFile) -> Result<Status, admin::AdminError> + 'static,
) {
    with_owners_and_spares(async move |cluster, story, owners, _| {
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(10 * SECOND).await;
        let controller = cluster.machine_at(&view(story).controller.clone().unwrap()).unwrap();
        let distributor = view(story).distributor.clone().unwrap().address;
        cluster.take_down(&controller.nodes[0]);
        cluster.cut_power(&cluster.machine_at(&distributor).unwrap());
        for machine in cluster.machines() {
            let others = cluster.machines().into_iter().map(|it| it.id);
            cluster.network.slow_down(&links_between(&machine, others), SECOND / 100);
        }
        let (rpc, file) = (story.operator.database.rpc(), cluster.file());
        for _ in 0..300 {
            let seen = ask(rpc, &file).await.unwrap();
            assert!(!seen.available, "it is called available");
            cluster.sleep(SECOND / 100).await;
        }
    });
}
