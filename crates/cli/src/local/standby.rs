//! Making a local cluster the standby of another.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use ledgerline_protocol::{Address, ClusterFile};

use super::{Plan, forwarder::Forwarder};
use crate::{authority::AUTHORITY_FILE, files};

/// The cluster files by which each site reaches the other.
pub(super) struct Link {
    primary: PathBuf,
    standby: PathBuf,
}

/// Both sites need one authority. A local primary keeps its own beside its cluster file.
pub(super) fn share_authority(plan: &Plan) -> Result<()> {
    let own = plan.certificates().join(AUTHORITY_FILE);
    let Some(primary) = plan.standby_of.as_ref().filter(|_| plan.tls && !own.exists()) else {
        return Ok(());
    };
    let theirs = primary.with_file_name("certificates").join(AUTHORITY_FILE);
    let text = fs::read_to_string(&theirs);
    files::write(&own, text.with_context(|| format!("cannot read {}", theirs.display()))?)
}

impl Link {
    /// With a round trip, a thread of this process forwards between the sites from now on.
    pub fn open(plan: &Plan) -> Result<Option<Self>> {
        let Some(primary) = plan.standby_of.clone() else { return Ok(None) };
        let Some(round_trip) = plan.site_round_trip else {
            return Ok(Some(Self { primary, standby: plan.nodes_cluster_file() }));
        };
        let mut routes = Vec::new();
        let mut distant = |near: &Path, name: &str| {
            // A local primary has no cluster file while it starts.
            let (copy, path) = (plan.dir.join(name), plan.dir.join(format!("distant-{name}")));
            let file =
                files::read_cluster_file(near).or_else(|_| files::read_cluster_file(&copy))?;
            files::write(&copy, format!("{file}\n"))?;
            let mut seeds = Vec::new();
            for seed in &file.seeds {
                let node = seed.as_str().parse::<std::net::SocketAddrV4>();
                let node = node.context("--site-round-trip needs a primary on this machine")?;
                let [_, _, c, d] = node.ip().octets();
                let front = SocketAddr::from((Ipv4Addr::new(127, 254, c, d), node.port()));
                routes.push((front, node.into()));
                seeds.push(Address::new(front.to_string()));
            }
            files::write(&path, format!("{}\n", ClusterFile { seeds, ..file }))?;
            anyhow::Ok(path)
        };
        let primary = distant(&primary, "primary.cluster")?;
        let standby = distant(&plan.nodes_cluster_file(), "standby.cluster")?;
        let (forwarder, plan) = (Forwarder::bind(round_trip, &routes)?, plan.clone());
        std::thread::spawn(move || forwarder.run(plan));
        Ok(Some(Self { primary, standby }))
    }

    pub async fn attach(&self, plan: &Plan) -> Result<()> {
        let arguments = ["standby", "attach", "--primary", &self.primary.to_string_lossy()];
        plan.operate_on(&self.standby, &arguments)
            .await
            .context("cannot attach the standby")
            .map(drop)
    }
}
