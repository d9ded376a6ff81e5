//! Machines with a network that can be cut, on one host: for the fault harness, its scenarios and the benchmarks.

pub mod network;
pub mod sandbox;
