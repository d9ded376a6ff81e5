//! What, if anything, should change in the record now.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_protocol::{
    Address, Configuration, Generation, Process, Record, limits::COPIES,
    messages::control::Configure, status::NodeClass,
};
use ledgerline_runtime::probe;

use super::{
    Controller,
    placement::Placement,
    roster::{Health, Member, Roster},
};

const ROLES_MAX: u32 = 256;
/// Resolvers' ranges are cut anew when the busiest has this much work, and nearly all there is
/// or twice its share.
const RESOLVER_BUSY_RANGES_PER_SECOND: u64 = 300_000;
const RECUT_INTERVAL: Duration = Duration::from_secs(10);
/// In a famine, roles would otherwise chase whichever nodes are well at the moment.
const FAMINE_MOVE_INTERVAL: Duration = Duration::from_secs(60);

/// A reason to recover.
pub struct Cause {
    pub reason: String,
    /// Set if this rests on a timeout, and so may be a false alarm.
    pub accused: Option<Process>,
    /// Set if it rests on a complaint.
    pub accuser: Option<Address>,
}

impl Cause {
    fn certain(reason: impl Into<String>) -> Self {
        Self { reason: reason.into(), accused: None, accuser: None }
    }
}

impl Controller {
    pub(super) fn cause_to_recover(&self, record: &Record) -> Option<Cause> {
        let Some(generation) = &record.generation else {
            return Some(Cause::certain("the cluster is new"));
        };
        let failure = self.roster.read(|roster| failure(roster, generation));
        // Beside a failure, a complaint most likely names only an effect, and is dropped.
        let complaint = self.complaint.take();
        failure
            .or_else(|| self.judge(complaint?, record, generation))
            .or_else(|| self.improvement(record, generation).map(Cause::certain))
    }

    /// Why a generation in which nothing has failed is worth replacing, if it is.
    fn improvement(&self, record: &Record, generation: &Generation) -> Option<&'static str> {
        let (better, now) = (self.placement(record)?, self.host.runtime.now());
        let must_sit_still = self.must_sit_still();
        self.roster.read(|roster| {
            if generation.processes().any(|process| roster.health(process) != Health::Up) {
                return None;
            }
            let current = Placement::of(generation);
            let (old, new) = (current.flaws(roster, record), better.flaws(roster, record));
            let (before, after) = (current.processes(), better.processes());
            let is_risky = after.difference(&before).any(|process| !roster.is_trusted(process));
            let is_starved = |p: &&Process| roster.get(&p.address).is_some_and(Member::is_starved);
            if new.unwelcome < old.unwelcome {
                Some("a node with a role is leaving or excluded")
            } else if must_sit_still && new.full_logs >= old.full_logs {
                None
            } else if before.iter().any(is_starved) && after.iter().all(|p| roster.is_thriving(p)) {
                probe("controller: moving roles off a starved node");
                Some("a node with a role is starved of processor time")
            } else if !roster.has_settled(now) || is_risky && new.full_logs >= old.full_logs {
                None
            } else if new < old {
                Some("the roles can be placed better")
            } else {
                let rested = now - self.last_recovery.get() > RECUT_INTERVAL;
                let mut seats = better.resolvers.iter().zip(&generation.resolvers);
                let recut = seats.any(|(new, old)| new.begin != old.begin);
                (rested && recut && new == old && resolvers_are_lopsided(roster, generation))
                    .then_some("one resolver has most of the work")
            }
        })
    }

    /// Whether there is a famine or a run of false alarms, and roles have moved too lately to move again by choice.
    pub(super) fn must_sit_still(&self) -> bool {
        self.host.runtime.now() - self.last_recovery.get() < FAMINE_MOVE_INTERVAL
            && (self.roster.read(Roster::is_famine) || self.patience.borrow().is_tried())
    }

    /// Whether this controller is starved, and a coordinator that is not would take over. In a
    /// large cluster the office itself is what makes a node wait for a crowded machine's
    /// processors, and an election would only add to the crowd.
    pub(super) fn should_make_way(&self, record: &Record) -> bool {
        self.host.starvation.get().is_severe()
            && !self.is_cluster_large()
            && !self.must_sit_still()
            && self.roster.read(|roster| {
                let members = record.coordinators.members.iter();
                let thriving = members.filter(|member| roster.is_thriving(member));
                thriving.count() >= record.coordinators.majority()
            })
    }

    /// Forgets the retired logs whose batches are all trimmed.
    pub(super) fn without_trimmed(&self, record: &Record) -> Option<Record> {
        let successors = record.log_sets().skip(1);
        let spent = successors.take_while(|next| next.first.previous() <= self.trim.get()).count();
        (spent > 0).then(|| Record { retired: record.retired[spent..].to_vec(), ..record.clone() })
    }
}

fn failure(roster: &Roster, generation: &Generation) -> Option<Cause> {
    if let Some(gone) = generation.processes().find(|p| roster.health(p) == Health::Gone) {
        let reason = format!("{} is down or has restarted", gone.address);
        return Some(Cause { reason, accused: Some(gone.clone()), accuser: None });
    }
    generation.logs.teams.iter().flatten().find_map(|log| {
        let error = roster.get(&log.address)?.report.disk_error.as_ref()?;
        Some(Cause::certain(format!("{} cannot use its disk: {error}", log.address)))
    })
}

fn resolvers_are_lopsided(roster: &Roster, generation: &Generation) -> bool {
    let report = |process: &Process| roster.get(&process.address)?.report.resolver.as_ref();
    let reports = generation.resolvers.iter().filter_map(|seat| report(&seat.process));
    let work: Vec<_> = reports.map(|report| report.ranges_per_second).collect();
    let (busiest, total) = (work.iter().max().copied().unwrap_or(0), work.iter().sum::<u64>());
    let share_max = (2.0 / work.len() as f64).min(0.85);
    work.len() > 1
        && busiest > RESOLVER_BUSY_RANGES_PER_SECOND
        && busiest as f64 > total as f64 * share_max
}

/// The configuration after an operator's change, or the reason to refuse it.
pub fn configured(
    roster: &Roster,
    old: &Configuration,
    change: Configure,
) -> Result<Configuration, String> {
    let mut new = old.clone();
    let count = |count: Option<u32>| match count {
        Some(0) => Err("there must be at least one".to_string()),
        Some(count) if count > ROLES_MAX => Err(format!("there can be at most {ROLES_MAX}")),
        _ => Ok(count),
    };
    match change {
        Configure::Proxies(proxies) => new.proxies = count(proxies)?,
        Configure::Resolvers(resolvers) => new.resolvers = count(resolvers)?,
        Configure::LogTeams(teams) => new.log_teams = count(teams)?,
        Configure::Include(machines) => new.excluded.retain(|machine| !machines.contains(machine)),
        Configure::Exclude(machines) => {
            new.excluded.extend(machines);
            new.excluded.sort();
            new.excluded.dedup();
            let stores = |m: &&Member| m.info.class != NodeClass::Pipeline && !m.is_unwelcome(&new);
            let left: BTreeSet<_> =
                roster.up().filter(stores).map(|m| &m.process().machine).collect();
            if left.len() < COPIES {
                return Err(format!(
                    "that would leave {} machines up to hold data, and three copies need three: \
                     add machines first",
                    left.len()
                ));
            }
        }
    }
    Ok(new)
}
