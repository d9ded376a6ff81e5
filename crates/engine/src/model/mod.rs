//! An in-memory engine for the simulator: deterministic, and as unhelpful as the contract allows.

mod custody;
mod snapshots;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;

use crate::native::Twin;
use crate::{
    Batch, Cached, Direction, Engine, EngineError, Header, Limit, Pending, Place, Result, Rows,
    SimpleBatch, Visitor,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Open,
    Read,
    Write,
    Sync,
}

/// The simulator's say in how a model engine behaves over time.
pub trait Timing {
    /// Awaited twice for each operation, before and after it takes effect.
    fn delay(&self, operation: Operation) -> LocalBoxFuture<'static, ()>;
    /// Asked before each cached read, and before each row of a cached scan.
    fn is_cold(&self) -> bool;
}

/// A [`Timing`] in which nothing waits and everything is cached.
pub struct Immediate;

impl Timing for Immediate {
    fn delay(&self, _: Operation) -> LocalBoxFuture<'static, ()> {
        async {}.boxed_local()
    }

    fn is_cold(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Writes and syncs fail, until [`ModelDisk::heal`].
    Full,
    /// A write fails if its values have more bytes than this, until [`ModelDisk::heal`].
    RoomFor(usize),
    /// Likewise, together with the values that are stored before it.
    RoomInAll(usize),
    /// Everything fails, until [`ModelDisk::heal`].
    Io,
    /// Only reads fail, until [`ModelDisk::heal`].
    FailingReads,
    /// Snapshots cannot be saved, until [`ModelDisk::heal`].
    NoLinks,
    /// Stores cannot be moved, until [`ModelDisk::heal`].
    NoRenames,
    /// Reads that reach the range fail their checksum, until the store is destroyed.
    CorruptRange(Range<Vec<u8>>),
    /// Opening fails its checksum, until the store is destroyed.
    CorruptMetadata,
    /// The disk fails the reads that reach the range, until [`ModelDisk::heal`] or until the store is
    /// destroyed.
    UnreadableRange(Range<Vec<u8>>),
    /// Likewise for opening.
    UnreadableMetadata,
}

impl Fault {
    /// Whether the fault is in the stored data, and not in the device.
    fn is_damage(&self) -> bool {
        !matches!(
            self,
            Self::Full
                | Self::RoomFor(_)
                | Self::RoomInAll(_)
                | Self::Io
                | Self::FailingReads
                | Self::NoLinks
                | Self::NoRenames
        )
    }

    fn is_lasting(&self) -> bool {
        matches!(self, Self::CorruptRange(_) | Self::CorruptMetadata)
    }
}

/// What a model engine stores. It outlives the processes that use it; clones are the same disk.
#[derive(Clone, Default)]
pub struct ModelDisk(Rc<RefCell<Disk>>);

#[derive(Clone, Default)]
struct Disk {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    metadata: Option<Vec<u8>>,
    /// How to take back each write since the last sync, oldest first.
    unsynced: Vec<Undo>,
    faults: Vec<Fault>,
    open: bool,
    is_quarantined: bool,
    write_error: Option<EngineError>,
    /// Counts crashes and openings, so that work begun before one has no effect after it.
    epoch: u64,
    header: Option<Header>,
    /// The live store has the others.
    others: BTreeMap<Place, ModelDisk>,
    owner_files: Vec<String>,
    twin_seed: Option<u64>,
    twin: TwinSlot,
    snapshots: BTreeMap<String, ModelDisk>,
    has_been_harmed: bool,
    /// In a snapshot, what the twin has saved at the same moment.
    twin_files: Option<Arc<crate::files::MemoryFolder>>,
}

/// A store that has been copied or moved gets a new twin at its next write.
#[derive(Default)]
struct TwinSlot(Option<Twin>);

impl Clone for TwinSlot {
    fn clone(&self) -> Self {
        Self(None)
    }
}

#[derive(Clone)]
struct Undo {
    rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    metadata: Option<Vec<u8>>,
}

