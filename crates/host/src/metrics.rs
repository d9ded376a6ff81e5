//! What a node counts and times. Its roles share one thread, so recording is a plain addition.
//! Whatever can simply be looked at, such as a queue's depth, is not kept here: see
//! the node's `Observation`. CONTRIBUTING.md has the steps for adding a metric.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use ledgerline_protocol::{
    messages::proxy::{Abort, CommitOutcome},
    metrics::Timings,
    status::CommitRates,
};
use ledgerline_runtime::Instant;

const RATE_INTERVAL: Duration = Duration::from_secs(1);

/// The stages that a commit passes through one after another, and what each is, for the console.
pub const COMMIT_STEPS: [(&str, &str); 4] = [
    ("resolve", "the check for conflicts, while three logs receive it"),
    ("sequence", "getting its place in the order"),
    ("append", "three logs make it durable"),
    ("watermark", "waiting for earlier batches"),
];

/// Totals since the process started.
#[derive(Clone, Default)]
pub struct Metrics {
    pub commits: Commits,
    pub committed_bytes: Counter,
    pub read_versions: Counter,
    pub early_reads: Counter,
    pub early_reads_proven: Counter,
    /// The transactions that were given a read version. Many may share one request for it.
    pub transactions_started: Counter,
    pub transactions_started_batch: Counter,
    pub reads: Counter,
    pub snapshot_read_bytes: Counter,
    pub recoveries: Counter,
    pub stages: Stages,
}

/// Clients' commits, by the answer that this node's proxy gave.
#[derive(Clone, Default)]
pub struct Commits {
    pub committed: Counter,
    pub conflict: Counter,
    pub too_old: Counter,
    pub refused: Counter,
    pub unknown: Counter,
    /// When this interval began, and how many had committed and conflicted by then.
    interval: Cell<(Instant, u64, u64)>,
    rates: Cell<CommitRates>,
}

#[derive(Clone, Default)]
pub struct Stages {
    /// A proxy's round of read versions.
    pub read_version: Histogram,
    /// One commit, from its arrival at a proxy to its answer.
    pub commit: Histogram,
    /// At the sequencer, an order's wait for the next round.
    pub sequence: Histogram,
    /// At a proxy, from sending a payload to ordering it: the wait for verdicts, three logs and the proxy's round.
    pub resolve: Histogram,
    /// The part of that until three logs have said that they hold it.
    pub hold: Histogram,
    /// From a batch's decision to its third log's sync.
    pub append: Histogram,
    /// From then until all earlier batches are durable too.
    pub watermark: Histogram,
    pub log_sync: Histogram,
    /// A read's wait for its version to reach storage.
    pub read_parked: Histogram,
    /// A trip to the engine's threads, for reads that its cache could not answer.
    pub read_cold: Histogram,
    pub engine_write: Histogram,
    pub recovery: Histogram,
}

impl Metrics {
    pub fn count_started(&self, transactions: usize, is_batch: bool) {
        self.transactions_started.add(transactions);
        self.transactions_started_batch.add(if is_batch { transactions } else { 0 });
    }

    pub fn counters(&self) -> BTreeMap<String, u64> {
        let commits =
            self.commits.by_name().map(|(name, count)| (format!("commits_{name}"), count));
        let others = [
            ("committed_bytes", &self.committed_bytes),
            ("read_versions", &self.read_versions),
            ("early_reads", &self.early_reads),
            ("early_reads_proven", &self.early_reads_proven),
            ("transactions_started", &self.transactions_started),
            ("transactions_started_batch", &self.transactions_started_batch),
            ("reads", &self.reads),
            ("snapshot_read_bytes", &self.snapshot_read_bytes),
            ("recoveries", &self.recoveries),
        ];
        let all = commits.into_iter().chain(others.map(|(name, count)| (name.into(), count)));
        all.map(|(name, counter)| (name, counter.get())).collect()
    }

    pub fn timings(&self) -> BTreeMap<String, Timings> {
        let timings = |histogram: &Histogram| Timings {
            cumulative: histogram.cumulative().collect(),
            count: histogram.count(),
            sum: histogram.sum(),
        };
        self.stages.by_name().map(|(name, histogram)| (name.into(), timings(histogram))).into()
    }
}

impl Commits {
    pub fn count(&self, outcome: &CommitOutcome) {
        let counter = match outcome {
            CommitOutcome::Committed(_) => &self.committed,
            CommitOutcome::NotCommitted(Abort::Conflict(_) | Abort::BoundInDoubt) => &self.conflict,
            CommitOutcome::NotCommitted(Abort::TooOld) => &self.too_old,
            CommitOutcome::NotCommitted(_) => &self.refused,
            CommitOutcome::Unknown => &self.unknown,
        };
        counter.add(1);
    }

    /// Of the last whole interval.
    pub fn rates(&self, now: Instant) -> CommitRates {
        let (since, committed, conflicts) = self.interval.get();
        if now - since >= RATE_INTERVAL {
            let rate = |count: u64| (count as f64 / (now - since).as_secs_f64()).round() as u64;
            self.rates.set(CommitRates {
                committed_per_second: rate(self.committed.get() - committed),
                conflicts_per_second: rate(self.conflict.get() - conflicts),
            });
            self.interval.set((now, self.committed.get(), self.conflict.get()));
        }
        self.rates.get()
    }

    pub fn by_name(&self) -> [(&'static str, &Counter); 5] {
        [
            ("committed", &self.committed),
            ("conflict", &self.conflict),
            ("too_old", &self.too_old),
            ("refused", &self.refused),
            ("unknown", &self.unknown),
        ]
    }
}

impl Stages {
    pub fn by_name(&self) -> [(&'static str, &Histogram); 12] {
        [
            ("read_version", &self.read_version),
            ("commit", &self.commit),
            ("sequence", &self.sequence),
            ("resolve", &self.resolve),
            ("hold", &self.hold),
            ("append", &self.append),
            ("watermark", &self.watermark),
            ("log_sync", &self.log_sync),
            ("read_parked", &self.read_parked),
            ("read_cold", &self.read_cold),
            ("engine_write", &self.engine_write),
            ("recovery", &self.recovery),
        ]
    }
}

#[derive(Clone, Default)]
pub struct Counter(Cell<u64>);

impl Counter {
    pub fn add(&self, amount: usize) {
        self.0.update(|total| total.wrapping_add(amount as u64));
    }

    pub fn get(&self) -> u64 {
        self.0.get()
    }
}

const BOUNDS_MICROS: [u64; 17] = [
    50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000, 10_000_000,
];

#[derive(Clone, Default)]
pub struct Histogram {
    /// One count for each bound, and one for all times that are longer.
    buckets: [Counter; BOUNDS_MICROS.len() + 1],
    sum: Cell<Duration>,
}

impl Histogram {
    pub fn record(&self, time: Duration) {
        let bucket = BOUNDS_MICROS.partition_point(|&bound| Duration::from_micros(bound) < time);
        self.buckets[bucket].add(1);
        self.sum.update(|sum| sum.saturating_add(time));
    }

    /// Each bound, with how many times were no longer than it.
    pub fn cumulative(&self) -> impl Iterator<Item = (Duration, u64)> {
        BOUNDS_MICROS.iter().zip(&self.buckets).scan(0, |total, (&bound, bucket)| {
            *total += bucket.get();
            Some((Duration::from_micros(bound), *total))
        })
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().map(Counter::get).sum()
    }

    pub fn sum(&self) -> Duration {
        self.sum.get()
    }
}
