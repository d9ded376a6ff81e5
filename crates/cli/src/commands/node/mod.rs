//! `ledgerline node`: gives the server a real port, folder and engine, and runs it on this thread.

mod drill;
mod logging;
mod machine;
mod monitor;
mod stalls;

use std::{
    env,
    net::{SocketAddr, ToSocketAddrs},
    num::NonZeroUsize,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum, builder::NonEmptyStringValueParser};
use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_engine::NativeEngine;
use ledgerline_protocol::{
    Address, ClusterFile, Machine, Trust, Zone, messages::control::Identify, status::NodeClass,
};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::Disk;
use ledgerline_runtime::real::{self, TcpListener, Tls};
use ledgerline_server::memory::{Share, roles_bytes};
use ledgerline_server::{Exit, Hardware, NodeHandle, NodeOptions, Settings};
use time::OffsetDateTime;
use tokio::signal::unix::{SignalKind, signal};

use self::{logging::LogFormat, monitor::Monitored};
use super::{ClusterArgs, parse_address};
use crate::{authority, heap, object_stores::RealStores, resources, units};

/// How long a node that is stuck starting may ignore SIGTERM. A running node gives up on its
/// hand-over sooner.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
const SEEDS_TIMEOUT: Duration = Duration::from_millis(300);
const MEMORY_USUAL: ByteSize = ByteSize::gib(2);
/// The roles cannot work with less, even if the budget need not be kept.
const MEMORY_MIN_WITH_OVERRUN: ByteSize = ByteSize::mib(32);
/// The least `--shard-size`, which is the least that the simulator tries.
const SHARD_SIZE_MIN: ByteSize = ByteSize::kib(4);

#[derive(Args)]
#[command(args_override_self = true)]
pub struct Node {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The folder for this node's data. It is made if it is missing
    #[arg(long, env = "LEDGERLINE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// A folder on another disk for this node's commit log, so that commits do not wait behind storage [default: --data-dir]
    #[arg(long, env = "LEDGERLINE_LOG_DIR", value_name = "DIR")]
    log_dir: Option<PathBuf>,
    /// Where other nodes and clients reach this node
    #[arg(long, env = "LEDGERLINE_ADDRESS", value_name = "HOST:PORT", value_parser = parse_address)]
    address: Address,
    /// Where to listen, if not at --address
    #[arg(long, env = "LEDGERLINE_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Nodes with the same name may fail together, and never hold the same data [default: the host's name, except in a container]
    #[arg(long, env = "LEDGERLINE_MACHINE", value_name = "NAME")]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    machine: Option<String>,
    /// Machines in one zone may all fail together. Copies, logs and coordinators are spread over zones
    #[arg(long, env = "LEDGERLINE_ZONE", value_name = "NAME")]
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    zone: Option<String>,
    /// What this node's hardware is good for
    #[arg(long, env = "LEDGERLINE_CLASS", value_enum, default_value_t = Class::Any)]
    class: Class,
    /// The node's memory budget [default: 2GiB, or three quarters of its container's limit if that is less]
    #[arg(long, env = "LEDGERLINE_MEMORY", value_name = "SIZE")]
    #[arg(value_parser = units::size)]
    memory: Option<ByteSize>,
    /// The most cores to use for the node's roles and sockets [default: all that the process may use]
    #[arg(long, env = "LEDGERLINE_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Without TLS, admit other users, and listen beyond loopback. Whoever reaches the port can then do anything
    #[arg(long)]
    insecure: bool,
    /// Refuse client certificates that name no tenant. Give it to every node
    #[arg(long, env = "LEDGERLINE_TENANTS_ONLY", conflicts_with = "insecure")]
    tenants_only: bool,
    /// Serve the console, /metrics, /health and /ready over plain HTTP here
    #[arg(long, env = "LEDGERLINE_METRICS", value_name = "HOST:PORT", value_parser = resolve)]
    metrics: Option<SocketAddr>,
    /// With TLS, show each tenant's and host's name and traffic there too, to anyone
    #[arg(long, env = "LEDGERLINE_METRICS_NAME_CLIENTS")]
    metrics_name_clients: bool,
    /// The form of the log on standard error. LEDGERLINE_LOG sets its level
    #[arg(long, env = "LEDGERLINE_LOG_FORMAT", value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// Log whenever one piece of work holds up the node's thread for longer than this, such as 20ms
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    log_stalls: Option<Duration>,
    /// Take a --memory that is too small to be kept, for tests that want tiny caches
    #[arg(long, hide = true)]
    overrun_memory: bool,
    /// Inject faults when `ledgerline drill` asks, for benchmarks
    #[arg(long, hide = true)]
    drills: bool,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Clone, Copy, ValueEnum)]
