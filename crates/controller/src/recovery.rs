//! Replacing one generation by the next: seal, find the end, copy the tail, swap the cluster state.
//!
//! Until the swap is chosen, nothing here can be seen by a client or by storage. So an attempt can
//! be abandoned at any point, and another, by this controller or a rival, may pick a different end.
//!
//! [`Controller::attempt`] has the steps in order, and [`ending`] the rule for the end. The logs' side
//! is in `log/src/lib.rs` and `log/src/inherit.rs`, and `node/pipeline.rs` starts the new roles.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    pin::pin,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt, TryStreamExt,
    future::{try_join, try_join_all},
    stream::{self, FuturesUnordered},
};
use ledgerline_host::{cursor::last_readable, health::probation::Charge, history};
use ledgerline_protocol::{
    Address, BatchId, BatchNumber, ClusterState, Generation, GenerationId, LogSet, Process,
    ProtocolVersion, RangeList, Run,
    limits::COPIES,
    messages::{
        Call,
        log::{
            Append, Decision, FetchBatch, Inherit, LogError, Marks, Memory, Open, Seal, SealReply,
            Stripe, Subscribe, Unserved,
        },
    },
    status::RecoveryStatus,
};
use ledgerline_runtime::{Instant, probe, race};

use super::{
    ending::{self, Ending, SealReplies},
    paxos::Deposed,
    placement::{self, Placement},
    roster::Member,
    state::Controller,
};

const RESEAL_DELAY: Duration = Duration::from_millis(50);
/// Every recovery waits for logs for a moment. Only after this long is an operator told that the
/// silent ones could be declared lost.
const ADVISE_AFTER: Duration = Duration::from_secs(1);
/// How long a log has to confirm that it lacks a batch.
const DENIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Every running node finds a new controller in this time. It is well short of what makes one resign.
const STORES_ROLL_CALL: Duration = Duration::from_millis(500);
const STORES_OPENING_MAX: Duration = Duration::from_secs(3);
const TAIL_COPIES_FOR_EACH_TEAM: usize = 16;
/// The new logs' time limit doubles with each failed attempt, up to this many failure timeouts, so
/// that an attempt succeeds in the end even if every disk is slow.
const ATTEMPT_TIMEOUTS_MAX: u32 = 32;
/// Keeps a fault that fails every attempt at once from taking a whole core.
const ATTEMPT_DELAY: Duration = Duration::from_millis(5);

/// After so many attempts have failed to get a batch, an operator is told who holds it.
const ADVISE_AFTER_TIMEOUTS: u32 = 8;

/// How long an attempt waits for the new logs. A large tail takes long, so the limit counts from the
/// last answer of any of them.
struct TimeLimit {
    timeouts: f32,
    last_answer: Cell<Instant>,
}

enum AttemptError {
    /// This node failed the attempt.
    Fault(Address, String),
    /// A new log failed to get a batch of the tail from these old logs, which may be the ones at
    /// fault.
    Tail(Vec<Address>, BatchNumber, Address, String),
    /// Nothing can be done until the cluster changes. No log has heard of the attempt.
    Waiting(String),
}

