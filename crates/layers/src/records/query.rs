//! Reading an index: whole, or a page at a time.

use std::{fmt, str::FromStr};

use bytes::Bytes;
use futures::future::try_join3;
use ledgerline_protocol::{KeyRange, key_after};

use super::{INDEXES, IndexId, RecordId, RecordStore, entries::split_id};
use crate::{
    Error, Result, Row, Scan, Transaction,
    elements::{NESTED, packed_elements},
    range_of,
    tuple::{self, PackError, TuplePack, TupleUnpack},
};

/// Some of a query's results.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// `None` if there are no more.
    pub next: Option<Continuation>,
}

/// The place in an index at which a page has ended. It holds in any transaction and process, whatever becomes of the
/// records. As text, it can stand in a URL. It shows the last entry's value and id to whoever has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Continuation(pub(super) Bytes);

impl fmt::Display for Continuation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for Continuation {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = hex::decode(text).map_err(|_| Error::Refused("that is no continuation".into()));
        Ok(Self(bytes?.into()))
    }
}

impl<R> RecordStore<R> {
    /// A scan of a whole index, for [`Self::entries`] or [`Self::page`].
    pub fn index(&self, index: IndexId) -> Scan {
        Scan::of(range_of(&self.space.subspace(&(INDEXES, index))))
    }

    /// A scan of an index's entries for one value.
    pub fn index_equal(&self, index: IndexId, value: impl TuplePack) -> Scan {
        Scan::of(range_of(&self.space.subspace(&(INDEXES, index, value))))
    }

    /// A scan of an index's entries from `begin` up to, but not including, `end`.
    pub fn index_between<V: TuplePack>(&self, index: IndexId, begin: V, end: V) -> Scan {
        let [begin, end] = [begin, end].map(|value| self.key(&(INDEXES, index, value)));
        Scan::of(KeyRange::new(begin, end))
    }

    /// In an index whose values are tuples, a scan of those that begin with the elements of `first`.
    pub fn index_prefix(&self, index: IndexId, first: impl TuplePack) -> Scan {
        let mut begin = self.key(&(INDEXES, index));
        let value = tuple::pack(&(first,));
        match &value[..] {
            [open @ .., 0] if value[0] == NESTED => begin.extend(open),
            [0] => begin.extend([NESTED, 0, 0xff]),
            _ => begin.extend([NESTED].iter().chain(&value)),
        }
        let end = [&begin[..], &[0xff]].concat();
        Scan::of(KeyRange::new(begin, end))
    }

    /// Fails with [`Error::IndexNotBuilt`] rather than miss a record that the index lacks.
    pub async fn entries<V: for<'a> TupleUnpack<'a>>(
        &self,
        transaction: &impl Transaction,
        scan: Scan,
    ) -> Result<Vec<(V, RecordId)>> {
        let rows = self.query::<V>(transaction, INDEXES, scan).await?;
        rows.iter().map(|row| self.decode_item(row)).collect()
    }

    /// Like [`Self::entries`], from where an earlier page of the same `scan` has ended. Its limit is the page's size.
    pub async fn page<V: for<'a> TupleUnpack<'a>>(
        &self,
        transaction: &impl Transaction,
        scan: Scan,
        after: Option<&Continuation>,
    ) -> Result<Page<(V, RecordId)>> {
        let Page { items, next } = self.page_of::<V>(transaction, INDEXES, scan, after).await?;
        let items = items.iter().map(|row| self.decode_item(row)).collect::<Result<_>>()?;
        Ok(Page { items, next })
    }

    pub(super) fn decode_item<V: for<'a> TupleUnpack<'a>>(
        &self,
        (key, _): &Row,
    ) -> Result<(V, RecordId)> {
        let (_, _, value, id): (u16, IndexId, V, RecordId) = self.space.unpack(key)?;
        Ok((value, id))
    }

