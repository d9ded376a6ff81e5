//! Forty terabytes do not fit on one machine, but their map does. This writes one of empty shards,
//! dealt out so that each server follows about 4,000 separate ranges, as each of 120 would.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use ledgerline_cli::local::Plan;
use ledgerline_client::{Database, Options, Transaction};
use ledgerline_protocol::{
    Key, KeyRange,
    limits::COPIES,
    shard_map::{self, DISTRIBUTOR_LOCK_KEY, DistributorLock, Move, Replica, Shard},
    status::{NodeClass, Role},
};
use ledgerline_runtime::race;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::process::Command;

use crate::crowd::memory_of;
use crate::rig::Rig;

const SHARDS: usize = 160_000;
/// Neighbours with the same team. Six servers are each in half of the teams, so a quarter of the
/// runs begin a new range for any one of them.
const SHARDS_PER_RUN: usize = 10;
const RUNS_PER_TRANSACTION: usize = 200;
const RECOVERIES: usize = 9;
const READS_AT_ONCE: usize = 50;
/// A node gives back what it has freed once it has been at rest for this long.
const REST: Duration = Duration::from_secs(75);

pub async fn run() -> Result<()> {
    // Otherwise the empty shards would soon be merged again.
    let node_arguments = vec!["--replace-after".into(), "1h".into()];
    let shape = |plan| Plan { nodes: 11, pipeline_nodes: 5, node_arguments, ..plan };
    let mut rig = Rig::start(shape).await?;
    rig.settle().await;
    let small = median_pause(&mut rig).await?;

    print_memory(&rig, "with two shards").await?;

    let began = Instant::now();
    write_map(&rig).await?;
    println!("wrote the map in {:.1?}", began.elapsed());
    print_memory(&rig, "just written").await?;
    let mut client = Command::new(std::env::current_exe()?);
    client.arg("read-everywhere").arg(rig.cluster_file()).kill_on_drop(true);
    ensure!(client.status().await?.success(), "the client failed");
    tokio::time::sleep(REST).await;
    print_memory(&rig, "at rest").await?;
    let large = median_pause(&mut rig).await?;
    println!(
        "the pause is {:.2} times a small cluster's (target 2)",
        large.div_duration_f64(small)
    );
    print_memory(&rig, "after the recoveries").await
}

async fn print_memory(rig: &Rig, when: &str) -> Result<()> {
    let (mut distributors, mut holders, mut others) = (Vec::new(), Vec::new(), Vec::new());
    for node in rig.status().await.nodes {
        let megabytes = memory_of(rig.nodes()[rig.index_of(&node)].pid)?.0.as_u64() / 1_000_000;
        let holds_map = node.report.storage.as_ref().is_some_and(|it| it.holds_map);
        match node.roles.contains(&Role::Distributor) {
            true => distributors.push(format!(
                "{megabytes} as {:?}{}",
                node.roles,
                if holds_map { " and a holder" } else { "" }
            )),
            false if holds_map => holders.push(megabytes),
            false => others.push(megabytes),
        }
    }
    let distributors = distributors.join(", ");
    println!(
        "resident MB, {when}: {distributors} (target 200); the map's holders {holders:?}; the others {others:?}"
    );
    Ok(())
}

/// Reads a key of every shard, in no order. It has a process of its own, whose heap has no freed memory to use.
pub async fn read_everywhere(cluster_file: &Path) -> Result<()> {
    let database = Database::open(cluster_file)?;
    let read = async |shards: &[usize]| {
        let gets =
            async |tx: Transaction| try_join_all(shards.iter().map(|it| tx.get(key(*it)))).await;
        database.run(gets).await
    };
    let mut shards = Vec::from_iter(0..SHARDS);
    read(&shards[..READS_AT_ONCE]).await?;
    shards.shuffle(&mut rand::rng());
    let resident = || anyhow::Ok(memory_of(std::process::id())?.0.as_u64());
    let (before, began, mut most) = (resident()?, Instant::now(), 0);
    for some in shards.chunks(READS_AT_ONCE) {
        read(some).await?;
        most = resident()?.max(most);
    }
    let [before, more] =
        [before, most.saturating_sub(before)].map(|it| ByteSize(it).display().si());
    println!(
        "a client of {before} read everywhere in {:.1?}, with at most {more} more (target 20 MB)",
        began.elapsed()
    );
    Ok(())
}

