//! The load generator that `ledgerline bench` and `ledgerline-bench` share.
//!
//! [`Workers`] run a workload on threads, through the Rust client or a C [`Library`]. A [`Tally`]
//! turns their samples into the percentiles of a [`report`].
#![allow(clippy::disallowed_methods, reason = "this crate is never simulated")]

mod library;
pub mod report;
mod tally;
mod workers;

use std::time::{Duration, SystemTime};

pub use library::{ForeignStore, ForeignTransaction, Library};
pub use tally::Tally;
pub use workers::{Order, Workers};

/// A clock that all processes share.
pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A local process's processor time so far, the kernel's included.
pub fn process_cpu(pid: u32) -> Option<Duration> {
    let stat = procfs::process::Process::new(pid.try_into().ok()?).ok()?.stat().ok()?;
    Some(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}
