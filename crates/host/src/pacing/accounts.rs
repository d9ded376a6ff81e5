//! What each flow's transactions have lately cost.
//!
//! A transaction is best held back before it begins, when its cost is not known. So a read version is charged for the
//! flow's mean commit in advance, and commits draw on that *credit*. Only those that far exceed it can be held back.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_runtime::{ClientId, Instant};

use super::{fair_queue::Principal, gate::Flow};

/// What a read version, a commit and a mutation each cost beyond their bytes.
pub const OVERHEAD_BYTES: usize = 256;
/// What an operation costs that may copy a large value, and leave it as large for the next.
pub const UNBOUNDED_BYTES: usize = 64 << 10;
/// By so much may a flow's commits exceed its credit, from one of its read versions to the next.
const OVERDRAFT_MAX: f64 = 64e3;
/// History fades by half in this time, and credit lasts for one to two of it.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Accounts {
    accounts: BTreeMap<Flow, Account>,
    halved: Instant,
    dominant: Option<Dominant>,
}

#[derive(Default)]
struct Account {
    transactions: f64,
    commits: f64,
    commits_cost: f64,
    /// Negative if overdrawn.
    credit: f64,
    prepaid_in_period: f64,
    last_commit: Option<Instant>,
}

/// A flow, or else a principal, that has over two thirds of the recent cost, beside others that commit.
#[derive(Clone, Copy, PartialEq)]
pub enum Dominant {
    Flow(Flow),
    Client(Principal),
}

impl Dominant {
    pub fn includes(self, flow: Flow) -> bool {
        self == Self::Flow(flow) || self == Self::Client(flow.principal)
    }

    pub fn principal(self) -> Principal {
        let (Self::Flow(Flow { principal, .. }) | Self::Client(principal)) = self;
        principal
    }
}

impl Account {
    fn mean_commit(&self) -> f64 {
        self.commits_cost / self.transactions.max(self.commits).max(f64::MIN_POSITIVE)
    }

    fn cost(&self) -> f64 {
        self.commits_cost + self.transactions * OVERHEAD_BYTES as f64
    }
}

impl Accounts {
    /// What each of `flow`'s transactions is charged when it begins.
    pub fn price(&self, flow: Flow) -> f64 {
        OVERHEAD_BYTES as f64 + self.accounts.get(&flow).map_or(0.0, Account::mean_commit)
    }

    /// So many have begun, each at `price`.
    pub fn on_begun(&mut self, flow: Flow, transactions: u32, price: f64) {
        let (account, count) = (self.accounts.entry(flow).or_default(), f64::from(transactions));
        let prepaid = count * (price - OVERHEAD_BYTES as f64);
        account.transactions += count;
        account.credit = account.credit.max(0.0) + prepaid;
        account.prepaid_in_period += prepaid;
    }

    /// Returns the part of `cost` that credit has not covered, and whether the commit counts as admitted all the same.
    pub fn on_commit(&mut self, flow: Flow, cost: f64, now: Instant) -> (f64, bool) {
        let account = self.accounts.entry(flow).or_default();
        let unpaid = (cost - account.credit.max(0.0)).max(0.0);
        (account.commits, account.last_commit) = (account.commits + 1.0, Some(now));
        (account.commits_cost, account.credit) =
            (account.commits_cost + cost, account.credit - cost);
        (unpaid, account.credit >= -OVERDRAFT_MAX)
    }

    /// As of the last review.
    pub fn dominant(&self) -> Option<Dominant> {
        self.dominant
    }

    pub fn review(&mut self, now: Instant) {
        if now - self.halved >= PERIOD {
            let factor = 0.5f64.powi((now - self.halved).div_duration_f32(PERIOD) as i32);
            self.halved = now;
            self.accounts.retain(|_, it| {
                for sum in [&mut it.transactions, &mut it.commits, &mut it.commits_cost] {
                    *sum *= factor;
                }
                it.credit = it.credit.clamp(0.0, std::mem::take(&mut it.prepaid_in_period));
                it.cost() >= OVERHEAD_BYTES as f64
            });
        }
        // No client is slowed for the nodes' own commits.
        let commits = |(flow, account): (&Flow, &Account), whom: Dominant| {
            !whom.includes(*flow)
                && flow.principal.id != ClientId::NODES
                && account.last_commit.is_some_and(|at| now - at < PERIOD)
        };
        let costs = || self.accounts.iter().map(|(flow, account)| (*flow, account.cost()));
        let most = costs().map(|(_, cost)| cost).sum::<f64>() * 2.0 / 3.0;
        let by_flow = costs().find(|(_, cost)| *cost > most).map(|(flow, _)| Dominant::Flow(flow));
        // Each principal's flows are neighbours.
        let mut sum = (ClientId::NODES, 0.0);
        let by_client = costs().find_map(|(Flow { principal, .. }, cost)| {
            sum = (principal.id, cost + if sum.0 == principal.id { sum.1 } else { 0.0 });
            (sum.1 > most).then_some(Dominant::Client(principal))
        });
        self.dominant =
            by_flow.or(by_client).filter(|whom| self.accounts.iter().any(|it| commits(it, *whom)));
    }
}

#[cfg(test)]
mod tests {
    use super::{super::gate::tests::flow, *};

    /// Each connection has its client, and commits so much.
    fn dominant<const N: usize>(work: [(u64, f64); N]) -> [bool; N] {
        let (mut accounts, now) = (Accounts::default(), Instant::default());
        let flows: [_; N] = std::array::from_fn(|at| flow(work[at].0, 1, at as u64));
        (0..N).for_each(|at| _ = accounts.on_commit(flows[at], work[at].1, now));
        accounts.review(now);
        flows.map(|flow| accounts.dominant().is_some_and(|it| it.includes(flow)))
    }

    #[test]
    fn a_connection_or_a_client_is_dominant_with_over_two_thirds_beside_another() {
        let ClientId(nodes) = ClientId::NODES;
        assert_eq!(dominant([(1, 90.0)]), [false]);
        assert_eq!(dominant([(1, 60.0), (2, 40.0)]), [false, false]);
        assert_eq!(dominant([(1, 30.0), (1, 30.0), (1, 30.0)]), [false; 3]);
        assert_eq!(dominant([(1, 90.0), (1, 10.0)]), [true, false]);
        assert_eq!(dominant([(1, 40.0), (1, 40.0), (2, 20.0)]), [true, true, false]);
        assert_eq!(dominant([(1, 45.0), (1, 45.0), (nodes, 1.0)]), [false; 3]);
        assert_eq!(dominant([(1, 90.0), (nodes, 1.0)]), [false; 2]);
        assert_eq!(dominant([(nodes, 40.0), (nodes, 40.0), (2, 20.0)]), [true, true, false]);
    }

    #[test]
    fn read_versions_pay_for_usual_commits_and_admit_no_others() {
        let (mut accounts, flow, now) = (Accounts::default(), flow(1, 1, 0), Instant::default());
        let mut run = |transactions, costs: &[f64]| {
            accounts.on_begun(flow, transactions, accounts.price(flow));
            Vec::from_iter(costs.iter().map(|&cost| accounts.on_commit(flow, cost, now)))
        };
        assert_eq!(run(4, &[5e4, 5e4]), [(5e4, true), (5e4, false)]);
        assert_eq!(run(4, &[5e4, 5e4]), [(0.0, true); 2]);
        assert_eq!(run(4, &[1e6]), [(9e5, false)]);
    }
}
