//! The stored forms of this crate's values. Backups outlive releases, so a new version of one that
//! is in the object store needs a way to read the old.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::{KeyRange, Version, stored::Stored};
use serde::{Deserialize, Serialize};

use crate::{
    job::{Job, Progress, Schedule},
    manifest::{BackupId, ClockReading, Entry, Manifest, Object, Page, Snapshot},
    restore::{Checkpoint, Goal, Sizes},
};

#[derive(Serialize, Deserialize)]
pub struct BackupIdLayout {
    id: u64,
}

/// The id is read before any other object, so its format version also covers the names of objects.
impl Stored for BackupId {
    const NAME: &'static str = "backup-id";
    const VERSION: u8 = 1;
    type Layout = BackupIdLayout;

    fn to_layout(&self) -> BackupIdLayout {
        BackupIdLayout { id: self.0 }
    }

    fn from_layout(layout: BackupIdLayout) -> Option<Self> {
        Some(Self(layout.id))
    }
}

#[derive(Serialize, Deserialize)]
pub struct ManifestLayout {
    logged_through: Option<u64>,
    logged_bytes: u64,
    snapshots: Vec<SnapshotLayout>,
    unfinished: Option<(SnapshotLayout, Bytes)>,
    snapshots_begun: u64,
    expired_below: u64,
    clock: Option<(ClockReadingLayout, ClockReadingLayout)>,
    pages: Vec<ObjectLayout>,
    entries: EntriesLayout,
}

impl Stored for Manifest {
    const NAME: &'static str = "backup-manifest";
    const VERSION: u8 = 1;
    type Layout = ManifestLayout;

    fn to_layout(&self) -> ManifestLayout {
        ManifestLayout {
            logged_through: self.logged_through.map(|version| version.0),
            logged_bytes: self.logged_bytes,
            snapshots: self.snapshots.iter().map(Into::into).collect(),
            unfinished: self.unfinished.as_ref().map(|(it, key)| (it.into(), key.clone())),
            snapshots_begun: self.snapshots_begun,
            expired_below: self.expired_below.0,
            clock: self.clock.map(|(newest, kept)| (newest.into(), kept.into())),
            pages: self.pages.iter().map(Into::into).collect(),
            entries: EntriesLayout::of(&self.entries),
        }
    }

    fn from_layout(layout: ManifestLayout) -> Option<Self> {
        Some(Self {
            logged_through: layout.logged_through.map(Version),
            logged_bytes: layout.logged_bytes,
            snapshots: layout.snapshots.into_iter().map(Into::into).collect(),
            unfinished: layout.unfinished.map(|(snapshot, key)| (snapshot.into(), key)),
            snapshots_begun: layout.snapshots_begun,
            expired_below: Version(layout.expired_below),
            clock: layout.clock.map(|(newest, kept)| (newest.into(), kept.into())),
            pages: layout.pages.into_iter().map(Into::into).collect(),
            entries: layout.entries.load(),
        })
        .filter(Self::is_consistent)
    }
}

impl Stored for Page {
    const NAME: &'static str = "backup-page";
    const VERSION: u8 = 1;
    type Layout = EntriesLayout;

    fn to_layout(&self) -> EntriesLayout {
        EntriesLayout::of(&self.0)
    }

    fn from_layout(layout: EntriesLayout) -> Option<Self> {
        Some(Self(layout.load()))
    }
}

/// A manifest's entries, grouped by kind. Only the order within each kind matters.
#[derive(Default, Serialize, Deserialize)]
pub struct EntriesLayout {
    /// For each range file: its snapshot, its first key, its end key and its object.
    ranges: Vec<(u64, Bytes, Bytes, ObjectLayout)>,
    /// Each log file, with the version after which it begins.
    logs: Vec<(u64, ObjectLayout)>,
    /// A reading that may follow a leap is listed twice.
    clock: Vec<ClockReadingLayout>,
}

impl EntriesLayout {
    fn of(entries: &[Entry]) -> Self {
        let mut layout = Self::default();
        for entry in entries {
            match entry {
                Entry::Range { snapshot, begin, end, file } => {
                    layout.ranges.push((*snapshot, begin.clone(), end.clone(), file.into()))
                }
                Entry::Log { after, file } => layout.logs.push((after.0, file.into())),
                Entry::Clock(reading) => {
                    let copies = 1 + usize::from(reading.follows_leap);
                    layout.clock.resize(layout.clock.len() + copies, (*reading).into());
                }
            }
        }
        layout
    }

