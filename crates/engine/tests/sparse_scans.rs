//! Scans over many deleted rows, in a snapshot, where nothing is ever merged away.

use std::sync::Arc;

use futures::executor::block_on;
use ledgerline_engine::{Direction, Engine, KEY_END, Limit, NativeEngine, SimpleBatch};

const ROWS: u32 = 60_000;
const KEPT_ONE_IN: u32 = 700;

#[test]
fn a_scan_that_gives_up_its_thread_on_the_way_finds_each_row_once() {
    let folder = tempfile::tempdir().unwrap();
    let live = NativeEngine::new(folder.path(), 4 << 20, 0);
    let (snapshots, key) = (live.snapshots(), |row: u32| Vec::from(row.to_be_bytes()));
    let write = |clears, rows| block_on(live.write(Arc::new(SimpleBatch { clears, rows }), vec![]));
    block_on(live.open()).unwrap();
    for first in (0..ROWS).step_by(1000) {
        let rows = (first..first + 1000).map(|row| (key(row), Some(vec![7; 230])));
        write(Vec::new(), rows.collect()).unwrap();
    }
    let kept = (0..ROWS).step_by(KEPT_ONE_IN as usize);
    let clears = kept.clone().map(|row| key(row + 1)..key(row + KEPT_ONE_IN));
    write(clears.collect(), Default::default()).unwrap();
    block_on(snapshots.save("sparse")).unwrap();
    let (engine, mut expected) = (snapshots.engine("sparse"), Vec::from_iter(kept.map(key)));
    block_on(engine.open()).unwrap();
    for direction in [Direction::Forward, Direction::Reverse] {
        for rows in [1, 2, 30, expected.len(), usize::MAX] {
            let limit = Limit { rows, bytes: usize::MAX };
            let found = block_on(engine.scan(b""..KEY_END, direction, limit)).unwrap();
            assert!(found.iter().map(|(key, _)| key).eq(expected.iter().take(rows)));
            assert_eq!(found.is_limited(), rows <= expected.len());
        }
        expected.reverse();
    }
}
