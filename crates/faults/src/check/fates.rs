//! Holds what each client was told against the receipts that the store kept.

use std::collections::{BTreeMap, BTreeSet};

use super::{Commit, History, Report};
use crate::history::{Attempt, Outcome, Promise, Stamp};

/// Returns all that took effect or should have, in the store's order.
pub(super) fn settle<'a>(history: &History<'a>, report: &mut Report) -> Vec<Commit<'a>> {
    let mut commits = Vec::new();
    for &attempt in &history.attempts {
        let mut stamps = history.receipts.get(&attempt.id).cloned().unwrap_or_default();
        if history.audited {
            judge(attempt, &stamps, report);
        }
        if attempt.is_large() {
            report.count(describe_large(attempt.outcome, &stamps));
        }
        if let (Outcome::Committed(stamp), []) = (attempt.outcome, &stamps[..]) {
            stamps.push(stamp);
        }
        commits.extend(stamps.into_iter().map(|stamp| Commit { stamp, attempt }));
    }
    commits.sort_by_key(|commit| commit.stamp);

    let known: BTreeSet<_> = history.attempts.iter().map(|attempt| attempt.id).collect();
    for id in history.receipts.keys().filter(|id| !known.contains(id)) {
        report.violate(
            Promise::NoPhantoms,
            format!("there is a receipt for {id}, which nobody made"),
        );
    }
    let mut owners = BTreeMap::new();
    for Commit { stamp, attempt } in &commits {
        if let Some(other) = owners.insert(stamp, attempt.id) {
            report.violate(
                Promise::Versionstamps,
                format!("{other} and {} share {stamp:?}", attempt.id),
            );
        }
    }
    commits
}

fn describe_large(outcome: Outcome, receipts: &[Stamp]) -> &'static str {
    match (outcome, receipts) {
        (Outcome::Committed(_), _) => "large attempts committed",
        (Outcome::Unknown, []) => "large attempts unknown, and absent",
        (Outcome::Unknown, _) => "large attempts unknown, and in fact committed",
        _ => "large attempts refused or retried",
    }
}

fn judge(attempt: &Attempt, receipts: &[Stamp], report: &mut Report) {
    let broken = match (attempt.outcome, receipts) {
        (Outcome::Committed(told), [kept]) if told == *kept => return,
        (Outcome::Committed(_), []) => Promise::Durability,
        (Outcome::Committed(_), [_]) => Promise::Versionstamps,
        (Outcome::ReadOnly, _) if !attempt.writes.is_empty() => Promise::Durability,
        (_, []) => return,
        (Outcome::Unknown, [_]) => return report.count("attempts unknown, and in fact committed"),
        (Outcome::Unknown, _) => Promise::UnknownAtMostOnce,
        (Outcome::Committed(_) | Outcome::Retried, _) => Promise::RetryExactlyOnce,
        (Outcome::Refused(_) | Outcome::ReadOnly, _) => Promise::RefusedIsAbsent,
    };
    let Attempt { id, ended, outcome, .. } = attempt;
    report.violate(
        broken,
        format!("{id} ended as {outcome:?} at {ended} µs, and has the receipts {receipts:?}"),
    );
}
