//! Rows that have been replaced or deleted in paged-out partitions, where a write reads nothing.

use std::sync::Arc;

use super::budget::Budget;
use super::index::Scan;
use super::store::Store;
use super::twin::setting;
use crate::{Direction, KEY_END, Limit, Rows, SimpleBatch};

const BUDGET: Budget = Budget { memory_bytes: 4 << 20, disk_reserve_bytes: 0 };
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
