//! A folder in memory that fails when told to, and loses what was not synced. A seed fixes all that it does.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use parking_lot::Mutex;

use super::{Access, File, Folder};

const SECTOR_BYTES: usize = 512;

#[derive(Default)]
pub struct MemoryFolder {
    names: Mutex<Synced<BTreeMap<String, Arc<MemoryFile>>>>,
    fuse: Arc<Fuse>,
}

#[derive(Default)]
struct Synced<T> {
    current: T,
    durable: T,
}

struct MemoryFile {
    bytes: Mutex<Synced<Vec<u8>>>,
    is_linked: AtomicBool,
    fuse: Arc<Fuse>,
}

/// How many more changes succeed, and how the rest fail.
#[derive(Default)]
struct Fuse(Mutex<Option<(u32, ErrorKind)>>);

impl Fuse {
    fn burn(&self) -> io::Result<()> {
        if let Some((left, error)) = &mut *self.0.lock() {
            *left = left.checked_sub(1).ok_or(*error)?;
        }
        Ok(())
    }
}

impl MemoryFolder {
    /// Has no effect if a failure is due already.
    pub fn fail_after(&self, changes: u32, error: ErrorKind) {
        self.fuse.0.lock().get_or_insert((changes, error));
    }

    /// Gives a file of `from` the same name here too.
    pub fn link(&self, from: &Self, name: &str) -> io::Result<()> {
        let file = from.names.lock().current.get(name).ok_or(ErrorKind::NotFound)?.clone();
        file.is_linked.store(true, Relaxed);
        self.names.lock().current.insert(name.into(), file);
        self.sync()
    }

    /// Says whether it was failing.
    pub fn heal(&self) -> bool {
        matches!(self.fuse.0.lock().take(), Some((0, _)))
    }

    /// Each name, length and sector that was not synced is kept or lost by itself. In some cuts, a sector whose
    /// write is lost also loses what it had before.
    pub fn cut_power(&self, random: &mut Rng) {
        let kept_percent = [0, 50, 95, 100][random.usize(..4)];
        let mut is_kept = || random.u8(..100) < kept_percent;
        let Synced { current, durable } = &mut *self.names.lock();
        durable.retain(|name, _| current.contains_key(name) || !is_kept());
        durable.extend(current.clone().into_iter().filter(|_| is_kept()));
        current.clone_from(durable);
        // A file that is linked from another folder is left to that one.
        for file in current.values().filter(|file| Arc::ptr_eq(&file.fuse, &self.fuse)) {
            let Synced { current, durable } = &mut *file.bytes.lock();
            if is_kept() {
                durable.resize(current.len(), 0);
            }
            for (old, new) in durable.chunks_mut(SECTOR_BYTES).zip(current.chunks(SECTOR_BYTES)) {
                let bytes = if is_kept() { old.len().min(new.len()) } else { 0 };
                old[..bytes].copy_from_slice(&new[..bytes]);
                if kept_percent == 50 && bytes == 0 && old != new {
                    old.fill(0);
                }
            }
            current.clone_from(durable);
        }
    }
}

impl Folder for MemoryFolder {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.names.lock().current.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.fuse.burn()?;
        let names = &mut self.names.lock().current;
        if names.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let file = Arc::new(MemoryFile {
            is_linked: false.into(),
            bytes: Mutex::default(),
            fuse: self.fuse.clone(),
        });
        names.insert(name.into(), file.clone());
        Ok(file)
    }

    fn open(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.names.lock().current.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.fuse.burn()?;
        let names = &mut self.names.lock().current;
        let file = names.remove(from).ok_or(ErrorKind::NotFound)?;
        names.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.fuse.burn()?;
        self.names.lock().current.remove(name).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.burn()?;
        let Synced { current, durable } = &mut *self.names.lock();
        durable.clone_from(current);
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(1 << 40)
    }
}

impl File for MemoryFile {
    fn links(&self) -> io::Result<u64> {
        Ok(1 + u64::from(self.is_linked.load(Relaxed)))
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.bytes.lock().current.len() as u64)
    }

    fn read_at(&self, target: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(
            &mut self.bytes.lock().current.get(offset as usize..).unwrap_or_default(),
            target,
        )
    }

    /// The kernel has two sectors in three.
    fn read_cached_at(&self, target: &mut [u8], offset: u64) -> bool {
        !(offset / SECTOR_BYTES as u64).is_multiple_of(3)
            && self.read_exact_at(target, offset).is_ok()
    }

    /// A write that fails is half done.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (outcome, contents) = (self.fuse.burn(), &mut self.bytes.lock().current);
        let mut cursor = io::Cursor::new(contents);
        cursor.set_position(offset);
        let written = if outcome.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        io::Write::write_all(&mut cursor, written).and(outcome)
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        self.fuse.burn().map(|()| self.bytes.lock().current.resize(bytes as usize, 0))
    }

    fn sync(&self) -> io::Result<()> {
        self.fuse.burn()?;
        let Synced { current, durable } = &mut *self.bytes.lock();
        durable.clone_from(current);
        Ok(())
    }
}
