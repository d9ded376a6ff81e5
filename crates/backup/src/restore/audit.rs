//! Whether the keys are still exactly as an interrupted restore left them.
//!
//! Its checkpoint counts what it wrote, and cannot know what others have done since, perhaps for
//! months. So the audit works out from the backup what the keys must hold, and reads them all.
//!
//! That is the range files so far, under an [`Overlay`] with the effect of the log so far. An overlay
//! that outgrows its memory keeps only its first keys, and the log is read again for the rest.

use std::{collections::BTreeMap, pin::pin};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::{Database, Options, Scan};
use ledgerline_protocol::{Key, KeyRange, Mutation, MutationKind, Value, atomic, key_after};

use super::{
    Progress,
    checkpoint::{Checkpoint, FINISHED},
    lanes::Lane,
    log_lanes,
    plan::{Base, Plan, Stage},
};
use crate::{Repository, Result};

const BASES_AT_ONCE: usize = 16;
const SCAN_BYTES: usize = 1 << 20;
/// An overlay may take as much memory as so many stages of the log.
const OVERLAY_STAGES: u64 = 4;
/// What an overlay takes for a key or a mutation, besides its bytes.
const OVERHEAD_BYTES: usize = 64;
/// Once a key's mutations take this part of an overlay's memory, its range file is read to apply them.
const HOT_KEY_DIVISOR: u64 = 64;
/// Reading a byte of the log is about this many times as fast as restoring one.
const READS_PER_WRITE: u64 = 8;

type Rows = BTreeMap<Key, Value>;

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

    pub fn costs_more_than_beginning_again(&self) -> bool {
        let logs = self.stages_begun().iter().filter(|stage| matches!(stage, Stage::Log(_)));
        let log_bytes: u64 = logs.map(Stage::bytes).sum();
        let restored_bytes: u64 = self.stages_begun().iter().map(Stage::bytes).sum();
        let rereads = log_bytes / self.overlay_bytes_max();
        rereads.saturating_mul(log_bytes) / READS_PER_WRITE > restored_bytes
    }

    pub async fn passes(&self, mut on_progress: impl FnMut(Progress)) -> Result<bool> {
        let total = self.plan.bases.iter().map(|base| base.file.bytes).sum();
        let (mut rest, mut done) = (self.plan.goal.range.clone(), 0);
        while !rest.is_empty() {
            let overlay = self.replay_log(rest.clone()).await?;
            let bases = self.plan.bases.iter().filter(|base| base.range.intersects(&overlay.range));
            let checks = stream::iter(bases).map(async |base| {
                let range = base.range.intersection(&overlay.range).expect("they intersect");
                let rows = overlay.over(self.rows_of(base, &range).await?, &range);
                let bytes = if range.end == base.range.end { base.file.bytes } else { 0 };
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
            rest.begin = overlay.range.end.clone();
        }
        Ok(true)
    }

    fn stages_begun(&self) -> &'a [Stage] {
        &self.plan.stages[..self.plan.stages.len().min(self.checkpoint.stage + 1)]
    }

    /// How many of a lane's transactions have committed.
    fn count(&self, stage: usize, lane: usize) -> u64 {
        let is_complete = stage < self.checkpoint.stage;
        if is_complete { FINISHED } else { self.lane_counts.get(&lane).copied().unwrap_or(0) }
    }

    fn overlay_bytes_max(&self) -> u64 {
        self.plan.goal.sizes.log_stage_bytes.max(1).saturating_mul(OVERLAY_STAGES)
    }

    /// The effect of the log so far on `range`, or on as much of its start as fits.
    async fn replay_log(&self, range: KeyRange) -> Result<Overlay> {
        let mut overlay = Overlay { range, changes: BTreeMap::new(), cleared: BTreeMap::new() };
        for (number, stage) in self.stages_begun().iter().enumerate() {
            let Stage::Log(files) = stage else { continue };
            let lanes = log_lanes(self.repository, self.plan, files).await?;
            for (index, lane) in lanes.into_iter().enumerate() {
                committed(&lane, self.count(number, index)).for_each(|it| overlay.apply(it));
            }
            let hot_bytes = self.overlay_bytes_max() / HOT_KEY_DIVISOR;
            for (key, change) in &mut overlay.changes {
                if matches!(change, Change::Relative(all) if all.len() > 1)
                    && change.bytes() > hot_bytes
                {
                    let base = self.plan.bases.partition_point(|base| base.range.end <= *key);
                    let rows = self.rows_of(&self.plan.bases[base], &KeyRange::single(key)).await?;
                    *change = Change::To(change.over(rows.into_values().next()));
                }
            }
            overlay.shrink_to(self.overlay_bytes_max());
        }
        Ok(overlay)
    }

    /// The rows in `range` that have been written from a range file.
    async fn rows_of(&self, base: &Base, range: &KeyRange) -> Result<Rows> {
        let Some(&count @ 1..) = self.base_counts.get(&base.range.begin) else {
            return Ok(Rows::new());
        };
        let blocks = self.repository.read_data(&base.file).await?;
        let lane = Lane::of_range_file(base, &blocks, &self.plan.goal);
        let rows = committed(&lane, count).filter(|row| range.contains(row.key));
        Ok(rows
            .map(|row| (Key::copy_from_slice(row.key), Value::copy_from_slice(row.operand)))
            .collect())
    }

    async fn cluster_has(&self, mut range: KeyRange, rows: Rows) -> Result<bool> {
        let mut expected = rows.into_iter();
        loop {
            let scan = || Scan::from(&range).bytes_target(SCAN_BYTES);
            let page = self.database.run(|tx| tx.snapshot().get_range(scan())).await?;
            if !page.rows.iter().all(|row| expected.next().as_ref() == Some(row)) {
                return Ok(false);
            }
            match page.rows.last() {
                Some((last, _)) if page.more => range.begin = key_after(last),
                _ => return Ok(expected.next().is_none()),
            }
        }
    }
}

