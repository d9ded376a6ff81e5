//! Two boots that run at once in one coordinator's seat: the shipped [`Acceptor`] and [`Votes`], among five members.
//!
//! A *twin* starts from a copy of a member's disk. Any question for that seat may reach either. One controller has
//! a proposal accepted while the next takes over, and they must not both succeed in ignorance of each other.
//! No boot ends, so each would confirm its vote.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use ledgerline_controller::paxos::votes::{Progress, Votes};
use ledgerline_coordinator::{acceptor::Acceptor, tenure::Round};
use ledgerline_protocol::{
    Ballot, BootId, ClusterState, NodeId,
    messages::coordinator::{Answer, Proposal, Question, Tenure},
};
use stateright::{Model, Property};

use super::{Checkable, first_cluster_state, process};

const MEMBERS: usize = 5;
const NOTHING_MISSED: &str = "a controller that takes over finds what the last one has had chosen";

#[derive(Clone, Copy)]
struct Twins {
    /// So many seats have one.
    seats: usize,
    /// Otherwise the second asks all at once, after the first has had its proposal chosen.
    controllers_race: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    VotesIgnoreTenures,
    /// A twin catches up from a boot that another answer shows to be superseded.
    WitnessesIgnoreTenures,
}

#[derive(Clone, Debug, PartialEq)]
struct State {
    /// The members, and then the twins. Each one's place is its index modulo [`MEMBERS`].
    boots: Vec<Acceptor>,
    /// The answers so far to each twin.
    heard: Vec<Vec<(usize, Answer)>>,
    /// To the first controller's proposal, and to the second's ballot.
    votes: [Vec<(usize, Answer)>; 2],
    /// Once a quorum has voted: the ballot of the latest proposal that it held.
    found: [Option<Ballot>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Vote { term: usize, boot: usize },
    Witness { twin: usize, boot: usize },
}

fn ballot(term: usize) -> Ballot {
    Ballot { round: term as u64 + 1, boot: BootId(0) }
}

impl State {
    fn first(&self) -> &Arc<ClusterState> {
        &self.boots[0].register.appointment
    }

    /// The latest proposal that the quorum held, if one has voted.
    fn outcome(&self, term: usize) -> Option<Proposal> {
        let mut votes = Votes::by_count(ballot(term), &self.first().coordinators, 3);
        let cast = &self.votes[term];
        let progress = cast.iter().map(|(place, vote)| votes.on_vote(*place, vote.clone()));
        let Progress::AskAgain { round, .. } = progress.reduce(|_, last| last)? else {
            return None;
        };
        cast.iter().find_map(|(place, vote)| match votes.on_confirmation(round, *place, vote) {
            Progress::Carried(latest) => Some(latest),
            _ => None,
        })
    }
}

/// Leaves out the cluster states, which the ballots stand for.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.found.hash(hasher);
        for Acceptor { caught_up, register: it, .. } in &self.boots {
            (caught_up, it.promised, it.accepted.ballot, &it.tenures).hash(hasher);
        }
        for answers in self.heard.iter().chain(&self.votes) {
            answers.len().hash(hasher);
            for (_, it) in answers {
                (it.boot, it.caught_up, it.promised, it.accepted.ballot, &it.tenures).hash(hasher);
            }
        }
    }
}

/// `None` if that seat has answered already.
fn add(answers: &mut Vec<(usize, Answer)>, boot: usize, answer: Answer) -> Option<()> {
    let place = boot % MEMBERS;
    let at = answers.binary_search_by_key(&place, |it| it.0).err()?;
    answers.insert(at, (place, answer));
    Some(())
}

impl Checkable for Twins {}

impl Model for Twins {
    type State = State;
    type Action = Action;

