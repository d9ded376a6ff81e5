//! The payloads that wait for a batch.
//!
//! A payload is *ready* once its proxy's [`Order`] has come and three logs have said that they hold
//! it. Those messages arrive in any order, and a log's may be late or repeated.
//!
//! A lone proxy shares the sequencer's process. It cannot stall by itself, and its
//! payloads reach the logs ahead of the decisions, so they are ready at once.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::{
    Version,
    limits::COPIES,
    messages::{log::PayloadId, sequencer::Order},
};
use ledgerline_runtime::Instant;

/// A proxy's oldest payload is given up after this many failure timeouts, and more if it is large.
const TIMEOUTS_MAX: usize = 2;
/// A payload gets one more failure timeout for each this many of its bytes.
const BYTES_FOR_EACH_TIMEOUT: usize = 2 << 20;

/// A proxy's [`Order`], and in `R` the way to answer it.
pub struct Request<R> {
    pub order: Order,
    pub reply: R,
    pub arrival: Instant,
}

pub struct Pending<R> {
    /// By name. A node is a proxy under at most one name in a generation.
    proxies: BTreeMap<usize, FromProxy<R>>,
    /// The ready payloads of each team, oldest first. Bounded by what the proxies keep in flight.
    ready: Vec<VecDeque<Request<R>>>,
    batch_bytes: usize,
    /// The only proxy is in this process.
    pub is_local: bool,
}

struct FromProxy<R> {
    settled_below: u64,
    /// The proxy's payloads by sequence number, until they are settled.
    staged: BTreeMap<u64, Staged<R>>,
}

struct Staged<R> {
    /// The proxy's request, from when it comes until the payload is ready.
    request: Option<Request<R>>,
    /// A bit for each member of the team that holds the payload.
    holders: u8,
    timeouts: usize,
}

impl<R> Pending<R> {
    pub fn new(teams: usize, batch_bytes: usize, is_local: bool) -> Self {
        let ready = (0..teams).map(|_| VecDeque::new()).collect();
        Self { proxies: BTreeMap::new(), ready, batch_bytes, is_local }
    }

    /// The logs will tell of no more payloads, so those that wait for their word are ready too.
    pub fn make_local(&mut self) {
        self.is_local = true;
        let staged = self.proxies.values_mut().flat_map(|proxy| proxy.staged.values_mut());
        for request in staged.filter_map(|staged| staged.request.take()) {
            self.ready[request.order.team].push_back(request);
        }
    }

    fn proxy_of(&mut self, payload: PayloadId) -> &mut FromProxy<R> {
        let unheard = || FromProxy { settled_below: 0, staged: BTreeMap::new() };
        self.proxies.entry(payload.proxy).or_insert_with(unheard)
    }

    pub fn on_order(&mut self, request: Request<R>) {
        let Order { payload, settled_below, team, .. } = request.order;
        let proxy = self.proxy_of(payload);
        proxy.settled_below = proxy.settled_below.max(settled_below);
        proxy.staged.retain(|&sequence, _| sequence >= settled_below);
        if team < self.ready.len() {
            self.change(payload, |staged| staged.request = Some(request));
        }
    }

    pub fn on_staged(&mut self, payload: PayloadId, member: usize) {
        assert!(member < u8::BITS as usize, "a team has more logs than `holders` has bits");
        self.change(payload, |staged| staged.holders |= 1 << member);
    }

    fn change(&mut self, payload: PayloadId, change: impl FnOnce(&mut Staged<R>)) {
        let (is_local, proxy) = (self.is_local, self.proxy_of(payload));
        if payload.sequence < proxy.settled_below {
            return;
        }
        let unheard = Staged { request: None, holders: 0, timeouts: 0 };
        let staged = proxy.staged.entry(payload.sequence).or_insert(unheard);
        change(staged);
        if (is_local || staged.holders.count_ones() as usize >= COPIES)
            && let Some(request) = staged.request.take()
        {
            self.ready[request.order.team].push_back(request);
        }
    }

    pub fn has_ready(&self) -> bool {
        self.ready.iter().any(|team| !team.is_empty())
    }

    /// Whether the next round should not wait for more: others wait for it, a batch is full, or the
    /// only proxy has done the waiting.
    pub fn is_urgent(&self) -> bool {
        self.ready.iter().any(|team| {
            team.iter().any(|request| request.order.is_urgent || self.is_local)
                || team.iter().map(|it| it.order.bytes).sum::<usize>() >= self.batch_bytes
        })
    }

    /// The payloads of the team's next batch, in their order there. A log needs them all, so the
    /// same three must hold them all. One that would spoil that waits for the batch after.
    pub fn take(&mut self, team: usize) -> Vec<Request<R>> {
        let (mut batch, mut place) = (Vec::<Request<R>>::new(), 0);
        let (mut bytes, mut transactions, mut holders) = (0, 0u16, u8::MAX);
        while let Some(Request { order, .. }) = self.ready[team].get(place)
            && bytes < self.batch_bytes
            && let Some(with_these) = transactions.checked_add(order.transactions)
            && !(order.is_chunked && batch.first().is_some_and(|first| first.order.is_chunked))
        {
            let common = holders & self.holders_of(order.payload);
            if (common.count_ones() as usize) < COPIES {
                place += 1;
                continue;
            }
            (bytes, transactions, holders) =
                (bytes.saturating_add(order.bytes), with_these, common);
            let at = if order.is_chunked { 0 } else { batch.len() };
            batch.insert(at, self.ready[team].remove(place).expect("it was just seen"));
        }
        let mut later = batch.iter().skip(1);
        assert!(
            later.all(|it| !it.order.is_chunked),
            "only a batch's first payload may be chunked"
        );
        batch
    }

