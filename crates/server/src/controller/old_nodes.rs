//! Finding out what a node of protocol version 9 cannot report: whether its disk works, and what its log has.
//! This module and [`old_findings`](super::old_findings) go when version 9 does. Only `status` uses the findings.
//!
//! - **Its disk** is tested by opening a generation that never exists. The log syncs one empty frame for that, and
//!   drops it at its next trim. The node counts only while such tests pass.
//! - **Its log** is read through by subscriptions to no keys. A log says "missing" both of a damaged batch and of
//!   one that it has skipped, so a *pass* reads the whole team in step: a gap costs no copy if three others have it.
//!
//! Nothing is stored, and a finding is about one boot. A new controller begins again.

use std::{
    cell::Cell, collections::BTreeSet, num::NonZeroU64, ops::RangeInclusive, rc::Rc, time::Duration,
};

use futures::future::join_all;
use ledgerline_protocol::{
    BatchNumber, GenerationId, Process, RangeList,
    limits::COPIES,
    messages::log::{Entry, Open, Stripe, Subscribe, Unserved},
    status::Distribution,
};
use ledgerline_runtime::Instant;

use super::{
    old_findings::{Finding, Log, Pass, Team},
    roster::{Health, Member, Roster},
    state::Controller,
};
use crate::redundancy::FULL_REPORTS_SINCE;

/// Generations count from 1, so no log keeps this one, and no recovery asks for it.
const TEST_STRIPE: Stripe = Stripe {
    generation: GenerationId { ordinal: 0, attempt: 0 },
    first: BatchNumber(0),
    stride: NonZeroU64::MIN,
};
const TEST_INTERVAL: Duration = Duration::from_secs(3);
/// Between tests after one that has failed, or has taken longer than this.
const TEST_INTERVAL_IN_DOUBT: Duration = Duration::from_millis(200);
/// A slower test does not pass. The node also times these writes, and `has_bad_disk` judges by that.
const TEST_TIME_MAX: Duration = Duration::from_millis(750);
const TEST_VALID_FOR: Duration = Duration::from_secs(5);

/// How often the controller looks for old nodes and their teams. No team begins passes more often.
const ROUND: Duration = Duration::from_millis(500);
/// A reply covers about 256 kB of batches. So a log reads 16 MB a second, or 64 MB in a first pass.
const STEP_INTERVAL: Duration = Duration::from_millis(16);
const FIRST_STEP_INTERVAL: Duration = Duration::from_millis(4);
const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// As many empty batches as fit in one reply.
const STEP_BATCHES_MAX: u64 = 2048;

impl Controller {
    pub(super) fn is_old(&self, member: &Member) -> bool {
        member.info.release.protocols.newest < FULL_REPORTS_SINCE
            && self.host.info.release.protocols.newest >= FULL_REPORTS_SINCE
    }

    /// Never ends.
    pub(super) async fn check_old_nodes(self: &Rc<Self>) -> String {
        let runtime = &self.host.runtime;
        let test_disks = async {
            while self.cluster_state().cluster_version < FULL_REPORTS_SINCE {
                self.begin_disk_tests();
                runtime.tick(TEST_INTERVAL_IN_DOUBT).await;
            }
        };
        let read_logs = async {
            while self.cluster_state().cluster_version < FULL_REPORTS_SINCE {
                let deadline = runtime.now() + ROUND;
                for teams in self.teams_to_read() {
                    join_all(teams.iter().map(|team| self.read_team(team, deadline))).await;
                }
                runtime.sleep(deadline - runtime.now()).await;
            }
        };
        futures::join!(test_disks, read_logs);
        self.old_nodes.teams.take();
        std::future::pending().await
    }

    fn begin_disk_tests(self: &Rc<Self>) {
        let mut disks = self.old_nodes.disks.borrow_mut();
        self.roster.read(|roster| {
            for node in roster.up().filter(|member| self.is_old(member)).map(Member::process) {
                disks.entry(node.clone()).or_insert_with(|| {
                    self.tasks.spawn(self.clone().test_disk(node.clone()));
                    Instant::default()
                });
            }
        })
    }

