//! A cluster under load, and the steps that faults are made of. Each step goes into the history.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use ledgerline_rig::network::{Cut, Host};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tokio::runtime::Handle;

use super::cluster::{Cluster, Status};
use super::machine::Machine;
use crate::history::{Event, Micros, Promise, Steady};
use crate::record::Recorder;

/// How long a cluster may take to get all its copies back.
pub const HEALING_TIME_LIMIT: Duration = Duration::from_secs(180);
/// How long commits may pause, whatever two machines do.
const GAP_MAX: Duration = Duration::from_secs(10);
/// With fewer machines stopped, the cluster gets no help from an operator.
const STOPPED_IN_POWER_CUT: usize = 3;
const ROLES: [&str; 9] = [
    "coordinator",
    "controller",
    "sequencer",
    "proxy",
    "resolver",
    "log",
    "log",
    "storage",
    "distributor",
];

/// Ends a run early. The history already says which promise was broken.
#[derive(Debug)]
pub struct Stuck;

impl fmt::Display for Stuck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the cluster is stuck")
    }
}

impl std::error::Error for Stuck {}

pub struct Rig<'a> {
    pub cluster: &'a mut Cluster,
    pub recorder: &'a Recorder,
    pub runtime: &'a Handle,
    pub rng: SmallRng,
    /// From the last time that the cluster was whole.
    pub status: Option<Status>,
    /// The machines that have been stopped since then.
    pub stopped: BTreeSet<usize>,
    /// Whether a disk has been erased, damaged or put back since then. Otherwise a start must need no operator.
    pub has_spoiled_a_disk: bool,
}

