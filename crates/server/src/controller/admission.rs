//! Slows the cluster when storage cannot keep up, or disks run full.
//!
//! One replica that is behind needs no slowing, since its teammates serve its reads. A whole team
//! is behind only if three machines are, so the third worst machine decides.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Record, limits::COPIES, messages::control::Admission, status::StorageReport,
};

use super::roster::{Member, Roster};
use crate::Settings;

/// Pressure rises from nothing to full between these shares of the version window.
const LAG_SHARES: (f32, f32) = (0.3, 0.8);
/// Likewise, of the memory for versions that are not in the engine yet.
const FULLNESS_SHARES: (f32, f32) = (0.7, 0.98);
/// Reports are up to a heartbeat old, which is no lag.
const REPORT_AGE_VERSIONS: u64 = 1_100_000;

#[derive(Default)]
pub struct Throttle {
    pub admission: Admission,
    pub reason: Option<String>,
}

pub fn assess(roster: &Roster, record: &Record, settings: &Settings) -> Throttle {
    let is_full = |member: &Member| member.report.disk_free_bytes < settings.disk_reserve_bytes;
    let full = |member: &Member| {
        (1.0, format!("the disk of {} is nearly full: free some space", member.process().address))
    };
    let logs =
        record.generation.iter().flat_map(|generation| generation.logs.teams.iter().flatten());
    let full_log = logs.filter_map(|log| roster.get(&log.address)).find(|log| is_full(log));

    let watermark = roster.highest_watermark().version;
    let strain = |member: &Member, storage: &StorageReport| {
        let lag = watermark.since(storage.applied.version).saturating_sub(REPORT_AGE_VERSIONS);
        let lag = ramp(lag as f32 / settings.window_versions as f32, LAG_SHARES);
        let fullness = ramp(storage.window_fullness, FULLNESS_SHARES);
        let address = &member.process().address;
        match lag.max(fullness) {
            _ if is_full(member) => Some(full(member)),
            0.0 => None,
            _ if lag > fullness => {
                Some((lag, format!("storage is behind the logs, as on {address}")))
            }
            _ => Some((fullness, format!("storage's disks are not keeping up, as on {address}"))),
        }
    };
    let mut by_machine = BTreeMap::new();
    for member in roster.up() {
        let storage = member.report.storage.as_ref().filter(|storage| storage.holds_shards);
        if let Some(new) = storage.and_then(|storage| strain(member, storage)) {
            let worst = by_machine.entry(&member.process().machine).or_insert(new.clone());
            if new.0 > worst.0 {
                *worst = new;
            }
        }
    }
    let mut strains: Vec<_> = by_machine.into_values().collect();
    strains.sort_by(|a, b| b.0.total_cmp(&a.0));

    let (pressure, reason) = full_log.map(full).or(strains.into_iter().nth(COPIES - 1)).unzip();
    Throttle { admission: Admission { pressure: pressure.unwrap_or(0.0) }, reason }
}

fn ramp(value: f32, (low, high): (f32, f32)) -> f32 {
    ((value - low) / (high - low)).clamp(0.0, 1.0)
}
