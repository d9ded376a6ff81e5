//! The engine's cache borrows the [shares](ledgerline_host::memory) of the roles that this node does not host.

use std::rc::Rc;

use ledgerline_engine::Engine;
use ledgerline_host::Host;
use ledgerline_host::memory::idle_shares;

/// The cache shrinks at the engine's next write, and a new role takes seconds to fill its share.
pub async fn follow_roles(host: Rc<Host>, engine: Rc<dyn Engine>) {
    let mut bytes = host.settings.cache_bytes([]);
    loop {
        engine.set_cache_bytes(bytes);
        let changed = host.wait_for_cluster_state(|cluster_state| {
            let wanted = host.settings.cache_bytes(idle_shares(cluster_state, host.address()));
            (wanted != bytes).then_some(wanted)
        });
        bytes = changed.await;
    }
}
