//! The part of [`check`](crate::check) that has each running node read its copies of the snapshots.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::{
    Address, Key,
    messages::{control::GetStatus, snapshots::ReadBackSnapshot, storage::ReadError},
    snapshots::{Snapshot, SnapshotId},
    status::NodeStatus,
};

use crate::{Database, Result, snapshot::ask_any_node};

/// The first page waits until the snapshot is open.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// Together these outlast the time until a new snapshot is saved.
const ATTEMPTS: u32 = 30;
const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Describes each copy that cannot be read through. A node opens one snapshot at a time for it.
pub(crate) async fn read_back_all(database: &Database) -> Result<Vec<String>> {
    let status =
        ask_any_node(&database.connection.cluster, |_| GetStatus { forwarded: false }).await?;
    let mut unreadable = Vec::new();
    for snapshot in readable(database).await? {
        if status.distribution.is_none() {
            unreadable.push(format!("the cluster cannot say yet which nodes have {snapshot}"));
        }
        let has_copy = |node: &&NodeStatus| {
            let mut saved = node.report.storage.iter().flat_map(|it| &it.snapshots);
            node.down_for.is_none() && saved.any(|(id, _)| *id == snapshot.id)
        };
        let faults = status.nodes.iter().filter(has_copy).map(async |node| {
            let address = &node.info.process.address;
            let reason = read_back(database, address, snapshot.id).await.err()?;
            Some(format!("{address} cannot read {snapshot}: {reason}"))
        });
        let mut faults = join_all(faults).await;
        let has_hole = status.short_snapshots.contains(&(snapshot.id, 0));
        faults.push(
            has_hole
                .then(|| format!("no running node has a sound copy of some keys of {snapshot}")),
        );
        if readable(database).await?.iter().any(|it| it.id == snapshot.id) {
            unreadable.extend(faults.into_iter().flatten());
        }
    }
    Ok(unreadable)
}

async fn readable(database: &Database) -> Result<Vec<Snapshot>> {
    let all = database.snapshots().await?.into_iter().map(|listed| listed.snapshot);
    Ok(all.filter(|it| it.ended.is_none()).collect())
}

async fn read_back(database: &Database, node: &Address, id: SnapshotId) -> Result<(), String> {
    let (runtime, mut from, mut failures) = (database.runtime(), Key::new(), 0);
    loop {
        let page = database.rpc().call(node, &ReadBackSnapshot { id, from: from.clone() });
        match runtime.timeout(ANSWER_TIMEOUT, page).await {
            Ok(Ok(Ok(None))) => return Ok(()),
            Ok(Ok(Ok(Some(next)))) => (from, failures) = (next, 0),
            Ok(Ok(Err(ReadError::NotHere))) => return Err("its copy is damaged or gone".into()),
            Ok(_) if failures < ATTEMPTS => {
                failures += 1;
                runtime.sleep(RETRY_AFTER).await;
            }
            Ok(Ok(Err(ReadError::Behind(_)))) => return Err("it has yet to save its copy".into()),
            _ => return Err("it does not answer, or its disk fails".into()),
        }
    }
}
