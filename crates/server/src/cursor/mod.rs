//! The one reader of the logs. Storage, backup and change feeds all want the same thing: the
//! committed mutations of some key ranges, in order, from some point on.
//!
//! The logs do not offer that. Batches are striped over teams, any member of a team may be dead,
//! slow or blank, and each recovery moves on to other logs. A [`Cursor`] hides all of it:
//!
//! - It yields one entry for every committed batch, in number order, or an error. It never skips.
//! - Its ranges never change, so an entry cannot be taken for one that was filtered by others.
//!
//! [`subscription`] merges the teams of one generation, and [`chunks`] puts large commits together
//! again. [`commits`] adds both that and a [`seek`] by version, for readers other than storage.
//! A cursor does not keep the logs from being trimmed: for that, its owner places a [`hold`].

mod chunks;
mod commits;
mod hold;
mod seek;
mod subscription;

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    BatchId, BatchNumber, ClusterState, LogSet, RangeList,
    messages::{log::Entry, sequencer::GetWatermark},
};
use ledgerline_runtime::{Instant, race};

use self::subscription::Subscription;
pub use self::{
    chunks::{Assembler, Chunks},
    commits::CommitReader,
    hold::place_hold,
    subscription::Hedges,
};
use crate::host::Host;

const WATERMARK_RETRY_AFTER: Duration = Duration::from_millis(100);
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(1);

/// Why the next entry does not come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoEntry {
    /// The logs no longer reach back to it.
    Trimmed,
    /// The members of its team have lost it, or are gone. In an outage, that may also be said of an
    /// entry that will come after all, so the cursor can be asked again.
    Lost,
}

/// A cursor's owner. Silence from a log may only mean that the cluster is idle, so the cursor turns
/// to another log sooner if its owner knows of a newer version.
pub trait Reader {
    /// Since when it has wanted a version that it still lacks, if it does.
    fn wanted_since(&self) -> Option<Instant>;
    /// Ends once it does.
    async fn wants_more(&self);
    /// Outlives any one cursor.
    fn hedges(&self) -> &Hedges;
}

pub struct Cursor {
    host: Rc<Host>,
    ranges: RangeList,
    /// The next batch to yield.
    next: BatchNumber,
    /// Where to end, if anywhere. It is committed in a generation that the node knows.
    last: Option<BatchNumber>,
    /// To the logs that held `next` when it was opened.
    subscription: Option<Subscription>,
}

impl Cursor {
    /// Yields the batches above `position`, without end.
    pub fn after(host: Rc<Host>, position: BatchNumber, ranges: RangeList) -> Self {
        Self { host, ranges, next: position.next(), last: None, subscription: None }
    }

    /// A second cursor on the same ranges, for batches that this one has passed.
    fn replay(&self, first: BatchNumber, last: BatchNumber) -> Self {
        assert!(last < self.next, "only what has been yielded is known to be committed");
        let (host, ranges) = (self.host.clone(), self.ranges.clone());
        Self { last: Some(last), ..Self::after(host, first.previous(), ranges) }
    }

    /// The next entries. There are none only at the cursor's end. Safe to cancel.
    pub async fn next(&mut self, reader: &impl Reader) -> Result<Vec<Entry>, NoEntry> {
        while self.last.is_none_or(|last| self.next <= last) {
            let subscription = match &mut self.subscription {
                Some(subscription) => subscription,
                None => self.subscription.insert(self.subscribe().await?),
            };
            let (next, last, source) = (self.next, self.last, subscription.source());
            let moved = self.host.wait_for_cluster_state(|cluster_state| {
                let logs = logs_for(cluster_state, next, last);
                (logs.map(|(logs, last)| (logs.generation, last)) != Some(source))
                    .then(|| Ok(Vec::new()))
            });
            let entries = race(subscription.next(reader), moved).await;
            match entries.as_ref().ok().and_then(|entries| entries.last()) {
                Some(entry) => {
                    self.next = entry.batch_id.number.next();
                    return entries;
                }
                None => self.subscription = None,
            }
            entries?;
        }
        Ok(Vec::new())
    }

    async fn subscribe(&self) -> Result<Subscription, NoEntry> {
        let founded =
            self.host.wait_for_cluster_state(|it| it.generation.is_some().then(|| it.clone()));
        let cluster_state = founded.await;
        let (logs, last) =
            logs_for(&cluster_state, self.next, self.last).ok_or(NoEntry::Trimmed)?;
        let (host, ranges) = (self.host.clone(), self.ranges.clone());
        Ok(Subscription::open(host, logs.clone(), self.next, last, ranges))
    }
}

/// The logs that hold batch `next`, and the last batch to ask them for, which is not above `last`.
fn logs_for(
    cluster_state: &ClusterState,
    next: BatchNumber,
    last: Option<BatchNumber>,
) -> Option<(&LogSet, Option<BatchNumber>)> {
    let (logs, end) = cluster_state.logs_holding(next)?;
    Some((logs, end.into_iter().chain(last).min()))
}

/// A recently committed batch, from which a cursor can follow the present.
pub async fn watermark(host: &Host) -> BatchId {
    loop {
        let generation =
            host.wait_for_cluster_state(|cluster_state| cluster_state.generation.clone()).await;
        let request = GetWatermark { generation: generation.id() };
        let reply = host.rpc.call(&generation.sequencer.address, &request);
        match host.runtime.timeout(WATERMARK_TIMEOUT, reply).await {
            Ok(Ok(watermark)) => return watermark,
            _ => host.runtime.sleep(WATERMARK_RETRY_AFTER).await,
        }
    }
}
