//! Placing and moving a [hold](ledgerline_protocol::holds). The distributor enforces and breaks
//! holds.

use std::time::Duration;

use ledgerline_client::{Result, Transaction};
use ledgerline_protocol::{
    KeyRange, Version,
    holds::{self, HOLDS, Hold},
    messages::changes::HoldError,
    stored, tenants,
};

use super::Leaps;
use crate::Settings;

/// The most holds of change feeds, since the distributor reads them all, again and again. The
/// holds of the backup and the standby do not count.
const HOLDS_MAX: usize = 256;

/// Places or moves a hold, as part of `tx`.
///
/// A broken hold stays so until its owner is back within what the logs keep anyway. Otherwise it
/// would pin the logs again for commits that may be gone.
pub async fn place_hold(
    tx: &Transaction,
    name: &str,
    version: Version,
    settings: &Settings,
) -> Result<Result<(), HoldError>> {
    let key = holds::key(name);
    // A hold on a future version would never grow old enough to be broken.
    let present = tx.read_version().await?;
    let version = version.min(present);
    let is_kept_anyway = async || {
        let retention = Duration::from_micros(settings.log_retention_versions);
        Result::Ok(Leaps::read(tx).await?.age(version) <= retention)
    };
    match tx.get(&key).await?.map(|old| stored::decode(&old)) {
        Some(Ok(Hold { broken: Some(why), .. })) if !is_kept_anyway().await? => {
            return Ok(Err(HoldError::Broken(why)));
        }
        None if ![holds::BACKUP, holds::STANDBY].contains(&name) && !make_room(tx).await? => {
            return Ok(Err(HoldError::TooMany(HOLDS_MAX)));
        }
        _ => {}
    }
    tx.set(key, stored::encode(&Hold { version, broken: None }));
    Ok(Ok(()))
}

/// Carries out a client's [`HoldChanges`](ledgerline_protocol::messages::changes::HoldChanges).
pub async fn change_hold(
    tx: Transaction,
    name: &str,
    version: Option<Version>,
    spares_existing: bool,
    tenant: Option<&str>,
    settings: &Settings,
) -> Result<Result<(), HoldError>> {
    // A release reads the hold too, which fences it.
    let old = tx.get(holds::key(name)).await?.and_then(|old| stored::decode::<Hold>(&old).ok());
    // A broken hold is no part of its tenant's share, so to mend it is to take one more.
    if let (Some(_), Some(tenant)) = (version, tenant)
        && old.as_ref().is_none_or(|old| old.broken.is_some())
        && let Some(count) = exhausted_share(&tx, tenant).await?
    {
        let broken = old.and_then(|old| old.broken);
        return Ok(Err(broken.map_or(HoldError::TooMany(count), HoldError::Broken)));
    }
    match (old, version) {
        (Some(old), _) if spares_existing && Some(old.version) != version => {
            Ok(Err(old.broken.map_or(HoldError::Exists(old.version), HoldError::Broken)))
        }
        (_, Some(version)) => place_hold(&tx, name, version, settings).await,
        (_, None) => {
            tx.clear(holds::key(name));
            Ok(Ok(()))
        }
    }
}

/// Says whether there is room for one more hold. Removes a broken one if need be, since its owner
/// may never come back.
async fn make_room(tx: &Transaction) -> Result<bool> {
    let rows = tx.snapshot().get_range(HOLDS).await?.rows;
    if rows.len() < HOLDS_MAX {
        return Ok(true);
    }
    let Some((key, _)) = rows.iter().find(|(_, value)| is_broken(value)) else { return Ok(false) };
    tx.add_read_conflict_key(key);
    tx.clear(key);
    Ok(true)
}

/// How many holds `tenant` has, if it may have no more. Broken ones keep nobody out, and do not count.
async fn exhausted_share(tx: &Transaction, tenant: &str) -> Result<Option<usize>> {
    let names = KeyRange::prefix(&holds::key(&format!("{}{tenant}/", holds::FEED_PREFIX)));
    let mut rows = tx.snapshot().get_range(HOLDS).await?.rows;
    rows.retain(|(_, value)| !is_broken(value));
    let own = rows.iter().filter(|(key, _)| names.contains(key)).count();
    if !tenants::may_take_another(own, HOLDS_MAX.saturating_sub(rows.len())) {
        return Ok(Some(own));
    }
    // One tenant's new holds conflict with each other, so that each is counted, but not with those that move.
    tx.add_read_conflict_key(&names.begin);
    tx.add_write_conflict_key(&names.begin);
    Ok(None)
}

fn is_broken(value: &[u8]) -> bool {
    stored::decode(value).is_ok_and(|hold: Hold| hold.broken.is_some())
}
