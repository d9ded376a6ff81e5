//! Writes, reads and damages stores whose keys are numbers.
#![allow(dead_code, reason = "no test uses all of it")]

use std::fs;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use futures::executor::block_on;
use ledgerline_engine::{
    Custody, Direction, Engine, EngineError, KEY_END, Limit, Place, Result, SimpleBatch,
};

pub const MIB: usize = 1 << 20;

pub fn key(row: u32) -> Vec<u8> {
    row.to_be_bytes().into()
}

/// Durably sets each row to so many random bytes, or deletes it.
pub fn write(engine: &dyn Engine, rows: impl Iterator<Item = u32>, value_bytes: Option<usize>) {
    for rows in Vec::from_iter(rows).chunks(2000) {
        let value = |bytes| rand::random_iter().take(bytes).collect();
        let rows = rows.iter().map(|row| (key(*row), value_bytes.map(value))).collect();
        block_on(engine.write(Arc::new(SimpleBatch { rows, clears: vec![] }), vec![])).unwrap();
    }
    block_on(engine.make_durable()).unwrap();
}

/// Opens the store, and reads its first row.
pub fn first_key(engine: &dyn Engine) -> Result<Option<Vec<u8>>> {
    block_on(engine.open())?;
    let scan = engine.scan(b""..KEY_END, Direction::Forward, Limit { rows: 1, bytes: 1 });
    Ok(block_on(scan)?.last_key().map(Vec::from))
}

pub fn files(folder: &Path, kind: &str) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(folder.join("live")).unwrap().map(|it| it.unwrap().path());
    paths.filter(move |path| path.extension() == Some(kind.as_ref()))
}

pub fn quarantine(stores: &dyn Custody) -> Rc<dyn Engine> {
    block_on(stores.live().close()).unwrap();
    block_on(stores.rename(Place::Live, Place::Quarantine(1))).unwrap();
    stores.damaged(Place::Quarantine(1), 1)
}

pub fn flip_a_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

pub fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map(|it| it.f_bavail * it.f_frsize).unwrap()
}

/// Durably sets the metadata to `round`, and each row to 200 times that.
pub fn set(engine: &dyn Engine, rows: impl Iterator<Item = u32>, round: u8) {
    let rows = rows.map(|row| (key(row), Some(vec![round; 200]))).collect();
    block_on(engine.write(Arc::new(SimpleBatch { rows, clears: vec![] }), vec![round])).unwrap();
    block_on(engine.make_durable()).unwrap();
}

pub fn unless_corrupt<T>(outcome: Result<T>) -> Option<T> {
    (!matches!(outcome, Err(EngineError::Corrupt(_)))).then(|| outcome.unwrap())
}
