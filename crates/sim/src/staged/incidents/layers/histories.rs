//! Syncs and queries through each way in which a store's history can change.

use std::rc::Rc;

use ledgerline_client::{
    Database, KeyRange, Options, RestoreNotice, Tenant, Transaction, admin::WriteOff,
};
use ledgerline_layers::{Error, tuple::Subspace};
use ledgerline_protocol::Trust;

use super::{
    super::{last_copies::with_owners_and_spares, standby::sites::Sites, write_offs::lose},
    SECOND, application,
    devices::{Device, PREFIX, notes},
    stage,
};
use crate::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    staged::foundings::{cluster_state, erase, force_recovery, on_seeds},
    untested::CarryOut,
};

async fn announce(operator: &Database, notice: RestoreNotice) {
    let write = async |tx: Transaction| {
        notice.write(&tx);
        Ok(())
    };
    operator.with_options(Options::system()).run(write).await.unwrap();
    RestoreNotice::wait_until_heard(operator).await.unwrap();
}

#[test]
fn a_failover_ends_just_the_cursors_that_it_drops() {
    stage(Scenario::calm(5), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let database = &sites.application(0);
        let kept = Device::after_saving(database, 1).await;
        sites.sleep(2 * SECOND).await;
        let links = sites.between(0, 1);
        cluster.network.cut(&links);
        let dropped = Device::after_saving(database, 2).await;
        sites.cut_power(0);
        let admin = sites.admin(1);
        sites.persist(async || admin.fail_over(true).await).await;
        cluster.network.heal(&links);
        dropped.assert_is_refused(database).await;
        assert_eq!(kept.sync(database).await.unwrap(), []);
    });
}

/// Puts every disk back to before a device's sync, and erases those of some machines.
async fn undo_a_sync(cluster: &Rc<Cluster>, erased: &[Rc<Machine>]) -> Device {
    let machines = cluster.machines();
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    let images = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
    machines.iter().for_each(|machine| cluster.restore_power(machine));
    let device = Device::after_saving(&application(cluster), 2).await;
    for (machine, image) in machines.iter().zip(&images) {
        cluster.cut_power(machine);
        machine.nodes[0].drive.borrow_mut().restore(image);
    }
    erased.iter().for_each(|machine| erase(machine));
    machines.iter().for_each(|machine| cluster.restore_power(machine));
    cluster.sleep(20 * SECOND).await;
    device
}

#[test]
fn a_forced_recovery_ends_just_the_cursors_that_it_drops() {
    on_seeds(1, Scenario::calm(5), async |cluster, story| {
        let kept = Device::after_saving(&application(cluster), 1).await;
        cluster.sleep(SECOND).await;
        // The first two have a store and a log between them.
        let (state, mut machines) = (cluster_state(&story.operator.database), cluster.machines());
        let logs = &state.generation.as_ref().unwrap().logs.teams[0];
        machines.sort_by_key(|it| state.founders.iter().all(|founder| founder.machine != it.name));
        machines[1..].sort_by_key(|it| logs.iter().all(|log| log.machine != it.name));
        let dropped = undo_a_sync(cluster, &machines[2..]).await;
        force_recovery(cluster).await;
        let database = &application(cluster);
        dropped.assert_is_refused(database).await;
        assert_eq!(kept.sync(database).await.unwrap(), []);
    });
}

// Known issue: cursor-survives-disk-rollback
#[test]
#[should_panic(expected = "an undone cursor has got")]
fn disks_that_are_all_put_back_end_the_cursors_that_they_undo() {
    on_seeds(1, Scenario::calm(3), async |cluster, _| {
        undo_a_sync(cluster, &[]).await.assert_is_refused(&application(cluster)).await;
    });
}

