//! A backup as its readers see it: the newest manifest, with all its pages.

use std::{ops::RangeInclusive, time::Duration};

use futures::{Stream, StreamExt, stream};
use ledgerline_protocol::Version;
use ledgerline_runtime::Runtime;

use crate::{
    Error, Repository, Result, clock,
    manifest::{BackupId, ClockReading, Entry, Manifest, Object, Snapshot},
    spawned,
};

const READS_AT_ONCE: usize = 16;

pub struct Catalog {
    pub(crate) repository: Repository,
    pub(crate) id: BackupId,
    /// The manifest, with the entries of all its pages read into `entries`.
    pub(crate) manifest: Manifest,
}

impl Catalog {
    pub async fn load(repository: Repository) -> Result<Self> {
        let id = repository.id().await?;
        let (_, mut manifest) = repository.manifest().await?.ok_or_else(|| {
            Error::damaged("manifests/", "is empty: no worker has begun, or the manifest is lost")
        })?;
        let pages = stream::iter(&manifest.pages).map(|page| repository.read_page(page));
        let mut entries = unless_damaged(pages.buffered(READS_AT_ONCE)).await?.concat();
        entries.append(&mut manifest.entries);
        entries.retain(|entry| entry.version() >= manifest.expired_below);
        Ok(Self { repository, id, manifest: Manifest { entries, ..manifest } })
    }

    /// The versions that can be restored, oldest first.
    pub fn windows(&self) -> Vec<RangeInclusive<Version>> {
        self.manifest.windows()
    }

    pub fn newest(&self) -> Result<Version> {
        let newest = self.windows().pop().map(|window| *window.end());
        newest.ok_or_else(|| self.not_restorable("anything".into()))
    }

    /// The last version committed by a time since 1970, to within about a tenth of a second.
    pub fn version_at(&self, time: Duration) -> Option<Version> {
        clock::version_at(&readings(&self.manifest), time.as_micros().try_into().ok()?)
    }

    pub fn time_at(&self, version: Version) -> Option<Duration> {
        clock::time_at(&readings(&self.manifest), version).map(Duration::from_micros)
    }

    pub fn files(&self) -> impl Iterator<Item = &Object> {
        self.manifest.entries.iter().filter_map(Entry::file)
    }

    /// Reads every file, and names all that are damaged. `on_progress` is told the bytes so far.
    pub async fn verify(&self, runtime: &Runtime, on_progress: impl FnMut(u64)) -> Result<()> {
        self.verify_files(runtime, self.files(), on_progress).await
    }

    pub(crate) async fn verify_files<'a>(
        &self,
        runtime: &Runtime,
        files: impl Iterator<Item = &'a Object>,
        mut on_progress: impl FnMut(u64),
    ) -> Result<()> {
        let checks = stream::iter(files.cloned()).map(|file| {
            let repository = self.repository.clone();
            spawned(runtime, async move { (repository.read_data(&file).await.map(drop), file) })
        });
        let mut bytes = 0;
        let checks = checks.buffered(READS_AT_ONCE).map(|(outcome, file)| {
            bytes += file.bytes;
            on_progress(bytes);
            outcome
        });
        unless_damaged(checks).await.map(drop)
    }

    /// Deletes what is not needed to restore `version` or any later one, and says how many objects.
    /// The newest restorable version always stays. It is safe while the backup runs.
    pub async fn expire_before(&mut self, version: Version) -> Result<usize> {
        let version = version.min(self.newest()?);
        let is_usable = |it: &&Snapshot| self.manifest.snapshot_for(it.last).is_some();
        let usable = || self.manifest.snapshots.iter().filter(is_usable);
        // If the version is in a gap, or older than all, the next window's first snapshot stays.
        let needed = self.manifest.snapshot_for(version);
        let needed = needed.or_else(|| usable().find(|it| it.last > version));
        let floor = needed.expect("the newest version has a snapshot").first;
        self.manifest.expire_below(floor);
        self.manifest.entries.retain(|entry| entry.version() >= floor);
        self.repository.expire_below(floor).await
    }

    pub(crate) fn not_restorable(&self, wanted: String) -> Error {
        Error::NotRestorable { wanted, windows: self.windows() }
    }
}

pub(crate) fn readings(manifest: &Manifest) -> Vec<ClockReading> {
    let kept = manifest.entries.iter().filter_map(|entry| match entry {
        Entry::Clock(reading) => Some(*reading),
        _ => None,
    });
    kept.chain(manifest.clock.map(|(newest, _)| newest)).collect()
}

/// Goes on after damage, so as to name all of it at once.
async fn unless_damaged<T>(reads: impl Stream<Item = Result<T>>) -> Result<Vec<T>> {
    let mut reads = std::pin::pin!(reads);
    let (mut all, mut damage) = (Vec::new(), Vec::new());
    while let Some(read) = reads.next().await {
        match read {
            Ok(one) => all.push(one),
            Err(Error::Damaged(found)) => damage.extend(found),
            Err(error) => return Err(error),
        }
    }
    if damage.is_empty() { Ok(all) } else { Err(Error::Damaged(damage)) }
}
