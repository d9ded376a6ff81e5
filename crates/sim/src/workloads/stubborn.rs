//! Sends a commit straight to a proxy, and waits for that proxy's word however long it takes. The
//! shipped client soon asks a newer generation instead, so what a deposed proxy says in the end
//! would otherwise go unchecked.

use ledgerline_protocol::{
    CommitId,
    messages::proxy::{Commit, CommitOutcome},
};

use super::Worker;

pub async fn commit(worker: &Worker) {
    let Worker { database, history, cluster, rng, .. } = worker;
    let view = database.view();
    let known = view.wait_for(|view| {
        let state = &view.as_ref()?.cluster_state;
        Some((state.generation.clone()?, state.run()))
    });
    let (generation, run) = known.await;
    let send = async |mutations| {
        let commit = Commit {
            ordinal: generation.id().ordinal,
            run,
            priority: Default::default(),
            holds_turn: false,
            origin: None,
            tag: None,
            id: CommitId { client: rng.u64(), attempt: 0 },
            read_version: history.version_seen().max(generation.logs.opening.version),
            reads: Default::default(),
            writes: Default::default(),
            mutations,
            bounded_adds: Vec::new(),
        };
        let proxy = rng.pick(&generation.proxies).address;
        database.rpc().call(&proxy, &commit).await.unwrap_or(CommitOutcome::Unknown)
    };
    history.record_commit(cluster.timeline().now(), send).await;
}
