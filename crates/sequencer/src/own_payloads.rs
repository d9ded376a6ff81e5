//! Payloads that come from no proxy: a standby's mirrored batches, and the notice of a site's leap.

use ledgerline_client::RestoreNotice;
use ledgerline_protocol::{
    BatchId, CommitId, Gap, Mutation, MutationKind, Mutations, Version,
    limits::COPIES,
    messages::log::{Label, Payload, PayloadId, Stage},
};
use ledgerline_rpc::Peer;

use super::Sequencer;

/// No proxy has this number.
const PROXY: usize = usize::MAX;
/// A fourth log with more than this unread goes without.
const UNSENT_BYTES_MAX: usize = 32 << 20;

impl Sequencer {
    /// Sends the logs a payload in which each of the `commits` has the given index. Returns its id, and how many
    /// indexes it takes.
    pub(super) fn stage(
        &self,
        batch_id: BatchId,
        mutations: Mutations,
        commits: Vec<(CommitId, u16)>,
    ) -> (PayloadId, u16) {
        let count = commits.iter().map(|(_, index)| index + 1).max().unwrap_or(1);
        let mut transactions = vec![(None, Mutations::default()); count.into()];
        transactions[0].1 = mutations;
        for (id, index) in commits {
            transactions[usize::from(index)].0 = Some(id);
        }
        let label = Label {
            generation: self.generation(),
            id: PayloadId { proxy: PROXY, sequence: batch_id.number.0 },
            settled_below: self.watermark().number.0,
            watermark: self.watermark(),
            deadline: Some(batch_id.version),
        };
        let stage = Stage { label, payload: Payload { transactions, chunked_commit: None } };
        let mut logs = Vec::from_iter(&self.teams[self.logs.team_of(batch_id.number)]);
        let behind = logs.iter().position(|log| log.unsent_bytes() > UNSENT_BYTES_MAX);
        behind.filter(|_| logs.len() > COPIES).map(|behind| logs.remove(behind));
        Peer::notify(logs, &stage);
        (label.id, count)
    }

    /// Such a batch gets no commit, since a feed may name the version before one in order to get it.
    pub(super) fn ends_gap(&self, batch_id: BatchId) -> bool {
        batch_id.version == self.version_min.get() && self.host.site().is_some()
    }

    /// The other site may have used the versions that an operator has this one leap over. The notice of that gap
    /// is part of the leap's own batch, so no failure or failover keeps the one without the other.
    pub(super) fn stage_gap(&self, kept: Version, batch_id: BatchId) -> Option<(PayloadId, u16)> {
        let resumed = self.ends_gap(batch_id).then_some(batch_id.version)?;
        let notice = RestoreNotice::of_gap(Gap { kept, resumed }).encode();
        let key = RestoreNotice::key(resumed, 0);
        let mutations = [Mutation::new(MutationKind::Set, &key, &notice)].into_iter().collect();
        Some(self.stage(batch_id, mutations, Vec::new()))
    }
}
