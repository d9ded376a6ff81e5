//! The stored forms of this crate's values. Backups outlive releases, so a new version of one that
//! is in the object store needs a way to read the old.

mod restore;

use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::{
    KeyRange, Version, codec,
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Place,
    job::{Job, Progress, Schedule},
    manifest::{
        BackupId, ClockReading, Entry, HalfWritten, Label, LockedStretch, LogFile, Manifest,
        Object, Page, PageLink, Snapshot,
    },
};

/// Decodes a value of format version 1, which releases up to 7f152596 wrote, from its layout `L`.
fn decode_first<T: Stored, L: DeserializeOwned>(
    version: u8,
    layout: &[u8],
    load: impl FnOnce(L) -> Option<T>,
) -> Option<Result<T, FormatError>> {
    let malformed = FormatError::Malformed { name: T::NAME, version };
    (version == 1).then(|| codec::decode(layout).ok().and_then(load).ok_or(malformed))
}

#[derive(Serialize, Deserialize)]
pub struct LabelLayout {
    id: u64,
    key_check: Option<Bytes>,
}

/// The label is read before any other object, so its format version also covers the names of objects,
/// and their encryption.
impl Stored for Label {
    const NAME: &'static str = "backup-id";
    const VERSION: u8 = 2;
    type Layout = LabelLayout;

    fn to_layout(&self) -> LabelLayout {
        LabelLayout { id: self.id.0, key_check: self.key_check.clone() }
    }

    fn from_layout(LabelLayout { id, key_check }: LabelLayout) -> Option<Self> {
        Some(Self { id: BackupId(id), key_check })
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        decode_first(version, layout, |id| Some(Self { id: BackupId(id), key_check: None }))
    }
}

#[derive(Serialize, Deserialize)]
pub struct ManifestLayout<P = PageLinkLayout, E = EntriesLayout> {
    logged_through: Option<u64>,
    logged_bytes: u64,
    snapshots: Vec<SnapshotLayout>,
    unfinished: Option<(SnapshotLayout, Bytes)>,
    snapshots_begun: u64,
    expired_below: u64,
    clock: Option<(ClockReadingLayout, ClockReadingLayout)>,
    pages: Vec<P>,
    entries: E,
}

#[derive(Serialize, Deserialize)]
pub struct WholeManifestLayout {
    /// All that format version 2 had.
    files: ManifestLayout,
    tenants: Option<String>,
    /// For each stretch: its first key, its end key, its first version and the one after its last.
    locked: Vec<(Bytes, Bytes, u64, Option<u64>)>,
}

#[derive(Serialize, Deserialize)]
pub struct HalfWrittenLayout {
    from: u64,
    /// For each range: its first key, its end key and the last version whose rows may be incomplete.
    ranges: Vec<(Bytes, Bytes, u64)>,
}

impl Stored for Manifest {
    const NAME: &'static str = "backup-manifest";
    const VERSION: u8 = 4;
    /// Version 3 has only the first half.
    type Layout = (WholeManifestLayout, Vec<HalfWrittenLayout>);

    fn to_layout(&self) -> Self::Layout {
        let locked = self.locked.iter().cloned().map(|LockedStretch { range, from, until }| {
            (range.begin, range.end, from.0, until.map(|version| version.0))
        });
        let half_written = self.half_written.iter().cloned().map(|HalfWritten { from, ranges }| {
            let ranges = ranges.into_iter().map(|(it, through)| (it.begin, it.end, through.0));
            HalfWrittenLayout { from: from.0, ranges: ranges.collect() }
        });
        let (files, tenants) = (self.into(), self.tenants.clone());
        (WholeManifestLayout { files, tenants, locked: locked.collect() }, half_written.collect())
    }

    fn from_layout(
        (WholeManifestLayout { files, tenants, locked }, half_written): Self::Layout,
    ) -> Option<Self> {
        let locked = locked.into_iter().map(|(begin, end, from, until)| LockedStretch {
            range: KeyRange { begin, end },
            from: Version(from),
            until: until.map(Version),
        });
        let half_written = half_written.into_iter().map(|HalfWrittenLayout { from, ranges }| {
            let load = |(begin, end, through)| (KeyRange { begin, end }, Version(through));
            HalfWritten { from: Version(from), ranges: ranges.into_iter().map(load).collect() }
        });
        let (locked, half_written) = (locked.collect(), half_written.collect());
        Some(Self { tenants, locked, half_written, ..files.load()? })
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        if let 2 | 3 = version {
            let manifest = match version {
                2 => codec::decode(layout).ok().and_then(<ManifestLayout>::load),
                _ => codec::decode(layout).ok().and_then(|it| Self::from_layout((it, Vec::new()))),
            };
            return Some(manifest.ok_or(FormatError::Malformed { name: Self::NAME, version }));
        }
        decode_first(version, layout, ManifestLayout::<FirstObjectLayout, FirstEntriesLayout>::load)
    }
}

