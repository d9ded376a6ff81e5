//! How one record is laid out over its rows.

use bytes::{Buf, BufMut, Bytes};
use ledgerline_protocol::{Version, Versionstamp};

use super::{
    Change, Cursor, RecordId, Usage,
    entries::{Entries, IndexVersions},
};
use crate::{Result, Row, ensure};

/// Records are cut into parts of this size, well under the limit on values.
pub(super) const PART_BYTES: usize = 10_000;

/// What a store holds under one id.
#[derive(Clone, Debug)]
pub struct Slot<R> {
    pub id: RecordId,
    /// `None` if it was never saved, or has been deleted.
    pub record: Option<R>,
    pub(super) stored: Stored,
}

/// A record's rows, joined but not decoded.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Stored {
    head: Option<Head>,
    /// The record, and then the list of its index entries.
    body: Bytes,
}

/// The start of a record's first row. Numbers are little-endian.
///
/// | bytes | field |
/// |---|---|
/// | 10 | the stamp |
/// | 8 | the revision |
/// | 4 | the record's length |
/// | 4 | one more than the length of its list of entries, or zero if it has no list. The top bit is [`Self::is_covered`] |
///
/// A deleted record has all ones in both lengths. Builds up to 3cd6cf4 wrote no list, and read the two
/// as one number. So they refuse a record that has a list, and cannot leave its entries behind.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Head {
    pub stamp: Versionstamp,
    revision: u64,
    length: Option<usize>,
    list_length: Option<usize>,
    /// Whether the store's row [`SINCE`](super::SINCE) is known to be no later than the stamp. A save of
    /// such a record need not write that row.
    is_covered: bool,
}

impl<R> Slot<R> {
    /// What loading returns for an id that has never been written.
    pub fn vacant(id: RecordId) -> Self {
        Self { id, record: None, stored: Stored::default() }
    }

    /// How many times the record has been saved or deleted.
    pub fn revision(&self) -> u64 {
        self.stored.revision()
    }

    /// The record's entry in the change log. `None` too if it was saved by the transaction that loaded it.
    pub fn change(&self) -> Option<Change> {
        self.stored.change(self.id)
    }

    /// The encoded record's size.
    pub fn bytes(&self) -> usize {
        self.stored.length().unwrap_or(0)
    }

    /// The record's share of the counters.
    pub(super) fn usage(&self) -> Usage {
        let (bytes, changes) = (self.bytes() as i64, self.revision() as i64);
        Usage { records: self.record.is_some().into(), bytes, changes }
    }
}

impl Stored {
    pub fn assemble(id: RecordId, first: &Bytes, rest: &[Row]) -> Result<Self> {
        let head = Head::decode(first)?;
        let mut body = first.slice(Head::BYTES..);
        if !rest.is_empty() {
            let parts = [&body].into_iter().chain(rest.iter().map(|(_, part)| part));
            body = parts.map(|part| &part[..]).collect::<Vec<_>>().concat().into();
        }
        let (found, expected) = (body.len(), head.body_bytes());
        ensure!(found == expected, "record {id} has {found} of its {expected} bytes");
        Ok(Self { head: Some(head), body })
    }

    pub fn revision(&self) -> u64 {
        self.head.map_or(0, |head| head.revision)
    }

    pub fn change(&self, id: RecordId) -> Option<Change> {
        let Head { stamp, revision, length, .. } = self.head?;
        let change = Change { at: Cursor { stamp, id }, revision, deleted: length.is_none() };
        (stamp != Head::NO_STAMP).then_some(change)
    }

    /// The encoded record's size, if there is a record.
    pub fn length(&self) -> Option<usize> {
        self.head?.length
    }

    /// The encoded record, if there is one.
    pub fn record(&self) -> Option<Bytes> {
        Some(self.body.slice(..self.length()?))
    }

    pub fn is_covered(&self) -> bool {
        self.head.is_some_and(|head| head.is_covered)
    }

    pub fn parts(&self) -> usize {
        self.head.map_or(0, Head::parts)
    }

    pub fn lists_its_entries(&self) -> bool {
        self.head.is_none_or(|head| head.length.is_none() || head.list_length.is_some())
    }

    pub fn index_versions(&self) -> IndexVersions {
        IndexVersions::decode(&self.body[self.length().unwrap_or(0)..]).0
    }

    /// The index entries that were written with the record. `None` if it has no list of them.
    pub fn entries(&self) -> Result<Option<Entries>> {
        match self.head {
            Some(Head { length: Some(length), list_length, .. }) => list_length
                .map(|_| Entries::decode(IndexVersions::decode(&self.body[length..]).1))
                .transpose(),
            _ => Ok(Some(Entries::default())),
        }
    }
}

impl Head {
    /// Stands for the stamp of a commit that is still to come.
    pub const NO_STAMP: Versionstamp = Versionstamp { version: Version(0), index: 0 };
    pub const BYTES: usize = Versionstamp::BYTES + 16;
    const DELETED: (u32, u32) = (u32::MAX, u32::MAX);
    const COVERED: u32 = 1 << 31;

    /// The head and all the body, given the lengths of the record and of its list. No transaction can commit one
    /// whose lengths do not fit.
    pub fn with_body(
        (stamp, revision): (Versionstamp, u64),
        lengths: Option<(usize, usize)>,
        is_covered: bool,
        body: impl Buf,
    ) -> Bytes {
        let flag = if is_covered { Self::COVERED } else { 0 };
        let (length, list) = lengths
            .map_or(Self::DELETED, |(record, list)| (record as u32, (list as u32 + 1) | flag));
        let mut row = Vec::with_capacity(Self::BYTES + body.remaining());
        row.put_slice(&stamp.to_bytes());
        row.put_u64_le(revision);
        row.put_u32_le(length);
        row.put_u32_le(list);
        row.put(body);
        row.into()
    }

    pub fn decode(mut row: &[u8]) -> Result<Self> {
        ensure!(row.len() >= Self::BYTES, "a record's first row is too short");
        let mut stamp = [0; Versionstamp::BYTES];
        row.copy_to_slice(&mut stamp);
        let revision = row.get_u64_le();
        let (length, list) = match (row.get_u32_le(), row.get_u32_le()) {
            Self::DELETED => (None, 0),
            (length, list) => (Some(length as usize), list),
        };
        Ok(Self {
            stamp: Versionstamp::from_bytes(stamp),
            revision,
            length,
            list_length: ((list & !Self::COVERED) as usize).checked_sub(1),
            is_covered: list & Self::COVERED != 0,
        })
    }

    pub fn is_deleted(self) -> bool {
        self.length.is_none()
    }

    fn body_bytes(self) -> usize {
        self.length.unwrap_or(0) + self.list_length.unwrap_or(0)
    }

    pub fn parts(self) -> usize {
        self.body_bytes().div_ceil(PART_BYTES).max(1)
    }
}
