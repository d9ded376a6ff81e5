//! The last look at a cluster that has come to rest.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_backup::page_size::PageSize;
use ledgerline_client::{Database, Options, Scan};
use ledgerline_protocol::{
    Address, Key, KeyRange, Version, codec, key_after,
    limits::COPIES,
    messages::storage::{self, ReadError},
    shard_map::{Replica, SHARDS, Shard},
};
use ledgerline_rpc::RpcError;

use crate::{
    cluster::Cluster,
    model::{Row, difference},
};

/// The rows in one transaction of the audit: few enough to be read within even a short window.
const PAGE_ROWS: usize = 200;
const PAGE_BYTES: usize = 100_000;
const SHARDS_AT_ONCE: usize = 32;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Reads in many transactions, so it gives a snapshot only if nobody writes.
pub async fn read_all(database: &Database, mut range: KeyRange) -> Result<Vec<Row>, String> {
    let (mut rows, mut size) = (Vec::new(), PageSize::new(PAGE_BYTES));
    loop {
        let mut scan = || Scan::from(&range).limit(PAGE_ROWS).bytes_target(size.for_attempt());
        let page = database.run(|transaction| transaction.get_range(scan())).await;
        let page = page.map_err(|error| format!("the audit could not read {range}: {error}"))?;
        size.on_success();
        let Some((last, _)) = page.rows.last() else { return Ok(rows) };
        range.begin = key_after(last);
        rows.extend(page.rows);
    }
}

/// Asks each owner of each shard for all of it. Fails on a wrong answer, and otherwise says what
/// the cluster has still to put right, if anything.
pub async fn check_replicas(
    cluster: &Cluster,
    database: &Database,
    contents: &[Row],
) -> Result<Option<String>, String> {
    let rows = read_all(&database.with_options(Options::system()), SHARDS).await?;
    let shards = rows.iter().map(|(_, value)| Shard::decode(value).map_err(|e| e.to_string()));
    let shards = shards.collect::<Result<Vec<_>, _>>()?;
    let all = KeyRange::ALL;
    let ends = [&all.begin].into_iter().chain(shards.iter().map(|s| &s.range.end));
    let begins = shards.iter().map(|shard| &shard.range.begin).chain([&all.end]);
    if !ends.eq(begins) {
        return Ok(Some("the shard map has a gap or an overlap".into()));
    }
    let checks = shards.iter().map(|shard| check_shard(cluster, database, shard, contents));
    let lacks: Vec<_> = stream::iter(checks).buffered(SHARDS_AT_ONCE).try_collect().await?;
    Ok(lacks.into_iter().flatten().next())
}

async fn check_shard(
    cluster: &Cluster,
    database: &Database,
    Shard { range, owners, .. }: &Shard,
    contents: &[Row],
) -> Result<Option<String>, String> {
    let machines = owners.iter().filter_map(|owner| cluster.machine_at(&owner.address));
    if machines.map(|machine| machine.id).collect::<BTreeSet<_>>().len() < COPIES {
        return Ok(Some(format!("{range} is not on three live machines: {owners:?}")));
    }
    let Some(range) = range.intersection(&KeyRange::USER) else { return Ok(None) };
    let place = |bound: &Key| contents.partition_point(|(key, _)| key < bound);
    let expected = &contents[place(&range.begin)..place(&range.end)];
    for Replica { address, .. } in owners {
        let rows = match read_replica(cluster, database, address, range.clone()).await {
            Ok(rows) => rows,
            Err(why) => return Ok(Some(format!("{address} does not serve {range}: {why}"))),
        };
        if let Some(difference) = difference(&rows, expected) {
            return Err(format!("P6: in {address}'s copy of {range}, {difference}"));
        }
        match is_on_disk(cluster, database, address, range.clone(), expected).await {
            Ok(true) => {}
            Ok(false) => return Err(format!("P6: {address} has other rows of {range} on disk")),
            Err(why) => return Ok(Some(format!("{address} cannot read {range} from disk: {why}"))),
        }
    }
    Ok(None)
}

/// Checks a replica's disk by its digest. A scan may be answered from the cache, and a digest never
/// is.
async fn is_on_disk(
    cluster: &Cluster,
    database: &Database,
    replica: &Address,
    mut range: KeyRange,
    mut expected: &[Row],
) -> Result<bool, String> {
    while !range.is_empty() {
        let digest = |version| storage::Digest { version, range: range.clone() };
        let digest =
            ask(cluster, database, async |at| database.rpc().call(replica, &digest(at)).await)
                .await?;
        let (rows, rest) =
            expected.split_at(expected.partition_point(|(key, _)| *key < digest.end));
        let rows = storage::Rows { rows: rows.to_vec(), more: false };
        if digest.checksum != codec::checksum(&codec::encode(&rows)) {
            return Ok(false);
        }
        (range.begin, expected) = (digest.end, rest);
    }
    Ok(true)
}

async fn read_replica(
    cluster: &Cluster,
    database: &Database,
    replica: &Address,
    mut range: KeyRange,
) -> Result<Vec<Row>, String> {
    let mut rows = Vec::new();
    while !range.is_empty() {
        let scan = |version| storage::Scan {
            version,
            range: range.clone(),
            reverse: false,
            rows_max: u32::MAX,
            bytes_max: PAGE_BYTES as u32,
            is_bulk: false,
            prefetch: None,
        };
        let page = ask(cluster, database, async |at| database.rpc().call(replica, &scan(at)).await)
            .await?
            .found;
        let last = page.rows.last().filter(|_| page.more);
        range.begin = last.map_or(range.end.clone(), |(last, _)| key_after(last));
        rows.extend(page.rows);
    }
    Ok(rows)
}

/// Asks at a fresh version. Where processes stall for longer than the window, some replica or other
/// always has to refuse one, so there the request is repeated for as long as a stall can last.
async fn ask<T>(
    cluster: &Cluster,
    database: &Database,
    call: impl AsyncFn(Version) -> Result<Result<T, ReadError>, RpcError>,
) -> Result<T, String> {
    let stall = cluster.scenario.hardware.scheduling.stall_max;
    let stalls_outlast_window =
        stall > Duration::from_micros(cluster.scenario.settings.window_versions);
    let mut waited = Duration::ZERO;
    loop {
        let version = database.run(|transaction| transaction.read_version()).await;
        let version = version.map_err(|error| error.to_string())?;
        match call(version).await.map_err(|error| error.to_string())? {
            Err(ReadError::TooOld | ReadError::Behind(_))
                if stalls_outlast_window && waited < stall =>
            {
                cluster.sleep(ASK_AGAIN_AFTER).await;
                waited += ASK_AGAIN_AFTER;
            }
            answer => return answer.map_err(|error| format!("{error:?}")),
        }
    }
}
