//! Syncs and queries through each way in which a store's history can change.

use std::rc::Rc;

use ledgerline_client::{
    Database, KeyRange, Options, RestoreNotice, Tenant, Transaction, Version, admin::WriteOff,
};
use ledgerline_layers::{
    Error,
    records::{Cursor, RecordStore},
    tuple::Subspace,
};
use ledgerline_protocol::Trust;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
    world::Link,
};
use ledgerline_stories::{
    SECOND, application,
    foundings::{cluster_state, erase, force_recovery, on_seeds},
    owners::{lose, with_owners_and_spares},
    sites::Sites,
    stage,
    tenants::{connect, set_tenant, writer_of},
};

use super::{
    cases::Text,
    devices::{Device, PREFIX, notes},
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

/// Puts every disk back to before a device's sync `above` some version, and erases those of some machines.
async fn undo_a_sync(cluster: &Rc<Cluster>, erased: &[Rc<Machine>], above: Version) -> Device {
    let machines = cluster.machines();
    machines.iter().for_each(|machine| cluster.cut_power(machine));
    let images = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
    machines.iter().for_each(|machine| cluster.restore_power(machine));
    if above > Version(0) {
        let operator =
            cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Operator);
        operator.with_options(Options::system()).advance_version_past(above).await.unwrap();
    }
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

/// Returns a device whose sync the forced recovery keeps, and one whose sync it drops.
async fn force_between_syncs(cluster: &Rc<Cluster>, story: &Story, above: Version) -> [Device; 2] {
    let kept = Device::after_saving(&application(cluster), 1).await;
    cluster.sleep(SECOND).await;
    // The first two have a store and a log between them.
    let (state, mut machines) = (cluster_state(&story.operator.database), cluster.machines());
    let logs = &state.generation.as_ref().unwrap().logs.teams[0];
    machines.sort_by_key(|it| state.founders.iter().all(|founder| founder.machine != it.name));
    machines[1..].sort_by_key(|it| logs.iter().all(|log| log.machine != it.name));
    let dropped = undo_a_sync(cluster, &machines[2..], above).await;
    force_recovery(cluster).await;
    [kept, dropped]
}

// Known issue: history-goes-back. No disk that is left has a trace of the leap.
#[test]
#[should_panic(expected = "the versions have gone back")]
fn a_forced_recovery_passes_a_dropped_history_that_had_leapt() {
    on_seeds(1, Scenario::calm(5), async |cluster, story| {
        let [_, Device(dropped)] = force_between_syncs(cluster, story, Version(1 << 55)).await;
        let Device(new) = Device::after_saving(&application(cluster), 3).await;
        assert!(new > dropped, "the versions have gone back");
    });
}

#[test]
fn a_forced_recovery_ends_just_the_cursors_that_it_drops() {
    on_seeds(1, Scenario::calm(5), async |cluster, story| {
        let [kept, dropped] = force_between_syncs(cluster, story, Version(0)).await;
        let database = &application(cluster);
        dropped.assert_is_refused(database).await;
        assert_eq!(kept.sync(database).await.unwrap(), []);
    });
}

#[test]
fn the_other_site_refuses_a_cursor_that_a_forced_recovery_has_dropped() {
    on_seeds(1, Scenario::calm(5), async |cluster, story| {
        let [kept, dropped] = force_between_syncs(cluster, story, Version(0)).await;
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let admin = sites.admin(1);
        sites.persist(async || admin.switch_over().await).await;
        let database = &sites.application(1);
        dropped.assert_is_refused(database).await;
        assert_eq!(kept.sync(database).await.unwrap(), []);
    });
}

#[test]
fn a_tenants_undone_cursor_is_refused_long_after_the_logs_are_trimmed() {
    on_seeds(1, Scenario::calm(3), async |cluster, story| {
        let tenant = Tenant { write: vec![PREFIX.into()], ..Tenant::default() };
        story.operator.database.set_tenant("own", &tenant).await.unwrap();
        let kept = Device::after_saving(&application(cluster), 1).await;
        let undone = undo_a_sync(cluster, &[], Version(0)).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(90 * SECOND).await;
        let machine = cluster.network.add_machine_of("own", "no secret");
        let own = &cluster.connect(&cluster.director, machine, Trust::Client);
        undone.assert_is_refused(own).await;
        assert_eq!(kept.sync(own).await.unwrap(), []);
        assert_eq!(cluster_state(own).retired, []);
    });
}

#[test]
fn disks_that_are_all_put_back_end_the_cursors_that_they_undo() {
    on_seeds(1, Scenario::calm(3), async |cluster, _| {
        undo_a_sync(cluster, &[], Version(0)).await.assert_is_refused(&application(cluster)).await;
    });
}

#[test]
fn a_feed_refuses_a_bare_version_that_was_undone() {
    on_seeds(1, Scenario::calm(3), async |cluster, _| {
        let Device(undone) = undo_a_sync(cluster, &[], Version(0)).await;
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

/// A save writes only the entries that its record did not list, so it does not bring back lost ones.
#[test]
fn saving_records_anew_does_not_make_a_half_written_store_pass() {
    stage(Scenario::calm(3), async |_, story| {
        let (database, space) = (&story.operator.database, Subspace::from_bytes(PREFIX));
        let notes = notes(database);
        notes.save_many(0..500, "milk").await;
        let tx = database.begin();
        tx.clear_range(space.pack(&2), space.range().1);
        tx.commit().await.unwrap();
        announce(database, RestoreNotice::abandoned(KeyRange::USER)).await;
        let query = async |tx| notes.1.entries::<String>(&tx, notes.1.index_equal(0, "milk")).await;
        for saved in [[0..400, 499..500], [400..450, 450..499]] {
            for ids in saved {
                notes.save_many(ids, "milk").await;
            }
            let found = query(database.begin()).await;
            assert!(matches!(found, Err(Error::Refused(_))), "{found:?}");
        }

        let tx = database.begin();
        tx.clear_range(space.range().0, space.range().1);
        tx.commit().await.unwrap();
        notes.save_many(0..500, "milk").await;
        let tx = database.begin();
        notes.1.delete(&tx, 7).await.unwrap();
        assert_eq!(query(tx).await.unwrap().len(), 499, "a new store in an abandoned range");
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

#[test]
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

        let mut cursor = None;
        for ids in [&[1][..], &[2], &[]] {
            let page = notes.1.changes(&database.begin(), cursor, 1).await.unwrap();
            assert_eq!(Vec::from_iter(page.iter().map(|it| it.at.id)), ids, "a sync afresh");
            cursor = page.last().map(|change| change.at).or(cursor);
        }
        let again = RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::USER) };
        announce(database, again).await;
        let outcome = notes.1.changes(&database.begin(), cursor, 1).await;
        assert!(matches!(outcome, Err(Error::SyncAfresh)), "after a second restore: {outcome:?}");
    });
}

#[test]
fn an_edit_of_a_cursors_own_record_ends_it_only_if_it_is_from_before_the_restore() {
    stage(Scenario::calm(3), async |_, story| {
        let database = &story.operator.database;
        let notes = notes(database);
        for id in 1..=3 {
            notes.save(id, "milk").await;
        }
        let sync = async |cursor| notes.1.changes(&database.begin(), cursor, 9).await;
        let mut syncs = Vec::new();
        for _ in 0..2 {
            syncs.push(sync(None).await.unwrap());
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            announce(
                database,
                RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::USER) },
            )
            .await;
        }
        let fresh = sync(None).await.unwrap();
        assert!(fresh.is_sorted_by(|a, b| a.at < b.at));
        notes.save(2, "tea").await;
        let rest = sync(Some(fresh[1].at)).await.expect("a good cursor is refused");
        assert!(Vec::from_iter(rest.iter().map(|it| it.at.id)).ends_with(&[3, 2]), "{rest:?}");
        for earlier in syncs {
            assert!(matches!(sync(Some(earlier[1].at)).await, Err(Error::SyncAfresh)));
        }
    });
}

