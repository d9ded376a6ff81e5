//! How a decision and its payloads become a batch.
//!
//! Every log of a team must make the same one. A [spooled](super::spool) batch is made again whenever it is read, so
//! this is also a part of the stored format.

use ledgerline_protocol::{
    MutationsBuilder, Versionstamp,
    messages::log::{Batch, ChunkedCommit, Decision, Payload, StagedChunk},
};

/// The transactions that were not aborted, with their versionstamps filled in. `None` if a payload
/// is malformed.
pub fn assemble(decision: &Decision, mut payloads: Vec<Payload>) -> Option<Batch> {
    let Decision { batch_id, ref aborted, .. } = *decision;
    assert!(aborted.is_sorted(), "a search would miss an aborted transaction");
    let commits_at = |index: &u16| aborted.binary_search(index).is_err();
    let chunked_commit = match payloads.first_mut().and_then(|first| first.chunked_commit.take()) {
        Some(StagedChunk::Chunk { first, mutations }) => {
            Some(ChunkedCommit::Chunk { first: first.unwrap_or(batch_id), mutations })
        }
        Some(StagedChunk::Delivery { first }) if commits_at(&0) => {
            Some(ChunkedCommit::Delivery { first })
        }
        Some(StagedChunk::Delivery { .. }) | None => None,
    };
    if payloads.iter().any(|payload| payload.chunked_commit.is_some()) {
        return None;
    }

    // The batch stays in the cache, which counts its length. So it gets no room for the aborted.
    let transactions = (0..=u16::MAX).zip(payloads.iter().flat_map(|it| &it.transactions));
    let committed = transactions.filter(|(index, _)| commits_at(index));
    let sizes = committed.clone().map(|(_, (_, mutations))| mutations.packed().len());
    let mut commits = Vec::with_capacity(sizes.clone().count());
    let mut out = MutationsBuilder::with_capacity(sizes.sum());
    for (index, (id, mutations)) in committed {
        commits.extend(id.map(|id| (id, index)));
        out.extend_stamped(mutations, Versionstamp { version: batch_id.version, index })?;
    }
    Some(Batch { batch_id, commits, mutations: out.finish(), chunked_commit })
}
