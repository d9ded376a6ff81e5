//! Giving up shards whose every copy is gone, so that the cluster can serve all keys again.
//!
//! One transaction gives such a shard to a single new owner, tells it to start empty, and deposes
//! the distributor, whose successor makes the other copies in the usual way. With several new
//! owners, each would start at a version of its own, and they would differ by the writes between.
//!
//! The transaction also clears the range. So backups and change feeds learn of the loss, and so does
//! a former owner that comes back, which clients may still ask.

use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_protocol::{
    ClusterFile, KeyRange,
    shard_map::{self, DISTRIBUTOR_LOCK_KEY, DistributorLock, Replica, SHARDS, Shard, WRITTEN_OFF},
    status::{NodeClass, NodeStatus, Status},
};

use super::requests::{AdminError, POLL, status};
use crate::{Database, Error, Options, Transaction};

/// The time limit for each transaction. Without the map's own servers, none can finish.
const TIMEOUT: Duration = Duration::from_secs(30);
const SHARDS_PER_TRANSACTION: usize = 50;

/// A plan, which changes nothing until it is carried out.
pub struct WriteOff {
    /// The lost shards, each with its new owner.
    shards: Vec<(Shard, Replica)>,
}

impl WriteOff {
    /// Finds the shards that have no owner up. `None` if there are none.
    pub async fn plan(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<Option<Self>, AdminError> {
        let status = status(database.rpc(), cluster).await?;
        if status.distribution.as_ref().is_none_or(|map| map.copies_min > 0) {
            return Ok(None);
        }
        let up = || status.nodes.iter().filter(|node| node.down_for.is_none());
        let is_lost = |shard: &Shard| {
            shard.owners.iter().all(|owner| up().all(|node| node.info.id != owner.node))
        };
        let find = async |tx: Transaction| {
            let rows: Vec<_> = tx.scan(SHARDS).try_collect().await?;
            let shards = rows.iter().map(|(_, value)| Shard::decode(value));
            shards.collect::<Result<Vec<_>, _>>().map_err(|_| Error::CorruptShardMap)
        };
        let mut lost = as_system(database).run(find).await.map_err(rejected)?;
        lost.retain(is_lost);
        let heirs = up().filter(|node| could_inherit(&status, node)).cycle();
        let shards = Vec::from_iter(lost.into_iter().zip(heirs.map(|node| node.info.replica())));
        Ok((!shards.is_empty()).then_some(Self { shards }))
    }

    /// The keys that are given up, in order.
    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.shards.iter().map(|(shard, _)| &shard.range)
    }

    /// Returns once every key can be read, however long that takes.
    pub async fn carry_out(
        &self,
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<(), AdminError> {
        let database = as_system(database);
        for shards in self.shards.chunks(SHARDS_PER_TRANSACTION) {
            database.run(|tx| hand_over(tx, shards)).await.map_err(rejected)?;
        }
        while !status(database.rpc(), cluster).await.is_ok_and(|status| is_whole(&status)) {
            database.runtime().sleep(POLL).await;
        }
        let finish = async |tx: Transaction| {
            tx.clear_range(WRITTEN_OFF.begin, WRITTEN_OFF.end);
            Ok(())
        };
        database.run(finish).await.map_err(rejected)
    }
}

/// Skips a shard that has changed since the plan was made.
async fn hand_over(tx: Transaction, shards: &[(Shard, Replica)]) -> crate::Result<()> {
    let distributor_lock =
        tx.get(DISTRIBUTOR_LOCK_KEY).await?.and_then(|value| DistributorLock::decode(&value).ok());
    let revision = distributor_lock.ok_or(Error::CorruptShardMap)?.revision + 1;
    tx.set(DISTRIBUTOR_LOCK_KEY, DistributorLock { holder: 0, revision }.encode());
    for (old, heir) in shards {
        let (range, key) = (&old.range, shard_map::shard_key(&old.range.begin));
        if tx.get(&key).await?.and_then(|value| Shard::decode(&value).ok()).as_ref() != Some(old) {
            continue;
        }
        let new = Shard { range: range.clone(), owners: vec![heir.clone()], moving: None };
        tx.set(key, new.encode());
        for server in old.assignees().chain([heir]) {
            tx.clear(shard_map::assignment_key(server.node, &range.begin));
            tx.set(shard_map::stamp_key(server.node), shard_map::encode_number(revision));
        }
        tx.set(shard_map::assignment_key(heir.node, &range.begin), &range.end);
        tx.set(shard_map::written_off_key(&range.begin), shard_map::encode_number(heir.node.0));
        tx.clear_range(&range.begin, &range.end);
    }
    Ok(())
}

fn could_inherit(status: &Status, node: &NodeStatus) -> bool {
    node.info.class != NodeClass::Pipeline
        && node.report.disk_error.is_none()
        && !status.configuration.excluded.contains(&node.info.process.machine)
}

fn is_whole(status: &Status) -> bool {
    status.available && status.distribution.as_ref().is_some_and(|map| map.copies_min > 0)
}

fn as_system(database: &Database) -> Database {
    database.with_options(Options { timeout: Some(TIMEOUT), ..Options::system() })
}

fn rejected(error: Error) -> AdminError {
    AdminError::Rejected(format!("cannot change the shard map: {error}"))
}
