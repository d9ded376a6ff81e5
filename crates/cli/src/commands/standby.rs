//! `ledgerline standby`: a second site that repeats the primary's history.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use ledgerline_client::admin::{AdminError, Detached, SiteAdmin};
use ledgerline_protocol::site::{Remote, Site, Witness};
use ledgerline_runtime::{Runtime, real};

use super::{ClusterArgs, status::standby, tenant::SUSPENSION};
use crate::{
    files,
    terminal::{Consent, Progress, note, say},
};

const LAG_MAX_DEFAULT: Duration = Duration::from_secs(2);
/// How long `status --wait` bears with a site that does not answer.
const RESTART_MAX: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Standby {
    /// Make this cluster the standby of another. It must be empty, or a former site of that one
    Attach(Attach),
    /// Say whether the standby is ready, and how far behind it is
    Status {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// Print JSON
        #[arg(long)]
        json: bool,
        /// First wait until the standby is ready
        #[arg(long)]
        wait: bool,
    },
    /// Make this standby the primary, and the primary its standby. Nothing is lost
    Switchover {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Make this standby the primary after the other site is lost. Drops the last commits
    Failover {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[command(flatten)]
        consent: Consent,
        /// Go on without the witness's consent, at a site that has stopped, or beside a primary that it cannot follow. Suspends the tenants
        #[arg(long)]
        force: bool,
    },
    /// Have this primary go on without a standby. With --force, have this standby stop following
    Detach {
        #[command(flatten)]
        cluster: ClusterArgs,
        #[command(flatten)]
        consent: Consent,
        /// Go on without the witness's consent, or at a standby
        #[arg(long)]
        force: bool,
    },
    /// Say that the sites which were detached while out of reach are off for good, so that revocations no longer wait for them
    ForgetDetached {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Give this site new addresses for the other site, or for the witness
    Readdress {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// That one's cluster file
        file: PathBuf,
    },
}

#[derive(Args)]
pub struct Attach {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The primary's cluster file
    #[arg(long, value_name = "FILE")]
    primary: PathBuf,
    /// The cluster file of a third cluster, which keeps both sites from being the primary [default: as last time]
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,
    /// Do without the witness of last time
    #[arg(long, conflicts_with = "witness")]
    no_witness: bool,
    /// With a witness, a failover drops at most this stretch of commits [default: 2s]
    #[arg(long, value_name = "TIME", requires = "witness", value_parser = crate::units::duration)]
    max_lag: Option<Duration>,
    #[command(flatten)]
    consent: Consent,
}

impl Standby {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Attach(command) => command.run().await,
            Self::Status { cluster, json, wait } => {
                show_status(&open(&cluster)?.1, json, wait).await
            }
            Self::Switchover { cluster } => announce(&*open(&cluster)?.1.switch_over().await?),
            Self::Failover { cluster, consent, force } => {
                fail_over(&open(&cluster)?.1, consent, force).await
            }
            Self::Detach { cluster, consent, force } => {
                say!(
                    "The standby will get no more commits. To attach it again copies everything."
                )?;
                consent.ask("detach")?;
                let admin = open(&cluster)?.1;
                let was_primary = admin.site().await?.is_some_and(|site| site.is_primary());
                if admin.detach(force).await? == Detached::WithOldRights {
                    note(
                        "The other site's tenants could not be suspended. Until it hears from \
                         this one, it knows of no later revocation: fail over there only with \
                         --force.",
                    );
                }
                Ok(match was_primary {
                    true => say!("This cluster has no standby now."),
                    false => say!(
                        "This site has stopped following, and keeps its copy. Its primary awaits \
                         it until you attach it again, or detach it there too."
                    ),
                }?)
            }
            Self::ForgetDetached { cluster } => {
                open(&cluster)?.1.forget_detached_sites().await?;
                Ok(say!("Revocations no longer wait for any detached site.")?)
            }
            Self::Readdress { cluster, file } => {
                open(&cluster)?.1.readdress(remote(&file)?).await?;
                Ok(say!("This site goes by the addresses in {}.", file.display())?)
            }
        }
    }
}

fn open(arguments: &ClusterArgs) -> Result<(Runtime, SiteAdmin)> {
    let (file, tls) = arguments.load()?;
    let runtime = real::runtime(tls);
    Ok((runtime.clone(), SiteAdmin::new(&runtime, (&file).into())))
}

