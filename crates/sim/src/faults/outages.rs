//! Faults that cost time, but no data.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::Generation;
use ledgerline_runtime::race;

use super::{DutyCycle, FaultInjector};
use crate::{
    cluster::Machine,
    world::{DiskTrouble, Link, MachineId, Process},
};

impl FaultInjector {
    pub(super) async fn crash(&self, victims: &[Rc<Machine>]) {
        let crashes = self.nodes_of(victims).into_iter().map(async |node| {
            self.cluster.take_down(&node);
            self.fault_duration().await;
            self.cluster.bring_up(&node);
        });
        join_all(crashes).await;
    }

    pub(super) async fn cut_power(&self, victims: &[Rc<Machine>]) {
        let cuts = victims.iter().map(async |machine| {
            self.cluster.cut_power(machine);
            self.fault_duration().await;
            self.cluster.restore_power(machine);
        });
        join_all(cuts).await;
    }

    pub(super) async fn pause(&self, victims: &[Rc<Machine>]) {
        let processes = self.nodes_of(victims).into_iter().filter_map(|node| node.process());
        join_all(processes.map(|process| self.pause_process(process))).await;
    }

    pub(super) async fn starve(&self, victims: &[Rc<Machine>]) {
        let (duty_cycle, everybody) = (DutyCycle::draw(&self.rng), self.cluster.machines());
        let victims = if self.rng.chance(0.3) { &everybody } else { victims };
        let throttlings = victims.iter().map(async |machine| {
            let processes = machine.processes();
            let throttling =
                async { match duty_cycle.impose(&self.cluster, &self.rng, &processes).await {} };
            race(self.fault_duration(), throttling).await;
        });
        join_all(throttlings).await;
    }

    async fn pause_process(&self, process: Process) {
        process.pause();
        self.fault_duration().await;
        process.resume();
    }

    pub(super) async fn trouble_client(&self) {
        let client = self.rng.pick(&self.clients);
        match (self.rng.below(7), client.process()) {
            (0, Some(process)) => self.pause_process(process).await,
            (1, Some(process)) => process.leap_clock(self.rng.millis(1.0, 1e5)),
            (2, _) => self.cut(self.links_around(&[client.machine])).await,
            (3, _) => self.cluster.network.reset_connections(client.machine, 1.0),
            (4, _) => client.restart(),
            _ => self.drop_replies_to(client.machine).await,
        }
    }

    pub(super) async fn isolate(&self, victims: &[Rc<Machine>]) {
        let isolations = victims.iter().map(|machine| self.cut(self.links_around(&[machine.id])));
        join_all(isolations).await;
    }

    /// The victims and some bystanders, clients too, can reach each other but nobody else.
    pub(super) async fn split(&self, victims: &[Rc<Machine>]) {
        let share = self.rng.pick(&[0.0, 0.3]);
        let mut side = ids(victims);
        side.extend(
            self.cluster.machines().iter().map(|m| m.id).filter(|_| self.rng.chance(share)),
        );
        side.extend(self.clients.iter().map(|c| c.machine).filter(|_| self.rng.chance(0.5)));
        self.cut(self.links_around(&side)).await;
    }

    /// A proxy stays in touch with its clients, but misses several generations.
    pub(super) async fn isolate_proxy(&self) {
        let holder = |role: fn(&Generation) -> &ledgerline_protocol::Process| {
            let view = self.operator.database.view().get()?;
            self.cluster.machine_at(&role(view.cluster_state.generation.as_ref()?).address)
        };
        let Some(exile) = holder(|generation| &generation.proxies[0]) else { return };
        let others =
            self.cluster.machines().into_iter().map(|to| Link { from: exile.id, to: to.id });
        let links: Vec<_> = others.flat_map(Link::both_ways).collect();
        self.start_transactions().await;
        self.cluster.network.cut(&links);
        for _ in 0..self.rng.within(1..=3) {
            self.cluster.sleep(self.rng.millis(300.0, 1200.0)).await;
            if let Some(log) = holder(|generation| &generation.logs.teams[0][0]) {
                self.cluster.network.reset_connections(log.id, 1.0);
            }
        }
        self.cluster.sleep(self.rng.millis(20.0, 300.0)).await;
        self.cluster.network.heal(&links);
    }

    pub(super) async fn break_links(&self, victims: &[Rc<Machine>]) {
        self.cut(self.some_links_of(victims)).await;
    }

    pub(super) async fn slow_links(&self, victims: &[Rc<Machine>]) {
        let (links, delay) = (self.some_links_of(victims), self.rng.millis(2.0, 1000.0));
        tracing::info!(?links, ?delay, "slowing");
        self.cluster.network.slow_down(&links, delay);
        self.fault_duration().await;
        self.cluster.network.speed_up(&links, delay);
    }

    pub(super) fn reset_connections(&self, victims: &[Rc<Machine>]) {
        let share = self.rng.pick(&[0.1, 0.4, 1.0]);
        victims.iter().for_each(|m| self.cluster.network.reset_connections(m.id, share));
    }

