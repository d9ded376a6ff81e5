//! A backup as its readers see it: the newest manifest, and the way to its pages.
//!
//! A backup of months has millions of entries, and any page may be damaged. So pages are read as they
//! are needed, a few at a time, and nothing fails for one that it can do without.

use std::{future::ready, ops::RangeInclusive, pin::pin, time::Duration};

use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use ledgerline_protocol::{KeyRange, Mutation, MutationKind, Version, codec};
use ledgerline_runtime::Runtime;

use crate::{
    Clock, Error, Repository, Result,
    clock::DOUBT_MAX,
    manifest::{BackupId, Entry, LogFile, Manifest, Object, PageLink},
    spawned,
};

const READS_AT_ONCE: usize = 16;
/// A restore's mark lapses once the backup has gone on for a week, since its cluster may be gone.
const MARK_AGE_MAX: Duration = Duration::from_hours(7 * 24);

type Pages<'a> = BoxStream<'a, (Version, Result<Vec<Entry>>)>;

/// What a walk through the pages is for.
#[derive(Clone, Copy, PartialEq)]
enum Walk {
    Entries,
    /// It skips the pages that have no reading of the clock.
    Readings,
    /// It reads spare copies too, and reports damage that it could do without.
    Copies,
}

pub struct Catalog {
    pub(crate) repository: Repository,
    pub(crate) id: BackupId,
    pub(crate) manifest: Manifest,
    /// That of the store's newest manifest, when it was loaded.
    epoch: u64,
}

impl Catalog {
    pub async fn tenants(&self) -> Result<crate::tenants::TenantTable> {
        self.repository.tenants(self.manifest.tenants.clone()).await
    }

    pub async fn load(repository: Repository) -> Result<Self> {
        let id = repository.id().await?;
        let (epoch, mut manifest) = repository.manifest().await?.ok_or_else(|| {
            Error::damaged("manifests/", "is empty: no worker has begun, or the manifest is lost")
        })?;
        // An expiry may have kept only a snapshot from a late manifest, which the next worker never saw.
        if manifest.windows().is_empty() {
            manifest = repository.kept_by_expiry().await?.unwrap_or(manifest);
        }
        Ok(Self { repository, id, manifest, epoch })
    }

    pub fn id(&self) -> BackupId {
        self.id
    }

    /// The versions that can be restored, oldest first.
    pub fn windows(&self) -> Vec<RangeInclusive<Version>> {
        self.manifest.windows()
    }

    pub fn newest(&self) -> Result<Version> {
        let newest = self.windows().pop().map(|window| *window.end());
        newest.ok_or_else(|| self.not_restorable("anything".into()))
    }

