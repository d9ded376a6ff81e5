//! The files that a new cluster needs before its first node starts.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use ledgerline_protocol::{ClusterFile, ClusterId, limits::COPIES};

use super::parse_address;
use crate::{
    authority::{AUTHORITY_FILE, Authority},
    files,
    terminal::say,
    units::DAY,
};

#[derive(Args)]
pub struct NewClusterFile {
    /// Where the first nodes will listen: five, on five machines, if you have them
    #[arg(required = true, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_address)]
    seeds: Vec<ledgerline_protocol::Address>,
    #[arg(long, short, default_value = "ledgerline.cluster", value_name = "FILE")]
    output: PathBuf,
}

impl NewClusterFile {
    pub fn run(self) -> Result<()> {
        let name = self.output.display();
        let nodes = BTreeSet::from_iter(&self.seeds).len();
        ensure!(nodes >= COPIES, "name at least {COPIES} nodes, on different machines");
        ensure!(
            !self.output.exists(),
            "{name} exists, and a new file would name another cluster: edit it, or choose another --output"
        );
        let file =
            ClusterFile { id: ClusterId(rand::random()), seeds: self.seeds, requires_tls: false };
        files::write(&self.output, format!("{file}\n"))?;
        say!(
            "Wrote {name}. Copy it to every machine, start the nodes, and run `ledgerline init`."
        )?;
        Ok(())
    }
}

#[derive(Args)]
pub struct Certificates {
    /// Where the files go. An authority that is there already is used again, which renews the rest
    #[arg(long, default_value = "certificates")]
    dir: PathBuf,
    /// Write only NAME.pem, for a client with the rights that `ledgerline tenant set NAME` gives
    #[arg(long, value_name = "NAME", value_parser = super::tenant::parse_name)]
    tenant: Option<String>,
    /// How long the new certificates last
    #[arg(long, default_value_t = 730, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    days: u32,
    /// The cluster file, which is marked as requiring TLS if it is there
    #[arg(
        long,
        short = 'C',
        env = "LEDGERLINE_CLUSTER",
        default_value = "ledgerline.cluster",
        value_name = "FILE"
    )]
    cluster: PathBuf,
}

impl Certificates {
    pub fn run(self) -> Result<()> {
        if let Some(tenant) = &self.tenant {
            anyhow::ensure!(
                self.dir.join(AUTHORITY_FILE).exists(),
                "{} has no {AUTHORITY_FILE}: give --dir the folder of the cluster's certificates",
                self.dir.display()
            );
            let expiry = time::OffsetDateTime::now_utc() + DAY * self.days;
            let path = self.dir.join(format!("{tenant}.pem"));
            files::write(&path, Authority::open(&self.dir)?.issue_for_tenant(tenant, expiry)?)?;
            return Ok(say!(
                "Wrote {}, which a client names in LEDGERLINE_CERTIFICATE. `ledgerline tenant set {tenant}` gives it rights.",
                path.display()
            )?);
        }
        Authority::open(&self.dir)?.issue_all(&self.dir, DAY * self.days)?;
        say!(
            "Each file in {} holds a private key:
  authority.pem  makes the others. Keep it away from the cluster's machines.
  node.pem       for `ledgerline node`.
  operator.pem   for the other commands. May also write system keys.
  client.pem     for applications.
Give a process its file as ledgerline.pem beside its cluster file, or in LEDGERLINE_CERTIFICATE.
Run this again within {} days to renew the last three.",
            self.dir.display(),
            self.days,
        )?;
        if let Some(outcome) = files::require_tls(&self.cluster) {
            say!("{outcome}")?;
        }
        Ok(())
    }
}
