//! Failure detection: what a node observes of itself and of its peers.

mod complaint;
mod disk;

pub use self::{complaint::Complainer, disk::DiskHealth};
