//! Operating a cluster. Nothing here needs transactions to work, and nothing waits for long.

mod refounding;
mod requests;
mod write_off;

pub use self::{
    refounding::Refounding,
    requests::{
        AdminError, configure, declare_lost, found, metrics, newest_view, sign_of_life, status,
    },
    write_off::WriteOff,
};
