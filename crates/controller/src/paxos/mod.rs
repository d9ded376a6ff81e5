//! Paxos, the proposer's side: `ledgerline_coordinator` has the acceptors. The rules are in [`votes`]; this gives them
//! a network.

pub mod votes;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use ledgerline_host::Host;
use ledgerline_protocol::{
    Ballot, ClusterState,
    messages::coordinator::{Answer, CoordinatorReply, Proposal, Question},
};
use ledgerline_runtime::probe;

use self::votes::{Progress, Votes};

/// Why a ballot is of no further use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deposed {
    /// Some coordinator has promised this higher one.
    Outbid(Ballot),
    /// Some coordinator follows another controller, or knows a newer cluster state.
    Rebuffed,
    NoMajority,
    TimedOut,
}

pub struct Proposer<'a> {
    pub host: &'a Host,
    pub ballot: Ballot,
    pub timeout: Duration,
}

impl Proposer<'_> {
    /// Takes over the register that `known` names, and returns a cluster state that is certainly chosen
    /// and that no lower ballot can replace.
    pub async fn take_over(&self, known: &Arc<ClusterState>) -> Result<Arc<ClusterState>, Deposed> {
        let latest = self.ask_twice(known, Question::Prepare(self.ballot)).await?;
        let Some(cluster_state) = votes::unfinished(known, latest) else {
            return Ok(known.clone());
        };
        probe("controller: completed another's proposal");
        self.choose(known, Arc::unwrap_or_clone(cluster_state)).await
    }

    /// Has `cluster_state` chosen in the register that `known` names. After an error it may or may not be.
    pub async fn choose(
        &self,
        known: &Arc<ClusterState>,
        cluster_state: ClusterState,
    ) -> Result<Arc<ClusterState>, Deposed> {
        assert!(cluster_state.revision > known.revision, "revisions must rise");
        let cluster_state = Arc::new(cluster_state);
        let proposal = Proposal { ballot: self.ballot, cluster_state: cluster_state.clone() };
        self.ask_twice(known, Question::Accept(proposal)).await?;
        Ok(cluster_state)
    }

    /// Gets a majority's votes and then their confirmations ([`votes`] says why). Returns the latest
    /// proposal that the confirmed voters held.
    async fn ask_twice(
        &self,
        known: &Arc<ClusterState>,
        question: Question,
    ) -> Result<Proposal, Deposed> {
        let members = &known.coordinators.members;
        let ask = |member: usize, question: &Question, round| -> LocalBoxFuture<'_, _> {
            let ask_coordinator = self.host.ask_coordinator(known.clone(), question.clone());
            let reply = self.host.control_rpc.call(&members[member].address, &ask_coordinator);
            reply.map(move |reply| (member, round, reply)).boxed_local()
        };
        let lost = self.host.lost.get();
        let (voters, _) = lost.quorum(known);
        let mut replies: FuturesUnordered<_> =
            voters.into_iter().map(|member| ask(member, &question, None)).collect();
        let mut votes = Votes::new(self.ballot, known, &lost.coordinators);

        let gather = async {
            while let Some((member, round, reply)) = replies.next().await {
                let Ok(reply) = reply else { continue };
                let Some(answer) = self.answer_in(reply, known)? else { continue };
                let progress = match round {
                    None => votes.on_vote(member, answer),
                    Some(round) => votes.on_confirmation(round, member, &answer),
                };
                match progress {
                    Progress::Undecided => {}
                    Progress::AskAgain { round, members } => replies
                        .extend(members.iter().map(|&m| ask(m, &Question::Inspect, Some(round)))),
                    Progress::Carried(latest) => return Ok(latest),
                    Progress::Outbid(higher) => return Err(Deposed::Outbid(higher)),
                }
            }
            Err(Deposed::NoMajority)
        };
        let latest = self.host.runtime.patiently(self.timeout, gather).await;
        latest.unwrap_or(Err(Deposed::TimedOut))
    }

    /// `None` from a member whose cluster state is not believed.
    fn answer_in(
        &self,
        reply: CoordinatorReply,
        known: &ClusterState,
    ) -> Result<Option<Answer>, Deposed> {
        match reply {
            CoordinatorReply::Answer(answer) => Ok(Some(answer)),
            CoordinatorReply::HasController => Err(Deposed::Rebuffed),
            CoordinatorReply::Superseded(cluster_state) => {
                self.host.learn(cluster_state);
                if self.host.has_passed(known) { Err(Deposed::Rebuffed) } else { Ok(None) }
            }
        }
    }
}
