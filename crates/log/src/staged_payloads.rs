//! The payloads of one generation that a log holds in memory until they are decided.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    BatchId, BatchNumber, Version,
    messages::log::{Decision, Label, LogError, Payload, PayloadId, Stage, StagePiece},
};

use super::segment::Place;

/// What a payload costs beyond its mutations.
const OVERHEAD_BYTES: usize = 1 << 10;
/// As much as a frame may have.
const ENCODED_BYTES_MAX: usize = 64 << 20;
/// However little memory it has, a log may be behind by one of the largest payloads.
const SETTLED_BYTES_MIN: usize = 16 << 20;

#[derive(Default)]
pub struct StagedPayloads {
    payloads: BTreeMap<PayloadId, Staged>,
    bytes: usize,
    /// The pieces so far of one payload of each proxy, which sends one at a time.
    unfinished: BTreeMap<usize, (u64, Vec<u8>)>,
    /// The filed mark, if the payloads are spooled. Until that passes it, a committed batch rests on them.
    filed: Option<BatchId>,
}

struct Staged {
    payload: Payload,
    /// How many of its transactions no decision has settled yet.
    unsettled: usize,
    /// The last batch that may have it, once its proxy has said.
    last: Option<BatchNumber>,
    deadline: Option<Version>,
    place: Place,
}

impl StagedPayloads {
    pub fn new(spools: bool) -> Self {
        Self { filed: spools.then_some(BatchId::ORIGIN), ..Self::default() }
    }

    /// Beyond `bytes_max`, it keeps only what a commit may wait for, which the proxies bound. If the rest cannot be
    /// dropped yet, the log is behind its team, and goes without the new payload.
    pub fn insert(&mut self, Stage { label, payload }: Stage, bytes_max: usize) {
        let Label { id, settled_below, watermark, deadline, .. } = label;
        let earlier = PayloadId { sequence: 0, ..id }..PayloadId { sequence: settled_below, ..id };
        for (_, staged) in self.payloads.range_mut(earlier) {
            staged.last.get_or_insert(watermark.number);
        }
        if self.unfinished.get(&id.proxy).is_some_and(|(sequence, _)| *sequence < settled_below) {
            self.unfinished.remove(&id.proxy);
        }
        self.make_room(bytes_max);
        let settled = self.payloads.values().filter(|it| it.last.is_some());
        let settled_max = bytes_max.max(SETTLED_BYTES_MIN);
        if self.bytes > settled_max
            && settled.map(|it| cost(&it.payload)).sum::<usize>() > settled_max
        {
            return;
        }
        self.bytes += cost(&payload);
        let (unsettled, place) = (payload.transactions.len(), Place::default());
        let staged = Staged { payload, unsettled, last: None, deadline, place };
        self.bytes -= self.payloads.insert(id, staged).map_or(0, |it| cost(&it.payload));
        assert!(self.bytes >= self.payloads.len() * OVERHEAD_BYTES, "staged bytes are miscounted");
    }

    fn make_room(&mut self, bytes_max: usize) {
        if self.bytes > bytes_max {
            self.drop_needless();
        }
    }

    fn drop_needless(&mut self) {
        let is_needless = |_: &_, it: &mut Staged| match self.filed {
            None => it.last.is_some(),
            Some(filed) => {
                it.last.is_some_and(|last| last <= filed.number)
                    || it.deadline.is_some_and(|last| last <= filed.version)
            }
        };
        for (_, needless) in self.payloads.extract_if(.., is_needless) {
            self.bytes -= cost(&needless.payload);
        }
    }

    /// Only for payloads that are spooled.
    pub fn on_filed(&mut self, filed: BatchId) {
        self.filed = Some(filed);
        self.drop_needless();
    }

    /// A whole payload stays for now, since its decision may still be on the way.
    pub fn settle(&mut self, id: PayloadId, last: BatchNumber) {
        if self.unfinished.get(&id.proxy).is_some_and(|(sequence, _)| *sequence == id.sequence) {
            self.unfinished.remove(&id.proxy);
        }
        if let Some(staged) = self.payloads.get_mut(&id) {
            staged.last = Some(last);
        }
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
        let StagePiece { label: Label { id, .. }, offset, is_last, bytes, .. } = piece;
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

    pub fn place_of(&self, id: PayloadId) -> Option<Place> {
        self.payloads.get(&id).map(|staged| staged.place.clone())
    }

    pub fn get(&self, id: PayloadId) -> Option<&Payload> {
        self.payloads.get(&id).map(|staged| &staged.payload)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PayloadId, &Payload, &Place)> {
        self.payloads.iter().map(|(id, staged)| (*id, &staged.payload, &staged.place))
    }

    pub fn has_all(&self, decision: &Decision) -> bool {
        decision.payloads.iter().all(|(id, _)| self.payloads.contains_key(id))
    }

    /// A payload stays if other decisions are yet to settle some of its transactions.
    pub fn take(&mut self, decision: &Decision) -> Option<(Vec<Payload>, Vec<Place>)> {
        let take = |&(id, settled): &(PayloadId, u16)| {
            let staged = self.payloads.get_mut(&id)?;
            staged.unsettled = staged.unsettled.saturating_sub(settled.into());
            if staged.unsettled > 0 {
                return Some((staged.payload.clone(), staged.place.clone()));
            }
            self.bytes -= cost(&staged.payload);
            self.payloads.remove(&id).map(|staged| (staged.payload, staged.place))
        };
        // Even if one is lacking, so that the others are freed.
        Vec::from_iter(decision.payloads.iter().map(take)).into_iter().collect()
    }

    pub fn clear(&mut self) {
        (self.payloads, self.bytes, self.unfinished) = Default::default();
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
        let (value, watermark) = (vec![0; 9_500_000], BatchId::ORIGIN);
        for proxy in 0..16 {
            let (id, bytes) = (PayloadId { proxy, sequence: 0 }, value.clone().into());
            let is_last = proxy % 2 == 0;
            let label = Label { generation, id, settled_below: 0, watermark, deadline: None };
            let piece = StagePiece { label, offset: 0, is_last, bytes };
            if staged.add_piece(piece, 1 << 20).unwrap().is_some() {
                let set = Mutation::new(MutationKind::Set, b"key", &value);
                let transactions = vec![(None, [set].into_iter().collect())];
                let payload = Payload { transactions, chunked_commit: None };
                staged.insert(Stage { label, payload }, 1 << 20);
            }
            assert!((9_500_000..10_000_000).contains(&staged.bytes()), "{}", staged.bytes());
            staged.settle(id, watermark.number);
        }
    }
}
