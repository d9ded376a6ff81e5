//! Where versions begin, and where they leap to when a history may have branched.
//!
//! A *line* rises twice as fast as time. Versions rise no faster than time, so those that were at or below a line
//! stay below it, and a leap to that line passes all of them. A new cluster begins on the line that is twice the
//! time of day. The others lie about two years of versions apart, for clusters that an import has put ahead.
//!
//! **A cold start, a restore and an import all land on a line, and never beyond it.** Each must pass what the others
//! may have done unseen: a cold start an import that its disks have forgotten, and an import a cold start of its
//! source. So none can have a margin that the others lack, and one that is beyond a line sends the next to the line after.

use std::time::Duration;

use crate::{Version, messages::sequencer::AdvanceVersion};

/// The start of 2025, since 1970. Counting from there keeps versions exact in JSON for longer.
pub const VERSION_EPOCH: Duration = Duration::from_secs(1_735_689_600);
const LINES_APART: u64 = 1 << 46;
/// About two years. It keeps a wrong clock from using up the versions, and each leap below [`crate::site::LEAP_MIN`].
const ELAPSED_MICROS_MAX: u64 = 1 << 46;

/// The least version of a new cluster's first batch.
pub fn first_version(unix_time: Duration) -> Version {
    let micros = 2 * unix_time.saturating_sub(VERSION_EPOCH).as_micros();
    Version(micros.min((AdvanceVersion::MAX.0 / 2).into()) as u64)
}

/// The lowest line that is at or above `version` at `unix_time`.
pub fn line_above(version: Version, unix_time: Duration) -> Version {
    version.plus(first_version(unix_time).0.wrapping_sub(version.0) % LINES_APART)
}

/// The most by which versions rise in `elapsed`, without a leap. A line rises by twice that.
pub fn versions_in(elapsed: Duration) -> u64 {
    elapsed.as_micros().min(ELAPSED_MICROS_MAX.into()) as u64
}
