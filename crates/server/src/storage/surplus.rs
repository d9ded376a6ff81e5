//! Keeping what a node has and is not assigned, until others are seen to have it.
//!
//! The shard map lets a server go only when others have their copies. But that says nothing of the store
//! of a node that has been away:
//!
//! - The node may have lost its identity, and run under another's id, or the store may be another node's.
//! - A forced recovery may have set the map back, to before the store was given a shard.
//! - The others may have been lost while the node was away.
//!
//! So after each start, and after a long gap in its readings of the map, storage erases nothing until other
//! nodes serve all that it would let go of. It takes its shards meanwhile, and keeps the rest up with the stream.

use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::KeyRange;
use ledgerline_protocol::messages::storage::{Holdings, Scan};
use ledgerline_protocol::shard_map::Replica;
use ledgerline_runtime::race;

use super::assignment;
use super::copy::{self, Job};
use super::range_map::RangeSet;
use super::{State, Storage};

const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// So many failures in a row are worth a warning, and what others have said before is too old to go by.
const ATTEMPTS: u32 = 20;

impl Storage {
    pub(super) async fn track_assignment(self: Rc<Self>) {
        let track = |may_erase| {
            let latest = self.assignment.clone();
            assignment::track(self.host.clone(), self.database.clone(), latest, may_erase)
        };
        loop {
            race(track(false), self.surplus_is_served()).await;
            self.assignment.update(|it| it.iter_mut().for_each(|it| it.may_erase = true));
            track(true).await;
        }
    }

    async fn surplus_is_served(&self) {
        let (mut served, mut failures) = (RangeSet::default(), 0);
        loop {
            let assigned = self.assignment.wait_for(Clone::clone).await.ranges;
            if let Some(held) = self.perhaps_held() {
                let surplus = held.without(assigned.ranges().chain(served.ranges()));
                let Some(range) = surplus.ranges().next() else { return };
                match self.served_start_of(range).await {
                    Some(part) if failures < ATTEMPTS => served.insert(part, ()),
                    Some(_) => served = RangeSet::default(),
                    None => {
                        failures += 1;
                        if failures == ATTEMPTS {
                            tracing::error!(
                                %range,
                                "storage erases nothing, since it may have the last copy of keys that are not \
                                 assigned to it: no other node serves the first of these"
                            );
                        }
                        self.host.runtime.sleep(RETRY_AFTER).await;
                        continue;
                    }
                }
                failures = 0;
            } else {
                self.host.runtime.sleep(RETRY_AFTER).await;
            }
        }
    }

    /// `None` while the live store is being opened. One that cannot be read may have any key.
    fn perhaps_held(&self) -> Option<RangeSet> {
        let (mut servers, mut is_known) =
            (self.quarantine.servers(), self.quarantine.are_all_serving());
        match &*self.state.borrow() {
            State::Opening(None) => return None,
            State::Opening(Some(_)) => is_known = false,
            State::Blank => {}
            State::Serving(server) => servers.push(server.clone()),
        }
        let mut held = RangeSet::from_iter((!is_known).then_some(KeyRange::ALL));
        for server in servers {
            server.shared.store.borrow().held().ranges().for_each(|it| held.insert(it.clone(), ()));
        }
        Some(held)
    }

    /// The first shard's part of `range`, if a node that the map names for it has all of that in its live store,
    /// or an operator has given it up.
    async fn served_start_of(&self, range: &KeyRange) -> Option<KeyRange> {
        let (runtime, rpc) = (&self.host.runtime, &self.host.rpc);
        let job = self.database.run(|tx| copy::look_up(tx, range.clone()));
        let Job { range, shard, version, new_owner } =
            runtime.timeout(TIMEOUT, job).await.ok()?.ok()??;
        // Its new owner may have no room to start it, and be waiting like this for another shard.
        if new_owner.is_some() {
            return Some(range);
        }
        let (reverse, is_bulk) = (false, true);
        let scan =
            Scan { version, range: range.clone(), reverse, rows_max: 1, bytes_max: 1, is_bulk };
        let ask = async |Replica { node, address, .. }: &Replica| {
            rpc.call(address, &scan).await.ok()?.ok()?;
            let report = rpc.call(address, &Holdings::INVENTORY).await.ok()?.inventory;
            // Without a stamp it does not know what it lacks, and a damaged store may have answered.
            let lacks =
                report.stamp.is_none() || report.lacking.iter().any(|lack| lack.intersects(&range));
            (report.node == *node && !lacks).then_some(())
        };
        let asking = shard.assignees().map(|it| runtime.timeout(TIMEOUT, ask(it)));
        let mut answers = FuturesUnordered::from_iter(asking);
        while answers.next().await?.ok().flatten().is_none() {}
        Some(range.clone())
    }
}
