//! The logs' copies through losses, power cuts, recoveries and upgrades.

mod foreign_logs;
mod large_tails;
mod log_copies;
mod margins;
mod mixed_releases;
mod power_cuts;
mod recoveries;
mod two_stripes;
mod upgrades;
