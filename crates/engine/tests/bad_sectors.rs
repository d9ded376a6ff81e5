//! A sector that the disk cannot read is damage. A disk that fails as a whole, or now and then, is not.
#![cfg(all(target_os = "linux", target_env = "gnu"))]
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]
#![allow(unsafe_code, reason = "it stands in for the C library's reads")]

mod seccomp;

use std::ffi::{c_int, c_void};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use ledgerline_engine::{Custody, Engine, EngineError, NativeEngine, Place, SimpleBatch};
use tempfile::TempDir;

const ROWS: u32 = 4000;
const TIMEOUT: Duration = Duration::from_secs(60);
/// Too little for the index, which would otherwise be resident.
const MEMORY_BYTES: usize = 128 << 10;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
const CHECKPOINTS: [&str; 2] = ["CHECKPOINT", "CHECKPOINT.copy"];

/// Reads of the files under `path` fail so many more times, if they reach `offset`.
struct Fault {
    path: PathBuf,
    offset: Option<i64>,
    times: usize,
}

static FAULTS: Mutex<Vec<Fault>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, into: *mut c_void, bytes: usize, at: i64) -> isize {
    let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    let is_met = |fault: &&mut Fault| {
        fault.times > 0
            && path.starts_with(&fault.path)
            && fault.offset.is_none_or(|offset| (at..at + bytes as i64).contains(&offset))
    };
    let fails = FAULTS.lock().unwrap().iter_mut().find(is_met).map(|it| it.times -= 1).is_some();
    // SAFETY: the caller's arguments go on to the call that it meant, and errno is this thread's.
    unsafe {
        if fails {
            *libc::__errno_location() = libc::EIO;
            return -1;
        }
        libc::syscall(libc::SYS_pread64, file, into, bytes, at) as isize
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(file: c_int, into: *mut c_void, bytes: usize, at: i64) -> isize {
    // SAFETY: as above.
    unsafe { pread64(file, into, bytes, at) }
}

fn fail(path: &Path, offset: Option<i64>, times: usize) {
    // The kernel cannot have cached a bad sector, and this call would find it there.
    seccomp::forbid(libc::SYS_preadv2);
    FAULTS.lock().unwrap().push(Fault { path: path.canonicalize().unwrap(), offset, times });
}

fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

fn persist(engine: &impl Engine, batch: SimpleBatch) -> Result<(), EngineError> {
    block_on(engine.write(Arc::new(batch), Vec::new()))?;
    block_on(engine.make_durable())
}

fn rows(rows: impl Iterator<Item = u32>, value: Option<Vec<u8>>) -> SimpleBatch {
    SimpleBatch { clears: Vec::new(), rows: rows.map(|row| (key(row), value.clone())).collect() }
}

/// A store with nothing cached, and its first value file, which begins with row 0.
fn filled(value_bytes: usize) -> (TempDir, NativeEngine, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
    block_on(engine.open()).unwrap();
    persist(&engine, rows(0..ROWS, Some(vec![7; value_bytes]))).unwrap();
    // The next write has the rows flushed.
    persist(&engine, SimpleBatch::default()).unwrap();
    block_on(engine.open()).unwrap();
    let files = fs::read_dir(folder.path().join("live")).unwrap().map(|it| it.unwrap().path());
    let first = files.filter(|path| path.extension().is_some_and(|it| it == "values")).min();
    (folder, engine, first.unwrap())
}

fn get(engine: &impl Engine, row: u32) -> Result<bool, EngineError> {
    Ok(block_on(engine.get(vec![key(row)]))?[0].is_some())
}

/// Writes as storage does, which opens the engine again after any error but damage.
fn write_until_damage_is_found(engine: &impl Engine) {
    let (began, mut last) = (Instant::now(), None);
    while began.elapsed() < TIMEOUT {
        match persist(engine, rows([1, ROWS - 1].into_iter(), Some(Vec::new()))) {
            Err(EngineError::Corrupt(_)) => return,
            Err(error) => last = Some((error, block_on(engine.open()))),
            Ok(()) => std::thread::sleep(Duration::from_millis(10)),
        }
    }
    panic!("the damage was not reported: {last:?}");
}

#[test]
fn a_bad_sector_is_damage_and_the_other_rows_can_be_read() {
    for value_bytes in [1000, 100] {
        let (_folder, engine, file) = filled(value_bytes);
        fail(&file, Some(0), usize::MAX);
        assert!(matches!(get(&engine, 0), Err(EngineError::Corrupt(_))), "{value_bytes}");
        assert_eq!(get(&engine, ROWS / 2), Ok(true));
    }
}

#[test]
fn a_bad_sector_that_keeps_the_store_from_opening_is_damage() {
    let (_folder, engine, table) = filled(100);
    let file = table.with_file_name(CHECKPOINTS[0]);
    fail(&file, Some(file.metadata().unwrap().len() as i64 - 1), usize::MAX);
    let opened = block_on(engine.open());
    assert!(matches!(opened, Err(EngineError::Corrupt(_))), "{opened:?}");
}

#[test]
fn a_bad_sector_that_a_compaction_meets_is_damage() {
    let (_folder, engine, table) = filled(100);
    fail(&table, Some(0), usize::MAX);
    _ = persist(&engine, rows(1..ROWS, Some(vec![8; 100])));
    write_until_damage_is_found(&engine);
}

#[test]
fn a_bad_sector_that_the_collector_meets_is_damage() {
    let (_folder, engine, file) = filled(1000);
    fail(&file, Some(0), usize::MAX);
    // Only row 0 is left, so that it is read alone, and not through io_uring.
    _ = persist(&engine, rows(1..ROWS, None));
    write_until_damage_is_found(&engine);
}

#[test]
fn a_bad_sector_in_quarantine_is_no_damage_since_it_may_pass() {
    let (folder, engine, table) = filled(100);
    block_on(engine.close()).unwrap();
    let stores = engine.into_custody();
    block_on(stores.rename(Place::Live, Place::Quarantine(1))).unwrap();
    let old = stores.damaged(Place::Quarantine(1), 1);
    let table = folder.path().join("quarantine").join(table.file_name().unwrap());
    let own = folder.path().canonicalize().unwrap();
    let heal = || FAULTS.lock().unwrap().retain(|it| !it.path.starts_with(&own));

    CHECKPOINTS.iter().for_each(|name| fail(&table.with_file_name(name), None, usize::MAX));
    assert!(matches!(block_on(old.open()), Err(EngineError::Io(_))));
    heal();
    block_on(old.open()).unwrap();
    fail(&table, Some(0), usize::MAX);
    assert!(matches!(block_on(old.get(vec![key(0)])), Err(EngineError::Io(_))));
    heal();
    assert!(block_on(old.get(vec![key(0)])).unwrap()[0].is_some());
}

#[test]
fn a_read_that_fails_once_or_twice_is_no_damage() {
    let (_folder, engine, file) = filled(1000);
    fail(&file, Some(0), 2);
    assert!((0..3).all(|_| !matches!(get(&engine, 0), Err(EngineError::Corrupt(_)))));
    assert_eq!(get(&engine, 0), Ok(true));
}

#[test]
fn a_disk_that_can_read_nothing_is_no_damage() {
    let (folder, engine, _) = filled(1000);
    fail(folder.path(), None, usize::MAX);
    assert!(matches!(get(&engine, 0), Err(EngineError::Io(_))));
    assert!(matches!(block_on(engine.open()), Err(EngineError::Io(_))));
}
