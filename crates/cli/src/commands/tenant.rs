//! `ledgerline tenant`: rights and limits for the teams that share a cluster.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use ledgerline_client::{Database, Options, admin::SiteAdmin};
use ledgerline_protocol::{
    Key, Version,
    tenants::{LEASE, Rights, SHARE_MAX, Tenant, check_name},
};
use serde_json::{Value, json};

use super::{Cluster, ClusterArgs};
use crate::{
    escape::{Escaped, unescaped},
    terminal::{note, say},
    units,
};

pub(super) const SUSPENSION: &str = "All tenants are suspended, since a lost commit may have revoked \
    one. Check `ledgerline tenant list`, and then run `ledgerline tenant resume`.";

#[derive(Subcommand)]
pub enum TenantCommand {
    /// Add a tenant, or replace all its rights and limits
    Set(Set),
    /// Take all rights from a tenant, and close its connections. Its keys stay
    Revoke {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Show each tenant's rights, limits and stored bytes
    List {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Serve tenants again after a forced recovery, which may have dropped a revocation: see `list` first
    Resume {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Check that every node enforces the present rights
    Confirm {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
}

#[derive(Args)]
pub struct Set {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The name in its certificates: see `ledgerline certificates --tenant`
    #[arg(value_parser = parse_name)]
    name: String,
    /// It may read the keys that start with this. May be repeated. \xNN stands for any byte, and \("notes", 7) for a packed tuple
    #[arg(long, value_name = "PREFIX", value_parser = parse_prefix)]
    read: Vec<Key>,
    /// It may read and write the keys that start with this. May be repeated
    #[arg(long, value_name = "PREFIX", value_parser = parse_prefix)]
    write: Vec<Key>,
    /// It may read every key of every tenant
    #[arg(long, conflicts_with = "read")]
    read_all: bool,
    /// It may read and write every key of every tenant
    #[arg(long, conflicts_with_all = ["read", "read_all"])]
    write_all: bool,
    /// Allow a name that was revoked. All its old certificates then work again
    #[arg(long)]
    reinstate: bool,
    /// Its weight when the cluster is overloaded
    #[arg(long, default_value_t = 1, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(SHARE_MAX)))]
    share: u32,
    /// The most that it may read and write in a second, such as 50MB [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = units::rate)]
    rate: Option<ByteSize>,
    /// With more than this under its --write prefixes, its commits slow to a trickle [default: no limit]
    #[arg(long, value_name = "SIZE", value_parser = units::size)]
    size: Option<ByteSize>,
}

pub fn parse_name(name: &str) -> Result<String, String> {
    check_name(name).map(|()| name.into())
}

fn parse_prefix(text: &str) -> Result<Key> {
    ensure!(
        !text.is_empty(),
        "an empty prefix would grant every key. If you mean that, use --read-all or --write-all"
    );
    Ok(unescaped(text)?.into())
}

impl TenantCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Set(command) => command.run().await,
            Self::Revoke { cluster, name } => {
                let cluster = connect(&cluster).await?;
                let exists = cluster.database.tenants().await?.contains_key(&name);
                ensure!(exists, "there is no tenant `{name}`");
                confirm_end_of_old_rights(&cluster, cluster.database.revoke_tenant(&name).await?)
                    .await?;
                Ok(say!("Revoked the tenant `{name}`. Its keys are still there.")?)
            }
            Self::List { cluster, json } => list(&connect(&cluster).await?, json).await,
            Self::Resume { cluster } => {
                let database = cluster.connect_to_change().await?;
                ensure!(are_suspended(&database).await?, "the tenants are not suspended");
                database.resume_tenants().await?;
                // By then every node that serves tenants has read the table again.
                tokio::time::sleep(LEASE).await;
                Ok(say!("The tenants have the rights that `ledgerline tenant list` shows.")?)
            }
            Self::Confirm { cluster } => {
                let cluster = connect(&cluster).await?;
                let present = cluster.database.run(|tx| tx.read_version()).await?;
                let is_everywhere = confirm_end_of_old_rights(&cluster, present).await?;
                ensure!(is_everywhere, "only the nodes of this site enforce the present rights");
                Ok(say!("Every node enforces the present rights.")?)
            }
        }
    }
}

impl Set {
    async fn run(self) -> Result<()> {
        let Self { cluster, name, mut read, mut write, share, rate, size, .. } = self;
        read.extend(self.read_all.then(Key::new));
        write.extend(self.write_all.then(Key::new));
        let [rate, size] = [rate, size].map(|limit| limit.map(|it| it.as_u64()));
        let tenant = Tenant { read, write, share, rate, size };
        tenant.check().map_err(anyhow::Error::msg)?;
        if cluster.load()?.1.is_none() {
            note(
                "This cluster does not use TLS, so no client is a tenant, and all may do anything.",
            );
        }
        let cluster = connect(&cluster).await?;
        let had_rights = cluster.database.tenants().await?.contains_key(&name);
        let version = match self.reinstate {
            true => cluster.database.reinstate_tenant(&name, &tenant).await?,
            false => cluster.database.set_tenant(&name, &tenant).await?,
        };
        match had_rights {
            true => _ = confirm_end_of_old_rights(&cluster, version).await?,
            false => confirm(&cluster, version).await?,
        }
        Ok(say!("{}", describe(&name, &tenant))?)
    }
}

async fn connect(args: &ClusterArgs) -> Result<Cluster> {
    let database = args.connect_as_operator().await?;
    if are_suspended(&database).await? {
        note(SUSPENSION);
    }
    Ok(Cluster { database, file: args.load()?.0 })
}

pub(super) async fn are_suspended(database: &Database) -> Result<bool> {
    let system = database.with_options(Options::system());
    Ok(system.run(async |tx| system.are_tenants_suspended(&tx).await).await?)
}

/// A node that the cluster has forgotten is not asked, and may serve by the old rights until its lease ends.
///
/// False if the other site is a primary that has been replaced, and so gets no change.
async fn confirm_end_of_old_rights(cluster: &Cluster, version: Version) -> Result<bool> {
    tokio::join!(confirm(cluster, version), tokio::time::sleep(LEASE)).0?;
    let site = cluster.status().await?.configuration.site;
    let Some(site) = site.filter(|it| it.is_primary()) else { return Ok(true) };
    let admin = SiteAdmin::new(cluster.database.runtime(), (&cluster.file).into());
    if let Some(detached) = admin.suspend_detached_sites().await?.first() {
        anyhow::bail!(
            "the rights are in force at this site, but {detached} has been out of reach since it was \
             detached, and keeps the old ones. Bring it within reach and run `ledgerline tenant \
             confirm`. If it is off for good, run `ledgerline standby forget-detached`"
        );
    }
    if site.peer.is_none() || admin.peer_confirms_tenants(&site, version).await {
        return Ok(true);
    }
    ensure!(
        site.began_by_failover(),
        "the rights are in force at this site, but the standby did not confirm them. Until it has \
         them, the old ones hold there, also after a failover: check with `ledgerline tenant confirm`"
    );
    note("The site that was replaced keeps the old rights, until it is attached again.");
    Ok(false)
}

async fn confirm(cluster: &Cluster, version: Version) -> Result<()> {
    let status = cluster.status().await?;
    let nodes = status.nodes.into_iter().map(|it| it.info.process.address).chain(status.unheard);
    let silent = cluster.database.confirm_tenants(version, &Vec::from_iter(nodes)).await;
    ensure!(
        silent.is_empty(),
        "the rights are saved, but {} did not confirm them. A node that is stopped reads them when it \
         starts, and one that is cut off keeps the old ones: check with `ledgerline tenant confirm`",
        Vec::from_iter(silent.iter().map(|node| node.as_str())).join(", ")
    );
    ensure!(
        status.available,
        "the rights are saved, but the cluster is unavailable and may not know all its nodes: check \
         with `ledgerline tenant confirm`"
    );
    Ok(())
}

async fn list(Cluster { database, .. }: &Cluster, as_json: bool) -> Result<()> {
    let (tenants, mut all) = (database.tenants().await?, Vec::new());
    for (name, tenant) in &tenants {
        let stored = database.stored_bytes(&Rights::new(name, tenant)).await?;
        let text = |keys: &[Key]| Vec::from_iter(keys.iter().map(|it| Escaped(it).unquoted()));
        match as_json {
            true => all.push(json!({
                "name": name,
                "read": text(&tenant.read),
                "write": text(&tenant.write),
                "share": tenant.share,
                "rate_bytes_per_second": tenant.rate,
                "size_bytes": tenant.size,
                "stored_bytes": stored,
            })),
            false => say!("{} It stores about {}.", describe(name, tenant), ByteSize(stored))?,
        }
    }
    if as_json {
        say!("{:#}", Value::from(all))?;
    } else if tenants.is_empty() {
        say!("There are no tenants.")?;
    }
    Ok(())
}

fn describe(name: &str, Tenant { read, write, share, rate, size }: &Tenant) -> String {
    let right = |verb, prefixes: &[Key]| {
        let prefixes = Vec::from_iter(prefixes.iter().map(|it| match it.is_empty() {
            true => "every key".into(),
            false => Escaped(it).to_string(),
        }));
        (!prefixes.is_empty()).then(|| format!("may {verb} {}", prefixes.join(" and ")))
    };
    let parts = [
        right("write", write),
        right("read", read),
        Some(format!("has a share of {share}")),
        rate.map(|rate| format!("a rate of {}/s", ByteSize(rate))),
        size.map(|size| format!("a size of {}", ByteSize(size))),
    ];
    format!("The tenant `{name}` {}.", Vec::from_iter(parts.into_iter().flatten()).join(", "))
}
