//! The store's order must agree with real time.
//!
//! Whatever any client has been shown, by an acknowledgement or a read version, must be visible to
//! each transaction that begins later, and must come before each commit that is sent later.

use super::{Commit, History, Report};
use crate::history::{AttemptId, Micros, Outcome, Promise, Stamp};

#[derive(Clone, Copy)]
struct Observation {
    at: Micros,
    /// Everything up to here has happened.
    stamp: Stamp,
    by: AttemptId,
}

/// The sightings that went further than all before them, in order of time.
pub(super) struct Frontier(Vec<Observation>);

impl Frontier {
    pub(super) fn new(history: &History, commits: &[Commit]) -> Frontier {
        let mut sightings = sightings(history, commits);
        sightings.sort_by_key(|observation| observation.at);
        sightings.dedup_by(|later, kept| later.stamp <= kept.stamp);
        Frontier(sightings)
    }

    fn before(&self, time: Micros) -> Option<Observation> {
        self.0[..self.0.partition_point(|observation| observation.at < time)].last().copied()
    }

    /// The last commit that a transaction must see, if it begins at this time.
    pub(super) fn owed_at(&self, time: Micros) -> Option<Stamp> {
        self.before(time).map(|observation| observation.stamp)
    }
}

pub(super) fn check(
    history: &History,
    commits: &[Commit],
    frontier: &Frontier,
    report: &mut Report,
) {
    for attempt in &history.attempts {
        if let (Some(read), Some(seen)) = (attempt.read_version, frontier.before(attempt.began))
            && read.version < seen.stamp.0
        {
            let text = format!(
                "{} began at {} µs and got version {}, but {} saw {:?} at {} µs",
                attempt.id, attempt.began, read.version, seen.by, seen.stamp, seen.at
            );
            report.violate(Promise::RealTimeOrder, text);
        }
    }
    for Commit { stamp, attempt } in commits {
        let sent = attempt.sent.unwrap_or(attempt.ended);
        if let Some(seen) = frontier.before(sent).filter(|seen| *stamp <= seen.stamp) {
            let text = format!(
                "{} was sent at {sent} µs and got {stamp:?}, but {} saw {:?} at {} µs",
                attempt.id, seen.by, seen.stamp, seen.at
            );
            report.violate(Promise::RealTimeOrder, text);
        }
        if attempt.read_version.is_some_and(|read| stamp.0 <= read.version) {
            report.violate(
                Promise::RealTimeOrder,
                format!("{} committed within its own snapshot", attempt.id),
            );
        }
    }
}

fn sightings(history: &History, commits: &[Commit]) -> Vec<Observation> {
    let mut sightings = Vec::new();
    for attempt in &history.attempts {
        if let Outcome::Committed(stamp) = attempt.outcome {
            sightings.push(Observation { at: attempt.ended, stamp, by: attempt.id });
        }
        // A read version shows the last commit within it. Versions with no commit between them are alike.
        if let Some(read) = attempt.read_version
            && let Some(last) =
                commits[..commits.partition_point(|commit| commit.stamp.0 <= read.version)].last()
        {
            sightings.push(Observation { at: read.received, stamp: last.stamp, by: attempt.id });
        }
    }
    sightings
}
