//! Applies the [verdicts] to the roster, a few times a second.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_host::health::{
    recent,
    timing::TIMEOUTS_NONCRITICAL,
    verdicts::{self, FAILURE_TIMEOUT_MAX, Limits},
};
use ledgerline_protocol::{
    Address, ClusterState, Machine, Process,
    limits::COPIES,
    status::{NodeReport, Problem},
};
use ledgerline_runtime::Instant;

use super::{
    dismissal::can_be_dismissed,
    roster::{Health, Member, Roster},
    shape,
    state::Controller,
};

/// The most suspects that are up, and also the most that are missing. Every role holder probes them all.
const SUSPECTS_MAX: usize = 16;
/// For so long after a node's return, others may still report links to it that broke with its absence.
/// Its own probes test both directions, so nothing is missed meanwhile.
const REPORTS_RENEWED: Duration = Duration::from_secs(3);
/// A node that loses packets is often silent for a moment, and keeps its problem for this long.
const SILENCE_FROM_LOSS_MAX: Duration = Duration::from_secs(5);

impl Controller {
    pub(super) fn assess(&self, cluster_state: &ClusterState) {
        let now = self.host.runtime.now();
        let has_news = self.roster.update(|roster| {
            let recent = roster.members().filter(|member| now - member.heard < recent::PERIOD);
            let usual = |it: &Member| verdicts::recurring_delay(&it.report);
            let norm = norm(cluster_state, recent.clone().map(|it| (it.process(), usual(it))));
            // A node that stalls at this moment cannot say so.
            let delay = |it: &Member| verdicts::present_delay(&it.report).max(it.lateness(now));
            let unheard =
                cluster_state.processes().filter(|it| roster.health(it) == Health::Unheard);
            let delays = recent.map(|it| (it.process(), delay(it)));
            let present_norm = self::norm(
                cluster_state,
                delays.chain(unheard.map(|it| (it, FAILURE_TIMEOUT_MAX))),
            );
            let norms = norm.zip(present_norm);
            if let Some(norms) = norms {
                self.adapt_timeout(roster, cluster_state, norms);
            }
            let (stall, write) = (self.failure_timeout(), self.timeouts(TIMEOUTS_NONCRITICAL));
            let (norm, present_norm) = norms.unwrap_or((stall, stall));
            let reports = roster.up().map(Member::as_report);
            let loss_of_load = verdicts::loss_of_load(reports, roster.slow_machines_tolerated());
            let limits =
                Limits { norm, present_norm: present_norm.min(norm), stall, write, loss_of_load };
            let mut problems = problems(roster, cluster_state, self.host.address(), &limits, now);
            let is_silent =
                |it: &&Member| it.down_since.is_some_and(|at| now - at < SILENCE_FROM_LOSS_MAX);
            let lossy = roster.members().filter(is_silent).filter(|it| it.report.links.is_lossy);
            problems.extend(lossy.map(|it| (it.process().address.clone(), Problem::PacketLoss)));
            let is_given_up = |machine: &Machine| {
                cluster_state.configuration.excluded.contains(machine) || self.is_lost(machine)
            };
            roster.forget_missing(is_given_up);
            let has_news = roster.set_problems(problems, now);
            roster.team_work.observe(shape::team_work(roster, cluster_state), now);
            roster.commit_rate.observe(roster.present_commit_rate(), now);

            self.assessment.borrow_mut().suspects = suspects(roster);
            let room = |it: &Process| Some(roster.get(&it.address)?.report.payload_room_bytes);
            let least = cluster_state.pipeline().map(room).min().flatten();
            self.assessment.borrow_mut().payload_room_bytes = least.unwrap_or(0);
            self.assessment.borrow_mut().load_percent = shape::load_percent(roster, cluster_state);
            self.assessment.borrow_mut().stream_interval =
                shape::stream_interval(roster, cluster_state);
            has_news
        });
        if has_news {
            self.notify();
        }
    }

    fn adapt_timeout(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
        (norm, present_norm): (Duration, Duration),
    ) {
        let timeout_by = |norm, write: fn(&NodeReport) -> Duration| {
            let teams = cluster_state.generation.iter().flat_map(|it| &it.logs.teams);
            let writes =
                teams.flatten().filter_map(|it| Some(write(&roster.get(&it.address)?.report)));
            verdicts::failure_timeout(self.least_timeout(), norm, writes.min().unwrap_or_default())
        };
        let remembered = timeout_by(norm, |it| it.recurring_write);
        let present =
            timeout_by(present_norm, |it| it.present.map_or(it.recurring_write, |it| it.write));
        let assessment = &mut *self.assessment.borrow_mut();
        // A new controller has heard only from the quickest nodes, so it keeps what it inherited.
        let inherited = assessment.failure_timeout;
        let remembered =
            if self.is_newly_elected() { remembered.max(inherited) } else { remembered };
        assessment.present_timeout = present.min(remembered);
        let is_stuck = roster.steadiness.is_stuck(self.host.runtime.now());
        assessment.failure_timeout = if is_stuck { assessment.present_timeout } else { remembered };
    }
}

