//! What one controller has heard of the nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_protocol::{
    Address, Configuration, Machine, Mark, Process,
    limits::COPIES,
    messages::control::Heartbeat,
    status::{NodeInfo, NodeReport},
};
use ledgerline_runtime::Instant;

use super::probation::{Charge, Probations};

/// A cluster that is starting or growing is left to settle before its roles are tidied.
const SETTLE: Duration = Duration::from_secs(1);
const LOAD_PERIOD: Duration = Duration::from_secs(30);
/// A node's recent load is averaged over about this long, so a pause in commits hardly shows in it.
const LOAD_RECENT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Roster {
    members: BTreeMap<Address, Member>,
    /// Not heard from, and found dead when asked.
    absent: BTreeSet<Address>,
    pub probations: Probations,
    /// When a node last came or went.
    last_change: Instant,
    /// A log with less than this free stops all but clears and system transactions.
    pub disk_reserve_bytes: u64,
}

pub struct Member {
    pub info: NodeInfo,
    pub report: NodeReport,
    pub leaving: bool,
    pub heard: Instant,
    /// The longest that its last heartbeat was held.
    hold: Duration,
    pub down_since: Option<Instant>,
    /// Since when it has reported a disk error, and no vote as a coordinator.
    pub disabled_since: Option<Instant>,
    pub load: LoadAverage,
    /// How busy it has been in the last few seconds, whatever the generation.
    pub recent_load: f32,
}

/// How busy a node has been, over the last whole period in this generation.
#[derive(Clone, Copy, Default)]
pub struct LoadAverage {
    last: Option<f32>,
    since: Option<Instant>,
    sum: f32,
    reports: u32,
}

impl LoadAverage {
    pub fn average(&self) -> Option<f32> {
        self.last
    }

