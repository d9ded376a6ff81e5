//! Nothing that the engine keeps, in memory or in RocksDB's own files, grows with its data or its age.

mod engines;

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use engines::{Subject, on_both_engines};
use futures::executor::block_on;
use ledgerline_engine::{
    Direction, Engine, KEY_END, Limit, NativeEngine, RocksEngine, SimpleBatch,
};
use rust_rocksdb::{DB, Options, properties};

const MEMORY_BYTES: usize = 4 << 20;
const LONG_KEY_BYTES: usize = 10_000;

/// Counts our own allocations. RocksDB's do not come here.
struct Counting(AtomicUsize);

#[global_allocator]
static HEAP: Counting = Counting(AtomicUsize::new(0));
/// The count is of the whole process, so the tests take turns.
static TURN: Mutex<()> = Mutex::new(());

#[allow(unsafe_code, reason = "an allocator")]
// SAFETY: every call goes on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.0.fetch_add(layout.size(), Relaxed);
        // SAFETY: as the caller has promised.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        self.0.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as the caller has promised.
        unsafe { System.dealloc(memory, layout) }
    }
}

fn with_engine<E: Subject>(test: impl FnOnce(&E, &Path)) {
    let (_turn, folder) = (TURN.lock(), tempfile::tempdir().unwrap());
    let engine = E::new(folder.path(), MEMORY_BYTES);
    block_on(engine.open()).unwrap();
    test(&engine, &folder.path().join("live"));
}

fn persist(engine: &impl Engine, batch: SimpleBatch) {
    block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
    block_on(engine.make_durable()).unwrap();
}

fn set(engine: &impl Engine, keys: impl Iterator<Item = Vec<u8>>, value_bytes: usize) {
    let rows = keys.map(|key| (key, Some(vec![7; value_bytes]))).collect();
    persist(engine, SimpleBatch { clears: Vec::new(), rows });
}

fn range_tombstones(store: &Path) -> u64 {
    // A compaction may delete a table meanwhile.
    let open = |_| DB::open_for_read_only(&Options::default(), store, false).ok();
    let index = (0..100).find_map(open).unwrap();
    let totals = index.property_value(properties::AGGREGATED_TABLE_PROPERTIES).unwrap().unwrap();
    let count = totals.split("; ").find_map(|it| it.strip_prefix("# range deletions="));
    count.unwrap().parse().unwrap()
}

trait Measured: Subject {
    /// The memory that it holds beside its caches, which have [`MEMORY_BYTES`].
    fn bytes_beside_caches(&self, heap_bytes: usize) -> usize;
}

impl Measured for RocksEngine {
    fn bytes_beside_caches(&self, heap_bytes: usize) -> usize {
        heap_bytes + block_on(self.footprint()).unwrap().pinned as usize
    }
}

impl Measured for NativeEngine {
    fn bytes_beside_caches(&self, heap_bytes: usize) -> usize {
        heap_bytes.saturating_sub(MEMORY_BYTES)
    }
}

fn long_keys_take_no_more_memory_with_more_data<E: Measured>() {
    for is_prefix_shared in [false, true] {
        with_engine::<E>(|engine, _| {
            let key = |row: u32| {
                let mut key = vec![b'k'; LONG_KEY_BYTES];
                let at = if is_prefix_shared { LONG_KEY_BYTES - 4 } else { 0 };
                key[at..at + 4].copy_from_slice(&row.to_be_bytes());
                key
            };
            let before = HEAP.0.load(Relaxed);
            (0..40).for_each(|first| set(engine, (first..2000).step_by(40).map(key), 16_000));
            block_on(engine.open()).unwrap();
            let kept = HEAP.0.load(Relaxed).saturating_sub(before);
            let bytes = engine.bytes_beside_caches(kept);
            assert!(bytes < MEMORY_BYTES / 2, "{kept} bytes kept, and {bytes} beside the caches");
        });
    }
}

#[test]
fn small_clears_among_cold_rows_leave_no_range_tombstones() {
    with_engine::<RocksEngine>(|engine, store| {
        let key = |row: u32| row.to_be_bytes().to_vec();
        set(engine, (0..100_000).map(|row| key(10 * row)), 10);
        block_on(engine.open()).unwrap();
        let clears = (0..100_000).map(|row| key(10 * row + 1)..key(10 * row + 5)).collect();
        persist(engine, SimpleBatch { clears, ..SimpleBatch::default() });
        assert_eq!(range_tombstones(store), 0);
    });
}

#[test]
fn clears_of_many_rows_each_leave_a_bounded_number_of_range_tombstones() {
    const ROWS_IN_A_CLEAR: u32 = 20;
    with_engine::<RocksEngine>(|engine, store| {
        let key = |row: u32| row.to_be_bytes().to_vec();
        let span = |clear: u32| clear * (ROWS_IN_A_CLEAR + 1)..(clear + 1) * (ROWS_IN_A_CLEAR + 1);
        set(engine, (0..span(20_000).start).map(key), 1);
        for first in 0..5 {
            let clears = (first..20_000).step_by(5).map(span);
            let clears = clears.map(|rows| key(rows.start + 1)..key(rows.end)).collect();
            persist(engine, SimpleBatch { clears, ..SimpleBatch::default() });
            let count = range_tombstones(store);
            assert!(count < 8000, "{count} range tombstones");
        }
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let left = block_on(engine.scan(b""..KEY_END, Direction::Forward, all)).unwrap();
        assert!(left.iter().map(|row| row.0).eq((0..20_000).map(|it| key(span(it).start))));
    });
}

/// Each flush adds its table's first key to the MANIFEST, so a long key makes days pass quickly.
fn an_idle_store_does_not_grow_with_its_uptime<E: Subject>() {
    with_engine::<E>(|engine, store| {
        (0..600).for_each(|_| set(engine, [vec![b'k'; LONG_KEY_BYTES]].into_iter(), 1));
        let files = fs::read_dir(store).unwrap().flatten();
        let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        assert!(bytes < 3 << 20, "a store of one row takes {bytes} bytes");
    });
}

on_both_engines!(
    long_keys_take_no_more_memory_with_more_data,
    an_idle_store_does_not_grow_with_its_uptime,
);