impl From<&Manifest> for ManifestLayout {
    fn from(manifest: &Manifest) -> Self {
        Self {
            logged_through: manifest.logged_through.map(|version| version.0),
            logged_bytes: manifest.logged_bytes,
            snapshots: manifest.snapshots.iter().map(Into::into).collect(),
            unfinished: manifest.unfinished.as_ref().map(|(it, key)| (it.into(), key.clone())),
            snapshots_begun: manifest.snapshots_begun,
            expired_below: manifest.expired_below.0,
            clock: manifest.clock.map(|(newest, kept)| (newest.into(), kept.into())),
            pages: manifest.pages.iter().map(Into::into).collect(),
            entries: EntriesLayout::of(&manifest.entries),
        }
    }
}

impl<P: Into<PageLink>, E: Into<Page>> ManifestLayout<P, E> {
    fn load(self) -> Option<Manifest> {
        Some(Manifest {
            logged_through: self.logged_through.map(Version),
            logged_bytes: self.logged_bytes,
            snapshots: self.snapshots.into_iter().map(Into::into).collect(),
            unfinished: self.unfinished.map(|(snapshot, key)| (snapshot.into(), key)),
            snapshots_begun: self.snapshots_begun,
            expired_below: Version(self.expired_below),
            clock: self.clock.map(|(newest, kept)| (newest.into(), kept.into())),
            pages: self.pages.into_iter().map(Into::into).collect(),
            entries: self.entries.into().0,
            ..Manifest::default()
        })
        .filter(Manifest::is_consistent)
    }
}

impl Stored for Page {
    const NAME: &'static str = "backup-page";
    const VERSION: u8 = 2;
    type Layout = EntriesLayout;

    fn to_layout(&self) -> EntriesLayout {
        EntriesLayout::of(&self.0)
    }

    fn from_layout(layout: EntriesLayout) -> Option<Self> {
        Some(layout.into())
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        decode_first(version, layout, |entries: FirstEntriesLayout| Some(entries.into()))
    }
}

/// A manifest's entries, grouped by kind. Only the order within each kind matters.
#[derive(Default, Serialize, Deserialize)]
pub struct EntriesLayout {
    /// For each range file: its snapshot, its first key, its end key and its object.
    ranges: Vec<(u64, Bytes, Bytes, ObjectLayout)>,
    /// For each log file: the version after which it begins, its first key, its end key and its object.
    logs: Vec<(u64, Bytes, Bytes, ObjectLayout)>,
    pages: Vec<PageLinkLayout>,
    /// Each reading, and whether it may follow a leap.
    clock: Vec<(ClockReadingLayout, bool)>,
}

impl EntriesLayout {
    fn of(entries: &[Entry]) -> Self {
        let mut layout = Self::default();
        for entry in entries {
            match entry {
                Entry::Range { snapshot, begin, end, file } => {
                    layout.ranges.push((*snapshot, begin.clone(), end.clone(), file.into()))
                }
                Entry::Log(LogFile { after, range, file }) => {
                    layout.logs.push((after.0, range.begin.clone(), range.end.clone(), file.into()))
                }
                Entry::Page(link) => layout.pages.push(link.into()),
                Entry::Clock(reading) => {
                    layout.clock.push(((*reading).into(), reading.follows_leap))
                }
            }
        }
        layout
    }
}

impl From<EntriesLayout> for Page {
    fn from(EntriesLayout { ranges, logs, pages, clock }: EntriesLayout) -> Self {
        let ranges = ranges.into_iter().map(|(snapshot, begin, end, file)| Entry::Range {
            snapshot,
            begin,
            end,
            file: file.into(),
        });
        let logs = logs.into_iter().map(|(after, begin, end, file)| {
            let (after, range) = (Version(after), KeyRange { begin, end });
            Entry::Log(LogFile { after, range, file: file.into() })
        });
        let pages = pages.into_iter().map(|link| Entry::Page(link.into()));
        let clock = clock
            .into_iter()
            .map(|(it, follows_leap)| Entry::Clock(ClockReading { follows_leap, ..it.into() }));
        Self(ranges.chain(logs).chain(pages).chain(clock).collect())
    }
}

#[derive(Deserialize)]
struct FirstEntriesLayout {
    ranges: Vec<(u64, Bytes, Bytes, FirstObjectLayout)>,
    /// Each of these has all keys.
    logs: Vec<(u64, FirstObjectLayout)>,
    clock: Vec<ClockReadingLayout>,
}

