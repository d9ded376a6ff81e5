//! A read with the duty to answer it, and replies that are encoded straight from borrowed bytes.

use ledgerline_engine::{Direction, Rows};
use ledgerline_host::{Host, locks};
use ledgerline_protocol::messages::storage::{Digest, Digested, Fetch, Get, ReadError, Scan};
use ledgerline_protocol::{Key, KeyRange, Trust, Version, codec, key_after};
use ledgerline_rpc::{CallerId, Responder};
use serde::{Serialize, Serializer};

pub enum Read {
    Get(Get, Responder<Get>),
    Scan(Scan, Responder<Scan>),
    /// A scan whose range has been cut short, so that more follows its rows. Without rows, it gets the error.
    Part(Scan, Responder<Scan>, ReadError),
    Digest(Digest, Responder<Digest>),
    Fetch(Fetch, Responder<Fetch>),
}

impl Read {
    /// Refuses a read of locked keys, or beyond its tenant's [horizon](ledgerline_host::tenant_horizon).
    pub fn unless_hidden(self, host: &Host) -> Option<Self> {
        let read = self.unless_locked(host)?;
        let rights = match &read {
            Self::Get(_, responder) => responder.rights(),
            Self::Scan(_, responder) | Self::Part(_, responder, _) => responder.rights(),
            Self::Digest(..) | Self::Fetch(..) => None,
        };
        let Some(horizon) = host.horizon_before(read.version(), rights) else { return Some(read) };
        read.refuse(ReadError::Behind(horizon));
        None
    }

    /// Refuses a read of keys that a restore has locked. A scan gets the rows before those.
    fn unless_locked(self, host: &Host) -> Option<Self> {
        match self {
            Self::Get(ref get, _) if locks::forbid_get(host, &get.key, get.version) => {
                self.refuse(ReadError::Locked)
            }
            Self::Scan(scan, responder) => match locks::cut_scan(host, &scan) {
                None => return Some(Self::Scan(scan, responder)),
                Some(range) if range.is_empty() => responder.send(&Err(ReadError::Locked)),
                Some(range) => {
                    return Some(Self::Part(Scan { range, ..scan }, responder, ReadError::Locked));
                }
            },
            Self::Part(ref scan, ..) if locks::cut_scan(host, scan).is_some() => {
                self.refuse(ReadError::Locked)
            }
            other => return Some(other),
        }
        None
    }

    pub fn version(&self) -> Version {
        match self {
            Self::Get(Get { version, .. }, _)
            | Self::Scan(Scan { version, .. }, _)
            | Self::Part(Scan { version, .. }, ..)
            | Self::Digest(Digest { version, .. }, _)
            | Self::Fetch(Fetch { version, .. }, _) => *version,
        }
    }

    /// Only for a range read.
    pub fn range(&self) -> (&KeyRange, Direction) {
        match self {
            Self::Get(..) => unreachable!("not a range read"),
            Self::Scan(Scan { range, reverse, .. }, _)
            | Self::Part(Scan { range, reverse, .. }, ..)
            | Self::Fetch(Fetch { range, reverse, .. }, _) => {
                (range, if *reverse { Direction::Reverse } else { Direction::Forward })
            }
            Self::Digest(Digest { range, .. }, _) => (range, Direction::Forward),
        }
    }

    pub fn is_backed_up(&self) -> bool {
        match self {
            Self::Get(_, responder) => responder.is_backed_up(),
            Self::Scan(_, responder) | Self::Part(_, responder, _) => responder.is_backed_up(),
            Self::Digest(_, responder) => responder.is_backed_up(),
            Self::Fetch(_, responder) => responder.is_backed_up(),
        }
    }

    pub fn caller(&self) -> CallerId {
        match self {
            Self::Get(_, responder) => responder.caller(),
            Self::Scan(_, responder) | Self::Part(_, responder, _) => responder.caller(),
            Self::Digest(_, responder) => responder.caller(),
            Self::Fetch(_, responder) => responder.caller(),
        }
    }

    pub fn trust(&self) -> Trust {
        match self {
            Self::Get(_, responder) => responder.trust(),
            Self::Scan(_, responder) | Self::Part(_, responder, _) => responder.trust(),
            Self::Digest(_, responder) => responder.trust(),
            Self::Fetch(_, responder) => responder.trust(),
        }
    }

    pub fn refuse(self, error: ReadError) {
        match self {
            Self::Get(_, responder) => responder.send(&Err(error)),
            Self::Scan(_, responder) | Self::Part(_, responder, _) => responder.send(&Err(error)),
            Self::Digest(_, responder) => responder.send(&Err(error)),
            Self::Fetch(_, responder) => responder.send(&Err(error)),
        }
    }

    /// Answers a range read with all its rows. Only a scan can have `prefetched` ones.
    pub fn finish(self, rows: &Rows, prefetched: &Rows) {
        let prefetched = (!prefetched.is_empty()).then(|| (packed(prefetched), false));
        match self {
            Self::Get(..) => unreachable!("not a range read"),
            Self::Scan(_, responder) => responder.send_as(&Ok::<_, ReadError>((
                packed(rows),
                rows.is_limited(),
                prefetched,
            ))),
            Self::Part(_, responder, error) if rows.is_empty() => responder.send(&Err(error)),
            Self::Part(_, responder, _) => {
                responder.send_as(&Ok::<_, ReadError>((packed(rows), true, prefetched)))
            }
            Self::Digest(request, responder) => responder.send(&Ok(digest(request.range, rows))),
            Self::Fetch(Fetch { version, mut range, reverse, .. }, responder) => {
                match rows.last_key().filter(|_| rows.is_limited()) {
                    Some(last) if reverse => range.begin = Key::copy_from_slice(last),
                    Some(last) => range.end = key_after(last),
                    None => {}
                }
                responder.send_as(&Ok::<_, ReadError>((version, range, (packed(rows), false))))
            }
        }
    }
}

fn digest(range: KeyRange, rows: &Rows) -> Digested {
    let last = rows.last_key().filter(|_| rows.is_limited());
    Digested {
        end: last.map_or(range.end, key_after),
        rows: rows.len() as u64,
        bytes: rows.data().len() as u64,
        checksum: codec::checksum(&codec::encode(&(packed(rows), false))),
    }
}

/// Encodes as a key or a value does.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Encodes as the rows of a scan's reply do.
pub fn packed(rows: &Rows) -> impl Serialize {
    (Lengths(rows), Raw(rows.data()))
}

struct Lengths<'a>(&'a Rows);

impl Serialize for Lengths<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|(key, value)| [key.len(), value.len()]))
    }
}
