//! One generation's commit stream, merged from one subscription to each team of logs.
//!
//! Any member of a team will do, and all send the same entries, but any one may be frozen, slow or
//! short of the newest batches. A reader must not notice, so:
//!
//! - When the next entry is late, another member is asked as well, and the first to deliver is kept.
//!   Silence alone proves little, since an idle cluster commits four times a second. An entry is
//!   known to exist once the reader wants a newer version, or the next team has sent a later one.
//! - A member announces a large entry. While that arrives, to ask others would only fill the network.
//!   A patient reader asks no other while any large reply is arriving, announced or not.
//! - A member that is never silent, but always behind, would win each such race by its head start.
//!   So one that keeps the reader waiting for one version for too long is left outright.
//! - Each subscriber has a *home* member, drawn at random, and returns to it after a while. Otherwise
//!   every hiccup would move subscribers for good, and the steadiest member would get them all.

use std::{
    cell::Cell,
    collections::VecDeque,
    future::pending,
    rc::Rc,
    task::{Context, Poll},
    time::Duration,
};

use futures::future::poll_fn;
use ledgerline_protocol::{
    BatchNumber, LogSet, RangeList,
    messages::{
        Request,
        log::{Entry, Subscribe, Unserved},
    },
};
use ledgerline_rpc::{Replies, Rpc};
use ledgerline_runtime::{Instant, probe, race};

use super::reader::{NoEntry, Reader};
use crate::{Host, health::verdicts::FAILURE_TIMEOUT_MAX};

/// How long to wait for an entry that may not exist yet, before asking another member all the same.
const HEDGE_UNPROMPTED_AFTER: Duration = Duration::from_millis(350);
/// An entry that was announced is late after such a silence, or after [`FAILURE_TIMEOUT_MAX`].
const ARRIVING_SILENCE_MAX: Duration = Duration::from_millis(350);
/// The subscriber changes to another log when it has waited this many hedging delays for one
/// version.
const SLOWNESS_HEDGES_MAX: u32 = 3;
/// The least time that a subscriber stays with one log. A reader that is catching up always waits,
/// whichever log serves it.
const STAY_MIN: Duration = Duration::from_millis(500);
/// A subscriber returns to its usual log after this long.
const RETURN_AFTER: Duration = Duration::from_secs(10);
/// The pauses before a member that has failed is asked again: when it alone has failed, and when
/// all have.
const RETRY_ONE_AFTER: Duration = Duration::from_millis(15);
const RETRY_ALL_AFTER: Duration = Duration::from_millis(50);
/// Once every member has been asked in vain, the pauses double up to this. Otherwise every storage
/// server would wake hundreds of times a second for as long as nothing commits.
const RETRY_AFTER_MAX: Duration = Duration::from_millis(500);
/// An entry counts as lost after this many refusals, which take five seconds or so. A log also
/// refuses while it cannot read its disk, and its teammates may be out of reach for a while.
const REFUSALS_MAX: u32 = 300;
/// Entries are handed over in groups of about this size, between which other work gets its turn.
const GROUP_BYTES: usize = 128 << 10;
const GROUP_ENTRIES_MAX: usize = 1024;

/// The entries that one generation's logs hold for a fixed set of ranges.
pub struct Subscription {
    host: Rc<Host>,
    rpc: Rpc,
    logs: Rc<LogSet>,
    /// What the logs are asked for. Its `from` is the next number to hand over.
    request: Subscribe,
    /// One lane for each team of logs.
    lanes: Vec<Lane>,
}

/// The streams from one team of logs. Members are known by their index in the team.
#[derive(Default)]
struct Lane {
    entries: VecDeque<Entry>,
    /// The open streams by member, oldest first. There is more than one only while an entry is
    /// late.
    streams: Vec<(usize, Replies<<Subscribe as Request>::Reply>)>,
    failures: Failures,
    /// The member that has announced the next entry.
    announcer: Rc<Cell<Option<usize>>>,
    home: usize,
    /// The member that delivered last, and since when it has.
    current: usize,
    since: Instant,
    /// When the reader began to want some version, and how long it has waited here since.
    slowness: Option<(Instant, Duration)>,
}

/// A lane's failures since its last entry.
#[derive(Default)]
struct Failures {
    members: Vec<usize>,
    /// How often a member has answered that it does not have the entry.
    refusals: u32,
    /// Whether any member has said that the entry was trimmed.
    is_trimmed: bool,
}

impl Subscription {
    pub fn open(
        host: Rc<Host>,
        rpc: Rpc,
        logs: LogSet,
        from: BatchNumber,
        last: Option<BatchNumber>,
        ranges: RangeList,
    ) -> Self {
        let request = Subscribe { generation: logs.generation, team: 0, from, last, ranges };
        let lanes = Vec::from_iter(logs.batch_teams().iter().map(|members| {
            let local = members.iter().position(|member| member.address == *host.address());
            let home = local.unwrap_or_else(|| host.runtime.random_below(members.len()));
            Lane { home, current: home, since: host.runtime.now(), ..Lane::default() }
        }));
        let mut this = Self { host, rpc, logs: Rc::new(logs), request, lanes };
        // A short read does not reach every team.
        let numbers = (0..this.lanes.len()).map(|offset| from.plus(offset as u64));
        for number in numbers.filter(|number| last.is_none_or(|last| *number <= last)) {
            let team = this.logs.team_of(number);
            this.ask(team, this.lanes[team].home);
        }
        this
    }

