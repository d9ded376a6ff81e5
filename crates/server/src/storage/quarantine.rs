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
//! - It never counts as a copy: [`InventoryReport`](super::InventoryReport) tells only of the new store.
//! - It holds back the trim point while it follows the stream, or it could not go on answering.

use std::collections::BTreeSet;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, future::join_all};
use ledgerline_engine::{Engine, EngineError};
use ledgerline_protocol::limits::COPIES;
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::messages::storage::{Digest, Fetch, ReadError, Scan};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{BatchId, Key, KeyRange, key_after};
use ledgerline_runtime::{Tasks, probe, race};

use super::cache::Cache;
use super::persist::{DISK_RETRY_AFTER, load_manifest};
use super::range_map::RangeSet;
use super::request::Read;
use super::server::{Ending, Server};
use super::size_sample::SizeSample;
use super::{Storage, copy};
use crate::cursor;
use crate::host::Host;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const DIGEST_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many failures in a row, what the others have read so far is too old to go by.
const ATTEMPTS: u32 = 10;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub enum Quarantine {
    None,
    Opening,
    Serving(Rc<Server>),
    /// It cannot be opened, or the logs no longer reach back to it. A person might still save it.
    Mute,
}

impl Quarantine {
    pub fn server(&self) -> Option<Rc<Server>> {
        if let Self::Serving(server) = self { Some(server.clone()) } else { None }
    }

    pub fn hold_back(&self, durable: BatchId) -> BatchId {
        match self {
            Self::Serving(server) => durable.min(server.durable.borrow().position),
            _ => durable,
        }
    }

    /// Completes the report of the new store, if there is one.
    pub fn add_to(&self, new: Option<StorageReport>, cache: &Cache) -> StorageReport {
        let old = self.server().map(|server| server.report(cache));
        let holds_map = new.iter().chain(&old).any(|report| report.holds_map);
        let is_rebuilding = !matches!(self, Self::None);
        StorageReport { holds_map, is_rebuilding, ..new.or(old).unwrap_or_default() }
    }
}

impl Storage {
    /// Serves from `engine` until it is no longer needed, and then discards it. Never ends.
    pub(super) async fn keep_quarantined<T>(&self, engine: Option<Rc<dyn Engine>>) -> T {
        if let Some(engine) = engine {
            self.quarantine.replace(Quarantine::Opening);
            // A store that is not understood must stop the node before it can be discarded.
            if let Ok(Some(metadata)) = engine.open().await {
                _ = load_manifest(&self.host.halt, &metadata).await;
            }
            let needless = race(self.rebuilt(), self.vouched_for());
            race(needless, race(self.watch_free_space(), self.serve_quarantined(&engine))).await;
            self.quarantine.replace(Quarantine::Mute);
            while self.engine.discard_quarantined().await.is_err() {
                self.host.runtime.sleep(DISK_RETRY_AFTER).await;
            }
            self.is_copying_halted.set(false);
            probe("storage: discarded what it had quarantined");
            tracing::info!("storage no longer needs the store that it had quarantined");
        }
        self.quarantine.replace(Quarantine::None);
        pending().await
    }

