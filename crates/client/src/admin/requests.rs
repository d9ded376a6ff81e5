//! An operator's requests to the nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address, ClusterFile, ClusterState, Coordinators, Machine, View,
    limits::COPIES,
    messages::{
        Call, ForAnyNode,
        control::{
            Configure, ConfirmStart, DeclareLost, FollowView, GetMetrics, GetStatus, Identify,
            Learn,
        },
    },
    metrics::NodeMetrics,
    spread,
    status::{NodeInfo, Status},
};
use ledgerline_rpc::{Rpc, RpcError};

use crate::founding;

const TIME_LIMIT: Duration = Duration::from_secs(4);
/// How long a first answer waits for a better one.
const SECOND_OPINION: Duration = Duration::from_millis(300);
const CONFIGURE_TIMEOUT: Duration = Duration::from_secs(10);
const METRICS_TIMEOUT: Duration = Duration::from_millis(700);
/// How often a command that waits for the cluster looks again.
pub(super) const POLL: Duration = Duration::from_millis(250);
const CONFIGURE_RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    #[error("the cluster has been founded already")]
    AlreadyFounded,
    #[error(
        "meanwhile a seed has joined an earlier founding, some of whose nodes still run. To start \
         afresh, stop all nodes and erase their data folders"
    )]
    JoinedAnother,
    #[error("the cluster file's nodes span {0} machines, and a cluster needs at least {COPIES}")]
    TooFewMachines(usize),
    #[error("{address} {reason}")]
    Unreachable { address: Address, reason: RpcError },
    #[error("no controller answered, so the change may not have been made: see `status`")]
    NoController,
    #[error("{0}")]
    Rejected(String),
}

/// Makes a cluster of the nodes that the file names. All must be up, and none may be part of one.
pub async fn found(rpc: &Rpc, cluster: &ClusterFile) -> Result<(), AdminError> {
    let identities =
        join_all(cluster.seeds.iter().map(|seed| call_seed(rpc, seed, &Identify))).await;
    if identities.iter().flatten().any(|identity| identity.founding.is_some()) {
        return Err(AdminError::AlreadyFounded);
    }
    let identities = identities.into_iter().collect::<Result<Vec<_>, _>>()?;
    let nodes = identities.iter().map(|it| &it.info);
    let first = ClusterState::first(appoint(0, nodes.clone())?);
    let newest = nodes.map(|node| node.release.protocols.newest);
    let cluster_version = newest.min().expect("there are coordinators");
    let learn = Learn(Arc::new(ClusterState { cluster_version, ..first }));
    let joined = join_all(cluster.seeds.iter().map(|seed| call_seed(rpc, seed, &learn))).await;
    if joined.contains(&Ok(false)) {
        return Err(AdminError::JoinedAnother);
    }
    // One node that has learned the cluster state is enough: it tells the others.
    any_success(joined).map(drop)
}

/// The first of `nodes` that are on different machines, as coordinators, spread over the zones.
pub(super) fn appoint<'a>(
    epoch: u64,
    nodes: impl Iterator<Item = &'a NodeInfo>,
) -> Result<Coordinators, AdminError> {
    let mut machines = BTreeSet::new();
    let nodes = nodes.filter(|info| machines.insert(&info.process.machine));
    let coordinators =
        Coordinators::new(epoch, spread(nodes).into_iter().take(Coordinators::WANTED));
    match coordinators.members.len() {
        count if count < COPIES => Err(AdminError::TooFewMachines(count)),
        _ => Ok(coordinators),
    }
}

/// The controller's account, or if there is none, that of the best-informed node that answers.
pub async fn status(rpc: &Rpc, cluster: &ClusterFile) -> Result<Status, AdminError> {
    founding::join(rpc, &cluster.seeds, None).await;
    let request = GetStatus { forwarded: false };
    // The first request finds out that its connection led to a node that has since restarted,
    // or which protocol version to use.
    let ask = async |seed| match rpc.seed(seed).call(&request).await {
        Err(RpcError::Lost | RpcError::Refused(_)) => rpc.seed(seed).call(&request).await,
        answer => answer,
    };
    let answers = cluster.seeds.iter().map(|seed| answer_of(rpc, seed, ask(seed)));
    let rank = |status: &Status| {
        let is_informed =
            !status.waiting_for.as_ref().is_some_and(|it| it.starts_with(Status::DECLARED_LOST));
        (status.available, status.generation, is_informed, status.nodes.len())
    };
    best_answer(rpc, answers, |status| status.available && status.waiting_for.is_none(), rank).await
}