fn committed(lane: &Lane, count: u64) -> impl Iterator<Item = Mutation<'_>> {
    lane.transactions.iter().take(count as usize).flat_map(|mutations| mutations.iter())
}

/// What some mutations do to the keys in `range`.
struct Overlay {
    range: KeyRange,
    changes: BTreeMap<Key, Change>,
    /// Disjoint ranges that were cleared before those changes: the end of each, by its start.
    cleared: BTreeMap<Key, Key>,
}

enum Change {
    To(Option<Value>),
    /// Atomic operations on the value in the range file.
    Relative(Vec<(MutationKind, Box<[u8]>)>),
}

impl Overlay {
    fn apply(&mut self, Mutation { kind, key, operand }: Mutation) {
        if kind == MutationKind::ClearRange {
            let cleared = KeyRange::new(Key::copy_from_slice(key), Key::copy_from_slice(operand));
            return cleared.intersection(&self.range).into_iter().for_each(|it| self.clear(it));
        } else if !self.range.contains(key) {
            return;
        }
        let is_known =
            matches!(kind, MutationKind::Set | MutationKind::Clear) || self.is_cleared(key);
        let change =
            self.changes.entry(Key::copy_from_slice(key)).or_insert(Change::Relative(Vec::new()));
        match change {
            Change::To(value) => *value = applied(kind, value.take(), operand),
            Change::Relative(_) if is_known => *change = Change::To(applied(kind, None, operand)),
            Change::Relative(all) => all.push((kind, operand.into())),
        }
    }

    fn clear(&mut self, KeyRange { mut begin, mut end }: KeyRange) {
        while let Some((key, _)) = self.changes.range::<Key, _>(&begin..&end).next() {
            self.changes.remove(&key.clone());
        }
        while let Some((from, to)) = self.cleared.range::<Key, _>(..=&end).next_back()
            && *to >= begin
        {
            (begin, end) = (begin.min(from.clone()), end.max(to.clone()));
            self.cleared.remove(&from.clone());
        }
        self.cleared.insert(begin, end);
    }

