//! The coordinators' register: the shipped [`Acceptor`] and [`Votes`], under racing controllers,
//! restarts, old and empty disks, a power cut, disks that move or are copied, a stale name, and a change of coordinators.
//!
//! Each controller serves one term: it takes over the register, and then tries to make one change.
//! A question may be lost or late. An answer that arrives does so at once, because a late one looks
//! to everybody like a slow controller. Refusals (loyal, superseded) count as lost questions.
//!
//! Larger clusters can be explored only without [`Register::stragglers`] and
//! [`Register::slow_catch_up`], which add the interleavings least likely to matter.

mod state;
mod tests;

use std::sync::Arc;

use ledgerline_controller::paxos::votes::{self, Progress, Votes};
use ledgerline_coordinator::acceptor::Acceptor;
use ledgerline_protocol::{
    Ballot, BootId, ClusterState, Coordinators, NodeId,
    messages::coordinator::{Answer, Proposal, Question},
};
use stateright::{Model, Property};

use self::state::{Node, Origin, State, Term, boot_id, changes, member_node, member_place};
use super::{Checkable, first_cluster_state, process};

const ONE_HISTORY: &str = "each chosen cluster state extends those of lower revision";

#[derive(Clone, Copy, Default)]
struct Register {
    members: usize,
    /// Two of three are a quorum, which the shipped rule forbids. That makes three a miniature of
    /// five, with one bad disk standing for two, and small enough to explore much further.
    miniature: bool,
    terms: usize,
    /// The first controller has taken over before anything else happens.
    incumbent: bool,
    /// The first controller's change replaces node 0 by a new node.
    replacement: bool,
    /// Any question ever sent may arrive, again and again, with its answer lost; votes count even
    /// after the majority's; and the second asking takes time. Otherwise it happens at once, which
    /// is when it is likeliest to confirm a vote that is about to be forgotten.
    stragglers: bool,
    /// A restarted coordinator hears from the others one by one, and not all in one step.
    slow_catch_up: bool,
    restarts: u8,
    /// How many of the restarts come with an old or empty disk.
    bad_disks: u8,
    /// No bad disk is old. The acceptors can see such disks, so any number of them must be safe.
    only_empty_disks: bool,
    /// Every node may restart at once. This does not count against `restarts`.
    power_cut: bool,
    /// The last two nodes may be destroyed, and then declared lost.
    two_lost: bool,
    /// How many disks, or copies of them, turn up at other addresses.
    moves: u8,
    /// For the last controller and the last node, node 1 is at node 0's address too.
    stale_name: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A restarted coordinator trusts its disk.
    NoCatchUp,
    /// Any majority will do to catch up from, even of others that have restarted too.
    CatchUpFromAnyone,
    PromisesAskedOnce,
    AcceptsAskedOnce,
    /// A new controller uses the latest proposal that it finds, without having it chosen.
    ActsOnUnchosen,
    /// A new controller gives that proposal the next revision.
    RenumbersUnfinished,
    /// A member with no register takes itself for newly appointed, whatever its boot.
    AnyBootIsAppointed,
    /// It is enough that all members answer, however many have empty disks.
    BlanksAreWitnesses,
    /// A member does not remember over a restart that its disk was empty.
    BlankUntilRestart,
    /// A disk at another address answers for any member that is silent.
    MovedDiskIsAnyMember,
    /// A node answers a controller that has dialled another's address.
    VotesAtAnyAddress,
    /// Likewise for a coordinator that catches up.
    WitnessAtAnyAddress,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A controller that knows the `known`th chosen cluster state stands for election.
    Stand {
        term: usize,
        known: usize,
    },
    /// A term's `question`th question reaches a node, whose answer is lost.
    Deliver {
        term: usize,
        question: usize,
        node: usize,
    },
    /// A controller's latest question reaches a node, whose answer is counted.
    Vote {
        term: usize,
        node: usize,
    },
    Confirm {
        term: usize,
        round: usize,
        node: usize,
    },
    /// `from` has a bit for each node that answers.
    CatchUp {
        node: usize,
        from: u8,
    },
    Restart {
        node: usize,
    },
    /// A node restarts with nothing on its disk, and hears first of the `known`th chosen cluster
    /// state.
    RestartEmpty {
        node: usize,
        known: usize,
    },
    /// A node restarts with its disk as it might have been just after that question.
    RestartOld {
        node: usize,
        term: usize,
        question: usize,
    },
    /// A node's disk, as it is now, can from now on be asked at another address.
    Move {
        node: usize,
        origin: Origin,
    },
    PowerCut,
    LoseTwo,
}

