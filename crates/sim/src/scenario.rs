//! All that a seed decides before its run starts.

use std::time::Duration;

use ledgerline_protocol::{limits::COPIES, status::NodeClass};
use ledgerline_server::Settings;

use crate::{
    faults::FaultMix,
    mistakes::Mistake,
    workloads::{Mix, Stock, Workload},
    world::{CpuCosts, Latency, Scheduling, SimRng},
};

const MEMORY_BYTES_MIN: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Scenario {
    /// The classes of each machine's nodes. The first three machines can hold data.
    pub machines: Vec<Vec<NodeClass>>,
    /// Machines are dealt out to this many zones in turn, or name none if this is zero.
    pub zones: usize,
    /// How many machines the cluster file names.
    pub seeds: usize,
    pub settings: Settings,
    pub hardware: Hardware,
    /// For each client process, the workload of each of its workers.
    pub clients: Vec<Vec<Workload>>,
    /// A worker's mean rest between transactions.
    pub pace: Duration,
    pub fault_mix: FaultMix,
    /// Whether a lasting fault follows the storm, if the cluster is large enough to bear one.
    pub lasting_fault: bool,
    /// Whether a backup runs, and is restored at the end.
    pub backup: bool,
    /// Whether a client follows a change feed.
    pub change_feed: bool,
    /// Whether snapshots are made and read.
    pub snapshots: bool,
    /// Whether a tenant is at work, with rights that change.
    pub tenant: bool,
    /// What the operator gets wrong after the storm.
    pub mistake: Option<Mistake>,
}

#[derive(Clone, Debug)]
pub struct Hardware {
    pub network: Latency,
    pub socket_buffer_bytes: usize,
    pub disk: Latency,
    /// The chance that a read of the storage engine has to wait for the disk.
    pub cold_chance: f64,
    /// Whether the native engine runs beside each model engine, and is checked against it.
    pub has_native_twins: bool,
    pub scheduling: Scheduling,
    /// Without them, work takes no time and bandwidth has no limit.
    pub costs: Option<Costs>,
}

#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// For a node that has just started.
    pub cpu: CpuCosts,
    pub bytes_per_second: u64,
}

impl Scenario {
    /// The shipped settings on sound hardware, with one node on each machine and no clients.
    pub fn calm(machines: usize) -> Self {
        Self {
            machines: vec![vec![NodeClass::Any]; machines],
            zones: 0,
            seeds: machines.min(5),
            settings: Settings::default(),
            hardware: Hardware {
                network: Latency::steady(Duration::from_micros(200)),
                socket_buffer_bytes: 1 << 20,
                disk: Latency::steady(Duration::from_micros(500)),
                cold_chance: 0.05,
                has_native_twins: false,
                costs: None,
                scheduling: Scheduling {
                    timer_tick: Duration::from_millis(1),
                    ..Scheduling::PERFECT
                },
            },
            clients: Vec::new(),
            pace: Duration::from_millis(10),
            fault_mix: FaultMix::default(),
            lasting_fault: false,
            backup: false,
            change_feed: false,
            snapshots: false,
            tenant: false,
            mistake: None,
        }
    }