// Known issue: feed-bare-version-other-history
#[test]
#[should_panic(expected = "a feed goes on from an undone version")]
fn a_feed_refuses_a_bare_version_that_was_undone() {
    on_seeds(1, Scenario::calm(3), async |cluster, _| {
        let Device(undone) = undo_a_sync(cluster, &[]).await;
        let outcome = application(cluster).changes(KeyRange::USER, undone).next().await;
        assert!(outcome.is_err(), "a feed goes on from an undone version");
    });
}

#[test]
fn a_write_off_ends_the_cursors_of_its_keys() {
    with_owners_and_spares(async |cluster, story, owners, _| {
        let (database, file) = (&story.operator.database, cluster.file());
        let device = Device::after_saving(database, 1).await;
        lose(cluster, story, owners).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        plan.carry_out(database, &file).await.unwrap();
        cluster.sleep(SECOND).await;
        device.assert_is_refused(database).await;
        Device::after_saving(database, 2).await.sync(database).await.unwrap();
    });
}

#[test]
fn a_store_that_has_only_its_records_answers_no_query_and_no_sync() {
    stage(Scenario::calm(3), async |_, story| {
        let (database, space) = (&story.operator.database, Subspace::from_bytes(PREFIX));
        let notes = notes(database);
        notes.save(5, "milk").await;
        let tx = database.begin();
        tx.clear_range(space.pack(&2), space.range().1);
        tx.commit().await.unwrap();
        announce(database, RestoreNotice::abandoned(KeyRange::USER)).await;
        for _ in 0..2 {
            let tx = database.begin();
            let found = notes.1.entries::<String>(&tx, notes.1.index(0)).await;
            assert!(matches!(found, Err(Error::Refused(_))), "{found:?}");
            assert!(matches!(notes.1.changes(&tx, None, 9).await, Err(Error::Refused(_))));
            notes.save(1, "eggs").await;
        }
    });
}

#[test]
fn a_tenant_hears_of_a_restore_from_before_it_was_granted_the_keys() {
    stage(Scenario::calm(3), async |cluster, story| {
        let operator = &story.operator.database;
        let grant = async |prefix: &'static [u8]| {
            let tenant = Tenant { write: vec![prefix.into()], ..Tenant::default() };
            operator.set_tenant("own", &tenant).await.unwrap();
            cluster.sleep(2 * SECOND).await;
        };
        grant(PREFIX).await;
        let machine = cluster.network.add_machine_of("own", "no secret");
        let own = &cluster.connect(&cluster.director, machine, Trust::Client);
        let version = own.run(|tx| tx.read_version()).await.unwrap();
        let device = Device::after_saving(own, 1).await;

        grant(b"other/").await;
        announce(
            operator,
            RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::prefix(PREFIX)) },
        )
        .await;
        own.run(async |tx| tx.continuity(&KeyRange::prefix(b"other/"), version).await)
            .await
            .unwrap();
        grant(PREFIX).await;
        device.assert_is_refused(own).await;
    });
}

// Known issue: sync-cursor-misses-restore
#[test]
#[should_panic(expected = "the second page lacks a record")]
fn a_cursor_alone_notices_a_restore_between_two_pages() {
    stage(Scenario::calm(3), async |_, story| {
        let (database, range) = (&story.operator.database, KeyRange::prefix(PREFIX));
        let notes = notes(database);
        notes.save(1, "milk").await;
        notes.save(2, "eggs").await;
        let tx = database.begin();
        let (rows, version) =
            futures::try_join!(tx.get_range(range.clone()), tx.read_version()).unwrap();
        notes.save(1, "tea").await;
        let first = notes.1.changes(&database.begin(), None, 1).await.unwrap()[0].at;

        let tx = database.begin();
        tx.clear_range(&range.begin, &range.end);
        rows.rows.iter().for_each(|(key, value)| tx.set(key, value));
        tx.commit().await.unwrap();
        announce(database, RestoreNotice { version, ..RestoreNotice::abandoned(range) }).await;
        let second = notes.1.changes(&database.begin(), Some(first), 1).await;
        assert!(!second.is_ok_and(|page| page.is_empty()), "the second page lacks a record");
    });
}