enum Class {
    /// Any role
    Any,
    /// Holds data, and takes pipeline roles only when the others are too few
    Storage,
    /// Is first in line for logs, proxies and resolvers, and holds data only when no other node can
    Pipeline,
}

#[derive(Args)]
#[command(next_help_heading = "Tuning (rarely needed; give every node the same)")]
struct Tuning {
    /// The least silence that counts as a failure, such as 250ms
    #[arg(long, value_name = "TIME", value_parser = parse_failure_timeout)]
    failure_timeout: Option<Duration>,
    /// How long a node may be down before its data is copied elsewhere, such as 20s
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    replace_after: Option<Duration>,
    /// How long the logs are kept for a backup or a change feed that is behind, such as 1h
    #[arg(long, value_name = "TIME", value_parser = units::retention)]
    hold_limit: Option<Duration>,
    /// The age at which files are rewritten, so that cleared values leave the disk, such as 20d
    #[arg(long, value_name = "TIME", value_parser = parse_purge_after)]
    purge_after: Option<Duration>,
    /// Shards larger than this are split, unless their bounds would then take megabytes on each server
    #[arg(long, value_name = "SIZE", value_parser = parse_shard_size)]
    shard_size: Option<ByteSize>,
    /// How much a second a busy storage server lets others copy from it, such as 40MiB
    #[arg(long, value_name = "SIZE", value_parser = parse_copy_rate)]
    copy_rate: Option<ByteSize>,
    /// With less disk than this free, applications' commits are refused
    #[arg(long, value_name = "SIZE", value_parser = units::size)]
    disk_reserve: Option<ByteSize>,
    /// The garbage that storage leaves on its disk, for 100 bytes of data. More takes room and spares writes [default: 34]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(10..=200))]
    garbage_percent: Option<u8>,
}

fn resolve(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the host has no address")
}

fn parse_failure_timeout(text: &str) -> Result<Duration> {
    let (timeout, sensible) =
        (units::duration(text)?, Duration::from_millis(10)..=Duration::from_hours(1));
    ensure!(sensible.contains(&timeout), "expected from 10ms to 1h");
    Ok(timeout)
}

fn parse_purge_after(text: &str) -> Result<Duration> {
    let age = units::retention(text)?;
    ensure!(age >= Duration::from_secs(10), "expected at least 10s");
    Ok(age)
}

fn parse_shard_size(text: &str) -> Result<ByteSize> {
    let size = units::size(text)?;
    ensure!(size >= SHARD_SIZE_MIN, "expected {SHARD_SIZE_MIN} or more");
    Ok(size)
}

fn parse_copy_rate(text: &str) -> Result<ByteSize> {
    let (rate, least) = (units::rate(text)?, ByteSize::mib(1));
    ensure!(rate >= least, "expected {least} or more");
    Ok(rate)
}

