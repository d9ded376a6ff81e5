//! What one connection may do, and what it has used.

use std::{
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
        proxy::Commit,
        snapshots::ReadSnapshot,
        storage::{Get, Scan},
    },
    metrics::Usage,
    tenants::Rights,
};
use parking_lot::Mutex;

/// It is fixed for the life of a connection. To change a tenant's rights, hang up on it, which also ends its streams.
#[derive(Clone, Default)]
pub struct Access {
    /// A tenant's connection that has none is refused.
    pub rights: Option<Arc<Rights>>,
    /// Why the whole connection is refused.
    pub refusal: Option<String>,
    pub meter: Option<Arc<Meter>>,
}

/// Counts the work of one client's connections.
pub struct Meter {
    usage: Mutex<Usage>,
    tenant_bytes: Option<Arc<AtomicU64>>,
}

impl Meter {
    /// The bytes that it reads and writes are also added to `tenant_bytes`.
    pub fn new(tenant_bytes: Option<Arc<AtomicU64>>) -> Self {
        Self { usage: Mutex::default(), tenant_bytes }
    }

    pub fn usage(&self) -> Usage {
        *self.usage.lock()
    }

    pub fn on_wait(&self, waited: Duration) {
        self.usage.lock().waited_micros += waited.as_micros() as u64;
    }

    pub(crate) fn on_denial(&self) {
        self.usage.lock().denials += 1;
    }

    pub(crate) fn on_request<R: Request>(&self, bytes: usize) {
        if R::TAG == Commit::TAG {
            self.usage.lock().written_bytes += bytes as u64;
            self.charge(bytes);
        }
    }

    pub(crate) fn on_reply<R: Request>(&self, bytes: usize, is_conflict: bool) {
        if R::TAG == Commit::TAG {
            let usage = &mut *self.usage.lock();
            usage.commits += 1;
            usage.conflicts += u64::from(is_conflict);
        } else if matches!(R::TAG, Get::TAG | Scan::TAG | ReadSnapshot::TAG | FollowChanges::TAG) {
            let usage = &mut *self.usage.lock();
            usage.reads += 1;
            usage.read_bytes += bytes as u64;
            self.charge(bytes);
        }
    }

    fn charge(&self, bytes: usize) {
        self.tenant_bytes.iter().for_each(|total| _ = total.fetch_add(bytes as u64, Relaxed));
    }
}
