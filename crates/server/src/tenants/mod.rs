//! Gives each connection its [tenant's](ledgerline_protocol::tenants) rights, and counts what clients use.
//!
//! - A node follows the table from its first tenant's connection on, and serves no tenant before it has read it.
//! - A connection's rights never change. When the tenant's do, the node hangs up, which ends its feeds and watches.
//! - A node that has not read the table within its [`LEASE`] hangs up on all tenants, since any may have been revoked.
//!   [`ConfirmTenants`] tells an operator which nodes have a change, whatever their clocks do.
//! - A site that has stopped or is being seeded may lack the primary's tenants. It lets a name that it has never known
//!   in, with no rights, so that the client can learn where the primary is.
//! - After a forced recovery or failover the table grants nothing, until an operator has approved it again.

mod account;
mod ledger;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    future::pending,
    pin::pin,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{try_join, try_join3},
    stream,
};
use ledgerline_client::{Database, Options, Transaction};
use ledgerline_host::Host;
use ledgerline_protocol::{
    Trust, Version,
    messages::{
        Request,
        tenants::{ConfirmTenants, ReportUsage},
    },
    metrics::{ClientName, Usage},
    site::SiteRole,
    tally::Told,
    tenants::{LEASE, Rights, STAMP_KEY, Starts, Tenant},
};
use ledgerline_rpc::{Access, Incoming, Meter};
use ledgerline_runtime::{Accepted, ClientId, Instant, Runtime, Signal, Tasks, race, seldom};

use self::{account::Account, ledger::Ledger};

/// The rest of the [`LEASE`] is the longest outage that tenants' connections outlast.
const POLL_EVERY: Duration = Duration::from_millis(250);
const READS_AT_ONCE: usize = (LEASE.as_millis() / POLL_EVERY.as_millis()) as usize;
/// A connection or a confirmation that has waited this long for the table is dropped.
const TABLE_WAIT_MAX: Duration = Duration::from_secs(2);
const REPORT_EVERY: Duration = Duration::from_millis(100);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The pauses between two surveys of what tenants store, and between two tenants.
const SURVEY_PAUSES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_millis(50));
/// A client's counters are kept for at least this long after its last connection.
const METER_KEPT_FOR: Duration = Duration::from_secs(60);

pub struct Tenants {
    host: Rc<Host>,
    tasks: Tasks,
    database: Database,
    is_following: Cell<bool>,
    /// The version as of which `accounts` is right.
    read_at: Signal<Option<Version>>,
    lease: Lease,
    is_suspended: Cell<bool>,
    /// The names that were revoked, if the table may lack some of the primary's tenants.
    revoked_if_outdated: RefCell<Option<BTreeSet<String>>>,
    accounts: RefCell<BTreeMap<String, Rc<Account>>>,
    ledger: Ledger,
    /// Each with whether it was unused at the last sweep.
    meters: RefCell<BTreeMap<ClientName, (Arc<Meter>, bool)>>,
    next_sweep: Cell<Instant>,
    stored_bytes: RefCell<BTreeMap<String, u64>>,
}

/// How long the node may go on serving tenants by the table that it has.
#[derive(Clone)]
struct Lease {
    runtime: Runtime,
    end: Rc<Cell<Instant>>,
}

impl Lease {
    fn left(&self) -> Duration {
        self.end.get() - self.runtime.now()
    }

    async fn lapse(&self) {
        while !self.left().is_zero() {
            self.runtime.sleep(self.left()).await;
        }
    }
}

/// One connection's standing with the node.
#[derive(Clone)]
pub struct Grant {
    pub access: Access,
    account: Option<Rc<Account>>,
    lease: Lease,
}

impl Grant {
    /// Runs `connection` until its rights change, or may have.
    pub async fn while_valid(&self, connection: impl Future<Output = ()>) {
        let outdated = async {
            let Some(account) = &self.account else { return pending().await };
            let changed = account.rights.wait_until(|it| *it != self.access.rights);
            race(changed, self.lease.lapse()).await
        };
        race(seldom(outdated), connection).await
    }