impl From<FirstEntriesLayout> for Page {
    fn from(FirstEntriesLayout { ranges, logs, clock }: FirstEntriesLayout) -> Self {
        let (ranges, logs, all) = (ranges.into_iter(), logs.into_iter(), KeyRange::USER);
        Self::from(EntriesLayout {
            ranges: ranges
                .map(|(number, begin, end, file)| (number, begin, end, file.into()))
                .collect(),
            logs: logs
                .map(|(after, file)| (after, all.begin.clone(), all.end.clone(), file.into()))
                .collect(),
            pages: Vec::new(),
            clock: clock.into_iter().map(|reading| (reading, false)).collect(),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct PageLinkLayout {
    file: ObjectLayout,
    spare: Option<ObjectLayout>,
    height: u8,
    has_readings: bool,
}

impl From<&PageLink> for PageLinkLayout {
    fn from(&PageLink { ref file, ref spare, height, has_readings }: &PageLink) -> Self {
        Self { file: file.into(), spare: spare.as_ref().map(Into::into), height, has_readings }
    }
}

impl From<PageLinkLayout> for PageLink {
    fn from(PageLinkLayout { file, spare, height, has_readings }: PageLinkLayout) -> Self {
        Self { file: file.into(), spare: spare.map(Into::into), height, has_readings }
    }
}

impl From<FirstObjectLayout> for PageLink {
    fn from(file: FirstObjectLayout) -> Self {
        PageLinkLayout { file: file.into(), spare: None, height: 0, has_readings: true }.into()
    }
}

/// An object's name, version, size and checksum.
#[derive(Deserialize)]
struct FirstObjectLayout(String, u64, u64, u64);

impl From<FirstObjectLayout> for ObjectLayout {
    fn from(FirstObjectLayout(name, version, bytes, checksum): FirstObjectLayout) -> Self {
        Self { name, version, bytes, checksum, content_bytes: bytes }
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
    content_bytes: u64,
}

impl From<&Object> for ObjectLayout {
    fn from(&Object { ref name, version, bytes, checksum, content_bytes }: &Object) -> Self {
        Self { name: name.clone(), version: version.0, bytes, checksum, content_bytes }
    }
}

impl From<ObjectLayout> for Object {
    fn from(ObjectLayout { name, version, bytes, checksum, content_bytes }: ObjectLayout) -> Self {
        Self { name, version: Version(version), bytes, checksum, content_bytes }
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
    /// Zero for the default, as with `workers`.
    snapshot_bytes_per_second: u64,
    workers: u32,
    key_file: Option<String>,
}

impl Stored for Job {
    const NAME: &'static str = "backup-job";
    const VERSION: u8 = 2;
    type Layout = JobLayout;

    fn to_layout(&self) -> JobLayout {
        let Schedule { snapshot_interval, snapshot_bytes_per_second, workers } = self.schedule;
        JobLayout {
            id: self.id.0,
            is_running: self.is_running,
            url: self.place.url.clone(),
            snapshot_interval_micros: snapshot_interval.as_micros().try_into().unwrap_or(u64::MAX),
            snapshot_bytes_per_second: snapshot_bytes_per_second.map_or(0, u64::from),
            workers: workers.map_or(0, u32::from),
            key_file: self.place.key_file.clone(),
        }
    }

    fn from_layout(layout: JobLayout) -> Option<Self> {
        let schedule = Schedule {
            snapshot_interval: Duration::from_micros(layout.snapshot_interval_micros),
            snapshot_bytes_per_second: layout.snapshot_bytes_per_second.try_into().ok(),
            workers: layout.workers.try_into().ok(),
        };
        let JobLayout { id, is_running, url, key_file, .. } = layout;
        Some(Self { id: BackupId(id), is_running, place: Place { url, key_file }, schedule })
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        /// Version 1 stored its default rate as if it had been asked for.
        const FIRST_DEFAULT_RATE: u64 = 32_000_000;
        decode_first(version, layout, |(id, is_running, url, snapshot_interval_micros, rate)| {
            let snapshot_bytes_per_second = if rate == FIRST_DEFAULT_RATE { 0 } else { rate };
            Self::from_layout(JobLayout {
                id,
                is_running,
                url,
                snapshot_interval_micros,
                snapshot_bytes_per_second,
                workers: 0,
                key_file: None,
            })
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct ProgressLayout {
    epoch: u64,
    windows: Vec<(u64, u64)>,
    is_mending: bool,
    snapshot_bytes: Option<u64>,
    trouble: Option<String>,
    workers: u32,
}

impl Stored for Progress {
    const NAME: &'static str = "backup-progress";
    const VERSION: u8 = 2;
    type Layout = ProgressLayout;

    fn to_layout(&self) -> ProgressLayout {
        let Self { epoch, windows, is_mending, snapshot_bytes, trouble, workers } = self.clone();
        let windows = windows.iter().map(|window| (window.start().0, window.end().0)).collect();
        ProgressLayout { epoch, windows, is_mending, snapshot_bytes, trouble, workers }
    }

    fn from_layout(layout: ProgressLayout) -> Option<Self> {
        let ProgressLayout { epoch, windows, is_mending, snapshot_bytes, trouble, workers } =
            layout;
        let windows = windows.into_iter().map(|(from, to)| Version(from)..=Version(to)).collect();
        Some(Self { epoch, windows, is_mending, snapshot_bytes, trouble, workers })
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        decode_first(version, layout, |(epoch, windows, is_mending, snapshot_bytes, trouble)| {
            Self::from_layout(ProgressLayout {
                epoch,
                windows,
                is_mending,
                snapshot_bytes,
                trouble,
                workers: 1,
            })
        })
    }
}