/// Kills the sequencer's node, a log's and the distributor's in turn.
async fn median_pause(rig: &mut Rig) -> Result<Duration> {
    let mut pauses = Vec::new();
    for role in [Role::Sequencer, Role::Log, Role::Distributor].iter().cycle().take(RECOVERIES) {
        rig.wait_for_full_strength().await;
        let nodes = rig.status().await.nodes;
        let Some(victim) = nodes.iter().find(|node| node.roles.contains(role)) else { continue };
        let (victim, database) = (rig.index_of(victim), rig.database().clone());
        let mut longest = Duration::ZERO;
        let fail = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            rig.node(victim).signal(ledgerline_cli::local::Signal::KILL);
            tokio::time::sleep(Duration::from_secs(3)).await;
            Ok(())
        };
        race(fail, keep_committing(&database, &mut longest)).await?;
        pauses.push(longest);
        rig.restart(victim).await?;
    }
    let shards = rig.status().await.distribution.map_or(0, |distribution| distribution.shards);
    println!("{shards} shards: pauses of {pauses:.0?}");
    pauses.sort();
    Ok(pauses[pauses.len() / 2])
}

/// Each transaction reads what the last one wrote, so storage has to be following the new logs.
async fn keep_committing(database: &Database, longest: &mut Duration) -> Result<()> {
    loop {
        let began = Instant::now();
        let increment = async |tx: Transaction| {
            tx.get("counter").await?;
            tx.add("counter", 1);
            Ok(())
        };
        let timing = async {
            loop {
                tokio::time::sleep(Duration::from_millis(100)).await;
                *longest = began.elapsed().max(*longest);
            }
        };
        race(database.run(increment), timing).await?;
        *longest = began.elapsed().max(*longest);
    }
}

/// First one shard for each run, which real moves take to its team, and then those are split.
async fn write_map(rig: &Rig) -> Result<()> {
    let database = rig.database().with_options(Options::system());
    let nodes = rig.status().await.nodes;
    let servers = nodes.iter().map(|node| &node.info).filter(|of| of.class != NodeClass::Pipeline);
    let servers: Vec<Replica> = servers.map(|info| info.replica()).collect();
    let runs: Vec<usize> = (0..SHARDS).step_by(SHARDS_PER_RUN).collect();
    for runs in runs.chunks(RUNS_PER_TRANSACTION) {
        let deal = |rest: Shard, id| {
            let mut shards = cut(&rest, runs.iter().map(|run| key(run + SHARDS_PER_RUN)));
            for shard in shards.iter_mut().take(runs.len()) {
                let mut team: Vec<_> =
                    servers.choose_multiple(&mut rand::rng(), COPIES).cloned().collect();
                team.sort();
                shard.moving = (team != shard.owners).then_some(Move { id, team });
            }
            shards
        };
        replace(&database, &runs[..1], deal).await?;
    }
    wait_for_shards(rig, runs.len()).await;
    for runs in runs.chunks(RUNS_PER_TRANSACTION) {
        let split = |run: Shard, _| {
            let first = runs.iter().find(|&&first| key(first) == run.range.begin).unwrap();
            cut(&run, (first + 1..first + SHARDS_PER_RUN).map(key))
        };
        replace(&database, runs, split).await?;
    }
    wait_for_shards(rig, SHARDS).await;
    Ok(())
}

async fn wait_for_shards(rig: &Rig, shards: usize) {
    rig.wait_for(|status| status.distribution.as_ref().is_some_and(|of| of.shards > shards as u64))
        .await;
    rig.settle().await;
}

/// Replaces each of some shards by its pieces, deposing the distributor as a successor would.
async fn replace(
    database: &Database,
    shards: &[usize],
    pieces: impl Fn(Shard, u64) -> Vec<Shard>,
) -> Result<()> {
    let change = async |tx: Transaction| {
        let revision =
            DistributorLock::decode(&tx.get(DISTRIBUTOR_LOCK_KEY).await?.unwrap_or_default())?
                .revision
                + 1;
        tx.set(DISTRIBUTOR_LOCK_KEY, DistributorLock { holder: 0, revision }.encode());
        let reads = shards.iter().map(|&index| tx.get(shard_map::shard_key(&key(index))));
        for value in try_join_all(reads).await? {
            for shard in pieces(Shard::decode(&value.unwrap_or_default())?, revision) {
                let KeyRange { begin, end } = &shard.range;
                tx.set(shard_map::shard_key(begin), shard.encode());
                for assignee in shard.assignees() {
                    tx.set(shard_map::assignment_key(assignee.node, begin), end);
                }
                for destination in shard.destinations() {
                    let stamp = shard_map::encode_number(revision);
                    tx.set(shard_map::stamp_key(destination.node), stamp);
                }
            }
        }
        anyhow::Ok(())
    };
    database.try_run(change).await
}

fn cut(shard: &Shard, cuts: impl Iterator<Item = Key>) -> Vec<Shard> {
    let KeyRange { begin, end } = shard.range.clone();
    let bounds: Vec<Key> = [begin].into_iter().chain(cuts).chain([end]).collect();
    let ranges = bounds.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone()));
    ranges.map(|range| Shard { range, ..shard.clone() }).collect()
}

/// Where a shard begins, as long as a key of Quillbox's.
fn key(shard: usize) -> Key {
    if shard == 0 { Key::new() } else { format!("a large map/{shard:020}").into() }
}
