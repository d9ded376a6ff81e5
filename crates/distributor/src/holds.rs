//! Honouring [holds](ledgerline_protocol::holds), and breaking those that cost too much.
//!
//! A hold that is within what the logs keep anyway costs nothing, and is never broken. An older one
//! is, once it is older than the limit or the logs are short of disk or memory. The time for which restores
//! were writing does not count towards a feed's limit.
//!
//! Any client can write holds, so how far the logs are trimmed never waits for a commit that such a
//! write could abort.
//!
//! The same review ends the snapshots whose time is up. It first records any gap in the versions, which trimming would hide.
//! It also ties a table of tenants to this history if an
//! earlier release or the other site has written it.

use std::{cell::RefCell, convert::Infallible, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Database, Options, Result, Transaction};
use ledgerline_host::{Host, cursor::Leaps, settings::HOLD_DISK_RESERVES_MIN, snapshot_records};
use ledgerline_protocol::{
    Address, BatchNumber, Key, Version,
    holds::{FEED_PREFIX, HOLDS, Hold},
    messages::control::Membership,
    snapshots::ListedSnapshot,
    status::NamedHold,
    stored,
    tenants::STAMP_KEY,
};
use ledgerline_runtime::probe;

use super::{gaps::RecordedGaps, restore_times::RestoreTimes};

const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A hold that is written so often that it cannot be marked as broken in this time is ignored all the
/// same, until the next review.
const BREAK_TIMEOUT: Duration = Duration::from_secs(2);
/// Each batch that the logs keep counts as this much of a node's memory. A log really keeps about a
/// tenth of it.
const MEMORY_BYTES_PER_BATCH: u64 = 1024;

pub struct Holds {
    database: Database,
    /// Why the logs cannot keep more than they must, if they cannot.
    shortage: RefCell<Option<String>>,
    /// The oldest hold that counts, if there is one. `None` until the first review.
    oldest: RefCell<Option<Option<NamedHold>>>,
    snapshots: RefCell<Vec<ListedSnapshot>>,
    gaps: RecordedGaps,
    /// As of the last review that found a feed's hold older than the limit.
    restores: RefCell<RestoreTimes>,
}

impl Holds {
    pub fn new(database: &Database) -> Self {
        let (shortage, oldest, snapshots, gaps, restores) = Default::default();
        Self {
            database: database.with_options(Options::system()),
            shortage,
            oldest,
            snapshots,
            gaps,
            restores,
        }
    }

    pub fn snapshots(&self) -> Vec<ListedSnapshot> {
        self.snapshots.borrow().clone()
    }

    /// `None` while the holds are not known.
    pub fn oldest(&self) -> Option<Option<NamedHold>> {
        self.oldest.borrow().clone()
    }

    /// The logs are known to keep the batches above `kept_above`. After a power cut, the controller's trim point
    /// is zero for a while, so that alone would count every batch that the cluster ever made.
    pub fn on_membership(&self, host: &Host, membership: &Membership, kept_above: BatchNumber) {
        let (settings, Some(cluster_state)) = (&host.settings, host.cluster_state()) else {
            return;
        };
        let is_log = |address: &Address| {
            let mut logs = cluster_state.log_sets().flat_map(|logs| logs.teams.iter().flatten());
            logs.any(|log| log.address == *address)
        };
        let up = membership.nodes.iter().filter(|node| node.down_for.is_none());
        let free_min = HOLD_DISK_RESERVES_MIN * settings.disk_reserve_bytes;
        let crowded = up.clone().filter(|node| node.report.disk_free_bytes < free_min);
        let crowded = crowded.map(|node| &node.info.process.address).find(|it| is_log(it));
        let newest = up.map(|node| node.report.watermark).max().unwrap_or_default().number;
        let batches = newest.since(host.directives.read(|it| it.trim).max(kept_above));
        self.shortage.replace(match crowded {
            Some(log) => Some(format!("the log on {log} was short of disk")),
            None => (batches > settings.memory_bytes / MEMORY_BYTES_PER_BATCH)
                .then(|| format!("the logs had no memory for more than {batches} batches")),
        });
    }

    /// Tells `on_floor`, again and again, the version above which logs must keep everything.
    pub async fn enforce(&self, host: &Host, on_floor: impl Fn(Version)) {
        let interval = Duration::from_micros(host.settings.log_retention_versions / 2);
        loop {
            // A review commits now and then, to note the version.
            host.directives.wait_until(|directives| !directives.admission.is_saving_room).await;
            if let Ok(floor) = self.review(host, Leaps::update).await {
                on_floor(floor);
            }
            let pause = host.runtime.sleep(interval.min(INTERVAL_MAX));
            // Each time, since a seeding unties the table.
            let tying = self.database.run(|tx| self.tie_tenants(tx));
            _ = host.runtime.timeout(BREAK_TIMEOUT, tying).await;
            pause.await;
        }
    }

