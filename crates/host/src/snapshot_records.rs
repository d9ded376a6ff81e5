//! The records of [snapshots](ledgerline_protocol::snapshots): making, renewing and ending them.
//!
//! Every change reads all records, so the changes form one order, and no two snapshots share a version. A snapshot
//! that has ended never begins again.

use std::time::Duration;

use ledgerline_backup::restore::Restore;
use ledgerline_client::{Result, Transaction};
use ledgerline_protocol::{
    KeyRange, Trust, Version,
    messages::snapshots::ManageSnapshots,
    snapshots::{
        BEING_RESTORED, ListedSnapshot, SNAPSHOTS, SNAPSHOTS_MAX, Snapshot, SnapshotId,
        UNNAMED_MAX, check_name, check_range,
    },
};
use ledgerline_runtime::probe;

use crate::{Host, cursor::Leaps, snapshot_owners};

/// The record of a snapshot that has ended stays for this long, unless there are more than so many.
const ENDED_KEPT_FOR: Duration = Duration::from_hours(24);
const ENDED_MAX: usize = 16;

/// Oldest first.
pub async fn read(tx: &Transaction) -> Result<Vec<Snapshot>> {
    let rows = tx.get_range(SNAPSHOTS).await?.rows;
    let mut all = Vec::from_iter(rows.iter().filter_map(|(_, value)| Snapshot::decode(value)));
    all.sort_by_key(|snapshot| snapshot.id);
    Ok(all)
}

/// Those that have not ended, oldest first.
pub async fn readable(tx: &Transaction) -> Result<Vec<SnapshotId>> {
    Ok(read(tx).await?.iter().filter(|it| it.ended.is_none()).map(|it| it.id).collect())
}

pub async fn list(tx: &Transaction) -> Result<Vec<ListedSnapshot>> {
    let (all, leaps) = futures::try_join!(read(tx), Leaps::read(tx))?;
    Ok(with_ages(all, &leaps))
}

pub fn with_ages(all: Vec<Snapshot>, leaps: &Leaps) -> Vec<ListedSnapshot> {
    let with_age = |snapshot: Snapshot| {
        let unrenewed_for = leaps.age(snapshot.renewed.max(snapshot.id.version));
        let expires_in = snapshot.keep.saturating_sub(unrenewed_for);
        ListedSnapshot { age: leaps.age(snapshot.id.version), expires_in, snapshot }
    };
    all.into_iter().map(with_age).collect()
}

/// Ends the snapshots whose time is up, and removes the records that have been kept long enough.
pub async fn expire(tx: Transaction) -> Result<()> {
    for ListedSnapshot { snapshot, expires_in, .. } in list(&tx).await? {
        if expires_in.is_zero() && snapshot.ended.is_some() {
            tx.clear(snapshot.key());
        } else if expires_in.is_zero() {
            probe("snapshots: one expired");
            mark_ended(&tx, snapshot, "has expired".into()).await?;
        }
    }
    Ok(())
}

/// `reason` follows the snapshot's name in a sentence.
pub async fn end(tx: Transaction, id: SnapshotId, reason: String) -> Result<()> {
    match read(&tx).await?.into_iter().find(|it| it.id == id && it.ended.is_none()) {
        Some(snapshot) => mark_ended(&tx, snapshot, reason).await,
        None => Ok(()),
    }
}

async fn mark_ended(tx: &Transaction, snapshot: Snapshot, reason: String) -> Result<()> {
    let (renewed, keep) = (tx.read_version().await?, ENDED_KEPT_FOR);
    tx.set(snapshot.key(), Snapshot { ended: Some(reason), renewed, keep, ..snapshot }.value());
    Ok(())
}

