//! Counts and sums by the values of an index.
//!
//! Each value has one row, which saves change by an atomic add, so they do not conflict over it. Its lower eight
//! bytes are the count, and its upper eight the sum. A record lists its shares among its entries, so a save takes
//! back exactly what was added, whichever release did that, and the index is built like any other.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    AnyValue, Continuation, IndexId, Page, RecordStore, TOTALS,
    entries::{Entries, Entry},
};
use crate::{
    Continuity, Error, Result, Scan, Transaction,
    tuple::{TuplePack, TupleUnpack},
};

/// Of the records that have one value in an aggregate index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Total {
    pub count: u64,
    /// Of their [amounts](super::IndexEntries::add_amount), modulo 2^64.
    pub sum: i64,
}

/// What is to be added to the row of each packed `(index, value)`.
#[derive(Default)]
pub(super) struct Growth(BTreeMap<Entry, i128>);

impl Growth {
    /// With a `sign` of 1 it adds a record's shares, and with -1 it takes them back.
    pub fn add(&mut self, entries: &Entries, sign: i128) {
        for (group, amount) in entries.shares() {
            let total = self.0.entry(group).or_default();
            *total = total.wrapping_add((i128::from(amount) << 64 | 1).wrapping_mul(sign));
        }
    }
}

impl<R> RecordStore<R> {
    /// The count and the sum for one value of an aggregate index, in one round trip. In a transaction that writes, it
    /// conflicts with the saves that change them, so a quota that rests on it holds.
    pub async fn total(
        &self,
        transaction: &impl Transaction,
        index: IndexId,
        value: impl TuplePack,
    ) -> Result<Total> {
        self.check_aggregate(index)?;
        let rows =
            self.query::<AnyValue>(transaction, TOTALS, self.index_equal(index, value)).await?;
        rows.first().map_or(Ok(Total::default()), |row| split_total(&row.1))
    }

    /// The values that some record has in `scan` of an aggregate index, each with its total. It pages as
    /// [`Self::page`] does.
    pub async fn totals<V: for<'a> TupleUnpack<'a>>(
        &self,
        transaction: &impl Transaction,
        scan: Scan,
        after: Option<&Continuation>,
    ) -> Result<Page<(V, Total)>> {
        self.check_aggregate(self.index_of(&scan.range)?)?;
        let Page { items, next } = self.page_of::<V>(transaction, TOTALS, scan, after).await?;
        let items = items.iter().map(|row| Ok((self.decode_item(row)?.0, split_total(&row.1)?)));
        Ok(Page { items: items.collect::<Result<_>>()?, next })
    }

    fn check_aggregate(&self, index: IndexId) -> Result<()> {
        let refusal = || Error::Refused(format!("index {index} is not in `AGGREGATE_INDEXES`"));
        self.schema.aggregate.contains(&index).then_some(()).ok_or_else(refusal)
    }

    /// In a range that was left half written, a total may have outlived its records. Only they can tell.
    pub(super) async fn check_totals_whole(
        &self,
        tx: &impl Transaction,
        past: Continuity,
    ) -> Result<()> {
        if past == Continuity::Abandoned && !Box::pin(self.is_destroyed_after_mishap(tx)).await? {
            Box::pin(self.audit(tx)).await?;
        }
        Ok(())
    }

    /// Each key has the form of an entry's, with the id 0.
    pub(super) fn total_rows(&self, growth: Growth) -> impl Iterator<Item = (Vec<u8>, i128)> {
        let changed = growth.0.into_iter().filter(|(_, amount)| *amount != 0);
        changed.map(|(group, amount)| (self.key_in(TOTALS, &group, 0), amount))
    }
}

pub(super) fn decode_total(value: &Bytes) -> Result<i128> {
    let both = value[..].try_into().map_err(|_| Error::Inconsistent("bad total".into()));
    both.map(i128::from_le_bytes)
}

fn split_total(value: &Bytes) -> Result<Total> {
    let both = decode_total(value)?;
    Ok(Total { count: both as u64, sum: (both >> 64) as i64 })
}
