//! Holds one tenant to its rate and its size at one node.
//!
//! The rate is a leaky bucket for the whole cluster, which the [ledger](super::ledger) keeps. Each node has a copy, and
//! charges its own work to that between reports. Work is charged after it is done, so the bucket's level is a *debt*.

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::{
    messages::{
        Request,
        changes::FollowChanges,
        proxy::{Commit, GetReadVersion},
        snapshots::ReadSnapshot,
        storage::{Get, Scan},
        tenants::Balance,
    },
    tenants::{Rights, Tenant},
};
use ledgerline_rpc::Incoming;
use ledgerline_runtime::{Instant, Runtime, Signal};
use tokio::sync::Mutex;

use super::ledger::pay;

/// New transactions wait from a smaller debt than reads and commits do, so that those under way can finish.
const DEBT_TO_BEGIN_MAX: Duration = Duration::from_millis(500);
const DEBT_MAX: Duration = Duration::from_secs(1);
const FEED_DEBT_MAX: Duration = Duration::from_millis(650);
const FEED_DELAY: Duration = Duration::from_millis(250);
/// Feeds keep transactions from beginning for about this long, and then give them a turn.
const FEEDS_TURN: Duration = Duration::from_secs(3);
/// The ledger or an operator may shorten a wait.
const RECHECK: Duration = Duration::from_millis(100);
/// What a tenant that is over its size may commit through one node. Clears alone would not do, since layers write
/// rows as they delete.
const TRICKLE_BYTES_PER_SECOND: u64 = 32 << 10;
/// Commits of up to this size do not wait for the trickle to pay off a larger one, which can take minutes.
const SMALL_COMMIT_BYTES_MAX: usize = 4 << 10;
/// A request that has waited this long is dropped, and its client tries again. Its transaction would be too old soon.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// Requests wait in order of arrival within each of these.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Line {
    Begin,
    Read,
    SnapshotRead,
    SmallCommit,
    Commit,
}

impl Line {
    fn of(incoming: &Incoming) -> Option<Self> {
        match incoming.tag() {
            GetReadVersion::TAG => Some(Self::Begin),
            Get::TAG | Scan::TAG | FollowChanges::TAG => Some(Self::Read),
            ReadSnapshot::TAG => Some(Self::SnapshotRead),
            Commit::TAG if incoming.bytes() <= SMALL_COMMIT_BYTES_MAX => Some(Self::SmallCommit),
            Commit::TAG => Some(Self::Commit),
            _ => None,
        }
    }
}

pub struct Account {
    runtime: Runtime,
    pub(super) tenant: RefCell<Tenant>,
    /// `None` once it is revoked.
    pub(super) rights: Signal<Option<Arc<Rights>>>,
    /// Its connections' meters add to this.
    pub(super) uncharged_bytes: Arc<AtomicU64>,
    /// `None` if it has sent no request since the last report.
    unreported_bytes: Cell<Option<u64>>,
    paid_at: Cell<Instant>,
    /// When transactions last had a chance to begin, as far as the feeds here have seen.
    open_at: Cell<Instant>,
    /// While it is over its size: when the next commit may pass.
    trickle_paid_at: Cell<Option<Instant>>,
    /// Likewise for a small commit. Only the small ones before it count.
    small_trickle_paid_at: Cell<Instant>,
    /// The node's intake bounds how many wait.
    lines: [Mutex<()>; 5],
}

impl Account {
    pub(super) fn new(runtime: Runtime) -> Self {
        let (tenant, rights, uncharged_bytes, unreported_bytes, paid_at, trickle_paid_at, lines) =
            Default::default();
        Self {
            runtime,
            tenant,
            rights,
            uncharged_bytes,
            unreported_bytes,
            paid_at,
            open_at: Cell::default(),
            trickle_paid_at,
            small_trickle_paid_at: Cell::default(),
            lines,
        }
    }

    /// A new record starts without debt.
    pub(super) fn set(&self, rights: Rights, tenant: Tenant) {
        self.rights.set(Some(Arc::new(rights)));
        self.tenant.replace(tenant);
        self.uncharged_bytes.store(0, Relaxed);
        self.unreported_bytes.take();
        self.on_balance(Balance { debt: Duration::ZERO, is_over_size: false });
    }

    /// If not, the request must go through [`Self::admit`].
    pub(super) fn try_admit(&self, incoming: &Incoming) -> bool {
        let Some(line) = Line::of(incoming).filter(|_| self.is_limited()) else { return true };
        self.lines[line as usize].try_lock().is_ok() && self.pass(line, incoming).is_ok()
    }

