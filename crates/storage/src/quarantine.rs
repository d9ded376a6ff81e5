//! Keeping a damaged or outdated store for as long as it may be the last copy of anything.
//!
//! One bad block says little about the rest of a store, and the other replicas may be down, or have
//! bad blocks of their own. So the store is not wiped but quarantined, and a blank one is filled by
//! ordinary copying, from whichever replica can read each row. Meanwhile a second [`Server`] keeps
//! the old store up with the stream, and answers for what is intact: to clients, to other servers'
//! copiers, and to this one's.
//!
//! - The [`gate`] says when the old store can go. For a shard that the node owns, that is once the new
//!   store has it. If the disk has no room for both, copying halts, and two other nodes are asked to read
//!   the shards back instead.
//! - The new store may be damaged too before it is complete. It then joins the old one, with a server of
//!   its own, and so on. They are discarded together.
//! - Each server takes memory and reads the logs, so with [`CROWD`] stores the word of two other servers
//!   is sought whatever the room. Failing that, each further store waits twice as long for its turn.
//!   A fixed limit would leave a damaged store live for ever, where it stops at its first bad block.
//! - An old store never counts as a copy: the inventory tells only of the new store.
//! - It holds back the trim point while it follows the stream, or it could not go on answering. So it
//!   does while a disk error keeps it from opening, since that may pass.
//!
//! Files that the engine's index does not know answer nothing, and count as a store that may have any key.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future::join_all};
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_host::Host;
use ledgerline_host::cursor;
use ledgerline_host::memory::Share;
use ledgerline_protocol::messages::storage::{Fetch, ReadError, Scan};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{BatchId, BatchNumber, KeyRange, Relation, Version};
use ledgerline_runtime::{Disk, Signal, Tasks, probe, race};

use super::assignment::Assignment;
use super::gate::inquiry::{self, Inquiry};
use super::gate::{self, Case, Permit, Verdict};
use super::persist::{DISK_RETRY_AFTER, load_manifest, open};
use super::range_map::RangeSet;
use super::reads::Read;
use super::server::Server;
use super::set_aside::SetAside;
use super::shared::Ending;
use super::size_sample::SizeSample;
use super::store::{Manifest, Store};
use super::stores::{OwnStore, Stores};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const SETTLING_TIME: Duration = Duration::from_secs(30);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// With this many stores, other nodes are asked to read the shards back even if the disk has room.
const CROWD: usize = 4;

/// The stores that were quarantined, if there are any.
pub struct Quarantine {
    host: Rc<Host>,
    database: Database,
    stores: Rc<Stores>,
    set_aside: Rc<SetAside>,
    /// The node's disk, which is only asked how full it is.
    disk: Arc<dyn Disk>,
    assignment: Signal<Option<Assignment>>,
    /// Set while the disk has no room for more beside the old stores.
    pub is_copying_halted: Signal<bool>,
    /// Of each store, oldest first.
    states: RefCell<Vec<State>>,
    /// Whether one of them has turned out to be of a history that was superseded.
    has_dropped_commits: Cell<bool>,
}

#[derive(Clone)]
pub enum State {
    Opening,
    Serving(Rc<Server>),
    /// The old store cannot be opened, or the logs no longer reach back to it. A person might still
    /// save what it had when it was last open.
    Unserved(Manifest),
}

