//! Read versions, fetched in rounds that many transactions share.
//!
//! A transaction joins only a round whose request has not been sent. A round that is under way may
//! already have its version, from before a commit that the transaction's caller has heard of.

use std::{pin::pin, time::Duration};

use futures::{
    FutureExt, StreamExt,
    channel::oneshot,
    future::{BoxFuture, Shared, pending},
    stream::FuturesUnordered,
};
use ledgerline_protocol::{
    Version,
    messages::proxy::{GetReadVersion, Priority},
};
use ledgerline_runtime::{Signal, race};

use super::{Cluster, turns::Turn};
use crate::{Error, Result, error::Setback};

/// A round waits for the one before it, which makes rounds grow with the load. But it waits no
/// longer than this, or a distant cluster would cost two round trips.
const GATHERING_MAX: Duration = Duration::from_millis(3);
const ROUNDS_IN_FLIGHT_MAX: usize = 8;
const HEDGE: Duration = Duration::from_millis(20);

type Outcome = Result<Version, Setback>;

/// A transaction's read version, or its place in the round that will bring it.
#[derive(Clone)]
pub(crate) enum ReadVersion {
    Given(Version),
    Asked(Shared<oneshot::Receiver<Outcome>>),
    InTurn(Shared<BoxFuture<'static, (Outcome, Turn)>>),
}

impl ReadVersion {
    pub async fn get(self) -> Result<Version> {
        self.outcome().await.map_err(|setback| setback.error)
    }

    pub(super) async fn outcome(self) -> Outcome {
        match self {
            Self::Given(version) => Ok(version),
            Self::Asked(round) => round.await.map_err(|_| Error::Cancelled)?,
            Self::InTurn(turn) => turn.await.0,
        }
    }

    /// The outcome, if somebody has awaited it.
    pub fn peek(&self) -> Option<Outcome> {
        match self {
            Self::Given(version) => Some(Ok(*version)),
            Self::Asked(round) => round.peek()?.clone().ok(),
            Self::InTurn(turn) => Some(turn.peek()?.0.clone()),
        }
    }

    pub fn holds_turn(&self) -> bool {
        matches!(self, Self::InTurn(turn) if turn.peek().is_some_and(|(_, turn)| turn.is_some()))
    }
}

/// For each priority, the round that can still be joined.
#[derive(Default)]
pub(super) struct ReadVersions([Signal<Option<Round>>; 3]);

struct Round {
    transactions: u32,
    sender: oneshot::Sender<Outcome>,
    receiver: Shared<oneshot::Receiver<Outcome>>,
}

impl Cluster {
    /// A version at or above that of every commit acknowledged before this call.
    pub fn read_version(&self, priority: Priority) -> ReadVersion {
        self.read_versions.0[priority as usize].update(|round| {
            let round = round.get_or_insert_with(|| {
                let (sender, receiver) = oneshot::channel();
                Round { transactions: 0, sender, receiver: receiver.shared() }
            });
            round.transactions = round.transactions.saturating_add(1);
            ReadVersion::Asked(round.receiver.clone())
        })
    }

    pub(super) async fn serve_rounds(&self, priority: Priority) {
        let open = &self.read_versions.0[priority as usize];
        let mut in_flight = FuturesUnordered::new();
        loop {
            let mut joined = pin!(open.wait_until(Option::is_some));
            while race(joined.as_mut().map(|()| false), one_ends(&mut in_flight).map(|()| true))
                .await
            {}
            if in_flight.len() >= ROUNDS_IN_FLIGHT_MAX {
                one_ends(&mut in_flight).await;
            } else if !in_flight.is_empty() {
                _ = self.runtime().timeout(GATHERING_MAX, one_ends(&mut in_flight)).await;
            }
            in_flight.extend(open.update(Option::take).map(|round| self.serve(priority, round)));
        }
    }

    async fn serve(&self, priority: Priority, round: Round) {
        let Round { transactions, sender, .. } = round;
        let request = |ordinal| GetReadVersion { ordinal, priority, transactions };
        _ = sender.send(self.ask_proxies(HEDGE, request).await);
    }
}

async fn one_ends(rounds: &mut FuturesUnordered<impl Future<Output = ()>>) {
    if rounds.next().await.is_none() {
        pending().await
    }
}
