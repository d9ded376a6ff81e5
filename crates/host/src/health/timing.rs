//! The measures of time that all detectors share.

use std::time::Duration;

/// How often a node that matters is checked on.
pub const INTERVAL: Duration = Duration::from_millis(100);
/// How often an idle node is, and each link.
pub const INTERVAL_IDLE: Duration = Duration::from_secs(1);
/// How many failure timeouts are allowed for work without progress, and for silence that stops no commits.
pub const TIMEOUTS_NONCRITICAL: f32 = 4.0;
/// A node whose event loop is overdue says so this many times in one failure timeout.
pub const BEATS_PER_TIMEOUT: u32 = 5;
/// A delay is abnormal if it is this many times what most others have.
pub const OUTLIER_FACTOR: u32 = 3;
