//! A person has put the wrong folder `storage` beside a node's identity.

use std::{cell::RefCell, rc::Rc};

use ledgerline_client::{Database, Transaction, admin::Refounding};
use ledgerline_engine::{Fault, Immediate, Place};
use ledgerline_protocol::{messages::storage::Get, status::NodeClass};

use ledgerline_sim::{
    cluster::{Cluster, Machine, Node},
    operator::Operator,
    scenario::Scenario,
    untested::CarryOut,
    world::{DiskImage, DiskTrouble},
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT, application,
    owners::{with_owners_and_spares, with_owners_and_spares_on},
    seed, stage_at_length_on,
};

use super::last_copies::expect_row;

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

/// Gives the node's label the name that 7f152596 gave it, and returns that.
pub(super) fn label_as_before_the_upgrade(node: &Node) -> String {
    let label = node.drive.borrow().file_names("founding-").remove(0);
    let old = label.trim_end_matches("-with-headers");
    node.drive.borrow().rename_file(&label, old);
    old.into()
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

#[test]
fn a_store_without_a_header_does_not_get_the_id_of_a_running_node_from_its_label() {
    with_owners_and_spares(async |cluster, story, owners, spares| {
        let (node, neighbour) = (&owners[0].nodes[0], &spares[0].nodes[0]);
        let [own, copied] = [node, neighbour].map(|it| label_as_before_the_upgrade(it));
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow().remove_headers(&[]);
        node.drive.borrow().rename_file(&own, &copied);
        cluster.bring_up(node);
        cluster.sleep(5 * SECOND).await;
        assert!(node.handle().is_none(), "it runs under its neighbour's id");
        cluster.take_down(node);
        node.drive.borrow().rename_file(&copied, &own);
        cluster.bring_up(node);
        expect_row(story).await;
    });
}

async fn set_row(database: &Database, value: &str) {
    let set = async |transaction: Transaction| {
        transaction.set("kept", value);
        Ok(())
    };
    database.run(set).await.unwrap();
}

/// Keeps committing, so that the logs come to the batch that a foreign store has reached.
async fn assert_never_serves_theirs(cluster: &Cluster, database: &Database, node: &Node) {
    for _ in 0..600 {
        set_row(database, "yes").await;
        let version = database.run(|tx| tx.read_version()).await.unwrap();
        let reply = database.rpc().call(&node.address, &Get { version, key: "other".into() });
        if let Ok(Ok(Ok(row))) = database.runtime().timeout(SECOND / 20, reply).await {
            assert_eq!(row, None, "served a foreign row");
        }
        cluster.sleep(SECOND / 20).await;
    }
}

/// The value of `key` in each of the node's stores that has one, with the live store's last.
async fn rows_on(node: &Node, key: &str) -> Vec<Vec<u8>> {
    let (stores, mut rows) = (node.drive.borrow().all_stores(), Vec::new());
    for engine in stores.iter().map(|store| store.snapshot().engine(Rc::new(Immediate))) {
        engine.open().await.unwrap();
        rows.extend(engine.get(vec![key.into()]).await.unwrap().remove(0));
    }
    rows
}

#[test]
fn the_live_store_alone_of_another_cluster_is_refused() {
    let foreign = disk_of_another_cluster();
    with_owners_and_spares(async move |cluster, _, owners, _| {
        let node = &owners[0].nodes[0];
        cluster.take_down(node);
        node.drive.borrow().copy_live_store(&foreign, Place::Live);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT).await;
        assert_eq!(node.drive.borrow().all_stores().len(), 1);
        assert_eq!(rows_on(node, "kept").await, [b"theirs"]);
    });
}

