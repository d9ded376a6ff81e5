//! Snapshots, through what random storms reach too seldom or cannot demand that they survive.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use ledgerline_client::{
    Database, Error, Result, Snapshot, Transaction, admin::Refounding, check::check,
};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    KeyRange, Trust,
    limits::COPIES,
    messages::{
        control::Configure,
        snapshots::{LocateSnapshot, ReadSnapshot},
        storage::Scan,
    },
    snapshots::{SNAPSHOTS_MAX, UNNAMED_MAX},
};

use ledgerline_sim::{
    audit,
    cluster::Cluster,
    model::Row,
    operator::Operator,
    probes,
    scenario::Scenario,
    untested::CarryOut,
    world::{DiskTrouble, Scheduling},
};
use ledgerline_stories::{
    SECOND, application,
    foundings::{erase, force_recovery, on_seeds},
    inspect::status,
    stage,
};

const KEYS: KeyRange = KeyRange::of_static(b"k", b"l");
const HOUR: Duration = Duration::from_hours(1);

fn scenario(machines: usize) -> Scenario {
    let mut scenario = Scenario::calm(machines);
    (scenario.settings.window_versions, scenario.settings.shard_bytes_max) = (1_000_000, 16 << 10);
    scenario.hardware.has_native_twins = true;
    scenario
}

async fn write(database: &Database, change: impl Fn(&Transaction)) {
    let body = async |tx| {
        change(&tx);
        Ok(())
    };
    database.run(body).await.unwrap();
}

async fn rewrite_all(database: &Database) {
    let value = database.runtime().random().to_le_bytes().repeat(40);
    write(database, |tx| (0..200).for_each(|row| tx.set(format!("k{row:03}"), &value))).await;
}

/// A snapshot and its rows, which all differ from those just before it and after it.
async fn take(database: &Database, name: &str) -> (Snapshot, Vec<Row>) {
    rewrite_all(database).await;
    let rows = audit::read_all(database, KEYS).await.unwrap();
    let snapshot = database.create_snapshot(name, KeyRange::ALL, HOUR).await.unwrap();
    rewrite_all(database).await;
    (snapshot, rows)
}

async fn read(tx: Transaction) -> Result<Vec<Row>> {
    Ok(tx.get_range(KEYS).await?.rows)
}

fn at_version_of(snapshot: &Snapshot, database: &Database) -> Transaction {
    let tx = database.begin();
    tx.set_read_version(snapshot.version());
    tx
}

/// Reads all that each node has saved.
async fn assert_three_copies(cluster: &Cluster, snapshot: &Snapshot, rows: &[Row]) {
    let (database, id, mut copies) =
        (application(cluster), snapshot.record().id, BTreeMap::<_, usize>::new());
    for node in cluster.nodes() {
        let ranges = database.rpc().call(&node.address, &LocateSnapshot(id)).await.unwrap();
        for range in ranges.iter().filter_map(|range| range.intersection(&KEYS)) {
            let (version, rows_max, bytes_max) = (id.version, u32::MAX, u32::MAX);
            let scan = Scan {
                version,
                range,
                reverse: false,
                rows_max,
                bytes_max,
                is_bulk: true,
                prefetch: None,
            };
            let found =
                database.rpc().call(&node.address, &ReadSnapshot { nonce: id.nonce, scan }).await;
            found
                .unwrap()
                .unwrap()
                .rows
                .into_iter()
                .for_each(|row| *copies.entry(row).or_default() += 1);
        }
    }
    assert!(copies.keys().eq(rows), "a node has other rows than those of the snapshot");
    assert!(copies.values().all(|count| *count >= COPIES), "some row has too few copies");
}

fn copies_on_disk(cluster: &Cluster) -> usize {
    cluster.nodes().iter().map(|node| node.drive.borrow().saved_snapshots().len()).sum()
}

#[track_caller]
fn assert_fails<T>(outcome: Result<T>, words: &str) {
    let error = outcome.err();
    assert!(matches!(&error, Some(Error::Snapshot(why)) if why.contains(words)), "{error:?}");
}

fn cut_all_power(cluster: &Rc<Cluster>) {
    cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
}

