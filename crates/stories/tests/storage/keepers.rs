//! A machine that the shard map has let go, and that turns out to have the only copy of a shard.

use ledgerline_client::admin::{self, SetAsideStore, WriteOff};
use ledgerline_protocol::{messages::control::Configure, status::NodeClass};

use ledgerline_sim::{untested::CarryOut, world::DiskImage};
use ledgerline_stories::{
    SECOND, TIME_LIMIT,
    inspect::{machine_at, status},
    owners::{users_shard, with_owners_and_spares},
};

use super::{last_copies::expect_row, set_aside::lose_all_but};

#[test]
fn an_excluded_keeper_of_the_only_copy_is_not_safe_to_remove_and_gets_it_back() {
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let (database, file, keeper) = (&story.operator.database, cluster.file(), &owners[0]);
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(&keeper.nodes[0]);
        let exclude = Configure::Exclude(vec![keeper.name.clone()]);
        admin::configure(database.rpc(), &file, exclude).await.unwrap();
        while !status(story).await.safe_to_remove.contains(&keeper.name) {
            cluster.sleep(SECOND / 100).await;
        }
        let shard = users_shard(story).await;
        shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
        cluster.sleep(3 * SECOND).await;
        assert_eq!(status(story).await.safe_to_remove, [], "while it is down");
        cluster.bring_up(&keeper.nodes[0]);
        cluster.sleep(TIME_LIMIT / 2).await;
        assert_eq!(status(story).await.safe_to_remove, [], "while it runs");

        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!((plan.ranges().count(), plan.given_back().count()), (0, 1));
        plan.carry_out(database, &file).await.unwrap();
        let drained = async {
            while !status(story).await.safe_to_remove.contains(&keeper.name) {
                cluster.sleep(SECOND / 10).await;
            }
        };
        story.within(TIME_LIMIT, "drain the keeper", drained).await.unwrap();
        cluster.destroy(keeper);
        expect_row(story).await;
    });
}

/// The keeper's folder comes back in a node of the pipeline class, as that of a former fallback server does.
#[test]
fn a_keeper_that_is_meant_for_the_pipeline_gets_the_only_copy_back() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, former) = (&story.operator.database, cluster.file(), &owners[0]);
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(&former.nodes[0]);
        while users_shard(story).await.assignees().any(|it| it.machine == former.name) {
            cluster.sleep(SECOND / 100).await;
        }
        let shard = users_shard(story).await;
        shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
        let keeper = cluster.add_machine(&[NodeClass::Pipeline]);
        cluster.take_down(&keeper.nodes[0]);
        keeper.nodes[0].drive.borrow_mut().restore(&former.nodes[0].drive.borrow().image());
        cluster.bring_up(&keeper.nodes[0]);
        cluster.sleep(TIME_LIMIT / 2).await;

        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!((plan.ranges().count(), plan.given_back().count()), (0, 1));
        plan.carry_out(database, &file).await.unwrap();
        cluster.destroy(&keeper);
        expect_row(story).await;
    });
}

#[test]
fn status_says_why_each_owner_lacks_a_shard_and_does_not_blame_full_disks() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let [down, erased, unmounted] = [0, 1, 2].map(|index| &owners[index].nodes[0]);
        cluster.sleep(40 * SECOND).await;
        [down, erased, unmounted].iter().for_each(|node| cluster.take_down(node));
        erased.drive.borrow_mut().restore(&DiskImage::default());
        unmounted.drive.borrow_mut().replace_stores(&DiskImage::default());
        [erased, unmounted].iter().for_each(|node| cluster.bring_up(node));
        cluster.sleep(10 * SECOND).await;
        let said = status(story).await.waiting_for.unwrap();
        let causes = [("Down", down), ("another data folder", erased), ("lacks them", unmounted)];
        for (cause, node) in causes {
            assert!(said.contains(&format!("{cause}: {}", node.address)), "{said}");
        }
        assert!(!said.contains("space") && !said.contains("declare-lost"), "{said}");
    });
}

#[test]
fn a_machine_with_written_off_rows_is_not_safe_to_remove_until_they_are_discarded() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, late) = (&story.operator.database, cluster.file(), &owners[0]);
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(&late.nodes[0]);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(5 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        plan.carry_out(database, &file).await.unwrap();
        cluster.bring_up(&late.nodes[0]);
        let exclude = Configure::Exclude(vec![late.name.clone()]);
        admin::configure(database.rpc(), &file, exclude).await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        assert_eq!(status(story).await.safe_to_remove, []);

        let stores = SetAsideStore::list(database.rpc(), &late.nodes[0].address).await.unwrap();
        stores[0].0.discard(database.rpc()).await.unwrap();
        cluster.sleep(5 * SECOND).await;
        assert!(status(story).await.safe_to_remove.contains(&late.name));
    });
}

#[test]
fn a_keeper_that_returns_after_a_write_off_is_at_no_moment_safe_to_remove() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, keeper) = (&story.operator.database, cluster.file(), &owners[0]);
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(&keeper.nodes[0]);
        assert!(story.operator.configure(Configure::Exclude(vec![keeper.name.clone()])).await);
        while !status(story).await.safe_to_remove.contains(&keeper.name) {}
        let shard = users_shard(story).await;
        shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        plan.carry_out(database, &file).await.unwrap();
        cluster.bring_up(&keeper.nodes[0]);
        for _ in 0..1000 {
            let status = admin::status(database.rpc(), &file).await.unwrap();
            let mut up = status.nodes.iter().filter(|node| node.down_for.is_none());
            let is_up = up.any(|node| node.info.process.machine == keeper.name);
            assert!(!is_up || status.safe_to_remove.is_empty(), "it has the last rows");
            cluster.sleep(SECOND / 50).await;
        }
    });
}

#[test]
fn a_keeper_that_cannot_catch_up_is_named_and_gets_no_shard() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, keeper) = (&story.operator.database, cluster.file(), &owners[0]);
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(&keeper.nodes[0]);
        while users_shard(story).await.assignees().any(|it| it.machine == keeper.name) {}
        lose_all_but(cluster, story, keeper).await;
        cluster.bring_up(&keeper.nodes[0]);
        cluster.sleep(TIME_LIMIT / 2).await;

        let handle = keeper.nodes[0].handle().unwrap();
        handle.hold_storage_back(100 * TIME_LIMIT);
        cluster.sleep(10 * SECOND).await;
        assert!(WriteOff::plan(database, &file).await.unwrap().is_none(), "it would get the shard");
        let obstacles = WriteOff::obstacles(database, &file).await.unwrap();
        assert_eq!(obstacles, [keeper.nodes[0].address.clone()].into());
    });
}
