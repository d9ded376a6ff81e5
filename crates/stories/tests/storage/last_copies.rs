//! The last copy of a shard, on a node that the shard map does not call its owner.

use std::rc::Rc;

use ledgerline_client::{Transaction, admin::WriteOff};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    Trust,
    messages::{
        control::Configure,
        storage::{Get, Holdings},
    },
    status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Machine, story::Story, untested::CarryOut, world::DiskTrouble};
use ledgerline_stories::{
    SECOND, TIME_LIMIT, chosen_seed,
    inspect::{links_between, machine_at, status},
    owners::{users_shard, with_owners_and_spares, with_owners_and_spares_on},
};

pub(super) async fn expect_row(story: &Story) {
    let read = story.operator.database.run(|tx: Transaction| tx.get("kept"));
    let row = story.within(TIME_LIMIT, "serve the last copy", read).await.unwrap();
    assert_eq!(row, Ok(Some("yes".into())));
}

/// Two owners are lost. One destination has its copy when the third is, and then it restarts slowly.
#[test]
fn a_destination_with_the_last_copy_is_not_replaced_for_being_away() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let [first, second] = spares else { unreachable!() };
        let links = links_between(second, owners.iter().chain([first]).map(|it| it.id));
        cluster.network.cut(&links);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(TIME_LIMIT / 2).await;
        let shard = users_shard(story).await;
        let destinations = shard.destinations().map(|it| machine_at(cluster, &it.address).id);
        assert_eq!(destinations.filter(|id| [first.id, second.id].contains(id)).count(), 2);
        let peer = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let inventory = peer.rpc().call(&first.nodes[0].address, &Holdings::INVENTORY);
        assert_eq!(inventory.await.unwrap().inventory.lacking, []);

        cluster.destroy(&owners[0]);
        cluster.cut_power(first);
        cluster.sleep(TIME_LIMIT / 2).await;
        cluster.restore_power(first);
        cluster.network.heal(&links);
        cluster.sleep(10 * SECOND).await;
        expect_row(story).await;
        story.heal().await.unwrap();
    });
}

/// A person might still save it: it may lack no more than its file `CURRENT`.
#[test]
fn a_last_copy_that_cannot_be_opened_is_kept_although_its_identity_is_removed() {
    with_owners_and_spares(async |cluster, _, owners, _| {
        let node = &owners[0].nodes[0];
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT).await;
        assert_eq!(node.drive.borrow().quarantined_stores().len(), 1);
    });
}

#[test]
fn a_node_with_the_label_of_a_running_one_does_not_erase_its_last_copy() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] =
            [node, neighbour].map(|it| it.drive.borrow().file_names("founding-").remove(0));
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&own, &copied);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT / 2).await;

        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&copied, &own);
        cluster.bring_up(node);
        expect_row(story).await;
    });
}

#[test]
fn a_node_with_the_label_of_one_that_is_down_does_not_erase_its_last_copy() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] =
            [node, neighbour].map(|it| it.drive.borrow().file_names("founding-").remove(0));
        owners[1..].iter().chain(&spares[..1]).for_each(|machine| cluster.destroy(machine));
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&own, &copied);
        // At the second start, the wrong id is in its identity.
        for _ in 0..2 {
            cluster.bring_up(node);
            cluster.sleep(TIME_LIMIT / 2).await;
            cluster.take_down(node);
        }
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&copied, &own);
        cluster.bring_up(node);
        expect_row(story).await;
        story.heal().await.unwrap();
        assert_eq!(node.drive.borrow().count_files("unidentified-"), 0);
    });
}