    pub(super) async fn page_of<V: for<'a> TupleUnpack<'a>>(
        &self,
        tx: &impl Transaction,
        table: u16,
        mut scan: Scan,
        after: Option<&Continuation>,
    ) -> Result<Page<Row>> {
        let (prefix, size) = (self.key(&INDEXES), scan.limit.unwrap_or(usize::MAX));
        if size == 0 {
            return Err(Error::Refused("a page must have room for an entry".into()));
        }
        if let Some(Continuation(place)) = after {
            let last = [&prefix[..], place].concat();
            if !scan.range.contains(&last) {
                return Err(Error::Refused("the continuation is of another query".into()));
            }
            match scan.reverse {
                true => scan.range.end = last.into(),
                false => scan.range.begin = key_after(&last),
            }
        }
        // One row more tells whether there is another page.
        scan.limit = size.checked_add(1);
        let mut items = self.query::<V>(tx, table, scan).await?;
        let has_more = items.len() > size;
        items.truncate(size);
        let last = items.last().filter(|_| has_more);
        let next = last.map(|(key, _)| Continuation(key.slice(prefix.len()..)));
        Ok(Page { items, next })
    }

    /// The rows of `table` that correspond to `scan` of an index, if they are sure to be all.
    pub(super) async fn query<V: for<'a> TupleUnpack<'a>>(
        &self,
        tx: &impl Transaction,
        table: u16,
        mut scan: Scan,
    ) -> Result<Vec<Row>> {
        let (index, bounds) = (self.index_of(&scan.range)?, scan.range.clone());
        let prefix = self.key(&INDEXES).len();
        if table != INDEXES {
            let moved = |key: &Bytes| [&self.key(&table)[..], &key[prefix..]].concat();
            scan.range = KeyRange::new(moved(&bounds.begin), moved(&bounds.end));
        }
        let (mut rows, stragglers, past) =
            try_join3(tx.scan(scan.clone()), self.check_built(tx, index), self.past(tx)).await?;
        self.check_whole(tx, past).await?;
        if table != INDEXES {
            self.check_totals_whole(tx, past).await?;
        }
        if !stragglers.is_empty() {
            rows = Box::pin(self.corrected(tx, table, scan, &stragglers)).await?;
        }
        let bounds = [&bounds.begin, &bounds.end].map(|key| split_id(&key[prefix..]));
        match bounds {
            [Some((_, begin)), Some((_, end))] if rows.is_empty() && !can_hold::<V>(begin, end) => {
                Err(Error::Refused(format!(
                    "no value of type {} lies between the bounds of this query of index {index}. \
                     Bounds are values alone: `page` goes on from an entry, and `index_prefix` takes \
                     the first elements of a tuple",
                    std::any::type_name::<V>()
                )))
            }
            _ => Ok(rows),
        }
    }
}

/// False if the bounds are of another type than `V`, so that a query between them could never find anything.
fn can_hold<V: for<'a> TupleUnpack<'a>>(begin: &[u8], end: &[u8]) -> bool {
    let kind = |bound: &[u8]| match bound.first() {
        Some(0x0b..=0x1d) => Some(0x14),
        Some(0x27) => Some(0x26),
        code => code.copied(),
    };
    let decode = |value| tuple::unpack::<(V,)>(value).err();
    if kind(begin) != kind(end) {
        return true;
    }
    // The scan of one tuple finds nothing unless that has all the elements.
    if let ([value @ .., 0], [same @ .., 0xff]) = (begin, end)
        && value == same
        && value.first() == Some(&NESTED)
        && packed_elements(value).is_some()
    {
        return decode(value).is_none();
    }
    // Of a prefix of tuples, or any other range of them, only the first byte counts.
    let probe = if begin.first() == Some(&NESTED) { &[NESTED, 0] } else { begin };
    !matches!(decode(probe), Some(PackError::BadCode { found, .. }) if begin.first() == Some(&found))
}
