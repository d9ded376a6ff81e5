//! The shapes of data and load.

use ledgerline_engine::Direction::{Forward, Reverse};
use rand::seq::SliceRandom;

use crate::trial::{Layout, Trial};

type Shape = fn(&mut Trial);

pub const ALL: [(&str, Shape); 7] = [
    // 320 MB, which is five times the engine's memory with its cache.
    ("small-rows", |trial| table(trial, SMALL, 6_400_000)),
    ("few-rows", |trial| table(trial, SMALL, 400_000)),
    ("large-values", |trial| table(trial, Layout { value_bytes: 100_000, ..SMALL }, 6_000)),
    ("long-keys", |trial| table(trial, Layout { suffix_bytes: 2000, ..SMALL }, 80_000)),
    ("long-prefixes", |trial| table(trial, Layout { prefix_bytes: 2000, ..SMALL }, 80_000)),
    ("queue", queue),
    ("clears", clears),
];

/// Rows of 50 bytes.
const SMALL: Layout =
    Layout { prefix_bytes: 8, suffix_bytes: 0, value_bytes: 34, small_rows_between: 0 };
const BATCH_BYTES: usize = 2 << 20;
const READS_MAX: u64 = 200_000;

fn row_bytes(layout: Layout) -> usize {
    layout.prefix_bytes + 8 + layout.suffix_bytes + layout.value_bytes
}

fn set(trial: &mut Trial, name: &'static str, rows: &[u64]) {
    let batches = rows.chunks(BATCH_BYTES / row_bytes(trial.layout));
    trial.phase(name, rows.len() as u64, |trial| batches.for_each(|it| trial.write(&[], 0..0, it)));
}

fn table(trial: &mut Trial, layout: Layout, rows: u64) {
    trial.layout = layout;
    set(trial, "load in key order", &Vec::from_iter(0..rows));
    let overwritten = trial.draw(rows.min(5 * READS_MAX), rows);
    set(trial, "overwrite at random", &overwritten);

    let reads = rows.min(READS_MAX);
    let even = trial.draw(reads, rows);
    trial.phase("get at random", reads, |trial| trial.get(&even));
    // Ranks whose logarithms are even follow Zipf's law. The busy rows are scattered.
    let rank = |row: u64| (rows as f64).powf(row as f64 / rows as f64) as u64;
    let skewed = trial.draw(reads, rows).into_iter().map(|row| rank(row) * 2_654_435_761 % rows);
    let skewed = Vec::from_iter(skewed);
    trial.phase("get by Zipf's law", reads, |trial| trial.get(&skewed));

    let firsts = trial.draw(reads / 10, rows - 10).into_iter();
    let short = Vec::from_iter(firsts.map(|first| [first..rows, first..first + 10]));
    trial.phase("scan ten rows", reads, |trial| trial.scan(&short, Forward));
    for (name, direction) in [("scan all", Forward), ("scan all in reverse", Reverse)] {
        trial.phase(name, rows, |trial| trial.scan(&[[0..rows, 0..rows]], direction));
    }
    trial.restart();
    trial.phase("get after a restart", reads, |trial| trial.get(&even));
}

/// Each turn adds rows at the tail, deletes as many at the head, and looks for the head from the queue's start.
fn queue(trial: &mut Trial) {
    const LENGTH: u64 = 50_000;
    const TURN: u64 = 2_000;
    const PASSED: u64 = 400_000;
    trial.layout = SMALL;
    set(trial, "fill", &Vec::from_iter(0..LENGTH));
    for (name, first) in [("push, pop and peek", 0), ("the same after a restart", PASSED)] {
        trial.phase(name, PASSED, |trial| {
            for head in (first + TURN..=first + PASSED).step_by(TURN as usize) {
                let pushed = Vec::from_iter(head + LENGTH - TURN..head + LENGTH);
                trial.write(&[], head - TURN..head, &pushed);
                trial.scan(&[[0..u64::MAX, head..head + 10]], Forward);
            }
        });
        trial.restart();
    }
}

/// Most rows of each group are cleared, and the others are read.
fn clears(trial: &mut Trial) {
    const ROWS: u64 = 1_000_000;
    trial.layout = SMALL;
    set(trial, "load in key order", &Vec::from_iter(0..3 * ROWS));
    let sizes = [
        (10, "clear 8 rows at a time", "scan across 8"),
        (100, "clear 98 rows at a time", "scan across 98"),
        (10_000, "clear 9,998 rows at a time", "scan across 9,998"),
    ];
    for (part, (group, clearing, scanning)) in (0..).zip(sizes) {
        let mut firsts = Vec::from_iter((part * ROWS..(part + 1) * ROWS).step_by(group as usize));
        firsts.shuffle(&mut trial.random);
        let mut ranges = Vec::from_iter(firsts.iter().map(|&first| first..first + group - 2));
        trial.phase(clearing, ROWS, |trial| {
            for batch in ranges.chunks_mut(firsts.len() / 50) {
                batch.sort_by_key(|range| range.start);
                trial.write(batch, 0..0, &[]);
            }
        });
        let scans =
            Vec::from_iter(ranges.iter().map(|it| [it.start..u64::MAX, it.end..it.end + 2]));
        trial.phase(scanning, 2 * scans.len() as u64, |trial| trial.scan(&scans, Forward));
    }
}
