//! Whether a node with a blank store may start with all the keys, and replay the logs from the first commit.
//!
//! A founder does, and writes that store before it applies anything. After a restart, a blank store may
//! stand for a volume that is not mounted. If the node replayed the logs onto that, it would count as a copy, the
//! trim point would pass the real store, and the mount would then hide the only current one. So an empty file beside
//! the stores' folder says that the founder has had a store, and it then starts as any other node does.

use std::{io, rc::Rc, sync::Arc};

use ledgerline_engine::{Engine, EngineError, SimpleBatch};
use ledgerline_host::Host;
use ledgerline_protocol::ClusterState;
use ledgerline_runtime::Disk;

use super::{persist::encode_manifest, store::Manifest, stores::DISK_RETRY_AFTER};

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

/// Writes the `manifest` of a blank store, if that is a founder's first, and returns it as it is stored.
pub async fn write_first_store(
    manifest: &Manifest,
    engine: &dyn Engine,
    disk: &dyn Disk,
) -> Result<Option<Vec<u8>>, EngineError> {
    if manifest.held.is_empty() || has_had_store(disk).await? {
        return Ok(None);
    }
    let metadata = encode_manifest(manifest);
    engine.write(Arc::new(SimpleBatch::default()), metadata.clone()).await?;
    engine.make_durable().await?;
    Ok(Some(metadata))
}

/// Makes the file, if the node is a founder.
pub async fn note_store(host: Rc<Host>, disk: Arc<dyn Disk>) {
    host.wait_for_cluster_state(|cluster_state| names(cluster_state, &host).then_some(())).await;
    while !has_had_store(&*disk).await.unwrap_or(false) && disk.create(HAS_HAD_STORE).await.is_err()
    {
        host.runtime.sleep(DISK_RETRY_AFTER).await;
    }
}
