//! Charging a client for what its change feeds cost this node and the logs.
//!
//! Each feed reads every commit anew, so many of them multiply what their client writes. And the logs
//! send ahead to a feed, which is thrown away if it has no room or is dropped. A client pays for both
//! in time: while it owes too much, its feeds are ended, and new ones wait. It goes on from where it
//! was, so it is only slowed. A feed that is its client's only one goes as fast as it can.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use ledgerline_runtime::{ClientId, Instant, Runtime};

const OPENING_COST: Duration = Duration::from_millis(20);
/// In the largest commits, this takes about a third of the threads of the node and of a log.
const BYTES_PER_SECOND: f64 = 24e6;
/// A feed that has waited pays for this much in advance. It would otherwise be ended at its first
/// reply, and most of what its client pays for would be thrown away.
const PREPAID_BYTES: usize = 4 << 20;
/// A client may owe this much without waiting, which lets it open its feeds at once.
const DEBT_TOLERATED: Duration = Duration::from_millis(1500);

/// The clients that have feeds open, or are still paying for some.
#[derive(Default)]
pub struct FeedDebts(RefCell<BTreeMap<ClientId, Account>>);

#[derive(Default)]
struct Account {
    feeds: usize,
    paid_at: Instant,
}

/// One open feed. What it holds is paid for when it is dropped.
pub struct OpenFeed<'a> {
    debts: &'a FeedDebts,
    runtime: &'a Runtime,
    client: ClientId,
    prepaid_bytes: usize,
    /// What would be thrown away if it ended now.
    pub held_bytes: usize,
}

impl FeedDebts {
    pub async fn open<'a>(&'a self, runtime: &'a Runtime, client: ClientId) -> OpenFeed<'a> {
        let mut prepaid_bytes = 0;
        while let debt = self.with(client, |account| account.paid_at - runtime.now())
            && debt > DEBT_TOLERATED
        {
            prepaid_bytes = PREPAID_BYTES;
            runtime.sleep(debt - DEBT_TOLERATED).await;
        }
        let now = runtime.now();
        self.0.borrow_mut().retain(|_, account| account.feeds > 0 || account.paid_at > now);
        self.with(client, |account| {
            account.feeds += 1;
            account.charge(OPENING_COST + cost_of(prepaid_bytes), now);
        });
        OpenFeed { debts: self, runtime, client, prepaid_bytes, held_bytes: 0 }
    }

    fn with<T>(&self, client: ClientId, work: impl FnOnce(&mut Account) -> T) -> T {
        work(self.0.borrow_mut().entry(client).or_default())
    }
}

impl Account {
    /// Returns the debt.
    fn charge(&mut self, cost: Duration, now: Instant) -> Duration {
        let debt = (self.paid_at - now) + cost;
        self.paid_at = now + debt;
        debt
    }
}

impl OpenFeed<'_> {
    /// Pays for `bytes` that have been sent, and says whether the feed may go on.
    pub fn pay_for(&mut self, bytes: usize) -> bool {
        let unpaid_bytes = bytes.saturating_sub(self.prepaid_bytes);
        self.prepaid_bytes = self.prepaid_bytes.saturating_sub(bytes);
        self.debts.with(self.client, |account| {
            unpaid_bytes == 0
                || account.feeds == 1
                || account.charge(cost_of(unpaid_bytes), self.runtime.now()) <= DEBT_TOLERATED
        })
    }
}

impl Drop for OpenFeed<'_> {
    fn drop(&mut self) {
        self.debts.with(self.client, |account| {
            account.feeds -= 1;
            account.charge(
                cost_of(self.held_bytes.saturating_sub(self.prepaid_bytes)),
                self.runtime.now(),
            );
        });
    }
}

fn cost_of(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}
