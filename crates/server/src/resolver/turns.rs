//! Turns at a hot range.
//!
//! One range admits one read-modify-write for each round of read and commit. If all the losers try
//! again together, all but one lose again. So they wait in a line, and each is sent a read version
//! at the moment when the write before it commits. The resolver sees that write pass, a whole disk
//! sync earlier, so the next in line is ready by then.
//!
//! A wide or slow transaction can lose even with a turn, to newcomers that have never had to wait.
//! Its next turn is *exclusive*, and those newcomers are refused instead. [`super::fairness`] bounds
//! what that may cost them.
//!
//! A slow cluster has thousands of short lines. So a batch or a watermark wakes only those whom it
//! concerns: otherwise the lines slow the resolver, which makes more conflicts and more lines.
//!
//! No promise rests on any of this. A turn gives only a committed version, and the holder is
//! checked like anyone else. The client's `turns` has the rest.

use std::{rc::Rc, time::Duration};

use futures::channel::oneshot;
use ledgerline_protocol::{
    ConflictRange, KEYSPACE_END, KeyRange, SYSTEM_BEGIN, Trust, Version,
    limits::SYSTEM_KEY_BYTES_MAX,
    messages::{
        resolver::{AwaitTurn, Footprint},
        sequencer::FollowWatermark,
    },
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Signal, probe};

use super::Resolver;

/// A turn lasts at most this many times as long as its holder's last attempt, within the bounds. So
/// a slow or frozen client does not hold up a line.
const TURN_ATTEMPTS: u32 = 2;
pub(super) const TURN_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(1));
/// A turn is quick if it takes at most this long, and so many times as long as a commit.
const QUICK_TURN: Duration = Duration::from_millis(20);
const QUICK_TURN_COMMITS: u32 = 8;
/// Blind writes may keep a range from ever being at rest. After so many, a turn begins anyway.
const COMMITS_AWAITED_MAX: usize = 3;

/// What the resolver knows of the watermark, which it follows only while there are lines.
#[derive(Default)]
pub(super) struct Horizon {
    watermark: Option<Version>,
    /// With the least watermark that each will take.
    waiting: Vec<(Version, oneshot::Sender<Version>)>,
}

impl Resolver {
    pub fn on_await_turn(self: &Rc<Self>, request: AwaitTurn, feed: Feed<AwaitTurn>) {
        let this = self.clone();
        self.tasks.spawn(async move { _ = this.serve_turn(request, &feed).await });
    }

    async fn serve_turn(&self, request: AwaitTurn, feed: &Feed<AwaitTurn>) -> Option<()> {
        let AwaitTurn { ranges, seniority, is_exclusive, lost_with, .. } = &request;
        let end = if feed.trust() == Trust::Client { SYSTEM_BEGIN } else { KEYSPACE_END };
        let is_odd = |range: &KeyRange| {
            range.is_empty()
                || range.end > end
                || range.begin.len().max(range.end.len()) > SYSTEM_KEY_BYTES_MAX + 1
        };
        let (runtime, caller) = (&self.host.runtime, feed.caller());
        let credit = |ranges: &[KeyRange]| self.penalties.credit(caller, ranges, runtime.now());
        if !(1..=AwaitTurn::RANGES_MAX).contains(&ranges.len()) || ranges.iter().any(is_odd) {
            return None;
        }
        credit(ranges)?;
        let last_took = self.state.borrow().checked.version.time_since(*lost_with);
        let mut place = self.lines.join(ranges, *seniority, *is_exclusive)?;
        feed.while_open(&mut place.called).await.ok()?.ok()?;
        let held = place.held_with(ranges);
        let credit = credit(&held)?;
        let version = feed.while_open(self.version_at_rest(ranges)).await.ok()??;
        // Once a range is written, this transaction has either won or is sure to lose.
        let (began, written) = (runtime.now(), place.next_write());
        feed.send(&version).await.ok()?;
        probe("resolver: gave a turn");

        let length =
            last_took.saturating_mul(TURN_ATTEMPTS).min(credit).clamp(TURN_BOUNDS.0, TURN_BOUNDS.1);
        let free = match feed.while_open(runtime.timeout(length, written)).await {
            _ if place.holds_up_bystanders() => Duration::ZERO,
            Ok(Ok(())) => QUICK_TURN + self.commit_time.get() * QUICK_TURN_COMMITS,
            Ok(Err(_)) | Err(_) => {
                probe("resolver: a turn ended without a write");
                Duration::ZERO
            }
        };
        self.penalties.charge(
            caller,
            &held,
            (runtime.now() - began).saturating_sub(free),
            runtime.now(),
        );
        Some(())
    }

