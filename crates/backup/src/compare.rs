//! Checking that a range of a cluster holds just the rows that it should.
//!
//! The range may be locked, and then cannot be scanned. So its replicas are asked for checksums. That
//! takes several versions, so nobody should write there meanwhile.

use std::time::Duration;

use ledgerline_client::{Database, Error, Transaction};
use ledgerline_protocol::{
    Key, KeyRange, Value, codec,
    messages::storage::{Digest, Rows},
};

const REPLICA_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Whether `range` has the `expected` rows, which are in order, and no others.
pub async fn has_rows(
    database: &Database,
    mut rest: KeyRange,
    mut expected: &[(Key, Value)],
) -> Result<bool, Error> {
    let runtime = database.runtime();
    while !rest.is_empty() {
        let find = async |tx: Transaction| {
            Ok((tx.first_locations(rest.clone(), 1).await?.remove(0), tx.read_version().await?))
        };
        let (shard, version) = database.run(find).await?;
        let range = shard.range.intersection(&rest).expect("it is the range's first shard");
        let replica = &shard.addresses[runtime.random_below(shard.addresses.len())];
        let digest = database.rpc().call(replica, &Digest { version, range });
        let Ok(Ok(Ok(digest))) = runtime.timeout(REPLICA_TIMEOUT, digest).await else {
            runtime.sleep(RETRY_AFTER).await;
            continue;
        };
        let (rows, later) = expected.split_at(expected.partition_point(|row| row.0 < digest.end));
        let rows = Rows { rows: rows.to_vec(), more: false };
        if digest.checksum != codec::checksum(&codec::encode(&rows)) {
            return Ok(false);
        }
        (rest.begin, expected) = (digest.end, later);
    }
    Ok(true)
}
