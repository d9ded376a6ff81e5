//! Rows that have been replaced or deleted in paged-out partitions, where a write reads nothing.

use std::sync::Arc;

use super::budget::Budget;
use super::index::Scan;
use super::store::Store;
use super::twin::setting;
use crate::{Direction, KEY_END, Limit, Rows, SimpleBatch};

const BUDGET: Budget = Budget::new(4 << 20, 0);
const ROWS: u32 = 60_000;

fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

fn write(store: &Store, rows: impl Iterator<Item = u32>, bytes: impl Fn(u32) -> Option<usize>) {
    let rows = rows.map(|row| (key(row), bytes(row).map(|it| vec![row as u8; it]))).collect();
    store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
}

fn fill(store: &Store, bytes: impl Fn(u32) -> usize) {
    for first in (0..ROWS).step_by(1000) {
        write(store, first..first + 1000, |row| Some(bytes(row)));
        while store.tend(&|| {}) {}
    }
}

fn scan(store: &Store, direction: Direction) -> Rows {
    let limit = Limit { rows: usize::MAX, bytes: usize::MAX };
    store.index.answer(&Scan(Vec::new()..KEY_END.into(), direction, limit)).unwrap()
}

#[test]
fn a_full_disk_is_freed_of_large_values_that_small_ones_have_replaced() {
    let folder = Arc::default();
    let store = Store::open(setting(&folder, BUDGET), None).unwrap();
    fill(&store, |row| if row % 200 == 0 { 100_000 } else { 230 });
    store.make_durable().unwrap();
    drop(store);

    let always_short = Budget { disk_reserve_bytes: 1 << 40, ..BUDGET };
    let store = Store::open(setting(&folder, always_short), None).unwrap();
    while store.tend(&|| {}) || store.collect(&|| {}) {}
    write(&store, (0..ROWS).step_by(200).filter(|row| row % 1000 > 0), |_| Some(8));
    let before = scan(&store, Direction::Forward);
    while store.tend(&|| {}) || store.collect(&|| {}) {}
    let used = store.index.records.files.list().unwrap().values().sum::<u64>();
    let data = before.data().len() as u64;
    assert!(used < data / 4 * 5, "{used} bytes for {data}");
    assert!(scan(&store, Direction::Forward) == before);
}

#[test]
fn a_full_disk_gets_back_the_unused_blocks_of_a_reused_file() {
    let store = Store::open(setting(&Arc::default(), BUDGET), None).unwrap();
    let is_reusing = || store.writer.lock().streams.open.values().any(|it| it.has_unused_blocks());
    let overwrite = |round: u32| {
        write(&store, (round % 200 * 10..).take(10), |_| Some(10_000));
        while store.tend(&|| {}) {}
        is_reusing()
    };
    assert!((0..1000).any(overwrite), "no file was reused");

    store.writer.lock().budget.disk_reserve_bytes = 1 << 40;
    let before = scan(&store, Direction::Forward);
    while store.tend(&|| {}) {}
    let used = store.index.records.files.list().unwrap().values().sum::<u64>();
    assert_eq!(used, store.writer.lock().files.values().map(|it| it.bytes).sum::<u64>());
    assert!(scan(&store, Direction::Forward) == before);
}

/// What a scan of all keys has to read.
fn paged_out_bytes(store: &Store) -> usize {
    store.writer.lock().memory.paged_out
}

/// The second half of the rows stays, so that the store does not fit in memory.
fn half_emptied(empty: impl Fn(&Store)) -> Store {
    let store = Store::open(setting(&Arc::default(), BUDGET), None).unwrap();
    fill(&store, |_| 230);
    empty(&store);
    while store.tend(&|| {}) {}
    store
}

#[test]
fn rows_that_were_deleted_one_by_one_leave_nothing_for_scans_to_skip() {
    let store = half_emptied(|store| write(store, 0..ROWS / 2, |_| None));
    assert!(paged_out_bytes(&store) < 7 << 20, "{} bytes", paged_out_bytes(&store));
}

#[test]
fn rows_under_many_small_clears_are_skipped_only_once_and_never_on_the_event_loop() {
    for direction in [Direction::Forward, Direction::Reverse] {
        let store = half_emptied(|store| {
            let clear = |first| key(first)..[key(first + 9), vec![0]].concat();
            let clears = (0..ROWS / 2).step_by(10).map(clear).collect();
            store.write(&SimpleBatch { clears, ..SimpleBatch::default() }, &[]).unwrap();
        });
        store.index.records.files.cache().set_capacity(64 << 20);
        assert_eq!(scan(&store, direction).len(), ROWS as usize / 2);
        let (first, end) = (key(0), key(ROWS / 2));
        let inline = store.index.scan_cached(&first..&end, direction, |_, _| unreachable!());
        assert_eq!(inline, crate::Cached::Cold);
        while store.tend(&|| {}) {}
        assert!(paged_out_bytes(&store) < 7 << 20, "{} bytes", paged_out_bytes(&store));
    }
}
