//! Requests about snapshots that any node answers.

use std::time::Duration;

use ledgerline_protocol::{
    messages::{Call, snapshots::ManageSnapshots},
    snapshots::ListedSnapshot,
};
use ledgerline_rpc::RpcError;

use crate::{Error, ErrorKind, Priority, Result, Version, backoff::Backoff, cluster::Cluster};

/// How long a node may be silent before another is asked. It doubles each time, up to the second.
pub(super) const SILENCE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
pub(super) const RETRY: Backoff = Backoff::from_millis(5, 1000);

pub(crate) async fn manage(
    cluster: &Cluster,
    request: &ManageSnapshots,
) -> Result<Vec<ListedSnapshot>> {
    let copy = |version| {
        let mut copy = request.clone();
        if let ManageSnapshots::Create { sent_at, .. } = &mut copy {
            *sent_at = version;
        }
        copy
    };
    ask_any_node(cluster, copy).await?.map_err(Error::Snapshot)
}

/// Waits out any outage, as a transaction does. Each copy of the `request` is made from a new read version.
pub(crate) async fn ask_any_node<R: Call + Sync>(
    cluster: &Cluster,
    request: impl Fn(Version) -> R,
) -> Result<R::Reply> {
    let (runtime, mut silence, mut backoff) = (cluster.runtime(), SILENCE.0, RETRY);
    loop {
        let request = match cluster.read_versions.ask_again(Priority::System).get().await {
            Err(error) if error.kind() == ErrorKind::Fatal => return Err(error),
            Err(_) => {
                backoff.wait(runtime).await;
                continue;
            }
            Ok(version) => request(version),
        };
        let view = cluster.view.wait_for(Clone::clone).await;
        let nodes = view.cluster_state.coordinators.addresses().chain(&view.map_holders);
        let node = cluster.any_node.choose(runtime, nodes.cloned().collect());
        let reply = cluster.rpc.call(&node, &request);
        match runtime.patiently(silence, reply).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(RpcError::Denied(reason))) => return Err(Error::Denied(reason)),
            Ok(Err(_)) => backoff.wait(runtime).await,
            Err(_) => silence = SILENCE.1.min(2 * silence),
        }
        cluster.any_node.on_failure(runtime, &node);
    }
}