impl Quarantine {
    pub fn new(
        host: Rc<Host>,
        database: Database,
        stores: Rc<Stores>,
        set_aside: Rc<SetAside>,
        disk: Arc<dyn Disk>,
        assignment: Signal<Option<Assignment>>,
    ) -> Self {
        let (is_copying_halted, states, has_dropped_commits) = Default::default();
        Self {
            host,
            database,
            stores,
            set_aside,
            disk,
            assignment,
            is_copying_halted,
            states,
            has_dropped_commits,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.states.borrow().is_empty()
    }

    pub fn states(&self) -> Vec<State> {
        self.states.borrow().clone()
    }

    pub fn servers(&self) -> Vec<Rc<Server>> {
        let server = |state: &State| match state {
            State::Serving(server) => Some(server.clone()),
            _ => None,
        };
        self.states.borrow().iter().filter_map(server).collect()
    }

    /// Whether it is still unknown what some old store holds.
    pub fn is_opening(&self) -> bool {
        self.states.borrow().iter().any(|state| matches!(state, State::Opening))
    }

    /// Whether some old store cannot say what it has, but may again.
    fn is_in_doubt(&self) -> bool {
        self.is_opening() || self.servers().iter().any(|old| old.shared.check_engine().is_err())
    }

    /// For how long the new store must have been in use before it is quarantined for damage. Until
    /// then it is opened again and again. So twenty stores take more than a week.
    pub fn interval(&self) -> Duration {
        let count = self.states.borrow().len();
        Duration::from_secs(if count < CROWD { 0 } else { 2u64.saturating_pow(count as u32) })
    }

    /// Call this just before a store is put in quarantine.
    pub fn expect_store(&self) {
        self.states.replace(vec![State::Opening]);
    }

    pub fn hold_back(&self, durable: BatchId) -> BatchId {
        self.servers().iter().map(|old| old.persister.durable_position()).fold(durable, Ord::min)
    }

    /// Completes the report of the new store, if there is one.
    pub fn add_to(&self, new: Option<StorageReport>) -> StorageReport {
        let old = Vec::from_iter(self.servers().iter().map(|server| server.report()));
        let holds_map = new.iter().chain(&old).any(|report| report.holds_map);
        let report = new.or(old.into_iter().max_by_key(|report| report.applied));
        StorageReport { holds_map, is_rebuilding: !self.is_empty(), ..report.unwrap_or_default() }
    }

    /// Serves from `engines` until they are no longer needed, and then discards them or sets them aside. Never ends.
    pub async fn keep<T>(&self, mut engines: Vec<Rc<OwnStore>>) -> T {
        loop {
            let permit = if engines.is_empty() {
                self.states.take();
                self.is_copying_halted.set(false);
                self.has_dropped_commits.set(false);
                self.stores.has_leftovers().await;
                tracing::info!(
                    "storage keeps files that its index does not know, until it has caught up"
                );
                self.released().await
            } else {
                let permit = self.serve_until_released(&engines).await;
                self.states.replace(vec![State::Unserved(Manifest::default())]);
                probe("storage: discarded what it had quarantined");
                permit
            };
            let removal = match &permit {
                Some(permit) => self.stores.discard_quarantined(permit).await,
                None => self.set_aside.take_quarantined().await,
            };
            // A permit does not keep. What a failing disk has left is served and judged anew.
            engines = if removal.is_ok() { Vec::new() } else { self.list_again().await };
        }
    }

    async fn list_again(&self) -> Vec<Rc<OwnStore>> {
        self.expect_store();
        loop {
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
            if let (Ok(()), Ok(engines)) =
                (self.set_aside.look().await, self.stores.quarantined().await)
            {
                return engines;
            }
        }
    }

    async fn serve_until_released(&self, engines: &[Rc<OwnStore>]) -> Option<Permit> {
        self.states.replace(vec![State::Opening; engines.len()]);
        // A store that is not understood must stop the node before it can be discarded.
        for engine in engines {
            if let Ok(Some(metadata)) = open(&self.host.halt, &*engine.engine).await {
                _ = load_manifest(&self.host.halt, &metadata).await;
            }
        }
        let serving = engines.iter().enumerate().map(|(index, it)| self.serve(index, it));
        let serving = async { join_all(serving).await.remove(0) };
        let released = async {
            // Only an open store can show that it is of a superseded history.
            if engines.iter().any(|it| it.founding() != self.host.rpc.founding()) {
                self.settle(Version(0)).await;
            }
            // An adopted store that the logs have never borne out may be another cluster's.
            self.released().await.filter(|_| engines.iter().all(|it| it.founding().is_some()))
        };
        race(released, race(self.watch_free_space(), serving)).await
    }

    /// Waits until the old stores need serve nothing, and gives the gate's permit if they may be erased.
    async fn released(&self) -> Option<Permit> {
        // A founder holds all the keys from the start, but as they were before the first commit.
        let since = cursor::watermark(&self.host).await.number;
        let read_back = RefCell::default();
        let judging = async {
            let mut inquiry = Inquiry::new(&self.host, &self.database);
            let mut sealed_through = Version(0);
            loop {
                match self.judge(&mut inquiry, since, &read_back).await {
                    Some(Verdict::Erase(permit)) => return Some(permit),
                    Some(Verdict::SetAside { written_off_at })
                        if written_off_at > sealed_through =>
                    {
                        sealed_through = written_off_at;
                        self.settle(sealed_through).await;
                    }
                    Some(Verdict::SetAside { .. }) => {
                        probe("storage: set aside what it had quarantined");
                        tracing::warn!(
                            "storage sets aside rows that the cluster no longer has: see `ledgerline salvage`"
                        );
                        return None;
                    }
                    Some(Verdict::Keep(_)) | None => {
                        self.host.runtime.sleep(inquiry.retry_after()).await
                    }
                }
            }
        };
        race(judging, self.have_others_read_back(&read_back)).await
    }

    async fn judge(
        &self,
        inquiry: &mut Inquiry<'_>,
        since: BatchNumber,
        read_back: &RefCell<RangeSet>,
    ) -> Option<Verdict> {
        let held =
            self.manifests().into_iter().flat_map(|it| Vec::from_iter(it.held.ranges().cloned()));
        let evidence = &inquiry.ask(&held.collect(), Version(0)).await.ok()?;
        let (stores, read_back) = (&self.manifests(), &read_back.borrow());
        let has_dropped_commits = self.has_dropped_commits.get();
        let verdict = gate::judge(&Case::Quarantine {
            stores,
            has_dropped_commits,
            since,
            read_back,
            evidence,
        });
        inquiry.on_verdict(&verdict);
        Some(verdict)
    }

    /// What the old stores may have on disk.
    fn manifests(&self) -> Vec<Manifest> {
        let manifest = |state| match state {
            State::Opening => Manifest::of_all_keys(),
            State::Serving(server) => server.persister.durable(),
            State::Unserved(manifest) => manifest,
        };
        let leftovers =
            self.stores.has_leftovers().now_or_never().map(|()| Manifest::of_all_keys());
        self.states().into_iter().map(manifest).chain(leftovers).collect()
    }

    /// Gives the stores a while to open, and to have all up to `version` on disk.
    async fn settle(&self, version: Version) {
        let is_behind = |old: &Rc<Server>| old.persister.durable_position().version < version;
        let deadline = self.host.runtime.now() + SETTLING_TIME;
        while (self.is_opening() || self.servers().iter().any(is_behind))
            && self.host.runtime.now() < deadline
        {
            self.host.runtime.sleep(LOOK_EVERY).await;
        }
    }

    /// Halts copying well before the disk is so full that commits are refused. Never ends.
    async fn watch_free_space<T>(&self) -> T {
        loop {
            let is_short = self.disk.free_bytes() < 2 * self.host.settings.disk_reserve_bytes;
            if self.is_copying_halted.get() != is_short {
                self.is_copying_halted.set(is_short);
                tracing::warn!(is_halted = is_short, "the room for rebuilding storage has changed");
            }
            self.host.runtime.sleep(LOOK_EVERY).await;
        }
    }

    /// While the node cannot wait for its own copies, keeps in `read_back` what two others have lately read.
    async fn have_others_read_back<T>(&self, read_back: &RefCell<RangeSet>) -> T {
        let Self { host, database, .. } = self;
        loop {
            let is_crowded = self.states.borrow().len() >= CROWD;
            self.is_copying_halted.wait_until(|is_halted| *is_halted || is_crowded).await;
            for range in self.assignment.wait_for(Clone::clone).await.ranges.ranges() {
                if inquiry::read_back(host, database, range.clone()).await {
                    probe("storage: had no room to rebuild, and relied on others");
                    read_back.borrow_mut().insert(range.clone(), ());
                }
            }
            host.runtime.sleep(ASK_AGAIN_AFTER).await;
            read_back.take();
        }
    }

    fn set_state(&self, index: usize, state: State) -> State {
        std::mem::replace(&mut self.states.borrow_mut()[index], state)
    }

    async fn serve<T>(&self, index: usize, own: &Rc<OwnStore>) -> T {
        let mut last = None;
        loop {
            let (Ok(ending) | Err(ending)) = self.live(index, own).await;
            let was = self.set_state(index, State::Opening);
            if last.replace(ending.to_string()) != last {
                let store = index + 1;
                tracing::warn!(store, reason = %ending, "storage cannot serve what it has quarantined");
            }
            let left = match (ending, was) {
                (Ending::Trimmed, State::Serving(server)) => {
                    let lineage =
                        self.host.cluster_state().and_then(|it| server.shared.lineage(&it));
                    self.has_dropped_commits
                        .update(|it| it || lineage == Some(Relation::Superseded));
                    let mut left = server.persister.durable();
                    // The versions of a dropped history say nothing of the age of its rows.
                    if server.shared.may_be_of_dropped_history() {
                        left = Manifest {
                            held: left.held.ranges().cloned().collect(),
                            ..Manifest::default()
                        };
                    }
                    Some(left)
                }
                (Ending::Engine(EngineError::Corrupt(_)), State::Opening) => {
                    Some(Manifest::of_all_keys())
                }
                (Ending::Foreign, _) => {
                    self.stores.disown(own.place).await.ok().map(|()| Manifest::default())
                }
                _ => None,
            };
            if let Some(manifest) = left {
                self.set_state(index, State::Unserved(manifest));
                return pending().await;
            }
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    async fn live(&self, index: usize, own: &Rc<OwnStore>) -> Result<Ending, Ending> {
        let metadata = open(&self.host.halt, &*own.engine).await?;
        let metadata = metadata.ok_or_else(|| EngineError::Corrupt("it has no manifest".into()))?;
        let manifest = load_manifest(&self.host.halt, &metadata).await?;
        Ok(Tasks::run(&self.host.runtime, async |tasks| {
            let (host, own, sizes) = (self.host.clone(), own.clone(), SizeSample::new());
            // They share one window, and all start again whenever one is added.
            let bytes = host.settings.memory(Share::Window) / self.states.borrow().len();
            let server = Server::new(host, tasks.clone(), own, manifest, sizes, bytes);
            self.set_state(index, State::Serving(server.clone()));
            server.keep_up(&self.database, Some(metadata)).await
        })
        .await)
    }

    /// Hands the read back, unless only an old store can answer it.
    pub fn offer(&self, read: Read, new: Option<&Server>) -> Option<Read> {
        if self.is_empty() {
            return Some(read);
        }
        let in_new = new.map(|new| new.reads.admit(&read));
        if in_new == Some(Ok(())) {
            return Some(read);
        }
        let mut holders = self.holders(&read);
        // Nobody knows which of them has a bad block there, or is stuck. Readers try again, and
        // chance, unlike turns, cannot fall into step with them.
        let chosen = match holders.len() {
            0 if self.is_in_doubt() && in_new.is_none_or(|it| it == Err(ReadError::NotHere)) => {
                // Whoever hears that the keys are not here may write them off.
                read.refuse(ReadError::Overloaded);
                return None;
            }
            0 => return Some(read),
            1 => 0,
            count => self.host.runtime.random_below(count),
        };
        let (old, part) = holders.swap_remove(chosen);
        let read = cut_short(read, part);
        // A read that waits is answered only after the store has followed the present history.
        if old.shared.may_be_of_dropped_history() && old.reads.admit(&read).is_ok() {
            read.refuse(ReadError::Overloaded);
        } else {
            probe("storage: gave a read to what it had quarantined");
            old.reads.on_read(read);
        }
        None
    }

    /// The old stores that can answer `read`, each with the part that it holds if that is not all.
    fn holders(&self, read: &Read) -> Vec<(Rc<Server>, Option<KeyRange>)> {
        let holder = |old: Rc<Server>| {
            let part = before_first_hole(&old.shared.store.borrow(), read);
            let admitted = match &part {
                Some(part) => old.shared.store.borrow().check_range(part, read.version()),
                None => old.reads.admit(read),
            };
            let can_answer = matches!(admitted, Ok(()) | Err(ReadError::Behind(_)));
            (can_answer && old.shared.check_engine().is_ok()).then_some((old, part))
        };
        match read {
            // A digest is to tell whether this is a whole replica.
            Read::Digest(..) => Vec::new(),
            _ => self.servers().into_iter().filter_map(holder).collect(),
        }
    }
}

fn cut_short(read: Read, part: Option<KeyRange>) -> Read {
    match (read, part) {
        (Read::Scan(scan, responder), Some(range)) => {
            Read::Part(Scan { range, ..scan }, responder, ReadError::NotHere)
        }
        (Read::Fetch(fetch, responder), Some(range)) => {
            Read::Fetch(Fetch { range, ..fetch }, responder)
        }
        (read, _) => read,
    }
}

/// `None` unless `read` goes forward over a range that has a hole, and does not begin with one.
fn before_first_hole(store: &Store, read: &Read) -> Option<KeyRange> {
    let (Read::Scan(Scan { range, reverse: false, .. }, _)
    | Read::Fetch(Fetch { range, reverse: false, .. }, _)) = read
    else {
        return None;
    };
    let mut end = &range.begin;
    for (held, snapshot) in store.held().overlapping(&range.begin, &range.end) {
        end = if held.begin <= *end && *snapshot != Store::SEALED { &held.end } else { break };
    }
    (range.begin < *end && *end < range.end)
        .then(|| KeyRange::new(range.begin.clone(), end.clone()))
}
