//! How attempts at transactions have gone. Only their client sees all of that, so it tells a node.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::tag::Tag;

/// The attempts of each tag. Without one, only those that were slow, too old or out of time.
pub type Tallies = BTreeMap<Option<Tag>, Tally>;

/// A client's further tags are not counted apart.
pub const TAGS_MAX: usize = 32;

/// What an attempt's time can go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    ReadVersion,
    /// Waiting in line at a hot range.
    Turn,
    Reads,
    Commit,
    Backoff,
    /// Between its calls, when it waited for nothing of ours.
    Program,
    /// A transaction without a tag is timed only once it has been found slow.
    Untimed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub attempts: u64,
    /// Those that ended a second or more after their transaction had begun.
    pub slow: u64,
    pub too_old: u64,
    pub conflicts: u64,
    pub timed_out: u64,
    /// For each [`Step`].
    pub micros: [u64; 7],
}

/// What one node has been told by one client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Told {
    pub ever: Tally,
    /// In about the last minute. A slow attempt is told of only as it ends, so a short interval would miss it.
    pub lately: Tally,
}

impl Tally {
    const STEPS: [&str; 7] =
        ["read_version", "turn", "reads", "commit", "backoff", "program", "untimed"];

    /// Each step's name and seconds.
    pub fn steps(&self) -> impl Iterator<Item = (&'static str, f64)> + use<> {
        Self::STEPS.into_iter().zip(self.micros.map(|micros| micros as f64 / 1e6))
    }

    /// A client chooses the numbers.
    pub fn add(&mut self, other: &Self) {
        let counts = [
            (&mut self.attempts, other.attempts),
            (&mut self.slow, other.slow),
            (&mut self.too_old, other.too_old),
            (&mut self.conflicts, other.conflicts),
            (&mut self.timed_out, other.timed_out),
        ];
        for (sum, more) in counts.into_iter().chain(self.micros.iter_mut().zip(other.micros)) {
            *sum = sum.saturating_add(more);
        }
    }
}

/// Adds `tally` under its tag, or beyond [`TAGS_MAX`] under none, and returns which.
pub fn add_under(tallies: &mut Tallies, tag: Option<Tag>, tally: &Tally) -> Option<Tag> {
    let tags = tallies.len() - usize::from(tallies.contains_key(&None));
    let tag = tag.filter(|_| tags < TAGS_MAX || tallies.contains_key(&tag));
    tallies.entry(tag).or_default().add(tally);
    tag
}
