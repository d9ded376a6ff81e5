//! Keeping a damaged or outdated store for as long as it may be the last copy of anything.
//!
//! One bad block says little about the rest of a store, and the other replicas may be down, or have
//! bad blocks of their own. So the store is not wiped but quarantined, and a blank one is filled by
//! ordinary copying, from whichever replica can read each row. Meanwhile a second [`Server`] keeps
//! the old store up with the stream, and answers for what is intact: to clients, to other servers'
//! copiers, and to this one's.
//!
//! - What was quarantined is discarded when **this server itself** holds, durably and up to date, all
//!   that has been assigned to it throughout. That relies on no other server. What is assigned later
//!   does not count: the old store never had it, or was free to drop it, as any server would have. The exception
//!   is a shard that it had to keep, and that an operator gives back to it.
//! - If the disk has no room for both, copying halts, and it is discarded once **two other
//!   servers** have read without fault all that is assigned, and their disks have caught up. They never answer
//!   that from a store that is quarantined, and only such a store is discarded, so two damaged servers
//!   cannot rely on each other.
//! - The new store may be damaged too before it is complete. It then joins the old one, with a server of
//!   its own, and so on. They are discarded together.
//! - Each server takes memory and reads the logs, so with [`CROWD`] stores the word of two other servers
//!   is sought whatever the room. Failing that, each further store waits twice as long for its turn.
//!   A fixed limit would leave a damaged store live for ever, where it stops at its first bad block.
//! - Neither rule applies before the node's [`surplus`](super::surplus) has been found elsewhere.
//! - An old store never counts as a copy: the inventory tells only of the new store.
//! - It holds back the trim point while it follows the stream, or it could not go on answering. So it
//!   does while a disk error keeps it from opening, since that may pass.
//!
//! Files that the engine has set aside answer nothing, and are discarded by the first of those rules.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::pending;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, future::join_all};
use ledgerline_client::Database;
use ledgerline_engine::EngineError;
use ledgerline_protocol::limits::COPIES;
use ledgerline_protocol::messages::storage::{Digest, Fetch, Holdings, ReadError, Scan};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{BatchId, Key, KeyRange};
use ledgerline_runtime::{Disk, Signal, Tasks, probe, race};

use super::assignment::Assignment;
use super::cache::Cache;
use super::copy;
use super::persist::{DISK_RETRY_AFTER, load_manifest, open};
use super::range_map::RangeSet;
use super::reads::Read;
use super::server::Server;
use super::shared::Ending;
use super::size_sample::SizeSample;
use super::store::{Manifest, Store};
use super::stores::{OwnStore, Stores};
use crate::cursor;
use crate::host::Host;
use crate::memory::Share;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const DIGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many failures in a row, what the others have read so far is too old to go by.
const ATTEMPTS: u32 = 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// So many stores are more than bad luck.
const CROWD: usize = 4;

/// The stores that were quarantined, if there are any.
pub struct Quarantine {
    host: Rc<Host>,
    database: Database,
    stores: Rc<Stores>,
    /// The engine of the new store.
    engine: Rc<Cache>,
    /// The node's disk, which is only asked how full it is.
    disk: Arc<dyn Disk>,
    assignment: Signal<Option<Assignment>>,
    /// Set while the disk has no room for more beside the old stores.
    pub is_copying_halted: Signal<bool>,
    /// Of each store, oldest first.
    states: RefCell<Vec<State>>,
}

#[derive(Clone)]
pub enum State {
    Opening,
    Serving(Rc<Server>),
    /// The old store cannot be opened, or the logs no longer reach back to it. A person might still
    /// save what it had when it was last open.
    Unserved(Manifest),
}

/// Gives the server of the new store, while there is one.
type NewServer<'a> = &'a dyn Fn() -> Option<Rc<Server>>;

