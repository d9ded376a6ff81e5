//! One node's disk: its folder of files, and its storage engine's.
//!
//! An operation on a file takes effect when it ends, even if its caller has lost interest, and
//! those that overlap end in any order. A crash leaves each one that is under way done, undone or,
//! if it is a write, torn: any of its sectors may be old, new or rubbish.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, LocalBoxFuture},
};
use ledgerline_engine::{
    Custody, Direction, Engine, Fault, Immediate, Limit, ModelDisk, Operation, Timing,
};
use ledgerline_protocol::{Key, KeyRange, Value};
use ledgerline_runtime::{Disk, File, probe};
use parking_lot::Mutex;

use super::{Latency, Process, SimRng, Timeline};

const SECTOR_BYTES: usize = 512;
const WRITES_REMEMBERED: usize = 32;
/// Larger writes are never undone, so that remembering them stays cheap.
const REMEMBERED_BYTES_MAX: usize = 64 << 10;
const CAPACITY_BYTES: u64 = 1 << 40;
const LABEL_PREFIX: &str = "founding-";

/// Faults that end without leaving damage.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskTrouble {
    /// Each operation takes about this much longer.
    Slow(Duration),
    /// Only this many bytes are free.
    Full(u64),
    /// This share of operations fail.
    Failing(f64),
}

/// What a drive held at some moment. The default is a blank one.
#[derive(Default)]
pub struct DiskImage {
    files: BTreeMap<String, Vec<u8>>,
    engine: ModelDisk,
    has_lost_label: bool,
}

impl DiskImage {
    /// The rows of `range` in all its stores that can be read, whoever's they are.
    pub async fn rows(&self, range: &KeyRange) -> BTreeSet<(Key, Value)> {
        let (mut rows, all) = (BTreeSet::new(), Limit { rows: usize::MAX, bytes: usize::MAX });
        for store in [self.engine.stores(|_| true), vec![self.engine.clone()]].concat() {
            let engine = store.snapshot().engine(Rc::new(Immediate));
            _ = engine.open().await;
            let found =
                engine.scan(&range.begin[..]..&range.end[..], Direction::Forward, all).await;
            let found = found.iter().flat_map(|found| found.iter());
            rows.extend(found.map(|(key, value)| (key.to_vec().into(), value.to_vec().into())));
        }
        rows
    }
}

pub struct Drive {
    folder: Folder,
    engine: ModelDisk,
    cold_chance: f64,
    has_had_trouble: Cell<bool>,
    has_lost_bytes: Cell<bool>,
}

#[derive(Clone)]
struct Folder(Arc<Mutex<State>>);

struct State {
    /// Runs operations to their end, whatever becomes of the process that began them.
    hardware: Process,
    timeline: Timeline,
    rng: SimRng,
    latency: Latency,
    trouble: Option<DiskTrouble>,
    files: BTreeMap<String, Contents>,
    /// Each is told whether it is being cut short.
    under_way: BTreeMap<u64, Effect>,
    operations: u64,
    /// The files in which a bit has been flipped, the byte's offset and its wrong value.
    flips: Vec<(Contents, usize, u8)>,
    /// The places in files that fail every read, until they are written again.
    bad_sectors: Vec<(Contents, usize)>,
    /// Whether every read of a file fails, while writes work.
    fails_reads: bool,
    /// Whether a fault has removed the node's label, and the node has not made another.
    has_lost_label: bool,
    /// The last writes: the file, the offset, and what was there before.
    overwritten: VecDeque<(Contents, usize, Vec<u8>)>,
}

type Contents = Arc<Mutex<Vec<u8>>>;
type Effect = Box<dyn FnOnce(&mut State, Ending) + Send>;

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Whole,
    Interrupted,
}

