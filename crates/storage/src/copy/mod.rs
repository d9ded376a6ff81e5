//! Copying the ranges that are assigned but not held, from the servers that have them.
//!
//! This is the destination's side. The store's `copies` module keeps a copy right while the stream
//! goes on, and [`copy_pace`] decides how fast it goes.

mod replay;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::locks::RESTORE_KEYS;
use ledgerline_protocol::messages::storage::{Chunk, Fetch, ReadError, Rows};
use ledgerline_protocol::shard_map::{self, Replica, Shard, WrittenOff};
use ledgerline_protocol::{Address, KEYSPACE_END, Key, KeyRange, SYSTEM_BEGIN, key_after};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::{Signal, probe};

use super::assignment::Shards;
use super::copy_pace::{self, SMALL_CHUNK_BYTES};
use super::gate::{self, Case, Permit};
use super::lookup::{Job, look_up};
use super::range_map::RangeSet;
use super::shared::Shared;

/// Shards copied at once. Each begins with a wait if its source is behind, as in a bulk load.
const COPIERS: usize = 16;
/// The same while copies give way. A slow copy keeps its range's mutations for longer.
const COPIERS_GIVING_WAY: usize = 4;
const CHUNK_BYTES_MAX: u64 = 1 << 20;
/// After a failure, chunks start from one row and grow by this factor.
const CHUNK_GROWTH: u32 = 32;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a source that is behind is asked again, and for how long.
const SOURCE_LAG_POLL: Duration = Duration::from_millis(20);
const SOURCE_LAG_MAX: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A row that no source can read may stay so for days. So the pause grows by [`RETRY_AFTER`] with
/// every so many failures in a row, up to a limit.
const FAILURES_IN_A_STEP: u32 = 10;
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3);

/// The sources that have lately failed to answer, newest last. They are asked last, or every shard
/// of a dead server would begin by waiting for it.
#[derive(Default)]
struct Silent(RefCell<VecDeque<Address>>);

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

pub struct Copier {
    shared: Rc<Shared>,
    shards: Rc<Shards>,
    claims: RefCell<Claims>,
    /// What is written off to this server, and is still to be started empty. The first clear in a shard
    /// removes its mark, so no later life of the server can clear what has been committed since.
    written_off: RefCell<RangeSet>,
    silent: Silent,
    /// Its connections are paced, so no commit may wait on them.
    rpc: Rpc,
    /// Nothing is copied while this is set.
    is_halted: Signal<bool>,
}

impl Copier {
    pub fn new(shared: Rc<Shared>, shards: Rc<Shards>, is_halted: Signal<bool>) -> Self {
        let (claims, written_off, silent) = Default::default();
        let rpc = shared.host.rpc.separate();
        Self { shared, shards, claims, written_off, silent, rpc, is_halted }
    }

    pub async fn run(self, database: Database) {
        join_all((0..COPIERS).map(|_| self.copy_one_by_one(&database))).await;
    }

    async fn copy_one_by_one(&self, database: &Database) {
        let mut failures = 0;
        loop {
            let mut claim = self.claim().await;
            let job = database.run(|tx| look_up(tx, claim.clone())).await.ok().flatten();
            let mut is_done = false;
            // An empty shard needs no room, and the old stores may be waiting for it.
            if let Some(job) = job.filter(|job| !self.is_halted.get() || self.is_written_off(job)) {
                self.change_claim(&claim, Some(&job.range));
                claim = job.range.clone();
                tracing::debug!(range = %claim, "copying");
                is_done = self.copy_range(database, job).await;
                tracing::debug!(range = %claim, is_done, "copied");
            }
            failures = if is_done { 0 } else { failures + 1 };
            if !is_done {
                probe("storage: a copy must start again");
                self.shared.store.borrow_mut().cancel_copies(|range| *range == claim);
                self.shared.changed.set(());
                let pause = RETRY_AFTER * (failures / FAILURES_IN_A_STEP).max(1);
                self.shared.host.runtime.sleep(pause.min(RETRY_AFTER_MAX)).await;
            }
            self.change_claim(&claim, None);
        }
    }

