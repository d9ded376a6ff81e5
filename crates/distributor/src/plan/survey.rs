//! Keeps each shard's load up to date, a bounded batch at a time.
//!
//! A small map fits in one batch. A large one is swept from end to end, and the few shards that
//! are new or busy are measured again in every batch.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Address, Key, KeyRange, messages::storage::Measurement};

use super::{
    CutRequest, Planner,
    map::{Entry, Load},
};

const SHARDS_PER_BATCH: usize = 4096;
const SHARDS_PER_SERVER: usize = 256;

/// The ranges to measure on each server.
pub type Survey = BTreeMap<Address, Vec<KeyRange>>;

#[derive(Default)]
pub struct Surveyor {
    /// The last shard that the sweep has taken.
    cursor: Key,
    /// The shards that the sweep has taken, until that is all of them.
    swept: usize,
    has_seen_all: bool,
    watched: BTreeSet<Key>,
}

impl Surveyor {
    /// Whether every shard has been measured once. Until then, nothing that depends on the loads
    /// can be decided.
    pub fn has_seen_all(&self) -> bool {
        self.has_seen_all
    }

    /// The shards that are new or busy.
    pub fn watched(&self) -> &BTreeSet<Key> {
        &self.watched
    }

    pub fn watch(&mut self, begin: Key) {
        if self.watched.len() < SHARDS_PER_BATCH {
            self.watched.insert(begin);
        }
    }
}

#[derive(Default)]
struct Batch {
    survey: Survey,
    shards: BTreeSet<Key>,
    longest: usize,
}

impl Batch {
    fn is_fuller_than(&self, halves: usize) -> bool {
        self.shards.len() * 2 >= SHARDS_PER_BATCH * halves
            || self.longest * 2 >= SHARDS_PER_SERVER * halves
    }
}

impl Planner {
    pub fn next_survey(&mut self) -> Survey {
        let mut batch = Batch::default();
        if !self.has_all_inventories {
            return batch.survey;
        }
        while !batch.is_fuller_than(1)
            && let Some(begin) = self.surveyor.watched.pop_first()
        {
            if let Some(entry) = self.map.get(&begin) {
                self.include(entry, &mut batch);
            }
        }
        let cursor = self.surveyor.cursor.clone();
        for entry in self.map.around(&cursor) {
            if batch.is_fuller_than(2) {
                break;
            }
            self.include(entry, &mut batch);
            self.surveyor.cursor = entry.shard.range.begin.clone();
            self.surveyor.swept += 1;
        }
        batch.survey
    }

    /// A survey of only the shards that cannot wait for [`Self::next_survey`].
    pub fn urgent_survey(&self) -> Survey {
        let mut batch = Batch::default();
        let at_rest = self.growing_ends().filter(|entry| entry.shard.moving.is_none());
        at_rest.take(SHARDS_PER_SERVER).for_each(|entry| self.include(entry, &mut batch));
        batch.survey
    }

    /// Takes in each owner's measurement of each range, and says which shards should be cut.
    pub fn on_survey(&mut self, answers: BTreeMap<KeyRange, Vec<Measurement>>) -> Vec<CutRequest> {
        let mut measured = Vec::new();
        for (range, measurements) in answers {
            let Some(entry) = self.map.get(&range.begin) else { continue };
            if entry.shard.range == range {
                let present = self.present_load(entry, &measurements);
                // Work comes in bursts, so it is smoothed over a few surveys.
                let old_work = if entry.measured { entry.load.work } else { present.work };
                let has_leapt = present.work > 2 * old_work || old_work > 2 * present.work;
                let load = Load { work: (3 * old_work + present.work) / 4, ..present };
                let bytes = load.bytes.max(self.forecast.bytes(&range));
                self.map.update(&range.begin, |entry| {
                    (entry.load, entry.measured) = (Load { bytes, ..load }, true);
                    entry.steady_since = if has_leapt { self.now } else { entry.steady_since };
                    entry.bytes_so_far = (load.bytes < bytes).then_some(load.bytes);
                });
                measured.push(range.begin);
            }
        }
        self.surveyor.has_seen_all |= self.surveyor.swept >= self.map.len();
        if self.surveyor.has_seen_all { self.classify(measured) } else { Vec::new() }
    }

    fn include(&self, entry: &Entry, batch: &mut Batch) {
        let shard = &entry.shard;
        if !batch.shards.insert(shard.range.begin.clone()) {
            return;
        }
        for owner in shard.owners.iter().filter(|owner| self.holds(owner, shard)) {
            let address = &self.roster.server(owner.node).replica.address;
            let ranges = batch.survey.entry(address.clone()).or_default();
            ranges.push(shard.range.clone());
            batch.longest = batch.longest.max(ranges.len());
        }
    }

    /// Clients choose among the owners, so reads are averaged.
    fn present_load(&self, entry: &Entry, measurements: &[Measurement]) -> Load {
        let mean = |of: fn(&Measurement) -> u64| {
            measurements.iter().map(of).sum::<u64>() / measurements.len() as u64
        };
        let mut work = mean(|of| of.read_work);
        if self.handoff(entry).is_none() && self.forecast.bytes(&entry.shard.range) == 0 {
            work += mean(|of| of.write_work);
        }
        Load { bytes: mean(|of| of.bytes).max(self.reserved_bytes(entry)), work }
    }
}