impl Drive {
    pub fn new(hardware: Process, timeline: Timeline, latency: Latency, cold_chance: f64) -> Self {
        let rng = hardware.rng().fork();
        let (trouble, files, under_way, operations, flips, bad_sectors) = Default::default();
        let state = State {
            hardware,
            timeline,
            rng,
            latency,
            trouble,
            files,
            under_way,
            operations,
            flips,
            bad_sectors,
            fails_reads: false,
            has_lost_label: false,
            overwritten: VecDeque::new(),
        };
        Self {
            folder: Folder(Arc::new(Mutex::new(state))),
            engine: ModelDisk::new(),
            cold_chance,
            has_had_trouble: false.into(),
            has_lost_bytes: false.into(),
        }
    }

    /// See [`ModelDisk::add_native_twin`].
    pub fn add_native_twin(&self) {
        self.engine.add_native_twin(self.folder.0.lock().rng.peek());
    }

    /// The folder and the engine, as `process` is given them.
    pub fn mount(&self, process: &Process) -> (Arc<dyn Disk>, Rc<dyn Engine>) {
        let mount = Mount { folder: self.folder.clone(), process: process.clone() };
        (Arc::new(mount), self.stores().live())
    }

    pub fn stores(&self) -> Rc<dyn Custody> {
        self.engine.custody(self.timing())
    }

    fn timing(&self) -> Rc<dyn Timing> {
        Rc::new(EngineTiming { folder: self.folder.clone(), cold_chance: self.cold_chance })
    }

    /// Those of the quarantined stores, and then that of the live one.
    pub fn engines(&self) -> Vec<Rc<dyn Engine>> {
        let stores = self.quarantined_stores().into_iter().chain([self.engine.clone()]);
        stores.map(|store| store.engine(self.timing())).collect()
    }

    pub fn crash(&self) {
        let state = &mut *self.folder.0.lock();
        self.engine.crash(state.rng.u64());
        for effect in std::mem::take(&mut state.under_way).into_values() {
            effect(state, Ending::Interrupted);
        }
    }

    pub fn trouble(&self) -> Option<DiskTrouble> {
        self.folder.0.lock().trouble
    }

    pub fn set_trouble(&self, trouble: Option<DiskTrouble>) {
        self.folder.0.lock().trouble = trouble;
        self.has_had_trouble
            .update(|it| it || !matches!(trouble, None | Some(DiskTrouble::Slow(_))));
        self.engine.heal();
        match trouble {
            Some(DiskTrouble::Full(0)) => self.engine.inject(Fault::Full),
            Some(DiskTrouble::Failing(1.0)) => self.engine.inject(Fault::Io),
            _ => {}
        }
    }

    /// Whether the drive has ever been full, failed or been replaced, or its live store was damaged or set aside.
    pub fn has_been_harmed(&self) -> bool {
        self.has_had_trouble.get() || self.engine.has_been_harmed()
    }

    /// Whether any synced file, apart from the engine's, may ever have been removed, damaged or put back.
    pub fn has_lost_bytes(&self) -> bool {
        self.has_lost_bytes.get()
    }

    pub fn saved_snapshots(&self) -> Vec<ModelDisk> {
        self.engine.saved_snapshots()
    }

    pub fn image(&self) -> DiskImage {
        let has_lost_label = self.has_lost_label();
        let files = &self.folder.0.lock().files;
        let files = files.iter().map(|(name, file)| (name.clone(), file.lock().clone())).collect();
        DiskImage { files, engine: self.engine.snapshot(), has_lost_label }
    }

    /// Only while no process has the drive mounted.
    pub fn restore(&mut self, image: &DiskImage) {
        self.has_lost_bytes.set(true);
        let copy =
            |(name, file): (&String, &Vec<u8>)| (name.clone(), Arc::new(file.clone().into()));
        self.folder.0.lock().files = image.files.iter().map(copy).collect();
        self.folder.0.lock().has_lost_label = image.has_lost_label;
        self.engine = image.engine.snapshot();
        self.set_trouble(self.trouble());
    }

    pub fn count_files(&self, prefix: &str) -> usize {
        self.file_names(prefix).len()
    }

