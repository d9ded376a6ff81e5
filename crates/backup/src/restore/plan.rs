//! Which files a restore needs, and in which order. The same backup, range and version always give
//! the same plan, so that a restore can be resumed by counting.

use std::time::Duration;

use futures::StreamExt;
use ledgerline_protocol::{KeyRange, Version, codec};

use crate::{
    Catalog, Result,
    manifest::{BackupId, Entry, LogFile, Object},
};

/// Bounds the keys in which a stage keeps its progress.
const RANGE_FILES_PER_STAGE: usize = 4096;

/// How a restore names its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// The newest when the restore begins.
    Newest,
    Version(Version),
    /// A time of day, since 1970.
    Time(Duration),
}

/// All that decides a plan, besides the backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Goal {
    pub backup: BackupId,
    pub range: KeyRange,
    pub version: Version,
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
        Self { transaction_bytes: 200_000, log_stage_bytes: 64 << 20 }
    }
}

/// A range file, and the part of its range that is wanted.
#[derive(Clone)]
pub struct Base {
    pub range: KeyRange,
    pub file: Object,
}

/// One stage must be complete before the next begins.
#[derive(Clone)]
pub enum Stage {
    Ranges(Vec<Base>),
    Log(Vec<LogFile>),
}

pub struct Plan {
    pub goal: Goal,
    /// The range files, in key order. They cover the goal's range.
    pub bases: Vec<Base>,
    pub stages: Vec<Stage>,
}

impl Plan {
    /// Reads only the pages from the snapshot's start to the goal's version.
    pub async fn new(catalog: &Catalog, goal: Goal) -> Result<Self> {
        let not_restorable = || catalog.not_restorable(format!("version {}", goal.version));
        let snapshot = catalog.manifest.snapshots.iter().find(|it| it.number == goal.snapshot);
        let mut pages = catalog.pages(snapshot.ok_or_else(not_restorable)?.first);
        let (mut bases, mut logs) = (Vec::new(), Vec::new());
        let (mut has_bases, mut has_logs) = (false, false);
        while !(has_bases && has_logs)
            && let Some((_, entries)) = pages.next().await
        {
            for entry in entries? {
                match entry {
                    Entry::Range { snapshot, begin, end, file } if snapshot == goal.snapshot => {
                        has_bases |= end >= goal.range.end;
                        let range = KeyRange::new(begin, end).intersection(&goal.range);
                        bases.extend(range.map(|range| Base { range, file }));
                    }
                    Entry::Log(log) => {
                        let is_last =
                            log.file.version >= goal.version && log.range.covers(&goal.range);
                        has_logs |= is_last || log.after >= goal.version;
                        logs.extend(log.range.intersects(&goal.range).then_some(log));
                    }
                    _ => {}
                }
            }
        }
        let ends = [&goal.range.begin].into_iter().chain(bases.iter().map(|it| &it.range.end));
        if !ends.eq(bases.iter().map(|it| &it.range.begin).chain([&goal.range.end])) {
            return Err(not_restorable());
        }

        let spread = spread(&bases);
        let ranges = spread.chunks(RANGE_FILES_PER_STAGE).map(|some| Stage::Ranges(some.to_vec()));
        let mut stages = Vec::from_iter(ranges);
        let oldest =
            bases.iter().map(|base| base.file.version).min().expect("they cover the range");
        let mut stage_bytes = 0;
        for log in logs {
            if log.file.version <= oldest || log.after >= goal.version {
                continue;
            }
            match stages.last_mut() {
                Some(Stage::Log(files)) if stage_bytes < goal.sizes.log_stage_bytes => {
                    stage_bytes += log.file.content_bytes;
                    files.push(log);
                }
                _ => {
                    stage_bytes = log.file.content_bytes;
                    stages.push(Stage::Log(vec![log]));
                }
            }
        }
        Ok(Self { goal, bases, stages })
    }

    /// A checksum of the plan, and of how it was asked for. If it is unchanged, the command is the
    /// same, and a resumed restore's counts still mean the same.
    pub fn checksum(&self, moment: Moment) -> u64 {
        let mut text = match moment {
            Moment::Newest => String::new(),
            Moment::Version(version) => format!("version {}", version.0),
            Moment::Time(time) => format!("time {}", time.as_micros()),
        };
        text.extend(self.stages.iter().flat_map(Stage::files).map(|file| &*file.name));
        codec::checksum(text.as_bytes())
    }
}

impl Stage {
    pub fn files(&self) -> Vec<&Object> {
        match self {
            Self::Ranges(bases) => bases.iter().map(|base| &base.file).collect(),
            Self::Log(logs) => logs.iter().map(|log| &log.file).collect(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.files().iter().map(|file| file.bytes).sum()
    }
}

/// Orders files so that any run of them is scattered over all keys. Then every shard takes writes
/// from the start, and the distributor spreads the shards while they are small.
fn spread(bases: &[Base]) -> Vec<Base> {
    let mut indices = Vec::from_iter(0..bases.len());
    indices.sort_by_key(|index| index.reverse_bits());
    indices.into_iter().map(|index| bases[index].clone()).collect()
}
