//! Failure detection: deciding that a machine is down, or unfit for a role.
//!
//! No promise of safety rests on anything here. A wrong verdict costs one recovery, and a missed
//! one costs progress. The promise is that of five machines or more, two may do anything at all,
//! and commits resume within ten seconds. So no verdict may rest on the view of one machine, the
//! controller's included: it may be one of the two. `docs/failure-detection.md` has the rules.
//!
//! There are two kinds of evidence.
//!
//! - **Silence, or work without progress.** A node's heartbeat is missing (`controller/src/silence.rs`), or a
//!   pipeline role is kept waiting, and sends a [`complaint`]. Load is neither: a node whose event loop is
//!   overdue sends [`beats`] from another thread, and none of this waits behind the roles' requests.
//! - **A heartbeat reports a measurement**: of links ([`probes`], [`crate::links`]), of the node's own
//!   [`stalls`] and [`disk`], or of the logs' speed ([`laggard`]). [`verdicts`] are pure functions of
//!   the latest reports, so a new controller comes to the same ones. They give the one failure
//!   timeout, and each node's *problem*, if it has one. The generation is replaced only if fewer
//!   roles would then be on nodes with a problem.
//!
//! Either puts the machine on [`probation`], which is the only history that is kept.
//!
//! The timeout grows with the stalls of the last minute, which spares a slow cluster needless
//! recoveries. That memory must never delay a cure, so once commits have lost their [`steadiness`],
//! only the stalls of the present count.
//! A node that keeps being late itself also waits longer for others: see [`crate::Host::lateness`].

pub mod beats;
mod complaint;
mod disk;
mod laggard;
pub mod probation;
pub mod probes;
pub mod recent;
pub mod stalls;
mod steadiness;
pub mod timing;
pub mod verdicts;

pub use self::{
    complaint::Complainer, disk::DiskHealth, laggard::Laggards, steadiness::Steadiness,
};
