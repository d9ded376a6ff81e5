//! A bulk load: blind writes of incompressible rows, in key order or at random.
//!
//! The load is what is measured. The transactions that follow it only read rows back.

use std::{
    cell::RefCell,
    num::NonZeroUsize,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use ledgerline_layers::{Result, Scan, Store, Transaction, ensure, tuple::Subspace};
use ledgerline_protocol::KeyRange;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

use crate::{
    Call, Kind, Workload,
    workload::{scatter, seed_of},
};

const KINDS: [Kind; 1] = [Kind::read("get")];
const TRANSACTION_BYTES: usize = 100_000;

#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// The keys are cut into so many runs, which are all written at once, each in key order.
    Ascending { runs: NonZeroUsize },
    /// Each transaction has rows from all over the keys.
    Random,
}

pub struct Bulk {
    seed: u64,
    space: Subspace,
    order: Order,
    value_bytes: usize,
    rows_in_a_part: usize,
    parts: usize,
    /// Workers take their parts from this count, or the faster would run ahead in key order.
    parts_begun: AtomicUsize,
}

impl Bulk {
    /// The keys and values come to about `bytes`.
    pub fn new(seed: u64, bytes: u64, value_bytes: usize, order: Order) -> Self {
        let space = Subspace::from(("bulk", seed));
        let row_bytes = space.pack(&(u32::MAX as usize)).len() + value_bytes;
        let rows_in_a_part = TRANSACTION_BYTES.div_ceil(row_bytes);
        let parts = bytes.div_ceil((rows_in_a_part * row_bytes) as u64).max(1) as usize;
        let parts = match order {
            Order::Ascending { runs } => parts.next_multiple_of(runs.get()),
            Order::Random => parts,
        };
        Self { seed, space, order, value_bytes, rows_in_a_part, parts, parts_begun: 0.into() }
    }

    fn rows(&self) -> usize {
        self.parts * self.rows_in_a_part
    }

    /// The row that the load's transaction number `part` writes as its `index`th.
    fn row(&self, part: usize, index: usize) -> usize {
        match self.order {
            Order::Ascending { runs } => {
                let place = part % runs * (self.parts / runs) + part / runs;
                place * self.rows_in_a_part + index
            }
            Order::Random => scatter(part * self.rows_in_a_part + index, self.rows()),
        }
    }

    fn value(&self, row: usize) -> Vec<u8> {
        let mut value = vec![0; self.value_bytes];
        SmallRng::seed_from_u64(seed_of([self.seed, row as u64])).fill_bytes(&mut value);
        value
    }
}

impl Workload for Bulk {
    type Client = SmallRng;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.parts
    }

    fn client(&self, random: SmallRng, _: usize) -> SmallRng {
        random
    }

    async fn load(&self, store: &impl Store, _: usize) -> Result<()> {
        let part = self.parts_begun.fetch_add(1, Relaxed) % self.parts;
        let write = store.retry_at_least_once(async |tx| {
            for row in (0..self.rows_in_a_part).map(|index| self.row(part, index)) {
                tx.set(self.space.pack(&row), self.value(row));
            }
            tx.commit().await.map(drop)
        });
        write.await
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        random: &RefCell<SmallRng>,
    ) -> Result<()> {
        let row = random.borrow_mut().random_range(0..self.rows());
        let found = call.run(0, async |tx| tx.get(self.space.pack(&row)).await).await?;
        ensure!(found.as_deref() == Some(&self.value(row)[..]), "row {row} is wrong or missing");
        Ok(())
    }

    async fn audit(&self, store: &impl Store, part: usize) -> Result<()> {
        let rows = part * self.rows_in_a_part..(part + 1) * self.rows_in_a_part;
        let range = KeyRange::new(self.space.pack(&rows.start), self.space.pack(&rows.end));
        let read = async |tx: &_| Transaction::scan(tx, Scan::of(range.clone())).await;
        let found = store.retry(read).await?;
        let expected =
            rows.clone().map(|row| (self.space.pack(&row).into(), self.value(row).into()));
        ensure!(found.into_iter().eq(expected), "rows {rows:?} are wrong or missing");
        Ok(())
    }
}
