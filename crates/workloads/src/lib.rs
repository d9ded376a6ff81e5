//! Jobs that check every answer, and the driver that runs them. Nothing here touches the real
//! world except through a `Runtime` and a `Store`, so the benchmarks and the simulator run the
//! same code.
//!
//! A [`Workload`] is one job with its model of what the store must hold. Any number of
//! [`Worker`]s share it, each with its own client, so a commit acknowledged to one must be seen
//! by all. A run is: every worker loads, every worker drives, every worker audits. A wrong answer
//! is an [`Error::Inconsistent`].

pub mod bulk;
pub mod churn;
pub mod hot;
pub mod large;
pub mod mix;
pub mod quillbox;
pub mod stock;
mod trace;
mod worker;
mod workload;

pub use ledgerline_layers::{Error, Result};
pub use trace::{Breakdown, Waits};
pub use worker::{Burst, Ending, Pace, Plan, Progress, Sample, Worker};
pub use workload::{Call, Kind, Workload};
