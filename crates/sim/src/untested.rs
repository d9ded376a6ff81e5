//! An operator's commands without the test of life.

pub use ledgerline_client::admin::declare_lost;

pub trait CarryOut {}