    /// `None` if it has waited for too long, or the tenant's rights have changed meanwhile.
    pub async fn admit(&self, incoming: Incoming) -> Option<Incoming> {
        let (line, began, rights) = (Line::of(&incoming)?, self.runtime.now(), self.rights.get());
        let passed = async {
            let _first_in_line = self.lines[line as usize].lock().await;
            while let Err(wait) = self.pass(line, &incoming) {
                self.runtime.sleep(wait.min(RECHECK)).await;
            }
        };
        let has_passed = self.runtime.timeout(WAIT_MAX, passed).await.is_ok();
        incoming.meter().inspect(|meter| meter.on_wait(self.runtime.now() - began));
        (has_passed && rights == self.rights.get()).then_some(incoming)
    }

    /// The error is how long to wait.
    fn pass(&self, line: Line, incoming: &Incoming) -> Result<(), Duration> {
        let now = self.runtime.now();
        self.charge();
        self.unreported_bytes.update(|bytes| bytes.or(Some(0)));
        let debt_max = match line {
            // A snapshot's reader begins nothing, and would keep the debt too high for anybody to begin.
            Line::Begin | Line::SnapshotRead => DEBT_TO_BEGIN_MAX,
            Line::Read | Line::SmallCommit | Line::Commit => DEBT_MAX,
        };
        let trickle = self.trickle_paid_at.get().and_then(|paid_at| match line {
            Line::Commit => Some(paid_at),
            Line::SmallCommit => Some(self.small_trickle_paid_at.get()),
            Line::Begin | Line::Read | Line::SnapshotRead => None,
        });
        let wait = (self.paid_at.get() - (now + debt_max)).max(trickle.unwrap_or(now) - now);
        if !wait.is_zero() {
            return Err(wait);
        } else if trickle.is_some() {
            let charge = |paid_at| {
                pay(paid_at, now, incoming.bytes() as u64, Some(TRICKLE_BYTES_PER_SECOND))
            };
            self.trickle_paid_at.update(|paid_at| paid_at.map(charge));
            if line == Line::SmallCommit {
                self.small_trickle_paid_at.update(charge);
            }
        }
        Ok(())
    }

    /// Ends once a feed that has just sent `bytes` may send more.
    ///
    /// The pause grows with the debt. Where that holds transactions back, each feed still gets half the rate, so its
    /// tenant's own commits slow down to what the feeds can follow. Others' commits do not, so after [`FEEDS_TURN`]
    /// all feeds wait for one level of debt, and then for long enough that transactions can begin.
    pub(super) async fn pace_feed(&self, bytes: usize) {
        let (debt, now) = (self.debt(), self.runtime.now());
        let cost = pay(now, now, bytes as u64, self.tenant.borrow().rate) - now;
        let pause = cost.mul_f64(debt.div_duration_f64(DEBT_TO_BEGIN_MAX / 2)).min(debt);
        // A burst of commits must not cost a feed its turn.
        let pause = pause.min(debt.saturating_sub(FEED_DEBT_MAX) + FEED_DELAY);
        if !pause.is_zero() {
            self.runtime.sleep(pause).await;
        }
        if self.debt() <= DEBT_TO_BEGIN_MAX - FEED_DELAY {
            return self.open_at.set(self.runtime.now());
        } else if self.runtime.now() - self.open_at.get() < FEEDS_TURN {
            return;
        }
        while let wait = self.debt().saturating_sub(FEED_DEBT_MAX)
            && !wait.is_zero()
        {
            self.runtime.sleep(wait.min(RECHECK)).await;
        }
        self.runtime.sleep(FEED_DELAY).await;
        self.open_at.set(self.runtime.now());
    }

    fn debt(&self) -> Duration {
        self.charge();
        self.paid_at.get() - self.runtime.now()
    }

    fn is_limited(&self) -> bool {
        let tenant = self.tenant.borrow();
        tenant.rate.is_some() || tenant.size.is_some()
    }

    fn charge(&self) {
        if let bytes @ 1.. = self.uncharged_bytes.swap(0, Relaxed) {
            let (now, rate) = (self.runtime.now(), self.tenant.borrow().rate);
            self.unreported_bytes.update(|sum| Some(sum.unwrap_or(0) + bytes));
            self.paid_at.update(|paid_at| pay(paid_at, now, bytes, rate));
        }
    }

    /// The bytes to report, if the tenant has limits and is active here.
    pub(super) fn take_report(&self) -> Option<u64> {
        self.charge();
        self.unreported_bytes.take().filter(|_| self.is_limited())
    }

    pub(super) fn on_balance(&self, Balance { debt, is_over_size }: Balance) {
        let (now, unreported) = (self.runtime.now(), self.unreported_bytes.get().unwrap_or(0));
        self.paid_at.set(pay(now + debt, now, unreported, self.tenant.borrow().rate));
        self.trickle_paid_at.update(|paid_at| is_over_size.then(|| paid_at.unwrap_or(now)));
    }
}