impl Checkable for Register {}

impl Model for Register {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = (0..self.members).map(|node| process(node, boot_id(node, 0))).collect();
        let cluster_state = Arc::new(first_cluster_state(members));
        let node = |node| Node {
            restarts: 0,
            disk: NodeId(boot_id(node, 0).0),
            acceptor: (node < self.members).then(|| {
                Acceptor::appointed(
                    cluster_state.clone(),
                    boot_id(node, 0),
                    NodeId(boot_id(node, 0).0),
                )
            }),
            heard: Vec::new(),
            moved: None,
            is_gone: false,
        };
        let mut state = State {
            nodes: (0..self.members + usize::from(self.replacement)).map(node).collect(),
            terms: vec![Term::default(); self.terms],
            chosen: vec![cluster_state],
            restarts_left: self.restarts,
            bad_disks_left: self.bad_disks,
            moves_left: self.moves,
            power_cut_left: self.power_cut,
            lost: Vec::new(),
            miniature: self.miniature,
            symmetric: !self.replacement && !self.two_lost && !self.stale_name,
        };
        if self.incumbent {
            let majority = 0..self.members / 2 + 1;
            let votes = majority.map(|node| Action::Vote { term: 0, node });
            let rest = (0..self.members).map(|node| Action::Deliver { term: 0, question: 0, node });
            let stand = [Action::Stand { term: 0, known: 0 }];
            for action in stand.into_iter().chain(votes).chain(rest) {
                Self { stragglers: false, ..*self }.apply(&mut state, action);
            }
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let chosen = 0..state.chosen.len();
        for (term, _) in state.terms.iter().enumerate().filter(|(_, term)| term.asked.is_empty()) {
            actions.extend(chosen.clone().map(|known| Action::Stand { term, known }));
        }
        for node in 0..state.nodes.len() - state.lost.len() {
            self.questions(state, node, actions);
            self.restarts(state, node, actions);
            let Node { acceptor, heard, moved, .. } = &state.nodes[node];
            if state.moves_left > 0 && moved.is_none() && acceptor.is_some() {
                let bad = (state.bad_disks_left > 0).then_some(Origin::MayBeSilent);
                let origins = [Origin::Gone, Origin::Answers].into_iter().chain(bad);
                actions.extend(origins.map(|origin| Action::Move { node, origin }));
            }
            if acceptor.as_ref().is_some_and(|acceptor| !acceptor.caught_up) {
                let done = heard.iter().fold(1 << node, |done, (from, _)| done | 1 << from);
                let size = |from: &u8| match self.slow_catch_up {
                    true => from.count_ones() == 1,
                    false => from.count_ones() as usize + state.lost.len() >= self.members / 2,
                };
                let alive = state.nodes.len() - state.lost.len();
                let sets = (1..1 << alive).filter(|from| from & done == 0).filter(size);
                actions.extend(sets.map(|from| Action::CatchUp { node, from }));
            }
        }
        actions.extend(state.power_cut_left.then_some(Action::PowerCut));
        actions.extend((self.two_lost && state.lost.is_empty()).then_some(Action::LoseTwo));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply(&mut state, action).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HISTORY, |_, state: &State| {
                let extends = |new: &ClusterState, old: &ClusterState| {
                    new.revision > old.revision && changes(new) & changes(old) == changes(old)
                };
                let mut pairs = state.chosen.iter().zip(&state.chosen[1..]);
                pairs.all(|(old, new)| extends(new, old))
            }),
            Property::sometimes(
                "every change is chosen, after every fault",
                |model: &Self, state: &State| {
                    let last = state.chosen.last().expect("the first cluster state");
                    let all_vote =
                        state.nodes.iter().flat_map(|n| &n.acceptor).all(|a| a.caught_up);
                    (changes(last).count_ones() as usize == model.terms && all_vote)
                        && (state.restarts_left, state.bad_disks_left, state.moves_left)
                            == (0, 0, 0)
                        && !state.power_cut_left
                        && state.lost.is_empty() != model.two_lost
                },
            ),
        ]
    }
}

