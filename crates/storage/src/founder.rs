//! Whether a node with a blank store may start with all the keys, and replay the logs from the first commit.
//!
//! A founder must, until it has written a store: nobody else may have those commits. Afterwards a blank store may
//! stand for a volume that is not mounted. If the node replayed the logs onto that, it would count as a copy, the
//! trim point would pass the real store, and the mount would then hide the only current one. So an empty file beside
//! the stores' folder says that the founder has had a store, and it then starts as any other node does.

use std::{io, sync::Arc};

use ledgerline_host::Host;
use ledgerline_protocol::{BatchId, ClusterState};
use ledgerline_runtime::Disk;

use super::{persist::Persister, shared::Shared, stores::DISK_RETRY_AFTER};

const HAS_HAD_STORE: &str = "has-had-store";

pub fn is_founder(host: &Host) -> bool {
    host.cluster_state().is_some_and(|cluster_state| names(&cluster_state, host))
}

fn names(cluster_state: &ClusterState, host: &Host) -> bool {
    cluster_state.founders.iter().any(|founder| founder.node == host.info.id)
}

pub async fn has_had_store(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list().await?.iter().any(|file| file == HAS_HAD_STORE))
}

/// Makes the file on a founder, once `persister` has written its store.
pub async fn note_store(shared: &Shared, persister: &Persister, disk: Arc<dyn Disk>) {
    let host = &shared.host;
    host.wait_for_cluster_state(|cluster_state| names(cluster_state, host).then_some(())).await;
    let is_written = || persister.durable_position() > BatchId::ORIGIN;
    shared.wait_for(|_| is_written().then_some(())).await;
    while !has_had_store(&*disk).await.unwrap_or(false) && disk.create(HAS_HAD_STORE).await.is_err()
    {
        host.runtime.sleep(DISK_RETRY_AFTER).await;
    }
}
