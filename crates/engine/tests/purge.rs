//! Cleared and replaced values leave a store's files, however little garbage they make.
#![allow(clippy::disallowed_methods, reason = "it waits for the engine's threads")]

use std::{fs, path::Path, thread::sleep, time::Duration};

use futures::executor::block_on;
use ledgerline_engine::{Direction, Engine, KEY_END, Limit, NativeEngine, SimpleBatch};

const SECRET: &[u8] = b"to be forgotten";
const ROWS: u32 = 20_000;

/// Half of the values stay in their leaves, and half go to value files.
fn row(number: u32, word: &[u8]) -> (Vec<u8>, Option<Vec<u8>>) {
    (number.to_be_bytes().into(), Some(word.repeat(if number.is_multiple_of(2) { 4 } else { 40 })))
}

/// A file that vanishes meanwhile may have been renamed.
fn may_have_secret(store: &Path) -> bool {
    fs::read_dir(store).unwrap().any(|file| {
        let bytes = fs::read(file.unwrap().path()).ok();
        bytes.is_none_or(|bytes| bytes.windows(SECRET.len()).any(|it| it == SECRET))
    })
}

#[test]
fn a_purge_leaves_no_cleared_value_in_any_file_and_loses_no_row() {
    for memory_bytes in [512 << 10, 64 << 20] {
        let folder = tempfile::tempdir().unwrap();
        let (engine, store) =
            (NativeEngine::new(folder.path(), memory_bytes, 0), folder.path().join("live"));
        let write = |clears, rows| {
            block_on(engine.write(std::sync::Arc::new(SimpleBatch { clears, rows }), Vec::new()))
        };
        block_on(engine.open()).unwrap();
        for part in 0..20 {
            let word = |it| if it % 5000 < 6 { SECRET } else { b"kept for ever" };
            write(vec![], (part..ROWS).step_by(20).map(|it| row(it, word(it))).collect()).unwrap();
        }
        for first in (0..ROWS).step_by(5000) {
            let key = |offset| row(first + offset, b"").0;
            let rows = [(key(2), None), (key(3), None), row(first + 4, b"x"), row(first + 5, b"x")];
            write(vec![key(0)..key(2)], rows.into()).unwrap();
        }
        let all = |engine: &NativeEngine| {
            let limit = Limit { rows: usize::MAX, bytes: usize::MAX };
            block_on(engine.scan_stored(b""..KEY_END, Direction::Forward, limit)).unwrap()
        };
        let before = all(&engine);
        block_on(engine.make_durable()).and_then(|()| block_on(engine.close())).unwrap();
        assert!(may_have_secret(&store));

        let purging = NativeEngine::new(folder.path(), memory_bytes, 0)
            .purging_after(Duration::from_millis(500));
        block_on(purging.open()).unwrap();
        let mut waits = (0..1200).map(|_| sleep(Duration::from_millis(100)));
        assert!(waits.any(|()| !may_have_secret(&store)), "the values have stayed");
        block_on(purging.close()).unwrap();
        assert!(!may_have_secret(&store));
        block_on(engine.open()).unwrap();
        assert!(all(&engine).iter().eq(before.iter()));
    }
}

/// Its files are new, as after a copy, or where the file system keeps no time of birth.
#[test]
fn a_store_that_was_last_written_long_ago_is_purged_when_it_starts() {
    const DAY: Duration = Duration::from_hours(24);
    let folder = tempfile::tempdir().unwrap();
    let engine = NativeEngine::new(folder.path(), 64 << 20, 0).purging_after(DAY);
    let store = folder.path().join("live");
    block_on(engine.open()).unwrap();
    for word in [SECRET, b"x"] {
        let batch = SimpleBatch { clears: Vec::new(), rows: [row(0, word), row(1, word)].into() };
        block_on(engine.write(std::sync::Arc::new(batch), Vec::new())).unwrap();
    }
    block_on(engine.make_durable()).and_then(|()| block_on(engine.close())).unwrap();
    for file in fs::read_dir(&store).unwrap() {
        let file = fs::File::open(file.unwrap().path()).unwrap();
        file.set_modified(file.metadata().unwrap().modified().unwrap() - 2 * DAY).unwrap();
    }
    assert!(may_have_secret(&store));
    block_on(engine.open()).unwrap();
    let mut waits = (0..500).map(|_| sleep(Duration::from_millis(100)));
    assert!(waits.any(|()| !may_have_secret(&store)), "the values have stayed");
}
