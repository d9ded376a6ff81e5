//! One coordinator's part in choosing cluster states: a Paxos acceptor whose disk may have gone back in
//! time.
//!
//! Paxos needs acceptors never to forget. A node cannot tell that its disk is old, so no restarted
//! acceptor trusts its own. It votes again only after it has *caught up*, by hearing from
//!
//! - a majority made of caught-up others, which meets every majority that it was ever part of, or
//! - every other member, if fewer than three of all are *blank* or declared lost. A chosen cluster state
//!   was on three disks, and at most two go bad. An old disk cannot be told from a good one, but an
//!   empty one can, and with three of those nothing is proved: see `ledgerline force-recover`. A blank one may also
//!   have been retired, so the [coordinator](super::Coordinator::confirm_start) counts on it only on an operator's word.
//!
//! Disks heal, so only those that are bad at one moment count. Every member must therefore answer twice in one
//! boot, the second time after all have answered once. Between those rounds they all had the disks that answer.
//!
//! A member that is silent may be heard at another address, to which its disk has *moved*. That may be
//! a copy, while the member goes on voting. So a moved disk never votes, answers only for the member
//! that was appointed with it, and counts among the fewer than three as a lost one does.
//!
//! That still lets a vote be counted after its voter has forgotten it, if the others had not voted
//! yet when it caught up. The controller closes that hole by asking twice: see `controller/src/paxos/votes.rs`.
//!
//! Each epoch has its own register. The last cluster state chosen in it names the next epoch's members by
//! boot id. Those boots cannot have forgotten anything of that epoch, so they start caught up.

use std::sync::Arc;

use ledgerline_protocol::{
    Ballot, BootId, ClusterState, Coordinators, Machine, NodeId,
    limits::COPIES,
    messages::coordinator::{Answer, Proposal, Question, Tenure},
};

/// What must be durable before it shows in an answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Register {
    /// A chosen cluster state that names this epoch's members.
    pub appointment: Arc<ClusterState>,
    pub promised: Ballot,
    pub accepted: Proposal,
    /// The node's disk is not the one that was appointed, and has not caught up since. This is
    /// stored, or an empty disk would pass for a good one after one more restart.
    pub is_blank: bool,
    /// The highest known claim to each seat: see [`super::tenure`].
    pub tenures: Vec<Tenure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor {
    pub boot: BootId,
    pub caught_up: bool,
    pub register: Register,
}

impl Acceptor {
    /// The acceptor of a member that has no register yet for the epoch of the chosen
    /// `cluster_state`.
    pub fn appointed(cluster_state: Arc<ClusterState>, boot: BootId, disk: NodeId) -> Self {
        let caught_up = cluster_state.coordinators.members.iter().any(|member| member.boot == boot);
        let accepted = Proposal { ballot: Ballot::default(), cluster_state: cluster_state.clone() };
        let is_blank = !cluster_state.coordinators.disks.contains(&disk);
        let register = Register {
            tenures: vec![Tenure::default(); cluster_state.coordinators.members.len()],
            appointment: cluster_state,
            promised: Ballot::default(),
            accepted,
            is_blank,
        };
        Self { boot, caught_up, register }
    }

    pub fn restarted(register: Register, boot: BootId) -> Self {
        Self { boot, caught_up: false, register }
    }

    pub fn coordinators(&self) -> &Coordinators {
        &self.register.appointment.coordinators
    }

    pub fn answer(&mut self, question: &Question) -> Answer {
        let Register { promised, accepted, is_blank, tenures, .. } = &mut self.register;
        match question {
            _ if !self.caught_up => {}
            Question::Prepare(ballot) => *promised = (*ballot).max(*promised),
            Question::Accept(proposal) if proposal.ballot >= *promised => {
                *promised = proposal.ballot;
                if proposal.rank() > accepted.rank() {
                    *accepted = proposal.clone();
                }
            }
            Question::Accept(_) | Question::Inspect | Question::PreVote => {}
        }
        assert!(accepted.ballot <= *promised, "accepted a ballot without promising it");
        let (promised, accepted) = (*promised, accepted.clone());
        Answer {
            boot: self.boot,
            caught_up: self.caught_up,
            is_blank: *is_blank,
            promised,
            accepted,
            tenures: tenures.clone(),
        }
    }