#[test]
fn a_nameless_store_is_kept_whether_or_not_others_serve_every_shard() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        owners[1..].iter().for_each(|owner| cluster.cut_power(owner));
        cluster.take_down(node);
        node.drive.borrow().remove_headers(&[]);
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        for _ in 0..2 {
            cluster.bring_up(node);
            cluster.sleep(TIME_LIMIT / 2).await;
            cluster.take_down(node);
            assert_eq!(node.drive.borrow().disowned_stores().len(), 1);
        }
        cluster.bring_up(node);
        cluster.restore_power(&owners[1]);
        expect_row(story).await;
        cluster.sleep(10 * SECOND).await;
        assert_eq!(node.drive.borrow().quarantined_stores().len(), 0);
        assert_eq!(node.drive.borrow().disowned_stores().len(), 1);
    });
}

/// Every node that could take the shard is waiting to know that it has no last copy.
#[test]
fn stores_of_unknown_nodes_hold_up_no_write_off() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        owners.iter().for_each(|owner| cluster.destroy(owner));
        for node in spares.iter().map(|it| &it.nodes[0]) {
            cluster.take_down(node);
            node.drive.borrow().remove_headers(&[]);
            node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
            cluster.bring_up(node);
        }
        cluster.sleep(TIME_LIMIT / 2).await;
        let (database, file) = (&story.operator.database, cluster.file());
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        plan.carry_out(database, &file).await.unwrap();
        story.heal().await.unwrap();
    });
}

#[test]
fn a_move_that_has_kept_a_dead_destination_ends_once_an_owner_is_back() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let cut = |spare: &Rc<Machine>| links_between(spare, owners.iter().map(|it| it.id));
        let links = Vec::from_iter(spares.iter().flat_map(cut));
        cluster.network.cut(&links);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(TIME_LIMIT / 2).await;
        cluster.cut_power(&owners[0]);
        let shard = users_shard(story).await;
        let is_destination =
            |it: &&Rc<Machine>| shard.destinations().any(|to| to.machine == it.name);
        cluster.destroy(spares.iter().find(is_destination).unwrap());
        cluster.sleep(TIME_LIMIT).await;
        cluster.network.heal(&links);
        cluster.restore_power(&owners[0]);
        expect_row(story).await;
        story.heal().await.unwrap();
    });
}

/// The store goes into quarantine, where it still has the row.
#[test]
fn a_shard_that_was_written_off_is_not_cleared_again_when_its_only_owner_finds_damage() {
    chosen_seed().map_or(0..40, |seed| seed..seed + 1).for_each(damage_the_only_owner);
}

fn damage_the_only_owner(seed: u64) {
    with_owners_and_spares_on(seed, async |cluster, story, owners, _| {
        let (database, file) = (&story.operator.database, cluster.file());
        // While the first logs are there, a founder rebuilds its store from them.
        assert!(story.operator.configure(Configure::Proxies(Some(2))).await);
        cluster.sleep(5 * SECOND).await;
        while !database.view().get().unwrap().cluster_state.retired.is_empty() {
            cluster.sleep(SECOND).await;
        }
        owners.iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        let damage = async {
            let heir = loop {
                if let [heir] = &users_shard(story).await.owners[..] {
                    break machine_at(cluster, &heir.address);
                }
            };
            let node = &heir.nodes[0];
            let is_served = async || {
                let version = database.run(|tx| tx.read_version()).await.unwrap();
                let get = Get { version, key: "kept".into() };
                database.rpc().call(&node.address, &get).await.unwrap().is_ok()
            };
            while !is_served().await {}
            let set = async |transaction: Transaction| {
                transaction.set("kept", "yes");
                Ok(())
            };
            database.run(set).await.unwrap();
            cluster.sleep(SECOND / 20).await;
            cluster.take_down(node);
            let image = node.drive.borrow().image();
            node.drive.borrow().add_to_quarantine(&image);
            node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
            cluster.bring_up(node);
        };
        futures::join!(plan.carry_out(database, &file), damage).0.unwrap();
        cluster.sleep(10 * SECOND).await;
        expect_row(story).await;
    });
}

