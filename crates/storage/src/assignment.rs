//! Learning from the shard map which ranges this server should hold, and letting go of the others.
//!
//! The server goes by the last reading of the map, whose stamp it reports. What it holds beyond that is
//! *surplus*, which it keeps up with the stream, and serves, until the [`gate`] lets it go.

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_client::{Database, Pending, Transaction};
use ledgerline_host::{Host, settings::WATCH_POLL, snapshot_records};
use ledgerline_protocol::shard_map::{self, Revision, WrittenOff};
use ledgerline_protocol::{
    KeyRange, NodeId, RangeList, Version, View, ingest::Record, snapshots::SNAPSHOTS,
};
use ledgerline_runtime::{Signal, probe};

use super::founder::is_founder;
use super::gate::{self, Case, Permit, Verdict, inquiry::Inquiry};
use super::range_map::RangeSet;
use super::shared::{Ending, Shared};

const FAILURE_RETRY_AFTER: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The ranges of which this server is an owner or a destination.
#[derive(Clone, PartialEq, Eq)]
pub struct Assignment {
    pub stamp: Revision,
    pub ranges: Rc<RangeSet>,
    /// The version of the last record of an ingestion, when this stamp was first read.
    pub last_ingestion: Version,
    /// The newest snapshot that was made before this assignment, and so may need the surplus.
    snapshot: Option<Version>,
}

/// Keeps `latest` up to date.
pub async fn track(host: Rc<Host>, database: Database, latest: Signal<Option<Assignment>>) {
    // Until a controller has admitted the node, its proxies' addresses may be serving another run of the cluster, whose
    // shard map would have it drop all its rows.
    let is_admitted =
        |view: &Arc<View>| view.controller.is_some() && view.cluster_state.generation.is_some();
    host.view.wait_until(|view| view.as_ref().is_some_and(is_admitted)).await;
    loop {
        let known = latest.get();
        let reading = database.run(|tx| read(tx, host.info.id, is_founder(&host), known.clone()));
        match reading.await {
            Ok((assignment, stamp_changed)) => {
                if known.as_ref() != Some(&assignment) {
                    latest.set(Some(assignment));
                }
                if let Ok(Err(_)) = host.runtime.timeout(WATCH_POLL, stamp_changed).await {
                    host.runtime.sleep(RETRY_AFTER).await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "storage cannot read its assignments");
                host.runtime.sleep(FAILURE_RETRY_AFTER).await;
            }
        }
    }
}

/// All at one version: pages read at different ones could miss a shard that merged between them.
async fn read(
    tx: Transaction,
    node: NodeId,
    is_founder: bool,
    known: Option<Assignment>,
) -> ledgerline_client::Result<(Assignment, Pending<()>)> {
    let stamp_key = shard_map::stamp_key(node);
    let (stamp, trim, record, snapshots) = futures::try_join!(
        tx.get(&stamp_key),
        tx.get(shard_map::TRIM_KEY),
        tx.snapshot().get(Record::KEYS.begin),
        snapshot_records::readable(&tx)
    )?;
    let stamp = stamp.map_or(Ok(0), |stamp| shard_map::decode_number(&stamp));
    let stamp = stamp.map_err(|_| ledgerline_client::Error::CorruptShardMap)?;
    // Otherwise a steady flow of snapshots would keep the surplus for ever.
    let is_earlier = |it: &Version| {
        known.iter().all(|known| known.stamp != stamp || Some(*it) <= known.snapshot)
    };
    let snapshot = snapshots.iter().map(|id| id.version).rfind(is_earlier);
    let ranges = match known {
        _ if trim.is_none() => Rc::new(is_founder.then_some(KeyRange::ALL).into_iter().collect()),
        Some(known) if known.stamp == stamp && stamp > 0 => {
            return Ok((Assignment { snapshot, ..known }, tx.watch(&stamp_key)));
        }
        _ => {
            let rows = tx.scan(shard_map::assignments(node));
            let ranges: Vec<_> = rows
                .map_ok(|(key, end)| shard_map::assigned_range(&key, &end))
                .try_collect()
                .await?;
            Rc::new(ranges.into_iter().collect())
        }
    };
    let last_ingestion = record.and_then(|it| Record::decode(&it)).map_or(Version(0), |it| it.0);
    Ok((Assignment { stamp, ranges, last_ingestion, snapshot }, tx.watch(&stamp_key)))
}