impl ModelDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// An engine over this disk, for one run of a process.
    pub fn engine(&self, timing: Rc<dyn Timing>) -> Rc<dyn Engine> {
        Rc::new(ModelEngine { disk: self.clone(), timing })
    }

    /// Has the native engine do the live store's work, on a faulty disk of its own. It then decides which reads are
    /// cold and which writes survive a crash. If any of its answers is not the model's, it panics.
    pub fn add_native_twin(&self, seed: u64) {
        self.0.borrow_mut().twin_seed = Some(seed);
    }

    /// Closes the engine and loses the newest of the writes that are not durable. Any random
    /// number will do for `random`, which picks how many survive; with 0, none does.
    pub fn crash(&self, random: u64) {
        let mut disk = self.0.borrow_mut();
        let survivors = random % (disk.unsynced.len() as u64 + 1);
        disk.close(survivors as usize);
        disk.neighbours().for_each(|other| other.crash(random));
    }

    /// An independent disk that holds what is durable on this one now.
    pub fn snapshot(&self) -> Self {
        let mut copy = self.0.borrow().clone();
        copy.close(0);
        copy.has_been_harmed = true;
        let others = copy.others.values_mut().chain(copy.snapshots.values_mut());
        others.for_each(|other| *other = other.snapshot());
        Self(Rc::new(RefCell::new(copy)))
    }

    pub fn inject(&self, fault: Fault) {
        let mut disk = self.0.borrow_mut();
        for other in disk.neighbours().filter(|_| !fault.is_damage()) {
            other.inject(fault.clone());
        }
        disk.faults.push(fault);
        disk.has_been_harmed = true;
    }

    /// Ends the faults that leave no damage behind.
    pub fn heal(&self) {
        let mut disk = self.0.borrow_mut();
        disk.faults.retain(Fault::is_lasting);
        disk.neighbours().for_each(Self::heal);
    }

    /// Whether this disk is a copy, has ever had a fault, or has had a store moved.
    pub fn has_been_harmed(&self) -> bool {
        self.0.borrow().has_been_harmed
    }

    /// Whether injected corruption is still on the disk.
    pub fn is_corrupt(&self) -> bool {
        self.0.borrow().faults.iter().any(Fault::is_damage)
            || self.quarantined().iter().any(Self::is_corrupt)
    }
}

impl Disk {
    /// All else that is on the live store's device.
    fn neighbours(&self) -> impl Iterator<Item = &ModelDisk> {
        self.others.values().chain(self.snapshots.values())
    }

    fn roll_back(&mut self, survivors: usize) {
        for undo in std::mem::take(&mut self.unsynced).into_iter().skip(survivors).rev() {
            for (key, value) in undo.rows.into_iter().rev() {
                self.put(key, value);
            }
            self.metadata = undo.metadata;
        }
    }

    fn write_to_twin(&mut self, batch: &dyn Batch) {
        let Some(seed) = self.twin_seed else { return };
        let twin = self.twin.0.get_or_insert_with(|| {
            let mut twin = Twin::new(seed ^ self.epoch);
            let rows =
                self.rows.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect();
            twin.write(SimpleBatch { clears: Vec::new(), rows });
            twin.make_durable();
            twin
        });
        twin.write(SimpleBatch {
            clears: batch.clears().map(|clear| clear.start.into()..clear.end.into()).collect(),
            rows: batch.rows().map(|(key, value)| (key.into(), value.map(Vec::from))).collect(),
        });
    }

    fn close(&mut self, survivors: usize) {
        match self.twin.0.take_if(|_| self.open) {
            Some(mut twin) => {
                self.roll_back(twin.crash());
                twin.check_all(&self.rows);
                self.twin.0 = Some(twin);
            }
            None => self.roll_back(survivors),
        }
        self.open = false;
        self.write_error = None;
        self.epoch += 1;
    }

    /// Closes the store and takes it out, leaving an empty one.
    fn take_store(&mut self) -> Result<Self> {
        self.close(0);
        self.check_device()?;
        let faults = self.faults.clone();
        self.faults.retain(|fault| !fault.is_damage());
        let (rows, metadata) = (std::mem::take(&mut self.rows), self.metadata.take());
        self.twin.0 = None;
        let header = self.header.take();
        Ok(Self { rows, metadata, header, faults, is_quarantined: true, ..Self::default() })
    }

    fn put(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        match value {
            Some(value) => self.rows.insert(key, value),
            None => self.rows.remove(&key),
        }
    }

    fn check_device(&self) -> Result<()> {
        if self.faults.contains(&Fault::Io) {
            Err(EngineError::Io("injected".into()))
        } else {
            Ok(())
        }
    }

    fn check_open(&self) -> Result<()> {
        if self.open { self.check_device() } else { Err(EngineError::Closed) }
    }

