//! The roles, one folder each, and the node that hosts them.
//!
//! Roles never import each other: they talk by messages, even inside one process. All of a node's
//! roles share one thread and one [`host::Host`].

pub mod distributor;
mod host;
pub mod resolver;
mod settings;
pub mod storage;

pub use settings::Settings;
