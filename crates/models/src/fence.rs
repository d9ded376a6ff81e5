//! Resolving a commit whose answer was lost, with the shipped resolver.
//!
//! The attempt may arrive at any time: before or after its fence, after the resolver has forgotten
//! the fence, or in a later generation whose resolver never saw it.

use ledgerline_protocol::{
    CommitId, ConflictRange, ConflictRanges, Version,
    messages::resolver::{Footprint, Verdict},
};
use ledgerline_resolver::Checker;
use stateright::{Model, Property};

use super::Checkable;

const FINAL: &str = "an attempt that was found not to have committed never does";
const WINDOW: u64 = 3;
const EVENTS_MAX: usize = 8;

struct Resolution {
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    LooksWithoutFence,
    /// A blind write gives no read version, and so is never too old.
    BlindWriteIsTimeless,
}

/// What can happen to the attempt. Each event takes one version.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Event {
    EmptyBatch,
    Attempt,
    Fence,
    Look,
    Recovery,
}

impl Resolution {
    /// Whether the attempt committed, and whether the look found that it had.
    fn replay(&self, events: &[Event]) -> (bool, Option<bool>) {
        let key = CommitId { client: 1, attempt: 1 }.fence_key();
        let key: ConflictRanges = [ConflictRange::Key(&key)].into_iter().collect();
        let mut checker = Checker::new(Version(0), WINDOW, u64::MAX);
        let (mut committed, mut found) = (false, None);
        for (version, event) in (1..).map(Version).zip(events) {
            let none = ConflictRanges::default();
            match event {
                Event::EmptyBatch => _ = checker.check(version, &[]),
                Event::Attempt => {
                    let age = if self.flaw == Some(Flaw::BlindWriteIsTimeless) {
                        WINDOW
                    } else {
                        version.0
                    };
                    let read_version = Some(version.minus(age));
                    let attempt = Footprint {
                        read_version,
                        holds_turn: false,
                        sender: None,
                        reads: key.clone(),
                        writes: none.into(),
                        ..Footprint::default()
                    };
                    committed = checker.check(version, &[attempt]) == [Verdict::Pass];
                }
                Event::Fence => {
                    let fence = Footprint {
                        read_version: None,
                        holds_turn: false,
                        sender: None,
                        reads: none,
                        writes: key.clone().into(),
                        ..Footprint::default()
                    };
                    checker.check(version, &[fence]);
                }
                Event::Look => found = Some(committed),
                Event::Recovery => checker = Checker::new(version, WINDOW, u64::MAX),
            }
        }
        (committed, found)
    }
}

impl Checkable for Resolution {}

impl Model for Resolution {
    type State = Vec<Event>;
    type Action = Event;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Vec::new()]
    }

    fn actions(&self, events: &Self::State, actions: &mut Vec<Event>) {
        let may_look = events.contains(&Event::Fence) || self.flaw == Some(Flaw::LooksWithoutFence);
        let once =
            [Event::Attempt, Event::Fence].into_iter().chain(may_look.then_some(Event::Look));
        actions.extend(once.filter(|event| !events.contains(event)));
        actions.extend([Event::EmptyBatch, Event::Recovery]);
    }

    fn next_state(&self, events: &Self::State, event: Event) -> Option<Self::State> {
        (events.len() < EVENTS_MAX).then(|| [&events[..], &[event]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINAL, |model: &Self, events: &Vec<_>| {
                model.replay(events) != (true, Some(false))
            }),
            Property::sometimes("it is found committed", |model: &Self, events: &Vec<_>| {
                model.replay(events) == (true, Some(true))
            }),
        ]
    }
}

#[test]
fn a_fenced_attempt_has_committed_or_never_will() {
    Resolution { flaw: None }.assert_safe();
}

#[test]
fn the_fence_must_come_before_the_look() {
    Resolution { flaw: Some(Flaw::LooksWithoutFence) }.assert_breaks(FINAL);
}

#[test]
fn even_a_blind_write_needs_a_read_version() {
    Resolution { flaw: Some(Flaw::BlindWriteIsTimeless) }.assert_breaks(FINAL);
}
