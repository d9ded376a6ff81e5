//! Honouring [holds](ledgerline_protocol::holds), and breaking those that cost too much.
//!
//! A hold that is within what the logs keep anyway costs nothing, and is never broken. An older one
//! is, once it is older than the limit or the logs are short of disk or memory, or of too many generations.

use std::{cell::RefCell, time::Duration};

use ledgerline_client::{Database, Options, Result, Transaction};
use ledgerline_protocol::{
    Address, Version,
    holds::{HOLDS, Hold},
    messages::control::Membership,
    stored,
};
use ledgerline_runtime::probe;

use crate::{cursor::Leaps, host::Host};

const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// Holds are broken when a log's free disk is under this many times the reserve: long before
/// commits would stop.
const DISK_RESERVES_MIN: u64 = 8;
/// Each batch that the logs keep counts as this much of a node's memory. A log really keeps about a
/// tenth of it.
const MEMORY_BYTES_PER_BATCH: u64 = 1024;
/// Holds are broken beyond this many retired generations. Each is listed in the cluster state, which
/// a controller must send to every node within a failure timeout.
const RETIRED_MAX: usize = 100;

pub struct Holds {
    database: Database,
    /// Why the logs cannot keep more than they must, if they cannot.
    shortage: RefCell<Option<String>>,
}

impl Holds {
    pub fn new(database: &Database) -> Self {
        Self { database: database.with_options(Options::system()), shortage: RefCell::default() }
    }

    pub fn on_membership(&self, host: &Host, membership: &Membership) {
        let (settings, Some(cluster_state)) = (&host.settings, host.cluster_state()) else {
            return;
        };
        let is_log = |address: &Address| {
            let mut logs = cluster_state.log_sets().flat_map(|logs| logs.teams.iter().flatten());
            logs.any(|log| log.address == *address)
        };
        let up = membership.nodes.iter().filter(|node| node.down_for.is_none());
        let free_min = DISK_RESERVES_MIN * settings.disk_reserve_bytes;
        let crowded = up.clone().filter(|node| node.report.disk_free_bytes < free_min);
        let crowded = crowded.map(|node| &node.info.process.address).find(|it| is_log(it));
        let newest = up.map(|node| node.report.watermark).max().unwrap_or_default().number;
        let batches = newest.since(host.directives.read(|directives| directives.trim));
        self.shortage.replace(match crowded {
            Some(log) => Some(format!("the log on {log} was short of disk")),
            None if cluster_state.retired.len() > RETIRED_MAX => {
                Some(format!("the logs had to be kept through over {RETIRED_MAX} recoveries"))
            }
            None => (batches > settings.memory_bytes / MEMORY_BYTES_PER_BATCH)
                .then(|| format!("the logs had no memory for more than {batches} batches")),
        });
    }

    /// Tells `on_floor`, again and again, the version above which logs must keep everything.
    pub async fn enforce(&self, host: &Host, on_floor: impl Fn(Version)) {
        let interval = Duration::from_micros(host.settings.log_retention_versions / 2);
        loop {
            if let Ok(floor) = self.database.run(|tx| self.review(tx, host)).await {
                on_floor(floor);
            }
            host.runtime.sleep(interval.min(INTERVAL_MAX)).await;
        }
    }

    /// Breaks the holds that cost too much, and returns the lowest that is left. That floor is no
    /// higher than the transaction's read version, which covers holds placed after it.
    async fn review(&self, tx: Transaction, host: &Host) -> Result<Version> {
        let (present, settings) = (tx.read_version().await?, &host.settings);
        let (mut floor, leaps) = (present, Leaps::update(&tx).await?);
        for (key, value) in tx.snapshot().get_range(HOLDS).await?.rows {
            let Ok(Hold { version, broken: None }) = stored::decode(&value) else { continue };
            let age = leaps.age(version);
            let broken = if age <= Duration::from_micros(settings.log_retention_versions) {
                None
            } else if age > settings.hold_limit {
                Some(format!("it was more than {:?} old", settings.hold_limit))
            } else {
                self.shortage.borrow().clone()
            };
            if let Some(reason) = &broken {
                probe("distributor: broke a hold");
                let name = String::from_utf8_lossy(&key[HOLDS.begin.len()..]);
                tracing::warn!(?name, reason, "breaking a hold on the logs");
                tx.add_read_conflict_key(&key);
                tx.set(key, stored::encode(&Hold { version, broken }));
            } else {
                floor = floor.min(version);
            }
        }
        Ok(floor)
    }
}
