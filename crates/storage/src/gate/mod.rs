//! The one gate through which stored rows are erased.
//!
//! Moves and full disks need erasing, but the shard map alone cannot justify it: the map may be old, or
//! have been set back, and the owners that it names may have been lost since. So whatever destroys rows
//! takes a [`Permit`], which only [`judge`] makes. It is a pure function of a [`Case`], and
//! `crates/models` checks it in every interleaving. An [`inquiry`] gathers the evidence.
//!
//! - **Withdraw, then ask.** A node calls a range *sound* only while the range is assigned to it, and is on
//!   disk in its live store. It erases only what it has not called sound since before it asked the others.
//!   So of two nodes that count on each other, the later to ask finds that the other has withdrawn.
//! - **A witness is durable and can catch up**: its disk is not behind the trim point.
//! - **A write-off proves nothing.** The copies that follow one lack the older rows, so a store that has
//!   those is set aside, as is one with commits of a superseded history,
//!   until an operator discards it by name.

pub mod inquiry;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::limits::COPIES;
use ledgerline_protocol::messages::storage::{Holding, HoldingsReport};
use ledgerline_protocol::shard_map::{Replica, Shard, WrittenOff};
use ledgerline_protocol::snapshots::SnapshotId;
use ledgerline_protocol::{BatchNumber, KeyRange, NodeId, Version};

use super::manifest::{Manifest, SEALED};
pub use super::range_map::RangeSet;

/// Older answers are void, as after the process has been paused.
pub const ANSWER_AGE_MAX: Duration = Duration::from_secs(10);
/// One of a shard's owners may be down while the others take over from a fourth.
const WITNESSES: usize = COPIES - 1;

