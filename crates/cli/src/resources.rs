//! Taking what a node needs from the machine, or saying in one line what to do about it.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_protocol::Address;
use ledgerline_runtime::real::Folder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A predecessor that has just been killed keeps its folder and port until the kernel is done with it.
const PREDECESSOR_TRIES: u32 = 200;
const PREDECESSOR_POLL: Duration = Duration::from_millis(10);

/// An empty file in the data folder of a node that has ever had a certificate.
pub const TLS_MARK_FILE: &str = "requires-tls";
/// How the names begin of all that earlier releases left open in a data folder.
const DATA_PREFIXES: [&str; 4] = ["identity", "log-", "register", "storage"];
/// A node needs about a quarter of this for its files and peers.
const OPEN_FILES_MIN: u64 = 1024;
/// With fewer, the limit bounds the connections of clients before a node of 2 GiB does.
const OPEN_FILES_ADVISED: u64 = 20_000;

/// `flag` is the option that has named `path`.
pub async fn lock_folder(path: &Path, flag: &str) -> Result<Folder> {
    let name = path.display();
    let folder = outwait(ErrorKind::ResourceBusy, || Folder::open(path)).await;
    folder.inspect(|_| crate::privacy::close_folder(path, &DATA_PREFIXES)).map_err(|error| {
        match error.kind() {
            ErrorKind::ResourceBusy => {
                anyhow!("another node is using {name}: stop it, or choose another {flag}")
            }
            _ => anyhow!(
                "cannot write to {name}: {error}; make it writable, or choose another {flag}"
            ),
        }
    })
}

/// Data that was once kept from strangers is not served to them because a certificate is missing.
pub fn keep_to_tls(data_dir: &Path, has_tls: bool) -> Result<()> {
    let mark = data_dir.join(TLS_MARK_FILE);
    match (has_tls, mark.try_exists().with_context(|| mark.display().to_string())?) {
        (false, true) => bail!(
            "this node has used TLS, and now has no certificate: put it back, or if the cluster \
             has given up TLS, delete {}",
            mark.display()
        ),
        // A node with a full or failed disk must still start.
        (true, false) => {
            if let Err(error) = crate::files::write(&mark, "") {
                tracing::warn!("{error:#}");
            }
        }
        (true, true) | (false, false) => {}
    }
    Ok(())
}

/// Runs `bind`, which must listen on `address`.
pub async fn bind<T>(address: SocketAddr, bind: impl Fn() -> io::Result<T>) -> Result<T> {
    outwait(ErrorKind::AddrInUse, bind).await.map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => {
            anyhow!("{address} is taken: stop what listens there, or choose another port")
        }
        ErrorKind::AddrNotAvailable => {
            anyhow!("{address} is not an address of this machine: correct it, or pass --listen")
        }
        _ => anyhow!("cannot listen on {address}: {error}; choose another address"),
    })
}

async fn outwait<T>(held: ErrorKind, take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    for _ in 0..PREDECESSOR_TRIES {
        match take() {
            Err(error) if error.kind() == held => tokio::time::sleep(PREDECESSOR_POLL).await,
            outcome => return outcome,
        }
    }
    take()
}

/// Where to listen so as to be reached at `address`.
pub async fn resolve(address: &Address, may_be_public: bool) -> Result<SocketAddr> {
    if let Ok(literal) = address.as_str().parse() {
        return Ok(literal);
    }
    let found = tokio::net::lookup_host(address.as_str()).await.ok();
    let found = found.and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    let found = found.with_context(|| format!("cannot resolve {address}: correct --address"))?;
    // Debian maps a machine's own name to a loopback address, which is not what others will dial.
    let own_name = found.ip().is_loopback() && !address.as_str().starts_with("localhost:");
    Ok(if own_name && may_be_public { (Ipv4Addr::UNSPECIFIED, found.port()).into() } else { found })
}

/// The usual soft limit, 1,024, is less than one large cluster's connections.
pub fn raise_open_files_limit() {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// How many connections clients may have, so that files, other nodes and strangers have theirs.
pub fn client_connections_max() -> Result<usize> {
    let limit = open_files_limit();
    ensure!(
        limit >= OPEN_FILES_MIN,
        "a node cannot work with {limit} open files: raise the hard limit to {OPEN_FILES_ADVISED}"
    );
    Ok((limit / 8 * 3) as usize)
}

pub fn warn_if_open_files_are_few() {
    if let limit @ ..OPEN_FILES_ADVISED = open_files_limit() {
        tracing::warn!(limit, "the limit on open files is low, so clients get fewer connections");
    }
}

fn open_files_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Or the container's.
pub fn machine_memory_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let bytes = machine.totalram * u64::from(machine.mem_unit);
    ledgerline_runtime::real::memory_limit_bytes().map_or(bytes, |limit| limit.min(bytes))
}
