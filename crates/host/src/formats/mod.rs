//! The parts of stored layouts that several roles share. `server/src/formats/mod.rs` lists every format, and tells how to change one.

pub mod cluster_state;
pub mod ids;
pub mod lineage;
pub mod site;