impl Register {
    fn questions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        for (term, Term { asked, votes }) in state.terms.iter().enumerate() {
            let questions = (0..asked.len()).filter(|_| self.stragglers);
            actions.extend(questions.map(|question| Action::Deliver { term, question, node }));
            let (Some(votes), Some((known, _))) = (votes, asked.last()) else { continue };
            let Some(place) = member_place(known, node) else { continue };
            if votes.votes[place].is_some() {
                let open = |&round: &usize| votes.rounds[round][place] == Some(false);
                let open = (0..votes.rounds.len()).filter(|_| self.stragglers).filter(open);
                actions.extend(open.map(|round| Action::Confirm { term, round, node }));
            } else if self.stragglers || votes.rounds.is_empty() {
                actions.push(Action::Vote { term, node });
            }
        }
    }

    fn restarts(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        if state.nodes[node].is_gone && state.bad_disks_left > 0 {
            // Another node takes its address.
            actions.push(Action::RestartEmpty { node, known: 0 });
        }
        let Some(acceptor) = &state.nodes[node].acceptor else { return };
        if state.restarts_left > state.bad_disks_left {
            actions.push(Action::Restart { node });
        }
        if state.bad_disks_left == 0 {
            return;
        }
        actions.extend((0..state.chosen.len()).map(|known| Action::RestartEmpty { node, known }));
        if self.only_empty_disks {
            return;
        }
        let now = (acceptor.coordinators().epoch, acceptor.register.accepted.rank());
        for (term, Term { asked, .. }) in state.terms.iter().enumerate() {
            for (question, (known, asked)) in asked.iter().enumerate() {
                if let Question::Accept(old) = asked
                    && (known.coordinators.epoch, old.rank()) < now
                {
                    actions.push(Action::RestartOld { node, term, question });
                }
            }
        }
    }

    /// `None` if the action leads nowhere new.
    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Stand { term, known } => {
                let known = state.chosen[known].clone();
                ask(state, term, known, Question::Prepare(ballot(term)));
            }
            Action::Deliver { term, question, node } => {
                let (known, question) = state.terms[term].asked[question].clone();
                self.consult(state, node, &known, &question)?;
            }
            Action::Vote { term, node } => {
                let (known, question) = state.terms[term].asked.last()?.clone();
                let reached = self.dial_as_controller(term, node)?;
                let answer = self.consult(state, reached, &known, &question)?;
                let votes = state.terms[term].votes.as_mut()?;
                let mut progress = votes.on_vote(member_place(&known, node)?, answer);
                if self.flaw == Some(asked_once(&question)) {
                    progress = confirm_without_asking(votes, progress);
                }
                if let (Progress::AskAgain { round, members }, false) = (&progress, self.stragglers)
                {
                    for node in members.iter().map(|&place| member_node(&known, place)) {
                        self.apply(state, Action::Confirm { term, round: *round, node });
                    }
                    // A round that fails leaves the controller as good as silent.
                    let carried =
                        state.terms[term].votes.as_ref().is_none_or(|t| t.rounds.is_empty());
                    return carried.then_some(());
                }
                self.advance(state, term, progress)?;
            }
            Action::Confirm { term, round, node } => {
                let known = state.terms[term].asked.last()?.0.clone();
                let reached = self.dial_as_controller(term, node)?;
                let answer = self.consult(state, reached, &known, &Question::Inspect)?;
                let votes = state.terms[term].votes.as_mut()?;
                let progress = votes.on_confirmation(round, member_place(&known, node)?, &answer);
                self.advance(state, term, progress)?;
            }
            Action::CatchUp { node, from } => {
                for from in (0..state.nodes.len()).filter(|other| from & 1 << other != 0) {
                    self.catch_up(state, node, from)?;
                }
                (self.slow_catch_up || state.nodes[node].heard.is_empty()).then_some(())?;
            }
            Action::Restart { node } => {
                state.restarts_left -= 1;
                self.restart(state, node);
            }
            Action::RestartEmpty { node, known } => {
                let known = state.chosen[known].clone();
                self.lose_disk(state, node);
                state.nodes[node].is_gone = false;
                state.nodes[node].disk = NodeId(boot_id(node, state.nodes[node].restarts).0);
                self.consult(state, node, &known, &Question::Inspect)?;
            }
            Action::RestartOld { node, term, question } => {
                let (known, question) = state.terms[term].asked[question].clone();
                member_place(&known, node)?;
                self.lose_disk(state, node);
                let boot = boot_id(node, state.nodes[node].restarts);
                let disk = known.coordinators.disks[0];
                let mut old =
                    Acceptor { caught_up: true, ..Acceptor::appointed(known, boot, disk) };
                old.answer(&question);
                old.caught_up = self.flaw == Some(Flaw::NoCatchUp);
                state.nodes[node].acceptor = Some(old);
            }
            Action::Move { node, origin } => {
                let this = &mut state.nodes[node];
                let register = this.acceptor.as_ref()?.register.clone();
                let answer =
                    Acceptor::restarted(register, BootId(u64::MAX)).answer(&Question::Inspect);
                this.moved = Some((origin, this.disk, answer));
                state.moves_left -= 1;
                match origin {
                    Origin::Gone => {
                        (this.is_gone, this.acceptor, this.heard) = (true, None, Vec::new())
                    }
                    Origin::Answers => {}
                    Origin::MayBeSilent => {
                        state.restarts_left -= 1;
                        state.bad_disks_left -= 1;
                    }
                }
            }
            Action::LoseTwo => {
                for node in self.members - 2..self.members {
                    state.nodes[node].acceptor = None;
                    state.lost.push(process(node, BootId(0)).machine);
                }
            }
            Action::PowerCut => {
                state.power_cut_left = false;
                (0..state.nodes.len()).for_each(|node| self.restart(state, node));
            }
        }
        Some(())
    }

    fn dial_as_controller(&self, term: usize, addressee: usize) -> Option<usize> {
        self.dial(term + 1 == self.terms, addressee, Flaw::VotesAtAnyAddress)
    }

    /// What the RPC layer does: returns the node that takes a question for `addressee`, if any does.
    fn dial(&self, may_be_stale: bool, addressee: usize, flaw: Flaw) -> Option<usize> {
        let reached = if self.stale_name && may_be_stale && addressee == 0 { 1 } else { addressee };
        (reached == addressee || self.flaw == Some(flaw)).then_some(reached)
    }

    /// What the coordinator does around its acceptor.
    fn consult(
        &self,
        state: &mut State,
        node: usize,
        known: &Arc<ClusterState>,
        question: &Question,
    ) -> Option<Answer> {
        member_place(known, node).filter(|_| !state.nodes[node].is_gone)?;
        let (epoch, this) = (known.coordinators.epoch, &mut state.nodes[node]);
        if this.acceptor.as_ref().is_none_or(|old| old.coordinators().epoch < epoch) {
            let mut new =
                Acceptor::appointed(known.clone(), boot_id(node, this.restarts), this.disk);
            new.register.is_blank &= self.flaw != Some(Flaw::BlanksAreWitnesses);
            new.caught_up |= matches!(self.flaw, Some(Flaw::NoCatchUp | Flaw::AnyBootIsAppointed));
            (this.acceptor, this.heard) = (Some(new), Vec::new());
        }
        let acceptor = this.acceptor.as_mut().filter(|a| a.coordinators().epoch == epoch)?;
        Some(acceptor.answer(question))
    }

    fn catch_up(&self, state: &mut State, node: usize, from: usize) -> Option<()> {
        let behind = state.nodes[node].acceptor.as_ref().filter(|own| !own.caught_up)?;
        let known = behind.register.appointment.clone();
        let reached = self.dial(node + 1 == self.members, from, Flaw::WitnessAtAnyAddress)?;
        let mut answer = self.consult(state, reached, &known, &Question::Inspect)?;
        answer.caught_up |= self.flaw == Some(Flaw::CatchUpFromAnyone);
        state.nodes[node].heard.push((from, answer));
        let heard = &state.nodes[node].heard;
        let is_silent = |other| other != node && heard.iter().all(|(from, _)| *from != other);
        let answers = Vec::from_iter(heard.iter().map(|(_, answer)| answer.clone()));
        let mut silent = Vec::from_iter(0..self.members);
        silent.retain(|&place| is_silent(member_node(&known, place)));
        let mut moved = Vec::new();
        for (other, Node { moved: found, .. }) in state.nodes.iter().enumerate() {
            match found {
                Some((Origin::Answers, ..)) if is_silent(other) => {}
                Some((_, _, answer)) if self.flaw == Some(Flaw::MovedDiskIsAnyMember) => {
                    moved.extend(known.coordinators.disks.iter().map(|&it| (it, answer.clone())))
                }
                Some((_, disk, answer)) => moved.push((*disk, answer.clone())),
                None => {}
            }
        }
        let Node { acceptor, heard, .. } = &mut state.nodes[node];
        let acceptor = acceptor.as_mut()?;
        acceptor.catch_up(&answers, &silent, &state.lost, &moved);
        if acceptor.caught_up {
            heard.clear();
        }
        Some(())
    }

    fn restart(&self, state: &mut State, node: usize) {
        let Node { restarts, acceptor, heard, .. } = &mut state.nodes[node];
        *restarts += 1;
        heard.clear();
        *acceptor = acceptor.take().map(|old| {
            let mut new = Acceptor::restarted(old.register, boot_id(node, *restarts));
            new.caught_up |= self.flaw == Some(Flaw::NoCatchUp);
            new.register.is_blank &= self.flaw != Some(Flaw::BlankUntilRestart);
            new
        });
    }

    fn lose_disk(&self, state: &mut State, node: usize) {
        state.restarts_left -= 1;
        state.bad_disks_left -= 1;
        state.nodes[node].acceptor = None;
        self.restart(state, node);
    }

    /// What `Proposer::take_over` and then the controller do when a question is carried.
    fn advance(&self, state: &mut State, term: usize, progress: Progress) -> Option<()> {
        let latest = match progress {
            Progress::Undecided | Progress::AskAgain { .. } => return Some(()),
            // A controller that gives up is one that stays silent.
            Progress::Outbid(_) => return None,
            Progress::Carried(latest) => latest,
        };
        let (known, question) = state.terms[term].asked.last()?.clone();
        let chosen = match (question, self.flaw) {
            (Question::Accept(proposal), _) => proposal.cluster_state,
            (_, Some(Flaw::ActsOnUnchosen)) => latest.cluster_state,
            _ => match votes::unfinished(&known, latest) {
                None => known.clone(),
                Some(mut cluster_state) => {
                    if self.flaw == Some(Flaw::RenumbersUnfinished) {
                        Arc::make_mut(&mut cluster_state).revision += 1;
                    }
                    propose(state, term, known, cluster_state);
                    return Some(());
                }
            },
        };
        state.announce(chosen.clone());
        state.terms[term].votes = None;
        let closed = chosen.coordinators.epoch > known.coordinators.epoch;
        if !closed && changes(&chosen) & 1 << term == 0 {
            let change = self.change(state, term, &chosen);
            propose(state, term, chosen, Arc::new(change));
        }
        Some(())
    }

    fn change(&self, state: &State, term: usize, old: &ClusterState) -> ClusterState {
        let mut new = ClusterState { revision: old.revision + 1, ..old.clone() };
        new.configuration.proxies = Some(changes(old) | 1 << term);
        if self.replacement && term == 0 {
            let current = |node: usize| process(node, boot_id(node, state.nodes[node].restarts));
            let members = (1..=self.members).map(current).collect();
            let disks = (1..=self.members).map(|node| state.nodes[node].disk).collect();
            new.coordinators = Coordinators { epoch: 1, members, disks };
        }
        new
    }
}

