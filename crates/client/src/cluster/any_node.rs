//! Choosing a node for a request that any node can answer.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Address;
use ledgerline_runtime::{Instant, Runtime};
use parking_lot::Mutex;

const AVOIDED_FOR: Duration = Duration::from_secs(20);

/// When each node last dropped such a request, or was silent.
#[derive(Default)]
pub(crate) struct AnyNode(Mutex<BTreeMap<Address, Instant>>);

impl AnyNode {
    /// A random one of those that have not failed lately, or else the one that has failed longest ago.
    pub fn choose(&self, runtime: &Runtime, mut nodes: Vec<Address>) -> Address {
        let failures = &mut *self.0.lock();
        failures.retain(|_, at| runtime.now() - *at < AVOIDED_FOR);
        let earliest = nodes.iter().map(|node| failures.get(node)).min().flatten();
        nodes.retain(|node| failures.get(node) == earliest);
        nodes.swap_remove(runtime.random_below(nodes.len()))
    }

    pub fn on_failure(&self, runtime: &Runtime, node: &Address) {
        self.0.lock().insert(node.clone(), runtime.now());
    }
}
