//! The little that all the jobs of one server share: the store, the engine under it, and whether
//! that engine can be trusted.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_engine::{Engine, EngineError, Place};
use ledgerline_host::Host;
use ledgerline_host::health::verdicts::FAILURE_TIMEOUT_MAX;
use ledgerline_host::history;
use ledgerline_protocol::messages::storage::ReadError;
use ledgerline_protocol::{ClusterState, KeyRange, Relation, Version, lineage::BranchPoint};
use ledgerline_runtime::{Instant, Signal};

use super::copy_pace::CopyPace;
use super::gate::Permit;
use super::saved_snapshots::SavedSnapshots;
use super::store::Store;
use super::stores::OwnStore;
use super::traffic::Traffic;

/// A disk error costs a node its roles, so one failed read is only logged.
const READ_ERROR_REPORTED_AFTER: Duration = Duration::from_secs(2);
const READ_ERROR_REMEMBERED: Duration = Duration::from_secs(5);

/// Why a server's life ends.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Ending {
    #[error("{0}")]
    Engine(#[from] EngineError),
    #[error("the logs no longer reach back to its data")]
    Trimmed,
    #[error("it is of a history that this cluster never had")]
    Foreign,
    #[error("its engine lost writes that were not durable yet")]
    RolledBack,
    #[error("it has made room on its disk, by a clear that it had yet to come to")]
    ClearedAhead,
    #[error("it has no shards left")]
    Emptied(Permit),
    #[error("it has rows that an operator has written off")]
    WrittenOff,
}

pub struct Shared {
    pub host: Rc<Host>,
    pub engine: Rc<dyn Engine>,
    /// Whether the engine is one that was quarantined, and is expected to have bad blocks.
    pub is_quarantined: bool,
    pub own: Rc<OwnStore>,
    /// Whether the store's position is known to be in this founding's history.
    pub is_position_checked: Cell<bool>,
    /// Whether the first batch has come, and has shown no other founding or run.
    pub has_compared_position: Cell<bool>,
    /// The versions of the snapshots that were on disk ahead of that position, until the stream has
    /// reached them. A forced recovery may have kept the position, and dropped those.
    pub unchecked_snapshots: RefCell<BTreeSet<Version>>,
    pub store: RefCell<Store>,
    /// Only the live store saves snapshots.
    pub saved_snapshots: OnceCell<Rc<SavedSnapshots>>,
    /// Set when something other than plain progress of the stream happens to the store.
    pub changed: Signal<()>,
    /// Since when a large entry has been arriving, if one is.
    pub large_entry_since: Signal<Option<Instant>>,
    pub traffic: RefCell<Traffic>,
    pub copy_pace: CopyPace,
    /// The engine is corrupt, or is being reopened and may hold less than the store believes.
    pub is_suspect: Cell<bool>,
    /// A key that is about to be given up if another replica has it. It is not answered meanwhile.
    pub doubted_key: RefCell<Option<Vec<u8>>>,
    failing_reads: RefCell<Option<FailingReads>>,
    ending: Signal<Option<Ending>>,
}

#[derive(Clone)]
struct FailingReads {
    error: EngineError,
    first: Instant,
    last: Instant,
}

impl Shared {
    /// Whether the store's header names the node's founding, as it does before it applies a batch of that.
    pub fn is_of_own_founding(&self) -> bool {
        self.own.founding().is_some_and(|it| self.host.rpc.founding() == Some(it))
    }

    /// What the store's commits are to the node's history. `None` if the founding's first recovery has yet
    /// to decide that, or if an earlier release has not recorded it.
    pub fn lineage(&self, cluster_state: &ClusterState) -> Option<Relation> {
        let store = self.store.borrow();
        // After a forced recovery, snapshots are judged one by one: see `doubtful_ranges`.
        let snapshots =
            store.held().entries().iter().filter(|_| !history::was_forced(cluster_state));
        let newest = snapshots.map(|(_, it)| *it).fold(store.applied().version, Ord::max);
        cluster_state.founding.compare_at(self.own.founding()?, newest)
    }

    /// Whether the store's position may be of another history, and so proves nothing to a recovery.
    pub fn is_inherited(&self) -> bool {
        let Some(cluster_state) = self.host.cluster_state() else { return false };
        let branch = self.own.founding().and_then(|it| cluster_state.founding.branch_from(it));
        match self.lineage(&cluster_state) {
            Some(relation) => !matches!(relation, Relation::Same | Relation::Ancestor),
            None if branch.is_some_and(|it| it.point == BranchPoint::Undecided) => false,
            None => history::forced_to_end(&cluster_state).is_some(),
        }
    }

    pub fn may_be_of_dropped_history(&self) -> bool {
        !self.is_position_checked.get()
    }

