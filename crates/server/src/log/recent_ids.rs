//! The ids of the commits in batches that have lately left the cache.
//!
//! A search for a commit in doubt looks at every batch since its read version. Beside large commits, that is hundreds of
//! megabytes on disk for a handful of ids, and searches came faster than they ended. So the ids stay in memory for longer.

use std::{collections::BTreeMap, rc::Rc};

use ledgerline_protocol::{BatchNumber, GenerationId, Mutations, messages::log::Batch};

/// What a batch costs beyond its ids.
const OVERHEAD_BYTES: usize = 64 + size_of::<Batch>();

/// Committed batches, without their mutations. They are for searches only.
#[derive(Default)]
pub struct RecentIds {
    batches: BTreeMap<(GenerationId, BatchNumber), Rc<Batch>>,
    bytes: usize,
}

impl RecentIds {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, generation: GenerationId, number: BatchNumber) -> Option<Rc<Batch>> {
        self.batches.get(&(generation, number)).cloned()
    }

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
