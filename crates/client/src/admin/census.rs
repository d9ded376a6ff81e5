//! What is left of each shard, by the word of the nodes themselves and whatever the shard map says.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, KeyRange, NodeId, Version, key_after,
    messages::{
        control::Identify,
        storage::{Get, Holding, Holdings, HoldingsReport, ReadError},
    },
    shard_map::{Replica, SHARDS, Shard},
    status::Status,
};
use ledgerline_rpc::Rpc;

use super::requests::{AdminError, call, directory, status};
use crate::{Database, Error, Options, Scan, Transaction};

/// The time limit for each transaction. Without the map's own servers, none can finish.
const TIMEOUT: Duration = Duration::from_secs(30);
const PAGE_SHARDS: usize = 4096;
/// How long a node that status does not call up gets to answer. One that does not is left out, and
/// must pass the [test of life](super::Liveness) before anything is given up.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The best that is left of a shard, from the worst to the best.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Left {
    Nothing,
    /// These nodes may have some rows, in stores that serve nothing.
    Salvageable(Vec<Replica>),
    /// Some of these nodes cannot say what they have or have not caught up, and the others have a part.
    Perhaps(Vec<Replica>),
    /// Each of these nodes has a part.
    Parts(Vec<Replica>),
    /// This node has all of it, although the map no longer says so.
    Kept(Replica),
    /// An owner or a destination has all of it.
    Whole,
}

impl Left {
    /// Whether no running store has any of the shard, so that it may be given up.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Nothing | Self::Salvageable(_))
    }

    /// The nodes with something that the map does not know of, or that is less than a copy.
    pub fn keepers(&self) -> &[Replica] {
        match self {
            Self::Nothing | Self::Whole => &[],
            Self::Salvageable(nodes) | Self::Perhaps(nodes) | Self::Parts(nodes) => nodes,
            Self::Kept(node) => std::slice::from_ref(node),
        }
    }
}

/// Every shard that has no whole copy where the map puts it, with what is left of it.
pub struct Census {
    pub shards: Vec<(Shard, Left)>,
    pub(super) status: Status,
    pub(super) nodes: Nodes,
}

impl Census {
    /// Asks nobody while status knows of a copy of each shard.
    pub async fn take(database: &Database, cluster: &ClusterFile) -> Result<Self, AdminError> {
        let rpc = database.rpc();
        let status = status(rpc, cluster).await?;
        if status.distribution.as_ref().is_none_or(|map| map.copies_min > 0) {
            return Ok(Self { shards: Vec::new(), status, nodes: Nodes::default() });
        }
        let shards = read_map(&as_system(database)).await.map_err(unreadable)?;
        let nodes = Nodes::find(rpc, cluster, &status).await;
        let left = nodes.ask(rpc, &Vec::from_iter(&shards)).await;
        let shards = shards.into_iter().zip(left).filter(|(_, left)| *left != Left::Whole);
        Ok(Self { shards: shards.collect(), status, nodes })
    }
}

#[derive(Default)]
pub(super) struct Nodes {
    running: BTreeMap<Address, Replica>,
    /// The newest version that status has shown.
    present: Version,
}

impl Nodes {
    /// Includes those that answer although the controller does not hear them.
    pub async fn find(rpc: &Rpc, cluster: &ClusterFile, status: &Status) -> Self {
        let mut nodes = Self::default();
        nodes.add(status);
        let mut others = directory(rpc, cluster).await;
        others.retain(|address, _| !nodes.running.contains_key(address));
        let ask = |at| rpc.runtime().timeout(ROLL_CALL_TIMEOUT, rpc.seed(at).call(&Identify));
        let found = join_all(others.keys().map(ask)).await.into_iter().flatten().flatten();
        nodes.running.extend(found.map(|it| (it.info.process.address.clone(), it.info.replica())));
        nodes
    }

    pub fn add(&mut self, status: &Status) {
        self.present = self.present.max(status.version);
        let up = status.nodes.iter().filter(|node| node.down_for.is_none());
        self.running
            .extend(up.map(|node| (node.info.process.address.clone(), node.info.replica())));
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.running.keys().cloned().collect()
    }