#[test]
fn a_snapshot_is_readable_at_once_and_outlasts_its_rows_and_two_machines() {
    stage(scenario(6), async |cluster, story| {
        let (database, began) = (&story.operator.database, cluster.timeline().now());
        let (snapshot, rows) = take(database, "a").await;
        assert_eq!(read(snapshot.begin()).await.unwrap(), rows);
        assert!(cluster.timeline().now() - began < SECOND / 4, "the read waited for the disk");
        write(database, |tx| tx.clear_range("", b"\xff")).await;
        cluster.sleep(3 * SECOND).await;
        assert_three_copies(cluster, &snapshot, &rows).await;
        let mut keepers = cluster.machines();
        keepers.retain(|it| !it.nodes[0].drive.borrow().saved_snapshots().is_empty());
        keepers[..2].iter().for_each(|machine| cluster.destroy(machine));
        let newcomer = application(cluster);
        for tx in [
            snapshot.begin(),
            newcomer.snapshot("a").await.unwrap().begin(),
            at_version_of(&snapshot, &newcomer),
        ] {
            assert_eq!(read(tx.clone()).await.unwrap(), rows);
            tx.set("k", "");
            assert_eq!(tx.commit().await, Err(Error::ReadOnly));
        }
    });
}

#[test]
fn a_power_cut_before_a_snapshot_is_saved_costs_no_copy() {
    stage(scenario(5), async |cluster, story| {
        let (snapshot, rows) = take(&story.operator.database, "a").await;
        cut_all_power(cluster);
        while probes::count("storage: began to save a snapshot") == 0 {
            cluster.sleep(Duration::from_micros(20)).await;
        }
        cut_all_power(cluster);
        story.heal().await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert_three_copies(cluster, &snapshot, &rows).await;
    });
}

#[test]
fn an_owner_that_lags_saves_its_shards_before_it_lets_them_go_and_is_then_not_safe_to_remove() {
    stage(scenario(6), async |cluster, story| {
        let database = &story.operator.database;
        rewrite_all(database).await;
        cluster.sleep(5 * SECOND).await;
        story.heal().await.unwrap();
        let owner = &database.run(|tx| tx.locations(KEYS)).await.unwrap()[0].addresses[0];
        let machine = cluster.machine_at(owner).unwrap();
        machine.nodes[0].handle().unwrap().hold_storage_back(8 * SECOND);
        let (snapshot, rows) = take(database, "a").await;
        assert!(story.operator.configure(Configure::Exclude(vec![machine.name.clone()])).await);
        cluster.sleep(42 * SECOND).await;
        assert_three_copies(cluster, &snapshot, &rows).await;
        assert!(probes::count("storage: gave up its last shard") > 0);
        assert!(status(story).await.safe_to_remove.is_empty());
        snapshot.delete().await.unwrap();
        cluster.sleep(3 * SECOND).await;
        assert_eq!(status(story).await.safe_to_remove.len(), 1);
    });
}

#[test]
fn a_different_bad_block_in_each_copy_loses_no_row_and_a_row_that_is_lost_is_an_error() {
    on_seeds(1, scenario(3), async |cluster, story| {
        let (snapshot, rows) = take(&story.operator.database, "a").await;
        cluster.sleep(3 * SECOND).await;
        let copies = Vec::from_iter(
            cluster.nodes().iter().flat_map(|it| it.drive.borrow().saved_snapshots()),
        );
        let bad_block = |row: usize| {
            Fault::CorruptRange(format!("k{row:03}").into()..format!("k{row:03}0").into())
        };
        copies.iter().zip([10, 12, 14]).for_each(|(copy, row)| copy.inject(bad_block(row)));
        assert_eq!(read(snapshot.begin()).await.unwrap(), rows);
        copies.iter().for_each(|copy| copy.inject(bad_block(100)));
        assert_fails(read(snapshot.begin()).await, "no running node can read");
    });
}

#[test]
fn a_snapshot_whose_store_is_quarantined_while_it_is_saved_is_erased_at_its_end() {
    stage(scenario(3), async |cluster, story| {
        let (database, node) = (&story.operator.database, &cluster.nodes()[0]);
        // A founder would start its next store at the first batch, and come to the snapshot again.
        cluster.take_down(node);
        erase(&cluster.machines()[0]);
        cluster.bring_up(node);
        story.heal().await.unwrap();
        cluster.sleep(5 * SECOND).await;
        let (snapshot, _) = take(database, "a").await;
        node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 50)));
        while probes::count("storage: began to save a snapshot") < 3 {
            cluster.sleep(Duration::from_micros(20)).await;
        }
        node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND)));
        while copies_on_disk(cluster) < 3 {
            cluster.sleep(Duration::from_micros(20)).await;
        }
        // The files are there, and the disk has yet to say so.
        node.drive.borrow().set_trouble(None);
        node.drive.borrow().corrupt_engine(Fault::CorruptRange("k".into().."l".into()));
        _ = check(database, |_| {}).await;
        snapshot.delete().await.unwrap();
        story.heal().await.unwrap();
        cluster.sleep(10 * SECOND).await;
        assert_eq!(probes::count("storage: began to save a snapshot"), 3);
        assert_eq!(copies_on_disk(cluster), 0);
    });
}

