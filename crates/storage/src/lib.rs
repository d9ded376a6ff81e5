//! The storage role: holds some shards, follows the logs, and answers reads at recent versions.
//!
//! ```text
//!  logs ───▶ cursor ─────▶ follow ─▶ ┌ store ───────┐ ─▶ reads, watches
//!                                    │ held ranges  │
//!  shard map ─▶ assignment ─▶ copy ─▶│ window       │ ─▶ persist ─▶ engine
//!                                    └──────────────┘
//! ```
//!
//! [`store`] keeps the rule that makes reads right, and is the place to start. The jobs around it
//! make up a [`Server`]. This module supervises it: after any failure, it
//! starts another, from what the engine holds or, if that is of no use, from nothing. Even then
//! the old store is kept, for as long as it may be the last copy of anything: see [`quarantine`].

mod applier;
mod assignment;
mod cache_size;
mod catch_up;
mod copy;
mod copy_pace;
mod follow;
mod formats;
mod founder;
mod gate;
mod header;
mod holdings;
mod hot_prefixes;
mod ingest;
mod key;
mod look_ahead;
mod lookup;
mod manifest;
mod measure;
mod persist;
mod quarantine;
mod range_map;
mod reads;
mod receipts;
mod saved_snapshots;
mod server;
mod set_aside;
mod shared;
mod size_sample;
mod snapshot_requests;
mod snapshot_scrub;
mod store;
mod stores;
mod survey;
mod tenant_rows;
mod traffic;
mod unreadable;
mod watches;
mod window;
mod work;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{Database, Options};
use ledgerline_engine::{Custody, Direction, Engine, EngineError, Limit, Place};
use ledgerline_host::Host;
use ledgerline_host::cursor;
use ledgerline_host::memory::Share;
use ledgerline_protocol::ingest::Ingest;
use ledgerline_protocol::messages::Request;
use ledgerline_protocol::messages::storage::{
    Digest, DiscardSetAside, Fetch, Get, Holdings, Measure, ReadError, ReadSetAside, Scan, Watch,
};
use ledgerline_protocol::metrics::HotPrefix;
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::tenants::is_filtered;
use ledgerline_protocol::{BatchId, Founding, KeyRange, Relation};
use ledgerline_rpc::{Incoming, Responder};
use ledgerline_runtime::{Disk, Signal, Tasks, probe, provoke, race};

use self::assignment::Assignment;
pub use self::header::{StoreHeader, Stranger};
use self::persist::DISK_RETRY_AFTER;
use self::quarantine::Quarantine;
use self::reads::Read;
use self::saved_snapshots::SavedSnapshots;
use self::server::Server;
use self::set_aside::SetAside;
use self::shared::Ending;
use self::shared::Shared;
use self::size_sample::SizeSample;
use self::snapshot_requests::SnapshotRequests;
use self::store::Manifest;
use self::stores::Stores;
pub use self::survey::{Survey, SurveyError};

pub struct Storage {
    host: Rc<Host>,
    tasks: Tasks,
    database: Database,
    disk: Arc<dyn Disk>,
    stores: Rc<Stores>,
    /// That of the live store.
    engine: Rc<dyn Engine>,
    assignment: Signal<Option<Assignment>>,
    state: RefCell<State>,
    quarantine: Quarantine,
    set_aside: Rc<SetAside>,
    snapshots: Rc<SnapshotRequests>,
}

#[derive(Clone)]
enum State {
    /// What the engine holds is not known yet, perhaps because of this error.
    Opening(Option<EngineError>),
    Blank,
    Serving(Rc<Server>),
}

