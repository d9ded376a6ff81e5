//! The main job on a simulated cluster of any size, with costs for processors and bandwidth, so that
//! designs can be compared before anybody pays for machines.
//!
//! Each machine runs one node, with all its data in memory. What this shows well is who waits for
//! whom, and how messages grow with size. It has no compaction, and its prices are averages.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use clap::Args;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{LocalBoxFuture, try_join_all},
};
use ledgerline_client::Database;
use ledgerline_loadgen::{
    Tally,
    report::{Cpu, ServerCpu, Step},
};
use ledgerline_protocol::{
    Address, Trust,
    limits::COPIES,
    messages::control::Configure,
    status::{NodeClass, Role},
};
use ledgerline_runtime::race;
use ledgerline_server::{Settings, pipeline_nodes_wanted};
use ledgerline_workloads::{
    Ending, Pace, Plan, Workload,
    quillbox::{Quillbox, Shape},
};

use crate::{
    Report,
    cluster::Cluster,
    model::History,
    run::run,
    scenario::{Costs, Scenario},
    story::Story,
    world::{CpuCosts, CpuUsage, Latency, Process},
};

/// Fitted to real nodes and clients: see `journal/cost-model.md`.
const CPU: CpuCosts = CpuCosts {
    wake_up: Duration::from_micros(12),
    poll: Duration::from_micros(2),
    send: Duration::from_micros(10),
    receive: Duration::from_micros(3),
    sent_kilobyte: Duration::from_nanos(400),
    received_kilobyte: Duration::from_micros(1),
    shows_on_clock: false,
};
/// For the processes that do more with bytes than pass them on.
const RESOLVER_CPU: CpuCosts = CpuCosts { received_kilobyte: Duration::from_micros(6), ..CPU };
const STORAGE_CPU: CpuCosts = CpuCosts { received_kilobyte: Duration::from_micros(12), ..CPU };
const CLIENT_CPU: CpuCosts = STORAGE_CPU;

/// Unless told, there are enough client processes that each offers at most this many saves a second.
const CLIENT_RATE_MAX: u32 = 2500;
const STALL_MAX: Duration = Duration::from_millis(10);
const WARM_UP: Duration = Duration::from_millis(700);
/// In place of a node's roles.
const CLIENT: &str = "client";
const SECOND: Duration = Duration::from_secs(1);

#[derive(Args, Clone)]
#[command(next_help_heading = "Measuring speed, with --seed and --nodes")]
pub struct Experiment {
    /// Run the main job at so many saves a second, with costs for CPU and bandwidth. Several run in turn
    #[arg(long, value_delimiter = ',', requires = "nodes", value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Vec<u32>,
    /// Simulated milliseconds to measure at each rate
    #[arg(long, default_value = "1000", value_name = "MS", value_parser = clap::value_parser!(u64).range(1..))]
    length: u64,
    /// How much data to load, before copies. With less, saves conflict more
    #[arg(long, default_value = "325", value_name = "MB")]
    data: u64,
    /// The mean round trip between machines. Each leg takes from a half to one and a half of its share
    #[arg(long, default_value = "1000", value_name = "MICROSECONDS")]
    round_trip: u64,
    /// The mean time of a synced write
    #[arg(long, default_value = "500", value_name = "MICROSECONDS")]
    sync: u64,
    /// Each machine's bandwidth, each way
    #[arg(long, default_value = "10", value_name = "GBIT_PER_SECOND", value_parser = clap::value_parser!(u64).range(1..))]
    bandwidth: u64,
    /// How often in a million polls a process loses its core, for up to 10 ms
    #[arg(long, default_value = "0", value_name = "PER_MILLION")]
    stalls: u32,
    /// Client processes, each on a machine of its own [default: one for 2,500 saves a second, or 6]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    clients: Option<u32>,
    /// Machines that hold no shards [default: as many as the roles need]
    #[arg(long, value_name = "COUNT")]
    pipeline_nodes: Option<usize>,
    /// Divide the prices of the sequencer's node for sockets by this, as if so many threads did that work
    #[arg(long, default_value = "1", value_parser = clap::value_parser!(u32).range(1..))]
    socket_threads: u32,
    /// [default: the cluster's choice]
    #[arg(long)]
    proxies: Option<u32>,
    /// [default: the cluster's choice]
    #[arg(long)]
    resolvers: Option<u32>,
    /// [default: the cluster's choice]
    #[arg(long)]
    log_teams: Option<u32>,
}

