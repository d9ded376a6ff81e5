//! The [`Engine`] over a [`Store`] on a real disk: which thread does what.
//!
//! The event loop searches what is in memory, and reads large values through io_uring. Reads of paged-out leaves go
//! to a pool. Writes have one thread, and so have the index's upkeep and the collector.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::RwLock;
use tokio::sync::Semaphore;

use super::budget::Budget;
use super::conversion::{self, OldLayout};
use super::file_age;
use super::index::{Get, Query, Scan, ScanStep};
use super::records::{Diagnose, Reach};
use super::scrub::{self, Scrubber};
use super::snapshot_folders::SnapshotFolders;
use super::store::{Condition, Setting, Store};
use super::writer::Written;
use crate::custody::folders::{create_store, path_of};
use crate::files::{Pace, RealFolder};
use crate::pool::Pool;
use crate::values::Reader;
use crate::volume::{claim::claimant, deleter::Deleter, sectors};
use crate::{
    Batch, Cached, Direction, Engine, EngineError, Folders, Limit, Pending, Place, Result, Rows,
    SNAPSHOT_MEMORY_DIVISOR, Visitor,
};

const READER_THREADS_MAX: usize = 8;
/// How soon the background threads notice what no write tells them of: hot partitions, and room on the disk.
const IDLE_POLL: Duration = Duration::from_millis(250);
/// The time that a step of the collector has to spare, while its debt is small.
const COLLECTOR_SPARE: Duration = Duration::from_millis(60);

#[derive(Clone)]
pub struct NativeEngine {
    slot: Arc<Slot>,
    values: Reader,
    /// In bytes. A read that gets none drops what it has found, and waits to search again on a thread.
    answer_room: Arc<Semaphore>,
    readers: Rc<Pool>,
    urgent_readers: Rc<Pool>,
    /// One thread, so that opening waits for a write that its caller has given up on.
    writer: Rc<Pool>,
}

/// The folder of one store, which may be open.
struct Slot {
    path: PathBuf,
    condition: Condition,
    own_budget: Budget,
    /// See [`Engine::set_cache_bytes`].
    cache_bytes: AtomicUsize,
    /// See [`Engine::lend`].
    lent_bytes: AtomicUsize,
    /// All stores of a folder share it.
    old_layout: Arc<OnceLock<OldLayout>>,
    purge_after: OnceLock<Duration>,
    scrub_rest: OnceLock<Duration>,
    /// Locked for writing only to open and close.
    open: RwLock<Option<Running>>,
}

