//! Snapshots: versions that stay readable for hours.
//!
//! Each is a [`Snapshot`] under `\xff/snapshots/`, and its version is that of the commit which wrote the record.
//! Every storage server follows those keys, and saves what it holds at that version. A snapshot does not move with
//! its shards: a reader asks the nodes what they have of it.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Key, KeyRange, Version, Versionstamp,
    limits::KEY_BYTES_MAX,
    stored::{self, Stored},
    tenants::RESTORE_NOTICES,
};

pub const SNAPSHOTS: KeyRange = KeyRange::of_static(b"\xff/snapshots/", b"\xff/snapshots0");
/// How many can be read at a time, and how many of those may be unnamed.
pub const SNAPSHOTS_MAX: usize = 8;
pub const UNNAMED_MAX: usize = 6;
/// A refusal that passes by itself. Clients know it by these words.
pub const BEING_RESTORED: &str =
    "some of these keys are being restored: wait for that, or choose another prefix";
pub const NAME_BYTES_MAX: usize = 100;

/// A version alone could be of another history. It is shown as the name of the snapshot's folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId {
    pub version: Version,
    /// Drawn by whoever asks for the snapshot.
    pub nonce: u64,
}

impl SnapshotId {
    pub fn parse(text: &str) -> Option<Self> {
        let (version, nonce) = text.split_once('-')?;
        let (version, nonce) =
            (Version(version.parse().ok()?), u64::from_str_radix(nonce, 16).ok()?);
        Some(Self { version, nonce }).filter(|id| id.to_string() == text)
    }
}

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.version.0, self.nonce)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// One without a name lasts only while its reader renews it.
    pub name: Option<String>,
    pub range: KeyRange,
    /// It expires this long after its version, or after `renewed` if that is later.
    pub keep: Duration,
    pub renewed: Version,
    /// Why it can no longer be read, in plain words. The record stays for a while, to tell readers.
    pub ended: Option<String>,
}

impl Snapshot {
    /// How [`Self::ended`] begins if a node was short of disk.
    pub const GIVEN_UP: &str = "was given up";

    /// The keys that can be read. Layers need the notices of restores to make sense of their own keys.
    pub fn ranges(&self) -> [KeyRange; 2] {
        [self.range.clone(), RESTORE_NOTICES]
    }

    pub fn key(&self) -> Key {
        [&SNAPSHOTS.begin[..], &self.id.nonce.to_be_bytes()].concat().into()
    }

    /// The value is a versionstamp with the snapshot's version, and then its stored layout.
    pub fn value(&self) -> Vec<u8> {
        let stamp = Versionstamp { version: self.id.version, index: 0 };
        [&stamp.to_bytes()[..], &stored::encode(self)].concat()
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let (stamp, layout) = value.split_first_chunk()?;
        let mut snapshot: Self = stored::decode(layout).ok()?;
        snapshot.id.version = Versionstamp::from_bytes(*stamp).version;
        Some(snapshot)
    }
}

impl fmt::Display for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some(name) => write!(f, "the snapshot `{name}`"),
            None => write!(f, "the unnamed snapshot at version {}", self.id.version.0),
        }
    }
}

/// A name is fit for a command line, a variable and a metric's label.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.:".contains(&it));
    match is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) {
        true => Ok(()),
        false => Err(format!(
            "a snapshot's name has 1 to {NAME_BYTES_MAX} ASCII letters, digits and any of `-_.:`"
        )),
    }
}

pub fn check_range(range: &KeyRange) -> Result<(), String> {
    if range.is_empty() || !KeyRange::ALL.covers(range) {
        Err("a snapshot's range must have some keys, all below \\xff\\xff".into())
    } else if range.begin.len().max(range.end.len()) > KEY_BYTES_MAX {
        Err(format!("the bounds of a snapshot's range have at most {KEY_BYTES_MAX} bytes"))
    } else {
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedSnapshot {
    pub snapshot: Snapshot,
    /// Like `expires_in`, it counts only the time for which the cluster runs.
    pub age: Duration,
    pub expires_in: Duration,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotLayout {
    nonce: u64,
    name: Option<String>,
    begin: Vec<u8>,
    end: Vec<u8>,
    keep_micros: u64,
    renewed: u64,
    ended: Option<String>,
}

impl Stored for Snapshot {
    const NAME: &'static str = "snapshot";
    const VERSION: u8 = 1;
    type Layout = SnapshotLayout;

    fn to_layout(&self) -> SnapshotLayout {
        let Self { id, name, range, keep, renewed, ended } = self.clone();
        let (begin, end) = (range.begin.into(), range.end.into());
        let keep_micros = keep.as_micros().try_into().unwrap_or(u64::MAX);
        SnapshotLayout { nonce: id.nonce, name, begin, end, keep_micros, renewed: renewed.0, ended }
    }

    fn from_layout(layout: SnapshotLayout) -> Option<Self> {
        let SnapshotLayout { nonce, name, begin, end, keep_micros, renewed, ended } = layout;
        let (id, range) = (SnapshotId { version: Version(0), nonce }, KeyRange::new(begin, end));
        let (keep, renewed) = (Duration::from_micros(keep_micros), Version(renewed));
        Some(Self { id, name, range, keep, renewed, ended })
    }
}
