//! Nothing that the engine keeps, in memory or in its journal, grows with its data or its age.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use futures::executor::block_on;
use ledgerline_engine::{Engine, NativeEngine, SimpleBatch};

const MEMORY_BYTES: usize = 4 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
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

fn with_engine(test: impl FnOnce(&NativeEngine, &Path)) {
    let (_turn, folder) = (TURN.lock(), tempfile::tempdir().unwrap());
    let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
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

#[test]
fn long_keys_take_no_more_memory_with_more_data() {
    for is_prefix_shared in [false, true] {
        with_engine(|engine, store| {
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
            assert!(kept < MEMORY_BYTES, "{kept} bytes kept, with caches and replayed changes");

            // With hardly any memory for those, what is left is what the store cannot do without.
            block_on(engine.close()).unwrap();
            let lean = NativeEngine::new(store.parent().unwrap(), MEMORY_BYTES / 16, RESERVE_BYTES);
            block_on(lean.open()).unwrap();
            let pinned = HEAP.0.load(Relaxed).saturating_sub(before);
            assert!(pinned < MEMORY_BYTES / 2, "{pinned} bytes pinned");
        });
    }
}

#[test]
fn an_idle_store_does_not_grow_with_its_uptime() {
    with_engine(|engine, store| {
        (0..600).for_each(|_| set(engine, [vec![b'k'; LONG_KEY_BYTES]].into_iter(), 1));
        let files = fs::read_dir(store).unwrap().flatten();
        let bytes: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
        assert!(bytes < 3 << 20, "a store of one row takes {bytes} bytes");
    });
}

/// RocksDB's engine held its leaves to a quarter of a mebibyte here, and its other memory was not counted.
#[test]
fn memory_that_is_taken_back_leaves_the_heap() {
    const OWN_BYTES: usize = 1 << 20;
    let (_turn, folder) = (TURN.lock(), tempfile::tempdir().unwrap());
    let engine = NativeEngine::new(folder.path(), OWN_BYTES, OWN_BYTES as u64 / 2);
    engine.set_cache_bytes(64 << 20);
    block_on(engine.open()).unwrap();
    let before = HEAP.0.load(Relaxed);
    let kept = || HEAP.0.load(Relaxed).saturating_sub(before);
    let key = |row: u32| Vec::from(row.to_be_bytes());
    set(&engine, (0..100_000).map(key), 20);
    let rows = (10_000..30_000).map(|row| (key(row), None)).collect();
    persist(&engine, SimpleBatch { clears: Vec::new(), rows });
    assert!(kept() > OWN_BYTES);

    engine.set_cache_bytes(0);
    set(&engine, (0..0).map(key), 0);
    assert!(kept() < OWN_BYTES, "{} bytes kept in all", kept());
    block_on(engine.lend(OWN_BYTES)).unwrap();
    assert!(kept() < OWN_BYTES / 4, "{} bytes kept in all, of a quarter", kept());
}