    /// Requests of the victims or of the clients arrive late, perhaps after they were given up.
    pub(super) async fn make_stragglers(&self, victims: &[Rc<Machine>]) {
        let clients = self.clients.iter().map(|client| client.machine).collect();
        let (share, delay) = (self.rng.pick(&[0.3, 1.0]), self.rng.millis(20.0, 2000.0));
        let callers = self.rng.pick(&[ids(victims), clients]);
        tracing::info!(?callers, share, ?delay, "holding requests");
        callers.iter().for_each(|&caller| self.cluster.network.hold_requests(caller, share, delay));
        self.start_transactions().await;
        if self.rng.chance(0.7) {
            self.cluster.network.abandon_held_requests();
        }
    }

    /// The client's requests get through, but it never hears the answers, and can ask only later.
    async fn drop_replies_to(&self, client: MachineId) {
        let network = &self.cluster.network;
        let links = self.cluster.machines().into_iter().map(|m| Link { from: m.id, to: client });
        let links: Vec<_> = links.collect();
        network.cut(&links);
        self.cluster.sleep(self.rng.millis(300.0, 8000.0)).await;
        network.reset_connections(client, 1.0);
        network.heal(&links);
    }

    async fn cut(&self, links: Vec<Link>) {
        tracing::info!(?links, "cutting");
        self.cluster.network.cut(&links);
        self.fault_duration().await;
        self.cluster.network.heal(&links);
    }

    /// The links out of `side`, or into it, or both.
    fn links_around(&self, side: &[MachineId]) -> Vec<Link> {
        let mut others = self.cluster.network.machines();
        others.retain(|other| !side.contains(other) && *other != self.operator.machine);
        let out = side.iter().flat_map(|&from| others.iter().map(move |&to| Link { from, to }));
        match self.rng.below(4) {
            0 => out.collect(),
            1 => out.map(Link::reversed).collect(),
            _ => out.flat_map(Link::both_ways).collect(),
        }
    }

    fn some_links_of(&self, victims: &[Rc<Machine>]) -> Vec<Link> {
        let links: Vec<_> = victims.iter().flat_map(|m| self.links_around(&[m.id])).collect();
        let count = self.rng.magnitude(1.0, links.len() as f64 + 1.0) as usize;
        self.rng.sample(links, count)
    }

    pub(super) fn leap_clocks(&self, victims: &[Rc<Machine>]) {
        for process in victims.iter().flat_map(|machine| machine.processes()) {
            process.leap_clock(self.rng.millis(1.0, 1e7));
        }
    }

    pub(super) async fn skew_clocks(&self, victims: &[Rc<Machine>]) {
        let processes: Vec<_> = victims.iter().flat_map(|machine| machine.processes()).collect();
        processes.iter().for_each(|process| process.set_clock_rate(self.rng.magnitude(0.05, 10.0)));
        self.fault_duration().await;
        processes.iter().for_each(|process| process.set_clock_rate(1.0));
    }

    /// Storage runs behind the logs, by more or less than the version window, and still answers.
    pub(super) async fn hold_storage_back(&self, victims: &[Rc<Machine>]) {
        let everybody = self.cluster.machines();
        let victims = if self.rng.chance(0.2) { &everybody } else { victims };
        let handles: Vec<_> = self.nodes_of(victims).iter().filter_map(|n| n.handle()).collect();
        let lag = self.rng.millis(10.0, 8000.0);
        handles.iter().for_each(|handle| handle.hold_storage_back(lag));
        self.fault_duration().await;
        handles.iter().for_each(|handle| handle.hold_storage_back(Duration::ZERO));
    }

    pub(super) async fn slow_disks(&self, victims: &[Rc<Machine>]) {
        self.trouble_disks(victims, DiskTrouble::Slow(self.rng.millis(5.0, 1500.0))).await;
    }

    pub(super) async fn fill_disks(&self, victims: &[Rc<Machine>]) {
        let everybody = self.cluster.machines();
        let victims = if self.rng.chance(0.2) { &everybody } else { victims };
        self.trouble_disks(victims, DiskTrouble::Full(self.rng.pick(&[0, 0, 20_000]))).await;
    }

    pub(super) async fn fail_disks(&self, victims: &[Rc<Machine>]) {
        self.trouble_disks(victims, DiskTrouble::Failing(self.rng.pick(&[0.1, 1.0]))).await;
    }

    pub(super) async fn trouble_disks(&self, victims: &[Rc<Machine>], trouble: DiskTrouble) {
        let mut nodes = self.nodes_of(victims);
        nodes.retain(|node| node.drive.borrow().trouble().is_none());
        tracing::info!(?nodes, ?trouble, "troubling disks");
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(Some(trouble)));
        self.fault_duration().await;
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    }
}

fn ids(machines: &[Rc<Machine>]) -> Vec<MachineId> {
    machines.iter().map(|machine| machine.id).collect()
}
