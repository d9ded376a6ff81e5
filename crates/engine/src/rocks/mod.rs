//! The real engine: RocksDB as an index, with large values in files of their own.
//!
//! A log-structured tree rewrites each byte five to ten times, and most bytes are in large values.
//! Without those it is a fifteenth of Quillbox's size. As much of it as fits is [`resident`] in memory, and a cold
//! read of that costs one request to the disk.
//!
//! ```text
//!  this module ─▶ slot ─▶ store ─▶ reads ─────────────────────────┬─▶ resident ─▶ index (RocksDB)
//!                           └────▶ collector ─▶ mover ─▶ writer ──┴─▶ values
//!                                  (when)       (a step)  ├ usage: how much of each file is live
//!                                                         └ sweep: which files to empty
//! ```
//!
//! [`writer`] has the rules that make a crash safe, [`inspection`] and [`sectors`] find damage, and
//! [`room`] and [`turn`] keep collectors from filling the disk.

mod appends;
mod budget;
pub(crate) mod claim;
mod collector;
mod compactions;
pub(crate) mod deleter;
pub(crate) mod export;
mod footprint;
mod index;
mod inspection;
mod manifest;
mod mover;
mod reads;
mod resident;
mod room;
pub(crate) mod sectors;
mod set_aside;
mod slot;
mod store;
mod sweep;
mod turn;
mod usage;
mod writer;

use std::cell::RefCell;
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rust_rocksdb::ErrorKind;
use tokio::sync::Semaphore;

use self::budget::Budget;
pub use self::footprint::Footprint;
use self::reads::{Answer, Located};
use self::resident::{Cursor, Purpose};
use self::slot::Slot;
use self::store::{Disk, Store};
use crate::custody::folders::path_of;
use crate::pool::Pool;
use crate::values::Reader;
use crate::{
    Batch, Cached, Direction, Engine, EngineError, Folders, Limit, Pending, Place, Result, Rows,
    Visitor,
};

pub struct RocksEngine {
    own: Arc<Slot>,
    readers: Arc<Pool>,
    urgent_readers: Arc<Pool>,
    /// One thread, so that opening waits for a write that its caller has given up on.
    writer: Arc<Pool>,
    value_reader: Reader,
    /// See [`Budget::answer_bytes`]. A read that finds no room drops its answer, and waits in order.
    answer_room: Arc<Semaphore>,
    cursor: RefCell<Cursor>,
}

impl RocksEngine {
    /// A closed engine that keeps the live store of `folder`, and uses about `memory_bytes`. It takes the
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
            own: Arc::new(Slot::live(path_of(&folder.into(), Place::Live), budget, tidy)),
            readers: Arc::new(Pool::new("engine-read", budget.reader_threads())),
            urgent_readers: Arc::new(Pool::new("engine-urgent", budget.reader_threads())),
            writer: Arc::new(Pool::new("engine-write", 1)),
            value_reader: Reader::default(),
            answer_room: Semaphore::new(budget.answer_bytes()).into(),
            cursor: RefCell::default(),
        }
    }

    /// The custody of all stores in this engine's folder. Their engines share its threads.
    pub fn into_custody(self) -> Folders {
        let root = self.own.path.parent().expect("a store is in a folder of stores").into();
        let live = Rc::new(self);
        let damaged = move |live: &Self, path, sharers| Self {
            own: Arc::new(live.own.damaged(path, sharers)),
            readers: live.readers.clone(),
            urgent_readers: live.urgent_readers.clone(),
            writer: live.writer.clone(),
            value_reader: live.value_reader.clone(),
            answer_room: live.answer_room.clone(),
            cursor: RefCell::default(),
        };
        Folders::new(
            root,
            live.clone(),
            Box::new(move |path, sharers| Rc::new(damaged(&live, path, sharers))),
        )
    }

    pub fn footprint(&self) -> Pending<Footprint> {
        self.run(&self.readers, |store| Footprint::of(store.disk()))
    }

    fn run<T: Send + 'static>(
        &self,
        pool: &Pool,
        job: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let slot = self.own.clone();
        pool.run(move || slot.run(job))
    }

    fn run_inline<T>(&self, job: impl FnOnce(&Disk, &mut Cursor) -> Result<T>) -> Result<T> {
        self.if_open(|store| job(store.disk(), &mut self.cursor.borrow_mut()))
            .unwrap_or(Err(EngineError::Closed))
    }

    fn if_open<T>(&self, look: impl FnOnce(&Store) -> T) -> Option<T> {
        self.own.store.try_read()?.as_ref().map(look)
    }

    /// Reads the values that the event loop has `located`. Otherwise a thread runs `whole_read`, as it does
    /// after an error of the disk, to tell whether that is a bad sector.
    fn finish_read<T: Answer>(
        &self,
        located: Result<Option<Located<T>>>,
        whole_read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let Ok(Some(Located { mut answer, reads, bytes, .. })) = located else {
            return self.run(&self.readers, whole_read);
        };
        if reads.is_empty() {
            return Box::pin(async { Ok(answer) });
        }
        let (reader, threads, own) =
            (self.value_reader.clone(), self.readers.clone(), self.own.clone());
        let bytes = bytes.min(own.budget.answer_bytes()) as u32;
        let Ok(room) = self.answer_room.clone().try_acquire_many_owned(bytes) else {
            let room = self.answer_room.clone().acquire_many_owned(bytes);
            return Box::pin(async move {
                let _room = room.await;
                threads.run(move || own.run(whole_read)).await
            });
        };
        Box::pin(async move {
            let _room = room;
            match reader.run(reads, |slot, value| answer.fill(slot, value)).await {
                Ok(()) => Ok(answer),
                Err(_) => threads.run(move || own.run(whole_read)).await,
            }
        })
    }
}

