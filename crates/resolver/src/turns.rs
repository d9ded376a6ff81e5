//! Turns at a hot range.
//!
//! One range admits one read-modify-write for each round of read and commit. If all the losers try
//! again together, all but one lose again. So they wait in a line, and each is sent a read version
//! at the moment when the write before it commits. The resolver sees that write in a cut, a whole disk
//! sync earlier, so the next in line is ready by then.
//!
//! A wide or slow transaction can lose even with a turn, to newcomers that have never had to wait.
//! Its next turn is *exclusive*, and those newcomers are refused instead: see
//! [`super::reservations`]. [`super::fairness`] bounds what that may cost them.
//!
//! A claim in several lines can keep one idle: while it insists, or with a turn that writes
//! only another. That is often nobody's fault, so it costs no turns. But a client that has kept a
//! line idle for a sixth of the time loses its seniority there, and everybody else goes first.
//!
//! A slow cluster has thousands of short lines. So a batch or a watermark wakes only those whom it
//! concerns: otherwise the lines slow the resolver, which makes more conflicts and more lines.
//!
//! No promise rests on any of this. A turn gives only a committed version, with some [`super::values`] that are proven at it,
//! and the holder is checked like anyone else. The client's `turns` has the rest.

use std::{rc::Rc, slice::from_ref, time::Duration};

use futures::{FutureExt, channel::oneshot};
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KEYSPACE_END, KeyRange, SYSTEM_BEGIN, Trust, Version,
    limits::SYSTEM_KEY_BYTES_MAX,
    messages::{
        resolver::{AwaitTurn, CheckId, Turn},
        sequencer::FollowWatermark,
    },
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Signal, probe, race};

use super::{
    Resolver,
    lines::{Claimant, Place, SENIORITY_LOST, SENIORITY_MIN},
    range_index::RangeSet,
    reservations::{RETRY_AFTER, SLOW_ATTEMPT},
};