    /// A node that wakes from a freeze may read a request before its timer closes the connection.
    pub fn has_lapsed(&self) -> bool {
        self.account.is_some() && self.lease.left().is_zero()
    }

    /// The account at which the request must wait for its tenant's limits, if it must.
    pub fn held_back_by(&self, incoming: &Incoming) -> Option<Rc<Account>> {
        self.account.as_ref().filter(|account| !account.try_admit(incoming)).cloned()
    }
}

impl Tenants {
    pub fn new(host: Rc<Host>, tasks: Tasks, database: &Database) -> Rc<Self> {
        let database = database.with_options(Options::system());
        let (is_following, read_at, accounts, meters, next_sweep) = Default::default();
        let ledger = Ledger::new(tasks.clone(), database.clone());
        Rc::new(Self {
            lease: Lease { runtime: host.runtime.clone(), end: Rc::default() },
            host,
            tasks,
            database,
            is_following,
            is_suspended: Cell::default(),
            revoked_if_outdated: RefCell::default(),
            read_at,
            accounts,
            ledger,
            meters,
            next_sweep,
            stored_bytes: RefCell::default(),
        })
    }

    /// `None` if the caller is a tenant, and the table cannot be read.
    pub async fn grant(self: &Rc<Self>, accepted: &Accepted) -> Option<Grant> {
        let (mut access, mut account, mut lease) = (Access::default(), None, self.lease.clone());
        if let Some(tenant) = &accepted.name.tenant {
            self.start_following();
            self.wait_for_table(Version(0)).await?;
            account = self.accounts.borrow().get(tenant).cloned();
            if account.is_none()
                && self.revoked_if_outdated.borrow().as_ref().is_some_and(|it| !it.contains(tenant))
            {
                let stranger = account.insert(Rc::new(Account::new(self.host.runtime.clone())));
                stranger.set(Rights::new(tenant, &Tenant::default()), Tenant::default());
                // No change of the table closes this connection, so its lease is never renewed.
                lease.end = Rc::new(Cell::new(self.host.runtime.now() + LEASE));
            }
            access.rights = account.as_ref().and_then(|account| account.rights.get());
            access.refusal = self.is_suspended.get().then(|| {
                "tenants are suspended here, since a revocation may be missing, until `ledgerline tenant resume`".into()
            });
        } else if accepted.trust == Trust::Client && self.host.settings.serves_only_tenants {
            access.refusal = Some("this node takes no client certificate but a tenant's".into());
        }
        if accepted.client != ClientId::NODES {
            let is_refused =
                access.refusal.is_some() || accepted.name.tenant.is_some() && account.is_none();
            // A refused client dials again and again, so only its first attempt is logged.
            if is_refused && !self.meters.borrow().contains_key(&accepted.name) {
                let ClientName { tenant, host, .. } = &accepted.name;
                tracing::warn!(tenant, from = host, "refused a certificate that has no rights");
            }
            access.meter = Some(self.meter(&accepted.name, account.as_deref()));
        }
        Some(Grant { access, account, lease })
    }

    fn meter(&self, name: &ClientName, account: Option<&Account>) -> Arc<Meter> {
        let (meters, now) = (&mut *self.meters.borrow_mut(), self.host.runtime.now());
        if now >= self.next_sweep.get() {
            self.next_sweep.set(now + METER_KEPT_FOR);
            meters.retain(|_, (meter, was_unused)| {
                !std::mem::replace(was_unused, Arc::strong_count(meter) == 1)
            });
        }
        let new = || (Arc::new(Meter::new(account.map(|it| it.uncharged_bytes.clone()))), false);
        let (meter, was_unused) = meters.entry(name.clone()).or_insert_with(new);
        *was_unused = false;
        meter.clone()
    }

    pub fn usage(&self) -> BTreeMap<ClientName, Usage> {
        let mut all = BTreeMap::new();
        for (name, (meter, _)) in &*self.meters.borrow() {
            let tagged = meter.usage_by_tag().into_iter().map(|(tag, usage)| (Some(tag), usage));
            for (tag, usage) in tagged.chain([(None, meter.usage())]) {
                all.insert(ClientName { tag, ..name.clone() }, usage);
            }
        }
        all
    }

