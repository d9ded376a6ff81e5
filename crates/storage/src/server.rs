//! One life of a storage server, from opening its engine until that must be reopened or replaced.
//!
//! Each job owns its state, and knows only the jobs before it in this list:
//!
//! | job | owns |
//! |---|---|
//! | [`Shared`] | the store and the engine |
//! | [`Reads`] | the reads that wait, for their version or for the disk |
//! | [`Shards`] | the assignment, and so which ranges are followed and which are missing |
//! | [`Persister`] | what is durable |
//! | [`Follower`] | the place in the logs |
//! | [`Copier`] | the copies under way |

use std::rc::Rc;
use std::time::Duration;

use ledgerline_client::Database;
use ledgerline_host::Host;
use ledgerline_protocol::ingest::Ingest;
use ledgerline_protocol::messages::storage::{Measure, Measurement};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{BatchId, KeyRange};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Signal, Tasks};

use super::assignment::{Assignment, Shards};
use super::copy::Copier;
use super::follow::Follower;
use super::ingest::Ingester;
use super::measure::measure;
use super::persist::Persister;
use super::reads::Reads;
use super::shared::{Ending, Shared};
use super::size_sample::SizeSample;
use super::store::{Manifest, Store};
use super::stores::OwnStore;
use super::unreadable;

/// Data counts as beyond memory once it is this many times the engine's cache.
const BEYOND_MEMORY_FACTOR: u64 = 4;
const MEND_HEADER_EVERY: Duration = Duration::from_mins(1);

pub struct Server {
    pub shared: Rc<Shared>,
    pub reads: Rc<Reads>,
    pub shards: Rc<Shards>,
    pub persister: Rc<Persister>,
    ingester: Ingester,
    tasks: Tasks,
}

impl Server {
    pub fn new(
        host: Rc<Host>,
        tasks: Tasks,
        own: Rc<OwnStore>,
        manifest: Manifest,
        sizes: SizeSample,
        budget_bytes: usize,
    ) -> Rc<Self> {
        let store =
            Store::new(manifest.clone(), sizes, host.settings.window_versions, budget_bytes);
        let shared = Rc::new(Shared::new(host, own, store));
        Rc::new(Self {
            reads: Rc::new(Reads::new(shared.clone(), tasks.clone())),
            shards: Rc::new(Shards::new(shared.clone())),
            persister: Rc::new(Persister::new(shared.clone(), manifest)),
            ingester: Ingester::default(),
            shared,
            tasks,
        })
    }

    /// Does every job. `on_disk` is the metadata that the engine was opened with.
    pub async fn run(
        self: &Rc<Self>,
        database: &Database,
        on_disk: Option<Vec<u8>>,
        assignment: &Signal<Option<Assignment>>,
        is_copying_halted: Signal<bool>,
    ) -> Ending {
        let Self { shared, shards, .. } = &**self;
        shared.store.borrow_mut().stagger(shared.host.runtime.random_fraction());
        let copier = Copier::new(shared.clone(), shards.clone(), is_copying_halted);
        let (shared, copying) = (shared.clone(), copier.run(database.clone()));
        self.tasks.spawn(async move {
            // No row of this founding's history goes into a store whose header names another.
            shared.wait_for(|_| shared.is_of_own_founding().then_some(())).await;
            copying.await
        });
        let assignment = assignment.clone();
        self.spawn(async move |server| server.shards.follow_assignments(&assignment).await);
        let own_database = database.clone();
        self.spawn(async move |server| server.shards.drop_surplus(&own_database).await);
        self.keep_up(database, on_disk).await
    }

    /// Only follows the logs and writes the engine: it neither copies nor drops ranges.
    pub async fn keep_up(self: &Rc<Self>, database: &Database, on_disk: Option<Vec<u8>>) -> Ending {
        let database = database.clone();
        self.spawn(async move |Self { shared, reads, shards, .. }| {
            Follower::new(shared, reads, shards).run(&database).await
        });
        self.spawn(async move |server| server.persister.run(on_disk).await);
        self.spawn(async |Self { shared, .. }| {
            loop {
                shared.host.runtime.sleep(MEND_HEADER_EVERY).await;
                _ = shared.own.mend_header().await;
            }
        });
        if self.shared.is_quarantined {
            self.spawn(async |server| unreadable::recover_deferred(&server.shared).await);
        }
        self.shared.ended().await
    }

    /// Each job is a task of its own, so that waking one does not poll the others.
    fn spawn(self: &Rc<Self>, job: impl AsyncFnOnce(&Self) -> Ending + 'static) {
        let server = self.clone();
        self.tasks.spawn(async move { server.shared.end(job(&server).await) });
    }

    pub fn on_ingest(self: &Rc<Self>, request: Ingest, responder: Responder<Ingest>) {
        let this = self.clone();
        self.tasks.spawn(async move {
            responder.send(&this.ingester.ingest(&this.shared, &this.persister, request).await)
        });
    }

    pub fn measure(&self, request: &Measure) -> Vec<Measurement> {
        let Shared { store, traffic, .. } = &*self.shared;
        measure(&store.borrow(), &mut traffic.borrow_mut(), request)
    }

    pub fn report(&self) -> StorageReport {
        let store = self.shared.store.borrow();
        let rates = self.shared.traffic.borrow_mut().totals();
        let (read_age_min, is_refusing_reads) = self.reads.pressure();
        StorageReport {
            read_age_min,
            is_refusing_reads,
            applied: if self.shared.is_inherited() { BatchId::ORIGIN } else { store.applied() },
            durable: self.persister.durable_position(),
            holds_map: store.check_range(&KeyRange::SYSTEM, store.applied().version).is_ok(),
            holds_shards: self.shards.has_any(),
            is_rebuilding: self.shared.is_quarantined,
            bytes: store.sizes.total(),
            is_beyond_memory: store.sizes.total() / BEYOND_MEMORY_FACTOR
                > self.shared.host.settings.cache_bytes([]) as u64,
            window_fullness: store.fullness(),
            write_backlog: self.persister.backlog(),
            debt_bytes: self.shared.engine.debt_bytes(),
            // Small rows need their room twice, once the engine comes to compact them.
            unwritten_bytes: 2 * store.window.bytes() as u64,
            reads_per_second: rates.reads,
            written_bytes_per_second: rates.written_bytes,
            ..StorageReport::default()
        }
    }
}