/// Two owners are lost. One destination has its copy, and goes away. The third owner outlives it
/// for as long as the destination keeps its place, or for half a minute.
/// Other machines could take its place, but none of them can get a copy.
#[test]
fn a_destination_that_is_away_keeps_its_place_beside_one_live_copy() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let [first, second] = spares else { unreachable!() };
        let cut_off = |machine: &Machine| {
            let sources = owners.iter().chain([first]).map(|it| it.id);
            cluster.network.cut(&links_between(machine, sources));
        };
        cut_off(second);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(TIME_LIMIT / 2).await;
        cluster.cut_power(first);
        (0..2).for_each(|_| cut_off(&cluster.add_machine(&[NodeClass::Storage])));
        for _ in 0..300 {
            assert!(users_shard(story).await.assignees().any(|it| it.machine == first.name));
            cluster.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_destination_with_a_copy_is_not_replaced_on_the_word_of_the_last_owner() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let [first, second] = spares else { unreachable!() };
        let links = links_between(second, owners.iter().chain([first]).map(|it| it.id));
        cluster.network.cut(&links);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.sleep(TIME_LIMIT / 2).await;
        let peer = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let inventory = peer.rpc().call(&first.nodes[0].address, &Holdings::INVENTORY);
        assert_eq!(inventory.await.unwrap().inventory.lacking, []);

        let has_place =
            async || users_shard(story).await.assignees().any(|it| it.machine == first.name);
        assert!(has_place().await);
        cluster.cut_power(first);
        race(async { while has_place().await {} }, cluster.sleep(TIME_LIMIT / 2)).await;
        cluster.destroy(&owners[0]);
        cluster.restore_power(first);
        cluster.network.heal(&links);
        cluster.sleep(10 * SECOND).await;
        expect_row(story).await;
        story.heal().await.unwrap();
    });
}

/// For all that the node can tell, it is the last copy of another cluster's data.
#[test]
fn a_nameless_store_that_cannot_be_opened_is_never_deleted() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        for stores in 1..=2 {
            cluster.take_down(node);
            node.drive.borrow().remove_headers(&[]);
            node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
            cluster.bring_up(node);
            cluster.sleep(TIME_LIMIT / 2).await;
            story.heal().await.unwrap();
            assert_eq!(node.drive.borrow().disowned_stores().len(), stores);
        }
    });
}

#[test]
fn a_store_that_cannot_be_opened_in_a_bare_folder_is_refused() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        cluster.take_down(node);
        node.drive.borrow().remove_files("");
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.bring_up(node);
        cluster.sleep(10 * SECOND).await;
        let mut nodes = status(story).await.nodes;
        nodes.retain(|it| it.info.process.address == node.address && it.down_for.is_none());
        assert!(nodes.is_empty(), "the node has joined");
        assert!(node.drive.borrow().has_corrupt_store(), "the store is gone");
        assert!(node.drive.borrow().quarantined_stores().is_empty(), "the store has moved");
    });
}

/// The identity's files are there, so it takes no room to save the wrong id in them.
#[test]
fn a_node_with_a_wrong_label_does_not_erase_its_last_copy_after_a_start_on_a_full_disk() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] =
            [node, neighbour].map(|it| it.drive.borrow().file_names("founding-").remove(0));
        owners[1..].iter().chain(&spares[..1]).for_each(|machine| cluster.destroy(machine));
        cluster.take_down(node);
        let disk = node.drive.borrow().mount(&cluster.director).0;
        for name in ["identity.0", "identity.1"] {
            disk.open(name).await.unwrap().write(8, "rubbish".into()).await.unwrap();
        }
        node.drive.borrow().rename_file(&own, &copied);
        for trouble in [Some(DiskTrouble::Full(0)), None] {
            node.drive.borrow().set_trouble(trouble);
            cluster.bring_up(node);
            cluster.sleep(TIME_LIMIT / 2).await;
            cluster.take_down(node);
        }
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&copied, &own);
        cluster.bring_up(node);
        expect_row(story).await;
        story.heal().await.unwrap();
    });
}

