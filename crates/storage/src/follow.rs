//! Keeping the store up with the commit stream, which a [`Cursor`] reads from the logs.

use std::cell::Cell;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::poll_immediate;
use ledgerline_backup::compare::has_rows;
use ledgerline_client::Database;
use ledgerline_host::Host;
use ledgerline_host::cursor::{
    self, Assembler, Cursor, Hedges, LEAP_MIN, NoEntry, Reader, is_other_batch,
};
use ledgerline_host::history;
use ledgerline_protocol::ingest::Record;
use ledgerline_protocol::messages::log::{ChunkedCommit, Entry};
use ledgerline_protocol::shard_map::WrittenOff;
use ledgerline_protocol::snapshots::{SNAPSHOTS, Snapshot};
use ledgerline_protocol::{
    BatchId, BatchNumber, ClusterState, KeyRange, Mutation, MutationKind, Mutations, Relation,
    SYSTEM_BEGIN, Version,
};
use ledgerline_runtime::{Instant, Signal, probe, race, yield_now};

use super::applier::Applier;
use super::assignment::Shards;
use super::gate;
use super::reads::Reads;
use super::receipts;
use super::shared::{Ending, Shared};

const INQUIRY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an entry that seems lost may still take, once the others are known to be serving.
const LAST_CHANCE: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub struct Follower<'s> {
    shared: &'s Shared,
    reads: &'s Rc<Reads>,
    shards: &'s Shards,
    hedges: Hedges,
    /// The last version that was applied without a drill's delay, and when.
    last_on_time: Cell<(Version, Instant)>,
}

impl Reader for Follower<'_> {
    fn wanted_since(&self) -> Option<Instant> {
        self.reads.wanted_since()
    }

    async fn wants_more(&self) {
        self.reads.wants_more().await;
    }

    fn hedges(&self) -> &Hedges {
        &self.hedges
    }

    fn on_large_entry(&self) {
        if self.shared.large_entry_since.get().is_none() {
            self.shared.large_entry_since.set(Some(self.shared.host.runtime.now()));
        }
    }
}

impl<'s> Follower<'s> {
    pub fn new(shared: &'s Shared, reads: &'s Rc<Reads>, shards: &'s Shards) -> Self {
        let (hedges, last_on_time) = Default::default();
        Self { shared, reads, shards, hedges, last_on_time }
    }

    pub async fn run(&self, database: &Database) -> Ending {
        let lost_after = Signal::default();
        let lost = self.give_up_on_lost_entry(&lost_after, database);
        let following = self.follow_logs(&lost_after, database);
        // The first is asked first, so no entry of one history is applied on top of another.
        let other = self.shared.host.wait_for_cluster_state(|it| self.ending_by_lineage(it));
        let other = race(other, self.give_up_on_other_run(database));
        race(race(other, self.give_up_on_dropped_history(database)), race(following, lost)).await
    }

    /// Why the store cannot go on, if it is past the point where the node's history has left its own.
    fn ending_by_lineage(&self, cluster_state: &ClusterState) -> Option<Ending> {
        match self.shared.lineage(cluster_state)? {
            Relation::Same | Relation::Ancestor => None,
            Relation::Superseded => {
                tracing::warn!("storage has commits that its cluster's history has dropped");
                Some(Ending::Trimmed)
            }
            Relation::Successor | Relation::Rival | Relation::Unrelated => Some(Ending::Foreign),
        }
    }

    /// Two runs from the same disks share a founding: a cluster and its copy at the same addresses, or a cluster and
    /// the run that was undone when all its disks were put back. Only the batches tell their stores apart.
    ///
    /// This finds a store whose next batch is not due, which would count as a copy while it waits.
    /// [`Self::is_of_other_run`] finds the rest.
    async fn give_up_on_other_run(&self, database: &Database) -> Ending {
        let (host, start) = (&self.shared.host, self.shared.store.borrow().applied());
        if !self.shared.is_of_own_founding() {
            return pending().await;
        }
        let is_ahead = async {
            // By then the sequencer knows of any batch that the store has had.
            host.runtime.sleep(LAST_CHANCE).await;
            if !self.shared.has_compared_position.get()
                && let Ok(present) = database.run(|tx| tx.read_version()).await
            {
                let recent = cursor::watermark(host).await;
                if present < start.version
                    || recent.number < start.number && recent.version >= start.version
                {
                    return;
                }
            }
            pending().await
        };
        let is_passed = |it: &Arc<ClusterState>| history::is_dropped(start, it).then_some(());
        race(host.wait_for_cluster_state(is_passed), is_ahead).await;
        Ending::Foreign
    }