impl Storage {
    pub fn start(
        host: Rc<Host>,
        tasks: Tasks,
        database: Database,
        custody: Rc<dyn Custody>,
        is_upgrading: Signal<bool>,
        disk: Arc<dyn Disk>,
    ) -> Rc<Self> {
        let database = database.with_options(Options::system());
        let assignment = Signal::default();
        let engine = custody.live();
        tasks.spawn(cache_size::follow_roles(host.clone(), engine.clone()));
        tasks.spawn(host.loans.clone().take_from(engine.clone()));
        let stores = Rc::new(Stores::new(host.clone(), custody, engine.clone(), is_upgrading));
        tasks.spawn(stores.clone().finish_upgrade());
        let set_aside = Rc::new(SetAside::new(stores.clone()));
        tasks.spawn(set_aside.clone().finish_moves(host.runtime.clone()));
        let saved = SavedSnapshots::new(host.clone(), tasks.clone(), &*engine, disk.clone());
        let snapshots =
            SnapshotRequests::start(host.clone(), tasks.clone(), database.clone(), saved);
        let quarantine = Quarantine::new(
            host.clone(),
            database.clone(),
            stores.clone(),
            set_aside.clone(),
            disk.clone(),
            assignment.clone(),
        );
        let storage = Rc::new(Self {
            host,
            tasks: tasks.clone(),
            database,
            disk,
            stores,
            engine,
            assignment,
            state: RefCell::new(State::Opening(None)),
            quarantine,
            set_aside,
            snapshots,
        });
        tasks.spawn(storage.clone().run());
        let Self { host, database, assignment, .. } = &*storage;
        tasks.spawn(assignment::track(host.clone(), database.clone(), assignment.clone()));
        storage
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) {
        let read = match incoming.tag() {
            Get::TAG => incoming.call().map(|(get, responder)| Read::Get(get, responder)),
            Scan::TAG => match incoming.call::<Scan>() {
                Some((scan, to)) if to.rights().is_some() && is_filtered(&scan.range) => {
                    return self.snapshots.on_filtered_scan(scan, to);
                }
                opened => opened.map(|(scan, responder)| Read::Scan(scan, responder)),
            },
            Digest::TAG => {
                incoming.call().map(|(digest, responder)| Read::Digest(digest, responder))
            }
            _ => return self.handle_other(incoming),
        };
        self.host.metrics.reads.add(1);
        read.and_then(|read| read.unless_hidden(&self.host))
            .into_iter()
            .for_each(|read| self.on_read(read));
    }

    fn on_read(&self, read: Read) {
        let server = self.server();
        match (self.quarantine.offer(read, server.as_deref().ok()), server) {
            (Some(read), Ok(server)) => server.reads.on_read(read),
            (Some(read), Err(error)) => read.refuse(error),
            (None, _) => {}
        }
    }

    pub fn report(&self) -> StorageReport {
        let report = self.server().ok().map(|server| server.report());
        let (set_aside, unknown_folders) = (self.set_aside.names(), self.stores.strangers());
        let snapshots = self.snapshots.report(self.server().ok().map(|it| it.shared.clone()));
        let damaged_snapshots = self.snapshots.saved.damaged();
        StorageReport {
            set_aside,
            unknown_folders,
            snapshots,
            damaged_snapshots,
            ..self.quarantine.add_to(report)
        }
    }

    pub fn hot_prefixes(&self) -> Vec<HotPrefix> {
        self.server()
            .map_or(Vec::new(), |it| it.shared.traffic.borrow_mut().by_key().hot_prefixes())
    }

