//! A [`Tree`] as a program's calls meet it: with bad sectors, with limited room, and watched.
//!
//! Nothing is stopped for a power cut. Just before a call changes the disk, a copy may be kept as a [`Moment`],
//! and what a cut would have left is worked out later. So one run gives a cut at every kind of call.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::sync::Arc;

use fuser::Errno;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::tree::{Edit, Entry, Inode, Tree};

const ROOM_BYTES: usize = 1 << 30;

pub struct Disk {
    pub tree: Tree,
    /// Reads of these sectors fail until they are written. Each is a file and a sector's number in it.
    pub bad_sectors: BTreeSet<(Inode, usize)>,
    capacity_bytes: usize,
    /// A file without a name takes room until it is closed.
    pub handles: BTreeMap<Inode, usize>,
    acknowledged: u64,
    /// For each kind of call, how many there were, and some that were drawn evenly from them.
    moments: BTreeMap<String, (usize, Vec<Moment>)>,
    moments_of_a_kind: usize,
    random: SmallRng,
}

#[derive(Clone)]
pub struct Moment {
    /// What was about to happen, as in "write .sst".
    pub kind: String,
    pub tree: Tree,
    /// What had been [acknowledged](Disk::on_acknowledged) last.
    pub acknowledged: u64,
}

/// Files whose names differ only in their numbers are of one kind.
pub fn kind_of(name: &OsStr) -> String {
    name.to_string_lossy().replace(|it: char| it.is_ascii_digit(), "")
}

impl Disk {
    pub fn new(tree: Tree) -> Self {
        let (bad_sectors, handles, acknowledged, moments, moments_of_a_kind) = Default::default();
        let (capacity_bytes, random) = (ROOM_BYTES, SmallRng::seed_from_u64(0));
        Self {
            tree,
            bad_sectors,
            capacity_bytes,
            handles,
            acknowledged,
            moments,
            moments_of_a_kind,
            random,
        }
    }

    pub fn watch(&mut self, moments_of_a_kind: usize, acknowledged: u64, seed: u64) {
        (self.moments_of_a_kind, self.acknowledged) = (moments_of_a_kind, acknowledged);
        self.random = SmallRng::seed_from_u64(seed);
    }

    pub fn take_moments(&mut self) -> Vec<Moment> {
        std::mem::take(&mut self.moments).into_values().flat_map(|(_, kept)| kept).collect()
    }

    /// The program has been told that its step of this number is durable.
    pub fn on_acknowledged(&mut self, number: u64) {
        self.acknowledged = number;
        self.note("acknowledge", OsStr::new(""));
    }

    fn note(&mut self, call: &str, name: &OsStr) {
        let kind = format!("{call} {}", kind_of(name));
        let (count, kept) = self.moments.entry(kind.clone()).or_default();
        *count += 1;
        let is_filling = kept.len() < self.moments_of_a_kind;
        let place = if is_filling { kept.len() } else { self.random.random_range(0..*count) };
        if place < self.moments_of_a_kind {
            kept.push(Moment { kind, tree: self.tree.clone(), acknowledged: self.acknowledged });
            if !is_filling {
                kept.swap_remove(place);
            }
        }
    }

    fn note_inode(&mut self, call: &str, inode: Inode) {
        let entry = self.tree.entries.iter().find(|(_, linked)| **linked == inode);
        self.note(call, &entry.map(|((_, name), _)| name.clone()).unwrap_or_default());
    }

    /// With `None`, more than any test uses.
    pub fn leave_free(&mut self, bytes: Option<usize>) {
        self.capacity_bytes = bytes.map_or(ROOM_BYTES, |bytes| self.used_bytes() + bytes);
    }

    pub fn links(&self, inode: Inode) -> usize {
        self.tree.entries.values().filter(|linked| **linked == inode).count()
    }

    pub fn used_bytes(&self) -> usize {
        let inodes = BTreeSet::from_iter(self.tree.entries.values().chain(self.handles.keys()));
        let files = inodes.into_iter().filter_map(|inode| self.tree.files.get(inode));
        files.map(|file| file.bytes().len().next_multiple_of(self.tree.sector_bytes)).sum()
    }