    /// A store that was out of reach during a forced recovery may have more than was kept.
    async fn give_up_on_dropped_history(&self, database: &Database) -> Ending {
        let (host, applied) = (&self.shared.host, || self.shared.store.borrow().applied());
        let dropped = |it: &Arc<ClusterState>| history::is_dropped(applied(), it).then_some(());
        // The dropped history may have leapt further than the recovery did.
        let start = applied().version;
        let in_the_future = async {
            host.wait_for_cluster_state(|it| it.founding.forced_generation).await;
            let Ok(present) = database.run(|tx| tx.read_version()).await else {
                return pending().await;
            };
            if present >= start || self.shared.is_of_own_founding() {
                self.shared.between_entries().await;
                if self.give_up_snapshots(|version| version > present).is_ok() {
                    pending().await
                }
            }
        };
        race(host.wait_for_cluster_state(dropped), in_the_future).await;
        tracing::warn!("storage has commits that a forced recovery has dropped");
        Ending::Trimmed
    }

    /// To be called once the `next` batch has come, before that is applied. False if that must be read again.
    async fn check_position(&self, next: Version) -> Result<bool, NoEntry> {
        let Shared { host, own, is_position_checked, changed, .. } = self.shared;
        let cluster_state = host.cluster_state().expect("it has named the logs");
        if let Some(ending) = self.ending_by_lineage(&cluster_state) {
            self.shared.end(ending);
            return pending().await;
        }
        if !is_position_checked.get() && self.shared.lineage(&cluster_state).is_none() {
            // The logs of the store's own batch may be gone for good, and the branch point makes them needless.
            // The recovery that decides it may drop what has come meanwhile.
            let decided = host.wait_for_cluster_state(|it| self.shared.lineage(it).map(|_| None));
            let compared = async { Some(self.compare_with_logs(next, &cluster_state).await) };
            let Some(verdict) = race(compared, decided).await else { return Ok(false) };
            verdict?;
        }
        is_position_checked.set(true);
        own.join_founding(host).await;
        changed.set(());
        Ok(true)
    }

    /// To be called once the `next` batch has come. A store cannot go on without its own batch any more than
    /// without the next. The logs keep it for every owner, since they keep more than the trim point asks for.
    async fn is_of_other_run(&self, next: Version) -> Result<bool, NoEntry> {
        let (host, applied) = (&self.shared.host, self.shared.store.borrow().applied());
        if host.cluster_state().is_some_and(|it| it.log_sets().any(|it| it.opening == applied)) {
            return Ok(false);
        }
        probe("storage: asked the logs for its own batch");
        Ok(applied != BatchId::ORIGIN && next <= applied.version
            || is_other_batch(host, applied).await?)
    }

    /// With no branch point to go by, only the logs can tell which history the store is of. That the `next`
    /// batch has come shows that the store's own number is committed.
    async fn compare_with_logs(
        &self,
        next: Version,
        cluster_state: &ClusterState,
    ) -> Result<(), NoEntry> {
        let (host, applied) = (&self.shared.host, self.shared.store.borrow().applied());
        match is_other_batch(host, applied).await {
            Ok(false) => Ok(()),
            Ok(true) if !history::was_forced(cluster_state) => {
                self.shared.end(Ending::Foreign);
                pending().await
            }
            Ok(true) => {
                tracing::warn!("storage has commits that a forced recovery has dropped");
                Err(NoEntry::Trimmed)
            }
            // A forced recovery has ended with the store's own batch.
            Err(_) if history::leap_after(applied, &cluster_state.founding).version == next => {
                Ok(())
            }
            // The logs cannot tell, but another history would hardly come so close.
            Err(_) if (1..=LEAP_MIN).contains(&next.since(applied.version)) => Ok(()),
            Err(_) => {
                host.runtime.sleep(ASK_AGAIN_AFTER).await;
                Err(NoEntry::Lost)
            }
        }
    }

