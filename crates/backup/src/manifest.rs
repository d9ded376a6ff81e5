//! The manifest: the one object that says what a backup has. A file counts only once a manifest
//! lists it, with its length and checksum, so one that is missing, cut or changed is always noticed.
//!
//! It is rewritten every few seconds, so all but its newest [`Entry`]s move to a tree of *pages*, which
//! are written once. Both are [stored](ledgerline_protocol::stored) with a checksum.

use std::ops::{Range, RangeInclusive};

pub use ledgerline_protocol::messages::backup::Object;
use ledgerline_protocol::{Key, KeyRange, SYSTEM_BEGIN, Version};

/// Drawn when a backup is started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupId(pub u64);

/// What a backup says of itself. It is never encrypted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub id: BackupId,
    /// If the backup is encrypted, a value that only its key gives.
    pub key_check: Option<bytes::Bytes>,
}

pub struct Page(pub Vec<Entry>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// Every commit up to here has been copied, back to the last gap. `None` before the start, and
    /// after a gap until the log has begun again.
    pub logged_through: Option<Version>,
    /// The total size of all log files ever listed. Like a snapshot's, it is before compression.
    pub logged_bytes: u64,
    /// The complete snapshots, oldest first.
    pub snapshots: Vec<Snapshot>,
    /// The snapshot under way, and the first key that it lacks.
    pub unfinished: Option<(Snapshot, Key)>,
    pub snapshots_begun: u64,
    /// Whatever matters only below this version has been deleted.
    pub expired_below: Version,
    /// The newest reading of the clock, and the newest that is among the entries.
    pub clock: Option<(ClockReading, ClockReading)>,
    /// The objects that hold older entries, one [`Page`] each, oldest first.
    pub pages: Vec<PageLink>,
    /// The entries that are newer than those in `pages`.
    pub entries: Vec<Entry>,
    /// The name of the newest table of tenants. Before protocol 12, no manifest listed one.
    pub tenants: Option<String>,
    pub locked: Vec<LockedStretch>,
    /// Oldest first. Each counts until the next.
    pub half_written: Vec<HalfWritten>,
}

/// The keys that restores, imports and write-offs had left half written, `from` some version on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HalfWritten {
    pub from: Version,
    /// Each with the last version whose rows may be incomplete.
    pub ranges: Vec<(KeyRange, Version)>,
}

/// The versions at which a restore or an import had `range` half written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LockedStretch {
    pub range: KeyRange,
    pub from: Version,
    /// The first version that applications could read again, once that is known.
    pub until: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub number: u64,
    /// The lowest and the highest version of its range files.
    pub first: Version,
    pub last: Version,
    pub bytes: u64,
    /// [`Manifest::logged_bytes`] when the snapshot began.
    pub logged_bytes: u64,
    /// If the log has had a gap since `first`, the version through which it was whole.
    pub log_end: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The rows from `begin` up to `end`, as of the file's version.
    Range {
        snapshot: u64,
        begin: Key,
        end: Key,
        file: Object,
    },
    /// These are in the order of their `after`.
    Log(LogFile),
    Page(PageLink),
    Clock(ClockReading),
}

/// The commits to `range` above `after`, through the file's version. Its range clears may reach further,
/// and count only within `range`. Stretches without commits have no file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFile {
    pub after: Version,
    pub range: KeyRange,
    pub file: Object,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageLink {
    pub file: Object,
    /// A second copy, of a page whose loss would cost all those below it.
    pub spare: Option<Object>,
    /// A page of height 0 lists files and readings. Any other lists pages that are one lower.
    pub height: u8,
    /// Whether there may be readings of the clock in it, or below it.
    pub has_readings: bool,
}

/// The time of day at which a version was committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    pub version: Version,
    pub unix_micros: u64,
    /// The versions may have leapt since the reading before, even if the two agree.
    pub follows_leap: bool,
}

impl Entry {
    pub fn file(&self) -> Option<&Object> {
        match self {
            Self::Range { file, .. } | Self::Log(LogFile { file, .. }) => Some(file),
            Self::Page(_) | Self::Clock(_) => None,
        }
    }

    pub(crate) fn page(&self) -> Option<&PageLink> {
        if let Self::Page(link) = self { Some(link) } else { None }
    }

    pub fn reading(&self) -> Option<ClockReading> {
        if let Self::Clock(reading) = self { Some(*reading) } else { None }
    }

