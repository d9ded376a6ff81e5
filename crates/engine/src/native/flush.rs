//! Moving partitions between memory and the disk: flushing, splitting, paging out and loading.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use super::layer::Layer;
use super::leaf::{self, Decoded, Tombstones};
use super::partition::Partition;
use super::records::Records;
use super::run::Run;
use super::usage::Tally;
use super::writer::{Stream, Unflushed, Writer};
use crate::Result;
use crate::files::File;
use crate::values::Appender;

/// The most runs that a read has to look at.
const RUNS_MAX: usize = 6;
/// Leaves that deletes have left smaller than this on average are packed anew.
const LEAF_BYTES_MIN: usize = 700;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Merge {
    AsNeeded,
    Whole,
}

/// What takes a partition's place, once its new runs are synced.
struct Flushed {
    place: usize,
    partitions: Vec<Arc<Partition>>,
    tally: Tally,
}

/// The sync of a flush. Only a checkpoint needs it, so it usually happens without the writer's lock.
pub struct RunSync {
    file: Arc<dyn File>,
    outcome: OnceLock<Result<()>>,
}

impl RunSync {
    /// Syncs, or waits for the thread that does.
    pub fn finish(&self, records: &Records) -> Result<()> {
        let fail = |error: std::io::Error| records.failed_sync.get_or_init(|| error.into()).clone();
        self.outcome.get_or_init(|| self.file.sync().map_err(fail)).clone()
    }

    pub fn has_succeeded(&self) -> bool {
        self.outcome.get() == Some(&Ok(()))
    }
}

impl Writer {
    pub fn sync_runs(&mut self) -> Result<()> {
        let synced = self.run_syncs.iter().try_for_each(|it| it.finish(&self.index.records));
        synced.map_err(|error| self.failure.insert(error).clone())?;
        self.run_syncs.clear();
        Ok(())
    }

    /// Flushes the first of the partitions at `places`, as many as make up `bytes_max`. Places change.
    pub fn flush(&mut self, places: &[usize], merge: Merge, bytes_max: usize) -> Result<()> {
        let (mut appender, mut flushed, mut bytes) = (None, Vec::new(), 0);
        for &place in places {
            flushed.push(self.write_runs(place, merge, &mut appender, &mut bytes)?);
            if bytes >= bytes_max {
                break;
            }
        }
        if let Some(mut appender) = appender {
            let sync = RunSync { file: appender.write_out()?, outcome: OnceLock::new() };
            self.run_syncs.push(sync.into());
            self.return_appender(Stream::Runs, appender);
        }
        flushed.sort_by_key(|it| it.place);
        for Flushed { place, partitions, tally } in flushed.into_iter().rev() {
            tally.apply(&mut self.files, 1);
            let fresh = Vec::from_iter(partitions.iter().map(|_| Unflushed::default()));
            self.replace(place..place + 1, partitions, |all| {
                drop(all.splice(place..=place, fresh))
            });
        }
        if !self.is_replaying {
            self.join_empty_partitions();
        }
        Ok(())
    }

    /// Frees the layer of a resident partition that has been flushed.
    pub fn page_out(&mut self, place: usize) {
        let (old, unflushed) = (self.partition(place), &self.unflushed[place]);
        assert!(unflushed.since.is_none(), "the runs lack some changes");
        unflushed.tally.apply(&mut self.files, -1);
        self.replace(
            place..place + 1,
            vec![Partition::new(old.range.clone(), old.runs.clone()).into()],
            |all| all[place] = Unflushed::default(),
        );
    }

    pub fn load(&mut self, place: usize) -> Result<()> {
        let (old, mut tally) = (self.partition(place), Tally::default());
        let layer = old.merge(0, &self.index.records, &mut |entry| tally.count(entry, -1))?;
        tally.apply(&mut self.files, 1);
        self.replace(
            place..place + 1,
            vec![Partition { layer, is_resident: true, ..(*old).clone() }.into()],
            |all| all[place].tally.absorb(&tally),
        );
        Ok(())
    }

