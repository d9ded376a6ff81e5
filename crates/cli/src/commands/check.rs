//! `ledgerline check`: compares the replicas of every shard.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_client::check::{Findings, Mismatch, check};

use super::ClusterArgs;
use crate::terminal::{Progress, say};

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl Check {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let status = cluster.status().await?;
        let reason = status.waiting_for.unwrap_or_default();
        ensure!(status.available, "the cluster is unavailable: {reason}");

        let mut progress = Progress::default();
        let on_progress = |so_far: &Findings| progress.show(format!("Compared {}", extent(so_far)));
        let findings = check(&cluster.database, on_progress).await?;
        drop(progress);

        say!("Compared {}.", extent(&findings))?;
        findings.mismatches.iter().try_for_each(print_mismatch)?;
        for (owner, reason) in &findings.unverified {
            say!("{owner} was left out: it {reason}")?;
        }
        findings.unreadable_snapshots.iter().try_for_each(|line| say!("{line}"))?;
        ensure!(
            findings.mismatches.is_empty(),
            "replicas differ: stop the node that is the odd one out and empty its data folder"
        );
        ensure!(
            findings.unreadable_snapshots.is_empty(),
            "some copies of snapshots cannot be read, and are not made up: export or replace those"
        );
        ensure!(findings.is_clean(), "nothing differed, but not all replicas could be compared");
        say!("All replicas agree.")?;
        Ok(())
    }
}

fn extent(Findings { shards, rows, bytes, .. }: &Findings) -> String {
    format!("{shards} shards, {rows} rows, {}", ByteSize(*bytes))
}

fn print_mismatch(Mismatch { range, version, digests }: &Mismatch) -> Result<()> {
    say!("Replicas differ in {range} at version {version}:")?;
    for (owner, digest) in digests {
        say!("  {owner}  {} rows, checksum {:016x}", digest.rows, digest.checksum)?;
    }
    Ok(())
}