/// Which ranges a server is to have.
pub struct Shards {
    shared: Rc<Shared>,
    /// The assignment that the server goes by.
    assignment: Signal<Option<Assignment>>,
    /// The surplus that others are being asked about, less what has been assigned again since.
    withdrawn: RefCell<RangeSet>,
    /// What is assigned but not held. A server may have thousands of ranges, too many to compare
    /// for each chunk that it copies.
    missing: RefCell<RangeSet>,
    /// The part of `missing` that has been so since the first assignment. The rest is moving here.
    missing_from_start: RefCell<Option<RangeSet>>,
    /// The ranges that the stream carries: all that are held or assigned. With them is their
    /// edition, which counts their changes.
    followed: Signal<(u64, RangeSet)>,
}

impl Shards {
    pub fn new(shared: Rc<Shared>) -> Self {
        let followed = Signal::new((0, shared.store.borrow().held().without([])));
        let (assignment, withdrawn, missing, missing_from_start) = Default::default();
        Self { shared, assignment, withdrawn, missing, missing_from_start, followed }
    }

    pub fn assignment(&self) -> Option<Assignment> {
        self.assignment.get()
    }

    pub fn assigned(&self) -> Rc<RangeSet> {
        self.assignment().map(|assignment| assignment.ranges).unwrap_or_default()
    }

