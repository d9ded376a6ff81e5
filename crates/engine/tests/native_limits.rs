//! `NativeEngine` where it is short of disk or memory, or is damaged.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod numbered_rows;
mod volume;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_engine::{
    Custody, Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, Place, SimpleBatch,
};
use numbered_rows::{
    MIB, files, first_key, flip_a_bit, key, quarantine, set, unless_corrupt, write,
};
use parking_lot::RwLock;
use peak_alloc::PeakAlloc;
use tempfile::TempDir;
use volume::Volume;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;
/// A test that measures the heap runs alone.
static TURN: RwLock<()> = RwLock::new(());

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

/// A closed store whose rows have been overwritten, and the last round of each.
struct Overwritten(TempDir, Vec<u8>);

impl Overwritten {
    const ROUNDS: u8 = 60;

    fn new() -> Self {
        let (folder, mut rounds) = (tempfile::tempdir_in("/dev/shm").unwrap(), vec![0; 2000]);
        let engine = NativeEngine::new(folder.path(), MIB, 0);
        block_on(engine.open()).unwrap();
        set(&engine, 0..2000, 0);
        for round in 1..=Self::ROUNDS {
            let rows = (u32::from(round) * 370 % 1900..).take(70);
            rows.clone().for_each(|row| rounds[row as usize] = round);
            set(&engine, rows, round);
        }
        block_on(engine.close()).unwrap();
        // Upkeep may have emptied the journal. With more memory, it leaves this record there.
        let engine = NativeEngine::new(folder.path(), 64 * MIB, 0);
        block_on(engine.open()).unwrap();
        set(&engine, 0..70, Self::ROUNDS);
        rounds[..70].fill(Self::ROUNDS);
        block_on(engine.close()).unwrap();
        Self(folder, rounds)
    }

    /// How many rows a quarantined copy serves after `damage` to a file, if it opens. Each must be current.
    fn served_after(&self, file: &Path, damage: impl FnOnce(&Path)) -> Option<usize> {
        let copy = tempfile::tempdir_in("/dev/shm").unwrap();
        let store = copy.path().join(Place::Quarantine(1).to_string());
        fs::create_dir(&store).unwrap();
        for entry in fs::read_dir(self.0.path().join("live")).unwrap().flatten() {
            fs::copy(entry.path(), store.join(entry.file_name())).unwrap();
        }
        damage(&store.join(file.file_name().unwrap()));
        // With less memory, replay flushes.
        let counts = [4 * MIB, MIB / 4, 4 * MIB].map(|memory_bytes| {
            let stores = NativeEngine::new(copy.path(), memory_bytes, 0).into_custody();
            let engine = stores.damaged(Place::Quarantine(1), 1);
            assert_eq!(unless_corrupt(block_on(engine.open()))?, Some(vec![Self::ROUNDS]));
            let served = (0..).zip(&self.1).filter_map(|(row, round)| {
                let values = unless_corrupt(block_on(engine.get(vec![key(row)])))?;
                assert_eq!(values, [Some(vec![*round; 200])], "row {row} is stale");
                Some(())
            });
            let count = served.count();
            set(&*engine, 5000..5500, Self::ROUNDS);
            block_on(engine.close()).unwrap();
            Some(count)
        });
        assert_eq!(counts, [counts[0]; 3]);
        counts[0]
    }
}

#[test]
fn a_wrong_sector_in_the_journal_leaves_all_rows_readable_in_quarantine() {
    let (_turn, store) = (TURN.read(), Overwritten::new());
    let segment = files(store.0.path(), "journal").max().unwrap();
    for offset in (0..segment.metadata().unwrap().len()).step_by(4096) {
        let overwrite = |path: &Path| {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[0xa5; 4096], offset).unwrap();
        };
        assert_eq!(store.served_after(&segment, overwrite), Some(2000), "at {offset}");
        let flip = |path: &Path| flip_a_bit(path, offset as usize + 17);
        assert_eq!(store.served_after(&segment, flip), Some(2000), "at {offset}");
    }
}