    fn holders_of(&self, payload: PayloadId) -> u8 {
        let heard = self.proxies[&payload.proxy].staged.get(&payload.sequence);
        // One that became ready without the logs' word counts as held by all.
        let holders = heard.map(|it| it.holders).filter(|it| it.count_ones() as usize >= COPIES);
        holders.unwrap_or(u8::MAX)
    }

    /// Call it once in each failure timeout. Returns the requests that have waited too long for
    /// their logs, each with a member that lacks its payload. Only a proxy's oldest is counted,
    /// since the others queue behind it.
    pub fn expire(&mut self) -> Vec<(Request<R>, usize)> {
        let expired = self.proxies.values_mut().filter_map(|proxy| {
            let oldest = proxy.staged.values_mut().find(|it| it.request.is_some())?;
            oldest.timeouts += 1;
            let allowed = |it: &Request<R>| TIMEOUTS_MAX + it.order.bytes / BYTES_FOR_EACH_TIMEOUT;
            let request = oldest.request.take_if(|request| oldest.timeouts > allowed(request))?;
            Some((request, oldest.holders.trailing_ones() as usize))
        });
        expired.collect()
    }
}

/// Takes out the payloads that may not commit at `version`. Returns them, and for each of the others
/// the index in the batch of its first transaction.
pub fn number<R>(requests: &mut Vec<Request<R>>, version: Version) -> (Vec<Request<R>>, Vec<u16>) {
    let is_late = |it: &mut Request<R>| it.order.deadline.is_some_and(|last| version > last);
    let late = requests.extract_if(.., is_late).collect();
    let mut next_index = 0;
    let first_indexes = Vec::from_iter(requests.iter().map(|request| {
        next_index += request.order.transactions;
        next_index - request.order.transactions
    }));
    (late, first_indexes)
}

/// Likewise, behind a payload that has `taken` some indexes. One that must be first, or has no room, counts as late.
pub fn number_after<R>(
    taken: u16,
    requests: &mut Vec<Request<R>>,
    version: Version,
) -> (Vec<Request<R>>, Vec<u16>) {
    let fit = requests.iter().try_fold(taken, |sum, it| sum.checked_add(it.order.transactions));
    for request in requests.iter_mut().filter(|it| it.order.is_chunked || fit.is_none()) {
        request.order.deadline = Some(Version(0));
    }
    let (late, first_indexes) = number(requests, version);
    (late, first_indexes.into_iter().map(|index| taken + index).collect())
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::GenerationId;

    use super::*;

    fn id(proxy: usize, sequence: u64) -> PayloadId {
        PayloadId { proxy, sequence }
    }

    fn request(payload: PayloadId, is_chunked: bool) -> Request<()> {
        let order = Order {
            generation: GenerationId { ordinal: 1, attempt: 0 },
            payload,
            settled_below: 0,
            team: 0,
            transactions: 1,
            bytes: 100,
            is_urgent: false,
            is_chunked,
            deadline: None,
            routing: Default::default(),
            shares: Vec::new(),
        };
        Request { order, reply: (), arrival: Instant::default() }
    }

    fn taken(pending: &mut Pending<()>) -> Vec<PayloadId> {
        pending.take(0).iter().map(|request| request.order.payload).collect()
    }

    #[test]
    fn a_late_payload_takes_no_indexes() {
        let mut requests = Vec::from_iter((0..3).map(|proxy| request(id(proxy, 0), false)));
        requests[0].order.deadline = Some(Version(9));
        requests[1].order.deadline = Some(Version(10));
        let (late, first_indexes) = number(&mut requests, Version(10));
        assert_eq!(Vec::from_iter(late.iter().map(|it| it.order.payload)), [id(0, 0)]);
        assert_eq!(first_indexes, [0, 1]);
    }

    #[test]
    fn a_payload_waits_for_three_logs_and_holds_up_no_other() {
        let mut pending = Pending::new(1, 1000, false);
        pending.on_order(request(id(0, 0), false));
        [0, 2, 2].into_iter().for_each(|member| pending.on_staged(id(0, 0), member));
        (1..4).for_each(|member| pending.on_staged(id(1, 0), member));
        pending.on_order(request(id(1, 0), false));
        assert_eq!(taken(&mut pending), [id(1, 0)]);
        (0..4).for_each(|member| pending.on_staged(id(1, 0), member));
        assert!(!pending.has_ready(), "ordered twice");

        assert!((0..TIMEOUTS_MAX).all(|_| pending.expire().is_empty()));
        assert!(matches!(pending.expire()[..], [(_, 1)]));
        pending.on_staged(id(0, 0), 1);
        assert!(!pending.has_ready(), "ordered after its proxy was told that it never would be");
    }

    #[test]
    fn payloads_share_a_batch_only_if_three_logs_hold_them_all() {
        let mut pending = Pending::new(1, 1000, false);
        for (proxy, holders) in [0..3, 1..4, 0..4].into_iter().enumerate() {
            pending.on_order(request(id(proxy, 0), false));
            holders.for_each(|member| pending.on_staged(id(proxy, 0), member));
        }
        assert_eq!(taken(&mut pending), [id(0, 0), id(2, 0)]);
        assert_eq!(taken(&mut pending), [id(1, 0)]);
    }

    #[test]
    fn a_chunked_commit_comes_first_and_alone() {
        let mut pending = Pending::new(1, 1000, false);
        for (proxy, is_chunked) in [false, true, true].into_iter().enumerate() {
            pending.on_order(request(id(proxy, 0), is_chunked));
            (0..COPIES).for_each(|member| pending.on_staged(id(proxy, 0), member));
        }
        assert_eq!(taken(&mut pending), [id(1, 0), id(0, 0)]);
        assert_eq!(taken(&mut pending), [id(2, 0)]);
    }
}
