//! The faults and storms that only *wide* runs have (`ledgerline-sim --wide`).
//!
//! In an ordinary storm the cluster seldom heals in time to be damaged again. So wide storms are of
//! three other kinds: long ones, with a wave of damage as soon as status allows it; short ones that
//! lie in wait for the steps of elections and recoveries; and the same on a busy pipeline of many parts.
//! One seed in ten is then played again, with disks that refuse to read.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_engine::Fault as EngineFault;
use ledgerline_protocol::{Version, messages::control::Configure};
use ledgerline_runtime::race;

use super::{FAULTS, Fault, Fault::*, FaultInjector, FaultMix};
use crate::{
    cluster::Machine,
    world::{DiskTrouble, SimRng},
};

/// With their usual weights.
const WIDE_FAULTS: [(Fault, usize); 14] = [
    (HungDisk, 4),
    (FlakyDisk, 4),
    (LongLag, 3),
    (VersionLeap, 3),
    (Rot, 8),
    (LostWrites, 8),
    (BadSector, 4),
    (AncientDisk, 3),
    (EagerLoss, 3),
    (Rejoining, 3),
    (Burst, 4),
    (Reconfiguration, 6),
    (Exclusion, 3),
    (Blackout, 3),
];

impl FaultMix {
    /// Any faults, mostly in waves.
    pub fn draw_wide(rng: &SimRng) -> Self {
        let mut mix = rng.sample(FAULTS, rng.pick(&[1, 3, 6, FAULTS.len()]));
        mix.extend(rng.sample(WIDE_FAULTS, rng.pick(&[1, 2, 4, WIDE_FAULTS.len()])));
        mix.extend(rng.chance(0.3).then_some((Stutter, 4)));
        let duration = rng.millis(4000.0, rng.pick_weighted(&[(20_000.0, 5), (70_000.0, 1)]));
        let storm = Self {
            duration,
            mean_gap: duration.div_f64(rng.magnitude(6.0, 100.0)),
            duration_max: rng.pick(&[30.0, 300.0, 300.0, 2000.0, 2000.0, 8000.0, 30_000.0]),
            follow_up_chance: rng.pick(&[0.0, 0.3, 0.6]),
            aim_at_probe_chance: rng.pick(&[0.0, 0.3, 0.8]),
            mix,
            is_wide: true,
            ..Self::default()
        };
        if rng.chance(0.8) { storm.in_waves(rng) } else { storm }
    }

    fn in_waves(mut self, rng: &SimRng) -> Self {
        let lossy = [OldDisk, EmptyDisk, Destruction, LongAbsence, LongAbsence, EagerLoss];
        let lossy = lossy.into_iter().chain([Rejoining, LostWrites, AncientDisk, Swap]);
        let weight = self.mix.iter().map(|(_, weight)| weight).sum::<usize>() / 3 + 1;
        // Corruption that nobody reads never heals, and no second wave would come.
        self.mix.retain(|(fault, _)| !matches!(fault, Rot | FlippedBit));
        self.mix.extend(rng.sample(lossy, rng.within(1..=3)).into_iter().map(|it| (it, weight)));
        Self {
            duration: rng.millis(40_000.0, 200_000.0),
            mean_gap: rng.millis(20.0, 1000.0),
            duration_max: rng.pick(&[30.0, 300.0, 2000.0, 2000.0, 8000.0]),
            wave_max: Some(rng.pick(&[2, 5, 12])),
            aims_at_control: rng.chance(0.5),
            ..self
        }
    }

    /// Elections and recoveries, each cut short.
    pub fn draw_dense(rng: &SimRng) -> Self {
        let harmless = [Crash, Crash, PowerCut, Pause, Pause, Isolation, Split, BrokenLinks];
        let more = [SlowLinks, Resets, Stragglers, SlowDisk, FlakyDisk, Reconfiguration, Leave];
        let lossy = [OldDisk, LostWrites, LostWrites, EmptyDisk, Rot, EagerLoss, Rejoining];
        let lossy = lossy.into_iter().chain([Destruction, AncientDisk, Exclusion]);
        let harmless = harmless.into_iter().chain(more).chain([Blackout]);
        let mut mix = rng.sample(harmless, rng.within(2..=6));
        mix.extend(rng.sample(lossy, rng.within(1..=3)));
        Self {
            duration: rng.millis(8000.0, 30_000.0),
            mean_gap: rng.millis(100.0, 1200.0),
            duration_max: rng.pick(&[30.0, 300.0, 800.0, 2000.0]),
            follow_up_chance: rng.pick(&[0.0, 0.3]),
            aim_at_probe_chance: rng.pick(&[0.5, 0.9]),
            mix: mix.into_iter().map(|fault| (fault, rng.within(1..=4))).collect(),
            is_wide: true,
            aims_at_control: true,
            ..Self::default()
        }
    }