#[test]
fn a_tenants_cursor_ends_with_an_enclosing_store_that_it_may_not_read() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let own = &connect(cluster, "own");
        let device = Device::after_saving(own, 1).await;
        let outer = RecordStore::<Text>::new(Subspace::from_bytes(&b"no"[..]));
        let destroy = story.operator.database.run(async |tx| {
            outer.destroy(&tx);
            Ok(())
        });
        destroy.await.unwrap();
        assert_eq!(notes(own).1.changes(&own.begin(), None, 9).await.unwrap(), []);
        device.assert_is_refused(own).await;

        let fresh = Device::after_saving(own, 1).await;
        device.assert_is_refused(own).await;
        let tx = story.operator.database.begin();
        tx.read_version().await.unwrap();
        let overtaken = Device(own.run(|tx| tx.read_version()).await.unwrap());
        outer.destroy(&tx);
        notes(own).1.save(&tx, 1, &Text("tea".into())).await.unwrap();
        tx.commit().await.unwrap();
        fresh.assert_is_refused(own).await;
        overtaken.assert_is_refused(own).await;
        let last = Device(own.run(|tx| tx.read_version()).await.unwrap());
        notes(own).save(1, "eggs").await;
        assert_eq!(last.sync(own).await.unwrap().len(), 1);
    });
}

