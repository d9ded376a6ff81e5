//! Accidents that chance would seldom arrange.

use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::faults::Fault;
use super::rig::Rig;
use crate::record::Large;

const IN_FLIGHT_MIN: u64 = 50_000;
const FLOOD_COMMITS: usize = 100_000;
/// How fast a large transaction's mutations go ahead of it.
const CHUNK_BYTES_PER_SECOND: f64 = 32e6;

/// The log and one more freeze first, since a team does without one, and commits pile up behind them.
pub fn flood(rig: &mut Rig) -> Result<()> {
    let mut logs = rig.holders("log");
    logs.sort_unstable();
    logs.dedup();
    logs.shuffle(&mut rig.rng);
    let &[log, other] = logs.first_chunk().context("status names too few logs")?;
    let flood = rig.runtime.block_on(rig.recorder.prepare_flood(FLOOD_COMMITS));
    let _runtime = rig.runtime.enter();
    let began = Instant::now();
    let (commits, in_flight) = flood.release();
    rig.freeze(&[log, other])?;
    while in_flight.load(Ordering::Relaxed) < IN_FLIGHT_MIN * 3 / 2
        && began.elapsed() < Duration::from_secs(2)
    {
        sleep(Duration::from_millis(1));
    }
    let before = in_flight.load(Ordering::Relaxed);
    rig.cluster.machines[log].signal(rustix::process::Signal::KILL);
    let count = before.min(in_flight.load(Ordering::Relaxed));
    rig.kill(&[log]);
    rig.revive(&[other])?;
    rig.note(format!("{count} commits were in flight"));
    rig.runtime.block_on(commits.join_all());
    ensure!(count >= IN_FLIGHT_MIN, "the flood was too small to count");
    Ok(())
}

/// Each strike falls while a large transaction's mutations travel, around its commit, or just after.
/// Only the `doomed` machine loses its disk, which keeps shards moving in the meantime.
pub fn large_commits(rig: &mut Rig, doomed: usize) -> Result<()> {
    let (_runtime, keys) = (rig.runtime.enter(), rig.recorder.keys());
    // Strikes leave few to be refused for a conflict, with all their mutations in place.
    let refused = Large::random(&mut rig.rng, keys).bound_to_conflict(keys);
    rig.runtime.block_on(rig.recorder.start_large(refused))?;

    for _ in 0..rig.rng.random_range(3..7) {
        if rig.rng.random_ratio(1, 3) {
            rig.destroy(&[doomed])?;
            rig.revive(&[doomed])?;
            rig.runtime.block_on(rig.recorder.await_commit());
        }
        rig.status = rig.cluster.status().or(rig.status.take());
        let role = ["proxy", "proxy", "log", "storage", "storage"].choose(&mut rig.rng);
        let mut victims = rig.holders(role.expect("not empty"));
        victims.shuffle(&mut rig.rng);
        victims.truncate(rig.rng.random_range(1..=3));
        if rig.rng.random_ratio(1, 6) {
            victims = rig.all();
        }

        let count = if rig.rng.random_ratio(1, 4) { 2 } else { 1 };
        let larges: Vec<_> = (0..count).map(|_| Large::random(&mut rig.rng, keys)).collect();
        let bytes: Vec<_> = larges.iter().map(|large| large.bytes).collect();
        rig.note(format!("commit {bytes:?} bytes"));
        let commits: Vec<_> =
            larges.into_iter().map(|large| rig.recorder.start_large(large)).collect();
        let travel = f64::from(bytes.iter().sum::<u32>()) / CHUNK_BYTES_PER_SECOND;
        sleep(Duration::from_secs_f64(rig.rng.random_range(0.0..0.05 + 1.5 * travel)));

        match rig.rng.random_range(0..5) {
            0 => rig.freeze(&victims)?,
            1 | 2 if Fault::PowerLoss.lacks(rig.cluster).is_none() => rig.cut_power(&victims)?,
            _ => rig.kill(&victims),
        }
        rig.wait_up_to(2000);
        rig.revive(&victims)?;
        commits.into_iter().try_for_each(|commit| rig.runtime.block_on(commit))?;
    }
    Ok(())
}
