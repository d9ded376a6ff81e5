//! The model's state, and which states it takes for the same.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use ledgerline_controller::paxos::votes::Votes;
use ledgerline_coordinator::acceptor::Acceptor;
use ledgerline_protocol::{
    BootId, ClusterState, Machine, NodeId,
    messages::coordinator::{Answer, Proposal, Question},
};

const BOOTS_MAX: u64 = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub nodes: Vec<Node>,
    /// The controllers' terms, in the order of their ballots.
    pub terms: Vec<Term>,
    /// The cluster states that some controller has announced as chosen, by revision.
    pub chosen: Vec<Arc<ClusterState>>,
    pub restarts_left: u8,
    pub bad_disks_left: u8,
    pub moves_left: u8,
    pub power_cut_left: bool,
    /// Destroyed, and declared so. They are the last nodes.
    pub lost: Vec<Machine>,
    /// See [`Register::miniature`](super::Register).
    pub miniature: bool,
    /// Whether the nodes are interchangeable.
    pub symmetric: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub restarts: u8,
    /// Changes when the node comes back empty.
    pub disk: NodeId,
    pub acceptor: Option<Acceptor>,
    /// The answers so far to its catching up.
    pub heard: Vec<(usize, Answer)>,
    /// A disk of its that is at another address, and what that answers.
    pub moved: Option<(Origin, NodeId, Answer)>,
    /// Nothing answers at its address.
    pub is_gone: bool,
}

/// What becomes of a node whose disk turns up at another address.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Origin {
    /// The disk has moved. That is no fault.
    Gone,
    /// It was copied, and the node is heard wherever the copy is. That is no fault either.
    Answers,
    /// It was copied, and the copy may be heard in the node's place. That is an old disk.
    MayBeSilent,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Term {
    /// The questions asked, each with the chosen cluster state that names its register.
    pub asked: Vec<(Arc<ClusterState>, Question)>,
    /// The votes on the last question, until that is carried.
    pub votes: Option<Votes>,
}

pub fn boot_id(node: usize, restarts: u8) -> BootId {
    BootId(node as u64 * BOOTS_MAX + u64::from(restarts))
}

pub fn member_place(cluster_state: &ClusterState, node: usize) -> Option<usize> {
    cluster_state
        .coordinators
        .members
        .iter()
        .position(|member| member.boot.0 / BOOTS_MAX == node as u64)
}

pub fn member_node(cluster_state: &ClusterState, place: usize) -> usize {
    (cluster_state.coordinators.members[place].boot.0 / BOOTS_MAX) as usize
}

/// A bit for each term whose change the cluster state includes.
pub fn changes(cluster_state: &ClusterState) -> u32 {
    cluster_state.configuration.proxies.unwrap_or(0)
}

impl State {
    pub fn announce(&mut self, cluster_state: Arc<ClusterState>) {
        if !self.chosen.contains(&cluster_state) {
            self.chosen.push(cluster_state);
            self.chosen
                .sort_by_key(|cluster_state| (cluster_state.revision, changes(cluster_state)));
        }
    }

    /// All that bears on the future and concerns this node alone.
    fn digest(&self, node: usize) -> u64 {
        let Node { restarts, disk, acceptor, heard, moved, is_gone } = &self.nodes[node];
        let register = acceptor.as_ref().map(|Acceptor { caught_up, register, .. }| {
            let appointment = record_digest(&register.appointment);
            let votes = (register.promised.round, proposal_digest(&register.accepted));
            (caught_up, register.is_blank, appointment, votes)
        });
        // Catching up takes the greatest of the answers, whoever gave it.
        let answers = || heard.iter().map(|(_, answer)| answer);
        let promised = answers().map(|answer| answer.promised.round).max();
        let accepted = answers().map(|answer| &answer.accepted).max_by_key(|a| a.rank());
        let voters = answers().filter(|answer| answer.caught_up).count();
        let blanks = answers().filter(|answer| answer.is_blank).count();
        let mut hasher = hasher();
        // A boot matters only if it may be named in a cluster state, and otherwise by being a vote's or
        // not.
        let named = (!self.symmetric).then_some((restarts, disk));
        (named, register, promised, accepted.map(proposal_digest), voters, blanks)
            .hash(&mut hasher);
        let moved = moved.as_ref().map(|(origin, disk, answer)| {
            let is_appointed = disk.0 % BOOTS_MAX == 0;
            (origin, is_appointed, answer.promised.round, proposal_digest(&answer.accepted))
        });
        (moved, is_gone, self.moves_left > 0 && disk.0 % BOOTS_MAX == 0).hash(&mut hasher);

        for Term { asked, votes } in &self.terms {
            let (Some(votes), Some((known, question))) = (votes, asked.last()) else { continue };
            let Some(place) = member_place(known, node) else { continue };
            // What a voter had accepted matters only in a promise.
            let is_promise = matches!(question, Question::Prepare(_));
            let vote = votes.votes[place].as_ref().map(|vote| {
                (
                    vote.boot == boot_id(node, *restarts),
                    is_promise.then(|| proposal_digest(&vote.accepted)),
                )
            });
            vote.hash(&mut hasher);
            votes.rounds.iter().for_each(|round| round[place].hash(&mut hasher));
        }
        hasher.finish()
    }
}

/// The checker tells states apart by this alone. Taking the nodes in the order of their digests
/// makes most states that differ only in the nodes' names the same.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut nodes: Vec<_> = (0..self.nodes.len()).map(|n| (self.digest(n), n)).collect();
        if self.symmetric {
            nodes.sort_unstable();
        }
        for &(digest, node) in &nodes {
            let has_heard = |other| self.nodes[node].heard.iter().any(|(from, _)| *from == other);
            let heard = nodes.iter().fold(0u8, |bits, (_, n)| bits << 1 | u8::from(has_heard(*n)));
            (digest, heard).hash(hasher);
        }
        for Term { asked, votes } in &self.terms {
            (asked.len(), votes.as_ref().map(|votes| (votes.needed, votes.rounds.len())))
                .hash(hasher);
            for (known, question) in asked {
                record_digest(known).hash(hasher);
                if let Question::Accept(proposal) = question {
                    proposal_digest(proposal).hash(hasher);
                }
            }
        }
        self.chosen.iter().for_each(|cluster_state| record_digest(cluster_state).hash(hasher));
        (
            self.restarts_left,
            self.bad_disks_left,
            self.moves_left,
            self.power_cut_left,
            self.lost.len(),
        )
            .hash(hasher);
    }
}

fn hasher() -> impl Hasher {
    std::hash::DefaultHasher::new()
}

/// Packs all that differs between the model's cluster states.
fn record_digest(cluster_state: &ClusterState) -> u32 {
    let restarts =
        cluster_state.coordinators.members.iter().map(|member| member.boot.0 % BOOTS_MAX);
    let digits =
        [cluster_state.revision, cluster_state.coordinators.epoch, changes(cluster_state).into()];
    digits.into_iter().chain(restarts).fold(0, |packed, digit| packed * 8 + digit as u32)
}

fn proposal_digest(proposal: &Proposal) -> u32 {
    record_digest(&proposal.cluster_state) * 8 + proposal.ballot.round as u32
}