    /// In order.
    pub fn file_names(&self, prefix: &str) -> Vec<String> {
        self.folder.0.lock().files.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    /// Whether any file, apart from the engine's, contains `bytes`.
    pub fn has_file_with(&self, bytes: &[u8]) -> bool {
        let files = &self.folder.0.lock().files;
        files.values().any(|file| file.lock().windows(bytes.len()).any(|it| it == bytes))
    }

    pub fn remove_files(&self, prefix: &str) {
        self.has_lost_bytes.set(true);
        self.folder.0.lock().files.retain(|name, _| !name.starts_with(prefix));
    }

    pub fn rename_file(&self, from: &str, to: &str) {
        self.has_lost_bytes.set(true);
        let files = &mut self.folder.0.lock().files;
        let file = files.remove(from).expect("the file is there");
        files.insert(to.into(), file);
    }

    /// Up to the last byte that is not zero, in the last file whose name begins with `prefix`.
    pub fn written_bytes(&self, prefix: &str) -> usize {
        let state = self.folder.0.lock();
        let file = state.files.iter().rfind(|(name, _)| name.starts_with(prefix));
        file.map_or(0, |(_, file)| unpadded_len(&file.lock()))
    }

    /// Likewise, for all such files together.
    pub fn all_written_bytes(&self, prefix: &str) -> usize {
        let state = self.folder.0.lock();
        let files = state.files.iter().filter(|(name, _)| name.starts_with(prefix));
        files.map(|(_, file)| unpadded_len(&file.lock())).sum()
    }

    pub fn flip_bit(&self) {
        self.has_lost_bytes.set(true);
        let State { rng, files, flips, .. } = &mut *self.folder.0.lock();
        let written = files.iter().filter(|(_, file)| !file.lock().is_empty());
        let Some((name, file)) = rng.pick_any(written) else { return };
        let mut bytes = file.lock();
        // Files may be padded, and a flip in the padding would teach us little.
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(bytes.len(), |last| last + 1);
        let offset = used - rng.magnitude(1.0, used as f64) as usize;
        let offset = rng.pick(&[offset, rng.below(used)]);
        bytes[offset] ^= 1 << rng.below(8);
        flips.push((file.clone(), offset, bytes[offset]));
        tracing::info!(name, offset, used, "flipped a bit");
    }

    pub fn fail_reads(&self, fails_reads: bool) {
        self.has_lost_bytes.set(true);
        self.folder.0.lock().fails_reads = fails_reads;
    }

    /// Makes a sector unreadable, in each file whose name begins with `prefix`.
    pub fn spoil_sector(&self, prefix: &str, offset: usize) {
        self.has_lost_bytes.set(true);
        let State { files, bad_sectors, .. } = &mut *self.folder.0.lock();
        let named = files.iter().filter(|(name, _)| name.starts_with(prefix));
        bad_sectors.extend(named.map(|(_, file)| (file.clone(), offset)));
    }

    pub fn spoil_some_sectors(&self) {
        self.has_lost_bytes.set(true);
        let State { rng, files, bad_sectors, .. } = &mut *self.folder.0.lock();
        for file in (0..rng.pick(&[1, 3, 10])).filter_map(|_| rng.pick_any(files.values())) {
            bad_sectors.push((file.clone(), rng.below(file.lock().len().max(1))));
        }
    }

    pub fn mend_sectors(&self) {
        self.folder.0.lock().bad_sectors.clear();
    }

    /// Flips many bits in some files, anywhere or near their ends.
    pub fn rot(&self) {
        self.has_lost_bytes.set(true);
        let state = &mut *self.folder.0.lock();
        for _ in 0..state.rng.pick(&[1, 1, 3, 10]) {
            let Some(name) = state.pick_file() else { continue };
            let (rng, file) = (&state.rng, &state.files[&name]);
            let (mut bytes, is_near_end) = (file.lock(), rng.chance(0.5));
            let used = Vec::from_iter((0..bytes.len()).rev().filter(|&at| bytes[at] != 0));
            tracing::info!(name, is_near_end, "rot");
            for _ in 0..rng.pick(&[1, 3, 30]).min(used.len()) {
                let near_end = used[rng.magnitude(1.0, used.len() as f64).max(1.0) as usize - 1];
                let at = if is_near_end { near_end } else { rng.pick(&used) };
                bytes[at] ^= 1 << rng.below(8);
                state.flips.push((file.clone(), at, bytes[at]));
            }
        }
    }

    /// Cuts a file short, or removes it. Only while no process has the drive mounted.
    pub fn cut_file(&self) {
        self.has_lost_bytes.set(true);
        let state = &mut *self.folder.0.lock();
        let Some(name) = state.pick_file() else { return };
        tracing::info!(name, "cut a file");
        let used = state.files[&name].lock().iter().rposition(|&byte| byte != 0);
        match used.map(|last| last + 1).filter(|_| state.rng.chance(0.5)) {
            Some(used) => {
                let lost = state.rng.magnitude(1.0, used as f64) as usize;
                state.files[&name].lock().truncate(used - lost);
            }
            None => _ = state.files.remove(&name),
        }
        state.has_lost_label |= name.starts_with(LABEL_PREFIX);
    }

    pub fn has_lost_label(&self) -> bool {
        self.folder.0.lock().has_lost_label
    }

    /// Undoes some of the last few writes, although they were synced.
    pub fn lose_writes(&self) {
        self.has_lost_bytes.set(true);
        let State { rng, overwritten, .. } = &mut *self.folder.0.lock();
        let (count, share) = (rng.pick(&[1, 1, 2, 3, 8, 32]), rng.pick(&[1.0, 1.0, 0.5]));
        for (file, at, old) in overwritten.drain(..).rev().take(count).filter(|_| rng.chance(share))
        {
            file.lock().iter_mut().skip(at).zip(old).for_each(|(byte, old)| *byte = old);
        }
    }

    pub fn corrupt_engine(&self, fault: Fault) {
        self.engine.inject(fault);
    }

    pub fn quarantined_stores(&self) -> Vec<ModelDisk> {
        self.engine.quarantined()
    }

    pub fn all_stores(&self) -> Vec<ModelDisk> {
        [self.engine.stores(|_| true), vec![self.engine.clone()]].concat()
    }

    pub fn disowned_stores(&self) -> Vec<ModelDisk> {
        self.engine.stores(|place| matches!(place, ledgerline_engine::Place::Unknown(_)))
    }

    /// Only while no process has the drive mounted.
    pub fn add_to_quarantine(&self, image: &DiskImage) {
        self.engine.add_to_quarantine(&image.engine);
    }

    /// Only while no process has the drive mounted.
    pub fn replace_stores(&mut self, image: &DiskImage) {
        self.engine = image.engine.snapshot();
    }

    /// Adds the files of `image` whose names begin with `prefix`.
    pub fn add_files(&self, image: &DiskImage, prefix: &str) {
        let files = image.files.iter().filter(|(name, _)| name.starts_with(prefix));
        let copies = files.map(|(name, file)| (name.clone(), Arc::new(file.clone().into())));
        self.folder.0.lock().files.extend(copies);
    }

    /// Copies the live store of `image` alone. Only while no process has the drive mounted.
    pub fn copy_live_store(&self, image: &DiskImage, to: ledgerline_engine::Place) {
        self.engine.copy_live_store(&image.engine, to);
    }

    /// See [`ModelDisk::remove_headers`]. Only while no process has the drive mounted.
    pub fn remove_headers(&self, owner_files: &[String]) {
        self.engine.remove_headers(owner_files);
    }

    /// Whether corruption is still on the drive, noticed or not.
    pub fn is_corrupt(&self) -> bool {
        let State { files, flips, bad_sectors, .. } = &mut *self.folder.0.lock();
        flips.retain(|(file, offset, wrong)| {
            files.values().any(|kept| Arc::ptr_eq(kept, file))
                && file.lock().get(*offset) == Some(wrong)
        });
        !flips.is_empty() || !bad_sectors.is_empty() || self.has_corrupt_store()
    }

    pub fn has_corrupt_store(&self) -> bool {
        self.engine.is_corrupt()
    }
}

impl State {
    /// Most often one that a recovery reads: a recent log segment, or the register.
    fn pick_file(&self) -> Option<String> {
        let (logs, twins): (Vec<_>, Vec<_>) =
            self.files.keys().partition(|it| it.starts_with("log-"));
        let name = match self.rng.below(5) {
            0 => logs.last(),
            1 => logs.iter().rev().nth(self.rng.below(3)),
            2 => self.rng.pick_any(&logs),
            3 => self.rng.pick_any(twins.iter().filter(|it| it.starts_with("register"))),
            _ => self.rng.pick_any(&twins),
        };
        name.map(|name| name.to_string())
    }

