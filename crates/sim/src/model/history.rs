use std::{cell::RefCell, fmt, rc::Rc, time::Duration};

use ledgerline_protocol::{KeyRange, Version, Versionstamp};

use super::{Row, Write};

/// Everything that recorded transactions did and were told. Clones are the same history.
#[derive(Clone, Default)]
pub struct History(pub(super) Rc<RefCell<Entries>>);

#[derive(Default)]
pub(super) struct Entries {
    /// Every attempt. An attempt's index is its number in the ledger.
    pub attempts: Vec<Attempt>,
    /// The newest version that any client has been given, to read at or for a commit.
    pub version_seen: Version,
}

#[derive(Default)]
pub(super) struct Attempt {
    pub number: usize,
    pub began: Duration,
    /// `None` if it read nothing.
    pub read_version: Option<Version>,
    pub has_asked_for_version: bool,
    pub steps: Vec<Step>,
    pub outcome: Outcome,
    /// If it was told that: its read version, and the number of the first attempt to begin afterwards.
    pub bound_passed: Option<(Version, usize)>,
}

pub(super) enum Step {
    /// `rows` stays `None` if no answer came.
    Read {
        query: Query,
        rows: Option<Vec<Row>>,
    },
    Write(Write),
    /// The attempt must not commit if this range has changed.
    DependOn(KeyRange),
}

/// A read of one key is a query of the range that holds only it.
#[derive(Clone, Debug)]
pub struct Query {
    pub range: KeyRange,
    pub reverse: bool,
    pub limit: usize,
    /// A snapshot read cannot cause a conflict.
    pub snapshot: bool,
}

impl Query {
    pub fn all_of(range: KeyRange) -> Self {
        Self { range, reverse: false, limit: usize::MAX, snapshot: false }
    }
}

/// What the client knows of an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Outcome {
    /// The attempt has nothing to commit, or has not come that far.
    #[default]
    NotSent,
    /// The attempt may commit, but only above this version, which was seen before it was sent.
    InDoubt(Version),
    Refused,
    Committed(Versionstamp),
}

/// Counts of attempts.
#[derive(Clone, Copy, Debug, Default)]
pub struct AttemptCounts {
    pub reads: usize,
    pub committed: usize,
    pub refused: usize,
    pub unknown: usize,
}

impl History {
    pub fn attempt_counts(&self) -> AttemptCounts {
        let mut attempt_counts = AttemptCounts::default();
        for attempt in &self.0.borrow().attempts {
            let answered = |step: &&Step| matches!(step, Step::Read { rows: Some(_), .. });
            attempt_counts.reads += attempt.steps.iter().filter(answered).count();
            match attempt.outcome {
                Outcome::NotSent => {}
                Outcome::InDoubt(_) => attempt_counts.unknown += 1,
                Outcome::Refused => attempt_counts.refused += 1,
                Outcome::Committed(_) => attempt_counts.committed += 1,
            }
        }
        attempt_counts
    }
}

impl fmt::Display for Attempt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "attempt {} (begun at {:.6} s", self.number, self.began.as_secs_f64())?;
        match self.read_version {
            Some(version) => write!(f, ", read version {version})"),
            None => write!(f, ")"),
        }
    }
}

impl fmt::Display for AttemptCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reads, committed, refused, unknown } = self;
        write!(f, "{reads} reads, {committed} commits, {refused} refused, {unknown} unknown")
    }
}