    fn is_cleared(&self, key: &[u8]) -> bool {
        let last = self.cleared.range(..=Key::copy_from_slice(key)).next_back();
        last.is_some_and(|(_, end)| *key < **end)
    }

    /// Gives up the keys that do not fit, but never all.
    fn shrink_to(&mut self, bytes_max: u64) {
        fn first_over<'a>(
            mut sizes: impl Iterator<Item = (&'a Key, u64)>,
            mut room: u64,
        ) -> Option<Key> {
            sizes.find_map(|(key, bytes)| {
                let is_over = room == 0;
                room = room.saturating_sub(bytes + (key.len() + OVERHEAD_BYTES) as u64);
                is_over.then(|| key.clone())
            })
        }
        let changes = self.changes.iter().map(|(key, change)| (key, change.bytes()));
        let cleared = self.cleared.iter().map(|(begin, end)| (begin, end.len() as u64));
        let ends = [first_over(changes, bytes_max), first_over(cleared, bytes_max)];
        if let Some(end) = ends.into_iter().flatten().min() {
            self.changes.split_off(&end);
            self.cleared.split_off(&end);
            self.range.end = end;
        }
    }

    /// What becomes of `rows`, which are all that `range` had.
    fn over(&self, mut rows: Rows, range: &KeyRange) -> Rows {
        rows.retain(|key, _| !self.is_cleared(key));
        for (key, change) in self.changes.range::<Key, _>(&range.begin..&range.end) {
            let value = change.over(rows.remove(key));
            rows.extend(value.map(|value| (key.clone(), value)));
        }
        rows
    }
}

impl Change {
    fn over(&self, old: Option<Value>) -> Option<Value> {
        match self {
            Self::To(value) => value.clone(),
            Self::Relative(all) => {
                all.iter().fold(old, |old, (kind, operand)| applied(*kind, old, operand))
            }
        }
    }

    fn bytes(&self) -> u64 {
        (match self {
            Self::To(value) => value.as_ref().map_or(0, Value::len) + OVERHEAD_BYTES,
            Self::Relative(all) => {
                all.iter().map(|(_, operand)| operand.len() + OVERHEAD_BYTES).sum()
            }
        }) as u64
    }
}

fn applied(kind: MutationKind, old: Option<Value>, operand: &[u8]) -> Option<Value> {
    atomic::apply(kind, old.as_deref(), operand).map(Value::from)
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::MutationKind::*;
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    proptest! {
        #[test]
        fn overlays_of_any_size_do_what_their_mutations_do(
            log in vec((select(&[Set, Clear, ClearRange, Add, AppendIfFits]), 0..8u8, 0..9u8), 0..30),
            bytes_max in 1..1000u64,
        ) {
            let base = Rows::from_iter((0..8).step_by(2).map(|key| (vec![key].into(), "old".into())));
            let mut expected = base.clone();
            for &(kind, key, operand) in &log {
                if kind == ClearRange {
                    expected.retain(|row, _| !(key..operand).contains(&row[0]));
                } else if let Some(value) = applied(kind, expected.remove(&[key][..]), &[operand]) {
                    expected.insert(vec![key].into(), value);
                }
            }
            let (mut found, mut rest) = (Rows::new(), KeyRange::USER);
            while !rest.is_empty() {
                let mut overlay = Overlay { range: rest.clone(), changes: [].into(), cleared: [].into() };
                for &(kind, key, operand) in &log {
                    overlay.apply(Mutation::new(kind, &[key], &[operand]));
                    overlay.shrink_to(bytes_max);
                }
                let mut rows = base.clone();
                rows.retain(|key, _| overlay.range.contains(key));
                found.extend(overlay.over(rows, &overlay.range));
                rest.begin = overlay.range.end;
            }
            prop_assert_eq!(found, expected);
        }
    }
}
