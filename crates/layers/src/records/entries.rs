//! The index entries of one record, and the list of them that is stored with it.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut};
use smallvec::SmallVec;

use super::{IndexId, IndexVersion, Record};
use crate::{
    Error, Result,
    tuple::{self, TuplePack},
};

/// Begins the item of a list that holds the versions of the indexes. No packed tuple begins so.
const VERSIONS_TAG: u8 = 0xff;

/// Collects what [`Record::index`] lists.
pub struct IndexEntries<'a> {
    entries: &'a mut Entries,
    packed: Vec<u8>,
}

impl IndexEntries<'_> {
    pub fn add(&mut self, index: IndexId, value: impl TuplePack) {
        self.packed.clear();
        tuple::pack_into(&(index, value), &mut self.packed);
        self.entries.0.insert(Entry::from_slice(&self.packed));
    }
}

/// A packed `(index, value)`. Most are short, and take no allocation.
pub(super) type Entry = SmallVec<[u8; 24]>;

/// In a list, each entry follows its length, of two little-endian bytes.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Entries(pub BTreeSet<Entry>);

impl Entries {
    /// What the present definitions call for.
    pub fn of(record: Option<&impl Record>) -> Self {
        let mut entries = Self::default();
        if let Some(record) = record {
            record
                .index(&mut IndexEntries { entries: &mut entries, packed: Vec::with_capacity(64) });
        }
        entries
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
#[derive(Debug, Default, PartialEq)]
pub(super) struct IndexVersions(pub SmallVec<[(IndexId, IndexVersion); 6]>);

impl IndexVersions {
    /// Those of the present definitions.
    pub fn of<R: Record>(record: Option<&R>) -> Self {
        record.map_or_else(Self::default, |_| Self::declared::<R>())
    }

    pub fn declared<R: Record>() -> Self {
        let mut versions = SmallVec::from_slice(R::INDEX_VERSIONS);
        versions.sort_unstable();
        versions.dedup();
        Self(versions)
    }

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
