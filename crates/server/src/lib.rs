//! The roles, one folder each, and the node that hosts them.
//!
//! Roles never import each other: they talk by messages, even inside one process. All of a node's
//! roles share one thread and one [`host::Host`].

mod advice;
mod backup;
mod bad_sectors;
mod change_feed;
mod controller;
mod coordinator;
mod crowding;
mod cursor;
mod distributor;
mod fence;
mod formats;
#[doc(hidden)]
pub mod fuzzing;
mod halt;
mod health;
pub mod history;
mod host;
mod link_speed;
mod links;
mod loans;
mod locks;
mod log;
mod lost;
pub mod memory;
mod metrics;
mod node;
mod pacing;
mod payload_room;
mod proxy;
mod redundancy;
pub mod resolver;
mod sequencer;
mod settings;
mod site_fence;
mod snapshot_owners;
mod snapshot_records;
mod standby;
pub mod storage;
mod tenant_horizon;
mod tenants;
mod twin_file;
mod watchdog_state;

pub use controller::pipeline_nodes_wanted;
pub use ledgerline_protocol::version_line::{VERSION_EPOCH, first_version};
pub use metrics::COMMIT_STEPS;
use metrics::{Histogram, Metrics};
pub use node::{Exit, Hardware, NodeError, NodeHandle, NodeOptions, Observation, run};
pub use proxy::{Partitions, split, unlisted_writes};
pub use settings::Settings;

/// The decisions that are plain functions, which `ledgerline-models` drives through every history.
#[doc(hidden)]
pub mod modelled {
    pub use crate::{
        controller::{ending, paxos::votes},
        coordinator::{acceptor, tenure},
    };
}

/// Goes between two passes over some bytes, such as a copy and a checksum. A pass over the largest
/// commit takes some 15 ms if its memory is fresh, so the node's other tasks must get in between.
async fn pause_if_large(bytes: usize) {
    if bytes > 2 << 20 {
        ledgerline_runtime::yield_now().await;
    }
}