    pub fn draw(rng: &SimRng) -> Self {
        let machines = draw_machines(rng);
        let workloads: Vec<_> = (0..rng.within(1..=4)).map(|_| Workload::draw(rng)).collect();
        let client = |_| (0..rng.within(1..=5)).map(|_| rng.pick(&workloads)).collect();
        let mut clients: Vec<Vec<_>> = (0..rng.within(1..=3)).map(client).collect();
        clients[0].extend(rng.chance(0.6).then(|| Workload::Snoop(Mix::draw(rng))));
        let (fault_mix, settings) = (FaultMix::draw(rng), draw_settings(rng));
        let is_cramped = settings.memory_bytes == MEMORY_BYTES_MIN;
        clients[0].extend((is_cramped && rng.chance(0.6)).then_some(Workload::Bulk));
        clients[0].extend(rng.chance(0.25).then_some(Workload::Archive));
        clients[0].extend(rng.chance(0.25).then_some(Workload::Totals));
        // Short runs get to be busy, and long ones still end soon.
        let transactions = rng.magnitude(100.0, 1500.0);
        let workers = clients.iter().map(Vec::len).sum::<usize>() as f64;
        let mut scenario = Self {
            seeds: rng.within(COPIES..=machines.len()),
            machines,
            zones: 0,
            settings,
            hardware: Hardware::draw(rng),
            clients,
            pace: fault_mix.duration.mul_f64(workers / transactions),
            fault_mix,
            lasting_fault: rng.chance(0.2),
            backup: false,
            change_feed: false,
            snapshots: rng.peek().is_multiple_of(4),
            tenant: rng.peek().is_multiple_of(5),
            mistake: None,
        };
        // A run's data is small, and a cache that holds it all hides the engine.
        scenario.settings.cache_bytes_max = rng.pick(&[0, 0, 1 << 10, 4 << 10, 32 << 10, u64::MAX]);
        let rate = &mut scenario.settings.copy_bytes_per_second;
        *rate = (*rate).min(32 * scenario.settings.shard_bytes_max);
        let shipped = scenario.settings.chunked_bytes_min;
        scenario.settings.chunked_bytes_min = rng.pick(&[40, 200, 2000, shipped]);
        let shipped = scenario.settings.list_bytes_min;
        scenario.settings.list_bytes_min = rng.pick(&[1, 40, 100, shipped]);
        scenario.zones = rng.pick(&[0, 0, 0, 1, 2, 3, 3, 4]);
        (scenario.backup, scenario.change_feed) = (rng.chance(0.12), rng.chance(0.2));
        scenario.settings.hold_limit = rng.millis(300.0, 20_000.0);
        if scenario.tenant {
            scenario.settings.purge_after = scenario.settings.hold_limit / 4;
        }
        let shipped = scenario.settings.step_work;
        scenario.settings.step_work = rng.pick(&[3, 50, shipped]);
        scenario.clients[0].extend(rng.chance(0.2).then_some(Workload::Drain));
        scenario.clients[0].extend(rng.chance(0.06).then_some(Workload::Oversized));
        scenario
    }

    /// For a wide run: a storm of one of three kinds, often on larger or worse hardware.
    pub fn draw_wide(rng: &SimRng) -> Self {
        let (this, transactions) = Self::draw_wide_unpaced(rng);
        this.paced_for(transactions)
    }

    /// For a contended run: clients of several proxies fight over the keys of several resolvers.
    pub fn draw_contended(rng: &SimRng) -> Self {
        let Self { mut settings, hardware, .. } = Self::draw(rng);
        // So that verdicts may expire in a stall which brings no recovery.
        settings.failure_timeout *= rng.pick(&[1, 1, 8]);
        settings.memory_bytes = Settings::default().memory_bytes;
        let mixes = [(); 2].map(|()| Workload::Operations(Mix::draw(rng)));
        let increments = Workload::Increments { counters: rng.pick(&[2, 30]) };
        let workloads =
            [&mixes[..], &mixes, &[increments, Workload::Stubborn, Workload::draw(rng)]].concat();
        let client = |_| (0..rng.within(3..=6)).map(|_| rng.pick(&workloads)).collect();
        let this = Self {
            settings,
            hardware,
            clients: (0..rng.within(4..=7)).map(client).collect(),
            fault_mix: FaultMix::draw_stalls(rng),
            ..Self::calm(rng.within(7..=12))
        };
        this.paced_for(rng.magnitude(1000.0, 4000.0))
    }