    pub fn transactions(&self) -> BTreeMap<ClientName, Told> {
        let (mut all, now) = (BTreeMap::new(), self.host.runtime.now());
        for (name, (meter, _)) in &*self.meters.borrow() {
            let named = |(tag, told)| (ClientName { tag, ..name.clone() }, told);
            all.extend(meter.reports.lock().told(now).map(named));
        }
        all
    }

    /// Ends once a feed of `tenant`, which has just sent `bytes`, may send more.
    pub async fn pace_feed(&self, tenant: &str, bytes: usize) {
        let account = self.accounts.borrow().get(tenant).cloned();
        if let Some(account) = account {
            account.pace_feed(bytes).await;
        }
    }

    pub fn stored_bytes(&self) -> BTreeMap<String, u64> {
        self.stored_bytes.borrow().clone()
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        if incoming.tag() == ReportUsage::TAG {
            let (ReportUsage(used), reply) = incoming.call()?;
            self.start_following();
            let accounts = self.accounts.borrow();
            let balances = used.into_iter().filter_map(|(name, bytes)| {
                let balance =
                    self.ledger.charge(&name, &accounts.get(&name)?.tenant.borrow(), bytes);
                Some((name, balance))
            });
            reply.send(&balances.collect());
        } else {
            let ((ConfirmTenants(version), reply), this) = (incoming.call()?, self.clone());
            self.tasks.spawn(async move {
                // A node that starts to follow later reads a later version.
                if !this.is_following.get() || this.wait_for_table(version).await.is_some() {
                    reply.send(&());
                }
            });
        }
        Some(())
    }

    async fn wait_for_table(&self, version: Version) -> Option<()> {
        let read = self
            .read_at
            .wait_until(|read_at| *read_at >= Some(version) && !self.lease.left().is_zero());
        self.host.runtime.timeout(TABLE_WAIT_MAX, read).await.ok()
    }

    fn start_following(self: &Rc<Self>) {
        if !self.is_following.replace(true) {
            self.tasks.spawn(self.clone().follow_table());
            self.tasks.spawn(self.clone().report_usage());
            self.tasks.spawn(self.clone().survey_sizes());
        }
    }

    /// Reads overlap, since one after another they would let the lease lapse on a slow network.
    async fn follow_table(self: Rc<Self>) {
        let (runtime, known_stamp) = (&self.host.runtime, RefCell::new(None));
        let read = async |tx: Transaction| {
            let began = runtime.now();
            let (stamp, is_suspended) =
                try_join(tx.get(STAMP_KEY), self.database.are_tenants_suspended(&tx)).await?;
            // Seeding a standby writes the stamp and the table at different versions, so each counts as a change.
            let version = tx.read_version().await?;
            let site = self.host.site();
            let seeding = (site.as_ref())
                .map(|site| (site.first_ordinal, (!site.is_exact_at(version)).then_some(version)));
            let is_outdated = site.is_some_and(|site| {
                site.peer.is_some()
                    && (site.role == SiteRole::Stopped || !site.is_exact_at(version))
            });
            let stamp = Some((seeding, stamp, is_suspended));
            let is_known = stamp == *known_stamp.borrow();
            let revoked =
                async { if is_outdated { tx.revoked_tenants().await.map(Some) } else { Ok(None) } };
            let table = match is_known {
                true => None,
                false if is_suspended => Some(Default::default()),
                false => Some(try_join3(tx.tenants(), tx.tenants_starts(), revoked).await?),
            };
            Ok((began, version, stamp, table))
        };
        let pauses = stream::repeat(POLL_EVERY).then(|pause| runtime.sleep(pause));
        let reads = stream::iter([()]).chain(pauses).map(|()| self.database.run(&read));
        let (mut reads, mut adopted) = (pin!(reads.buffered(READS_AT_ONCE)), Instant::default());
        while let Some(outcome) = reads.next().await {
            match outcome {
                // Of two reads that overlap, either may have the later version.
                Ok((began, version, ..))
                    if began <= adopted && Some(version) < self.read_at.get() => {}
                Ok((began, version, stamp, table)) => {
                    adopted = runtime.now();
                    if let Some((table, starts, revoked)) = table {
                        self.revoked_if_outdated.replace(revoked);
                        self.is_suspended.set(matches!(stamp, Some((.., true))));
                        known_stamp.replace(stamp);
                        self.adopt(table, starts);
                    }
                    self.lease.end.update(|end| end.max(began + LEASE));
                    self.read_at.set(Some(version));
                    self.host.tenant_horizon.update(|it| it.read_at = version);
                }
                Err(error) => tracing::warn!(%error, "cannot read the table of tenants"),
            }
        }
    }

