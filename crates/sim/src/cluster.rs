//! The machines of a run, and the shipped nodes on them.

use std::{
    cell::{Cell, RefCell},
    fmt,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use ledgerline_client::Database;
use ledgerline_protocol::{
    self as protocol, Address, ClusterFile, ClusterId, ProtocolRange, Trust, Zone,
    status::NodeClass,
};
use ledgerline_runtime::probe;
use ledgerline_server::{Hardware, NodeError, NodeHandle, NodeOptions};

use crate::{
    scenario::Scenario,
    world::{
        Bucket, DiskImage, Drive, Executor, MachineId, Network, Process, Scheduling, SimRng,
        Timeline,
    },
};

const FIRST_PORT: usize = 4500;
/// How long a service manager waits before it starts a node that has exited.
const RESTART_DELAY: Duration = Duration::from_millis(300);

pub struct Cluster {
    pub scenario: Scenario,
    pub executor: Executor,
    pub network: Network,
    pub rng: SimRng,
    /// The process that runs what no fault can stop: disks, faults and the operator.
    pub director: Process,
    /// Where backups go.
    pub bucket: Bucket,
    /// The cluster file that a process is given when it starts.
    file: RefCell<ClusterFile>,
    machines: RefCell<Vec<Rc<Machine>>>,
}

pub struct Machine {
    pub name: protocol::Machine,
    pub id: MachineId,
    pub nodes: Vec<Rc<Node>>,
    power_cuts: Cell<u32>,
    destroyed: Cell<bool>,
    /// The operator has declared it lost, or removed it, so it must not come back with its data.
    pub is_given_up: Cell<bool>,
    /// Some node has confirmed the operator's declaration.
    pub is_declared_lost: Cell<bool>,
}

pub struct Node {
    pub address: Address,
    pub class: NodeClass,
    /// The one that it names from its next start.
    pub zone: RefCell<Option<Zone>>,
    pub drive: RefCell<Drive>,
    /// Of the release that is installed, which runs from the node's next start.
    pub protocols: Cell<ProtocolRange>,
    machine: (protocol::Machine, MachineId),
    running: RefCell<Option<(Process, NodeHandle)>>,
    /// How many faults keep the node down. It starts again when the last is over.
    holds: Cell<u32>,
    last_stopped: Cell<Option<Duration>>,
}

impl Cluster {
    pub fn new(scenario: Scenario, executor: Executor, rng: SimRng) -> Rc<Self> {
        let (timeline, hardware) = (executor.timeline().clone(), &scenario.hardware);
        let director = executor.start_process("director", Scheduling::PERFECT);
        let (network_rng, id) = (rng.fork(), rng.u64());
        let cluster = Rc::new(Self {
            network: Network::new(
                timeline,
                network_rng,
                hardware.network,
                hardware.socket_buffer_bytes,
            ),
            bucket: Bucket::new(director.clone(), SimRng::new(id)),
            director,
            file: RefCell::new(ClusterFile {
                id: ClusterId(id),
                seeds: Vec::new(),
                requires_tls: false,
            }),
            machines: RefCell::default(),
            scenario,
            executor,
            rng,
        });
        if let Some(costs) = cluster.scenario.hardware.costs {
            cluster.network.limit_bandwidth(costs.bytes_per_second);
        }
        let machines: Vec<_> =
            cluster.scenario.machines.iter().map(|m| cluster.install(m)).collect();
        let seeds = cluster.rng.sample(&machines, cluster.scenario.seeds);
        cluster.file.borrow_mut().seeds =
            seeds.iter().map(|m| m.nodes[0].address.clone()).collect();
        machines.iter().flat_map(|machine| &machine.nodes).for_each(|node| cluster.start(node));
        cluster
    }

    /// Starts copies of all disks, taken in one instant, on new machines of the same network. Their
    /// cluster file names the new addresses.
    pub fn start_copies(&self) -> Rc<Self> {
        let copy = Rc::new(Self {
            scenario: self.scenario.clone(),
            executor: self.executor.clone(),
            network: self.network.clone(),
            rng: self.rng.fork(),
            director: self.executor.start_process("director of a copy", Scheduling::PERFECT),
            bucket: self.bucket.clone(),
            file: RefCell::new(ClusterFile { seeds: Vec::new(), ..self.file() }),
            machines: RefCell::default(),
        });
        for machine in self.machines() {
            let twin = copy.install(&Vec::from_iter(machine.nodes.iter().map(|node| node.class)));
            for (from, to) in machine.nodes.iter().zip(&twin.nodes) {
                to.drive.borrow_mut().restore(&from.drive.borrow().image());
                to.zone.replace(from.zone.borrow().clone());
            }
            copy.file.borrow_mut().seeds.push(twin.nodes[0].address.clone());
        }
        copy.nodes().iter().for_each(|node| copy.start(node));
        copy
    }

    /// Starts the nodes of another cluster, on new machines of the same network.
    pub fn start_another(&self, machines: usize) -> Rc<Self> {
        let (id, seeds) = (ClusterId(self.rng.u64()), Vec::new());
        let other = Rc::new(Self {
            scenario: self.scenario.clone(),
            executor: self.executor.clone(),
            network: self.network.clone(),
            rng: self.rng.fork(),
            director: self.executor.start_process("director of another", Scheduling::PERFECT),
            bucket: self.bucket.clone(),
            file: RefCell::new(ClusterFile { id, seeds, ..self.file() }),
            machines: RefCell::default(),
        });
        for _ in 0..machines {
            let seed = other.install(&[NodeClass::Any]).nodes[0].address.clone();
            other.file.borrow_mut().seeds.push(seed);
        }
        other.nodes().iter().for_each(|node| other.start(node));
        other
    }

    /// Ends all that runs in this cluster, for good.
    pub fn switch_off(&self) {
        self.machines().iter().for_each(|machine| self.cut_power(machine));
        self.executor.kill(&self.director);
    }

    pub fn timeline(&self) -> &Timeline {
        self.executor.timeline()
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.timeline().sleep(duration)
    }

    pub fn file(&self) -> ClusterFile {
        self.file.borrow().clone()
    }

    /// Gives the cluster file a new id, for processes that start later.
    pub fn change_id(&self) {
        self.file.borrow_mut().id = ClusterId(self.rng.u64());
    }

    /// Edits the cluster file, for processes that start later.
    pub fn set_seeds(&self, seeds: &[Address]) {
        self.file.borrow_mut().seeds = seeds.to_vec();
    }

    /// The machines that have not been destroyed.
    pub fn machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().filter(|m| !m.is_destroyed()).cloned().collect()
    }

    pub fn destroyed_machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().filter(|m| m.is_destroyed()).cloned().collect()
    }

    /// How many have had a node stop since `moment`, for good or not.
    pub fn machines_stopped_since(&self, moment: Duration) -> usize {
        let has_stopped = |node: &Rc<Node>| node.last_stopped.get() >= Some(moment);
        self.machines.borrow().iter().filter(|m| m.nodes.iter().any(has_stopped)).count()
    }

    pub fn nodes(&self) -> Vec<Rc<Node>> {
        self.machines().iter().flat_map(|machine| machine.nodes.clone()).collect()
    }

    pub fn machine_at(&self, address: &Address) -> Option<Rc<Machine>> {
        self.machines().into_iter().find(|m| m.nodes.iter().any(|node| node.address == *address))
    }

    pub fn connect(&self, process: &Process, machine: MachineId, trust: Trust) -> Database {
        Database::connect(process.runtime(&self.network, machine, trust), &self.file())
    }

    /// From a machine of its own, with a release that speaks `protocols`.
    pub fn connect_as_operator(&self, protocols: ProtocolRange) -> Database {
        let (network, trust) = (&self.network, Trust::Operator);
        let runtime =
            self.director.runtime_speaking(network, network.add_machine(), trust, protocols);
        Database::connect(runtime, &self.file())
    }

    pub fn add_machine(self: &Rc<Self>, classes: &[NodeClass]) -> Rc<Machine> {
        let machine = self.install(classes);
        tracing::info!(?machine, ?classes, "a machine joins");
        machine.nodes.iter().for_each(|node| self.start(node));
        machine
    }

    fn install(&self, classes: &[NodeClass]) -> Rc<Machine> {
        let (id, hardware) = (self.network.add_machine(), &self.scenario.hardware);
        let name = protocol::Machine::new(format!("m{:03}", id.0));
        let zone = self.machines.borrow().len().checked_rem(self.scenario.zones);
        let node = |(index, &class)| {
            let (director, timeline) = (self.director.clone(), self.timeline().clone());
            let drive = Drive::new(director, timeline, hardware.disk, hardware.cold_chance);
            if hardware.has_native_twins {
                drive.add_native_twin();
            }
            Rc::new(Node {
                address: Address::new(format!("{name}:{}", FIRST_PORT + index)),
                class,
                zone: zone.map(|zone| Zone::new(format!("z{zone}"))).into(),
                drive: drive.into(),
                protocols: Cell::new(ProtocolRange::OWN),
                machine: (name.clone(), id),
                running: RefCell::new(None),
                holds: Cell::new(0),
                last_stopped: Cell::new(None),
            })
        };
        let nodes = classes.iter().enumerate().map(node).collect();
        let (power_cuts, destroyed, is_given_up, is_declared_lost) = Default::default();
        let machine =
            Machine { name, id, nodes, power_cuts, destroyed, is_given_up, is_declared_lost };
        let machine = Rc::new(machine);
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    fn start(self: &Rc<Self>, node: &Rc<Node>) {
        let (machine, id) = node.machine.clone();
        let scheduling = self.scenario.hardware.scheduling;
        let process = self.executor.start_process(node.address.as_str(), scheduling);
        if let Some(costs) = self.scenario.hardware.costs {
            process.charge_for_cpu(costs.cpu);
        }
        let disk = node.drive.borrow().mount(&process).0;
        let hardware = Hardware {
            runtime: process.runtime_speaking(&self.network, id, Trust::Node, node.protocols.get()),
            listener: self.network.listen(id, node.address.clone()),
            disk,
            log_disk: None,
            stores: node.drive.borrow().stores(),
            object_stores: Arc::new(self.bucket.clone()),
        };
        let options = NodeOptions {
            cluster: self.file(),
            address: node.address.clone(),
            machine,
            zone: node.zone.borrow().clone(),
            class: node.class,
            settings: self.scenario.settings.clone(),
        };
        let handle = NodeHandle::default();
        node.running.replace(Some((process.clone(), handle.clone())));
        let (cluster, node) = (self.clone(), node.clone());
        self.executor.spawn(&process, async move {
            let outcome = ledgerline_server::run(options, hardware, handle).await;
            if let Err(error) = &outcome {
                probe("cluster: a node refused to start");
                tracing::info!(%error, "the node exited");
            }
            cluster.take_down(&node);
            // The operator does as the error says, but only for what a fault has done.
            if matches!(outcome, Err(NodeError::DataWithoutIdentity { .. }))
                && node.drive.borrow().has_lost_label()
            {
                node.drive.borrow_mut().restore(&DiskImage::default());
            }
            cluster.clone().executor.spawn(&cluster.director.clone(), async move {
                cluster.sleep(RESTART_DELAY).await;
                cluster.bring_up(&node);
            });
        });
    }

    /// Kills the node, and keeps it down until the matching [`Self::bring_up`].
    pub fn take_down(&self, node: &Node) {
        node.holds.set(node.holds.get() + 1);
        node.last_stopped.set(Some(self.timeline().now()));
        if let Some((process, _)) = node.running.take() {
            self.executor.kill(&process);
            node.drive.borrow().crash();
        }
    }

    pub fn bring_up(self: &Rc<Self>, node: &Rc<Node>) {
        node.holds.set(node.holds.get() - 1);
        if node.holds.get() == 0 {
            self.start(node);
        }
    }

    pub fn cut_power(&self, machine: &Machine) {
        machine.power_cuts.set(machine.power_cuts.get() + 1);
        self.network.power_off(machine.id);
        machine.nodes.iter().for_each(|node| self.take_down(node));
    }

    pub fn restore_power(self: &Rc<Self>, machine: &Machine) {
        machine.power_cuts.set(machine.power_cuts.get() - 1);
        if machine.power_cuts.get() == 0 {
            self.network.power_on(machine.id);
        }
        machine.nodes.iter().for_each(|node| self.bring_up(node));
    }

    /// Destroys a machine for good. The cluster file is kept up to date, for processes that start
    /// later.
    pub fn destroy(self: &Rc<Self>, machine: &Machine) {
        self.cut_power(machine);
        machine.destroyed.set(true);
        let seeds = &mut self.file.borrow_mut().seeds;
        if !seeds.iter().any(|seed| self.machine_at(seed).is_some()) {
            seeds.extend(self.nodes().first().map(|node| node.address.clone()));
            for node in self.nodes() {
                self.executor.spawn(&self.director, self.clone().restart_if_stray(node));
            }
        }
    }

    /// Undoes [`Self::destroy`], unless something else has struck the machine meanwhile.
    pub fn revive(self: &Rc<Self>, machine: &Machine) {
        if machine.power_cuts.get() == 1 {
            machine.destroyed.set(false);
            self.restore_power(machine);
        }
    }

    /// A new node whose seeds all died before it heard from one has no way to find the cluster.
    async fn restart_if_stray(self: Rc<Self>, node: Rc<Node>) {
        let Some(handle) = node.handle() else { return };
        if handle.observe().await.is_some_and(|seen| seen.generation == 0) {
            self.take_down(&node);
            self.bring_up(&node);
        }
    }
}

impl Machine {
    pub fn is_destroyed(&self) -> bool {
        self.destroyed.get()
    }

    pub fn can_hold_data(&self) -> bool {
        self.nodes.iter().any(|node| node.class != NodeClass::Pipeline)
    }

    pub fn processes(&self) -> Vec<Process> {
        self.nodes.iter().filter_map(|node| node.process()).collect()
    }
}

impl Node {
    pub fn handle(&self) -> Option<NodeHandle> {
        self.running.borrow().as_ref().map(|(_, handle)| handle.clone())
    }

    pub fn process(&self) -> Option<Process> {
        self.running.borrow().as_ref().map(|(process, _)| process.clone())
    }

    /// Asks it to hand over its roles and exit. It is then started again.
    pub fn leave(&self) {
        self.running.borrow().as_ref().inspect(|(_, handle)| handle.leave());
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}