    /// The logs that the subscription reads, and the last batch that it will.
    pub fn source(&self) -> (Rc<LogSet>, Option<BatchNumber>) {
        (self.logs.clone(), self.request.last)
    }

    /// The next entries, in order. There are none only after the last. Safe to cancel.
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
                    assert_eq!(entry.batch_id.number, number, "a log skipped or repeated an entry");
                    let before = entries.last().map(|it: &Entry| it.batch_id.version);
                    assert!(
                        before < Some(entry.batch_id.version),
                        "versions must rise with numbers"
                    );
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
        let began = self.host.runtime.now();
        self.choose_member(team, reader, began);
        let (mut tries, mut backoff) = (0, Duration::ZERO);
        let member = loop {
            let outcome = self.wait(team, reader, began, backoff).await;
            let Failures { members, refusals, is_trimmed } = &mut self.lanes[team].failures;
            tries += 1;
            // Refusals are counted to measure time, so their pace stays.
            backoff = match tries > 2 * self.logs.teams[team].len() && *refusals == 0 {
                true => (2 * backoff).clamp(RETRY_ONE_AFTER, RETRY_AFTER_MAX),
                false => Duration::ZERO,
            };
            match outcome {
                Some(Ok(member)) => break member,
                // A member that is gone for good may never fail: it is only silent.
                _ if *refusals >= REFUSALS_MAX => {
                    return Err(if *is_trimmed { NoEntry::Trimmed } else { NoEntry::Lost });
                }
                None => {}
                Some(Err(())) if members.len() < self.logs.teams[team].len() => {}
                // Report a trimmed entry only when no member can serve us, because that may cost
                // the reader its data.
                Some(Err(())) if *is_trimmed => return Err(NoEntry::Trimmed),
                Some(Err(())) => {
                    members.clear();
                    self.host.runtime.sleep(RETRY_ALL_AFTER.max(backoff)).await;
                }
            }
            self.ask_another(team, None);
        };