    /// For an ordered run: a busy cluster with an order team, under a storm of any kind.
    pub fn draw_ordered(rng: &SimRng) -> Self {
        let mut this = Self { lasting_fault: false, ..Self::draw(rng) };
        (this.machines, this.seeds) =
            (vec![vec![NodeClass::Any]; rng.pick(&[8, 9, 12, 13, 16])], 5);
        this.settings.order_team_from = 1;
        let storms =
            [FaultMix::draw, FaultMix::draw_busy, FaultMix::draw_busy, FaultMix::draw_stalls];
        this.fault_mix =
            rng.pick(&[&storms[..], &[FaultMix::draw_power_cuts as _; 3]].concat())(rng);
        let operations = |_| Workload::Operations(Mix::draw(rng));
        this.clients.push((0..rng.within(2..=6)).map(operations).collect());
        this.clients.push(vec![Workload::Stubborn, Workload::Increments { counters: 30 }]);
        this.paced_for(rng.magnitude(500.0, 3000.0))
    }

    /// One wide scenario in ten has a twin, whose storm is of read errors.
    pub fn draw_with_read_errors(rng: &SimRng) -> Option<Self> {
        let (mut this, transactions) = Self::draw_wide_unpaced(rng);
        rng.chance(0.1).then(|| {
            (this.fault_mix, this.settings.cache_bytes_max) = (FaultMix::draw_unreadable(rng), 0);
            this.clients.push(vec![Workload::Totals, Workload::Operations(Mix::draw(rng))]);
            this.paced_for(transactions)
        })
    }

    /// With this `chance`, each client gets one more worker, and all of those make bounded adds to the same keys.
    pub fn with_bounded_adds(mut self, rng: &SimRng, chance: f64) -> Self {
        let workload = rng.chance(chance).then(|| Workload::Bounded(Stock::draw(rng)));
        self.clients.iter_mut().for_each(|workers| workers.extend(workload.clone()));
        self
    }

    fn paced_for(self, transactions: f64) -> Self {
        let workers = self.clients.iter().map(Vec::len).sum::<usize>() as f64;
        Self { pace: self.fault_mix.duration.mul_f64(workers / transactions), ..self }
    }

    /// With the number of transactions that the storm is to have.
    fn draw_wide_unpaced(rng: &SimRng) -> (Self, f64) {
        let mut this = Self { lasting_fault: false, backup: false, ..Self::draw(rng) };
        this.hardware.worsen(rng);
        if rng.chance(0.3) {
            let shipped = Settings::default();
            this.settings = Settings {
                log_segment_bytes: rng.pick(&[8 << 10, 1 << 20]),
                shard_bytes_max: rng.pick(&[8 << 10, shipped.shard_bytes_max]),
                disk_reserve_bytes: 1 << 20,
                ..shipped
            };
        }
        if rng.chance(0.3) {
            this.settings.replace_after = rng.millis(50.0, 600.0);
        }
        let transactions = match rng.below(5) {
            0 | 1 => {
                this.machines = vec![vec![NodeClass::Any; rng.pick(&[1, 2])]; rng.within(5..=9)];
                (this.seeds, this.fault_mix) = (this.machines.len(), FaultMix::draw_busy(rng));
                this.settings.chunked_bytes_min = rng.pick(&[40, 200, 2000]);
                let operations = |_| Workload::Operations(Mix::draw(rng));
                this.clients.push((0..rng.within(2..=8)).map(operations).collect());
                let increments = Workload::Increments { counters: 4 };
                this.clients.push(vec![Workload::Totals, Workload::Stubborn, increments]);
                rng.magnitude(1500.0, 6000.0)
            }
            2 | 3 => {
                this.machines = vec![vec![NodeClass::Any]; rng.pick(&[3, 4, 4, 5, 5, 6, 7])];
                (this.seeds, this.fault_mix) = (this.machines.len(), FaultMix::draw_dense(rng));
                this.settings.replace_after = rng.millis(30.0, 1500.0);
                600.0
            }
            _ => {
                if rng.chance(0.15) {
                    this.machines = vec![vec![NodeClass::Any]; rng.within(8..=18)];
                    this.seeds = rng.within(COPIES..=this.machines.len());
                }
                this.fault_mix = FaultMix::draw_wide(rng);
                rng.magnitude(170.0, 6000.0)
            }
        };
        (this, transactions)
    }
}

