//! Keeping the versions of different histories apart.
//!
//! A feed's position names its history, by [`ClusterState::generation_at`]. But a reader may save a
//! bare version, and applications keep versionstamps. Neither says which history it is of, and there
//! can be several: `force-recover` drops commits that were acknowledged, and `init` starts afresh.
//! So as far as can be, no two histories use the same versions:
//!
//! - A new cluster's versions begin at twice the time of day. Versions rise no faster than time, so
//!   an earlier cluster's are lower by at least its age, even if it still runs.
//! - A forced recovery leaps over those that the dropped history can have used.
//! - A recovery that rests on disks cannot tell whether those were put back. So it leaps to a
//!   [line](ledgerline_protocol::version_line) that no history which began earlier from the same disks has reached.
//!
//! A version of another history then lies where this one has none: before its first batch, within
//! such a leap, or, if a clock was wrong or the other history has leapt further, in the future.

use std::time::Duration;

use ledgerline_protocol::{
    BatchId, ClusterState, Founding, Version,
    messages::sequencer::AdvanceVersion,
    version_line::{line_above, versions_in},
};

/// Nearly nine years of versions.
pub const FORCED_LEAP_MIN: u64 = ledgerline_protocol::site::LEAP_MIN;

/// The empty batch that follows the `end` of a generation whose recovery was forced. The leap
/// depends on the founding, since a recovery may be forced twice from the same disks.
pub fn leap_after(end: BatchId, founding: &Founding) -> BatchId {
    let leap = FORCED_LEAP_MIN + founding.id.0 % FORCED_LEAP_MIN;
    BatchId { number: end.number.next(), version: end.version.plus(leap).plus(founding.extra_leap) }
}

/// The empty batch that follows `end` at the start of a run, unless the versions have no room for that.
pub fn leap_into_run(
    cluster_state: &ClusterState,
    end: BatchId,
    unix_time: Duration,
) -> Option<BatchId> {
    let opening = cluster_state.generation.as_ref()?.logs.opening.version;
    let recovered_at = Duration::from_micros(cluster_state.recovered_at_micros);
    let passed = versions_in(unix_time.saturating_sub(recovered_at));
    // The disks may have been copied at any time since that recovery. An undone history may have gone on from
    // `end` ever since, or have leapt to the line that was above the generation when it opened.
    let reached = end.version.plus(passed.max(1)).max(opening.plus(2 * passed));
    let leap = BatchId { number: end.number.next(), version: line_above(reached, unix_time) };
    (end != BatchId::ORIGIN && leap.version < AdvanceVersion::MAX).then_some(leap)
}

/// Whether some store may be of a history that a forced recovery has dropped.
pub fn was_forced(cluster_state: &ClusterState) -> bool {
    cluster_state.founding.forced_generation.is_some()
}

/// The generation that a forced recovery has ended, once its successor is chosen.
pub fn forced_to_end(cluster_state: &ClusterState) -> Option<u64> {
    cluster_state.founding.forced_generation.filter(|&forced| forced < cluster_state.ordinal())
}

/// Whether a forced recovery has dropped `batch`, and used its number again.
pub fn is_dropped(batch: BatchId, cluster_state: &ClusterState) -> bool {
    let mut openings = cluster_state.log_sets().map(|logs| logs.opening);
    openings.any(|opening| opening.number <= batch.number && opening.version > batch.version)
}

/// Whether `version`, which lies between those of two consecutive batches, is of another history.
/// The last before `next` is not, since a reader may name it in order to get that batch.
pub fn is_skipped(version: Version, previous: Version, next: Version) -> bool {
    let is_leap = previous == BatchId::ORIGIN.version || next.since(previous) >= FORCED_LEAP_MIN;
    is_leap && previous < version && version.plus(1) < next
}
