//! A read with the duty to answer it, and replies that are encoded straight from borrowed bytes.

use ledgerline_engine::Rows;
use ledgerline_protocol::messages::storage::{Digest, Digested, Get, ReadError, Scan};
use ledgerline_protocol::{KeyRange, Version, codec, key_after};
use ledgerline_rpc::Responder;
use serde::{Serialize, Serializer};

pub enum Read {
    Get(Get, Responder<Get>),
    Scan(Scan, Responder<Scan>),
    /// A scan whose range has been cut short, so that more follows its rows.
    Part(Scan, Responder<Scan>),
    Digest(Digest, Responder<Digest>),
}

impl Read {
    pub fn version(&self) -> Version {
        match self {
            Self::Get(Get { version, .. }, _)
            | Self::Scan(Scan { version, .. }, _)
            | Self::Part(Scan { version, .. }, _)
            | Self::Digest(Digest { version, .. }, _) => *version,
        }
    }

    pub fn is_backed_up(&self) -> bool {
        match self {
            Self::Get(_, responder) => responder.is_backed_up(),
            Self::Scan(_, responder) | Self::Part(_, responder) => responder.is_backed_up(),
            Self::Digest(_, responder) => responder.is_backed_up(),
        }
    }

    pub fn refuse(self, error: ReadError) {
        match self {
            Self::Get(_, responder) => responder.send(&Err(error)),
            Self::Scan(_, responder) | Self::Part(_, responder) => responder.send(&Err(error)),
            Self::Digest(_, responder) => responder.send(&Err(error)),
        }
    }

    /// Answers a range read with all its rows.
    pub fn finish(self, rows: &Rows) {
        match self {
            Self::Get(..) => unreachable!("not a range read"),
            Self::Scan(_, responder) => {
                responder.send_as(&Ok::<_, ReadError>((RawRows(rows), rows.is_limited())))
            }
            Self::Part(..) if rows.iter().len() == 0 => self.refuse(ReadError::NotHere),
            Self::Part(_, responder) => {
                responder.send_as(&Ok::<_, ReadError>((RawRows(rows), true)))
            }
            Self::Digest(request, responder) => responder.send(&Ok(digest(request.range, rows))),
        }
    }
}

fn digest(range: KeyRange, rows: &Rows) -> Digested {
    let last = rows.iter().last().filter(|_| rows.is_limited());
    Digested {
        end: last.map_or(range.end, |(key, _)| key_after(key)),
        rows: rows.iter().len() as u64,
        bytes: rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum(),
        checksum: codec::checksum(&codec::encode(&RawRows(rows))),
    }
}

/// Encodes as a key or a value does.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Encodes as a vector of keys and values does.
struct RawRows<'a>(&'a Rows);

impl Serialize for RawRows<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|(key, value)| (Raw(key), Raw(value))))
    }
}
