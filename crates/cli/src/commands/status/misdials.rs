//! Addresses that lead to the wrong node.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::status::{Misdial, Status, health};
use ledgerline_rpc::Rpc;

/// A command may have only 1,024 files open.
const NODES_TRIED_MAX: usize = 200;
const PING_TIMEOUT: Duration = Duration::from_millis(200);
const CALLERS_NAMED_MAX: usize = 5;

pub fn next_steps(status: &Status) -> impl Iterator<Item = String> {
    health::misdials(status).into_iter().map(|(misdial, callers)| {
        let named = Vec::from_iter(callers.iter().take(CALLERS_NAMED_MAX).map(|it| it.as_str()));
        let more = if callers.len() > named.len() { " and others" } else { "" };
        step(&(named.join(", ") + more), misdial)
    })
}

/// Tries the address of each running node from here.
pub async fn own_steps(rpc: &Rpc, status: &Status) -> impl Iterator<Item = String> {
    let up = status.nodes.iter().filter(|node| node.down_for.is_none());
    let pings = up.take(NODES_TRIED_MAX).map(|node| rpc.peer(&node.info.process.address).ping());
    _ = rpc.runtime().timeout(PING_TIMEOUT, join_all(pings)).await;
    rpc.misdials().into_iter().map(|misdial| step("this machine", &misdial))
}

fn step(callers: &str, misdial: &Misdial) -> String {
    format!("From {callers}, {misdial}: {}.", Misdial::REMEDY)
}
