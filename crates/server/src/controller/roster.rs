//! What one controller has heard of the nodes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_protocol::{
    Address, Configuration, Machine, Mark, Process,
    messages::control::Heartbeat,
    status::{NodeInfo, NodeReport},
};
use ledgerline_runtime::Instant;

/// How long a fault counts against a node when roles are placed.
const BLAME_LASTS: Duration = Duration::from_secs(60);
/// How long the other nodes of its machine share it. They may be dead too, and not found out yet.
const SUSPICION_LASTS: Duration = Duration::from_secs(5);
const LOAD_PERIOD: Duration = Duration::from_secs(30);
/// What a node gets for failing. One that accuses another gets half, in case it is at fault itself.
pub const BLAME_OF_A_FAULT: u32 = 2;

#[derive(Default)]
pub struct Roster {
    members: BTreeMap<Address, Member>,
    /// Not heard from, and found dead when asked.
    absent: BTreeSet<Address>,
    blame: BTreeMap<Address, (u32, Instant)>,
    /// When a node last came or went.
    pub last_change: Instant,
    /// A log with less than this free stops all but clears and system transactions.
    pub disk_reserve_bytes: u64,
}

pub struct Member {
    pub info: NodeInfo,
    pub report: NodeReport,
    pub leaving: bool,
    pub heard: Instant,
    pub down_since: Option<Instant>,
    pub load: LoadAverage,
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
        let Heartbeat { info, report, leaving, .. } = heartbeat;
        let address = info.process.address.clone();
        let old = self.members.get(&address).filter(|old| old.is_up() && old.info == info);
        let mut load = old.map(|old| old.load).unwrap_or_default();
        load.add(report.busy, now);
        let new = Member { info, report, leaving, heard: now, down_since: None, load };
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

    pub fn get(&self, address: &Address) -> Option<&Member> {
        self.members.get(address)
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.members.values()
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> {
        self.members().filter(|member| member.is_up())
    }

    pub fn health(&self, process: &Process) -> Health {
        match self.members.get(&process.address) {
            Some(member) if member.is_up() && member.process() == process => Health::Up,
            None if !self.absent.contains(&process.address) => Health::Unheard,
            _ => Health::Gone,
        }
    }

    pub fn blame(&mut self, address: &Address, weight: u32, now: Instant) {
        let total = self.blame_of(address, now) + weight;
        self.blame.insert(address.clone(), (total, now));
    }

    pub fn blame_of(&self, address: &Address, now: Instant) -> u32 {
        let recent = self.blame.get(address).filter(|(_, when)| now - *when < BLAME_LASTS);
        recent.map_or(0, |(weight, _)| *weight)
    }

    /// The machines on which a node has just gone down, or been found at fault.
    pub fn suspect_machines(&self, now: Instant) -> BTreeSet<&Machine> {
        let is_trouble = |member: &&Member| {
            let blame = self.blame.get(&member.process().address);
            let fault = blame.filter(|(weight, _)| *weight >= BLAME_OF_A_FAULT);
            let last = member.down_since.max(fault.map(|(_, when)| *when));
            last.is_some_and(|when| now - when < SUSPICION_LASTS)
        };
        self.members().filter(is_trouble).map(|member| &member.process().machine).collect()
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