    fn draw_delay(&self) -> Duration {
        let usual = self.latency.draw(&self.rng);
        match self.trouble {
            Some(DiskTrouble::Slow(by)) => usual + Latency::steady(by).draw(&self.rng),
            _ => usual,
        }
    }

    fn check_device(&self) -> io::Result<()> {
        match self.trouble {
            Some(DiskTrouble::Failing(share)) if self.rng.chance(share) => {
                Err(io::Error::other("input/output error"))
            }
            _ => Ok(()),
        }
    }

    fn take_space(&mut self, bytes: usize) -> io::Result<()> {
        if let Some(DiskTrouble::Full(free)) = &mut self.trouble {
            *free = free.checked_sub(bytes as u64).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn write(&mut self, file: &Contents, at: usize, new: &[u8], how: Ending) -> io::Result<()> {
        let mut bytes = file.lock();
        let (old_len, end) = (bytes.len(), at + new.len());
        let result = self.check_device().and(self.take_space(end.saturating_sub(old_len)));
        bytes.resize(old_len.max(end), 0);
        self.bad_sectors
            .retain(|(bad, place)| !(Arc::ptr_eq(bad, file) && (at..end).contains(place)));
        if new.len() <= REMEMBERED_BYTES_MAX {
            if self.overwritten.len() == WRITES_REMEMBERED {
                self.overwritten.pop_front();
            }
            self.overwritten.push_back((file.clone(), at, bytes[at..end].to_vec()));
        }
        if how == Ending::Whole && result.is_ok() || self.rng.chance(0.2) {
            bytes[at..end].copy_from_slice(new);
            return result;
        }
        probe("disk: a write was torn");
        let (landed, rubbish) = (self.rng.fraction(), self.rng.pick(&[0.0, 0.3]));
        let mut from = at;
        while from < end {
            let to = (from + 1).next_multiple_of(SECTOR_BYTES).min(end);
            if self.rng.chance(landed) {
                bytes[from..to].copy_from_slice(&new[from - at..to - at]);
            } else if self.rng.chance(rubbish) {
                bytes[from..to].copy_from_slice(&self.rng.bytes(to - from));
            }
            from = to;
        }
        let len = self.rng.pick(&[old_len, bytes.len(), self.rng.within(old_len..=bytes.len())]);
        bytes.truncate(len);
        result
    }

    /// Changes the folder itself, which happens wholly or not at all.
    fn change<T>(
        &mut self,
        how: Ending,
        change: impl FnOnce(&mut BTreeMap<String, Contents>) -> Option<T>,
    ) -> io::Result<T> {
        let device = self.check_device();
        if (how == Ending::Interrupted || device.is_err()) && self.rng.chance(0.5) {
            return device.and(Err(io::ErrorKind::Interrupted.into()));
        }
        device.and(change(&mut self.files).ok_or(io::ErrorKind::NotFound.into()))
    }
}

#[derive(Clone)]
struct Mount {
    folder: Folder,
    process: Process,
}

impl Mount {
    fn begin<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut State, Ending) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (sender, result) = oneshot::channel();
        if !self.process.is_dead() {
            let mut state = self.folder.0.lock();
            state.operations += 1;
            let (id, folder) = (state.operations, self.folder.clone());
            state.under_way.insert(id, Box::new(|state, how| _ = sender.send(effect(state, how))));
            let delay = state.timeline.sleep(state.draw_delay());
            state.hardware.spawn(Box::pin(async move {
                delay.await;
                let state = &mut *folder.0.lock();
                if let Some(effect) = state.under_way.remove(&id) {
                    effect(state, Ending::Whole);
                }
            }));
        }
        result.map(|result| result.expect("only the dead are not answered")).boxed()
    }