    /// Likewise, with many roles and the faults that matter under load.
    pub fn draw_busy(rng: &SimRng) -> Self {
        let mut dense = Self::draw_dense(rng);
        let faults = [HungDisk, SlowDisk, VersionLeap, ClockLeap, Lag, LongLag, ClientTrouble];
        let faults = faults.into_iter().chain([ProxyIsolation, Stutter]);
        let faults = rng.sample(faults, rng.within(1..=3)).into_iter();
        dense.mix.extend(faults.map(|fault| (fault, rng.within(1..=4))));
        let (duration, aims_at_control) = (rng.millis(2000.0, 10_000.0), rng.chance(0.5));
        Self { duration, aims_at_control, has_many_roles: true, ..dense }
    }

    /// Many roles, whose logs lose their memory while commits are under way, and some their disks.
    pub fn draw_power_cuts(rng: &SimRng) -> Self {
        let others = [Crash, PowerCut, OldDisk, EmptyDisk, BrokenLinks, SlowDisk, Stragglers];
        let mut mix =
            Vec::from_iter(rng.sample(others, rng.within(1..=4)).into_iter().map(|it| (it, 1)));
        mix.push((Blackout, 3));
        Self {
            mix,
            mean_gap: rng.millis(500.0, 2000.0),
            duration_max: 300.0,
            ..Self::draw_busy(rng)
        }
    }

    /// Many roles, which stall, lose each other and change in number. Most faults are too short for a recovery.
    pub fn draw_stalls(rng: &SimRng) -> Self {
        let stalls =
            [Pause, Pause, SlowLinks, SlowLinks, BrokenLinks, Reconfiguration, Reconfiguration];
        let others = [Crash, Resets, Stragglers, Starvation, ProxyIsolation, VersionLeap, Burst];
        let faults = rng.sample(stalls.into_iter().chain(others), rng.within(2..=7)).into_iter();
        Self {
            duration: rng.millis(2000.0, 5000.0),
            mean_gap: rng.millis(50.0, 600.0),
            duration_max: rng.pick(&[30.0, 100.0, 300.0, 1500.0]),
            follow_up_chance: rng.pick(&[0.0, 0.3]),
            aim_at_probe_chance: rng.pick(&[0.0, 0.5, 0.9]),
            mix: faults.map(|fault| (fault, rng.within(1..=4))).collect(),
            is_wide: true,
            has_many_roles: true,
            ..Self::default()
        }
    }

    /// Read errors may strike every replica at once, so nothing else in this storm loses data.
    pub fn draw_unreadable(rng: &SimRng) -> Self {
        let harmless = [Crash, PowerCut, Blackout, Pause, Isolation, Lag, Stutter, Join, Exclusion];
        let others = rng.sample(harmless, rng.within(0..=4)).into_iter().map(|fault| (fault, 1));
        Self {
            duration: rng.millis(8000.0, 40_000.0),
            mean_gap: rng.millis(300.0, 3000.0),
            duration_max: rng.pick(&[2000.0, 8000.0]),
            follow_up_chance: rng.pick(&[0.0, 0.3]),
            aim_at_probe_chance: rng.pick(&[0.0, 0.3, 0.8]),
            mix: others.chain([(ReadErrors, 3), (Burst, 2)]).collect(),
            is_wide: true,
            ..Self::default()
        }
    }

    /// By how much a fault that begins as the storm ends may outlast those of an ordinary one. The
    /// cluster's own time to do what it owes is the same in both.
    pub fn overrun(&self) -> Duration {
        let absence =
            if self.has(LongAbsence) { super::decay::ABSENCE_MAX } else { Duration::ZERO };
        let longer_by = (self.duration_max - super::DURATION_MAX_MILLIS).max(0.0);
        absence + 2 * Duration::from_millis(longer_by as u64)
    }
}

