//! A commit's way from its proxy through the resolvers to the order, with the shipped routing, shares, validator,
//! tally and referee.
//!
//! Each payload has a proxy of its own, which may stall at any point. Shares reach the resolvers in any order, also
//! after their transactions were decided. A resolver may lack any number of cuts. Verdicts come back in any order,
//! and a proxy may order the transactions that have theirs at any time.
//! Besides, a history has a few [`Trouble`]s.
//!
//! [`state`] has the steps, and [`promises`] what must hold after them. [`tests`] goes through every history of a few
//! transactions, and [`random`] through some of very many. [`look`] adds the resolving of a commit in doubt,
//! and [`bounds`] bounded adds.

mod bounds;
mod look;
mod promises;
mod random;
mod state;
mod tests;

use ledgerline_protocol::{CommitId, ConflictRange, ConflictRanges, Key, Version, share::Check};
use stateright::{Model, Property};

use self::state::{Action, CatchUp, Live, State, Then};
use super::Checkable;

const NODES: usize = 3;

#[derive(Clone)]
struct Pipeline {
    /// Their places and read versions are filled in when they are sent.
    payloads: Vec<Vec<Check>>,
    /// Each partition's first key, and its node. The first map is the first generation's.
    maps: Vec<Vec<(Key, usize)>>,
    window_versions: u64,
    /// Of a first check's verdicts. Later ones hold for a window.
    lifetime: u64,
    /// A transaction that is stale after so many is refused.
    checks_max: u8,
    troubles: Vec<Trouble>,
    troubles_max: usize,
    has_probes: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// Versions pass with no commit, or a standby's leap with its primary's.
    Wait,
    Switch,
    DropPastMap,
    Reboot,
    Recovery,
    /// The sequencer has forgotten cuts that a resolver lacks.
    MissedCuts,
    /// One resolver refuses a share, for somebody's turn.
    Reserved,
    /// A proxy refuses the transactions of a silent resolver.
    Silence,
    /// An order is past its deadline, or a standby turns it away. The cut that says so has no new version.
    Dropped,
    FutureReadVersion,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    IgnoresReadersRaces,
    IgnoresWritersRaces,
    RefereeForgets,
    VerdictsNeverExpire,
    LifetimeFromLastVerdict,
    OrdersOnOneVerdict,
    PartCommitsTheRest,
    PartSettlesTheRest,
    SecondCheckKeepsId,
    HidesStampedKeys,
    HidesReadVersions,
    HidesAddedKeys,
    HidesBounds,
    RefusesInDoubt,
    /// A blind write gives no read version, and so is never too old.
    BlindWriteIsTimeless,
    IgnoresMissedCuts,
    TakesStaleOrders,
    ReadsSkipPastMaps,
    NoFloor,
    AnyBootAnswers,
    VouchesBeforeOpening,
    DutyComesLate,
    VouchesForAnyRange,
    VouchesForAnyBase,
}

/// A client's commit, which also reads the fence key of `id`.
fn attempt(id: u64, reads: &[ConflictRange], writes: &[ConflictRange]) -> Check {
    let fence_key = CommitId { client: 1, attempt: id }.fence_key();
    Check {
        read_version: Some(Version(0)),
        reads: reads.iter().copied().chain([ConflictRange::Key(&fence_key)]).collect(),
        writes: writes.iter().copied().collect(),
        ..Check::default()
    }
}

fn fence(id: u64) -> Check {
    let key = CommitId { client: 1, attempt: id }.fence_key();
    Check { writes: ConflictRanges::from_iter([ConflictRange::Key(&key)]), ..Check::default() }
}

impl Pipeline {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn allows(&self, state: &State, trouble: Trouble) -> bool {
        state.troubles < self.troubles_max && self.troubles.contains(&trouble)
    }

    /// How far `node` may have got with the cuts when its next request comes.
    fn catch_ups(&self, state: &State, node: usize) -> Vec<CatchUp> {
        let (had, all) = (state.resolvers[node].cuts, state.cuts.len());
        let whole = (had..=all).map(|count| CatchUp { count, has_gap: false });
        let gapped = (had + 2..=all).map(|count| CatchUp { count, has_gap: true });
        whole.chain(gapped.filter(|_| self.allows(state, Trouble::MissedCuts))).collect()
    }