    async fn rebuilt(&self) {
        // A founder holds all the keys from the start, but as they were before the first commit.
        let present = cursor::watermark(&self.host).await;
        let first = self.assignment.wait_for(Clone::clone).await;
        // It only shrinks, so that shards which keep arriving cannot put off the end for ever.
        let mut owed = RangeSet::clone(&first.ranges);
        loop {
            if let Some(latest) = self.assignment.get() {
                owed = owed.without(owed.without(latest.ranges.ranges()).ranges());
            }
            let holds_all = |server: Rc<Server>| {
                let durable = server.safely_held();
                server.check_engine().is_ok()
                    && durable.position >= present
                    && owed.without(durable.held.ranges()).is_empty()
            };
            if owed.is_empty() || self.server().is_ok_and(holds_all) {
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

    async fn vouched_for(&self) {
        loop {
            self.is_copying_halted.wait_until(|is_halted| *is_halted).await;
            // All of it, since the new store may itself be quarantined meanwhile.
            let assignment = self.assignment.wait_for(Clone::clone).await;
            let ranges = futures::stream::iter(assignment.ranges.ranges());
            if ranges.all(|range| self.others_can_read(range.clone())).await {
                return probe("storage: had no room to rebuild, and relied on others");
            }
            self.host.runtime.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn others_can_read(&self, mut range: KeyRange) -> bool {
        let mut failures = 0;
        while !range.is_empty() && failures < ATTEMPTS {
            match self.others_read_start_of(&range).await {
                Some(end) => (range.begin, failures) = (end, 0),
                None => {
                    failures += 1;
                    self.host.runtime.sleep(LOOK_EVERY).await;
                }
            }
        }
        range.is_empty()
    }

    /// The key up to which two others have read.
    async fn others_read_start_of(&self, range: &KeyRange) -> Option<Key> {
        let job = self.database.run(|tx| copy::look_up(tx, range.clone())).await.ok()??;
        let request = Digest { version: job.version, range: job.range };
        let Host { runtime, rpc, .. } = &*self.host;
        let assignees = job.shard.assignees().map(|assignee| &assignee.address);
        let others: BTreeSet<_> = assignees.filter(|at| *at != self.host.address()).collect();
        let asking =
            others.iter().map(|at| runtime.timeout(DIGEST_TIMEOUT, rpc.call(at, &request)));
        let answers = join_all(asking).await.into_iter();
        let ends: Vec<_> =
            answers.filter_map(|answer| Some(answer.ok()?.ok()?.ok()?.end)).collect();
        (ends.len() >= COPIES - 1).then(|| ends.into_iter().min())?
    }

    async fn serve_quarantined(&self, engine: &Rc<dyn Engine>) {
        let mut last = None;
        loop {
            let (Ok(ending) | Err(ending)) = self.live_quarantined(engine).await;
            let has_served =
                matches!(self.quarantine.replace(Quarantine::Mute), Quarantine::Serving(_));
            if last.replace(ending.to_string()) != last {
                tracing::warn!(reason = %ending, "storage cannot serve what it has quarantined");
            }
            match ending {
                Ending::Engine(EngineError::Corrupt(_)) if !has_served => return pending().await,
                Ending::Trimmed | Ending::Emptied => return pending().await,
                _ => self.host.runtime.sleep(DISK_RETRY_AFTER).await,
            }
        }
    }

    /// It takes no notice of assignments, and so neither copies nor sheds.
    async fn live_quarantined(&self, engine: &Rc<dyn Engine>) -> Result<Ending, Ending> {
        let metadata = engine.open().await?.ok_or(Ending::Emptied)?;
        let manifest = load_manifest(&self.host.halt, &metadata).await?;
        Ok(Tasks::run(async |tasks| {
            let (host, sizes) = (self.host.clone(), SizeSample::new());
            let server = Server::new(host, tasks.clone(), engine.clone(), manifest, sizes, true);
            self.quarantine.replace(Quarantine::Serving(server.clone()));
            race(server.follow(&self.database), server.persist(Some(metadata))).await
        })
        .await)
    }

    /// Hands the read back, unless only the old store can answer it.
    pub(super) fn offer_quarantined(&self, read: Read) -> Option<Read> {
        let Quarantine::Serving(old) = &*self.quarantine.borrow() else { return Some(read) };
        // A digest is to tell whether this is a whole replica.
        if matches!(read, Read::Digest(..))
            || self.server().is_ok_and(|new| new.admit(&read).is_ok())
        {
            return Some(read);
        }
        let read = old.stop_short_of_holes(read);
        if !matches!(old.admit(&read), Ok(()) | Err(ReadError::Behind(_))) {
            return Some(read);
        }
        probe("storage: gave a read to what it had quarantined");
        old.on_read(read);
        None
    }
}

impl Server {
    /// An atomic operation on a key in a bad block has no known result. The key becomes a hole in
    /// what is held, so that the stream can go on for the sake of the others.
    pub async fn drop_unreadable_bases(&self, entries: &[Entry]) {
        for entry in entries {
            let keys = self.store.borrow().bases_wanted(entry);
            for key in keys {
                if let Err(EngineError::Corrupt(_)) = self.engine.get(vec![key.to_vec()]).await {
                    probe("storage: dropped a key that it could not read");
                    let hole = KeyRange::new(Key::copy_from_slice(key), key_after(key));
                    self.store.borrow_mut().drop_range(&hole);
                }
            }
        }
    }

    fn stop_short_of_holes(&self, read: Read) -> Read {
        match read {
            Read::Scan(scan @ Scan { reverse: false, .. }, responder) => {
                match self.before_first_hole(&scan.range) {
                    Some(range) => Read::Part(Scan { range, ..scan }, responder),
                    None => Read::Scan(scan, responder),
                }
            }
            Read::Fetch(fetch @ Fetch { reverse: false, .. }, responder) => {
                let range = self.before_first_hole(&fetch.range).unwrap_or(fetch.range);
                Read::Fetch(Fetch { range, ..fetch }, responder)
            }
            read => read,
        }
    }

    /// `None` if `range` has no hole, or begins with one.
    fn before_first_hole(&self, range: &KeyRange) -> Option<KeyRange> {
        let store = self.store.borrow();
        let mut end = &range.begin;
        for (held, _) in store.held().overlapping(&range.begin, &range.end) {
            end = if held.begin <= *end { &held.end } else { break };
        }
        (range.begin < *end && *end < range.end)
            .then(|| KeyRange::new(range.begin.clone(), end.clone()))
    }
}
