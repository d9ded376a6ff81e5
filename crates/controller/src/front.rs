//! Changing a generation's proxies and resolvers as the load changes, without a recovery.
//!
//! The controller only names them in the cluster state. Each node starts the roles that name it, and
//! the sequencer [hands the key ranges over](ledgerline_protocol::routing). An operator's counts are
//! left to a recovery, which can place every role anew.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    ClusterState, Generation, Process, ResolverPartition, status::NodeClass,
};
use ledgerline_runtime::{Instant, provoke};

use super::{
    placement::in_new_ranges,
    roster::{Health, Member, Roster},
    shape::{self, Shape},
    state::Controller,
};

/// The ranges are cut anew when a resolver has this many times the work that any would have then, and spends this much of
/// its time on the excess.
const LOPSIDED: f32 = 1.3;
const EXCESS_LOAD_MAX: f32 = 0.15;
/// A resolver with less load delays nobody. Ranges that were cut to fit a light load would suit the next heavy one badly.
const RECUT_LOAD_MIN: f32 = 0.5;
/// A new load need not settle first if all other resolvers have at most this part of one's.
const IDLE_DIVISOR: f32 = 4.0;
/// A provoked change comes at one in so many of the controller's passes, and has up to so many of a role.
const PROVOKED_ONE_IN: usize = 8;
const PROVOKED_COUNT_MAX: usize = 3;

impl Controller {
    /// The cluster state with the proxies and resolvers that the load calls for, if those are others.
    pub(super) fn with_better_front(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        let generation = cluster_state.generation.as_ref()?;
        let next = self.roster.read(|roster| {
            let is_whole = generation.processes().all(|it| roster.health(it) == Health::Up);
            is_whole.then(|| self.better_front(roster, cluster_state, generation))?
        });
        let next = next.filter(|next| next != generation)?;
        Some(ClusterState { generation: Some(next), ..cluster_state.clone() })
    }

    fn better_front(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
        generation: &Generation,
    ) -> Option<Generation> {
        let Generation { sequencer, proxies, resolvers, logs, .. } = generation;
        let (runtime, teams) = (&self.host.runtime, logs.batch_teams().len());
        let present = Shape::of(generation);
        let is_provoked = provoke("controller: changed the front for no reason")
            && runtime.random_below(PROVOKED_ONE_IN) == 0;
        let any_count = || 1 + runtime.random_below(PROVOKED_COUNT_MAX);
        // Maps must be a period apart, so that those which are kept span the window.
        let has_rested = roster.get(&sequencer.address)?.load.short().is_some();
        let wanted = match is_provoked {
            true => Shape { proxies: any_count(), resolvers: any_count(), teams },
            false if has_rested => Shape::wanted(roster, cluster_state),
            false => Shape { resolvers: present.resolvers, ..Shape::wanted(roster, cluster_state) },
        };
        let configuration = &cluster_state.configuration;
        let mut wanted = Shape {
            proxies: configuration.proxies.map_or(wanted.proxies, |_| present.proxies),
            resolvers: configuration.resolvers.map_or(wanted.resolvers, |_| present.resolvers),
            teams,
        };
        if wanted.resolvers > present.resolvers && !is_provoked {
            let spares =
                self.best_first(shape::spares(roster, cluster_state), roster, cluster_state).len();
            wanted.resolvers = wanted.resolvers.min(present.resolvers + spares);
        }
        let is_recut = wanted.resolvers != present.resolvers
            || is_lopsided(roster, resolvers, runtime.now())
            || is_provoked;
        if wanted == present && !is_recut {
            return has_rested
                .then(|| self.with_quicker_resolvers(roster, cluster_state, generation));
        }
        let spares = &mut self
            .best_first(shape::spares(roster, cluster_state), roster, cluster_state)
            .into_iter();
        let mut next = generation.clone();
        if is_recut {
            let holders = Vec::from_iter(resolvers.iter().map(|it| it.process.clone()));
            let mut holders = resized(holders, wanted.resolvers, sequencer, spares);
            holders.rotate_left(usize::from(is_provoked));
            next.resolvers = in_new_ranges(roster, cluster_state, holders);
        }
        next.proxies = resized(proxies.clone(), wanted.proxies, sequencer, spares);
        Some(next)
    }