    fn orders(&self, state: &State, actions: &mut Vec<Action>) {
        for (check, checking) in state.checks.iter().enumerate() {
            for mask in 0..1 << checking.answers.len() {
                let chosen =
                    checking.answers.keys().enumerate().filter(|(bit, _)| mask >> bit & 1 == 1);
                let seats = Vec::from_iter(chosen.map(|(_, &seat)| seat));
                if !checking.can_order(self, &seats) {
                    continue;
                }
                let order = |then| Action::Order { check, seats: seats.clone(), then };
                actions.extend([Then::Cut, Then::SameBatch].map(order));
                if self.allows(state, Trouble::Dropped) && state.next_cut.is_empty() {
                    actions.push(Action::Drop { check, seats });
                }
            }
        }
    }

    fn faults(&self, state: &State) -> impl Iterator<Item = (Trouble, Action)> {
        let waits =
            [self.lifetime, self.window_versions].map(|it| (Trouble::Wait, Action::Wait(it)));
        let maps = (0..self.maps.len()).filter(|&it| state.map(self, it) != state.routing.present);
        let switches = maps.map(|map| (Trouble::Switch, Action::Switch(map)));
        let drop = state.routing.past.first().map(|_| (Trouble::DropPastMap, Action::DropPastMap));
        let reboots = (0..NODES).filter(|&node| state.is_seated(node));
        let reboots = reboots.map(|node| (Trouble::Reboot, Action::Reboot(node)));
        let others = [(Trouble::Recovery, Action::Recovery)].into_iter().chain(drop);
        waits.into_iter().chain(switches).chain(reboots).chain(others)
    }
}

impl Checkable for Pipeline {}

impl Model for Pipeline {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::first(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.orders(state, actions);
        if !state.next_cut.is_empty() {
            return;
        }
        for node in (0..NODES).filter(|_| self.has_probes && !state.committed.is_empty()) {
            actions
                .extend(self.catch_ups(state, node).into_iter().map(|it| Action::Probe(node, it)));
        }
        let is_over = state.outcomes.len() == self.payloads.iter().map(Vec::len).sum::<usize>();
        if !is_over || self.has_probes {
            let allowed = self.faults(state).filter(|(trouble, _)| self.allows(state, *trouble));
            actions.extend(allowed.map(|(_, action)| action));
        }
        if is_over {
            return;
        }
        for payload in (0..self.payloads.len()).filter(|it| !state.read_versions.contains_key(it)) {
            let has_fence = self.payloads.iter().flatten().any(|it| it.read_version.is_none());
            let minds = |it: &Check| {
                it.reads.iter().count() + it.bounded_adds.len() > usize::from(!has_fence)
            };
            let (oldest, newest) = match self.payloads[payload].iter().any(minds) {
                true => {
                    (0, state.version.0 + u64::from(self.allows(state, Trouble::FutureReadVersion)))
                }
                false => (state.version.0, state.version.0),
            };
            actions.extend((oldest..=newest).map(|it| Action::Send(payload, Version(it))));
        }
        for (check, checking) in state.checks.iter().enumerate() {
            for (&seat, &node) in &checking.unanswered {
                for catch_up in self.catch_ups(state, node) {
                    let deliver =
                        |is_reserved| Action::Deliver { check, seat, catch_up, is_reserved };
                    actions.push(deliver(false));
                    actions.extend(self.allows(state, Trouble::Reserved).then(|| deliver(true)));
                }
                let gives_up =
                    self.allows(state, Trouble::Silence) && !checking.closed.contains(&seat);
                actions.extend(gives_up.then_some(Action::GiveUp { check, seat }));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, is_probe) = (before.clone(), matches!(action, Action::Probe(..)));
        state.step(self, action, &mut Live::default());
        // A probe that has hidden nothing is without effect.
        (state.troubles <= self.troubles_max && (!is_probe || state.has_hidden_a_write))
            .then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(promises::SERIAL, promises::is_serial),
            Property::always(promises::ANSWERS, promises::answers_are_true),
            Property::always(promises::WINDOW, promises::read_versions_are_in_the_window),
            Property::always(promises::PROOFS, |_, state: &State| !state.has_hidden_a_write),
            Property::always(bounds::BOUNDS, bounds::adds_fit),
            Property::always(bounds::REFUSALS, bounds::refusals_are_true),
            Property::always(bounds::COMMUTING, bounds::adds_commute),
            Property::sometimes(
                "all of the payloads commit something",
                |model: &Self, state: &State| {
                    let commits = |payload| state.committed.iter().any(|(_, id)| id.0 == payload);
                    (0..model.payloads.len()).all(|it| model.payloads[it].is_empty() || commits(it))
                },
            ),
        ]
    }
}
