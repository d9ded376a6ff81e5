//! Finding logs that have come back at other addresses.
//!
//! The cluster state names a log by its address. That is enough while most of a team are where they
//! were. When it is not, the controller asks each node which logs its disk holds, and corrects the
//! addresses: of a retired generation in the cluster state, and of the last one when it seals it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream};
use ledgerline_protocol::{
    Address, ClusterState, LogSet, Process, limits::COPIES, messages::control::Survey,
};

use super::{
    roster::{Health, Member},
    state::Controller,
};

const INTERVAL: Duration = Duration::from_secs(1);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const SURVEYS_AT_ONCE: usize = 16;

impl Controller {
    /// Never ends.
    pub(super) async fn look_for_moved_logs(&self) -> String {
        loop {
            self.host.runtime.sleep(INTERVAL).await;
            if self.misses_logs() {
                self.survey().await;
            }
        }
    }

    /// Whether a recovery has been waiting, or a retired batch may be on no log that is known to run.
    fn misses_logs(&self) -> bool {
        let (cluster_state, now) = (self.cluster_state(), self.host.runtime.now());
        let mut teams = cluster_state.retired.iter().flat_map(|logs| &logs.teams);
        self.recovering_since.get().is_some_and(|since| now - since >= INTERVAL)
            || teams.any(|team| team.iter().filter(|log| !self.is_running(log)).count() >= COPIES)
    }

    fn is_running(&self, process: &Process) -> bool {
        self.roster.read(|roster| roster.health(process) == Health::Up)
    }

    async fn survey(&self) {
        let mut unasked =
            self.roster.read(|it| Vec::from_iter(it.up().map(|up| up.process().clone())));
        unasked.retain(|node| self.surveyed.borrow().boots.get(&node.address) != Some(&node.boot));
        let ask = |node: Process| {
            self.host.runtime.timeout(SURVEY_TIMEOUT, self.host.rpc.call(&node.address, &Survey))
        };
        let mut answers = stream::iter(unasked).map(ask).buffer_unordered(SURVEYS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let Ok(Ok(contents)) = answer else { continue };
            let (process, surveyed) = (contents.info.process, &mut *self.surveyed.borrow_mut());
            for (team, writer) in contents.logs {
                surveyed
                    .holders
                    .entry(team)
                    .or_default()
                    .insert(process.address.clone(), (process.clone(), writer));
            }
            surveyed.boots.insert(process.address, process.boot);
        }
        let cluster_state = self.cluster_state();
        let oldest = cluster_state.log_sets().next().map_or(0, |logs| logs.generation.ordinal);
        self.surveyed.borrow_mut().holders.retain(|(id, _), _| id.ordinal >= oldest);
    }

    /// The same logs, at the addresses where they are now.
    pub(super) fn relocated(&self, logs: &LogSet) -> LogSet {
        let (mut relocated, surveyed) = (logs.clone(), self.surveyed.borrow());
        let is_blank = |at: &Address| surveyed.blank.contains(&(logs.generation, at.clone()));
        for (index, team) in logs.teams.iter().enumerate() {
            let found = surveyed.holders.get(&(logs.generation, index));
            let holders = found.into_iter().flat_map(BTreeMap::values).map(|(holder, _)| holder);
            let holders = team.iter().chain(holders);
            let mut holders = Vec::from_iter(holders.filter(|holder| self.is_running(holder)));
            // A node at a member's address may be that member, until it has said what it holds. It may
            // also have fetched the batches since.
            let unsurveyed = self.roster.read(|roster| {
                let up =
                    team.iter().filter_map(|it| roster.get(&it.address).filter(|it| it.is_up()));
                let may_hold = |it: &&Member| {
                    surveyed.boots.get(&it.process().address) != Some(&it.process().boot)
                        || it.report.whole_logs.contains(&(logs.generation, index))
                };
                Vec::from_iter(up.filter(may_hold).map(|it| it.process().clone()))
            });
            holders.extend(unsurveyed.iter().filter(|it| !is_blank(&it.address)));
            // Copies of one data folder have one id. Only one counts: the member, if it is there.
            holders.sort_by_key(|holder| team.iter().all(|it| it.address != holder.address));
            let mut disks = BTreeSet::new();
            self.roster.read(|roster| {
                holders.retain(|it| disks.insert(roster.get(&it.address).map(|it| it.info.id)))
            });
            let as_written = |holder: &Process| {
                let found =
                    found.and_then(|it| it.get(&holder.address)).filter(|it| it.0 == *holder);
                Process { boot: found.map_or(holder.boot, |it| it.1), ..holder.clone() }
            };
            let holders = Vec::from_iter(holders.into_iter().map(as_written));
            relocated.relocate(index, &Vec::from_iter(&holders), |address| {
                is_blank(address)
                    || self.roster.read(|roster| roster.get(address).is_some_and(|it| it.is_up()))
            });
        }
        relocated
    }

    /// The cluster state with its retired logs where they are now, if any has moved.
    pub(super) fn with_moved_logs(&self, cluster_state: &ClusterState) -> Option<ClusterState> {
        if self.surveyed.borrow().holders.is_empty() {
            return None;
        }
        let retired = Vec::from_iter(cluster_state.retired.iter().map(|it| self.relocated(it)));
        (retired != cluster_state.retired)
            .then(|| ClusterState { retired, ..cluster_state.clone() })
    }
}
