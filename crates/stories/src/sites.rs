//! Two sites, 80 ms apart, and an operator of both.

use std::{cell::RefCell, convert::Infallible, rc::Rc, sync::Arc, time::Duration};

use ledgerline_client::{
    Database,
    admin::{self, SiteAdmin},
};
use ledgerline_protocol::{
    Trust,
    site::{Site, SiteRole, Witness},
};
use ledgerline_runtime::Runtime;

use ledgerline_sim::{
    cluster::Cluster,
    world::{Link, MachineId},
};

use crate::{SECOND, foundings::erase};

pub const LAG_VERSIONS_MAX: u64 = 2_000_000;
const ONE_WAY: Duration = Duration::from_millis(40);

pub struct Sites {
    /// The first primary, the first standby, and perhaps a witness.
    pub clusters: Vec<Rc<Cluster>>,
    /// For each cluster, its machines and those of the clients beside it.
    regions: RefCell<Vec<Vec<MachineId>>>,
}

impl Sites {
    pub async fn start(primary: &Rc<Cluster>, has_witness: bool) -> Self {
        let mut clusters = vec![primary.clone(), primary.start_another(5)];
        clusters.extend(has_witness.then(|| primary.start_another(3)));
        let this = Self::of(clusters);
        primary.sleep(SECOND / 2).await;
        for site in 1..this.clusters.len() {
            this.found(site).await;
        }
        this
    }

    pub fn of(clusters: Vec<Rc<Cluster>>) -> Self {
        let this = Self { regions: vec![Vec::new(); clusters.len()].into(), clusters };
        for (site, cluster) in this.clusters.iter().enumerate() {
            cluster.machines().iter().for_each(|machine| this.place(site, machine.id));
        }
        this
    }

    pub async fn found(&self, site: usize) {
        let operator = self.local(site, Trust::Operator);
        admin::found(operator.rpc(), &self.clusters[site].file()).await.unwrap();
        operator.run(|tx| tx.get("")).await.unwrap();
    }

    /// Its machines lose their disks, and become an empty cluster with the same file.
    pub async fn found_again(&self, site: usize) {
        self.cut_power(site);
        self.clusters[site].machines().iter().for_each(|machine| erase(machine));
        self.restore_power(site);
        self.sleep(SECOND).await;
        self.found(site).await;
    }

    fn place(&self, site: usize, machine: MachineId) {
        let mut regions = self.regions.borrow_mut();
        let others = regions.iter().enumerate().filter(|it| it.0 != site).flat_map(|it| it.1);
        let links = Vec::from_iter(others.flat_map(|&to| Link { from: machine, to }.both_ways()));
        self.clusters[0].network.slow_down(&links, ONE_WAY);
        regions[site].push(machine);
    }

    fn runtime(&self, site: usize, trust: Trust) -> Runtime {
        let Cluster { director, network, .. } = &*self.clusters[0];
        let machine = network.add_machine();
        self.place(site, machine);
        director.runtime(network, machine, trust)
    }

    /// An application beside `site`, which has that site's cluster file and follows the primary.
    pub fn application(&self, site: usize) -> Database {
        Database::connect(self.runtime(site, Trust::Client), &self.clusters[site].file())
    }

    pub fn local(&self, site: usize, trust: Trust) -> Database {
        Database::connect_to_site(self.runtime(site, trust), &self.clusters[site].file())
    }

    pub fn admin(&self, site: usize) -> SiteAdmin {
        SiteAdmin::new(&self.runtime(site, Trust::Operator), (&self.clusters[site].file()).into())
    }

    pub async fn record(&self, site: usize) -> Arc<Site> {
        let admin = self.admin(site);
        self.persist(async || admin.site().await).await.unwrap()
    }

    pub async fn persist<T>(&self, command: impl AsyncFn() -> Result<T, admin::AdminError>) -> T {
        loop {
            match command().await {
                Ok(output) => return output,
                Err(error) => tracing::info!(%error, "the operator tries again"),
            }
            self.sleep(SECOND / 4).await;
        }
    }

