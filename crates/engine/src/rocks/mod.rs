//! The real engine: RocksDB with its write-ahead log off.
//!
//! A write lands whole in one memtable, and memtables are flushed in order, so a crash takes the
//! store back to the end of some write. The metadata is an ordinary row, above all the others.
//!
//! Its folder has the store in `live`, and those set aside in `aside`, `aside-2` and so on.

mod odds;
mod options;
mod pool;
mod shredder;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{FutureExt, TryFutureExt};
use parking_lot::RwLock;
use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener, FlushJobInfo};
use rust_rocksdb::{DB, ErrorKind, ReadOptions, ReadTier, WriteBatch, WriteOptions};

use self::odds::Odds;
use self::pool::Pool;
use self::shredder::Shredder;
use crate::{
    Batch, Cached, Direction, Engine, EngineError, KEY_END, Limit, Pending, Result, Rows, Visitor,
};

const METADATA_KEY: &[u8] = KEY_END;

const LIVE: &str = "live";
const ASIDE: &str = "aside";

const FEW_KEYS: Limit = Limit { rows: 16, bytes: usize::MAX };

/// Enough reads in flight to keep a solid-state disk busy.
const READER_THREADS_MAX: usize = 8;
/// Each keeps several megabytes that nothing counts, so a small engine has fewer.
const READER_THREADS_MIN: usize = 2;
const BYTES_FOR_EACH_READER: usize = 3 << 20;

pub struct RocksEngine {
    store: Arc<Store>,
    aside: Arc<Store>,
    readers: Arc<Pool>,
    /// One thread, so that opening waits for a write that its caller has given up on.
    writer: Arc<Pool>,
    cache_only: ReadOptions,
    odds: Odds,
}

struct Store {
    folder: PathBuf,
    name: &'static str,
    memory_bytes: usize,
    tidy: fn(),
    /// Locked for writing only to open and close.
    db: RwLock<Option<DB>>,
    is_read_only: AtomicBool,
}

impl RocksEngine {
    /// A closed engine that keeps its files in `folder` and uses about `memory_bytes`.
    pub fn new(folder: impl Into<PathBuf>, memory_bytes: usize) -> Self {
        Self::tidying(folder, memory_bytes, || {})
    }

    /// RocksDB's own threads never end. They call `tidy` after each job, which can have the
    /// allocator take back what it keeps for them.
    pub fn tidying(folder: impl Into<PathBuf>, memory_bytes: usize, tidy: fn()) -> Self {
        let folder = folder.into();
        let store = |name, memory_bytes| {
            let (db, is_read_only) = Default::default();
            Arc::new(Store { folder: folder.clone(), name, memory_bytes, tidy, db, is_read_only })
        };
        let readers =
            (memory_bytes / BYTES_FOR_EACH_READER).clamp(READER_THREADS_MIN, READER_THREADS_MAX);
        Self {
            store: store(LIVE, memory_bytes),
            aside: store(ASIDE, memory_bytes / 4),
            readers: Arc::new(Pool::new("engine-read", readers)),
            writer: Arc::new(Pool::new("engine-write", 1)),
            cache_only: read_options(ReadTier::BlockCache),
            odds: Odds::default(),
        }
    }

    fn run<T: Send + 'static>(
        &self,
        pool: &Pool,
        job: impl FnOnce(&DB) -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let store = self.store.clone();
        pool.run(move || job(store.db.read().as_ref().ok_or(EngineError::Closed)?))
    }

    fn run_writing(&self, job: impl FnOnce(&DB) -> Result<()> + Send + 'static) -> Pending<()> {
        let is_read_only = self.store.is_read_only.load(Relaxed);
        self.run(
            &self.writer,
            move |db| if is_read_only { Err(EngineError::DiskFull) } else { job(db) },
        )
    }

    fn run_inline<T>(
        &self,
        job: impl FnOnce(&DB) -> std::result::Result<T, rust_rocksdb::Error>,
    ) -> Result<Cached<T>> {
        let db = self.store.db.try_read().ok_or(EngineError::Closed)?;
        let db = db.as_ref().ok_or(EngineError::Closed)?;
        if !self.odds.is_worth_trying() {
            return Ok(Cached::Cold);
        }
        let found = match job(db) {
            Ok(found) => Cached::Hit(found),
            Err(error) if error.kind() == ErrorKind::Incomplete => Cached::Cold,
            Err(error) => return Err(error.into()),
        };
        self.odds.record(&found);
        Ok(found)
    }
}

