//! Stores and their snapshots have more files than the process may open. The limit is the whole process's, so this
//! program has one test.

use std::{fs, sync::Arc};

use futures::executor::block_on;
use ledgerline_engine::{
    Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, SimpleBatch, values::file_name,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const OPEN_FILES_MAX: u64 = 160;
const ROWS: u32 = 10_000;
const ALL: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

fn row(number: u32, round: u8) -> (Vec<u8>, Vec<u8>) {
    (number.to_be_bytes().into(), vec![number as u8 ^ round; 1500])
}

fn write_all(engine: &dyn Engine, round: u8) {
    for first in 0..100 {
        let rows = (first..ROWS).step_by(100).map(|it| row(it, round));
        let rows = rows.map(|(key, value)| (key, Some(value))).collect();
        block_on(engine.write(Arc::new(SimpleBatch { clears: vec![], rows }), vec![])).unwrap();
    }
}

fn check_all(engine: &dyn Engine, round: u8) {
    let (keys, values): (Vec<_>, Vec<_>) = (0..ROWS).map(|it| row(it, round)).unzip();
    let found = block_on(engine.get(keys[..100].into())).unwrap();
    assert!(found.iter().flatten().eq(&values[..100]));
    let found = block_on(engine.scan(b""..KEY_END, Direction::Forward, ALL)).unwrap();
    assert!(found.iter().map(|(_, value)| value).eq(&values));
}

#[test]
fn stores_with_more_files_than_descriptors_are_written_read_and_checked() {
    let limit = Rlimit { current: Some(OPEN_FILES_MAX), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let live = NativeEngine::new(folder.path(), 1 << 20, 0);
    let (snapshots, mut readers) = (live.snapshots(), Vec::new());
    block_on(live.open()).unwrap();
    write_all(&live, 0);
    for name in ["first", "second", "third"] {
        block_on(snapshots.save(name)).unwrap();
        let reader = snapshots.engine(name);
        block_on(reader.open()).unwrap();
        readers.push(reader);
    }
    write_all(&live, 1);
    check_all(&live, 1);
    readers.iter().for_each(|it| check_all(&**it, 0));
    let open = fs::read_dir("/proc/self/fd").unwrap().count() as u64;
    assert!(open < OPEN_FILES_MAX / 8 * 5, "{open} descriptors leave too few for clients");

    let third = folder.path().join("snapshots/third");
    (1..50).for_each(|number| _ = fs::remove_file(third.join(file_name(number))));
    let scanned = block_on(readers[2].scan_stored(b""..KEY_END, Direction::Forward, ALL));
    assert!(matches!(scanned, Err(EngineError::Corrupt(_))), "a missing file is no damage");
}
