//! A queue for many producers and competing consumers.
//!
//! An item's key is the versionstamp of its push, so producers never conflict. A consumer looks
//! at the first few items without conflicting, takes one, and conflicts only with another that
//! took the same. So each item is taken exactly once, together with whatever else the consumer's
//! transaction does.

use bytes::Bytes;

use crate::{
    Result, Scan, Transaction, range_of,
    tuple::{Subspace, Versionstamp},
};

#[derive(Clone, Debug)]
pub struct Queue {
    space: Subspace,
}

impl Queue {
    pub fn new(space: Subspace) -> Self {
        Self { space }
    }

    /// Appends `items` in order. The same transaction cannot read past the older items afterwards.
    pub fn push(&self, transaction: &impl Transaction, items: impl IntoIterator<Item = Vec<u8>>) {
        for item in items {
            let key = self.item_key(transaction.next_serial());
            transaction.set_versionstamped_key(key, item);
        }
    }

    /// The oldest items, without conflicting with anybody.
    pub async fn peek(&self, transaction: &impl Transaction, limit: usize) -> Result<Vec<Bytes>> {
        let rows = transaction.scan(self.head(limit)).await?;
        Ok(rows.into_iter().map(|(_, item)| item).collect())
    }

    /// Takes the oldest item. Consumers that do this at the same time conflict.
    pub async fn pop(&self, transaction: &impl Transaction) -> Result<Option<Bytes>> {
        self.pop_among(transaction, 1, 0).await
    }

    /// Takes one of the `oldest` items, chosen by `random`. With `oldest` a few times the number
    /// of consumers, they seldom conflict, and items leave nearly in order.
    pub async fn pop_among(
        &self,
        transaction: &impl Transaction,
        oldest: usize,
        random: u64,
    ) -> Result<Option<Bytes>> {
        let mut rows = transaction.scan(self.head(oldest.max(1))).await?;
        let Some(choice) = (random as usize).checked_rem(rows.len()) else { return Ok(None) };
        let (key, item) = rows.swap_remove(choice);
        transaction.add_read_conflict_key(&key);
        transaction.clear(key.into());
        Ok(Some(item))
    }

    /// A tuple's versionstamp has room for 16 bits of a serial. A larger one follows it.
    fn item_key(&self, serial: u64) -> Vec<u8> {
        let space = &self.space;
        match u16::try_from(serial) {
            Ok(serial) => space.pack_with_versionstamp(&Versionstamp::incomplete(serial)),
            Err(_) => space.pack_with_versionstamp(&(Versionstamp::incomplete(u16::MAX), serial)),
        }
    }

    fn head(&self, limit: usize) -> Scan {
        Scan::of(range_of(&self.space)).limit(limit).snapshot()
    }
}
