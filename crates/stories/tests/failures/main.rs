//! Finding failed and slow machines and links, reporting them, and going on without them.

mod busy_peers;
mod crowds;
mod failure_detection;
mod gaps;
mod grown_timeout;
mod links;
mod long_waits;
mod partial_links;
mod progress;
mod slow_disks;
mod status;