        let (lane, now) = (&mut self.lanes[team], self.host.runtime.now());
        if lane.streams.len() > 1 && lane.streams[0].0 == member {
            reader.hedges().note_needless(now);
        }
        lane.keep_only(member, now);
        lane.slowness = reader.wanted_since().filter(|_| lane.since < now).map(|wanted| {
            let before = lane.slowness.filter(|(since, _)| *since == wanted);
            (wanted, before.unwrap_or_default().1 + (now - began.max(wanted)))
        });
        Ok(())
    }

    /// Leaves a slow member, returns home, or replaces a stream that has failed, if it is time.
    fn choose_member(&mut self, team: usize, reader: &impl Reader, now: Instant) {
        let lane = &mut self.lanes[team];
        let (stay, waited) = (now - lane.since, lane.slowness.unwrap_or_default().1);
        if stay >= STAY_MIN && waited >= hedge_delay(&self.host, reader) * SLOWNESS_HEDGES_MAX {
            probe("cursor: left a slow log");
            let slow = lane.current;
            lane.leave(now);
            self.ask_another(team, Some(slow));
        } else if lane.current != lane.home && stay >= RETURN_AFTER {
            probe("cursor: returned to its home log");
            let home = lane.home;
            lane.leave(now);
            self.ask(team, home);
        } else if lane.streams.is_empty() {
            self.ask_another(team, None);
        }
    }

    /// The member that has delivered, an error if the last stream has failed, or `None` if it is
    /// time to ask another member.
    async fn wait(
        &mut self,
        team: usize,
        reader: &impl Reader,
        began: Instant,
        backoff: Duration,
    ) -> Option<Result<usize, ()>> {
        let (runtime, number) = (&self.host.runtime, self.request.from);
        let (lane, mut next_lane) = {
            let next_team = self.logs.team_of(number.next());
            match self.lanes.get_disjoint_mut([team, next_team]) {
                Ok([lane, next_lane]) => (lane, Some(next_lane)),
                Err(_) => (&mut self.lanes[team], None),
            }
        };
        let (are_all_well, announcer) = (lane.failures.members.is_empty(), lane.announcer.clone());
        let asked_last = lane.streams.last().map(|(member, _)| *member);
        let overdue = async {
            if let Some(member) = asked_last.filter(|_| reader.is_patient() && are_all_well) {
                let log = self.rpc.peer(&self.logs.teams[team][member].address);
                let mut arrival = log.watch_arrival();
                runtime.sleep(ARRIVING_SILENCE_MAX.max(backoff)).await;
                while arrival.goes_on() {
                    reader.on_large_entry();
                    runtime.sleep(ARRIVING_SILENCE_MAX).await;
                }
                announcer.take();
                return None;
            }
            if self.request.last.is_none() {
                let overtaken = async {
                    let Some(lane) = &mut next_lane else { return pending().await };
                    if lane.entries.is_empty() {
                        match poll_fn(|cx| lane.poll_entries(cx, number.next())).await {
                            Ok(member) => lane.keep_only(member, runtime.now()),
                            Err(()) => pending().await,
                        }
                    }
                };
                let left = (began + HEDGE_UNPROMPTED_AFTER) - runtime.now();
                _ = runtime.timeout(left, race(reader.wants_more(), overtaken)).await;
            }
            let delay = hedge_delay(&self.host, reader);
            runtime.sleep(backoff.max(if are_all_well { delay } else { RETRY_ONE_AFTER })).await;
            if let Some(member) = announcer.take() {
                probe("cursor: waited for a large entry");
                let (log, mut before) =
                    (self.rpc.peer(&self.logs.teams[team][member].address), None);
                while before.replace(log.signs_of_life()) != before
                    && runtime.now() - began < FAILURE_TIMEOUT_MAX
                {
                    runtime.sleep(ARRIVING_SILENCE_MAX).await;
                }
            }
            None
        };
        let entries = poll_fn(|cx| {
            let entries = lane.poll_entries(cx, number);
            if entries.is_pending() && announcer.get().is_some() {
                reader.on_large_entry();
            }
            entries.map(Some)
        });
        race(entries, overdue).await
    }

    /// Asks a member that is not being asked already, if there is one: at random, so that the
    /// subscribers of a failed member spread out.
    fn ask_another(&mut self, team: usize, slow: Option<usize>) {
        let (lane, count) = (&self.lanes[team], self.logs.teams[team].len());
        let is_idle = |member: &usize| lane.streams.iter().all(|(asked, _)| asked != member);
        let is_suspect =
            |member: &usize| lane.failures.members.contains(member) || slow == Some(*member);
        let mut idle = Vec::from_iter((0..count).filter(is_idle));
        if !idle.iter().all(is_suspect) {
            idle.retain(|member| !is_suspect(member));
        }
        if !idle.is_empty() {
            self.ask(team, idle[self.host.runtime.random_below(idle.len())]);
        }
    }

    fn ask(&mut self, team: usize, member: usize) {
        self.request.team = team;
        let address = &self.logs.teams[team][member].address;
        let peer = self.rpc.peer(address);
        let stream = peer.fallback(&self.host.rpc).unwrap_or(peer).paced_stream(&self.request);
        self.lanes[team].streams.push((member, stream));
    }
}

/// A log that is well may hold an entry back for an [interval](crate::pacing::stream), and a busy one for two.
fn hedge_delay(host: &Host, reader: &impl Reader) -> Duration {
    let interval = host.directives.read(|directives| directives.stream_interval);
    reader.hedges().delay(host.runtime.now()) + 2 * interval
}

impl Lane {
    /// Ready with a member once it has delivered entries from `number` on, or with an error when
    /// the last stream fails. With a stream still open, the hedging timer paces the retries.
    fn poll_entries(&mut self, cx: &mut Context, number: BatchNumber) -> Poll<Result<usize, ()>> {
        let mut index = 0;
        while let Some((member, stream)) = self.streams.get_mut(index) {
            match stream.poll_next(cx) {
                Poll::Pending => index += 1,
                Poll::Ready(Ok(Ok(entries))) => {
                    let Some(first) = entries.first() else {
                        self.announcer.set(Some(*member));
                        continue;
                    };
                    assert_eq!(first.batch_id.number, number, "a log skipped or repeated an entry");
                    assert!(
                        self.entries.is_empty(),
                        "would drop entries that were not handed over"
                    );
                    self.entries = entries.into();
                    return Poll::Ready(Ok(*member));
                }
                Poll::Ready(failure) => {
                    probe("cursor: a log failed its subscriber");
                    let Failures { members, refusals, is_trimmed } = &mut self.failures;
                    if !members.contains(member) {
                        members.push(*member);
                    }
                    *is_trimmed |= matches!(failure, Ok(Err(Unserved::Trimmed)));
                    *refusals += u32::from(matches!(failure, Ok(Err(_))));
                    self.streams.remove(index);
                }
            }
        }
        if self.streams.is_empty() { Poll::Ready(Err(())) } else { Poll::Pending }
    }

    /// The other streams would repeat what `member` has just delivered.
    fn keep_only(&mut self, member: usize, now: Instant) {
        self.streams.retain(|(asked, _)| *asked == member);
        self.failures = Failures::default();
        self.announcer.take();
        if member != self.current {
            (self.current, self.since, self.slowness) = (member, now, None);
        }
    }

    fn leave(&mut self, now: Instant) {
        self.streams.clear();
        (self.since, self.slowness) = (now, None);
    }
}