impl Rig<'_> {
    /// Prints the time of day too, which is what the nodes' logs go by.
    pub fn note(&self, text: String) {
        let at = self.recorder.history_writer.now();
        let millis = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() % 86_400_000;
        let (hours, minutes, seconds) =
            (millis / 3_600_000, millis / 60_000 % 60, (millis % 60_000) as f64 / 1e3);
        println!("{hours:02}:{minutes:02}:{seconds:06.3} {:8.3} s  {text}", at as f64 / 1e6);
        self.recorder.history_writer.write(&Event::Fault(at, text));
    }

    pub fn complain(&self, promise: Promise, text: String) {
        self.note(format!("BROKEN: {text}"));
        self.recorder.history_writer.write(&Event::Complaint(promise, text));
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.cluster.machines.len()).collect()
    }

    pub fn holders(&self, role: &str) -> Vec<usize> {
        self.status.as_ref().map(|status| self.cluster.holders(status, role)).unwrap_or_default()
    }

    /// Picks machines by their roles, so that rare roles are hit as often as common ones.
    pub fn victims(&mut self, count: usize) -> Vec<usize> {
        let mut victims = Vec::new();
        while victims.len() < count {
            let role = ROLES.choose(&mut self.rng).expect("not empty");
            let holder = self.holders(role).choose(&mut self.rng).copied();
            let victim =
                holder.unwrap_or_else(|| self.rng.random_range(0..self.cluster.machines.len()));
            if !victims.contains(&victim) {
                victims.push(victim);
            }
        }
        victims
    }

    pub fn one_or_two(&mut self) -> Vec<usize> {
        let count = if self.rng.random_ratio(1, 3) { 1 } else { 2 };
        self.victims(count)
    }

    /// Waits up to so long, and as often for a thousandth as for a tenth of it.
    pub fn wait_up_to(&mut self, millis: u64) {
        sleep(Duration::from_millis((millis as f64).powf(self.rng.random()) as u64));
    }

    pub fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.cluster.machines[machine].signal(Signal::KILL));
        self.note(format!("kill {machines:?}"));
        self.stopped.extend(machines);
        machines.iter().for_each(|&machine| self.cluster.machines[machine].kill());
    }

    pub fn freeze(&mut self, machines: &[usize]) -> Result<()> {
        self.note(format!("freeze {machines:?}"));
        machines.iter().try_for_each(|&machine| self.cluster.machines[machine].freeze())
    }

    /// Starts or thaws these machines, in any order.
    pub fn revive(&mut self, machines: &[usize]) -> Result<()> {
        self.note(format!("revive {machines:?}"));
        let mut machines = machines.to_vec();
        machines.shuffle(&mut self.rng);
        for machine in machines {
            self.cluster.machines[machine].signal(Signal::CONT);
            self.cluster.machines[machine].start()?;
        }
        Ok(())
    }

    /// The machines freeze first, so that they never see their disks go.
    pub fn cut_power(&mut self, machines: &[usize]) -> Result<()> {
        machines.iter().for_each(|&machine| self.cluster.machines[machine].signal(Signal::STOP));
        machines.iter().try_for_each(|&machine| self.cluster.machines[machine].freeze())?;
        machines.iter().try_for_each(|&machine| self.cluster.machines[machine].disk.cut_power())?;
        self.note(format!("cut the power of {machines:?}"));
        self.stopped.extend(machines);
        for &machine in machines {
            self.cluster.machines[machine].kill();
            self.cluster.machines[machine].disk.remount()?;
        }
        Ok(())
    }

    pub fn back_up(&mut self, machines: &[usize]) -> Result<()> {
        self.note(format!("back up the disks of {machines:?}"));
        for &machine in machines {
            let machine = &self.cluster.machines[machine];
            machine.freeze()?;
            machine.disk.back_up()?;
            machine.signal(Signal::CONT);
        }
        Ok(())
    }

    pub fn restore_backups(&mut self, machines: &[usize]) -> Result<()> {
        self.kill(machines);
        self.has_spoiled_a_disk = true;
        self.note(format!("put the old disks back in {machines:?}"));
        machines
            .iter()
            .try_for_each(|&machine| self.cluster.machines[machine].disk.restore_backup())
    }

    pub fn destroy(&mut self, machines: &[usize]) -> Result<()> {
        self.kill(machines);
        self.has_spoiled_a_disk = true;
        self.note(format!("erase the disks of {machines:?}"));
        machines.iter().try_for_each(|&machine| self.cluster.machines[machine].disk.erase())
    }

    pub fn cut(&mut self, text: String, cuts: &[Cut]) -> Result<()> {
        self.cluster.network.as_ref().context("there is no network to cut")?.cut(cuts)?;
        self.note(text);
        Ok(())
    }

    /// All the other machines, and the clients.
    pub fn hosts_except(&self, machines: &[usize]) -> Vec<Host> {
        let others = self.all().into_iter().filter(|machine| !machines.contains(machine));
        others.map(Host::Machine).chain([Host::Clients]).collect()
    }

    pub fn command(&mut self, arguments: &[&str]) -> Result<String> {
        self.note(format!("ledgerline {}", arguments.join(" ")));
        self.cluster.command(arguments)
    }

    pub fn demand_service(&mut self, promise: Promise, occasion: &str) -> Result<()> {
        let is_over = AtomicBool::new(false);
        let may_need_help = self.has_spoiled_a_disk && self.stopped.len() >= STOPPED_IN_POWER_CUT;
        let served = std::thread::scope(|scope| {
            scope.spawn(|| {
                while may_need_help && !is_over.load(Ordering::Relaxed) {
                    self.confirm_start_if_asked();
                    sleep(Duration::from_millis(100));
                }
            });
            let served = self.runtime.block_on(self.recorder.demand_service(promise, occasion));
            is_over.store(true, Ordering::Relaxed);
            served
        });
        self.expect(served, occasion)
    }

    /// Within the time that the cluster has to serve again.
    fn confirm_start_if_asked(&self) {
        if self.cluster.status_text().contains("ledgerline confirm-start") {
            let said = self.cluster.command(&["confirm-start", "--yes"]);
            self.note(format!("ledgerline confirm-start: {}", said.map_or("failed", |_| "done")));
        }
    }

    pub fn demand_reads(&mut self, occasion: &str) -> Result<()> {
        let served = self.runtime.block_on(self.recorder.demand_reads(Promise::Progress, occasion));
        self.expect(served, occasion)
    }

    /// Records that commits must not have paused for long, from that time until now.
    pub fn demand_steadiness(&self, occasion: &str, from: Micros) {
        self.recorder.history_writer.write(&Event::Steady(Steady {
            occasion: occasion.into(),
            during: from..self.recorder.history_writer.now(),
            gap_max: GAP_MAX.as_micros() as u64,
        }));
    }

    fn expect(&self, served: bool, occasion: &str) -> Result<()> {
        if served {
            self.note(format!("served {occasion}"));
            return Ok(());
        }
        self.note(format!("STUCK {occasion}. Status: {}", self.cluster.status_text()));
        Err(Stuck.into())
    }

    /// Ends every fault, and waits until the cluster says that it can take two more failures.
    pub fn heal(&mut self) -> Result<()> {
        if self.cluster.network.is_some() {
            self.cut("mend the network".into(), &[])?;
        }
        self.restart_exited()?;
        self.revive(&self.all())?;
        self.demand_service(Promise::Progress, "after a fault")?;
        self.await_whole()
    }

    pub fn await_whole(&mut self) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < HEALING_TIME_LIMIT {
            self.restart_exited()?;
            self.status = self.cluster.status().filter(|status| self.is_whole(status));
            if self.status.is_some() {
                (self.stopped, self.has_spoiled_a_disk) = Default::default();
                return Ok(());
            }
            sleep(Duration::from_millis(200));
        }
        let status = self.cluster.status_text();
        self.complain(
            Promise::Healing,
            format!("not whole {HEALING_TIME_LIMIT:?} after a fault: {status}"),
        );
        Err(Stuck.into())
    }

    /// Waits until status makes a `claim`, and leaves the dead machines dead.
    pub fn await_status(
        &mut self,
        claim: &str,
        is_so: impl Fn(&Cluster, &Status) -> bool,
    ) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < HEALING_TIME_LIMIT {
            if self
                .cluster
                .status()
                .is_some_and(|status| status.available && is_so(self.cluster, &status))
            {
                self.note(format!("status says that {claim}"));
                return Ok(());
            }
            sleep(Duration::from_millis(200));
        }
        let status = self.cluster.status_text();
        self.complain(Promise::Healing, format!("status never said that {claim}: {status}"));
        Err(Stuck.into())
    }

    fn is_whole(&self, status: &Status) -> bool {
        let is_up = |address| status.nodes.iter().any(|node| node.up && &node.address == address);
        let all_up = self.cluster.nodes().all(|node| is_up(&node.address));
        let is_sound = match self.cluster.machines.len() {
            // Commits need three machines, so in a small cluster this number says little about copies.
            count @ ..5 => status.healthy && status.failures_survivable() >= count - 3,
            _ => status.failures_survivable() >= 2,
        };
        status.available && is_sound && all_up
    }

    /// Does what a service manager would.
    fn restart_exited(&mut self) -> Result<()> {
        self.complain_of_crashes(&self.all());
        self.cluster.machines.iter_mut().try_for_each(Machine::start)
    }

    /// A node may stop with an error, but not crash.
    pub fn complain_of_crashes(&mut self, machines: &[usize]) {
        for &machine in machines {
            for status in self.cluster.machines[machine].take_exits() {
                match status.code() {
                    Some(_) => {
                        self.note(format!("a node on {machine} stopped by itself, with {status}"))
                    }
                    None => self.complain(
                        Promise::Healing,
                        format!("a node on {machine} crashed, with {status}"),
                    ),
                }
            }
        }
    }
}