    fn opened(
        &self,
        contents: BoxFuture<'static, io::Result<Contents>>,
    ) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let mount = self.clone();
        Box::pin(async { Ok(Arc::new(OpenFile { contents: contents.await?, mount }) as _) })
    }
}

impl Disk for Mount {
    fn list(&self) -> BoxFuture<'static, io::Result<Vec<String>>> {
        self.begin(|state, _| {
            state.check_device()?;
            Ok(state.rng.sample(state.files.keys().cloned(), usize::MAX))
        })
    }

    fn create(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let name = name.to_owned();
        self.opened(self.begin(|state, how| {
            state.take_space(1)?;
            let is_label = name.starts_with(LABEL_PREFIX);
            let created = state.change(how, |files| {
                let file = Contents::default();
                files.insert(name, file.clone());
                Some(file)
            });
            state.has_lost_label &= !(is_label && created.is_ok());
            created
        }))
    }

    fn open(&self, name: &str) -> BoxFuture<'static, io::Result<Arc<dyn File>>> {
        let name = name.to_owned();
        self.opened(self.begin(move |state, how| state.change(how, |f| f.get(&name).cloned())))
    }

    fn rename(&self, from: &str, to: &str) -> BoxFuture<'static, io::Result<()>> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.begin(move |state, how| {
            state.change(how, |files| files.remove(&from).map(|file| _ = files.insert(to, file)))
        })
    }

    fn remove(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let name = name.to_owned();
        let remove = move |files: &mut BTreeMap<_, Contents>| {
            files.remove(&name).map(|file| file.lock().clear())
        };
        self.begin(move |state, how| state.change(how, remove))
    }

    fn free_bytes(&self) -> u64 {
        match self.folder.0.lock().trouble {
            Some(DiskTrouble::Full(free)) => free,
            _ => CAPACITY_BYTES,
        }
    }
}

