//! Telling others whom this node can reach: the controller, which is trying a node's links, and an
//! operator who is about to declare a machine lost.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline_protocol::messages::control::{Identify, Reach, Seek};

use super::Node;
use crate::host::Host;

const SEEK_TIMEOUT: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn on_reach(&self, Reach(others): Reach) -> bool {
        let Host { rpc, runtime, orders, .. } = &*self.host;
        let answers = try_join_all(others.iter().map(|other| rpc.call(other, &Identify)));
        matches!(
            runtime.timeout(orders.read(|orders| orders.failure_timeout), answers).await,
            Ok(Ok(_))
        )
    }

    /// Only at addresses that the record names, so that nobody can make a node dial strangers.
    pub(super) async fn on_seek(&self, Seek(machine): Seek) -> bool {
        let Some(record) = self.host.record() else { return false };
        let is_there = async |address| {
            let identity = self.host.rpc.call(address, &Identify);
            let identity = self.host.runtime.timeout(SEEK_TIMEOUT, identity).await;
            matches!(identity, Ok(Ok(it)) if it.info.process.machine == machine)
        };
        join_all(record.addresses_on(&machine).into_iter().map(is_there)).await.contains(&true)
    }
}