/// A turn lasts at most this many times as long as its holder's last attempt, within the bounds. So
/// a slow or frozen client does not hold up a line.
const TURN_ATTEMPTS: u32 = 2;
pub(super) const TURN_BOUNDS: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(1));
/// A turn is quick if it takes at most this long, and so many times as long as a commit.
const QUICK_TURN: Duration = Duration::from_millis(20);
const QUICK_TURN_COMMITS: u32 = 8;
/// A claim that keeps a line idle is charged in steps of between these lengths.
const IDLING_STEPS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(20));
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
        let AwaitTurn { ranges, lost_with, .. } = &request;
        let end = if feed.trust() == Trust::Client { SYSTEM_BEGIN } else { KEYSPACE_END };
        let is_odd = |range: &KeyRange| {
            range.is_empty()
                || range.end > end
                || range.begin.len().max(range.end.len()) > SYSTEM_KEY_BYTES_MAX + 1
        };
        let (runtime, caller) = (&self.host.runtime, feed.caller());
        let credit = |ranges: &[KeyRange]| {
            self.connections.credit(caller, ranges, runtime.now())?;
            self.clients.credit(caller.client, ranges, runtime.now())
        };
        if !(1..=AwaitTurn::RANGES_MAX).contains(&ranges.len()) || ranges.iter().any(is_odd) {
            return None;
        }
        let (asked, arrival) = (self.checked(), runtime.now());
        let last_took = asked.time_since(*lost_with);
        let mut seniority = request.seniority.max(SENIORITY_MIN);
        // It waits outside of its lines, so others go on, and it pays off its penalty meanwhile.
        if request.is_exclusive
            && last_took > SLOW_ATTEMPT
            && let Some(slow_period) = self.reservations.slow_period(caller.client, &request, asked)
        {
            probe("resolver: a starving claim waited for the slow period");
            seniority = feed.while_open(slow_period).await.ok()?.ok()?;
        }
        credit(ranges)?;
        let place = self.wait_in_lines(&request, seniority, last_took, feed).await?;
        if runtime.now() - arrival > request.patience {
            probe("resolver: a turn came too late for its caller");
            return None;
        }
        let held = place.held();
        let credit = credit(&held)?;
        let (called, checked) = (runtime.now(), self.checked());
        let left = self.reservations.time_left(caller.client, &held, checked);
        let limit = left.map_or(credit, |left| left.min(credit));
        let length =
            last_took.saturating_mul(TURN_ATTEMPTS).min(limit).clamp(TURN_BOUNDS.0, TURN_BOUNDS.1);
        let outcome = self.give_turn(&place, &request, &held, feed, length).await;
        if place.is_in_several_lines() {
            let mut idle = place.lines_held_up();
            idle.retain(|it| self.checked_if_written_after(from_ref(it), checked).is_none());
            self.idling.charge(caller.client, &idle, runtime.now() - called, runtime.now());
        }
        // Refused blind writers stand in no line, and stay away for longer than the turn.
        let now = runtime.now();
        for range in place.defended() {
            match self.checked_if_written_after(from_ref(&range), checked) {
                Some(version) => self.reservations.close(range, version),
                None => {
                    probe("resolver: a turn kept writers from a range that it did not write");
                    let lost = (now - called).min(self.quick_turn()) + RETRY_AFTER;
                    self.clients.charge(caller.client, &[range], lost, now);
                }
            }
        }
        outcome
    }

    fn quick_turn(&self) -> Duration {
        QUICK_TURN + self.commit_time.get() * QUICK_TURN_COMMITS
    }

    /// Returns once its turn has come.
    async fn wait_in_lines(
        &self,
        request: &AwaitTurn,
        seniority: Version,
        last_took: Duration,
        feed: &Feed<AwaitTurn>,
    ) -> Option<Place> {
        let AwaitTurn { ranges, is_exclusive, lost_with, .. } = request;
        let (runtime, client) = (&self.host.runtime, feed.caller().client);
        let claimant = Claimant {
            client,
            is_exclusive: *is_exclusive,
            is_slow: last_took > SLOW_ATTEMPT,
            is_known: self.reservations.has_sent_since(client, *lost_with),
        };
        let mut place = self.lines.join(ranges, seniority, claimant)?;
        loop {
            let insists = place.insists.wait_until(|it| *it).map(|()| None);
            let call = race((&mut place.called).map(Some), insists);
            let call = feed.while_open(call).await.ok()?.transpose().ok()?;
            if call.is_some() && !place.is_in_several_lines() {
                return Some(place);
            }
            let (began, idle) = (runtime.now(), place.lines_held_up());
            match self.idling.credit(client, &idle, began) {
                Some(_) if call.is_some() => return Some(place),
                Some(credit) => {
                    // The lines that it holds up may change, so it looks again now and then.
                    let change = place.insists.wait_until(|it| !*it);
                    let limit = credit.clamp(IDLING_STEPS.0, IDLING_STEPS.1);
                    let is_open = feed.while_open(runtime.timeout(limit, change)).await.is_ok();
                    self.idling.charge(client, &idle, runtime.now() - began, runtime.now());
                    is_open.then_some(())?;
                }
                None => break,
            }
        }
        probe("resolver: a claim lost its seniority");
        drop(place);
        let mut place = self.lines.join(ranges, SENIORITY_LOST, claimant)?;
        feed.while_open(&mut place.called).await.ok()?.ok()?;
        Some(place)
    }

    async fn give_turn(
        &self,
        place: &Place,
        AwaitTurn { ranges, is_exclusive, .. }: &AwaitTurn,
        held: &[KeyRange],
        feed: &Feed<AwaitTurn>,
        length: Duration,
    ) -> Option<()> {
        let (runtime, caller) = (&self.host.runtime, feed.caller());
        let version = feed.while_open(self.version_at_rest(ranges)).await.ok()??;
        // Once a range is written, this transaction has either won or is sure to lose.
        let (began, written) = (runtime.now(), place.next_write());
        feed.send(&Turn { version, values: self.values_at(version, ranges, feed.rights()) })
            .await
            .ok()?;
        probe("resolver: gave a turn");

        let free = match feed.while_open(runtime.timeout(length, written)).await {
            // It has kept nobody waiting, and nobody out.
            _ if !is_exclusive && place.lines_held_up().is_empty() => Duration::MAX,
            _ if place.holds_up_bystanders() => Duration::ZERO,
            Ok(Ok(())) => self.quick_turn(),
            // A write across several lines ends the turn in only one, but spoils them all.
            _ if self.checked_if_written_after(ranges, version).is_some() => self.quick_turn(),
            Ok(Err(_)) | Err(_) => {
                probe("resolver: a turn ended without a write");
                Duration::ZERO
            }
        };
        let (now, charged) = (runtime.now(), (runtime.now() - began).saturating_sub(free));
        self.connections.charge(caller, held, charged, now);
        self.clients.charge(caller.client, held, charged, now);
        Some(())
    }

    /// A watermark that covers every write to `ranges` that has passed.
    async fn version_at_rest(&self, ranges: &[KeyRange]) -> Option<Version> {
        let mut version = watermark_from(&self.horizon, Version::default()).await?;
        self.await_writers(ranges).await;
        for _ in 0..COMMITS_AWAITED_MAX {
            let Some(checked) = self.checked_if_written_after(ranges, version) else { break };
            let began = self.host.runtime.now();
            version = watermark_from(&self.horizon, checked).await?;
            let took = self.host.runtime.now() - began;
            self.commit_time.update(|usual| (usual * 7 + took) / 8);
        }
        Some(version)
    }

    /// Until the candidates that now write `ranges` are settled. One whose proxy has stalled is not waited for long.
    async fn await_writers(&self, ranges: &[KeyRange]) {
        let ranges =
            ranges.iter().flat_map(|range| ConflictRange::between(&range.begin, &range.end));
        let ranges = RangeSet::new(ConflictRanges::from_iter(ranges).into());
        let checks = self.state.borrow_mut().validator.candidates.checks_writing(&ranges);
        let is_open = |check: &CheckId| self.state.borrow().validator.candidates.has(*check);
        let settled = self.cuts.wait_until(|_| !checks.iter().any(is_open));
        _ = self.host.runtime.timeout(self.quick_turn(), settled).await;
    }

    /// The version of the newest batch, if any of `ranges` has been written since `version`.
    fn checked_if_written_after(&self, ranges: &[KeyRange], version: Version) -> Option<Version> {
        let state = &mut *self.state.borrow_mut();
        let mut ranges =
            ranges.iter().flat_map(|range| ConflictRange::between(&range.begin, &range.end));
        let is_written = ranges.any(|range| state.validator.checker.written_after(range, version));
        is_written.then_some(state.validator.checked())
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
