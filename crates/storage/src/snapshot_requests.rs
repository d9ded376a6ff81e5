//! Answering clients' requests about [snapshots](ledgerline_protocol::snapshots), and tenants' scans of
//! [system keys](super::tenant_rows). Both take transactions of the node's own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_client::{Database, Options, Priority};
use ledgerline_engine::{Direction, Limit};
use ledgerline_host::{Host, fence::run_fenced, memory::Share, snapshot_records};
use ledgerline_protocol::messages::snapshots::{
    LocateSnapshot, ManageSnapshots, ReadBackSnapshot, ReadSnapshot,
};
use ledgerline_protocol::messages::storage::{ReadError, Scan};
use ledgerline_protocol::messages::{Call, Request};
use ledgerline_protocol::{
    Trust,
    snapshots::SnapshotId,
    tenants::{Rights, Tenant, is_filtered},
};
use ledgerline_rpc::{Incoming, Quota, Responder};
use ledgerline_runtime::{Tasks, probe};
use tokio::sync::Semaphore;

use super::copy_pace::IDLE_READS_PER_SECOND;
use super::reads::packed;
use super::saved_snapshots::{SavedSnapshots, ranges_at};
use super::shared::Shared;
use super::{snapshot_scrub, tenant_rows};

/// Requests beyond so many are dropped, and their clients ask again.
const REQUESTS_MAX: usize = 512;
/// A [`Quota`] counts bytes, and assures everybody of a few. So a request counts as this many.
const REQUEST_WEIGHT: usize = 1 << 20;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);
const READS_AT_ONCE: usize = 4;
/// An export may have so many on their way, so a node with little memory gives smaller ones.
const ANSWERS_IN_MEMORY: usize = 16;
const READ_LIMIT: Limit = Limit { rows: 10_000, bytes: 1 << 20 };
/// On a server that has other readers, whose requests wait behind a read's on the disk and on the event loop.
const BUSY_READ_BYTES_MAX: usize = 128 << 10;

pub struct SnapshotRequests {
    host: Rc<Host>,
    tasks: Tasks,
    database: Database,
    pub saved: Rc<SavedSnapshots>,
    requests: RefCell<Quota>,
    reads: Semaphore,
}

impl SnapshotRequests {
    pub fn start(
        host: Rc<Host>,
        tasks: Tasks,
        database: Database,
        saved: SavedSnapshots,
    ) -> Rc<Self> {
        let (saved, reads) = (Rc::new(saved), Semaphore::new(READS_AT_ONCE));
        tasks.spawn(saved.clone().keep(database.clone()));
        tasks.spawn(snapshot_scrub::scrub(host.runtime.clone(), saved.clone()));
        Rc::new(Self { host, tasks, database, saved, requests: RefCell::default(), reads })
    }

    /// The snapshots that are saved or about to be, each with the disk space that it holds.
    pub fn report(&self, live: Option<Rc<Shared>>) -> Vec<(SnapshotId, u64)> {
        let unsaved =
            live.map(|it| it.store.borrow().unsaved_snapshots.clone()).unwrap_or_default();
        let all = unsaved.into_values().map(|id| (id, 0)).chain(self.saved.report());
        BTreeMap::from_iter(all).into_iter().collect()
    }

    /// `live` is the server of the live store, if that is running.
    pub fn handle(self: &Rc<Self>, incoming: Incoming, live: Option<Rc<Shared>>) {
        match incoming.tag() {
            ManageSnapshots::TAG => self.spawn(incoming, Self::on_manage),
            LocateSnapshot::TAG => {
                self.spawn(incoming, async |this, ask, to| this.on_locate(ask, to, live).await)
            }
            ReadSnapshot::TAG => {
                self.spawn(incoming, async |this, ask, to| this.on_read(ask, to, live).await)
            }
            ReadBackSnapshot::TAG => {
                self.spawn(incoming, async |this, ReadBackSnapshot { id, from }, to| {
                    let _turn = this.reads.acquire().await;
                    match live.is_some_and(|live| is_unsaved(&live, id)) {
                        true => to.send(&Err(ReadError::Behind(id.version))),
                        false => to.send(&this.saved.read_back(id, from).await),
                    }
                })
            }
            _ => {}
        }
    }

    fn spawn<R: Call>(
        self: &Rc<Self>,
        incoming: Incoming,
        answer: impl AsyncFnOnce(&Self, R, Responder<R>) + 'static,
    ) {
        if let Some((request, responder)) = incoming.call::<R>() {
            self.spawn_opened(request, responder, answer);
        }
    }

    pub fn on_filtered_scan(self: &Rc<Self>, scan: Scan, responder: Responder<Scan>) {
        self.spawn_opened(scan, responder, async |this, scan, responder| {
            let rights = responder.rights().expect("only tenants' scans are filtered");
            let rows = tenant_rows::scan(&this.database, &scan, rights);
            if let Ok(rows) = this.host.runtime.timeout(REQUEST_TIME_MAX, rows).await {
                responder.send(&rows.map(Into::into));
            }
        });
    }

    fn spawn_opened<R: Call>(
        self: &Rc<Self>,
        request: R,
        responder: Responder<R>,
        answer: impl AsyncFnOnce(&Self, R, Responder<R>) + 'static,
    ) {
        let (this, caller) = (self.clone(), responder.caller());
        if self.requests.borrow_mut().take(caller, REQUEST_WEIGHT, REQUESTS_MAX * REQUEST_WEIGHT) {
            self.tasks.spawn(async move {
                answer(&this, request, responder).await;
                this.requests.borrow_mut().release(caller, REQUEST_WEIGHT);
            });
        }
    }