    fn adopt(&self, table: BTreeMap<String, Tenant>, mut starts: BTreeMap<String, Starts>) {
        let accounts = &mut *self.accounts.borrow_mut();
        let is_lasting = |name: &String| accounts.contains_key(name) == table.contains_key(name);
        self.meters.borrow_mut().retain(|client, _| client.tenant.as_ref().is_none_or(is_lasting));
        for (tenant, account) in accounts.extract_if(.., |name, _| !table.contains_key(name)) {
            tracing::info!(tenant, "a tenant is revoked");
            account.rights.set(None);
            self.ledger.forget(&tenant);
        }
        for (name, tenant) in table {
            let new = || Rc::new(Account::new(self.host.runtime.clone()));
            let account = accounts.entry(name.clone()).or_insert_with(new);
            let starts = starts.remove(&name).unwrap_or_default();
            let rights = Rights::new(&name, &tenant).starting_at(starts);
            if *account.tenant.borrow() != tenant
                || account.rights.get().as_deref() != Some(&rights)
            {
                tracing::info!(tenant = name, record = ?tenant, "a tenant's record is in force");
                self.ledger.forget(&name);
                account.set(rights, tenant);
            }
        }
        let all = accounts.iter().filter_map(|(name, it)| Some((name.clone(), it.rights.get()?)));
        self.host.tenant_horizon.update(|it| it.rights = all.collect());
    }

    /// Measures for the metrics at the distributor's node. Elsewhere, an empty report has that node follow the table.
    async fn survey_sizes(self: Rc<Self>) {
        let Host { runtime, rpc, view, .. } = &*self.host;
        loop {
            let mut sizes = BTreeMap::new();
            match view.read(|view| view.as_ref()?.distributor.clone()) {
                Some(distributor) if distributor.address == *self.host.address() => {
                    let all =
                        Vec::from_iter(self.accounts.borrow().values().map(|it| it.rights.get()));
                    for rights in all.into_iter().flatten() {
                        let bytes = self.database.stored_bytes(&rights).await;
                        sizes.extend(bytes.map(|bytes| (rights.name.clone(), bytes)));
                        runtime.sleep(SURVEY_PAUSES.1).await;
                    }
                }
                Some(other) => drop(rpc.call(&other.address, &ReportUsage(BTreeMap::new()))),
                None => {}
            }
            self.stored_bytes.replace(sizes);
            runtime.sleep(SURVEY_PAUSES.0).await;
        }
    }

    /// Without a distributor, each node holds a tenant to its whole rate by itself.
    async fn report_usage(self: Rc<Self>) {
        let Host { runtime, rpc, view, .. } = &*self.host;
        loop {
            runtime.sleep(REPORT_EVERY).await;
            let used = BTreeMap::from_iter(
                (self.accounts.borrow().iter())
                    .filter_map(|(name, it)| it.take_report().map(|bytes| (name.clone(), bytes))),
            );
            let distributor = view.read(|view| view.as_ref()?.distributor.clone());
            let Some(distributor) = distributor.filter(|_| !used.is_empty()) else { continue };
            let reply = rpc.call(&distributor.address, &ReportUsage(used));
            if let Ok(Ok(balances)) = runtime.timeout(REPORT_TIMEOUT, reply).await {
                for (name, balance) in balances {
                    self.accounts.borrow().get(&name).inspect(|it| it.on_balance(balance));
                }
            }
        }
    }
}
