//! What an operator does to repair one site harms neither the other's copy nor the witness's promise.

use ledgerline_client::{
    Options, Transaction,
    admin::{Refounding, WriteOff},
    check::check,
};
use ledgerline_protocol::{KeyRange, Trust};

use ledgerline_sim::{
    untested::CarryOut,
    world::{DiskImage, DiskTrouble},
};
use ledgerline_stories::{SECOND, owners::with_owners_and_spares, sites::Sites, stage};

use super::{mishaps::set, scenario};

#[test]
fn a_write_off_at_the_primary_leaves_the_standbys_copy() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file) = (&story.operator.database, cluster.file());
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let nodes = || owners.iter().map(|machine| &machine.nodes[0]);
        nodes().for_each(|node| cluster.take_down(node));
        nodes().for_each(|node| node.drive.borrow_mut().replace_stores(&DiskImage::default()));
        nodes().for_each(|node| cluster.bring_up(node));
        sites.sleep(15 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        plan.carry_out(database, &file).await.unwrap();
        assert_eq!(database.run(|tx| tx.get("kept")).await, Ok(None));
        sites.sleep(5 * SECOND).await;

        assert!(sites.local(1, Trust::Client).run(|tx| tx.get("kept")).await.unwrap().is_some());
        let admin = sites.admin(1);
        let trouble = admin.status().await.unwrap().progress.unwrap().trouble.unwrap();
        assert!(trouble.contains("written off"), "{trouble}");
        admin.fail_over(true).await.unwrap();
        assert!(sites.application(1).run(|tx| tx.get("kept")).await.unwrap().is_some());
    });
}

#[test]
fn a_primary_that_has_moved_to_other_addresses_keeps_its_witness() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        sites.sleep(3 * SECOND).await;
        let moved = cluster.start_copies();
        sites.cut_power(0);
        sites.sleep(5 * SECOND).await;
        let (desk, file) = (cluster.network.add_machine(), moved.file());
        let operator = moved.connect(&moved.director, desk, Trust::Operator);
        let plan = Refounding::readdress(operator.rpc(), &file, &file.seeds).await.unwrap();
        plan.carry_out(operator.rpc(), &file).await.unwrap();
        sites.sleep(5 * SECOND).await;
        set(&moved.connect(&moved.director, desk, Trust::Client), "key").await;
        let refusal = sites.admin(1).fail_over(false).await.unwrap_err().to_string();
        assert!(refusal.contains("alone"), "{refusal}");
    });
}

#[test]
fn a_standby_whose_disks_are_at_their_reserve_takes_what_can_free_them() {
    let reserve = scenario().settings.disk_reserve_bytes;
    stage(scenario(), async move |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (standby, application) = (&sites.clusters[1], sites.application(0));
        for node in standby.nodes() {
            node.drive.borrow().set_trouble(Some(DiskTrouble::Full(reserve / 10 * 9)));
        }
        sites.sleep(5 * SECOND).await;
        let clear = |key: &'static [u8]| {
            move |tx: Transaction| {
                tx.clear(key);
                tx.commit()
            }
        };
        let cleared = application.run(clear(b"key")).await.unwrap().unwrap();
        assert_eq!(application.replicated(cleared.version).await, Ok(true));
        set(&application, "key").await;
        let trouble = sites.admin(1).status().await.unwrap().progress.unwrap().trouble.unwrap();
        assert!(trouble.contains("short of disk"), "{trouble}");
        // Its distributor needs such commits to move shards to new nodes.
        let operator = sites.local(1, Trust::Operator).with_options(Options::system());
        operator.run(clear(b"\xff/own")).await.unwrap();
    });
}

#[test]
fn check_says_that_a_stalled_standby_has_yet_to_save_a_snapshot() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let standby = sites.local(1, Trust::Operator);
        sites.sleep(3 * SECOND).await;
        standby.create_snapshot("young", KeyRange::USER, 3600 * SECOND).await.unwrap();
        sites.sleep(SECOND / 2).await;
        sites.cut_power(0);
        sites.sleep(8 * SECOND).await;
        let faults = check(&standby, |_| {}).await.unwrap().unreadable_snapshots;
        assert!(
            !faults.is_empty() && faults.iter().all(|it| it.contains("yet to save")),
            "{faults:?}"
        );
    });
}
