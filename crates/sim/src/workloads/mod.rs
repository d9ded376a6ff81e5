//! What clients do while things break around them. A workload knows nothing of faults.

mod archive;
mod ascending;
mod bounded;
mod bulk;
mod drain;
mod early_reads;
mod flood;
mod increments;
mod jobs;
mod operations;
mod oversized;
mod snoop;
mod stubborn;
mod totals;
mod watches;

use std::rc::Rc;

use futures::future::join;
use ledgerline_client::{Database, Error, ErrorKind, Options, Result};
use ledgerline_runtime::{Signal, race};
use ledgerline_workloads::{
    churn::Churn,
    hot::{self, Hot},
    large::Large,
    quillbox::{Quillbox, Shape},
};

pub use self::{bounded::Stock, operations::Mix};
use crate::{
    cluster::Cluster,
    model::{History, Recorder},
    world::SimRng,
};

const BURST_TRANSACTIONS_MAX: usize = 6;

#[derive(Clone, Debug)]
pub enum Workload {
    /// Random transactions over a small key space.
    Operations(Mix),
    /// Read-modify-writes of a few counters, or of one hot one.
    Increments {
        counters: usize,
    },
    /// The same, very many at once.
    Flood {
        counters: usize,
    },
    /// A hot counter or index page among bystanders.
    Hot(hot::Style),
    /// Transactions that are larger than a batch.
    Large,
    /// Small transactions that change many large values.
    Bulk,
    /// Reads of rows that seldom change.
    Archive,
    /// Old snapshots of rows that are being deleted in order.
    Drain,
    /// Blind additions that are never overwritten.
    Totals,
    Bounded(Stock),
    /// Writes in key order.
    Ascending,
    Watches,
    /// Reads sent straight to every node, whatever the shard map says.
    Snoop(Mix),
    /// Commits sent straight to one proxy, however deposed.
    Stubborn,
    /// A few requests that are too long, each right behind a commit on the same connection.
    Oversized,
    Quillbox {
        users: usize,
    },
    /// The queue layer, with competing consumers.
    Queues {
        queues: usize,
    },
}

/// One thread of an application.
#[derive(Clone)]
pub struct Worker {
    pub database: Database,
    pub history: History,
    pub cluster: Rc<Cluster>,
    pub rng: SimRng,
    /// Once this is set, the worker finishes what it is doing.
    pub closing: Signal<bool>,
    /// Each change of this brings a few transactions without a rest.
    pub bursts: Signal<u64>,
}

impl Workload {
    pub fn draw(rng: &SimRng) -> Self {
        let operations = Self::Operations(Mix::draw(rng));
        let increments = Self::Increments { counters: rng.pick(&[1, 1, 4, 30]) };
        let quillbox = Self::Quillbox { users: rng.within(1..=3) };
        let queues = Self::Queues { queues: rng.within(1..=3) };
        let flood = Self::Flood { counters: rng.pick(&[1, 4, 99]) };
        let hot = Self::Hot(rng.pick(&[hot::Style::Counter, hot::Style::Page, hot::Style::Add]));
        rng.pick_weighted(&[
            (operations, 12),
            (increments, 4),
            (Self::Watches, 2),
            (Self::Stubborn, 3),
            (quillbox, 1),
            (queues, 1),
            (flood, 1),
            (hot, 1),
            (Self::Large, 1),
            (Self::Ascending, 1),
        ])
    }

    pub async fn run(self, worker: Worker) {
        let (mut hurried, mut oversized_left) = (0, oversized::REQUESTS_MAX);
        while worker.rest(&mut hurried).await {
            match &self {
                Self::Operations(mix) => {
                    join(operations::transact(&worker, mix), early_reads::transact(&worker, mix))
                        .await;
                }
                Self::Increments { counters } => {
                    increments::increment(&worker, *counters, Options::default()).await
                }
                Self::Flood { counters } => flood::flood(&worker, *counters).await,
                Self::Hot(style) => {
                    jobs::run(&worker, Hot::new(worker.rng.u64(), *style, 0.5, 20)).await
                }
                Self::Large => jobs::run(&worker, Large::new(worker.rng.u64(), 12_000, 200)).await,
                Self::Bulk => bulk::change_all(&worker).await,
                Self::Drain => drain::read_behind_a_consumer(&worker).await,
                Self::Archive => archive::browse(&worker).await,
                Self::Totals => totals::add_to_all(&worker).await,
                Self::Bounded(stock) => bounded::burst(&worker, stock).await,
                Self::Ascending => ascending::append(&worker).await,
                Self::Snoop(mix) => snoop::snoop(&worker, mix).await,
                Self::Stubborn => stubborn::commit(&worker).await,
                Self::Oversized => {
                    oversized::send_behind_a_commit(&worker, &mut oversized_left).await
                }
                Self::Watches => watches::watch_and_change(&worker).await,
                Self::Queues { queues } => {
                    jobs::run(&worker, Churn::new(worker.rng.u64(), *queues, 20)).await
                }
                Self::Quillbox { users } => {
                    jobs::run(&worker, Quillbox::new(worker.rng.u64(), Shape::small(*users))).await;
                }
            }
        }
    }
}

impl Worker {
    /// False when it is time to stop. Rests are uneven, so that transactions come in bursts.
    async fn rest(&self, hurried: &mut usize) -> bool {
        if *hurried > 0 {
            *hurried -= 1;
        } else if self.rng.chance(0.5) {
            let (seen, pace) = (self.bursts.get(), self.cluster.scenario.pace);
            let burst = async {
                self.bursts.wait_until(|&bursts| bursts > seen).await;
                *hurried = self.rng.below(BURST_TRANSACTIONS_MAX);
                self.cluster.sleep(self.rng.millis(0.01, 10.0)).await;
            };
            race(self.cluster.sleep(pace.mul_f64(4.0 * self.rng.fraction())), burst).await;
        }
        !self.closing.get()
    }

    /// So that on average it does little more than any other worker, which keeps runs cheap.
    async fn rest_after(&self, transactions: u32) {
        let rest = self.cluster.sleep(self.cluster.scenario.pace * transactions / 2);
        race(rest, self.closing.wait_until(|&closing| closing)).await;
    }

    /// Runs a recorded transaction. `None` if it failed in a way that faults and `options` excuse.
    async fn transact<T>(
        &self,
        options: Options,
        body: impl AsyncFn(Recorder) -> Result<T>,
    ) -> Option<T> {
        self.transact_or(None, options, body).await
    }

    /// Likewise, or with the `expected` error.
    async fn transact_or<T>(
        &self,
        expected: Option<Error>,
        options: Options,
        body: impl AsyncFn(Recorder) -> Result<T>,
    ) -> Option<T> {
        let database = self.database.with_options(options);
        let excused = |error: &Error| match error {
            Error::TimedOut | Error::CommitTimedOut => options.timeout.is_some(),
            Error::CommitForgotten => true,
            _ if expected.as_ref() == Some(error) => true,
            _ => error.kind() == ErrorKind::NotCommitted && options.retry_limit.is_some(),
        };
        let result = self.history.run(&database, self.cluster.timeline(), body).await;
        result.inspect_err(|error| assert!(excused(error), "a client was told: {error}")).ok()
    }
}
