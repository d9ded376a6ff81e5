//! Shares a rate of cost among flows, by generalized processor sharing (Parekh and Gallager, 1993).
//!
//! A request passes when its flow owes nothing, and its cost then becomes the flow's debt. The rate pays off all debts
//! at once: principals share it by weight, and a principal's flows share its part evenly. So a flow that asks for less
//! than its share hardly ever waits, and a request of any size delays only its own flow.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{
    Trust,
    messages::{Request, proxy::Origin},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{ClientId, Instant};

use super::{
    fair_queue::Principal,
    limit::{RATE_MIN, STEP},
};

/// With so many waiting, a flow that has a request among them gets no further one in. With twice as many, none does.
const REQUESTS_MAX: usize = 10_000;
/// A request is *outsized* if it costs the whole rate of this time. Only one flow at a time may owe for those, or many flows
/// could each bring one, whatever the rate.
const OUTSIZED: Duration = Duration::from_millis(500);
/// The clock's unit is this part of a byte for each unit of weight.
const TICKS_IN_A_BYTE: f64 = 65_536.0;

/// All of a tenant's requests, or those of one connection of any other principal: honest programs may share their
/// certificate and host with a greedy one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub principal: Principal,
    pub connection: Option<u64>,
}

impl Flow {
    pub fn of<R: Request>(reply: &Responder<R>, origin: Option<Origin>) -> Self {
        let connection = reply.rights().is_none().then(|| reply.caller().connection);
        Self::relayed(origin, reply.trust())
            .unwrap_or(Self { principal: Principal::of(reply), connection })
    }

    /// Only a node is believed if it names another `origin`. A client could take any weight, or run up another's debt.
    fn relayed(origin: Option<Origin>, trust: Trust) -> Option<Self> {
        let Origin { client, weight, connection } = origin.filter(|_| trust == Trust::Node)?;
        let principal = Principal { id: ClientId(client), weight: weight.max(1) };
        Some(Self { principal, connection })
    }

    /// What a relay says of the caller that `reply` is for.
    pub fn origin<R: Request>(reply: &Responder<R>) -> Option<Origin> {
        let Self { principal: Principal { id, weight }, connection } = Self::of(reply, None);
        Some(Origin { client: id.0, weight, connection })
    }

    pub fn is_tenant(self) -> bool {
        self.connection.is_none()
    }
}

pub struct Waiter<T> {
    pub request: T,
    pub cost: f64,
    /// It is of no use to its caller if it passes later.
    pub deadline: Instant,
    /// Set if it ends work that has begun, to what has been charged for it already. It does not wait for that part of its
    /// flow's debt, and goes ahead of that flow's other requests.
    pub prepaid: Option<f64>,
}

pub enum Verdict<T> {
    Passed(Flow, T),
    /// It has not been charged.
    Expired(T),
}

pub struct Gate<T> {
    /// Cost a second, or infinite.
    rate: f64,
    /// Only [`RATE_MIN`] is paid off while this is set.
    pub is_full: bool,
    /// How much of the rate that nobody has used may be saved up.
    burst: Duration,
    saved: (f64, Instant),
    /// What has been paid off for each unit of weight.
    clock: u128,
    debtors: BTreeMap<Flow, Debtor<T>>,
    /// The debtors, by the clock's reading at which each owes nothing.
    schedule: BTreeSet<(u128, Flow)>,
    /// How many debtors each principal has, and those principals' total weight.
    principals: BTreeMap<Principal, u32>,
    weight: f64,
    /// The debtor that has last been charged for an outsized request.
    outsized: Option<Flow>,
    waiting: usize,
    paid: f64,
}

struct Debtor<T> {
    clear_at: u128,
    /// The urgent requests, and the others. Each line has the sum of its costs.
    lines: [(VecDeque<Waiter<T>>, f64); 2],
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        let (burst, saved, debtors, schedule, principals, outsized, paid) = Default::default();
        let (rate, clock, weight, waiting) = (f64::INFINITY, 0, 0.0, 0);
        Self {
            rate,
            burst,
            saved,
            clock,
            debtors,
            schedule,
            principals,
            weight,
            outsized,
            waiting,
            paid,
            is_full: false,
        }
    }
}

