//! The `ledgerline` binary's commands, and a launcher of local clusters that tests share with them.
#![allow(clippy::disallowed_methods, reason = "this crate is never simulated")]

pub mod authority;
pub mod commands;
mod escape;
mod files;
pub mod heap;
pub mod local;
mod progress;
pub mod resources;
