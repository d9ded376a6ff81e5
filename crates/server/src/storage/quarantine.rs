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
//!   does not count: the old store never had it, or was free to drop it, as any server would have.
//! - If the disk has no room for both, copying halts, and it is discarded once **two other
//!   servers** have read without fault all that is assigned. They never answer that from a store
//!   that is quarantined, and only such a store is discarded, so two damaged servers cannot rely on each
//!   other.
//! - Only the first store is served. So a second is quarantined for damage only once another server has
//!   read what the first lacks, and the first or another server has read the rest of what the second
//!   holds. Until then it is opened again and again, since the trouble may pass.
//! - It never counts as a copy: the inventory tells only of the new store.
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

use futures::{StreamExt, future::join_all};
use ledgerline_client::Database;
use ledgerline_engine::{Engine, EngineError};
use ledgerline_protocol::limits::COPIES;
use ledgerline_protocol::messages::storage::{Digest, Fetch, ReadError, Scan};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{BatchId, Key, KeyRange, Version};
use ledgerline_runtime::{Disk, Signal, Tasks, probe, race};

use super::assignment::Assignment;
use super::cache::Cache;
use super::copy;
use super::persist::{DISK_RETRY_AFTER, load_manifest, open};
use super::range_map::{RangeMap, RangeSet};
use super::reads::Read;
use super::server::Server;
use super::shared::Ending;
use super::size_sample::SizeSample;
use super::store::Store;
use crate::cursor;
use crate::host::Host;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const DIGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many failures in a row, what the others have read so far is too old to go by.
const ATTEMPTS: u32 = 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// After a failure the old store is asked for one row, and then for this many times more each time.
const CHUNK_GROWTH: u32 = 32;

/// The store that was quarantined, if there is one.
pub struct Quarantine {
    host: Rc<Host>,
    database: Database,
    /// The engine of the new store, which keeps the old ones.
    engine: Rc<Cache>,
    /// The node's disk, which is only asked how full it is.
    disk: Arc<dyn Disk>,
    assignment: Signal<Option<Assignment>>,
    /// Set while the disk has no room for more beside the old store.
    pub is_copying_halted: Signal<bool>,
    state: RefCell<State>,
}

enum State {
    None,
    Opening,
    Serving(Rc<Server>),
    /// The old store cannot be opened, or the logs no longer reach back to it. A person might still
    /// save it.
    Unreadable,
}

/// Gives the server of the new store, while there is one.
type NewServer<'a> = &'a dyn Fn() -> Option<Rc<Server>>;

impl Quarantine {
    pub fn new(
        host: Rc<Host>,
        database: Database,
        engine: Rc<Cache>,
        disk: Arc<dyn Disk>,
        assignment: Signal<Option<Assignment>>,
    ) -> Self {
        let (is_copying_halted, state) = (Signal::default(), RefCell::new(State::None));
        Self { host, database, engine, disk, assignment, is_copying_halted, state }
    }

    pub fn server(&self) -> Option<Rc<Server>> {
        if let State::Serving(server) = &*self.state.borrow() { Some(server.clone()) } else { None }
    }

    /// Whether it is still unknown what the old store holds.
    pub fn is_opening(&self) -> bool {
        matches!(*self.state.borrow(), State::Opening)
    }

    /// Call this just before a store is put in quarantine.
    pub fn expect_store(&self) {
        self.state.replace(State::Opening);
    }

    pub fn hold_back(&self, durable: BatchId) -> BatchId {
        self.server().map_or(durable, |old| durable.min(old.persister.durable_position()))
    }

    /// Completes the report of the new store, if there is one.
    pub fn add_to(&self, new: Option<StorageReport>) -> StorageReport {
        let old = self.server().map(|server| server.report(&self.engine));
        let holds_map = new.iter().chain(&old).any(|report| report.holds_map);
        let is_rebuilding = !matches!(*self.state.borrow(), State::None);
        StorageReport { holds_map, is_rebuilding, ..new.or(old).unwrap_or_default() }
    }

    /// Serves from `engine` until it is no longer needed, and then discards it. Never ends.
    pub async fn keep<T>(&self, engine: Option<Rc<dyn Engine>>, new: NewServer<'_>) -> T {
        if let Some(engine) = engine {
            self.state.replace(State::Opening);
            // A store that is not understood must stop the node before it can be discarded.
            if let Ok(Some(metadata)) = open(&self.host.halt, &*engine).await {
                _ = load_manifest(&self.host.halt, &metadata).await;
            }
            let needless = race(self.rebuilt(new), self.confirmed_by_others());
            race(needless, race(self.watch_free_space(), self.serve(&engine))).await;
            self.state.replace(State::Unreadable);
            self.discard().await;
            self.is_copying_halted.set(false);
            probe("storage: discarded what it had quarantined");
            tracing::info!("storage no longer needs the store that it had quarantined");
        }
        self.state.replace(State::None);
        loop {
            self.engine.has_set_aside().await;
            tracing::info!(
                "storage keeps files that its index does not know, until it has caught up"
            );
            self.rebuilt(new).await;
            self.discard().await;
            tracing::info!("storage no longer needs the files that it had set aside");
        }
    }