#[test]
fn a_snapshot_that_is_saved_again_while_it_is_erased_is_erased_again() {
    stage(scenario(3), async |cluster, story| {
        let (database, node) = (&story.operator.database, &cluster.nodes()[0]);
        let (snapshot, _) = take(database, "a").await;
        cluster.sleep(2 * SECOND).await;
        assert_eq!(copies_on_disk(cluster), 3);
        snapshot.delete().await.unwrap();
        node.drive.borrow().set_trouble(Some(DiskTrouble::Slow(SECOND / 2)));
        while copies_on_disk(cluster) > 0 {
            cluster.sleep(SECOND / 1000).await;
        }
        // The files are gone, and the disk has yet to say so. The next store replays the logs.
        node.drive.borrow().set_trouble(None);
        node.drive.borrow().corrupt_engine(Fault::CorruptRange("k".into().."l".into()));
        _ = check(database, |_| {}).await;
        story.heal().await.unwrap();
        cluster.sleep(15 * SECOND).await;
        assert!(probes::count("storage: began to save a snapshot") > 3);
        assert_eq!(copies_on_disk(cluster), 0);
    });
}

/// Gives one copy of a new snapshot a bad block.
async fn take_and_damage(cluster: &Cluster, database: &Database) -> Snapshot {
    let (snapshot, _) = take(database, "a").await;
    cluster.sleep(5 * SECOND).await;
    assert!(check(database, |_| {}).await.unwrap().is_clean());
    let copy = cluster.nodes()[0].drive.borrow().saved_snapshots().remove(0);
    copy.inject(Fault::CorruptRange("k100".into().."k101".into()));
    snapshot
}

#[test]
fn check_finds_a_bad_block_in_a_snapshot() {
    stage(scenario(3), async |cluster, story| {
        take_and_damage(cluster, &story.operator.database).await;
        let findings = check(&story.operator.database, |_| {}).await.unwrap();
        assert!(!findings.is_clean(), "it passed a damaged snapshot");
    });
}

#[test]
fn check_fails_a_snapshot_that_no_node_has() {
    on_seeds(1, scenario(3), async |cluster, story| {
        let database = &story.operator.database;
        take(database, "a").await;
        cluster.sleep(15 * SECOND).await;
        // Until the logs' first batches are gone, a founder saves the snapshot again.
        for node in cluster.nodes().iter().cycle().take_while(|_| copies_on_disk(cluster) > 0) {
            cluster.take_down(node);
            node.drive.borrow_mut().replace_stores(&Default::default());
            cluster.bring_up(node);
            cluster.sleep(10 * SECOND).await;
            story.heal().await.unwrap();
        }
        assert_eq!(database.snapshots().await.unwrap().len(), 1);
        assert!(!check(database, |_| {}).await.unwrap().is_clean(), "it passed a lost snapshot");
    });
}

#[test]
fn check_finds_that_an_open_snapshot_would_not_open_again() {
    stage(scenario(3), async |cluster, story| {
        let database = &story.operator.database;
        take(database, "a").await;
        cluster.sleep(5 * SECOND).await;
        assert!(check(database, |_| {}).await.unwrap().is_clean());
        cluster.nodes()[0].drive.borrow().saved_snapshots()[0].inject(Fault::CorruptMetadata);
        assert!(!check(database, |_| {}).await.unwrap().is_clean(), "it passed a damaged snapshot");
    });
}

#[test]
fn a_damaged_copy_of_a_snapshot_that_nobody_reads_stops_counting() {
    on_seeds(1, scenario(3), async |cluster, story| {
        let snapshot = take_and_damage(cluster, &story.operator.database).await;
        cluster.sleep(90 * SECOND).await;
        assert_eq!(status(story).await.short_snapshots, [(snapshot.record().id, 2)]);
    });
}

