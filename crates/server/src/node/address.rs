//! Finding out that another node runs under this one's address.
//!
//! The controller would take each for a restart of the other, at every heartbeat. So a node dials
//! its own address, and stops if another process answers to it. Silence proves nothing, since many
//! networks do not lead a machine back to itself.

use std::time::Duration;

use ledgerline_protocol::messages::control::Identify;

use super::{setup::NodeError, state::Node};

/// The first check delays the node's start by this at most.
const TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(3);

impl Node {
    /// Says whether the address is known to lead to this node.
    pub(super) async fn check_address(&self) -> Result<bool, NodeError> {
        let own = &self.host.info.process;
        // Dial the address: the node's usual connections to itself never touch the network.
        let answer = self.any_founding.call(&own.address, &Identify);
        let Ok(Ok(identity)) = self.host.runtime.timeout(TIMEOUT, answer).await else {
            return Ok(false);
        };
        match identity.info.process {
            other if other.address == own.address && other.boot != own.boot => {
                Err(NodeError::AddressTaken { address: other.address, machine: other.machine })
            }
            answerer => Ok(answerer == *own),
        }
    }

    /// Goes on checking an address that has led nowhere so far, since another node may start under
    /// it later.
    pub(super) async fn keep_checking_address(&self) -> NodeError {
        loop {
            self.host.runtime.sleep(RETRY_DELAY).await;
            match self.check_address().await {
                Ok(true) => return std::future::pending().await,
                Ok(false) => {}
                Err(error) => return error,
            }
        }
    }
}
