//! Measuring the garbage that paged-out partitions hide, when the disk is short and the collector knows of none.
//!
//! A write there reads nothing, so the value that it replaces [counts as live](super::usage) until a merge. To merge
//! all partitions would take room that a full disk lacks. A census only reads them, and notes how much of each file
//! is still needed. That guides the collector's choice, and never decides whether a file may go.

use std::collections::BTreeMap;

use super::leaf;
use super::partition::Partition;
use super::records::{Attempt, Records, retry};
use super::store::Store;
use super::writer::Writer;
use crate::values::FileNumber;
use crate::{KEY_END, Result};

/// The most that one changed row is taken to hide: the largest value that a client can write.
const HIDDEN_BYTES_MAX: u64 = 100_000;
/// A census is due once this fraction of the live bytes may have been hidden since the last one began.
const DUE_DIVISOR: u64 = 32;

pub struct Census {
    position: Vec<u8>,
    /// For each file that was closed at the start, what the partitions before `position` need of it.
    needed_bytes: BTreeMap<FileNumber, u64>,
}

impl Census {
    pub fn begin_if_due(writer: &mut Writer, free_bytes: u64) -> Option<Self> {
        let hidden_bytes_max = writer.blind_changes.saturating_mul(HIDDEN_BYTES_MAX);
        if !writer.is_short_of_room(free_bytes)
            || writer.memory.paged_out == 0
            || hidden_bytes_max <= writer.live_bytes() / DUE_DIVISOR
        {
            return None;
        }
        writer.blind_changes = 0;
        let closed = writer.files.keys().filter(|it| !writer.streams.is_growing(**it));
        Some(Self { position: Vec::new(), needed_bytes: closed.map(|it| (*it, 0)).collect() })
    }

    /// Reads the next few partitions, and returns the census unless it has ended.
    pub fn step(mut self, store: &Store) -> Result<Option<Self>> {
        let (step_bytes, mut read_bytes) = (store.writer.lock().budget.step_bytes(), 0);
        while self.position != KEY_END {
            if read_bytes > step_bytes {
                return Ok(Some(self));
            }
            let partition = retry(|| {
                let partition = store.index.partition_of(&self.position);
                self.count(&partition, &store.index.records).map(|()| partition)
            })?;
            read_bytes += partition.run_bytes() as usize + partition.layer.bytes();
            self.position.clone_from(&partition.range.end);
        }
        for (number, file) in &mut store.writer.lock().files {
            file.measured_bytes = self.needed_bytes.get(number).copied();
        }
        Ok(None)
    }

    fn count(&mut self, partition: &Partition, records: &Records) -> Attempt<()> {
        let Partition { layer, is_resident, runs, .. } = partition;
        let rows = if *is_resident { layer } else { &partition.merge(0, records, &mut |_| {})? };
        let mut add = |file, bytes| _ = self.needed_bytes.entry(file).and_modify(|it| *it += bytes);
        let entries = rows.leaves().flat_map(|it| leaf::entries(it));
        entries.filter_map(|it| it.pointer()).for_each(|it| add(it.file, it.record_bytes()));
        let is_compact = runs.len() == 1 && (*is_resident || layer.bytes() == 0);
        let bytes_max = if is_compact { u64::MAX } else { rows.bytes() as u64 };
        runs.iter().for_each(|run| add(run.directory.file, run.bytes.min(bytes_max)));
        Ok(())
    }
}