    /// Ends when the node is down or has restarted.
    async fn test_disk(self: Rc<Self>, node: Process) {
        let (runtime, test) = (&self.host.runtime, Open { boot: node.boot, stripe: TEST_STRIPE });
        // Tests would only pile up at such a node.
        let is_stuck = |roster: &Roster| {
            let report = &roster.get(&node.address)?.report;
            let is_hung = report.write_wait > TEST_TIME_MAX;
            (roster.health(&node) == Health::Up)
                .then_some(is_hung || report.is_loading || report.disk_error.is_some())
        };
        while let Some(is_stuck) = self.roster.read(is_stuck) {
            let (began, write) = (runtime.now(), || self.host.rpc.call(&node.address, &test));
            let is_written = !is_stuck
                && matches!(runtime.timeout(TEST_VALID_FOR, write()).await, Ok(Ok(Ok(()))));
            let (now, took) = (runtime.now(), runtime.now() - began);
            if is_written && took <= TEST_TIME_MAX {
                self.old_nodes.disks.borrow_mut().insert(node.clone(), now + TEST_VALID_FOR);
            }
            let is_in_doubt = !is_written || took > TEST_INTERVAL_IN_DOUBT;
            runtime.sleep(if is_in_doubt { TEST_INTERVAL_IN_DOUBT } else { TEST_INTERVAL }).await;
        }
        self.old_nodes.disks.borrow_mut().remove(&node);
    }

    /// Brings the teams up to date, and groups them by generation, since those of one share no log. The
    /// generation that has waited longest for a pass comes first.
    fn teams_to_read(&self) -> Vec<Vec<Rc<Team>>> {
        let (cluster_state, before) = (self.cluster_state(), self.old_nodes.teams.take());
        let (mut generations, mut end) = (Vec::new(), None);
        for logs in cluster_state.log_sets().rev() {
            let teams = Stripe::all_of(logs).filter_map(|stripe| {
                let id = (stripe.generation, stripe.team());
                let team = self.team(stripe, end, &logs.teams[id.1], before.get(&id))?;
                self.old_nodes.teams.borrow_mut().insert(id, team.clone());
                Some(team)
            });
            generations.push(Vec::from_iter(teams));
            end = Some(logs.first.previous());
        }
        generations.sort_by_key(|teams| teams.iter().map(|it| it.last_pass_ended.get()).min());
        generations
    }

    /// `None` if no member is old. A member that is down keeps the finding of its boot.
    fn team(
        &self,
        stripe: Stripe,
        end: Option<BatchNumber>,
        named: &[Process],
        before: Option<&Rc<Team>>,
    ) -> Option<Rc<Team>> {
        let nodes = self.roster.read(|roster| {
            let nodes = named.iter().filter_map(|log| {
                roster.get(&log.address).filter(|it| it.process().machine == log.machine)
            });
            let nodes = Vec::from_iter(nodes.filter(|it| !it.report.is_loading));
            let has_old = nodes.iter().any(|node| self.is_old(node));
            has_old.then(|| BTreeSet::from_iter(nodes.iter().map(|it| it.process().clone())))
        })?;
        if let Some(team) = before
            && team.end == end
            && team.members.iter().map(|log| &log.process).eq(&nodes)
        {
            return Some(team.clone());
        }
        let log = |process| {
            let finding = match before {
                Some(team) if team.end == end => team.finding_of(&process),
                // It has taken more batches since.
                Some(team) => team.finding_of(&process).max(Finding::Unknown),
                None => Finding::Unknown,
            };
            let (finding, in_this_pass) = (Cell::new(finding), Cell::new(Finding::Whole));
            Log { process, finding, in_this_pass, is_silent: Cell::new(false) }
        };
        let (members, size) = (nodes.into_iter().map(log).collect(), named.len());
        let (pass, last_pass_ended) = Default::default();
        Some(Rc::new(Team { stripe, end, size, members, pass, last_pass_ended }))
    }

    /// Goes on with the team's pass, until that ends or the `deadline` has come.
    async fn read_team(&self, team: &Team, deadline: Instant) {
        let runtime = &self.host.runtime;
        let is_need_known =
            || self.distribution.borrow().as_ref().is_some_and(|it| it.are_holds_known);
        while runtime.now() < deadline && is_need_known() {
            let Some(mut pass) = team.pass.get().or_else(|| self.new_pass(team)) else { return };
            pass.next = team.stripe.number_from(pass.next.max(self.trim.get().next()));
            let began = runtime.now();
            if pass.next > pass.last || !self.step(team, &mut pass).await {
                team.members.iter().for_each(Log::end_pass);
                team.pass.set(None);
                return team.last_pass_ended.set(Some(runtime.now()));
            }
            team.pass.set(Some(pass));
            let is_first = team.last_pass_ended.get().is_none();
            let (interval, took) =
                (if is_first { FIRST_STEP_INTERVAL } else { STEP_INTERVAL }, runtime.now() - began);
            // A slow disk is left alone for as long as it was used.
            runtime.sleep(interval.saturating_sub(took).max(took.min(STEP_INTERVAL))).await;
        }
    }

