//! A local cluster in a temporary folder, and the questions that scenarios ask of it.

use std::{
    fs,
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use ledgerline_cli::local::{LocalCluster, Plan, Summary};
use ledgerline_protocol::status::{NodeStatus, Status};
use tempfile::TempDir;

/// Longer than the distributor takes to notice an imbalance.
const QUIET: Duration = Duration::from_secs(3);

pub struct Rig {
    cluster: LocalCluster,
    _dir: TempDir,
}

impl Rig {
    pub async fn start(shape: impl FnOnce(Plan) -> Plan) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let program = std::env::var_os("LEDGERLINE_PROGRAM");
        let program = program.map_or_else(|| own_build("ledgerline"), |it| Ok(it.into()))?;
        let plan = Plan::for_test(program, dir.path());
        let plan = shape(Plan { memory_bytes: Some(1 << 30), ..plan });
        Ok(Self { cluster: LocalCluster::start(plan).await?, _dir: dir })
    }

    pub async fn status(&self) -> Status {
        self.wait_for(|status| status.distribution.is_some()).await
    }

    /// Waits until every shard has three copies and none has moved for a while. Returns how long
    /// it took until the last move was over.
    pub async fn settle(&self) -> Duration {
        let began = Instant::now();
        let is_at_rest = |it: &Summary| it.shards_moving == 0 && it.copies_min == Some(3);
        loop {
            self.wait_for_summary(is_at_rest).await;
            let took = began.elapsed();
            if tokio::time::timeout(QUIET, self.wait_for_summary(|now| !is_at_rest(now)))
                .await
                .is_err()
            {
                return took;
            }
        }
    }

    /// Kills nodes at once, and starts them again with empty disks.
    pub async fn wipe(&mut self, indexes: [usize; 2]) -> Result<()> {
        indexes.into_iter().for_each(|index| self.node(index).kill());
        for index in indexes {
            fs::remove_dir_all(self.plan().data_dir(index))?;
            self.restart(index).await?;
        }
        Ok(())
    }

    pub async fn print_spread(&self) {
        let status = self.status().await;
        let reports: Vec<_> =
            status.nodes.iter().filter_map(|n| n.report.storage.as_ref()).collect();
        let bytes: Vec<u64> = reports.iter().map(|report| report.bytes).collect();
        let written: Vec<u64> = reports.iter().map(|of| of.written_bytes_per_second).collect();
        println!(
            "  {} shards, {} on {} servers; the most is {:.2} times the mean in bytes (target 1.25), \
             and {:.2} in writes",
            status.distribution.as_ref().map_or(0, |distribution| distribution.shards),
            ByteSize(bytes.iter().sum()),
            bytes.len(),
            peak_over_mean(&bytes),
            peak_over_mean(&written),
        );
    }

    /// The data of each node that is not kept for the pipeline and is up, with the node's index.
    pub fn stored_bytes(&self, summary: &Summary) -> Vec<(usize, u64)> {
        let stored = |index| {
            let address = self.plan().address(index);
            let node = summary.nodes.iter().find(|it| it.up && it.address == address.as_str())?;
            Some((index, node.storage.as_ref().map_or(0, |storage| storage.bytes)))
        };
        (self.plan().pipeline_nodes..self.nodes().len()).filter_map(stored).collect()
    }

    /// The size of those nodes' files, as a multiple of their data.
    pub async fn files_over_data(&self) -> f64 {
        let stored = self.stored_bytes(&self.wait_for_summary(|_| true).await);
        let files = stored.iter().map(|(index, _)| folder_bytes(&self.plan().data_dir(*index)));
        files.sum::<u64>() as f64 / stored.iter().map(|(_, bytes)| bytes).sum::<u64>() as f64
    }

    pub async fn check(&mut self) -> Result<()> {
        print!("{}", String::from_utf8_lossy(&self.plan().operate(&["check"]).await?));
        (0..self.nodes().len()).try_for_each(|index| self.node(index).check_running())
    }

    pub fn index_of(&self, node: &NodeStatus) -> usize {
        let is_it = |index: &usize| self.plan().address(*index) == node.info.process.address;
        (0..self.nodes().len()).find(is_it).expect("the cluster has only our nodes")
    }
}

/// Leaves out the files that vanish meanwhile.
fn folder_bytes(path: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => folder_bytes(&entry.path()),
        found => found.map_or(0, |file| file.len()),
    };
    fs::read_dir(path).into_iter().flatten().flatten().map(bytes).sum()
}

/// A file that was built together with this program.
pub fn own_build(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} is missing: run `cargo build --release`", path.display());
    Ok(path)
}

pub fn peak_over_mean(amounts: &[u64]) -> f64 {
    let peak = amounts.iter().max().copied().unwrap_or(0);
    (peak * amounts.len() as u64) as f64 / amounts.iter().sum::<u64>().max(1) as f64
}

impl Deref for Rig {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}
