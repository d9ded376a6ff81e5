//! The memory of cold reads that wait for the disk. The test measures its whole process, so it has its own.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_engine::{Direction, Engine, KEY_END, Limit, NativeEngine, SimpleBatch};

const MEMORY_BYTES: usize = 16 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
const ROWS: usize = 200;
const VALUE_BYTES: usize = 100_000;
/// A storage server lets as many wait, and asks for gets in such groups.
const READS: usize = 6000;
const GROUP: usize = 24;

fn key(row: usize) -> Vec<u8> {
    (row % ROWS).to_be_bytes().into()
}

#[global_allocator]
static HEAP: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

#[test]
fn thousands_of_waiting_reads_do_not_all_hold_their_answers() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
    runtime.block_on(engine.open()).unwrap();
    let rows = (0..ROWS).map(|row| (key(row), Some(vec![7; VALUE_BYTES]))).collect();
    let batch = Arc::new(SimpleBatch { clears: Vec::new(), rows });
    runtime.block_on(engine.write(batch, Vec::new())).unwrap();

    let get = async |first| {
        let values = engine.get((first..first + GROUP).map(key).collect()).await.unwrap();
        assert!(values.iter().all(|value| value.as_ref().unwrap().len() == VALUE_BYTES));
    };
    let scan = async |row| {
        let one = Limit { rows: 1, bytes: 1 };
        let rows = engine.scan(&key(row)[..]..KEY_END, Direction::Forward, one).await.unwrap();
        assert_eq!(rows.last_key().unwrap(), key(row));
    };
    let gets = join_all((0..READS).step_by(GROUP).map(|first| get(first).boxed_local()));
    let scans = join_all((0..READS).map(|row| scan(row).boxed_local()));
    let peaks = [gets, scans].map(|reads| {
        HEAP.reset_peak_usage();
        runtime.block_on(reads);
        HEAP.peak_usage()
    });
    assert!(peaks.iter().all(|peak| *peak < 2 * MEMORY_BYTES), "{peaks:?} bytes at once");
}