/// Its store is older than the logs by then, and only a person can get the rows out.
#[test]
fn a_former_owner_keeps_its_store_if_those_that_have_replaced_it_are_lost() {
    for is_restarted in [true, false] {
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let (database, file, former) = (&story.operator.database, cluster.file(), &owners[0]);
            let others = cluster.machines().into_iter().map(|it| it.id);
            let links = links_between(former, others.filter(|id| *id != former.id));
            cluster.network.cut(&links);
            cluster.sleep(2 * TIME_LIMIT).await;
            let shard = users_shard(story).await;
            assert!(shard.assignees().all(|it| it.machine != former.name));
            shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
            if is_restarted {
                cluster.take_down(&former.nodes[0]);
                cluster.bring_up(&former.nodes[0]);
            }
            cluster.network.heal(&links);
            cluster.sleep(TIME_LIMIT / 2).await;
            let stores = || former.nodes[0].drive.borrow().quarantined_stores().len();
            assert_eq!(stores(), 1, "erased the last copy, {is_restarted}");

            let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
            plan.carry_out(database, &file).await.unwrap();
            story.heal().await.unwrap();
            cluster.sleep(10 * SECOND).await;
            assert_eq!(stores(), 0);
        });
    }
}

#[test]
fn a_node_with_a_wrong_label_does_not_erase_its_last_copy_however_often_it_crashes() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] =
            [node, neighbour].map(|it| it.drive.borrow().file_names("founding-").remove(0));
        owners[1..].iter().chain(&spares[..1]).for_each(|machine| cluster.destroy(machine));
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&own, &copied);
        for _ in 0..40 {
            cluster.bring_up(node);
            cluster.sleep(cluster.rng.millis(1.0, 8000.0)).await;
            cluster.take_down(node);
        }
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().rename_file(&copied, &own);
        cluster.bring_up(node);
        expect_row(story).await;
        story.heal().await.unwrap();
    });
}

/// The node has been replaced, and the logs still reach back to it when it returns.
#[test]
fn a_shard_is_not_written_off_while_a_former_owner_serves_it() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, former) = (&story.operator.database, cluster.file(), &owners[0]);
        let node = &former.nodes[0];
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(node);
        while users_shard(story).await.assignees().any(|it| it.machine == former.name) {
            cluster.sleep(SECOND / 100).await;
        }
        let shard = users_shard(story).await;
        shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT / 2).await;
        let version = database.run(|tx| tx.read_version()).await.unwrap();
        let row = database.rpc().call(&node.address, &Get { version, key: "kept".into() }).await;
        assert_eq!(row.unwrap(), Ok(Some("yes".into())));

        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 0, "would clear rows that a running node serves");
        plan.carry_out(database, &file).await.unwrap();
        story.heal().await.unwrap();
        cluster.destroy(former);
        expect_row(story).await;
    });
}

/// The former owner has the shard only in quarantine, and no room to copy it out.
#[test]
fn a_quarantined_store_is_kept_until_the_shard_that_it_gets_back_is_copied() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file, former) = (&story.operator.database, cluster.file(), &owners[0]);
        let node = &former.nodes[0];
        cluster.sleep(10 * SECOND).await;
        cluster.take_down(node);
        while users_shard(story).await.assignees().any(|it| it.machine == former.name) {
            cluster.sleep(SECOND / 100).await;
        }
        let shard = users_shard(story).await;
        shard.assignees().for_each(|it| cluster.destroy(&machine_at(cluster, &it.address)));
        let image = node.drive.borrow().image();
        node.drive.borrow().add_to_quarantine(&image);
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        let free = cluster.scenario.settings.disk_reserve_bytes / 2 * 3;
        node.drive.borrow().set_trouble(Some(DiskTrouble::Full(free)));
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT / 2).await;

        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        assert_eq!(plan.ranges().count(), 0);
        race(
            async { plan.carry_out(database, &file).await.unwrap() },
            cluster.sleep(TIME_LIMIT / 2),
        )
        .await;
        expect_row(story).await;
        node.drive.borrow().set_trouble(None);
        story.heal().await.unwrap();
        cluster.destroy(former);
        expect_row(story).await;
    });
}
