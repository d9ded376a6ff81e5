//! Telling apart the runs of one founding.
//!
//! A copy of a cluster's folders can be started with no command: in a drill on another network, or after all
//! disks were put back. It has the original's founding, and soon the same revisions and batch numbers, with
//! other contents. So a higher revision does not show that a cluster state follows from ours.
//!
//! A copy cannot commit before it has recovered from logs that have all restarted. Each recovery that rests on
//! disks therefore begins a *run*, which is named after its generation, whose id is random. The cluster state
//! lists the runs that led to it.

use serde::{Deserialize, Serialize};

use super::{ClusterState, GenerationId};
use crate::{BatchId, limits::UNCONFIRMED_BATCHES_MAX};

/// A folder that has missed more power cuts than this is taken to be merely old.
const RUNS_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub first_generation: GenerationId,
    /// The end of the generation before it.
    pub after: BatchId,
}

/// What it takes to compare a cluster state with another of its founding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateId {
    pub revision: u64,
    pub generation: Option<GenerationId>,
    /// See [`ClusterState::run`].
    pub run: Option<GenerationId>,
}

/// What another chosen cluster state of the same founding is to ours. The more distant compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Descent {
    /// It led to ours, or follows from ours in the same run.
    Direct,
    /// It is of a later run, which either this cluster or a copy of it has begun.
    Unproven,
    /// Neither led to the other.
    Diverged,
}

impl ClusterState {
    pub fn id(&self) -> StateId {
        let generation = self.generation.as_ref().map(|generation| generation.id());
        StateId { revision: self.revision, generation, run: self.run() }
    }

    /// The name of the present run. The founding's first has none.
    pub fn run(&self) -> Option<GenerationId> {
        self.runs.last().map(|run| run.first_generation)
    }

    /// Whether `run` is the present one, or led to it.
    pub fn has_run(&self, run: GenerationId) -> bool {
        self.runs.iter().any(|it| it.first_generation == run)
    }

