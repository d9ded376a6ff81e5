//! Which tenant has made each unnamed snapshot, so that none can take them all.

use ledgerline_client::{Result, Transaction};
use ledgerline_protocol::{
    KeyRange,
    snapshots::{SNAPSHOTS_MAX, Snapshot, UNNAMED_MAX},
    tenants,
};

/// Has a tenant's name under the nonce of its snapshot. The next claim removes those of snapshots that have ended.
const OWNERS: KeyRange = KeyRange::of_static(b"\xff/snapshot-owners/", b"\xff/snapshot-owners0");

/// Records that the `new` snapshot is the tenant's, and says so, unless that has its share of the `others`.
pub async fn claim(
    tx: &Transaction,
    tenant: &str,
    new: &Snapshot,
    others: &[Snapshot],
) -> Result<bool> {
    let key = |snapshot: &Snapshot| [&OWNERS.begin[..], &snapshot.id.nonce.to_be_bytes()].concat();
    let (readable, mut own) = (|| others.iter().filter(|it| it.ended.is_none()), 0);
    for (row, owner) in tx.get_range(OWNERS).await?.rows {
        match readable().any(|it| key(it) == row) {
            true => own += usize::from(owner == tenant),
            false => tx.clear(row),
        }
    }
    let unnamed = readable().filter(|it| it.name.is_none()).count();
    let free =
        UNNAMED_MAX.saturating_sub(unnamed).min(SNAPSHOTS_MAX.saturating_sub(readable().count()));
    let is_granted = tenants::may_take_another(own, free);
    if is_granted {
        tx.set(key(new), tenant);
    }
    Ok(is_granted)
}
