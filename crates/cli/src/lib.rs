//! The `ledgerline` binary's commands, and a launcher of local clusters that tests share with them.
#![allow(clippy::disallowed_methods, reason = "this crate is never simulated")]
#![deny(clippy::print_stdout, reason = "it panics if the reader has left: use `terminal`")]

pub mod authority;
mod aws;
pub mod commands;
mod escape;
mod files;
mod folder_store;
pub mod heap;
mod http;
pub mod local;
mod object_stores;
mod privacy;
pub mod resources;
mod s3_transport;
mod terminal;
pub mod units;
