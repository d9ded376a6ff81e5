//! Learning from the shard map which ranges this server should hold, and letting go of the others.
//!
//! A range may be dropped only on the word of a map that is newer than its acquisition. That holds
//! here by construction: ranges are acquired only because of an earlier reading, every reading is
//! at a fresh read version, and the server acts only on the last one, whose stamp it reports.
//! After a start or a gap in the readings that is not enough: see [`surplus`](super::surplus).

use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::TryStreamExt;
use ledgerline_client::{Database, Pending, Transaction};
use ledgerline_protocol::shard_map::{self, Revision};
use ledgerline_protocol::{KeyRange, NodeId, RangeList};
use ledgerline_runtime::{Instant, Signal, probe};

use super::range_map::RangeSet;
use super::shared::{Ending, Shared};
use crate::{host::Host, settings::WATCH_POLL};

const FAILURE_RETRY_AFTER: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The ranges of which this server is an owner or a destination.
#[derive(Clone, PartialEq, Eq)]
pub struct Assignment {
    pub stamp: Revision,
    pub ranges: Rc<RangeSet>,
    /// Whether all other ranges may be erased.
    pub may_erase: bool,
}

pub fn is_founder(host: &Host) -> bool {
    host.cluster_state().is_some_and(|cluster_state| {
        cluster_state.founders.iter().any(|founder| founder.node == host.info.id)
    })
}

/// Keeps `latest` up to date. With `may_erase`, it ends at a reading that comes after a long gap, which may not erase.
pub async fn track(
    host: Rc<Host>,
    database: Database,
    latest: Signal<Option<Assignment>>,
    may_erase: bool,
) {
    host.wait_for_cluster_state(|cluster_state| cluster_state.generation.as_ref().map(drop)).await;
    let mut last_read = host.runtime.now();
    let is_late = |last_read: Instant| host.runtime.now() - last_read > 2 * WATCH_POLL;
    loop {
        let known = latest.get();
        let reading = database.run(|tx| read(tx, host.info.id, is_founder(&host), known.clone()));
        match reading.await {
            Ok((stamp, ranges, _)) if may_erase && is_late(last_read) => {
                return latest.set(Some(Assignment { stamp, ranges, may_erase: false }));
            }
            Ok((stamp, ranges, stamp_changed)) => {
                last_read = host.runtime.now();
                let assignment = Assignment { stamp, ranges, may_erase };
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
) -> ledgerline_client::Result<(Revision, Rc<RangeSet>, Pending<()>)> {
    let stamp_key = shard_map::stamp_key(node);
    let (stamp, trim) = futures::try_join!(tx.get(&stamp_key), tx.get(shard_map::TRIM_KEY))?;
    let stamp = stamp.map_or(Ok(0), |stamp| shard_map::decode_number(&stamp));
    let stamp = stamp.map_err(|_| ledgerline_client::Error::CorruptShardMap)?;
    let ranges = match known {
        _ if trim.is_none() => Rc::new(is_founder.then_some(KeyRange::ALL).into_iter().collect()),
        Some(known) if known.stamp == stamp && stamp > 0 => known.ranges,
        _ => {
            let rows = tx.scan(shard_map::assignments(node));
            let ranges: Vec<_> = rows
                .map_ok(|(key, end)| shard_map::assigned_range(&key, &end))
                .try_collect()
                .await?;
            Rc::new(ranges.into_iter().collect())
        }
    };
    Ok((stamp, ranges, tx.watch(&stamp_key)))
}

/// Which ranges a server is to have.
pub struct Shards {
    shared: Rc<Shared>,
    /// The assignment that the server goes by.
    assignment: RefCell<Option<Assignment>>,
    /// What is assigned but not held. A server may have thousands of ranges, too many to compare
    /// for each chunk that it copies.
    missing: RefCell<RangeSet>,
    /// The ranges that the stream carries: all that are held or assigned. With them is their
    /// edition, which counts their changes.
    followed: Signal<(u64, RangeList)>,
}

impl Shards {
    pub fn new(shared: Rc<Shared>) -> Self {
        let held = shared.store.borrow().held().without([]).ranges().collect();
        let followed = Signal::new((0, held));
        Self { shared, assignment: RefCell::default(), missing: RefCell::default(), followed }
    }

    pub fn assignment(&self) -> Option<Assignment> {
        self.assignment.borrow().clone()
    }

    pub fn assigned(&self) -> Rc<RangeSet> {
        self.assignment().map(|assignment| assignment.ranges).unwrap_or_default()
    }

    pub fn missing(&self) -> Ref<'_, RangeSet> {
        self.missing.borrow()
    }

    pub fn on_copied(&self, range: &KeyRange) {
        self.missing.borrow_mut().remove(range);
    }

    /// The ranges to read from the logs, after their edition.
    pub fn followed(&self) -> (u64, RangeList) {
        self.followed.get()
    }

    /// Ends once the followed ranges are no longer those of `edition`.
    pub async fn superseded(&self, edition: u64) {
        self.followed.wait_until(|(current, _)| *current != edition).await;
    }

    /// Goes by each new assignment, until there has been nothing to hold for a while.
    pub async fn follow_assignments(&self, latest: &Signal<Option<Assignment>>) -> Ending {
        // Transactions under way may still read what has been dropped.
        let linger = Duration::from_micros(self.shared.host.settings.window_versions / 5);
        loop {
            let is_news = |latest: &Assignment| self.assignment.borrow().as_ref() != Some(latest);
            let news = latest.wait_for(|latest| latest.clone().filter(is_news));
            let is_empty = self
                .assignment
                .borrow()
                .as_ref()
                .is_some_and(|it| it.may_erase && it.ranges.is_empty());
            let assignment = match is_empty {
                true => self.shared.host.runtime.timeout(linger, news).await,
                false => Ok(news.await),
            };
            let Ok(assignment) = assignment else { return Ending::Emptied };
            // Other ranges need another subscription. On a narrow link, the entry would be begun again and again.
            self.shared.after_large_entry().await;
            self.shared.between_entries().await;
            self.adopt(assignment);
        }
    }

    /// Drops at once what is no longer assigned: in a bulk load, every moment costs more writes.
    fn adopt(&self, assignment: Assignment) {
        let (assigned, mut store) = (assignment.ranges.clone(), self.shared.store.borrow_mut());
        tracing::debug!(stamp = assignment.stamp, "storage has a new assignment");
        let mut kept = RangeSet::clone(&assigned);
        if !assignment.may_erase {
            store.held().ranges().for_each(|range| kept.insert(range.clone(), ()));
        }
        self.assignment.replace(Some(assignment));
        store.cancel_copies(|range| assigned.max_over(range).is_none());
        let surplus = store.held().without(kept.ranges());
        for range in surplus.ranges() {
            probe("storage: dropped a range");
            store.drop_range(range);
        }
        self.missing.replace(assigned.without(store.held().ranges()));
        store.drain_for(&self.missing.borrow());
        if !surplus.is_empty() {
            store.watches.wake_all();
        }
        drop(store);
        let ranges = kept.ranges().collect();
        if self.followed.read(|(_, followed)| *followed != ranges) {
            self.followed.update(|followed| *followed = (followed.0 + 1, ranges));
        }
        self.shared.changed.set(());
    }
}
