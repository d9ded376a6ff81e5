//! `ledgerline dev`: a whole cluster on this machine.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use ledgerline_client::Database;
use ledgerline_runtime::race;
use tokio::signal::unix::{SignalKind, signal};

use super::console::serve_to_operator;
use crate::{
    files,
    local::{Cores, Delay, LocalCluster, Plan, parse_round_trip},
    terminal,
};

const SLOW_START: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Dev {
    /// Where data, logs and the cluster file go. The same folder starts again with its data [default: ledgerline-dev, or ledgerline-standby]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How many node processes to start [default: 5, or as last time]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=1000))]
    nodes: Option<u16>,
    /// Deal the nodes out to this many zones [default: none, or as last time]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// The first node's port; the others follow it [default: 4500, for a standby 4600, or as last time]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Each node's memory budget, such as 512MiB [default: a share of half the machine's, up to 2GiB]
    #[arg(long, value_name = "SIZE", value_parser = crate::units::size)]
    memory: Option<ByteSize>,
    /// Keep this many nodes free of data, for the commit pipeline [default: by size, or as last time]
    #[arg(long, value_name = "COUNT")]
    pipeline_nodes: Option<usize>,
    /// Serve each node's metrics, and its own console, over HTTP, from this port upward
    #[arg(long, value_name = "PORT")]
    metrics_base_port: Option<u16>,
    /// Make certificates, and use TLS on every connection. The folder remembers that
    #[arg(long)]
    tls: bool,
    /// Admit other users without TLS, even in a folder that was made with --tls. Whoever can reach a port may then do anything
    #[arg(long, conflicts_with = "tls")]
    insecure: bool,
    /// Delay all traffic, so that any two nodes, and a node and a client, are this round trip apart
    #[arg(long, value_name = "MS", value_parser = parse_round_trip)]
    round_trip: Option<Duration>,
    /// Make it a standby of the cluster that has this cluster file
    #[arg(long, value_name = "FILE")]
    standby_of: Option<PathBuf>,
    /// Put the two sites' nodes this round trip apart
    #[arg(long, value_name = "MS", requires = "standby_of", value_parser = parse_round_trip)]
    site_round_trip: Option<Duration>,
    /// Keep the nodes to these cores, such as 0-15
    #[arg(long, value_name = "CORES")]
    node_cores: Option<Cores>,
    /// Keep the processes that make the round trip to these cores, one on each
    #[arg(long, value_name = "CORES", requires = "round_trip")]
    forwarder_cores: Option<Cores>,
    /// Run the nodes of this `ledgerline` binary, to compare another build [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// More arguments for every `ledgerline node`
    #[arg(last = true)]
    node_arguments: Vec<String>,
}

impl Dev {
    pub async fn run(self) -> Result<()> {
        let plan = self.plan()?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let stopped = async {
            race(interrupt.recv(), terminate.recv()).await;
            Ok(())
        };
        race(stopped, host(plan)).await
    }

    fn plan(self) -> Result<Plan> {
        let own = std::env::current_exe()?;
        let dir = if self.standby_of.is_some() { "ledgerline-standby" } else { "ledgerline-dev" };
        let program = std::path::absolute(self.program.as_ref().unwrap_or(&own))?;
        let mut new = Plan::new(program, self.dir.unwrap_or(dir.into()));
        let is_new = Plan::recall(&new.dir).is_none();
        if let Some(primary) = self.standby_of.as_ref().filter(|_| is_new) {
            (new.base_port, new.tls) = (4600, files::read_cluster_file(primary)?.requires_tls);
        }
        let cores = self.forwarder_cores.unwrap_or_default().0;
        let round_trip = self.round_trip.filter(|it| !it.is_zero());
        let old = Plan::recall(&new.dir).unwrap_or_else(|| {
            let nodes = self.nodes.map_or(new.nodes, usize::from);
            Plan { pipeline_nodes: ledgerline_server::pipeline_nodes_wanted(nodes), ..new.clone() }
        });
        let mut node_arguments = self.node_arguments;
        if self.insecure && !node_arguments.iter().any(|it| it == "--insecure") {
            node_arguments.push("--insecure".into());
        }
        Ok(Plan {
            nodes: self.nodes.map_or(old.nodes, usize::from),
            zones: self.zones.map(usize::from).or(old.zones),
            base_port: self.base_port.unwrap_or(old.base_port),
            pipeline_nodes: self.pipeline_nodes.unwrap_or(old.pipeline_nodes),
            memory_bytes: self.memory.map(|size| size.as_u64()),
            metrics_base_port: self.metrics_base_port,
            tls: self.tls || old.tls && !self.insecure,
            standby_of: self.standby_of.map(std::path::absolute).transpose()?.or(old.standby_of),
            // The sites have recorded the addresses of the forwarder.
            site_round_trip: self.site_round_trip.or(old.site_round_trip),
            node_arguments,
            node_cores: self.node_cores.unwrap_or_default().0,
            delay: round_trip.map(|round_trip| Delay { round_trip, program: own, cores }),
            ..new
        })
    }
}

/// Runs the cluster until this is dropped.
async fn host(plan: Plan) -> Result<()> {
    eprintln!("Starting {} nodes in {} ...", plan.nodes, plan.dir.display());
    let mut child_ended = signal(SignalKind::child())?;
    let hint = hint_if_slow(plan.nodes_cluster_file());
    let mut cluster = race(LocalCluster::start(plan), async { match hint.await {} }).await?;
    let file = files::read_cluster_file(&cluster.cluster_file())?;
    // The console is served from this process, so that it outlives whichever nodes its viewer
    // kills.
    let console_link = serve_to_operator(
        Database::connect_to_site(cluster.database().runtime().clone(), &file),
        file,
        0,
    )
    .await?;
    print_welcome(&cluster, &console_link);

    let mut ended = BTreeSet::new();
    while child_ended.recv().await.is_some() {
        for index in 0..cluster.nodes().len() {
            if let Err(error) = cluster.node(index).check_running()
                && ended.insert(index)
            {
                terminal::note(format_args!("{error}. Its argv in nodes.json starts it again."));
            }
        }
    }
    Ok(())
}

async fn hint_if_slow(cluster_file: PathBuf) -> std::convert::Infallible {
    tokio::time::sleep(SLOW_START).await;
    eprintln!(
        "Still waiting. To see for what: ledgerline status --cluster {}",
        cluster_file.display()
    );
    std::future::pending().await
}

fn print_welcome(cluster: &LocalCluster, console_link: &str) {
    let (plan, file) = (cluster.plan(), cluster.cluster_file());
    let library = library_folder(&plan.program).display().to_string();
    let (program, file) = (plan.program.display(), file.display());
    _ = terminal::print(format_args!(
        "Ledgerline is ready: {} nodes, from {} upward. Ctrl-C stops them.

  Console: {console_link}

  export LEDGERLINE_CLUSTER={file}
  {program} status
  {program} shell
  {program} bench quillbox

For a FoundationDB program or binding:

  export FDB_CLUSTER_FILE={file} LD_LIBRARY_PATH={library}

",
        plan.nodes,
        plan.address(0),
    ));
}

/// Where `libfdb_c.so` is: beside the program in a build, and under `lib` once installed.
fn library_folder(program: &Path) -> PathBuf {
    let beside = program.parent().unwrap_or(program);
    let installed = beside.with_file_name("lib").join("ledgerline");
    if installed.exists() { installed } else { beside.into() }
}