/// The two have the same cluster file, the same node ids, and the same commits up to the copy.
#[test]
fn a_clone_and_its_original_neither_serve_nor_erase_each_others_stores() {
    stage_at_length_on(seed(), Scenario::calm(5), async |cluster, story| {
        set_row(&story.operator.database, "yes").await;
        cluster.sleep(15 * SECOND).await;
        let original = cluster.machines();
        let stop = |all: &[Rc<Machine>]| all.iter().for_each(|it| cluster.cut_power(it));
        let start = async |all: &[Rc<Machine>]| {
            cluster.set_seeds(&Vec::from_iter(all.iter().map(|it| it.nodes[0].address.clone())));
            all.iter().for_each(|it| cluster.restore_power(it));
            cluster.sleep(3 * SECOND).await;
        };
        stop(&original);
        let clone = Vec::from_iter(original.iter().map(|_| cluster.add_machine(&[NodeClass::Any])));
        stop(&clone);
        for (from, to) in original.iter().zip(&clone) {
            to.nodes[0].drive.borrow_mut().restore(&from.nodes[0].drive.borrow().image());
        }
        start(&clone).await;
        let (operator, file) = (Operator::new(cluster), cluster.file());
        let plan = Refounding::readdress(operator.database.rpc(), &file, &[]).await.unwrap();
        plan.carry_out(operator.database.rpc(), &file).await.unwrap();
        stop(&clone);

        for (from, to) in [(&clone, &original), (&original, &clone)] {
            let before = Vec::from_iter(from.iter().map(|it| it.nodes[0].drive.borrow().image()));
            start(from).await;
            let set = async |transaction: Transaction| {
                transaction.set("other", "theirs");
                Ok(())
            };
            application(cluster).run(set).await.unwrap();
            cluster.sleep(15 * SECOND).await;
            stop(from);
            let mut index = 0;
            while rows_on(&from[index].nodes[0], "other").await.is_empty() {
                index += 1;
            }
            let (foreign, taker) =
                (from[index].nodes[0].drive.borrow().image(), &to[index].nodes[0]);
            from.iter()
                .zip(&before)
                .for_each(|(it, old)| it.nodes[0].drive.borrow_mut().restore(old));

            start(to).await;
            cluster.take_down(taker);
            let own = taker.drive.borrow().image();
            taker.drive.borrow_mut().replace_stores(&foreign);
            cluster.bring_up(taker);
            assert_never_serves_theirs(cluster, &application(cluster), taker).await;
            stop(to);
            assert_eq!(rows_on(taker, "other").await, [b"theirs"], "erased a foreign row");
            assert!(taker.drive.borrow().quarantined_stores().is_empty());
            taker.drive.borrow_mut().replace_stores(&own);
        }
    });
}

/// Every disk is put back from a cold copy, so both runs are of one founding. The store of the run that was undone
/// turns up when it is ahead of the cluster, when it has only more batches, and when the logs have its batch number.
#[test]
fn a_store_of_a_run_that_was_undone_is_neither_served_nor_erased() {
    for (pause, commits) in [(0, 0), (20, 0), (20, 400)] {
        with_owners_and_spares(async move |cluster, _, owners, _| {
            let machines = cluster.machines();
            let power_cut = || {
                machines.iter().for_each(|it| cluster.cut_power(it));
                Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()))
            };
            let before = power_cut();
            machines.iter().for_each(|it| cluster.restore_power(it));
            let database = application(cluster);
            let set = async |transaction: Transaction| {
                transaction.set("other", "theirs");
                Ok(())
            };
            for _ in 0..300 {
                database.run(set).await.unwrap();
            }
            cluster.sleep(12 * SECOND).await;
            power_cut();
            let taker = &owners[0].nodes[0];
            let undone = taker.drive.borrow().image();

            for (machine, old) in machines.iter().zip(&before) {
                machine.nodes[0].drive.borrow_mut().restore(old);
                cluster.restore_power(machine);
            }
            let database = application(cluster);
            set_row(&database, "yes").await;
            cluster.sleep(pause * SECOND).await;
            cluster.take_down(taker);
            for _ in 0..commits {
                set_row(&database, "yes").await;
            }
            taker.drive.borrow_mut().replace_stores(&undone);
            cluster.bring_up(taker);
            cluster.sleep(8 * SECOND).await;
            assert_eq!(
                taker.drive.borrow().disowned_stores().len(),
                1,
                "still live after {pause} s and {commits} commits"
            );
            assert_never_serves_theirs(cluster, &database, taker).await;
            cluster.take_down(taker);
            assert_eq!(rows_on(taker, "other").await, [b"theirs"], "erased a foreign row");
        });
    }
}

