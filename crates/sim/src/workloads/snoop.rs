//! Asks every node directly, whatever the shard map says, and at any recent version. A storage
//! server may refuse, but what it does answer must be right: also in the middle of a copy, just
//! after a restart, or about a range that it is giving up. Clients rarely ask at those moments.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::{KeyRange, Prefetch, Version, messages::storage};

use super::{Mix, Worker};
use crate::model::{Query, ledger_between};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

pub async fn snoop(worker: &Worker, mix: &Mix) {
    let rng = &worker.rng;
    let span = || rng.magnitude(1e3, 6e6) as u64;
    let newest = worker.history.version_seen();
    let version = rng.pick(&[newest, newest.minus(span()), newest.minus(span()), newest.plus(500)]);
    let query = match rng.chance(0.5) {
        true => mix.query(rng),
        false => Query::all_of(ledger_between(version.minus(span() / 10), version.plus(span()))),
    };
    let nodes = worker.cluster.nodes();
    let asked = nodes.iter().map(|node| ask(worker, &node.address, version, query.clone()));
    _ = worker.database.runtime().timeout(ANSWER_TIMEOUT, join_all(asked)).await;
}

async fn ask(worker: &Worker, node: &ledgerline_protocol::Address, version: Version, query: Query) {
    // The last digits of one of the mix's keys lead to another, which is mostly in another shard.
    let hundred = format!("model/key/{:02}", worker.rng.below(10));
    let prefetch = Prefetch::new(hundred.len(), hundred.as_bytes(), b"").expect("it is sound");
    let scan = storage::Scan {
        version,
        range: query.range.clone(),
        reverse: query.reverse,
        rows_max: u32::try_from(query.limit).unwrap_or(u32::MAX),
        bytes_max: 10_000,
        is_bulk: false,
        prefetch: Some(prefetch),
    };
    if let Ok(Ok(scanned)) = worker.database.rpc().call(node, &scan).await {
        let storage::Rows { rows, more } = scanned.found;
        let limit = if more { rows.len() } else { query.limit };
        let now = worker.cluster.timeline().now();
        worker.history.record_answer(now, version, Query { limit, ..query }, &rows);
        for row in scanned.prefetched.unwrap_or_default().rows {
            let query = Query::all_of(KeyRange::single(&row.0));
            worker.history.record_answer(now, version, query, &[row]);
        }
    }
}
