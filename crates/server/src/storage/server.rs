//! One life of a storage server, from opening its engine until that must be reopened or replaced.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use ledgerline_engine::{Engine, EngineError};
use ledgerline_protocol::messages::storage::{Cut, Measure, Measurement, ReadError};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{Key, KeyRange, RangeList, Version};
use ledgerline_runtime::{Instant, Signal, Tasks};

use super::assignment::Assignment;
use super::cache::Cache;
use super::copy::Silent;
use super::range_map::RangeSet;
use super::reads::Waiting;
use super::size_sample::SizeSample;
use super::store::{Manifest, Store};
use super::traffic::Traffic;
use super::watches::Watches;
use super::window::LATEST;
use crate::cursor::Hedges;
use crate::host::Host;
use crate::memory::Share;

const CUTS_MAX: u64 = 10_000;

/// Why a server's life ends.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Ending {
    #[error("{0}")]
    Engine(#[from] EngineError),
    #[error("the logs no longer reach back to its data")]
    Trimmed,
    #[error("its engine lost writes that were not durable yet")]
    RolledBack,
    #[error("it has no shards left")]
    Emptied,
}

/// The state that a server's tasks share. Each of the neighbouring modules adds one job to it.
pub struct Server {
    pub host: Rc<Host>,
    pub tasks: Tasks,
    pub engine: Rc<dyn Engine>,
    /// Whether the engine is one that was quarantined, and is expected to have bad blocks.
    pub is_quarantined: bool,
    pub store: RefCell<Store>,
    /// What would survive a power cut.
    pub durable: RefCell<Manifest>,
    /// The assignment that the server goes by.
    pub assignment: RefCell<Option<Assignment>>,
    /// What is assigned but not held. A server may have thousands of ranges, too many to compare
    /// for each chunk that it copies.
    pub missing: RefCell<RangeSet>,
    /// The ranges that the stream carries: all that are held or assigned. With them is their
    /// edition, which counts their changes.
    pub followed: Signal<(u64, RangeList)>,
    /// Set when something other than plain progress of the stream happens to the store.
    pub changed: Signal<()>,
    /// The engine is corrupt, or is being reopened and may hold less than the store believes.
    pub is_suspect: Cell<bool>,
    pub disk_error: RefCell<Option<EngineError>>,
    pub ending: Signal<Option<Ending>>,
    pub waiting: Waiting,
    /// The store's, which they share with it.
    pub watches: Rc<Watches>,
    pub silent: Silent,
    pub hedges: Hedges,
    /// The last version that was applied without a drill's delay, and when.
    pub last_on_time: Cell<(Version, Instant)>,
    pub traffic: RefCell<Traffic>,
}

impl Server {
    pub fn new(
        host: Rc<Host>,
        tasks: Tasks,
        engine: Rc<dyn Engine>,
        manifest: Manifest,
        sizes: SizeSample,
        is_quarantined: bool,
    ) -> Rc<Self> {
        let budget_bytes = host.settings.memory(Share::Window);
        let store =
            Store::new(manifest.clone(), sizes, host.settings.window_versions, budget_bytes);
        Rc::new(Self {
            watches: store.watches.clone(),
            store: RefCell::new(store),
            followed: Signal::new((0, manifest.held.without([]).ranges().collect())),
            durable: RefCell::new(manifest),
            assignment: RefCell::default(),
            missing: RefCell::default(),
            changed: Signal::default(),
            is_suspect: Cell::new(false),
            disk_error: RefCell::default(),
            ending: Signal::default(),
            waiting: Waiting::default(),
            silent: Silent::default(),
            hedges: Hedges::default(),
            last_on_time: Cell::default(),
            traffic: RefCell::new(Traffic::new(host.runtime.clone())),
            host,
            tasks,
            engine,
            is_quarantined,
        })
    }

