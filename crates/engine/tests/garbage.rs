//! The real engine gives space back, and neither that nor damage ever makes it answer wrongly.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod churn;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use churn::{Churn, KEYS, NO_LIMIT, key};
use futures::executor::block_on;
use futures::future::try_join;
use ledgerline_engine::{Direction, Engine, EngineError, NativeEngine, SimpleBatch};
use tempfile::TempDir;

const MEMORY_BYTES: usize = 4 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
/// What a small store may take beyond its share: its journal, and a few files that are growing.
const SLACK_BYTES: u64 = 4 << 20;
const TIMEOUT: Duration = Duration::from_secs(300);

fn churned(writes: u32) -> (TempDir, NativeEngine, Churn) {
    let folder = tempfile::tempdir().unwrap();
    let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
    let mut churn = block_on(Churn::open_and_check(&engine));
    (0..writes).for_each(|_| block_on(churn.write(&engine)).unwrap());
    block_on(engine.make_durable()).unwrap();
    (folder, engine, churn)
}

fn files(folder: &Path) -> impl Iterator<Item = (PathBuf, u64)> {
    let entries = fs::read_dir(folder.join("live")).unwrap().flatten();
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())))
}

fn wait_until_files_fit(folder: &Path, data_bytes: usize) {
    let (began, bytes_max) = (Instant::now(), data_bytes as u64 * 3 / 2 + SLACK_BYTES);
    loop {
        let bytes: u64 = files(folder).map(|(_, bytes)| bytes).sum();
        if bytes <= bytes_max {
            return;
        }
        assert!(began.elapsed() < TIMEOUT, "{bytes} bytes of files for {data_bytes} of data");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn clear(engine: &impl Engine, begin: Vec<u8>, end: Vec<u8>) {
    let batch = SimpleBatch { clears: vec![begin..end], ..SimpleBatch::default() };
    block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
    block_on(engine.make_durable()).unwrap();
}

fn data_bytes(churn: &Churn) -> usize {
    churn.rows.iter().map(|(key, value)| key.len() + value.len()).sum()
}

#[test]
fn space_comes_back_after_overwrites_and_after_a_clear() {
    let (folder, engine, mut churn) = churned(400);
    wait_until_files_fit(folder.path(), data_bytes(&churn));
    block_on(churn.check(&engine)).unwrap();

    clear(&engine, key(KEYS / 10), key(KEYS));
    churn.rows.split_off(&key(KEYS / 10));
    // What is garbage must not be forgotten in a restart.
    block_on(engine.open()).unwrap();
    wait_until_files_fit(folder.path(), data_bytes(&churn));
    block_on(churn.check(&engine)).unwrap();
}

#[test]
fn space_comes_back_after_a_clear_of_small_rows() {
    let (folder, engine, _) = churned(0);
    for write in 0..30u32 {
        let row = |_| (rand::random::<[u8; 8]>().map(|byte| byte / 2).into(), Some(noise()));
        let batch = SimpleBatch { clears: Vec::new(), rows: (0..5000).map(row).collect() };
        block_on(engine.write(Arc::new(batch), write.to_be_bytes().into())).unwrap();
    }
    block_on(engine.make_durable()).unwrap();
    clear(&engine, vec![1], vec![0xff]);
    wait_until_files_fit(folder.path(), 0);
}

fn noise() -> Vec<u8> {
    rand::random::<[u8; 100]>().into()
}

/// Files come and go under these reads, which last for several writes each.
#[test]
fn reads_are_right_while_garbage_is_collected() {
    let (_folder, engine, mut churn) = churned(100);
    for _ in 0..30 {
        let before = churn.rows.clone();
        let batches: Vec<_> = (0..10).map(|_| Arc::new(churn.next())).collect();
        let keys: Vec<_> = (0..KEYS).map(key).collect();
        let scan = engine.scan(&key(0)..&key(KEYS), Direction::Reverse, NO_LIMIT);
        let reads = try_join(engine.get(keys.clone()), scan);
        batches.iter().for_each(|batch| block_on(engine.write(batch.clone(), vec![])).unwrap());
        let (values, rows) = block_on(reads).unwrap();
        let rows: std::collections::BTreeMap<_, _> = rows.iter().collect();
        let is_untouched = |key| before.get(key) == churn.rows.get(key) && before.contains_key(key);
        for (key, value) in keys.iter().zip(values).filter(|(key, _)| is_untouched(*key)) {
            assert_eq!(value.as_ref(), before.get(key));
            assert_eq!(rows.get(&key[..]).copied(), value.as_deref());
        }
    }
}

#[test]
fn damage_anywhere_is_harmless_or_reported_as_corruption() {
    let (folder, engine, churn) = churned(60);
    drop(engine);
    let is_data = |path: &PathBuf| path.extension().is_some_and(|it| it == "values");
    let all: Vec<_> = files(folder.path()).map(|(path, _)| path).collect();
    let (mut reported, mut tried) = (0, 0);
    for path in all.iter().filter(|path| is_data(path)).take(8) {
        let intact = fs::read(path).unwrap();
        let middle = intact.len() / 2..intact.len().min(intact.len() / 2 + 20_000);
        let mut zeroed = intact.clone();
        zeroed[middle].fill(0);
        for damaged in [Some(&zeroed[..]), Some(&intact[..intact.len() / 2]), None] {
            let copy = tempfile::tempdir().unwrap();
            let in_copy = |path: &Path| copy.path().join("live").join(path.file_name().unwrap());
            fs::create_dir(copy.path().join("live")).unwrap();
            for other in all.iter().filter(|other| *other != path) {
                fs::copy(other, in_copy(other)).unwrap();
            }
            damaged.inspect(|bytes| fs::write(in_copy(path), bytes).unwrap());
            let engine = NativeEngine::new(copy.path(), MEMORY_BYTES, RESERVE_BYTES);
            match block_on(engine.open()).and_then(|_| block_on(churn.check(&engine))) {
                Ok(()) => {}
                Err(EngineError::Corrupt(_)) => reported += 1,
                Err(error) => panic!("{}: {error}", path.display()),
            }
            tried += 1;
        }
    }
    assert!(2 * reported > tried, "only {reported} of {tried} were noticed");
}

#[test]
fn space_comes_back_and_nothing_is_lost_with_long_keys() {
    for (shared_bytes, filler) in [(0, 0xff), (46, 0), (254, 0xff), (600, 0xfe)] {
        let (folder, engine, mut churn) = churned(0);
        let key = |row: u32| {
            [vec![1], vec![filler; shared_bytes], row.to_be_bytes().into(), vec![filler; 300]]
                .concat()
        };
        for write in 0..60 {
            let first = rand::random_range(0..2000);
            let cleared = key(first)..key(first + 100);
            let row = |_| (key(rand::random_range(0..2000)), Some(vec![write; 5000]));
            let batch =
                SimpleBatch { clears: vec![cleared.clone()], rows: (0..100).map(row).collect() };
            churn.rows.retain(|key, _| !cleared.contains(key));
            churn.rows.extend(batch.rows.keys().map(|key| (key.clone(), vec![write; 5000])));
            block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
            if write % 10 == 9 {
                block_on(engine.make_durable()).unwrap();
                block_on(engine.open()).unwrap();
            }
        }
        wait_until_files_fit(folder.path(), data_bytes(&churn));
        block_on(churn.check(&engine)).unwrap();
    }
}
