//! Giving up shards whose every copy is gone, so that the cluster can serve all keys again.
//!
//! One transaction gives such a shard to a single new owner, marks it to be started empty, and
//! deposes the distributor, whose successor makes the other copies in the usual way. The new owner
//! removes the mark as it starts the shard. If it then loses it, only an operator can give it up again.
//!
//! The new owner clears the range, and has it from that very version on. So backups and change feeds
//! have exactly what the cluster has. A node that has older rows after all sets them aside.
//!
//! Nothing is given up that can still be reached. The servers themselves are asked what they have,
//! for the plan, and again before each transaction. One that has kept a whole shard from an earlier
//! stay gets it back as it is, with no mark and no clear, even if it is excluded or meant for the pipeline.
//!
//! A shard of which only parts are left is given up only if the operator asks for that too. Their nodes go
//! on running, since the cluster may need them as logs, coordinators or seeds, or for other shards.

use std::collections::BTreeSet;

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, KeyRange, key_after,
    shard_map::{self, DISTRIBUTOR_LOCK_KEY, DistributorLock, Replica, SHARDS, Shard},
    status::{NodeClass, NodeStatus, Status},
};
use ledgerline_rpc::Rpc;

use super::{
    census::{Census, Left, Nodes, as_system},
    liveness::{Liveness, Plan, Verdicts},
    requests::{AdminError, POLL, status},
};
use crate::{Database, Error, RestoreNotice, Scan, Transaction};

const SHARDS_PER_TRANSACTION: usize = 50;

/// A plan, which changes nothing until it is carried out.
pub struct WriteOff {
    shards: Vec<Handover>,
    /// The nodes that have said what they hold. Any other may have the last copy, unless it is gone.
    nodes: Vec<Address>,
}

/// A shard that has lost its owners, and its new one.
struct Handover {
    shard: Shard,
    heir: Replica,
    left: Left,
}

impl Handover {
    fn is_given_up(&self) -> bool {
        !matches!(self.left, Left::Kept(_))
    }

    fn still_fits(&self, left: &Left) -> bool {
        *left == self.left || left.is_lost() && self.left.is_lost()
    }
}

