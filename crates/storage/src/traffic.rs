//! Where the recent reads and writes went, from a random sample of them, and what they cost.

use std::collections::VecDeque;
use std::ops::{Add, Range, Sub};
use std::time::Duration;

use ledgerline_protocol::{KeyRange, SYSTEM_BEGIN, limits::KEY_BYTES_MAX, metrics::HotPrefix};
use ledgerline_runtime::{Instant, Runtime};

use super::{hot_prefixes, key::Key};

const HORIZON: Duration = Duration::from_secs(4);

/// Traffic is weighed by its work, in nanoseconds of a typical server: for a read, for each row and
/// byte that it returns, and for a write and each of its bytes.
const READ_WORK: u64 = 8000;
const READ_ROW_WORK: u64 = 200;
const READ_BYTE_WORK: u64 = 1;
const WRITE_WORK: u64 = 2000;
const WRITTEN_BYTE_WORK: u64 = 4;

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
    /// All that the samples stand for.
    total: Counts,
    key_bytes: usize,
    /// The mean weight from the last sample to the next, and how much of it is left this time.
    interval: u64,
    countdown: u64,
}

struct Sample {
    at: Instant,
    key: Key,
    /// The traffic that the sample stands for.
    counts: Counts,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub reads: u64,
    pub writes: u64,
    pub written_bytes: u64,
    pub read_work: u64,
    pub write_work: u64,
}

impl Counts {
    pub fn work(&self) -> u64 {
        self.read_work + self.write_work
    }

    fn combined(self, other: Self, by: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: by(self.reads, other.reads),
            writes: by(self.writes, other.writes),
            written_bytes: by(self.written_bytes, other.written_bytes),
            read_work: by(self.read_work, other.read_work),
            write_work: by(self.write_work, other.write_work),
        }
    }

    fn scaled(self, factor: f64) -> Self {
        self.combined(self, |count, _| (count as f64 * factor).round() as u64)
    }

    fn per_second(self) -> Self {
        self.scaled(1.0 / HORIZON.as_secs_f64())
    }
}

/// The work of returning rows, apart from their request.
pub fn work_to_read(rows: u64, bytes: u64) -> u64 {
    rows * READ_ROW_WORK + bytes * READ_BYTE_WORK
}

pub fn work_to_write(rows: u64, bytes: u64) -> u64 {
    rows * WRITE_WORK + bytes * WRITTEN_BYTE_WORK
}

/// The samples in key order.
pub struct ByKey<'a>(Vec<&'a Sample>);