struct Running {
    store: Arc<Store>,
    scrubber: Arc<Scrubber>,
    pace: Pace,
    must_stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl NativeEngine {
    pub const GARBAGE_SHARE: f64 = super::budget::GARBAGE_SHARE;

    /// A closed engine that keeps the live store of `folder`, and uses about `memory_bytes`. With less than
    /// `disk_reserve_bytes` free, the node's cluster refuses commits.
    pub fn new(folder: impl Into<PathBuf>, memory_bytes: usize, disk_reserve_bytes: u64) -> Self {
        Self::scale_model(&folder.into(), memory_bytes, disk_reserve_bytes, 1)
    }

    /// For benchmarks: a store that stands for one `scale` times as large, whose engine has `memory_bytes`. It gets
    /// that much less memory and journal, so that its index is flushed and paged out as the large one's would be.
    pub fn scale_model(
        folder: &Path,
        memory_bytes: usize,
        disk_reserve_bytes: u64,
        scale: usize,
    ) -> Self {
        let budget = Budget { scale, ..Budget::new(memory_bytes, disk_reserve_bytes) };
        Self::over(Slot::new(
            path_of(folder, Place::Live),
            Condition::Sound,
            budget,
            Arc::default(),
        ))
    }

    /// What the live store has written since it was opened.
    pub fn written(&self) -> Result<Written> {
        self.slot.blocking(|running| Ok(running.store.writer.lock().written))
    }

    /// What the runs of the live store take.
    pub fn index_bytes(&self) -> Result<u64> {
        self.slot
            .inline(|store| store.index.partitions.read().iter().map(|it| it.run_bytes()).sum())
    }

    /// Has a new engine leave `share` bytes of garbage for each live one, in place of [`Self::GARBAGE_SHARE`].
    pub fn tolerating_garbage(mut self, share: f64) -> Self {
        Arc::get_mut(&mut self.slot).expect("it is new").own_budget.garbage_share = share;
        self
    }

    /// Lets the stores of this folder be RocksDB's. Otherwise such a store is refused, and left as it is.
    pub fn converting(self, layout: OldLayout) -> Self {
        self.slot.old_layout.get_or_init(|| layout);
        self
    }

    /// Has the live store [purged](super::purge) whenever one of its files is this old.
    pub fn purging_after(self, age: Duration) -> Self {
        self.slot.purge_after.get_or_init(|| age);
        self
    }

    /// Has the live store rest for this long, and not half an hour, before each [scrub].
    pub fn scrubbing_after(self, rest: Duration) -> Self {
        self.slot.scrub_rest.get_or_init(|| rest);
        self
    }

    /// Makes snapshots' engines. They have other threads than this one, so that no live read waits behind theirs.
    /// But they share those, since each thread costs megabytes.
    pub(super) fn for_snapshots(&self) -> Box<dyn Fn(PathBuf) -> Self> {
        let (live, condition) = (self.slot.own_budget, Condition::Damaged);
        let budget = Budget { memory_bytes: live.memory_bytes / SNAPSHOT_MEMORY_DIVISOR, ..live };
        let shared = Self::over(self.slot.beside(PathBuf::new(), condition, budget));
        Box::new(move |path| Self {
            slot: shared.slot.beside(path, condition, budget),
            ..shared.clone()
        })
    }

    pub(super) fn between_writes(
        &self,
        job: impl FnOnce(&Store) -> Result<()> + Send + 'static,
    ) -> Pending<()> {
        self.change(|slot| slot.blocking(|running| job(&running.store)))
    }

    fn over(slot: Arc<Slot>) -> Self {
        let budget = slot.own_budget;
        Self {
            slot,
            values: Reader::default(),
            answer_room: Semaphore::new(budget.answer_bytes()).into(),
            readers: Pool::new("engine-read", READER_THREADS_MAX).into(),
            urgent_readers: Pool::new("engine-urgent", READER_THREADS_MAX).into(),
            writer: Pool::new("engine-write", 1).into(),
        }
    }

    /// The custody of all stores in this engine's folder. The damaged ones share its threads, and together get a
    /// quarter as much memory.
    pub fn into_custody(self) -> Folders {
        let root = self.slot.path.parent().expect("a store is in a folder of stores").into();
        let (live, budget) = (Rc::new(self.clone()), self.slot.own_budget);
        let damaged = move |path: PathBuf, sharers: usize| -> Rc<dyn Engine> {
            let condition = match path.file_name().and_then(|name| Place::parse(name.to_str()?)) {
                Some(Place::Kept(_)) => Condition::SetAside,
                _ => Condition::Damaged,
            };
            let budget = budget.for_quarantine(sharers);
            Rc::new(Self { slot: self.slot.beside(path, condition, budget), ..self.clone() })
        };
        Folders::new(root, live, Box::new(damaged))
    }

    fn read<Q: Query>(&self, pool: &Rc<Pool>, query: Q) -> Pending<Q::Answer> {
        let (slot, pool, values) = (self.slot.clone(), pool.clone(), self.values.clone());
        let is_urgent = Rc::ptr_eq(&pool, &self.urgent_readers);
        let searched = slot.inline(|store| query.search(&store.index, Reach::Cache));
        let bytes_max = slot.own_budget.answer_bytes();
        let on_a_thread =
            move || pool.run(move || slot.blocking(|running| running.store.index.answer(&query)));
        let Ok(Ok((mut answer, reads))) = searched else { return on_a_thread() };
        if reads.is_empty() {
            return Box::pin(async { Ok(answer) });
        }
        let bytes =
            if is_urgent { 0 } else { Q::bytes(&answer).max(reads.bytes()).min(bytes_max) as u32 };
        let Ok(room) = self.answer_room.clone().try_acquire_many_owned(bytes) else {
            let room = self.answer_room.clone().acquire_many_owned(bytes);
            return Box::pin(async move {
                let _room = room.await;
                on_a_thread().await
            });
        };
        Box::pin(async move {
            let _room = room;
            match values.run(reads, |place, value| Q::fill(&mut answer, place, value)).await {
                // A thread finds out whether it is a bad sector.
                Err(EngineError::Io(_)) => on_a_thread().await,
                outcome => outcome.map(|()| answer),
            }
        })
    }

    fn change<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Slot) -> Result<T> + Send + 'static,
    ) -> Pending<T> {
        let slot = self.slot.clone();
        self.writer.run(move || job(&slot))
    }
}

