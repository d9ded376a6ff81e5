//! When to begin a recovery: after a failure, after a complaint, or to place the roles better. Also
//! the cluster state's lesser changes: its configuration, and forgetting retired logs.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_host::health::probation;
use ledgerline_protocol::{
    Address, ClusterState, Configuration, Generation, Process,
    limits::{COPIES, ROLES_MAX},
    messages::control::Configure,
    status::{NodeClass, Problem},
};
use ledgerline_runtime::probe;

use super::{
    placement::Placement,
    roster::{Health, Member, Roster},
    state::Controller,
};

/// Where the failure timeout has had to grow, recoveries are slow too. So an optional one waits, from
/// the last, for this many times that growth. To move roles off a node with a problem is optional
/// only while most machines are slow, so there only the present counts.
const REST_PER_TIMEOUT_GROWTH: u32 = 20;

impl Controller {
    pub(super) fn reason_to_recover(&self, cluster_state: &ClusterState) -> Option<String> {
        let Some(generation) = &cluster_state.generation else {
            return Some("the cluster is new".into());
        };
        let failure = self.roster.read(|roster| failure(roster, generation));
        // Beside a failure, a complaint most likely names only an effect, and is dropped.
        let complaint = self.complaint.take().filter(|it| it.generation == generation.id());
        failure
            .or_else(|| Some(self.judge(complaint?)))
            .or_else(|| {
                self.news_of_peer(cluster_state).map(|_| "the other site has failed over".into())
            })
            .or_else(|| self.improvement(cluster_state, generation))
    }

    /// Why a generation in which nothing has failed is worth replacing, if it is.
    fn improvement(&self, cluster_state: &ClusterState, generation: &Generation) -> Option<String> {
        let improvable_since = self.improvable_since.take();
        let (better, now) = (self.placement(cluster_state)?, self.host.runtime.now());
        let is_rested_for = |timeout: Duration| {
            let growth = timeout.saturating_sub(self.least_timeout());
            now - self.last_recovery.get() >= growth * REST_PER_TIMEOUT_GROWTH
        };
        let may_avoid = is_rested_for(self.assessment.borrow().present_timeout);
        // Even if verdicts go back and forth, each generation gets time to commit.
        let has_just_recovered = self.has_recovered_within(self.host.settings.failure_timeout);
        self.roster.read(|roster| {
            if generation.processes().any(|process| roster.health(process) != Health::Up) {
                return None;
            }
            let current = Placement::of(generation);
            let (old, new) =
                (current.flaws(roster, cluster_state), better.flaws(roster, cluster_state));
            let (before, after) = (current.processes(), better.processes());
            let is_risky = after.difference(&before).any(|process| !roster.is_trusted(process));
            let avoided = problem_avoided(roster, &current, &better);
            // That takes no recovery, and placements of different shapes do not compare.
            let Configuration { proxies, resolvers, .. } = cluster_state.configuration;
            let is_front_changing = better.teams.len() == current.teams.len()
                && (proxies.is_none() && better.proxies.len() != current.proxies.len()
                    || resolvers.is_none() && better.resolvers.len() != current.resolvers.len());
            // Clients may be unable to commit at all, so this cannot wait for a rest.
            let is_urgent = matches!(avoided, Some((_, Problem::Unreachable)));
            if new.draining < old.draining {
                Some("a node with a role is leaving or excluded".into())
            } else if new.hideable_teams < old.hideable_teams {
                Some("three logs are on nodes whose volumes may not be mounted".into())
            } else if has_just_recovered {
                None
            } else if new.full_logs < old.full_logs && new < old {
                Some("a log's disk is nearly full".into())
            } else if let Some((node, problem)) = avoided.filter(|_| may_avoid || is_urgent) {
                probe("controller: moving roles off a node with a problem");
                Some(format!("{node} {problem}"))
            } else if !is_rested_for(self.failure_timeout())
                || !roster.has_settled(now)
                || is_risky
                || is_front_changing
            {
                None
            } else if new < old {
                // Machines that failed together return one by one, and one recovery should do for all.
                let since = improvable_since.unwrap_or(now);
                let waits = now - since < 2 * probation::TERM && self.is_any_returning(roster);
                self.improvable_since.set(waits.then_some(since));
                (!waits).then(|| self.unless_put_off(roster, "the roles can be placed better"))?
            } else {
                None
            }
        })
    }

