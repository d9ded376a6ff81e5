//! The index entries of one record, and the list of them that is stored with it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, BufMut};
use smallvec::SmallVec;

use super::{IndexId, IndexVersion};
use crate::{
    Error, Result,
    tuple::{self, TuplePack},
};

/// Begins the item of a list that holds the versions of the indexes. No packed tuple begins so.
const VERSIONS_TAG: u8 = 0xff;
/// Follows the index in an item that is a share of a total. The value comes next, and then the amount in eight bytes.
const SHARE_TAG: u8 = 0xff;

/// Collects what [`Record::index`](super::Record::index) lists.
pub struct IndexEntries<'a> {
    aggregate: &'a [IndexId],
    entries: Entries,
    amounts: BTreeMap<Entry, i64>,
    /// An index that was given an amount, and keeps no totals.
    misused: Option<IndexId>,
    packed: Vec<u8>,
}

impl<'a> IndexEntries<'a> {
    pub(super) fn new(aggregate: &'a [IndexId]) -> Self {
        let (entries, amounts) = Default::default();
        Self { aggregate, entries, amounts, misused: None, packed: Vec::with_capacity(64) }
    }

    /// A value that is added twice has one entry, and counts once.
    pub fn add(&mut self, index: IndexId, value: impl TuplePack) {
        self.packed.clear();
        tuple::pack_into(&(index, value), &mut self.packed);
        self.entries.0.insert(Entry::from_slice(&self.packed));
        if self.aggregate.contains(&index) {
            self.amounts.entry(Entry::from_slice(&self.packed)).or_default();
        }
    }

    /// Like [`Self::add`], in an aggregate index. It also adds `amount` to the value's sum.
    pub fn add_amount(&mut self, index: IndexId, value: impl TuplePack, amount: i64) {
        self.add(index, value);
        match self.amounts.get_mut(&self.packed[..]) {
            Some(sum) => *sum = sum.wrapping_add(amount),
            None => self.misused = Some(index),
        }
    }

    pub(super) fn finish(mut self) -> Result<Entries> {
        if let Some(index) = self.misused {
            let why = format!("index {index} has an amount, and is not in `AGGREGATE_INDEXES`");
            return Err(Error::Refused(why));
        }
        for (mut share, amount) in self.amounts {
            let (_, value) = split_id(&share).expect("an entry begins with its index");
            share.insert(share.len() - value.len(), SHARE_TAG);
            share.extend(amount.to_le_bytes());
            self.entries.0.insert(share);
        }
        Ok(self.entries)
    }
}

/// The index of a packed `(index, value)`, and the rest, which need not be a tuple.
pub(super) fn split_id(entry: &[u8]) -> Option<(IndexId, &[u8])> {
    match entry {
        [0x14, rest @ ..] => Some((0, rest)),
        [0x15, low, rest @ ..] => Some(((*low).into(), rest)),
        [0x16, high, low, rest @ ..] => Some((u16::from_be_bytes([*high, *low]), rest)),
        _ => None,
    }
}

pub(super) fn id_in(entry: &[u8]) -> Option<IndexId> {
    split_id(entry).map(|(index, _)| index)
}

/// Whether the item of a list is a share of a total, and so has no row of its own.
pub(super) fn is_share(entry: &[u8]) -> bool {
    matches!(split_id(entry), Some((_, [SHARE_TAG, ..])))
}

/// A packed `(index, value)`. Most are short, and take no allocation.
pub(super) type Entry = SmallVec<[u8; 24]>;

/// In a list, each entry follows its length, of two little-endian bytes.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Entries(pub BTreeSet<Entry>);

impl Entries {
    /// Those that are rows of an index.
    pub fn rows(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().filter(|entry| !is_share(entry))
    }

    /// The packed `(index, value)` and the amount of each share of a total.
    pub fn shares(&self) -> impl Iterator<Item = (Entry, i64)> {
        self.0.iter().filter_map(|share| {
            let (rest, amount) = share.split_last_chunk()?;
            let value = split_id(rest)?.1.strip_prefix(&[SHARE_TAG])?;
            let index = &rest[..rest.len() - value.len() - 1];
            Some((index.iter().chain(value).copied().collect(), i64::from_le_bytes(*amount)))
        })
    }

    pub fn encode_into(&self, list: &mut Vec<u8>) -> Result<()> {
        for entry in &self.0 {
            let too_long = |_| Error::Refused("an index entry is too long for a key".into());
            list.put_u16_le(entry.len().try_into().map_err(too_long)?);
            list.put_slice(entry);
        }
        Ok(())
    }

    pub fn decode(mut list: &[u8]) -> Result<Self> {
        let mut entries = Self::default();
        while !list.is_empty() {
            let length = list.try_get_u16_le().ok();
            let entry = length.and_then(|length| list.split_off(..usize::from(length)));
            let cut_short =
                || Error::Inconsistent("a record's list of entries is cut short".into());
            entries.0.insert(Entry::from_slice(entry.ok_or_else(cut_short)?));
        }
        Ok(entries)
    }
}

/// The versions of the indexes with which a record was saved, in order. They are the first item of its list,
/// unless there are none: the tag, and then each index and its version, of two bytes each.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct IndexVersions(pub SmallVec<[(IndexId, IndexVersion); 6]>);

impl IndexVersions {
    pub fn difference(&self, other: &Self) -> impl Iterator<Item = (IndexId, IndexVersion)> {
        self.0.iter().copied().filter(|version| other.0.binary_search(version).is_err())
    }

    pub fn encode_into(&self, list: &mut Vec<u8>) -> Result<()> {
        if !self.0.is_empty() {
            let too_many = |_| Error::Refused("there are too many versions of indexes".into());
            list.put_u16_le((1 + 4 * self.0.len()).try_into().map_err(too_many)?);
            list.put_u8(VERSIONS_TAG);
            self.0.iter().flat_map(|it| [it.0, it.1]).for_each(|number| list.put_u16_le(number));
        }
        Ok(())
    }

    /// Also returns the rest of the list.
    pub fn decode(list: &[u8]) -> (Self, &[u8]) {
        let split = || {
            let (length, rest) = list.split_first_chunk()?;
            let (item, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
            let pairs = item.strip_prefix(&[VERSIONS_TAG])?.chunks_exact(4);
            Some((Self(pairs.map(|mut it| (it.get_u16_le(), it.get_u16_le())).collect()), rest))
        };
        split().unwrap_or((Self::default(), list))
    }
}