    /// Each twin has heard enough to make its claim, and nobody knows of that yet.
    fn init_states(&self) -> Vec<State> {
        let members = (0..MEMBERS).map(|it| process(it, BootId(it as u64))).collect();
        let first = Arc::new(first_cluster_state(members));
        let start = |it: usize| {
            let (boot, disk) = (BootId(it as u64), NodeId((it % MEMBERS) as u64));
            let mut acceptor = Acceptor::appointed(first.clone(), boot, disk);
            if it >= MEMBERS {
                acceptor.register.tenures[it % MEMBERS] = Tenure { number: 1, boot };
            }
            acceptor
        };
        let (votes, found) = Default::default();
        let boots = (0..MEMBERS + self.seats).map(start).collect();
        vec![State { boots, heard: vec![Vec::new(); self.seats], votes, found }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let boots = 0..state.boots.len();
        if let Some(&(last, _)) = state.votes[1].last().filter(|_| !self.controllers_race) {
            let rest = boots.filter(|boot| boot % MEMBERS > last);
            return actions.extend(rest.map(|boot| Action::Vote { term: 1, boot }));
        } else if state.found.iter().all(Option::is_some) {
            return;
        }
        let open = (0..2).filter(|&term| state.found[term].is_none());
        for term in open.take(if self.controllers_race { 2 } else { 1 }) {
            actions.extend(boots.clone().map(|boot| Action::Vote { term, boot }));
        }
        for twin in (0..self.seats).filter(|twin| !state.boots[MEMBERS + twin].caught_up) {
            let others = boots.clone().filter(|boot| boot % MEMBERS != twin);
            actions.extend(others.map(|boot| Action::Witness { twin, boot }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let ask = |boot: &mut Acceptor, question, flaw| {
            let mut answer = boot.answer(&question);
            answer.tenures.retain(|_| self.flaw != Some(flaw));
            answer
        };
        match action {
            Action::Vote { term, boot } => {
                let next =
                    ClusterState { revision: u64::MAX, ..ClusterState::clone(state.first()) };
                let question = match term {
                    0 => {
                        Question::Accept(Proposal { ballot: ballot(0), cluster_state: next.into() })
                    }
                    _ => Question::Prepare(ballot(1)),
                };
                let vote = ask(&mut state.boots[boot], question, Flaw::VotesIgnoreTenures);
                (vote.caught_up && vote.promised == ballot(term)).then_some(())?;
                add(&mut state.votes[term], boot, vote)?;
                if let Some(latest) = state.outcome(term) {
                    state.found[term] = Some(latest.ballot);
                    state.votes[term].clear();
                }
            }
            Action::Witness { twin, boot } => {
                // The question was sent before any answer came.
                let mut claim = vec![Tenure::default(); MEMBERS];
                claim[twin] = state.boots[MEMBERS + twin].register.tenures[twin];
                let witness = &mut state.boots[boot];
                witness.hear_of(&claim, Some(boot % MEMBERS));
                let answer = ask(witness, Question::Inspect, Flaw::WitnessesIgnoreTenures);
                add(&mut state.heard[twin], boot, answer)?;
                let answers = state.heard[twin].clone();
                let own = &mut state.boots[MEMBERS + twin];
                own.take_seat(&Round { place: twin, answers, ..Round::default() }, 0);
                state.heard[twin].retain(|_| !own.caught_up);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_MISSED, |_, state: &State| {
                state.found[0].and(state.found[1]).is_none_or(|found| found == ballot(0))
            }),
            Property::sometimes("a twin votes, and both succeed", |_, state: &State| {
                let has_voted = |it: &Acceptor| it.caught_up && it.register.promised == ballot(1);
                state.found.iter().all(Option::is_some) && has_voted(&state.boots[MEMBERS])
            }),
        ]
    }
}

#[test]
fn two_boots_of_one_disk_cannot_both_complete_a_majority() {
    let one = Twins { seats: 1, controllers_race: true, flaw: None };
    one.assert_safe();
    Twins { flaw: Some(Flaw::VotesIgnoreTenures), ..one }.assert_breaks(NOTHING_MISSED);
}

#[test]
fn a_twin_must_not_catch_up_from_a_superseded_boot() {
    let two = Twins { seats: 2, controllers_race: false, flaw: None };
    two.assert_safe();
    Twins { flaw: Some(Flaw::WitnessesIgnoreTenures), ..two }.assert_breaks(NOTHING_MISSED);
}
