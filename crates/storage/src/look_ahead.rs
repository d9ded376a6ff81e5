//! Finding the clears that a server with a full disk and a full window would never come to.
//!
//! Such a server applies nothing more, so a second cursor reads on in the logs. A range that a batch leaves empty is
//! known at that batch's version, whatever came before. So it can be cleared on disk at once, as an empty snapshot
//! that is ahead of the stream, like an [early clear](super::store::early_clears). The server then starts again from
//! its disk: it refuses older reads of the range, and skips the mutations that had filled its window.
//!
//! If it takes many small clears to free enough, the server [catches up](super::catch_up) on their ranges instead.
//! So does one whose window has room, if early clears have not helped: the rows that go along may not fit.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, pending};
use ledgerline_engine::SimpleBatch;
use ledgerline_protocol::limits::VERSIONS_PER_SECOND;
use ledgerline_protocol::{Key, KeyRange, Mutation, MutationKind, Version};
use ledgerline_runtime::race;

use super::catch_up::{Gains, Plan, Stream};
use super::range_map::{RangeMap, RangeSet};
use super::shared::Shared;
use super::size_sample::{self, SizeSample};
use super::store::Manifest;

/// The manifest lists each range. The smallest are given up.
const RANGES_MAX: usize = 64;
/// Clears are worth a new start once they free this fraction of a segment.
const SEGMENT_DIVISOR: usize = 4;
/// The search then goes on for this long, since clears often come together.
const LINGER: Duration = Duration::from_secs(1);
/// While the window has room, early clears get so long, since they need no new start.
const EARLY_CLEAR_VERSIONS: u64 = 30 * VERSIONS_PER_SECOND;

/// Ranges, each with a version at which it was empty.
pub type Emptied = RangeMap<Version>;

#[derive(Clone)]
pub enum Found {
    Emptied(Emptied),
    Shrinking(Plan),
}

/// Waits until there are clears that are worth it. `None` if the logs do not give the next entry.
pub async fn find(shared: &Shared, durable: Manifest) -> Option<Found> {
    let on_disk = SizeSample::read(&*shared.engine).await.ok()?;
    let mut gains = Gains::new(&on_disk, &shared.store.borrow().sizes);
    drop(on_disk);
    let Manifest { position: applied, held, .. } = shared.store.borrow().manifest();
    let worthwhile = (shared.store.borrow().segment_bytes_max() / SEGMENT_DIVISOR) as u64;
    let weigh = |range: &KeyRange, version| {
        let (store, mut bytes) = (shared.store.borrow(), 0);
        let is_older = |(key, _): &(&[u8], u64)| held.get(key).is_some_and(|it| it < version);
        _ = store.sizes.weights(range).filter(is_older).any(|(_, weight)| {
            bytes += weight;
            bytes >= worthwhile
        });
        bytes
    };
    let mut stream = Stream::after(shared, durable.position, held.ranges());
    let (mut clears, mut target) = (Clears::default(), durable.position);
    let (mut deadline, mut worthwhile_since) = (pin!(Either::Left(pending())), None);
    loop {
        let is_over = async {
            deadline.as_mut().await;
            Some(true)
        };
        if race(is_over, async { stream.wait().await.map(|()| false) }).await? {
            if clears.bytes() >= worthwhile {
                return Some(Found::Emptied(clears.emptied(&held.within([&KeyRange::ALL]))));
            } else if let Some(ranges) = gains.shrinking(worthwhile) {
                return Some(Found::Shrinking(Plan { ranges, target }));
            }
            deadline.set(Either::Left(pending()));
            continue;
        }
        let batch = stream.next().await?;
        target = batch.id;
        for mutation in batch.mutations() {
            if target > applied {
                clears.on_mutation(mutation, target.version, weigh);
            }
            gains.on_mutation(mutation, target.version, &durable.held);
            stream.pace(mutation.key.len()).await;
        }
        let is_worthwhile = clears.bytes().max(gains.cleared_bytes()) >= worthwhile;
        worthwhile_since = worthwhile_since.or(Some(target.version)).filter(|_| is_worthwhile);
        let is_due = |since| {
            shared.store.borrow().is_full() || target.version.since(since) >= EARLY_CLEAR_VERSIONS
        };
        if worthwhile_since.is_some_and(is_due) && matches!(*deadline, Either::Left(_)) {
            deadline.set(Either::Right(shared.host.runtime.sleep(LINGER)));
        }
    }
}

/// The write that empties those ranges, and the manifest after it. `None` if the disk has nothing older of them.
pub fn write(emptied: &Emptied, mut on_disk: Manifest) -> Option<(SimpleBatch, Manifest)> {
    assert!(on_disk.deferred.is_empty(), "a deferred key would miss its clear");
    let mut cleared = RangeSet::default();
    for (range, version) in emptied.entries().iter().filter(|it| on_disk.position.version < it.1) {
        for (held, _) in on_disk.held.around(range).entries().iter().filter(|it| it.1 < *version) {
            let Some(part) = held.intersection(range) else { continue };
            cleared.insert(size_sample::stored_for(&part), ());
            cleared.insert(part.clone(), ());
            on_disk.held.insert(part, *version);
        }
    }
    let clears = Vec::from_iter(cleared.ranges().map(|it| it.begin.to_vec()..it.end.to_vec()));
    (!clears.is_empty()).then(|| (SimpleBatch { clears, ..SimpleBatch::default() }, on_disk))
}

/// The largest ranges that were empty at the end of some batch, with its version, and the bytes that they free.
#[derive(Default)]
struct Clears(Vec<(KeyRange, Version, u64)>);

impl Clears {
    fn on_mutation(
        &mut self,
        Mutation { kind, key, operand }: Mutation,
        version: Version,
        weigh: impl Fn(&KeyRange, Version) -> u64,
    ) {
        let ranges = if kind == MutationKind::ClearRange {
            let range = KeyRange::new(Key::copy_from_slice(key), Key::copy_from_slice(operand));
            self.0.retain(|(old, ..)| old.begin < range.begin || range.end < old.end);
            RangeSet::from_iter([range])
        } else {
            let refilled = self.0.extract_if(.., |it| it.1 == version && it.0.contains(key));
            RangeSet::from_iter(refilled.map(|it| it.0)).without([&KeyRange::single(key)])
        };
        let weighed = ranges.ranges().map(|range| (range.clone(), version, weigh(range, version)));
        self.0.extend(weighed.filter(|(.., bytes)| *bytes > 0));
        while self.0.len() > RANGES_MAX {
            let smallest = (0..self.0.len()).min_by_key(|&index| self.0[index].2);
            self.0.remove(smallest.expect("there are some"));
        }
    }

    fn bytes(&self) -> u64 {
        self.0.iter().map(|(.., bytes)| bytes).sum()
    }

    /// A clear may reach beyond the `followed` ranges, where the cursor shows no later write.
    fn emptied(self, followed: &RangeSet) -> Emptied {
        let mut emptied = Emptied::default();
        for (range, version, _) in self.0 {
            followed.within([&range]).ranges().for_each(|it| emptied.insert(it.clone(), version));
        }
        emptied
    }
}
