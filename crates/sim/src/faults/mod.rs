//! What goes wrong, and when.
//!
//! Harmless faults, which lose nothing that was synced, strike any number of machines at once.
//! Those that lose or damage data stay inside P1 (see [`damage`]). Each fault is a task that does
//! its harm, waits, and undoes what can be undone, so faults overlap freely.

mod aim;
mod damage;
mod decay;
mod duty_cycle;
mod lasting_fault;
mod misbehaviour;
mod outages;
mod stale_names;
mod upkeep;
mod wide;

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::{StreamExt, future::join, stream::FuturesUnordered};
use ledgerline_runtime::race;

use self::{aim::Victims, damage::Damage, stale_names::StaleNames};
pub use self::{duty_cycle::DutyCycle, misbehaviour::Misbehaviour};
use crate::{
    clients::Client,
    cluster::Cluster,
    operator::Operator,
    probes,
    world::{MachineId, SimRng},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// Processes die, and their connections close.
    Crash,
    /// Machines die without a word.
    PowerCut,
    /// All machines lose power.
    Blackout,
    /// Processes freeze.
    Pause,
    /// Processes are stopped and let run by turns.
    Starvation,
    /// Each victim is cut off from everybody, one way or both.
    Isolation,
    /// The network falls into two parts.
    Split,
    /// A proxy reaches only its clients, while generations pass.
    ProxyIsolation,
    BrokenLinks,
    SlowLinks,
    /// Connections are reset.
    Resets,
    /// Requests arrive late, perhaps after they were given up.
    Stragglers,
    ClockLeap,
    ClockRate,
    /// Storage runs behind the logs.
    Lag,
    SlowDisk,
    FullDisk,
    FailingDisk,
    /// A client is frozen, cut off or restarted, or its clock leaps.
    ClientTrouble,
    /// Nodes come back with what their disks held earlier.
    OldDisk,
    EmptyDisk,
    /// In a file, or in a block of the engine.
    FlippedBit,
    /// Machines are gone for good.
    Destruction,
    /// A machine's disks go on in a new one.
    MovedDisks,
    /// Two nodes get each other's disks.
    Swap,
    /// A node runs on a copy of another's folder.
    ClonedDisk,
    /// A new machine is added.
    Join,
    /// Nodes hand their roles over, and restart.
    Leave,
    Exclusion,
    /// The number of proxies, resolvers or log teams changes.
    Reconfiguration,

    // Only wide runs have the rest.
    HungDisk,
    /// A share of operations fail, perhaps on all machines.
    FlakyDisk,
    /// Disks fail for a few milliseconds at a time.
    Stutter,
    LongLag,
    VersionLeap,
    /// Many transactions begin at once.
    Burst,
    /// Log segments and twin files get many flipped bits, are cut short, or vanish.
    Rot,
    /// Some of a disk's last synced writes never happened.
    LostWrites,
    BadSector,
    /// Stores cannot read some keys, perhaps on all machines: for a while, or on two for good.
    ReadErrors,
    /// Nodes come back with what their disks held when the storm began.
    AncientDisk,
    /// Machines are destroyed, and declared lost before status asks for that.
    EagerLoss,
    /// Machines are declared lost, and come back erased.
    Rejoining,
    /// Machines are away until they have been replaced, and come back as they were.
    LongAbsence,
}

impl Fault {
    /// Among the faults of ordinary runs.
    fn is_harmless(self) -> bool {
        use Fault::*;
        let damages = [OldDisk, EmptyDisk, FlippedBit, Destruction, MovedDisks, Swap, ClonedDisk];
        !damages.contains(&self) && ![Join, Exclusion].contains(&self)
    }
}

/// The longest that a fault of an ordinary run lasts.
const DURATION_MAX_MILLIS: f64 = 8000.0;

/// Every fault, with its usual weight.
const FAULTS: [(Fault, usize); 30] = [
    (Fault::Crash, 8),
    (Fault::PowerCut, 4),
    (Fault::Blackout, 2),
    (Fault::Pause, 4),
    (Fault::Starvation, 2),
    (Fault::Isolation, 4),
    (Fault::Split, 3),
    (Fault::ProxyIsolation, 2),
    (Fault::BrokenLinks, 3),
    (Fault::SlowLinks, 3),
    (Fault::Resets, 3),
    (Fault::Stragglers, 4),
    (Fault::ClockLeap, 2),
    (Fault::ClockRate, 1),
    (Fault::Lag, 2),
    (Fault::SlowDisk, 2),
    (Fault::FullDisk, 2),
    (Fault::FailingDisk, 2),
    (Fault::ClientTrouble, 4),
    (Fault::OldDisk, 6),
    (Fault::EmptyDisk, 4),
    (Fault::FlippedBit, 3),
    (Fault::Destruction, 2),
    (Fault::MovedDisks, 1),
    (Fault::Swap, 2),
    (Fault::ClonedDisk, 3),
    (Fault::Join, 1),
    (Fault::Leave, 2),
    (Fault::Exclusion, 2),
    (Fault::Reconfiguration, 3),
];

