//! Damage to each kind of file of a store that is open.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_engine::{
    Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, SimpleBatch,
};

const ROWS: u32 = 500;
const HARMS: [fn(&Path); 3] = [
    |path| fs::write(path, vec![0x55; fs::metadata(path).unwrap().len() as usize]).unwrap(),
    |path| fs::write(path, []).unwrap(),
    |path| fs::remove_file(path).unwrap(),
];

fn filled(folder: &Path, value_bytes: usize, rest: Duration) -> NativeEngine {
    let engine = NativeEngine::new(folder, 64 << 20, 4 << 20).scrubbing_after(rest);
    block_on(engine.open()).unwrap();
    for first in 0..5 {
        let row = |key: u32| (key.to_be_bytes().into(), Some(vec![7; value_bytes]));
        let rows = (first..ROWS).step_by(5).map(row).collect();
        block_on(engine.write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), Vec::new()))
            .unwrap();
    }
    block_on(engine.make_durable()).unwrap();
    engine
}

fn file(folder: &Path, ending: &str) -> PathBuf {
    let paths = fs::read_dir(folder.join("live")).unwrap().map(|it| it.unwrap().path());
    paths.filter(|path| path.to_str().unwrap().ends_with(ending)).min().unwrap()
}

fn stored_rows(engine: &NativeEngine) -> Result<u32, EngineError> {
    let all = Limit { rows: usize::MAX, bytes: usize::MAX };
    block_on(engine.scan_stored(b""..KEY_END, Direction::Forward, all)).map(|it| it.len() as u32)
}

#[test]
fn a_store_that_has_vouched_for_its_rows_opens_again_with_them() {
    for (ending, harm) in
        [".journal", "CHECKPOINT"].into_iter().flat_map(|it| HARMS.map(|harm| (it, harm)))
    {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), 100, Duration::from_hours(1));
        harm(&file(folder.path(), ending));
        assert_eq!(stored_rows(&engine), Ok(ROWS), "{ending}");
        assert_eq!(block_on(engine.open()).map(drop), Ok(()), "{ending}");
        assert_eq!(stored_rows(&engine), Ok(ROWS), "{ending}");
    }
}

#[test]
fn a_store_does_not_vouch_for_a_value_file_that_is_damaged_or_gone() {
    for harm in HARMS {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), 1000, Duration::from_hours(1));
        harm(&file(folder.path(), ".values"));
        assert!(matches!(stored_rows(&engine), Err(EngineError::Corrupt(_))));
    }
}

#[test]
fn damage_that_nobody_reads_is_found() {
    let folder = tempfile::tempdir().unwrap();
    let (engine, began) = (filled(folder.path(), 1000, Duration::from_millis(20)), Instant::now());
    HARMS[0](&file(folder.path(), ".values"));
    let write = || block_on(engine.write(Arc::new(SimpleBatch::default()), Vec::new()));
    while write().is_ok() {
        assert!(began.elapsed() < Duration::from_secs(60), "the damage is still unnoticed");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(matches!(write(), Err(EngineError::Corrupt(_))));
}