#[test]
fn a_tenants_cursor_outlives_the_edit_of_all_records_behind_it() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let own = &connect(cluster, "own");
        let notes = notes(own);
        save_as_earlier_release(own, "milk").await;
        for text in ["eggs", "tea"] {
            let tx = own.begin();
            let cursor = notes.1.changes(&tx, None, 9).await.unwrap()[0].at;
            let device = Device(tx.read_version().await.unwrap());
            notes.save(1, text).await;
            assert_eq!(notes.1.changes(&own.begin(), Some(cursor), 9).await.unwrap().len(), 1);
            assert_eq!(device.sync(own).await.unwrap().len(), 1);
        }
    });
}

/// Saves record 1 as the layers of protocol 11 do, which write no row "since".
async fn save_as_earlier_release(database: &Database, text: &str) {
    notes(database).save(1, text).await;
    let (tx, space) = (database.begin(), Subspace::from_bytes(PREFIX));
    let mut first = Vec::from(tx.get(space.pack(&(1, 1, 0))).await.unwrap().unwrap());
    // This bit says that the row is there.
    first[25] &= 0x7f;
    tx.set(space.pack(&(1, 1, 0)), first);
    tx.clear(space.pack(&(4, "since")));
    tx.commit().await.unwrap();
}

#[test]
fn a_tenants_cursor_outlives_the_edits_of_a_release_that_kept_the_row_since_elsewhere() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let own = &connect(cluster, "own");
        let device = Device::after_saving(own, 1).await;
        save_as_earlier_release(own, "eggs").await;
        let tx = own.begin();
        tx.set(Subspace::from_bytes(PREFIX).pack(&(4, 4, "since")), device.0.0.to_le_bytes());
        tx.commit().await.unwrap();
        assert_eq!(device.sync(own).await.unwrap().len(), 1);
        notes(own).save(1, "tea").await;
        assert_eq!(device.sync(own).await.unwrap().len(), 1);
    });
}

#[test]
fn a_tenants_cursor_in_an_imported_store_outlives_an_edit_but_no_destruction() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let (operator, own) = (&story.operator.database, &connect(cluster, "own"));
        let notes = notes(own);
        save_as_earlier_release(own, "milk").await;
        let version = own.run(|tx| tx.read_version()).await.unwrap();
        let import = RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::USER) };
        announce(operator, import).await;
        let sync = async |cursor| notes.1.changes(&own.begin(), cursor, 9).await;
        let cursor = Some(sync(None).await.unwrap()[0].at);
        notes.save(1, "eggs").await;
        assert_eq!(sync(cursor).await.expect("a good cursor is refused").len(), 1);

        let tx = operator.begin();
        RecordStore::<Text>::new(Subspace::from_bytes(&b"no"[..])).destroy(&tx);
        tx.commit().await.unwrap();
        notes.save(1, "tea").await;
        assert!(matches!(sync(cursor).await, Err(Error::SyncAfresh)));
    });
}