impl FaultInjector {
    pub(super) async fn configure_many_roles(&self) {
        let count = |most| Some(self.rng.within(2..=most) as u32);
        let changes = [Configure::Proxies, Configure::Resolvers, Configure::LogTeams];
        for (change, most) in changes.into_iter().zip([6, 5, 4]) {
            self.operator.configure(change(count(most))).await;
        }
    }

    pub(super) async fn hang_disks(&self, victims: &[Rc<Machine>]) {
        self.trouble_disks(victims, DiskTrouble::Slow(self.rng.millis(1500.0, 20_000.0))).await;
    }

    fn or_everybody(&self, victims: &[Rc<Machine>]) -> Vec<Rc<Machine>> {
        if self.rng.chance(0.4) { self.cluster.machines() } else { victims.to_vec() }
    }

    pub(super) async fn make_disks_flaky(&self, victims: &[Rc<Machine>]) {
        let trouble = DiskTrouble::Failing(self.rng.pick(&[0.005, 0.03, 0.3, 0.6]));
        self.trouble_disks(&self.or_everybody(victims), trouble).await;
    }

    pub(super) async fn make_disks_stutter(&self, victims: &[Rc<Machine>]) {
        let stutters = self.nodes_of(&self.or_everybody(victims)).into_iter().map(async |node| {
            for _ in 0..self.rng.within(3..=60) {
                self.cluster.sleep(self.rng.millis(1.0, 200.0)).await;
                if node.drive.borrow().trouble().is_none() {
                    node.drive.borrow().set_trouble(Some(DiskTrouble::Failing(1.0)));
                    self.cluster.sleep(self.rng.millis(0.2, 30.0)).await;
                    node.drive.borrow().set_trouble(None);
                }
            }
        });
        join_all(stutters).await;
    }

    pub(super) async fn fail_reads(&self, victims: Vec<Rc<Machine>>) {
        let is_lasting = self.rng.chance(0.2);
        let victims = if is_lasting { self.spend_on(victims) } else { self.or_everybody(&victims) };
        let (nodes, is_shared) = (self.nodes_of(&victims), self.rng.chance(0.6));
        let ranges = [("model/", "model0"), ("model/0", "model/c"), ("model/key/", "model/key/05")];
        let shared = self.rng.pick(&ranges);
        for node in &nodes {
            let (begin, end) = if is_shared { shared } else { self.rng.pick(&ranges) };
            let drive = node.drive.borrow();
            drive.corrupt_engine(EngineFault::UnreadableRange(begin.into()..end.into()));
            // This also reaches a store that is in quarantine already.
            if !is_lasting && self.rng.chance(0.2) {
                drive.corrupt_engine(EngineFault::FailingReads);
            }
        }
        self.start_transactions().await;
        if !is_lasting {
            self.fault_duration().await;
            for drive in nodes.iter().map(|node| node.drive.borrow()) {
                drive.set_trouble(drive.trouble());
            }
        }
        self.note_degraded();
    }

    pub(super) async fn hold_most_storage_far_back(&self) {
        let lag = self.rng.millis(2000.0, 40_000.0);
        let nodes = self.cluster.nodes().into_iter().filter(|_| self.rng.chance(0.85));
        let handles = Vec::from_iter(nodes.filter_map(|node| node.handle()));
        handles.iter().for_each(|handle| handle.hold_storage_back(lag));
        self.cluster.sleep(self.rng.millis(1000.0, 15_000.0)).await;
        handles.iter().for_each(|handle| handle.hold_storage_back(Duration::ZERO));
    }

    pub(super) async fn leap_versions(&self) {
        let database = &self.operator.database;
        let leap = async {
            let Ok(now) = database.run(|tx| tx.read_version()).await else { return };
            let by = self.rng.magnitude(1e5, 1e11) as u64;
            _ = database.advance_version_past(Version(now.0 + by)).await;
        };
        race(leap, self.cluster.sleep(Duration::from_secs(5))).await;
    }

    pub(super) async fn burst(&self) {
        for _ in 0..5 {
            self.start_transactions().await;
        }
    }
}
