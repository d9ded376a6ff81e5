//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over behind its back. A recovery seals at least one log of every team first, so one team whose
//! logs are all unsealed rules that out. Both facts must date from after the client asked: a
//! request never joins a round that is under way, and no watermark is ever cached.

use std::{convert::Infallible, rc::Rc};

use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{
    Mark,
    messages::{
        log::ConfirmUnsealed,
        proxy::{GetReadVersion, Refusal},
        sequencer::GetWatermark,
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::Pacer;

use super::{Failed, Proxy, commit::log_result};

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
        let generation = self.id();
        let team = &self.log_teams[self.host.runtime.random_below(self.log_teams.len())];
        let unsealed = team.iter().map(|log| {
            self.expect(log, "log", 1.0, log_result(log.call(&ConfirmUnsealed { generation })))
        });
        let unsealed = try_join_all(unsealed);
        Ok(try_join(self.sequencers_watermark(), unsealed).await?.0)
    }

    async fn sequencers_watermark(&self) -> Result<Mark, Failed> {
        let watermark = self.sequencer.call(&GetWatermark { generation: self.id() });
        self.expect(&self.sequencer, "sequencer", 1.0, watermark).await
    }
}