impl Controller {
    /// Replaces the generation. Gives up if too few coordinators are left, since the cluster state
    /// would be on too few disks.
    ///
    /// `finalize` also raises the cluster version, unless an obstacle to that has arisen meanwhile.
    pub(super) async fn recover(
        &self,
        reason: String,
        finalize: Option<ProtocolVersion>,
    ) -> Result<(), Deposed> {
        let cluster_state = self.cluster_state();
        tracing::warn!(generation = cluster_state.ordinal(), reason, "recovery begins");
        self.waiting_for.replace(Some(format!("a recovery, because {reason}")));
        let start = self.host.runtime.now();
        let depleted = async {
            self.host.lost.wait_until(|lost| lost.depletes(&cluster_state)).await;
            None
        };
        // There is no await between this check and the swap, which therefore has enough voters.
        let prepared = race(depleted, async { Some(self.prepare(&cluster_state).await) }).await;
        self.are_logs_lost.set(false);
        let Some((mut next, seal)) = prepared else {
            tracing::warn!("recovery is put off until there are new coordinators");
            return Ok(());
        };
        if let Some(version) = finalize.filter(|&version| self.objection_to(version).is_none()) {
            next.cluster_version = version;
        }
        let copied = self.host.runtime.now();
        let generation = next.ordinal();
        probe("controller: about to swap the cluster state");
        let is_forced = history::forced_to_end(&next) == Some(cluster_state.ordinal());
        let leap = next.generation.as_ref().filter(|_| is_forced).map(|it| it.logs.opening);
        self.change_cluster_state(next).await?;
        leap.inspect(|&leap| self.roster.update(|roster| roster.forget_dropped(leap)));

        let (copy_tail, swap) = (copied - start - seal, self.host.runtime.now() - copied);
        tracing::info!(generation, ?seal, ?copy_tail, ?swap, reason, "recovery is complete");
        self.host.metrics.recoveries.add(1);
        self.host.metrics.stages.recovery.record(seal + copy_tail + swap);
        probe("controller: recovered");
        self.note_recovery(RecoveryStatus {
            generation,
            reason,
            age: Duration::ZERO,
            seal,
            copy_tail,
            swap,
        });
        self.waiting_for.replace(None);
        Ok(())
    }

    /// Repeats [`Self::attempt`] until it succeeds. A node that fails one is put on probation.
    async fn prepare(&self, cluster_state: &ClusterState) -> (ClusterState, Duration) {
        let mut id = GenerationId {
            ordinal: cluster_state.ordinal() + 1,
            attempt: self.host.runtime.random(),
        };
        let (mut timeouts, mut suspect_logs) = (1, Vec::new());
        loop {
            let outcome = self.attempt(cluster_state, id, timeouts as f32, &suspect_logs).await;
            if let Err(AttemptError::Tail(holders, ..)) = &outcome {
                // Suspect at most two logs, the most that can be at fault. If all were suspects,
                // none would be heard first.
                suspect_logs.retain(|log| !holders.contains(log));
                suspect_logs.extend(holders.iter().filter(|_| holders.len() < COPIES).cloned());
                suspect_logs.drain(..suspect_logs.len().saturating_sub(COPIES - 1));
            }
            let advice = match &outcome {
                Err(AttemptError::Tail(holders, number, ..))
                    if timeouts >= ADVISE_AFTER_TIMEOUTS =>
                {
                    self.advice_on(cluster_state, holders, *number)
                }
                _ => String::new(),
            };
            match outcome {
                Ok(prepared) => return prepared,
                Err(AttemptError::Fault(node, fault) | AttemptError::Tail(.., node, fault)) => {
                    probe("controller: an attempt to recover failed");
                    tracing::warn!(%node, fault, "an attempt to recover has failed");
                    self.waiting_for
                        .replace(Some(format!("a recovery, but {node} {fault}{advice}")));
                    let now = self.host.runtime.now();
                    self.roster.update(|roster| roster.charge(&node, Charge::Stuck, now));
                    self.host.runtime.sleep(ATTEMPT_DELAY * timeouts).await;
                    timeouts = ATTEMPT_TIMEOUTS_MAX.min(timeouts * 2);
                    id = id.retry();
                }
                Err(AttemptError::Waiting(what)) => {
                    if self.waiting_for.replace(Some(what.clone())).as_ref() != Some(&what) {
                        tracing::error!("recovery is waiting for {what}");
                    }
                    self.host.runtime.sleep(RESEAL_DELAY).await;
                }
            }
        }
    }

    /// What to tell an operator when the `holders` of batch `number` do not hand it over.
    fn advice_on(
        &self,
        cluster_state: &ClusterState,
        holders: &[Address],
        number: BatchNumber,
    ) -> String {
        let old = cluster_state.generation.as_ref().map(|it| self.relocated(&it.logs));
        let logs = old.iter().flat_map(|old| old.teams.iter().flatten());
        let holders = Vec::from_iter(logs.filter(|log| holders.contains(&log.address)));
        match holders.len() {
            1..COPIES => format!(". {}", ledgerline_host::advice::repair_or_declare_lost(&holders)),
            _ => holders.first().map_or_else(String::new, |log| {
                format!(". It may need {}", describe_unreadable(&log.address, number))
            }),
        }
    }

