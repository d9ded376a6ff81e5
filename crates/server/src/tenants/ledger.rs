//! Adds up what each tenant uses in the whole cluster. Nodes report to the ledger beside the distributor.
//!
//! Nothing is stored: if that node fails, tenants are forgiven their debts, and their sizes are measured again.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use ledgerline_client::Database;
use ledgerline_protocol::{
    messages::tenants::Balance,
    tenants::{Rights, Tenant},
};
use ledgerline_runtime::{Instant, Tasks};

/// How often an active tenant with a limit on its size is measured.
const MEASURE_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Ledger {
    tasks: Tasks,
    database: Database,
    entries: RefCell<BTreeMap<String, Rc<Entry>>>,
}

#[derive(Default)]
struct Entry {
    paid_at: Cell<Instant>,
    is_over_size: Cell<bool>,
    next_measure: Cell<Instant>,
    is_measuring: Cell<bool>,
}

/// When a debt that was to be paid at `paid_at` is paid, after `bytes` more at `rate` bytes a second.
pub(super) fn pay(paid_at: Instant, now: Instant, bytes: u64, rate: Option<u64>) -> Instant {
    let seconds = rate.map_or(0.0, |rate| bytes as f64 / rate as f64);
    paid_at.max(now) + Duration::from_secs_f64(seconds)
}

impl Ledger {
    pub fn new(tasks: Tasks, database: Database) -> Self {
        Self { tasks, database, entries: RefCell::default() }
    }

    pub fn charge(&self, name: &str, tenant: &Tenant, bytes: u64) -> Balance {
        let now = self.database.runtime().now();
        let entry = self.entries.borrow_mut().entry(name.into()).or_default().clone();
        entry.paid_at.update(|paid_at| pay(paid_at, now, bytes, tenant.rate));
        if let Some(limit) = tenant.size
            && now >= entry.next_measure.get()
            && !entry.is_measuring.replace(true)
        {
            let rights = Rights::new(name, tenant);
            self.tasks.spawn(entry.clone().measure(self.database.clone(), rights, limit));
        }
        Balance { debt: entry.paid_at.get() - now, is_over_size: entry.is_over_size.get() }
    }

    pub fn forget(&self, name: &str) {
        self.entries.borrow_mut().remove(name);
    }
}

impl Entry {
    async fn measure(self: Rc<Self>, database: Database, rights: Rights, limit: u64) {
        if let Ok(bytes) = database.stored_bytes(&rights).await {
            self.is_over_size.set(bytes > limit);
        }
        self.next_measure.set(database.runtime().now() + MEASURE_EVERY);
        self.is_measuring.set(false);
    }
}
