//! What a controller knows of the data that the shard map does not name: snapshots, and rows set aside.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{Address, Machine, Process, snapshots::SnapshotId};

use super::roster::KnownNode;

/// By address and snapshot. `None` stands for rows set aside.
pub type List = BTreeMap<(Address, Option<SnapshotId>), KnownNode>;

pub enum Keepers {
    /// With the machines that have been declared lost meanwhile.
    Unread(BTreeSet<Machine>),
    Read(List),
}

impl Default for Keepers {
    fn default() -> Self {
        Self::Unread(BTreeSet::new())
    }
}

impl Keepers {
    pub fn give_up(&mut self, lost: &BTreeSet<Machine>) {
        match self {
            _ if lost.is_empty() => {}
            Self::Unread(earlier) => earlier.extend(lost.iter().cloned()),
            Self::Read(list) => list.retain(|_, node| !lost.contains(&node.machine)),
        }
    }
}

pub type Counts = BTreeMap<SnapshotId, Count>;

pub struct Count {
    /// The nodes that answered. They are asked again only once others report the snapshot.
    pub keepers: BTreeSet<Process>,
    pub copies_min: usize,
}
