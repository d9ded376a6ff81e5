//! What the nodes themselves say that they have of shards without a copy.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_client::admin::{Census, Left};
use ledgerline_protocol::{Machine, status::Status};

use crate::commands::Cluster;

/// The map may be unreadable, and status must not wait for it.
const CENSUS_TIMEOUT: Duration = Duration::from_secs(8);

/// A sentence for each node that has something of such a shard, with its machine. There are none if
/// the nodes cannot be asked, which takes an operator's certificate.
pub async fn describe(cluster: &Cluster, status: &Status) -> Vec<(Machine, String)> {
    if status.distribution.as_ref().is_none_or(|map| map.copies_min > 0) {
        return Vec::new();
    }
    let census = Census::take(&cluster.database, &cluster.file);
    let Ok(Ok(census)) = tokio::time::timeout(CENSUS_TIMEOUT, census).await else {
        return Vec::new();
    };
    let mut best = BTreeMap::new();
    for (_, left) in &census.shards {
        for node in left.keepers() {
            let known = best.entry(node).or_insert(left);
            *known = left.max(known);
        }
    }
    let sentences = best.into_iter().map(|(node, left)| {
        let has = match left {
            Left::Kept(_) => {
                "has the only copy of some shards, which it used to own. `ledgerline force-recover` \
                 gives them back to it"
            }
            Left::Perhaps(_) | Left::Parts(_) => "may have a part of some shards that have no whole copy",
            _ => "may have old rows of some shards that have no copy, in a store that it cannot serve",
        };
        (node.machine.clone(), format!("Keep the disk of {}: it {has}.", node.address))
    });
    sentences.collect()
}
