//! Counting the copies of each snapshot, for status. Lost ones are not made up, so a cluster whose shards
//! have all been repaired may still be one failure from losing a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures::future::join_all;
use ledgerline_protocol::{
    KeyRange, Machine,
    limits::COPIES,
    messages::snapshots::LocateSnapshot,
    snapshots::{Snapshot, SnapshotId},
};

use super::{kept_data::Count, roster::Member, state::Controller};

const INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// By this age of a snapshot, each node that has a part of it has reported that.
const REPORTED_AFTER: Duration = Duration::from_secs(3);

impl Controller {
    pub(super) async fn count_snapshot_copies(&self) -> Infallible {
        loop {
            self.host.runtime.sleep(INTERVAL).await;
            let listed = self.distribution.borrow().as_ref().map(|map| map.snapshots.clone());
            let Some(mut listed) = listed else { continue };
            listed.retain(|it| it.snapshot.ended.is_none() && it.age >= REPORTED_AFTER);
            self.snapshot_copies
                .borrow_mut()
                .retain(|id, _| listed.iter().any(|it| it.snapshot.id == *id));
            join_all(listed.iter().map(|it| self.count_copies_of(&it.snapshot))).await;
        }
    }

    pub(super) fn short_snapshots(&self) -> Vec<(SnapshotId, u32)> {
        let counts = self.snapshot_copies.borrow();
        let short = counts.iter().filter(|(_, count)| count.copies_min < COPIES);
        short.map(|(id, count)| (*id, count.copies_min as u32)).collect()
    }

    async fn count_copies_of(&self, Snapshot { id, range, .. }: &Snapshot) {
        let has_part = |member: &&Member| {
            let sound =
                member.report.storage.iter().filter(|it| !it.damaged_snapshots.contains(id));
            sound.flat_map(|it| &it.snapshots).any(|it| it.0 == *id)
        };
        let keepers: BTreeSet<_> = self
            .roster
            .read(|roster| roster.up().filter(has_part).map(|it| it.process().clone()).collect());
        if self.snapshot_copies.borrow().get(id).is_some_and(|count| count.keepers == keepers) {
            return;
        }
        let answers = keepers.into_iter().map(async |keeper| {
            let reply = self.host.rpc.call(&keeper.address, &LocateSnapshot(*id));
            let parts = self.host.runtime.timeout(ANSWER_TIMEOUT, reply).await.ok()?.ok()?;
            Some((keeper, parts))
        });
        let parts = BTreeMap::from_iter(join_all(answers).await.into_iter().flatten());
        let on_machines =
            parts.iter().flat_map(|(at, parts)| parts.iter().map(|it| (&at.machine, it)));
        let copies_min = copies_min(range, on_machines);
        let count = Count { keepers: parts.into_keys().collect(), copies_min };
        self.snapshot_copies.borrow_mut().insert(*id, count);
    }
}

/// The fewest machines that have any one key of `range` among their `parts`.
fn copies_min<'a>(
    range: &KeyRange,
    parts: impl Iterator<Item = (&'a Machine, &'a KeyRange)>,
) -> usize {
    let mut steps = BTreeMap::from([(&range.begin, Vec::new())]);
    for (machine, part) in parts {
        steps.entry(&part.begin).or_default().push((machine, 1));
        steps.entry(&part.end).or_default().push((machine, -1));
    }
    let mut open = BTreeMap::<&Machine, i32>::new();
    let counts = steps.into_iter().filter_map(|(key, steps)| {
        steps.into_iter().for_each(|(machine, step)| *open.entry(machine).or_default() += step);
        open.retain(|_, parts| *parts > 0);
        range.contains(key).then_some(open.len())
    });
    counts.min().unwrap_or(COPIES)
}
