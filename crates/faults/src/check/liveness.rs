//! What must happen in the end: service when it was demanded, and watches that fire.

use std::collections::{BTreeMap, BTreeSet};

use super::{Commit, History, Report};
use crate::history::{
    Attempt, Demand, Key, Micros, Outcome, Promise, Steady, Watch, WatchEnd, Write,
};

pub(super) fn check_demands(history: &History, report: &mut Report) {
    for &demand in &history.demands {
        let Demand { promise, occasion, during, keys, needs_commit } = demand;
        let within =
            |attempt: &&Attempt| during.start <= attempt.began && attempt.ended <= during.end;
        let attempts: Vec<_> = history.attempts.iter().copied().filter(within).collect();
        if *needs_commit
            && !attempts.iter().any(|attempt| matches!(attempt.outcome, Outcome::Committed(_)))
        {
            report.violate(*promise, format!("{occasion}, nothing committed in {during:?} µs"));
        }
        let unread = first_unread(&attempts);
        if unread < *keys {
            report.violate(
                *promise,
                format!("{occasion}, key {unread} could not be read in {during:?} µs"),
            );
        }
    }
}

/// The promise is made to each client, so one connection's commits do not make up for another's.
pub(super) fn check_steadiness(history: &History, report: &mut Report) {
    let connections = history.attempts.iter().map(|attempt| attempt.connection);
    for connection in connections.chain([None]).collect::<BTreeSet<_>>() {
        let times: Vec<_> = acknowledgements(history, connection).collect();
        for Steady { occasion, during, gap_max } in &history.steadies {
            let within = times.iter().copied().filter(|time| during.contains(time));
            let gap = widest_gap(within.chain([during.start, during.end]));
            let longest = report.counts.entry("ms at most between two steady commits").or_default();
            *longest = (gap / 1000).max(*longest);
            if gap > *gap_max {
                let whose = connection.map(|it| format!(" on connection {it}")).unwrap_or_default();
                let text =
                    format!("{occasion}, nothing committed{whose} for {gap} µs in {during:?} µs");
                report.violate(Promise::Progress, text);
            }
        }
    }
}

fn first_unread(attempts: &[&Attempt]) -> Key {
    let mut ranges: Vec<_> =
        attempts.iter().flat_map(|attempt| &attempt.reads).map(|read| read.covered()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges
        .iter()
        .fold(0, |unread, range| if range.start <= unread { unread.max(range.end) } else { unread })
}

pub(super) fn check_watches(history: &History, commits: &[Commit], report: &mut Report) {
    let mut writers = BTreeMap::new();
    for commit in commits {
        if let [Write::Set(key, _)] = commit.attempt.writes[..] {
            writers.entry(key).or_insert(commit.attempt);
        }
    }
    for &&Watch { key, end } in &history.watches {
        let writer = writers.get(&key);
        let complaint = match end {
            WatchEnd::Fired(at)
                if writer.and_then(|writer| writer.sent).is_none_or(|sent| at < sent) =>
            {
                format!("fired at {at} µs, with nothing changed")
            }
            WatchEnd::Waiting
                if writer.is_some_and(|writer| matches!(writer.outcome, Outcome::Committed(_))) =>
            {
                "never fired, although the key changed".into()
            }
            _ => continue,
        };
        report.violate(Promise::Watches, format!("the watch on key {key} {complaint}"));
    }
}

/// Up to the last demand, after which the load dies down.
pub(super) fn longest_gap(history: &History) -> Micros {
    let end = history.demands.last().map_or(Micros::MAX, |demand| demand.during.end);
    widest_gap(acknowledgements(history, None).filter(|&time| time <= end))
}

/// On one connection, or on all.
fn acknowledgements(history: &History, connection: Option<usize>) -> impl Iterator<Item = Micros> {
    let committed = history.attempts.iter().filter(move |attempt| {
        matches!(attempt.outcome, Outcome::Committed(_))
            && (connection.is_none() || attempt.connection == connection)
    });
    committed.map(|attempt| attempt.ended)
}

fn widest_gap(times: impl Iterator<Item = Micros>) -> Micros {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}
