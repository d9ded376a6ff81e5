//! The check from outside: does a real cluster keep what `docs/promises.md` lists?
//!
//! - [`record`] drives clients against any cluster, and writes down what they send and get back.
//! - [`check`] holds such a [`history`] against each promise. It does no I/O.
//! - [`harness`] runs `ledgerline` processes on this machine, and breaks them during a recording.
//!
//! This crate was written from the documents alone. To stay a second opinion, it must know only the
//! client's public interface and the command line, and share no code with the simulator's checks.

#![allow(clippy::disallowed_methods, reason = "real clocks and threads are the point")]

pub mod check;
pub mod harness;
pub mod history;
pub mod record;