    /// A watermark that covers every write to `ranges` that has passed.
    async fn version_at_rest(&self, ranges: &[KeyRange]) -> Option<Version> {
        let mut version = watermark_from(&self.horizon, Version::default()).await?;
        for _ in 0..COMMITS_AWAITED_MAX {
            let Some(checked) = self.checked_if_written_after(ranges, version) else { break };
            let began = self.host.runtime.now();
            version = watermark_from(&self.horizon, checked).await?;
            let took = self.host.runtime.now() - began;
            self.commit_time.update(|usual| (usual * 7 + took) / 8);
        }
        Some(version)
    }

    /// The version of the newest batch, if any of `ranges` has been written since `version`.
    fn checked_if_written_after(&self, ranges: &[KeyRange], version: Version) -> Option<Version> {
        let state = &mut *self.state.borrow_mut();
        let mut ranges =
            ranges.iter().flat_map(|range| ConflictRange::between(&range.begin, &range.end));
        let is_written = ranges.any(|range| state.checker.written_after(range, version));
        is_written.then_some(state.checked.version)
    }

    pub(super) async fn follow_watermark(self: Rc<Self>) {
        let request = FollowWatermark { generation: self.generation };
        loop {
            self.horizon.wait_until(|horizon| !horizon.waiting.is_empty()).await;
            let mut batch_ids = self.sequencer.stream(&request);
            while let Ok(batch_id) = batch_ids.next().await
                && !self.lines.is_empty()
            {
                self.horizon.update(|Horizon { watermark, waiting }| {
                    *watermark = Some(batch_id.version);
                    let reached = waiting.extract_if(.., |(least, _)| *least <= batch_id.version);
                    reached.for_each(|(_, waiter)| _ = waiter.send(batch_id.version));
                });
            }
            self.horizon.set(Horizon::default());
        }
    }

    /// A range that `transaction` would take from an exclusive turn.
    pub(super) fn reserved_range(&self, transaction: &Footprint) -> Option<KeyRange> {
        if transaction.holds_turn || !self.lines.any_reserved() {
            return None;
        }
        let reserved = transaction.reads.iter().filter(|&read| self.lines.is_reserved(read));
        let mut reserved = reserved.take(AwaitTurn::RANGES_MAX);
        let read = reserved.find(|&read| transaction.writes.borrowed().intersects(read))?;
        probe("resolver: refused a transaction that jumped a line");
        Some(read.to_key_range())
    }
}

/// The watermark, once it has reached `least`. `None` if the sequencer is out of reach.
async fn watermark_from(horizon: &Signal<Horizon>, least: Version) -> Option<Version> {
    if let Some(reached) = horizon.read(|horizon| horizon.watermark.filter(|&at| at >= least)) {
        return Some(reached);
    }
    let (waiter, reached) = oneshot::channel();
    horizon.update(|Horizon { waiting, .. }| {
        // While the watermark stalls, clients may come and go without end.
        if waiting.len() == waiting.capacity() {
            waiting.retain(|(_, waiter)| !waiter.is_canceled());
        }
        waiting.push((least, waiter));
    });
    reached.await.ok()
}
