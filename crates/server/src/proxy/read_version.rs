//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over behind its back. A recovery first seals so many logs of every team that fewer than three
//! are left, so three unsealed logs of one team rule that out. Both facts must date from after the
//! client asked: a request never joins a round that is under way, and no watermark is ever cached.
//! Rounds overlap instead.

use std::{convert::Infallible, rc::Rc};

use futures::{FutureExt, StreamExt, future::try_join, stream::FuturesUnordered};
use ledgerline_protocol::{
    Mark,
    limits::COPIES,
    messages::{
        log::ConfirmUnsealed,
        proxy::{GetReadVersion, Refusal},
        sequencer::GetWatermark,
    },
};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::Pacer;

use super::{Failed, Proxy};

const ROUNDS_IN_FLIGHT_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Readers {
    pub waiting: Vec<Responder<GetReadVersion>>,
    rounds_in_flight: usize,
}

impl Proxy {
    pub(super) fn admit_reader(&self, reader: Responder<GetReadVersion>) {
        self.readers.update(|readers| readers.waiting.push(reader));
    }

    pub(super) async fn serve_read_versions(self: &Rc<Self>) -> Result<Infallible, Failed> {
        let mut pacer = Pacer::new(&self.host.runtime, self.interval());
        loop {
            let is_wanted =
                |it: &Readers| !it.waiting.is_empty() && it.rounds_in_flight < ROUNDS_IN_FLIGHT_MAX;
            self.readers.wait_until(is_wanted).await;
            pacer.wait().await;
            let round = self.readers.update(|readers| {
                readers.rounds_in_flight += 1;
                std::mem::take(&mut readers.waiting)
            });
            self.tasks.spawn(self.clone().serve_round(round));
        }
    }

    async fn serve_round(self: Rc<Self>, round: Vec<Responder<GetReadVersion>>) {
        let metrics = &self.host.metrics;
        let watermark = self.host.timed(&metrics.stages.read_version, self.confirmed_watermark());
        let version = self.unless_failed(watermark).await.map(|watermark| watermark.version);
        let version = version.map_err(|Failed| Refusal::Unavailable);
        metrics.read_versions.add(round.len());
        round.into_iter().for_each(|reader| reader.send(&version));
        self.readers.update(|readers| readers.rounds_in_flight -= 1);
    }

    async fn confirmed_watermark(&self) -> Result<Mark, Failed> {
        let watermark = self.sequencer.call(&GetWatermark { generation: self.id() });
        let watermark = self.expect(&self.sequencer, "sequencer", 1.0, watermark);
        let (watermark, ()) = try_join(watermark, self.confirm_unsealed()).await?;
        self.raise_watermark(watermark);
        Ok(watermark)
    }

    async fn confirm_unsealed(&self) -> Result<(), Failed> {
        let request = ConfirmUnsealed { generation: self.id() };
        let team = &self.log_teams[self.host.runtime.random_below(self.log_teams.len())];
        let ask = |(member, log): (usize, &Peer)| log.call(&request).map(move |it| (member, it));
        let mut replies: FuturesUnordered<_> = team.iter().enumerate().map(ask).collect();
        let (mut silent, mut confirmed) = (Vec::from_iter(0..team.len()), 0);
        while confirmed < COPIES {
            let (suspect, late) = (team[silent[0]].address(), "keeps a proxy waiting, as log");
            let reply = self.complainer.watch(suspect, late, 1.0, replies.next()).await;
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