/// Both lie where the node itself would put a damaged store, and outlast one that it does put there.
#[test]
fn a_copy_and_a_foreign_store_in_quarantine_are_neither_served_nor_erased() {
    let foreign = disk_of_another_cluster();
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        cluster.take_down(node);
        let copy = node.drive.borrow().image();
        node.drive.borrow().add_to_quarantine(&foreign);
        node.drive.borrow().copy_live_store(&copy, Place::Quarantine(2));
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        cluster.bring_up(node);
        cluster.sleep(TIME_LIMIT / 2).await;
        story.heal().await.unwrap();
        expect_row(story).await;
        assert_eq!(node.drive.borrow().quarantined_stores().len(), 2);
        assert_eq!(rows_on(node, "kept").await[..2], [&b"theirs"[..], b"yes"]);
    });
}

/// The last copy is in quarantine, beside a live store that cannot be opened. Neither has a header, and the
/// identity does not say that they ever had.
#[test]
fn stores_without_headers_are_adopted_whenever_the_power_fails() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        let label = label_as_before_the_upgrade(node);
        let owner_file = format!("cluster-{}", label.split_once("-of-").unwrap().1);
        let image = node.drive.borrow().image();
        node.drive.borrow().add_to_quarantine(&image);
        node.drive.borrow().corrupt_engine(Fault::CorruptMetadata);
        node.drive.borrow().spoil_sector("identity.", 0);
        node.drive.borrow().remove_headers(&[owner_file]);
        for step in 0..400 {
            cluster.bring_up(node);
            cluster.sleep(SECOND / 20_000 * step).await;
            cluster.take_down(node);
        }
        cluster.bring_up(node);
        expect_row(story).await;
        story.heal().await.unwrap();
        assert!(node.drive.borrow().disowned_stores().is_empty());
        let listing = node.drive.borrow().stores().list();
        assert!(listing.await.unwrap().owner_files.is_empty());
    });
}

#[test]
fn after_the_upgrade_a_store_without_a_header_is_adopted_only_on_an_operators_word() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, node) = (&story.operator.database, &owners[0].nodes[0]);
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        node.drive.borrow().remove_headers(&[]);
        let headerless = node.drive.borrow().image();
        cluster.bring_up(node);
        let read = database.runtime().timeout(10 * SECOND, database.run(|tx| tx.get("kept")));
        assert!(read.await.is_err(), "served a store that does not say whose it is");
        assert_eq!(node.drive.borrow().disowned_stores().len(), 1);

        cluster.take_down(node);
        node.drive.borrow_mut().replace_stores(&headerless);
        node.drive.borrow().remove_headers(&["this-node".into()]);
        cluster.bring_up(node);
        expect_row(story).await;
    });
}

/// The logs no longer reach back to the foreign store, so they cannot tell it from an outdated one.
#[test]
fn an_upgraded_node_that_loses_its_identity_adopts_no_store_without_a_header() {
    for was_upgraded in [false, true] {
        let foreign = disk_of_another_cluster();
        with_owners_and_spares(async move |cluster, story, owners, _| {
            let node = &owners[0].nodes[0];
            for _ in 0..1000 {
                set_row(&story.operator.database, "yes").await;
            }
            cluster.sleep(TIME_LIMIT).await;
            cluster.take_down(node);
            // Otherwise this release has made the folder.
            if was_upgraded {
                node.drive.borrow().remove_files("identity.");
                node.drive.borrow().remove_headers(&[]);
                label_as_before_the_upgrade(node);
                cluster.bring_up(node);
                cluster.sleep(5 * SECOND).await;
                cluster.take_down(node);
                assert!(node.drive.borrow().disowned_stores().is_empty(), "disowned its own");
            }
            node.drive.borrow().remove_files("identity.");
            node.drive.borrow_mut().replace_stores(&foreign);
            node.drive.borrow().remove_headers(&[]);
            cluster.bring_up(node);
            assert_never_serves_theirs(cluster, &story.operator.database, node).await;
            story.heal().await.unwrap();
            cluster.sleep(TIME_LIMIT).await;
            cluster.take_down(node);
            let rows = rows_on(node, "kept").await;
            assert!(rows.contains(&b"theirs".into()), "erased a foreign row");
            assert_eq!(node.drive.borrow().disowned_stores().len(), 1);
        });
    }
}