type Worker = ledgerline_workloads::Worker<Quillbox, Database>;

struct Client {
    process: Process,
    worker: Rc<Worker>,
}

struct Bench {
    experiment: Experiment,
    cluster: Rc<Cluster>,
    story: Story,
    job: Arc<Quillbox>,
    clients: Vec<Client>,
}

impl Experiment {
    /// Prints what it measures as it goes.
    pub fn run(self, seed: u64, nodes: usize) -> Report {
        let mut scenario = Scenario::calm(nodes);
        let pipeline_nodes = self.pipeline_nodes.unwrap_or(pipeline_nodes_wanted(nodes));
        scenario.machines[..pipeline_nodes.min(nodes - 3)].fill(vec![NodeClass::Pipeline]);
        scenario.settings = Settings { memory_bytes: 2 << 30, ..Settings::default() };
        let hardware = &mut scenario.hardware;
        hardware.network = Latency::steady(Duration::from_micros(self.round_trip) / 2);
        hardware.disk = Latency::steady(Duration::from_micros(self.sync));
        (hardware.socket_buffer_bytes, hardware.cold_chance) = (4 << 20, 0.0);
        hardware.scheduling.stall_chance = f64::from(self.stalls) / 1e6;
        hardware.scheduling.stall_max = STALL_MAX;
        let bytes_per_second = self.bandwidth * 1_000_000_000 / 8;
        hardware.costs = Some(Costs { cpu: CPU, bytes_per_second });
        run(seed, scenario, async |cluster, history| {
            let bench = Bench::prepare(self, cluster, history).await?;
            for &rate in &bench.experiment.rate {
                bench.measure(rate).await?;
            }
            bench.on_all(|worker| worker.audit().boxed_local()).await?;
            println!("\nEvery answer was right, and the audit passed.");
            Ok(())
        })
    }
}

impl Bench {
    async fn prepare(
        experiment: Experiment,
        cluster: Rc<Cluster>,
        history: History,
    ) -> Result<Self, String> {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let bytes = experiment.data * 1_000_000;
        let job = Arc::new(Quillbox::new(cluster.rng.u64(), Shape::with_bytes(bytes)));
        let top_rate = experiment.rate.iter().max().copied().unwrap_or(0);
        let count = experiment.clients.unwrap_or((top_rate / CLIENT_RATE_MAX).max(6)) as usize;
        let client = |index| {
            let scheduling = cluster.scenario.hardware.scheduling;
            let process = cluster.executor.start_process(format!("client{index}"), scheduling);
            process.charge_for_cpu(CLIENT_CPU);
            let database = cluster.connect(&process, cluster.network.add_machine(), Trust::Client);
            let runtime = database.runtime().clone();
            Client {
                process,
                worker: Worker::new(job.clone(), database, runtime, index, count).into(),
            }
        };
        let clients = (0..count).map(client).collect();
        let bench = Self { experiment, cluster, story, job, clients };
        bench.load().await?;
        // Twice, since the distributor takes a moment to notice that shards should move.
        for _ in 0..2 {
            bench.cluster.sleep(3 * SECOND).await;
            bench.story.heal().await?;
        }
        bench.set_counts().await?;
        let shards = bench.story.operator.with_status(|it| Some(it.distribution.as_ref()?.shards));
        let (megabytes, shards) = (bytes / 1_000_000, shards.flatten().unwrap_or(0));
        println!("{count} clients loaded {megabytes} MB, which lie in {shards} shards");
        Ok(bench)
    }