    pub(crate) fn version(&self) -> Version {
        match self {
            Self::Range { file, .. }
            | Self::Log(LogFile { file, .. })
            | Self::Page(PageLink { file, .. }) => file.version,
            Self::Clock(reading) => reading.version,
        }
    }
}

impl Manifest {
    /// The versions that can be restored, oldest first. Between two of these lies a gap.
    pub fn windows(&self) -> Vec<RangeInclusive<Version>> {
        let mut windows: Vec<_> = self.snapshots.iter().map(|it| self.window_of(it)).collect();
        windows.retain(|window| !window.is_empty());
        windows.dedup_by(|later, earlier| later.end() == earlier.end());
        windows
    }

    /// The newest snapshot from which `version` can be restored.
    pub fn snapshot_for(&self, version: Version) -> Option<&Snapshot> {
        self.snapshots.iter().rfind(|snapshot| self.window_of(snapshot).contains(&version))
    }

    /// The snapshots from which some version can be restored, oldest first.
    pub fn usable_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|snapshot| !self.window_of(snapshot).is_empty())
    }

    pub(crate) fn window_of(&self, snapshot: &Snapshot) -> RangeInclusive<Version> {
        let end =
            snapshot.log_end.or(self.logged_through).expect("a gap ends every snapshot's log");
        snapshot.last..=end
    }

    /// The highest version of which the manifest knows anything.
    pub fn highest_version(&self) -> Version {
        let snapshots = self.snapshots.iter().chain(self.unfinished.iter().map(|(it, _)| it));
        let ends = snapshots.flat_map(|it| [Some(it.last), it.log_end]).flatten();
        let files = self.entries.iter().map(Entry::version);
        let pages = self.pages.iter().map(|page| page.file.version);
        ends.chain(files).chain(pages).chain(self.logged_through).max().unwrap_or_default()
    }

    /// Whether a worker could have made this. The other methods rely on it.
    pub(crate) fn is_consistent(&self) -> bool {
        let is_sound = |snapshot: &Snapshot| {
            snapshot.logged_bytes <= self.logged_bytes
                && snapshot.log_end.or(self.logged_through).is_some()
        };
        let can_go_on = |(snapshot, key): &(Snapshot, Key)| {
            is_sound(snapshot) && snapshot.log_end.is_none() && *key < *SYSTEM_BEGIN
        };
        self.snapshots.iter().all(is_sound) && self.unfinished.iter().all(can_go_on)
    }

    /// The newest complete snapshot, unless the log has had a gap since.
    pub fn current_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots.last().filter(|snapshot| snapshot.log_end.is_none())
    }

    /// The size so far of the snapshot that is under way or needed, if one is.
    pub fn snapshot_bytes(&self) -> Option<u64> {
        let begun = self.unfinished.as_ref().map(|(snapshot, _)| snapshot.bytes);
        begun.or(self.current_snapshot().is_none().then_some(0))
    }

    /// Whether a gap has closed the last window, and no other has opened yet.
    pub fn is_mending(&self) -> bool {
        self.windows().last().is_some_and(|window| Some(*window.end()) != self.logged_through)
    }

    /// Takes note of the commits up to `through`, of which the `files` have all.
    pub fn add_log(&mut self, after: Version, through: Version, mut files: Vec<LogFile>) {
        assert_eq!(self.logged_through, Some(after), "the log must have no hole");
        self.logged_through = Some(through);
        self.logged_bytes += files.iter().map(|log| log.file.content_bytes).sum::<u64>();
        files.sort_by_key(|log| log.after);
        self.entries.extend(files.into_iter().map(Entry::Log));
    }

    /// The places of some of its pages that are due to be listed in a higher one.
    pub fn pages_to_fold(&self, fan_out: usize) -> Option<Range<usize>> {
        let is_level = |run: &[PageLink]| run.iter().all(|page| page.height == run[0].height);
        self.pages.windows(fan_out).position(is_level).map(|first| first..first + fan_out)
    }

    /// The first key that the next range file must have.
    pub fn next_key(&self) -> Key {
        self.unfinished.as_ref().map(|(_, key)| key.clone()).unwrap_or_default()
    }

    /// Takes note of the next range file. If there is no snapshot under way, it begins one.
    pub fn add_range(&mut self, begin: Key, end: Key, file: Object) {
        assert_eq!(begin, self.next_key(), "a snapshot must have no hole");
        let (first, last, logged_bytes) = (file.version, file.version, self.logged_bytes);
        let (mut snapshot, _) = self.unfinished.take().unwrap_or_else(|| {
            self.snapshots_begun += 1;
            let number = self.snapshots_begun;
            (Snapshot { number, first, last, bytes: 0, logged_bytes, log_end: None }, Key::new())
        });
        (snapshot.first, snapshot.last) = (snapshot.first.min(first), snapshot.last.max(last));
        snapshot.bytes += file.content_bytes;
        self.entries.push(Entry::Range {
            snapshot: snapshot.number,
            begin,
            end: end.clone(),
            file,
        });
        if end == SYSTEM_BEGIN {
            self.snapshots.push(snapshot);
        } else {
            self.unfinished = Some((snapshot, end));
        }
    }

    /// Takes note that the next commits are lost. Nothing after them can be restored without a new
    /// snapshot.
    pub fn add_gap(&mut self) {
        let end = self.logged_through.take();
        self.snapshots.iter_mut().for_each(|it| it.log_end = it.log_end.or(end));
        self.unfinished = None;
    }

    /// Takes note that what matters only below `version` has been deleted.
    pub fn expire_below(&mut self, version: Version) {
        let floor = self.expired_below.max(version);
        self.expired_below = floor;
        self.snapshots.retain(|snapshot| snapshot.first >= floor);
        self.locked.retain(|stretch| stretch.until.is_none_or(|until| until > floor));
        let begun = self.half_written.partition_point(|it| it.from <= floor);
        self.half_written.drain(..begun.saturating_sub(1));
        self.pages.retain(|page| page.file.version >= floor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(version: u64) -> Object {
        Object {
            name: "f".into(),
            version: Version(version),
            bytes: 9,
            checksum: 8,
            content_bytes: 9,
        }
    }

    /// Two snapshots, a gap in the middle of a third, and a fourth.
    fn story() -> Manifest {
        let [start, middle, end] = [&b""[..], b"m", b"\xff"].map(Key::from_static);
        let mut manifest = Manifest { logged_through: Some(Version(5)), ..Manifest::default() };
        manifest.add_range(start.clone(), middle.clone(), file(10));
        manifest.add_range(middle.clone(), end.clone(), file(20));
        assert_eq!(manifest.windows(), [], "the log has not reached the snapshot's end");
        manifest.add_range(start.clone(), end.clone(), file(30));
        manifest.add_log(
            Version(5),
            Version(40),
            vec![LogFile { after: Version(5), range: KeyRange::USER, file: file(40) }],
        );
        manifest.add_range(start.clone(), middle, file(41));
        assert!(!manifest.is_mending());
        manifest.add_gap();
        assert!(manifest.is_mending());
        manifest.logged_through = Some(Version(60));
        manifest.add_range(start, end, file(61));
        manifest.add_log(Version(60), Version(70), Vec::new());
        manifest
    }

    #[test]
    fn a_stored_manifest_that_no_worker_could_have_made_is_malformed() {
        use ledgerline_protocol::stored::{decode, encode};
        let decodes_after = |change: fn(&mut Manifest)| {
            let mut manifest = story();
            change(&mut manifest);
            decode::<Manifest>(&encode(&manifest)).is_ok()
        };
        assert!(decodes_after(|_| {}));
        assert!(!decodes_after(|it| it.logged_through = None));
        assert!(!decodes_after(|it| it.logged_bytes = 0));
        assert!(!decodes_after(|it| {
            it.unfinished = it.snapshots.pop().map(|last| (last, Key::from_static(b"\xff\x00")))
        }));
    }

    #[test]
    fn a_gap_and_an_expiry_limit_what_can_be_restored() {
        let mut manifest = story();
        assert_eq!(manifest.windows(), [Version(20)..=Version(40), Version(61)..=Version(70)]);
        let used = [19, 29, 30, 41, 70].map(|at| Some(manifest.snapshot_for(Version(at))?.number));
        assert_eq!(used, [None, Some(1), Some(2), None, Some(4)]);
        manifest.expire_below(Version(30));
        assert_eq!(manifest.windows(), [Version(30)..=Version(40), Version(61)..=Version(70)]);
    }
}
