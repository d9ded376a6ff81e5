//! Answering reads.
//!
//! Nearly all are answered inline, as they come off the socket, with no task and no allocation of
//! ours. One whose version is about to arrive is *parked*, and one that needs the disk is *cold*.
//! Whatever waited is checked again afterwards, because the window has moved meanwhile.

mod cold_queue;
mod memory;
mod request;
mod watch;

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures::lock::Mutex;
use ledgerline_engine::{Cached, Direction, Limit, Rows};
use ledgerline_host::memory::Share;
use ledgerline_host::pacing::fair_queue::Principal;
use ledgerline_protocol::limits::VERSIONS_PER_SECOND;
use ledgerline_protocol::messages::storage::{self, Digest, Fetch, Get, ReadError, Watch};
use ledgerline_protocol::{Trust, Version};
use ledgerline_rpc::{CallerId, Feed, Quota, Responder};
use ledgerline_runtime::{ClientId, Instant, Signal, Tasks, probe, yield_now};

use self::cold_queue::ColdQueue;
use self::memory::InMemory;
use self::request::Raw;
pub use self::request::{Read, packed};
use crate::shared::Shared;
use crate::window::{Progress, Scan};

/// A read is parked only if its version is this close. It is generous because an idle cluster's
/// batches are a quarter of a second apart, and a recovery's may be more.
const PARK_VERSIONS_MAX: u64 = VERSIONS_PER_SECOND / 2;
/// Parked reads are refused after one to two such ticks.
const PARK_TICK: Duration = Duration::from_millis(15);
const PARKED_MAX: usize = 20_000;
/// Those not answered in this time become tasks, between which the node does other work.
const UNPARKING_MAX: Duration = Duration::from_millis(2);
/// A server that lacks versions which readers asked for this long ago is seriously behind.
const LAG_SERIOUS: Duration = Duration::from_millis(100);
/// Keeps one reader's absurd version from counting as a lag for ever.
const WANTED_FOR: Duration = Duration::from_secs(2);

/// The memory that a cold read takes while it waits. Only a few have their answers at a time.
const COLD_READ_BYTES: usize = 1 << 10;
/// Thousands may wait, so that a crowd of devices that reconnect is delayed for a moment and not
/// refused. More would wait for too long. One client gets two thirds at most.
const COLD_BYTES_MAX: RangeInclusive<usize> = 6 << 20..=12 << 20;
/// Refusals slow the cluster only if this part of that is held apart from the largest client. One
/// that comes after a greedy one gets only two ninths.
const COLD_CROWD_DIVISOR: usize = 4;

const PRESSURE_INTERVAL: Duration = Duration::from_millis(80);

const SCAN_BYTES_MAX: usize = 1 << 20;
const SCAN_ROWS_MAX: usize = 10_000;

/// Answers reads, and owns those that cannot be answered at once.
pub struct Reads {
    shared: Rc<Shared>,
    tasks: Tasks,
    parked: RefCell<Vec<(Instant, Read)>>,
    is_ticking: Cell<bool>,
    /// A version that a reader wanted before it was applied, and when.
    wanted: Signal<(Version, Instant)>,
    cold_gets: RefCell<ColdQueue<(Get, Responder<Get>)>>,
    cold_bytes: RefCell<Quota>,
    /// Since when some read has always been waiting for the disk.
    cold_since: Cell<Instant>,
    /// Paused scans take their steps one at a time, so other tasks wait for one step at most.
    stepping: Mutex<()>,
    pressure: Cell<ReadPressure>,
    memory: RefCell<InMemory>,
    /// Inline scans reuse it.
    rows: RefCell<Rows>,
}

/// What reads have met with since some moment, and in the interval before.
#[derive(Clone, Copy, Default)]
struct ReadPressure {
    since: Instant,
    age_versions_min: Option<u64>,
    /// The client that has made all those reads, if one has. It may have chosen old versions.
    sole_client: Option<ClientId>,
    any_refused: bool,
    before: (Duration, bool),
}

