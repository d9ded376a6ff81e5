//! Keeping a node from upgrading its folder while its cluster still runs the old release.
//!
//! The node could not join those others, and its folder could not go back to their release.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{ClusterId, ClusterState};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::Runtime;

use super::setup::NodeError;

/// The one start that upgrades a folder takes this much longer at most.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How every release begins to refuse a caller with which it shares no protocol version.
const VERSION_REFUSAL: &str = "the node speaks protocol version";

/// Asks the coordinators and role holders. One that is missed costs no data, since it cannot
/// connect to an upgraded node.
pub(super) async fn check_is_stopped(
    runtime: &Runtime,
    cluster: ClusterId,
    cluster_state: &ClusterState,
) -> Result<(), NodeError> {
    let rpc = &Rpc::new(runtime.clone(), cluster);
    let addresses = BTreeSet::from_iter(cluster_state.processes().map(|it| &it.address));
    let asking = addresses.into_iter().map(|address| async move {
        let answer = runtime.timeout(TIMEOUT, rpc.peer(address).ping()).await;
        matches!(answer, Ok(Err(RpcError::Refused(why))) if why.starts_with(VERSION_REFUSAL))
            .then(|| address.clone())
    });
    match join_all(asking).await.into_iter().flatten().next() {
        Some(address) => Err(NodeError::OldReleaseRuns { address }),
        None => Ok(()),
    }
}
