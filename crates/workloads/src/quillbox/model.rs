//! What one folder must hold, given what the store has told its writers.
//!
//! Every attempt to commit is noted before it is sent. It then becomes acknowledged, with its
//! version; or it is refused, and forgotten; or it stays *open*, because it is still in flight or
//! its outcome will never be known. A read of a note at version V must then see:
//!
//! - no revision older than the last one acknowledged at or below V;
//! - nothing that was acknowledged above V;
//! - nothing that was not acknowledged, unless an open attempt wrote exactly that.
//!
//! Since V is also checked to be at or above every commit acknowledged before the read began,
//! this rules out stale reads, reads from the future, and reads of refused writes.

use std::collections::VecDeque;

use ledgerline_layers::{
    Error, Result, ensure,
    records::{Change, RecordId},
};
use ledgerline_protocol::Version;

use crate::workload::MEMORY_VERSIONS;

/// One revision of one note.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Write {
    pub id: RecordId,
    pub revision: u64,
    /// The time of the attempt that wrote it.
    pub time: u64,
    pub deleted: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Acknowledged {
    write: Write,
    version: Version,
}

pub struct Folder {
    /// By note id. Revision 0 stands for none.
    latest: Box<[Acknowledged]>,
    /// The same versions, close together, since a sync looks at them all.
    versions: Box<[Version]>,
    /// Earlier revisions, each with the version by which it had been replaced.
    replaced: VecDeque<(Acknowledged, Version)>,
    /// Reads below this may see revisions that are no longer remembered.
    horizon: Version,
    open: Vec<Write>,
    acknowledged_writes: u64,
    pub synced: Synced,
}

/// What a folder's devices keep of the last sync that brought changes.
#[derive(Clone, Copy, Default)]
pub struct Synced {
    /// They have all changes up to this version.
    pub through: Version,
    pub read_version: Version,
}

impl Folder {
    pub fn new(notes: usize) -> Self {
        Self {
            latest: vec![Acknowledged::default(); notes].into(),
            versions: vec![Version::default(); notes].into(),
            replaced: VecDeque::new(),
            horizon: Version::default(),
            open: Vec::new(),
            acknowledged_writes: 0,
            synced: Synced::default(),
        }
    }

    /// Takes a note's last change, which an earlier run made, as acknowledged.
    pub fn adopt(&mut self, change: Change, time: u64) {
        let Change { at, revision, deleted } = change;
        let write = Write { id: at.id, revision, time, deleted };
        self.latest[at.id as usize] = Acknowledged { write, version: at.stamp.version };
        self.versions[at.id as usize] = at.stamp.version;
        self.acknowledged_writes += revision;
    }

    /// The first note from `id` on that has not been deleted, or `id` if all have.
    pub fn live_note_from(&self, id: RecordId) -> RecordId {
        let mut ids = (id..self.latest.len() as RecordId).chain(0..id);
        ids.find(|&id| !self.latest[id as usize].write.deleted).unwrap_or(id)
    }

    pub fn on_sending(&mut self, writes: &[Write]) {
        self.open.extend(writes);
    }

    pub fn on_refused(&mut self, time: u64) {
        self.open.retain(|write| write.time != time);
    }

    pub fn on_acknowledged(&mut self, time: u64, version: Version) -> Result<()> {
        for write in self.open.extract_if(.., |write| write.time == time) {
            let latest = &mut self.latest[write.id as usize];
            let mut other = Acknowledged { write, version };
            ensure!(
                write.revision.cmp(&latest.write.revision) == version.cmp(&latest.version)
                    && version != latest.version,
                "an update was lost: both {latest:?} and {other:?} committed"
            );
            // Acknowledgements can overtake each other.
            if version > latest.version {
                std::mem::swap(latest, &mut other);
                self.versions[write.id as usize] = version;
            }
            if other.write.revision > 0 {
                self.replaced.push_back((other, latest.version));
            }
            self.acknowledged_writes += 1;
        }
        let expired = |(_, until): &mut (_, Version)| until.0 + MEMORY_VERSIONS < version.0;
        while let Some((_, until)) = self.replaced.pop_front_if(expired) {
            self.horizon = self.horizon.max(until);
        }
        Ok(())
    }

    /// Checks a note, or its entry in the change log. `time` is known only for a fetched note.
    pub fn check_change(&self, at: Version, seen: Change, time: Option<u64>) -> Result<()> {
        let committed = seen.at.stamp.version;
        ensure!(committed <= at, "{seen:?} is from the future of a read at {at:?}");
        let is_seen = |write: &Write| {
            (write.revision, write.deleted) == (seen.revision, seen.deleted)
                && time.is_none_or(|time| time == write.time)
        };
        self.check_seen(at, seen.at.id, Some(committed), is_seen)
            .map_err(|expected| Error::Inconsistent(format!("saw {seen:?}, {expected}")))
    }