    pub fn missing(&self) -> Ref<'_, RangeSet> {
        self.missing.borrow()
    }

    pub fn on_copied(&self, range: &KeyRange) {
        self.missing.borrow_mut().remove(range);
        self.missing_from_start.borrow_mut().iter_mut().for_each(|it| it.remove(range));
    }

    /// Whether the server has yet to learn its shards, or to copy one that it lacked when it started.
    pub fn is_refilling(&self) -> bool {
        self.missing_from_start.borrow().as_ref().is_none_or(|it| !it.is_empty())
    }

    fn set_missing(&self, missing: RangeSet) {
        let first = self.missing_from_start.take().unwrap_or_else(|| missing.clone());
        let settled = first.without(missing.ranges());
        self.missing_from_start.replace(Some(first.without(settled.ranges())));
        self.missing.replace(missing);
    }

    /// The ranges to read from the logs, after their edition.
    pub fn followed(&self) -> (u64, RangeList) {
        let (edition, mut ranges) = self.followed.get();
        ranges.insert(WrittenOff::KEYS, ());
        ranges.insert(Record::KEYS, ());
        ranges.insert(SNAPSHOTS, ());
        (edition, ranges.ranges().collect())
    }

    /// Whether any range is held or assigned.
    pub fn has_any(&self) -> bool {
        self.followed.read(|(_, ranges)| !ranges.is_empty())
    }

    /// Ends once the followed ranges are no longer those of `edition`.
    pub async fn superseded(&self, edition: u64) {
        self.followed.wait_until(|(current, _)| *current != edition).await;
    }

    /// Goes by each new assignment. Never ends.
    pub async fn follow_assignments<T>(&self, latest: &Signal<Option<Assignment>>) -> T {
        loop {
            let is_news = |latest: &Assignment| self.assignment().as_ref() != Some(latest);
            let assignment = latest.wait_for(|latest| latest.clone().filter(is_news)).await;
            self.until_ranges_may_change().await;
            tracing::debug!(stamp = assignment.stamp, "storage has a new assignment");
            let assigned = assignment.ranges.clone();
            self.withdrawn.replace_with(|withdrawn| withdrawn.without(assigned.ranges()));
            self.shared.store.borrow_mut().note_record(assignment.last_ingestion);
            self.assignment.set(Some(assignment));
            let mut store = self.shared.store.borrow_mut();
            store.cancel_copies(|range| assigned.max_over(range).is_none());
            self.set_missing(assigned.without(store.held().ranges()));
            store.drain_for(&self.missing.borrow());
            drop(store);
            self.on_ranges_changed();
        }
    }

    /// Drops the surplus as soon as the gate allows: in a bulk load, every moment costs more writes. Ends
    /// when there has been nothing to hold for a while.
    pub async fn drop_surplus(&self, database: &Database) -> Ending {
        let Shared { host, store, .. } = &*self.shared;
        // Transactions under way may still read what has been dropped.
        let linger = Duration::from_micros(host.settings.window_versions / 5);
        let mut inquiry = Inquiry::new(host, database);
        loop {
            let assignment = self.assignment.wait_for(Clone::clone).await;
            let news = self.assignment.wait_until(|it| it.as_ref() != Some(&assignment));
            self.withdrawn.replace(store.borrow().held().without(assignment.ranges.ranges()));
            let has_surplus = !self.withdrawn.borrow().is_empty();
            if has_surplus && assignment.snapshot.is_some_and(|it| self.shared.owes_snapshot(it)) {
                probe("storage: kept its surplus for a snapshot");
                _ = host.runtime.timeout(RETRY_AFTER, news).await;
            } else if has_surplus {
                match self.judge_surplus(&mut inquiry).await {
                    Some(permit) => self.drop_ranges(&permit),
                    None => _ = host.runtime.timeout(inquiry.retry_after(), news).await,
                }
            } else if !assignment.ranges.is_empty() {
                news.await;
            } else if host.runtime.timeout(linger, news).await.is_err()
                && let Verdict::Erase(permit) =
                    gate::judge(&Case::Emptied { holds: &store.borrow().manifest() })
            {
                return Ending::Emptied(permit);
            }
        }
    }

    /// Returns between two entries.
    async fn judge_surplus(&self, inquiry: &mut Inquiry<'_>) -> Option<Permit> {
        // The versions of a dropped history say nothing of what has been written off since.
        if self.shared.may_be_of_dropped_history() {
            return None;
        }
        let (ranges, applied) =
            (self.withdrawn.borrow().clone(), self.shared.store.borrow().applied());
        let mut evidence = inquiry.ask(&ranges, applied.version).await.ok()?;
        self.until_ranges_may_change().await;
        evidence.age = inquiry.age();
        let (holds, withdrawn) = (&self.shared.store.borrow().manifest(), &self.withdrawn.borrow());
        let verdict = gate::judge(&Case::Surplus { holds, withdrawn, evidence: &evidence });
        inquiry.on_verdict(&verdict);
        verdict.permit()
    }

    /// Drops some ranges, and has those that are assigned copied again.
    pub fn copy_again(&self, permit: &Permit) {
        self.drop_ranges(permit);
        let mut store = self.shared.store.borrow_mut();
        self.missing.replace(self.assigned().without(store.held().ranges()));
        store.drain_for(&self.missing.borrow());
    }

    fn drop_ranges(&self, permit: &Permit) {
        probe("storage: dropped a range");
        self.shared.store.borrow_mut().drop_ranges(permit);
        self.shared.store.borrow().watches.wake_all();
        self.on_ranges_changed();
    }

    /// Other ranges need another subscription. On a narrow link, a large entry would be begun again and again.
    async fn until_ranges_may_change(&self) {
        self.shared.after_large_entry().await;
        self.shared.between_entries().await;
    }

    fn on_ranges_changed(&self) {
        let mut ranges = RangeSet::clone(&self.assigned());
        let surplus = self.shared.store.borrow().held().without(ranges.ranges());
        surplus.ranges().for_each(|range| ranges.insert(range.clone(), ()));
        if self.followed.read(|(_, followed)| *followed != ranges) {
            self.followed.update(|followed| *followed = (followed.0 + 1, ranges));
        }
        self.shared.changed.set(());
    }
}
