//! The [snapshots](ledgerline_protocol::snapshots) on this node's disk: saving, reading and erasing them.
//!
//! Each is a store with a manifest of its own, so the one rule for reads holds here too. It answers only for the
//! ranges that it had from its version or earlier. It never changes, and does not depend on the live store.
//!
//! A node with no snapshot does nothing here. One that has any reads their records every second, and erases those
//! that have ended. If it is short of disk it ends its oldest, long before commits would stop.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use ledgerline_client::Database;
use ledgerline_engine::{
    Direction, Engine, EngineError, Limit, Rows, SNAPSHOT_MEMORY_DIVISOR, Snapshots,
};
use ledgerline_host::{Host, loans::Loan, memory::Share, snapshot_records};
use ledgerline_protocol::messages::storage::ReadError;
use ledgerline_protocol::snapshots::{Snapshot, SnapshotId};
use ledgerline_protocol::{Key, KeyRange, Version, key_after, stored};
use ledgerline_runtime::{Disk, Instant, Signal, Tasks, probe};
use tokio::sync::{Mutex, OnceCell};

use super::gate::{self, Case, Permit, Scope};
use super::manifest::Manifest;
use super::range_map::{RangeMap, RangeSet};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A node that is short of disk does not wait longer for the cluster.
const REVIEW_TIMEOUT: Duration = Duration::from_secs(3);
/// An open snapshot takes memory and descriptors.
const CLOSE_AFTER: Duration = Duration::from_secs(30);
/// Opening a snapshot reads its journal, in which one record can have this fraction of the window.
const RECORD_WINDOW_DIVISOR: usize = 2;
const READ_BACK_PAGE: Limit = Limit { rows: 10_000, bytes: 1 << 20 };

pub struct SavedSnapshots {
    host: Rc<Host>,
    tasks: Tasks,
    files: Rc<dyn Snapshots>,
    disk: Arc<dyn Disk>,
    saved: RefCell<BTreeMap<SnapshotId, Rc<Saved>>>,
    added: Signal<()>,
    /// Held to open, close or erase one.
    custody: Mutex<()>,
}

#[derive(Default)]
struct Saved {
    ranges: OnceCell<Rc<RangeSet>>,
    engine: RefCell<Option<Rc<dyn Engine>>>,
    /// The memory of `engine`.
    loan: Cell<Option<Loan>>,
    last_read: Cell<Instant>,
    bytes: Cell<u64>,
    /// Saving it failed. What files there are wait to be erased, and are no copy.
    is_incomplete: Cell<bool>,
    is_damaged: Cell<bool>,
}

/// The parts of what a store has `held` that it can answer for at the version of `id`.
pub fn ranges_at(held: &RangeMap<Version>, id: SnapshotId) -> RangeSet {
    let old_enough = held.entries().iter().filter(|(_, since)| *since <= id.version);
    old_enough.map(|(range, _)| range.clone()).collect()
}

impl SavedSnapshots {
    pub fn new(host: Rc<Host>, tasks: Tasks, live: &dyn Engine, disk: Arc<dyn Disk>) -> Self {
        let (saved, added, custody) = Default::default();
        Self { host, tasks, files: live.snapshots(), disk, saved, added, custody }
    }

    /// Each with the disk space that it holds.
    pub fn report(&self) -> Vec<(SnapshotId, u64)> {
        let saved = self.saved.borrow();
        let whole = saved.iter().filter(|(_, saved)| !saved.is_incomplete.get());
        whole.map(|(id, saved)| (*id, saved.bytes.get())).collect()
    }

