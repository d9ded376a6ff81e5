//! The resident index answers inline, stays within its memory, and never goes stale.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use futures::future::try_join_all;
use ledgerline_engine::{Cached, Direction, Engine, KEY_END, Limit, NativeEngine, SimpleBatch};
use rand::random_range;
use tempfile::TempDir;

const MEMORY_BYTES: usize = 1 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
const NO_LIMIT: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

fn open(cache_bytes: usize) -> (TempDir, NativeEngine) {
    let folder = tempfile::tempdir().unwrap();
    let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
    engine.set_cache_bytes(cache_bytes);
    block_on(engine.open()).unwrap();
    (folder, engine)
}

fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

fn set(engine: &NativeEngine, rows: Range<u32>, value: Option<Vec<u8>>) {
    let rows = rows.map(|row| (key(row), value.clone())).collect();
    block_on(engine.write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), vec![])).unwrap();
}

fn cached_rows(engine: &NativeEngine) -> Cached<usize> {
    let mut rows = 0;
    let outcome = engine.scan_cached(b""..KEY_END, Direction::Forward, &mut |_, _| {
        rows += 1;
        ControlFlow::Continue(())
    });
    if outcome.unwrap() == Cached::Cold { Cached::Cold } else { Cached::Hit(rows) }
}

/// A cached scan runs on the event loop, and cannot pause between the rows that it shows.
#[test]
fn deleted_rows_leave_nothing_for_a_cached_scan_to_pass() {
    let (_folder, engine) = open(64 << 20);
    set(&engine, 0..100_000, Some(vec![7; 20]));
    (0..100).for_each(|part| set(&engine, part * 1000..(part + 1) * 1000, None));
    assert_eq!(cached_rows(&engine), Cached::Hit(0));
}

#[test]
fn rows_are_loaded_after_a_restart_and_evicted_when_memory_is_taken_back() {
    let (_folder, engine) = open(64 << 20);
    set(&engine, 0..100_000, Some(vec![7; 20]));
    set(&engine, 10_000..30_000, None);
    block_on(engine.make_durable()).unwrap();
    block_on(engine.open()).unwrap();
    let began = Instant::now();
    while cached_rows(&engine) != Cached::Hit(80_000) {
        assert!(began.elapsed().as_secs() < 60, "{:?}", cached_rows(&engine));
        std::thread::sleep(Duration::from_millis(5));
    }
    engine.set_cache_bytes(0);
    set(&engine, 0..0, None);
    assert_eq!(cached_rows(&engine), Cached::Cold);
}

#[test]
fn memory_that_is_lent_is_free_without_a_write() {
    let (_folder, engine) = open(64 << 20);
    set(&engine, 0..100_000, Some(vec![7; 20]));
    assert_eq!(cached_rows(&engine), Cached::Hit(100_000));
    block_on(engine.lend(64 << 20)).unwrap();
    assert_eq!(cached_rows(&engine), Cached::Cold);
}

#[test]
fn no_leaf_goes_stale_when_loads_and_evictions_race_with_writes() {
    const ROWS: u32 = 10_000;
    for cache_bytes in [0, 200 << 10] {
        let ((_folder, engine), mut model) = (open(cache_bytes), BTreeMap::new());
        let any_key = || key(random_range(0..ROWS));
        for write in 0..400u32 {
            let first = random_range(0..ROWS);
            let cleared = key(first)..key(first + random_range(1..200));
            let value = |words| (words > 0).then(|| write.to_be_bytes().repeat(words));
            let rows = (0..500).map(|_| (any_key(), value(random_range(0..20)))).collect();
            let batch = Arc::new(SimpleBatch { clears: vec![cleared.clone()], rows });
            let mut written = engine.write(batch.clone(), Vec::new());
            while futures::FutureExt::now_or_never(&mut written).transpose().unwrap().is_none() {
                // Searches earn the loads.
                (0..500).for_each(|_| _ = engine.get_cached(&any_key(), &mut Vec::new()));
                block_on(try_join_all((0..8).map(|_| engine.get(vec![any_key()])))).unwrap();
            }
            model.retain(|key, _| !cleared.contains(key) && !batch.rows.contains_key(key));
            model.extend(batch.rows.iter().flat_map(|(key, it)| Some((key.clone(), it.clone()?))));
            let rows = block_on(engine.scan(b""..KEY_END, Direction::Forward, NO_LIMIT)).unwrap();
            let expected = model.iter().map(|(key, value)| (&key[..], &value[..]));
            assert!(rows.iter().eq(expected), "wrong rows after write {write}");
        }
    }
}
