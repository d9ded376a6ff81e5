//! Counts what the resolver sees, in constant memory, for its report.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{
    KEYSPACE_END, Key, KeyRange, messages::resolver::Footprint, status::ResolverReport,
};

const QUANTILES: usize = 15;
const SAMPLES_MAX: usize = 512;
const HOT_RANGES_REPORTED: usize = 5;
/// A range with more than this share of the conflicts is sure to be noticed.
const HOT_RANGES_COUNTED: usize = 64;
/// Keys are cut short here, because the report travels with every heartbeat.
const KEY_BYTES_MAX: usize = 128;

pub struct Meter {
    /// The first key of this resolver's partition.
    pub partition_begin: Key,
    transactions: u64,
    /// Those of them that read their fence key here, which each attempt does at one resolver.
    attempts: u64,
    ranges: u64,
    conflicts: u64,
    /// A key from every `stride`th transaction. The stride doubles whenever there are too many.
    samples: Vec<Key>,
    stride: u64,
    /// Misra and Gries's frequent items: the counts are a little low, never high.
    conflicts_by_range: BTreeMap<KeyRange, u64>,
}

impl Meter {
    pub fn new(partition_begin: Key) -> Self {
        Self {
            partition_begin,
            transactions: 0,
            attempts: 0,
            ranges: 0,
            conflicts: 0,
            samples: Vec::new(),
            stride: 1,
            conflicts_by_range: BTreeMap::new(),
        }
    }

    pub fn observe(&mut self, transaction: &Footprint, contended: Option<&KeyRange>) {
        if transaction.reads.is_empty() && transaction.writes.is_empty() {
            return;
        }
        self.transactions += 1;
        let last_read = transaction.reads.iter().last();
        self.attempts += u64::from(last_read.is_some_and(|read| read.begin() >= KEYSPACE_END));
        if self.transactions.is_multiple_of(self.stride) {
            self.sample(transaction);
        }
        if let Some(range) = contended {
            self.count_conflict(range);
        }
    }

    /// The report for the time since the last one.
    pub fn take_report(&mut self, elapsed: Duration) -> ResolverReport {
        let mut period = std::mem::replace(self, Self::new(self.partition_begin.clone()));
        let rate = |count: u64| (count as f64 / elapsed.as_secs_f64().max(1e-3)).round() as u64;

        period.samples.sort_unstable();
        let nth = |n| period.samples.get(n * period.samples.len() / (QUANTILES + 1)).cloned();
        let mut hot_ranges = Vec::from_iter(period.conflicts_by_range);
        hot_ranges.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        hot_ranges.truncate(HOT_RANGES_REPORTED);
        ResolverReport {
            transactions_per_second: rate(period.attempts),
            ranges_per_second: rate(period.ranges),
            conflicts_per_second: rate(period.conflicts),
            quantiles: (1..=QUANTILES).filter_map(nth).collect(),
            hot_ranges: hot_ranges
                .into_iter()
                .map(|(range, count)| {
                    (KeyRange::new(shorten(&range.begin), shorten(&range.end)), rate(count))
                })
                .collect(),
        }
    }

    fn sample(&mut self, transaction: &Footprint) {
        // Fence keys lie beyond all stored keys, and are no guide to where partitions should begin.
        let writes = transaction.writes.expand();
        let keys = (transaction.reads.iter().chain(writes.iter()))
            .map(|range| range.begin().max(&self.partition_begin))
            .filter(|&key| key < KEYSPACE_END);
        let count = keys.clone().count();
        self.ranges += count as u64 * self.stride;
        let pick = self.samples.len() % count.max(1);
        self.samples.extend(keys.skip(pick).take(1).map(shorten));
        if self.samples.len() == SAMPLES_MAX {
            self.samples = self.samples.iter().step_by(2).cloned().collect();
            self.stride *= 2;
        }
    }

    fn count_conflict(&mut self, range: &KeyRange) {
        self.conflicts += 1;
        if let Some(count) = self.conflicts_by_range.get_mut(range) {
            *count += 1;
        } else if self.conflicts_by_range.len() < HOT_RANGES_COUNTED {
            self.conflicts_by_range.insert(range.clone(), 1);
        } else {
            self.conflicts_by_range.retain(|_, count| {
                *count -= 1;
                *count > 0
            });
        }
    }
}

fn shorten(key: &[u8]) -> Key {
    Key::copy_from_slice(&key[..key.len().min(KEY_BYTES_MAX)])
}
