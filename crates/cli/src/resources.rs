//! Taking what a node needs from the machine, or saying in one line what to do about it.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use ledgerline_protocol::Address;
use ledgerline_runtime::real::Folder;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// A predecessor that has just been killed keeps its folder and port until the kernel is done with it.
const PREDECESSOR_TRIES: u32 = 200;
const PREDECESSOR_POLL: Duration = Duration::from_millis(10);

pub async fn lock_folder(path: &Path) -> Result<Folder> {
    let name = path.display();
    outwait(ErrorKind::ResourceBusy, || Folder::open(path)).await.map_err(|error| {
        match error.kind() {
            ErrorKind::ResourceBusy => {
                anyhow!("another node is using {name}: stop it, or choose another --data-dir")
            }
            _ => anyhow!(
                "cannot write to {name}: {error}; make it writable, or choose another --data-dir"
            ),
        }
    })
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

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

pub fn machine_memory_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.totalram * u64::from(machine.mem_unit)
}