impl Quarantine {
    pub fn new(
        host: Rc<Host>,
        database: Database,
        stores: Rc<Stores>,
        engine: Rc<Cache>,
        disk: Arc<dyn Disk>,
        assignment: Signal<Option<Assignment>>,
    ) -> Self {
        let (is_copying_halted, states) = Default::default();
        Self { host, database, stores, engine, disk, assignment, is_copying_halted, states }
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

    pub fn are_all_serving(&self) -> bool {
        self.states.borrow().iter().all(|state| matches!(state, State::Serving(_)))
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
        let old = Vec::from_iter(self.servers().iter().map(|server| server.report(&self.engine)));
        let holds_map = new.iter().chain(&old).any(|report| report.holds_map);
        let report = new.or(old.into_iter().max_by_key(|report| report.applied));
        StorageReport { holds_map, is_rebuilding: !self.is_empty(), ..report.unwrap_or_default() }
    }

    /// Serves from `engines` until they are no longer needed, and then discards them. Never ends.
    pub async fn keep<T>(&self, engines: &[Rc<OwnStore>], new: NewServer<'_>) -> T {
        if !engines.is_empty() {
            self.states.replace(vec![State::Opening; engines.len()]);
            // A store that is not understood must stop the node before it can be discarded.
            for engine in engines {
                if let Ok(Some(metadata)) = open(&self.host.halt, &*engine.engine).await {
                    _ = load_manifest(&self.host.halt, &metadata).await;
                }
            }
            let needless = race(self.rebuilt(new), self.confirmed_by_others(engines.len()));
            let serving = engines.iter().enumerate().map(|(index, it)| self.serve(index, it));
            let serving = join_all(serving).map(drop);
            race(needless, race(self.watch_free_space(), serving)).await;
            self.states.replace(vec![State::Unserved(Manifest::default())]);
            self.discard().await;
            self.is_copying_halted.set(false);
            probe("storage: discarded what it had quarantined");
            tracing::info!("storage no longer needs the store that it had quarantined");
        }
        self.states.take();
        loop {
            self.stores.has_leftovers().await;
            tracing::info!(
                "storage keeps files that its index does not know, until it has caught up"
            );
            self.rebuilt(new).await;
            self.discard().await;
            tracing::info!("storage no longer needs the files that it had set aside");
        }
    }

    async fn discard(&self) {
        while self.stores.discard_quarantined().await.is_err() {
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    async fn rebuilt(&self, new: NewServer<'_>) {
        // A founder holds all the keys from the start, but as they were before the first commit.
        let present = cursor::watermark(&self.host).await;
        let first = self.assignment.wait_for(Clone::clone).await;
        // Once the node may erase, the set of ranges to wait for only shrinks, so that shards which keep
        // arriving cannot put off the end for ever.
        let mut awaited = RangeSet::clone(&first.ranges);
        let (mut kept, mut may_erase) = (RangeSet::default(), first.may_erase);
        loop {
            // What is given back is no longer surplus, although nobody else has it yet.
            if !may_erase {
                for old in self.servers() {
                    let store = old.shared.store.borrow();
                    store.held().ranges().for_each(|range| kept.insert(range.clone(), ()));
                }
                kept.ranges().for_each(|range| awaited.insert(range.clone(), ()));
            }
            if let Some(latest) = self.assignment.get() {
                awaited = awaited.without(awaited.without(latest.ranges.ranges()).ranges());
            }
            let holds_all = |server: Rc<Server>| {
                let durable = server.persister.safely_held();
                server.shared.check_engine().is_ok()
                    && durable.position >= present
                    && awaited.without(durable.held.ranges()).is_empty()
            };
            may_erase = self.assignment.get().is_some_and(|latest| latest.may_erase);
            if may_erase && (awaited.is_empty() || new().is_some_and(holds_all)) {
                return;
            }
            self.host.runtime.sleep(LOOK_EVERY).await;
        }
    }

    /// Halts copying well before the disk is so full that commits are refused. Never ends.
    async fn watch_free_space(&self) {
        loop {
            let is_short = self.disk.free_bytes() < 2 * self.host.settings.disk_reserve_bytes;
            if self.is_copying_halted.get() != is_short {
                self.is_copying_halted.set(is_short);
                tracing::warn!(is_halted = is_short, "the room for rebuilding storage has changed");
            }
            self.host.runtime.sleep(LOOK_EVERY).await;
        }
    }

    async fn confirmed_by_others(&self, stores: usize) {
        let present = cursor::watermark(&self.host).await;
        loop {
            self.is_copying_halted.wait_until(|is_halted| *is_halted || stores >= CROWD).await;
            // Check the whole assignment, since the new store may itself be quarantined meanwhile.
            let assignment =
                self.assignment.wait_for(|it| it.clone().filter(|it| it.may_erase)).await;
            let ranges = futures::stream::iter(assignment.ranges.ranges());
            if ranges.all(|range| self.others_can_read(range.clone(), present)).await {
                return probe("storage: had no room to rebuild, and relied on others");
            }
            self.host.runtime.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn others_can_read(&self, mut range: KeyRange, since: BatchId) -> bool {
        let mut failures = 0;
        while !range.is_empty() && failures < ATTEMPTS {
            match self.others_read_start_of(&range, since).await {
                Some(end) => (range.begin, failures) = (end, 0),
                None => {
                    failures += 1;
                    self.host.runtime.sleep(LOOK_EVERY).await;
                }
            }
        }
        range.is_empty()
    }

    /// The key up to which two other servers have read `range`. Their disks must have got as far as `since`:
    /// a founder's fresh store can answer from memory, out of logs that are about to be trimmed.
    async fn others_read_start_of(&self, range: &KeyRange, since: BatchId) -> Option<Key> {
        // The map itself may be in stores that wait like this.
        let job = self.database.run(|tx| copy::look_up(tx, range.clone()));
        let job = self.host.runtime.timeout(DIGEST_TIMEOUT, job).await.ok()?.ok()??;
        let request = Digest { version: job.version, range: job.range };
        let Host { runtime, rpc, .. } = &*self.host;
        let assignees = job.shard.assignees().map(|assignee| &assignee.address);
        let others: BTreeSet<_> = assignees.filter(|at| *at != self.host.address()).collect();
        let ask = async |at| {
            let end = rpc.call(at, &request).await.ok()?.ok()?.end;
            let durable = rpc.call(at, &Holdings::INVENTORY).await.ok()?.inventory.durable;
            (durable >= since).then_some(end)
        };
        let asking = others.into_iter().map(|at| runtime.timeout(DIGEST_TIMEOUT, ask(at)));
        let ends = Vec::from_iter(join_all(asking).await.into_iter().flatten().flatten());
        (ends.len() >= COPIES - 1).then(|| ends.into_iter().min())?
    }

    fn set_state(&self, index: usize, state: State) -> State {
        std::mem::replace(&mut self.states.borrow_mut()[index], state)
    }

    async fn serve(&self, index: usize, own: &Rc<OwnStore>) {
        let mut last = None;
        loop {
            let (Ok(ending) | Err(ending)) = self.live(index, own).await;
            let was = self.set_state(index, State::Opening);
            if last.replace(ending.to_string()) != last {
                let store = index + 1;
                tracing::warn!(store, reason = %ending, "storage cannot serve what it has quarantined");
            }
            let left = match (ending, was) {
                (Ending::Trimmed, State::Serving(server)) => Some(server.persister.durable()),
                (Ending::Engine(EngineError::Corrupt(_)) | Ending::Emptied, State::Opening) => {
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
        let metadata = open(&self.host.halt, &*own.engine).await?.ok_or(Ending::Emptied)?;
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
        (Read::Scan(scan, responder), Some(range)) => Read::Part(Scan { range, ..scan }, responder),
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
