//! Outages that status must admit, and one that must end by itself.

use ledgerline_protocol::{messages::control::Configure, status::NodeClass};

use ledgerline_sim::{scenario::Scenario, world::DiskTrouble};
use ledgerline_stories::{
    SECOND,
    inspect::{links_between, machine_at, status},
    owners::users_shard,
    stage,
};

#[test]
fn a_cluster_that_takes_only_clears_is_not_fully_available() {
    stage(Scenario::calm(5), async |cluster, story| {
        for trouble in
            [Some(DiskTrouble::Full(cluster.scenario.settings.disk_reserve_bytes / 2)), None]
        {
            cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(trouble));
            cluster.sleep(2 * SECOND).await;
            assert_eq!(status(story).await.is_fully_available(), trouble.is_none());
        }
    });
}

#[test]
fn a_cluster_without_a_controller_is_unavailable_if_a_shard_has_no_copy() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        for owner in users_shard(story).await.owners {
            cluster.cut_power(&machine_at(cluster, &owner.address));
        }
        cluster.sleep(10 * SECOND).await;
        story.commit().await;
        let status = status(story).await;
        assert!(status.is_quorum_lost && !status.available, "{status:?}");
    });
}

#[test]
fn commits_resume_after_a_power_cut_although_a_coordinator_cannot_write() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.machines();
        cluster.cut_power(&machines[0]);
        cluster.sleep(2 * SECOND).await;
        assert!(story.operator.configure(Configure::Resolvers(Some(2))).await);
        cluster.sleep(2 * SECOND).await;
        machines[1..].iter().for_each(|machine| cluster.cut_power(machine));
        cluster.restore_power(&machines[0]);
        cluster.sleep(SECOND).await;
        machines[0].nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Failing(1.0)));
        // It is the first to hear from all, and so has a register to save before it is needed.
        let later =
            |at: usize| links_between(&machines[at], machines[at + 1..].iter().map(|it| it.id));
        let links = Vec::from_iter((1..5).flat_map(later));
        cluster.network.cut(&links);
        machines[1..].iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(8 * SECOND).await;
        cluster.network.heal(&links);
        story.within(15 * SECOND, "commit", story.commit()).await.unwrap();
    });
}
