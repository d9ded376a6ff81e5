//! Operating a cluster. Nothing here needs transactions to work, and nothing waits for long.

mod census;
mod histories;
mod liveness;
mod refounding;
mod requests;
mod write_off;

pub use self::{
    census::{Census, Left},
    histories::{Histories, History},
    liveness::{Liveness, dial_all},
    refounding::Refounding,
    requests::{AdminError, configure, declare_lost, found, metrics, newest_view, status},
    write_off::WriteOff,
};
