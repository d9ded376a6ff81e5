//! Handing segments to the engine, and riding out a disk that is full or failing.

use std::cell::{Cell, RefCell};
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Batch, Engine, EngineError};
use ledgerline_host::halt::Halt;
use ledgerline_host::pacing::drain_rate::DrainMeter;
use ledgerline_protocol::stored::{self, FormatError};
use ledgerline_protocol::{BatchId, Version};
use ledgerline_runtime::{probe, provoke, race, yield_now};

use super::catch_up;
use super::formats::ManifestEncoder;
use super::look_ahead::{self, Found};
use super::range_map::RangeSet;
use super::shared::{Ending, Shared};
use super::store::{Manifest, Source, Unwritten, early_clears, merged};
pub use super::stores::DISK_RETRY_AFTER;
use super::survey::{STORE, understood};
use super::window::Segment;

const COLLECTING_TIME: Duration = Duration::from_secs(3);
/// A stuck server whose window has room searches the logs for clears after so long.
const LOOK_AHEAD_AFTER: Duration = Duration::from_secs(10);
const ROWS_COUNTED_IN_A_STEP: usize = 1024;

pub fn encode_manifest(manifest: &Manifest) -> Vec<u8> {
    stored::with_checksum(stored::encode(manifest))
}

/// `None` if it is damaged.
pub fn decode_manifest(metadata: &[u8]) -> Result<Option<Manifest>, FormatError> {
    stored::intact(metadata).map(stored::decode).transpose()
}

fn known_manifest(metadata: &[u8]) -> Manifest {
    decode_manifest(metadata).ok().flatten().expect("it has been loaded or written")
}

/// [`Engine::open`], which stops the node if another release wrote the store.
pub async fn open(halt: &Halt, engine: &dyn Engine) -> Result<Option<Vec<u8>>, EngineError> {
    halt.unless_understood(STORE, understood(engine.open().await)).await
}

/// Stops the node if the manifest is intact but not understood.
pub async fn load_manifest(halt: &Halt, metadata: &[u8]) -> Result<Manifest, EngineError> {
    let manifest = halt.unless_understood("storage's manifest", decode_manifest(metadata)).await;
    manifest.ok_or_else(|| EngineError::Corrupt("the manifest fails its checksum".into()))
}

pub struct Persister {
    shared: Rc<Shared>,
    /// What would survive a power cut.
    durable: RefCell<Manifest>,
    /// Whether the last write that succeeded was made durable, and with it all before.
    is_synced: Cell<bool>,
    disk_error: RefCell<Option<EngineError>>,
    meter: RefCell<DrainMeter>,
    /// What [`look_ahead`] has found, for the write that is stuck.
    found: RefCell<Option<Found>>,
    /// The position that the server started from.
    start: Version,
}

impl Persister {
    pub fn new(shared: Rc<Shared>, durable: Manifest) -> Self {
        let (is_synced, disk_error, meter, found) = Default::default();
        let start = durable.position.version;
        Self { shared, durable: RefCell::new(durable), is_synced, disk_error, meter, found, start }
    }

    /// See [`DrainMeter::backlog`].
    pub fn backlog(&self) -> Duration {
        let (store, now) = (self.shared.store.borrow(), self.shared.host.runtime.now());
        self.meter.borrow_mut().backlog(store.window.bytes(), store.budget_bytes(), now)
    }

    pub fn durable(&self) -> Manifest {
        self.durable.borrow().clone()
    }

    pub fn is_synced(&self) -> bool {
        self.is_synced.get()
    }

    pub fn durable_position(&self) -> BatchId {
        self.durable.borrow().position
    }

    /// Why the last write failed, until one succeeds.
    pub fn disk_error(&self) -> Option<EngineError> {
        self.disk_error.borrow().clone()
    }

    /// What is durable and will stay so. A dropped range is on disk for a few seconds more, and its
    /// clear may be on the way to the engine even though it has been copied again.
    pub fn safely_held(&self) -> Manifest {
        let (mut durable, store) = (self.durable.borrow().clone(), self.shared.store.borrow());
        let dropped = durable.held.without(store.held().ranges());
        let unwritten = store.unwritten_arrivals();
        dropped.ranges().chain(unwritten).for_each(|range| durable.held.remove(range));
        self.shared.doubtful_ranges().iter().for_each(|(range, _)| durable.held.remove(range));
        durable
    }

    /// `on_disk` is the metadata that the engine was opened with.
    pub async fn run(&self, on_disk: Option<Vec<u8>>) -> Ending {
        race(self.write_segments(on_disk), self.look_ahead_while_stuck()).await
    }

