//! Packet loss on all of one node's connections.
//!
//! The loss is real: a socket filter makes the kernel drop packets on their way into the forwarder.
//! So the sender's own TCP must notice and send them again, with its own timeouts and options.
//! That needs no privileges, and touches no other program's traffic.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::SocketAddr,
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use mio::net::TcpStream;
use procfs::process::{FDTarget, Process};
use socket2::{SockFilter, SockRef};

use crate::{files, local::Plan};

const POLL: Duration = Duration::from_millis(50);

/// The address from which a connection was dialled, and the one that was dialled.
pub type Ends = (SocketAddr, SocketAddr);

/// Which connections lose packets, in percent each way.
#[derive(Clone, Default, PartialEq)]
pub struct Losses {
    pub(super) by_callee: BTreeMap<SocketAddr, f64>,
    /// The connections that lossy nodes have dialled.
    by_ends: BTreeMap<Ends, f64>,
}

impl Losses {
    pub(super) fn percent_on(&self, ends: Ends) -> f64 {
        let both = [self.by_callee.get(&ends.1), self.by_ends.get(&ends)];
        both.into_iter().flatten().copied().fold(0.0, f64::max)
    }

    fn read(plan: &Plan) -> Self {
        let mut losses = Self::default();
        for (node, percent) in lossy_nodes(plan) {
            losses.by_callee.insert(plan.public_address(node), percent);
            let process = plan.find_process(node);
            let dialled = process.and_then(|it| connections_of(&it).ok()).unwrap_or_default();
            losses.by_ends.extend(dialled.into_iter().map(|ends| (ends, percent)));
        }
        losses
    }
}

/// Has the cluster's forwarders lose so many percent of a node's packets, until this is set to zero.
pub fn set(plan: &Plan, node: usize, percent: f64) -> Result<()> {
    fs::create_dir_all(folder(plan))?;
    let path = folder(plan).join(node.to_string());
    if percent == 0.0 {
        _ = fs::remove_file(path);
        return Ok(());
    }
    files::write(&path, percent.to_string())
}

pub fn clear(plan: &Plan) {
    _ = fs::remove_dir_all(folder(plan));
}

/// Calls `tell` whenever the losses change.
pub(super) fn follow(plan: &Plan, tell: impl Fn(Losses)) {
    let mut known = Losses::default();
    loop {
        let losses = Losses::read(plan);
        if losses != known {
            known = losses.clone();
            tell(losses);
        }
        std::thread::sleep(POLL);
    }
}

pub(super) fn drop_incoming(socket: &TcpStream, percent: f64) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
    let random = (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32;
    let threshold = (percent / 100.0 * f64::from(u32::MAX)) as u32;
    SockRef::from(socket).attach_filter(&[
        SockFilter::new((BPF_LD | BPF_W | BPF_ABS) as u16, 0, 0, random),
        SockFilter::new((BPF_JMP | BPF_JGE | BPF_K) as u16, 1, 0, threshold),
        // A filter returns how many bytes to keep.
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, 0),
        SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, u32::MAX),
    ])
}

/// Holds a file for each lossy node, named by its index.
fn folder(plan: &Plan) -> PathBuf {
    plan.dir.join("packet-loss")
}

fn lossy_nodes(plan: &Plan) -> impl Iterator<Item = (usize, f64)> + use<> {
    fs::read_dir(folder(plan)).into_iter().flatten().flatten().filter_map(|file| {
        let percent = fs::read_to_string(file.path()).ok()?.trim().parse().ok()?;
        Some((file.file_name().to_str()?.parse().ok()?, percent))
    })
}

fn connections_of(process: &Process) -> procfs::ProcResult<Vec<Ends>> {
    let inode = |target| if let FDTarget::Socket(inode) = target { Some(inode) } else { None };
    let own: BTreeSet<_> = process.fd()?.flatten().filter_map(|fd| inode(fd.target)).collect();
    let entries = process.tcp()?.into_iter().filter(|entry| own.contains(&entry.inode));
    Ok(entries.map(|entry| (entry.local_address, entry.remote_address)).collect())
}
