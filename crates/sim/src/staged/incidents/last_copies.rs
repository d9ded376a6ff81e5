//! The last copy of a shard, on a node that the shard map does not call its owner.

use std::rc::Rc;

use ledgerline_client::{Options, Transaction};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    Trust,
    messages::storage::Inventory,
    shard_map::{self, Replica, Shard},
    status::NodeClass,
};

use super::{SECOND, TIME_LIMIT, margins::stage_at_length};
use crate::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    staged::inspect::{links_between, machine_at},
    story::Story,
};

async fn users_shard(story: &Story) -> Shard {
    let system = story.operator.database.with_options(Options::system());
    let row = system.run(|tx| tx.get(shard_map::shard_key(b""))).await.unwrap();
    Shard::decode(&row.unwrap()).unwrap()
}

async fn expect_row(story: &Story) {
    let read = story.operator.database.run(|tx: Transaction| tx.get("kept"));
    let row = story.within(TIME_LIMIT, "serve the last copy", read).await.unwrap();
    assert_eq!(row, Ok(Some("yes".into())));
}

/// Three machines have the users' keys and no other role, and two more have nothing.
fn with_owners_and_spares(
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, &[Rc<Machine>], &[Rc<Machine>]) + 'static,
) {
    let mut scenario = Scenario::calm(5);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    stage_at_length(scenario, async |cluster, story| {
        let set = async |transaction: Transaction| {
            transaction.set("kept", "yes");
            Ok(())
        };
        story.operator.database.run(set).await.unwrap();
        let owners = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        cluster.sleep(15 * SECOND).await;
        let spares = [(); 2].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        cluster.sleep(5 * SECOND).await;
        let is_added = |owner: &Replica| owners.iter().any(|it| it.name == owner.machine);
        assert!(users_shard(story).await.owners.iter().all(is_added));
        incident(cluster, story, &owners, &spares).await;
    });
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
        let inventory = peer.rpc().call(&first.nodes[0].address, &Inventory);
        assert_eq!(inventory.await.unwrap().lacking, []);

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
