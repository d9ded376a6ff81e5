//! Giving up shards whose every copy is gone, so that the cluster can serve all keys again.
//!
//! One transaction gives such a shard to a single new owner, marks it to be started empty, and
//! deposes the distributor, whose successor makes the other copies in the usual way. The new owner
//! removes the mark as it starts the shard. If it then loses it, only an operator can give it up again.
//!
//! The transaction also clears the range, for a former owner that comes back, which clients may
//! still ask. The new owner clears it once more, and has it from that very version on. So backups
//! and change feeds have exactly what the cluster has.
//!
//! Nothing is given up that can still be reached. The servers themselves are asked what they have,
//! for the plan, and again before each transaction. One that has kept a whole shard from an earlier
//! stay gets it back as it is, with no mark and no clear.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use ledgerline_protocol::{
    Address, ClusterFile, Key, KeyRange, NodeId, key_after,
    messages::{
        control::Identify,
        storage::{Holding, Holdings},
    },
    shard_map::{self, DISTRIBUTOR_LOCK_KEY, DistributorLock, Replica, SHARDS, Shard},
    status::{NodeClass, NodeStatus, Status},
};
use ledgerline_rpc::Rpc;

use super::requests::{AdminError, POLL, call, status};
use crate::{Database, Error, Options, Scan, Transaction};

/// The time limit for each transaction. Without the map's own servers, none can finish.
const TIMEOUT: Duration = Duration::from_secs(30);
const SHARDS_PER_TRANSACTION: usize = 50;
const SHARDS_ASKED_AT_ONCE: usize = 256;
/// How long a server that status calls down gets to show that it is not.
const SILENCE: Duration = Duration::from_secs(1);

/// A plan, which changes nothing until it is carried out.
pub struct WriteOff {
    shards: Vec<Handover>,
    nodes: Vec<Address>,
}

/// A shard that has lost its owners, and its new one.
struct Handover {
    shard: Shard,
    heir: Replica,
    /// Nothing, or what the heir has kept.
    left: Left,
}

