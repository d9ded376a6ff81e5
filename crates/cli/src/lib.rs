//! The `ledgerline` binary's commands, and a launcher of local clusters that tests share with them.
#![allow(clippy::disallowed_methods, reason = "this crate is never simulated")]
#![deny(clippy::print_stdout, reason = "it panics if the reader has left: use `console`")]

pub mod authority;
pub mod commands;
mod console;
mod escape;
mod files;
pub mod heap;
mod http;
pub mod local;
mod object_stores;
pub mod resources;