    /// Sets the counts of roles under a light load, by whose keys the resolvers' ranges are cut.
    async fn set_counts(&self) -> Result<(), String> {
        let Experiment { proxies, resolvers, log_teams, .. } = self.experiment;
        let counts = [
            resolvers.map(|count| Configure::Resolvers(Some(count))),
            proxies.map(|count| Configure::Proxies(Some(count))),
            log_teams.map(|count| Configure::LogTeams(Some(count))),
        ];
        let configure = async {
            self.cluster.sleep(2 * SECOND).await;
            for change in counts.into_iter().flatten() {
                while !self.story.operator.configure(change.clone()).await {
                    self.story.operator.look_again().await;
                }
            }
            Ok(())
        };
        let pace = Pace::Open { rate: 500.0, in_flight_max: 1000, burst: None };
        let plan = Plan { pace, length: 3 * SECOND, grace: 60 * SECOND };
        let drive = self.on_all(move |worker| worker.drive_exactly(plan).boxed_local());
        futures::try_join!(drive, configure)?;
        self.clients.iter().for_each(|client| drop(client.worker.progress().take_samples()));
        self.cluster.sleep(SECOND).await;
        Ok(())
    }

    /// Prints how fast that went, and how evenly the data lay once half of it was in.
    async fn load(&self) -> Result<(), String> {
        let (began, bytes) = (self.cluster.timeline().now(), self.experiment.data * 1_000_000);
        let unevenness = Cell::new(0.0);
        let watch = async {
            loop {
                self.price_by_role();
                self.cluster.sleep(SECOND / 10).await;
                let stored = self.stored_bytes();
                let (total, most) = (stored.iter().sum::<u64>(), stored.iter().max().unwrap_or(&0));
                tracing::info!(total, most, "loading");
                if 2 * total >= bytes * COPIES as u64 {
                    let ratio = (most * stored.len() as u64) as f64 / total as f64;
                    unevenness.update(|worst| ratio.max(worst));
                }
            }
        };
        race(self.on_all(|worker| worker.load().boxed_local()), watch).await?;
        let speed = bytes as f64 / 1e6 / (self.cluster.timeline().now() - began).as_secs_f64();
        let unevenness = unevenness.get();
        println!("loaded {speed:.0} MB/s; the fullest server had {unevenness:.2} times the mean");
        Ok(())
    }

    /// Of each node that may hold shards.
    fn stored_bytes(&self) -> Vec<u64> {
        let stored = self.story.operator.with_status(|status| {
            let servers = status.nodes.iter().filter(|it| it.info.class != NodeClass::Pipeline);
            servers.map(|it| it.report.storage.as_ref().map_or(0, |it| it.bytes)).collect()
        });
        stored.unwrap_or_default()
    }

