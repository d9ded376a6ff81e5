//! A storage server that takes on a new range while entries are on their way to it.
//!
//! Every batch writes to the new range. The server copies that range at a version it has applied,
//! and subscribes again with the larger set. Entries from its old stream lack the new range.

use stateright::{Model, Property};

use super::Checkable;

const COMPLETE: &str = "storage has every mutation of its ranges up to the batch it has applied";
const BATCHES: u8 = 3;

struct Subscription {
    /// The rule: entries filtered by an earlier set of ranges are dropped.
    drops_old_entries: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// The last batch that the log has sent on the old stream, and on the new one once it exists.
    sent_old: u8,
    sent_new: Option<u8>,
    applied: u8,
    /// The last batch up to which the server has all of the new range, once it holds that range.
    has_new_range: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    SendOld,
    SendNew,
    ApplyOld,
    ApplyNew,
    TakeOnRange,
}

impl Checkable for Subscription {}

impl Model for Subscription {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let heeds_old = state.sent_new.is_none() || !self.drops_old_entries;
        let possible = [
            (Action::SendOld, state.sent_old < BATCHES),
            (Action::SendNew, state.sent_new.is_some_and(|sent| sent < BATCHES)),
            (Action::ApplyOld, state.sent_old > state.applied && heeds_old),
            (Action::ApplyNew, state.sent_new > Some(state.applied)),
            (Action::TakeOnRange, state.sent_new.is_none()),
        ];
        actions.extend(possible.into_iter().filter(|(_, possible)| *possible).map(|(a, _)| a));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, applied) = (state.clone(), state.applied);
        match action {
            Action::SendOld => next.sent_old += 1,
            Action::SendNew => next.sent_new = Some(state.sent_new? + 1),
            Action::ApplyOld => next.applied += 1,
            Action::ApplyNew => {
                next.applied += 1;
                if state.has_new_range == Some(applied) {
                    next.has_new_range = Some(next.applied);
                }
            }
            Action::TakeOnRange => {
                (next.sent_new, next.has_new_range) = (Some(applied), Some(applied))
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMPLETE, |_, state: &State| {
                state.has_new_range.is_none_or(|complete| complete == state.applied)
            }),
            Property::sometimes("all is applied", |_, s: &State| s.has_new_range == Some(BATCHES)),
        ]
    }
}

#[test]
fn a_new_range_misses_no_mutation() {
    Subscription { drops_old_entries: true }.assert_safe();
}

#[test]
fn entries_filtered_by_an_earlier_set_must_be_dropped() {
    Subscription { drops_old_entries: false }.assert_breaks(COMPLETE);
}