impl Node {
    pub async fn run(self) -> Result<()> {
        logging::start(self.log_format)?;

        let (cluster, tls) = self.cluster.load()?;
        tls.iter().try_for_each(check_certificate)?;
        let memory = self.memory.unwrap_or_else(|| default_memory(real::memory_limit_bytes()));
        let mut settings = self.settings(memory)?;
        let listen = self.listen_address(tls.is_some()).await?;
        let disk = resources::lock_folder(&self.data_dir, "--data-dir").await?;
        let log_disk = self.lock_log_folder().await?;
        let cores = self.threads.or_else(|| std::thread::available_parallelism().ok());
        let runtime = real::node_runtime(tls.clone(), cores.map_or(1, NonZeroUsize::get));
        let is_folder_new = disk.list().await?.iter().all(|name| name == resources::TLS_MARK_FILE);
        let machine =
            self.machine.clone().map_or_else(|| machine::default_name(is_folder_new), Ok)?;
        settings.unnamed_host = real::kernel_id().filter(|_| self.machine.is_none());
        if is_folder_new {
            check_seeds(&Rpc::new(runtime.clone(), cluster.id), &cluster).await?;
        }
        resources::keep_to_tls(&self.data_dir, tls.is_some())?;
        tokio::spawn(heap::follow_load(runtime.clone(), memory.as_u64()));
        let is_open_to_all = tls.is_none() && self.insecure;
        let bind = || match tls.is_some() || is_open_to_all {
            true => TcpListener::bind(listen, tls.clone()),
            false => TcpListener::bind_for_own_user(listen),
        };
        let listener = resources::bind(listen, bind).await?;
        let engine_bytes = settings.memory(Share::Engine);
        let (folder, reserve) = (self.data_dir.join("storage"), settings.disk_reserve_bytes);
        let garbage_share = self.tuning.garbage_percent.map(|it| f64::from(it) / 100.0);
        let stores = NativeEngine::new(folder, engine_bytes, reserve)
            .tolerating_garbage(garbage_share.unwrap_or(NativeEngine::GARBAGE_SHARE))
            .converting(ledgerline_rocks::OLD_LAYOUT)
            .purging_after(settings.purge_after)
            .into_custody();
        let (handle, mut disk) = (NodeHandle::default(), Arc::new(disk) as Arc<dyn Disk>);
        if self.drills {
            disk = drill::start(self.data_dir.clone(), disk, handle.clone());
        }
        let hardware = Hardware {
            runtime,
            listener: Box::new(listener),
            disk,
            log_disk,
            stores: Rc::new(stores),
            object_stores: Arc::new(RealStores::HASTY),
        };
        tokio::spawn(warn_once_started(handle.clone(), is_open_to_all, memory));
        if let Some(address) = self.metrics {
            // The console must work when this node is the only one that is left.
            let mut cluster = cluster.clone();
            cluster.seeds.retain(|seed| *seed != self.address);
            cluster.seeds.push(self.address.clone());
            let handle = handle.clone();
            let names_clients = tls.is_none() || self.metrics_name_clients;
            monitor::start(address, Monitored { handle, cluster, tls, names_clients }).await?;
        }
        let options = NodeOptions {
            cluster,
            address: self.address.clone(),
            machine: Machine::new(machine),
            zone: self.zone.as_ref().map(Zone::new),
            class: self.class.into(),
            settings,
        };
        self.log_stalls.map(|threshold| tokio::spawn(stalls::log_longer_than(threshold)));
        tokio::spawn(leave_when_told(handle.clone())?);
        let running = ledgerline_server::run(options, hardware, handle);
        match running.await.with_context(|| self.data_dir.display().to_string()) {
            Ok(Exit::Left) => stop(),
            Ok(Exit::Restart) => restart(),
            Err(error) => {
                eprintln!("error: {error:#}");
                exit(1)
            }
        }
    }

    async fn lock_log_folder(&self) -> Result<Option<Arc<dyn Disk>>> {
        let Some(log_dir) = &self.log_dir else { return Ok(None) };
        ensure!(
            log_dir.canonicalize().ok() != Some(self.data_dir.canonicalize()?),
            "--log-dir must differ from --data-dir: leave it out to keep the log with the data"
        );
        Ok(Some(Arc::new(resources::lock_folder(log_dir, "--log-dir").await?)))
    }

    fn settings(&self, memory: ByteSize) -> Result<Settings> {
        let (tuning, usual) = (&self.tuning, Settings::default());
        let least = match self.overrun_memory {
            true => MEMORY_MIN_WITH_OVERRUN,
            false => ByteSize(heap::BUDGET_BYTES_MIN),
        };
        ensure!(
            memory >= least,
            "a node cannot keep within {memory}: give --memory {least} or more"
        );
        Ok(Settings {
            memory_bytes: roles_bytes(memory.as_u64()),
            failure_timeout: tuning.failure_timeout.unwrap_or(usual.failure_timeout),
            replace_after: tuning.replace_after.unwrap_or(usual.replace_after),
            hold_limit: tuning.hold_limit.unwrap_or(usual.hold_limit),
            purge_after: tuning.purge_after.unwrap_or(usual.purge_after),
            shard_bytes_max: tuning.shard_size.map_or(usual.shard_bytes_max, |size| size.as_u64()),
            copy_bytes_per_second: tuning.copy_rate.map_or(usual.copy_bytes_per_second, |it| it.0),
            disk_reserve_bytes: tuning
                .disk_reserve
                .map_or(usual.disk_reserve_bytes, |s| s.as_u64()),
            lacks_io_uring: !ledgerline_engine::values::is_io_uring_allowed(),
            serves_only_tenants: self.tenants_only,
            client_connections_max: resources::client_connections_max()?,
            ..usual
        })
    }