    async fn look_ahead_while_stuck<T>(&self) -> T {
        let Shared { host, is_quarantined, .. } = &*self.shared;
        let is_stuck = || *self.disk_error.borrow() == Some(EngineError::DiskFull);
        loop {
            // A quarantined store collects no garbage, and one of another founding may be of another history.
            let may_look = || !is_quarantined && is_stuck() && self.shared.is_of_own_founding();
            self.shared.wait_for(|_| may_look().then_some(())).await;
            let is_freed = async {
                self.shared.wait_for(|_| (!is_stuck()).then_some(())).await;
                None
            };
            let find = async {
                let is_full = self.shared.wait_for(|store| store.is_full().then_some(()));
                _ = host.runtime.timeout(LOOK_AHEAD_AFTER, is_full).await;
                Box::pin(look_ahead::find(&self.shared, self.durable())).await
            };
            self.found.replace(race(is_freed, find).await);
            self.shared.wait_for(|_| self.found.borrow().is_none().then_some(())).await;
            host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    /// Writes what [`look_ahead`] has found. Once that may be on disk, the server must start again.
    async fn clear_ahead(&self, on_disk: &[u8]) -> Option<Ending> {
        let (found, on_disk) = (self.found.borrow().clone()?, known_manifest(on_disk));
        let (batch, manifest) = match found {
            Found::Emptied(emptied) => {
                self.found.take();
                look_ahead::write(&emptied, on_disk)?
            }
            Found::Shrinking(plan) => {
                Box::pin(catch_up::run(&self.shared, self, on_disk, plan)).await;
                self.found.take();
                return self.shared.is_suspect.get().then_some(Ending::ClearedAhead);
            }
        };
        // The engine is about to lose rows that reads at the window's versions need.
        self.shared.is_suspect.set(true);
        _ = self.write(Arc::new(batch), encode_manifest(&manifest), true).await;
        Some(Ending::ClearedAhead)
    }

    async fn write_segments(&self, mut on_disk: Option<Vec<u8>>) -> Ending {
        let (mut written, runtime) = (self.durable(), &self.shared.host.runtime);
        let mut encoder = ManifestEncoder::default();
        loop {
            self.shared.save_snapshot_at(written.position.version).await;
            self.shared.wait_for(|store| store.wants_write().then_some(())).await;
            let unwritten = self.shared.store.borrow_mut().begin_write().expect("it is due");
            if let Source::Stream { .. } = unwritten.source {
                self.meter.borrow_mut().on_write_begun(unwritten.segment.bytes(), runtime.now());
            }
            written.advance(&unwritten.source);
            let mut must_sync = self.shared.store.borrow().needs_sync(&unwritten.source)
                && !self.can_share_next_sync(&unwritten);
            let mut segments = vec![unwritten];
            // How many later segments were due when it was last considered to merge them in.
            let mut considered = None;
            // The ranges that are to be cleared early, and those that have been.
            let (mut to_clear, mut cleared) =
                (early_clears::Choice::default(), RangeSet::default());
            let mut is_full = provoke("storage: took its disk for full");
            let metadata = loop {
                let later = is_full.then(|| self.shared.store.borrow().due_after(&segments));
                if let Some(later) = later.filter(|later| Some(later.len()) != considered) {
                    considered = Some(later.len());
                    // A quarantined store collects no garbage, so it would gain no room.
                    if on_disk.is_some() && !self.shared.is_quarantined {
                        let whole = merged(&[&segments[..], &later].concat());
                        to_clear = early_clears::choose(&*whole, &cleared).await;
                    }
                    if !later.is_empty()
                        && (!to_clear.ranges.is_empty() || saves_room(&segments, &later).await)
                    {
                        probe("storage: merged segments that it had no room for");
                        for unwritten in later {
                            self.shared.store.borrow_mut().add_to_write(&unwritten);
                            written.advance(&unwritten.source);
                            segments.push(unwritten);
                        }
                        (must_sync, considered) = (true, Some(0));
                    }
                }
                let is_whole = to_clear.ranges.is_empty();
                let (batch, metadata) = match on_disk.as_deref().filter(|_| !is_whole) {
                    None => (merged(&segments), encoder.encode(&written)),
                    Some(metadata) => {
                        let manifests = (known_manifest(metadata), &written);
                        let (batch, manifest) =
                            early_clears::write(merged(&segments), &to_clear.ranges, manifests);
                        (batch, encode_manifest(&manifest))
                    }
                };
                let attempt = async {
                    let is_ahead = |(_, at): &(_, Version)| *at > written.position.version;
                    if !cleared.is_empty() || is_full && written.held.entries().iter().any(is_ahead)
                    {
                        self.let_engine_collect().await?;
                    }
                    self.write(batch, metadata.clone(), must_sync || !is_whole).await
                };
                let error = match attempt.await {
                    Ok(()) if is_whole => break metadata,
                    Ok(()) => {
                        probe("storage: wrote a clear before the rows ahead of it");
                        on_disk = Some(metadata);
                        take(&mut to_clear)
                            .clears
                            .into_iter()
                            .for_each(|it| cleared.insert(it, ()));
                        continue;
                    }
                    Err(error) => error,
                };
                is_full = error == EngineError::DiskFull;
                if is_full {
                    // Merging segments across a snapshot may be the only way to get room.
                    self.shared.store.borrow_mut().unsaved_snapshots.clear();
                }
                match self.reopen(error).await {
                    Ok(found) if found == on_disk || found.as_ref() == Some(&metadata) => {
                        on_disk = found;
                        self.shared.is_suspect.set(false)
                    }
                    Ok(_) => return Ending::RolledBack,
                    Err(error) => return error.into(),
                }
                self.shared.changed.set(());
                if let Some(on_disk) = &on_disk
                    && let Some(ending) = self.clear_ahead(on_disk).await
                {
                    return ending;
                }
            };
            on_disk = Some(metadata);
            self.disk_error.take();
            self.found.take();
            self.is_synced.set(must_sync);
            if must_sync {
                assert!(
                    written.position >= self.durable_position(),
                    "the durable position went back"
                );
                self.durable.replace(written.clone());
            }
            segments.iter().for_each(|it| self.shared.store.borrow_mut().finish_write(it));
            let large_bytes = self.shared.store.borrow().segment_bytes_max() / 2;
            self.meter.borrow_mut().on_write_ended(large_bytes, runtime.now());
            self.shared.changed.set(());
            for Unwritten { segment, .. } in segments {
                free(segment).await;
            }
        }
    }

    /// A busy server cuts its segments short. If it made each durable, the engine would have many
    /// small files to merge. So it syncs once a window, as any other server does. A drop is never left
    /// unsynced, or the old copy could be taken for a new one of the same range.
    ///
    /// A failed write can undo the unsynced ones before it, and the server then starts again. So it syncs all of its
    /// first window. Otherwise a full disk would send it back to the same place for ever.
    fn can_share_next_sync(&self, Unwritten { segment, source, .. }: &Unwritten) -> bool {
        let Source::Stream { position, dropped, .. } = source else { return false };
        let unsynced_versions = position.version.since(self.durable.borrow().position.version);
        let window_versions = self.shared.host.settings.window_versions;
        dropped.is_empty()
            && segment.bytes() >= self.shared.store.borrow().segment_bytes_max()
            && unsynced_versions < window_versions
            && self.durable_position().version.since(self.start) >= window_versions
    }

    async fn write(
        &self,
        batch: Arc<dyn Batch>,
        metadata: Vec<u8>,
        must_sync: bool,
    ) -> Result<(), EngineError> {
        let write = async {
            self.shared.engine.write(batch, metadata).await?;
            if must_sync { self.shared.engine.make_durable().await } else { Ok(()) }
        };
        self.shared.host.timed(&self.shared.host.metrics.stages.engine_write, write).await
    }

    /// A failed write stops the engine's collector, and undoes its steps that are not durable.
    async fn let_engine_collect(&self) -> Result<(), EngineError> {
        if self.disk_error.borrow().is_some() {
            self.shared.host.runtime.sleep(COLLECTING_TIME).await;
        }
        self.shared.engine.make_durable().await
    }

    /// Opens the engine again after a failed write. Reads go on between the attempts, and the
    /// window takes the stream for as long as it has room, so that a full disk can still be
    /// cleared.
    async fn reopen(&self, mut error: EngineError) -> Result<Option<Vec<u8>>, EngineError> {
        while !matches!(error, EngineError::Corrupt(_)) {
            probe("storage: could not write its disk");
            if self.disk_error.replace(Some(error.clone())).as_ref() != Some(&error) {
                tracing::warn!(%error, "storage cannot write, and will keep trying");
            }
            self.shared.host.runtime.sleep(DISK_RETRY_AFTER).await;
            self.shared.is_suspect.set(true);
            match self.shared.engine.open().await {
                Ok(metadata) => return Ok(metadata),
                Err(next) => error = next,
            }
        }
        Err(error)
    }
}

impl catch_up::Disk for Persister {
    async fn write_durably(
        &self,
        batch: Arc<dyn Batch>,
        metadata: Vec<u8>,
    ) -> Result<(), EngineError> {
        self.write(batch, metadata, true).await
    }

    fn encode(manifest: &Manifest) -> Vec<u8> {
        encode_manifest(manifest)
    }

    async fn collect(&self) -> Result<(), EngineError> {
        self.let_engine_collect().await
    }
}

/// Whether `segments` need less room if they are written together with the `later` ones. So a write
/// never grows by merging.
async fn saves_room(segments: &[Unwritten], later: &[Unwritten]) -> bool {
    let alone = bytes_set(&*merged(segments), usize::MAX).await;
    bytes_set(&*merged(&[segments, later].concat()), alone).await < alone
}

/// The size of the rows that `batch` sets. It stops counting at `enough`.
async fn bytes_set(batch: &dyn Batch, enough: usize) -> usize {
    let mut bytes = 0;
    for (index, (key, value)) in batch.rows().enumerate() {
        bytes += value.map_or(0, |value| key.len() + value.len());
        if bytes >= enough {
            break;
        } else if index % ROWS_COUNTED_IN_A_STEP == 0 {
            yield_now().await;
        }
    }
    bytes
}

async fn free(segment: Arc<Segment>) {
    for () in Arc::into_inner(segment).into_iter().flat_map(Segment::dismantle) {
        yield_now().await;
    }
}
