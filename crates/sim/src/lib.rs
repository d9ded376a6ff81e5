//! The deterministic simulator. It runs the shipped node and client on simulated hardware, breaks
//! things, and holds every answer against a plain model. A seed and a commit are a full bug report.
//!
//! From the bottom up:
//!
//! - `world`: time, processes, network and disks.
//! - `scenario`: the topology, settings, workloads and mix of faults that a seed picks.
//! - `cluster`, `clients`, `operator`, `stale_proxy`: who lives in that world.
//! - `workloads` and `faults`: what is done to the cluster. Neither knows of the other.
//! - `backup` and `change_feed`: two more readers of the logs, which some seeds have.
//! - `tenant_drill`: a tenant whose rights change, and whose every reply is checked.
//! - `dropped_history`: both of those across a forced recovery, with which some seeds end.
//! - `mistakes`: what an operator gets wrong in some seeds, beyond the faults that are promised for.
//! - `model` and `audit`: what must hold all the same.
//! - `story`: the order in which it all happens. `run` and `sweep` tell it for one seed or many.
//! - `dares`: some runs end by taking status at its word.
//! - `staged`: other stories, each about one situation.
//! - `performance`: the main job with costs for CPU and bandwidth, to compare designs.
//!
//! Some words are its own. A seed's *fault mix* is the faults that it has, the *storm* inflicts them, and
//! each lasts a *spell*. A *lasting fault* is one more fault, which stays until the cluster has worked around
//! it. A *probe* marks a rare path in the code, and an *ambush* is a fault that waits for one.

pub mod audit;
pub mod backup;
mod change_feed;
mod clients;
pub mod cluster;
mod dares;
pub mod dropped_history;
pub mod faults;
pub mod mistakes;
pub mod model;
pub mod operator;
mod performance;
pub mod probes;
pub mod run;
pub mod scenario;
mod snapshot_drill;
mod staged;
mod stale_proxy;
pub mod story;
pub mod sweep;
mod tenant_drill;
mod trace;
pub mod untested;
pub mod workloads;
pub mod world;

pub use mistakes::Mistake;
pub use performance::Experiment;
pub use run::{
    Report, run_contended_seed, run_ordered_seed, run_seed, run_seed_with_mistake, run_wide_seed,
    scenario_of, wide_scenario_of,
};
pub use staged::{
    run_at_scale, run_with_bad_blocks, run_with_dead_owner, run_with_throttling,
    run_with_two_bad_machines, run_with_two_bad_machines_after_stalls,
    run_with_two_bad_machines_widely,
};
pub use sweep::{Summary, sweep};
pub use trace::print_traces;

/// It is here, and not in `main.rs`, so that the stories and the tests of seeds have it too.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
