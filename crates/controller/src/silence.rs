//! When a node whose heartbeat is missing counts as down.
//!
//! A verdict costs a pause, so it comes only as early as the wait would cost more.
//!
//! | the node | is down after so many failure timeouts |
//! |---|---|
//! | Commits wait for it, or those in its range do | 1 |
//! | It is one of several proxies, and can be dismissed | 1.5 |
//! | Any other, or one whose [beats](ledgerline_host::health::beats) say that it is busy, unless commits come only in fits | 4 |
//!
//! The controller may be the one that is late. So the timeout is at least its own lateness, and an early
//! verdict waits while most role holders are late too, or while others see commits that need the node.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_host::health::{
    timing::{BEATS_PER_TIMEOUT, INTERVAL, INTERVAL_IDLE, TIMEOUTS_NONCRITICAL},
    verdicts::FAILURE_TIMEOUT_MAX,
};
use ledgerline_protocol::{Address, ClusterState, Process, limits::COPIES};
use ledgerline_runtime::{probe, race};

use super::{
    dismissal::can_be_dismissed,
    roster::{Health, Member, Roster},
    state::Controller,
};

/// Takes a node off the controller's `silent`, however the wait for it ends.
struct Silence<'a>(&'a Controller, &'a Address);

impl Drop for Silence<'_> {
    fn drop(&mut self) {
        self.0.silent.borrow_mut().remove(self.1);
    }
}

impl Controller {
    /// Ends once the node is down, unless this is dropped for a word from it. It has been `silent_for` so long already.
    pub(super) async fn until_down(&self, address: &Address, silent_for: Duration) {
        let (host, hold) = (&self.host, self.hold_for(address));
        // A node that is heard from seldom may be as much later as it is held.
        let slack = if hold > INTERVAL { hold } else { Duration::ZERO };
        self.wait_out(|| self.patience(1.0).saturating_sub(silent_for)).await;
        let early = async {
            let (_silence, began) = (Silence(self, address), host.runtime.now());
            let timeout = host.settings.failure_timeout;
            loop {
                let now = host.runtime.now();
                if host.vital_signs.is_busy(address, timeout, now) && !self.commits_in_fits() {
                    probe("controller: waited for a node whose event loop was busy");
                } else {
                    self.silent.borrow_mut().insert(address.clone());
                    if self.is_missed(address, now - began >= timeout / 2) {
                        return;
                    }
                }
                host.runtime.sleep(timeout / BEATS_PER_TIMEOUT / 2).await;
            }
        };
        let late =
            self.wait_out(|| self.patience(TIMEOUTS_NONCRITICAL) - self.patience(1.0) + slack);
        if slack.is_zero() { race(early, late).await } else { late.await }
    }

    fn patience(&self, count: f32) -> Duration {
        self.host.settings.timeouts(count, self.failure_timeout().max(self.host.lateness.get()))
    }

    /// Beats excuse one long turn, but not one after another: a transaction needs many turns.
    fn commits_in_fits(&self) -> bool {
        let (limit, now) = (self.patience(TIMEOUTS_NONCRITICAL), self.host.runtime.now());
        // A new controller or generation has had no time to show a flow, and an idle one may have none.
        now - self.last_recovery.get() > FAILURE_TIMEOUT_MAX
            && self.roster.read(|roster| {
                roster.steadiness.is_stuck(now)
                    && roster.last_commit.is_some_and(|at| now - at < limit)
            })
    }

    /// Waits for a `limit` that may shrink meanwhile.
    async fn wait_out(&self, limit: impl Fn() -> Duration) {
        let mut waited = Duration::ZERO;
        while let left = limit().saturating_sub(waited)
            && !left.is_zero()
        {
            self.host.runtime.sleep_patiently(left.min(INTERVAL_IDLE)).await;
            waited += left.min(INTERVAL_IDLE);
        }
    }

    /// Whether a node that has been silent for one timeout, or `for_longer`, should be given up already.
    fn is_missed(&self, address: &Address, for_longer: bool) -> bool {
        let (cluster_state, now) = (self.cluster_state(), self.host.runtime.now());
        let Some(generation) = &cluster_state.generation else { return false };
        let Some(process) = generation.processes().find(|it| it.address == *address) else {
            return false;
        };
        let is_awaited = is_on_every_path(&cluster_state, address);
        self.roster.read(|roster| {
            let answers = |log: &&Process| {
                !self.silent.borrow().contains(&log.address) && roster.health(log) != Health::Gone
            };
            let mut teams = generation.logs.teams.iter().filter(|team| team.contains(process));
            let is_needed = teams.any(|team| team.iter().filter(answers).count() < COPIES);
            // A heartbeat may tell of a commit that is as old as its interval.
            let commits_go_on =
                roster.last_commit.is_some_and(|at| now - at < INTERVAL + INTERVAL / 4);
            let is_missed = match can_be_dismissed(generation, process) {
                true => is_awaited || for_longer,
                false => (is_awaited || is_needed) && !commits_go_on,
            };
            is_missed && !self.are_most_overdue(roster, &cluster_state)
        })
    }

    /// Two bad machines cannot make it so.
    fn are_most_overdue(&self, roster: &Roster, cluster_state: &ClusterState) -> bool {
        let (timeout, now) = (self.failure_timeout(), self.host.runtime.now());
        let up = cluster_state.processes().filter_map(|it| roster.get(&it.address));
        let up = Vec::from_iter(up.filter(|member| member.is_up()));
        let machines = |is_counted: &dyn Fn(&&Member) -> bool| {
            BTreeSet::from_iter(
                up.iter().copied().filter(is_counted).map(|it| &it.process().machine),
            )
            .len()
        };
        let is_late = |it: &&Member| {
            it.is_overdue(timeout, now) || it.last_late.is_some_and(|at| now - at < timeout)
        };
        machines(&is_late) >= COPIES.max(machines(&|_| true) / 2 + 1)
    }
}

/// Whether every commit waits for the node, or every one in some range.
pub(super) fn is_on_every_path(cluster_state: &ClusterState, address: &Address) -> bool {
    cluster_state.generation.as_ref().is_some_and(|generation| {
        let resolvers = generation.resolvers.iter().map(|resolver| &resolver.process);
        let only_proxy = generation.proxies.iter().filter(|_| generation.proxies.len() == 1);
        let mut nodes = resolvers.chain(only_proxy).chain([&generation.sequencer]);
        nodes.any(|process| process.address == *address)
    })
}