    async fn on_manage(&self, request: ManageSnapshots, responder: Responder<ManageSnapshots>) {
        let trust = responder.trust();
        if !self.host.confirm_site().await {
            return;
        }
        // A site that may lack the primary's tenants lets any name in, but only to show it the view.
        if let Some(Rights { name, readable, .. }) = responder.rights().map(|it| &**it)
            && *readable == Rights::new(name, &Tenant::default()).readable
        {
            let refusal = format!("the tenant `{name}` may read nothing here");
            return responder.send(&Err(refusal));
        }
        // A lease must not run out because the cluster is busy.
        let is_urgent = trust != Trust::Client || matches!(request, ManageSnapshots::Renew(_));
        let priority = if is_urgent { Priority::System } else { Priority::Normal };
        let timeout = Some(REQUEST_TIME_MAX);
        let database =
            self.database.with_options(Options { priority, timeout, ..Options::system() });
        let tenant = responder.rights().map(|it| it.name.as_str());
        let change = |tx| snapshot_records::change(tx, &self.host, &request, trust, tenant);
        let changed = match request {
            ManageSnapshots::List | ManageSnapshots::Find(_) => Ok(Ok(())),
            ManageSnapshots::Create { sent_at, .. } => run_fenced(&database, sent_at, change).await,
            // These name one snapshot, and do nothing once it has ended.
            ManageSnapshots::Renew(_) | ManageSnapshots::Delete(_) => database.run(change).await,
        };
        match changed {
            Ok(Ok(())) => {
                if let Ok(mut all) =
                    database.run(async |tx| snapshot_records::list(&tx).await).await
                {
                    // Whoever knows an unnamed snapshot's nonce can delete it.
                    if responder.rights().is_some() {
                        all.retain(|it| {
                            it.snapshot.name.is_some()
                                || Some(it.snapshot.id.nonce) == request.nonce()
                        });
                    }
                    responder.send(&Ok(all));
                }
            }
            Ok(Err(refusal)) => responder.send(&Err(refusal)),
            Err(_) => {}
        }
    }

    async fn on_locate(
        &self,
        LocateSnapshot(id): LocateSnapshot,
        responder: Responder<LocateSnapshot>,
        live: Option<Rc<Shared>>,
    ) {
        let ranges = match live.filter(|live| is_unsaved(live, id)) {
            Some(live) => Rc::new(ranges_at(live.store.borrow().held(), id)),
            None => self.saved.ranges(id).await.unwrap_or_default(),
        };
        let held = Vec::from_iter(ranges.ranges().cloned());
        let readable = responder.rights().map(|rights| rights.readable_at(id.version));
        responder.send(&readable.map(|it| LocateSnapshot::shown(&held, &it)).unwrap_or(held));
    }

    async fn on_read(
        &self,
        request: ReadSnapshot,
        responder: Responder<ReadSnapshot>,
        live: Option<Rc<Shared>>,
    ) {
        if let Some(rights) = responder.rights().filter(|_| is_filtered(&request.scan.range)) {
            let rows = tenant_rows::scan_snapshot(&self.database, &request.scan, rights).await;
            return responder.send(&rows);
        }
        let Scan { version, range, reverse, rows_max, bytes_max, .. } = request.scan;
        let id = SnapshotId { version, nonce: request.nonce };
        if let Some(horizon) = self.host.horizon_before(version, responder.rights()) {
            return responder.send(&Err(ReadError::Behind(horizon)));
        }
        if live.as_ref().is_some_and(|live| is_unsaved(live, id)) {
            return responder.send(&Err(ReadError::Behind(version)));
        }
        let is_busy =
            live.is_some_and(|it| it.traffic.borrow_mut().totals().reads >= IDLE_READS_PER_SECOND);
        let room = self.host.settings.memory(Share::ColdReads) / ANSWERS_IN_MEMORY;
        let bytes = if is_busy { 0 } else { room }.clamp(BUSY_READ_BYTES_MAX, READ_LIMIT.bytes);
        let limit = Limit {
            rows: READ_LIMIT.rows.min(rows_max as usize),
            bytes: bytes.min(bytes_max as usize),
        };
        let direction = if reverse { Direction::Reverse } else { Direction::Forward };
        let _turn = self.reads.acquire().await;
        if responder.is_backed_up() {
            return responder.send(&Err(ReadError::Overloaded));
        }
        let rows = match self.saved.scan(id, &range, direction, limit).await {
            Ok(rows) => rows,
            Err(error) => return responder.send(&Err(error)),
        };
        probe("storage: read a saved snapshot");
        let bytes = rows.data().len();
        responder.send_as(&Ok::<_, ReadError>((packed(&rows), rows.is_limited())));
        self.host.metrics.snapshot_read_bytes.add(bytes);
        if is_busy {
            let rate = self.host.settings.copy_bytes_per_second as f64 / READS_AT_ONCE as f64;
            self.host.runtime.sleep(Duration::from_secs_f64(bytes as f64 / rate)).await;
        }
    }
}

fn is_unsaved(live: &Shared, id: SnapshotId) -> bool {
    live.store.borrow().unsaved_snapshots.get(&id.version) == Some(&id)
}
