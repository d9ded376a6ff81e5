//! The commit stream, merged from one subscription to each team of logs.
//!
//! Any member of a team will do, and all send the same entries. So when the next entry is late we
//! ask another member as well, and keep whichever delivers it first. If entries are late again and
//! again, the logs are short of time, and all their subscribers together must not triple their work.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::poll_fn;
use ledgerline_protocol::messages::Request;
use ledgerline_protocol::messages::log::{Entry, Subscribe, Unserved};
use ledgerline_protocol::{BatchNumber, GenerationId, LogSet, RangeList};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{Instant, probe, race};

use super::{Lag, NoEntry, Reader};
use crate::host::Host;

/// How long to wait for an entry that is known to be committed before asking another member.
const HEDGE_AFTER: Duration = Duration::from_millis(15);
/// The same for one that may not exist yet. An idle cluster commits every 250 ms.
const HEDGE_UNPROMPTED_AFTER: Duration = Duration::from_millis(350);
/// Each recent hedge beyond these doubles the wait before the next, so many times at most.
const HEDGES_FREE: u32 = 2;
const HEDGE_DOUBLINGS_MAX: u32 = 5;
/// One is forgotten in this time.
const HEDGE_REMEMBERED: Duration = Duration::from_secs(2);
/// A member that delivers, but keeps a lagging server waiting this long in all, is replaced.
const SLOWNESS_MAX: Duration = Duration::from_millis(500);
/// The pause after every member of a team has failed.
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// A log also lacks an entry while it cannot read its disk, and another may be out of reach for a
/// while. This many refusals take five seconds or so, at the least.
const REFUSALS_MAX: u32 = 300;
/// Entries are handed over in groups of about this size, between which reads get their turn.
const GROUP_BYTES: usize = 128 << 10;
const GROUP_ENTRIES_MAX: usize = 1024;

/// A reader's recent hedges, in all its subscriptions, as the time when the last will be forgotten.
#[derive(Default)]
pub struct Hedges(Cell<Instant>);

impl Hedges {
    fn note(&self, now: Instant) {
        let latest = now + HEDGE_REMEMBERED * (HEDGES_FREE + HEDGE_DOUBLINGS_MAX);
        self.0.set(latest.min(self.0.get().max(now) + HEDGE_REMEMBERED));
    }

    fn delay(&self, now: Instant) -> Duration {
        let recent = (self.0.get() - now).div_duration_f32(HEDGE_REMEMBERED).ceil() as u32;
        HEDGE_AFTER * (1 << recent.saturating_sub(HEDGES_FREE))
    }
}

/// The entries that one generation's logs hold for a fixed set of ranges.
pub struct Subscription {
    host: Rc<Host>,
    logs: LogSet,
    /// `from` is the next number to hand over.
    request: Subscribe,
    lanes: Vec<Lane>,
}

#[derive(Default)]
struct Lane {
    entries: VecDeque<Entry>,
    /// By index in the team. More than one only while an entry is late.
    streams: Vec<(usize, Replies<<Subscribe as Request>::Reply>)>,
    last_member: usize,
    /// The members that have failed since the last entry, and whether any said it was trimmed.
    failed: Vec<usize>,
    trimmed: bool,
    /// How often since then a member has answered that it does not have the entry.
    refusals: u32,
    slowness: Duration,
}

impl Subscription {
    pub fn open(
        host: Rc<Host>,
        logs: LogSet,
        from: BatchNumber,
        last: Option<BatchNumber>,
        ranges: RangeList,
    ) -> Self {
        let request = Subscribe { generation: logs.generation, team: 0, from, last, ranges };
        let mut subscription = Self { host, logs, request, lanes: Vec::new() };
        for team in 0..subscription.logs.teams.len() {
            let (host, members) = (&subscription.host, &subscription.logs.teams[team]);
            let local = members.iter().position(|member| member.address == *host.address());
            let member = local.unwrap_or_else(|| host.runtime.random_below(members.len()));
            subscription.lanes.push(Lane::default());
            subscription.ask(team, member);
        }
        subscription
    }

    /// The generation that it reads, and the last batch that it will.
    pub fn source(&self) -> (GenerationId, Option<BatchNumber>) {
        (self.request.generation, self.request.last)
    }

    /// The next entries, in order. There are none only when a retired generation has no more.
    pub async fn next(&mut self, reader: &impl Reader) -> Result<Vec<Entry>, NoEntry> {
        let mut entries = Vec::new();
        let mut bytes = 0;
        while bytes < GROUP_BYTES && entries.len() < GROUP_ENTRIES_MAX {
            let number = self.request.from;
            if self.request.last.is_some_and(|last| number > last) {
                break;
            }
            let team = self.logs.team_of(number);
            match self.lanes[team].entries.pop_front() {
                Some(entry) => {
                    bytes += entry.bytes();
                    entries.push(entry);
                    self.request.from = number.next();
                }
                None if entries.is_empty() => self.refill(team, reader).await?,
                None => break,
            }
        }
        Ok(entries)
    }