    fn load(self) -> Vec<Entry> {
        let ranges = self.ranges.into_iter().map(|(snapshot, begin, end, file)| Entry::Range {
            snapshot,
            begin,
            end,
            file: file.into(),
        });
        let logs = self.logs.into_iter();
        let logs =
            logs.map(|(after, file)| Entry::Log { after: Version(after), file: file.into() });
        let clock = self.clock.chunk_by(PartialEq::eq).map(|same| {
            Entry::Clock(ClockReading { follows_leap: same.len() > 1, ..same[0].into() })
        });
        ranges.chain(logs).chain(clock).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct SnapshotLayout {
    number: u64,
    first: u64,
    last: u64,
    bytes: u64,
    logged_bytes: u64,
    log_end: Option<u64>,
}

impl From<&Snapshot> for SnapshotLayout {
    fn from(&Snapshot { number, first, last, bytes, logged_bytes, log_end }: &Snapshot) -> Self {
        let log_end = log_end.map(|end| end.0);
        Self { number, first: first.0, last: last.0, bytes, logged_bytes, log_end }
    }
}

impl From<SnapshotLayout> for Snapshot {
    fn from(layout: SnapshotLayout) -> Self {
        let SnapshotLayout { number, first, last, bytes, logged_bytes, log_end } = layout;
        let (first, last, log_end) = (Version(first), Version(last), log_end.map(Version));
        Self { number, first, last, bytes, logged_bytes, log_end }
    }
}

#[derive(Serialize, Deserialize)]
struct ObjectLayout {
    name: String,
    version: u64,
    bytes: u64,
    checksum: u64,
}

impl From<&Object> for ObjectLayout {
    fn from(&Object { ref name, version, bytes, checksum }: &Object) -> Self {
        Self { name: name.clone(), version: version.0, bytes, checksum }
    }
}

impl From<ObjectLayout> for Object {
    fn from(ObjectLayout { name, version, bytes, checksum }: ObjectLayout) -> Self {
        Self { name, version: Version(version), bytes, checksum }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ClockReadingLayout {
    version: u64,
    unix_micros: u64,
}

impl From<ClockReading> for ClockReadingLayout {
    fn from(ClockReading { version, unix_micros, .. }: ClockReading) -> Self {
        Self { version: version.0, unix_micros }
    }
}

impl From<ClockReadingLayout> for ClockReading {
    fn from(ClockReadingLayout { version, unix_micros }: ClockReadingLayout) -> Self {
        Self::new(Version(version), unix_micros)
    }
}

#[derive(Serialize, Deserialize)]
pub struct JobLayout {
    id: u64,
    is_running: bool,
    url: String,
    snapshot_interval_micros: u64,
    snapshot_bytes_per_second: u64,
}

impl Stored for Job {
    const NAME: &'static str = "backup-job";
    const VERSION: u8 = 1;
    type Layout = JobLayout;

    fn to_layout(&self) -> JobLayout {
        let Schedule { snapshot_interval, snapshot_bytes_per_second } = self.schedule;
        JobLayout {
            id: self.id.0,
            is_running: self.is_running,
            url: self.url.clone(),
            snapshot_interval_micros: snapshot_interval.as_micros().try_into().unwrap_or(u64::MAX),
            snapshot_bytes_per_second: snapshot_bytes_per_second.get(),
        }
    }

    fn from_layout(layout: JobLayout) -> Option<Self> {
        let schedule = Schedule {
            snapshot_interval: Duration::from_micros(layout.snapshot_interval_micros),
            snapshot_bytes_per_second: layout.snapshot_bytes_per_second.try_into().ok()?,
        };
        let JobLayout { id, is_running, url, .. } = layout;
        Some(Self { id: BackupId(id), is_running, url, schedule })
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProgressLayout {
    epoch: u64,
    windows: Vec<(u64, u64)>,
    is_mending: bool,
    snapshot_bytes: Option<u64>,
    trouble: Option<String>,
}

impl Stored for Progress {
    const NAME: &'static str = "backup-progress";
    const VERSION: u8 = 1;
    type Layout = ProgressLayout;

    fn to_layout(&self) -> ProgressLayout {
        let Self { epoch, windows, is_mending, snapshot_bytes, trouble } = self.clone();
        let windows = windows.iter().map(|window| (window.start().0, window.end().0)).collect();
        ProgressLayout { epoch, windows, is_mending, snapshot_bytes, trouble }
    }

    fn from_layout(layout: ProgressLayout) -> Option<Self> {
        let ProgressLayout { epoch, windows, is_mending, snapshot_bytes, trouble } = layout;
        let windows = windows.into_iter().map(|(from, to)| Version(from)..=Version(to)).collect();
        Some(Self { epoch, windows, is_mending, snapshot_bytes, trouble })
    }
}

#[derive(Serialize, Deserialize)]
pub struct CheckpointLayout {
    id: u64,
    backup: u64,
    begin: Bytes,
    end: Bytes,
    version: u64,
    snapshot: u64,
    transaction_bytes: u64,
    log_stage_bytes: u64,
    plan_checksum: u64,
    stage: u64,
}

/// The checkpoint only counts lanes, so its format version also covers how a plan is cut into them.
impl Stored for Checkpoint {
    const NAME: &'static str = "restore-checkpoint";
    const VERSION: u8 = 1;
    type Layout = CheckpointLayout;

    fn to_layout(&self) -> CheckpointLayout {
        let Self { id, goal, plan_checksum, stage } = self.clone();
        CheckpointLayout {
            id,
            backup: goal.backup.0,
            begin: goal.range.begin,
            end: goal.range.end,
            version: goal.version.0,
            snapshot: goal.snapshot,
            transaction_bytes: goal.sizes.transaction_bytes as u64,
            log_stage_bytes: goal.sizes.log_stage_bytes,
            plan_checksum,
            stage: stage as u64,
        }
    }

    fn from_layout(layout: CheckpointLayout) -> Option<Self> {
        let CheckpointLayout { id, snapshot, log_stage_bytes, plan_checksum, .. } = layout;
        let transaction_bytes = layout.transaction_bytes.try_into().ok()?;
        let goal = Goal {
            backup: BackupId(layout.backup),
            range: KeyRange { begin: layout.begin, end: layout.end },
            version: Version(layout.version),
            snapshot,
            sizes: Sizes { transaction_bytes, log_stage_bytes },
        };
        Some(Self { id, goal, plan_checksum, stage: layout.stage.try_into().ok()? })
    }
}
