//! *Ingestion*: a restore of all keys gives its rows straight to their owners, past the logs.
//!
//! One transaction reads a shard's owners, and sends each an [`Ingest`]. Each makes the rows durable, together
//! with a *receipt*. Only when all have does the transaction commit a [`Record`], which everybody who reads
//! the logs is given. The rows count as written at that commit's version:
//!
//! - A server that holds the range but has no receipt drops it there, and copies it from one that has. That
//!   covers destinations, former owners, and disks that come back old.
//! - A shard that is moving gets no record, and no move ends until its destinations have passed the last record
//!   before it. So the owners with receipts stay until then.
//! - No copy is older than the last record before its assignment, since a receipt outlasts a drop of its rows.
//! - A change feed or a backup cannot pass a record. While one is known, restores go through the logs.
//!
//! Without a record, replicas may differ. The range is [locked](crate::locks) meanwhile, and the restore either
//! writes the same rows again or, if it is abandoned, clears the range.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{KeyRange, Mutation, MutationKind, Mutations, NodeId, Version, Versionstamp};

/// To an owner, which answers once it has the rows and the receipt on disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    pub node: NodeId,
    pub record: Record,
    /// Sets in key order. The range has no other rows.
    pub rows: Mutations,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub read_version: Version,
    /// Tells apart the transactions of one read version.
    pub nonce: u64,
    pub range: KeyRange,
}

impl Record {
    /// Each record is a value of the one key in this range.
    pub const KEYS: KeyRange = KeyRange::of_static(b"\xff/ingested", b"\xff/ingested\0");

    /// The value to set with a versionstamp.
    pub fn unstamped_value(&self) -> Vec<u8> {
        let mut value = vec![0; Versionstamp::BYTES];
        value.put_u64(self.read_version.0);
        value.put_u64(self.nonce);
        value.put_u32(self.range.begin.len() as u32);
        [&value[..], &self.range.begin, &self.range.end, &0u32.to_le_bytes()].concat()
    }

    /// The version at which `value` was committed, and its record.
    pub fn decode(value: &[u8]) -> Option<(Version, Self)> {
        let (stamp, mut rest) = value.split_first_chunk()?;
        let (read_version, nonce) = (Version(rest.try_get_u64().ok()?), rest.try_get_u64().ok()?);
        let begin_bytes = rest.try_get_u32().ok()? as usize;
        let (begin, end) = rest.split_at_checked(begin_bytes)?;
        let range = KeyRange::new(begin.to_vec(), end.to_vec()).intersection(&KeyRange::USER)?;
        Some((Versionstamp::from_bytes(*stamp).version, Self { read_version, nonce, range }))
    }

    /// The records among the `mutations` of a batch. A copy of an older one, as by an import, is none.
    pub fn all_in(mutations: &Mutations, version: Version) -> impl Iterator<Item = Self> {
        let is_record = |it: &Mutation| it.kind == MutationKind::Set && Self::KEYS.begin == it.key;
        let all = mutations.iter().filter(is_record).filter_map(|it| Self::decode(it.operand));
        all.filter(move |(stamped, _)| *stamped == version).map(|(_, record)| record)
    }
}
