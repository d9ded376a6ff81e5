//! Nodes whose data folders a returning volume may hide. None may have the last copy of anything.

use std::collections::BTreeSet;

use ledgerline_protocol::{Address, ClusterState, Process, shard_map::Replica};

use super::roster::{Member, Roster};

impl Roster {
    /// The nodes that run where the owners of a shard without a copy were. Their volumes may only be
    /// unmounted, and mounting those would hide all that these nodes have written.
    pub fn stand_ins(&self) -> BTreeSet<&Address> {
        self.lost_owners().into_iter().map(|owner| &owner.address).collect()
    }

    /// The owners of shards without a copy. One that the last controller named counts until its own disk is back.
    pub fn lost_owners(&self) -> BTreeSet<&Replica> {
        let is_up = |owner: &Replica| {
            self.get(&owner.address).is_some_and(|it| it.is_up() && it.info.id == owner.node)
        };
        let lost = self.owners.iter().filter(|team| !team.iter().any(is_up));
        let inherited =
            self.inherited_lost_owners.iter().filter(|it| self.owners.is_empty() && !is_up(it));
        lost.flatten().chain(inherited).collect()
    }

    /// Until a distributor has named the owners, any node may be a stand-in unless something shows that it
    /// is not. No distributor does so while the shard map itself has no copy.
    ///
    /// A stand-in gets no shards. The logs are not trimmed while a shard has no copy, so the oldest set is from
    /// before then. A seat among the coordinators proves nothing, since a stand-in gets one if it is needed.
    /// Nor does the pipeline class, since fallback servers own shards.
    pub fn possible_stand_ins(&self, cluster_state: &ClusterState) -> BTreeSet<&Address> {
        let oldest = cluster_state.log_sets().next().filter(|_| self.owners.is_empty());
        let Some(oldest) = oldest else { return BTreeSet::new() };
        let is_proven = |Member { info, report, .. }: &Member| {
            let is_own = |log: &Process| log.boot.seems_to_share_disk_with(info.process.boot);
            report.storage.as_ref().is_some_and(|storage| storage.holds_shards)
                || oldest.teams.iter().flatten().any(is_own)
        };
        self.up().filter(|it| !is_proven(it)).map(|it| &it.process().address).collect()
    }
}
