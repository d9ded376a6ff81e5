//! `NativeEngine` where it is short of disk or memory, is damaged, or meets the other engine.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod volume;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_engine::{
    Custody, Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, Place, Result,
    RocksEngine, SimpleBatch,
};
use parking_lot::RwLock;
use peak_alloc::PeakAlloc;
use volume::Volume;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;
/// A test that measures the heap runs alone.
static TURN: RwLock<()> = RwLock::new(());

const MIB: usize = 1 << 20;

fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

/// Durably sets each row to so many random bytes, or deletes it.
fn write(engine: &dyn Engine, rows: impl Iterator<Item = u32>, value_bytes: Option<usize>) {
    for rows in Vec::from_iter(rows).chunks(2000) {
        let value = |bytes| rand::random_iter().take(bytes).collect();
        let rows = rows.iter().map(|row| (key(*row), value_bytes.map(value))).collect();
        block_on(engine.write(Arc::new(SimpleBatch { rows, clears: vec![] }), vec![])).unwrap();
    }
    block_on(engine.make_durable()).unwrap();
}

/// Opens the store, and reads its first row.
fn first_key(engine: &dyn Engine) -> Result<Option<Vec<u8>>> {
    block_on(engine.open())?;
    let scan = engine.scan(b""..KEY_END, Direction::Forward, Limit { rows: 1, bytes: 1 });
    Ok(block_on(scan)?.last_key().map(Vec::from))
}

fn files(folder: &Path, kind: &str) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(folder.join("live")).unwrap().map(|it| it.unwrap().path());
    paths.filter(move |path| path.extension() == Some(kind.as_ref()))
}

fn quarantine(stores: &dyn Custody) -> Rc<dyn Engine> {
    block_on(stores.live().close()).unwrap();
    block_on(stores.rename(Place::Live, Place::Quarantine(1))).unwrap();
    stores.damaged(Place::Quarantine(1), 1)
}

fn flip_a_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map(|it| it.f_bavail * it.f_frsize).unwrap()
}

/// Has `fill` write to an engine whose disk is below twice its reserve, and deletes `rows`.
fn check_deletes_free(
    memory_bytes: usize,
    fill: fn(&dyn Engine),
    rows: impl Iterator<Item = u32>,
    freed_bytes: usize,
) {
    let _turn = TURN.read();
    let Some(volume) = Volume::in_memory(512) else { return };
    let root = volume.root();
    let engine = NativeEngine::new(&root, memory_bytes, 64 << 20);
    block_on(engine.open()).unwrap();
    fill(&engine);
    let bytes = || files(&root, "values").flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    // The collector gets rid of the garbage that filling has left.
    std::thread::sleep(Duration::from_secs(1));
    let (before, began) = (bytes(), Instant::now());
    write(&engine, rows, None);
    while bytes() + freed_bytes as u64 > before {
        assert!(began.elapsed().as_secs() < 15, "{} of {before} bytes are still used", bytes());
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn deleting_paged_out_rows_one_by_one_frees_a_full_disk() {
    let fill = |engine: &dyn Engine| {
        write(engine, (0..100_000).step_by(500), Some(100_000));
        write(engine, (1..200_000).step_by(2), Some(100));
    };
    check_deletes_free(MIB, fill, (0..100_000).step_by(500), 15 * MIB);
}

#[test]
fn deleting_a_third_of_the_resident_rows_frees_a_full_disk() {
    let fill = |engine: &dyn Engine| write(engine, 0..100_000, Some(200));
    check_deletes_free(32 * MIB, fill, (0..100_000).step_by(3), 3 * MIB);
}

#[test]
fn the_other_engine_refuses_a_native_store() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir().unwrap());
    let engine = NativeEngine::new(folder.path(), MIB, 0);
    for value_bytes in [10, 1000] {
        block_on(engine.open()).unwrap();
        write(&engine, 0..10, Some(value_bytes));
        block_on(engine.close()).unwrap();
        let opened = block_on(RocksEngine::new(folder.path(), MIB).open());
        assert_eq!(opened, Err(EngineError::UnknownLayout { found: 3, known: 2 }));
    }
}

#[test]
fn a_store_that_is_too_damaged_to_convert_is_read_in_quarantine() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir().unwrap());
    let old = RocksEngine::new(folder.path(), 256 * MIB);
    block_on(old.open()).unwrap();
    write(&old, 0..5000, Some(200));
    block_on(old.close()).unwrap();
    let table = files(folder.path(), "sst").max_by_key(|it| it.metadata().unwrap().len());
    flip_a_bit(&table.unwrap(), 500_000);
    let stores = NativeEngine::new(folder.path(), 8 * MIB, 0).into_custody();
    assert!(matches!(first_key(&*stores.live()), Err(EngineError::Corrupt(_))));
    assert_eq!(first_key(&*quarantine(&stores)), Ok(Some(key(0))));
}

