//! A place in the commit stream, which moves on from one generation's logs to the next.

use std::rc::Rc;

use ledgerline_protocol::{BatchNumber, ClusterState, LogSet, RangeList, messages::log::Entry};
use ledgerline_runtime::race;

use super::{
    reader::{NoEntry, Reader},
    subscription::Subscription,
};
use crate::Host;

pub struct Cursor {
    pub(super) host: Rc<Host>,
    ranges: RangeList,
    /// The next batch to yield.
    next: BatchNumber,
    /// The last batch to yield, if there is one. It is committed in a generation that the node
    /// knows.
    last: Option<BatchNumber>,
    /// The subscription to the logs that held `next` when it was opened.
    subscription: Option<Subscription>,
}

impl Cursor {
    /// Yields the batches above `position`, without end.
    pub fn after(host: Rc<Host>, position: BatchNumber, ranges: RangeList) -> Self {
        Self { host, ranges, next: position.next(), last: None, subscription: None }
    }

    /// Makes the cursor end with batch `last`, which must be committed.
    pub(super) fn up_to(self, last: BatchNumber) -> Self {
        Self { last: Some(last), ..self }
    }

    /// A second cursor on the same ranges, for batches that this one has passed.
    pub(super) fn replay(&self, first: BatchNumber, last: BatchNumber) -> Self {
        assert!(last < self.next, "only what has been yielded is known to be committed");
        let (host, ranges) = (self.host.clone(), self.ranges.clone());
        Self::after(host, first.previous(), ranges).up_to(last)
    }

    /// The next entries. There are none only at the cursor's end. Safe to cancel.
    pub async fn next(&mut self, reader: &impl Reader) -> Result<Vec<Entry>, NoEntry> {
        while self.last.is_none_or(|last| self.next <= last) {
            let subscription = match &mut self.subscription {
                Some(subscription) => subscription,
                None => self.subscription.insert(self.subscribe(reader).await?),
            };
            let (next, last, source) = (self.next, self.last, subscription.source());
            let moved = self.host.wait_for_cluster_state(|cluster_state| {
                (logs_for(cluster_state, next, last) != Some((&source.0, source.1)))
                    .then(|| Ok(Vec::new()))
            });
            let entries = race(subscription.next(reader), moved).await;
            match entries.as_ref().ok().and_then(|entries| entries.last()) {
                Some(entry) => {
                    let yielded = entries.as_deref().unwrap_or_default();
                    assert_eq!(yielded[0].batch_id.number, self.next, "gap in the commit stream");
                    let is_within = last.is_none_or(|last| entry.batch_id.number <= last);
                    assert!(is_within, "read beyond what is known to be committed");
                    self.next = entry.batch_id.number.next();
                    return entries;
                }
                None => self.subscription = None,
            }
            entries?;
        }
        Ok(Vec::new())
    }

    async fn subscribe(&self, reader: &impl Reader) -> Result<Subscription, NoEntry> {
        let founded =
            self.host.wait_for_cluster_state(|it| it.generation.is_some().then(|| it.clone()));
        let cluster_state = founded.await;
        let (logs, last) =
            logs_for(&cluster_state, self.next, self.last).ok_or(NoEntry::Trimmed)?;
        let (host, ranges) = (self.host.clone(), self.ranges.clone());
        let rpc = reader.rpc().unwrap_or(&host.cursor_rpc).clone();
        Ok(Subscription::open(host, rpc, logs.clone(), self.next, last, ranges))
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
