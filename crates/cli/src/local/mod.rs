//! A cluster of real processes on this machine, for `ledgerline dev`, tests and fault runs.
//!
//! It is started through its program's command line alone, so that may be another build's. Only
//! the methods that use a client need it to speak our protocol.

mod drill;
pub mod forwarder;
mod forwarders;
mod node;
mod plan;
mod program;
mod standby;

use std::{cell::OnceCell, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
pub use drill::Drill;
pub use forwarders::Forwarders;
use futures::FutureExt;
use ledgerline_client::{Database, admin};
use ledgerline_protocol::{
    ClusterFile, ClusterId, Trust,
    limits::{COPIES, failures_survivable_max},
    status::Status,
};
use ledgerline_runtime::{
    race,
    real::{self, CERTIFICATE_FILE, Tls},
};
pub use node::LocalNode;
pub use plan::{Cores, Delay, Namespace, Plan, parse_round_trip, pinned};
pub use program::{NodeSummary, StorageSummary, Summary};
pub use rustix::process::Signal;
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{authority::Authority, files, resources, units::DAY};

/// The two files for outsiders, whose presence says that the cluster is ready.
const CLUSTER_FILE: &str = "ledgerline.cluster";
const NODES_FILE: &str = "nodes.json";
/// Present once the cluster has been founded.
const FOUNDED_FILE: &str = "founded";
/// Nodes start so many at a time, and the cluster is founded as soon as it can be: on one machine,
/// hundreds of nodes that seek a controller leave the seeds no time to elect one.
const WAVE_NODES: usize = 50;
const POLL: Duration = Duration::from_millis(20);
/// How long a cluster that commits may take to reach full strength before we go on without.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);

/// A running local cluster. Dropping it kills its nodes, and leaves their data.
pub struct LocalCluster {
    plan: Plan,
    nodes: Vec<LocalNode>,
    forwarders: Forwarders,
    tls: Option<Tls>,
    client: OnceCell<(ClusterFile, Database)>,
    _lock: fs::File,
}

impl LocalCluster {
    /// Starts the nodes, with any data that they have, and returns once a commit has succeeded.
    pub async fn start(mut plan: Plan) -> Result<Self> {
        plan.dir = std::path::absolute(&plan.dir)?;
        let lock = lock(&plan)?;
        plan.check()?;
        check_folder_is_ours(&plan)?;
        // Check that the ports are free, or another cluster's node could be mistaken for ours.
        for index in (0..plan.nodes).filter(|&index| plan.namespace(index).is_none()) {
            let address = plan.public_address(index);
            resources::bind(address, || std::net::TcpListener::bind(address)).await?;
        }
        if Plan::recall(&plan.dir).is_some() {
            crate::privacy::close_folder(&plan.dir, &["node-"]);
        }
        let tls = prepare(&plan).await?;
        let link = standby::Link::open(&plan)?;
        let founded = plan.dir.join(FOUNDED_FILE);
        let has_data = founded.exists() && (0..plan.nodes).any(|i| plan.data_dir(i).exists());
        let (nodes, forwarders, client) = Default::default();
        let mut cluster = Self { plan, nodes, forwarders, tls, client, _lock: lock };

        // The pipeline's nodes come first, and a cluster cannot be founded without three others.
        while cluster.nodes.len() < cluster.plan.nodes.min(cluster.plan.pipeline_nodes + COPIES) {
            cluster.start_wave().await?;
        }
        if !has_data {
            cluster.found().await?;
            files::write(&founded, "")?;
        }
        while cluster.nodes.len() < cluster.plan.nodes {
            cluster.start_wave().await?;
        }
        let plan = cluster.plan.clone();
        race(race(commit_once(&plan), is_a_site(&plan)), cluster.fail_on_exit()).await?;
        let settled = cluster.wait_for_summary(|summary| cluster.is_at_full_strength(summary));
        _ = timeout(SETTLE_TIMEOUT, settled).await;
        if let Some(link) = link
            && cluster.wait_for_summary(|summary| summary.available).await.standby.is_none()
        {
            link.attach(&plan).await?;
        }
        cluster.write_nodes_file()?;
        files::write(&cluster.cluster_file(), fs::read_to_string(plan.nodes_cluster_file())?)?;
        Ok(cluster)
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn id(&self) -> ClusterId {
        self.client().0.id
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.plan.dir.join(CLUSTER_FILE)
    }

    /// A client with an operator's rights.
    pub fn database(&self) -> &Database {
        &self.client().1
    }

    fn client(&self) -> &(ClusterFile, Database) {
        self.client.get_or_init(|| {
            let file = files::read_cluster_file(&self.plan.nodes_cluster_file());
            let file = file.expect("the cluster is of this build");
            let database = Database::connect(real::runtime(self.tls.clone()), &file);
            (file, database)
        })
    }

    pub fn forwarders(&self) -> &Forwarders {
        &self.forwarders
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn node(&mut self, index: usize) -> &mut LocalNode {
        &mut self.nodes[index]
    }

    /// Starts a node again with whatever is in its data folder, killing it first if it runs.
    pub async fn restart(&mut self, index: usize) -> Result<()> {
        self.nodes[index].kill();
        self.nodes[index] = LocalNode::start(&self.plan, index)?;
        self.wait_until_listening(index).await?;
        self.write_nodes_file()
    }

    /// Kills every node, and then starts them all again at once.
    pub async fn restart_all(&mut self) -> Result<()> {
        self.nodes.iter_mut().for_each(|node| node.signal(Signal::KILL));
        for index in 0..self.nodes.len() {
            self.nodes[index].kill();
            self.nodes[index] = LocalNode::start(&self.plan, index)?;
        }
        for index in 0..self.nodes.len() {
            self.wait_until_listening(index).await?;
        }
        self.write_nodes_file()
    }

    /// The binary for nodes that start from now on.
    pub fn set_program(&mut self, program: PathBuf) {
        self.plan.program = program;
    }

    /// Starts one more node, and returns its index.
    pub async fn add_node(&mut self) -> Result<usize> {
        let index = self.nodes.len();
        self.plan.nodes += 1;
        self.plan.remember()?;
        self.forwarders.start(&self.plan, index..index + 1)?;
        self.nodes.push(LocalNode::start(&self.plan, index)?);
        self.wait_until_listening(index).await?;
        self.write_nodes_file()?;
        Ok(index)
    }

    /// Waits, without limit, for a status of which `holds` is true.
    pub async fn wait_for(&self, holds: impl Fn(&Status) -> bool) -> Status {
        loop {
            match admin::status(self.database().rpc(), &self.client().0).await {
                Ok(status) if holds(&status) => return status,
                _ => sleep(5 * POLL).await,
            }
        }
    }

    /// Waits until every node is up, the shard map is written, and as many could be lost as their number allows.
    pub async fn wait_for_full_strength(&self) -> Status {
        let survivable = failures_survivable_max(self.nodes.len());
        self.wait_for(|status| {
            let up = status.nodes.iter().filter(|node| node.down_for.is_none()).count();
            status.available
                && status.distribution.is_some()
                && up >= self.nodes.len()
                && status.failures_survivable >= survivable
        })
        .await
    }

    /// Like [`Self::wait_for`], for nodes of any build.
    pub async fn wait_for_summary(&self, holds: impl Fn(&Summary) -> bool) -> Summary {
        loop {
            match self.plan.summary().await {
                Ok(summary) if holds(&summary) => return summary,
                _ => sleep(5 * POLL).await,
            }
        }
    }

    pub fn is_at_full_strength(&self, summary: &Summary) -> bool {
        summary.available
            && summary.nodes.iter().filter(|node| node.up).count() >= self.nodes.len()
            && summary.failures_survivable >= failures_survivable_max(self.nodes.len())
    }

    async fn start_wave(&mut self) -> Result<()> {
        let wave = self.nodes.len()..self.plan.nodes.min(self.nodes.len() + WAVE_NODES);
        self.forwarders.start(&self.plan, wave.clone())?;
        for index in wave.clone() {
            self.nodes.push(LocalNode::start(&self.plan, index)?);
        }
        for index in wave {
            self.wait_until_listening(index).await?;
        }
        Ok(())
    }

    async fn found(&self) -> Result<()> {
        let failure = async {
            let outcome = self.plan.operate(&["init"]).await;
            // The machine may be slow, or an earlier start may have ended just after founding.
            sleep(SETTLE_TIMEOUT).await;
            outcome.context("cannot found the cluster").map(drop)
        };
        race(failure, self.wait_for_summary(|summary| summary.available).map(|_| Ok(()))).await
    }

    async fn wait_until_listening(&mut self, index: usize) -> Result<()> {
        let round_trip = self.plan.delay.as_ref().map_or(Duration::ZERO, |it| it.round_trip);
        let node = &mut self.nodes[index];
        loop {
            node.check_running()?;
            // A forwarder accepts for a dead node too, but only a node speaks.
            let greeting =
                async { TcpStream::connect(node.address.as_str()).await?.read_u8().await };
            if let Ok(Ok(_)) = timeout(50 * POLL + 2 * round_trip, greeting).await {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn fail_on_exit(&mut self) -> Result<()> {
        loop {
            self.nodes.iter_mut().try_for_each(LocalNode::check_running)?;
            sleep(5 * POLL).await;
        }
    }

    fn write_nodes_file(&self) -> Result<()> {
        let json = serde_json::to_string_pretty(&self.nodes)?;
        files::write(&self.plan.dir.join(NODES_FILE), json + "\n")
    }
}

impl Drop for LocalCluster {
    /// Kills all nodes at once, so that the survivors start no recovery.
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.signal(Signal::KILL));
        self.nodes.clear();
    }
}

fn lock(plan: &Plan) -> Result<fs::File> {
    let dir = plan.dir.display();
    let folder = fs::create_dir_all(&plan.dir).and_then(|()| fs::File::open(&plan.dir));
    let folder = match folder {
        Ok(folder) => folder,
        Err(error) => bail!("cannot use the folder {dir}: {error}; choose another with --dir"),
    };
    ensure!(
        folder.try_lock().is_ok(),
        "a local cluster is running in {dir} already: stop it, or choose another --dir"
    );
    Ok(folder)
}

/// Refuses a folder that has cluster files but was never used by a local cluster. A start would
/// replace them, and they may be a real cluster's.
fn check_folder_is_ours(plan: &Plan) -> Result<()> {
    let is_ours = plan.nodes_cluster_file().exists() || Plan::recall(&plan.dir).is_some();
    let files = [CLUSTER_FILE, CERTIFICATE_FILE].map(|name| plan.dir.join(name));
    match files.into_iter().chain([plan.certificates()]).find(|path| !is_ours && path.exists()) {
        Some(path) => bail!("{} is not a local cluster's: choose another --dir", path.display()),
        None => Ok(()),
    }
}

/// Makes the files that nodes need, unless an earlier start has.
async fn prepare(plan: &Plan) -> Result<Option<Tls>> {
    plan.remember()?;
    forwarder::loss::clear(plan);
    for stale in [CLUSTER_FILE, NODES_FILE] {
        _ = fs::remove_file(plan.dir.join(stale));
    }
    let path = plan.nodes_cluster_file();
    if !path.exists() {
        plan.write_cluster_file(&path).await?;
    }
    if let Ok(file) = files::read_cluster_file(&path) {
        let file = ClusterFile { seeds: plan.seeds(), requires_tls: plan.tls, ..file };
        files::write(&path, format!("{file}\n"))?;
    }
    let beside = plan.dir.join(CERTIFICATE_FILE);
    if !plan.tls {
        _ = fs::remove_file(beside);
        for index in 0..plan.nodes {
            _ = fs::remove_file(plan.data_dir(index).join(resources::TLS_MARK_FILE));
        }
        return Ok(None);
    }
    standby::share_authority(plan)?;
    Authority::open(&plan.certificates())?.issue_all(&plan.certificates(), 365 * DAY)?;
    files::write(&beside, fs::read_to_string(plan.certificate(Trust::Operator))?)?;
    Ok(Some(Tls::load(&beside)?))
}

/// Ends if the cluster is one of two sites, and is available. A commit may have to wait for the other.
async fn is_a_site(plan: &Plan) -> Result<()> {
    loop {
        sleep(100 * POLL).await;
        if plan.summary().await.is_ok_and(|it| it.available && it.standby.is_some()) {
            return Ok(());
        }
    }
}

/// Commits a transaction that changes no application's data, but goes through the whole pipeline.
async fn commit_once(plan: &Plan) -> Result<()> {
    let command = ["shell", "--timeout", "1day", "--exec", "clear ledgerline-is-ready"];
    plan.operate(&command).await.context("the first commit failed").map(drop)
}
