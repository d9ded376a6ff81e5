//! Flushes of resident partitions that have had few changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;

use super::budget::Budget;
use super::index::Scan;
use super::store::Store;
use super::twin::{Twin, setting};
use crate::files::MemoryFolder;
use crate::{Direction, Limit, SimpleBatch};

const ROWS: u32 = 200_000;
const VALUE_BYTES: usize = 60;

fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

/// A terabyte's index has 50 GB, which is 200 times its journal. So has this one, of 13 MB.
fn open(folder: &Arc<MemoryFolder>, memory_bytes: usize) -> Store {
    let budget = Budget { scale: 4096, ..Budget::new(memory_bytes, 0) };
    Store::open(setting(folder, budget), None).unwrap()
}

fn write(store: &Store, rows: impl Iterator<Item = u32>, stamp: u8) {
    let rows = rows.map(|row| (key(row), Some(vec![stamp; VALUE_BYTES]))).collect();
    store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
    while store.tend(&|| {}) {}
}

fn filled(folder: &Arc<MemoryFolder>, memory_bytes: usize) -> Store {
    let store = open(folder, memory_bytes);
    (0..ROWS).step_by(10_000).for_each(|first| write(&store, first..first + 10_000, 0));
    // After so many changes, the next flush is whole.
    (2..22).for_each(|stamp| write(&store, (0..ROWS).step_by(1000), stamp));
    store
}

/// The bytes of runs for each byte of values, while as many rows are overwritten at random as there are.
fn amplification(memory_bytes: usize) -> f64 {
    let (store, mut random) = (filled(&Arc::default(), memory_bytes), Rng::with_seed(1));
    let before = store.writer.lock().written.runs;
    (0..ROWS / 400).for_each(|_| write(&store, (0..400).map(|_| random.u32(..ROWS)), 1));
    let written = store.writer.lock().written.runs - before;
    written as f64 / (ROWS as usize * VALUE_BYTES) as f64
}

/// Whole flushes would write 300 times as much as has changed.
#[test]
fn a_flush_costs_what_has_changed_and_more_memory_costs_no_more() {
    let costs = [6, 48, 256].map(|gibibytes| amplification(gibibytes << 30));
    assert!(costs[0] < 10.0 && costs.iter().all(|it| *it <= costs[0]), "{costs:?}");
}

#[test]
fn a_partition_with_a_delta_is_paged_out_and_loaded_without_a_flush() {
    let folder = Arc::default();
    let store = filled(&folder, 256 << 30);
    let batch = SimpleBatch {
        clears: vec![key(10)..key(20)],
        rows: [(key(15), Some(vec![1])), (key(30), None)].into(),
    };
    store.write(&batch, &[]).unwrap();
    let check = |store: &Store| {
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = store.index.answer(&Scan(key(9)..key(32), Direction::Forward, all)).unwrap();
        let expected = [9, 15].into_iter().chain(20..30).chain([31]).map(key);
        assert!(rows.iter().map(|row| row.0).eq(expected), "wrong rows");
    };
    let before = store.writer.lock().written.runs;
    let oldest = store.index.partition_of(&[]).runs[0];
    store.writer.lock().page_out(0);
    check(&store);
    while store.tend(&|| {}) {}
    assert!(store.index.partition_of(&[]).is_resident);
    assert_eq!(store.writer.lock().written.runs, before);

    // These push the clear out of the journal.
    (0..20).for_each(|round| write(&store, ROWS - 100..ROWS, round));
    assert!(store.writer.lock().unflushed[0].since.is_none());
    assert_eq!(store.index.partition_of(&[]).runs[0].directory, oldest.directory);
    store.make_durable().unwrap();
    folder.cut_power(&mut Rng::with_seed(1));
    check(&open(&folder, 256 << 30));
}

/// The twin's writes race with its flushes, its disk fails, and its memory differs after each crash.
#[test]
fn deltas_keep_every_row_through_races_failures_and_crashes() {
    let mut writes_with_deltas = 0;
    for seed in 0..60 {
        let (mut twin, random) = (Twin::new(seed), &mut Rng::with_seed(seed));
        let (keys, mut history) = (200 << random.u32(..4), vec![BTreeMap::new()]);
        for round in 0..600 {
            let start = random.u32(..keys);
            let clear = key(start)..key(start + random.u32(1..8));
            let clears = Vec::from_iter((random.u8(..4) == 0).then_some(clear));
            let count = if round % 200 == 0 { 2 * keys } else { random.u32(..5) };
            let row = |_| {
                let row = if random.bool() { random.u32(..keys) } else { start + random.u32(..8) };
                (key(row), (random.u8(..8) > 0).then(|| vec![round as u8; random.usize(..300)]))
            };
            let batch = SimpleBatch { clears, rows: (0..count).map(row).collect() };
            let mut rows = history.last().unwrap().clone();
            rows.retain(|key: &Vec<u8>, _| {
                !batch.rows.contains_key(key) && !batch.clears.iter().any(|it| it.contains(key))
            });
            rows.extend(batch.rows.clone().into_iter().filter_map(|(key, it)| Some((key, it?))));
            history.push(rows);
            let before = twin.written().deltas;
            twin.write(batch);
            writes_with_deltas += u32::from(twin.written().deltas > before);
            match random.u8(..60) {
                0 => history = vec![history.swap_remove(twin.crash())],
                1..15 => {
                    twin.make_durable();
                    history.drain(..history.len() - 1);
                }
                _ => continue,
            }
            twin.check_all(&history[0]);
        }
    }
    assert!(writes_with_deltas > 400, "only {writes_with_deltas} writes brought a delta's flush");
}
