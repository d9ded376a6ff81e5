//! The node, which hosts the roles, and the jobs that any node can do: backups, change feeds, the standby and tenants.
//!
//! Each role is a crate. Roles never import each other: they talk by messages, even inside one process. All of a node's
//! roles share one thread and one [`ledgerline_host::Host`].

mod backup;
mod change_feed;
mod formats;
#[doc(hidden)]
pub mod fuzzing;
mod node;
mod standby;
mod tenants;

pub use ledgerline_controller::pipeline_nodes_wanted;
pub use ledgerline_host::{Settings, memory, metrics::COMMIT_STEPS};
pub use ledgerline_protocol::version_line::{VERSION_EPOCH, first_version};
pub use node::{Exit, Hardware, NodeError, NodeHandle, NodeOptions, Observation, run};
