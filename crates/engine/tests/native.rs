//! What `NativeEngine` must do beyond the checks of conformance.
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod volume;

use std::fs::{self, File};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_engine::{
    Cached, Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, SimpleBatch,
};
use volume::Volume;

const MEMORY_BYTES: usize = 8 << 20;
const RESERVE_BYTES: u64 = 4 << 20;

fn filled(folder: &std::path::Path, keys: u32, value_bytes: usize) -> NativeEngine {
    let engine = NativeEngine::new(folder, MEMORY_BYTES, RESERVE_BYTES);
    block_on(engine.open()).unwrap();
    for first in 0..30 {
        let row = |key: u32| (key.to_be_bytes().into(), Some(vec![7; value_bytes]));
        let batch =
            SimpleBatch { clears: Vec::new(), rows: (first..keys).step_by(30).map(row).collect() };
        block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
    }
    block_on(engine.make_durable()).unwrap();
    engine
}

/// A flush that is still due would write sound runs after the damage.
fn wait_until_flushed(folder: &std::path::Path) {
    let lengths = || {
        let files = fs::read_dir(folder.join("live")).unwrap().flatten();
        Vec::from_iter(files.map(|it| (it.path(), it.metadata().map(|it| it.len()).ok())))
    };
    let mut last = Vec::new();
    while std::mem::replace(&mut last, lengths()) != last {
        std::thread::sleep(Duration::from_secs(1));
    }
}

#[test]
fn a_scan_of_what_is_stored_meets_the_damage_under_resident_rows_and_cached_values() {
    for (keys, value_bytes) in [(20_000, 100), (1, 1000)] {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), keys, value_bytes);
        wait_until_flushed(folder.path());
        let scan = || {
            block_on(engine.scan_stored(
                b""..KEY_END,
                Direction::Forward,
                Limit { rows: 1, bytes: 1 },
            ))
        };
        assert_eq!(scan().unwrap().last_key(), Some(&[0; 4][..]));
        let paths = fs::read_dir(folder.path().join("live")).unwrap().map(|it| it.unwrap().path());
        for path in paths.filter(|path| path.extension() == Some("values".as_ref())) {
            fs::write(path, [0; 4096]).unwrap();
        }
        assert_eq!(engine.get_cached(&[0; 4], &mut Vec::new()), Ok(Cached::Hit(true)));
        assert!(matches!(scan(), Err(EngineError::Corrupt(_))));
    }
}

/// The disk has room for one store to empty a file, and not for two.
#[test]
fn stores_that_share_a_full_disk_let_each_other_finish_collecting() {
    let Some(volume) = Volume::with_sectors(512) else { return };
    let free_bytes =
        || rustix::fs::statvfs(volume.root()).map(|it| it.f_bavail * it.f_frsize).unwrap();
    let engines = ["a", "b", "c"].map(|name| filled(&volume.root().join(name), 7500, 4000));
    let (ballast, flags) =
        (File::create(volume.root().join("ballast")).unwrap(), rustix::fs::FallocateFlags::empty());
    rustix::fs::fallocate(&ballast, flags, 0, free_bytes() - RESERVE_BYTES * 9 / 10).unwrap();
    let clear = SimpleBatch {
        clears: vec![Vec::new()..1070u32.to_be_bytes().into()],
        ..SimpleBatch::default()
    };
    engines.iter().for_each(|it| block_on(it.write(Arc::new(clear.clone()), Vec::new())).unwrap());
    let began = Instant::now();
    while free_bytes() < RESERVE_BYTES * 3 / 2 {
        assert!(began.elapsed() < Duration::from_secs(60), "only {} bytes are free", free_bytes());
        std::thread::sleep(Duration::from_millis(10));
    }
}
