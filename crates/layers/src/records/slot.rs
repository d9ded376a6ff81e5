//! How one record is laid out over its rows.

use bytes::{Buf, BufMut, Bytes};
use ledgerline_protocol::Versionstamp;

use super::{Change, Cursor, Record, RecordId};
use crate::{Error, Result, Row, ensure};

/// Records are cut into parts of this size, well under the limit on values.
pub(super) const PART_BYTES: usize = 10_000;

/// What a store holds under one id.
#[derive(Clone, Debug)]
pub struct Slot<R> {
    pub id: RecordId,
    /// `None` if it was never saved, or has been deleted.
    pub record: Option<R>,
    head: Option<Head>,
}

/// The start of a record's first row: the stamp (10 bytes), then the revision and the length as
/// little-endian 64-bit integers. A deleted record's length is all ones.
#[derive(Clone, Copy, Debug)]
pub(super) struct Head {
    stamp: Versionstamp,
    revision: u64,
    length: Option<usize>,
}

impl<R> Slot<R> {
    /// What loading returns for an id that has never been written. It can stand in for loading
    /// in the transaction that finds no header and makes the store.
    pub fn vacant(id: RecordId) -> Self {
        Self { id, record: None, head: None }
    }

    /// How many times the record has been saved or deleted.
    pub fn revision(&self) -> u64 {
        self.head.map_or(0, |head| head.revision)
    }

    /// The record's entry in the change log.
    pub fn change(&self) -> Option<Change> {
        let Head { stamp, revision, length } = self.head?;
        Some(Change { at: Cursor { stamp, id: self.id }, revision, deleted: length.is_none() })
    }

    /// The encoded record's size.
    pub fn bytes(&self) -> usize {
        self.head.and_then(|head| head.length).unwrap_or(0)
    }

    pub(super) fn parts(&self) -> usize {
        self.head.map_or(0, Head::parts)
    }

    pub(super) fn assemble(id: RecordId, first: &Bytes, rest: &[Row]) -> Result<Self>
    where
        R: Record,
    {
        let head = Head::decode(first)?;
        let mut bytes = first.slice(Head::BYTES..);
        if !rest.is_empty() {
            let parts = [&bytes].into_iter().chain(rest.iter().map(|(_, part)| part));
            bytes = parts.map(|part| &part[..]).collect::<Vec<_>>().concat().into();
        }
        let (found, expected) = (bytes.len(), head.length.unwrap_or(0));
        ensure!(found == expected, "record {id} has {found} of its {expected} bytes");
        let malformed = || Error::Inconsistent(format!("record {id} cannot be decoded"));
        let record = head.length.map(|_| R::decode(bytes).ok_or_else(malformed)).transpose()?;
        Ok(Self { id, record, head: Some(head) })
    }
}

impl Head {
    const BYTES: usize = Versionstamp::BYTES + 16;
    const DELETED: u64 = u64::MAX;

    /// A first row for `set_versionstamped_value`.
    pub fn template(revision: u64, length: Option<usize>, first_part: &[u8]) -> Vec<u8> {
        let mut row = Vec::with_capacity(Self::BYTES + first_part.len() + 4);
        row.put_bytes(0, Versionstamp::BYTES);
        row.put_u64_le(revision);
        row.put_u64_le(length.map_or(Self::DELETED, |length| length as u64));
        row.put_slice(first_part);
        row.put_u32_le(0);
        row
    }

    pub fn decode(mut row: &[u8]) -> Result<Self> {
        ensure!(row.len() >= Self::BYTES, "a record's first row is too short");
        let mut stamp = [0; Versionstamp::BYTES];
        row.copy_to_slice(&mut stamp);
        let (revision, length) = (row.get_u64_le(), row.get_u64_le());
        let length = (length != Self::DELETED).then_some(length as usize);
        Ok(Self { stamp: Versionstamp::from_bytes(stamp), revision, length })
    }

    pub fn parts(self) -> usize {
        self.length.unwrap_or(0).div_ceil(PART_BYTES).max(1)
    }
}