impl WriteOff {
    /// Finds the shards of which no server that is up has anything, or which only a former owner has. `None` if there are none.
    pub async fn plan(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<Option<Self>, AdminError> {
        let (status, shards) = survey(database, cluster).await?;
        let heirs = status.nodes.iter().filter(|node| could_inherit(&status, node));
        let heirs = heirs.map(|node| node.info.replica());
        let mut in_turn = heirs.clone().cycle();
        let shards = Vec::from_iter(shards.into_iter().filter_map(|(shard, left)| {
            let heir = match &left {
                Left::Nothing => in_turn.next()?,
                Left::Kept(keeper) => heirs.clone().find(|heir| heir.address == *keeper)?,
                Left::Perhaps(_) | Left::Whole => return None,
            };
            Some(Handover { shard, heir, left })
        }));
        if shards.is_empty() {
            return Ok(None);
        }
        let up = status.nodes.iter().filter(|node| node.down_for.is_none());
        let nodes = up.map(|node| node.info.process.address.clone()).collect();
        Ok(Some(Self { shards, nodes }))
    }

    /// The nodes for whose sake a shard is not given up, although it has no whole copy: they have a
    /// part of it, or cannot say.
    pub async fn obstacles(
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<BTreeSet<Address>, AdminError> {
        let (_, shards) = survey(database, cluster).await?;
        let holder = |(_, left)| match left {
            Left::Perhaps(holder) | Left::Kept(holder) => Some(holder),
            Left::Nothing | Left::Whole => None,
        };
        Ok(shards.into_iter().filter_map(holder).collect())
    }

    /// The nodes that have said what they hold. Any other may have the last copy, unless it is gone.
    pub fn nodes(&self) -> &[Address] {
        &self.nodes
    }

    /// The keys that a former owner gets back, in order, each with its address.
    pub fn given_back(&self) -> impl Iterator<Item = (&KeyRange, &Address)> {
        let kept = self.shards.iter().filter(|it| it.left != Left::Nothing);
        kept.map(|it| (&it.shard.range, &it.heir.address))
    }

    /// The keys that are given up, in order.
    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.shards.iter().filter(|it| it.left == Left::Nothing).map(|it| &it.shard.range)
    }

    /// Returns once every key can be read, however long that takes. Fails if some copy has come back
    /// since the plan was made.
    pub async fn carry_out(
        &self,
        database: &Database,
        cluster: &ClusterFile,
    ) -> Result<(), AdminError> {
        let (database, rpc) = (as_system(database), database.rpc());
        let mut servers = Servers::new(rpc);
        servers.seek(self.shards.iter().map(|it| &it.shard)).await;
        for (index, shards) in self.shards.chunks(SHARDS_PER_TRANSACTION).enumerate() {
            servers.add(&status(rpc, cluster).await?);
            let due = if index == 0 { &self.shards[..] } else { shards };
            let left = servers.ask(due.iter().map(|it| &it.shard)).await;
            if left.iter().zip(due).any(|(left, planned)| *left != planned.left)
                || !database.run(|tx| hand_over(tx, shards)).await.map_err(rejected)?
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

/// What is left of a shard, on the servers that are up.
#[derive(PartialEq, Eq)]
enum Left {
    Nothing,
    /// The server at this address has a part of it, or cannot say.
    Perhaps(Address),
    /// The server at this address has all of it, although the map no longer says so.
    Kept(Address),
    Whole,
}

/// Every shard with what is left of it, unless status knows of a copy of each.
async fn survey(
    database: &Database,
    cluster: &ClusterFile,
) -> Result<(Status, Vec<(Shard, Left)>), AdminError> {
    let status = status(database.rpc(), cluster).await?;
    if status.distribution.as_ref().is_none_or(|map| map.copies_min > 0) {
        return Ok((status, Vec::new()));
    }
    let read = async |tx: Transaction| {
        let rows: Vec<_> = tx.scan(SHARDS).try_collect().await?;
        let shards = rows.iter().map(|(_, value)| Shard::decode(value));
        shards.collect::<Result<Vec<_>, _>>().map_err(|_| Error::CorruptShardMap)
    };
    let shards = as_system(database).run(read).await.map_err(rejected)?;
    let mut servers = Servers::new(database.rpc());
    servers.add(&status);
    servers.seek(shards.iter()).await;
    let left = servers.ask(shards.iter()).await;
    Ok((status, shards.into_iter().zip(left).collect()))
}

/// The servers that are up.
struct Servers<'a> {
    rpc: &'a Rpc,
    addresses: BTreeMap<NodeId, Address>,
}

impl<'a> Servers<'a> {
    fn new(rpc: &'a Rpc) -> Self {
        Self { rpc, addresses: BTreeMap::new() }
    }

    fn add(&mut self, status: &Status) {
        let up = status.nodes.iter().filter(|node| node.down_for.is_none());
        self.addresses.extend(up.map(|node| (node.info.id, node.info.process.address.clone())));
    }

    /// Adds those of the shards' servers that answer, although the controller may not hear them.
    async fn seek(&mut self, shards: impl Iterator<Item = &Shard>) {
        let missing = shards.flat_map(Shard::assignees);
        let missing = missing.filter(|server| !self.addresses.contains_key(&server.node));
        let addresses = BTreeSet::from_iter(missing.map(|server| &server.address));
        let ask = |address| self.rpc.runtime().timeout(SILENCE, self.rpc.call(address, &Identify));
        let found = join_all(addresses.into_iter().map(ask)).await.into_iter().flatten().flatten();
        self.addresses.extend(found.map(|it| (it.info.id, it.info.process.address)));
    }

    async fn ask(&self, shards: impl Iterator<Item = &Shard>) -> Vec<Left> {
        let answers = stream::iter(shards).map(|shard| self.left_of(shard));
        answers.buffered(SHARDS_ASKED_AT_ONCE).collect().await
    }

    async fn left_of(&self, shard: &Shard) -> Left {
        let address = |server: &Replica| self.addresses.get(&server.node);
        for server in shard.assignees().filter_map(address) {
            if self.holds(server, shard.range.clone()).await == Some(true) {
                return Left::Whole;
            }
        }
        // A node that has been away keeps what nobody else serves, and a clear would reach it too.
        let ask = async |server| (server, self.holds(server, shard.range.clone()).await);
        let answers = join_all(self.addresses.values().map(ask)).await;
        let first = |answer| answers.iter().find(|it| it.1 == answer).map(|it| it.0.clone());
        if let Some(left) = first(Some(true)).map(Left::Kept).or(first(None).map(Left::Perhaps)) {
            return left;
        }
        // Earlier builds deny a range of which they have a part. A copy that was cut short has an end.
        for owner in shard.owners.iter().filter_map(address) {
            for end in ends_of(&shard.range) {
                if self.holds(owner, end).await != Some(false) {
                    return Left::Perhaps(owner.clone());
                }
            }
        }
        Left::Nothing
    }

    /// Whether the server has all of `range` or nothing. `None` if it has a part, or cannot say.
    async fn holds(&self, server: &Address, range: KeyRange) -> Option<bool> {
        let report = call(self.rpc, server, &Holdings { within: range.clone() }).await.ok()?;
        match report.holding(&range) {
            Holding::Whole { .. } => Some(true),
            Holding::Partial | Holding::Unknown => None,
            Holding::Salvageable | Holding::None => Some(false),
        }
    }
}

/// The first key of a range, and a sliver before its end.
fn ends_of(KeyRange { begin, end }: &KeyRange) -> [KeyRange; 2] {
    let near_end = match end.split_last() {
        Some((&last @ 1.., rest)) => [rest, &[last - 1], &[0xff; 8]].concat(),
        _ => end[..end.len().saturating_sub(1)].to_vec(),
    };
    [KeyRange::single(begin), KeyRange::new(Key::from(near_end).max(begin.clone()), end.clone())]
}

/// Changes nothing, and says so, if some shard has got other owners or bounds since the plan was made.
async fn hand_over(tx: Transaction, shards: &[Handover]) -> crate::Result<bool> {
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
    for (old, Handover { heir, left, .. }) in now.iter().zip(shards) {
        let range = &old.range;
        let new = Shard { range: range.clone(), owners: vec![heir.clone()], moving: None };
        tx.set(shard_map::shard_key(&range.begin), new.encode());
        for server in old.assignees().chain([heir]) {
            tx.clear(shard_map::assignment_key(server.node, &range.begin));
            tx.set(shard_map::stamp_key(server.node), shard_map::encode_number(revision));
        }
        tx.set(shard_map::assignment_key(heir.node, &range.begin), &range.end);
        let mark = shard_map::written_off_key(&range.begin);
        if *left == Left::Nothing {
            tx.set(mark, shard_map::encode_number(heir.node.0));
            tx.clear_range(&range.begin, &range.end);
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

async fn shard_at(tx: &Transaction, key: &[u8]) -> crate::Result<Shard> {
    let scan = Scan::new(SHARDS.begin, key_after(&shard_map::shard_key(key))).reverse().limit(1);
    let row = tx.get_range(scan).await?.rows.pop();
    row.and_then(|(_, value)| Shard::decode(&value).ok()).ok_or(Error::CorruptShardMap)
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

fn as_system(database: &Database) -> Database {
    database.with_options(Options { timeout: Some(TIMEOUT), ..Options::system() })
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