    async fn listen_address(&self, has_tls: bool) -> Result<SocketAddr> {
        let may_be_public = has_tls || self.insecure;
        let listen = match self.listen {
            Some(listen) => listen,
            None => resources::resolve(&self.address, may_be_public).await?,
        };
        ensure!(
            may_be_public || listen.ip().is_loopback(),
            "{listen} is beyond loopback and there is no certificate: make one with \
             `ledgerline certificates` and pass --certificate, or pass --insecure"
        );
        Ok(listen)
    }
}

impl From<Class> for NodeClass {
    fn from(class: Class) -> Self {
        match class {
            Class::Any => Self::Any,
            Class::Storage => Self::Storage,
            Class::Pipeline => Self::Pipeline,
        }
    }
}

fn check_certificate(tls: &Tls) -> Result<()> {
    ensure!(
        tls.kind() == Trust::Node,
        "the certificate is not a node's: use node.pem from `ledgerline certificates`"
    );
    let expiry = authority::expiry(tls)?;
    ensure!(
        expiry > OffsetDateTime::now_utc(),
        "the certificate expired on {}: renew it with `ledgerline certificates`",
        expiry.date(),
    );
    Ok(())
}

/// Stops a new node that its seeds will not have, before it ties its folder to the wrong cluster.
/// Seeds that are silent prove nothing: they may be starting too.
async fn check_seeds(rpc: &Rpc, cluster: &ClusterFile) -> Result<()> {
    let ask = async |seed| {
        (seed, rpc.runtime().timeout(SEEDS_TIMEOUT, rpc.seed(seed).call(&Identify)).await)
    };
    let mut answers: FuturesUnordered<_> = cluster.seeds.iter().map(ask).collect();
    let mut refusal = None;
    while let Some((seed, answer)) = answers.next().await {
        match answer {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error @ RpcError::Refused(_))) => refusal = Some((seed, error)),
            _ => {}
        }
    }
    match refusal {
        Some((seed, error)) => bail!("{seed} {error}"),
        None => Ok(()),
    }
}

/// A node that cannot start says only why.
async fn warn_once_started(handle: NodeHandle, is_open_to_all: bool, memory: ByteSize) {
    handle.observe().await;
    if is_open_to_all {
        tracing::warn!("running without TLS: whoever reaches this node's port can do anything");
    }
    resources::warn_if_open_files_are_few();
    if let Some(limit) = real::memory_limit_bytes().map(ByteSize).filter(|limit| *limit <= memory) {
        tracing::warn!(
            "the budget of {memory} leaves no room within the container's {limit}, so the kernel may \
             kill this node: lower --memory, or raise the limit"
        );
    }
}

/// A container's limit also counts sockets' buffers, and what else is outside the budget.
fn default_memory(limit_bytes: Option<u64>) -> ByteSize {
    let room = limit_bytes.map_or(u64::MAX, |limit| limit / 4 * 3);
    ByteSize(room.clamp(heap::BUDGET_BYTES_MIN, MEMORY_USUAL.as_u64()))
}

/// SIGTERM starts a hand-over. Any other way of ending is a crash, which is just as safe.
fn leave_when_told(handle: NodeHandle) -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        terminate.recv().await;
        tracing::info!("told to stop: handing roles over");
        handle.leave();
        tokio::time::sleep(HANDOVER_TIMEOUT).await;
        tracing::warn!("the roles were not taken over in time");
        stop()
    })
}

fn stop() -> ! {
    tracing::info!("stopped");
    exit(0)
}

/// Replaces this process by a new one with the same id and arguments.
fn restart() -> ! {
    // If a package has replaced or removed the file, the kernel still has the running program.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut arguments = env::args_os();
    let error = Command::new(program.unwrap_or("/proc/self/exe".into()))
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .exec();
    eprintln!("error: the node must be started again: {error}");
    exit(1)
}

/// Ends the process without waiting for the engine's background work, none of which is needed. An
/// ordinary exit would run RocksDB's static destructors under its running threads, which then
/// abort.
#[allow(unsafe_code, reason = "the standard library has no exit that skips C's handlers")]
fn exit(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_budget_fits_its_container() {
        let budget = |limit_mib: Option<u64>| default_memory(limit_mib.map(|it| it << 20)).0 >> 20;
        assert_eq!([None, Some(8192), Some(1024), Some(100)].map(budget), [2048, 2048, 768, 128]);
    }
}