impl Traffic {
    pub fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            samples: VecDeque::new(),
            total: Counts::default(),
            key_bytes: 0,
            interval: 0,
            countdown: 0,
        }
    }

    pub fn on_read(&mut self, key: &[u8]) {
        self.count(key, Counts { reads: 1, read_work: READ_WORK, ..Counts::default() });
    }

    /// What a read that began at `key` has found.
    pub fn on_found(&mut self, key: &[u8], rows: usize, bytes: usize) {
        let read_work = work_to_read(rows as u64, bytes as u64);
        self.count(key, Counts { read_work, ..Counts::default() });
    }

    pub fn on_write(&mut self, key: &[u8], bytes: usize) {
        let (written_bytes, write_work) = (bytes as u64, work_to_write(1, bytes as u64));
        self.count(key, Counts { writes: 1, written_bytes, write_work, ..Counts::default() });
    }

    /// For one second.
    pub fn totals(&mut self) -> Counts {
        self.expire();
        self.total.per_second()
    }

    pub fn by_key(&self) -> ByKey<'_> {
        let mut samples: Vec<_> = self.samples.iter().collect();
        samples.sort_by_key(|&sample| &sample.key);
        ByKey(samples)
    }

    /// The greatest key lately written in `range`, if writes are still coming to it in key order.
    /// Samples are compared with much later ones, since a writer has many transactions in flight.
    pub fn ordered_writes_reach(&self, range: &KeyRange) -> Option<&[u8]> {
        let writes =
            self.samples.iter().filter(|it| it.counts.writes > 0 && range.contains(&it.key));
        let (first, last) = (writes.clone().next()?.at, writes.clone().next_back()?.at);
        let has_passed = self.runtime.now() - last > (last - first) / 2;
        let keys: Vec<&[u8]> = writes.map(|sample| &sample.key[..]).collect();
        let (older, newer) = keys.split_at(keys.len() / 2);
        let exceptions = older.iter().zip(newer).filter(|(older, newer)| older >= newer).count();
        let is_ordered = older.len() >= ORDERED_PAIRS_MIN
            && exceptions <= older.len() / ORDERED_EXCEPTIONS_DIVISOR;
        keys.into_iter().max().filter(|key| is_ordered && !has_passed && **key > *range.begin)
    }

    fn count(&mut self, key: &[u8], own: Counts) {
        let own_weight = own.work();
        if let Some(left) = self.countdown.checked_sub(own_weight) {
            self.countdown = left;
            return;
        }
        let at = self.runtime.now();
        self.expire();
        // With exponential intervals, this is the inverse of the chance to be picked.
        let scale = 1.0 / -(-(own_weight as f64) / self.interval as f64).exp_m1();
        let counts = own.scaled(scale);
        // Cut the key short: it may become a shard's bound, and a read or a clear can name a key of
        // any length.
        let key = Key::from(&key[..key.len().min(KEY_BYTES_MAX)]);
        self.key_bytes += key.len();
        self.samples.push_back(Sample { at, key, counts });
        self.total = self.total.combined(counts, u64::add);
        let excess = (self.key_bytes / self.samples.len()).div_ceil(SAMPLE_KEY_BYTES).max(1);
        self.interval = self.total.work() * excess as u64 / SAMPLES as u64;
        self.countdown =
            (-(1.0 - self.runtime.random_fraction()).ln() * self.interval as f64) as u64;
    }

    /// Forgets the samples that are too old to count.
    pub fn expire(&mut self) {
        let now = self.runtime.now();
        while let Some(sample) = self.samples.pop_front_if(|sample| now - sample.at > HORIZON) {
            self.total = self.total.combined(sample.counts, u64::sub);
            self.key_bytes -= sample.key.len();
        }
        if self.samples.len() < self.samples.capacity() / 16 {
            self.samples.shrink_to(SAMPLES / 16);
        }
    }
}

impl ByKey<'_> {
    /// For one second.
    pub fn rates(&self, range: &KeyRange) -> Counts {
        rates(self.within(range))
    }

    /// The hot prefixes among the applications' keys.
    pub fn hot_prefixes(&self) -> Vec<HotPrefix> {
        let keys =
            self.0.iter().map(|sample| &sample.key[..]).take_while(|key| *key < SYSTEM_BEGIN);
        let keys: Vec<_> = keys.collect();
        let describe = |(prefix, run): (&[u8], Range<usize>)| {
            let rates = rates(self.0[run.clone()].iter().copied());
            HotPrefix {
                prefix: prefix.to_vec().into(),
                is_one_key: keys[run.end - 1] == prefix,
                reads_per_second: rates.reads,
                writes_per_second: rates.writes,
            }
        };
        hot_prefixes::find(&keys).into_iter().map(describe).collect()
    }

    pub fn weights(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], u64)> + Clone {
        self.within(range).map(|sample| (&sample.key[..], sample.counts.work()))
    }

    fn within(&self, range: &KeyRange) -> impl Iterator<Item = &Sample> + Clone {
        let first = self.0.partition_point(|sample| *sample.key < *range.begin);
        self.0[first..].iter().copied().take_while(|sample| *sample.key < *range.end)
    }
}

fn rates<'a>(samples: impl Iterator<Item = &'a Sample>) -> Counts {
    samples.fold(Counts::default(), |sum, it| sum.combined(it.counts, u64::add)).per_second()
}