impl Engine for RocksEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let slot = self.own.clone();
        self.writer.run(move || slot.open())
    }

    fn close(&self) -> Pending<()> {
        let slot = self.own.clone();
        self.writer.run(move || {
            slot.close();
            Ok(())
        })
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.run_inline(|disk, cursor| disk.get_cached(key, cursor, value))
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        let located = self.run_inline(|disk, cursor| disk.locate_keys(&keys, cursor));
        self.finish_read(located, move |store| store.disk().get(&keys, Purpose::Read))
    }

    fn get_urgently(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.run(&self.urgent_readers, move |store| store.disk().get(&keys, Purpose::UrgentRead))
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        self.run_inline(|disk, cursor| disk.scan_cached(range, direction, cursor, visit))
    }

    fn copy_cached(
        &self,
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> Result<Cached<()>> {
        let push = |key: &[u8], value: &[u8]| rows.push(key, value, limit);
        self.run_inline(|disk, cursor| disk.scan_cached(range, Direction::Forward, cursor, push))
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let located = self
            .run_inline(|disk, cursor| disk.locate_rows(range.clone(), direction, limit, cursor));
        let (begin, end) = (range.start.to_vec(), range.end.to_vec());
        self.finish_read(located, move |store| store.disk().scan(&begin..&end, direction, limit))
    }

    fn scan_stored(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        limit: Limit,
    ) -> Pending<Rows> {
        let (begin, end) = (range.start.to_vec(), range.end.to_vec());
        self.run(&self.readers, move |it| it.disk().scan_stored(&begin..&end, direction, limit))
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        self.run(&self.writer, move |store| store.write(&*batch, &metadata))
    }

    fn make_durable(&self) -> Pending<()> {
        self.run(&self.writer, Store::make_durable)
    }

    fn set_cache_bytes(&self, bytes: usize) {
        self.own.cache_bytes.store(bytes, Relaxed);
    }

    fn promised_bytes(&self) -> u64 {
        self.if_open(|store| store.disk().promised_bytes.load(Relaxed)).unwrap_or(0)
    }

    fn debt_bytes(&self) -> u64 {
        self.if_open(Store::debt_bytes).unwrap_or(0)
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

/// RocksDB has checked the row, so this is no damage that it could notice.
impl From<postcard::Error> for EngineError {
    fn from(error: postcard::Error) -> Self {
        Self::Corrupt(format!("a row of the index does not decode: {error}"))
    }
}