    /// Prepares the next cluster state. Also says how long the sealing took.
    async fn attempt(
        &self,
        cluster_state: &ClusterState,
        id: GenerationId,
        timeouts: f32,
        suspect_logs: &[Address],
    ) -> Result<(ClusterState, Duration), AttemptError> {
        // Sealing stops the old generation for good, so first make sure that there can be a new
        // one.
        self.place(cluster_state)?;
        let start = self.host.runtime.now();
        let (old, ending) = match &cluster_state.generation {
            Some(old) => self.seal(&old.logs, suspect_logs).await.map(|it| (Some(it.0), it.1))?,
            None => (None, Ending::default()),
        };
        let old = old.as_ref();
        let seal = self.host.runtime.now() - start;
        assert!(
            old.is_none_or(|old| ending.end() >= old.opening),
            "a generation ends before it opened"
        );
        let founding = &cluster_state.founding;
        let is_forced = founding.forced_generation == Some(cluster_state.ordinal());
        let is_whole = match is_forced {
            true => self.check_no_store_is_ahead(ending.end()),
            false => self.check_nothing_lost(&ending),
        };
        self.are_logs_lost.set(is_whole.is_err());
        is_whole?;

        let Placement { sequencer, proxies, resolvers, mut teams, has_order_team } =
            self.place(cluster_state)?;
        for team in &teams {
            let machines = BTreeSet::from_iter(team.iter().map(|log| &log.machine));
            assert!(team.len() >= COPIES, "a team has too few logs to commit");
            assert_eq!(machines.len(), team.len(), "two logs of a team share a machine");
        }
        let site = self.next_site(cluster_state, ending.end().version);
        let failover =
            site.as_ref().and_then(|it| it.leap_after(cluster_state.site(), ending.end().version));
        let leap = is_forced.then(|| history::leap_after(ending.end(), founding));
        let leap = leap
            .or(failover.map(|version| BatchId { number: ending.end().number.next(), version }));
        // A standby's versions are its primary's.
        let may_reuse_versions = ending.rests_on_disks
            && site.as_ref().or(cluster_state.site()).is_none_or(|site| site.is_primary());
        let unix_time = self.host.runtime.unix_time();
        let into_run = || history::leap_into_run(cluster_state, ending.end(), unix_time);
        let leap = leap.or(may_reuse_versions.then(into_run).flatten());
        let is_standby = site.as_ref().is_some_and(|site| site.is_standby());
        teams.pop_if(|_| has_order_team && is_standby);
        let logs = LogSet {
            generation: id,
            predecessor: old.map(|old| old.generation),
            first: ending.watermark.number.next(),
            opening: leap.unwrap_or(ending.end()),
            teams,
            has_order_team: has_order_team && !is_standby,
        };
        let mut next = cluster_state.clone();
        next.founding.begin(ending.end());
        if ending.rests_on_disks && !is_forced {
            next.begin_run(Run { first_generation: id, after: ending.end() });
        }
        next.recovered_at_micros = unix_time.as_micros() as u64;
        if let Some(site) = site {
            tracing::warn!(role = ?site.role, epoch = site.epoch, from = %site.began, "the site's record changes");
            next.configuration.site = Some(site.into());
        }
        old.inspect(|old| next.retire(old, &logs));
        if old.is_none() {
            let founders = self.roster.read(placement::founders);
            next.founders =
                founders.ok_or(AttemptError::Waiting("three machines for storage".into()))?;
        }
        probe("controller: about to copy the tail");
        let limit = &TimeLimit { timeouts, last_answer: self.host.runtime.now().into() };
        try_join(self.open(&logs, limit), self.copy_tail(old, &ending, &logs, limit)).await?;
        if let Some(batch_id) = leap {
            self.append_empty(batch_id, ending.watermark, &logs, limit).await?;
        }
        next.generation =
            Some(Generation { sequencer, proxies, resolvers, logs, dismissed: Vec::new() });
        Ok((next, seal))
    }

