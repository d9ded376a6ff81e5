//! Where the recent reads and writes went, from a random sample of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{KeyRange, SYSTEM_BEGIN, limits::KEY_BYTES_MAX, metrics::HotPrefix};
use ledgerline_runtime::{Instant, Runtime};

use super::{hot_prefixes, key::Key};

const HORIZON: Duration = Duration::from_secs(4);

/// What one read, and one write apart from its bytes, cost. Traffic is weighed in written bytes.
const READ_WEIGHT: u64 = 1024;
const WRITE_WEIGHT: u64 = 512;

/// The interval between samples follows the traffic, so as to keep about this many.
const SAMPLES: usize = 2048;
/// Fewer samples are kept if their keys would take more than this much each.
const SAMPLE_KEY_BYTES: usize = 256;
/// Writes count as coming in key order if, of at least so many pairs of samples, all but this part
/// ascend. Writes at random pass about once in a million.
const ORDERED_PAIRS_MIN: usize = 32;
const ORDERED_EXCEPTIONS_DIVISOR: usize = 10;

pub struct Traffic {
    runtime: Runtime,
    /// Oldest first.
    samples: VecDeque<Sample>,
    /// The weight of all that the samples stand for.
    weight: u64,
    key_bytes: usize,
    /// The mean weight from the last sample to the next, and how much of it is left this time.
    interval: u64,
    countdown: u64,
}

struct Sample {
    at: Instant,
    key: Key,
    /// The traffic that the sample stands for.
    weight: u64,
    reads: u64,
    written_bytes: u64,
}

/// The samples in key order.
pub struct ByKey<'a>(Vec<&'a Sample>);

impl Traffic {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            samples: VecDeque::new(),
            weight: 0,
            key_bytes: 0,
            interval: 0,
            countdown: 0,
        }
    }

    pub fn on_read(&mut self, key: &[u8]) {
        self.count(key, READ_WEIGHT, 1, 0);
    }

    pub fn on_write(&mut self, key: &[u8], bytes: usize) {
        self.count(key, WRITE_WEIGHT + bytes as u64, 0, bytes as u64);
    }

    /// Reads and written bytes a second.
    pub fn totals(&mut self) -> (u64, u64) {
        self.expire();
        rates(self.samples.iter())
    }

    pub fn by_key(&self) -> ByKey<'_> {
        let mut samples: Vec<_> = self.samples.iter().collect();
        samples.sort_by_key(|&sample| &sample.key);
        ByKey(samples)
    }

    /// The greatest key lately written in `range`, if writes are still coming to it in key order.
    /// Samples are compared with much later ones, since a writer has many transactions in flight.
    pub fn ordered_writes_reach(&self, range: &KeyRange) -> Option<&[u8]> {
        let writes = self.samples.iter().filter(|it| it.reads == 0 && range.contains(&it.key));
        let (first, last) = (writes.clone().next()?.at, writes.clone().next_back()?.at);
        let has_passed = self.runtime.now() - last > (last - first) / 2;
        let keys: Vec<&[u8]> = writes.map(|sample| &sample.key[..]).collect();
        let (older, newer) = keys.split_at(keys.len() / 2);
        let exceptions = older.iter().zip(newer).filter(|(older, newer)| older >= newer).count();
        let is_ordered = older.len() >= ORDERED_PAIRS_MIN
            && exceptions <= older.len() / ORDERED_EXCEPTIONS_DIVISOR;
        keys.into_iter().max().filter(|key| is_ordered && !has_passed && **key > *range.begin)
    }

    fn count(&mut self, key: &[u8], own_weight: u64, reads: u64, bytes: u64) {
        if let Some(left) = self.countdown.checked_sub(own_weight) {
            self.countdown = left;
            return;
        }
        let at = self.runtime.now();
        self.expire();
        // With exponential intervals, this is the inverse of the chance to be picked.
        let scale = 1.0 / -(-(own_weight as f64) / self.interval as f64).exp_m1();
        let [weight, reads, written_bytes] =
            [own_weight, reads, bytes].map(|n| (n as f64 * scale).round() as u64);
        // Cut the key short: it may become a shard's bound, and a read or a clear can name a key of
        // any length.
        let key = Key::from(&key[..key.len().min(KEY_BYTES_MAX)]);
        self.key_bytes += key.len();
        self.samples.push_back(Sample { at, key, weight, reads, written_bytes });
        self.weight += weight;
        let excess = (self.key_bytes / self.samples.len()).div_ceil(SAMPLE_KEY_BYTES).max(1);
        self.interval = self.weight * excess as u64 / SAMPLES as u64;
        self.countdown =
            (-(1.0 - self.runtime.random_fraction()).ln() * self.interval as f64) as u64;
    }

    /// Forgets the samples that are too old to count.
    pub fn expire(&mut self) {
        let now = self.runtime.now();
        while let Some(sample) = self.samples.pop_front_if(|sample| now - sample.at > HORIZON) {
            self.weight -= sample.weight;
            self.key_bytes -= sample.key.len();
        }
        if self.samples.len() < self.samples.capacity() / 16 {
            self.samples.shrink_to(SAMPLES / 16);
        }
    }
}

impl ByKey<'_> {
    /// Reads and written bytes a second.
    pub fn rates(&self, range: &KeyRange) -> (u64, u64) {
        rates(self.within(range))
    }

    /// The hot prefixes among the applications' keys.
    pub fn hot_prefixes(&self) -> Vec<HotPrefix> {
        let keys =
            self.0.iter().map(|sample| &sample.key[..]).take_while(|key| *key < SYSTEM_BEGIN);
        let keys: Vec<_> = keys.collect();
        let describe = |(prefix, run): (&[u8], Range<usize>)| {
            let samples = &self.0[run.clone()];
            let writes = samples.iter().filter(|sample| sample.reads == 0);
            let writes = writes.map(|sample| sample.weight - sample.written_bytes);
            HotPrefix {
                prefix: prefix.to_vec().into(),
                is_one_key: keys[run.end - 1] == prefix,
                reads_per_second: rates(samples.iter().copied()).0,
                writes_per_second: writes.sum::<u64>() / WRITE_WEIGHT / HORIZON.as_secs(),
            }
        };
        hot_prefixes::find(&keys).into_iter().map(describe).collect()
    }

    pub fn weights(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], u64)> + Clone {
        self.within(range).map(|sample| (&sample.key[..], sample.weight))
    }

    fn within(&self, range: &KeyRange) -> impl Iterator<Item = &Sample> + Clone {
        let first = self.0.partition_point(|sample| *sample.key < *range.begin);
        self.0[first..].iter().copied().take_while(|sample| *sample.key < *range.end)
    }
}

fn rates<'a>(samples: impl Iterator<Item = &'a Sample>) -> (u64, u64) {
    let (reads, bytes) = samples.fold((0, 0), |(reads, bytes), sample| {
        (reads + sample.reads, bytes + sample.written_bytes)
    });
    (reads / HORIZON.as_secs(), bytes / HORIZON.as_secs())
}