impl Engine for NativeEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        self.change(Slot::open)
    }

    fn close(&self) -> Pending<()> {
        self.change(|slot| {
            *slot.open.write() = None;
            Ok(())
        })
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.slot.inline(|store| store.index.get_cached(key, value))
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.read(&self.readers, Get(keys))
    }

    fn get_urgently(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.read(&self.urgent_readers, Get(keys))
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        self.slot.inline(|store| store.index.scan_cached(range, direction, visit))
    }

    fn copy_cached(
        &self,
        range: Range<&[u8]>,
        rows: &mut Rows,
        limit: Limit,
    ) -> Result<Cached<()>> {
        let push = |key: &[u8], value: &[u8]| rows.push(key, value, limit);
        self.slot.inline(|store| store.index.scan_cached(range, Direction::Forward, push))
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let engine = self.clone();
        let step = move |range, limit| {
            engine.read(&engine.readers, ScanStep(Scan(range, direction, limit)))
        };
        let first = step(range.start.into()..range.end.into(), limit);
        Box::pin(async move {
            let (mut rows, mut left) = first.await?;
            while let Some(range) = left {
                let more;
                (more, left) = step(range, rows.rest_of(limit)).await?;
                more.iter().for_each(|(key, value)| _ = rows.push(key, value, limit));
            }
            Ok(rows)
        })
    }

    fn scan_stored(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        limit: Limit,
    ) -> Pending<Rows> {
        let (slot, scan) =
            (self.slot.clone(), Scan(range.start.into()..range.end.into(), direction, limit));
        self.readers.run(move || {
            slot.blocking(|running| running.scrubber.scan_stored(&running.store, &scan))
        })
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        self.change(move |slot| {
            slot.blocking(|running| {
                running.store.set_budget(slot.budget());
                let write = || running.store.write(&*batch, &metadata);
                running.pace.spread_over_rest(batch.bytes(), write).inspect(|()| running.wake())
            })
        })
    }

    fn make_durable(&self) -> Pending<()> {
        self.change(|slot| slot.blocking(|running| running.store.make_durable()))
    }

    fn snapshots(&self) -> Rc<dyn crate::Snapshots> {
        Rc::new(SnapshotFolders::new(self.clone(), self.slot.path.clone()))
    }

    fn set_cache_bytes(&self, bytes: usize) {
        self.slot.cache_bytes.store(bytes, Relaxed);
    }

    fn lend(&self, bytes: usize) -> Pending<()> {
        self.slot.lent_bytes.store(bytes, Relaxed);
        self.change(|slot| {
            slot.blocking(|Running { store, .. }| {
                store.set_budget(slot.budget());
                let fits = || store.writer.lock().fits_in_memory();
                while !fits() && store.tend(&|| {}) {}
                Ok(())
            })
        })
    }

    fn debt_bytes(&self) -> u64 {
        self.slot.inline(Store::debt_bytes).unwrap_or(0)
    }
}