/// Like [`status`], but asks again for a moment while the answer [is only hopeful](Status::is_only_hopeful).
pub async fn settled_status(rpc: &Rpc, cluster: &ClusterFile) -> Result<Status, AdminError> {
    let deadline = rpc.runtime().now() + TIME_LIMIT;
    loop {
        let seen = status(rpc, cluster).await?;
        if !seen.is_only_hopeful() || rpc.runtime().now() >= deadline {
            return Ok(seen);
        }
        rpc.runtime().sleep(POLL).await;
    }
}

/// The machine of each node in the cluster file that runs. A seed may be another name than its node's address.
pub async fn machines_of_seeds(rpc: &Rpc, cluster: &ClusterFile, status: &Status) -> Vec<Machine> {
    let machine_of = async |seed: &Address| match status
        .nodes
        .iter()
        .find(|node| node.info.process.address == *seed)
    {
        Some(node) => node.down_for.is_none().then(|| node.info.process.machine.clone()),
        None => {
            let answer = rpc.runtime().timeout(METRICS_TIMEOUT, call_seed(rpc, seed, &Identify));
            Some(answer.await.ok()?.ok()?.info.process.machine)
        }
    };
    join_all(cluster.seeds.iter().map(machine_of)).await.into_iter().flatten().collect()
}