    pub fn damaged(&self) -> Vec<SnapshotId> {
        self.saved
            .borrow()
            .iter()
            .filter(|(_, it)| it.is_damaged.get())
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn is_short_of_disk(&self) -> bool {
        !self.host.settings.has_room_for_copies(self.disk.free_bytes())
    }

    /// The live store must be at the snapshot's version. If its disk fails, this copy is lost.
    ///
    /// The disk goes on saving if the caller is dropped, as when its store is erased. So a task of the node waits for it.
    pub async fn save(self: &Rc<Self>, id: SnapshotId) {
        probe("storage: began to save a snapshot");
        let (this, saving) = (self.clone(), self.files.save(&id.to_string()));
        let (ended, end) = oneshot::channel();
        self.tasks.spawn(async move {
            let outcome = saving.await;
            if let Err(error) = &outcome {
                tracing::warn!(%error, %id, "storage cannot save a snapshot");
            }
            // Even a failure may have left files.
            this.saved.borrow_mut().entry(id).or_default().is_incomplete.set(outcome.is_err());
            this.added.set(());
            _ = ended.send(());
        });
        _ = end.await;
    }

    pub async fn ranges(&self, id: SnapshotId) -> Result<Rc<RangeSet>, ReadError> {
        let saved = self.get(id)?;
        saved.ranges.get_or_try_init(|| self.read_ranges(id)).await.cloned()
    }

    async fn read_ranges(&self, id: SnapshotId) -> Result<Rc<RangeSet>, ReadError> {
        let metadata =
            self.files.metadata(&id.to_string()).await.map_err(|it| self.refusal(id, it))?;
        let manifest = metadata.and_then(|it| stored::decode(stored::intact(&it)?).ok());
        let is_exact = |it: &Manifest| it.position.version == id.version && it.deferred.is_empty();
        let ranges = manifest.filter(is_exact).map(|it| Rc::new(ranges_at(&it.held, id)));
        let missing = || EngineError::Corrupt("it has no manifest of its version".into());
        ranges.ok_or_else(|| self.refusal(id, missing()))
    }

    pub async fn scan(
        &self,
        id: SnapshotId,
        range: &KeyRange,
        direction: Direction,
        limit: Limit,
    ) -> Result<Rows, ReadError> {
        if range.is_empty() || self.ranges(id).await?.max_over(range).is_none() {
            return Err(ReadError::NotHere);
        }
        self.open(id)
            .await?
            .scan(&range.begin..&range.end, direction, limit)
            .await
            .map_err(|it| self.refusal(id, it))
    }

    /// Reads one page past the caches, and returns the key at which the next begins.
    pub async fn read_back(&self, id: SnapshotId, from: Key) -> Result<Option<Key>, ReadError> {
        if from.is_empty() {
            // An open snapshot does not read its checkpoint and its journal again.
            let (saved, _custody) = (self.get(id)?, self.custody.lock().await);
            saved.close().await.map_err(|it| self.refusal(id, it))?;
            self.read_ranges(id).await?;
        }
        let rest = KeyRange::new(from, KeyRange::ALL.end);
        let first = self.ranges(id).await?.ranges().find_map(|it| it.intersection(&rest));
        let Some(KeyRange { begin, end }) = first else { return Ok(None) };
        let engine = self.open(id).await?;
        let rows =
            engine.scan_stored(&begin[..]..&end[..], Direction::Forward, READ_BACK_PAGE).await;
        let rows = rows.map_err(|it| self.refusal(id, it))?;
        Ok(Some(rows.last_key().filter(|_| rows.is_limited()).map_or(end, key_after)))
    }

    /// Never ends.
    pub async fn keep(self: Rc<Self>, database: Database) {
        while self.look(true).await.is_err() {
            self.host.runtime.sleep(REVIEW_INTERVAL).await;
        }
        loop {
            self.added.wait_until(|()| !self.saved.borrow().is_empty()).await;
            self.host.runtime.sleep(REVIEW_INTERVAL).await;
            // Whatever has failed is tried again in the next review.
            _ = self.review(&database).await;
        }
    }

    /// Measures the snapshots. Only the first look finds any that the node does not know.
    async fn look(&self, is_first: bool) -> Result<(), EngineError> {
        for (name, bytes) in self.files.list().await? {
            let mut saved = self.saved.borrow_mut();
            if let Some(id) =
                SnapshotId::parse(&name).filter(|id| is_first || saved.contains_key(id))
            {
                saved.entry(id).or_default().bytes.set(bytes);
            }
        }
        Ok(())
    }

    async fn review(&self, database: &Database) -> Result<(), EngineError> {
        let runtime = &self.host.runtime;
        // A snapshot that is saved after the records were read is not among them.
        let known = self.saved.borrow().clone();
        let given_up = known.keys().next().copied().filter(|_| self.is_short_of_disk());
        let asking = async {
            if let Some(id) = given_up {
                probe("storage: gave up a snapshot for want of disk");
                let why = format!(
                    "{}, since {} was short of disk",
                    Snapshot::GIVEN_UP,
                    self.host.address()
                );
                tracing::warn!("the snapshot {id} {why}");
                database.run(|tx| snapshot_records::end(tx, id, why.clone())).await?;
            }
            database.run(async |tx| snapshot_records::readable(&tx).await).await
        };
        // Without a controller, the records may come from another run of the cluster, which never had these snapshots.
        let is_of_own_run = self.host.controller.read(Option::is_some);
        let readable = runtime.timeout(REVIEW_TIMEOUT, asking).await.ok().and_then(Result::ok);
        let readable = readable.filter(|_| is_of_own_run);
        for (id, saved) in known {
            let (readable, is_given_up) = (readable.as_deref(), given_up == Some(id));
            let _custody = self.custody.lock().await;
            if let Some(permit) =
                gate::judge(&Case::Snapshot { id, readable, is_given_up }).permit()
            {
                saved.close().await?;
                self.erase(&permit).await?;
            } else if runtime.now() - saved.last_read.get() > CLOSE_AFTER {
                saved.close().await?;
            }
        }
        self.look(false).await
    }

    async fn erase(&self, permit: &Permit) -> Result<(), EngineError> {
        let Scope::Snapshot(id) = permit.scope() else { panic!("{permit:?} names no snapshot") };
        // It is forgotten first, since a store that replays the logs may save it again meanwhile.
        let saved = self.saved.borrow_mut().remove(id).unwrap_or_default();
        let outcome = self.files.erase(&id.to_string()).await;
        outcome.inspect_err(|_| _ = self.saved.borrow_mut().entry(*id).or_insert(saved))
    }

    async fn open(&self, id: SnapshotId) -> Result<Rc<dyn Engine>, ReadError> {
        let opened = || {
            let saved = self.get(id)?;
            saved.last_read.set(self.host.runtime.now());
            Ok(saved.engine.borrow().clone())
        };
        if let Some(engine) = opened()? {
            return Ok(engine);
        }
        let _custody = self.custody.lock().await;
        if let Some(engine) = opened()? {
            return Ok(engine);
        }
        let Host { loans, runtime, settings, .. } = &*self.host;
        let borrow = |share, divisor| loans.borrow(runtime, settings.memory(share) / divisor);
        let (loan, _for_replay) = futures::join!(
            borrow(Share::Engine, SNAPSHOT_MEMORY_DIVISOR),
            borrow(Share::Window, RECORD_WINDOW_DIVISOR)
        );
        let engine = self.files.engine(&id.to_string());
        engine.open().await.map_err(|it| self.refusal(id, it))?;
        let saved = self.get(id)?;
        saved.engine.replace(Some(engine.clone()));
        saved.loan.set(Some(loan));
        Ok(engine)
    }

    /// Damage is never repaired, so the reader must find those rows elsewhere. The rest stays readable.
    fn refusal(&self, id: SnapshotId, error: EngineError) -> ReadError {
        tracing::debug!(%error, "storage cannot read a snapshot");
        match error {
            EngineError::Corrupt(_) | EngineError::UnknownLayout { .. } => {
                _ = self.get(id).inspect(|saved| saved.is_damaged.set(true));
                ReadError::NotHere
            }
            _ => ReadError::Overloaded,
        }
    }

    fn get(&self, id: SnapshotId) -> Result<Rc<Saved>, ReadError> {
        self.saved.borrow().get(&id).cloned().ok_or(ReadError::NotHere)
    }
}

impl Saved {
    async fn close(&self) -> Result<(), EngineError> {
        let _loan = self.loan.take();
        if let Some(engine) = self.engine.take() { engine.close().await } else { Ok(()) }
    }
}
