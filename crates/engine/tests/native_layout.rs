//! Stores that earlier builds of the native engine wrote open whole. The archives in `layouts` are never changed.
//!
//! `NEW_LAYOUT_SAMPLE=NAME` adds one of this build's.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use futures::executor::block_on;
use ledgerline_engine::{Direction, Engine, KEY_END, Limit, NativeEngine, SimpleBatch};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/layouts");
const SAMPLES: [&str; 4] = ["3", "3-with-parity", "4", "5"];
/// So little that a sample has many partitions, some with several runs.
const MEMORY_BYTES: usize = 64 << 10;
/// From layout 5 on, samples are written with enough for runs that have signposts.
const WRITING_MEMORY_BYTES: usize = 1 << 20;
const ROUNDS: u8 = 42;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

/// Has a clear, deletes, and values that are empty, small and large.
fn batch(round: u8, model: &mut Model) -> Arc<SimpleBatch> {
    let key = |row: usize| format!("row/{row:04}").into_bytes();
    let first = usize::from(round) * 211 % 3000;
    let row = |step: usize| {
        let bytes = [0, 9, 80, 255, 256, 700].get(step % 7);
        (key((first + step * 37) % 3000), bytes.map(|it| vec![round ^ step as u8; *it]))
    };
    let clear = key(first)..key(first + 30);
    let batch = SimpleBatch { clears: vec![clear.clone()], rows: (0..150).map(row).collect() };
    model.retain(|key, _| !clear.contains(key) && !batch.rows.contains_key(key));
    model.extend(batch.rows.clone().into_iter().filter_map(|(key, value)| Some((key, value?))));
    batch.into()
}

/// From layout 4 on, it is long enough for the journal to have only what changes in it.
fn metadata(sample: &str, round: u8) -> Vec<u8> {
    [round].into_iter().chain(0..if sample < "4" { 0 } else { 200 }).collect()
}

fn tar(action: &str, name: &str, folder: &Path) {
    let archive = format!("{ARCHIVES}/{name}.tar.xz");
    let status = Command::new("tar").args([action, &archive, "live"]).current_dir(folder).status();
    assert!(status.unwrap().success());
}

fn write_sample(name: &str) {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new());
    let engine = NativeEngine::new(folder.path(), WRITING_MEMORY_BYTES, 0);
    block_on(engine.open()).unwrap();
    (0..ROUNDS)
        .for_each(|it| block_on(engine.write(batch(it, &mut model), metadata(name, it))).unwrap());
    block_on(engine.make_durable()).and_then(|()| block_on(engine.close())).unwrap();
    tar("-cJf", name, folder.path());
}

#[test]
fn each_sample_opens_whole_and_takes_writes() {
    if let Ok(name) = std::env::var("NEW_LAYOUT_SAMPLE") {
        write_sample(&name);
    }
    for name in SAMPLES {
        let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new());
        tar("-xJf", name, folder.path());
        (0..ROUNDS).for_each(|round| _ = batch(round, &mut model));
        let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, 0);
        for round in ROUNDS..ROUNDS + 10 {
            assert_eq!(block_on(engine.open()), Ok(Some(metadata(name, round - 1))), "{name}");
            let all = Limit { rows: usize::MAX, bytes: usize::MAX };
            let rows = block_on(engine.scan_stored(b""..KEY_END, Direction::Forward, all)).unwrap();
            assert!(rows.iter().eq(model.iter().map(|it| (&it.0[..], &it.1[..]))), "{name}");
            block_on(engine.write(batch(round, &mut model), metadata(name, round))).unwrap();
            block_on(engine.make_durable()).unwrap();
        }
    }
}
