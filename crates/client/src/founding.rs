//! Choosing the founding to join, for a client or for a node with an empty disk.
//!
//! A cluster file may have been used for several foundings, and nodes of an earlier one may still
//! run. The first node to speak could be one of those, and after `force-recover` they are often the
//! majority. So a newcomer first rules out each founding that is stopped by any that it has heard of
//! (see [`ledgerline_protocol::lineage`]). Of the rest, it joins the one that most of its seeds belong
//! to: they are what its operator pointed it at.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address, Founding, FoundingId, Standing, messages::control::GetFounding,
};
use ledgerline_rpc::Rpc;

const SEEDS_ASKED_MAX: usize = 5;
/// How long silent seeds are waited for, while those that have answered are no majority.
const TIMEOUT: Duration = Duration::from_millis(300);
/// After a majority, the rest get as long again and this much more. One of them may know a successor.
const GRACE: Duration = Duration::from_millis(10);
/// An answer that comes too late for the choice can still stop the process.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// The founding of most of the seeds that answer, among those that may be joined, or failing that the
/// `offered` one, if that may be.
pub async fn of_seeds(
    rpc: &Rpc,
    seeds: &[Address],
    offered: Option<&Founding>,
) -> Option<FoundingId> {
    let (runtime, identity) = (rpc.runtime(), rpc.cluster_identity());
    offered.inspect(|founding| identity.hear_of(founding));
    look_up_any(rpc, seeds).await;
    let asked = voters(seeds).map(|seed| rpc.seed(seed).call(&GetFounding));
    let mut answers: FuturesUnordered<_> = asked.collect();
    let (majority, mut votes) = (answers.len() / 2 + 1, BTreeMap::<_, usize>::new());
    let may_join = |id| why_not_join(rpc, id).is_none();
    let (began, mut limit) = (runtime.now(), TIMEOUT);
    while let Ok(Some(answer)) =
        runtime.timeout(limit.saturating_sub(runtime.now() - began), answers.next()).await
    {
        if let Ok(Some(standing)) = answer {
            identity.hear(&standing);
            *votes.entry(standing.founding.id).or_default() += 1;
            limit = match votes.iter().any(|(&id, &count)| count >= majority && may_join(id)) {
                true => limit.min(2 * (runtime.now() - began) + GRACE),
                false => TIMEOUT,
            };
        }
    }
    if !answers.is_empty() {
        let rpc = rpc.clone();
        runtime.spawn(async move {
            let hear_all = async {
                while let Some(answer) = answers.next().await {
                    answer.iter().flatten().for_each(|it| rpc.cluster_identity().hear(it));
                }
            };
            _ = rpc.runtime().timeout(LATE_ANSWER_TIMEOUT, hear_all).await;
        });
    }
    let offered = offered.map(|founding| (founding.id, 0));
    let candidates = votes.into_iter().chain(offered).filter(|&(id, _)| may_join(id));
    candidates.max_by_key(|&(_, count)| count).map(|(founding, _)| founding)
}

/// The seeds that [`of_seeds`] asks.
pub(crate) fn voters(seeds: &[Address]) -> impl Iterator<Item = &Address> {
    seeds.iter().take(SEEDS_ASKED_MAX)
}

/// The standing of each node at `addresses` that answers promptly, whatever its founding.
pub async fn survey(rpc: &Rpc, addresses: &[Address]) -> BTreeMap<Address, Standing> {
    let rpc = &rpc.unaffiliated();
    let answers = addresses.iter().map(async |address| {
        rpc.runtime().look_up(address).await;
        let answer = rpc.runtime().timeout(TIMEOUT, rpc.call(address, &GetFounding));
        Some((address.clone(), answer.await.ok()?.ok()??))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// Why no newcomer may join founding `id`, by all that this process has heard.
pub(crate) fn why_not_join(rpc: &Rpc, id: FoundingId) -> Option<String> {
    let standing = rpc.cluster_identity().standing_of(id);
    let read_out = || format!("history {id} is being read out, and takes only `--history {id}`");
    standing.why_stopped().or_else(|| standing.founding.is_read_out().then(read_out))
}

/// Begins to look up all the seeds' names, and waits until one is known, or none can be.
pub(crate) async fn look_up_any(rpc: &Rpc, seeds: &[Address]) {
    let look_ups = seeds.iter().map(|seed| rpc.runtime().look_up(seed));
    FuturesUnordered::from_iter(look_ups).any(std::future::ready).await;
}

/// Joins the founding that [`of_seeds`] finds, if any, unless `rpc` has joined already.
pub(crate) async fn join(rpc: &Rpc, seeds: &[Address], offered: Option<&Founding>) {
    if rpc.founding().is_none()
        && let Some(founding) = of_seeds(rpc, seeds, offered).await
    {
        rpc.cluster_identity().join(founding);
    }
}