    /// A snapshot has the version of a batch, or the last before that. If `entries`, which come next, pass
    /// over it, it is of another history.
    fn check_snapshots(&self, entries: &[Entry]) -> Result<(), NoEntry> {
        let versions = || entries.iter().map(|entry| entry.batch_id.version);
        let is_reached = |snapshot| versions().next_back() >= Some(snapshot);
        self.give_up_snapshots(|snapshot| {
            is_reached(snapshot) && versions().all(|it| it != snapshot && it != snapshot.plus(1))
        })?;
        self.shared.unchecked_snapshots.borrow_mut().retain(|it| !is_reached(*it));
        Ok(())
    }

    /// Such a range may have the last copy of older rows, so it is not erased. The store goes into
    /// quarantine, where it seals the range and serves the rest.
    fn give_up_snapshots(&self, is_dropped: impl Fn(Version) -> bool) -> Result<(), NoEntry> {
        for (range, _) in self.shared.doubtful_ranges().iter().filter(|(_, it)| is_dropped(*it)) {
            tracing::warn!(%range, "a range has commits that a forced recovery has dropped");
            if !self.shared.is_quarantined {
                return Err(NoEntry::Trimmed);
            }
            self.shared.store.borrow_mut().seal(range);
            self.shared.changed.set(());
        }
        Ok(())
    }

    /// Goes on asking for an entry that seems lost, and only notes the batch before it.
    async fn follow_logs(
        &self,
        lost_after: &Signal<Option<BatchNumber>>,
        database: &Database,
    ) -> Ending {
        // The node's own log may be of another run too, and would bear its store out. Only a cluster that
        // runs has a controller, or the sequencer that the node's cluster state names.
        let host = &self.shared.host;
        let has_controller =
            host.view.wait_for(|view| view.as_ref()?.controller.as_ref().map(drop));
        race(has_controller, Box::pin(async { _ = cursor::watermark(host).await })).await;
        loop {
            let (edition, ranges) = self.shards.followed();
            let position = self.shared.store.borrow().applied().number;
            let cursor = Cursor::after(self.shared.host.clone(), position, ranges);
            let outdated = async {
                self.shards.superseded(edition).await;
                self.shared.between_entries().await;
                Ok(())
            };
            // `outdated` is asked first, so no entry is begun that was filtered by other ranges.
            match race(outdated, self.consume(cursor, database)).await {
                Err(NoEntry::Trimmed) => return Ending::Trimmed,
                Err(NoEntry::Lost) => {
                    probe("storage: its logs seem to have lost an entry");
                    lost_after.set(Some(self.shared.store.borrow().applied().number));
                }
                Ok(()) => {}
            }
        }
    }

    /// In an outage, a blank log refuses an entry that does not exist yet, or that a dead log has.
    /// So an entry counts as lost only if it still does not come once the others are serving.
    async fn give_up_on_lost_entry(
        &self,
        lost_after: &Signal<Option<BatchNumber>>,
        database: &Database,
    ) -> Ending {
        loop {
            let last = lost_after.wait_for(Option::clone).await;
            lost_after.set(None);
            let is_stuck = || self.shared.store.borrow().applied().number == last;
            if is_stuck() && self.others_serve_all(database).await {
                self.shared.host.runtime.sleep(LAST_CHANCE).await;
                if is_stuck() {
                    probe("storage: gave up on an entry that its logs had lost");
                    return Ending::Trimmed;
                }
            }
        }
    }

    /// Whether other servers answer for all of this one's shards. If not, its old data may be the
    /// last there is, and must stay.
    async fn others_serve_all(&self, database: &Database) -> bool {
        let held: Vec<_> = self.shared.store.borrow().held().ranges().cloned().collect();
        let all = async {
            for range in &held {
                for shard in database.run(|tx| tx.locations(range.clone())).await? {
                    // Unlike a read, this passes the lock of a restore.
                    has_rows(database, KeyRange::single(&shard.range.begin), &[]).await?;
                }
            }
            Ok::<_, ledgerline_client::Error>(())
        };
        matches!(self.shared.host.runtime.timeout(INQUIRY_TIMEOUT, all).await, Ok(Ok(())))
    }

