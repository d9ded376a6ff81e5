//! A queue for many producers and competing consumers.
//!
//! An item's key is the versionstamp of its push, so producers never conflict. A consumer looks
//! at the first few items without conflicting, takes one, and conflicts only with another that
//! took the same. So each item is taken exactly once, together with whatever else the consumer's
//! transaction does. Within one transaction, a pop claims its item, so that no other pop takes it.

use bytes::Bytes;
use ledgerline_client::Error as ClientError;
use ledgerline_protocol::{self as protocol, Key, KeyRange, Version, key_after};

use crate::{
    Error, Result, Row, Scan, Transaction,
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
        let rows = self.oldest(transaction, self.first_key(Version(0)), limit).await?;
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
        let (mut begin, mut limit) = (self.first_key(Version(0)), oldest.max(1));
        let epoch = transaction.epoch();
        loop {
            let rows = self.oldest(transaction, begin, limit).await?;
            let taken = transaction.exclusively(|transaction, claims| {
                claims.check_epoch(epoch)?;
                let free = rows.iter().filter(|(key, _)| !claims.contains(&key[..]));
                let free = Vec::from_iter(free.take(oldest.max(1)));
                let Some(choice) = (random as usize).checked_rem(free.len()) else {
                    return Ok(None);
                };
                let (key, item) = free[choice];
                claims.insert(key.to_vec());
                transaction.add_read_conflict_key(key);
                transaction.clear(key.to_vec());
                Ok::<_, Error>(Some(item.clone()))
            })?;
            match rows.last() {
                Some((last, _)) if taken.is_none() => begin = key_after(last),
                _ => return Ok(taken),
            }
            limit = limit.saturating_mul(2);
        }
    }

    /// Up to `limit` items from `begin` on. It stops short of those that this transaction has pushed,
    /// and fails if they come first.
    async fn oldest(
        &self,
        transaction: &impl Transaction,
        begin: Key,
        limit: usize,
    ) -> Result<Vec<Row>> {
        // Until the client has it, a push might sort anywhere.
        let version = transaction.read_version().await?;
        let before = |version| {
            let range = KeyRange::new(begin.clone(), self.first_key(version).max(begin.clone()));
            transaction.scan(Scan::of(range).limit(limit).snapshot())
        };
        // With `bypass_unreadable` a push shows under the highest version, and no pop could undo it.
        match before(Version(u64::MAX)).await {
            Err(error @ Error::Client(ClientError::Unreadable)) => {
                Some(before(version.plus(1)).await?).filter(|rows| !rows.is_empty()).ok_or(error)
            }
            rows => rows,
        }
    }

    /// The lowest key that an item of this version can have.
    fn first_key(&self, version: Version) -> Key {
        let stamp = protocol::Versionstamp { version, index: 0 };
        self.space.pack(&Versionstamp::complete(stamp.to_bytes(), 0)).into()
    }

    /// A tuple's versionstamp has room for 16 bits of a serial. A larger one follows it.
    fn item_key(&self, serial: u64) -> Vec<u8> {
        let space = &self.space;
        match u16::try_from(serial) {
            Ok(serial) => space.pack_with_versionstamp(&Versionstamp::incomplete(serial)),
            Err(_) => space.pack_with_versionstamp(&(Versionstamp::incomplete(u16::MAX), serial)),
        }
    }
}