    pub async fn try_attaching(&self, site: usize) -> Result<(), admin::AdminError> {
        let (standby, primary) = (self.admin(site), self.admin(1 - site));
        let witness = self.clusters.get(2).map(|witness| Witness {
            cluster: (&witness.file()).into(),
            lag_versions_max: LAG_VERSIONS_MAX,
        });
        let plan = standby.plan_attachment(&primary).await?;
        standby.attach(&primary, plan, witness).await
    }

    pub async fn begin_attaching(&self, site: usize) {
        self.persist(async || self.try_attaching(site).await).await;
    }

    pub async fn attach(&self, site: usize) {
        self.begin_attaching(site).await;
        self.until_ready(site).await;
    }

    pub async fn until_ready(&self, site: usize) {
        let admin = self.admin(site);
        while !admin.status().await.is_ok_and(|status| status.is_ready()) {
            self.sleep(SECOND / 4).await;
        }
        tracing::info!(site, "the standby is ready");
    }

    pub fn sleep(&self, time: Duration) -> impl Future<Output = ()> + use<> {
        self.clusters[0].sleep(time)
    }

    /// The links between two regions, in both directions.
    pub fn between(&self, one: usize, other: usize) -> Vec<Link> {
        let regions = self.regions.borrow();
        let from = |&from| regions[other].iter().flat_map(move |&to| Link { from, to }.both_ways());
        regions[one].iter().flat_map(from).collect()
    }

    /// The links between the nodes of the two sites, and no client's.
    pub fn between_nodes(&self) -> Vec<Link> {
        self.clusters[0].machines().iter().flat_map(|it| self.links_of(it.id, 1)).collect()
    }

    /// The machine of the client that was made last.
    pub fn newest_desk(&self) -> MachineId {
        *self.clusters[0].network.machines().last().unwrap()
    }

    pub async fn until_stopped(&self, site: usize) {
        while self.record(site).await.role != SiteRole::Stopped {
            self.sleep(SECOND / 4).await;
        }
    }

    /// The links between one machine and the nodes of `site`.
    pub fn links_of(&self, from: MachineId, site: usize) -> Vec<Link> {
        let nodes = self.clusters[site].machines();
        nodes.iter().flat_map(|it| Link { from, to: it.id }.both_ways()).collect()
    }

    pub fn around(&self, site: usize) -> Vec<Link> {
        let others = (0..self.clusters.len()).filter(|&other| other != site);
        others.flat_map(|other| self.between(site, other)).collect()
    }

    pub fn cut_power(&self, site: usize) {
        let cluster = &self.clusters[site];
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    }

    pub fn restore_power(&self, site: usize) {
        let cluster = &self.clusters[site];
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
    }

    /// Crashes machines and sites, and cuts the links between them, each for a moment. Every fault ends by itself.
    pub async fn disturb(&self) -> Infallible {
        let first = &self.clusters[0];
        let Cluster { rng, executor, director, .. } = &**first;
        loop {
            self.sleep(rng.millis(10.0, 2000.0)).await;
            let (site, length) = (rng.below(self.clusters.len()), rng.millis(50.0, 2500.0));
            let cluster = self.clusters[site].clone();
            let other = (site + 1 + rng.below(self.clusters.len() - 1)) % self.clusters.len();
            let (machines, links) = match rng.below(8) {
                0 => (cluster.machines(), Vec::new()),
                1 => (Vec::new(), self.around(site)),
                2 | 3 => (Vec::new(), self.between(site, other)),
                _ => (rng.sample(cluster.machines(), rng.within(1..=2)), Vec::new()),
            };
            tracing::info!(site, ?machines, links = links.len(), ?length, "a fault");
            executor.spawn(director, async move {
                machines.iter().for_each(|machine| cluster.cut_power(machine));
                cluster.network.cut(&links);
                cluster.sleep(length).await;
                cluster.network.heal(&links);
                machines.iter().for_each(|machine| cluster.restore_power(machine));
            });
            self.sleep(length + rng.millis(500.0, 5000.0)).await;
        }
    }
}
