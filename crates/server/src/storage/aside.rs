//! Keeping a damaged or outdated store for as long as it may be the last copy of anything.
//!
//! One bad block says little about the rest of a store, and the other replicas may be down, or have
//! bad blocks of their own. So the store is not wiped but set aside, and a blank one is filled by
//! ordinary copying, from whichever replica can read each row. Meanwhile a second [`Server`] keeps
//! the old store up with the stream, and answers for what is intact: to clients, to other servers'
//! copiers, and to this one's.
//!
//! - What was set aside is discarded only when **this server itself** holds all that is assigned to
//!   it, durably and up to date. It relies on no other, so two cannot rely on each other.
//! - It never counts as a copy: [`Holdings`](super::Holdings) tells only of the new store.
//! - It holds back the trim point while it follows the stream, or it could not go on answering.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_engine::{Engine, EngineError};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::messages::storage::{ReadError, Scan};
use ledgerline_protocol::status::StorageReport;
use ledgerline_protocol::{Key, KeyRange, Mark, key_after};
use ledgerline_runtime::{Tasks, probe, race};

use super::Storage;
use super::persist::{DISK_RETRY_AFTER, decode_manifest};
use super::request::Read;
use super::server::{Ending, Server};
use super::size_sample::SizeSample;

const LOOK_EVERY: Duration = Duration::from_millis(200);

pub enum Aside {
    None,
    Opening,
    Serving(Rc<Server>),
    /// It cannot be opened, or the logs no longer reach back to it. A person might still save it.
    Mute,
}

impl Aside {
    pub fn hold_back(&self, durable: Mark) -> Mark {
        match self {
            Self::Serving(server) => durable.min(server.durable.borrow().position),
            _ => durable,
        }
    }

    /// Completes the report of the new store, if there is one.
    pub fn add_to(&self, new: Option<StorageReport>) -> StorageReport {
        let old = if let Self::Serving(server) = self { Some(server.report()) } else { None };
        let holds_map = new.iter().chain(&old).any(|report| report.holds_map);
        let is_rebuilding = !matches!(self, Self::None);
        StorageReport { holds_map, is_rebuilding, ..new.or(old).unwrap_or_default() }
    }
}

impl Storage {
    /// Serves from `engine` until it is no longer needed, and then discards it. Never ends.
    pub(super) async fn keep_aside<T>(&self, engine: Option<Rc<dyn Engine>>) -> T {
        if let Some(engine) = engine {
            self.aside.replace(Aside::Opening);
            race(self.rebuilt(), self.serve_aside(&engine)).await;
            self.aside.replace(Aside::Mute);
            while self.engine.discard_aside().await.is_err() {
                self.host.runtime.sleep(DISK_RETRY_AFTER).await;
            }
            probe("storage: discarded what it had set aside");
            tracing::info!("storage has all its shards again, and has discarded its old store");
        }
        self.aside.replace(Aside::None);
        pending().await
    }

    async fn rebuilt(&self) {
        // A founder holds all the keys from the start, but as they were before the first commit.
        let present = self.watermark().await;
        let holds_all = |server: Rc<Server>| {
            let (assignment, durable) = (server.assignment.borrow(), server.safely_held());
            server.check_engine().is_ok()
                && durable.position >= present
                && assignment
                    .as_ref()
                    .is_some_and(|a| a.ranges.without(durable.held.ranges()).is_empty())
        };
        let has_none = || self.assignment.get().is_some_and(|latest| latest.ranges.is_empty());
        while !has_none() && !self.server().is_ok_and(holds_all) {
            self.host.runtime.sleep(LOOK_EVERY).await;
        }
    }

    async fn serve_aside(&self, engine: &Rc<dyn Engine>) {
        let mut last = None;
        loop {
            let (Ok(ending) | Err(ending)) = self.live_aside(engine).await;
            let has_served = matches!(self.aside.replace(Aside::Mute), Aside::Serving(_));
            if last.replace(ending.to_string()) != last {
                tracing::warn!(reason = %ending, "storage cannot serve what it has set aside");
            }
            match ending {
                Ending::Engine(EngineError::Corrupt(_)) if !has_served => return pending().await,
                Ending::Trimmed | Ending::Emptied => return pending().await,
                _ => self.host.runtime.sleep(DISK_RETRY_AFTER).await,
            }
        }
    }

    /// It takes no notice of assignments, and so neither copies nor sheds.
    async fn live_aside(&self, engine: &Rc<dyn Engine>) -> Result<Ending, Ending> {
        let metadata = engine.open().await?.ok_or(Ending::Emptied)?;
        let manifest = decode_manifest(&metadata);
        let manifest = manifest.map_err(|error| EngineError::Corrupt(error.to_string()))?;
        Ok(Tasks::run(async |tasks| {
            let (host, sizes) = (self.host.clone(), SizeSample::new());
            let server = Server::new(host, tasks.clone(), engine.clone(), manifest, sizes, true);
            self.aside.replace(Aside::Serving(server.clone()));
            race(server.follow(), server.persist(Some(metadata))).await
        })
        .await)
    }

    /// Hands the read back, unless only the old store can answer it.
    pub(super) fn offer_aside(&self, read: Read) -> Option<Read> {
        let Aside::Serving(old) = &*self.aside.borrow() else { return Some(read) };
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
        probe("storage: gave a read to what it had set aside");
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
        let Read::Scan(scan @ Scan { reverse: false, .. }, responder) = read else { return read };
        let range = &scan.range;
        let store = self.store.borrow();
        let mut end = &range.begin;
        for (held, _) in store.held().overlapping(&range.begin, &range.end) {
            end = if held.begin <= *end { &held.end } else { break };
        }
        if range.begin < *end && *end < range.end {
            Read::Part(
                Scan { range: KeyRange::new(range.begin.clone(), end.clone()), ..scan },
                responder,
            )
        } else {
            Read::Scan(scan, responder)
        }
    }
}
