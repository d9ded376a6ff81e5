//! A cluster of real processes on this machine, for `ledgerline dev`, tests and fault runs.

mod drill;
mod node;
mod plan;

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
pub use drill::Drill;
use ledgerline_client::{Database, admin};
use ledgerline_protocol::{
    ClusterFile, ClusterId, Trust, limits::failures_survivable_max, status::Status,
};
use ledgerline_runtime::{
    race,
    real::{self, CERTIFICATE_FILE, Tls},
};
pub use node::LocalNode;
pub use plan::{Namespace, Plan};
pub use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use crate::{
    authority::{Authority, DAY},
    files, resources,
};

/// The two files for outsiders, whose presence says that the cluster is ready.
const CLUSTER_FILE: &str = "ledgerline.cluster";
const NODES_FILE: &str = "nodes.json";
/// Present once the cluster has been founded.
const FOUNDED_FILE: &str = "founded";
/// Nodes start so many at a time, and the cluster is founded after the first wave: on one machine,
/// hundreds of nodes that seek a controller leave the seeds no time to elect one.
const WAVE_NODES: usize = 50;
const POLL: Duration = Duration::from_millis(20);
/// How long a cluster that commits may take to reach full strength before we go on without.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Dropping it kills its nodes, and leaves their data.
pub struct LocalCluster {
    plan: Plan,
    nodes: Vec<LocalNode>,
    tls: Option<Tls>,
    file: ClusterFile,
    database: Database,
    _lock: fs::File,
}

impl LocalCluster {
    /// Starts the nodes, with any data that they have, and returns once a commit has succeeded.
    pub async fn start(mut plan: Plan) -> Result<Self> {
        plan.dir = std::path::absolute(&plan.dir)?;
        let lock = lock(&plan)?;
        plan.check()?;
        check_for_strangers(&plan)?;
        // Were a port another cluster's, its node would be mistaken for ours.
        for index in (0..plan.nodes).filter(|&index| plan.namespace(index).is_none()) {
            let address = plan.address(index).as_str().parse()?;
            resources::bind(address, || std::net::TcpListener::bind(address)).await?;
        }
        let (file, tls) = prepare(&plan)?;
        let founded = plan.dir.join(FOUNDED_FILE);
        let has_data = founded.exists() && (0..plan.nodes).any(|i| plan.data_dir(i).exists());
        let database = Database::connect(real::runtime(tls.clone()), &file);
        let mut cluster = Self { plan, nodes: Vec::new(), tls, file, database, _lock: lock };

        cluster.start_wave().await?;
        if !has_data {
            cluster.found().await?;
            files::write(&founded, "")?;
        }
        while cluster.nodes.len() < cluster.plan.nodes {
            cluster.start_wave().await?;
        }
        let database = cluster.database.clone();
        race(commit_once(&database), cluster.fail_on_exit()).await?;
        _ = timeout(SETTLE_TIMEOUT, cluster.wait_for_full_strength()).await;
        cluster.write_nodes_file()?;
        files::write(&cluster.cluster_file(), format!("{}\n", cluster.file))?;
        Ok(cluster)
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn id(&self) -> ClusterId {
        self.file.id
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.plan.dir.join(CLUSTER_FILE)
    }

    /// A client with an operator's rights.
    pub fn database(&self) -> &Database {
        &self.database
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

    /// Starts one more node, and returns its index.
    pub async fn add_node(&mut self) -> Result<usize> {
        let index = self.nodes.len();
        self.plan.nodes += 1;
        self.plan.remember()?;
        self.nodes.push(LocalNode::start(&self.plan, index)?);
        self.wait_until_listening(index).await?;
        self.write_nodes_file()?;
        Ok(index)
    }

    /// Waits, without limit, for a status of which `holds` is true.
    pub async fn wait_for(&self, holds: impl Fn(&Status) -> bool) -> Status {
        loop {
            match admin::status(self.database.rpc(), &self.file).await {
                Ok(status) if holds(&status) => return status,
                _ => sleep(5 * POLL).await,
            }
        }
    }

    /// Waits until every node is up, and as many could be lost as their number allows.
    pub async fn wait_for_full_strength(&self) -> Status {
        let survivable = failures_survivable_max(self.nodes.len());
        self.wait_for(|status| {
            let up = status.nodes.iter().filter(|node| node.down_for.is_none()).count();
            status.available && up >= self.nodes.len() && status.failures_survivable >= survivable
        })
        .await
    }

    async fn start_wave(&mut self) -> Result<()> {
        let wave = self.nodes.len()..self.plan.nodes.min(self.nodes.len() + WAVE_NODES);
        for index in wave.clone() {
            self.nodes.push(LocalNode::start(&self.plan, index)?);
        }
        for index in wave {
            self.wait_until_listening(index).await?;
        }
        Ok(())
    }

    async fn found(&self) -> Result<()> {
        match admin::found(self.database.rpc(), &self.file).await {
            // An earlier start was cut short just after it.
            Err(admin::AdminError::AlreadyFounded) => Ok(()),
            outcome => outcome.context("cannot found the cluster"),
        }
    }

    async fn wait_until_listening(&mut self, index: usize) -> Result<()> {
        let node = &mut self.nodes[index];
        loop {
            node.check_running()?;
            let connecting = real::connect(&node.address, self.tls.as_ref());
            if let Ok(Ok(_)) = timeout(50 * POLL, connecting).await {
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
    /// All at once, so that the survivors start no recovery.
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

/// A start replaces these files. In a folder that it has not used before, they may be a real cluster's.
fn check_for_strangers(plan: &Plan) -> Result<()> {
    let is_ours = plan.nodes_cluster_file().exists() || Plan::recall(&plan.dir).is_some();
    let files = [CLUSTER_FILE, CERTIFICATE_FILE].map(|name| plan.dir.join(name));
    match files.into_iter().chain([plan.certificates()]).find(|path| !is_ours && path.exists()) {
        Some(path) => bail!("{} is not a local cluster's: choose another --dir", path.display()),
        None => Ok(()),
    }
}

/// Makes the files that nodes need, unless an earlier start has.
fn prepare(plan: &Plan) -> Result<(ClusterFile, Option<Tls>)> {
    plan.remember()?;
    for stale in [CLUSTER_FILE, NODES_FILE] {
        _ = fs::remove_file(plan.dir.join(stale));
    }
    let path = plan.nodes_cluster_file();
    let id =
        if path.exists() { files::read_cluster_file(&path)?.id } else { ClusterId(rand::random()) };
    let file = ClusterFile { id, seeds: plan.seeds() };
    files::write(&path, format!("{file}\n"))?;
    let beside = plan.dir.join(CERTIFICATE_FILE);
    if !plan.tls {
        _ = fs::remove_file(beside);
        return Ok((file, None));
    }
    Authority::open(&plan.certificates())?.issue_all(&plan.certificates(), 365 * DAY)?;
    files::write_secret(&beside, fs::read_to_string(plan.certificate(Trust::Operator))?)?;
    Ok((file, Some(Tls::load(&beside)?)))
}

/// Commits a transaction that changes nothing, but goes through the whole pipeline.
async fn commit_once(database: &Database) -> Result<()> {
    const KEY: &[u8] = b"ledgerline is ready";
    let commit = database.run(|transaction| async move {
        transaction.get(KEY).await?;
        transaction.add_write_conflict_key(KEY);
        Ok(())
    });
    commit.await.context("the first commit failed")
}