/// Known issue: snapshot-copies-not-repaired.
#[test]
#[should_panic(expected = "the copy is still damaged")]
fn a_damaged_copy_of_a_snapshot_is_made_up() {
    on_seeds(1, scenario(3), async |cluster, story| {
        take_and_damage(cluster, &story.operator.database).await;
        cluster.sleep(120 * SECOND).await;
        let findings = check(&story.operator.database, |_| {}).await.unwrap();
        assert!(findings.unreadable_snapshots.is_empty(), "the copy is still damaged");
    });
}

#[test]
fn a_node_that_is_short_of_disk_gives_up_the_oldest_snapshot() {
    stage(scenario(3), async |cluster, story| {
        let (database, node) = (&story.operator.database, &cluster.nodes()[0]);
        let ((old, _), (new, rows)) = (take(database, "old").await, take(database, "new").await);
        cluster.sleep(3 * SECOND).await;
        let free_bytes = 8 * cluster.scenario.settings.disk_reserve_bytes;
        node.drive.borrow().set_trouble(Some(DiskTrouble::Full(free_bytes)));
        while node.drive.borrow().saved_snapshots().len() == 2 {
            rewrite_all(database).await;
            cluster.sleep(SECOND / 10).await;
        }
        node.drive.borrow().set_trouble(None);
        cluster.sleep(3 * SECOND).await;
        assert_eq!((copies_on_disk(cluster), read(new.begin()).await.unwrap()), (3, rows));
        assert_fails(read(old.begin()).await, &format!("{} was short of disk", node.address));
        assert!(status(story).await.distribution.unwrap().snapshots[0].snapshot.ended.is_some());
    });
}

#[test]
fn a_snapshot_ends_with_its_time_or_its_reader_and_readers_are_told() {
    on_seeds(1, scenario(3), async |cluster, story| {
        let (database, reader) = (&story.operator.database, application(cluster));
        let (deleted, _) = take(database, "deleted").await;
        let brief = database.create_snapshot("brief", KEYS, 20 * SECOND).await.unwrap();
        let doomed = cluster.executor.start_process("doomed", Scheduling::PERFECT);
        let client = cluster.connect(&doomed, cluster.network.add_machine(), Trust::Client);
        let (orphan, held) =
            (client.take_snapshot(KEYS).await.unwrap(), reader.take_snapshot(KEYS).await.unwrap());
        cluster.executor.kill(&doomed);
        deleted.clone().delete().await.unwrap();
        take(database, "deleted").await.0.delete().await.unwrap();
        database.advance_version_past(brief.version().plus(1 << 40)).await.unwrap();
        cluster.sleep(3 * SECOND).await;
        let rows = read(brief.begin()).await.expect("a leap of versions is no time");
        cluster.sleep(70 * SECOND).await;
        for (snapshot, why) in
            [(deleted, "was deleted"), (brief, "has expired"), (orphan, "has expired")]
        {
            assert_fails(read(at_version_of(&snapshot, &reader)).await, why);
        }
        let tx = held.begin();
        drop(held);
        tx.reset();
        cluster.sleep(3 * SECOND).await;
        assert_eq!(read(tx).await.unwrap(), rows);
        cluster.sleep(3 * SECOND).await;
        assert_eq!(copies_on_disk(cluster), 0);
    });
}

#[test]
fn a_snapshot_beyond_the_limits_is_refused() {
    stage(scenario(3), async |cluster, story| {
        let (database, client) = (&story.operator.database, application(cluster));
        let first = database.create_snapshot("first", KEYS, HOUR).await.unwrap();
        assert_fails(first.begin().get("j").await, "has only the keys");
        assert_fails(first.begin().get_range("k".."m").await, "has only the keys");
        assert_fails(database.create_snapshot("first", KEYS, HOUR).await, "exists already");
        assert_fails(database.create_snapshot("a b", KEYS, HOUR).await, "letters");
        assert_fails(database.create_snapshot("b", KEYS, Duration::ZERO).await, "some time");
        assert_fails(database.take_snapshot(KeyRange::new("b", "a")).await, "some keys");
        assert_fails(client.create_snapshot("b", KEYS, HOUR).await, "operator's certificate");
        assert_fails(client.delete_snapshot(first.record().id).await, "operator's certificate");
        assert_fails(client.snapshot("b").await, "there is no snapshot `b`");
        let unnamed =
            futures::future::join_all((0..SNAPSHOTS_MAX).map(|_| client.take_snapshot(KEYS))).await;
        assert_eq!(unnamed.iter().flatten().count(), UNNAMED_MAX);
        database.create_snapshot("last", KEYS, Duration::MAX).await.unwrap();
        assert_fails(database.create_snapshot("more", KEYS, HOUR).await, "the limit");
    });
}

