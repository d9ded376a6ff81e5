//! Counts the coordinators' answers to one question. It does no I/O, so the model check drives it.
//!
//! This is Paxos with one addition. A coordinator can vote, restart with an old disk, and catch up
//! from others that have not voted yet; its vote is then forgotten everywhere but here. So once a
//! majority has voted, each is asked again, and only those that are still the same boot count. Any
//! that restarts after that will catch up from a set that includes one of the others.
//!
//! Two boots of one member could each complete a majority. So a vote does not count if another names a later
//! tenure of its seat. A [substitute's](Coordinators::is_substitute) vote counts only if all
//! members vote that are not declared lost.

use std::sync::Arc;

use ledgerline_protocol::{
    Ballot, ClusterState, Coordinators, Machine,
    messages::coordinator::{Answer, Proposal},
};

/// Coordinators are named by their place in the cluster state's list.
#[derive(Clone, Debug, PartialEq)]
pub struct Votes {
    ballot: Ballot,
    pub needed: usize,
    /// Whose substitutes are to be told apart, with the places of the members that are not declared lost.
    seats: Option<(Arc<ClusterState>, Vec<usize>)>,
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
    pub fn new(ballot: Ballot, known: &Arc<ClusterState>, lost: &[Machine]) -> Self {
        let (coordinators, members) = (&known.coordinators, &known.coordinators.members);
        let survivors = (0..members.len()).filter(|&place| !lost.contains(&members[place].machine));
        let seats = Some((known.clone(), survivors.collect()));
        Self { seats, ..Self::by_count(ballot, coordinators, coordinators.quorum(lost).1) }
    }

    /// For the model check, in which no machine outlives its disk.
    pub fn by_count(ballot: Ballot, coordinators: &Coordinators, needed: usize) -> Self {
        let votes = vec![None; coordinators.members.len()];
        Self { ballot, needed, seats: None, votes, rounds: Vec::new() }
    }

    /// Whether the votes of the members at these places decide.
    fn is_quorum(&self, places: &[usize]) -> bool {
        let places = Vec::from_iter(places.iter().copied().filter(|&it| !self.is_superseded(it)));
        let meets_all_others = |(known, survivors): &(Arc<ClusterState>, Vec<usize>)| {
            let is_whole = |&&place: &&usize| {
                self.votes[place]
                    .iter()
                    .any(|vote| !known.coordinators.is_substitute(place, vote.boot))
            };
            places.iter().filter(is_whole).count() >= known.coordinators.majority()
                || survivors.iter().all(|place| places.contains(place))
        };
        places.len() >= self.needed && self.seats.as_ref().is_none_or(meets_all_others)
    }

    fn is_superseded(&self, place: usize) -> bool {
        let Some(vote) = &self.votes[place] else { return false };
        self.votes.iter().flatten().any(|other| vote.is_superseded(place, &other.tenures))
    }

    pub fn on_vote(&mut self, member: usize, answer: Answer) -> Progress {
        if answer.promised > self.ballot {
            return Progress::Outbid(answer.promised);
        } else if !answer.caught_up {
            return Progress::Undecided;
        }
        self.votes[member] = Some(answer);
        let members: Vec<_> = (0..self.votes.len()).filter(|&m| self.votes[m].is_some()).collect();
        if !self.is_quorum(&members) {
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
        let places = Vec::from_iter((0..confirmed.len()).filter(|&it| confirmed[it] == Some(true)));
        if !self.is_quorum(&places) {
            return Progress::Undecided;
        }
        let held = places.iter().flat_map(|&it| &self.votes[it]).map(|vote| &vote.accepted);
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

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Address, BootId, NodeId, Process};

    use super::*;

    /// One letter for each member: it votes on its `o`wn disk or as a `s`ubstitute, is silent (`-`), or is `l`ost.
    fn is_carried(members: &str) -> bool {
        let (mut coordinators, mut lost) = (Coordinators::new(1, []), Vec::new());
        let mut boots = Vec::new();
        for (place, letter) in members.chars().enumerate() {
            let (disk, machine) = (NodeId(place as u64), Machine::new(format!("m{place}")));
            match letter {
                'o' => boots.push((place, BootId::new(disk, 1 << 20))),
                's' => boots.push((place, BootId::new(NodeId(100), 1 << 20))),
                'l' => lost.push(machine.clone()),
                _ => {}
            }
            let address = Address::new(format!("{machine}:1"));
            coordinators.members.push(Process { address, machine, boot: BootId::new(disk, 0) });
            coordinators.disks.push(disk);
        }
        let ballot = Ballot::default();
        let known = Arc::new(ClusterState::first(coordinators));
        let mut votes = Votes::new(ballot, &known, &lost);
        let accepted = Proposal { ballot, cluster_state: known };
        let answer = |boot| Answer {
            boot,
            caught_up: true,
            is_blank: false,
            promised: ballot,
            accepted: accepted.clone(),
            tenures: Vec::new(),
        };
        let mut progress = Progress::Undecided;
        boots.iter().for_each(|&(place, boot)| progress = votes.on_vote(place, answer(boot)));
        let Progress::AskAgain { round, .. } = progress else { return false };
        boots.iter().any(|&(place, boot)| {
            matches!(votes.on_confirmation(round, place, &answer(boot)), Progress::Carried(_))
        })
    }

    #[test]
    fn a_substitute_and_the_machine_that_it_replaced_cannot_both_complete_a_majority() {
        for members in ["ooo--", "oos-o", "oosss", "oossl", "oos", "oss", "ooos", "osl"] {
            assert!(is_carried(members), "{members}");
        }
        for members in ["--soo", "-ssoo", "l-soo", "oos-", "oo---"] {
            assert!(!is_carried(members), "{members}");
        }
    }
}
