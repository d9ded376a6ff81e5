//! `ledgerline declare-lost`. The cluster takes the operator's word, and a wrong word can split it
//! in two, so the command first looks for any sign that the machine still runs.

use std::{
    collections::BTreeSet,
    io::{self, IsTerminal},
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
use tokio::{io::AsyncReadExt, net::TcpStream, time::timeout};

use super::{Cluster, ClusterArgs};
use crate::terminal::say;

#[derive(Args)]
pub struct DeclareLost {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The machine that `ledgerline status` says the cluster is waiting for
    machine: String,
    /// Do not ask for confirmation, which is asked for only at a terminal
    #[arg(long, short)]
    yes: bool,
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
            sign_of_freeze(&cluster, &status, &machine),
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
/// connections for it.
async fn sign_of_freeze(cluster: &Cluster, status: &Status, machine: &Machine) -> Option<String> {
    const LIMIT: Duration = Duration::from_secs(2);
    let is_mute = async |address: &Address| {
        let connecting = timeout(LIMIT, TcpStream::connect(address.as_str()));
        let mut stream = connecting.await.ok()?.ok()?;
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
