//! Whether the keys are still exactly as an interrupted restore left them.
//!
//! Its checkpoint counts what it wrote, and cannot know what others have done since, perhaps for
//! months. So the audit works out from the backup what the keys must hold, and reads them all.
//!
//! That is the range files so far, with the log so far replayed on them in the order of the keys.

use std::{collections::BTreeMap, mem::replace, pin::pin};

use futures::{SinkExt, StreamExt, TryStreamExt, channel::mpsc, future::try_join, stream};
use ledgerline_client::{Database, Options};
use ledgerline_protocol::{Key, KeyRange, Mutation, Value};
use ledgerline_runtime::File;

use super::{
    Progress,
    checkpoint::{Checkpoint, FINISHED},
    lanes::Lane,
    log_lanes,
    plan::{Base, Plan, Stage},
    sorted_log::{Rows, SortedLog},
};
use crate::{Repository, Result, compare::first_difference};

const BASES_AT_ONCE: usize = 16;
const SCAN_BYTES: usize = 1 << 20;
/// So many stages of the log need no scratch file.
const STAGES_IN_MEMORY: u64 = 4;

pub struct Audit<'a> {
    database: Database,
    repository: &'a Repository,
    plan: &'a Plan,
    checkpoint: &'a Checkpoint,
    lane_counts: BTreeMap<usize, u64>,
    /// For each range file that has been begun, by its first key: its lane's count.
    base_counts: BTreeMap<Key, u64>,
}

impl<'a> Audit<'a> {
    /// The `checkpoint` must have been taken over, so that its counts stand still.
    pub async fn new(
        database: &Database,
        repository: &'a Repository,
        plan: &'a Plan,
        checkpoint: &'a Checkpoint,
    ) -> Result<Self> {
        let database = database.with_options(Options { bulk_scans: true, ..*database.options() });
        let (lane_counts, base_counts) =
            (checkpoint.lane_counts(&database).await?, BTreeMap::new());
        let mut audit = Self { database, repository, plan, checkpoint, lane_counts, base_counts };
        for (number, stage) in audit.stages_begun().iter().enumerate() {
            let Stage::Ranges(bases) = stage else { break };
            for (lane, base) in bases.iter().enumerate() {
                audit.base_counts.insert(base.range.begin.clone(), audit.count(number, lane));
            }
        }
        Ok(audit)
    }

    pub async fn passes(
        &self,
        scratch: &dyn File,
        mut on_progress: impl FnMut(Progress),
    ) -> Result<bool> {
        let mut log = self.sort_log(scratch, &mut on_progress).await?;
        let (total, mut done) = (self.plan.bases.iter().map(|base| base.file.bytes).sum(), 0);
        let (mut pieces, waiting) = mpsc::channel(0);
        let work_out = async move {
            let bases = stream::iter(&self.plan.bases);
            let bases = bases.map(async |base| self.rows_of(base).await.map(|rows| (base, rows)));
            let mut bases = pin!(bases.buffered(BASES_AT_ONCE));
            while let Some((base, mut rows)) = bases.try_next().await? {
                let mut rest = base.range.clone();
                while !rest.is_empty() {
                    let (end, rows) = log.replay(&mut rows, &rest.end, SCAN_BYTES).await?;
                    let range = KeyRange::new(replace(&mut rest.begin, end.clone()), end);
                    let bytes = if rest.is_empty() { base.file.bytes } else { 0 };
                    if pieces.send((range, rows, bytes)).await.is_err() {
                        return Ok(());
                    }
                }
            }
            Ok(())
        };
        let compare = async {
            let checks = waiting.map(async |(range, rows, bytes)| {
                self.cluster_has(range, rows).await.map(|is_same| is_same.then_some(bytes))
            });
            let mut checks = pin!(checks.buffered(BASES_AT_ONCE));
            while let Some(check) = checks.try_next().await? {
                let Some(bytes) = check else {
                    // This fails if the writer was a command that has taken over meanwhile.
                    return self.checkpoint.lane_counts(&self.database).await.map(|_| false);
                };
                done += bytes;
                on_progress(Progress::Auditing { done, total });
            }
            Ok(true)
        };
        Ok(try_join(work_out, compare).await?.1)
    }

    fn stages_begun(&self) -> &'a [Stage] {
        &self.plan.stages[..self.plan.stages.len().min(self.checkpoint.stage + 1)]
    }

    /// How many of a lane's transactions have committed.
    fn count(&self, stage: usize, lane: usize) -> u64 {
        let is_complete = stage < self.checkpoint.stage;
        if is_complete { FINISHED } else { self.lane_counts.get(&lane).copied().unwrap_or(0) }
    }

    async fn sort_log<'s>(
        &self,
        scratch: &'s dyn File,
        mut on_progress: impl FnMut(Progress),
    ) -> Result<SortedLog<'s>> {
        let logs = self.stages_begun().iter().filter(|stage| matches!(stage, Stage::Log(_)));
        let (total, mut done) = (logs.clone().map(Stage::bytes).sum(), 0);
        let memory_bytes = self.plan.goal.sizes.log_stage_bytes.saturating_mul(STAGES_IN_MEMORY);
        let mut log = SortedLog::new(scratch, memory_bytes as usize, logs.count());
        for (number, stage) in self.stages_begun().iter().enumerate() {
            let Stage::Log(files) = stage else { continue };
            let lanes = log_lanes(self.repository, self.plan, files).await?;
            let lanes = lanes.iter().enumerate();
            let mutations = lanes.flat_map(|(at, lane)| committed(lane, self.count(number, at)));
            log.add_stage(Vec::from_iter(mutations)).await?;
            done += stage.bytes();
            on_progress(Progress::Sorting { done, total });
        }
        Ok(log)
    }

    /// The rows that have been written from a range file.
    async fn rows_of(&self, base: &Base) -> Result<Rows> {
        let Some(&count @ 1..) = self.base_counts.get(&base.range.begin) else {
            return Ok(Rows::new());
        };
        let blocks = self.repository.read_data(&base.file).await?;
        let lane = Lane::of_range_file(base, &blocks, &self.plan.goal);
        Ok(committed(&lane, count)
            .map(|row| (Key::copy_from_slice(row.key), Value::copy_from_slice(row.operand)))
            .collect())
    }

    async fn cluster_has(&self, range: KeyRange, rows: Rows) -> Result<bool> {
        Ok(first_difference(&self.database, range, rows).await?.is_none())
    }
}

fn committed(lane: &Lane, count: u64) -> impl Iterator<Item = Mutation<'_>> {
    lane.transactions.iter().take(count as usize).flat_map(|mutations| mutations.iter())
}
