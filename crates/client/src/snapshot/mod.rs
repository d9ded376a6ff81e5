//! How [snapshots](ledgerline_protocol::snapshots) are read. [`crate::Snapshot`] is what callers see of that.

mod copies;
mod requests;
mod source;

pub(crate) use copies::{Copies, check_readable};
pub(crate) use requests::{ask_any_node, manage};
pub(crate) use source::{Opened, Opening, Source};