impl WriteOff {
    /// Finds the shards of which no server that is up has anything, or which only a former owner has. `None` if there are none.
    pub async fn plan(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<Option<Self>, AdminError> {
        let mut census = Census::take(database, cluster).await?;
        census.shards.retain(|(_, left)| !matches!(left, Left::Parts(_)));
        Ok(Self::of(census))
    }

    /// Like [`plan`](Self::plan), but also gives up the shards of which servers have only parts. A new
    /// owner keeps the part that its live store has, and the other rows are set aside.
    pub async fn plan_with_parts(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<Option<Self>, AdminError> {
        Census::take(database, cluster).await.map(Self::of)
    }

    fn of(Census { shards, status, nodes }: Census) -> Option<Self> {
        let heirs = status.nodes.iter().filter(|node| could_inherit(&status, node));
        let heirs = Vec::from_iter(heirs.map(|node| node.info.replica()));
        let mut in_turn = heirs.iter().cycle();
        let shards = Vec::from_iter(shards.into_iter().filter_map(|(shard, left)| {
            let heir = match &left {
                Left::Nothing | Left::Salvageable(_) => in_turn.next()?,
                Left::Parts(keepers) => {
                    keepers.iter().find(|it| heirs.contains(it)).or_else(|| in_turn.next())?
                }
                Left::Kept(keeper) => keeper,
                Left::Perhaps(_) | Left::Whole => return None,
            };
            Some(Handover { shard, heir: heir.clone(), left })
        }));
        (!shards.is_empty()).then(|| Self { shards, nodes: nodes.addresses() })
    }

    /// The nodes for whose sake a shard is not given up, although it has no whole copy: they have a
    /// part of it, or cannot say.
    pub async fn obstacles(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<BTreeSet<Address>, AdminError> {
        let Census { shards, .. } = Census::take(database, cluster).await?;
        let in_doubt =
            shards.iter().filter(|(_, left)| matches!(left, Left::Perhaps(_) | Left::Parts(_)));
        Ok(in_doubt.flat_map(|(_, left)| left.keepers()).map(|it| it.address.clone()).collect())
    }

    /// The nodes that may have some rows of the keys that are given up.
    pub fn salvageable(&self) -> BTreeSet<&Address> {
        let lost = self.shards.iter().filter(|it| it.is_given_up());
        lost.flat_map(|it| it.left.keepers()).map(|node| &node.address).collect()
    }

    /// The keys that a former owner gets back, in order, each with its address.
    pub fn given_back(&self) -> impl Iterator<Item = (&KeyRange, &Address)> {
        let kept = self.shards.iter().filter(|it| !it.is_given_up());
        kept.map(|it| (&it.shard.range, &it.heir.address))
    }

    /// The keys that are given up, in order.
    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.shards.iter().filter(|it| it.is_given_up()).map(|it| &it.shard.range)
    }

    pub(super) async fn execute(
        &self,
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<(), AdminError> {
        let (database, rpc) = (as_system(database), database.rpc());
        let mut nodes = Nodes::find(rpc, cluster, &status(rpc, cluster).await?).await;
        for (index, shards) in self.shards.chunks(SHARDS_PER_TRANSACTION).enumerate() {
            nodes.add(&status(rpc, cluster).await?);
            let due = if index == 0 { &self.shards[..] } else { shards };
            let left = nodes.ask(rpc, &Vec::from_iter(due.iter().map(|it| &it.shard))).await;
            if left.iter().zip(due).any(|(left, planned)| !planned.still_fits(left))
                || !database
                    .run(|tx| hand_over(tx, shards, is_standby(&database)))
                    .await
                    .map_err(rejected)?
            {
                return Err(overtaken(index * SHARDS_PER_TRANSACTION));
            }
        }
        for shards in self.shards.chunks(SHARDS_PER_TRANSACTION) {
            while !database.run(|tx| finish(tx, shards)).await.map_err(rejected)? {
                database.runtime().sleep(POLL).await;
            }
        }
        while !status(rpc, cluster).await.is_ok_and(|status| is_whole(&status)) {
            database.runtime().sleep(POLL).await;
        }
        Ok(())
    }
}

impl Plan for WriteOff {
    async fn test_absent(&self, rpc: &Rpc, cluster: &ClusterFile) -> Verdicts {
        match self.ranges().next() {
            Some(_) => Liveness::of_absent(rpc, cluster, &self.nodes).await,
            None => Verdicts::new(),
        }
    }
}

/// Changes nothing, and says so, if some shard has got other owners or bounds since the plan was made.
async fn hand_over(tx: Transaction, shards: &[Handover], is_standby: bool) -> crate::Result<bool> {
    let now = join_all(shards.iter().map(|it| shard_at(&tx, &it.shard.range.begin))).await;
    let now = now.into_iter().collect::<crate::Result<Vec<_>>>()?;
    let is_same = |(now, Handover { shard: old, .. }): (&Shard, &Handover)| {
        now.range == old.range && now.owners == old.owners
    };
    if !now.iter().zip(shards).all(is_same) {
        return Ok(false);
    }
    let distributor_lock =
        tx.get(DISTRIBUTOR_LOCK_KEY).await?.and_then(|value| DistributorLock::decode(&value).ok());
    let revision = distributor_lock.ok_or(Error::CorruptShardMap)?.revision + 1;
    tx.set(DISTRIBUTOR_LOCK_KEY, DistributorLock { holder: 0, revision }.encode());
    for (old, handover @ Handover { heir, .. }) in now.iter().zip(shards) {
        let range = &old.range;
        let new = Shard { range: range.clone(), owners: vec![heir.clone()], moving: None };
        tx.set(shard_map::shard_key(&range.begin), new.encode());
        for server in old.assignees().chain([heir]) {
            tx.clear(shard_map::assignment_key(server.node, &range.begin));
            tx.set(shard_map::stamp_key(server.node), shard_map::encode_number(revision));
        }
        tx.set(shard_map::assignment_key(heir.node, &range.begin), &range.end);
        let mark = shard_map::written_off_key(&range.begin);
        if handover.is_given_up() {
            tx.set(mark, shard_map::encode_number(heir.node.0));
            // Tells the layers. A standby's notices are its primary's.
            if let Some(lost) = range.intersection(&KeyRange::USER).filter(|_| !is_standby) {
                RestoreNotice::abandoned(lost).write(&tx);
            }
        } else {
            tx.clear(mark);
        }
    }
    Ok(true)
}

/// Says whether each shard has been copied from its new owner, and so will not be started empty
/// again. Then it removes their marks.
async fn finish(tx: Transaction, shards: &[Handover]) -> crate::Result<bool> {
    let snapshot = tx.snapshot();
    for now in join_all(shards.iter().map(|it| shard_at(&snapshot, &it.shard.range.begin))).await {
        if now?.owners.len() == 1 {
            return Ok(false);
        }
    }
    shards.iter().for_each(|it| tx.clear(shard_map::written_off_key(&it.shard.range.begin)));
    Ok(true)
}

/// The shard that has `key`, from the stored map.
pub async fn shard_at(tx: &Transaction, key: &[u8]) -> crate::Result<Shard> {
    let scan = Scan::new(SHARDS.begin, key_after(&shard_map::shard_key(key))).reverse().limit(1);
    let row = tx.get_range(scan).await?.rows.pop();
    row.and_then(|(_, value)| Shard::decode(&value).ok()).ok_or(Error::CorruptShardMap)
}

fn is_standby(database: &Database) -> bool {
    database
        .view()
        .get()
        .is_some_and(|view| view.cluster_state.site().is_some_and(|site| !site.is_primary()))
}

fn could_inherit(status: &Status, node: &NodeStatus) -> bool {
    node.down_for.is_none()
        && node.info.class != NodeClass::Pipeline
        && node.report.disk_error.is_none()
        && !status.configuration.excluded.contains(&node.info.process.machine)
}

fn is_whole(status: &Status) -> bool {
    status.available && status.distribution.as_ref().is_some_and(|map| map.copies_min > 0)
}

fn overtaken(given_up: usize) -> AdminError {
    let outcome = match given_up {
        0 => "nothing was changed".into(),
        _ => format!("only the first {given_up} ranges were given up"),
    };
    AdminError::Rejected(format!(
        "a copy of some of those keys has come back, so {outcome}: see `ledgerline status`"
    ))
}

fn rejected(error: Error) -> AdminError {
    AdminError::Rejected(format!("cannot change the shard map: {error}"))
}
