//! Which files a restore needs, and in which order. The same backup, range and version always give
//! the same plan, so that a restore can be resumed by counting.

use std::{borrow::Cow, collections::BTreeMap, time::Duration};

use futures::StreamExt;
use ledgerline_client::Database;
use ledgerline_protocol::{Key, KeyRange, Version, codec, limits::TRANSACTION_BYTES_MAX};

use super::late_rights;
use crate::{
    Catalog, Error, Result,
    manifest::{BackupId, Entry, LogFile, Object},
    parts::cut_evenly,
    tenants::TenantTable,
};

/// A stage of range files needs no sorting, so it is this many times as large as one of the log.
const RANGE_STAGE_FACTOR: u64 = 16;
/// A worker holds its part's plan in memory, at about 300 bytes for each file.
const FILES_PER_PART: usize = 100_000;
/// Parts are cut by the sizes of at most this many runs of range files.
const RUNS_MAX: usize = 16_384;

/// How a restore names its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The newest when the restore begins.
    Newest,
    Version(Version),
    /// A time of day, since 1970.
    Time(Duration),
}

/// All that decides what a restore writes, besides the backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Goal {
    pub backup: BackupId,
    /// The keys to take from the backup.
    pub range: KeyRange,
    /// If this is set, `range` is that of a prefix, and its keys get this one in its place.
    pub into_prefix: Option<Key>,
    pub version: Version,
    /// Snapshots count from one. An import has zero.
    pub snapshot: u64,
    pub sizes: Sizes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sizes {
    pub transaction_bytes: usize,
    /// How much of the log is sorted in memory at once.
    pub log_stage_bytes: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Self { transaction_bytes: 200_000, log_stage_bytes: 8 << 20 }
    }
}

impl Goal {
    /// The keys that are written.
    pub fn target(&self) -> KeyRange {
        self.into_prefix.as_deref().map_or(self.range.clone(), KeyRange::prefix)
    }

    /// The version that an expiry must keep. It is not the goal's own, which a later snapshot may cover too.
    pub(super) fn oldest_needed(&self, catalog: &Catalog) -> Version {
        let snapshot = catalog.manifest.snapshots.iter().find(|it| it.number == self.snapshot);
        snapshot.map_or(self.version, |it| it.last)
    }

    /// The tenants that come with the keys: none, unless those are all.
    pub(super) async fn tenants(&self, catalog: &Catalog) -> Result<TenantTable> {
        match self.target() == KeyRange::USER {
            true => catalog.tenants().await,
            false => Ok(TenantTable::default()),
        }
    }

    /// Gives those tenants to `database`, which has all the restored rows.
    pub(super) async fn restore_tenants(
        &self,
        catalog: &Catalog,
        database: &Database,
    ) -> Result<()> {
        let table = late_rights::withhold(self.tenants(catalog).await?, database, self.version);
        table.await?.restore(database).await.map(drop)
    }

    /// Transactions are cut by the backup's bytes. This many fit in one under the new prefix too,
    /// even if each key is just the old prefix, and a byte for its length.
    pub(super) fn transaction_bytes_max(&self) -> usize {
        let old = self.range.begin.len() + 1;
        TRANSACTION_BYTES_MAX / 2 * old / old.max(self.target().begin.len() + 1)
    }

    /// Where a key of the range, or the range's end, is written.
    pub(super) fn target_key<'a>(&self, key: &'a [u8]) -> Cow<'a, [u8]> {
        let Some(prefix) = &self.into_prefix else { return key.into() };
        match key.strip_prefix(&self.range.begin[..]) {
            Some(rest) => [prefix, rest].concat().into(),
            None => self.target().end.to_vec().into(),
        }
    }
}

/// A range file, and the part of its range that is wanted.
pub struct Base {
    pub range: KeyRange,
    pub file: Object,
    /// The log is replayed onto it up to this version.
    pub through: Version,
}

/// One stage must be complete before the next begins.
pub enum Stage {
    /// Range files, by their places among the plan's.
    Ranges(Vec<usize>),
    Log(Vec<LogFile>),
}

/// The work of one part of a restore.
pub struct Plan {
    /// Its range is the part's.
    pub(super) goal: Goal,
    /// The range files, in key order. They cover the goal's range.
    pub(super) bases: Vec<Base>,
    pub(super) stages: Vec<Stage>,
}

/// Passes on the files that the goal may need: range files in key order, and log files in theirs. It
/// reads only the pages from the snapshot's start to the goal's version.
async fn find_files(
    catalog: &Catalog,
    goal: &Goal,
    mut on_base: impl FnMut(Base),
    mut on_log: impl FnMut(LogFile),
) -> Result<()> {
    let not_restorable = || catalog.not_restorable(format!("version {}", goal.version));
    let snapshot = catalog.manifest.snapshots.iter().find(|it| it.number == goal.snapshot);
    // The catalog may be of an older copy of the backup than the goal was chosen from.
    let snapshot = snapshot.filter(|it| catalog.manifest.window_of(it).contains(&goal.version));
    let first = snapshot.ok_or_else(not_restorable)?.first;
    let (mut pages, mut covered_to, mut has_logs) =
        (catalog.pages(first), goal.range.begin.clone(), false);
    while !(covered_to == goal.range.end && has_logs)
        && let Some((_, entries)) = pages.next().await
    {
        for entry in entries? {
            match entry {
                Entry::Range { snapshot, begin, end, file } if snapshot == goal.snapshot => {
                    let Some(range) = KeyRange::new(begin, end).intersection(&goal.range) else {
                        continue;
                    };
                    if std::mem::replace(&mut covered_to, range.end.clone()) != range.begin {
                        return Err(not_restorable());
                    }
                    for (range, through) in catalog.manifest.pieces_at(&range, goal.version) {
                        // A standby of protocol 11 let its backup read keys that were being imported.
                        if file.version > through {
                            return Err(Error::CannotRestore(format!(
                                "{range} was half imported at that version: choose {through}, or one after the import"
                            )));
                        }
                        on_base(Base { range, file: file.clone(), through });
                    }
                }
                Entry::Log(log) if log.after >= goal.version => has_logs = true,
                Entry::Log(log)
                    if log.file.version > first && log.range.intersects(&goal.range) =>
                {
                    has_logs |= log.file.version >= goal.version && log.range.covers(&goal.range);
                    on_log(log);
                }
                _ => {}
            }
        }
    }
    if covered_to == goal.range.end { Ok(()) } else { Err(not_restorable()) }
}

