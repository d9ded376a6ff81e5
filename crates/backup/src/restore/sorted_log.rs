//! The log in the order of its keys, however long it is: a merge sort.
//!
//! Each stage is a sorted *run*. The first few stay in memory, and the rest go to a scratch file in
//! blocks, of which one for each run is in memory at a time. So the log is read once from the backup,
//! and written and read once here. Each block is followed by the length of the next, and a checksum.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    mem::take,
};

use ledgerline_protocol::{
    Key, Mutation, MutationKind, Mutations, MutationsBuilder, Value, atomic, key_after, stored,
};
use ledgerline_runtime::File;

use crate::{Error, Result};

const BLOCK_BYTES_MAX: usize = 1 << 20;
const TRAILER_BYTES: usize = 16;
/// What a row takes in memory, besides its bytes.
const ROW_OVERHEAD_BYTES: usize = 128;

pub type Rows = BTreeMap<Key, Value>;

pub struct SortedLog<'a> {
    scratch: &'a dyn File,
    scratch_bytes: u64,
    /// How much more may be kept in whole runs.
    spare_bytes: usize,
    block_bytes: usize,
    runs: Vec<Run>,
    /// The key of each run's next mutation, whether that is for the key alone, and the run. The first
    /// is on top, so a key's mutations come in their order, and after the range clears that cover it.
    heads: BinaryHeap<Reverse<(Key, bool, usize)>>,
    /// For each run that has begun a range clear, where that ends. It may have been passed.
    clears: BTreeMap<usize, Key>,
}

struct Run {
    /// What is left of the present block.
    block: Mutations,
    /// The offset of the next block, and its length, which is zero at the end.
    next: (u64, usize),
}

impl<'a> SortedLog<'a> {
    /// It takes about `memory_bytes` for whole runs, and as much again for blocks.
    pub fn new(scratch: &'a dyn File, memory_bytes: usize, stages: usize) -> Self {
        let block_bytes = (memory_bytes / stages.max(1)).min(BLOCK_BYTES_MAX);
        let (runs, heads, clears) = Default::default();
        Self {
            scratch,
            scratch_bytes: 0,
            spare_bytes: memory_bytes,
            block_bytes,
            runs,
            heads,
            clears,
        }
    }

    /// Adds the next stage, as its lanes have it: the range clears are disjoint, and come before the
    /// other mutations of their keys.
    pub async fn add_stage(&mut self, mut mutations: Vec<Mutation<'_>>) -> Result<()> {
        mutations.sort_by_key(|it| (it.key, it.kind != MutationKind::ClearRange));
        let bytes = mutations.iter().map(Mutation::packed_bytes).sum();
        let run = match self.spare_bytes.checked_sub(bytes) {
            Some(spare_bytes) => {
                self.spare_bytes = spare_bytes;
                let mut whole = MutationsBuilder::with_capacity(bytes);
                mutations.into_iter().for_each(|mutation| whole.push(mutation));
                Run { block: whole.finish(), next: (0, 0) }
            }
            None => self.spill(mutations, bytes).await?,
        };
        self.runs.push(run);
        self.note_head(self.runs.len() - 1).await
    }

    async fn spill(&mut self, mutations: Vec<Mutation<'_>>, bytes: usize) -> Result<Run> {
        let (mut blocks, mut block) = (Vec::new(), MutationsBuilder::default());
        for mutation in mutations {
            if !block.is_empty() && block.len() + mutation.packed_bytes() > self.block_bytes {
                blocks.push(take(&mut block).finish());
            }
            block.push(mutation);
        }
        blocks.push(block.finish());
        let len = |index: usize| blocks.get(index).map_or(0, |block| block.packed().len());
        let mut all = Vec::with_capacity(bytes + blocks.len() * TRAILER_BYTES);
        for (index, block) in blocks.iter().enumerate() {
            let next_len = (len(index + 1) as u64).to_le_bytes();
            all.extend(stored::with_checksum([block.packed(), &next_len[..]].concat()));
        }
        let offset = self.scratch_bytes;
        self.scratch_bytes += all.len() as u64;
        self.scratch.write(offset, all.into()).await.map_err(failed)?;
        Ok(Run { block: Mutations::default(), next: (offset, len(0)) })
    }

    async fn note_head(&mut self, number: usize) -> Result<()> {
        let Run { block, next: (offset, len) } = &mut self.runs[number];
        if block.is_empty() && *len > 0 {
            let bytes = self.scratch.read(*offset, *len + TRAILER_BYTES).await.map_err(failed)?;
            let intact = stored::intact(&bytes).and_then(<[u8]>::split_last_chunk);
            let (packed, next_len) = intact.ok_or_else(|| failed("the file is damaged"))?;
            *block = bytes.slice_ref(packed).try_into().map_err(failed)?;
            (*offset, *len) =
                (*offset + bytes.len() as u64, u64::from_le_bytes(*next_len) as usize);
        }
        if let Some(Mutation { kind, key, .. }) = block.iter().next() {
            let is_single = kind != MutationKind::ClearRange;
            self.heads.push(Reverse((Key::copy_from_slice(key), is_single, number)));
        }
        Ok(())
    }

    /// Goes on through the keys, up to `end` or until it has about `bytes_max` of rows. Returns where it
    /// has stopped, and the rows before that. It takes those that the log begins with out of `base`.
    pub async fn replay(
        &mut self,
        base: &mut Rows,
        end: &Key,
        bytes_max: usize,
    ) -> Result<(Key, Rows)> {
        let (mut rows, mut bytes) = (Rows::new(), 0);
        loop {
            let firsts = self.heads.peek().map(|Reverse((key, ..))| key).into_iter();
            let first = firsts.chain(base.keys().next()).min().filter(|key| *key < end);
            let Some(key) = first.cloned() else { return Ok((end.clone(), rows)) };
            if let Some(value) = self.replay_key(&key, base.remove(&key)).await? {
                bytes += key.len() + value.len() + ROW_OVERHEAD_BYTES;
                rows.insert(key.clone(), value);
                if bytes >= bytes_max {
                    return Ok((key_after(&key), rows));
                }
            }
        }
    }