    /// The entries of each page that has any from `since` on, in order, and then the manifest's own.
    /// Each page comes with its version.
    pub(crate) fn pages(&self, since: Version) -> Pages<'_> {
        self.walk(since, Walk::Entries)
    }

    fn walk(&self, since: Version, walk: Walk) -> Pages<'_> {
        let since = since.max(self.manifest.expired_below);
        let newest = (Version(u64::MAX), Ok(self.manifest.entries.clone()));
        let older = self.leaves(self.manifest.pages.clone(), since, walk);
        older.chain(stream::once(ready(newest))).boxed()
    }

    /// The lowest pages at and below `links`. A page that cannot be read stands for all below it.
    fn leaves(&self, mut links: Vec<PageLink>, since: Version, walk: Walk) -> Pages<'_> {
        links.retain(|link| {
            link.file.version >= since && (link.has_readings || walk != Walk::Readings)
        });
        let reads = stream::iter(links).map(move |PageLink { file, spare, .. }| async move {
            let (mut entries, mut damage) = (self.repository.read_page(&file).await, None);
            if let Some(spare) = spare.filter(|_| entries.is_err() || walk == Walk::Copies) {
                let mut other = self.repository.read_page(&spare).await;
                if matches!(entries, Err(Error::Damaged(_))) {
                    std::mem::swap(&mut entries, &mut other);
                }
                damage = other.err().filter(|_| walk == Walk::Copies);
            }
            let lower = Vec::from_iter(entries.iter().flatten().filter_map(Entry::page).cloned());
            let own = lower.is_empty().then_some(entries);
            let own = damage.map(Err).into_iter().chain(own).map(|it| (file.version, it));
            stream::iter(Vec::from_iter(own)).chain(self.leaves(lower, since, walk)).boxed()
        });
        reads.buffered(READS_AT_ONCE).flatten().boxed()
    }

    /// The readings of the clock from `since` on, less those in damaged pages.
    pub async fn clock(&self, since: Version) -> Result<Clock> {
        let since = self.windows().first().map_or(since, |window| since.max(*window.start()));
        let (mut clock, mut pages) = (Clock::default(), self.walk(since, Walk::Readings));
        clock.skip_through(since);
        while let Some((version, entries)) = pages.next().await {
            match entries {
                Ok(entries) => {
                    entries.iter().filter_map(Entry::reading).for_each(|it| clock.push(it))
                }
                Err(Error::Damaged(_)) => clock.skip_through(version),
                Err(error) => return Err(error),
            }
        }
        self.manifest.clock.iter().for_each(|(newest, _)| clock.push(*newest));
        Ok(clock)
    }

    /// When a version was committed, since 1970, if the backup tells.
    pub async fn time_of(&self, version: Version) -> Result<Option<Duration>> {
        // Only the reading before it, on whichever page, shows whether a leap lies between it and the next.
        Ok(self.clock(Version(0)).await?.known_time_at(version))
    }

    /// The last version committed by a time since 1970, to within about a tenth of a second. It errs
    /// early, since people restore to just before an accident.
    pub async fn version_at(&self, time: Duration) -> Result<Version> {
        let (clock, newest) = (self.clock(Version(0)).await?, self.newest()?);
        let versions = clock.versions_at(time);
        let (from, to) = versions.ok_or_else(|| self.not_restorable("a time".into()))?.into_inner();
        let last_reading = self.manifest.clock.map_or(newest, |(reading, _)| reading.version);
        if to > newest && from >= newest.min(last_reading) {
            Err(Error::EndsEarlier(newest))
        } else if clock.begins_after(time) && self.manifest.snapshot_for(from).is_some() {
            Err(Error::TimeUnknown)
        } else if to.since(from) > DOUBT_MAX || (from < to && clock.is_in_outage(time)) {
            Err(Error::TimeInDoubt { from, to: to.min(newest) })
        } else {
            Ok(from)
        }
    }

    /// Like [`Self::version_at`], but any doubt will do in which the keys in `range` did not change.
    pub(crate) async fn version_for(&self, time: Duration, range: &KeyRange) -> Result<Version> {
        match self.version_at(time).await {
            // The site may have stopped, and then its keys stay the same whatever the primary commits.
            Err(Error::TimeInDoubt { .. })
                if self
                    .manifest
                    .clock
                    .is_some_and(|(last, _)| time > Duration::from_micros(last.unix_micros)) =>
            {
                Err(Error::TimeUnknown)
            }
            Err(Error::TimeInDoubt { from, to }) if self.is_unchanged(range, from, to).await? => {
                Ok(from)
            }
            outcome => outcome,
        }
    }

    /// Whether the log shows that nothing was written to `range` after `from`, through `to`.
    async fn is_unchanged(&self, range: &KeyRange, from: Version, to: Version) -> Result<bool> {
        // A doubt that reaches a window's end may go on beyond it.
        if !self.windows().iter().any(|window| window.contains(&from) && to < *window.end()) {
            return Ok(false);
        }
        let touches = |Mutation { kind, key, operand }: Mutation| match kind {
            MutationKind::ClearRange => *key < *range.end && *range.begin < *operand,
            _ => range.contains(key),
        };
        let mut pages = self.pages(from);
        while let Some((_, entries)) = pages.next().await {
            for entry in entries? {
                let Entry::Log(LogFile { after, range: part, file }) = entry else { continue };
                if after >= to {
                    return Ok(true);
                } else if file.version > from && part.intersects(range) {
                    let commits = self.repository.read_data(&file).await?;
                    let mut within =
                        commits.iter().filter(|it| from < it.version && it.version <= to);
                    if within.any(|commit| commit.mutations.iter().any(touches)) {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }

    /// A version from which on the backup has its last `span` of time, even if a clock is wrong.
    /// `now` is the caller's time since 1970.
    pub async fn start_of_last(&self, span: Duration, now: Duration) -> Result<Version> {
        let (clock, newest) = (self.clock(Version(0)).await?, self.newest()?);
        let start = clock.time_at(newest).and_then(|end| end.min(now).checked_sub(span));
        let by_clocks = start.and_then(|start| clock.first_version_at(start));
        let by_versions = clock.count_back(newest, span);
        Ok(by_clocks.map_or(Version(0), |version| by_versions.min(version)))
    }

    /// The oldest version that is left after an expiry of what comes before `version`.
    pub fn oldest_kept(&self, version: Version) -> Result<Version> {
        let version = version.min(self.newest()?);
        let starts = || self.manifest.usable_snapshots().map(|it| it.last);
        let needed = self.manifest.snapshot_for(version).map(|it| it.last);
        Ok(needed.or_else(|| starts().find(|&start| start > version)).unwrap_or(version))
    }

    /// Every file that has not expired. It goes on after a page that cannot be read.
    pub fn files(&self) -> impl Stream<Item = Result<Object>> {
        let floor = self.manifest.expired_below;
        self.walk(floor, Walk::Copies).flat_map(move |(_, entries)| {
            stream::iter(match entries {
                Ok(entries) => {
                    let files = entries.iter().filter_map(Entry::file);
                    files.filter(|file| file.version >= floor).cloned().map(Ok).collect()
                }
                Err(error) => vec![Err(error)],
            })
        })
    }

    /// Reads every page and file and the tenants, and names all that are damaged. `on_progress` is told the bytes so
    /// far, once for each file.
    pub async fn verify(&self, runtime: &Runtime, mut on_progress: impl FnMut(u64)) -> Result<()> {
        let checks = self.files().map(|file| {
            let repository = self.repository.clone();
            spawned(runtime, async move {
                let file = file?;
                repository.read_data(&file).await.map(|_| file.bytes)
            })
        });
        let mut done = 0;
        let checks = checks.buffered(READS_AT_ONCE).map_ok(|bytes| {
            done += bytes;
            on_progress(done);
        });
        unless_damaged(checks.chain(stream::once(self.tenants()).map_ok(drop))).await
    }

    /// Names every file that the store does not list with its size. It reads none of them.
    pub(crate) async fn check_complete(&self) -> Result<()> {
        // Checksums take a tenth of the memory that names would.
        let checksum = |name: &str, bytes: u64| codec::checksum(name.as_bytes()) ^ bytes;
        let listed = self.repository.list().map_ok(|(name, bytes)| checksum(&name, bytes));
        let mut listed: Vec<u64> = listed.try_collect().await?;
        listed.sort_unstable();
        let check = |file: Object| match listed.binary_search(&checksum(&file.name, file.bytes)) {
            Ok(_) => Ok(()),
            Err(_) => Err(Error::damaged(&file.name, "is missing or cut")),
        };
        unless_damaged(self.files().map(|file| check(file?))).await
    }

    /// The oldest version that a restore into any cluster has marked as needed, and the name of that mark.
    pub async fn oldest_marked(&self) -> Result<Option<(Version, String)>> {
        let marks = self.repository.restore_marks().await?;
        if marks.is_empty() {
            return Ok(None);
        }
        let clock = self.clock(Version(0)).await?;
        let valid_from = clock.count_back(self.manifest.highest_version(), MARK_AGE_MAX);
        let valid = marks.iter().filter(|it| it.placed >= valid_from);
        Ok(valid.map(|it| (it.needed, it.name())).min())
    }

    /// Deletes what is not needed to restore `version` or any later one, and says how many objects.
    /// The newest restorable version always stays. It is safe while the backup runs.
    pub async fn expire_before(&mut self, version: Version) -> Result<usize> {
        let unconfirmed = loop {
            let unconfirmed = self.repository.unconfirmed_from().await?;
            // A later worker also deletes the marks of snapshots that it has never seen.
            if self.repository.newest_epoch().await? == Some(self.epoch) {
                break unconfirmed.unwrap_or(Version(u64::MAX));
            }
            *self = Self::load(self.repository.clone()).await?;
        };
        let version = self.oldest_marked().await?.map_or(version, |(it, _)| it.min(version));
        let version = version.min(self.newest()?);
        let usable = || self.manifest.usable_snapshots();
        // If the version is in a gap, or older than all, the next window's first snapshot stays.
        let needed = self.manifest.snapshot_for(version);
        let needed = needed.or_else(|| usable().find(|it| it.last > version));
        let floor = needed.expect("the newest version has a snapshot").first;
        let confirmed = usable().map(|it| it.first).filter(|&first| first < unconfirmed).last();
        let Some(confirmed) = confirmed else { return Ok(0) };
        self.manifest.expire_below(floor.min(confirmed));
        self.repository.expire(&self.manifest).await
    }

    pub(crate) fn not_restorable(&self, wanted: String) -> Error {
        Error::NotRestorable { wanted, windows: self.windows() }
    }
}

/// Goes on after damage, so as to name all of it at once.
pub(crate) async fn unless_damaged(checks: impl Stream<Item = Result<()>>) -> Result<()> {
    let (mut checks, mut damage) = (pin!(checks), Vec::new());
    while let Some(outcome) = checks.next().await {
        match outcome {
            Err(Error::Damaged(found)) => damage.extend(found),
            outcome => outcome?,
        }
    }
    if damage.is_empty() { Ok(()) } else { Err(Error::Damaged(damage)) }
}
