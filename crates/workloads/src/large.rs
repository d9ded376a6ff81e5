//! Transactions as large as they can be: each rewrites every row of a sheet with its next edition.
//!
//! All rows must be of one edition, and that must lie between the commits that have been
//! acknowledged and those that may have taken effect.

use std::cell::RefCell;

use futures::future::try_join;
use ledgerline_layers::{Result, Scan, Store, Transaction, ensure, tuple::Subspace};
use ledgerline_protocol::KeyRange;
use rand::{RngCore, SeedableRng, rngs::SmallRng};

use crate::{
    Call, Kind, Workload,
    workload::{Tally, seed_of},
};

const KINDS: [Kind; 1] = [Kind::write("large").unjudged()];
const AUDIT_BYTES: usize = 1 << 20;

pub struct Large {
    space: Subspace,
    rows: usize,
    value_bytes: usize,
    editions: Tally,
}

impl Large {
    /// Each transaction counts for nearly `bytes`.
    pub fn new(seed: u64, bytes: usize, value_bytes: usize) -> Self {
        let value_bytes = value_bytes.max(size_of::<u64>());
        let space = Subspace::from(("large", seed));
        // A key counts three times against the limit on a transaction.
        let rows = (bytes / (value_bytes + 3 * space.pack(&bytes).len() + 2)).max(1);
        Self { space, rows, value_bytes, editions: Tally::default() }
    }

    fn value(&self, row: usize, edition: u64) -> Vec<u8> {
        let mut value = vec![0; self.value_bytes];
        let (head, rest) = value.split_at_mut(size_of::<u64>());
        head.copy_from_slice(&edition.to_le_bytes());
        SmallRng::seed_from_u64(seed_of([row as u64, edition])).fill_bytes(rest);
        value
    }

    /// By the first row and the last. A sheet that is absent is edition zero.
    async fn edition(&self, transaction: &impl Transaction) -> Result<u64> {
        let least = self.editions.acknowledged();
        let get = |row: usize| transaction.get(self.space.pack(&row));
        let (first, last) = try_join(get(0), get(self.rows - 1)).await?;
        let head = first.as_ref().and_then(|value| value.first_chunk());
        let edition = head.copied().map_or(0, u64::from_le_bytes);
        let expected = (edition > 0).then(|| self.value(self.rows - 1, edition));
        ensure!(last.as_deref() == expected.as_deref(), "the last row is not of edition {edition}");
        self.editions.check(least, edition)
    }

    async fn rewrite(&self, transaction: &impl Transaction) -> Result<()> {
        let edition = self.edition(transaction).await? + 1;
        for row in 0..self.rows {
            transaction.set(self.space.pack(&row), self.value(row, edition));
        }
        self.editions.commit(transaction).await
    }

    fn rows_in_a_part(&self) -> usize {
        AUDIT_BYTES.div_ceil(self.value_bytes)
    }
}

impl Workload for Large {
    type Client = ();

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.rows.div_ceil(self.rows_in_a_part())
    }

    fn client(&self, _: SmallRng, _: usize) {}

    async fn load(&self, _: &impl Store, _: usize) -> Result<()> {
        Ok(())
    }

    async fn transact(&self, call: &mut Call<'_, impl Store>, _: &RefCell<()>) -> Result<()> {
        call.run(0, async |tx| self.rewrite(tx).await).await
    }

    async fn audit(&self, store: &impl Store, part: usize) -> Result<()> {
        let first = part * self.rows_in_a_part();
        let rows = first..self.rows.min(first + self.rows_in_a_part());
        let range = KeyRange::new(self.space.pack(&rows.start), self.space.pack(&rows.end));
        let read = async |tx: &_| {
            let edition = self.edition(tx).await?;
            Ok((edition, Transaction::scan(tx, Scan::of(range.clone())).await?))
        };
        let (edition, found) = store.retry(read).await?;
        let row = |row| (self.space.pack(&row).into(), self.value(row, edition).into());
        let expected = rows.clone().filter(|_| edition > 0).map(row);
        ensure!(found.into_iter().eq(expected), "rows {rows:?} are not all of edition {edition}");
        Ok(())
    }
}