/// What each node that is up has counted. Those that do not answer promptly are left out.
pub async fn metrics(rpc: &Rpc, status: &Status) -> BTreeMap<Address, NodeMetrics> {
    let up = status.nodes.iter().filter(|node| node.down_for.is_none());
    let answers = up.map(|node| async {
        let address = &node.info.process.address;
        let answer = rpc.runtime().timeout(METRICS_TIMEOUT, rpc.call(address, &GetMetrics)).await;
        Some((address.clone(), answer.ok()?.ok()?))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// Returns once the change is chosen. Every change is safe to repeat.
pub async fn configure(
    rpc: &Rpc,
    cluster: &ClusterFile,
    change: Configure,
) -> Result<(), AdminError> {
    let persist = async {
        loop {
            if let Some(controller) = newest_view(rpc, cluster).await?.controller {
                match call(rpc, &controller, &change).await {
                    Ok(verdict) => return verdict.map_err(AdminError::Rejected),
                    Err(error @ AdminError::Unreachable { reason: RpcError::Refused(_), .. }) => {
                        return Err(error);
                    }
                    Err(_) => {}
                }
            }
            rpc.runtime().sleep(CONFIGURE_RETRY).await;
        }
    };
    founding::look_up_any(rpc, &cluster.seeds).await;
    let outcome = rpc.runtime().timeout(CONFIGURE_TIMEOUT, persist).await;
    outcome.unwrap_or(Err(AdminError::NoController))
}

/// Tells every node that can be reached to stop waiting for `machine`. Returns how many were told.
pub(super) async fn declare_lost(
    rpc: &Rpc,
    cluster: &ClusterFile,
    machine: Machine,
) -> Result<usize, AdminError> {
    let (nodes, request) = (known_nodes(rpc, cluster).await, DeclareLost(machine));
    any_success(join_all(nodes.iter().map(|node| call(rpc, node, &request))).await)
}

/// Tells the coordinators that those with empty disks have lost them, and were not retired. Returns how many of
/// them were waiting to vote.
pub async fn confirm_start(rpc: &Rpc, cluster: &ClusterFile) -> Result<usize, AdminError> {
    let view = newest_view(rpc, cluster).await?;
    let members = view.cluster_state.coordinators.addresses();
    let replies = join_all(members.map(|member| call(rpc, member, &ConfirmStart))).await;
    let waiting = replies.iter().filter(|reply| **reply == Ok(true)).count();
    any_success(replies).map(|_| waiting)
}

pub(super) async fn known_nodes(rpc: &Rpc, cluster: &ClusterFile) -> BTreeSet<Address> {
    directory(rpc, cluster).await.into_keys().collect()
}

/// Addresses of nodes, each with the machines that have been known to use it. A seed may have none.
pub(super) type Directory = BTreeMap<Address, BTreeSet<Machine>>;

/// Every node that the cluster file, the cluster state, the controller or the shard map names.
pub(super) async fn directory(rpc: &Rpc, cluster: &ClusterFile) -> Directory {
    let mut known = Directory::from_iter(cluster.seeds.iter().map(|it| (it.clone(), [].into())));
    let mut add = |address: &Address, machine: Option<&Machine>| {
        known.entry(address.clone()).or_default().extend(machine.cloned());
    };
    let (view, status) = futures::join!(newest_view(rpc, cluster), status(rpc, cluster));
    if let Ok(View { cluster_state, controller, .. }) = view {
        let logs = cluster_state.log_sets().flat_map(|logs| logs.teams.iter().flatten());
        cluster_state.processes().chain(logs).for_each(|it| add(&it.address, Some(&it.machine)));
        controller.iter().for_each(|address| add(address, None));
    }
    if let Ok(Status { nodes, missing, distribution, silent_keepers, .. }) = &status {
        silent_keepers.iter().for_each(|it| add(&it.address, Some(&it.machine)));
        let processes = nodes.iter().map(|node| &node.info.process).chain(missing);
        processes.for_each(|it| add(&it.address, Some(&it.machine)));
        let servers = distribution.iter().flat_map(|map| &map.servers_in_use);
        servers.for_each(|it| add(&it.address, Some(&it.machine)));
    }
    known
}

/// The newest view that any node in the cluster file has.
pub async fn newest_view(rpc: &Rpc, cluster: &ClusterFile) -> Result<View, AdminError> {
    founding::join(rpc, &cluster.seeds, None).await;
    let views = cluster.seeds.iter().map(|seed| async move {
        answer_of(rpc, seed, async { rpc.seed(seed).stream(&FollowView).next().await }).await
    });
    let view = best_answer(rpc, views, |_| false, View::recency).await?;
    rpc.cluster_identity().raise_cluster_version(view.cluster_state.cluster_version);
    Ok(view)
}

pub(super) async fn call<R: Call>(
    rpc: &Rpc,
    to: &Address,
    request: &R,
) -> Result<R::Reply, AdminError> {
    answer_of(rpc, to, async { rpc.call(to, request).await }).await
}

/// Asks whichever node `seed` leads to.
pub(super) async fn call_seed<R: Call + ForAnyNode>(
    rpc: &Rpc,
    seed: &Address,
    request: &R,
) -> Result<R::Reply, AdminError> {
    answer_of(rpc, seed, async { rpc.seed(seed).call(request).await }).await
}

/// `reply` must not send its request until it is polled, by when the name has been looked up.
async fn answer_of<T>(
    rpc: &Rpc,
    address: &Address,
    reply: impl Future<Output = Result<T, RpcError>>,
) -> Result<T, AdminError> {
    rpc.runtime().look_up(address).await;
    let reply = rpc.runtime().timeout(TIME_LIMIT, reply).await.unwrap_or(Err(RpcError::Lost));
    reply.map_err(|reason| AdminError::Unreachable { address: address.clone(), reason })
}

/// The first answer that `suffices`, or else the highest in `rank` of those that come promptly.
async fn best_answer<T, K: Ord>(
    rpc: &Rpc,
    answers: impl Iterator<Item = impl Future<Output = Result<T, AdminError>>>,
    suffices: impl Fn(&T) -> bool,
    rank: impl Fn(&T) -> K,
) -> Result<T, AdminError> {
    let mut answers: FuturesUnordered<_> = answers.collect();
    let mut errors = Vec::new();
    let mut best = loop {
        match answers.next().await {
            Some(Ok(answer)) => break answer,
            Some(Err(error)) => errors.push(error),
            None => return Err(most_telling(errors)),
        }
    };
    let improve = async {
        while !suffices(&best) {
            match answers.next().await {
                Some(Ok(answer)) if rank(&answer) > rank(&best) => best = answer,
                Some(_) => {}
                None => break,
            }
        }
    };
    _ = rpc.runtime().timeout(SECOND_OPINION, improve).await;
    Ok(best)
}

pub(super) fn any_success<T>(results: Vec<Result<T, AdminError>>) -> Result<usize, AdminError> {
    match results.iter().flatten().count() {
        0 => Err(most_telling(results.into_iter().filter_map(Result::err).collect())),
        successes => Ok(successes),
    }
}

/// A refusal gives a reason, which silence does not.
fn most_telling(errors: Vec<AdminError>) -> AdminError {
    let is_silence = |error: &AdminError| {
        !matches!(error, AdminError::Unreachable { reason: RpcError::Refused(_), .. })
    };
    errors.into_iter().min_by_key(is_silence).unwrap_or(AdminError::TooFewMachines(0))
}

/// Sends `change` in the newest version that the `controller` speaks. Nobody stores a change, and its new fields are needed
/// before an upgrade is finalized.
pub async fn send_change(
    rpc: &Rpc,
    controller: &Address,
    change: &Configure,
) -> Result<Result<(), String>, RpcError> {
    let peer = rpc.peer(controller);
    peer.ping().await?;
    peer.report(change).await
}