    async fn consume(&self, mut cursor: Cursor, database: &Database) -> Result<(), NoEntry> {
        let mut assembler = Assembler::new(self.shared.store.borrow().budget_bytes());
        let mut applier = Applier::new(self.shared, self.reads, database);
        loop {
            let entries = {
                let mut next = pin!(cursor.next(self));
                match poll_immediate(&mut next).await {
                    Some(entries) => entries?,
                    None => {
                        // Other tasks get in while it waits, so a new step begins.
                        applier = Applier::new(self.shared, self.reads, database);
                        next.await?
                    }
                }
            };
            if self.shared.large_entry_since.get().is_some() {
                self.shared.large_entry_since.set(None);
            }
            if !self.shared.is_of_own_founding() {
                if !Box::pin(self.check_position(entries[0].batch_id.version)).await? {
                    return Ok(());
                }
            } else if !self.shared.has_compared_position.get()
                && Box::pin(self.is_of_other_run(entries[0].batch_id.version)).await?
            {
                probe("storage: was of another run from the same disks");
                self.shared.end(Ending::Foreign);
                return pending().await;
            }
            self.shared.has_compared_position.set(true);
            self.check_snapshots(&entries)?;
            let last = entries.last().expect("the cursor has no end");
            self.delay_for_drill(last.batch_id.version).await;
            let mut applied = 0;
            for (index, entry) in entries.iter().enumerate() {
                self.count_traffic(entry);
                for Mutation { key, operand, .. } in system_sets_in(entry) {
                    if let Some(snapshot) = snapshot_created_by(key, operand, entry) {
                        self.shared.store.borrow_mut().expect_snapshot(&snapshot);
                    }
                    let Some(write_off) = WrittenOff::decode(key, operand) else { continue };
                    applier.apply_all(&entries[applied..index]).await;
                    applied = index;
                    self.spare_rows(&write_off).await;
                }
                for record in Record::all_in(&entry.mutations, entry.batch_id.version) {
                    applier.apply_all(&entries[applied..index]).await;
                    applied = index;
                    Box::pin(receipts::check(
                        self.shared,
                        self.shards,
                        &record,
                        entry.batch_id.version,
                    ))
                    .await;
                }
                if let Some(commit_chunks) = assembler.on_entry(entry, &cursor, self).await? {
                    applier.apply_all(&entries[applied..index]).await;
                    applier.deliver(commit_chunks, entry).await;
                    applied = index + 1;
                } else if entry.chunked_commit.is_some() {
                    yield_now().await;
                }
            }
            applier.apply_all(&entries[applied..]).await;
        }
    }

    /// Keeps the clear of `write_off`, in the next entry, from the store's rows. The store goes into
    /// quarantine, where it seals them, and from there is set aside.
    async fn spare_rows(&self, write_off: &WrittenOff) {
        let holds = self.shared.store.borrow().manifest();
        for range in gate::rows_before(&holds, write_off) {
            tracing::warn!(%range, "storage has rows that an operator has written off");
            if !self.shared.is_quarantined {
                self.shared.end(Ending::WrittenOff);
                return pending().await;
            }
            probe("storage: sealed rows that were written off");
            self.shared.store.borrow_mut().seal(&range);
            self.shared.changed.set(());
        }
    }

    /// Waits until `version` is as late as a drill asks for. Versions keep time in microseconds.
    async fn delay_for_drill(&self, version: Version) {
        let Host { runtime, storage_lag, .. } = &*self.shared.host;
        let (lag, now) = (storage_lag.get(), runtime.now());
        if lag.is_zero() {
            return self.last_on_time.set((version, now));
        }
        let (on_time, then) = self.last_on_time.get();
        let due = then + Duration::from_micros(version.since(on_time)) + lag;
        if due > now {
            _ = runtime.timeout(due - now, storage_lag.wait_until(|new| *new != lag)).await;
        }
    }

    /// A chunk counts when it comes, which is when most of its work is done.
    fn count_traffic(&self, entry: &Entry) {
        let commit_chunk = entry.chunked_commit.iter().flat_map(ChunkedCommit::commit_chunk);
        let mut traffic = self.shared.traffic.borrow_mut();
        for Mutation { key, operand, .. } in
            commit_chunk.chain([&entry.mutations]).flat_map(Mutations::iter)
        {
            traffic.on_write(key, key.len() + operand.len());
        }
    }
}

fn system_sets_in(entry: &Entry) -> impl Iterator<Item = Mutation<'_>> {
    entry
        .mutations
        .iter()
        .filter(|it| it.key.starts_with(SYSTEM_BEGIN) && it.kind == MutationKind::Set)
}

fn snapshot_created_by(key: &[u8], value: &[u8], entry: &Entry) -> Option<Snapshot> {
    let snapshot = SNAPSHOTS.contains(key).then(|| Snapshot::decode(value))?;
    snapshot.filter(|it| it.id.version == entry.batch_id.version)
}