    /// Like [`Self::catch_up`], but without a majority of voters, only boots count that were `heard` before
    /// these answers were asked for. Returns the boots to pass next time, if asking again is all that is needed.
    pub fn catch_up_if_confirmed(
        &mut self,
        heard: &[BootId],
        answers: &[Answer],
        silent: &[usize],
        lost: &[Machine],
        moved: &[(NodeId, Answer)],
    ) -> Option<Vec<BootId>> {
        let mut next = self.clone();
        next.catch_up(answers, silent, lost, moved);
        let boots = answers.iter().chain(moved.iter().map(|it| &it.1)).map(|it| it.boot);
        let has_voters =
            answers.iter().filter(|it| it.caught_up).count() >= self.coordinators().majority();
        if next.caught_up && !has_voters && !boots.clone().all(|it| heard.contains(&it)) {
            return Some(boots.collect());
        }
        *self = next;
        None
    }

    /// Catches up if `answers` suffice. They must come from different other members, all asked
    /// since this boot, and `silent` has the places of the rest. Each of those must be among the
    /// machines declared `lost`, or the disks that have `moved`, unless a majority can vote.
    pub fn catch_up(
        &mut self,
        answers: &[Answer],
        silent: &[usize],
        lost: &[Machine],
        moved: &[(NodeId, Answer)],
    ) {
        let coordinators = self.coordinators();
        let others = coordinators.members.len() - 1;
        assert_eq!(answers.len() + silent.len(), others, "a member was counted twice");
        let found = |&place: &usize| {
            let own = moved.iter().find(|(disk, _)| coordinators.place_of(*disk) == Some(place));
            own.map(|(_, answer)| answer)
        };
        let voters = answers.iter().filter(|answer| answer.caught_up).count();
        let is_lost = |&place: &usize| lost.contains(&coordinators.members[place].machine);
        let all_answered = silent.iter().all(|place| is_lost(place) || found(place).is_some());
        let blank = answers.iter().filter(|answer| answer.is_blank).count();
        let has_witness = usize::from(self.register.is_blank) + blank + silent.len() < COPIES;
        if voters < coordinators.majority() && !(all_answered && has_witness) {
            return;
        }
        let answers = Vec::from_iter(answers.iter().chain(silent.iter().filter_map(found)));
        let Register { promised, accepted, .. } = &mut self.register;
        for answer in answers {
            *promised = answer.promised.max(*promised);
            if answer.accepted.rank() > accepted.rank() {
                *accepted = answer.accepted.clone();
            }
        }
        self.register.is_blank = false;
        self.caught_up = true;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Address, Process};

    use super::*;

    /// Members 0, 1 and 2 of five have chosen a ballot. They get old disks in turn, and never three at once.
    #[test]
    fn a_third_old_disk_during_a_catch_up_loses_nothing_if_the_second_has_healed() {
        let member = |it: u64| Process {
            address: Address::new(format!("m{it}:1")),
            machine: Machine::new(format!("m{it}")),
            boot: BootId(it),
        };
        let (members, disks) = (0..5).map(|it| (member(it), NodeId(it))).unzip();
        let first = Arc::new(ClusterState::first(Coordinators { epoch: 1, members, disks }));
        let appointed = |it| Acceptor::appointed(first.clone(), BootId(it), NodeId(it));
        let old = |it| Acceptor::restarted(appointed(it).register, BootId(10 + it));
        let ask = |all: &mut [Acceptor], places: &[usize]| {
            Vec::from_iter(places.iter().map(|it| all[*it].answer(&Question::Inspect)))
        };
        let (mut all, ballot) =
            ([0, 1, 2, 3, 4].map(appointed), Ballot { round: 1, boot: BootId(0) });
        all[2].answer(&Question::Accept(Proposal { ballot, cluster_state: first.clone() }));
        (all[0], all[1]) = (old(0), old(1));

        let mut answers = ask(&mut all, &[1, 3, 4]);
        let voters = ask(&mut all, &[2, 3, 4]);
        all[1].catch_up_if_confirmed(&[], &voters, &[0], &[], &[]);
        all[2] = old(2);
        answers.extend(ask(&mut all, &[2]));
        if let Some(heard) = all[0].catch_up_if_confirmed(&[], &answers, &[], &[], &[]) {
            let answers = ask(&mut all, &[1, 2, 3, 4]);
            all[0].catch_up_if_confirmed(&heard, &answers, &[], &[], &[]);
        }
        assert!(all[0].caught_up);
        assert_eq!(
            all[0].register.accepted.ballot, ballot,
            "a voter has forgotten what was chosen"
        );
    }
}