/// A seed's mix of faults. Each seed leaves many kinds out, so that the others get to go deep.
#[derive(Clone, Debug, Default)]
pub struct FaultMix {
    /// How long faults keep coming.
    pub duration: Duration,
    mean_gap: Duration,
    /// The longest that one fault lasts, in milliseconds.
    duration_max: f64,
    /// The chance that a fault comes on the heels of the last, in the middle of its recovery.
    follow_up_chance: f64,
    /// The chance that a fault waits for a probe, and so strikes in the middle of something rare.
    aim_at_probe_chance: f64,
    mix: Vec<(Fault, usize)>,
    /// Status is taken at its word whatever else is wrong, and roles are configured by the dozen.
    is_wide: bool,
    /// Faults come in waves of up to this many, each as soon as the last one's damage has healed.
    wave_max: Option<usize>,
    /// Faults lie in wait for the steps of elections and recoveries.
    aims_at_control: bool,
    has_many_roles: bool,
}

impl FaultMix {
    pub fn draw(rng: &SimRng) -> Self {
        let kinds = rng.pick_weighted(&[(0, 1), (1, 3), (3, 12), (6, 12), (FAULTS.len(), 12)]);
        let duration = rng.millis(3000.0, rng.pick_weighted(&[(15_000.0, 19), (90_000.0, 1)]));
        Self {
            duration,
            mean_gap: duration.div_f64(rng.magnitude(3.0, 30.0)),
            duration_max: rng.pick(&[300.0, 2000.0, DURATION_MAX_MILLIS]),
            follow_up_chance: rng.pick(&[0.0, 0.3, 0.6]),
            aim_at_probe_chance: rng.pick(&[0.0, 0.3, 0.8]),
            mix: rng.sample(FAULTS, kinds),
            ..Self::default()
        }
    }

    fn has(&self, wanted: Fault) -> bool {
        self.mix.iter().any(|(fault, _)| *fault == wanted)
    }
}

/// Inflicts a seed's [`FaultMix`] on its cluster.
pub struct FaultInjector {
    cluster: Rc<Cluster>,
    operator: Rc<Operator>,
    clients: Vec<Rc<Client>>,
    rng: SimRng,
    damage: Damage,
    stale_names: StaleNames,
    /// One machine is drained at a time.
    excluding: Cell<bool>,
}

impl FaultInjector {
    pub fn new(cluster: &Rc<Cluster>, operator: &Rc<Operator>, clients: &[Rc<Client>]) -> Self {
        Self {
            cluster: cluster.clone(),
            operator: operator.clone(),
            clients: clients.to_vec(),
            rng: cluster.rng.fork(),
            damage: Damage::default(),
            stale_names: StaleNames::draw(cluster),
            excluding: Cell::new(false),
        }
    }

    /// Ends when the last fault has been undone.
    pub async fn run_faults(&self) {
        let fault_mix = &self.cluster.scenario.fault_mix;
        self.choose_role_counts().await;
        if fault_mix.has_many_roles {
            self.configure_many_roles().await;
        }
        self.inflict(fault_mix).await;
        self.clients
            .iter()
            .filter(|client| client.is_stranded())
            .for_each(|client| client.restart());
    }

    /// Goes on for `duration` with those of the seed's faults that lose nothing and leave the machines
    /// as they are. Ends when the last has been undone.
    pub async fn run_harmless_faults(&self, duration: Duration) {
        let mut fault_mix = FaultMix { duration, ..self.cluster.scenario.fault_mix.clone() };
        fault_mix.mix.retain(|(fault, _)| fault.is_harmless());
        self.inflict(&fault_mix).await;
    }

    pub fn client_machines(&self) -> Vec<MachineId> {
        self.clients.iter().map(|client| client.machine).collect()
    }

    async fn inflict(&self, fault_mix: &FaultMix) {
        let mut faulting = FuturesUnordered::new();
        let strikes = async {
            let mut left_in_wave = fault_mix.wave_max;
            while !fault_mix.mix.is_empty() {
                let is_between_waves = left_in_wave == Some(0);
                left_in_wave = match is_between_waves {
                    true => fault_mix.wave_max.map(|most| self.rng.within(0..=most)),
                    false => left_in_wave.map(|left| left - 1),
                };
                let mut moment = std::pin::pin!(async {
                    if is_between_waves {
                        self.await_forgiveness().await;
                    }
                    self.next_moment(fault_mix).await
                });
                let victims = race(&mut moment, async {
                    while faulting.next().await.is_some() {}
                    std::future::pending().await
                });
                let victims = victims.await;
                let fault = self.rng.pick_weighted(&fault_mix.mix);
                let names = self.let_names_go_stale(fault, victims.clone());
                faulting.push(join(names, self.strike(fault, victims)));
            }
            std::future::pending().await
        };
        let bookkeeping = race(self.forgive_healed_damage(), self.take_disk_images());
        race(self.cluster.sleep(fault_mix.duration), race(strikes, bookkeeping)).await;
        while faulting.next().await.is_some() {}
    }

