//! One module for each command, or family of them.

mod admin;
mod backup;
mod bench;
mod changes;
mod check;
mod completions;
mod confirm_start;
mod consent;
mod console;
mod declare_lost;
mod dev;
mod drill;
mod expire;
mod export;
mod history;
mod import;
mod machines;
mod node;
mod prepare;
mod range;
mod refound;
mod restore;
mod salvage;
mod shell;
mod snapshot;
mod standby;
mod status;
mod tenant;
mod top;
mod upgrade;

use std::{net::SocketAddr, path::PathBuf};

use anyhow::{Error, Result, ensure};
use clap::{Args, Parser};
use ledgerline_client::{
    Database,
    admin::{AdminError, SiteAdmin},
};
use ledgerline_protocol::{Address, ClusterFile, FoundingId, status::Status};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::real::Tls;
use tokio::runtime::Builder;

use crate::files;

/// A distributed, ordered key-value store with strictly serializable transactions.
///
/// To try it, run `ledgerline dev`.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
pub enum Command {
    /// Run a whole cluster on this machine
    Dev(dev::Dev),
    /// Make one node of such a cluster lose packets, freeze, or have a slow disk
    Drill(drill::RunDrill),
    /// Delay the traffic of some nodes of such a cluster, which starts this by itself
    #[command(hide = true)]
    Forward(drill::Forward),
    /// Say how a cluster is doing, and what to do next
    Status(status::ShowStatus),
    /// Show what each tenant and client reads and writes
    Top(top::Top),
    /// Serve the web console on this computer, with the keys that a node's own console hides
    Console(console::ServeConsole),
    /// Read and write keys at a prompt
    Shell(shell::Shell),
    /// Run a workload, check every answer, and report how fast it went
    Bench(bench::Bench),
    /// Print what is committed to a key range, as JSON lines
    Changes(changes::FollowChanges),
    /// Keep the data of one moment readable for hours
    #[command(subcommand)]
    Snapshot(snapshot::Snapshot),
    /// Keep a continuous backup in a folder or in S3
    #[command(subcommand)]
    Backup(backup::Backup),
    /// Load a backup, or some keys of it, as of any moment
    Restore(restore::Restore),
    /// Keep a second site up to date, and switch or fail over to it
    #[command(subcommand)]
    Standby(standby::Standby),
    /// Write the keys of one moment to files, as JSON lines or Parquet
    Export(export::Export),
    /// Load an export, or copy a FoundationDB cluster into this one
    Import(import::Import),
    /// Write the file by which nodes and clients will find a new cluster
    ClusterFile(prepare::NewClusterFile),
    /// Make a cluster's authority, and its node, operator and client certificates
    Certificates(prepare::Certificates),
    /// Give teams rights to key prefixes, and limits
    #[command(subcommand)]
    Tenant(tenant::TenantCommand),
    /// Run one node
    Node(node::Node),
    /// Found a new cluster, once the nodes in its cluster file are running
    Init(admin::Init),
    /// Move all roles and data off machines, and wait until they are safe to remove
    Exclude(admin::Exclude),
    /// Let excluded machines take roles and data again
    Include(admin::Include),
    /// Compare the replicas of every shard
    Check(check::Check),
    /// Show or override the numbers of proxies, resolvers and log teams
    Configure(admin::ConfigureCounts),
    /// Follow a rolling upgrade, and finalize it
    #[command(subcommand)]
    Upgrade(upgrade::Upgrade),
    /// Let a cluster stop waiting for a machine whose disks are gone for good
    DeclareLost(declare_lost::DeclareLost),
    /// Let a cluster start after a power cut in which a coordinator has lost its disk
    ConfirmStart(confirm_start::ConfirmStart),
    /// Let a cluster start again after its nodes have changed addresses
    Readdress(refound::Readdress),
    /// Go on from what is left after three machines have lost their disks. May lose data
    ForceRecover(refound::ForceRecover),
    /// List a cluster's histories after `force-recover`, take one back, or read one out
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Read out or discard the stores that nodes have set aside after a forced recovery
    #[command(subcommand)]
    Salvage(salvage::Salvage),
    /// Print a script that makes a shell complete these commands
    Completions(completions::Completions),
}

