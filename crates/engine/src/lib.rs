//! The single-version, ordered, on-disk store under each storage server.
//!
//! The engine knows nothing of versions, shards or logs. It has no write-ahead log either, because
//! the cluster's logs are that: after a crash it comes back at the end of *some* write, no earlier
//! than the last [`Engine::make_durable`], and the metadata stored with that write tells its owner
//! where to resume.
//!
//! It is driven from an event loop, so nothing here blocks. Each kind of read comes in two forms:
//! a `_cached` one that answers inline or reports [`Cached::Cold`], and one that awaits the disk.
//!
//! [`NativeEngine`] is the real one, and [`ModelDisk`] gives the simulator's.
//! An engine knows only its own store: [`Custody`] keeps a node's stores apart, and moves or erases them.

mod custody;
pub mod files;
mod model;
mod native;
mod pool;
mod rows;
mod snapshots;
pub mod values;
mod volume;

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use futures::future::LocalBoxFuture;

pub use custody::folders::{Folders, create_leftovers};
pub use custody::{Custody, Header, Listing, Place};
pub use model::{Fault, Immediate, ModelDisk, Operation, Timing};
pub use native::{
    Entry, NativeEngine, OldIndex, OldLayout, OldTables, OldVisitor, Written, remove_old_index,
};
pub use rows::{Rows, SimpleBatch};
pub use snapshots::{SNAPSHOT_MEMORY_DIVISOR, Snapshots};

/// All keys given to an engine are below this one, and all ranges end at or before it.
pub const KEY_END: &[u8] = b"\xff\xff\xff";

/// The layout of the stores that this release writes. Layouts 1 and 2 were RocksDB's.
pub const LAYOUT: u8 = 5;

/// Sorted by what the owner should do next.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    /// Some stored data failed its checksum, is gone, or is in a bad sector. The rest may be readable:
    /// move it to [`Place::Quarantine`] and copy afresh. In quarantine a bad sector is [`Self::Io`], since
    /// it may be readable later.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// Nothing durable is lost: [`Engine::open`] again once there may be room.
    #[error("the disk is full")]
    DiskFull,
    /// Nothing durable is known to be lost: [`Engine::open`] again.
    #[error("disk error: {0}")]
    Io(String),
    /// Another release wrote the store, which has been left as it is: stop.
    #[error("the store has layout {found}, and this build reads layout {known}")]
    UnknownLayout { found: u8, known: u8 },
    #[error("the engine is not open")]
    Closed,
}

impl From<std::io::Error> for EngineError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io(error.to_string()),
        }
    }
}

pub type Result<T> = std::result::Result<T, EngineError>;

/// Work that happens off the event loop. If it is dropped, it may or may not still happen.
pub type Pending<T> = LocalBoxFuture<'static, Result<T>>;

/// The outcome of a read that may not wait for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cached<T> {
    Hit(T),
    Cold,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Reverse,
}

/// A scan stops with the row that reaches either bound, so it always makes progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    pub rows: usize,
    pub bytes: usize,
}

/// Is shown each key and value of a scan, and says whether to go on. It must not call the engine.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// A key and its new value, or `None` to delete it.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Changes to apply atomically: first the clears, then the rows. It is a trait so that the owner
/// can share its own structure with the writing thread, and copy nothing on the event loop.
pub trait Batch: Send + Sync {
    /// A generous estimate of the batch's size.
    fn bytes(&self) -> usize;
    /// Non-empty, disjoint ranges, in key order.
    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_>;
    /// Distinct keys, in key order.
    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_>;

    /// Whether the batch may change anything in a non-empty `range`. Some batches know faster.
    fn touches(&self, range: Range<&[u8]>) -> bool {
        self.clears().any(|clear| clear.start < range.end && range.start < clear.end)
            || self.rows().any(|(key, _)| range.contains(&key))
    }
}

/// The owner has at most one `open`, `close`, `write` or `make_durable` under way at a time. Reads
/// may overlap them, and see each row as it is either before or after a write that has not
/// succeeded yet. Whatever changes the disk does so in the order of the calls, even if it has been
/// dropped.
pub trait Engine {
    /// Opens the store, creating it if it is missing and closing it first if it is open. This is
    /// like a crash: writes that were not made durable may be lost. Returns the metadata of the
    /// last write that survived. A store that it finds damaged is left as it is.
    fn open(&self) -> Pending<Option<Vec<u8>>>;

    /// Closes the store, as a crash would, and leaves its files alone until the next `open`.
    fn close(&self) -> Pending<()>;

    /// Appends the value of `key` to `value`, and says whether there was one.
    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>>;

    /// Reads many keys for the price of one trip to another thread.
    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>>;

    /// Like [`Self::get`], for values that everything else waits for. It queues behind no other read.
    fn get_urgently(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.get(keys)
    }

    /// Visits the rows of `range` until it ends or `visit` breaks. If it turns [`Cached::Cold`],
    /// the rows already visited were right, and the scan can be resumed after them.
    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>>;

    /// A forward [`Self::scan_cached`] that pushes each row to `rows`. Some engines do it faster.
    fn copy_cached(
        &self,
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> Result<Cached<()>> {
        self.scan_cached(range, Direction::Forward, &mut |key, value| rows.push(key, value, limit))
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows>;

    /// Like [`Self::scan`], but past the caches of rows, so that it meets any damage on the disk. It succeeds
    /// only if the store would open again.
    fn scan_stored(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        limit: Limit,
    ) -> Pending<Rows> {
        self.scan(range, direction, limit)
    }

    /// Applies `batch` and replaces the metadata, atomically. After this or `make_durable` has
    /// failed, the owner must open the engine again before it writes any more.
    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()>;

    /// Makes all completed writes survive a power cut.
    fn make_durable(&self) -> Pending<()>;

    /// The snapshots of this store, which must be the live one. To be called once, before the store is written.
    fn snapshots(&self) -> std::rc::Rc<dyn Snapshots>;

    /// Lets the engine cache rows in so much memory, beyond what it was made with. The amount may change at
    /// any time, and holds from the next `open` or `write` at the latest.
    fn set_cache_bytes(&self, _bytes: usize) {}

    /// Has the engine do without so much of its memory until the next call, and ends once that is free. It keeps a
    /// quarter of what it was made with in any case.
    fn lend(&self, _bytes: usize) -> Pending<()> {
        Box::pin(async { Ok(()) })
    }

    /// The garbage that it should have collected by now.
    fn debt_bytes(&self) -> u64 {
        0
    }
}
