//! The real engine: RocksDB as an index, with large values in files of their own.
//!
//! A log-structured tree rewrites each byte five to ten times, and most bytes are in large values.
//! Without those it is a fifteenth of Quillbox's size. It then fits in the kernel's cache, and a
//! cold read costs at most one request to the disk.
//!
//! ```text
//!  this module: threads ─▶ folder ─▶ store ─▶ reads ────────────────────┬─▶ index (RocksDB)
//!                                      └────▶ collector ─▶ writer ──────┴─▶ values
//!                                             (when)        ├ usage: how much of each file is live
//!                                                           └ sweep: which files to empty
//! ```
//!
//! [`writer`] has the rules that make a crash safe, [`inspection`] and [`sectors`] find damage, and
//! [`room`] and [`turn`] keep collectors from filling the disk.

mod budget;
mod claim;
mod collector;
mod deleter;
mod folder;
mod footprint;
mod hit_rate;
mod index;
mod inspection;
mod manifest;
mod pool;
mod room;
mod sectors;
mod set_aside;
mod store;
mod sweep;
mod turn;
mod usage;
mod values;
mod writer;

use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, TryFutureExt, future::LocalBoxFuture};
use rust_rocksdb::{ErrorKind, ReadOptions, ReadTier};

use self::budget::Budget;
use self::folder::Slot;
pub use self::footprint::Footprint;
use self::hit_rate::HitRate;
use self::pool::Pool;
use self::store::Store;
use crate::{Batch, Cached, Direction, Engine, EngineError, Limit, Pending, Result, Rows, Visitor};

pub struct RocksEngine {
    own: Arc<Slot>,
    readers: Arc<Pool>,
    urgent_readers: Arc<Pool>,
    /// One thread, so that opening waits for a write that its caller has given up on.
    writer: Arc<Pool>,
    cache_only: ReadOptions,
    hit_rate: HitRate,
}

impl RocksEngine {
    /// A closed engine that keeps its files in `folder` and uses about `memory_bytes`. It takes the
    /// disk's reserve to be half as much.
    pub fn new(folder: impl Into<PathBuf>, memory_bytes: usize) -> Self {
        Self::for_node(folder, memory_bytes, memory_bytes as u64 / 2, || {})
    }

    /// With less than `disk_reserve_bytes` free, the node's cluster refuses commits.
    ///
    /// RocksDB's own threads never end. They call `tidy` after each job, which can have the
    /// allocator take back what it keeps for them.
    pub fn for_node(
        folder: impl Into<PathBuf>,
        memory_bytes: usize,
        disk_reserve_bytes: u64,
        tidy: fn(),
    ) -> Self {
        let budget = Budget { memory_bytes, disk_reserve_bytes };
        Self {
            own: Arc::new(Slot::live(folder.into(), budget, tidy)),
            readers: Arc::new(Pool::new("engine-read", budget.reader_threads())),
            urgent_readers: Arc::new(Pool::new("engine-urgent", budget.reader_threads())),
            writer: Arc::new(Pool::new("engine-write", 1)),
            cache_only: index::read_options(ReadTier::BlockCache),
            hit_rate: HitRate::default(),
        }
    }

    pub fn footprint(&self) -> Pending<Footprint> {
        self.run(&self.readers, |store| Footprint::of(&store.disk().db))
    }

    fn run<T: Send + 'static>(
        &self,
        pool: &Pool,
        job: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let slot = self.own.clone();
        pool.run(move || job(slot.store.read().as_ref().ok_or(EngineError::Closed)?))
    }

    fn run_inline<T>(&self, job: impl FnOnce(&Store) -> Result<Cached<T>>) -> Result<Cached<T>> {
        let store = self.own.store.try_read().ok_or(EngineError::Closed)?;
        let store = store.as_ref().ok_or(EngineError::Closed)?;
        if !self.hit_rate.is_worth_trying() {
            return Ok(Cached::Cold);
        }
        job(store).inspect(|found| self.hit_rate.record(found))
    }
}

impl Engine for RocksEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let slot = self.own.clone();
        self.writer.run(move || slot.open())
    }

    fn wipe(&self) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || slot.wipe())
    }

    fn put_in_quarantine(&self) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || slot.put_in_quarantine())
    }

    fn quarantined(&self) -> Pending<Vec<Rc<dyn Engine>>> {
        let (readers, urgent_readers) = (self.readers.clone(), self.urgent_readers.clone());
        let (slot, writer) = (self.own.clone(), self.writer.clone());
        let engine = move |own| -> Rc<dyn Engine> {
            Rc::new(Self {
                own,
                readers: readers.clone(),
                urgent_readers: urgent_readers.clone(),
                writer: writer.clone(),
                cache_only: index::read_options(ReadTier::BlockCache),
                hit_rate: HitRate::default(),
            })
        };
        let slots = self.writer.run(move || slot.quarantined());
        slots.map_ok(|slots| slots.into_iter().map(engine).collect()).boxed_local()
    }

    fn has_set_aside(&self) -> LocalBoxFuture<'static, ()> {
        let set_aside = self.own.set_aside.clone();
        std::future::poll_fn(move |context| set_aside.poll(context)).boxed_local()
    }

    fn discard_quarantined(&self) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || slot.discard_all_quarantined())
    }

    fn disown_quarantined(&self) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || slot.disown_all_quarantined())
    }

    fn owners(&self) -> Pending<Vec<String>> {
        let slot = self.own.clone();
        self.writer.run(move || slot.owners())
    }

    fn set_owner(&self, name: String) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || slot.set_owner(&name))
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.run_inline(|store| store.get_cached(&self.cache_only, key, value))
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.run(&self.readers, move |store| store.get(&keys))
    }

    fn get_urgently(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.run(&self.urgent_readers, move |store| store.get(&keys))
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        self.run_inline(|store| store.scan_cached(range, direction, visit))
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let (begin, end) = (range.start.to_vec(), range.end.to_vec());
        self.run(&self.readers, move |store| store.scan(&begin..&end, direction, limit))
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        self.run(&self.writer, move |store| store.write(&*batch, &metadata))
    }

    fn make_durable(&self) -> Pending<()> {
        self.run(&self.writer, Store::make_durable)
    }

    fn promised_bytes(&self) -> u64 {
        let store = self.own.store.try_read();
        store
            .and_then(|store| Some(store.as_ref()?.disk().promised_bytes.load(Relaxed)))
            .unwrap_or(0)
    }
}

impl From<rust_rocksdb::Error> for EngineError {
    fn from(error: rust_rocksdb::Error) -> Self {
        let kind = error.kind();
        let message = error.into_string();
        if message.contains("No space left on device") || message.contains("Disk quota exceeded") {
            Self::DiskFull
        } else if kind == ErrorKind::Corruption || message.contains("No such file or directory") {
            Self::Corrupt(message)
        } else {
            Self::Io(message)
        }
    }
}

impl From<std::io::Error> for EngineError {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io(error.to_string()),
        }
    }
}

/// RocksDB has checked the row, so this is no damage that it could notice.
impl From<postcard::Error> for EngineError {
    fn from(error: postcard::Error) -> Self {
        Self::Corrupt(format!("a row of the index does not decode: {error}"))
    }
}