    /// A slow resolver delays every client, where a slow proxy loses its clients to the others.
    fn with_quicker_resolvers(
        &self,
        roster: &Roster,
        cluster_state: &ClusterState,
        generation: &Generation,
    ) -> Generation {
        let mut next = generation.clone();
        let is_slow = |it: &&mut ResolverPartition| {
            it.process != generation.sequencer
                && roster.get(&it.process.address).is_some_and(Member::is_held_back)
        };
        if let Some(slow) = next.resolvers.iter_mut().find(is_slow) {
            let mut spares = shape::spares(roster, cluster_state);
            spares.retain(|it| it.info.class == NodeClass::Pipeline && it.withheld_tenths() == 0);
            if let Some(spare) = self.best_first(spares, roster, cluster_state).into_iter().next() {
                slow.process = spare;
            }
        }
        next
    }

    /// The `spares` that can take a role at once. The best have no shards, and a quick machine that has few roles.
    pub(super) fn best_first(
        &self,
        mut spares: Vec<&Member>,
        roster: &Roster,
        cluster_state: &ClusterState,
    ) -> Vec<Process> {
        let (timeout, now) = (self.failure_timeout(), self.host.runtime.now());
        let mut roles = BTreeMap::<_, usize>::new();
        cluster_state.pipeline().for_each(|it| *roles.entry(&it.machine).or_default() += 1);
        spares.retain(|member| !member.is_absent(timeout, now));
        spares.sort_by(|a, b| a.recent_load.total_cmp(&b.recent_load));
        spares.sort_by_cached_key(|&member| {
            let Process { address, machine, .. } = member.process();
            let roles = roles.entry(machine).or_default();
            *roles += 1;
            let has_shards = member.info.class != NodeClass::Pipeline;
            (
                !roster.is_trusted(member.process()),
                has_shards,
                member.withheld_tenths(),
                *roles,
                address == self.host.address(),
            )
        });
        spares.into_iter().map(|member| member.process().clone()).collect()
    }
}

/// Up to `count` nodes for a role, with as many of its `holders` as can stay. A single one shares the
/// sequencer's node, which saves round trips. Of several, one does so only for want of spares.
fn resized(
    mut holders: Vec<Process>,
    count: usize,
    sequencer: &Process,
    spares: &mut impl Iterator<Item = Process>,
) -> Vec<Process> {
    if count == holders.len() {
        return holders;
    }
    if count == 1 {
        return vec![sequencer.clone()];
    }
    holders.retain(|holder| holder != sequencer);
    holders.into_iter().chain(spares).chain([sequencer.clone()]).take(count).collect()
}

/// Whether a resolver is busy with far more than its share, and other ranges would do better.
fn is_lopsided(roster: &Roster, resolvers: &[ResolverPartition], now: Instant) -> bool {
    let members = resolvers.iter().filter_map(|it| roster.get(&it.process.address));
    let busy = Vec::from_iter(members.map(|it| it.report.busy));
    let busiest = busy.iter().copied().fold(0.0, f32::max);
    let is_alone = busy.iter().filter(|it| **it > busiest / IDLE_DIVISOR).count() == 1;
    if !roster.key_load.is_settled(now) && !is_alone {
        return false;
    }
    let Some(better) = roster.key_load.cut(resolvers.len()) else { return false };
    let fair = roster.key_load.shares(&better).into_iter().fold(0.0, f32::max);
    let begins = Vec::from_iter(resolvers.iter().map(|it| it.begin.clone()));
    resolvers.iter().zip(roster.key_load.shares(&begins)).any(|(resolver, share)| {
        let member = roster.get(&resolver.process.address);
        // A load that has only just begun counts at once.
        let load = member.and_then(|it| Some(it.load.short()?.max(it.report.busy)));
        share > LOPSIDED * fair
            && load.is_some_and(|it| {
                it >= RECUT_LOAD_MIN && it * (1.0 - fair / share) >= EXCESS_LOAD_MAX
            })
    })
}
