//! Splits a transaction's time into its waits, as the application sees them.
//!
//! A [`Traced`] store stands between a workload and its client. Each moment from the intended start
//! to the end is charged to exactly one [`Wait`], so the parts add up to the latency.

use std::{cell::RefCell, fmt, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{Either, join};
use ledgerline_layers::{
    Claims, Continuity, Error, Prefetch, Result, Row, Scan, Store, Transaction,
    records::IndexChecks,
};
use ledgerline_protocol::{KeyRange, Version};
use ledgerline_runtime::{Instant, Runtime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy)]
enum Wait {
    /// From the intended start until the load generator got to it.
    Queueing,
    /// All attempts but the last, and the pauses after them.
    Retries,
    ReadVersion,
    /// A round of reads lasts until none is outstanding.
    FirstReads,
    SecondReads,
    LaterReads,
    Commit,
    /// The application's own work.
    Application,
}

const NAMES: [&str; 8] =
    ["queueing", "retries", "version", "reads 1", "reads 2", "reads 3+", "commit", "own work"];

/// Microseconds for each [`Wait`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Waits([u32; NAMES.len()]);

impl Waits {
    fn total(&self) -> u64 {
        self.0.iter().copied().map(u64::from).sum()
    }
}

/// Where typical and slow transactions spent their time. Each is a mean, in milliseconds.
#[derive(Serialize)]
pub struct Breakdown {
    waits: [&'static str; NAMES.len()],
    /// The mean times of the tenth of transactions around the median.
    median: [f64; NAMES.len()],
    slowest_percent: [f64; NAMES.len()],
}

impl Breakdown {
    /// `None` if there are too few to have a slowest percent.
    pub fn of(traces: &mut [Waits]) -> Option<Self> {
        traces.sort_unstable_by_key(Waits::total);
        let mean = |from: usize, to: usize| {
            let part = &traces[traces.len() * from / 100..traces.len() * to / 100];
            let sum = |wait: usize| part.iter().map(|it| f64::from(it.0[wait])).sum::<f64>();
            std::array::from_fn(|wait| sum(wait) / 1000.0 / part.len() as f64)
        };
        let breakdown = Self { waits: NAMES, median: mean(45, 55), slowest_percent: mean(99, 100) };
        (traces.len() >= 100).then_some(breakdown)
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>9}", "total")?;
        self.waits.iter().try_for_each(|name| write!(f, " {name:>9}"))?;
        for (name, waits) in [("median", self.median), ("slowest 1%", self.slowest_percent)] {
            write!(f, "\n    {name:10} {:9.2}", waits.iter().sum::<f64>())?;
            waits.iter().try_for_each(|ms| write!(f, " {ms:9.2}"))?;
        }
        Ok(())
    }
}

/// One transaction's account, over all its attempts.
pub(crate) struct Trace<'a> {
    runtime: &'a Runtime,
    charged_until: Instant,
    waits: Waits,
    attempt: Attempt,
}

#[derive(Default)]
struct Attempt {
    has_read: bool,
    reads_outstanding: usize,
    rounds: usize,
}

impl<'a> Trace<'a> {
    /// Call it as the transaction starts.
    pub fn begin(runtime: &'a Runtime, due: Instant) -> Self {
        let (waits, attempt) = Default::default();
        let mut trace = Self { runtime, charged_until: due, waits, attempt };
        trace.charge(Wait::Queueing);
        trace
    }

    pub fn finish(&mut self) -> Waits {
        self.charge(Wait::Application);
        self.waits
    }

    fn charge(&mut self, wait: Wait) {
        let now = self.runtime.now().max(self.charged_until);
        let time: Duration = now - std::mem::replace(&mut self.charged_until, now);
        let account = &mut self.waits.0[wait as usize];
        *account = account.saturating_add(time.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// Returns whether it is the attempt's first.
    fn on_read_started(&mut self) -> bool {
        if self.attempt.reads_outstanding == 0 {
            self.charge(Wait::Application);
        }
        self.attempt.reads_outstanding += 1;
        !std::mem::replace(&mut self.attempt.has_read, true)
    }

    fn on_read_ended(&mut self) {
        self.attempt.reads_outstanding -= 1;
        if self.attempt.reads_outstanding == 0 {
            let rounds = [Wait::FirstReads, Wait::SecondReads];
            self.charge(rounds.get(self.attempt.rounds).copied().unwrap_or(Wait::LaterReads));
            self.attempt.rounds += 1;
        }
    }

    fn on_retry(&mut self) {
        self.charge(Wait::Retries);
        let (kept, spent) = self.waits.0.split_at_mut(Wait::Retries as usize + 1);
        let retries = &mut kept[Wait::Retries as usize];
        spent.iter_mut().for_each(|time| *retries = retries.saturating_add(std::mem::take(time)));
        self.attempt = Attempt::default();
    }
}

/// A store, or one of its transactions, that keeps a trace if it is given one.
pub(crate) struct Traced<'a, T> {
    pub inner: T,
    pub trace: Option<&'a RefCell<Trace<'a>>>,
}

impl<'a, S: Store> Store for Traced<'a, &S> {
    type Transaction = Traced<'a, S::Transaction>;

