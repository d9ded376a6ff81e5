//! Choosing the founding to join, for a client or for a node with an empty disk.
//!
//! A cluster file may have been used for several foundings, and nodes of an earlier one may still
//! run. The first node to speak could be one of those. So a newcomer joins the founding that most of
//! its seeds belong to: they are what its operator pointed it at.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{Address, FoundingId, messages::control::GetFounding};
use ledgerline_rpc::Rpc;

const SEEDS_ASKED_MAX: usize = 5;
/// How long silent seeds are waited for, while those that have answered are no majority.
const TIMEOUT: Duration = Duration::from_millis(300);

/// The founding of most of the seeds that answer. `None` if none of them has joined any.
pub async fn of_seeds(rpc: &Rpc, seeds: &[Address]) -> Option<FoundingId> {
    look_up_any(rpc, seeds).await;
    let asked = seeds.iter().take(SEEDS_ASKED_MAX).map(|seed| rpc.call(seed, &GetFounding));
    let mut answers: FuturesUnordered<_> = asked.collect();
    let (majority, mut votes) = (answers.len() / 2 + 1, BTreeMap::<_, usize>::new());
    let count = async {
        while votes.values().all(|&count| count < majority)
            && let Some(answer) = answers.next().await
        {
            if let Ok(Some(founding)) = answer {
                *votes.entry(founding).or_default() += 1;
            }
        }
    };
    _ = rpc.runtime().timeout(TIMEOUT, count).await;
    votes.into_iter().max_by_key(|&(_, count)| count).map(|(founding, _)| founding)
}

/// Begins to look up all the seeds' names, and waits until one is known, or none can be.
pub(crate) async fn look_up_any(rpc: &Rpc, seeds: &[Address]) {
    let look_ups = seeds.iter().map(|seed| rpc.runtime().look_up(seed));
    FuturesUnordered::from_iter(look_ups).any(std::future::ready).await;
}

/// Joins the seeds' founding, or failing that the `offered` one, unless `rpc` has joined already.
pub(crate) async fn join(rpc: &Rpc, seeds: &[Address], offered: Option<FoundingId>) {
    if rpc.founding().is_none()
        && let Some(founding) = of_seeds(rpc, seeds).await.or(offered)
    {
        rpc.cluster_identity().join(founding);
    }
}
