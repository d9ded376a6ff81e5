//! A bulk load into an empty cluster: how fast it goes, how evenly it lands, and what it costs.

use std::{
    cell::Cell,
    fs,
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_protocol::limits::COPIES;
use ledgerline_runtime::race;
use tokio::time::{sleep, timeout};

use crate::{
    clients::{Clients, Layout, Work},
    rig::{Rig, peak_over_mean},
    testbed::Testbed,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Before copies. Less than this need not be even.
const EVEN_FROM_BYTES: u64 = 1_000_000_000;
/// Longer than storage keeps writes in memory.
const WRITTEN_OUT_AFTER: Duration = Duration::from_secs(11);
/// How long a cluster that has come to rest is watched for further moves.
const REST: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Arguments {
    /// How much data to load, before copies
    #[arg(long, default_value = "2GB", value_parser = ledgerline_cli::units::size)]
    data: ByteSize,
    /// Write in key order, at so many places at once [default: rows of 1 kB at random]
    #[arg(long, value_name = "RUNS")]
    ascending: Option<NonZeroUsize>,
    /// Load the main job's folders instead
    #[arg(long, conflicts_with = "ascending")]
    quillbox: bool,
    /// Print each server's megabytes as the load goes on
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    testbed: Testbed,
}

pub async fn run(
    Arguments { data, ascending, quillbox, timeline, testbed }: Arguments,
) -> Result<()> {
    let (rig, layout, bytes) = (testbed.start(|plan| plan).await?, testbed.clients()?, data.0);
    rig.settle().await;
    // Each process has keys of its own, which would be one more run.
    let layout = Layout { processes: 1, threads: layout.processes * layout.threads, ..layout };
    let work = if quillbox { Work::Quillbox { bytes } } else { Work::Bulk { bytes, ascending } };

    let (began, unevenness) = (Instant::now(), Cell::new(0.0));
    let load = async {
        let clients = Clients::start(&rig, layout, work).await?;
        let took = began.elapsed();
        let speed = bytes as f64 / 1e6 / took.as_secs_f64();
        println!("loaded {} in {took:.1?}, at {speed:.0} MB/s (target 100)", data.display().si());
        sleep(WRITTEN_OUT_AFTER).await;
        rig.settle().await;
        anyhow::Ok(clients)
    };
    let clients = race(load, watch(&rig, timeline, &unevenness)).await?;

    let stored = rig.stored_bytes(&rig.wait_for_summary(|_| true).await);
    let written = stored.iter().map(|(index, _)| file_bytes_written(rig.nodes()[*index].pid));
    let written = written.sum::<Result<u64>>()? as f64 / (bytes * COPIES as u64) as f64;
    let last = peak_over_mean(&Vec::from_iter(stored.iter().map(|(_, bytes)| *bytes)));
    println!(
        "from the first gigabyte on, the fullest server had at most {:.2} times the mean (target 1.5), \
         and {last:.2} at the end\n\
         storage wrote {written:.2} bytes for each byte of its data, and its files are {:.2} times that data",
        unevenness.get(),
        rig.files_over_data().await,
    );
    println!("moves began {} times in the next {REST:?}, with no load", count_moves(&rig).await);
    clients.audit().await?;
    println!("The audit passed.");
    Ok(())
}

/// How often shards begin to move, after none was moving, within [`REST`].
async fn count_moves(rig: &Rig) -> usize {
    let mut count = 0;
    let watch = async {
        loop {
            rig.wait_for_summary(|it| it.shards_moving > 0).await;
            count += 1;
            rig.wait_for_summary(|it| it.shards_moving == 0).await;
        }
    };
    _ = timeout(REST, watch).await;
    count
}

/// Keeps in `unevenness` the most that any server has had, as a multiple of the mean. Never ends.
async fn watch<T>(rig: &Rig, is_printed: bool, unevenness: &Cell<f64>) -> T {
    let began = Instant::now();
    for look in 0u64.. {
        let summary = rig.wait_for_summary(|_| true).await;
        let bytes = Vec::from_iter(rig.stored_bytes(&summary).into_iter().map(|(_, bytes)| bytes));
        if bytes.iter().sum::<u64>() >= EVEN_FROM_BYTES * COPIES as u64 {
            unevenness.update(|worst| worst.max(peak_over_mean(&bytes)));
        }
        if is_printed && look % 4 == 0 {
            let megabytes = Vec::from_iter(bytes.iter().map(|bytes| bytes / 1_000_000));
            eprintln!("{:>6.1?} {:3} moving {megabytes:?}", began.elapsed(), summary.shards_moving);
        }
        sleep(LOOK_EVERY).await;
    }
    unreachable!("the looks never run out")
}

/// A node's main thread writes only to sockets, and the others only to files. Unlike the kernel's
/// count of disk writes, this works on a file system in memory too.
fn file_bytes_written(pid: u32) -> Result<u64> {
    let written = |path: String| -> Result<u64> {
        let counts = fs::read_to_string(&path)?;
        let count = counts.lines().find_map(|line| line.strip_prefix("wchar: "));
        Ok(count.with_context(|| format!("{path} has no wchar"))?.parse()?)
    };
    let main = written(format!("/proc/{pid}/task/{pid}/io"))?;
    Ok(written(format!("/proc/{pid}/io"))? - main)
}
