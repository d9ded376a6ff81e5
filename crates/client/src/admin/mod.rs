//! Operating a cluster. Nothing here needs transactions to work, and nothing waits for long.

mod census;
mod histories;
mod liveness;
mod refounding;
mod requests;
mod salvage;
mod write_off;

pub use self::{
    census::{Census, Left},
    histories::{Histories, History},
    liveness::{Liveness, dial_all},
    refounding::Refounding,
    requests::{AdminError, configure, declare_lost, found, metrics, newest_view, status},
    salvage::{Loaded, SetAsideStore},
    write_off::WriteOff,
};