fn remote(file: &Path) -> Result<Remote> {
    Ok((&files::read_cluster_file(file)?).into())
}

impl Attach {
    async fn run(self) -> Result<()> {
        let lag_max = self.max_lag.unwrap_or(LAG_MAX_DEFAULT);
        let allowed = Duration::from_millis(1500)..=Duration::from_mins(10);
        ensure!(allowed.contains(&lag_max), "--max-lag must be from 1500ms to 10min");
        let lag_versions_max = lag_max.as_micros() as u64;
        let witness = self.witness.as_deref().map(remote).transpose()?;
        let witness = witness.map(|cluster| Witness { cluster, lag_versions_max });

        let (runtime, site) = open(&self.cluster)?;
        let primary = SiteAdmin::new(&runtime, remote(&self.primary)?);
        let plan = site.plan_attachment(&primary).await?;
        if plan.replaces_data() {
            say!(
                "All rows of this site will be replaced by the primary's. Commits that only this \
                 site has are lost for good, and it cannot fail over until it is seeded."
            )?;
            self.consent.ask("attach")?;
        }
        let witness = witness.or_else(|| plan.witness().cloned().filter(|_| !self.no_witness));
        site.attach(&primary, plan, witness.clone()).await?;
        if witness.is_none() {
            say!("The sites have no witness, so only you can tell whether a failover is safe.")?;
        }
        Ok(say!("The standby is being seeded. `ledgerline standby status --wait` waits for that.")?)
    }
}

async fn show_status(site: &SiteAdmin, json: bool, wait: bool) -> Result<()> {
    let ask = async || {
        let began = tokio::time::Instant::now();
        loop {
            match site.status().await {
                Err(error)
                    if wait
                        && !matches!(error, AdminError::Rejected(_))
                        && began.elapsed() < RESTART_MAX =>
                {
                    tokio::time::sleep(POLL).await
                }
                answer => return answer,
            }
        }
    };
    let (mut status, mut progress) = (ask().await?, Progress::default());
    while wait && !status.is_ready() {
        if status.site.peer.is_none() || !status.site.is_primary() && !status.site.is_standby() {
            bail!(standby::describe(&status));
        }
        progress.show(format!("Waiting. {}", standby::describe(&status)));
        tokio::time::sleep(POLL).await;
        status = ask().await?;
    }
    drop(progress);
    let dropped = site.dropped(&status.site).await.unwrap_or_else(|error| {
        note(format_args!("The list of dropped versions may lack later leaps: {error}"));
        status.site.dropped_stretches().collect()
    });
    if json {
        return Ok(say!("{:#}", standby::json(&status, dropped))?);
    }
    say!("{}", standby::describe(&status))?;
    for (kept, resumed) in dropped {
        say!("A failover has dropped the versions between {kept} and {resumed}.")?;
    }
    Ok(())
}

async fn fail_over(site: &SiteAdmin, consent: Consent, is_forced: bool) -> Result<()> {
    let status = site.status().await?;
    if status.site.is_primary() {
        return Ok(say!("This site is the primary already.")?);
    }
    say!(
        "{} Unless the other site answers, what this one lacks will be dropped.",
        standby::describe(&status)
    )?;
    if status.site.witness.is_none() || is_forced {
        say!(
            "You vouch that the other site has stopped, or that no client can reach it. Otherwise \
             it goes on as a primary until it hears from this one, and all that it commits is lost. If \
             it has detached this site, so are the revocations of tenants since then."
        )?;
    }
    consent.ask("failover")?;
    let promoted = site.fail_over(is_forced).await?;
    if status.site.witness.is_some() && promoted.witness.is_none() {
        say!("This site has no witness now. Name one when you attach the other site again.")?;
    }
    if site.are_tenants_suspended().await.unwrap_or(false) {
        say!("{SUSPENSION}")?;
    }
    announce(&promoted)
}

fn announce(site: &Site) -> Result<()> {
    Ok(match site.dropped.last().filter(|(_, resumed)| *resumed == site.began) {
        Some((kept, resumed)) => say!(
            "This site is the primary. It has every commit up to version {kept}. Any later ones of \
             the other site are dropped, and versions go on from {resumed}."
        ),
        None => say!("This site is the primary, from version {}. Nothing was lost.", site.began),
    }?)
}