/// Known issue: tenants-needless-sync-afresh.
#[test]
#[should_panic(expected = "a tenant's good cursors are refused: [true, true]")]
fn a_tenants_cursor_goes_on_in_an_empty_store_and_in_one_of_an_earlier_release() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let own = &connect(cluster, "own");
        let empty = Device(own.run(|tx| tx.read_version()).await.unwrap()).sync(own).await;
        save_as_earlier_release(own, "milk").await;
        let cursor = notes(own).1.changes(&own.begin(), None, 9).await.unwrap()[0].at;
        save_as_earlier_release(own, "eggs").await;
        let edited = notes(own).1.changes(&own.begin(), Some(cursor), 9).await;
        let refused = [empty, edited].map(|it| matches!(it, Err(Error::SyncAfresh)));
        assert!(refused == [false; 2], "a tenant's good cursors are refused: {refused:?}");
    });
}

#[test]
fn a_tenant_syncs_at_its_own_snapshot_once_that_has_left_the_window() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("notes/")).await;
        let own = &connect(cluster, "own");
        let Device(version) = Device::after_saving(own, 1).await;
        notes(own).save(1, "eggs").await;
        cluster.sleep(SECOND).await;
        let snapshot = own.take_snapshot(KeyRange::prefix(PREFIX)).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let since = (Cursor::through(version), version);
        assert_eq!(notes(own).1.changes_since(&snapshot.begin(), since, 9).await.unwrap().len(), 1);
    });
}

#[test]
fn a_sync_at_a_snapshot_notices_the_destruction_of_a_store_around_its_prefix() {
    stage(Scenario::calm(3), async |cluster, story| {
        let database = &story.operator.database;
        let Device(version) = Device::after_saving(database, 1).await;
        let tx = database.begin();
        RecordStore::<Text>::new(Subspace::from_bytes(&b"no"[..])).destroy(&tx);
        tx.commit().await.unwrap();
        let snapshot = database.take_snapshot(KeyRange::prefix(PREFIX)).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let since = (Cursor::through(version), version);
        let outcome = notes(database).1.changes_since(&snapshot.begin(), since, 9).await;
        assert!(matches!(outcome, Err(Error::SyncAfresh)), "{outcome:?}");
    });
}

/// Known issue: restore-refuses-earlier-cursors.
#[test]
#[should_panic(expected = "a cursor from before the restored moment is refused")]
fn a_cursor_goes_on_after_a_restore_that_has_undone_nothing_that_it_has_seen() {
    stage(Scenario::calm(3), async |_, story| {
        let (database, notes) = (&story.operator.database, notes(&story.operator.database));
        let Device(version) = Device::after_saving(database, 1).await;
        let cursor = notes.1.changes(&database.begin(), None, 9).await.unwrap()[0].at;
        let notice = RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::USER) };
        announce(database, RestoreNotice { is_foreign: false, ..notice }).await;
        let outcome = notes.1.changes(&database.begin(), Some(cursor), 9).await;
        assert!(outcome.is_ok(), "a cursor from before the restored moment is refused");
    });
}

#[test]
fn the_restore_of_a_nested_store_ends_no_cursor_of_the_one_around_it() {
    stage(Scenario::calm(3), async |_, story| {
        let database = &story.operator.database;
        let Device(version) = Device::after_saving(database, 1).await;
        let device = Device::after_saving(database, 2).await;
        let nested = KeyRange::prefix(&[PREFIX, b"work/"].concat());
        announce(database, RestoreNotice { version, ..RestoreNotice::abandoned(nested) }).await;
        assert_eq!(device.sync(database).await.unwrap(), []);
    });
}

#[test]
fn a_recount_is_refused_after_a_restore_that_has_kept_its_mark() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (database, machine) = (&story.operator.database, cluster.network.add_machine());
        let counter = &cluster.connect(&cluster.director, machine, Trust::Client);
        notes(database).save_many(0..3000, "milk").await;
        let restore = async {
            let mark = Subspace::from_bytes(PREFIX).pack(&5);
            while database.run(|tx| tx.get(&mark)).await.unwrap().is_none() {}
            let machines = cluster.machines();
            let links =
                machines.iter().flat_map(|it| Link { from: machine, to: it.id }.both_ways());
            let links = Vec::from_iter(links);
            cluster.network.cut(&links);
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            let notice = RestoreNotice { version, ..RestoreNotice::abandoned(KeyRange::USER) };
            announce(database, notice).await;
            cluster.network.heal(&links);
        };
        let (outcome, ()) = futures::future::join(notes(counter).1.recount(counter), restore).await;
        assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
    });
}
