//! Failure detection: deciding that a machine is down, or unfit for a role.
//!
//! No promise of safety rests on anything here. A wrong verdict costs one recovery, and a missed
//! one costs progress. The promise is that of five machines or more, two may do anything at all,
//! and commits resume within ten seconds. So no verdict may rest on the view of one machine, the
//! controller's included: it may be one of the two.
//!
//! # Evidence
//!
//! | what | between | shows |
//! |---|---|---|
//! | heartbeats (`controller/heartbeats.rs`) | each node and the controller | a crash at once, a freeze after a timeout |
//! | [probes] | nodes that have a role or are suspected | a link that is broken in either direction, or loses packets |
//! | self-checks ([`stalls`], [`disk`]) | | a node that is kept from running, a disk that fails or hangs |
//! | [complaints](complaint) | a pipeline role and the controller | a generation that is stuck, whatever the cause |
//!
//! Probes and self-checks reach the controller in heartbeats.
//!
//! # Verdicts
//!
//! They are [functions of the latest reports](verdicts), so a new controller comes to the same ones.
//!
//! - The *failure timeout* is the setting, unless most machines are habitually slower. What most
//!   machines do is no failure, since no recovery would find better ones.
//! - A node has a *problem* if it is much worse than most, or is the likeliest cause of broken links.
//!
//! # Consequences
//!
//! - A generation is replaced when a member is down, when a role complains that it is stuck, or when
//!   fewer roles would then be on nodes with a problem.
//! - A machine that has done any of that is on [`probation`], and is last in line for roles. That is
//!   the only history that is kept.
//! - A controller resigns when another would do better (`controller/resignation.rs`).
//! - A coordinator is replaced, but never merely dropped (`controller/succession.rs`).

mod complaint;
mod disk;
mod loss;
pub mod probation;
mod probes;
mod recent;
pub mod stalls;
pub mod verdicts;

use std::time::Duration;

pub use self::{complaint::Complainer, disk::DiskHealth, probes::Prober};

/// For what only some commits wait for, or none: a link, a disk, or a node other than the sequencer's
/// and the resolvers'.
pub const TIMEOUTS_UNHURRIED: f32 = 4.0;

/// The length of `count` failure timeouts. The `current` one is the `least` plus an allowance for a
/// slow cluster, and that counts only once, or a few in a row would break the promise of progress.
pub fn timeouts(count: f32, least: Duration, current: Duration) -> Duration {
    least.mul_f32(count) + current.saturating_sub(least)
}
