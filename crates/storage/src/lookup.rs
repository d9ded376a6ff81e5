//! Finding a range's shard in the map.

use ledgerline_client::{Scan, Transaction};
use ledgerline_protocol::shard_map::{self, Shard};
use ledgerline_protocol::{KeyRange, NodeId, Version, key_after};

/// A part of one shard, and who should have it.
pub struct Job {
    pub range: KeyRange,
    pub shard: Shard,
    /// The version at which the shard map was read.
    pub version: Version,
    /// The server that is to start the shard empty, because an operator has written it off.
    pub new_owner: Option<NodeId>,
}

pub async fn shard_at(tx: &Transaction, key: &[u8]) -> ledgerline_client::Result<Option<Shard>> {
    let up_to = key_after(&shard_map::shard_key(key));
    let page = tx.get_range(Scan::new(shard_map::SHARDS.begin, up_to).reverse().limit(1)).await?;
    Ok(page.rows.first().and_then(|(_, value)| Shard::decode(value).ok()))
}

/// Looks up the first shard of `wanted`.
pub async fn look_up(tx: Transaction, wanted: KeyRange) -> ledgerline_client::Result<Option<Job>> {
    let shard = shard_at(&tx, &wanted.begin).await?;
    let version = tx.read_version().await?;
    let Some(shard) = shard else { return Ok(None) };
    let new_owner = new_owner_of(&tx, &shard).await?;
    Ok(shard.range.intersection(&wanted).map(|range| Job { range, shard, version, new_owner }))
}

async fn new_owner_of(
    tx: &Transaction,
    shard: &Shard,
) -> ledgerline_client::Result<Option<NodeId>> {
    let [owner] = &shard.owners[..] else { return Ok(None) };
    let named = tx.get(shard_map::written_off_key(&shard.range.begin)).await?;
    let named = named.and_then(|value| shard_map::decode_number(&value).ok());
    Ok(Some(owner.node).filter(|node| named == Some(node.0)))
}