impl Command {
    pub fn run(self) -> Result<()> {
        crate::privacy::set_umask();
        crate::resources::raise_open_files_limit();
        // Huge pages for every command but a node, which decides for itself as its load changes.
        crate::heap::use_huge_pages(!matches!(self, Self::Node(_)));
        match self {
            Self::Dev(command) => block_on(command.run()),
            Self::Drill(command) => block_on(command.run()),
            Self::Forward(command) => command.run(),
            Self::Status(command) => block_on(command.run()),
            Self::Top(command) => block_on(command.run()),
            Self::Tenant(command) => block_on(command.run()),
            Self::Console(command) => block_on(command.run()),
            Self::Completions(command) => command.run(),
            Self::Shell(command) => block_on(command.run()),
            Self::Bench(command) => block_on(command.run()),
            Self::Changes(command) => block_on(command.run()),
            Self::Snapshot(command) => block_on(command.run()),
            Self::Backup(command) => block_on_threads(command.run()),
            Self::Restore(command) => block_on_threads(command.run()),
            Self::Standby(command) => block_on(command.run()),
            Self::Export(command) => block_on_threads(command.run()),
            Self::Import(command) => block_on_threads(command.run()),
            Self::ClusterFile(command) => command.run(),
            Self::Certificates(command) => command.run(),
            Self::Node(command) => block_on(command.run()),
            Self::Init(command) => block_on(command.run()),
            Self::Exclude(command) => block_on(command.run()),
            Self::Include(command) => block_on(command.run()),
            Self::Check(command) => block_on(command.run()),
            Self::Configure(command) => block_on(command.run()),
            Self::Upgrade(command) => block_on(command.run()),
            Self::DeclareLost(command) => block_on(command.run()),
            Self::ConfirmStart(command) => block_on(command.run()),
            Self::Readdress(command) => block_on(command.run()),
            Self::ForceRecover(command) => block_on(command.run()),
            Self::History(command) => block_on(command.run()),
            Self::Salvage(command) => block_on(command.run()),
        }
    }
}

/// Runs a command, and every task that it spawns, on this thread.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    block_with(Builder::new_current_thread(), command)
}

/// Runs a command that moves much data: the tasks that it spawns get a few threads.
fn block_on_threads(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(4);
    block_with(builder, command)
}

fn block_with(mut builder: Builder, command: impl Future<Output = Result<()>>) -> Result<()> {
    let tokio = builder.enable_all().build()?;
    let outcome = tokio.block_on(command);
    tokio.shutdown_background();
    outcome
}

/// How every command finds its cluster.
#[derive(Args, Clone)]
pub struct ClusterArgs {
    /// The cluster file
    #[arg(
        long,
        short = 'C',
        env = "LEDGERLINE_CLUSTER",
        default_value = "ledgerline.cluster",
        value_name = "FILE"
    )]
    cluster: PathBuf,
    /// This process's certificate [default: $LEDGERLINE_CERTIFICATE, or any ledgerline.pem beside the cluster file]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Use this history, which `ledgerline history read-out` has started
    #[arg(long, value_name = "ID", value_parser = history::parse_id, hide_short_help = true)]
    history: Option<FoundingId>,
}

impl ClusterArgs {
    fn load(&self) -> Result<(ClusterFile, Option<Tls>)> {
        let file = files::read_cluster_file(&self.cluster)?;
        let tls = match &self.certificate {
            Some(path) => Some(Tls::load(path)?),
            None => Tls::find(&self.cluster, &file)?,
        };
        Ok((file, tls))
    }

    /// A client on the current tokio runtime. It keeps to this cluster, even if that is a standby.
    fn connect(&self) -> Result<Cluster> {
        self.connect_to(self.history, &[])
    }