    fn begin(&self) -> Self::Transaction {
        Traced { inner: self.inner.begin(), trace: self.trace }
    }
}

impl<'a, T: Transaction> Traced<'a, T> {
    fn note<R>(&self, event: impl FnOnce(&mut Trace<'a>) -> R) -> Option<R> {
        self.trace.map(|trace| event(&mut trace.borrow_mut()))
    }

    /// Most transactions are not traced, and their futures should not be the larger for it.
    fn read<R>(&self, read: impl Future<Output = R>) -> impl Future<Output = R> {
        match self.trace {
            None => Either::Left(read),
            Some(_) => Either::Right(Box::pin(self.read_traced(read))),
        }
    }

    async fn read_traced<R>(&self, read: impl Future<Output = R>) -> R {
        let is_first = self.note(Trace::on_read_started) == Some(true);
        let version = async {
            if is_first {
                _ = self.inner.read_version().await;
                self.note(|trace| trace.charge(Wait::ReadVersion));
            }
        };
        let ((), result) = join(version, read).await;
        self.note(Trace::on_read_ended);
        result
    }
}

impl<T: Transaction> Transaction for Traced<'_, T> {
    fn read_version(&self) -> impl Future<Output = Result<Version>> {
        self.inner.read_version()
    }

    fn get(&self, key: Vec<u8>) -> impl Future<Output = Result<Option<Bytes>>> {
        self.read(self.inner.get(key))
    }

    fn scan(&self, scan: Scan) -> impl Future<Output = Result<Vec<Row>>> {
        self.read(self.inner.scan(scan))
    }

    fn scan_and_prefetch(
        &self,
        scan: Scan,
        prefetch: Prefetch,
    ) -> impl Future<Output = Result<Vec<Row>>> {
        self.read(self.inner.scan_and_prefetch(scan, prefetch))
    }

    fn get_if_allowed(&self, key: Vec<u8>) -> impl Future<Output = Result<Option<Option<Bytes>>>> {
        self.read(self.inner.get_if_allowed(key))
    }

    fn may_have_cleared(&self, key: Vec<u8>) -> impl Future<Output = Result<bool>> {
        self.inner.may_have_cleared(key)
    }

    fn continuity(
        &self,
        range: &KeyRange,
        since: Version,
    ) -> impl Future<Output = Result<Continuity>> {
        self.inner.continuity(range, since)
    }

    fn restored_at(&self, range: &KeyRange) -> impl Future<Output = Result<Option<Version>>> {
        self.inner.restored_at(range)
    }

    fn index_checks(&self) -> Arc<IndexChecks> {
        self.inner.index_checks()
    }

    fn set(&self, key: Vec<u8>, value: Vec<u8>) {
        self.inner.set(key, value);
    }

    fn clear(&self, key: Vec<u8>) {
        self.inner.clear(key);
    }

    fn clear_range(&self, range: KeyRange) {
        self.inner.clear_range(range);
    }

    fn add(&self, key: Vec<u8>, amount: i64) {
        self.inner.add(key, amount);
    }

    fn add_without_conflict(&self, key: Vec<u8>, amount: i64) {
        self.inner.add_without_conflict(key, amount);
    }

    fn add_within(&self, key: Vec<u8>, amount: i64, bounds: std::ops::RangeInclusive<i64>) {
        self.inner.add_within(key, amount, bounds);
    }

    fn add_to_total(&self, key: Vec<u8>, amount: i128) {
        self.inner.add_to_total(key, amount);
    }

    fn lower_to(&self, key: Vec<u8>, number: u64) {
        self.inner.lower_to(key, number);
    }

    fn set_versionstamped_key(&self, key: Vec<u8>, value: Vec<u8>) {
        self.inner.set_versionstamped_key(key, value);
    }

    fn set_versionstamped_value(&self, key: Vec<u8>, value: Vec<u8>) {
        self.inner.set_versionstamped_value(key, value);
    }

    fn next_serial(&self) -> u64 {
        self.inner.next_serial()
    }

    fn add_read_conflict_key(&self, key: &[u8]) {
        self.inner.add_read_conflict_key(key);
    }

    fn add_read_conflict_range(&self, range: KeyRange) {
        self.inner.add_read_conflict_range(range);
    }

    fn add_write_conflict_key(&self, key: &[u8]) {
        self.inner.add_write_conflict_key(key);
    }

    /// The transaction came from [`Store::begin`], so its writes conflict.
    fn exclusively<R>(&self, change: impl FnOnce(&Self, &mut Claims) -> R) -> R {
        self.inner.exclusively(|_, claims| change(self, claims))
    }

    async fn commit(&self) -> Result<Version> {
        self.note(|trace| trace.charge(Wait::Application));
        let outcome = self.inner.commit().await;
        self.note(|trace| trace.charge(Wait::Commit));
        outcome
    }

    async fn on_error(&self, error: Error) -> Result<()> {
        let outcome = self.inner.on_error(error).await;
        self.note(Trace::on_retry);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_runtime::real;

    use super::*;

    #[tokio::test]
    async fn a_retry_takes_over_all_but_the_queueing_and_reads_that_overlap_are_one_round() {
        let runtime = real::runtime(None);
        let pause = || runtime.sleep(Duration::from_millis(2));
        let due = runtime.now();
        pause().await;
        let mut trace = Trace::begin(&runtime, due);
        pause().await;
        trace.charge(Wait::Commit);
        trace.on_retry();
        assert_eq!([trace.on_read_started(), trace.on_read_started()], [true, false]);
        for _ in 0..2 {
            pause().await;
            trace.on_read_ended();
        }
        let Waits([queueing, retries, _, first_reads, second_reads, _, commit, _]) = trace.finish();
        assert!(queueing >= 2000 && retries >= 2000 && first_reads >= 4000);
        assert_eq!((second_reads, commit), (0, 0));
    }
}
