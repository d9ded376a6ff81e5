//! A person has put the wrong folder `storage` beside a node's identity.

use std::{cell::RefCell, rc::Rc};

use ledgerline_client::Transaction;
use ledgerline_protocol::messages::storage::Get;

use super::{
    SECOND, TIME_LIMIT,
    last_copies::{expect_row, with_owners_and_spares, with_owners_and_spares_on},
    seed,
};
use crate::world::DiskImage;

/// An owner's disk, from a cluster that has run for a little longer.
fn disk_of_another_cluster() -> DiskImage {
    let image = Rc::new(RefCell::default());
    let taken = image.clone();
    with_owners_and_spares_on(seed() + 1000, async move |cluster, story, owners, _| {
        let set = async |transaction: Transaction| {
            transaction.set("kept", "theirs");
            Ok(())
        };
        story.operator.database.run(set).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        taken.replace(owners[0].nodes[0].drive.borrow().image());
    });
    image.take()
}

#[test]
fn a_store_of_another_cluster_is_neither_served_nor_erased() {
    for has_identity in [true, false] {
        let foreign = disk_of_another_cluster();
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let (database, node) = (&story.operator.database, &owners[0].nodes[0]);
            cluster.take_down(node);
            let own = node.drive.borrow().image();
            node.drive.borrow_mut().replace_stores(&foreign);
            if !has_identity {
                node.drive.borrow().remove_files("identity.");
            }
            cluster.bring_up(node);
            for _ in 0..TIME_LIMIT.as_secs() {
                cluster.sleep(SECOND).await;
                let version = database.run(|tx| tx.read_version()).await.unwrap();
                let get = Get { version, key: "kept".into() };
                let reply = database.rpc().call(&node.address, &get);
                if let Ok(Ok(Ok(row))) = database.runtime().timeout(SECOND, reply).await {
                    assert!(!format!("{row:?}").contains("theirs"), "served another cluster's row");
                }
            }
            cluster.take_down(node);
            let engine = node.drive.borrow().mount(&cluster.director).1;
            engine.open().await.unwrap();
            let rows = engine.get(vec!["kept".into()]).await.unwrap();
            assert_eq!(rows, [Some("theirs".into())], "erased another cluster's row");

            node.drive.borrow_mut().replace_stores(&own);
            cluster.bring_up(node);
            cluster.sleep(5 * SECOND).await;
            assert!(node.handle().is_some(), "refused its own store");
            story.heal().await.unwrap();
            expect_row(story).await;
        });
    }
}

#[test]
fn a_node_takes_its_own_store_again_after_a_start_under_a_wrong_label() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] =
            [node, neighbour].map(|it| it.drive.borrow().file_names("founding-").remove(0));
        cluster.take_down(node);
        let files = [["identity.0", "kept.0"], ["identity.1", "kept.1"]];
        files.iter().for_each(|[name, kept]| node.drive.borrow().rename_file(name, kept));
        node.drive.borrow().rename_file(&own, &copied);
        cluster.bring_up(node);
        cluster.sleep(5 * SECOND).await;
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        files.iter().for_each(|[name, kept]| node.drive.borrow().rename_file(kept, name));
        cluster.bring_up(node);
        cluster.sleep(5 * SECOND).await;
        assert!(node.handle().is_some(), "refused its own store");
        story.heal().await.unwrap();
    });
}