    async fn discard(&self) {
        while self.engine.discard_quarantined().await.is_err() {
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    async fn rebuilt(&self, new: NewServer<'_>) {
        // A founder holds all the keys from the start, but as they were before the first commit.
        let present = cursor::watermark(&self.host).await;
        let first = self.assignment.wait_for(Clone::clone).await;
        // The set of ranges to wait for only shrinks, so that shards which keep arriving cannot put
        // off the end for ever.
        let mut awaited = RangeSet::clone(&first.ranges);
        loop {
            if let Some(latest) = self.assignment.get() {
                awaited = awaited.without(awaited.without(latest.ranges.ranges()).ranges());
            }
            let holds_all = |server: Rc<Server>| {
                let durable = server.persister.safely_held();
                server.shared.check_engine().is_ok()
                    && durable.position >= present
                    && awaited.without(durable.held.ranges()).is_empty()
            };
            if awaited.is_empty() || new().is_some_and(holds_all) {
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

    async fn confirmed_by_others(&self) {
        loop {
            self.is_copying_halted.wait_until(|is_halted| *is_halted).await;
            // Check the whole assignment, since the new store may itself be quarantined meanwhile.
            let assignment = self.assignment.wait_for(Clone::clone).await;
            let ranges = futures::stream::iter(assignment.ranges.ranges());
            if ranges.all(|range| self.others_can_read(range.clone(), COPIES - 1)).await {
                return probe("storage: had no room to rebuild, and relied on others");
            }
            self.host.runtime.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// Whether the new store may be quarantined without taking a last copy out of service.
    pub async fn may_take_new_store(&self) -> bool {
        if matches!(*self.state.borrow(), State::None) {
            return true;
        }
        let Some(assignment) = self.assignment.get() else { return false };
        let held = self.server().map(|old| old.shared.store.borrow().held().clone());
        let unserved = assignment.ranges.without(held.unwrap_or_default().ranges());
        let served = assignment.ranges.without(unserved.ranges());
        let ranges = futures::stream::iter(unserved.ranges());
        ranges.all(|range| self.others_can_read(range.clone(), 1)).await
            && self.is_readable_without_new_store(served).await
    }

    /// The old store holds `served`, but is in quarantine because it cannot read all that it holds.
    async fn is_readable_without_new_store(&self, mut served: RangeSet) -> bool {
        if served.is_empty() {
            return true;
        }
        // A row that nobody can read must not stand in the way, if the new store lacks it too.
        if let Ok(held) = self.held_by_new_store().await {
            served = served.without(served.without(held.ranges()).ranges());
        }
        let present = self.host.runtime.timeout(DIGEST_TIMEOUT, cursor::watermark(&self.host));
        let Ok(present) = present.await else { return false };
        let ranges = futures::stream::iter(served.ranges());
        ranges.all(|range| self.old_store_or_other_can_read(range.clone(), present.version)).await
    }

    /// Only for when the new store has no server.
    async fn held_by_new_store(&self) -> Result<RangeMap<Version>, EngineError> {
        match open(&self.host.halt, &*self.engine).await? {
            Some(metadata) => Ok(load_manifest(&self.host.halt, &metadata).await?.held),
            None => Ok(RangeMap::default()),
        }
    }

    /// Asks this node as a copier would. The new store has no server, so only the old one can answer.
    async fn old_store_or_other_can_read(&self, mut range: KeyRange, version: Version) -> bool {
        let Host { runtime, rpc, .. } = &*self.host;
        let (mut failures, mut bytes_max) = (0, u32::MAX);
        while !range.is_empty() && failures < ATTEMPTS {
            let fetch = Fetch { version, range: range.clone(), reverse: false, bytes_max };
            let reply = runtime.timeout(DIGEST_TIMEOUT, rpc.call(self.host.address(), &fetch));
            if let Ok(Ok(Ok(chunk))) = reply.await {
                (range.begin, failures) = (chunk.range.end, 0);
                bytes_max = bytes_max.saturating_mul(CHUNK_GROWTH);
            } else if bytes_max > 1 {
                bytes_max = 1;
            } else if let Some(end) = self.others_read_start_of(&range, 1).await {
                probe("storage: relied on another for what it could not read in quarantine");
                (range.begin, failures) = (end, 0);
            } else {
                failures += 1;
                runtime.sleep(LOOK_EVERY).await;
            }
        }
        range.is_empty()
    }

    async fn others_can_read(&self, mut range: KeyRange, readers: usize) -> bool {
        let mut failures = 0;
        while !range.is_empty() && failures < ATTEMPTS {
            match self.others_read_start_of(&range, readers).await {
                Some(end) => (range.begin, failures) = (end, 0),
                None => {
                    failures += 1;
                    self.host.runtime.sleep(LOOK_EVERY).await;
                }
            }
        }
        range.is_empty()
    }

    /// The key up to which so many other servers have read `range`.
    async fn others_read_start_of(&self, range: &KeyRange, readers: usize) -> Option<Key> {
        // The map itself may be in stores that wait like this.
        let job = self.database.run(|tx| copy::look_up(tx, range.clone()));
        let job = self.host.runtime.timeout(DIGEST_TIMEOUT, job).await.ok()?.ok()??;
        let request = Digest { version: job.version, range: job.range };
        let Host { runtime, rpc, .. } = &*self.host;
        let assignees = job.shard.assignees().map(|assignee| &assignee.address);
        let others: BTreeSet<_> = assignees.filter(|at| *at != self.host.address()).collect();
        let asking =
            others.iter().map(|at| runtime.timeout(DIGEST_TIMEOUT, rpc.call(at, &request)));
        let answers = join_all(asking).await.into_iter();
        let ends: Vec<_> =
            answers.filter_map(|answer| Some(answer.ok()?.ok()?.ok()?.end)).collect();
        (ends.len() >= readers).then(|| ends.into_iter().min())?
    }

    async fn serve(&self, engine: &Rc<dyn Engine>) {
        let mut last = None;
        loop {
            let (Ok(ending) | Err(ending)) = self.live(engine).await;
            let has_served = matches!(self.state.replace(State::Unreadable), State::Serving(_));
            if last.replace(ending.to_string()) != last {
                tracing::warn!(reason = %ending, "storage cannot serve what it has quarantined");
            }
            match ending {
                Ending::Engine(EngineError::Corrupt(_)) if !has_served => return pending().await,
                Ending::Trimmed | Ending::Emptied => return pending().await,
                _ => self.state.replace(State::Opening),
            };
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
        }
    }

    async fn live(&self, engine: &Rc<dyn Engine>) -> Result<Ending, Ending> {
        let metadata = open(&self.host.halt, &**engine).await?.ok_or(Ending::Emptied)?;
        let manifest = load_manifest(&self.host.halt, &metadata).await?;
        Ok(Tasks::run(&self.host.runtime, async |tasks| {
            let (host, sizes) = (self.host.clone(), SizeSample::new());
            let server = Server::new(host, tasks.clone(), engine.clone(), manifest, sizes, true);
            self.state.replace(State::Serving(server.clone()));
            server.keep_up(&self.database, Some(metadata)).await
        })
        .await)
    }

    /// Hands the read back, unless only the old store can answer it.
    pub fn offer(&self, read: Read, new: Option<&Server>) -> Option<Read> {
        let is_unknown = |new: &Server| new.reads.admit(&read) == Err(ReadError::NotHere);
        if self.is_opening() && new.is_none_or(is_unknown) {
            // Whoever hears that the keys are not here may write them off.
            read.refuse(ReadError::Overloaded);
            return None;
        }
        let Some(old) = self.server() else { return Some(read) };
        // A digest is to tell whether this is a whole replica.
        if matches!(read, Read::Digest(..)) || new.is_some_and(|new| new.reads.admit(&read).is_ok())
        {
            return Some(read);
        }
        let read = stop_short_of_holes(&old.shared.store.borrow(), read);
        if !matches!(old.reads.admit(&read), Ok(()) | Err(ReadError::Behind(_))) {
            return Some(read);
        }
        probe("storage: gave a read to what it had quarantined");
        old.reads.on_read(read);
        None
    }
}

fn stop_short_of_holes(store: &Store, read: Read) -> Read {
    match read {
        Read::Scan(scan @ Scan { reverse: false, .. }, responder) => {
            match before_first_hole(store, &scan.range) {
                Some(range) => Read::Part(Scan { range, ..scan }, responder),
                None => Read::Scan(scan, responder),
            }
        }
        Read::Fetch(fetch @ Fetch { reverse: false, .. }, responder) => {
            let range = before_first_hole(store, &fetch.range).unwrap_or(fetch.range);
            Read::Fetch(Fetch { range, ..fetch }, responder)
        }
        read => read,
    }
}

/// `None` if `range` has no hole, or begins with one.
fn before_first_hole(store: &Store, range: &KeyRange) -> Option<KeyRange> {
    let mut end = &range.begin;
    for (held, _) in store.held().overlapping(&range.begin, &range.end) {
        end = if held.begin <= *end { &held.end } else { break };
    }
    (range.begin < *end && *end < range.end)
        .then(|| KeyRange::new(range.begin.clone(), end.clone()))
}