    /// `None` if the team has only just retired, or has committed nothing yet.
    fn new_pass(&self, team: &Team) -> Option<Pass> {
        let last = team.end.or_else(|| {
            let cluster_state = self.cluster_state();
            let logs = &cluster_state.generation.as_ref()?.logs;
            self.roster.read(|roster| {
                // The versions of a dropped history are lower, but its numbers may be higher.
                let seen = roster.members().map(|member| member.report.watermark);
                let own = seen.filter(|it| it.version > logs.opening.version);
                own.map(|it| it.number).max().filter(|_| logs.generation == team.stripe.generation)
            })
        })?;
        Some(Pass { next: team.stripe.first, last, step: STEP_BATCHES_MAX, has_searched: false })
    }

    /// Asks each member for the next batches. Returns whether the pass has more to find out.
    async fn step(&self, team: &Team, pass: &mut Pass) -> bool {
        let (Pass { next, last, step, .. }, stride) = (*pass, team.stripe.stride.get());
        // How many batches in a row it serves. Nothing more is expected of one that is no copy.
        let ask = async |log: &Log| match log.in_this_pass.get() {
            Finding::Lacks(_) => Ok(Some(0)),
            _ => match self.read(team, log, next..=last.min(next.plus(step * stride))).await {
                // A log may remember a later trim point than the controller will learn under a hold.
                Some(Err(Unserved::Trimmed)) if next <= self.trim.get() => Err(Unserved::Trimmed),
                reply => Ok(reply.map(|entries| entries.map_or(0, |it| it.len() as u64))),
            },
        };
        let answers = join_all(team.members.iter().map(ask)).await.into_iter();
        // The next step begins at the new trim point.
        let Ok(answers) = answers.collect::<Result<Vec<_>, _>>() else { return true };
        let deniers = answers.iter().filter(|it| **it == Some(0)).count();
        let mut served = Vec::from_iter(answers.iter().flatten().copied().filter(|it| *it > 0));
        served.sort_by(|one, other| other.cmp(one));
        served.truncate(COPIES);
        let gap = if served.len() == COPIES {
            Finding::HarmlessGaps
        } else if team.size - deniers < COPIES {
            Finding::Lacks(last)
        } else {
            Finding::Unknown
        };
        if deniers > 0
            && served.len() < COPIES
            && !std::mem::replace(&mut pass.has_searched, true)
            && let Some(unneeded) = self.last_unneeded(team, next..=last).await
        {
            pass.next = unneeded.next();
            return true;
        }
        let done = served.last().copied();
        for (log, answer) in team.members.iter().zip(answers) {
            match answer {
                None => log.note(Finding::Unknown),
                Some(count) if count < done.unwrap_or(1) => log.note(gap),
                Some(_) => {}
            }
        }
        let Some(done) = done else { return false };
        (pass.next, pass.step) = (next.plus(done * stride), STEP_BATCHES_MAX.min(2 * done));
        true
    }

    /// A batch of `numbers` that neither storage nor a hold needs, as late a one as is easily found.
    ///
    /// A power cut may set the trim point back for as long as a hold stands, so logs need not have all above it.
    async fn last_unneeded(
        &self,
        team: &Team,
        numbers: RangeInclusive<BatchNumber>,
    ) -> Option<BatchNumber> {
        let Distribution { durable, oldest_hold, .. } =
            self.distribution.borrow().clone().filter(|it| it.are_holds_known)?;
        let (mut low, mut high, mut found) = (*numbers.start(), durable.min(*numbers.end()), None);
        while team.stripe.number_from(low) <= high {
            let middle = low.plus(high.since(low) / 2);
            let number = team.stripe.number_from(middle);
            let replies = team.members.iter().map(|log| self.read(team, log, number..=number));
            let replies = if number <= high { join_all(replies).await } else { Vec::new() };
            let entry = replies.into_iter().flatten().flatten().flatten().next();
            let version = entry.map(|entry| entry.batch_id.version);
            if number > high || oldest_hold.as_ref().is_some_and(|it| version > Some(it.version)) {
                high = middle.previous();
            } else {
                (low, found) = (number.next(), version.map(|_| number).or(found));
            }
            self.host.runtime.sleep(STEP_INTERVAL).await;
        }
        found
    }

    /// The log's first reply about these batches. `None` if it is silent.
    async fn read(
        &self,
        team: &Team,
        log: &Log,
        numbers: RangeInclusive<BatchNumber>,
    ) -> Option<Result<Vec<Entry>, Unserved>> {
        if log.is_silent.get() || self.roster.read(|it| it.health(&log.process) != Health::Up) {
            return None;
        }
        let (generation, team, (from, last)) =
            (team.stripe.generation, team.stripe.team(), numbers.into_inner());
        let request =
            Subscribe { generation, team, from, last: Some(last), ranges: RangeList::default() };
        let mut replies = self.host.rpc.stream(&log.process.address, &request);
        let reply = self.host.runtime.patiently(STEP_TIMEOUT, replies.next()).await;
        let reply = reply.ok().and_then(Result::ok);
        log.is_silent.set(reply.is_none());
        reply
    }
}
