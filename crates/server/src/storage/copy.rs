//! Fetching the ranges that are assigned but not held, from the servers that have them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{Database, Scan as MapScan, Transaction};
use ledgerline_protocol::messages::storage::{ReadError, Rows, Scan};
use ledgerline_protocol::shard_map::{self, Shard};
use ledgerline_protocol::{Address, KEYSPACE_END, Key, KeyRange, SYSTEM_BEGIN, Version, key_after};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, Signal, probe};

use super::server::Server;

/// Shards copied at once, usually from different servers.
const COPIERS: usize = 3;
const CHUNK_BYTES_MAX: u64 = 1 << 20;
const CHUNK_GROWTH: u32 = 32;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The shortest wait for a source that is behind, and the most in all.
const SOURCE_LAG_MIN: Duration = Duration::from_millis(20);
const SOURCE_LAG_MAX: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// A paced copy comes in smaller chunks, which keeps each turn of an event loop short.
const PACED_CHUNK_BYTES_MAX: u64 = 128 << 10;

/// The speed that the distributor allows, which all copiers share.
#[derive(Default)]
pub struct CopyPace {
    bytes_per_second: Cell<Option<NonZeroU64>>,
    /// When all that has been copied so far is paid for.
    paid_until: Cell<Instant>,
    /// Set while the disk has no room for more beside a store that was set aside.
    pub is_halted: Signal<bool>,
}

impl CopyPace {
    pub fn set(&self, bytes_per_second: Option<NonZeroU64>) {
        self.bytes_per_second.set(bytes_per_second);
    }

    fn chunk_bytes_max(&self) -> u64 {
        self.bytes_per_second.get().map_or(CHUNK_BYTES_MAX, |_| PACED_CHUNK_BYTES_MAX)
    }

    /// How long to wait after a chunk that was asked for at `began`.
    fn charge(&self, bytes: u64, began: Instant, now: Instant) -> Duration {
        let Some(rate) = self.bytes_per_second.get() else { return Duration::ZERO };
        let cost = Duration::from_micros(bytes * 1_000_000 / rate);
        self.paid_until.set(self.paid_until.get().max(began) + cost);
        self.paid_until.get() - now
    }
}

/// The sources that have lately failed to answer, newest last. They are asked last, or every shard
/// of a dead server would begin by waiting for it.
#[derive(Default)]
pub struct Silent(RefCell<VecDeque<Address>>);

impl Silent {
    const REMEMBERED: usize = 16;

    fn note(&self, source: &Address, has_answered: bool) {
        let mut silent = self.0.borrow_mut();
        silent.retain(|other| other != source);
        silent.extend((!has_answered).then(|| source.clone()));
        if silent.len() > Self::REMEMBERED {
            silent.pop_front();
        }
    }

    fn contains(&self, source: &Address) -> bool {
        self.0.borrow().contains(source)
    }
}

/// Which copier works on what.
#[derive(Default)]
struct Claims {
    ranges: Vec<KeyRange>,
    /// Claims go round the key space, so that shards without a live source don't block the rest.
    cursor: Key,
}

/// A part of one shard, and where to get it.
pub struct Job {
    pub range: KeyRange,
    pub sources: Vec<Address>,
    /// A version that the sources should have, even if this server is far behind.
    pub version: Version,
}

impl Server {
    pub async fn copy(self: Rc<Self>, database: Database, pace: Rc<CopyPace>) {
        let claims = RefCell::default();
        join_all((0..COPIERS).map(|_| self.run_copier(&database, &claims, &pace))).await;
    }

    async fn run_copier(&self, database: &Database, claims: &RefCell<Claims>, pace: &CopyPace) {
        loop {
            let mut claim = self.claim(claims).await;
            let job = database.run(|tx| plan(tx, claim.clone())).await.ok().flatten();
            let mut is_done = false;
            if let Some(mut job) = job {
                self.change_claim(claims, &claim, Some(&job.range));
                claim = job.range.clone();
                self.complete_sources(&mut job);
                is_done = self.copy_range(job, pace).await;
            }
            if !is_done {
                probe("storage: a copy must start again");
                self.host.runtime.sleep(RETRY_AFTER).await;
            }
            self.change_claim(claims, &claim, None);
        }
    }

    async fn claim(&self, claims: &RefCell<Claims>) -> KeyRange {
        let claim = self.wait_for(|store| {
            let claims = &mut *claims.borrow_mut();
            let missing = self.missing.borrow();
            let ahead = KeyRange::new(claims.cursor.clone(), KEYSPACE_END);
            let later = missing.overlapping(&ahead.begin, &ahead.end).iter();
            let later = later.filter_map(|(range, ())| range.intersection(&ahead));
            let claim = later.chain(missing.ranges().cloned()).find_map(|range| {
                store.copyable(&range).without(&claims.ranges).ranges().next().cloned()
            })?;
            claims.ranges.push(claim.clone());
            claims.cursor = claim.end.clone();
            Some(claim)
        });
        claim.await
    }

    fn change_claim(&self, claims: &RefCell<Claims>, old: &KeyRange, new: Option<&KeyRange>) {
        let claims = &mut *claims.borrow_mut();
        claims.ranges.retain(|range| range != old);
        if let Some(new) = new {
            claims.ranges.push(new.clone());
            claims.cursor = new.end.clone();
        }
        self.changed.set(());
    }