fn ballot(term: usize) -> Ballot {
    Ballot { round: term as u64 + 1, boot: BootId(0) }
}

fn propose(
    state: &mut State,
    term: usize,
    known: Arc<ClusterState>,
    cluster_state: Arc<ClusterState>,
) {
    ask(state, term, known, Question::Accept(Proposal { ballot: ballot(term), cluster_state }));
}

fn ask(state: &mut State, term: usize, known: Arc<ClusterState>, question: Question) {
    let needed = match state.miniature {
        true => known.coordinators.majority(),
        false => known.coordinators.quorum(&state.lost).1,
    };
    state.terms[term].votes = Some(Votes::by_count(ballot(term), &known.coordinators, needed));
    state.terms[term].asked.push((known, question));
}

fn asked_once(question: &Question) -> Flaw {
    match question {
        Question::Prepare(_) => Flaw::PromisesAskedOnce,
        _ => Flaw::AcceptsAskedOnce,
    }
}

fn confirm_without_asking(votes: &mut Votes, progress: Progress) -> Progress {
    let Progress::AskAgain { round, members } = progress else { return progress };
    let confirm = |member: usize| {
        let vote = votes.votes[member].clone().expect("only voters are asked again");
        votes.on_confirmation(round, member, &vote)
    };
    members.into_iter().map(confirm).fold(Progress::Undecided, |_, last| last)
}
