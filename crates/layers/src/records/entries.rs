//! The index entries of one record, and the list of them that is stored with it.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut};

use super::{IndexId, Record};
use crate::{
    Error, Result,
    tuple::{self, TuplePack},
};

/// Collects what [`Record::index`] lists.
pub struct IndexEntries<'a>(&'a mut Entries);

impl IndexEntries<'_> {
    pub fn add(&mut self, index: IndexId, value: impl TuplePack) {
        self.0.0.insert(tuple::pack(&(index, value)));
    }
}

/// Each is a packed `(index, value)`. In a list, each follows its length, of two little-endian bytes.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Entries(pub BTreeSet<Vec<u8>>);

impl Entries {
    /// What the present definitions call for.
    pub fn of(record: Option<&impl Record>) -> Self {
        let mut entries = Self::default();
        record.inspect(|record| record.index(&mut IndexEntries(&mut entries)));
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
            entries.0.insert(entry.ok_or_else(cut_short)?.into());
        }
        Ok(entries)
    }
}
