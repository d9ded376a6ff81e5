//! An exact counter with bounds: a quota, a stock or a balance.
//!
//! Changes do not conflict with each other, so any number of transactions can make them at once. One that would pass a
//! bound fails at its commit, with an error that [says so](crate::Error::is_bound_passed), and nothing of it takes effect.

use std::ops::RangeInclusive;

use ledgerline_protocol::{KeyRange, atomic};

use crate::{Result, Scan, Transaction, tuple::Subspace};

/// Its one key has eight little-endian bytes, and counts as 0 while it is missing.
#[derive(Clone, Debug)]
pub struct Counter {
    key: Vec<u8>,
    bounds: RangeInclusive<i64>,
}

impl Counter {
    /// The bounds are not stored, so they can change from one call to the next.
    pub fn new(space: Subspace, bounds: RangeInclusive<i64>) -> Self {
        Self { key: space.pack(&0), bounds }
    }

    /// A positive amount must not take it above its bounds, nor a negative one below them. So a counter that is
    /// outside them, as after a quota was lowered, can still move toward them.
    pub fn add(&self, transaction: &impl Transaction, amount: i64) {
        let least = if amount < 0 { *self.bounds.start() } else { i64::MIN };
        let most = if amount > 0 { *self.bounds.end() } else { i64::MAX };
        transaction.add_within(self.key.clone(), amount, least..=most);
    }

    /// Its value, without conflicting with anybody.
    pub async fn peek(&self, transaction: &impl Transaction) -> Result<i64> {
        let rows = transaction.scan(Scan::of(KeyRange::single(&self.key)).snapshot()).await?;
        Ok(atomic::number(rows.first().map(|(_, value)| &value[..])))
    }

    /// Its value. If the transaction writes anything, it conflicts with every change.
    pub async fn get(&self, transaction: &impl Transaction) -> Result<i64> {
        Ok(atomic::number(transaction.get(self.key.clone()).await?.as_deref()))
    }

    /// To any value. Changes that are under way conflict, and are retried.
    pub fn set(&self, transaction: &impl Transaction, value: i64) {
        transaction.set(self.key.clone(), value.to_le_bytes().into());
    }
}