    /// Adds the bytes that it has read or written to `work_bytes`.
    fn write_runs(
        &mut self,
        place: usize,
        merge: Merge,
        appender: &mut Option<Appender>,
        work_bytes: &mut usize,
    ) -> Result<Flushed> {
        let (old, mut tally) = (self.partition(place), Tally::default());
        let (kept, cleared_rows) = if old.is_resident || merge == Merge::Whole {
            (0, 0)
        } else if self.is_sound() {
            let cleared_rows = old.cleared_rows(&self.index.records)?;
            (runs_to_keep(&old, cleared_rows), cleared_rows)
        } else {
            (old.runs.len(), 0)
        };
        let layer = match old.is_resident {
            true => old.layer.clone(),
            false => old.merge(kept, &self.index.records, &mut |entry| tally.count(entry, -1))?,
        };
        let merged = &old.runs[kept..];
        merged.iter().for_each(|run| tally.add(run.directory.file, -(run.bytes as i64)));
        *work_bytes += layer.bytes().max(merged.iter().map(|run| run.bytes as usize).sum());
        let (mut parts, tombstones) = match kept {
            0 => (
                split(&old, packed(&old, layer), self.budget().partition_bytes()),
                Tombstones::Drop,
            ),
            _ => (
                vec![Partition {
                    layer,
                    ..Partition::new(old.range.clone(), old.runs[..kept].into())
                }],
                Tombstones::Keep,
            ),
        };
        let heat = old.heat.load(Relaxed) / parts.len() as u64;
        for part in parts.iter_mut().filter(|part| part.layer.bytes() > 0) {
            let appender = match appender {
                Some(appender) => appender,
                None => appender.insert(self.take_appender(Stream::Runs)?),
            };
            if self.memory.paged_out > 0 {
                appender.keep_cached();
            }
            let mut run = Run::write(&part.layer, tombstones, appender)?;
            if kept > 0 {
                let before = merged.iter().map(|run| run.deleted_rows).sum();
                run.deleted_rows = run.deleted_rows.max(before) + cleared_rows;
            }
            tally.add(run.directory.file, run.bytes as i64);
            part.runs.push(run);
            part.heat.store(heat, Relaxed);
            if !old.is_resident {
                (part.layer, part.is_resident) = (Layer::new(part.range()), false);
            }
        }
        Ok(Flushed { place, partitions: parts.into_iter().map(Arc::new).collect(), tally })
    }

    /// Gives the range of each empty partition to the one before. If that replays older changes of the range, they
    /// end as they did, with no row.
    fn join_empty_partitions(&mut self) {
        for place in (1..self.unflushed.len()).rev() {
            if self.unflushed[place].since.is_none()
                && self.index.partitions.read()[place].runs.is_empty()
            {
                let mut joined = (*self.partition(place - 1)).clone();
                joined.range.end = self.partition(place).range.end.clone();
                joined.layer = joined.layer.for_range(joined.range());
                self.replace(place - 1..place + 1, vec![joined.into()], |all| {
                    drop(all.remove(place))
                });
            }
        }
    }

    /// `adjust` makes the writer's list of [`Unflushed`] match.
    pub fn replace(
        &mut self,
        places: std::ops::Range<usize>,
        new: Vec<Arc<Partition>>,
        adjust: impl FnOnce(&mut Vec<Unflushed>),
    ) {
        self.change(places.clone(), |writer| {
            adjust(&mut writer.unflushed);
            let _freed_without_the_lock =
                Vec::from_iter(writer.index.partitions.write().splice(places, new));
        });
    }
}

/// Size-tiered merging: a run is merged once the newer ones add up to its size. All are merged once the newer
/// ones may have made a third of the oldest garbage, large values included.
fn runs_to_keep(partition: &Partition, cleared_rows: u64) -> usize {
    let (oldest, newer) = partition.runs.split_first().expect("it is paged out");
    let (mut deleted_rows, mut new_bytes) = (cleared_rows, partition.layer.bytes() as u64);
    for entry in partition.layer.leaves().flat_map(|leaf| leaf::entries(leaf)) {
        deleted_rows += u64::from(entry == leaf::Entry::Deleted);
        new_bytes += entry.pointer().map_or(0, |pointer| pointer.record_bytes());
    }
    for run in newer {
        deleted_rows += run.deleted_rows;
        new_bytes += run.bytes + run.value_bytes;
    }
    let old_bytes = oldest.bytes + oldest.value_bytes;
    if 3 * (new_bytes + deleted_rows * (old_bytes / oldest.rows)) >= old_bytes {
        return 0;
    }
    let (mut kept, mut bytes) = (partition.runs.len(), partition.layer.bytes() as u64);
    while kept > 0 && (kept >= RUNS_MAX || partition.runs[kept - 1].bytes <= bytes) {
        kept -= 1;
        bytes += partition.runs[kept].bytes;
    }
    kept
}

fn packed(partition: &Partition, layer: Layer) -> Layer {
    if layer.bytes() >= layer.leaves().len().saturating_sub(1) * LEAF_BYTES_MIN {
        return layer;
    }
    let (mut packed, mut decoded) = (Layer::new(partition.range()), Decoded::default());
    for leaf in layer.leaves() {
        let rows = Vec::from_iter(decoded.rows(leaf, partition.range()));
        packed.install(&mut packed.merging(&rows, Tombstones::Drop, &mut |_| {}));
    }
    packed
}

/// Resident partitions without runs, which share the range of `old` and the rows of `layer`.
fn split(old: &Partition, layer: Layer, partition_bytes: usize) -> Vec<Partition> {
    let leaves = Vec::from_iter(layer.leaves());
    let count = (layer.bytes() / partition_bytes).min(leaves.len() / 2).max(1);
    let place = |part: usize| part * leaves.len() / count;
    let bound = |part: usize| match part {
        0 => old.range.start.clone(),
        _ if part == count => old.range.end.clone(),
        _ => leaf::first_key(leaves[place(part)]).into(),
    };
    let part = |part: usize| {
        let mut new = Partition::new(bound(part)..bound(part + 1), Vec::new());
        leaves[place(part)..place(part + 1)].iter().for_each(|&leaf| new.layer.push(leaf.clone()));
        new
    };
    (0..count).map(part).collect()
}
