//! The simulated hardware: time, processes, network and disks. It knows nothing of Ledgerline's
//! roles, and offers only what `ledgerline_runtime` asks for, with levers to make it misbehave.
//!
//! A run has one thread. The runtime's traits are `Send + Sync` all the same, so shared state sits
//! behind locks that are never contended.

mod bucket;
mod cost;
mod disk;
mod environment;
mod executor;
mod network;
mod process;
mod rng;
mod socket;
#[cfg(test)]
mod tests;
mod timeline;

pub use bucket::{Bucket, BucketTrouble};
pub use cost::{CpuCosts, CpuUsage};
pub use disk::{DiskImage, DiskTrouble, Drive};
pub use executor::{Executor, current_process};
pub use network::{Barrier, Link, MachineId, Network, StaleName};
pub use process::{Process, Scheduling};
pub use rng::{Latency, SimRng};
pub use timeline::Timeline;