/// Rows that a node would like to be rid of.
pub enum Case<'a> {
    /// What the live store `holds` and has `withdrawn`: not been assigned since before the evidence was sought.
    Surplus { holds: &'a Manifest, withdrawn: &'a RangeSet, evidence: &'a Evidence },
    /// The files of the live store, which `holds` this.
    Emptied { holds: &'a Manifest },
    /// All the quarantined stores. Two other nodes have lately `read_back` these ranges without a fault,
    /// and the stores have been in quarantine `since` this batch at the latest.
    Quarantine {
        stores: &'a [Manifest],
        has_dropped_commits: bool,
        since: BatchNumber,
        read_back: &'a RangeSet,
        evidence: &'a Evidence,
    },
    /// A value that a quarantined store cannot read. Another replica may have read it since this one
    /// stopped answering for it.
    BadValue { key: &'a [u8], fails_checksum: bool, is_read_elsewhere: bool },
    /// A range to be started empty. An operator has `given_up` these keys, and named this node their owner.
    WriteOff { range: &'a KeyRange, given_up: &'a RangeSet },
    /// Ranges that a restore has filled without this store. A committed record says that their owners have all the rows.
    MissedIngestion { ranges: &'a RangeSet },
    /// An operator's order to discard a store, and the names of those that are set aside.
    Order { name: &'a str, set_aside: &'a [String] },
    /// A saved snapshot. The records, if they could be read since it was saved, say that these are `readable`.
    /// It `is_given_up` if it is the oldest on a disk that is short of room.
    Snapshot { id: SnapshotId, readable: Option<&'a [SnapshotId]>, is_given_up: bool },
}

/// What the cluster has said about some ranges, in the order of asking.
#[derive(Clone, Debug)]
pub struct Evidence {
    pub asker: Replica,
    /// The shards of those ranges, in order.
    pub shards: Vec<Shard>,
    /// By the node that was meant. Another may have answered at its address.
    pub answers: BTreeMap<NodeId, HoldingsReport>,
    /// Read after the answers, or one could be about a shard that had been started empty meanwhile.
    pub write_offs: Vec<WrittenOff>,
    pub trim: BatchNumber,
    /// The time since the nodes were asked.
    pub age: Duration,
}

#[derive(Debug)]
pub enum Verdict {
    Erase(Permit),
    /// Nothing needs to be served any more, but some rows are of a dropped history, or older than a write-off.
    SetAside {
        written_off_at: Version,
    },
    /// These keys, perhaps among others, may have no other copy.
    Keep(KeyRange),
}

/// The right to erase, which is to be used at once.
#[derive(Clone, Debug)]
pub struct Permit(Scope);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    Ranges(RangeSet),
    LiveStore,
    Quarantine,
    SetAside(String),
    Snapshot(SnapshotId),
}

impl Permit {
    pub fn ranges(&self) -> &RangeSet {
        let Scope::Ranges(ranges) = &self.0 else { panic!("{self:?} is for whole stores") };
        ranges
    }

    pub fn scope(&self) -> &Scope {
        &self.0
    }
}

impl Verdict {
    pub fn permit(self) -> Option<Permit> {
        if let Self::Erase(permit) = self { Some(permit) } else { None }
    }
}

pub fn judge(case: &Case) -> Verdict {
    let allow = |scope, grounds: &str| {
        match &scope {
            // Every move ends here.
            Scope::Ranges(_)
                if matches!(case, Case::Surplus { .. } | Case::MissedIngestion { .. }) =>
            {
                tracing::debug!(?scope, "storage may erase rows, since {grounds}");
            }
            _ => tracing::info!(?scope, "storage may erase rows, since {grounds}"),
        }
        Verdict::Erase(Permit(scope))
    };
    let just = |range: &KeyRange| Scope::Ranges(RangeSet::from_iter([range.clone()]));
    match *case {
        Case::Surplus { holds, withdrawn, evidence } => {
            let surplus = holds.held.within(withdrawn.ranges());
            let is_copied = |shard: &Shard, part: &KeyRange| {
                evidence.other_copies(shard, part, evidence.trim) >= witnesses_needed(shard)
            };
            let lost = evidence.write_offs.iter().flat_map(|it| rows_before(holds, it));
            let copied = evidence.proven(&surplus, is_copied).without(&Vec::from_iter(lost));
            if copied.is_empty() {
                return Verdict::Keep(surplus.ranges().next().cloned().unwrap_or(KeyRange::ALL));
            }
            allow(Scope::Ranges(copied), "other nodes have them")
        }
        Case::Emptied { holds } => match holds.held.ranges().next() {
            Some(range) => Verdict::Keep(range.clone()),
            None => allow(Scope::LiveStore, "it has dropped every range"),
        },
        Case::Quarantine { stores, has_dropped_commits, since, read_back, evidence } => {
            let is_copied = |shard: &Shard, part: &KeyRange| {
                let others = |durable| evidence.other_copies(shard, part, durable);
                if evidence.has_copy(&evidence.asker, shard, part, since) {
                    true
                } else if shard.owners.iter().any(|it| it.node == evidence.asker.node) {
                    // The shard is left with fewer copies, which may have bad blocks of their own.
                    read_back.max_over(part).is_some() && others(since) >= WITNESSES
                } else {
                    others(evidence.trim) >= witnesses_needed(shard)
                }
            };
            let mut written_off_at = has_dropped_commits.then_some(Version(0));
            for store in stores {
                let mut lost = Vec::new();
                for write_off in &evidence.write_offs {
                    let rows = rows_before(store, write_off);
                    written_off_at =
                        written_off_at.max((!rows.is_empty()).then_some(write_off.version));
                    lost.extend(rows);
                }
                let needed = store.held.without(&lost);
                let unproven = needed.without(evidence.proven(&needed, is_copied).ranges());
                if let Some(range) = unproven.ranges().next() {
                    return Verdict::Keep(range.clone());
                }
            }
            match written_off_at {
                Some(written_off_at) => Verdict::SetAside { written_off_at },
                None => allow(Scope::Quarantine, "sound stores have them"),
            }
        }
        Case::BadValue { key, fails_checksum, is_read_elsewhere } => {
            let range = KeyRange::single(key);
            match (fails_checksum, is_read_elsewhere) {
                (true, _) => allow(just(&range), "their checksum fails"),
                (false, true) => allow(just(&range), "only another replica can read them"),
                (false, false) => Verdict::Keep(range),
            }
        }
        Case::WriteOff { range, given_up } => match given_up.max_over(range) {
            Some(()) => allow(just(range), "an operator has written them off"),
            None => Verdict::Keep(range.clone()),
        },
        Case::MissedIngestion { ranges } => {
            allow(Scope::Ranges(ranges.clone()), "a restore has replaced them")
        }
        Case::Order { name, set_aside } if set_aside.iter().any(|it| it == name) => {
            allow(Scope::SetAside(name.into()), "an operator has discarded them")
        }
        Case::Order { .. } => Verdict::Keep(KeyRange::ALL),
        Case::Snapshot { id, is_given_up: true, .. } => {
            allow(Scope::Snapshot(id), "commits need the room")
        }
        Case::Snapshot { id, readable: Some(readable), .. } if !readable.contains(&id) => {
            allow(Scope::Snapshot(id), "their snapshot has ended")
        }
        Case::Snapshot { .. } => Verdict::Keep(KeyRange::ALL),
    }
}

/// The ranges in which `store` has rows that `write_off` has cleared everywhere else.
///
/// The new owner has the range from the version just before its clear, and no rows. Of a sealed range,
/// nobody knows how old it is.
pub fn rows_before(store: &Manifest, write_off: &WrittenOff) -> Vec<KeyRange> {
    let WrittenOff { range, version } = write_off;
    let is_older = |snapshot: Version| {
        snapshot == SEALED || store.position.version < *version && snapshot.plus(1) < *version
    };
    let held = store.held.overlapping(&range.begin, &range.end).iter();
    held.filter(|(_, snapshot)| is_older(*snapshot))
        .flat_map(|it| it.0.intersection(range))
        .collect()
}

/// A cluster of one machine has one copy.
fn witnesses_needed(shard: &Shard) -> usize {
    shard.assignees().count().clamp(1, WITNESSES)
}

impl Evidence {
    /// The parts of `ranges`, shard by shard, for which `is_copied` holds.
    fn proven(&self, ranges: &RangeSet, is_copied: impl Fn(&Shard, &KeyRange) -> bool) -> RangeSet {
        let mut proven = RangeSet::default();
        for shard in self.shards.iter().filter(|_| self.age <= ANSWER_AGE_MAX) {
            let parts = ranges.overlapping(&shard.range.begin, &shard.range.end).iter();
            let parts = parts.flat_map(|(range, ())| range.intersection(&shard.range));
            parts.filter(|part| is_copied(shard, part)).for_each(|part| proven.insert(part, ()));
        }
        proven
    }

    fn other_copies(&self, shard: &Shard, part: &KeyRange, durable_min: BatchNumber) -> usize {
        let others = shard.assignees().filter(|it| it.node != self.asker.node);
        others.filter(|other| self.has_copy(other, shard, part, durable_min)).count()
    }

    fn has_copy(
        &self,
        server: &Replica,
        shard: &Shard,
        part: &KeyRange,
        durable_min: BatchNumber,
    ) -> bool {
        let is_named =
            shard.assignees().any(|it| it.node == server.node && it.address == server.address);
        let answer = self.answers.get(&server.node).filter(|it| it.inventory.node == server.node);
        let holding = answer.filter(|_| is_named).map(|answer| answer.holding(part));
        matches!(holding, Some(Holding::Whole { is_sound: true, durable }) if durable.number >= durable_min)
    }
}