/// The inner error says why the request is refused.
pub async fn change(
    tx: Transaction,
    host: &Host,
    request: &ManageSnapshots,
    trust: Trust,
    tenant: Option<&str>,
) -> Result<Result<(), String>> {
    let (all, present) = futures::try_join!(read(&tx), tx.read_version())?;
    let snapshot = match request.clone() {
        ManageSnapshots::List | ManageSnapshots::Find(_) => None,
        ManageSnapshots::Create { nonce, name, range, keep, .. } => {
            let id = SnapshotId { version: Version(0), nonce };
            let new = Snapshot { id, name, range, keep, renewed: present, ended: None };
            Some(new).filter(|_| all.iter().all(|it| it.id.nonce != nonce))
        }
        ManageSnapshots::Renew(id) | ManageSnapshots::Delete(id) => {
            all.iter().find(|it| it.id == id).cloned()
        }
    };
    let Some(snapshot) = snapshot else { return Ok(Ok(())) };
    match request {
        _ if snapshot.name.is_some() && trust == Trust::Client => {
            return Ok(Err("changing a named snapshot takes an operator's certificate".into()));
        }
        ManageSnapshots::Create { .. } => {
            let is_locked = is_being_filled(&tx, host, &snapshot.range).await?;
            let verdict = admit(&snapshot, &all, is_locked);
            if let (Some(tenant), Ok(())) = (tenant, &verdict)
                && !snapshot_owners::claim(&tx, tenant, &snapshot, &all).await?
            {
                let reason = "has its share of the unnamed snapshots, which is the limit";
                return Ok(Err(format!("the tenant `{tenant}` {reason}: end one first")));
            }
            return Ok(verdict.map(|()| add(&tx, &snapshot, all)));
        }
        ManageSnapshots::Delete(_) if snapshot.name.is_none() && snapshot.ended.is_none() => {
            tx.clear(snapshot.key())
        }
        _ if snapshot.ended.is_some() => {}
        ManageSnapshots::Delete(_) => mark_ended(&tx, snapshot, "was deleted".into()).await?,
        _ => tx.set(snapshot.key(), Snapshot { renewed: present, ..snapshot }.value()),
    }
    Ok(Ok(()))
}

fn add(tx: &Transaction, new: &Snapshot, mut others: Vec<Snapshot>) {
    const STAMP_OFFSET: [u8; 4] = [0; 4];
    tx.set_versionstamped_value(new.key(), [&new.value()[..], &STAMP_OFFSET].concat());
    others.retain(|it| it.ended.is_some());
    others.sort_by_key(|it| it.renewed);
    others.iter().rev().skip(ENDED_MAX).for_each(|it| tx.clear(it.key()));
}

/// This node may not have heard of a lock yet, but a restore is recorded before its lock is placed. A lock
/// that is placed after the read version comes with a recovery, which this commit would not survive.
async fn is_being_filled(tx: &Transaction, host: &Host, range: &KeyRange) -> Result<bool> {
    let fills = |it: &Restore| it.is_unfinished() && it.goal.target().intersects(range);
    let is_restored = match Restore::read_all(&tx.snapshot()).await {
        Err(ledgerline_backup::Error::Transaction(error)) => return Err(error),
        // A record that cannot be decoded may be of any keys.
        restores => restores.ok().is_none_or(|all| all.iter().any(fills)),
    };
    let (present, known) = (tx.read_version().await?, host.cluster_state());
    let mut hidden = known.iter().flat_map(|it| it.configuration.hidden_at(present));
    Ok(is_restored || hidden.any(|it| it.intersects(range)))
}

fn admit(new: &Snapshot, all: &[Snapshot], is_locked: bool) -> Result<(), String> {
    new.name.as_deref().map_or(Ok(()), check_name)?;
    check_range(&new.range)?;
    let readable = || all.iter().filter(|it| it.ended.is_none());
    let namesakes = readable().filter(|it| it.name == new.name).count();
    Err(if new.keep.is_zero() {
        "a snapshot must be kept for some time".into()
    } else if new.name.is_some() && namesakes > 0 {
        format!("{new} exists already")
    } else if readable().count() >= SNAPSHOTS_MAX {
        format!("there are {SNAPSHOTS_MAX} snapshots, which is the limit: delete one first")
    } else if namesakes >= UNNAMED_MAX {
        format!("there are {UNNAMED_MAX} unnamed snapshots, which is the limit: share a named one")
    } else if is_locked {
        BEING_RESTORED.into()
    } else {
        return Ok(());
    })
}
