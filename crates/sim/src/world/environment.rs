use std::{io, time::Duration};

use futures::{TryFutureExt, future::BoxFuture};
use ledgerline_protocol::{
    Address, ProtocolRange, Trust,
    status::{Cores, Packets},
};
use ledgerline_runtime::{Environment, Handshake, Instant, MachineTime, Runtime, Socket, Usage};

use super::{MachineId, Network, Process};

/// What a poll is taken to cost, for those who ask how busy they are where work is free.
const POLL_COST: Duration = Duration::from_micros(5);

struct Simulated {
    process: Process,
    network: Network,
    machine: MachineId,
    trust: Trust,
    protocols: ProtocolRange,
}

impl Process {
    /// The world as this process sees it from `machine`. Its peers will give it `trust`.
    pub fn runtime(&self, network: &Network, machine: MachineId, trust: Trust) -> Runtime {
        self.runtime_speaking(network, machine, trust, ProtocolRange::OWN)
    }

    /// Likewise, for a process that stands for another release.
    pub fn runtime_speaking(
        &self,
        network: &Network,
        machine: MachineId,
        trust: Trust,
        protocols: ProtocolRange,
    ) -> Runtime {
        let (process, network) = (self.clone(), network.clone());
        Runtime::new(Simulated { process, network, machine, trust, protocols })
    }
}

impl Environment for Simulated {
    fn now(&self) -> Instant {
        Instant(self.process.read_clock())
    }

    fn unix_time(&self) -> Duration {
        ledgerline_server::VERSION_EPOCH + Duration::from_hours(24) + self.process.time_of_day()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.process.sleep(duration)
    }

    fn sleep_exactly(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.process.sleep_exactly(duration)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.process.spawn(task);
    }

    fn side_thread(&self) -> Option<Runtime> {
        let Self { process, network, machine, trust, protocols } = self;
        Some(process.side_thread().runtime_speaking(network, *machine, *trust, *protocols))
    }

    fn random(&self) -> u64 {
        self.process.rng().u64()
    }

    fn connect(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        Box::pin(self.dial(address).try_flatten())
    }

    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Handshake>> {
        Box::pin(self.network.clone().dial(self.machine, address.clone(), self.trust))
    }

    fn packets_to(&self, address: &Address) -> Packets {
        self.network.packets(self.machine, address)
    }

    fn protocols(&self) -> ProtocolRange {
        self.protocols
    }

    fn cores(&self) -> Option<Cores> {
        self.process.claimed_cores()
    }

    fn machine_time(&self) -> Option<MachineTime> {
        let (share, time) = (self.process.claimed_withheld_share()?, self.now().0);
        Some(MachineTime { worked: time.mul_f32(1.0 - share), withheld: time.mul_f32(share) })
    }

    fn usage(&self) -> Usage {
        let guess = || POLL_COST.mul_f64(self.process.polls() as f64);
        let busy = self.process.cpu_usage().map_or_else(guess, |cpu_usage| cpu_usage.busy);
        Usage { cpu: busy, thread_cpu: busy, busy }
    }
}
