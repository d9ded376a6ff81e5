//! Small values that name things, wrapped so that they cannot be swapped.

use std::{cmp::Ordering, fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::limits::VERSIONS_PER_SECOND;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident, $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

macro_rules! name {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(Arc<str>);

        impl $name {
            pub fn new(name: impl AsRef<str>) -> Self {
                Self(name.as_ref().into())
            }

            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }
    };
}

number!(
    /// A point in the order of commits. Versions advance by about a million a second.
    Version, "{}"
);
number!(
    /// A batch's place in the order of commits: 1, 2, 3, … with no gaps, across generations.
    BatchNumber, "#{}"
);
number!(
    /// Drawn when a cluster file is made. Keeps clusters from mistaking each other's nodes.
    ClusterId, "{:016x}"
);
number!(
    /// Tells apart clusters that were founded with the same cluster file. See [`crate::Founding`].
    FoundingId, "{:016x}"
);
number!(
    /// Drawn when a node finds its disk empty, and kept on that disk.
    NodeId, "{:016x}"
);
number!(
    /// Drawn at every start of a process, and never stored by it.
    BootId, "{:016x}"
);

impl BootId {
    /// These bits are the node id's, so a [`Process`] hints at its disk. In 3cd6cf4 they were random.
    const DISK_BITS: u64 = 0xffff;

    pub fn new(disk: NodeId, random: u64) -> Self {
        Self((random & !Self::DISK_BITS) | (disk.0 & Self::DISK_BITS))
    }

    /// Only a hint: one pair of disks in 65,536 passes for one disk.
    pub fn seems_to_share_disk_with(self, other: Self) -> bool {
        (self.0 ^ other.0) & Self::DISK_BITS == 0
    }
}

name!(
    /// `host:port`.
    Address
);
name!(
    /// Nodes that name the same machine may fail together, and never hold the same data.
    Machine
);
name!(
    /// Machines that name the same zone may all fail together. See [`crate::FailureDomain`].
    Zone
);

impl Version {
    pub fn plus(self, versions: u64) -> Self {
        Self(self.0.saturating_add(versions))
    }

    pub fn minus(self, versions: u64) -> Self {
        Self(self.0.saturating_sub(versions))
    }

    /// How far this is ahead of `earlier`, or zero if it is not.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// How far this is ahead of `earlier`, as a time. A leap counts too, and every cold start makes one. So this is
    /// for the window and for a reader's lag. For anything that outlasts a recovery, ask the client's `Leaps`.
    pub fn time_since(self, earlier: Self) -> Duration {
        Duration::from_secs_f64(self.since(earlier) as f64 / VERSIONS_PER_SECOND as f64)
    }
}

impl BatchNumber {
    pub fn next(self) -> Self {
        self.plus(1)
    }

    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    pub fn plus(self, batches: u64) -> Self {
        Self(self.0.saturating_add(batches))
    }

    /// How far this is ahead of `earlier`, or zero if it is not.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// A batch's number and version. As a position, it stands for that batch and all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub number: BatchNumber,
    pub version: Version,
}

impl BatchId {
    /// Before the first batch, when the store was empty.
    pub const ORIGIN: Self = Self { number: BatchNumber(0), version: Version(0) };
}

/// By version. Within one history, numbers give the same order. But a forced recovery uses the
/// numbers of dropped batches again, and a node that comes back may still report one of those.
impl Ord for BatchId {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.version, self.number).cmp(&(other.version, other.number))
    }
}

impl PartialOrd for BatchId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One run of one node, from its start to its end. Roles are given to these.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Process {
    pub address: Address,
    pub machine: Machine,
    pub boot: BootId,
}

/// Names one attempt to commit. A retry gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitId {
    /// Drawn at random by each client.
    #[serde(with = "postcard::fixint::le")]
    pub client: u64,
    /// Drawn at random for each attempt, since a copy of a process would count as the original does.
    #[serde(with = "postcard::fixint::le")]
    pub attempt: u64,
}

impl CommitId {
    /// The key, beyond all stored keys, that the attempt is taken to have read.
    /// Whoever commits a write to it *fences* the attempt, which can then never commit.
    pub fn fence_key(self) -> [u8; 18] {
        let mut key = [0xff; 18];
        key[2..10].copy_from_slice(&self.client.to_be_bytes());
        key[10..].copy_from_slice(&self.attempt.to_be_bytes());
        key
    }
}

/// A committed transaction's place in the total order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Versionstamp {
    pub version: Version,
    /// The transaction's place within its batch.
    pub index: u16,
}

impl Versionstamp {
    pub const BYTES: usize = 10;

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(&self.version.0.to_be_bytes());
        bytes[8..].copy_from_slice(&self.index.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [version @ .., high, low] = bytes;
        Self {
            version: Version(u64::from_be_bytes(version)),
            index: u16::from_be_bytes([high, low]),
        }
    }
}

/// What the other end of a connection has proved itself to be. Each level may do all that the
/// levels before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    Client,
    Operator,
    Node,
}
