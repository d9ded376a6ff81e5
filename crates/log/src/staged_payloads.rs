//! The payloads of one generation that a log holds in memory until they are decided.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::messages::log::{
    Decision, LogError, Payload, PayloadId, Stage, StagePiece,
};

/// What a payload costs beyond its mutations.
const OVERHEAD_BYTES: usize = 1 << 10;
/// As much as a frame may have.
const ENCODED_BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct StagedPayloads {
    /// Each with how many of its transactions no decision has settled yet.
    payloads: BTreeMap<PayloadId, (Payload, usize)>,
    bytes: usize,
    /// The pieces so far of one payload of each proxy, which sends one at a time.
    unfinished: BTreeMap<usize, (u64, Vec<u8>)>,
    /// For each proxy.
    settled_below: BTreeMap<usize, u64>,
    /// Those of `payloads` that their proxies have called settled, one by one.
    settled: BTreeSet<PayloadId>,
}

impl StagedPayloads {
    /// Beyond `bytes_max`, it keeps only what a commit may wait for, which the proxies bound.
    pub fn insert(&mut self, Stage { id, settled_below, payload, .. }: Stage, bytes_max: usize) {
        self.settled_below.insert(id.proxy, settled_below);
        if self.unfinished.get(&id.proxy).is_some_and(|(sequence, _)| *sequence < settled_below) {
            self.unfinished.remove(&id.proxy);
        }
        self.make_room(bytes_max);
        self.bytes += cost(&payload);
        let unsettled = payload.transactions.len();
        self.bytes -= self.payloads.insert(id, (payload, unsettled)).map_or(0, |it| cost(&it.0));
        assert!(self.bytes >= self.payloads.len() * OVERHEAD_BYTES, "staged bytes are miscounted");
    }

    fn make_room(&mut self, bytes_max: usize) {
        if self.bytes > bytes_max {
            let settled = std::mem::take(&mut self.settled);
            let is_settled = |id: &PayloadId| {
                id.sequence < self.settled_below[&id.proxy] || settled.contains(id)
            };
            for (_, (settled, _)) in self.payloads.extract_if(.., |id, _| is_settled(id)) {
                self.bytes -= cost(&settled);
            }
        }
    }

    /// A whole payload stays until its room is needed, since its decision may still be on the way.
    pub fn settle(&mut self, id: PayloadId) {
        if self.unfinished.get(&id.proxy).is_some_and(|(sequence, _)| *sequence == id.sequence) {
            self.unfinished.remove(&id.proxy);
        }
        self.settled.retain(|id| self.payloads.contains_key(id));
        self.settled.extend(self.payloads.contains_key(&id).then_some(id));
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.unfinished.values().map(|(_, so_far)| so_far.len()).sum::<usize>()
    }

    /// Returns the whole encoded payload with its last piece, and an error if one is missing.
    pub fn add_piece(
        &mut self,
        piece: StagePiece,
        bytes_max: usize,
    ) -> Result<Option<Vec<u8>>, LogError> {
        let StagePiece { id, offset, is_last, bytes, .. } = piece;
        if offset == 0 {
            self.make_room(bytes_max);
            self.unfinished.insert(id.proxy, (id.sequence, Vec::new()));
        }
        let so_far = self.unfinished.get_mut(&id.proxy).filter(|(sequence, so_far)| {
            (*sequence, so_far.len()) == (id.sequence, offset) && offset < ENCODED_BYTES_MAX
        });
        so_far.ok_or(LogError::Skipped)?.1.extend_from_slice(&bytes);
        Ok(is_last.then(|| self.unfinished.remove(&id.proxy)).flatten().map(|(_, whole)| whole))
    }

    pub fn has(&self, id: PayloadId) -> bool {
        self.payloads.contains_key(&id)
    }

    pub fn has_all(&self, decision: &Decision) -> bool {
        decision.payloads.iter().all(|&(id, _)| self.has(id))
    }

    /// A payload stays if other decisions are yet to settle some of its transactions.
    pub fn take(&mut self, decision: &Decision) -> Option<Vec<Payload>> {
        let take = |&(id, settled): &(PayloadId, u16)| {
            let (payload, unsettled) = self.payloads.get_mut(&id)?;
            *unsettled = unsettled.saturating_sub(settled.into());
            if *unsettled > 0 {
                return Some(payload.clone());
            }
            self.bytes -= cost(payload);
            self.payloads.remove(&id).map(|(payload, _)| payload)
        };
        // Even if one is lacking, so that the others are freed.
        Vec::from_iter(decision.payloads.iter().map(take)).into_iter().collect()
    }

    pub fn clear(&mut self) {
        (self.payloads, self.bytes, self.unfinished, self.settled) = Default::default();
    }
}

fn cost(payload: &Payload) -> usize {
    payload.bytes() + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{GenerationId, Mutation, MutationKind};

    use super::*;

    /// Each proxy in turn sends all of a commit or a part, and this log hears of no decision.
    #[test]
    fn what_many_proxies_have_settled_does_not_add_up() {
        let (mut staged, generation) =
            (StagedPayloads::default(), GenerationId { ordinal: 1, attempt: 0 });
        let (value, settled_below) = (vec![0; 9_500_000], 0);
        for proxy in 0..16 {
            let (id, bytes) = (PayloadId { proxy, sequence: 0 }, value.clone().into());
            let is_last = proxy % 2 == 0;
            let piece = StagePiece { generation, id, settled_below, offset: 0, is_last, bytes };
            if staged.add_piece(piece, 1 << 20).unwrap().is_some() {
                let set = Mutation::new(MutationKind::Set, b"key", &value);
                let transactions = vec![(None, [set].into_iter().collect())];
                let payload = Payload { transactions, chunked_commit: None };
                staged.insert(Stage { generation, id, settled_below, payload }, 1 << 20);
            }
            assert!((9_500_000..10_000_000).contains(&staged.bytes()), "{}", staged.bytes());
            staged.settle(id);
        }
    }
}
