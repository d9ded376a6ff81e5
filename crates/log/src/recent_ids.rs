//! The ids of the commits in batches that have lately left the cache.
//!
//! A search for a commit in doubt looks at every batch since its read version. Beside large commits, that is hundreds of
//! megabytes on disk for a handful of ids, and searches came faster than they ended. So the ids stay in memory for longer,
//! and so do those that a search has had to read, as after a restart.

use std::{collections::BTreeMap, rc::Rc};

use ledgerline_protocol::{BatchNumber, GenerationId, Mutations, messages::log::Batch};

/// What a batch costs beyond its ids.
const OVERHEAD_BYTES: usize = 64 + size_of::<Batch>();
/// A batch is large if it has so many times the bytes that its ids cost.
const LARGE_RATIO: usize = 1000;

/// Committed batches, without their mutations. They are for searches only.
#[derive(Default)]
pub struct RecentIds {
    small: Batches,
    /// Kept apart, so that a flood of small commits does not push them out.
    large: Batches,
}

impl RecentIds {
    pub fn bytes(&self) -> usize {
        self.small.bytes + self.large.bytes
    }

    pub fn get(&self, generation: GenerationId, number: BatchNumber) -> Option<Rc<Batch>> {
        [&self.small, &self.large]
            .iter()
            .find_map(|it| it.batches.get(&(generation, number)).cloned())
    }

    pub fn add(&mut self, generation: GenerationId, batch: &Batch) {
        let is_large = batch.bytes() / LARGE_RATIO >= cost(batch);
        let batches = if is_large { &mut self.large } else { &mut self.small };
        batches.add(generation, batch);
    }

    /// Each kind may have half of `bytes_max`, and whatever the other leaves.
    pub fn shrink(&mut self, trim: BatchNumber, bytes_max: usize) {
        self.large.shrink(trim, bytes_max - self.small.bytes.min(bytes_max / 2));
        self.small.shrink(trim, bytes_max - self.large.bytes);
    }
}

#[derive(Default)]
struct Batches {
    batches: BTreeMap<(GenerationId, BatchNumber), Rc<Batch>>,
    bytes: usize,
}

impl Batches {
    pub fn add(&mut self, generation: GenerationId, batch: &Batch) {
        let (batch_id, commits) = (batch.batch_id, batch.commits.clone());
        let ids =
            Batch { batch_id, commits, mutations: Mutations::default(), chunked_commit: None };
        self.bytes += cost(&ids);
        let old = self.batches.insert((generation, batch_id.number), Rc::new(ids));
        self.bytes -= old.as_deref().map_or(0, cost);
    }

    /// Forgets the oldest while they are trimmed, or do not fit.
    pub fn shrink(&mut self, trim: BatchNumber, bytes_max: usize) {
        while let Some(oldest) = self.batches.first_entry()
            && (self.bytes > bytes_max || oldest.key().1 <= trim)
        {
            self.bytes -= cost(&oldest.remove());
        }
    }
}

fn cost(batch: &Batch) -> usize {
    size_of_val(&batch.commits[..]) + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BatchId, CommitId, Mutation, MutationKind, Version};

    use super::*;

    #[test]
    fn a_flood_of_small_batches_leaves_the_ids_of_a_large_one() {
        let (mut ids, generation) = (RecentIds::default(), GenerationId { ordinal: 1, attempt: 1 });
        let set = Mutation::new(MutationKind::Set, b"key", &[0; 1000]);
        for number in 1..=1000 {
            let batch = Batch {
                batch_id: BatchId { number: BatchNumber(number), version: Version(number) },
                commits: vec![(CommitId { client: 1, attempt: number }, 0)],
                mutations: std::iter::repeat_n(set, if number == 1 { 1000 } else { 1 }).collect(),
                chunked_commit: None,
            };
            ids.add(generation, &batch);
            ids.shrink(BatchNumber(0), 10_000);
            assert!(ids.bytes() <= 10_000);
        }
        let kept = [1, 2, 1000].map(|number| ids.get(generation, BatchNumber(number)).is_some());
        assert_eq!(kept, [true, false, true]);
        ids.shrink(BatchNumber(1000), 10_000);
        assert_eq!(ids.bytes(), 0);
    }
}