    pub fn queues(&self) -> Option<[(&'static str, usize); 3]> {
        let server = self.server().ok()?;
        let [parked, cold] = server.reads.queues();
        Some([parked, cold, ("storage_window_bytes", server.shared.store.borrow().window.bytes())])
    }

    /// Whether some shard of this node may not be in its live store yet, after damage or a start without it.
    pub fn is_refilling(&self) -> bool {
        let may_own_shards =
            |it: &Option<Assignment>| it.as_ref().is_none_or(|it| !it.ranges.is_empty());
        !self.quarantine.is_empty()
            || match self.server() {
                Ok(server) => server.shards.is_refilling(),
                Err(_) => self.assignment.read(may_own_shards),
            }
    }

    /// The last batch that the live store has applied, once it has shown to be of this history.
    pub fn followed(&self) -> Option<BatchId> {
        let shared = &self.server().ok()?.shared;
        shared.has_compared_position.get().then(|| shared.store.borrow().applied())
    }

    /// What the live store's engine has of a small `range`, at no particular version. This needs no cluster.
    pub async fn stored_rows(&self, range: &KeyRange) -> Option<ledgerline_engine::Rows> {
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let engine = self.server().ok()?.shared.engine.clone();
        engine.scan(&range.begin..&range.end, Direction::Forward, all).await.ok()
    }

    pub fn is_opening(&self) -> bool {
        matches!(*self.state.borrow(), State::Opening(_))
    }

    /// Whether the live store has commits that `founding` has not kept. `None` until it has been opened.
    pub fn has_commits_dropped_by(&self, founding: &Founding) -> Option<bool> {
        match &*self.state.borrow() {
            // A blank store stays in this state until the node knows of a generation.
            State::Opening(_) => {
                self.host.cluster_state().is_none_or(|it| it.generation.is_none()).then_some(false)
            }
            State::Blank => Some(false),
            State::Serving(server) => {
                let version = server.shared.store.borrow().applied().version;
                let relation =
                    server.shared.own.founding().and_then(|it| founding.compare_at(it, version));
                Some(relation.is_some_and(|it| it != Relation::Ancestor))
            }
        }
    }

    pub fn disk_error(&self) -> Option<String> {
        match &*self.state.borrow() {
            State::Opening(error) => error.as_ref().map(EngineError::to_string),
            State::Blank => None,
            State::Serving(server) => {
                let error = server.persister.disk_error().or_else(|| server.shared.read_error());
                error.as_ref().map(EngineError::to_string)
            }
        }
    }

    fn handle_other(self: &Rc<Self>, incoming: Incoming) {
        match incoming.tag() {
            Watch::TAG => match (incoming.stream(), self.server()) {
                (Some((watch, feed)), Ok(server)) => server.reads.on_watch(watch, feed),
                (Some((_, feed)), Err(error)) => feed.finish(&Err(error)),
                (None, _) => {}
            },
            Measure::TAG => {
                if let (Some((request, responder)), Ok(server)) =
                    (incoming.call::<Measure>(), self.server())
                {
                    match request.ranges_max(responder.trust()) {
                        most if request.ranges.len() > most => responder
                            .refuse(&format!("too many ranges to measure: the limit is {most}")),
                        _ => responder.send(&server.measure(&request)),
                    }
                }
            }
            Fetch::TAG => {
                if let Some((fetch, responder)) = incoming.call() {
                    self.on_fetch(fetch, responder);
                }
            }
            Ingest::TAG => {
                if let (Some((request, responder)), Ok(server)) = (incoming.call(), self.server()) {
                    server.on_ingest(request, responder);
                }
            }
            Holdings::TAG => {
                if let Some((Holdings { within }, responder)) = incoming.call() {
                    responder.send(&self.holdings(&within));
                }
            }
            ReadSetAside::TAG => {
                if let Some((request, responder)) = incoming.call::<ReadSetAside>() {
                    let (set_aside, database) = (self.set_aside.clone(), self.database.clone());
                    self.tasks.spawn(async move {
                        responder.send(&set_aside.read(&database, request).await)
                    });
                }
            }
            DiscardSetAside::TAG => {
                if let Some((DiscardSetAside { name }, responder)) = incoming.call() {
                    let set_aside = self.set_aside.clone();
                    self.tasks
                        .spawn(async move { responder.send(&set_aside.discard(&name).await) });
                }
            }
            _ => self.snapshots.handle(incoming, self.server().ok().map(|it| it.shared.clone())),
        }
    }

    fn on_fetch(self: &Rc<Self>, mut fetch: Fetch, reply: Responder<Fetch>) {
        // On a narrow link, full chunks would wait behind each other until they timed out.
        fetch.bytes_max = reply.credit_bytes().min(fetch.bytes_max.into()) as u32;
        let wait = match self.server() {
            Ok(server) => {
                let Shared { copy_pace, traffic, store, .. } = &*server.shared;
                let rates = traffic.borrow_mut().totals();
                copy_pace.admit(&self.host, &rates, &store.borrow().sizes, &mut fetch)
            }
            Err(_) => Some(Duration::ZERO),
        };
        let Some(wait) = wait.filter(|_| !provoke("storage: refused a copy")) else {
            probe("storage: had too many copies to serve");
            return reply.send(&Err(ReadError::Overloaded));
        };
        let this = self.clone();
        self.tasks.spawn(async move {
            if provoke("storage: served a copy as a slow source would, that is behind") {
                this.host.runtime.sleep(Duration::from_millis(50)).await;
                return this.on_read(Read::Fetch(Fetch { bytes_max: 200, ..fetch }, reply));
            }
            if !wait.is_zero() {
                this.host.runtime.sleep(wait).await;
            }
            // The newest version stays readable for longest, and leaves the least to fold in.
            let servers = this.server().into_iter().chain(this.quarantine.servers());
            // A store of another history may be far ahead, and would answer at its own version.
            let servers = servers.filter(|server| server.shared.has_compared_position.get());
            let applied = servers.map(|server| server.shared.store.borrow().applied().version);
            fetch.version = applied.fold(fetch.version, Ord::max);
            this.on_read(Read::Fetch(fetch, reply));
        });
    }

    fn server(&self) -> Result<Rc<Server>, ReadError> {
        match &*self.state.borrow() {
            State::Opening(_) => Err(ReadError::Overloaded),
            State::Blank => Err(ReadError::NotHere),
            State::Serving(server) => Ok(server.clone()),
        }
    }

    async fn run(self: Rc<Self>) {
        let has_had_store = async || Ok(founder::has_had_store(&*self.disk).await?);
        let mut may_found = !self.retry_forever(has_had_store).await;
        loop {
            self.retry_forever(|| self.set_aside.look()).await;
            let quarantined = self.retry_forever(|| self.stores.quarantined()).await;
            let ending =
                race(self.quarantine.keep(quarantined), self.serve_until_unusable(&mut may_found))
                    .await;
            tracing::warn!(reason = %ending, "storage quarantines its store, and starts afresh");
            self.quarantine.expect_store();
            self.retry_forever(|| self.stores.put_in_quarantine()).await;
        }
    }

    /// Starts one server after another, until the engine holds something that none can go on from.
    async fn serve_until_unusable(&self, may_found: &mut bool) -> Ending {
        let began = self.host.runtime.now();
        loop {
            let (Ok(ending) | Err(ending)) = self.live(*may_found).await;
            let error = match &ending {
                // A disk error would cost the node its roles, and the repair may need those.
                Ending::Engine(EngineError::Corrupt(_)) => None,
                Ending::Engine(error) => Some(error.clone()),
                _ => None,
            };
            self.state.replace(State::Opening(error));
            *may_found &= !matches!(
                ending,
                Ending::Emptied(_) | Ending::Trimmed | Ending::WrittenOff | Ending::Foreign
            );
            match &ending {
                Ending::Emptied(permit) => {
                    probe("storage: gave up its last shard");
                    self.retry_forever(|| self.stores.wipe(permit)).await;
                    continue;
                }
                Ending::Foreign => {
                    self.retry_forever(|| self.stores.disown(Place::Live)).await;
                    continue;
                }
                Ending::Trimmed | Ending::WrittenOff => {
                    probe("storage: fell behind the trim point");
                    if self.engine.open().await != Ok(None) {
                        return ending;
                    }
                }
                Ending::Engine(EngineError::Corrupt(_)) => {
                    probe("storage: found corruption");
                    if self.host.runtime.now() - began >= self.quarantine.interval() {
                        return ending;
                    }
                    probe("storage: kept a damaged store, since many are in quarantine");
                    self.host.runtime.sleep(DISK_RETRY_AFTER).await;
                }
                Ending::ClearedAhead => probe("storage: cleared a range ahead of its full window"),
                Ending::RolledBack => probe("storage: lost unsynced writes"),
                Ending::Engine(_) => self.host.runtime.sleep(DISK_RETRY_AFTER).await,
            }
            tracing::warn!(reason = %ending, "storage opens its engine again");
        }
    }

    /// Repeats an operation on the engine until it succeeds. Only for when no server is running.
    async fn retry_forever<T, F>(&self, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T, EngineError>>,
    {
        loop {
            match attempt().await {
                Ok(done) => return done,
                Err(error) => self.state.replace(State::Opening(Some(error))),
            };
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    async fn live(&self, may_found: bool) -> Result<Ending, Ending> {
        let own = self.stores.live().await?;
        let mut metadata = persist::open(&self.host.halt, &*self.engine).await?;
        self.stores.look_for_leftovers().await;
        self.state.replace(State::Opening(None));
        let manifest = match &metadata {
            Some(metadata) => persist::load_manifest(&self.host.halt, metadata).await?,
            None => {
                let manifest = self.first_manifest(may_found).await;
                own.join_founding(&self.host).await;
                metadata =
                    founder::write_first_store(&manifest, &*self.engine, &*self.disk).await?;
                manifest
            }
        };
        if !manifest.deferred.is_empty() {
            let error = "a store with deferred keys has been taken out of quarantine";
            return Err(EngineError::Corrupt(error.into()).into());
        }
        let last_snapshot = self.engine.get(vec![store::Store::LAST_SNAPSHOT_KEY.into()]);
        let (sizes, last_snapshot) =
            futures::try_join!(SizeSample::read(&*self.engine), last_snapshot)?;
        Ok(Tasks::run(&self.host.runtime, async |tasks| {
            let host = self.host.clone();
            let bytes = host.settings.memory(Share::Window);
            let server = Server::new(host, tasks.clone(), own, manifest, sizes, bytes);
            _ = server.shared.saved_snapshots.set(self.snapshots.saved.clone());
            for row in last_snapshot.iter().flatten() {
                server.shared.store.borrow_mut().load_last_snapshot(row);
            }
            self.state.replace(State::Serving(server.clone()));
            tasks.spawn(founder::note_store(self.host.clone(), self.disk.clone()));
            let is_copying_halted = self.quarantine.is_copying_halted.clone();
            server.run(&self.database, metadata, &self.assignment, is_copying_halted).await
        })
        .await)
    }

    /// A founder starts with all the keys, as they were before the first commit: absent. Any other
    /// server waits until it is given something, and then follows the stream from the present.
    async fn first_manifest(&self, may_found: bool) -> Manifest {
        self.host
            .wait_for_cluster_state(|cluster_state| cluster_state.generation.as_ref().map(drop))
            .await;
        if may_found && founder::is_founder(&self.host) {
            return Manifest {
                position: BatchId::ORIGIN,
                held: [KeyRange::ALL].into_iter().collect(),
                ..Manifest::default()
            };
        }
        self.state.replace(State::Blank);
        self.assignment
            .wait_until(|latest| latest.as_ref().is_some_and(|latest| !latest.ranges.is_empty()))
            .await;
        Manifest { position: cursor::watermark(&self.host).await, ..Manifest::default() }
    }
}

/// The parts that need no cluster, for the benchmark, the fuzzer and the model check.
#[doc(hidden)]
pub mod parts {
    pub mod gate {
        pub use super::super::gate::{ANSWER_AGE_MAX, Case, Evidence, RangeSet, Verdict, judge};
    }
    pub use super::persist::{decode_manifest, encode_manifest};
    pub use super::size_sample::SizeSample;
    pub use super::store::{Bases, Manifest, Operations, Store, Unwritten};
    pub use super::window::{Progress, Scan};
}
