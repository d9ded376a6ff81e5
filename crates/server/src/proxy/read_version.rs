//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over without its knowledge. A recovery first seals so many logs of every team that fewer than three
//! are left, so three unsealed logs of one team rule that out. Both facts must date from after the
//! client asked: a request never joins a round that is under way, and no watermark is ever cached.
//! Rounds overlap instead.

use std::rc::Rc;

use futures::{FutureExt, StreamExt, future::try_join, stream::FuturesUnordered};
use ledgerline_protocol::{
    limits::COPIES,
    messages::{
        log::{ConfirmUnsealed, LogError},
        proxy::{GetReadVersion, Refusal},
        sequencer::GetWatermark,
    },
};
use ledgerline_rpc::{PendingReply, Responder};

use super::{Failed, Proxy};

const ROUNDS_IN_FLIGHT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Readers {
    pub waiting: Vec<Responder<GetReadVersion>>,
    rounds_in_flight: usize,
}

impl Readers {
    pub fn can_begin_round(&self) -> bool {
        !self.waiting.is_empty() && self.rounds_in_flight < ROUNDS_IN_FLIGHT_MAX
    }
}

/// Heartbeats find a frozen sequencer sooner. This outlasts two retransmissions, so that a proxy that
/// loses packets does not get the sequencer replaced.
const SEQUENCER_TIMEOUTS: f32 = 3.0;

impl Proxy {
    pub(super) fn admit_reader(&self, reader: Responder<GetReadVersion>) {
        self.readers.update(|readers| readers.waiting.push(reader));
    }

    /// Asks now, for all who wait. The future answers them.
    pub(super) fn serve_readers(self: &Rc<Self>) -> impl Future<Output = ()> + use<> {
        let round = self.readers.update(|readers| {
            readers.rounds_in_flight += 1;
            std::mem::take(&mut readers.waiting)
        });
        let (this, generation) = (self.clone(), self.id());
        let (acknowledged, began) = (self.watermark.get(), self.host.runtime.now());
        let watermark = self.sequencer.call(&GetWatermark { generation });
        let team = self.team_in_turn();
        let confirmations =
            self.log_teams[team].iter().map(|log| log.call(&ConfirmUnsealed { generation }));
        let confirmations = confirmations.collect();
        async move {
            let metrics = &this.host.metrics;
            let watermark =
                this.expect(&this.sequencer, "sequencer", SEQUENCER_TIMEOUTS, watermark);
            let confirmed = try_join(watermark, this.await_confirmations(team, confirmations));
            let confirmed = this.host.timed(&metrics.stages.read_version, confirmed);
            let version = match this.unless_failed(confirmed).await {
                Ok((watermark, ())) => {
                    assert!(watermark >= acknowledged, "a read version misses a commit");
                    this.raise_watermark(watermark);
                    Ok(watermark.version)
                }
                Err(Failed) => Err(Refusal::Unavailable),
            };
            this.last_confirmation.set(this.host.runtime.now() - began);
            metrics.read_versions.add(round.len());
            round.into_iter().for_each(|reader| reader.send(&version));
            this.readers.update(|readers| readers.rounds_in_flight -= 1);
        }
    }

    /// Ends once three of the team's logs have said that they are not sealed.
    async fn await_confirmations(
        &self,
        team: usize,
        replies: Vec<PendingReply<Result<(), LogError>>>,
    ) -> Result<(), Failed> {
        let team = &self.log_teams[team];
        let numbered =
            |(member, reply): (usize, PendingReply<_>)| reply.map(move |it| (member, it));
        let mut replies: FuturesUnordered<_> =
            replies.into_iter().enumerate().map(numbered).collect();
        let (mut silent, mut confirmed) = (Vec::from_iter(0..team.len()), 0);
        while confirmed < COPIES {
            let (suspect, late) = (team[silent[0]].address(), "keeps a proxy waiting, as log");
            let reached = || team[silent[0]].requests_reached();
            let reply = self.complainer.watch(suspect, late, 2.0, reached, replies.next()).await;
            let (member, reply) = reply.expect("enough logs may still answer");
            silent.retain(|&other| other != member);
            match reply.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string()))
            {
                Ok(()) => confirmed += 1,
                Err(_) if confirmed + silent.len() >= COPIES => {}
                Err(error) => return Err(self.fail(&team[member], format!("{error}, as log"))),
            }
        }
        Ok(())
    }
}