    fn place(&self, cluster_state: &ClusterState) -> Result<Placement, AttemptError> {
        self.placement(cluster_state).ok_or_else(|| {
            let trouble = self.roster.read(|roster| roster.describe_unusable());
            AttemptError::Waiting(format!(
                "three machines that are up and can write their disks{trouble}"
            ))
        })
    }

    /// Seals every log that can be reached, until each team has a witness (see [`ending`]).
    ///
    /// The `suspect_logs` failed to hand over a batch in an earlier attempt. They are asked last, so
    /// that a batch which only they hold is left out if it can be.
    ///
    /// Also returns the logs, at the addresses where they were found.
    async fn seal(
        &self,
        named: &LogSet,
        suspect_logs: &[Address],
    ) -> Result<(LogSet, Ending), AttemptError> {
        let waited_for = self.waiting_for.borrow().clone();
        let (logs, ending) = loop {
            let logs = self.relocated(named);
            let moved = async {
                while self.relocated(named) == logs {
                    self.host.runtime.sleep(RESEAL_DELAY).await;
                }
                None
            };
            let gathered = async { Some(self.gather_seal_replies(&logs, suspect_logs).await) };
            let ending = race(gathered, moved).await;
            // The last reply may have shown that a log which has moved is in another's place.
            if let Some(ending) = ending.filter(|_| self.relocated(named) == logs) {
                break (logs, ending);
            }
        };
        self.surveyed.borrow_mut().blank.clear();
        self.waiting_for.replace(waited_for);
        ending.map(|ending| (logs, ending)).ok_or_else(|| {
            self.are_logs_lost.set(true);
            AttemptError::Waiting(
                "a log's disk: three logs of a team have come back without their data, which \
                 is more than the cluster can survive. Put one of those disks back. If they are \
                 gone for good, see `ledgerline force-recover`"
                    .into(),
            )
        })
    }

    /// Gathers the logs' seal replies until they decide the ending. `None` if all have answered and
    /// some team still has no witness, unless an operator has accepted that.
    async fn gather_seal_replies(&self, logs: &LogSet, suspect_logs: &[Address]) -> Option<Ending> {
        let decisions = RefCell::new(Vec::<Decision>::new());
        let ask = async |(team, member): (usize, usize)| {
            let mut decisions = decisions.borrow().clone();
            decisions.retain(|it| logs.team_of(it.batch_id.number) == team);
            let seal = Seal { generation: logs.generation, team, decisions };
            let log = &logs.teams[team][member];
            if suspect_logs.contains(&log.address) {
                // Its reply would list a batch that it cannot read, and fail this attempt too.
                if self.host.lost.read(|lost| lost.has_log(log)) {
                    return (team, member, SealReply::BLANK);
                }
                self.host.runtime.sleep(self.timeouts(1.0)).await;
            }
            (team, member, self.seal_reply(log, &seal).await)
        };
        let members = logs.teams.iter().enumerate();
        let places = members.flat_map(|(team, logs)| (0..logs.len()).map(move |at| (team, at)));
        let ask_all = || {
            let teams = Vec::from_iter(logs.teams.iter().map(|team| vec![None; team.len()]));
            (FuturesUnordered::from_iter(places.clone().map(&ask)), teams)
        };
        let must_ask_again = async |teams: &[SealReplies], ending: &Ending| {
            let Some(order_team) = logs.order_team() else { return false };
            let (unmade, next) = (ending::unmade(teams, ending), ending.end().number.next());
            // Once is enough, since the first witness has every decision that was committed.
            let is_new = decisions.borrow().is_empty() && !unmade.is_empty();
            let unread =
                |team: usize| Some(&logs.teams[team][ending::unread_member(&teams[team])?]);
            let unread = unread(order_team).or(unread(logs.team_of(next)).filter(|_| !is_new));
            if let Some(log) = unread {
                self.waiting_for.replace(Some(describe_unreadable(&log.address, next)));
                self.host.runtime.sleep(RESEAL_DELAY).await;
                decisions.take();
            } else if is_new {
                probe("controller: sealed the logs again, with the order team's decisions");
                decisions.replace(unmade);
            }
            is_new || unread.is_some()
        };
        let (mut answers, mut teams) = ask_all();
        loop {
            let answer = self.host.runtime.timeout(ADVISE_AFTER, answers.next()).await;
            let Ok(answer) = answer else {
                self.waiting_for.replace(Some(self.describe_silent(logs, &teams)));
                self.are_logs_lost.set(teams.iter().any(ending::is_quorum_lost));
                continue;
            };
            let Some((team, member, seal_reply)) = answer else {
                let forced = self.cluster_state().founding.forced_generation;
                if forced != Some(logs.generation.ordinal) {
                    return None;
                }
                let held = ending::of_what_is_held(logs, &teams);
                if must_ask_again(&teams, &held).await {
                    (answers, teams) = ask_all();
                    continue;
                }
                self.await_stores().await;
                self.wait_for_unread_tail(logs, &teams, &held).boxed_local().await?;
                return self.end_before_gap(logs, &teams, held).boxed_local().await;
            };
            teams[team][member] = Some(seal_reply);
            if let Some(ending) = ending::decide(logs, &teams) {
                if must_ask_again(&teams, &ending).await {
                    (answers, teams) = ask_all();
                    continue;
                }
                if self.wait_for_unread_tail(logs, &teams, &ending).boxed_local().await.is_none() {
                    self.host.runtime.sleep(RESEAL_DELAY).await;
                    decisions.take();
                    (answers, teams) = ask_all();
                    continue;
                }
                let unbroken = |t: &SealReply| t.memory == Memory::Unbroken;
                if teams.iter().any(|team| !team.iter().flatten().any(unbroken)) {
                    probe("controller: a team of restarted logs was a witness");
                }
                if ending.rests_on_disks {
                    self.await_stores().await;
                }
                return Some(ending);
            }
        }
    }