fn draw_machines(rng: &SimRng) -> Vec<Vec<NodeClass>> {
    use NodeClass::*;
    let count = rng.pick_weighted(&[(3, 3), (4, 2), (5, 8), (6, 4), (7, 2), (9, 1), (12, 1)]);
    let nodes_max = rng.pick(&[1, 1, 1, 2, 3]).min(16 / count);
    let classed = rng.chance(0.3);
    let class = |machine: usize, node: usize| match classed {
        false => Any,
        true if machine < COPIES && node == 0 => rng.pick(&[Any, Storage]),
        true => rng.pick(&[Any, Storage, Pipeline, Pipeline]),
    };
    let machine = |machine| (0..rng.within(1..=nodes_max)).map(|n| class(machine, n)).collect();
    (0..count).map(machine).collect()
}

fn draw_settings(rng: &SimRng) -> Settings {
    let shipped = Settings::default();
    let window_versions = rng.pick(&[300_000, 1_000_000, 1_000_000, shipped.window_versions]);
    Settings {
        memory_bytes: rng.pick(&[MEMORY_BYTES_MIN, 8 << 20, shipped.memory_bytes]),
        window_versions,
        log_retention_versions: window_versions * rng.pick(&[1, 2, 6]),
        log_segment_bytes: rng.pick(&[4 << 10, 32 << 10, 256 << 10]),
        order_team_from: rng.pick(&[1, 1, shipped.order_team_from]),
        batch_bytes: rng.pick(&[200, 10 << 10, shipped.batch_bytes]),
        disk_reserve_bytes: 1 << 20,
        failure_timeout: rng.pick(&[Duration::from_millis(100), shipped.failure_timeout]),
        shard_bytes_max: rng.pick(&[4 << 10, 16 << 10, 64 << 10, shipped.shard_bytes_max]),
        replace_after: rng.millis(500.0, 8000.0),
        ..shipped
    }
}

impl Hardware {
    fn worsen(&mut self, rng: &SimRng) {
        if rng.chance(0.2) {
            self.disk.spike_chance = rng.pick(&[0.002, 0.02]);
            self.disk.spike_max = rng.millis(100.0, 1500.0);
        }
        if rng.chance(0.2) {
            self.network.spike_chance = rng.pick(&[0.0005, 0.003]);
            self.network.spike_max = rng.millis(100.0, 700.0);
        }
        if rng.chance(0.2) {
            self.scheduling.stall_chance = rng.pick(&[0.0003, 0.002]);
            self.scheduling.stall_max = rng.millis(200.0, 1500.0);
        }
        if rng.chance(0.3) {
            let slowness = rng.magnitude(1.0, 30.0);
            let micros = |count| Duration::from_micros(count).mul_f64(slowness);
            let cpu = CpuCosts {
                wake_up: micros(12),
                poll: micros(2),
                send: micros(10),
                receive: micros(3),
                sent_kilobyte: micros(1),
                received_kilobyte: micros(10),
                shows_on_clock: false,
            };
            self.costs = Some(Costs { cpu, bytes_per_second: rng.magnitude(2e6, 1e9) as u64 });
        }
    }

    fn draw(rng: &SimRng) -> Self {
        let latency = |typical| Latency {
            typical,
            spike_chance: rng.pick(&[0.0, 0.002, 0.05]),
            spike_max: rng.millis(1.0, 40.0),
        };
        Self {
            network: latency(rng.millis(0.03, 2.0)),
            socket_buffer_bytes: rng.pick(&[8 << 10, 128 << 10, 4 << 20]),
            disk: latency(rng.millis(0.1, 5.0)),
            costs: None,
            cold_chance: rng.pick(&[0.0, 0.05, 0.5]),
            has_native_twins: rng.peek().is_multiple_of(3),
            scheduling: Scheduling {
                drift: rng.pick(&[0.0, 0.001, 0.1]),
                knows_time_of_day: false,
                timer_tick: rng.pick(&[Duration::from_micros(1), Duration::from_millis(1)]),
                stall_chance: rng.pick(&[0.0, 0.01, 0.1]),
                stall_max: rng.millis(0.1, 10.0),
            },
        }
    }
}
