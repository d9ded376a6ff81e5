//! Which recent batches stay in memory. The batches themselves are kept by their generations'
//! replicas.

use std::collections::VecDeque;

use ledgerline_host::memory::Share;
use ledgerline_protocol::{BatchNumber, GenerationId, messages::log::Batch};

use super::Log;

/// The most that the cache holds. Only a subscriber that has fallen behind wants older batches, and
/// it can have them from disk. But each then reads them whole, and a backup's many workers start seconds behind.
const BYTES_MAX: usize = 4 << 30;
/// The ids of batches that have left the cache get up to this part of the log's share.
const IDS_DIVISOR: usize = 8;
/// Of what storage lends, indexes get this part, and so do batches that have been read back.
const SHARING_DIVISOR: usize = 8;
/// What a cached batch costs beyond its mutations and ids.
const OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub struct BatchCache {
    /// The cached batches, oldest first, with their sizes.
    batches: VecDeque<(GenerationId, BatchNumber, usize)>,
    bytes: usize,
}

impl BatchCache {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, generation: GenerationId, batch: &Batch) {
        let bytes = batch.bytes() + size_of_val(&batch.commits[..]) + OVERHEAD_BYTES;
        self.batches.push_back((generation, batch.batch_id.number, bytes));
        self.bytes += bytes;
    }
}

impl Log {
    /// A few subscribers can be served from the disk.
    fn borrowed_bytes(&self) -> usize {
        let is_needed = || self.replicas.borrow().values().any(|it| it.filter.has_many_readers());
        let borrows = !self.host.has_had_storage.get() && is_needed();
        if borrows { self.host.settings.memory(Share::Cache) } else { 0 }
    }

    pub(super) fn lend_to_replicas(&self) {
        let replicas = self.replicas.borrow();
        let wanted = replicas.values().filter(|it| it.filter.has_many_readers()).count();
        let each = self.borrowed_bytes() / SHARING_DIVISOR / wanted.max(1);
        replicas.values().for_each(|replica| replica.lend(each));
    }

    /// Lets go of the batches that are trimmed or do not fit, unless their replica must keep them.
    pub(super) fn shrink_cache(&self) {
        let settings = &self.host.settings;
        let share = settings.memory(Share::LogCache);
        let staged = self.staged_bytes().min(settings.staged_bytes_max());
        // Only the last run that was begun can pass half of the share. It counts among the node's few large transactions.
        let kept = self.unsent_runs.bytes.get().min(share / 2);
        let mut ids = self.recent_ids.borrow_mut();
        let borrowed = self.borrowed_bytes() / SHARING_DIVISOR * (SHARING_DIVISOR - 2);
        let bytes_max =
            BYTES_MAX.min((share + borrowed - staged - kept).saturating_sub(ids.bytes()));
        let mut cache = self.cache.borrow_mut();
        for _ in 0..cache.batches.len() {
            let oldest @ (generation, number, bytes) = cache.batches[0];
            if cache.bytes <= bytes_max && number > self.trim.get() {
                break;
            }
            cache.batches.pop_front();
            let replica = self.replica_with(generation, number);
            let batch = replica.as_ref().and_then(|replica| replica.cached(number));
            if replica.is_none_or(|replica| replica.uncache(number)) {
                cache.bytes -= bytes;
                batch.inspect(|batch| ids.add(generation, batch));
            } else {
                cache.batches.push_back(oldest);
            }
        }
        ids.shrink(self.trim.get(), (share / IDS_DIVISOR).min(BYTES_MAX));
    }
}