impl<T> Gate<T> {
    pub fn set_rate(&mut self, rate: f64, burst: Duration) {
        (self.rate, self.burst) = (rate, burst);
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    pub fn has_debts(&self) -> bool {
        !self.debtors.is_empty()
    }

    /// The cost that has been paid off since the last call.
    pub fn take_paid(&mut self) -> f64 {
        std::mem::take(&mut self.paid)
    }

    /// How many transactions of that `price` a flow should ask for at once, if there is room for a `window` of them.
    pub fn burst_of(&self, flow: Flow, price: f64, window: f64) -> u32 {
        let burst = (self.rate * self.burst.as_secs_f64() / price).min(window / 4.0);
        (burst * self.share_of(flow)) as u32
    }

    fn is_open(&self) -> bool {
        self.rate.is_infinite() && !self.is_full && !self.has_debts()
    }

    /// Charges for work that passes whatever its flow owes.
    pub fn charge(&mut self, flow: Flow, cost: f64) {
        if self.is_open() {
            self.paid += cost;
            return;
        }
        let debtor = self.debtors.entry(flow).or_insert_with(|| {
            let flows = self.principals.entry(flow.principal).or_default();
            self.weight += f64::from(if *flows == 0 { flow.principal.weight } else { 0 });
            *flows += 1;
            Debtor { clear_at: self.clock, lines: Default::default() }
        });
        if cost > self.rate * OUTSIZED.as_secs_f64() {
            self.outsized = Some(flow);
        }
        let share = f64::from(flow.principal.weight) / f64::from(self.principals[&flow.principal]);
        self.schedule.remove(&(debtor.clear_at, flow));
        debtor.clear_at += (cost / share * TICKS_IN_A_BYTE) as u128;
        self.schedule.insert((debtor.clear_at, flow));
    }

    /// Gives the request back if it passes at once, and as an error, with the wait that it would have, if it cannot
    /// pass in time. Call [`Self::pop`] until it is empty first.
    pub fn push(
        &mut self,
        flow: Flow,
        waiter: Waiter<T>,
        now: Instant,
    ) -> Result<Option<T>, (T, Duration)> {
        if waiter.cost > self.rate * OUTSIZED.as_secs_f64()
            && self.outsized.is_some_and(|it| it != flow)
        {
            return Err((waiter.request, OUTSIZED));
        }
        let (share, clock, weight) = (self.share_of(flow), self.clock, self.weight);
        let debt = |it: &Debtor<T>| (it.clear_at - clock) as f64 * weight * share / TICKS_IN_A_BYTE;
        let is_prepaid = |it: &Debtor<T>| waiter.prepaid.is_some_and(|paid| debt(it) <= paid);
        let Some(debtor) = self.debtors.get_mut(&flow).filter(|it| !is_prepaid(it)) else {
            self.charge(flow, waiter.cost);
            return Ok(Some(waiter.request));
        };
        let (debt, lines) = (debt(debtor), &mut debtor.lines);
        let line = usize::from(waiter.prepaid.is_none());
        let ahead: f64 = lines[..=line].iter().map(|(_, cost)| cost).sum();
        let wait = Duration::from_secs_f64(
            ((debt + ahead) / (self.rate * share)).clamp(0.0, f64::from(u32::MAX)),
        );
        let is_first = lines.iter().all(|(line, _)| line.is_empty());
        if now + wait > waiter.deadline || self.waiting >= REQUESTS_MAX << usize::from(is_first) {
            return Err((waiter.request, wait));
        }
        (self.waiting, lines[line].1) = (self.waiting + 1, lines[line].1 + waiter.cost);
        lines[line].0.push_back(waiter);
        Ok(None)
    }

    /// The next request that waits no longer.
    pub fn pop(&mut self, now: Instant) -> Option<Verdict<T>> {
        let (saved, since) = self.saved;
        // A stall of this thread is no reason for a burst.
        let rate = if self.is_full { RATE_MIN } else { self.rate };
        let earned = rate * (now - since).min(4 * STEP).as_secs_f64();
        self.saved = (if rate.is_finite() { saved + earned } else { 0.0 }, now);
        while let Some(&(clear_at, flow)) = self.schedule.first() {
            let owed = (clear_at - self.clock) as f64 * self.weight / TICKS_IN_A_BYTE;
            let paid = if rate.is_finite() { owed.min(self.saved.0) } else { owed };
            (self.saved.0, self.paid) = ((self.saved.0 - paid).max(0.0), self.paid + paid);
            if paid < owed {
                self.clock =
                    clear_at.min(self.clock + (paid / self.weight * TICKS_IN_A_BYTE) as u128);
                return None;
            }
            self.clock = clear_at;
            match self.take_if(flow, |_| true) {
                Some(waiter) if waiter.deadline < now => {
                    return Some(Verdict::Expired(waiter.request));
                }
                Some(waiter) => {
                    self.charge(flow, waiter.cost);
                    return Some(Verdict::Passed(flow, waiter.request));
                }
                None => self.forget(flow),
            }
        }
        self.saved.0 = self.saved.0.min(rate * self.burst.as_secs_f64());
        None
    }

    /// Takes the requests at the front of their lines whose deadlines are before `moment`.
    pub fn take_expired(&mut self, moment: Instant) -> Vec<T> {
        let flows = Vec::from_iter(self.debtors.keys().copied());
        let mut expired = Vec::new();
        for flow in flows {
            while let Some(waiter) = self.take_if(flow, |it| it.deadline < moment) {
                expired.push(waiter.request);
            }
        }
        expired
    }

    fn take_if(&mut self, flow: Flow, is_due: impl Fn(&Waiter<T>) -> bool) -> Option<Waiter<T>> {
        self.debtors.get_mut(&flow)?.lines.iter_mut().find_map(|(line, cost)| {
            let waiter = line.pop_front_if(|it| is_due(it))?;
            (self.waiting, *cost) = (self.waiting - 1, *cost - waiter.cost);
            Some(waiter)
        })
    }

    fn forget(&mut self, flow: Flow) {
        let debtor = self.debtors.remove(&flow).expect("a scheduled flow is a debtor");
        self.schedule.remove(&(debtor.clear_at, flow));
        self.outsized.take_if(|it| *it == flow);
        let flows = self.principals.get_mut(&flow.principal).expect("a debtor is counted");
        *flows -= 1;
        if *flows == 0 {
            self.principals.remove(&flow.principal);
            self.weight -= f64::from(flow.principal.weight);
        }
    }

    fn share_of(&self, Flow { principal, .. }: Flow) -> f64 {
        let own = f64::from(principal.weight);
        match self.principals.get(&principal) {
            Some(&flows) => own / self.weight / f64::from(flows),
            None => own / (self.weight + own),
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    pub fn flow(id: u64, weight: u32, connection: u64) -> Flow {
        Flow { principal: Principal { id: ClientId(id), weight }, connection: Some(connection) }
    }

    /// A gate of a million a second, whose requests are their flow's number, their cost and their time of arrival.
    struct Rig {
        gate: Gate<(usize, f64, Instant)>,
        now: Instant,
        passed: [f64; 4],
        longest_wait: [Duration; 4],
        refused: [usize; 4],
    }

    impl Rig {
        fn new() -> Self {
            let (mut gate, (now, passed, longest_wait, refused)) =
                (Gate::default(), Default::default());
            gate.set_rate(1e6, MILLISECOND);
            Self { gate, now, passed, longest_wait, refused }
        }

        /// Each flow asks for its cost once in its number of milliseconds.
        fn run(&mut self, millis: u32, patience: Duration, asks: &[(Flow, f64, u32)]) {
            for tick in 0..millis {
                self.now = self.now + MILLISECOND;
                let (now, mut passed) = (self.now, Vec::new());
                while let Some(verdict) = self.gate.pop(now) {
                    match verdict {
                        Verdict::Passed(_, request) => passed.push(request),
                        Verdict::Expired((number, ..)) => self.refused[number] += 1,
                    }
                }
                let due = asks.iter().enumerate().filter(|(_, ask)| tick % ask.2 == 0);
                for (number, &(flow, cost, _)) in due {
                    let (request, deadline) = ((number, cost, now), now + patience);
                    let waiter = Waiter { request, cost, deadline, prepaid: None };
                    match self.gate.push(flow, waiter, now) {
                        Ok(request) => passed.extend(request),
                        Err(_) => self.refused[number] += 1,
                    }
                }
                for (number, cost, arrival) in passed {
                    self.passed[number] += cost;
                    self.longest_wait[number] = self.longest_wait[number].max(now - arrival);
                }
            }
        }

        fn shares(&self) -> [u32; 4] {
            self.passed.map(|it| (it / self.now.0.as_secs_f64() / 1e4).round() as u32)
        }
    }

    #[test]
    fn principals_share_by_weight_and_not_by_their_connections_or_requests() {
        let mut rig = Rig::new();
        let asks = [(flow(0, 1, 0), 5e3, 1), (flow(0, 1, 1), 1e3, 1), (flow(1, 3, 2), 5e4, 1)];
        rig.run(30_000, 1000 * MILLISECOND, &asks);
        assert!(matches!(rig.shares(), [12 | 13, 12 | 13, 75, 0]), "{:?}", rig.shares());
    }

    #[test]
    fn a_light_flow_never_waits_beside_a_flood_or_a_huge_request() {
        let mut rig = Rig::new();
        let asks = [(flow(0, 1, 0), 1e3, 10), (flow(1, 1, 1), 1e4, 1), (flow(2, 1, 2), 1e7, 100)];
        rig.run(400_000, 1000 * MILLISECOND, &asks);
        assert_eq!((rig.longest_wait[0], rig.refused[0]), (Duration::ZERO, 0));
        assert!(matches!(rig.shares(), [10, 45, 45..=48, 0]), "{:?}", rig.shares());
    }

    #[test]
    fn what_cannot_pass_in_time_is_refused_and_takes_none_of_the_rate() {
        let mut rig = Rig::new();
        rig.run(10_000, 60 * MILLISECOND, &[(flow(0, 1, 0), 1e4, 1)]);
        assert_eq!(rig.shares()[0], 100);
        assert!(rig.longest_wait[0] <= 60 * MILLISECOND && rig.gate.waiting() <= 7);

        let waiting = rig.gate.waiting();
        rig.gate.set_rate(1.0, MILLISECOND);
        assert_eq!(rig.gate.take_expired(rig.now + 100 * MILLISECOND).len(), waiting);
    }

    #[test]
    fn many_flows_cannot_each_bring_a_huge_request() {
        let mut rig = Rig::new();
        let asks = [0, 1, 2, 3].map(|id| (flow(id, 1, id), 1e7, 100));
        rig.run(9000, 1000 * MILLISECOND, &asks);
        assert_eq!(rig.passed.iter().sum::<f64>(), 1e7);
    }

    #[test]
    fn a_commit_does_not_wait_for_what_its_read_version_was_charged() {
        let (mut gate, flow, now) = (Gate::default(), flow(0, 1, 0), Instant::default());
        gate.set_rate(1e3, MILLISECOND);
        let mut push = |cost, prepaid| {
            gate.push(flow, Waiter { request: (), cost, deadline: now, prepaid }, now).is_ok()
        };
        assert!(push(1e6, None) && push(1e6, Some(1.001e6)) && !push(1e6, Some(1e6)));
    }

    #[test]
    fn only_a_node_may_name_another_origin() {
        let origin = Some(Origin { client: 7, weight: 0, connection: Some(3) });
        let flows = [Trust::Client, Trust::Node].map(|trust| Flow::relayed(origin, trust));
        assert_eq!(flows, [None, Some(flow(7, 1, 3))]);
    }

    #[test]
    fn opening_forgives_all_debts() {
        let mut rig = Rig::new();
        rig.run(100, 1000 * MILLISECOND, &[(flow(0, 1, 0), 1e4, 1), (flow(1, 1, 1), 1e9, 1000)]);
        rig.gate.set_rate(f64::INFINITY, MILLISECOND);
        rig.run(1, MILLISECOND, &[]);
        assert!(!rig.gate.has_debts() && rig.gate.waiting() == 0);
    }
}
