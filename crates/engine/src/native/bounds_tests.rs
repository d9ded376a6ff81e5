//! Bounds on a store's memory, on its collector's work, and on the room that the collector claims.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::budget::Budget;
use super::store::{Setting, Store};
use super::twin::setting;
use crate::SimpleBatch;

const BUDGET: Budget = Budget::new(4 << 20, 0);
const AMPLE: Budget = Budget { memory_bytes: 65 << 20, ..BUDGET };

fn write(store: &Store, keys: impl Iterator<Item = u32>, value: Option<Vec<u8>>) {
    let rows = keys.map(|key| (key.to_be_bytes().into(), value.clone())).collect();
    store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
}

fn leaf_bytes(store: &Store) -> usize {
    store.index.partitions.read().iter().map(|it| it.layer.bytes()).sum()
}

#[test]
fn all_quarantined_stores_together_get_a_quarter_of_the_memory() {
    for sharers in 1..=6 {
        let share = Budget { memory_bytes: 240 << 20, ..BUDGET }.for_quarantine(sharers);
        let (with_buffers, rounding) = (share.memory_bytes / 2 * 3 * sharers, 2 * sharers);
        assert!(((60 << 20) - rounding..=60 << 20).contains(&with_buffers), "{with_buffers} bytes");
    }
}

#[test]
fn deleted_rows_leave_no_leaves() {
    let store = Store::open(setting(&Arc::default(), AMPLE), None).unwrap();
    write(&store, 0..100_000, Some(vec![7; 20]));
    (0..100).for_each(|part| write(&store, part * 1000..(part + 1) * 1000, None));
    assert!(leaf_bytes(&store) < 1000);
}

#[test]
fn leaves_are_evicted_when_memory_is_taken_back() {
    const MEMORY_BYTES: usize = 1 << 20;
    let store = Store::open(setting(&Arc::default(), AMPLE), None).unwrap();
    write(&store, 0..100_000, Some(vec![7; 20]));
    write(&store, 10_000..30_000, None);
    assert!(leaf_bytes(&store) > MEMORY_BYTES);
    for memory_bytes in [MEMORY_BYTES, MEMORY_BYTES / 4] {
        let budget = Budget { memory_bytes, ..BUDGET };
        store.set_budget(budget);
        write(&store, 0..0, None);
        assert!(leaf_bytes(&store) < budget.layer_bytes_max(false).min(memory_bytes));
    }
}

/// A lap's position is in memory only, but what it has moved stays moved.
#[test]
fn a_lap_ends_although_the_store_restarts_after_each_step() {
    let folder = Arc::default();
    let open = || Store::open(setting(&folder, BUDGET), None).unwrap();
    let store = open();
    // Each file has keys from all over, and two thirds of them die.
    (0..10).for_each(|first| write(&store, (first..9000).step_by(10), Some(vec![7; 1000])));
    write(&store, (0..9000).filter(|key| key % 3 > 0), None);
    store.make_durable().unwrap();
    drop(store);

    for _ in 0..(5 << 20) / BUDGET.step_bytes() {
        let store = open();
        while store.tend(&|| {}) {}
        let has_stepped = store.collect(&|| {});
        store.make_durable().unwrap();
        if !has_stepped && store.debt_bytes() == 0 {
            let used = store.index.records.files.list().unwrap().values().sum::<u64>();
            return assert!(used < 3_000_000 * 3 / 2 + (1 << 20), "{used} bytes for 3 MB");
        }
    }
    panic!("the lap never ended");
}

/// Empties a file of so many `rows`, half of them dead, on a disk that counts as full. Returns the bytes that are
/// left to move after each step, and those that are claimed.
fn claims(rows: u32) -> Vec<(u64, u64)> {
    let claimed = Arc::new(AtomicU64::new(0));
    let shared = claimed.clone();
    let claim = Box::new(move |to_move: u64, step| {
        shared.store(to_move.saturating_sub(step), Relaxed);
        Ok(true)
    });
    let budget = Budget { disk_reserve_bytes: 1 << 40, ..BUDGET };
    let store = Store::open(Setting { claim, ..setting(&Arc::default(), budget) }, None).unwrap();
    write(&store, 0..rows, Some(vec![7; 1000]));
    write(&store, (0..rows).step_by(2), None);
    let mut steps = Vec::new();
    while store.collect(&|| {}) {
        let left = store.writer.lock().files.get(&1).map_or(0, |it| it.live_bytes);
        steps.push((left, claimed.load(Relaxed)));
    }
    assert_eq!((steps.last().unwrap().0, claimed.load(Relaxed)), (0, 0));
    steps
}

#[test]
fn on_a_full_disk_a_store_claims_what_it_has_left_to_move() {
    let (steps, step) = (claims(3000), BUDGET.step_bytes() as u64);
    assert!(steps.iter().all(|&(left, claimed)| claimed + step >= left), "{steps:?}");
    assert!(steps.iter().filter(|(_, claimed)| *claimed > 0).count() >= 5, "{steps:?}");
}

/// Without `fallocate`, all that is claimed again is written again.
#[test]
fn a_claim_hands_back_no_more_than_its_step_moves() {
    let steps = claims(12_000);
    assert!(steps.len() >= 10, "{steps:?}");
    let again = steps.iter().map(|(left, claimed)| left.saturating_sub(*claimed)).sum::<u64>();
    assert!(again < 3_000_000, "{again} bytes were claimed again, to move 6 MB");
}

/// A node with much memory writes more at once than a full disk has room to copy.
#[test]
fn a_clear_frees_a_full_disk_that_one_large_write_has_filled() {
    const RESERVE_BYTES: u64 = 4 << 20;
    let (folder, budget) = (Arc::default(), Budget { disk_reserve_bytes: RESERVE_BYTES, ..BUDGET });
    let store = Store::open(setting(&folder, budget), None).unwrap();
    write(&store, 0..12_000, Some(vec![7; 1000]));
    store.make_durable().unwrap();
    drop(store);

    let claim = Box::new(|to_move, _| Ok(to_move <= RESERVE_BYTES / 2));
    let always_short = Budget { disk_reserve_bytes: 1 << 40, ..BUDGET };
    let store = Store::open(Setting { claim, ..setting(&folder, always_short) }, None).unwrap();
    write(&store, (0..12_000).step_by(4), None);
    while store.tend(&|| {}) || store.collect(&|| {}) {}
    let used = store.index.records.files.list().unwrap().values().sum::<u64>();
    assert!((9_000_000..10_500_000).contains(&used), "{used} bytes for 9 MB");
}

#[test]
fn the_files_of_a_large_store_can_be_emptied_within_its_reserve() {
    for disk_reserve_bytes in [64 << 20, 512 << 20] {
        let budget = Budget::new(1 << 30, disk_reserve_bytes);
        assert_eq!(budget.file_bytes(1 << 40), disk_reserve_bytes / 4);
    }
}