    fn complete_sources(&self, job: &mut Job) {
        if job.range.begin >= SYSTEM_BEGIN {
            job.sources
                .extend(self.host.view.get().iter().flat_map(|view| view.map_holders.clone()));
        }
        // This node stays among them: it may have the range in a store that it has set aside.
        job.sources.sort();
        job.sources.dedup();
        let first = self.host.runtime.random_below(job.sources.len());
        job.sources.rotate_left(first);
        let is_other = |source: &Address| source != self.host.address();
        job.sources.sort_by_key(|source| (!self.silent.contains(source), is_other(source)));
    }

    /// Returns whether it got to the end. What it has copied stays either way.
    ///
    /// Each source may have a bad block in a different part of one chunk. So after a failure it
    /// asks for one row, and gives up only when no source has that.
    async fn copy_range(&self, mut job: Job, pace: &CopyPace) -> bool {
        let runtime = &self.host.runtime;
        let (mut failures, mut bytes_max) = (0, u32::MAX);
        while let Some(source) = job.sources.last().filter(|_| failures <= job.sources.len()) {
            pace.is_halted.wait_until(|is_halted| !is_halted).await;
            self.wait_for(|store| store.has_room_for_copy().then_some(())).await;
            self.between_entries().await;
            // The stream carries all that is assigned, and only the claim's holder can land in it.
            if self.assigned().max_over(&job.range).is_none() {
                return false;
            }
            let began = runtime.now();
            bytes_max = bytes_max.min(self.chunk_bytes(pace));
            let Some((end, bytes)) = self.copy_chunk(&job, source, bytes_max).await else {
                (failures, bytes_max) = (failures + 1, 1);
                job.sources.rotate_right(1);
                continue;
            };
            (failures, bytes_max) = (0, bytes_max.saturating_mul(CHUNK_GROWTH));
            self.changed.set(());
            let pause = pace.charge(bytes, began, runtime.now());
            if !pause.is_zero() {
                runtime.sleep(pause).await;
            }
            job.range.begin = end;
            if job.range.is_empty() {
                return true;
            }
        }
        false
    }

    /// Copies the first rows of the job's range, and returns where they end, and their size.
    async fn copy_chunk(&self, job: &Job, source: &Address, bytes_max: u32) -> Option<(Key, u64)> {
        let range = job.range.clone();
        let version = self.store.borrow_mut().take_off(&range, job.version);
        let request =
            Scan { version, range, reverse: false, rows_max: u32::MAX, bytes_max, is_copy: true };
        let reply = self.host.runtime.timeout(CHUNK_TIMEOUT, self.fetch(source, &request)).await;
        self.silent.note(source, matches!(reply, Ok(Ok(_))));
        self.between_entries().await;
        let mut store = self.store.borrow_mut();
        let Ok(Ok(Ok(Rows { rows, more }))) = reply else {
            store.end_flights(|range| *range == job.range);
            return None;
        };
        let end =
            rows.last().filter(|_| more).map_or(job.range.end.clone(), |(key, _)| key_after(key));
        let bytes = rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
        let chunk = KeyRange::new(job.range.begin.clone(), end);
        store.land(chunk.clone(), rows).then(|| {
            self.missing.borrow_mut().remove(&chunk);
            (chunk.end, bytes)
        })
    }

    /// A source that is overworked is always a little behind, and is the one that most needs its
    /// shards taken away. Asking afresh would mean a newer version, so this waits for the same one.
    async fn fetch(
        &self,
        source: &Address,
        scan: &Scan,
    ) -> Result<Result<Rows, ReadError>, RpcError> {
        let runtime = &self.host.runtime;
        let deadline = runtime.now() + SOURCE_LAG_MAX;
        loop {
            let reply = self.host.rpc.call(source, scan).await?;
            let Err(ReadError::Behind(applied)) = reply else { return Ok(reply) };
            let lag = Duration::from_micros(scan.version.since(applied)).max(SOURCE_LAG_MIN);
            if runtime.now() + lag > deadline {
                return Ok(reply);
            }
            probe("storage: waited for a copy's source to catch up");
            runtime.sleep(lag).await;
        }
    }

    fn chunk_bytes(&self, pace: &CopyPace) -> u32 {
        let settings = &self.host.settings;
        pace.chunk_bytes_max().min(settings.memory_bytes / 128).min(settings.shard_bytes_max / 4)
            as u32
    }
}

/// Looks up the first shard of `wanted`.
pub async fn plan(tx: Transaction, wanted: KeyRange) -> ledgerline_client::Result<Option<Job>> {
    let up_to = key_after(&shard_map::shard_key(&wanted.begin));
    let page =
        tx.get_range(MapScan::new(shard_map::SHARDS.begin, up_to).reverse().limit(1)).await?;
    let version = tx.read_version().await?;
    let shard = page.rows.first().and_then(|(_, value)| Shard::decode(value).ok());
    Ok(shard.and_then(|shard| {
        let sources = shard.assignees().map(|replica| replica.address.clone()).collect();
        Some(Job { range: shard.range.intersection(&wanted)?, sources, version })
    }))
}