impl Engine for RocksEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let store = self.store.clone();
        self.writer.run(move || store.open())
    }

    fn wipe(&self) -> Pending<()> {
        let store = self.store.clone();
        self.writer.run(move || store.wipe())
    }

    fn set_aside(&self) -> Pending<()> {
        let store = self.store.clone();
        self.writer.run(move || store.set_aside())
    }

    fn aside(&self) -> Pending<Option<Rc<dyn Engine>>> {
        let engine: Rc<dyn Engine> = Rc::new(Self {
            store: self.aside.clone(),
            aside: self.aside.clone(),
            readers: self.readers.clone(),
            writer: self.writer.clone(),
            cache_only: read_options(ReadTier::BlockCache),
            odds: Odds::default(),
        });
        let aside = self.aside.clone();
        let exists = self.writer.run(move || Ok(!aside.all_aside()?.is_empty()));
        exists.map_ok(|exists| exists.then_some(engine)).boxed_local()
    }

    fn discard_aside(&self) -> Pending<()> {
        let aside = self.aside.clone();
        self.writer.run(move || {
            *aside.db.write() = None;
            aside.all_aside()?.iter().try_for_each(|path| aside.destroy(path))
        })
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.run_inline(|db| {
            let found = db.get_pinned_opt(key, &self.cache_only)?;
            Ok(found.inspect(|found| value.extend_from_slice(found)).is_some())
        })
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.run(&self.readers, move |db| keys.iter().map(|key| Ok(db.get(key)?)).collect())
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        self.run_inline(|db| scan(db, read_options(ReadTier::BlockCache), range, direction, visit))
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let (begin, end) = (range.start.to_vec(), range.end.to_vec());
        self.run(&self.readers, move |db| {
            let mut rows = Rows::default();
            scan(db, read_options(ReadTier::All), &begin..&end, direction, &mut |key, value| {
                rows.push(key, value, limit)
            })?;
            Ok(rows)
        })
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        self.run_writing(move |db| write(db, &*batch, &metadata))
    }

    fn make_durable(&self) -> Pending<()> {
        self.run_writing(|db| Ok(db.flush()?))
    }
}

impl Store {
    fn path(&self) -> PathBuf {
        self.folder.join(self.name)
    }

    fn trash(&self) -> PathBuf {
        self.folder.join("trash")
    }

    fn open(&self) -> Result<Option<Vec<u8>>> {
        let mut slot = self.db.write();
        *slot = None;
        remove_folder(&self.trash())?;
        std::fs::create_dir_all(self.path())?;
        self.path()
            .ancestors()
            .skip(1)
            .take(2)
            .filter(|folder| folder.is_dir())
            .try_for_each(sync_folder)?;
        let mut options = options::options(self.memory_bytes);
        options.add_event_listener(Shredder::start()?);
        options.add_event_listener(Tidier(self.tidy));
        if self.name == ASIDE {
            // A compaction that met a bad block would stop all writes.
            options.set_disable_auto_compactions(true);
            options.create_if_missing(false);
        }
        let opened = DB::open(&options, self.path()).map_err(EngineError::from);
        // Opening for writing takes a little space, and what is there should be readable without.
        self.is_read_only.store(matches!(opened, Err(EngineError::DiskFull)), Relaxed);
        let db = opened.or_else(|error| match error {
            EngineError::DiskFull => {
                // With no limit, RocksDB may pick a special read path that we never exercise.
                options.set_max_open_files(i32::MAX);
                DB::open_for_read_only(&options, self.path(), false).map_err(|_| error)
            }
            _ => Err(error),
        })?;
        let metadata = db.get(METADATA_KEY)?;
        *slot = Some(db);
        Ok(metadata)
    }