    /// A client of `history`, for which `nodes` count as seeds too.
    fn connect_to(&self, history: Option<FoundingId>, nodes: &[Address]) -> Result<Cluster> {
        let (mut file, tls) = self.load()?;
        let more = Vec::from_iter(nodes.iter().filter(|it| !file.seeds.contains(it)).cloned());
        file.seeds.extend(more);
        let database = Database::connect_to_site(ledgerline_runtime::real::runtime(tls), &file);
        // Following the file would drop those seeds.
        if nodes.is_empty() {
            database.keep_following(&self.cluster);
        }
        if let Some(history) = history {
            database.rpc().cluster_identity().join(history);
            ensure!(database.rpc().founding() == Some(history), "joined another history first");
        }
        Ok(Cluster { database, file })
    }

    /// Connects, and fails if no node answers, where a transaction would wait in silence. A cluster
    /// that answers, but is in a recovery, is waited for.
    async fn connect_available(&self) -> Result<Database> {
        let cluster = self.connect()?;
        if let Status { available: false, waiting_for, .. } = cluster.status().await? {
            let reason = waiting_for.unwrap_or_else(|| "a recovery".into());
            crate::terminal::note(format_args!("The cluster is waiting for {reason}"));
        }
        Ok(cluster.database)
    }

    /// A client such as an application has, which goes to whichever site is the primary.
    fn connect_as_application(&self) -> Result<Database> {
        match (self.history, self.load()?) {
            (Some(_), _) => Ok(self.connect()?.database),
            (None, (file, tls)) => Ok(Database::connect_following(tls, &file, &self.cluster)),
        }
    }

    /// Likewise, with the check of [`Self::connect_available`].
    async fn connect_to_data(&self) -> Result<Database> {
        self.connect_available().await?;
        self.connect_as_application()
    }

    /// Like [`Self::connect_available`], for a command that would otherwise learn only at its end
    /// that it may not write system keys.
    async fn connect_as_operator(&self) -> Result<Database> {
        anyhow::ensure!(
            self.load()?.1.is_none_or(|tls| tls.kind() != ledgerline_protocol::Trust::Client),
            "this needs a certificate of kind operator, not client"
        );
        self.connect_available().await
    }

    /// Likewise, for a command that commits.
    async fn connect_to_change(&self) -> Result<Database> {
        let database = self.connect_as_operator().await?;
        refuse_stalled_standby(&database, &self.load()?.0).await?;
        Ok(database)
    }
}

/// A commit there would wait for as long as the primary sends nothing, which may be for ever.
async fn refuse_stalled_standby(database: &Database, file: &ClusterFile) -> Result<()> {
    let view = database.view().wait_for(Clone::clone).await;
    if let Some(site) = view.cluster_state.configuration.site.clone().filter(|it| it.is_standby()) {
        let status = SiteAdmin::new(database.runtime(), file.into()).status_with(site).await;
        ensure!(!status.is_stalled(), "{}", status::standby::describe(&status));
    }
    Ok(())
}

struct Cluster {
    file: ClusterFile,
    database: Database,
}

impl Cluster {
    async fn status(&self) -> Result<Status> {
        let status = ledgerline_client::admin::status(self.database.rpc(), &self.file).await;
        status.map_err(explain_silence)
    }
}

fn explain_silence(error: AdminError) -> Error {
    let advice = "no node in the cluster file answers: start one, or correct the file";
    let error = Error::from(error);
    if is_refusal(&error) { error } else { error.context(advice) }
}

/// Whether a node has said that it will not talk to us, which waiting does not cure.
fn is_refusal(error: &Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(AdminError::Unreachable { reason: RpcError::Refused(_), .. })
    )
}

/// An address at which a node can be reached.
fn parse_address(text: &str) -> Result<Address, &'static str> {
    let address = Address::parse(text).ok_or("expected HOST:PORT")?;
    let (_, port) = address.as_str().rsplit_once(':').unwrap_or_default();
    if port.parse() == Ok(0u16) {
        return Err("others must know the port, so it cannot be 0");
    }
    if address.as_str().parse().is_ok_and(|it: SocketAddr| it.ip().is_unspecified()) {
        return Err("others cannot dial that: name this machine, and give a wildcard to --listen");
    }
    Ok(address)
}