    fn check_writable(&mut self) -> Result<()> {
        let full = self.faults.contains(&Fault::Full).then_some(EngineError::DiskFull);
        self.write_error = self.write_error.take().or(self.check_open().err()).or(full);
        self.write_error.clone().map_or(Ok(()), Err)
    }

    fn check_readable(&self, first: &[u8], last: &[u8]) -> Result<()> {
        self.check_open()?;
        if self.faults.contains(&Fault::FailingReads) {
            return Err(EngineError::Io("injected".into()));
        }
        let touches = |bad: &Range<Vec<u8>>| first < &bad.end[..] && &bad.start[..] <= last;
        self.faults.iter().try_for_each(|fault| match fault {
            Fault::CorruptRange(bad) if touches(bad) => {
                Err(EngineError::Corrupt("injected".into()))
            }
            Fault::UnreadableRange(bad) if touches(bad) => Err(self.bad_sector()),
            _ => Ok(()),
        })
    }

    fn bad_sector(&self) -> EngineError {
        let error = if self.is_quarantined { EngineError::Io } else { EngineError::Corrupt };
        error("injected".into())
    }

    fn get(&self, key: &[u8]) -> Result<Option<&Vec<u8>>> {
        self.check_readable(key, key)?;
        self.twin.0.iter().for_each(|twin| twin.check_get(key, self.rows.get(key)));
        Ok(self.rows.get(key))
    }

    fn range(
        &self,
        begin: &[u8],
        end: &[u8],
    ) -> impl DoubleEndedIterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.rows.range::<[u8], _>((Bound::Included(begin), Bound::Excluded(end)))
    }

    fn scan(&self, begin: &[u8], end: &[u8], direction: Direction, visit: Visitor) -> Result<()> {
        let Some(twin) = &self.twin.0 else { return self.scan_rows(begin, end, direction, visit) };
        let (mut rows, mut is_whole) = (Vec::new(), true);
        self.scan_rows(begin, end, direction, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            visit(key, value).map_break(|()| is_whole = false)
        })?;
        twin.check_scan(begin..end, direction, &rows, is_whole);
        Ok(())
    }

    /// The model follows the twin's scan, to check it, and to fail where it has been damaged.
    fn scan_twins_cache(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Option<Result<Cached<()>>> {
        let (twin, mut expected) = (self.twin.0.as_ref()?, self.range(range.start, range.end));
        let mut next = || self.next_row(&mut expected, range.clone(), direction);
        let mut stopped = None;
        let cached = twin.scan_cached(range.clone(), direction, &mut |key, value| {
            let row = next().inspect(|it| {
                assert!(*it == Some((key, value)), "the native engine has a wrong row at {key:?}")
            });
            let flow = if row.is_ok() { visit(key, value) } else { ControlFlow::Break(()) };
            flow.map_break(|()| stopped = Some(row.map(drop)))
        });
        let outcome = stopped.unwrap_or_else(|| match cached {
            Cached::Cold => Ok(()),
            Cached::Hit(()) => {
                next().map(|it| assert!(it.is_none(), "the native engine lacks {it:?}"))
            }
        });
        Some(outcome.map(|()| cached))
    }

    fn next_row<'a>(
        &self,
        rows: &mut impl DoubleEndedIterator<Item = (&'a Vec<u8>, &'a Vec<u8>)>,
        Range { start, end }: Range<&[u8]>,
        direction: Direction,
    ) -> Result<Option<(&'a [u8], &'a [u8])>> {
        let row = if direction == Direction::Forward { rows.next() } else { rows.next_back() };
        match (row, direction) {
            (Some((key, _)), Direction::Forward) => self.check_readable(start, key)?,
            (Some((key, _)), Direction::Reverse) => self.check_readable(key, end)?,
            (None, _) => self.check_readable(start, end)?,
        }
        Ok(row.map(|(key, value)| (&key[..], &value[..])))
    }

    fn scan_rows(
        &self,
        begin: &[u8],
        end: &[u8],
        direction: Direction,
        visit: Visitor,
    ) -> Result<()> {
        let mut rows = self.range(begin, end);
        while let Some((key, value)) = self.next_row(&mut rows, begin..end, direction)?
            && visit(key, value).is_continue()
        {}
        Ok(())
    }

    fn write(&mut self, batch: &dyn Batch, metadata: Vec<u8>) -> Result<()> {
        assert!(batch.clears().all(|clear| clear.start < clear.end), "empty clear");
        assert!(batch.clears().is_sorted_by(|a, b| a.end <= b.start), "clears out of order");
        assert!(batch.rows().is_sorted_by(|a, b| a.0 < b.0), "rows out of order");
        let bytes = || batch.rows().filter_map(|(_, value)| value).map(<[u8]>::len).sum::<usize>();
        let lacks_room = |fault: &Fault| match *fault {
            Fault::RoomFor(room) => room < bytes(),
            Fault::RoomInAll(room) => {
                room < bytes() + self.rows.values().map(Vec::len).sum::<usize>()
            }
            _ => false,
        };
        if self.faults.iter().any(lacks_room) {
            self.write_error.get_or_insert(EngineError::DiskFull);
        }
        self.check_writable()?;
        self.write_to_twin(batch);
        let mut undo = Undo { rows: Vec::new(), metadata: self.metadata.replace(metadata) };
        for clear in batch.clears() {
            let cleared =
                self.rows.extract_if(clear.start.to_vec()..clear.end.to_vec(), |_, _| true);
            undo.rows.extend(cleared.map(|(key, value)| (key, Some(value))));
        }
        for (key, value) in batch.rows() {
            undo.rows.push((key.to_vec(), self.put(key.to_vec(), value.map(<[u8]>::to_vec))));
        }
        self.unsynced.push(undo);
        Ok(())
    }
}