#[test]
fn a_lost_checkpoint_leaves_all_rows_readable_in_quarantine() {
    let (_turn, store, name) = (TURN.read(), Overwritten::new(), Path::new("CHECKPOINT"));
    assert_eq!(store.served_after(name, |path| flip_a_bit(path, 9)), Some(2000));
    assert_eq!(store.served_after(name, |path| fs::remove_file(path).unwrap()), Some(2000));
}

#[test]
fn a_lost_segment_leaves_only_current_rows_readable_in_quarantine() {
    let (_turn, store) = (TURN.read(), Overwritten::new());
    for segment in files(store.0.path(), "journal") {
        store.served_after(&segment, |path| fs::remove_file(path).unwrap());
    }
}

#[test]
fn a_lost_segment_before_the_checkpoint_spares_the_flushed_partitions() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir_in("/dev/shm").unwrap());
    let engine = NativeEngine::new(folder.path(), MIB, 0);
    block_on(engine.open()).unwrap();
    // The first write passes the journal's bound, so it is flushed before the second.
    set(&engine, 0..2000, 0);
    set(&engine, 0..70, 1);
    // A value file that dies brings a checkpoint, and no flush.
    write(&engine, 3000..3003, Some(100_000));
    let (dying, began) = (files(folder.path(), "values").max().unwrap(), Instant::now());
    block_on(engine.open()).unwrap();
    write(&engine, 3000..3003, None);
    while dying.exists() {
        assert!(began.elapsed().as_secs() < 60, "there was no checkpoint");
        std::thread::sleep(Duration::from_millis(1));
    }
    set(&engine, 0..0, Overwritten::ROUNDS);
    block_on(engine.close()).unwrap();

    let oldest = files(folder.path(), "journal").min().unwrap();
    let store = Overwritten(folder, (0..2000).map(|row| u8::from(row < 70)).collect());
    let served = store.served_after(&oldest, |path| fs::remove_file(path).unwrap());
    assert!(matches!(served, Some(1000..=1930)), "{served:?}");
}

#[test]
fn a_lost_last_record_leaves_the_earlier_rows_for_salvage() {
    let (_turn, folder) = (TURN.read(), tempfile::tempdir().unwrap());
    let stores = NativeEngine::new(folder.path(), MIB, 0).into_custody();
    block_on(stores.live().open()).unwrap();
    write(&*stores.live(), 0..100, Some(100));
    block_on(stores.live().open()).unwrap();
    write(&*stores.live(), 100..101, Some(100));
    block_on(stores.live().close()).unwrap();
    fs::remove_file(files(folder.path(), "journal").max().unwrap()).unwrap();
    assert!(matches!(first_key(&*quarantine(&stores)), Err(EngineError::Corrupt(_))));
    block_on(stores.rename(Place::Quarantine(1), Place::Kept(1))).unwrap();
    let kept = stores.damaged(Place::Kept(1), 1);
    first_key(&*kept).expect("no row can be salvaged");
    let all = Limit { rows: usize::MAX, bytes: usize::MAX };
    assert_eq!(block_on(kept.scan(b""..KEY_END, Direction::Forward, all)).unwrap().len(), 100);
    block_on(kept.close()).unwrap();
    block_on(stores.rename(Place::Kept(1), Place::Live)).unwrap();
    assert!(matches!(first_key(&*stores.live()), Err(EngineError::Corrupt(_))));
}

#[test]
fn a_quarantined_store_on_a_full_disk_opens_within_a_quarter_of_the_memory() {
    check_quarantine_keeps_its_memory(1 << 60);
}

fn check_opens_within(engine: &dyn Engine, bytes_max: usize) {
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    block_on(engine.open()).unwrap();
    let bytes = HEAP.peak_usage() - before;
    assert!(bytes < bytes_max, "replay has taken {bytes} bytes");
}

#[test]
fn a_quarantined_store_opens_within_a_quarter_of_the_memory() {
    check_quarantine_keeps_its_memory(0);
}

fn check_quarantine_keeps_its_memory(reserve_bytes: u64) {
    let (_turn, folder) = (TURN.write(), tempfile::tempdir().unwrap());
    let stores = NativeEngine::new(folder.path(), 16 * MIB, reserve_bytes).into_custody();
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