    async fn seal_reply(&self, log: &Process, seal: &Seal) -> SealReply {
        let answered = async {
            loop {
                match self.host.control_rpc.call(&log.address, seal).await {
                    Ok(seal_reply) => {
                        if seal_reply.memory == Memory::Blank {
                            let blank = (seal.generation, log.address.clone());
                            self.surveyed.borrow_mut().blank.insert(blank);
                        }
                        return seal_reply;
                    }
                    Err(_) => self.host.runtime.sleep(RESEAL_DELAY).await,
                }
            }
        };
        let declared_lost = async {
            self.host.lost.wait_until(|lost| lost.has_log(log)).await;
            // If the operator was wrong and the log answers, its reply is better than a blank one.
            self.host.runtime.sleep(self.failure_timeout()).await;
            probe("controller: did without a lost log");
            SealReply::BLANK
        };
        race(answered, declared_lost).await
    }

    /// If the logs' disks have all gone back in time, only a store can tell. None can be insisted on,
    /// but those that are running get the time to find this controller, and to open their engines.
    async fn await_stores(&self) {
        let runtime = &self.host.runtime;
        // Only the first wait is excused, or attempts that keep failing could keep it in office.
        let is_first = self.excused_until.get().is_none();
        let excuse = |until| is_first.then(|| self.excused_until.set(Some(until)));
        excuse(runtime.now() + STORES_ROLL_CALL + STORES_OPENING_MAX);
        runtime.sleep_patiently((self.elected + STORES_ROLL_CALL) - runtime.now()).await;
        let is_opening = |it: &Member| it.report.is_opening_store && it.report.disk_error.is_none();
        let opened = self.roster.wait_until(|roster| !roster.up().any(is_opening));
        _ = runtime.timeout(STORES_OPENING_MAX, opened).await;
        self.await_word_of_peer().await;
        excuse(runtime.now());
    }