    pub fn begin_run(&mut self, run: Run) {
        self.runs.push(run);
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX));
    }

    /// Whether one of our runs began from a generation that `other` had already replaced, in the last run that both
    /// share. Only running logs can have done that, so `other` is no copy of ours: we have dropped what it went on to.
    /// The same holds if both began a run from one generation, and we left out batches that it had confirmed.
    pub fn is_overtaken_by(&self, other: &Self) -> bool {
        let shared = self.runs.iter().map(|it| it.first_generation).rfind(|&it| other.has_run(it));
        let left_at = |state: &Self| {
            let next = state.runs.iter().find(|it| Some(it.first_generation) > shared)?;
            Some((next.first_generation.ordinal, next.after.number.0))
        };
        let reached = left_at(other).map_or((other.ordinal(), u64::MAX), |(ordinal, end)| {
            (ordinal, end.saturating_sub(UNCONFIRMED_BATCHES_MAX))
        });
        self.founding.id == other.founding.id
            && (shared.is_some() || self.runs.len().max(other.runs.len()) < RUNS_MAX)
            && left_at(self).is_some_and(|own| own < reached)
    }

    pub fn descent(&self, other: &Self) -> Descent {
        match other.descent_of_id(self.id()) {
            Descent::Diverged => Descent::Diverged,
            _ => self.descent_of_id(other.id()),
        }
    }

    /// Like [`Self::descent`], but a later state that has diverged may only seem unproven.
    pub fn descent_of_id(&self, other: StateId) -> Descent {
        let ordinal = other.generation.map_or(0, |generation| generation.ordinal);
        let order = ordinal.cmp(&self.ordinal());
        let known = self.log_sets().flat_map(|logs| [Some(logs.generation), logs.predecessor]);
        if known.flatten().any(|it| it.ordinal == ordinal && Some(it) != other.generation)
            || order.is_ne() && order != other.revision.cmp(&self.revision)
        {
            return Descent::Diverged;
        }
        let mut runs = self.runs.iter().map(|run| run.first_generation);
        match runs.rfind(|run| run.ordinal <= ordinal) {
            run if run == other.run => Descent::Direct,
            None if self.runs.len() == RUNS_MAX => Descent::Direct,
            _ if other.run.is_some_and(|run| run.ordinal > self.ordinal()) => Descent::Unproven,
            _ => Descent::Diverged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Descent::*, *};
    use crate::{Address, BootId, Coordinators, Generation, LogSet, Machine, Process};

    /// A founding after these steps: `c` changes the configuration, `r` recovers, and a digit begins a run.
    fn after(steps: &str) -> ClusterState {
        let (mut state, mut attempt) = (ClusterState::first(Coordinators::new(1, [])), 0u64);
        for step in steps.bytes() {
            state.revision += 1;
            attempt = attempt.wrapping_mul(131).wrapping_add(step.into());
            if step == b'c' {
                continue;
            }
            let generation = GenerationId { ordinal: state.ordinal() + 1, attempt };
            if step != b'r' {
                state.begin_run(Run { first_generation: generation, after: BatchId::ORIGIN });
            }
            let (first, opening, teams, proxies, resolvers) = Default::default();
            let predecessor = state.id().generation;
            let logs =
                LogSet { has_order_team: false, generation, predecessor, first, opening, teams };
            let (address, machine) = (Address::new("a:1"), Machine::new("a"));
            let sequencer = Process { address, machine, boot: BootId(1) };
            state.generation =
                Some(Generation { sequencer, proxies, resolvers, logs, dismissed: Vec::new() });
        }
        state
    }

    #[test]
    fn only_the_side_that_left_a_shared_run_at_an_earlier_generation_is_overtaken() {
        for (behind, ahead) in [("r1", "rr"), ("r1rrrr2", "rr3"), ("r1r2", "r1rr3")] {
            assert!(after(behind).is_overtaken_by(&after(ahead)), "{behind} {ahead}");
            assert!(!after(ahead).is_overtaken_by(&after(behind)), "{ahead} {behind}");
        }
        let forgetful = format!("r{}", "1".repeat(RUNS_MAX + 2));
        for (a, b) in [("r1", "r2rrr"), ("r1", "r1rr2"), ("r", "r1r"), ("r1", &forgetful)] {
            assert!(!after(a).is_overtaken_by(&after(b)), "{a} {b}");
            assert!(!after(b).is_overtaken_by(&after(a)), "{b} {a}");
        }
    }

    #[test]
    fn of_two_runs_from_one_generation_the_one_that_lacks_confirmed_batches_is_overtaken() {
        let (behind, mut ahead) = (after("r1"), after("r2"));
        for (lead, is_proof) in [(0, false), (1, true)] {
            ahead.runs[0].after.number =
                BatchId::ORIGIN.number.plus(UNCONFIRMED_BATCHES_MAX + lead);
            assert_eq!(behind.is_overtaken_by(&ahead), is_proof);
            assert!(!ahead.is_overtaken_by(&behind));
        }
    }

    #[test]
    fn a_higher_revision_does_not_show_descent() {
        let many = "1".repeat(RUNS_MAX + 2);
        for (ours, theirs, descent, reverse) in [
            ("", "rcr", Direct, Direct),
            ("r1", "r1crrrr", Direct, Direct),
            ("r", "r1rr", Unproven, Direct),
            ("1", &many, Unproven, Direct),
            ("r1", "r2", Diverged, Diverged),
            ("r1", "r2rrr3", Diverged, Diverged),
            ("rrrrrr", "r1", Diverged, Diverged),
            ("rr", "r1rrrr", Diverged, Diverged),
            ("rc", "r1", Diverged, Diverged),
        ] {
            assert_eq!(after(ours).descent(&after(theirs)), descent, "{theirs} to {ours}");
            assert_eq!(after(theirs).descent(&after(ours)), reverse, "{ours} to {theirs}");
        }
    }
}