    pub fn check_vacant(&self, at: Version, id: RecordId) -> Result<()> {
        let due = self.acknowledged_at(at, id);
        ensure!(due.is_none(), "a note is missing at {at:?}, after {due:?}");
        Ok(())
    }

    /// Checks a page of the change log that was read after version `after`.
    pub fn check_log(
        &self,
        at: Version,
        after: Version,
        page: &[Change],
        full: bool,
    ) -> Result<()> {
        ensure!(page.is_sorted_by(|a, b| a.at < b.at), "the change log is out of order");
        for change in page {
            ensure!(change.at.stamp.version > after, "{change:?} is not after {after:?}");
            self.check_change(at, *change, None)?;
        }
        let reach = page.last().filter(|_| full).map(|last| last.at.stamp.version);
        self.check_listed(at, after, page.iter().map(|change| change.at.id), |due| {
            // An open write may have moved the entry beyond a full page.
            let within = |reach| due.version < reach && !self.has_open(due.write.id);
            due.version > after && reach.is_none_or(within)
        })
    }

    /// Checks the newest entries of the time index.
    pub fn check_newest(&self, at: Version, page: &[(u64, RecordId)], full: bool) -> Result<()> {
        ensure!(page.is_sorted_by(|a, b| a > b), "the time index is out of order");
        for &(time, id) in page {
            let is_seen = |write: &Write| write.time == time && !write.deleted;
            self.check_seen(at, id, None, is_seen).map_err(|expected| {
                Error::Inconsistent(format!("note {id} is listed at {time}, {expected}"))
            })?;
        }
        let reach = page.last().filter(|_| full).copied().unwrap_or_default();
        self.check_listed(
            at,
            Version(0),
            page.iter().map(|&(_, id)| id),
            |&Acknowledged { write, .. }| {
                !write.deleted && (write.time, write.id) >= reach && !self.has_open(write.id)
            },
        )
    }

    /// Checks the sum of all notes' revisions: each acknowledged write counts exactly once, and
    /// each open one at most once.
    pub fn check_revisions(&self, total: u64) -> Result<()> {
        let (certain, open) = (self.acknowledged_writes, self.open.len() as u64);
        ensure!(
            (certain..=certain + open).contains(&total),
            "{total} writes took effect, but {certain} were acknowledged and {open} are unknown"
        );
        Ok(())
    }

    /// On failure, says what should have been seen.
    fn check_seen(
        &self,
        at: Version,
        id: RecordId,
        committed: Option<Version>,
        is_seen: impl Fn(&Write) -> bool,
    ) -> Result<(), String> {
        let due = self.acknowledged_at(at, id);
        let is_due = due.is_some_and(|due| {
            is_seen(&due.write) && committed.is_none_or(|version| version == due.version)
        });
        let is_open = || {
            let revision = due.map_or(0, |due| due.write.revision);
            self.open.iter().any(|open| open.id == id && open.revision > revision && is_seen(open))
        };
        if is_due || is_open() || at < self.horizon {
            return Ok(());
        }
        Err(format!("but a read at {at:?} must see {due:?} or one of {:?}", self.open))
    }

    /// Checks that no note is listed twice, and that each one that `belongs` is listed. None
    /// does that was last written at or before `after`.
    fn check_listed(
        &self,
        at: Version,
        after: Version,
        ids: impl Iterator<Item = RecordId>,
        belongs: impl Fn(&Acknowledged) -> bool,
    ) -> Result<()> {
        let mut listed = 0u64;
        for id in ids {
            ensure!(id < self.latest.len() as u64, "note {id} was never written");
            ensure!(listed & 1 << id == 0, "note {id} is listed twice");
            listed |= 1 << id;
        }
        let newer = (0..).zip(&self.versions).filter(|(_, version)| **version > after);
        for (id, _) in newer.filter(|(id, _)| listed & 1 << id == 0) {
            let due = self.acknowledged_at(at, id).filter(|due| at >= self.horizon && belongs(due));
            ensure!(due.is_none(), "a scan at {at:?} misses {due:?}");
        }
        Ok(())
    }

    fn acknowledged_at(&self, at: Version, id: RecordId) -> Option<&Acknowledged> {
        let latest = self.latest.get(id as usize).filter(|latest| latest.write.revision > 0)?;
        if latest.version <= at {
            return Some(latest);
        }
        let replaced = self.replaced.iter().map(|(replaced, _)| replaced);
        replaced.filter(|old| old.write.id == id && old.version <= at).max_by_key(|old| old.version)
    }

    fn has_open(&self, id: RecordId) -> bool {
        self.open.iter().any(|write| write.id == id)
    }
}
