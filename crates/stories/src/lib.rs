//! What the *stories* share. A story is a test that plays one scripted situation in the simulator.
//!
//! Each folder of `tests/` has the stories of one subject, and is built and played by itself.
//! Only what several subjects need is here, since a change here rebuilds them all.

pub mod disks;
pub mod foundings;
pub mod inspect;
pub mod large_commits;
pub mod owners;
mod parallel;
pub mod restores;
pub mod sites;
mod stage;
pub mod tenants;

pub use parallel::play_in_parallel;
pub use stage::*;
