//! The deterministic simulator. It runs the shipped node and client on simulated hardware, breaks
//! things, and holds every answer against a plain model. A seed and a commit are a whole bug report.
//!
//! From the bottom up:
//!
//! - `world`: time, processes, network and disks.
//! - `scenario`: the topology, settings, workloads and mix of faults that a seed picks.
//! - `cluster`, `clients`, `operator`, `ghost`: who lives in that world.
//! - `workloads` and `faults`: what is done to the cluster. Neither knows of the other.
//! - `model` and `audit`: what must hold all the same.
//! - `story`: the order in which it all happens. `run` and `sweep` run it for one seed and for many.
//! - `scale`: another story, for clusters of up to a thousand nodes.
//! - `incidents`: short staged stories, as tests.
//! - `bad_blocks`: one in which all replicas are damaged at once.
//! - `dead_owner`: one in which a storage server dies, and no other can take its place.
//! - `famine`: one in which machines are starved of processor time for minutes.

mod audit;
mod bad_blocks;
mod clients;
mod cluster;
mod dead_owner;
mod famine;
mod faults;
mod ghost;
#[cfg(test)]
mod incidents;
mod model;
mod operator;
mod probes;
mod run;
mod scale;
mod scenario;
mod story;
mod sweep;
mod trace;
mod workloads;
mod world;

pub use bad_blocks::run_with_bad_blocks;
pub use dead_owner::run_with_dead_owner;
pub use famine::run_with_famine;
pub use run::{Report, run_seed, scenario_of};
pub use scale::run_at_scale;
pub use sweep::{Summary, sweep};
pub use trace::print_traces;
