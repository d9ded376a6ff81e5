//! The proposer's side of the coordinators' register.
//!
//! This is Paxos with one addition. A coordinator can vote, restart with an old disk, and catch up
//! from others that have not voted yet; its vote is then forgotten everywhere but here. So once a
//! majority has voted, each is asked again, and only those that are still the same boot count. Any
//! that restarts after that will catch up from a set that includes one of the others.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address, Ballot, Record,
    messages::coordinator::{Answer, Consult, Consulted, Proposal, Question},
};
use ledgerline_runtime::probe;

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

enum Round {
    Vote,
    /// The second asking. A new one starts with each late vote, in case an early voter has died.
    Confirmation(usize),
}

impl Quorum<'_> {
    /// Takes over the register that `known` names, and returns a record that is certainly chosen
    /// and that no lower ballot can replace.
    pub async fn take_over(&self, known: &Arc<Record>) -> Result<Arc<Record>, Deposed> {
        let promises = self.ask_twice(known, Question::Prepare(self.ballot)).await?;
        let latest = promises.into_iter().map(|answer| answer.accepted).max_by_key(Proposal::rank);
        let latest = latest.expect("a majority is not empty").record;
        if latest == *known {
            return Ok(latest);
        }
        // It may be on a minority only, and so might still be undone: choose it before using it.
        probe("controller: completed another's proposal");
        let latest = if latest.revision < known.revision { known } else { &latest };
        self.choose(known, Record { revision: latest.revision + 1, ..Record::clone(latest) }).await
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

    async fn ask_twice(
        &self,
        known: &Arc<Record>,
        question: Question,
    ) -> Result<Vec<Answer>, Deposed> {
        let majority = known.coordinators.majority();
        let ask = |address: &Address, question: &Question, round| -> LocalBoxFuture<'_, _> {
            let consult = Consult { known: known.clone(), question: question.clone() };
            let (reply, address) = (self.host.rpc.call(address, &consult), address.clone());
            reply.map(move |reply| (address, round, reply)).boxed_local()
        };
        let mut replies: FuturesUnordered<_> =
            known.coordinators.addresses().map(|to| ask(to, &question, Round::Vote)).collect();
        let mut votes: Vec<(Address, Answer)> = Vec::new();
        let mut confirmations: Vec<Vec<Answer>> = Vec::new();

        let gather = async {
            while let Some((from, round, reply)) = replies.next().await {
                let Ok(reply) = reply else { continue };
                let Some(answer) = self.vote_in(reply)? else { continue };
                let Round::Confirmation(round) = round else {
                    votes.push((from, answer));
                    if votes.len() >= majority {
                        let again = |(to, _): &(Address, Answer)| {
                            ask(to, &Question::Inspect, Round::Confirmation(confirmations.len()))
                        };
                        replies.extend(votes.iter().map(again));
                        confirmations.push(Vec::new());
                    }
                    continue;
                };
                let same_boot =
                    votes.iter().find(|(voter, v)| *voter == from && v.boot == answer.boot);
                confirmations[round].extend(same_boot.map(|(_, vote)| vote.clone()));
                if confirmations[round].len() >= majority {
                    return Ok(confirmations.swap_remove(round));
                }
            }
            Err(Deposed::NoMajority)
        };
        self.host.runtime.patiently(self.timeout, gather).await.unwrap_or(Err(Deposed::TimedOut))
    }

    fn vote_in(&self, reply: Consulted) -> Result<Option<Answer>, Deposed> {
        match reply {
            Consulted::Answer(answer) if answer.promised > self.ballot => {
                Err(Deposed::Outbid(answer.promised))
            }
            Consulted::Answer(answer) => Ok(answer.caught_up.then_some(answer)),
            Consulted::Loyal => Err(Deposed::Rebuffed),
            Consulted::Superseded(record) => {
                self.host.learn(record);
                Err(Deposed::Rebuffed)
            }
        }
    }
}
