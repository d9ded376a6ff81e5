//! Counts the coordinators' answers to one question. It does no I/O, so the model check drives it.
//!
//! This is Paxos with one addition. A coordinator can vote, restart with an old disk, and catch up
//! from others that have not voted yet; its vote is then forgotten everywhere but here. So once a
//! majority has voted, each is asked again, and only those that are still the same boot count. Any
//! that restarts after that will catch up from a set that includes one of the others.

use std::sync::Arc;

use ledgerline_protocol::{
    Ballot, ClusterState, Coordinators,
    messages::coordinator::{Answer, Proposal},
};

/// Coordinators are named by their place in the cluster state's list.
#[derive(Clone, Debug, PartialEq)]
pub struct Votes {
    ballot: Ballot,
    pub needed: usize,
    pub votes: Vec<Option<Answer>>,
    /// For each round of asking again, whether each that was asked has confirmed. A new round
    /// starts with each late vote, in case an early voter has died.
    pub rounds: Vec<Vec<Option<bool>>>,
}

#[derive(Debug)]
pub enum Progress {
    Undecided,
    /// Send `Inspect` to each of these, and hand their answers to [`Votes::on_confirmation`].
    AskAgain {
        round: usize,
        members: Vec<usize>,
    },
    /// A majority has voted and confirmed. This is the latest proposal that any of it held.
    Carried(Proposal),
    /// Some coordinator has promised this higher ballot.
    Outbid(Ballot),
}

impl Votes {
    /// `needed` is from [`Coordinators::quorum`].
    pub fn new(ballot: Ballot, coordinators: &Coordinators, needed: usize) -> Self {
        let votes = vec![None; coordinators.members.len()];
        Self { ballot, needed, votes, rounds: Vec::new() }
    }

    pub fn on_vote(&mut self, member: usize, answer: Answer) -> Progress {
        if answer.promised > self.ballot {
            return Progress::Outbid(answer.promised);
        } else if !answer.caught_up {
            return Progress::Undecided;
        }
        self.votes[member] = Some(answer);
        let members: Vec<_> = (0..self.votes.len()).filter(|&m| self.votes[m].is_some()).collect();
        if members.len() < self.needed {
            return Progress::Undecided;
        }
        self.rounds.push(self.votes.iter().map(|vote| vote.as_ref().map(|_| false)).collect());
        Progress::AskAgain { round: self.rounds.len() - 1, members }
    }

    pub fn on_confirmation(&mut self, round: usize, member: usize, answer: &Answer) -> Progress {
        if answer.promised > self.ballot {
            return Progress::Outbid(answer.promised);
        }
        let confirmed = &mut self.rounds[round];
        confirmed[member] = self.votes[member].as_ref().map(|vote| vote.boot == answer.boot);
        let votes = self.votes.iter().zip(&*confirmed).filter(|(_, said)| **said == Some(true));
        if votes.clone().count() < self.needed {
            return Progress::Undecided;
        }
        let held = votes.flat_map(|(vote, _)| vote).map(|vote| &vote.accepted);
        Progress::Carried(held.max_by_key(|held| held.rank()).expect("a majority").clone())
    }
}

/// What a new controller must have chosen before it does anything else, given the `latest`
/// proposal among its promises: that may be on a minority only, and so might still be undone.
///
/// It is proposed again unchanged. If it names new coordinators and was in fact chosen, every later
/// revision is theirs to choose.
pub fn unfinished(known: &ClusterState, latest: Proposal) -> Option<Arc<ClusterState>> {
    (latest.cluster_state.revision > known.revision).then_some(latest.cluster_state)
}
