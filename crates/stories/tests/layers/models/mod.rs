//! The layers against models, while a [`Turmoil`] strikes. They run in the simulator, and on real processes.

pub mod accounts;
pub mod blobs;
pub mod feeds;
pub mod jobs;
pub mod purges;

use std::{cell::Cell, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::{Database, Transaction, Version};
use ledgerline_layers::{Error, Result, Row, range_of};

const CLIENTS: usize = 6;
pub const FAULTS: usize = 4;

pub trait Turmoil {
    /// Returns when one more fault has come and gone.
    async fn strike(&self, number: usize);
}

/// Where a transaction stands in the serial order.
pub type Place = (Version, u64);

pub async fn placed<T>(db: &Database, body: impl AsyncFn(&Transaction) -> Result<T>) -> (Place, T) {
    let body = &body;
    let run = db.try_run(|tx| async move {
        let version = tx.read_version().await?;
        Ok::<_, Error>((version, body(&tx).await?, tx))
    });
    let (version, outcome, tx) = run.await.unwrap();
    (tx.committed().map_or((version, u64::MAX), |it| (it.version, it.index.into())), outcome)
}

pub async fn commit<T>(db: &Database, body: impl AsyncFn(&Transaction) -> Result<T>) -> T {
    placed(db, body).await.1
}

pub async fn rows(db: &Database, space: &str) -> Vec<Row> {
    db.run(|tx| tx.get_range(range_of(&space.into()))).await.unwrap().rows
}

/// Clients repeat `step`, at least `steps` times before and after each fault.
pub async fn under_faults(db: &Database, turmoil: &impl Turmoil, steps: u32, step: impl AsyncFn()) {
    let (done, is_over) = (Cell::new(0), Cell::new(false));
    let sleep = |millis| db.runtime().sleep(Duration::from_millis(millis));
    let client = async |_| {
        while !is_over.get() {
            step().await;
            done.update(|done| done + 1);
            // Goes on slowly while a fault lasts, so that the test stays short.
            sleep(if done.get() > steps { 100 } else { 0 }).await;
        }
    };
    let faults = async {
        for number in 0..=FAULTS {
            done.set(0);
            while done.get() < steps {
                sleep(1).await;
            }
            if number < FAULTS {
                turmoil.strike(number).await;
            }
        }
        is_over.set(true);
    };
    join(join_all((0..CLIENTS).map(client)), faults).await;
}

/// Draws from the client's runtime, which the simulator seeds.
#[derive(Clone, Copy)]
struct Dice<'a>(&'a Database);

impl Dice<'_> {
    fn u64(self) -> u64 {
        self.0.runtime().random()
    }

    fn below(self, bound: usize) -> usize {
        self.0.runtime().random_below(bound)
    }

    fn chance(self, probability: f64) -> bool {
        self.0.runtime().random_fraction() < probability
    }

    fn pick<T: Copy>(self, options: &[T]) -> T {
        options[self.below(options.len())]
    }
}