    /// Waits until `look` finds something in the store.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&Store) -> Option<T>) -> T {
        self.changed.wait_for(|()| look(&self.store.borrow())).await
    }

    /// A copy must wait for this just before it begins, and before it takes in a chunk.
    pub async fn between_entries(&self) {
        self.wait_for(|store| (!store.is_mid_entry()).then_some(())).await;
    }

    /// Ask before using anything read from the engine.
    pub fn check_engine(&self) -> Result<(), EngineError> {
        if self.is_suspect.get() { Err(EngineError::Closed) } else { Ok(()) }
    }

    /// Corruption is the end, unless the store is quarantined already. Any other failed read can be tried
    /// again. Returns what to tell a client.
    pub fn on_read_error(&self, error: EngineError) -> ReadError {
        if matches!(error, EngineError::Corrupt(_)) && !self.is_quarantined {
            self.is_suspect.set(true);
            self.ending.set(Some(error.into()));
        }
        ReadError::Overloaded
    }

    pub fn assigned(&self) -> Rc<RangeSet> {
        self.assignment
            .borrow()
            .as_ref()
            .map(|assignment| assignment.ranges.clone())
            .unwrap_or_default()
    }

    /// What is durable and will stay so. A dropped range is on disk for a few seconds more, and its
    /// clear may be on the way to the engine even though it has been copied again.
    pub fn safely_held(&self) -> Manifest {
        let (mut durable, store) = (self.durable.borrow().clone(), self.store.borrow());
        let dropped = durable.held.without(store.held().ranges());
        let unwritten = store.unwritten_copies().map(|(range, _)| range);
        dropped.ranges().chain(unwritten).for_each(|range| durable.held.remove(range));
        durable
    }

    pub fn report(&self, cache: &Cache) -> StorageReport {
        let store = self.store.borrow();
        let (reads_per_second, written_bytes_per_second) = self.traffic.borrow_mut().totals();
        let (read_age_min, is_refusing_reads) = self.read_strain();
        StorageReport {
            read_age_min,
            is_refusing_reads,
            applied: store.applied(),
            durable: self.durable.borrow().position,
            holds_map: store.check_range(&KeyRange::SYSTEM, store.applied().version).is_ok(),
            holds_shards: self.followed.read(|(_, ranges)| !ranges.is_empty()),
            is_rebuilding: self.is_quarantined,
            bytes: store.sizes.total(),
            is_beyond_memory: cache.is_outgrown_by(store.sizes.total()),
            window_fullness: store.fullness(),
            reads_per_second,
            written_bytes_per_second,
        }
    }

    pub fn measure(&self, request: &Measure) -> Vec<Measurement> {
        let store = self.store.borrow();
        let mut traffic = self.traffic.borrow_mut();
        traffic.expire();
        let (by_time, traffic) = (&*traffic, traffic.by_key());
        let measure = |range: &KeyRange| {
            let bytes = store.sizes.weights(range).map(|(_, bytes)| bytes).sum();
            let (reads_per_second, written_bytes_per_second) = traffic.rates(range);
            let cuts = match request.cut {
                Some(Cut::EveryBytes(piece)) => {
                    cuts(store.sizes.weights(range), u64::div_ceil(bytes, piece.max(1)))
                }
                Some(Cut::ByTraffic(pieces)) => cuts(traffic.weights(range), pieces.into()),
                None => Vec::new(),
            };
            let is_by_bytes = matches!(request.cut, Some(Cut::EveryBytes(_)));
            let reach = is_by_bytes.then(|| by_time.ordered_writes_reach(range)).flatten();
            let growing_end = reach.map(|reach| room_ahead(&store, reach, &range.end));
            Measurement { bytes, reads_per_second, written_bytes_per_second, cuts, growing_end }
        };
        request.ranges.iter().map(measure).collect()
    }
}

/// From a key that has just been written to about where older data begins, or else to `end`.
fn room_ahead(store: &Store, reach: &[u8], end: &Key) -> KeyRange {
    let rest = KeyRange::new(Key::copy_from_slice(reach), end.clone());
    let is_older = |key: &&[u8]| *key > reach && store.window.get(key, LATEST).is_none();
    let older = store.sizes.weights(&rest).map(|(key, _)| key).find(is_older);
    KeyRange::new(rest.begin.clone(), older.map_or(end.clone(), Key::copy_from_slice))
}

/// Keys that cut `weights`, which are in key order, into at most `pieces` of similar weight.
/// None is the first key, so all are strictly inside its range.
fn cuts<'a>(weights: impl Iterator<Item = (&'a [u8], u64)> + Clone, pieces: u64) -> Vec<Key> {
    let piece =
        weights.clone().map(|(_, weight)| weight).sum::<u64>().div_ceil(pieces.clamp(1, CUTS_MAX));
    let mut cuts = Vec::new();
    let mut previous = None;
    let mut before = 0;
    for (key, weight) in weights {
        let is_due = before + weight / 2 >= piece * (cuts.len() as u64 + 1);
        if is_due
            && cuts.len() as u64 + 1 < pieces
            && previous.is_some_and(|previous| previous < key)
        {
            cuts.push(Key::copy_from_slice(key));
        }
        previous = Some(key);
        before += weight;
    }
    cuts
}