#[test]
fn no_stale_file_rolls_a_store_back() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir().unwrap());
    let (engine, live) = (NativeEngine::new(folder.path(), MIB / 4, 0), folder.path().join("live"));
    let read_all = || {
        block_on(engine.open())?;
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = block_on(engine.scan_stored(b""..KEY_END, Direction::Forward, all));
        block_on(engine.close()).and(rows).map(|rows| rows.data().to_vec())
    };
    let (mut snapshots, mut expected) = (Vec::new(), Vec::new());
    for round in 0..8 {
        block_on(engine.open()).unwrap();
        write(&engine, (round..1000).step_by(3), Some([50, 300][round as usize % 2]));
        expected = read_all().unwrap();
        let paths = fs::read_dir(&live).unwrap().map(|it| it.unwrap().path());
        snapshots.push(BTreeSet::from_iter(paths.map(|it| (it.clone(), fs::read(it).unwrap()))));
    }
    let (newest, mut refusals) = (snapshots.pop().unwrap(), 0);
    for stale in BTreeSet::from_iter(snapshots.into_iter().flatten()).difference(&newest) {
        fs::remove_dir_all(&live).and_then(|()| fs::create_dir(&live)).unwrap();
        newest.iter().chain([stale]).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        match read_all() {
            Err(EngineError::Corrupt(_)) => refusals += 1,
            rows => assert!(rows.unwrap() == expected, "wrong rows with a stale {:?}", stale.0),
        }
    }
    assert!(refusals > 0);
}

/// Has a store of `RocksEngine`, and too little room for a second index.
fn crowded_volume() -> Option<Volume> {
    let volume = Volume::in_memory(512)?;
    let engine = RocksEngine::new(volume.root(), 64 * MIB);
    block_on(engine.open()).unwrap();
    write(&engine, 0..50_000, Some(200));
    block_on(engine.close()).unwrap();
    let ballast = free_bytes(&volume.root()) - 4 * MIB as u64;
    assert!(volume.shell(&format!("fallocate -l {ballast} root/ballast")));
    Some(volume)
}

#[test]
fn a_conversion_that_fills_the_disk_gives_the_room_back() {
    let _turn = TURN.read();
    let Some(volume) = crowded_volume() else { return };
    let root = volume.root();
    assert_eq!(first_key(&NativeEngine::new(&root, 8 * MIB, 0)), Err(EngineError::DiskFull));
    assert!(volume.shell("sync -f root"));
    assert!(free_bytes(&root) > 3 * MIB as u64, "{} bytes are free", free_bytes(&root));
    assert_eq!(first_key(&RocksEngine::new(&root, 8 * MIB)), Ok(Some(key(0))));
}

// Known issue: native-conversion-needs-room
#[test]
#[should_panic(expected = "the store is unreadable")]
fn a_store_without_room_for_its_conversion_stays_readable() {
    let _turn = TURN.read();
    let volume = crowded_volume().expect("not tested whether the store is unreadable");
    first_key(&NativeEngine::new(volume.root(), 8 * MIB, 0)).expect("the store is unreadable");
}

// Known issue: native-journal-damage-hides-all-rows
#[test]
#[should_panic(expected = "no row can be salvaged")]
fn a_flipped_bit_in_the_journal_leaves_other_rows_readable_in_quarantine() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir().unwrap());
    let stores = NativeEngine::new(folder.path(), MIB, 0).into_custody();
    block_on(stores.live().open()).unwrap();
    write(&*stores.live(), 0..20_001, Some(100));
    block_on(stores.live().close()).unwrap();
    flip_a_bit(&files(folder.path(), "journal").max().unwrap(), 40);
    first_key(&*quarantine(&stores)).expect("no row can be salvaged");
}

fn check_opens_within(engine: &dyn Engine, bytes_max: usize) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    block_on(engine.open()).unwrap();
    let bytes = HEAP.peak_usage() - before;
    assert!(bytes < bytes_max, "replay has taken {bytes} bytes");
}

// Known issue: native-replay-passes-memory
#[test]
#[should_panic(expected = "replay has taken")]
fn a_quarantined_store_opens_within_a_quarter_of_the_memory() {
    let (_turn, folder) = (TURN.write(), tempfile::tempdir().unwrap());
    let stores = NativeEngine::new(folder.path(), 16 * MIB, 0).into_custody();
    block_on(stores.live().open()).unwrap();
    write(&*stores.live(), (0..300_000).map(u32::reverse_bits), Some(200));
    check_opens_within(&*quarantine(&stores), 4 * MIB);
}

#[test]
fn replaying_many_clears_stays_within_the_memory() {
    let (_turn, folder) = (TURN.write(), tempfile::tempdir().unwrap());
    let engine = NativeEngine::new(folder.path(), 16 * MIB, 0);
    block_on(engine.open()).unwrap();
    write(&engine, (0..600_000).step_by(12), Some(100));
    for first in (1..600_000).step_by(20_000) {
        let clears = (first..first + 20_000).step_by(2).map(|row| key(row)..key(row + 1));
        // A partition replays only from its first change.
        let rows = (0..600_000).step_by(1200).map(|row| (key(row), Some(key(first))));
        let batch = SimpleBatch { clears: clears.collect(), rows: rows.collect() };
        block_on(engine.write(Arc::new(batch), vec![])).unwrap();
    }
    block_on(engine.close()).unwrap();
    check_opens_within(&engine, 16 * MIB);
}