pub struct Parts {
    pub ranges: Vec<KeyRange>,
    /// The size of all the goal's files.
    pub bytes: u64,
    /// The first key and the size of each run of range files, in key order.
    pub(super) runs: Vec<(Key, u64)>,
}

/// Ranges with equal shares of the goal's files. There is one for each worker, unless they would be
/// tiny or huge: a log file is read by every part that it reaches into.
pub async fn cut_into_parts(catalog: &Catalog, goal: &Goal, workers: usize) -> Result<Parts> {
    let (mut runs, mut run_length, mut bases) = (Vec::<(Key, u64)>::new(), 1, 0usize);
    let on_base = |Base { range, file, .. }| {
        if bases == RUNS_MAX * run_length {
            runs = runs.chunks(2).map(|pair| (pair[0].0.clone(), pair[0].1 + pair[1].1)).collect();
            run_length *= 2;
        }
        match runs.last_mut() {
            Some((_, bytes)) if !bases.is_multiple_of(run_length) => *bytes += file.content_bytes,
            _ => runs.push((range.begin, file.content_bytes)),
        }
        bases += 1;
    };
    let (mut log_parts, mut log_bytes, mut logs) = (BTreeMap::<Key, u64>::new(), 0, 0);
    let on_log = |LogFile { range, file, .. }| {
        log_bytes += file.content_bytes;
        if !range.covers(&goal.range) {
            *log_parts.entry(range.begin).or_default() += file.content_bytes;
            logs += 1;
        }
    };
    find_files(catalog, goal, on_base, on_log).await?;
    let bytes = log_bytes + runs.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let worthwhile = (bytes / goal.sizes.log_stage_bytes.max(1)) as usize;
    let count = workers.min(worthwhile).max((bases + logs).div_ceil(FILES_PER_PART));
    let ranges = cut_evenly(&goal.range, runs.iter().cloned().chain(log_parts).collect(), count);
    Ok(Parts { ranges, bytes, runs })
}

impl Plan {
    pub async fn new(catalog: &Catalog, whole: &Goal, range: KeyRange) -> Result<Self> {
        let (goal, mut bases, mut logs) =
            (Goal { range, into_prefix: None, ..whole.clone() }, Vec::new(), Vec::new());
        find_files(catalog, &goal, |base| bases.push(base), |log| logs.push(log)).await?;
        let oldest = bases.iter().map(|base| base.file.version).min();
        logs.retain(|log| Some(log.file.version) > oldest);

        // Any run of files is scattered over all keys. Then every shard takes writes from the start,
        // and the distributor spreads the shards while they are small.
        let mut scattered = Vec::from_iter(0..bases.len());
        scattered.sort_by_key(|index| index.reverse_bits());
        let bytes = goal.sizes.log_stage_bytes;
        let ranges =
            group(scattered, RANGE_STAGE_FACTOR * bytes, |&it| bases[it].file.content_bytes);
        let logs = group(logs, bytes, |log| log.file.content_bytes);
        let stages = ranges.into_iter().map(Stage::Ranges).chain(logs.into_iter().map(Stage::Log));
        Ok(Self { goal, stages: stages.collect(), bases })
    }

    pub(super) fn files<'a>(&'a self, stage: &'a Stage) -> Vec<&'a Object> {
        match stage {
            Stage::Ranges(bases) => bases.iter().map(|&base| &self.bases[base].file).collect(),
            Stage::Log(logs) => logs.iter().map(|log| &log.file).collect(),
        }
    }

    pub(super) fn bytes_of(&self, stage: &Stage) -> u64 {
        self.files(stage).iter().map(|file| file.content_bytes).sum()
    }

    /// The size of its files before compression.
    pub fn bytes(&self) -> u64 {
        self.stages.iter().map(|stage| self.bytes_of(stage)).sum()
    }

    /// If this is unchanged, a resumed part's counts still mean the same.
    pub(super) fn checksum(&self) -> u64 {
        let files = self.stages.iter().flat_map(|stage| self.files(stage));
        codec::checksum(&Vec::from_iter(files.flat_map(|file| file.checksum.to_le_bytes())))
    }
}

/// Cuts `items` into runs, each of which ends as soon as it has `bytes_min`.
fn group<T>(items: Vec<T>, bytes_min: u64, bytes: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut groups, mut lacking) = (Vec::<Vec<T>>::new(), 0u64);
    for item in items {
        if lacking == 0 {
            groups.push(Vec::new());
            lacking = bytes_min;
        }
        lacking = lacking.saturating_sub(bytes(&item));
        groups.last_mut().expect("one has been begun").push(item);
    }
    groups
}
