//! Holds a history against the promises.
//!
//! There is no search for an order, because the store names one: every commit has a versionstamp and
//! every read a version. Receipts supply the stamps that clients never heard. The history is strictly
//! serializable if that order agrees with real time (`order`), and replaying it on a plain map gives
//! every answer that was read, with nothing changed between an attempt's reads and its commit (`replay`).

mod copies;
mod fates;
mod liveness;
mod order;
mod replay;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{
    Attempt, AttemptId, Changes, Demand, Event, Micros, Outcome, Promise, Restored, SnapshotRead,
    Stamp, Steady, Watch, WatchEnd,
};

/// One mistake often has many consequences. These are enough to find it.
const EXAMPLES_MAX: usize = 5;
/// The age from which the store may refuse a transaction.
const OLD: Micros = 5_000_000;

#[derive(Default)]
pub struct Report {
    pub violations: BTreeMap<Promise, Violations>,
    /// How much of each thing the history holds, so that a check of nothing is plain to see.
    pub counts: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    fn violate(&mut self, promise: Promise, text: String) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLES_MAX {
            violations.examples.push(text);
        }
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(f, "{count:>10}  {what}")?;
        }
        for (promise, violations) in &self.violations {
            writeln!(f, "BROKEN: {promise:?}, {} times", violations.count)?;
            violations.examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        write!(
            f,
            "{}",
            if self.is_clean() { "Every promise was kept." } else { "Promises were broken." }
        )
    }
}

/// A history, sorted by kind of event.
#[derive(Default)]
struct History<'a> {
    attempts: Vec<&'a Attempt>,
    watches: Vec<&'a Watch>,
    demands: Vec<&'a Demand>,
    steadies: Vec<&'a Steady>,
    receipts: BTreeMap<AttemptId, Vec<Stamp>>,
    changes: Vec<&'a Changes>,
    restores: Vec<&'a Restored>,
    snapshot_reads: Vec<&'a SnapshotRead>,
    audited: bool,
}

/// An attempt that took effect, whatever its client was told.
#[derive(Clone, Copy)]
struct Commit<'a> {
    stamp: Stamp,
    attempt: &'a Attempt,
}

pub fn check(events: &[Event]) -> Report {
    let (mut history, mut report) = (History::default(), Report::default());
    for event in events {
        report.count(describe(event));
        match event {
            Event::Attempt(attempt) => history.attempts.push(attempt),
            Event::Watch(watch) => history.watches.push(watch),
            Event::Demand(demand) => history.demands.push(demand),
            Event::Steady(steady) => history.steadies.push(steady),
            Event::Receipt(id, stamp) => history.receipts.entry(*id).or_default().push(*stamp),
            Event::Audited => history.audited = true,
            Event::Changes(changes) => history.changes.push(changes),
            Event::Restored(restored) => history.restores.push(restored),
            Event::SnapshotRead(read) => history.snapshot_reads.push(read),
            Event::Fault(..) => {}
            Event::Complaint(promise, text) => report.violate(*promise, text.clone()),
        }
    }
    let commits = fates::settle(&history, &mut report);
    let frontier = order::Frontier::new(&history, &commits);
    order::check(&history, &commits, &frontier, &mut report);
    liveness::check_demands(&history, &mut report);
    liveness::check_steadiness(&history, &mut report);
    if history.audited {
        replay::check(&history, &commits, &mut report);
        replay::check_without_versions(&history, &commits, &frontier, &mut report);
        copies::check_feed(&history, &commits, &mut report);
        copies::check_restores(&history, &commits, &mut report);
        copies::check_snapshots(&history, &commits, &frontier, &mut report);
        liveness::check_watches(&history, &commits, &mut report);
    } else {
        report.violate(
            Promise::Progress,
            "the audit did not finish, so no read could be checked".into(),
        );
    }
    report.counts.insert("ms at most between two commits", liveness::longest_gap(&history) / 1000);
    report
}

fn describe(event: &Event) -> &'static str {
    match event {
        Event::Attempt(attempt) => match attempt.outcome {
            Outcome::Committed(_) => "attempts committed",
            Outcome::ReadOnly => "attempts that only read",
            Outcome::Refused(1007) => "attempts refused as too old",
            Outcome::Refused(1020) => "attempts refused for a conflict or a recovery",
            Outcome::Refused(1031) => "attempts refused for a timeout",
            Outcome::Refused(1009 | 1037) => "attempts refused for lag or overload",
            Outcome::Refused(_) => "attempts refused otherwise",
            Outcome::Retried => "attempts retried by the loop",
            Outcome::Unknown => "attempts unknown",
        },
        Event::Watch(watch) => match watch.end {
            WatchEnd::Fired(_) => "watches fired",
            WatchEnd::Failed(_) => "watches failed",
            WatchEnd::Waiting => "watches given up",
        },
        Event::Demand(_) => "demands for service",
        Event::Steady(_) => "demands for steady commits",
        Event::Receipt(..) => "receipts",
        Event::Audited => "audits",
        Event::Changes(_) => "answers of the change feed",
        Event::Restored(_) => "restores",
        Event::SnapshotRead(it) if it.read.asked > it.began + OLD => {
            "reads of snapshots, after five seconds"
        }
        Event::SnapshotRead(_) => "reads of snapshots, within five seconds",
        Event::Fault(..) => "steps of faults",
        Event::Complaint(..) => "complaints",
    }
}