impl Reads {
    pub fn new(shared: Rc<Shared>, tasks: Tasks) -> Self {
        Self {
            shared,
            tasks,
            parked: RefCell::default(),
            is_ticking: Cell::new(false),
            wanted: Signal::default(),
            cold_gets: RefCell::default(),
            cold_bytes: RefCell::default(),
            cold_since: Cell::default(),
            stepping: Mutex::default(),
            pressure: Cell::default(),
            memory: RefCell::default(),
            rows: RefCell::default(),
        }
    }

    pub fn queues(&self) -> [(&'static str, usize); 2] {
        let parked = self.parked.borrow().len();
        [
            ("storage_parked_reads", parked),
            ("storage_cold_read_bytes", self.cold_bytes.borrow().bytes()),
        ]
    }

    /// Since when a reader has wanted a version that is still not applied, if one has.
    pub fn wanted_since(&self) -> Option<Instant> {
        let wanted @ (_, since) = self.wanted.get();
        self.still_lacks(wanted).then_some(since)
    }

    /// Ends once a reader wants a version that is not applied.
    pub async fn wants_more(&self) {
        self.wanted.wait_until(|wanted| self.still_lacks(*wanted)).await;
    }

    pub fn on_read(self: &Rc<Self>, read: Read) {
        let admitted = self.admit(&read);
        // A refused read may name any version, so its age says nothing of how long it has waited.
        if matches!(admitted, Ok(()) | Err(ReadError::Behind(_))) {
            let age = self.shared.store.borrow().applied().version.since(read.version());
            let client = (read.trust() == Trust::Client).then_some(read.caller().client);
            self.pressure.update(|it| ReadPressure {
                sole_client: client
                    .filter(|_| it.age_versions_min.is_none() || it.sole_client == client),
                age_versions_min: Some(it.age_versions_min.map_or(age, |least| least.min(age))),
                ..it
            });
        }
        match admitted {
            Ok(()) => self.answer(read),
            Err(ReadError::Behind(applied)) => self.park(read, applied),
            Err(error) => read.refuse(error),
        }
    }

    pub fn on_watch(&self, request: Watch, feed: Feed<Watch>) {
        watch::serve(&self.shared, &self.tasks, request, feed);
    }

    /// Answers the parked reads whose versions have arrived.
    pub fn unpark(self: &Rc<Self>) {
        let applied = self.shared.store.borrow().applied().version;
        let ready: Vec<_> = self
            .parked
            .borrow_mut()
            .extract_if(.., |(_, read)| read.version() <= applied)
            .collect();
        let now = self.shared.host.runtime.now();
        for (since, read) in ready {
            self.shared.host.metrics.stages.read_parked.record(now - since);
            if self.shared.host.runtime.now() - now < UNPARKING_MAX {
                self.on_unparked(read);
            } else {
                let this = self.clone();
                self.tasks.spawn(async move { this.on_unparked(read) });
            }
        }
    }

    /// Thousands may have waited, and each answer may be a megabyte.
    fn on_unparked(self: &Rc<Self>, read: Read) {
        // The node may have learned of a lock only with the generation that the read waited for.
        let Some(read) = read.unless_hidden(&self.shared.host) else { return };
        match read.is_backed_up() {
            true => read.refuse(ReadError::Overloaded),
            false => self.on_read(read),
        }
    }

    /// The least age of a recent read, and whether the disk is behind with many clients' reads.
    pub fn pressure(&self) -> (Duration, bool) {
        let (pressure, now) = (self.pressure.get(), self.shared.host.runtime.now());
        if now - pressure.since >= PRESSURE_INTERVAL {
            let age = pressure.age_versions_min.filter(|_| pressure.sole_client.is_none());
            let age = age.unwrap_or(0) as f64 / VERSIONS_PER_SECOND as f64;
            let before = (Duration::from_secs_f64(age), pressure.any_refused);
            self.pressure.set(ReadPressure { since: now, before, ..ReadPressure::default() });
        }
        self.pressure.get().before
    }

    /// Whether the server refuses readers at once for lack of their versions.
    fn is_behind(&self) -> bool {
        self.wanted_since()
            .is_some_and(|since| self.shared.host.runtime.now() - since >= LAG_SERIOUS)
    }

    fn still_lacks(&self, (wanted, since): (Version, Instant)) -> bool {
        wanted > self.shared.store.borrow().applied().version
            && self.shared.host.runtime.now() - since <= WANTED_FOR
    }

    pub fn admit(&self, read: &Read) -> Result<(), ReadError> {
        self.shared.check_engine().map_err(|_| ReadError::Overloaded)?;
        let store = self.shared.store.borrow();
        match read {
            Read::Get(get, _) => store.check_key(&get.key, get.version),
            Read::Scan(storage::Scan { range, version, .. }, _)
            | Read::Part(storage::Scan { range, version, .. }, ..)
            | Read::Digest(Digest { range, version }, _)
            | Read::Fetch(Fetch { range, version, .. }, _) => {
                if range.is_empty() {
                    Ok(())
                } else {
                    store.check_range(range, *version)
                }
            }
        }
    }

    fn answer(self: &Rc<Self>, read: Read) {
        match read {
            Read::Get(get, responder) => self.get(get, responder),
            Read::Scan(ref request, _) | Read::Part(ref request, ..) => {
                let storage::Scan {
                    version, ref range, reverse, rows_max, bytes_max, is_bulk, ..
                } = *request;
                self.shared.traffic.borrow_mut().on_read(&range.begin);
                let direction = if reverse { Direction::Reverse } else { Direction::Forward };
                let limit = Limit {
                    rows: SCAN_ROWS_MAX.min(rows_max as usize),
                    bytes: SCAN_BYTES_MAX.min(bytes_max as usize),
                };
                let scan = Scan::new(&range.begin..&range.end, direction, version, limit);
                self.scan(if is_bulk { scan.skipping_caches() } else { scan }, read);
            }
            Read::Digest(Digest { version, ref range }, _) => {
                let limit = Limit { rows: SCAN_ROWS_MAX, bytes: SCAN_BYTES_MAX };
                let range = &range.begin[..]..&range.end;
                let scan = Scan::new(range, Direction::Forward, version, limit);
                self.scan(scan.skipping_caches(), read);
            }
            // A copy's fetch does not count as traffic, or moving a shard would make it look hot.
            // And the engine's threads do the reading, so that clients neither wait for it nor lose
            // their pages to it.
            Read::Fetch(Fetch { version, ref range, reverse, bytes_max }, _) => {
                let direction = if reverse { Direction::Reverse } else { Direction::Forward };
                let bytes = SCAN_BYTES_MAX.min(bytes_max as usize);
                let limit = Limit { rows: SCAN_ROWS_MAX, bytes };
                let scan = Scan::new(&range.begin..&range.end, direction, version, limit);
                self.scan(scan.skipping_caches(), read);
            }
        }
    }

    fn park(self: &Rc<Self>, read: Read, applied: Version) {
        let now = self.shared.host.runtime.now();
        if !self.still_lacks(self.wanted.get()) {
            self.wanted.set((read.version(), now));
        }
        let mut parked = self.parked.borrow_mut();
        if read.version().since(applied) > PARK_VERSIONS_MAX
            || parked.len() >= PARKED_MAX
            || self.is_behind()
        {
            probe("storage: refused a read for being behind");
            return read.refuse(ReadError::Behind(applied));
        }
        parked.push((now, read));
        if !self.is_ticking.replace(true) {
            self.tasks.spawn(self.clone().expire_parked());
        }
    }

    async fn expire_parked(self: Rc<Self>) {
        while !self.parked.borrow().is_empty() {
            self.shared.host.runtime.sleep(PARK_TICK).await;
            let (now, applied) =
                (self.shared.host.runtime.now(), self.shared.store.borrow().applied().version);
            let mut parked = self.parked.borrow_mut();
            let expired = parked.extract_if(.., |(since, _)| now - *since >= PARK_TICK);
            expired.for_each(|(_, read)| read.refuse(ReadError::Behind(applied)));
        }
        self.is_ticking.set(false);
    }

    fn get(self: &Rc<Self>, get: Get, responder: Responder<Get>) {
        self.shared.traffic.borrow_mut().on_read(&get.key);
        let mut memory = self.memory.borrow_mut();
        let mut responder = Some(responder);
        let answer = |value: Option<&[u8]>| {
            let responder = responder.take().expect("it is answered once");
            responder.send_as(&Ok::<_, ReadError>(value.map(Raw)));
        };
        let outcome = memory.get(&self.shared, &get.key, get.version, answer);
        let Some(responder) = responder else { return };
        match outcome {
            Ok(Cached::Cold)
                if self.reserve_cold(responder.caller(), COLD_READ_BYTES + get.key.len()) =>
            {
                // All who are no tenant share one backlog, so that each one's neighbouring gets stay together.
                let others = Principal { id: ClientId::NODES, weight: 1 };
                let principal = responder.rights().map_or(others, |_| Principal::of(&responder));
                self.cold_gets.borrow_mut().push(principal, (get, responder));
                self.start_cold_gets();
            }
            Ok(_) => responder.send(&Err(ReadError::Overloaded)),
            Err(error) => responder.send(&Err(error)),
        }
    }

    /// The task takes its group only when it runs, so gets that arrive together go together.
    fn start_cold_gets(self: &Rc<Self>) {
        if self.cold_gets.borrow_mut().claim_group() {
            self.tasks.spawn(self.clone().get_cold());
        }
    }

    async fn get_cold(self: Rc<Self>) {
        let gets = self.cold_gets.borrow_mut().take_group();
        self.start_cold_gets();
        let values = self.shared.engine.get(gets.iter().map(|(get, _)| get.key.to_vec()).collect());
        let values =
            self.shared.host.timed(&self.shared.host.metrics.stages.read_cold, values).await;
        self.cold_gets.borrow_mut().on_finished(gets.len());
        self.start_cold_gets();
        let values = values.and_then(|values| self.shared.check_engine().map(|()| values));
        for (index, (get, responder)) in gets.into_iter().enumerate() {
            self.cold_bytes
                .borrow_mut()
                .release(responder.caller(), COLD_READ_BYTES + get.key.len());
            // The window had no write of the key up to this version, so none has reached the
            // engine since, and a later one would have made the version too old.
            let checked = self.shared.store.borrow().check_key(&get.key, get.version);
            match &values {
                // Thousands may have waited, and each answer may be large.
                _ if responder.is_backed_up() => responder.send(&Err(ReadError::Overloaded)),
                Ok(values) => {
                    let bytes = values[index].as_deref().map_or(0, <[u8]>::len);
                    self.shared.traffic.borrow_mut().on_found(&get.key, 1, bytes);
                    responder.send_as(&checked.map(|()| values[index].as_deref().map(Raw)))
                }
                Err(error) => responder.send(&Err(self.shared.on_read_error(error.clone()))),
            }
        }
    }

    fn scan(self: &Rc<Self>, scan: Scan, read: Read) {
        let mut scan = scan.pausing_after(self.shared.host.settings.step_work);
        let mut rows = self.rows.borrow_mut();
        rows.clear();
        let progress =
            scan.run(&mut self.shared.store.borrow_mut().window, &*self.shared.engine, &mut rows);
        match progress {
            Ok(Progress::Exhausted | Progress::Stopped) => self.finish(read, &rows),
            Ok(progress) if self.reserve_cold(read.caller(), cold_bytes(&scan, &rows)) => {
                self.tasks.spawn(self.clone().finish_scan(scan, progress, rows.clone(), read));
            }
            Ok(_) => read.refuse(ReadError::Overloaded),
            Err(error) => read.refuse(self.shared.on_read_error(error)),
        }
    }

    async fn finish_scan(
        self: Rc<Self>,
        mut scan: Scan,
        progress: Progress,
        mut rows: Rows,
        read: Read,
    ) {
        let (mut outcome, reserved_bytes) = (Ok(progress), cold_bytes(&scan, &rows));
        loop {
            outcome = match outcome {
                Ok(Progress::Cold) => self.scan_cold(&mut scan, &mut rows, &read).await,
                Ok(Progress::Paused) => self.scan_step(&mut scan, &mut rows, &read).await,
                _ => break,
            };
        }
        self.cold_bytes.borrow_mut().release(read.caller(), reserved_bytes);
        match outcome {
            Ok(_) => self.finish(read, &rows),
            Err(error) => read.refuse(error),
        }
    }

    /// A deferred key is like a bad sector: it fails only the scans that get as far as it.
    fn finish(&self, read: Read, rows: &Rows) {
        let is_wrong = {
            let deferred = &self.shared.store.borrow().deferred;
            let (range, direction) = read.range();
            let passed = match (rows.last_key().filter(|_| rows.is_limited()), direction) {
                (None, _) => &range.begin[..]..&range.end[..],
                (Some(last), Direction::Forward) => &range.begin[..]..last,
                (Some(last), Direction::Reverse) => last..&range.end[..],
            };
            deferred.hides_part_of(passed, read.version())
                || rows.last_key().is_some_and(|last| deferred.hides_key(last, read.version()))
        };
        if let Read::Scan(scan, _) | Read::Part(scan, ..) = &read {
            let mut traffic = self.shared.traffic.borrow_mut();
            traffic.on_found(&scan.range.begin, rows.len(), rows.data().len());
        }
        if is_wrong {
            return read.refuse(ReadError::Overloaded);
        }
        let mut memory = self.memory.borrow_mut();
        let prefetched = memory.prefetch(&self.shared, &read, rows);
        read.finish(rows, prefetched)
    }

    async fn scan_step(
        &self,
        scan: &mut Scan,
        rows: &mut Rows,
        read: &Read,
    ) -> Result<Progress, ReadError> {
        probe("storage: paused a scan");
        let _turn = self.stepping.lock().await;
        yield_now().await;
        self.admit(read)?;
        let progress =
            scan.run(&mut self.shared.store.borrow_mut().window, &*self.shared.engine, rows);
        progress.map_err(|error| self.shared.on_read_error(error))
    }

    async fn scan_cold(
        &self,
        scan: &mut Scan,
        rows: &mut Rows,
        read: &Read,
    ) -> Result<Progress, ReadError> {
        if let Read::Digest(..) = read {
            let mended = self.shared.own.mend_header().await;
            mended.map_err(|error| self.shared.on_read_error(error))?;
        }
        let retired = self.shared.store.borrow().window.retired();
        let (engine, limit) = (&self.shared.engine, rows.rest_of(scan.limit()));
        let fetched = match read {
            // A digest vouches for the disk, so no copy in memory may answer it.
            Read::Digest(..) => engine.scan_stored(scan.rest(), scan.direction(), limit),
            _ => engine.scan(scan.rest(), scan.direction(), limit),
        };
        let fetched =
            self.shared.host.timed(&self.shared.host.metrics.stages.read_cold, fetched).await;
        let fetched = fetched.map_err(|error| self.shared.on_read_error(error))?;
        self.admit(read)?;
        let window = &mut self.shared.store.borrow_mut().window;
        if window.retired() != retired {
            probe("storage: a segment retired during a cold scan");
            return Ok(Progress::Cold);
        }
        let progress = scan.resume(window, &*self.shared.engine, &fetched, rows);
        progress.map_err(|error| self.shared.on_read_error(error))
    }

    fn reserve_cold(&self, caller: CallerId, bytes: usize) -> bool {
        let (least, most) = COLD_BYTES_MAX.into_inner();
        let bytes_max = self.shared.host.settings.memory(Share::ColdReads).clamp(least, most);
        let (mut quota, now) = (self.cold_bytes.borrow_mut(), self.shared.host.runtime.now());
        if quota.bytes() == 0 {
            self.cold_since.set(now);
        }
        let has_room = quota.take(caller, bytes, bytes_max);
        // A burst that the disk soon clears is no overload. Nor is one client's overflow of its own
        // share, which slowing the others would never cure.
        if !has_room
            && !self.pressure.get().any_refused
            && now - self.cold_since.get() >= PRESSURE_INTERVAL
            && quota.bytes_of_others() >= bytes_max / COLD_CROWD_DIVISOR
        {
            self.pressure.update(|pressure| ReadPressure { any_refused: true, ..pressure });
        }
        has_room
    }
}

/// Most scans find far less than their limit allows.
fn cold_bytes(scan: &Scan, found: &Rows) -> usize {
    COLD_READ_BYTES + found.data().len() + scan.limit().bytes / 16
}
