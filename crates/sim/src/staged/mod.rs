//! Stories with a plot, for what random storms reach too seldom or do not judge.
//!
//! - `bad_blocks`: all replicas are damaged at once.
//! - `dead_owner`: a storage server dies, and no other can take its place.
//! - `throttling`: machines are starved of processor time for minutes.
//! - `scale`: a cluster of up to a thousand nodes forms, works and loses a log.
//! - `two_bad_machines`: the promise of progress, against anything that two machines can do.
//!
//! The many short ones are the tests of the crate `stories`.

mod bad_blocks;
mod dead_owner;
mod scale;
mod throttling;
mod two_bad_machines;

pub use bad_blocks::run_with_bad_blocks;
pub use dead_owner::run_with_dead_owner;
pub use scale::run_at_scale;
pub use throttling::run_with_throttling;
pub use two_bad_machines::{
    run_with_two_bad_machines, run_with_two_bad_machines_after_stalls,
    run_with_two_bad_machines_widely,
};