    /// Failures beyond what the cluster is built for must stop it, not shorten its history.
    fn check_nothing_lost(&self, ending: &Ending) -> Result<(), AttemptError> {
        if let Some(wanted) = self.describe_later_runs().filter(|_| ending.rests_on_disks) {
            return Err(AttemptError::Waiting(wanted));
        }
        let end = ending.end();
        let seen = self.roster.read(|roster| {
            // A store that is ahead of unbroken logs is of another run.
            let stores = roster.members().filter(|_| ending.rests_on_disks);
            stores.filter_map(applied).fold(roster.highest_watermark(), BatchId::max)
        });
        if seen <= end {
            return Ok(());
        }
        Err(AttemptError::Waiting(format!(
            "a log's disk: the logs end at batch {}, but batch {} was committed, so more disks were \
             lost or put back in time than the cluster can survive. Restore the newest of them. If they \
             are gone for good, see `ledgerline force-recover`",
            end.number, seen.number
        )))
    }

    /// A forced recovery may drop commits. But a store that has them would be given up, and it may be
    /// the last copy of its shards, so that is left to an operator.
    fn check_no_store_is_ahead(&self, end: BatchId) -> Result<(), AttemptError> {
        let ahead = self.roster.read(|roster| {
            let ahead = roster.up().filter(|member| applied(member) > Some(end));
            Vec::from_iter(ahead.map(|member| member.process().address.as_str())).join(", ")
        });
        if ahead.is_empty() {
            return Ok(());
        }
        Err(AttemptError::Waiting(format!(
            "a log's disk: the logs that are left end at batch {}, but the stores on {ahead} have \
             later ones, and cannot go back. Put a log's disk back, or stop those nodes to go on \
             without their copies",
            end.number
        )))
    }

    /// The last log of a team may lack a batch that its teammates committed without it. No store can
    /// pass that batch, or the commit of its chunks, so the generation must end before it. `None` if the logs
    /// must be sealed again.
    async fn end_before_gap(
        &self,
        logs: &LogSet,
        teams: &[SealReplies],
        mut ending: Ending,
    ) -> Option<Ending> {
        let watermark = ending.watermark;
        if watermark == logs.opening {
            return Some(ending);
        }
        loop {
            let furthest = self.roster.read(|roster| roster.up().filter_map(applied).max());
            let furthest = furthest.filter(|&it| it > BatchId::ORIGIN);
            if let Some(wanted) = furthest.and_then(|it| self.describe_silent_retired(it)) {
                self.waiting_for.replace(Some(wanted));
            } else if let Some(furthest) = furthest
                && let Some((end, wanted)) =
                    last_readable(&self.host, furthest, ending.end().number).await
            {
                // Some log has each batch of the tail, but a commit there may need earlier ones.
                if end < logs.opening || wanted > watermark.number {
                    return Some(ending);
                }
                let denials = self.denials(logs, teams, logs.team_of(wanted), wanted).await?;
                let Some((log, _)) = denials.iter().find(|it| it.1 == Unserved::Unreadable) else {
                    probe("controller: a forced recovery ended before a batch that no log had");
                    ending.watermark = watermark.min(end);
                    ending.tail.retain(|(batch_id, _)| *batch_id <= end);
                    return Some(ending);
                };
                self.waiting_for.replace(Some(describe_unreadable(log, wanted)));
            } else {
                self.waiting_for.replace(Some("a node with a recent store: start one".into()));
            }
            self.host.runtime.sleep(RESEAL_DELAY).await;
        }
    }

    /// The retired logs that a store at `position` needs, if all are down. A cursor would wait for ever.
    fn describe_silent_retired(&self, position: BatchId) -> Option<String> {
        let cluster_state = self.cluster_state();
        let is_up = |at: &Address| self.roster.read(|it| it.get(at).is_some_and(Member::is_up));
        let team = cluster_state.silent_retired_team(position.number, is_up)?;
        Some(format!(
            "the earlier logs at {}, which have commits that the stores lack: start one of those, \
             or a node with a more recent store",
            Vec::from_iter(team.iter().map(|log| log.address.as_str())).join(", ")
        ))
    }