    fn wipe(&self) -> Result<()> {
        *self.db.write() = None;
        self.destroy(&self.path())
    }

    fn set_aside(&self) -> Result<()> {
        *self.db.write() = None;
        if self.path().try_exists()? {
            let taken = self.all_aside()?;
            let later = (2..).map(|number| format!("{ASIDE}-{number}"));
            let mut paths = [ASIDE.into()].into_iter().chain(later).map(|n| self.folder.join(n));
            let free = paths.find(|path| !taken.contains(path)).expect("the names never end");
            std::fs::rename(self.path(), free)?;
        }
        Ok(sync_folder(&self.folder)?)
    }

    fn all_aside(&self) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        if self.folder.try_exists()? {
            for entry in std::fs::read_dir(&self.folder)? {
                let name = entry?.file_name();
                if name.as_encoded_bytes().starts_with(ASIDE.as_bytes()) {
                    paths.push(self.folder.join(name));
                }
            }
        }
        Ok(paths)
    }

    /// Renames the folder first, so that a crash cannot leave half a database.
    fn destroy(&self, path: &Path) -> Result<()> {
        remove_folder(&self.trash())?;
        if path.try_exists()? {
            std::fs::rename(path, self.trash())?;
            sync_folder(&self.folder)?;
        }
        Ok(remove_folder(&self.trash())?)
    }
}

struct Tidier(fn());

impl EventListener for Tidier {
    fn on_flush_completed(&self, _: &FlushJobInfo) {
        self.0();
    }

    fn on_compaction_completed(&self, _: &CompactionJobInfo) {
        self.0();
    }
}

fn sync_folder(folder: &Path) -> std::io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}

fn remove_folder(folder: &Path) -> std::io::Result<()> {
    if folder.try_exists()? { std::fs::remove_dir_all(folder) } else { Ok(()) }
}

fn read_options(tier: ReadTier) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(tier);
    options
}

fn scan(
    db: &DB,
    mut options: ReadOptions,
    range: Range<&[u8]>,
    direction: Direction,
    visit: Visitor,
) -> std::result::Result<(), rust_rocksdb::Error> {
    options.set_iterate_range(range.clone());
    let mut cursor = db.raw_iterator_opt(options);
    match direction {
        Direction::Forward => cursor.seek(range.start),
        Direction::Reverse => cursor.seek_to_last(),
    }
    while cursor.item().is_some_and(|(key, value)| visit(key, value).is_continue()) {
        match direction {
            Direction::Forward => cursor.next(),
            Direction::Reverse => cursor.prev(),
        }
    }
    cursor.status()
}

fn write(db: &DB, batch: &dyn Batch, metadata: &[u8]) -> Result<()> {
    let mut changes = WriteBatch::with_capacity_bytes(batch.bytes() + metadata.len());
    for clear in batch.clears() {
        if clear.end.strip_suffix(&[0]) == Some(clear.start) {
            changes.delete(clear.start);
            continue;
        }
        match few_keys(db, clear.clone()) {
            Some(keys) => keys.iter().for_each(|(key, _)| changes.delete(key)),
            None => changes.delete_range(clear.start, clear.end),
        }
    }
    for (key, value) in batch.rows() {
        match value {
            Some(value) => changes.put(key, value),
            None => changes.delete(key),
        }
    }
    changes.put(METADATA_KEY, metadata);
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    Ok(db.write_opt(&changes, &options)?)
}

/// The keys of `range`, if they are few and cheap to find. A read that meets new range tombstones
/// has to sort them all, on the event loop, so small ranges are better cleared key by key.
fn few_keys(db: &DB, range: Range<&[u8]>) -> Option<Rows> {
    let mut options = read_options(ReadTier::BlockCache);
    options.set_max_skippable_internal_keys(4 * FEW_KEYS.rows as u64);
    let mut keys = Rows::default();
    scan(db, options, range, Direction::Forward, &mut |key, _| keys.push(key, &[], FEW_KEYS))
        .ok()?;
    (!keys.is_limited()).then_some(keys)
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