impl Slot {
    fn new(
        path: PathBuf,
        condition: Condition,
        budget: Budget,
        old_layout: Arc<OnceLock<OldLayout>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            path,
            condition,
            own_budget: budget,
            cache_bytes: 0.into(),
            lent_bytes: 0.into(),
            old_layout,
            purge_after: OnceLock::new(),
            scrub_rest: OnceLock::new(),
            open: RwLock::default(),
        })
    }

    /// Another store of the same folder.
    fn beside(&self, path: PathBuf, condition: Condition, budget: Budget) -> Arc<Self> {
        Self::new(path, condition, budget, self.old_layout.clone())
    }

    fn open(&self) -> Result<Option<Vec<u8>>> {
        let mut open = self.open.write();
        *open = None;
        if self.condition == Condition::Sound {
            create_store(&self.path)?;
        }
        let store = conversion::open(&self.path, self.setting()?, self.old_layout.get())?;
        let metadata = store.metadata();
        let mut running = Running::start(store)?;
        if let Some(&age) = self.purge_after.get() {
            let (store, must_stop) = (running.store.clone(), running.must_stop.clone());
            let path = self.path.clone();
            let watch = move || file_age::purge_when_old(&store, &path, age, &must_stop);
            running.threads.push(thread::Builder::new().name("engine-age".into()).spawn(watch)?);
        }
        if self.condition == Condition::Sound {
            let Running { store, scrubber, must_stop, .. } = &running;
            let (store, scrubber, must_stop) = (store.clone(), scrubber.clone(), must_stop.clone());
            let rest = *self.scrub_rest.get_or_init(|| scrub::REST);
            let scrub = move || scrubber.run(&store, rest, &must_stop);
            running.threads.push(thread::Builder::new().name("engine-scrub".into()).spawn(scrub)?);
        }
        *open = Some(running);
        Ok(metadata)
    }

    fn budget(&self) -> Budget {
        let own_bytes = self.own_budget.memory_bytes;
        let all_bytes = own_bytes + self.cache_bytes.load(Relaxed);
        let memory_bytes =
            all_bytes.saturating_sub(self.lent_bytes.load(Relaxed)).max(own_bytes / 4);
        Budget { memory_bytes, ..self.own_budget }
    }

    fn setting(&self) -> Result<Setting> {
        let (path, deleter) = (self.path.clone(), Deleter::start()?);
        let diagnose: Diagnose = match self.condition {
            Condition::Sound => Arc::new(move |read| sectors::read(&path, read)),
            Condition::Damaged | Condition::SetAside => Arc::new(|read| read()),
        };
        Ok(Setting {
            folder: RealFolder::new(&self.path),
            budget: self.budget(),
            condition: self.condition,
            diagnose,
            claim: Box::new(claimant(self.path.clone(), self.own_budget.disk_reserve_bytes)),
            free: Box::new(move |removed| deleter.free(removed)),
        })
    }

    #[inline]
    fn inline<T>(&self, job: impl FnOnce(&Store) -> T) -> Result<T> {
        let open = self.open.try_read().ok_or(EngineError::Closed)?;
        Ok(job(&open.as_ref().ok_or(EngineError::Closed)?.store))
    }

    fn blocking<T>(&self, job: impl FnOnce(&Running) -> Result<T>) -> Result<T> {
        job(self.open.read().as_ref().ok_or(EngineError::Closed)?)
    }
}

impl Running {
    fn start(store: Store) -> std::io::Result<Self> {
        let mut running = Self {
            store: store.into(),
            scrubber: Arc::default(),
            pace: Pace::default(),
            must_stop: Arc::default(),
            threads: Vec::new(),
        };
        for (name, step) in [
            ("engine-tend", (|store, _| store.tend(&|| {})) as fn(&Store, &Pace) -> bool),
            ("engine-collect", collect_gently),
        ] {
            let (store, must_stop) = (running.store.clone(), running.must_stop.clone());
            let pace = running.pace.clone();
            running.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
                while !must_stop.load(Relaxed) {
                    if !step(&store, &pace) {
                        thread::park_timeout(IDLE_POLL);
                    }
                }
            })?);
        }
        Ok(running)
    }

    fn wake(&self) {
        self.threads.iter().for_each(|it| it.thread().unpark());
    }
}

/// Garbage can wait for some seconds, and a disk that is congested often recovers by then.
fn collect_gently(store: &Store, pace: &Pace) -> bool {
    let step = || store.collect(&|| {});
    if store.is_collecting_urgent() {
        return step();
    }
    let step_bytes = store.writer.lock().budget.step_bytes();
    !pace.is_congested() && pace.spread(step_bytes, COLLECTOR_SPARE, step).0
}

/// A closed store has no thread, and holds no file open.
impl Drop for Running {
    fn drop(&mut self) {
        self.must_stop.store(true, Relaxed);
        self.wake();
        self.threads
            .drain(..)
            .for_each(|it| it.join().expect("a thread of the engine has panicked"));
    }
}
