//! What the roles of one node share: its [`Host`], settings and memory, failure detection, pacing, and the cursor on the logs.

pub mod advice;
pub mod bad_sectors;
pub mod cursor;
pub mod fence;
pub mod formats;
pub mod halt;
pub mod health;
pub mod history;
mod host;
pub mod link_speed;
pub mod links;
pub mod loans;
pub mod locks;
pub mod lost;
pub mod memory;
pub mod metrics;
pub mod pacing;
pub mod payload_room;
pub mod redundancy;
pub mod settings;
pub mod site_fence;
pub mod snapshot_owners;
pub mod snapshot_records;
pub mod tenant_horizon;
pub mod twin_file;
pub mod vital_signs;

pub use host::{Host, OtherRuns};
pub use metrics::{Histogram, Metrics};
pub use settings::Settings;

/// Goes between two passes over some bytes, such as a copy and a checksum. A pass over the largest
/// commit takes some 15 ms if its memory is fresh, so the node's other tasks must get in between.
pub async fn pause_if_large(bytes: usize) {
    if bytes > 2 << 20 {
        ledgerline_runtime::yield_now().await;
    }
}