    async fn replay_key(&mut self, key: &Key, value: Option<Value>) -> Result<Option<Value>> {
        while let Some((number, clear)) = self.take_head(key, false).await? {
            self.clears.insert(number, Key::copy_from_slice(only(&clear).operand));
        }
        while let Some(passed) = self.clears.last_entry().filter(|last| last.get() <= key) {
            passed.remove();
        }
        let cleared_by = self.clears.keys().next_back().copied();
        let mut value = value.filter(|_| cleared_by.is_none());
        while let Some((number, mutation)) = self.take_head(key, true).await? {
            if Some(number) >= cleared_by {
                let Mutation { kind, operand, .. } = only(&mutation);
                value = atomic::apply(kind, value.as_deref(), operand).map(Value::from);
            }
        }
        Ok(value)
    }

    /// The next mutation and its run, if it begins at `key` and is of that sort.
    async fn take_head(
        &mut self,
        key: &Key,
        is_single: bool,
    ) -> Result<Option<(usize, Mutations)>> {
        let head = self.heads.peek().filter(|Reverse(head)| (&head.0, head.1) == (key, is_single));
        let Some(&Reverse((_, _, number))) = head else { return Ok(None) };
        self.heads.pop();
        let block = take(&mut self.runs[number].block);
        let len = only(&block).packed_bytes();
        self.runs[number].block = block.slice(len..);
        self.note_head(number).await?;
        Ok(Some((number, block.slice(..len))))
    }
}

fn only(mutations: &Mutations) -> Mutation<'_> {
    mutations.iter().next().expect("a run with a head has a mutation")
}

fn failed(error: impl ToString) -> Error {
    Error::Scratch(error.to_string())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use ledgerline_protocol::{KeyRange, MutationKind::*, Version, messages::changes::Committed};
    use ledgerline_runtime::MemoryFile;
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;
    use crate::{
        manifest::{BackupId, Object},
        restore::{Goal, Sizes, lanes::Lane, plan::Base},
    };

    proptest! {
        /// Of each lane, only some transactions have committed.
        #[test]
        fn a_sorted_log_of_any_size_does_what_its_lanes_do(
            stages in vec(vec((select(&[Set, Clear, ClearRange, Add, AppendIfFits]), 0..8u8, 0..9u8), 0..12), 0..8),
            counts in vec(0..6usize, 1..9),
            (memory_bytes, transaction_bytes, piece_bytes) in (0..200usize, 1..40usize, 1..600usize),
        ) {
            let (range, sizes) = (KeyRange::USER, Sizes { transaction_bytes, ..Sizes::default() });
            let file = Object { name: String::new(), version: Version(0), bytes: 0, checksum: 0, content_bytes: 0 };
            let bases = [Base { range: range.clone(), file }];
            let goal = Goal { backup: BackupId(0), range, version: Version(1), snapshot: 0, sizes };
            let mut base = Rows::from_iter((0..8).step_by(2).map(|key| (vec![key].into(), "old".into())));
            let (mut expected, scratch) = (base.clone(), MemoryFile::default());
            let mut log = SortedLog::new(&scratch, memory_bytes, stages.len());
            for stage in &stages {
                let one = std::slice::from_ref;
                let mutations = stage.iter().map(|it| Mutation::new(it.0, one(&it.1), one(&it.2)));
                let commit = Committed { version: Version(1), mutations: mutations.collect() };
                let lanes = Lane::of_log(&[(KeyRange::USER, vec![commit])], &bases, &goal);
                let lanes = lanes.iter().zip(counts.iter().cycle());
                let committed = lanes.flat_map(|(lane, count)| lane.transactions.iter().take(*count));
                let mutations = Vec::from_iter(committed.flat_map(Mutations::iter));
                for &Mutation { kind, key, operand } in &mutations {
                    if kind == ClearRange {
                        expected.retain(|row, _| !(key..operand).contains(&&row[..]));
                    } else if let Some(value) = atomic::apply(kind, expected.remove(key).as_deref(), operand) {
                        expected.insert(Key::copy_from_slice(key), value.into());
                    }
                }
                block_on(log.add_stage(mutations)).unwrap();
            }
            let (mut found, mut at) = (Rows::new(), Key::new());
            for end in [vec![3].into(), KeyRange::USER.end] {
                while at < end {
                    let (next, rows) = block_on(log.replay(&mut base, &end, piece_bytes)).unwrap();
                    prop_assert!(next <= end && rows.keys().all(|key| (&at..&next).contains(&key)));
                    found.extend(rows);
                    at = next;
                }
            }
            prop_assert_eq!(found, expected);
        }
    }

    #[test]
    fn damage_to_the_scratch_file_is_an_error() {
        let scratch = MemoryFile::default();
        let mut log = SortedLog::new(&scratch, 0, 1);
        let stage = [b"a", b"b"].map(|key| Mutation::new(Set, key, b"value"));
        block_on(log.add_stage(stage.into())).unwrap();
        block_on(scratch.write(log.scratch_bytes - TRAILER_BYTES as u64 - 1, "?".into())).unwrap();
        let replayed = block_on(log.replay(&mut Rows::new(), &KeyRange::USER.end, usize::MAX));
        assert!(matches!(replayed, Err(Error::Scratch(_))));
    }
}