#[test]
fn a_snapshot_is_found_after_all_addresses_have_changed() {
    stage(scenario(5), async |cluster, story| {
        let (_, rows) = take(&story.operator.database, "a").await;
        cluster.sleep(3 * SECOND).await;
        let moved = cluster.start_copies();
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(3 * SECOND).await;
        let (operator, file) = (Operator::new(&moved), moved.file());
        let plan = Refounding::readdress(operator.database.rpc(), &file, &[]).await.unwrap();
        plan.carry_out(operator.database.rpc(), &file).await.unwrap();
        let snapshot = application(&moved).snapshot("a").await.unwrap();
        assert_eq!(read(snapshot.begin()).await.unwrap(), rows);
    });
}

#[test]
fn a_forced_recovery_keeps_the_snapshots_of_the_history_that_it_keeps() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.window_versions = 1_000_000;
    on_seeds(1, scenario, async |cluster, story| {
        let ((_, rows), mut machines) =
            (take(&story.operator.database, "a").await, cluster.machines());
        cluster.sleep(5 * SECOND).await;
        machines.sort_by_key(|it| it.nodes[0].drive.borrow().saved_snapshots().is_empty());
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        machines[2..].iter().for_each(|machine| erase(machine));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(10 * SECOND).await;
        force_recovery(cluster).await;
        cluster.sleep(10 * SECOND).await;
        let snapshot = application(cluster).snapshot("a").await.unwrap();
        assert_eq!(read(snapshot.begin()).await.unwrap(), rows);
    });
}

#[test]
fn snapshots_among_chunked_additions_moves_and_restarts_have_the_commits_up_to_their_versions() {
    let mut scenario = scenario(6);
    (scenario.settings.batch_bytes, scenario.settings.chunked_bytes_min) = (2 << 10, 2 << 10);
    on_seeds(2, scenario, async |cluster, story| {
        let (database, rng, writer) =
            (&story.operator.database, cluster.rng.fork(), application(cluster));
        let keys = || (0..200).map(|row| format!("k{row:03}"));
        let add = async {
            for _ in 0..150 {
                write(&writer, |tx| {
                    keys().for_each(|key| tx.add(key, 1));
                    tx.set_versionstamped_key([&b"v"[..], &[0; 10], &[1, 0, 0, 0]].concat(), "");
                })
                .await;
                cluster.sleep(rng.millis(5.0, 100.0)).await;
            }
        };
        let disturb = async {
            let owner = &database.run(|tx| tx.locations(KEYS)).await.unwrap()[0].addresses[0];
            let leaver = cluster.machine_at(owner).unwrap().name.clone();
            assert!(story.operator.configure(Configure::Exclude(vec![leaver])).await);
            for _ in 0..4 {
                cluster.sleep(rng.millis(500.0, 2000.0)).await;
                let machine = rng.pick(&cluster.machines());
                cluster.cut_power(&machine);
                cluster.restore_power(&machine);
            }
        };
        let mut snapshots = Vec::new();
        let take_all = async {
            for _ in 0..UNNAMED_MAX {
                cluster.sleep(rng.millis(300.0, 2000.0) * rng.pick(&[0, 1, 1])).await;
                snapshots.push(database.take_snapshot(KEYS).await.unwrap());
            }
        };
        write(database, |tx| keys().for_each(|key| tx.add(key, 0))).await;
        futures::join!(add, disturb, take_all);
        cluster.sleep(5 * SECOND).await;
        let stamps = audit::read_all(database, KeyRange::prefix(b"v")).await.unwrap();
        for snapshot in snapshots {
            let version = snapshot.version().0.to_be_bytes();
            let count = stamps.iter().filter(|(key, _)| key[1..9] <= version[..]).count() as u64;
            let row = |key: String| (key.into(), count.to_le_bytes().to_vec().into());
            assert_three_copies(cluster, &snapshot, &Vec::from_iter(keys().map(row))).await;
        }
    });
}