    /// Keeps the holds and the snapshots known at a cluster that cannot commit.
    pub async fn observe(&self, host: &Host) -> Infallible {
        loop {
            _ = self.review(host, Leaps::read).await;
            host.runtime.sleep(INTERVAL_MAX).await;
        }
    }

    async fn tie_tenants(&self, tx: Transaction) -> Result<()> {
        if tx.snapshot().get(STAMP_KEY).await?.is_some() {
            self.database.tie_tenants_to_history(&tx).await?;
        }
        Ok(())
    }

    /// Breaks the holds that cost too much, and returns the lowest that is left. That floor is no
    /// higher than the version at which they were read, which covers holds placed after it.
    async fn review(
        &self,
        host: &Host,
        read_leaps: impl AsyncFn(&Transaction) -> Result<Leaps>,
    ) -> Result<Version> {
        let cluster_state = host.cluster_state();
        let locks = cluster_state.iter().flat_map(|it| it.configuration.locks.held());
        let locked = &Vec::from_iter(locks.map(|lock| lock.range.clone()));
        let read = async |tx: Transaction| {
            let leaps = read_leaps(&tx).await?;
            let tx = tx.snapshot();
            let (holds, snapshots) =
                futures::try_join!(tx.get_range(HOLDS), snapshot_records::read(&tx))?;
            self.snapshots.replace(snapshot_records::with_ages(snapshots, &leaps));
            let mut feeds =
                holds.rows.iter().filter(|it| is_of_feed(&it.0)).filter_map(|it| unbroken(&it.1));
            if feeds.any(|version| leaps.age(version) > host.settings.hold_limit) {
                self.restores.replace(RestoreTimes::read(&tx, locked).await?);
            }
            Ok((tx.read_version().await?, leaps, holds.rows))
        };
        let (present, leaps, rows) = self.database.run(read).await?;
        self.gaps.update(host, &self.database).await?;
        let judge = async |(key, value): &(Key, Key)| {
            let mut version = unbroken(value)?;
            if self.reason_to_break(host, &leaps, key, version).is_some() {
                let breaking =
                    self.database.run(|tx| self.break_unless_moved(tx, host, &leaps, key));
                version = host.runtime.timeout(BREAK_TIMEOUT, breaking).await.ok()?.ok()??;
            }
            Some(NamedHold { name: name_in(key), version, age: leaps.age(version) })
        };
        let holds = join_all(rows.iter().map(judge)).await.into_iter().flatten();
        let oldest = holds.min_by_key(|hold| hold.version);
        let floor = oldest.as_ref().map_or(present, |hold| hold.version.min(present));
        self.oldest.replace(Some(oldest));
        if self.snapshots.borrow().iter().any(|it| it.expires_in.is_zero()) {
            _ = host
                .runtime
                .timeout(BREAK_TIMEOUT, self.database.run(snapshot_records::expire))
                .await;
        }
        Ok(floor)
    }

    /// Returns the hold's version if its owner has just moved it far enough.
    async fn break_unless_moved(
        &self,
        tx: Transaction,
        host: &Host,
        leaps: &Leaps,
        key: &Key,
    ) -> Result<Option<Version>> {
        let Some(version) = tx.get(key).await?.and_then(|it| unbroken(&it)) else {
            return Ok(None);
        };
        let Some(reason) = self.reason_to_break(host, leaps, key, version) else {
            return Ok(Some(version));
        };
        probe("distributor: broke a hold");
        tracing::warn!(name = ?name_in(key), reason, "breaking a hold on the logs");
        tx.set(key, stored::encode(&Hold { version, broken: Some(reason) }));
        Ok(None)
    }

    fn reason_to_break(
        &self,
        host: &Host,
        leaps: &Leaps,
        key: &Key,
        version: Version,
    ) -> Option<String> {
        let (settings, age) = (&host.settings, leaps.age(version));
        let excused = is_of_feed(key).then(|| self.restores.borrow().since(version, leaps));
        if age <= Duration::from_micros(settings.log_retention_versions) {
            None
        } else if age.saturating_sub(excused.unwrap_or_default()) > settings.hold_limit {
            Some(format!("it was more than {:?} old", settings.hold_limit))
        } else {
            self.shortage.borrow().clone()
        }
    }
}

/// The version of a stored hold, unless it is broken.
fn unbroken(value: &[u8]) -> Option<Version> {
    let Ok(Hold { version, broken: None }) = stored::decode(value) else { return None };
    Some(version)
}

fn name_in(key: &[u8]) -> String {
    String::from_utf8_lossy(&key[HOLDS.begin.len()..]).into()
}

fn is_of_feed(key: &[u8]) -> bool {
    name_in(key).starts_with(FEED_PREFIX)
}
