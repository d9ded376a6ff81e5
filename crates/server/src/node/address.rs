//! Finding out that another node runs under this one's address, or under the id in its label.
//!
//! The controller would take each for a restart of the other, at every heartbeat. So a node dials
//! its own address, and stops if another process answers to it. Silence proves nothing, since many
//! networks do not lead a machine back to itself.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use ledgerline_client::admin;
use ledgerline_protocol::{Address, ClusterFile, FoundingId, NodeId, messages::control::Identify};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::Runtime;

use super::{setup::NodeError, state::Node};

/// The first check delays the node's start by this at most.
const TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(3);
/// A node that has lost its identity starts twice this much later at most.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(1);

/// A label can be made by hand, after that of a neighbour, and a store without a header does not contradict it.
/// The store would get that one's id in its header, and be refused once the node has its own again.
pub(super) async fn check_labelled_id(
    runtime: &Runtime,
    cluster: &ClusterFile,
    founding: Option<FoundingId>,
    node: NodeId,
    own: &Address,
) -> Result<(), NodeError> {
    let rpc = Rpc::new(runtime.clone(), cluster.id);
    founding.inspect(|&founding| rpc.cluster_identity().join(founding));
    let status = runtime.timeout(INQUIRY_TIMEOUT, admin::status(&rpc, cluster)).await;
    let listed = status.into_iter().flatten().flat_map(|status| status.nodes);
    let listed = listed.filter(|it| it.info.id == node).map(|it| it.info.process.address);
    let mut others = BTreeSet::from_iter(listed.chain(cluster.seeds.iter().cloned()));
    others.remove(own);
    let asking =
        others.iter().map(|at| runtime.timeout(INQUIRY_TIMEOUT, rpc.seed(at).call(&Identify)));
    match join_all(asking).await.into_iter().flatten().flatten().find(|it| it.info.id == node) {
        Some(other) => Err(NodeError::IdTaken { address: other.info.process.address }),
        None => Ok(()),
    }
}

impl Node {
    pub(super) async fn check_address(&self) -> Result<(), NodeError> {
        let own = &self.host.info.process;
        // Dial afresh: the node's usual connections to itself never touch the network, and the name may have moved.
        let rpc = self.any_founding.separate();
        let answer =
            self.host.runtime.timeout(TIMEOUT, rpc.seed(&own.address).call(&Identify)).await;
        match answer.ok().and_then(Result::ok).map(|identity| identity.info.process) {
            Some(other) if other.address == own.address && other.boot != own.boot => {
                Err(NodeError::AddressTaken { address: other.address, machine: other.machine })
            }
            _ => Ok(()),
        }
    }

    /// Another node may start under the address at any time, as when this one hangs and is replaced.
    pub(super) async fn keep_checking_address(&self) -> NodeError {
        loop {
            self.host.runtime.sleep(RETRY_DELAY).await;
            if let Err(error) = self.check_address().await {
                return error;
            }
        }
    }
}