    async fn refill(&mut self, team: usize, reader: &impl Reader) -> Result<(), NoEntry> {
        let host = self.host.clone();
        let (runtime, number) = (&host.runtime, self.request.from);
        let members = self.logs.teams[team].len();
        if self.lanes[team].slowness > SLOWNESS_MAX {
            probe("cursor: left a slow log");
            self.lanes[team] =
                Lane { last_member: self.lanes[team].last_member, ..Lane::default() };
        }
        if self.lanes[team].streams.is_empty() {
            self.ask_another(team);
        }
        let began = runtime.now();
        loop {
            let lane = &mut self.lanes[team];
            let all_are_well = lane.failed.is_empty();
            let overdue = async {
                if self.request.last.is_none() {
                    let left = (began + HEDGE_UNPROMPTED_AFTER) - runtime.now();
                    _ = runtime.timeout(left, reader.known_to_lag()).await;
                }
                if all_are_well {
                    runtime.sleep(reader.hedges().delay(runtime.now())).await;
                    reader.hedges().note(runtime.now());
                } else {
                    runtime.sleep(HEDGE_AFTER).await;
                }
                None
            };
            match race(poll_fn(|cx| lane.poll_entries(cx, number).map(Some)), overdue).await {
                Some(true) => break,
                // A member that is gone for good may never fail: it is only silent.
                _ if lane.refusals >= REFUSALS_MAX => {
                    return Err(if lane.trimmed { NoEntry::Trimmed } else { NoEntry::Lost });
                }
                None => self.ask_another(team),
                Some(false) if lane.failed.len() < members => self.ask_another(team),
                // Only when no member can serve us, because the answer costs us all our data.
                Some(false) if lane.trimmed => return Err(NoEntry::Trimmed),
                Some(false) => {
                    lane.failed = Default::default();
                    runtime.sleep(RETRY_AFTER).await;
                    self.ask_another(team);
                }
            }
        }
        let lane = &mut self.lanes[team];
        lane.slowness = if reader.lag() == Lag::Serious {
            lane.slowness + (runtime.now() - began)
        } else {
            Duration::ZERO
        };
        Ok(())
    }

    /// Asks the next member that is not being asked already, if there is one.
    fn ask_another(&mut self, team: usize) {
        let (lane, count) = (&self.lanes[team], self.logs.teams[team].len());
        let is_idle = |member: &usize| lane.streams.iter().all(|(asked, _)| asked != member);
        let members = (1..=count).map(|step| (lane.last_member + step) % count);
        if let Some(member) =
            members.filter(is_idle).min_by_key(|member| lane.failed.contains(member))
        {
            self.ask(team, member);
        }
    }

    fn ask(&mut self, team: usize, member: usize) {
        self.request.team = team;
        let stream = self.host.rpc.stream(&self.logs.teams[team][member].address, &self.request);
        self.lanes[team].streams.push((member, stream));
        self.lanes[team].last_member = member;
    }
}

impl Lane {
    /// Ready with `true` once the lane has entries from `number` on, or `false` when a stream
    /// fails.
    fn poll_entries(&mut self, cx: &mut Context, number: BatchNumber) -> Poll<bool> {
        let mut index = 0;
        while let Some((member, stream)) = self.streams.get_mut(index) {
            match stream.poll_next(cx) {
                Poll::Pending => index += 1,
                Poll::Ready(Ok(Ok(entries))) => {
                    let Some(first) = entries.first() else { continue };
                    assert_eq!(first.mark.number, number, "a log skipped or repeated an entry");
                    let (last_member, slowness) = (*member, self.slowness);
                    let mut streams = std::mem::take(&mut self.streams);
                    streams.retain(|(member, _)| *member == last_member);
                    *self = Self {
                        entries: entries.into(),
                        streams,
                        last_member,
                        slowness,
                        ..Self::default()
                    };
                    return Poll::Ready(true);
                }
                Poll::Ready(failure) => {
                    probe("cursor: a log failed its subscriber");
                    if !self.failed.contains(member) {
                        self.failed.push(*member);
                    }
                    self.trimmed |= matches!(failure, Ok(Err(Unserved::Trimmed)));
                    self.refusals += u32::from(matches!(failure, Ok(Err(_))));
                    self.streams.remove(index);
                    // With a stream still open, the hedging timer paces the retries.
                    if self.streams.is_empty() {
                        return Poll::Ready(false);
                    }
                }
            }
        }
        Poll::Pending
    }
}