    /// A log's last batches may lie in blocks that it could not read at its start, and its seal reply then
    /// leaves them out. So this waits while such logs and the blank ones are enough to have acknowledged
    /// the next batch. `None` if the logs must be sealed again.
    async fn wait_for_unread_tail(
        &self,
        logs: &LogSet,
        teams: &[SealReplies],
        held: &Ending,
    ) -> Option<()> {
        let next = held.end().number.next();
        let team = logs.team_of(next);
        while !ending::has_unbroken_witness(&teams[team]) {
            let mut unreadable = self.denials(logs, teams, team, next).await?;
            unreadable.retain(|(_, why)| *why == Unserved::Unreadable);
            let is_in_doubt = |log: &Process, said: &SealReply| match said.memory {
                Memory::Unbroken => false,
                Memory::FromDisk => unreadable.iter().any(|it| it.0 == log.address),
                Memory::Blank => true,
            };
            // Without an unbroken witness, all have answered.
            let replies = logs.teams[team].iter().zip(teams[team].iter().flatten());
            let in_doubt = replies.filter(|(log, said)| is_in_doubt(log, said)).count();
            let Some((log, _)) = unreadable.first().filter(|_| in_doubt >= COPIES) else { break };
            self.waiting_for.replace(Some(describe_unreadable(log, next)));
            self.host.runtime.sleep(RESEAL_DELAY).await;
        }
        Some(())
    }

    /// Why each log of the `team` that may have batch `number` does not serve it. `None` unless all say so themselves:
    /// a cursor also gives up if only the blank ones refuse, while the others are out of reach.
    async fn denials(
        &self,
        logs: &LogSet,
        teams: &[SealReplies],
        team: usize,
        number: BatchNumber,
    ) -> Option<Vec<(Address, Unserved)>> {
        let (generation, ranges) = (logs.generation, RangeList::default());
        let request = Subscribe { generation, team, from: number, last: Some(number), ranges };
        let mut denials = Vec::new();
        for (log, said) in logs.teams[team].iter().zip(&teams[team]) {
            let is_blank = said.as_ref().is_some_and(|said| said.memory == Memory::Blank);
            if is_blank && self.host.lost.read(|lost| lost.has_log(log)) {
                continue;
            }
            let mut replies = self.host.rpc.stream(&log.address, &request);
            let reply = self.host.runtime.timeout(DENIAL_TIMEOUT, replies.next()).await;
            let why = match reply {
                Ok(Ok(reply)) => reply.err()?,
                // A log that is silent but answers a ping is waiting for its disk.
                _ => {
                    let ping = self.host.rpc.peer(&log.address).ping();
                    self.host.runtime.timeout(DENIAL_TIMEOUT, ping).await.ok()?.ok()?;
                    Unserved::Unreadable
                }
            };
            denials.push((log.address.clone(), why));
        }
        Some(denials)
    }

    async fn open(&self, logs: &LogSet, limit: &TimeLimit) -> Result<(), AttemptError> {
        let opened = Stripe::all_of(logs).flat_map(|stripe| {
            let team = &logs.teams[stripe.team()];
            let open =
                move |log: &Process| Open { boot: log.boot, stripe, spools: logs.has_order_team };
            team.iter().map(move |log| self.call_log(log, &open(log), limit))
        });
        try_join_all(opened).await.map(drop)
    }

    /// Requests to one node arrive in order, so this need not wait for [`Self::open`] to finish.
    async fn copy_tail(
        &self,
        old: Option<&LogSet>,
        ending: &Ending,
        new: &LogSet,
        limit: &TimeLimit,
    ) -> Result<(), AttemptError> {
        let Some(old) = old else { return Ok(()) };
        let copy = |(batch_id, holders): &(BatchId, Vec<usize>)| {
            probe("controller: copied a batch of the tail");
            let old_team = &old.teams[old.team_of(batch_id.number)];
            let mut holders: Vec<_> =
                holders.iter().map(|&i| old_team[i].address.clone()).collect();
            let first = self.host.runtime.random_below(holders.len());
            holders.rotate_left(first);
            let inherit = Inherit {
                generation: new.generation,
                watermark: ending.watermark,
                batch: FetchBatch { generation: old.generation, number: batch_id.number },
                holders,
                time_limit: self.timeouts(limit.timeouts) / COPIES as u32,
            };
            let team = &new.teams[new.team_of(batch_id.number)];
            let copied = try_join_all(team.iter().map(|log| self.call_log(log, &inherit, limit)));
            copied.map_ok(drop).map_err(move |error| match error {
                AttemptError::Fault(log, fault) => {
                    AttemptError::Tail(inherit.holders, inherit.batch.number, log, fault)
                }
                other => other,
            })
        };
        stream::iter(&ending.tail)
            .map(copy)
            .buffer_unordered(TAIL_COPIES_FOR_EACH_TEAM * new.teams.len())
            .try_collect()
            .await
    }