    fn add(&mut self, busy: f32, now: Instant) {
        (self.sum, self.reports) = (self.sum + busy, self.reports + 1);
        if now - *self.since.get_or_insert(now) >= LOAD_PERIOD {
            *self = Self { last: Some(self.sum / self.reports as f32), ..Self::default() };
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    /// Silent, disconnected, or replaced by another boot.
    Gone,
    /// This controller is new, and cannot say yet.
    Unheard,
}

impl Member {
    pub fn is_up(&self) -> bool {
        self.down_since.is_none()
    }

    /// It has not been given up yet, but may be soon.
    pub fn is_overdue(&self, patience: Duration, now: Instant) -> bool {
        now - self.heard > self.hold + patience / 3
    }

    pub fn is_starved(&self) -> bool {
        self.report.starvation.is_severe()
    }

    pub fn process(&self) -> &Process {
        &self.info.process
    }

    pub fn is_unwelcome(&self, configuration: &Configuration) -> bool {
        self.leaving || configuration.excluded.contains(&self.process().machine)
    }

    pub fn holds_map(&self) -> bool {
        self.report.storage.as_ref().is_some_and(|storage| storage.holds_map)
    }
}

impl Roster {
    pub fn new(disk_reserve_bytes: u64) -> Self {
        Self { disk_reserve_bytes, ..Self::default() }
    }

    /// Takes in a heartbeat, and says whether it brought news that somebody should act on.
    pub fn hear(&mut self, heartbeat: Heartbeat, now: Instant) -> bool {
        let Heartbeat { info, report, leaving, hold, .. } = heartbeat;
        let address = info.process.address.clone();
        let old = self.members.get(&address).filter(|old| old.is_up() && old.info == info);
        let mut load = old.map(|old| old.load).unwrap_or_default();
        load.add(report.busy, now);
        let recent_load = old.map_or(report.busy, |old| {
            let weight = (now - old.heard).div_duration_f32(LOAD_RECENT).min(1.0);
            old.recent_load + (report.busy - old.recent_load) * weight
        });
        let is_disabled = report.disk_error.is_some() && report.voting.is_none();
        let disabled_since =
            is_disabled.then(|| old.and_then(|old| old.disabled_since).unwrap_or(now));
        let new = Member {
            info,
            report,
            leaving,
            heard: now,
            hold,
            down_since: None,
            disabled_since,
            load,
            recent_load,
        };
        if new.is_starved() {
            self.probations.charge(&address, Charge::Starved, now);
        }
        if old.is_none() {
            self.last_change = now;
        }
        let essence =
            |m: &Member| (m.leaving, m.holds_map(), m.report.voting, m.report.disk_error.is_some());
        let news = old.map(essence) != Some(essence(&new));
        self.members.insert(address, new);
        news
    }

    /// What was measured under one placement says little about the next.
    pub fn forget_load(&mut self) {
        self.members.values_mut().for_each(|member| member.load = LoadAverage::default());
    }

    pub fn mark_down(&mut self, address: &Address, now: Instant) {
        match self.members.get_mut(address) {
            Some(member) => _ = member.down_since.get_or_insert(now),
            None => _ = self.absent.insert(address.clone()),
        }
        self.last_change = now;
    }

    pub fn has_settled(&self, now: Instant) -> bool {
        now - self.last_change >= SETTLE
    }

    /// Also one that is down.
    pub fn get(&self, address: &Address) -> Option<&Member> {
        self.members.get(address)
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = &Member> + Clone {
        self.members.values()
    }

    /// Those that did not answer the roll call. They may have been heard from since.
    pub fn absent(&self) -> impl Iterator<Item = &Address> {
        self.absent.iter()
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members().filter(|member| member.is_up())
    }

    pub fn health(&self, process: &Process) -> Health {
        match self.members.get(&process.address) {
            Some(member) if member.is_up() && member.process() == process => Health::Up,
            None if !self.absent.contains(&process.address) => Health::Unheard,
            _ => Health::Gone,
        }
    }

    /// The machine's other nodes are suspected too. They may be in the same trouble, undiscovered.
    pub fn charge(&mut self, address: &Address, charge: Charge, now: Instant) {
        self.probations.charge(address, charge, now);
        let Some(machine) = self.members.get(address).map(|m| &m.process().machine) else { return };
        for (other, member) in &self.members {
            if member.process().machine == *machine && other != address && charge > Charge::Accuser
            {
                // No trial can see a slow disk, and they most likely share it.
                let shared = if charge == Charge::Slow { charge } else { Charge::Suspect };
                self.probations.charge(other, shared, now);
            }
        }
    }

    /// Whether it is worth a recovery to give the process a role.
    pub fn is_trusted(&self, process: &Process) -> bool {
        self.probations.blame_of(&process.address) == 0
            && self.get(&process.address).is_some_and(|it| it.report.starvation.stall.is_zero())
    }

    /// Whether the process could relieve a starved one. When all starve, some merely show it later.
    pub fn is_thriving(&self, process: &Process) -> bool {
        self.is_trusted(process)
            && self.get(&process.address).is_some_and(|m| m.report.starvation.is_negligible())
    }

    /// Whether so many machines have been starved of late that the rest are likely to be next.
    pub fn is_famine(&self) -> bool {
        let starved = self.members().filter(|member| !member.report.starvation.stall.is_zero());
        let machines: BTreeSet<_> = starved.clone().map(|it| &it.process().machine).collect();
        machines.len() >= COPIES && 4 * starved.count() >= self.members.len()
    }

    /// Those on which a write has taken longer than `patience`, and is still not done.
    pub fn machines_with_stuck_disks(&self, patience: Duration) -> BTreeSet<&Machine> {
        let stuck = self.up().filter(|member| member.report.write_wait > patience);
        stuck.map(|member| &member.process().machine).collect()
    }

    pub fn highest_watermark(&self) -> Mark {
        self.members().map(|member| member.report.watermark).max().unwrap_or_default()
    }

    /// A clause for each node that cannot be a log.
    pub fn describe_unusable(&self) -> String {
        let describe = |member: &Member| match &member.report.disk_error {
            _ if !member.is_up() => Some(format!("; {} is down", member.process().address)),
            Some(error) => Some(format!("; {} says: {error}", member.process().address)),
            None => None,
        };
        self.members().filter_map(describe).collect()
    }
}