/// The norm of all machines, of the coordinators' or of the pipeline's, whichever is the longest. Where
/// processors are scarce, the nodes that have work wait far longer than the many that mostly sleep.
fn norm<'a>(
    cluster_state: &ClusterState,
    delays: impl Iterator<Item = (&'a Process, Duration)>,
) -> Option<Duration> {
    let delays = Vec::from_iter(delays);
    let among = |group: Vec<&Process>| {
        let addresses = BTreeSet::from_iter(group.iter().map(|it| &it.address));
        let machines = BTreeSet::from_iter(group.iter().map(|it| &it.machine));
        let delays = delays.iter().copied().filter(|(it, _)| addresses.contains(&it.address));
        // Two bad machines must be a minority.
        verdicts::norm_of(delays).filter(|_| machines.len() >= 2 * COPIES - 1)
    };
    let coordinators = among(cluster_state.coordinators.members.iter().collect());
    let pipeline = among(cluster_state.pipeline().collect());
    verdicts::norm_of(delays.iter().copied()).max(coordinators).max(pipeline)
}

pub(super) fn problems(
    roster: &Roster,
    cluster_state: &ClusterState,
    controller: &Address,
    limits: &Limits,
    now: Instant,
) -> BTreeMap<Address, Problem> {
    // A probe that meets a silent node says nothing of the link, and so nothing of its other end.
    let was_there =
        |it: &Member| it.is_up() && !it.has_lapsed(now) && !it.has_returned_within(REPORTS_RENEWED);
    let is_up = |address: &Address| roster.get(address).is_some_and(was_there);
    let edges = verdicts::broken_links(roster.up().map(Member::as_report), is_up);
    let unfit = roster.up().filter(|it| verdicts::own_problem(&it.report, limits).is_some());
    let unfit = BTreeSet::from_iter(unfit.map(|member| &member.process().machine));
    let blamed_before = roster.up().filter(|member| !member.is_connected());
    let blamed_before = BTreeSet::from_iter(blamed_before.map(|member| &member.process().machine));
    // It is cheapest to do without a machine that is unfit anyway, or else one that has no role. But
    // blame must not follow the roles that it moves, or they would go back and forth.
    let blamed = verdicts::to_blame(&edges, |machine| {
        let is_there = |process: &Process| process.machine == *machine;
        let leads = roster.get(controller).is_some_and(|member| is_there(member.process()));
        let is_idle = !cluster_state.pipeline().any(is_there);
        let takes_no_recovery = cluster_state.generation.as_ref().is_some_and(|generation| {
            generation
                .processes()
                .filter(|it| is_there(it))
                .all(|it| can_be_dismissed(generation, it))
        });
        let cheapness = (is_idle, takes_no_recovery);
        let blame = roster.probations.blame_of(machine);
        // A few losses in a row look like a broken link, long before either end is found lossy.
        let nodes = roster.up().filter(|it| is_there(it.process()));
        let losses = nodes.map(|it| it.report.links.lossy_peers as usize).max().unwrap_or(0);
        let was_blamed = blamed_before.contains(machine);
        (unfit.contains(machine), losses >= COPIES, blame, was_blamed, losses, cheapness, !leads)
    });
    let sequencer =
        cluster_state.generation.as_ref().and_then(|it| roster.get(&it.sequencer.address));
    let slow_logs = sequencer.map_or(&[][..], |sequencer| &sequencer.report.slow_logs);
    let problem = |member: &Member| {
        let Process { address, machine, .. } = member.process();
        if !blamed.contains(&machine) {
            let is_slow = slow_logs.contains(address).then_some(Problem::SlowLog);
            let own = verdicts::own_problem(&member.report, limits);
            // `SlowLog` outranks `Stalls`, for which alone a fourth log is not replaced.
            let is_narrow = member.report.has_narrow_link.then_some(Problem::NarrowLink);
            return own.filter(|&it| it != Problem::Stalls).or(is_slow).or(own).or(is_narrow);
        }
        // With fewer than three broken links, the two machines at the other ends may be the bad ones.
        let is_cut_off = edges.iter().filter(|edge| edge.contains(&machine)).count() >= COPIES;
        match member.report.links.is_lossy {
            _ if is_cut_off => Some(Problem::Unreachable),
            // A few losses in a row look like a broken link, also those that load causes.
            true if verdicts::loses_packets(&member.report.links, limits) => {
                Some(Problem::PacketLoss)
            }
            true => verdicts::own_problem(&member.report, limits),
            false => Some(Problem::BrokenLinks),
        }
    };
    roster.up().filter_map(|it| Some((it.process().address.clone(), problem(it)?))).collect()
}

/// Those whose links should be tested as closely as a role holder's.
fn suspects(roster: &Roster) -> Vec<Process> {
    let blame = |member: &Member| roster.probations.blame_of(&member.process().machine);
    let mut up: Vec<_> =
        roster.up().filter(|it| blame(it) > 0 || it.report.links.has_lost_packets).collect();
    up.sort_by_key(|member| (member.problem.is_none(), blame(member) == 0));
    let up = up.into_iter().map(Member::process).take(SUSPECTS_MAX);
    // The next controller may add these to the known nodes, so none is where a node has moved from.
    let missing = roster.missing().filter(|it| roster.is_expected(&it.address));
    up.chain(missing.take(SUSPECTS_MAX)).cloned().collect()
}