    /// Adds a batch of no transactions to the new logs' tail.
    async fn append_empty(
        &self,
        batch_id: BatchId,
        watermark: BatchId,
        logs: &LogSet,
        limit: &TimeLimit,
    ) -> Result<(), AttemptError> {
        let decision = Decision { batch_id, payloads: Vec::new(), aborted: Vec::new() };
        let append = Append { generation: logs.generation, marks: Marks::at(watermark), decision };
        let team = &logs.teams[logs.team_of(batch_id.number)];
        try_join_all(team.iter().map(|log| self.call_log(log, &append, limit))).await.map(drop)
    }

    /// Sends at once, and waits for the log to have made it durable.
    fn call_log<'a, R: Call<Reply = Result<(), LogError>>>(
        &'a self,
        log: &'a Process,
        request: &R,
        limit: &'a TimeLimit,
    ) -> impl Future<Output = Result<(), AttemptError>> + use<'a, R> {
        let reply = self.host.control_rpc.call(&log.address, request);
        async move {
            let (runtime, mut reply) = (&self.host.runtime, pin!(reply));
            let (mut silence, mut silence_max) = (Duration::ZERO, self.timeouts(limit.timeouts));
            let fault = loop {
                // A failure timeout that has grown may shrink meanwhile, since nothing commits.
                silence_max = silence_max.min(self.timeouts(limit.timeouts));
                if silence >= silence_max {
                    break format!("did not answer within {silence_max:?}");
                }
                let least = self.least_timeout().mul_f32(limit.timeouts);
                let (began, wait) = (runtime.now(), least.min(silence_max - silence));
                match runtime.patiently(wait, &mut reply).await {
                    Ok(Ok(Ok(()))) => {
                        limit.last_answer.set(runtime.now());
                        return Ok(());
                    }
                    Ok(Ok(Err(error))) => break error.to_string(),
                    Ok(Err(error)) => break error.to_string(),
                    Err(_) if limit.last_answer.get() > began => {
                        silence = runtime.now() - limit.last_answer.get();
                    }
                    Err(_) => silence += wait,
                }
            };
            Err(AttemptError::Fault(log.address.clone(), fault))
        }
    }

    fn describe_silent(&self, logs: &LogSet, teams: &[SealReplies]) -> String {
        let lacking = logs.teams.iter().zip(teams).filter(|(_, team)| !ending::has_witness(team));
        let silent = lacking.flat_map(|(members, team)| members.iter().zip(team));
        let silent = silent.filter(|(_, said)| said.is_none()).map(|(log, _)| log);
        let (failed, absent): (Vec<_>, Vec<_>) = silent.partition(|log| {
            let has_failed = |it: &Member| it.is_up() && it.report.disk_error.is_some();
            self.roster.read(|roster| roster.get(&log.address).is_some_and(has_failed))
        });
        let advice = match absent.is_empty() {
            true => ledgerline_host::advice::repair_or_declare_lost(&failed),
            false => ledgerline_host::advice::start_or_declare_lost(&absent),
        };
        format!("the logs that may hold the last commits. {advice}")
    }
}

/// The last batch that the member's store has applied.
fn applied(member: &Member) -> Option<BatchId> {
    member.report.storage.as_ref().map(|storage| storage.applied)
}

fn describe_unreadable(log: &Address, number: BatchNumber) -> String {
    format!(
        "the disk of {log} to read batch {number}, which no other log has. If the disk works again, \
         restart that node. If it never will, copy what can be read of its folder to another disk"
    )
}
