//! The proposer's side of the coordinators' register. The rules are in [`tally`]; this gives them
//! a network.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{
    Ballot, Record,
    messages::coordinator::{Answer, Consulted, Proposal, Question},
};
use ledgerline_runtime::probe;

use super::tally::{self, Progress, Tally};
use crate::host::Host;

/// Why a ballot is of no further use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deposed {
    /// Some coordinator has promised this higher one.
    Outbid(Ballot),
    /// Some coordinator follows another controller, or knows a newer record.
    Rebuffed,
    NoMajority,
    TimedOut,
}

pub struct Quorum<'a> {
    pub host: &'a Host,
    pub ballot: Ballot,
    pub timeout: Duration,
}

impl Quorum<'_> {
    /// Takes over the register that `known` names, and returns a record that is certainly chosen
    /// and that no lower ballot can replace.
    pub async fn take_over(&self, known: &Arc<Record>) -> Result<Arc<Record>, Deposed> {
        let latest = self.ask_twice(known, Question::Prepare(self.ballot)).await?;
        let Some(record) = tally::unfinished(known, latest) else { return Ok(known.clone()) };
        probe("controller: completed another's proposal");
        self.choose(known, Arc::unwrap_or_clone(record)).await
    }

    /// Has `record` chosen in the register that `known` names. After an error it may or may not be.
    pub async fn choose(
        &self,
        known: &Arc<Record>,
        record: Record,
    ) -> Result<Arc<Record>, Deposed> {
        assert!(record.revision > known.revision, "revisions must rise");
        let record = Arc::new(record);
        let proposal = Proposal { ballot: self.ballot, record: record.clone() };
        self.ask_twice(known, Question::Accept(proposal)).await?;
        Ok(record)
    }

    /// Returns the latest proposal that the confirmed voters held.
    async fn ask_twice(
        &self,
        known: &Arc<Record>,
        question: Question,
    ) -> Result<Proposal, Deposed> {
        let members = &known.coordinators.members;
        let ask = |member: usize, question: &Question, round| -> LocalBoxFuture<'_, _> {
            let consult = self.host.consult(known.clone(), question.clone());
            let reply = self.host.rpc.call(&members[member].address, &consult);
            reply.map(move |reply| (member, round, reply)).boxed_local()
        };
        let (voters, needed) = self.host.lost.read(|lost| lost.quorum(known));
        let mut replies: FuturesUnordered<_> =
            voters.into_iter().map(|member| ask(member, &question, None)).collect();
        let mut tally = Tally::new(self.ballot, &known.coordinators, needed);

        let gather = async {
            while let Some((member, round, reply)) = replies.next().await {
                let Ok(reply) = reply else { continue };
                let answer = self.answer_in(reply)?;
                let progress = match round {
                    None => tally.on_vote(member, answer),
                    Some(round) => tally.on_confirmation(round, member, &answer),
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

    fn answer_in(&self, reply: Consulted) -> Result<Answer, Deposed> {
        match reply {
            Consulted::Answer(answer) => Ok(answer),
            Consulted::Loyal => Err(Deposed::Rebuffed),
            Consulted::Superseded(record) => {
                self.host.learn(record);
                Err(Deposed::Rebuffed)
            }
        }
    }
}
