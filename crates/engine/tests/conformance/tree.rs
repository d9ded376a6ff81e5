//! Files and folders in memory, with what has been synced kept apart from what has not.
//!
//! It promises the least that a program may count on. A file's sync covers its bytes and its length, and a
//! folder's sync covers its own entries. Of all else, a power cut keeps any part, in any order. Only a
//! sector is written whole or not at all, and so is a rename.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::sync::Arc;

use rand::{Rng, rngs::SmallRng};

pub type Inode = u64;
pub const ROOT: Inode = 1;

/// A folder, and a name in it.
pub type Entry = (Inode, OsString);
/// What one call has done to entries.
type Relinking = Vec<(Entry, Option<Inode>)>;

#[derive(Clone)]
pub struct Tree {
    pub sector_bytes: usize,
    /// An inode that is not here is a folder.
    pub files: BTreeMap<Inode, File>,
    pub entries: BTreeMap<Entry, Inode>,
    synced_entries: BTreeMap<Entry, Inode>,
    unsynced: Vec<Relinking>,
    last_inode: Inode,
}

#[derive(Clone, Default)]
pub struct File {
    bytes: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    unsynced: Vec<Edit>,
}

#[derive(Clone)]
pub enum Edit {
    Write { offset: usize, bytes: Arc<[u8]> },
    SetLength(usize),
}

/// How likely each thing that was not synced is to outlast a power cut.
#[derive(Clone, Copy, Debug)]
pub struct Survival {
    entry: f64,
    length: f64,
    sector: f64,
    /// The unsynced changes of entries from the one place up to the other are lost for sure.
    lost: (usize, usize),
}

impl Survival {
    pub const NONE: Self = Self { entry: 0.0, length: 0.0, sector: 0.0, lost: (0, 0) };
    #[allow(dead_code, reason = "the tests of old stores share this file")]
    pub const ALL: Self = Self { entry: 1.0, length: 1.0, sector: 1.0, lost: (0, 0) };
    /// Files have grown, but have holes.
    pub const TORN: Self = Self { entry: 1.0, length: 1.0, sector: 0.5, lost: (0, 0) };

    /// Each cut that keeps no unsynced contents, and all changes of entries but one at most, or only the last.
    pub fn each_entry_lost(tree: &Tree) -> impl Iterator<Item = Self> {
        let count = tree.unsynced.len();
        let all_but_last = (count > 2).then(|| (0, count - 1));
        let losses = all_but_last.into_iter().chain((0..=count).map(|place| (place, place + 1)));
        losses.map(|lost| Self { entry: 1.0, lost, ..Self::NONE })
    }

    pub fn draw(random: &mut SmallRng) -> Self {
        let mut chance = || [0.0, 0.5, 0.5, 0.9, 1.0][random.random_range(0..5)];
        Self { entry: chance(), length: chance(), sector: chance(), lost: (0, 0) }
    }
}

impl Tree {
    pub fn new(sector_bytes: usize) -> Self {
        let (files, entries, synced_entries, unsynced) = Default::default();
        Self { sector_bytes, files, entries, synced_entries, unsynced, last_inode: ROOT }
    }

    pub fn add(&mut self, entry: Entry, is_file: bool) -> Inode {
        self.last_inode += 1;
        self.files.extend(is_file.then(|| (self.last_inode, File::default())));
        self.relink(vec![(entry, Some(self.last_inode))]);
        self.last_inode
    }

    pub fn relink(&mut self, relinking: Relinking) {
        apply(&mut self.entries, relinking.clone());
        self.unsynced.push(relinking);
    }

    pub fn sync(&mut self, inode: Inode) {
        if let Some(file) = self.files.get_mut(&inode) {
            *file = File::holding(file.bytes.clone());
        }
        for relinking in &mut self.unsynced {
            apply(&mut self.synced_entries, relinking.extract_if(.., |it| it.0.0 == inode));
        }
        self.unsynced.retain(|relinking| !relinking.is_empty());
    }

    pub fn children(&self, folder: Inode) -> impl Iterator<Item = (&OsStr, Inode)> {
        let entries = self.entries.range((folder, OsString::new())..(folder + 1, OsString::new()));
        entries.map(|((_, name), inode)| (&**name, *inode))
    }

    /// Every file and folder that can be reached from the root.
    pub fn paths(&self) -> Vec<(PathBuf, Inode)> {
        let (mut paths, mut visited) = (vec![(PathBuf::new(), ROOT)], 0);
        while let Some((path, folder)) = paths.get(visited).cloned() {
            paths.extend(self.children(folder).map(|(name, inode)| (path.join(name), inode)));
            visited += 1;
        }
        paths
    }

    pub fn after_power_cut(&self, survival: Survival, random: &mut SmallRng) -> Self {
        let mut entries = self.synced_entries.clone();
        let kept = self.unsynced.iter().enumerate();
        let kept = kept.filter(|(place, _)| {
            !(survival.lost.0..survival.lost.1).contains(place)
                && random.random_bool(survival.entry)
        });
        apply(&mut entries, kept.flat_map(|(_, relinking)| relinking.clone()));
        let linked = BTreeSet::from_iter(entries.values());
        let files = self.files.iter().filter(|(inode, _)| linked.contains(inode));
        let files = files
            .map(|(inode, file)| {
                (*inode, file.after_power_cut(self.sector_bytes, survival, random))
            })
            .collect();
        Self { files, synced_entries: entries.clone(), entries, unsynced: Vec::new(), ..*self }
    }
}

fn apply(
    entries: &mut BTreeMap<Entry, Inode>,
    changes: impl IntoIterator<Item = (Entry, Option<Inode>)>,
) {
    for (entry, inode) in changes {
        match inode {
            Some(inode) => entries.insert(entry, inode),
            None => entries.remove(&entry),
        };
    }
}

impl File {
    pub fn holding(bytes: Arc<Vec<u8>>) -> Self {
        Self { synced: bytes.clone(), bytes, unsynced: Vec::new() }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn edit(&mut self, edit: Edit) {
        let content = Arc::make_mut(&mut self.bytes);
        match &edit {
            Edit::Write { offset, bytes } => write_at(content, *offset, bytes),
            Edit::SetLength(length) => content.resize(*length, 0),
        }
        self.unsynced.push(edit);
    }

    fn after_power_cut(
        &self,
        sector_bytes: usize,
        survival: Survival,
        random: &mut SmallRng,
    ) -> Self {
        // The file as it was after each edit. A sector goes to the disk with all earlier edits of it.
        let (mut content, mut cached) = (self.synced.clone(), self.synced.clone());
        for edit in &self.unsynced {
            let (content, cached) = (Arc::make_mut(&mut content), Arc::make_mut(&mut cached));
            let written = match edit {
                Edit::Write { offset, bytes } => {
                    write_at(cached, *offset, bytes);
                    offset / sector_bytes * sector_bytes..offset + bytes.len()
                }
                Edit::SetLength(length) => {
                    cached.resize(*length, 0);
                    0..0
                }
            };
            if random.random_bool(survival.length) {
                content.resize(cached.len(), 0);
            }
            for start in
                written.step_by(sector_bytes).filter(|_| random.random_bool(survival.sector))
            {
                write_at(content, start, &cached[start..cached.len().min(start + sector_bytes)]);
            }
        }
        Self::holding(content)
    }
}

fn write_at(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    content.resize(content.len().max(offset + bytes.len()), 0);
    content[offset..][..bytes.len()].copy_from_slice(bytes);
}
