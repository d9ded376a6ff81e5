//! `ledgerline declare-lost`. The cluster takes the operator's word, and a wrong word can split it
//! in two, so the command first looks for any sign that the machine still runs.

use std::{
    collections::BTreeSet,
    io::{self, IsTerminal},
    net::SocketAddr,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::future::join_all;
use ledgerline_client::admin;
use ledgerline_protocol::{
    Address, Machine,
    status::{NodeStatus, Status},
};
use tokio::{
    io::AsyncReadExt,
    net::{TcpStream, UdpSocket, lookup_host},
    time::{sleep, timeout},
};

use super::{Cluster, ClusterArgs};
use crate::terminal::say;

/// For each step of the search for a frozen process.
const LIMIT: Duration = Duration::from_secs(2);
/// So many are sent to a host within that time, in case some are lost.
const DATAGRAMS: u32 = 4;

#[derive(Args)]
pub struct DeclareLost {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The machine that `ledgerline status` says the cluster is waiting for
    machine: String,
    /// Do not ask for confirmation, which is asked for only at a terminal
    #[arg(long, short)]
    yes: bool,
    /// Go on although its host answers and its port does not, as when a gateway speaks for it
    #[arg(long)]
    behind_gateway: bool,
}

impl DeclareLost {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let machine = cluster.find_machines(&[self.machine]).await?.remove(0);
        let status = cluster.status().await?;
        let is_up =
            |node: &NodeStatus| node.info.process.machine == machine && node.down_for.is_none();
        ensure!(
            !status.nodes.iter().any(is_up),
            "{machine} is up: to take it out of the cluster, use `ledgerline exclude`"
        );
        if !self.yes && io::stdin().is_terminal() {
            confirm(&machine)?;
        }
        let (life, freeze) = futures::join!(
            admin::sign_of_life(cluster.database.rpc(), &cluster.file, &machine),
            sign_of_freeze(&cluster, &status, &machine, self.behind_gateway),
        );
        if let Some(sign) = life.or(freeze) {
            bail!(
                "{machine} is still running: {sign}. Stop it for good first, or mend its network"
            );
        }
        let told =
            admin::declare_lost(cluster.database.rpc(), &cluster.file, machine.clone()).await?;
        say!("Told {told} nodes that {machine} is lost. Erase its data before it joins again.")?;
        Ok(())
    }
}

/// Looks for a frozen process on `machine`. One answers nobody, but its kernel still takes
/// connections for it. Once thousands are waiting, the kernel ignores further ones, whereas it
/// would refuse them if the process were gone.
async fn sign_of_freeze(
    cluster: &Cluster,
    status: &Status,
    machine: &Machine,
    is_behind_gateway: bool,
) -> Option<String> {
    let is_mute = async |address: &Address| {
        let connect = || timeout(LIMIT, TcpStream::connect(address.as_str()));
        let mut connected = connect().await;
        if connected.is_err() && !is_behind_gateway && is_host_up(address).await {
            // The host may have only just started, or a packet have been lost.
            connected = connect().await;
            if connected.is_err() {
                return Some(format!(
                    "the host of {address} is up and does not refuse connections there (if a \
                     gateway or firewall only makes it seem so, add --behind-gateway)"
                ));
            }
        }
        let mut stream = connected.ok()?.ok()?;
        let silence = timeout(LIMIT, stream.read_u8()).await.err();
        silence.map(|_| format!("it takes connections at {address}, although it says nothing"))
    };
    let view = admin::newest_view(cluster.database.rpc(), &cluster.file).await.ok();
    let mut addresses =
        BTreeSet::from_iter(view.iter().flat_map(|view| view.cluster_state.addresses_on(machine)));
    let nodes = status.nodes.iter().map(|node| &node.info.process).chain(&status.missing);
    addresses.extend(nodes.filter(|it| it.machine == *machine).map(|it| &it.address));
    let servers = status.distribution.iter().flat_map(|map| &map.servers_in_use);
    addresses.extend(servers.filter(|it| it.machine == *machine).map(|it| &it.address));
    // Another machine may have taken an address over.
    let up = status.nodes.iter().filter(|node| node.down_for.is_none());
    up.for_each(|node| _ = addresses.remove(&node.info.process.address));
    let signs = join_all(addresses.into_iter().map(is_mute)).await;
    signs.into_iter().flatten().next()
}

/// No node listens for datagrams, so a kernel that runs refuses them.
async fn is_host_up(address: &Address) -> bool {
    let send = async |to: SocketAddr| {
        let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?;
        socket.connect(to).await?;
        for _ in 0..DATAGRAMS {
            socket.send(&[0]).await?;
            sleep(LIMIT / DATAGRAMS).await;
            socket.take_error()?.map_or(Ok(()), Err)?;
        }
        io::Result::Ok(())
    };
    let Ok(Ok(hosts)) = timeout(LIMIT, lookup_host(address.as_str())).await else { return false };
    let mut errors = join_all(hosts.map(send)).await.into_iter().filter_map(Result::err);
    errors.any(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

fn confirm(machine: &Machine) -> Result<()> {
    eprint!(
        "Do this only if {machine} has stopped, and will never run again with its data.\n\
         Type its name to go on: "
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    if answer.trim() != machine.as_str() {
        bail!("nothing was declared");
    }
    Ok(())
}
