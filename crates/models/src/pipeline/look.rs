//! Resolving a commit whose answer was lost: a fence, and then a look in the logs.
//!
//! The attempt may be anywhere on its way meanwhile, or not even sent.

use stateright::{Model, Property};

use super::{
    Flaw, Pipeline,
    Trouble::{self, *},
    state::{Action, Outcome, State, TransactionId},
    tests::fenced_attempt,
};
use crate::Checkable;

const FINAL: &str = "an attempt that was found not to have committed never does";
const ATTEMPT: TransactionId = (0, 0);
const FENCE: TransactionId = (1, 0);

struct Resolving {
    pipeline: Pipeline,
    /// Whether the proxy looks, once it knows this of its fence.
    looks: fn(Option<&Outcome>) -> bool,
}

/// With what the look has found.
type Looked = (State, Option<bool>);

fn has_committed(state: &State) -> bool {
    state.committed.iter().any(|(_, id)| *id == ATTEMPT)
}

/// The logs are searched from the attempt's read version on.
fn is_found(state: &State) -> bool {
    let mut commits = state.committed.iter().filter(|(_, id)| *id == ATTEMPT);
    commits.any(|(stamp, _)| stamp.version > state.read_versions[&ATTEMPT.0])
}

/// A client has its read version before it asks for a fence. For a later one, the answer is that nothing is known.
fn is_fenced(state: &State) -> bool {
    match (state.outcomes.get(&FENCE), state.read_versions.get(&ATTEMPT.0)) {
        (Some(Outcome::Committed(fence)), Some(read_version)) => *read_version < fence.version,
        _ => true,
    }
}

impl Checkable for Resolving {}

impl Model for Resolving {
    type State = Looked;
    /// `None` is the look.
    type Action = Option<Action>;

    fn init_states(&self) -> Vec<Looked> {
        vec![(State::first(&self.pipeline), None)]
    }

    fn actions(&self, (state, found): &Looked, actions: &mut Vec<Self::Action>) {
        let mut steps = Vec::new();
        self.pipeline.actions(state, &mut steps);
        actions.extend(steps.into_iter().map(Some));
        if found.is_none() && (self.looks)(state.outcomes.get(&FENCE)) {
            actions.push(None);
        }
    }

    fn next_state(&self, (state, found): &Looked, action: Self::Action) -> Option<Looked> {
        match action {
            Some(step) => Some((self.pipeline.next_state(state, step)?, *found)),
            None => Some((state.clone(), Some(is_found(state)))),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINAL, |_, (state, found): &Looked| {
                !(*found == Some(false) && has_committed(state) && is_fenced(state))
            }),
            Property::sometimes("it is found committed", |_, it: &Looked| it.1 == Some(true)),
            Property::sometimes("it is not found", |_, it: &Looked| it.1 == Some(false)),
        ]
    }
}

fn resolving(troubles: &[Trouble]) -> Resolving {
    let looks = |fence: Option<&_>| matches!(fence, Some(Outcome::Committed(_)));
    Resolving { pipeline: fenced_attempt().with(troubles), looks }
}

#[test]
fn an_attempt_that_a_look_has_missed_never_commits() {
    for troubles in [&[Wait, Recovery][..], &[Switch], &[Silence]] {
        resolving(troubles).assert_safe();
    }
}

#[test]
fn the_fence_must_commit_before_the_look() {
    Resolving { looks: |_| true, ..resolving(&[]) }.assert_breaks(FINAL);
    Resolving { looks: |fence| fence.is_some(), ..resolving(&[Silence]) }.assert_breaks(FINAL);
}

#[test]
fn even_a_blind_write_needs_a_read_version() {
    let mut timeless = resolving(&[Wait]);
    timeless.pipeline.flaw = Some(Flaw::BlindWriteIsTimeless);
    timeless.assert_breaks(FINAL);
}
