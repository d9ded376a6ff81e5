//! Keeping stores whose node id is only a guess.
//!
//! A node that has lost its identity goes by its label, which may be a copy of another's, or by a new id.
//! The shard map then says nothing of what its stores must keep. So it takes no assignment, and thereby
//! erases nothing, until other nodes serve all that it would let go of. Its stores answer meanwhile.
//!
//! An empty file says that this is still to be done, since the guess is soon saved as the identity.

use std::future::pending;
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::KeyRange;
use ledgerline_protocol::messages::storage::{Inventory, Scan};
use ledgerline_protocol::shard_map::Replica;
use ledgerline_runtime::{Disk, Signal, race};

use super::assignment::{self, Assignment};
use super::copy::{self, Job};
use super::range_map::RangeSet;
use super::{State, Storage};

pub const UNIDENTIFIED_FILE: &str = "unidentified-store";
const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// So many failures in a row are worth a warning.
const WARN_AFTER: u32 = 20;

impl Storage {
    /// Like [`assignment::track`], once that is safe.
    pub(super) async fn track_when_safe(&self, disk: &dyn Disk) {
        let track = |latest| assignment::track(self.host.clone(), self.database.clone(), latest);
        let tentative = Signal::default();
        race(track(tentative.clone()), self.surplus_is_served(&tentative)).await;
        // If the file stays, the next start only looks again.
        let unmark = async {
            _ = disk.remove(UNIDENTIFIED_FILE).await;
            pending().await
        };
        race(track(self.assignment.clone()), unmark).await
    }

    async fn surplus_is_served(&self, tentative: &Signal<Option<Assignment>>) {
        let (mut served, mut failures) = (RangeSet::default(), 0);
        loop {
            let assigned = tentative.wait_for(Clone::clone).await.ranges;
            if let Some(held) = self.perhaps_held() {
                let surplus = held.without(assigned.ranges().chain(served.ranges()));
                let Some(range) = surplus.ranges().next() else { return };
                if let Some(part) = self.served_start_of(range).await {
                    served.insert(part, ());
                    failures = 0;
                    continue;
                }
                failures += 1;
                if failures == WARN_AFTER {
                    tracing::error!(
                        %range,
                        "storage takes no shards, since it may have the last copy of some that are not its \
                         own: the node had lost its identity, and may be running under a wrong id"
                    );
                }
            }
            self.host.runtime.sleep(RETRY_AFTER).await;
        }
    }

    /// `None` while a store is being opened. One that cannot be read may have any key.
    fn perhaps_held(&self) -> Option<RangeSet> {
        let mut servers = self.quarantine.servers();
        match &*self.state.borrow() {
            _ if self.quarantine.is_opening() => return None,
            State::Opening(_) => return None,
            State::Blank => {}
            State::Serving(server) => servers.push(server.clone()),
        }
        let mut held =
            RangeSet::from_iter(self.quarantine.has_unreadable().then_some(KeyRange::ALL));
        for server in servers {
            server.shared.store.borrow().held().ranges().for_each(|it| held.insert(it.clone(), ()));
        }
        Some(held)
    }

    /// The first shard's part of `range`, if a node that the map names for it has all of that.
    async fn served_start_of(&self, range: &KeyRange) -> Option<KeyRange> {
        let (runtime, rpc) = (&self.host.runtime, &self.host.rpc);
        let job = self.database.run(|tx| copy::look_up(tx, range.clone()));
        let Job { range, shard, version, .. } =
            runtime.timeout(TIMEOUT, job).await.ok()?.ok()??;
        let (reverse, is_bulk) = (false, true);
        let scan =
            Scan { version, range: range.clone(), reverse, rows_max: 1, bytes_max: 1, is_bulk };
        let ask = async |Replica { node, address, .. }: &Replica| {
            rpc.call(address, &scan).await.ok()?.ok()?;
            let report = rpc.call(address, &Inventory).await.ok()?;
            let lacks = report.lacking.iter().any(|lack| lack.intersects(&range));
            (report.node == *node && !lacks).then_some(())
        };
        let asking = shard.assignees().map(|it| runtime.timeout(TIMEOUT, ask(it)));
        let mut answers = FuturesUnordered::from_iter(asking);
        while answers.next().await?.ok().flatten().is_none() {}
        Some(range.clone())
    }
}