/// The logs no longer reach back to it, so it is taken for an outdated one.
#[test]
fn a_foreign_store_that_is_adopted_at_the_upgrade_is_not_erased() {
    let foreign = disk_of_another_cluster();
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        for _ in 0..1000 {
            set_row(&story.operator.database, "yes").await;
        }
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        label_as_before_the_upgrade(node);
        node.drive.borrow().remove_files("identity.");
        node.drive.borrow_mut().replace_stores(&foreign);
        node.drive.borrow().remove_headers(&[]);
        cluster.bring_up(node);
        assert_never_serves_theirs(cluster, &story.operator.database, node).await;
        story.heal().await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        assert!(rows_on(node, "kept").await.contains(&b"theirs".into()), "erased a foreign row");
    });
}

/// The node gets room for its headers while it runs, and is not started again before it loses its identity.
#[test]
fn a_node_that_was_upgraded_on_a_full_disk_adopts_no_second_store() {
    let foreign = disk_of_another_cluster();
    with_owners_and_spares(async move |cluster, story, owners, _| {
        let (database, node) = (&story.operator.database, &owners[0].nodes[0]);
        for _ in 0..1000 {
            set_row(database, "yes").await;
        }
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        let disk = node.drive.borrow().mount(&cluster.director).0;
        for name in ["identity.0", "identity.1"] {
            disk.open(name).await.unwrap().write(8, "rubbish".into()).await.unwrap();
        }
        node.drive.borrow().remove_headers(&[]);
        let label = label_as_before_the_upgrade(node);
        node.drive.borrow().set_trouble(Some(DiskTrouble::Full(0)));
        cluster.bring_up(node);
        // Any longer, and its shards would be moved away, and the store erased.
        cluster.sleep(SECOND / 20).await;
        assert!(node.handle().is_some(), "a full disk stopped the node");
        assert_eq!(node.drive.borrow().file_names("founding-"), [label]);
        node.drive.borrow().set_trouble(None);
        cluster.sleep(3 * SECOND).await;

        cluster.take_down(node);
        node.drive.borrow_mut().replace_stores(&foreign);
        node.drive.borrow().remove_headers(&[]);
        node.drive.borrow().remove_files("identity.");
        cluster.bring_up(node);
        assert_never_serves_theirs(cluster, database, node).await;
        cluster.sleep(TIME_LIMIT).await;
        cluster.take_down(node);
        assert!(rows_on(node, "kept").await.contains(&b"theirs".into()), "erased a foreign row");
    });
}

#[test]
fn a_store_is_read_although_its_disk_has_no_room_for_its_first_header() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let node = &owners[0].nodes[0];
        owners[1..].iter().for_each(|owner| cluster.destroy(owner));
        cluster.take_down(node);
        let disk = node.drive.borrow().mount(&cluster.director).0;
        for name in ["identity.0", "identity.1"] {
            disk.open(name).await.unwrap().write(8, "rubbish".into()).await.unwrap();
        }
        node.drive.borrow().remove_headers(&[]);
        label_as_before_the_upgrade(node);
        node.drive.borrow().set_trouble(Some(DiskTrouble::Full(0)));
        cluster.bring_up(node);
        expect_row(story).await;
        cluster.take_down(node);
        node.drive.borrow().set_trouble(None);
        cluster.bring_up(node);
        expect_row(story).await;
        assert!(node.drive.borrow().disowned_stores().is_empty());
    });
}
