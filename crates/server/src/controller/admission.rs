//! Tells the proxies how far the cluster is behind its work, and people why.
//!
//! One replica that is behind needs no slowing, since its teammates serve its reads. A whole team
//! is behind only if three machines are, so of storage the third worst machine decides. Every
//! commit passes through the pipeline, so there the worst processor does, and the proxies' usual
//! queue.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::{
    Address, Record, Version,
    limits::COPIES,
    messages::control::{Admission, Space},
};
use ledgerline_runtime::Instant;

use super::roster::{Member, Roster};
use crate::Settings;

/// An event loop that is busy for more of the time has nothing to spare for batch work.
const BUSY_CROWDED: f32 = 0.9;
/// Shorter waits are those of ordinary work.
const WAIT_NEGLIGIBLE: Duration = Duration::from_millis(10);
/// Lag counts from here. An idle cluster's batches alone are a tenth of a second apart.
const LAG_NEGLIGIBLE: Duration = Duration::from_millis(400);
/// Storage catches up only a little faster than it follows, so its lag counts for less.
const LAG_DIVISOR: u32 = 3;
/// Between these shares of the memory for versions that are not in the engine yet, the backlog is
/// taken to rise from nothing to a second.
const FULLNESS_SHARES: (f32, f32) = (0.7, 0.98);
const BACKLOG_WHEN_REFUSING_READS: Duration = Duration::from_millis(200);
/// This share of the disk's reserve is kept even from transactions that only clear.
const RESERVE_SPENT_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Throttle {
    pub admission: Admission,
    pub reason: Option<String>,
}

/// What holds one node back. The worse compares greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Strain<'a> {
    space: Space,
    backlog: Duration,
    /// Goes before "on" and the address.
    cause: &'static str,
    node: &'a Address,
}

pub fn assess(roster: &Roster, record: &Record, settings: &Settings, now: Instant) -> Throttle {
    let watermark = roster.highest_watermark().version;
    let mut by_machine = BTreeMap::new();
    for member in roster.up() {
        let worst = by_machine.entry(&member.process().machine).or_insert(None);
        *worst = storage_strain(member, settings, watermark, now).max(*worst);
    }
    let mut strains: Vec<_> = by_machine.into_values().collect();
    strains.sort_unstable();
    let storage = strains.into_iter().nth_back(COPIES - 1).flatten();

    let generation = record.generation.iter();
    let logs = generation.clone().flat_map(|generation| generation.logs.teams.iter().flatten());
    let full_logs = logs.filter_map(|log| full_disk(roster.get(&log.address)?, settings));
    let pipeline = generation.flat_map(|generation| generation.processes());
    let pipeline = pipeline.filter_map(|process| saturation(roster.get(&process.address)?));

    let Some(Strain { space, backlog, cause, node }) =
        full_logs.chain(pipeline).chain(commit_queues(roster, record)).chain(storage).max()
    else {
        return Throttle::default();
    };
    let advice = if space > Space::Enough { ": free some space" } else { "" };
    let admission = Admission { backlog, is_crowded: true, space };
    Throttle { admission, reason: Some(format!("{cause} on {node}{advice}")) }
}

fn strain<'a>(member: &'a Member, backlog: Duration, cause: &'static str) -> Strain<'a> {
    Strain { space: Space::Enough, backlog, cause, node: &member.process().address }
}

fn full_disk<'a>(member: &'a Member, settings: &Settings) -> Option<Strain<'a>> {
    let space = match member.report.disk_free_bytes {
        free if free < settings.disk_reserve_bytes / RESERVE_SPENT_DIVISOR => Space::Spent,
        free if free < settings.disk_reserve_bytes => Space::Low,
        _ => return None,
    };
    Some(Strain { space, ..strain(member, Duration::ZERO, "the disk is nearly full") })
}

fn saturation(member: &Member) -> Option<Strain<'_>> {
    let busy = strain(member, Duration::ZERO, "the commit pipeline's processor is saturated");
    (member.report.busy > BUSY_CROWDED).then_some(busy)
}

/// What holds commits up makes queues at all proxies, so the middle one decides. Clients leave
/// a proxy that is alone with its queue.
fn commit_queues<'a>(roster: &'a Roster, record: &Record) -> Option<Strain<'a>> {
    let proxies = record.generation.iter().flat_map(|generation| &generation.proxies);
    let mut proxies: Vec<_> = proxies.filter_map(|proxy| roster.get(&proxy.address)).collect();
    proxies.sort_by_key(|proxy| proxy.report.commit_wait);
    let middle = proxies.get(proxies.len() / 2)?;
    let wait = middle.report.commit_wait;
    (wait > WAIT_NEGLIGIBLE)
        .then(|| strain(middle, wait, "commits are queueing for the logs, at the proxy"))
}

fn storage_strain<'a>(
    member: &'a Member,
    settings: &Settings,
    watermark: Version,
    now: Instant,
) -> Option<Strain<'a>> {
    let storage = member.report.storage.as_ref().filter(|storage| storage.holds_shards)?;
    let lag = watermark.time_since(storage.applied.version);
    let lag = lag.saturating_sub(now - member.heard + LAG_NEGLIGIBLE);
    let (low, high) = FULLNESS_SHARES;
    let fullness = ((storage.window_fullness - low) / (high - low)).clamp(0.0, 1.0);
    let refusals = BACKLOG_WHEN_REFUSING_READS * u32::from(storage.is_refusing_reads);
    let backlogs = [
        (lag / LAG_DIVISOR, "storage is behind the logs, as"),
        (
            Duration::try_from_secs_f32(fullness).unwrap_or_default(),
            "storage's disks are not keeping up with writes, as",
        ),
        (refusals, "storage's disks are not keeping up with reads, as"),
    ];
    // Old reads at a server with time to spare are only those of long transactions.
    let wait = Some(storage.read_age_min).filter(|&wait| wait > WAIT_NEGLIGIBLE);
    let saturated = (member.report.busy > BUSY_CROWDED)
        .then(|| (wait.unwrap_or_default(), "storage's processors are saturated, as"));
    let causes = backlogs.into_iter().filter(|(backlog, _)| !backlog.is_zero()).chain(saturated);
    let strains = causes.map(|(backlog, cause)| strain(member, backlog, cause));
    strains.chain(full_disk(member, settings)).max()
}
