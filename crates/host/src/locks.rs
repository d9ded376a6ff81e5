//! Enforces the [locks](ledgerline_protocol::locks) of restores, for proxies and storage servers.

use ledgerline_protocol::{
    Configuration, ConflictRange, KeyRange, Trust, Version,
    locks::{RESTORE_KEYS, RangeLocks},
    messages::{proxy::Commit, storage::Scan},
};

use crate::Host;

fn with_locks<T: Default>(host: &Host, judge: impl FnOnce(&Configuration) -> T) -> T {
    host.view
        .read(|view| Some(judge(&view.as_ref()?.cluster_state.configuration)))
        .unwrap_or_default()
}

pub fn forbid_commit(host: &Host, commit: &Commit, trust: Trust) -> bool {
    let is_progress = |read| matches!(read, ConflictRange::Key(key) if RESTORE_KEYS.contains(key));
    let is_restore = || trust != Trust::Client && commit.reads.iter().any(is_progress);
    with_locks(host, |Configuration { locks, .. }| {
        locks.held().next().is_some()
            && !is_restore()
            && commit.mutations.iter().any(|it| locks.held().any(|lock| lock.forbids(it)))
    })
}

pub fn forbid_get(host: &Host, key: &[u8], version: Version) -> bool {
    with_locks(host, |locks| locks.hidden_at(version).any(|range| range.contains(key)))
}

/// Whether a restore may have had `key` half written at `version`.
pub fn hide(host: &Host, key: &[u8], version: Version) -> bool {
    with_locks(host, |it| it.locks.hidden_at(version).any(|range| range.contains(key)))
}

pub async fn until_lifted(host: &Host, key: &[u8]) {
    let is_free = |locks: &RangeLocks| locks.held().all(|lock| !lock.range.contains(key));
    host.wait_for_cluster_state(|it| is_free(&it.configuration.locks).then_some(())).await
}

/// If `scan` reaches a locked key: the part of its range that comes first, which may be empty.
pub fn cut_scan(host: &Host, scan: &Scan) -> Option<KeyRange> {
    with_locks(host, |locks| {
        let met = locks.hidden_at(scan.version).filter(|range| range.intersects(&scan.range));
        Some(match scan.reverse {
            true => KeyRange {
                begin: met.map(|it| &it.end).max()?.clone(),
                end: scan.range.end.clone(),
            },
            false => KeyRange {
                end: met.map(|it| &it.begin).min()?.clone(),
                begin: scan.range.begin.clone(),
            },
        })
    })
}