struct OpenFile {
    contents: Contents,
    mount: Mount,
}

impl File for OpenFile {
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        let contents = self.contents.clone();
        self.mount.begin(move |state, _| {
            state.check_device()?;
            let bytes = contents.lock();
            let rest = bytes.get(offset as usize..).unwrap_or_default();
            let read = offset as usize..offset as usize + len.min(rest.len());
            let is_hit =
                |(bad, at): &(Contents, usize)| Arc::ptr_eq(bad, &contents) && read.contains(at);
            match state.fails_reads && !read.is_empty() || state.bad_sectors.iter().any(is_hit) {
                true => Err(io::Error::other("input/output error")),
                false => Ok(Bytes::copy_from_slice(&rest[..read.len()])),
            }
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let contents = self.contents.clone();
        self.mount.begin(move |state, how| state.write(&contents, offset as usize, &bytes, how))
    }
}

struct EngineTiming {
    folder: Folder,
    cold_chance: f64,
}

impl Timing for EngineTiming {
    fn delay(&self, operation: Operation) -> LocalBoxFuture<'static, ()> {
        let state = self.folder.0.lock();
        let weight = match operation {
            Operation::Read => 0.2,
            Operation::Write => 0.5,
            Operation::Open | Operation::Sync => 3.0,
        };
        Box::pin(state.timeline.sleep(state.draw_delay().mul_f64(weight)))
    }

    fn is_cold(&self) -> bool {
        self.folder.0.lock().rng.chance(self.cold_chance)
    }
}

fn unpadded_len(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1)
}