    async fn claim(&self) -> KeyRange {
        let claim = self.shared.wait_for(|store| {
            let claims = &mut *self.claims.borrow_mut();
            let missing = self.shards.missing();
            missing.ranges().next()?;
            if claims.ranges.len() >= COPIERS_GIVING_WAY && self.time_share().is_some() {
                return None;
            }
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

    fn change_claim(&self, old: &KeyRange, new: Option<&KeyRange>) {
        let claims = &mut *self.claims.borrow_mut();
        claims.ranges.retain(|range| range != old);
        if let Some(new) = new {
            claims.ranges.push(new.clone());
            claims.cursor = new.end.clone();
        }
        self.shared.changed.set(());
    }

    /// The servers to copy from, the best first. Destinations come after owners, and this node is
    /// among them: it may have the range in a store that it has quarantined.
    fn sources(&self, shard: &Shard) -> VecDeque<Address> {
        let address = |replica: &Replica| replica.address.clone();
        let mut sources: Vec<_> = shard.assignees().map(address).collect();
        if shard.range.begin >= SYSTEM_BEGIN {
            sources.extend(
                self.shared.host.view.get().iter().flat_map(|view| view.map_holders.clone()),
            );
        }
        sources.sort();
        sources.dedup();
        sources.sort_by_cached_key(|source| {
            let is_owner = shard.owners.iter().any(|owner| owner.address == *source);
            let is_self = source == self.shared.host.address();
            (self.silent.contains(source), !is_owner, is_self, self.shared.host.runtime.random())
        });
        sources.into()
    }

    /// Returns whether it got to the end. What it has copied stays either way.
    ///
    /// Each source may have a bad block in a different part of one chunk. So after a failure it
    /// asks for one row, and gives up only when no source has that.
    async fn copy_range(&self, database: &Database, job: Job) -> bool {
        let is_written_off = self.is_written_off(&job);
        let Job { range, shard, .. } = job;
        self.shared.between_entries().await;
        // The stream carries all that is assigned, and a copy is cancelled when it no longer is.
        if self.shards.assigned().max_over(&range).is_none() {
            return false;
        }
        self.shared.store.borrow_mut().begin_copy(&range);
        let mut sources = self.sources(&shard);
        let (mut failures, mut bytes_max) = (0, u32::MAX);
        while failures <= sources.len() && (is_written_off || !self.is_halted.get()) {
            // The stream may be waiting for this copy, so it must not wait long for a failing disk.
            let room = self.shared.wait_for(|store| store.has_room_for_chunk().then_some(()));
            if self.shared.host.runtime.timeout(CHUNK_TIMEOUT, room).await.is_err() {
                return false;
            }
            let share = self.time_share();
            bytes_max = bytes_max.min(self.chunk_bytes());
            bytes_max = bytes_max.min(share.map_or(u32::MAX, |_| SMALL_CHUNK_BYTES));
            let Some(request) = self.shared.store.borrow_mut().next_fetch(&range, bytes_max) else {
                return false;
            };
            let chunk = if is_written_off {
                let Some(empty) = self.start_empty(database, &request.range).await else {
                    return false;
                };
                Some(empty)
            } else if failures == sources.len() && self.is_only_owner(&shard) {
                let bytes_max = self.shared.store.borrow().segment_bytes_max();
                let replay = replay::since_write_off(database, &request, bytes_max);
                self.shared.host.runtime.timeout(CHUNK_TIMEOUT, replay).await.ok().flatten()
            } else {
                self.fetch(&sources[0], &request).await
            };
            let Some(chunk) = chunk else {
                (failures, bytes_max) = (failures + 1, 1);
                sources.rotate_left(1);
                continue;
            };
            (failures, bytes_max) = (0, bytes_max.saturating_mul(CHUNK_GROWTH));
            if let Some(share) = share {
                self.give_way(&chunk.rows, share).await;
            }
            self.shared.between_entries().await;
            let copied = chunk.range.clone();
            if !self.shared.store.borrow_mut().add_chunk(&range, chunk) {
                return false;
            }
            self.shards.on_copied(&copied);
            self.written_off.borrow_mut().remove(&copied);
            self.shared.changed.set(());
            if copied == request.range {
                return true;
            }
        }
        false
    }

    fn time_share(&self) -> Option<f32> {
        copy_pace::time_share(&self.shared.host, &self.shared.traffic.borrow_mut().totals())
    }

    async fn give_way(&self, Rows { rows, .. }: &Rows, share: f32) {
        let bytes = rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
        let (pace, runtime) = (&self.shared.copy_pace, &self.shared.host.runtime);
        runtime.sleep(pace.wait_to_write(rows.len() as u64, bytes, share, runtime.now())).await;
    }

    fn is_only_owner(&self, shard: &Shard) -> bool {
        matches!(&shard.owners[..], [owner] if owner.node == self.shared.host.info.id)
    }

    fn is_written_off(&self, job: &Job) -> bool {
        job.new_owner == Some(self.shared.host.info.id)
            || self.is_only_owner(&job.shard)
                && self.written_off.borrow().max_over(&job.range).is_some()
    }

    /// Clears a range that is written off to this server. The commits before the copy began have
    /// passed it by, and only with this clear do the logs say that they are gone.
    async fn start_empty(&self, database: &Database, range: &KeyRange) -> Option<Chunk> {
        let clear = database.run(async |tx| {
            let job = look_up(tx.clone(), range.clone()).await?;
            let Some(job) = job.filter(|job| self.is_written_off(job)) else { return Ok(None) };
            // Noted before the commit, whose outcome may stay unknown.
            if job.new_owner.is_some() {
                let missing = RangeSet::from_iter([job.shard.range.clone()])
                    .without(self.shared.store.borrow().held().ranges());
                missing
                    .ranges()
                    .for_each(|it| self.written_off.borrow_mut().insert(it.clone(), ()));
            }
            let given_up = &self.written_off.borrow().within([&job.shard.range]);
            let Some(permit) = gate::judge(&Case::WriteOff { range, given_up }).permit() else {
                return Ok(None);
            };
            // Each attempt reads the mark too, so one that was given up cannot land after this.
            tx.clear(shard_map::written_off_key(&job.shard.range.begin));
            clear_written_off(&tx, &permit);
            Ok(Some(tx))
        });
        let cleared = self.shared.host.runtime.timeout(CHUNK_TIMEOUT, clear).await.ok()?.ok()??;
        probe("storage: started a shard empty");
        // Other commits may follow the clear in its batch, so all of that batch must be applied.
        let version = cleared.committed().expect("it wrote something").version.minus(1);
        Some(Chunk { version, range: range.clone(), rows: Rows::default() })
    }

    async fn fetch(&self, source: &Address, request: &Fetch) -> Option<Chunk> {
        let answer = self.fetch_when_ready(source, request);
        let answer = self.shared.host.runtime.timeout(CHUNK_TIMEOUT, answer).await;
        self.silent.note(source, matches!(answer, Ok(Ok(_))));
        let refused = |error: &_| tracing::debug!(%source, ?error, "a source refused a chunk");
        answer.ok()?.ok()?.inspect_err(refused).ok()
    }

    /// A source that is overworked is always a little behind, and is the one that most needs its
    /// shards taken away. Only the first chunk of a copy has to wait for it.
    async fn fetch_when_ready(
        &self,
        source: &Address,
        request: &Fetch,
    ) -> Result<Result<Chunk, ReadError>, RpcError> {
        let runtime = &self.shared.host.runtime;
        let deadline = runtime.now() + SOURCE_LAG_MAX;
        loop {
            let reply = self.rpc.peer(source).call_for_paced_reply(request).await?;
            let Err(ReadError::Behind(applied)) = reply else { return Ok(reply) };
            if runtime.now() + request.version.time_since(applied) > deadline {
                return Ok(reply);
            }
            probe("storage: waited for a copy's source to catch up");
            runtime.sleep(SOURCE_LAG_POLL).await;
        }
    }

    fn chunk_bytes(&self) -> u32 {
        let settings = &self.shared.host.settings;
        CHUNK_BYTES_MAX.min(settings.memory_bytes / 256).min(settings.shard_bytes_max / 4) as u32
    }
}

/// With each clear goes a record, so that a node that has some of the rows after all keeps them.
fn clear_written_off(tx: &Transaction, permit: &Permit) {
    // This lets the commit past the lock of a restore, which then fails for the record.
    tx.add_read_conflict_range(RESTORE_KEYS.begin, key_after(&RESTORE_KEYS.begin));
    for KeyRange { begin, end } in permit.ranges().ranges() {
        tx.set_versionstamped_key(WrittenOff::unstamped_key(begin), end);
        tx.clear_range(begin, end);
    }
}
