//! What a store writes under a load like Quillbox's, at a thirtieth of its size. There are no threads, so the
//! counts are the same in every run.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;

use super::budget::Budget;
use super::store::Store;
use super::twin::setting;
use crate::SimpleBatch;

const NOTES: u32 = 40_000;
const VALUE_BYTES: usize = 1600;
/// With two small rows, and all keys.
const NOTE_BYTES: usize = VALUE_BYTES + 79;
const NOTES_IN_A_WRITE: usize = 100;
/// Each saves one note ten times on average. They make three fifths of the writes.
const EDITORS: usize = 300;
const WRITES: usize = 3000;

/// For each write and the steps that follow it, the bytes that value files have grown by, and all their bytes.
fn appended_bytes(memory_bytes: usize) -> Vec<(u64, u64)> {
    let budget = Budget::new(memory_bytes, 0);
    let store = Store::open(setting(&Arc::default(), budget), None).unwrap();
    let (mut random, mut lengths) = (Rng::with_seed(1), BTreeMap::new());
    let mut write = |notes: &[u32], stamp: usize| {
        let row = |note: u32, part: u8| {
            let value = stamp.to_le_bytes().repeat(if part == 0 { VALUE_BYTES / 8 } else { 4 });
            ([&note.to_be_bytes()[..], &[part]].concat(), Some(value))
        };
        let rows = notes.iter().flat_map(|note| [0, 1, 2].map(|part| row(*note, part))).collect();
        store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        while store.tend(&|| {}) {}
        while store.collect(&|| {}) {}
        let files = &store.writer.lock().files;
        let grown = files
            .iter()
            .map(|(number, it)| it.bytes - lengths.insert(*number, it.bytes).unwrap_or(0));
        (grown.sum(), files.values().map(|it| it.bytes).sum())
    };
    let mut all = Vec::from_iter(0..NOTES);
    random.shuffle(&mut all);
    all.chunks(NOTES_IN_A_WRITE).for_each(|notes| _ = write(notes, 0));
    let (mut editors, mut turn) = (all[..EDITORS].to_vec(), 0);
    let mut next_note = |_| {
        if random.u8(..5) < 2 {
            return random.u32(..NOTES);
        }
        turn = (turn + 1) % EDITORS;
        if random.u8(..10) == 0 {
            editors[turn] = random.u32(..NOTES);
        }
        editors[turn]
    };
    (1..=WRITES)
        .map(|it| write(&Vec::from_iter((0..NOTES_IN_A_WRITE).map(&mut next_note)), it))
        .collect()
}

#[test]
fn the_disk_gets_few_bytes_and_no_bursts() {
    check(3 << 20, 1.97);
}

#[test]
fn the_disk_holds_little_garbage_although_the_index_is_paged_out() {
    check(3 << 19, 2.52);
}

fn check(memory_bytes: usize, written_max: f64) {
    let (appended, all): (Vec<_>, Vec<_>) =
        appended_bytes(memory_bytes).into_iter().skip(WRITES / 3).unzip();
    let mean = appended.iter().sum::<u64>() as f64 / appended.len() as f64;
    let written = mean / (NOTES_IN_A_WRITE * NOTE_BYTES) as f64;
    let burst = *appended.iter().max().unwrap() as f64 / mean;
    let space = *all.iter().max().unwrap() as f64 / (NOTES as usize * NOTE_BYTES) as f64;
    assert!(
        written < written_max && burst < 8.0 && space < 1.5,
        "written {written:.2}, bursts of {burst:.1}, space {space:.2}"
    );
}