    pub fn free_bytes(&self) -> usize {
        self.capacity_bytes.saturating_sub(self.used_bytes())
    }

    pub fn find(&self, entry: &Entry) -> Result<Inode, Errno> {
        self.tree.entries.get(entry).copied().ok_or(Errno::ENOENT)
    }

    pub fn create(&mut self, entry: Entry, is_file: bool) -> Result<Inode, Errno> {
        self.note("create", &entry.1);
        if self.free_bytes() == 0 { Err(Errno::ENOSPC) } else { Ok(self.tree.add(entry, is_file)) }
    }

    pub fn link(&mut self, inode: Inode, entry: Entry) {
        self.note("link", &entry.1);
        self.tree.relink(vec![(entry, Some(inode))]);
    }

    pub fn remove(&mut self, entry: Entry) -> Result<(), Errno> {
        self.check_replaceable(&entry)?;
        self.note("remove", &entry.1);
        self.tree.relink(vec![(entry, None)]);
        Ok(())
    }

    pub fn rename(&mut self, from: Entry, to: Entry) -> Result<(), Errno> {
        let inode = self.find(&from)?;
        self.check_replaceable(&to)?;
        self.note("rename to", &to.1);
        self.tree.relink(vec![(from, None), (to, Some(inode))]);
        Ok(())
    }

    fn check_replaceable(&self, entry: &Entry) -> Result<(), Errno> {
        let has_children = self.find(entry).is_ok_and(|it| self.tree.children(it).next().is_some());
        if has_children { Err(Errno::ENOTEMPTY) } else { Ok(()) }
    }

    pub fn sync(&mut self, inode: Inode) {
        self.note_inode("sync", inode);
        self.tree.sync(inode);
    }

    pub fn read(&self, inode: Inode, offset: usize, len: usize) -> Result<&[u8], Errno> {
        let rest = self.tree.files[&inode].bytes().get(offset..).unwrap_or_default();
        let (bytes, sector_bytes) = (&rest[..len.min(rest.len())], self.tree.sector_bytes);
        let sectors = offset / sector_bytes..(offset + bytes.len()).div_ceil(sector_bytes);
        let is_bad = self.bad_sectors.iter().any(|it| it.0 == inode && sectors.contains(&it.1));
        if is_bad && !bytes.is_empty() { Err(Errno::EIO) } else { Ok(bytes) }
    }

    /// Writes as much as there is room for.
    pub fn write(&mut self, inode: Inode, offset: usize, bytes: &[u8]) -> Result<usize, Errno> {
        self.note_inode("write", inode);
        let len = bytes.len().min(self.length_max(inode).saturating_sub(offset));
        if len == 0 {
            return Err(Errno::ENOSPC);
        }
        let whole =
            offset.div_ceil(self.tree.sector_bytes)..(offset + len) / self.tree.sector_bytes;
        self.bad_sectors.retain(|it| it.0 != inode || !whole.contains(&it.1));
        self.edit(inode, Edit::Write { offset, bytes: Arc::from(&bytes[..len]) });
        Ok(len)
    }

    /// There are no holes, so growing a file takes room.
    pub fn set_length(&mut self, inode: Inode, length: usize) -> Result<(), Errno> {
        self.note_inode("resize", inode);
        if length > self.length_max(inode) {
            return Err(Errno::ENOSPC);
        }
        self.edit(inode, Edit::SetLength(length));
        Ok(())
    }

    fn length_max(&self, inode: Inode) -> usize {
        let sector_bytes = self.tree.sector_bytes;
        let sectors = self.tree.files[&inode].bytes().len().div_ceil(sector_bytes);
        (sectors + self.free_bytes() / sector_bytes) * sector_bytes
    }

    fn edit(&mut self, inode: Inode, edit: Edit) {
        self.tree.files.get_mut(&inode).expect("the kernel writes only to files").edit(edit);
    }
}
