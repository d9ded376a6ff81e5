//! Payloads that wait in memory for the sequencer's decision, and how the two become a batch.
//!
//! Nothing here is on disk or counts for anything: only a decision makes a payload part of a batch,
//! and every log of the team makes the same batch from it. A log that lacks a payload skips the
//! batch, and leaves it to its three teammates.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    MutationsBuilder, Versionstamp, codec,
    messages::log::{
        Append, Batch, ChunkedCommit, ConfirmStaged, Decision, LogError, Payload, Stage,
        StagePiece, StagedChunk,
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{probe, race};

use super::{Log, STRAGGLER_TIMEOUT, Waiter, replica::Replica, staged_payloads::StagedPayloads};

/// How long a decision waits for a payload that the other logs already had.
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(2);

impl Log {
    /// Of the newest generation that is not sealed.
    pub(super) fn staged_bytes(&self) -> usize {
        let replicas = self.replicas.borrow();
        let newest = replicas.values().rfind(|replica| !replica.sealed.get());
        newest.map_or(0, |replica| replica.staging.read(StagedPayloads::bytes))
    }

    pub(super) fn on_stage(&self, stage: Stage) {
        if let Ok(replica) = self.unsealed(stage.generation) {
            let bytes_max = self.host.settings.staged_bytes_max();
            replica.staging.update(|staging| staging.insert(stage, bytes_max));
        }
    }

    pub(super) fn confirm_staged(&self, ask: ConfirmStaged) -> Result<(), LogError> {
        let is_held = self.unsealed(ask.generation)?.staging.read(|staging| staging.has(ask.id));
        is_held.then_some(()).ok_or(LogError::Skipped)
    }

    pub(super) fn on_piece(&self, piece: StagePiece) -> Result<(), LogError> {
        let StagePiece { generation, id, settled_below, .. } = piece;
        let replica = self.unsealed(generation)?;
        let bytes_max = self.host.settings.staged_bytes_max();
        if let Some(whole) = replica.staging.update(|it| it.add_piece(piece, bytes_max))? {
            let payload = codec::decode(&whole);
            let payload = payload.map_err(|_| LogError::Skipped)?;
            self.on_stage(Stage { generation, id, settled_below, payload });
        }
        Ok(())
    }

    pub(super) fn on_append(self: &Rc<Self>, append: Append, reply: Responder<Append>) {
        let replica = match self.unsealed(append.generation) {
            Ok(replica) => replica,
            Err(error) => return reply.send(&Err(error)),
        };
        replica.raise_watermark(append.watermark);
        if replica.staging.read(|staging| staging.has_all(&append.decision)) {
            return self.append(&replica, &append, reply);
        }
        probe("log: had a decision before its payloads");
        let this = self.clone();
        self.tasks.spawn(async move {
            let staged = replica.staging.wait_until(|staging| staging.has_all(&append.decision));
            let needless = async {
                replica.watermark.wait_until(|it| *it >= append.decision.batch_id).await;
                this.host.runtime.sleep(STRAGGLER_TIMEOUT).await;
            };
            _ = this.host.runtime.timeout(PAYLOAD_TIMEOUT, race(staged, needless)).await;
            this.append(&replica, &append, reply);
        });
    }

    fn append(&self, replica: &Replica, append: &Append, reply: Responder<Append>) {
        let Append { generation, watermark, ref decision } = *append;
        let payloads = replica.staging.update(|staging| staging.take(decision));
        match payloads.and_then(|payloads| assemble(decision, payloads)) {
            Some(batch) => self.accept(generation, watermark, batch, Waiter::Append(reply)),
            None => {
                probe("log: skipped a batch for want of a payload");
                reply.send(&Err(LogError::Skipped))
            }
        }
    }
}

/// The transactions that were not aborted, with their versionstamps filled in. `None` if a payload
/// is malformed.
fn assemble(decision: &Decision, mut payloads: Vec<Payload>) -> Option<Batch> {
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