    /// The held ranges whose snapshots may be of a dropped history, with their versions.
    pub fn doubtful_ranges(&self) -> Vec<(KeyRange, Version)> {
        let (unchecked, store) = (self.unchecked_snapshots.borrow(), self.store.borrow());
        if unchecked.is_empty()
            || self.host.cluster_state().is_some_and(|it| !history::was_forced(&it))
        {
            return Vec::new();
        }
        store.held().entries().iter().filter(|(_, it)| unchecked.contains(it)).cloned().collect()
    }

    pub fn new(host: Rc<Host>, own: Rc<OwnStore>, store: Store) -> Self {
        let is_quarantined = own.place != Place::Live;
        let snapshots = store.held().entries().iter().map(|(_, version)| *version);
        let is_sealed = |it| it == Store::SEALED && is_quarantined;
        let ahead = snapshots.filter(|it| *it > store.applied().version && !is_sealed(*it));
        let ahead = BTreeSet::from_iter(ahead);
        Self {
            is_quarantined,
            is_position_checked: Cell::new(
                own.founding().is_some_and(|it| host.rpc.founding() == Some(it)),
            ),
            has_compared_position: Cell::new(false),
            unchecked_snapshots: RefCell::new(ahead),
            store: RefCell::new(store),
            saved_snapshots: OnceCell::new(),
            changed: Signal::default(),
            large_entry_since: Signal::default(),
            copy_pace: CopyPace::default(),
            traffic: RefCell::new(Traffic::new(host.runtime.clone())),
            is_suspect: Cell::new(false),
            doubted_key: RefCell::default(),
            failing_reads: RefCell::default(),
            ending: Signal::default(),
            host,
            engine: own.engine.clone(),
            own,
        }
    }

    /// Waits until `look` finds something in the store.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&Store) -> Option<T>) -> T {
        self.changed.wait_for(|()| look(&self.store.borrow())).await
    }

    /// Saves the snapshot at `version`, if there is one. The engine must be at that version, and stay there meanwhile.
    pub async fn save_snapshot_at(&self, version: Version) {
        let Some(id) = self.store.borrow().unsaved_snapshots.get(&version).copied() else { return };
        if let Some(saved) = self.saved_snapshots.get() {
            saved.save(id).await;
        }
        self.store.borrow_mut().unsaved_snapshots.remove(&version);
        self.changed.set(());
    }

    /// Whether the store has yet to save the snapshot at `version` or an older one, and has room for that.
    pub fn owes_snapshot(&self, version: Version) -> bool {
        let store = self.store.borrow();
        (store.applied().version < version
            || store.unsaved_snapshots.range(..=version).next().is_some())
            && self.saved_snapshots.get().is_some_and(|saved| !saved.is_short_of_disk())
    }

    /// A copy must wait for this just before it begins, and before it takes in a chunk.
    pub async fn between_entries(&self) {
        self.wait_for(|store| (!store.is_mid_entry()).then_some(())).await;
    }

    /// Waits for the large entry that is arriving, if any, for as long as the cursor would.
    pub async fn after_large_entry(&self) {
        let (runtime, Some(since)) = (&self.host.runtime, self.large_entry_since.get()) else {
            return;
        };
        let has_come = self.large_entry_since.wait_until(|now| *now != Some(since));
        _ = runtime.timeout((since + FAILURE_TIMEOUT_MAX) - runtime.now(), has_come).await;
    }

    /// Fails if the engine cannot be trusted. Call it before using anything read from the engine.
    pub fn check_engine(&self) -> Result<(), EngineError> {
        if self.is_suspect.get() { Err(EngineError::Closed) } else { Ok(()) }
    }

    /// Why reads fail, if they have kept failing.
    pub fn read_error(&self) -> Option<EngineError> {
        let FailingReads { error, first, last } = self.failing_reads.borrow().clone()?;
        let is_over = self.host.runtime.now() - last > READ_ERROR_REMEMBERED;
        (last - first >= READ_ERROR_REPORTED_AFTER && !is_over).then_some(error)
    }

    /// Corruption is the end, unless the store is quarantined already. Any other failed read can be tried
    /// again. Returns what to tell a client.
    pub fn on_read_error(&self, error: EngineError) -> ReadError {
        if let EngineError::Io(_) = error {
            let now = self.host.runtime.now();
            let earlier =
                self.failing_reads.take().filter(|it| now - it.last <= READ_ERROR_REMEMBERED);
            if earlier.is_none() {
                tracing::warn!(%error, "storage cannot read its disk");
            }
            let first = earlier.map_or(now, |earlier| earlier.first);
            self.failing_reads.replace(Some(FailingReads {
                error: error.clone(),
                first,
                last: now,
            }));
        }
        if matches!(error, EngineError::Corrupt(_)) && !self.is_quarantined {
            self.is_suspect.set(true);
            self.end(error.into());
        }
        ReadError::Overloaded
    }

    /// Has the server stopped soon. The first reason counts.
    pub fn end(&self, reason: Ending) {
        self.ending.update(|ending| _ = ending.get_or_insert(reason));
    }

    pub async fn ended(&self) -> Ending {
        self.ending.wait_for(Option::clone).await
    }
}
