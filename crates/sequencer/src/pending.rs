//! The orders that wait for a batch.

use std::collections::VecDeque;

use ledgerline_protocol::{limits::COPIES, messages::sequencer::Order};
use ledgerline_runtime::Instant;

/// A proxy's [`Order`], and in `R` the way to answer it.
pub struct Request<R> {
    pub order: Order,
    pub reply: R,
    pub arrival: Instant,
}

pub struct Pending<R> {
    /// For each team, oldest first. Bounded by what the proxies keep in flight.
    teams: Vec<VecDeque<Request<R>>>,
    batch_bytes: usize,
}

impl<R> Pending<R> {
    pub fn new(teams: usize, batch_bytes: usize) -> Self {
        Self { teams: (0..teams).map(|_| VecDeque::new()).collect(), batch_bytes }
    }

    pub fn on_order(&mut self, request: Request<R>) {
        let has_holders = request.order.holders.count_ones() as usize >= COPIES;
        if let Some(team) = self.teams.get_mut(request.order.team).filter(|_| has_holders) {
            team.push_back(request);
        }
    }

    pub fn has_ready(&self) -> bool {
        self.teams.iter().any(|team| !team.is_empty())
    }

    /// Whether the next round should not wait for more: an order says so, or a batch is full.
    pub fn is_urgent(&self) -> bool {
        self.teams.iter().flatten().any(|request| request.order.is_urgent) || self.is_full()
    }

    pub fn is_full(&self) -> bool {
        let bytes =
            |team: &VecDeque<Request<R>>| team.iter().map(|it| it.order.bytes).sum::<usize>();
        self.teams.iter().any(|team| bytes(team) >= self.batch_bytes)
    }

    /// The orders of the team's next batch, in their order there. A log needs all their payloads, so the
    /// same three must hold them all. One that would spoil that waits for the batch after.
    pub fn take(&mut self, team: usize) -> Vec<Request<R>> {
        let (mut batch, mut place) = (Vec::<Request<R>>::new(), 0);
        let (mut bytes, mut transactions, mut holders) = (0, 0u16, u8::MAX);
        while let Some(Request { order, .. }) = self.teams[team].get(place)
            && bytes < self.batch_bytes
            && let Some(with_these) = transactions.checked_add(order.part.transactions)
            && !(order.is_chunked && batch.first().is_some_and(|first| first.order.is_chunked))
        {
            let common = holders & order.holders;
            if (common.count_ones() as usize) < COPIES {
                place += 1;
                continue;
            }
            (bytes, transactions, holders) =
                (bytes.saturating_add(order.bytes), with_these, common);
            let at = if order.is_chunked { 0 } else { batch.len() };
            batch.insert(at, self.teams[team].remove(place).expect("it was just seen"));
        }
        let mut later = batch.iter().skip(1);
        assert!(
            later.all(|it| !it.order.is_chunked),
            "only a batch's first payload may be chunked"
        );
        batch
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        GenerationId,
        messages::{log::PayloadId, resolver::CheckId, sequencer::Part},
    };

    use super::*;

    fn pending(orders: &[(u8, bool)]) -> Pending<()> {
        let mut pending = Pending::new(1, 1000);
        for (proxy, &(holders, is_chunked)) in orders.iter().enumerate() {
            let check = CheckId { payload: PayloadId { proxy, sequence: 0 }, attempt: 0 };
            let order = Order {
                generation: GenerationId { ordinal: 1, attempt: 0 },
                part: Part { check, transactions: 1, settled: 1, left_out: Vec::new() },
                team: 0,
                holders,
                bytes: 100,
                is_urgent: false,
                is_chunked,
                deadline: None,
                conditions: Default::default(),
            };
            pending.on_order(Request { order, reply: (), arrival: Instant::default() });
        }
        pending
    }

    fn taken(pending: &mut Pending<()>) -> Vec<usize> {
        pending.take(0).iter().map(|request| request.order.part.check.payload.proxy).collect()
    }

    #[test]
    fn payloads_share_a_batch_only_if_three_logs_hold_them_all() {
        let mut pending = pending(&[0b0111, 0b1110, 0b1111, 0b0011].map(|it| (it, false)));
        assert_eq!(taken(&mut pending), [0, 2]);
        assert_eq!(taken(&mut pending), [1]);
        assert!(!pending.has_ready());
    }

    #[test]
    fn a_chunked_commit_comes_first_and_alone() {
        let mut pending = pending(&[false, true, true].map(|it| (0b0111, it)));
        assert_eq!(taken(&mut pending), [1, 0]);
        assert_eq!(taken(&mut pending), [2]);
    }
}