    async fn next_moment(&self, fault_mix: &FaultMix) -> Victims {
        let gap = match self.rng.chance(fault_mix.follow_up_chance) {
            true => self.rng.millis(0.2, 700.0),
            false => fault_mix.mean_gap.mul_f64(2.0 * self.rng.fraction()),
        };
        if self.rng.chance(fault_mix.aim_at_probe_chance) {
            let await_probe =
                async { Some(probes::next_rare(&self.rng, fault_mix.aims_at_control).await) };
            let give_up = async {
                self.cluster.sleep(gap).await;
                None
            };
            if let Some(process) = race(await_probe, give_up).await {
                let soon = self.rng.pick(&[Duration::ZERO, self.rng.millis(0.01, 20.0)]);
                self.cluster.sleep(soon).await;
                return self.choose_victims(Some(&process));
            }
        } else {
            self.cluster.sleep(gap).await;
        }
        self.start_transactions().await;
        self.choose_victims(None)
    }

    async fn strike(&self, fault: Fault, victims: Victims) {
        tracing::info!(?fault, ?victims, "FAULT");
        match fault {
            Fault::Crash => self.crash(&victims).await,
            Fault::PowerCut => self.cut_power(&victims).await,
            Fault::Blackout => self.cut_power(&self.cluster.machines()).await,
            Fault::Pause => self.pause(&victims).await,
            Fault::Starvation => self.starve(&victims).await,
            Fault::Isolation => self.isolate(&victims).await,
            Fault::Split => self.split(&victims).await,
            Fault::ProxyIsolation => self.isolate_proxy().await,
            Fault::BrokenLinks => self.break_links(&victims).await,
            Fault::SlowLinks => self.slow_links(&victims).await,
            Fault::Resets => self.reset_connections(&victims),
            Fault::Stragglers => self.make_stragglers(&victims).await,
            Fault::ClockLeap => self.leap_clocks(&victims),
            Fault::ClockRate => self.skew_clocks(&victims).await,
            Fault::Lag => self.hold_storage_back(&victims).await,
            Fault::SlowDisk => self.slow_disks(&victims).await,
            Fault::FullDisk => self.fill_disks(&victims).await,
            Fault::FailingDisk => self.fail_disks(&victims).await,
            Fault::ClientTrouble => self.trouble_client().await,
            Fault::OldDisk => self.bring_back_old_disks(victims).await,
            Fault::EmptyDisk => self.wipe_disks(victims).await,
            Fault::FlippedBit => self.corrupt_disks(victims).await,
            Fault::Destruction => self.destroy(victims).await,
            Fault::MovedDisks => self.move_disks(victims).await,
            Fault::Swap => self.swap_disks().await,
            Fault::ClonedDisk => self.clone_disk(victims).await,
            Fault::Join => self.join(),
            Fault::Leave => self.leave(&victims),
            Fault::Exclusion => self.exclude(&victims[0]).await,
            Fault::Reconfiguration => self.reconfigure().await,
            Fault::HungDisk => self.hang_disks(&victims).await,
            Fault::FlakyDisk => self.make_disks_flaky(&victims).await,
            Fault::Stutter => self.make_disks_stutter(&victims).await,
            Fault::LongLag => self.hold_most_storage_far_back().await,
            Fault::VersionLeap => self.leap_versions().await,
            Fault::Burst => self.burst().await,
            Fault::Rot => self.rot(victims).await,
            Fault::LostWrites => self.lose_writes(victims).await,
            Fault::BadSector => self.spoil_sectors(victims).await,
            Fault::ReadErrors => self.fail_reads(victims).await,
            Fault::AncientDisk => self.bring_back_ancient_disks(victims).await,
            Fault::EagerLoss => self.lose_eagerly(victims).await,
            Fault::Rejoining => self.lose_and_rejoin(victims).await,
            Fault::LongAbsence => self.keep_away_for_long(victims).await,
        }
        tracing::info!(?fault, "FAULT over");
    }

    /// Waits for as long as a fault lasts.
    async fn fault_duration(&self) {
        let longest = self.cluster.scenario.fault_mix.duration_max;
        let shortest = self.rng.pick(&[1.0, longest / 10.0]);
        self.cluster.sleep(self.rng.millis(shortest, longest)).await;
        if self.rng.chance(0.2) {
            self.start_transactions().await;
        }
    }

    /// Load is light, to keep runs cheap. This puts transactions in flight when they matter.
    async fn start_transactions(&self) {
        self.clients.iter().for_each(|client| client.burst());
        self.cluster.sleep(self.rng.millis(0.5, 30.0)).await;
    }
}