    /// Whether some node is up and has no problem, but is not ready for a role yet.
    fn is_any_returning(&self, roster: &Roster) -> bool {
        let (timeout, now) = (self.failure_timeout(), self.host.runtime.now());
        roster
            .up()
            .filter(|member| member.problem.is_none())
            .any(|member| !roster.is_trusted(member.process()) || member.is_absent(timeout, now))
    }

    /// Records the zones that a new controller must know before it can read the list of known nodes.
    pub(super) fn with_shared_zones(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let shared_zones = self.roster.read(Roster::shared_zones)?;
        (shared_zones != cluster_state.shared_zones)
            .then(|| ClusterState { shared_zones, ..cluster_state.clone() })
    }

    /// Forgets the retired logs whose batches are all trimmed.
    pub(super) fn without_trimmed(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let successors = cluster_state.log_sets().skip(1);
        let spent = successors.take_while(|next| next.first.previous() <= self.trim.get()).count();
        (spent > 0).then(|| ClusterState {
            retired: cluster_state.retired[spent..].to_vec(),
            ..cluster_state.clone()
        })
    }
}

fn failure(roster: &Roster, generation: &Generation) -> Option<String> {
    if let Some(gone) = generation.processes().find(|p| roster.health(p) == Health::Gone) {
        return Some(format!("{} is down or has restarted", gone.address));
    }
    generation.logs.teams.iter().flatten().find_map(|log| {
        let error = roster.log_disk_error(roster.get(&log.address)?)?;
        Some(format!("{} cannot use its disk: {error}", log.address))
    })
}

/// The node with the worst problem that would lose a role, if fewer roles in all would be on such nodes.
fn problem_avoided<'a>(
    roster: &Roster,
    current: &'a Placement,
    better: &'a Placement,
) -> Option<(&'a Address, Problem)> {
    let troubled = |placement: &'a Placement| -> Vec<_> {
        let problem = |it: &'a Process| {
            Some((&it.address, roster.problem_to_avoid(roster.get(&it.address)?)?))
        };
        let teams = placement.teams.iter().flat_map(|team| {
            let troubled = Vec::from_iter(team.iter().filter_map(problem));
            // Three logs are enough. If the fourth is mostly late, that will become its problem, unless the cause is
            // a host that withholds processor time: that comes and goes on all machines.
            let is_harmless = team.len() > COPIES
                && match troubled[..] {
                    [(_, Problem::Stalls)] => true,
                    [(log, Problem::SlowLog)] => roster.get(log).is_some_and(Member::is_held_back),
                    _ => false,
                };
            troubled.into_iter().filter(move |_| !is_harmless)
        });
        teams.chain(placement.front().filter_map(problem)).collect()
    };
    let (before, after) = (troubled(current), troubled(better));
    let relieved = before.iter().min_by_key(|role| (after.contains(role), role.1));
    relieved.copied().filter(|_| after.len() < before.len())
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
        Some(count) if count as usize > ROLES_MAX => {
            Err(format!("there can be at most {ROLES_MAX}"))
        }
        _ => Ok(count),
    };
    match change {
        Configure::Proxies(proxies) => new.proxies = count(proxies)?,
        Configure::Resolvers(resolvers) => new.resolvers = count(resolvers)?,
        Configure::LogTeams(teams) => new.log_teams = count(teams)?,
        Configure::Include(machines) => new.excluded.retain(|machine| !machines.contains(machine)),
        Configure::Lock { is_import, .. }
            if old.site.iter().any(|it| it.is_paired() && !is_import) =>
        {
            return Err("a cluster that has a standby, or is one, cannot be restored into".into());
        }
        Configure::Site(_) => unreachable!("it changes only with a recovery"),
        Configure::Lock { id, range, present, .. } => new.locks.add(id, range, present)?,
        Configure::Unlock { id, at } => new.locks.lift(id, at),
        Configure::Finalize(_) => unreachable!("the cluster version is not configuration"),
        Configure::Exclude(machines) => {
            new.excluded.extend(machines);
            new.excluded.sort();
            new.excluded.dedup();
            let stores = |m: &&Member| m.info.class != NodeClass::Pipeline && !m.is_draining(&new);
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