    /// What is left of each of `shards`, which are in order. Each node is asked once.
    pub async fn ask(&self, rpc: &Rpc, shards: &[&Shard]) -> Vec<Left> {
        let (Some(first), Some(last)) = (shards.first(), shards.last()) else { return Vec::new() };
        let within = KeyRange::new(first.range.begin.clone(), last.range.end.clone());
        let request = &Holdings { within };
        let ask = async |node: &Replica| {
            let report = call(rpc, &node.address, request).await.ok();
            report.filter(|report| report.inventory.node == node.node)
        };
        let reports = join_all(self.running.values().map(ask)).await;
        let reports = Vec::from_iter(self.running.values().zip(reports));
        let mut behind = BTreeSet::new();
        loop {
            let left = Vec::from_iter(shards.iter().map(|shard| left_of(shard, &reports, &behind)));
            let lagging = left.iter().zip(shards).map(async |(left, shard)| match left {
                Left::Kept(node) if self.is_behind(rpc, node, shard).await => Some(node.node),
                _ => None,
            });
            let lagging = Vec::from_iter(join_all(lagging).await.into_iter().flatten());
            if lagging.is_empty() {
                return left;
            }
            behind.extend(lagging);
        }
    }

    /// A keeper that never catches up could neither serve its shard nor have it copied.
    async fn is_behind(&self, rpc: &Rpc, keeper: &Replica, shard: &Shard) -> bool {
        let get = Get { version: self.present, key: shard.range.begin.clone() };
        matches!(call(rpc, &keeper.address, &get).await, Ok(Err(ReadError::Behind(_))) | Err(_))
    }
}

fn left_of(
    shard: &Shard,
    reports: &[(&Replica, Option<HoldingsReport>)],
    behind: &BTreeSet<NodeId>,
) -> Left {
    let assignees = BTreeSet::from_iter(shard.assignees().map(|server| server.node));
    let (mut whole, mut partial, mut salvageable) = (None, Vec::new(), Vec::new());
    let mut is_in_doubt = false;
    for &(node, ref report) in reports {
        let holding = match report.as_ref().map(|it| it.holding(&shard.range)) {
            Some(Holding::Whole { .. })
                if behind.contains(&node.node) && !assignees.contains(&node.node) =>
            {
                Holding::Unknown
            }
            holding => holding.unwrap_or(Holding::Unknown),
        };
        is_in_doubt |= holding == Holding::Unknown;
        match holding {
            Holding::Whole { .. } if assignees.contains(&node.node) => return Left::Whole,
            Holding::Whole { .. } => _ = whole.get_or_insert(node),
            Holding::Partial | Holding::Unknown => partial.push(node.clone()),
            Holding::Salvageable => salvageable.push(node.clone()),
            Holding::None => {}
        }
    }
    match whole {
        Some(keeper) => Left::Kept(keeper.clone()),
        None if is_in_doubt => Left::Perhaps(partial),
        None if !partial.is_empty() => Left::Parts(partial),
        None if !salvageable.is_empty() => Left::Salvageable(salvageable),
        None => Left::Nothing,
    }
}

/// A long map outlasts a read version, so each page has its own. A plan is checked again as it is carried out.
async fn read_map(database: &Database) -> Result<Vec<Shard>, Error> {
    let (mut shards, mut begin) = (Vec::new(), SHARDS.begin);
    loop {
        let page = Scan::new(begin, SHARDS.end).limit(PAGE_SHARDS);
        let rows = database.run(|tx: Transaction| tx.get_range(page.clone())).await?.rows;
        let Some((last, _)) = rows.last() else { return Ok(shards) };
        begin = key_after(last);
        for (_, value) in &rows {
            shards.push(Shard::decode(value).map_err(|_| Error::CorruptShardMap)?);
        }
    }
}

pub(super) fn as_system(database: &Database) -> Database {
    database.with_options(Options { timeout: Some(TIMEOUT), ..Options::system() })
}

fn unreadable(error: Error) -> AdminError {
    AdminError::Rejected(format!("cannot read the shard map: {error}"))
}