    /// Runs `work` in every client's own process.
    async fn on_all<T: 'static>(
        &self,
        work: impl Fn(&Worker) -> LocalBoxFuture<ledgerline_workloads::Result<T>> + Copy + 'static,
    ) -> Result<Vec<T>, String> {
        let start = |Client { process, worker }: &Client| {
            let (worker, (sender, outcome)) = (worker.clone(), oneshot::channel());
            self.cluster
                .executor
                .spawn(process, async move { _ = sender.send(work(&worker).await) });
            outcome.map(|outcome| outcome.expect("clients are never killed"))
        };
        let outcomes = try_join_all(self.clients.iter().map(start));
        let outcomes = self.story.within(120 * SECOND, "serve its clients", outcomes).await?;
        outcomes.map_err(|error| error.to_string())
    }

    async fn measure(&self, rate: u32) -> Result<(), String> {
        let length = Duration::from_millis(self.experiment.length);
        // As many as a second brings.
        let pace = Pace::Open { rate: rate.into(), in_flight_max: 3 * rate as usize, burst: None };
        let plan = Plan { pace, length: WARM_UP + length, grace: 60 * SECOND };
        self.price_by_role();
        let generation = self.story.operator.generation();
        let meter = async {
            self.cluster.sleep(WARM_UP).await;
            let before = self.cpu_usages();
            self.cluster.sleep(length).await;
            let spent = self.cpu_usages().into_iter().zip(before).map(|(now, then)| now - then);
            Ok(spent.collect::<Vec<_>>())
        };
        let drive = self.on_all(move |worker| worker.drive_exactly(plan).boxed_local());
        let (endings, cpu_usages) = futures::try_join!(drive, meter)?;

        let (mut tally, mut step) =
            (Tally::new(self.job.kinds(), WARM_UP..plan.length, SECOND), Step::new(pace));
        let samples = self.clients.iter().flat_map(|it| it.worker.progress().take_samples());
        samples.for_each(|sample| tally.record(sample));
        tally.finish(plan.length, &mut step);
        let mut by_roles = BTreeMap::<String, Vec<CpuUsage>>::new();
        for (roles, cpu_usage) in self.roles().into_iter().zip(cpu_usages) {
            by_roles.entry(roles).or_default().push(cpu_usage);
        }
        let (counted, ending) = (self.job.counted(), endings.into_iter().sum::<Ending>());
        step.conclude(
            self.job.kinds(),
            counted.map(|it| it.0),
            ending,
            cpu(&by_roles, length),
            25.0,
        );
        step.recoveries = Some(self.story.operator.generation() - generation);
        print!("{}", step.display("save"));
        print_traffic(&by_roles, length);
        Ok(())
    }

    fn price_by_role(&self) {
        for node in self.cluster.nodes() {
            let costs = match self.roles_at(&node.address) {
                roles if roles.contains(&Role::Storage) => STORAGE_CPU,
                roles if roles.contains(&Role::Resolver) => RESOLVER_CPU,
                _ => CPU,
            };
            let is_sequencer = self.roles_at(&node.address).contains(&Role::Sequencer);
            let threads = if is_sequencer { self.experiment.socket_threads } else { 1 };
            let [send, receive, sent_kilobyte] =
                [costs.send, costs.receive, costs.sent_kilobyte].map(|price| price / threads);
            let costs = CpuCosts { send, receive, sent_kilobyte, ..costs };
            node.process().expect("none is killed").charge_for_cpu(costs);
        }
    }

    fn roles_at(&self, address: &Address) -> Vec<Role> {
        let roles = self.story.operator.with_status(|status| {
            let node = status.nodes.iter().find(|it| it.info.process.address == *address);
            node.map(|node| node.roles.clone())
        });
        roles.flatten().unwrap_or_default()
    }

    /// Of the nodes, and then the clients.
    fn cpu_usages(&self) -> Vec<CpuUsage> {
        let nodes =
            self.cluster.nodes().into_iter().map(|it| it.process().expect("none is killed"));
        let clients = self.clients.iter().map(|client| client.process.clone());
        nodes.chain(clients).map(|process| process.cpu_usage().unwrap_or_default()).collect()
    }

    /// In the order of [`Self::cpu_usages`].
    fn roles(&self) -> Vec<String> {
        let name = |roles: Vec<Role>| {
            let names: Vec<_> = roles.iter().map(|role| format!("{role:?}")).collect();
            if names.is_empty() { "spare".into() } else { names.join("+").to_lowercase() }
        };
        let nodes = self.cluster.nodes().into_iter().map(|node| name(self.roles_at(&node.address)));
        nodes.chain(self.clients.iter().map(|_| CLIENT.into())).collect()
    }
}

fn cpu(by_roles: &BTreeMap<String, Vec<CpuUsage>>, length: Duration) -> Cpu {
    let cores = |cpu_usage: &CpuUsage| cpu_usage.busy.div_duration_f64(length);
    let servers = by_roles.iter().filter(|(roles, _)| *roles != CLIENT).flat_map(|(roles, all)| {
        all.iter().map(|it| ServerCpu {
            name: String::new(),
            roles: roles.clone(),
            cores: cores(it),
        })
    });
    Cpu::new(by_roles[CLIENT].iter().map(cores).sum(), servers.collect())
}

fn print_traffic(by_roles: &BTreeMap<String, Vec<CpuUsage>>, length: Duration) {
    println!("  the mean process, each second:");
    println!("     wake-ups     polls     sends  receives    MB out     MB in");
    for (roles, cpu_usages) in by_roles {
        let mean = |count: fn(&CpuUsage) -> u64| {
            cpu_usages.iter().map(count).sum::<u64>() as f64
                / cpu_usages.len() as f64
                / length.as_secs_f64()
        };
        println!(
            "    {:9.0} {:9.0} {:9.0} {:9.0} {:9.1} {:9.1}  {roles}",
            mean(|it| it.wake_ups),
            mean(|it| it.polls),
            mean(|it| it.sends),
            mean(|it| it.receives),
            mean(|it| it.sent_bytes) / 1e6,
            mean(|it| it.received_bytes) / 1e6,
        );
    }
}