struct ModelEngine {
    disk: ModelDisk,
    timing: Rc<dyn Timing>,
}

impl ModelEngine {
    fn run<T: 'static>(
        &self,
        operation: Operation,
        effect: impl FnOnce(&mut Disk) -> Result<T> + 'static,
    ) -> Pending<T> {
        let (disk, timing) = (self.disk.0.clone(), self.timing.clone());
        let epoch = disk.borrow().epoch;
        Box::pin(async move {
            timing.delay(operation).await;
            if disk.borrow().epoch != epoch {
                return Err(EngineError::Closed);
            }
            let result = effect(&mut disk.borrow_mut());
            timing.delay(operation).await;
            result
        })
    }
}

impl Engine for ModelEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        self.run(Operation::Open, |disk| {
            disk.close(0);
            disk.check_device()?;
            if disk.faults.contains(&Fault::CorruptMetadata) {
                return Err(EngineError::Corrupt("injected".into()));
            }
            if disk.faults.contains(&Fault::UnreadableMetadata) {
                return Err(disk.bad_sector());
            }
            disk.open = true;
            Ok(disk.metadata.clone())
        })
    }

    fn close(&self) -> Pending<()> {
        self.disk.0.borrow_mut().close(0);
        async { Ok(()) }.boxed_local()
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        let disk = self.disk.0.borrow();
        if disk.twin.0.as_ref().map_or_else(|| self.timing.is_cold(), |twin| twin.is_cold(key)) {
            return Ok(Cached::Cold);
        }
        Ok(Cached::Hit(disk.get(key)?.inspect(|found| value.extend_from_slice(found)).is_some()))
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.run(Operation::Read, move |disk| {
            keys.iter().map(|key| Ok(disk.get(key)?.cloned())).collect()
        })
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        direction: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        if let Some(scanned) =
            self.disk.0.borrow().scan_twins_cache(range.clone(), direction, visit)
        {
            return scanned;
        }
        let mut cold = self.timing.is_cold();
        if !cold {
            self.disk.0.borrow().scan(range.start, range.end, direction, &mut |key, value| {
                cold = self.timing.is_cold();
                if cold { ControlFlow::Break(()) } else { visit(key, value) }
            })?;
        }
        Ok(if cold { Cached::Cold } else { Cached::Hit(()) })
    }

    fn scan(&self, range: Range<&[u8]>, direction: Direction, limit: Limit) -> Pending<Rows> {
        let (begin, end) = (range.start.to_vec(), range.end.to_vec());
        self.run(Operation::Read, move |disk| {
            let mut rows = Rows::default();
            disk.scan(&begin, &end, direction, &mut |key, value| rows.push(key, value, limit))?;
            Ok(rows)
        })
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        self.run(Operation::Write, move |disk| disk.write(&*batch, metadata))
    }

    fn snapshots(&self) -> Rc<dyn crate::Snapshots> {
        Rc::new(Self { disk: self.disk.clone(), timing: self.timing.clone() })
    }

    fn make_durable(&self) -> Pending<()> {
        self.run(Operation::Sync, |disk| {
            disk.check_writable()?;
            disk.unsynced.clear();
            disk.twin.0.iter_mut().for_each(Twin::make_durable);
            Ok(())
        })
    }
}
