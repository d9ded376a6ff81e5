use std::{
    cell::RefCell,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use ledgerline_layers::{Result, Store, Transaction, ensure, tuple::Subspace};
use ledgerline_protocol::Version;
use ledgerline_runtime::Runtime;
use rand::rngs::SmallRng;

/// How long a model remembers what has been replaced: twice as long as a transaction can live.
pub(crate) const MEMORY_VERSIONS: u64 = 10_000_000;

/// One sort of transaction, reported by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kind {
    pub name: &'static str,
    /// Whether success means that a commit was acknowledged.
    pub commits: bool,
    /// Whether its latency decides if a rate is sustained.
    pub judged: bool,
}

impl Kind {
    pub const fn write(name: &'static str) -> Self {
        Self { name, commits: true, judged: true }
    }

    pub const fn read(name: &'static str) -> Self {
        Self { name, commits: false, judged: true }
    }

    pub const fn unjudged(self) -> Self {
        Self { judged: false, ..self }
    }
}

/// A job, with a model of what the store must hold.
pub trait Workload: Send + Sync {
    /// What one worker keeps to itself.
    type Client;

    fn kinds(&self) -> &'static [Kind];
    /// Holds all of the job's keys, and nothing else.
    fn space(&self) -> &Subspace;
    /// How many pieces the data is loaded and audited in.
    fn parts(&self) -> usize;
    fn client(&self, random: SmallRng, workers: usize) -> Self::Client;

    fn load(&self, store: &impl Store, part: usize) -> impl Future<Output = Result<()>>;
    /// Chooses one transaction, runs it to its end and checks its answers. It may be dropped at
    /// any point, as when a client dies.
    fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        client: &RefCell<Self::Client>,
    ) -> impl Future<Output = Result<()>>;
    /// Holds one part against the model, once the workers have stopped.
    fn audit(&self, store: &impl Store, part: usize) -> impl Future<Output = Result<()>>;

    /// The one kind that rates count, and its share of all transactions. By default all count.
    fn counted(&self) -> Option<(usize, f64)> {
        None
    }

    /// Whether to trace some of its transactions. That asks for their read versions, which
    /// changes nothing only if the workload asks for them anyway.
    fn is_traced(&self) -> bool {
        false
    }

    /// Figures that show whether the job had its intended shape.
    fn facts(&self) -> Vec<(&'static str, f64)> {
        Vec::new()
    }
}

/// One transaction, with all its attempts.
pub struct Call<'a, S> {
    pub(crate) store: &'a S,
    pub(crate) runtime: &'a Runtime,
    pub(crate) attempts: u32,
    /// When it was meant to start, counted from the start of the drive.
    pub due: Duration,
    /// An index into [`Workload::kinds`].
    pub kind: usize,
    /// Set to report the time of one step in place of the whole.
    pub timed: Option<Duration>,
}

impl<'a, S: Store> Call<'a, S> {
    /// FoundationDB's retry loop. `attempt` commits by itself, and its model allows for unknown outcomes.
    pub async fn run<T>(
        &mut self,
        kind: usize,
        mut attempt: impl AsyncFnMut(&S::Transaction) -> Result<T>,
    ) -> Result<T> {
        self.kind = kind;
        let counted = async |transaction: &S::Transaction| {
            self.attempts += 1;
            attempt(transaction).await
        };
        self.store.retry_at_least_once(counted).await
    }

    pub fn runtime(&self) -> &'a Runtime {
        self.runtime
    }
}

/// The newest commit acknowledged to any worker. No transaction that starts later may read at
/// an older version.
#[derive(Default)]
pub(crate) struct Frontier(AtomicU64);

/// The frontier when an attempt began.
#[derive(Clone, Copy)]
pub(crate) struct Floor(Version);

impl Frontier {
    pub fn advance(&self, committed: Version) {
        self.0.fetch_max(committed.0, Ordering::AcqRel);
    }

    pub fn floor(&self) -> Floor {
        Floor(Version(self.0.load(Ordering::Acquire)))
    }

    /// Makes an attempt's first `read`, and returns its read version too, once that is checked.
    pub async fn read<T>(
        &self,
        transaction: &impl Transaction,
        read: impl Future<Output = Result<T>>,
    ) -> Result<(Version, T)> {
        let (floor, at) = (self.floor(), transaction.read_version());
        let found = read.await?;
        Ok((floor.check(at.await?)?, found))
    }
}

impl Floor {
    pub fn check(self, read: Version) -> Result<Version> {
        let floor = self.0;
        ensure!(read >= floor, "stale read version {read:?}: {floor:?} was already acknowledged");
        Ok(read)
    }
}

/// The bounds on a count that each commit raises by one.
#[derive(Default)]
pub(crate) struct Tally {
    acknowledged: AtomicU64,
    possible: AtomicU64,
}

impl Tally {
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged.load(Ordering::SeqCst)
    }

    pub fn possible(&self) -> u64 {
        self.possible.load(Ordering::SeqCst)
    }

    /// `least` is what had been acknowledged before the attempt that read `count` began.
    pub fn check(&self, least: u64, count: u64) -> Result<u64> {
        let allowed = least..=self.possible();
        ensure!(allowed.contains(&count), "a count is {count}, outside {allowed:?}");
        Ok(count)
    }

    pub async fn commit(&self, transaction: &impl Transaction) -> Result<()> {
        self.possible.fetch_add(1, Ordering::SeqCst);
        let outcome = transaction.commit().await;
        match &outcome {
            Ok(_) => _ = self.acknowledged.fetch_add(1, Ordering::SeqCst),
            Err(error) if error.may_have_committed() => {}
            Err(_) => _ = self.possible.fetch_sub(1, Ordering::SeqCst),
        }
        outcome.map(drop)
    }
}

/// Mixes numbers into a seed, so that content can be made again instead of being remembered.
pub(crate) fn seed_of<const N: usize>(numbers: [u64; N]) -> u64 {
    numbers.into_iter().fold(0, |seed: u64, number| {
        let product = u128::from(seed ^ number ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
        (product >> 64) as u64 ^ product as u64
    })
}

/// Shuffles `0..count`, so that neighbours in rank are not neighbours in the key space.
pub(crate) fn scatter(rank: usize, count: usize) -> usize {
    const PRIME: u128 = (1 << 61) - 1;
    ((rank as u128 * PRIME) % count as u128) as usize
}
