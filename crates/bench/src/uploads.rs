//! Commits of megabytes, alone and beside small transactions.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::future::{try_join, try_join_all};
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::limits::VALUE_BYTES_MAX;
use tokio::{runtime::Builder, task, time::sleep_until};

use crate::{rig::Rig, testbed::Testbed};

/// Each small writer starts a transaction this often. Half of the writers read their key first.
const SMALL_INTERVAL: Duration = Duration::from_millis(100);
const SMALL_WRITERS: u32 = 40;
/// Lets storage finish one step's writes before the next step.
const REST: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Arguments {
    /// How many uploads are under way at once, in each round
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    uploaders: Vec<usize>,
    /// The size of an upload
    #[arg(long, default_value = "5MB", value_parser = ledgerline_cli::units::size)]
    size: ByteSize,
    /// How long to measure each step
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = crate::duration)]
    length: humantime::Duration,
    #[command(flatten)]
    testbed: Testbed,
}

pub async fn run(Arguments { uploaders, size, length, testbed }: Arguments) -> Result<()> {
    let rig = testbed.start(|plan| plan).await?;
    rig.wait_for_full_strength().await;
    let (values, length) = (size.as_u64() as usize / VALUE_BYTES_MAX, *length);
    ensure!(values > 0, "an upload has at least {VALUE_BYTES_MAX} bytes");
    let small = || on_own_thread(&rig, async move |it| write_small(&it, length).await);
    for count in uploaders {
        let uploads = async || {
            let began = Instant::now();
            let start =
                |id| on_own_thread(&rig, async move |it| upload(&it, id, values, length).await);
            let (mut done, mut errors) = (0, BTreeMap::<_, usize>::new());
            for (commits, codes) in try_join_all((0..count).map(start)).await? {
                done += commits;
                codes.into_iter().for_each(|code| *errors.entry(code).or_default() += 1);
            }
            let megabytes = (done * values * VALUE_BYTES_MAX) as f64 / 1e6;
            anyhow::Ok((megabytes / began.elapsed().as_secs_f64(), errors))
        };
        let (alone, errors) = uploads().await?;
        println!("{count} uploading alone: {alone:.0} MB/s, errors by code {errors:?}");
        tokio::time::sleep(REST).await;
        let ((beside, errors), felt) = try_join(uploads(), small()).await?;
        let kept = 100.0 * beside / alone;
        println!("  beside small ones: {beside:.0} MB/s, {kept:.0}% (target 70%), {errors:?}");
        println!("  {felt} (target 25 ms)");
        tokio::time::sleep(REST).await;
    }
    Ok(())
}

/// Runs `work` with connections of its own, so that clients do not wait for each other.
async fn on_own_thread<T: Send + 'static>(
    rig: &Rig,
    work: impl AsyncFnOnce(Database) -> Result<T> + Send + 'static,
) -> Result<T> {
    let cluster_file = rig.cluster_file();
    let thread = task::spawn_blocking(move || {
        let tokio = Builder::new_current_thread().enable_all().build()?;
        tokio.block_on(async { work(Database::open(cluster_file)?).await })
    });
    thread.await?
}

/// Returns the number of uploads, and the code of each failed attempt.
async fn upload(
    database: &Database,
    id: usize,
    values: usize,
    length: Duration,
) -> Result<(usize, Vec<i32>)> {
    let value = Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(VALUE_BYTES_MAX));
    let (began, mut commits, mut codes) = (Instant::now(), 0, Vec::new());
    let mut transaction = database.begin();
    while began.elapsed() < length {
        (0..values).for_each(|part| transaction.set(format!("upload/{id}/{part}"), &value));
        match transaction.commit().await {
            Ok(_) => (commits, transaction) = (commits + 1, database.begin()),
            Err(error) => {
                codes.push(error.code());
                transaction.on_error(error).await?;
            }
        }
    }
    Ok((commits, codes))
}

/// Each latency counts from when the transaction was due.
async fn write_small(database: &Database, length: Duration) -> Result<String> {
    let (began, run) = (Instant::now(), rand::random::<u32>());
    let write = async |writer: u32| {
        let (key, mut latencies) = (format!("small/{run}/{writer}"), Vec::new());
        for step in 0..length.div_duration_f64(SMALL_INTERVAL).ceil() as u32 {
            let due = began + SMALL_INTERVAL * step + SMALL_INTERVAL * writer / SMALL_WRITERS;
            sleep_until(due.into()).await;
            let found = database.run(async |transaction: Transaction| {
                let found = if writer % 2 == 1 { Some(transaction.get(&key).await?) } else { None };
                transaction.set(&key, step.to_string());
                Ok(found)
            });
            let expected = step.checked_sub(1).map(|before| before.to_string().into());
            ensure!(found.await?.is_none_or(|found| found == expected), "a read was wrong");
            latencies.push(due.elapsed());
        }
        Ok(latencies)
    };
    let by_writer = try_join_all((0..SMALL_WRITERS).map(write)).await?;
    let [blind, reading] = [0, 1].map(|first| {
        let mut all = Vec::from_iter(by_writer.iter().skip(first).step_by(2).flatten().copied());
        all.sort_unstable();
        let at = |percent: usize| all.get(all.len() * percent / 100).copied().unwrap_or_default();
        format!("p50 {:.1?}, p99 {:.1?}", at(50), at(99))
    });
    Ok(format!("small writes: {blind}; with a read: {reading}"))
}
