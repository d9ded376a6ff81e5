//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over behind its back. A recovery seals at least one log of every team first, so one team whose
//! logs are all unsealed rules that out. Both facts must date from after the client asked: a request
//! never joins a round that is under way, and no watermark is ever cached.

use std::{convert::Infallible, time::Duration};

use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{
    Mark,
    messages::{log::ConfirmUnsealed, sequencer::GetWatermark},
};

use ledgerline_runtime::{Pacer, knob, race};

use super::{Failed, Proxy, commit::log_result};

impl Proxy {
    /// Runs one round at a time, so the more requests there are, the more each round serves.
    pub(super) async fn serve_read_versions(&self) -> Result<Infallible, Failed> {
        let runtime = &self.host.runtime;
        let mut pacer = Pacer::new(Duration::from_micros(knob("PREST", 1300)));
        loop {
            self.readers.wait_until(|readers| !readers.is_empty()).await;
            // They stay in the list meanwhile, so that a proxy that fails can tell them.
            let asked = self.readers.read(Vec::len);
            let rest = pacer.on_round(asked, self.last_reader_came.get(), runtime.now());
            let metrics = &self.host.metrics;
            let round = self.host.timed(&metrics.stages.read_version, self.confirmed_watermark());
            let watermark = race(round, async {
                if rest.is_none() && knob("PSPIN", 0) > 0 { runtime.stay_awake(Duration::from_micros(knob("PSPIN", 0))).await; }
                std::future::pending().await
            }).await?;
            metrics.read_versions.add(asked);
            let served: Vec<_> = self.readers.update(|readers| readers.drain(..asked).collect());
            served.into_iter().for_each(|reader| reader.send(&Ok(watermark.version)));

            if let Some(rest) = rest {
                runtime.rest(rest).await;
            }
        }
    }

    async fn confirmed_watermark(&self) -> Result<Mark, Failed> {
        let generation = self.id();
        let team = &self.log_teams[self.host.runtime.random_below(self.log_teams.len())];
        let unsealed = team.iter().map(|log| {
            self.expect(log, "log", 1.0, log_result(log.call(&ConfirmUnsealed { generation })))
        });
        let unsealed = try_join_all(unsealed);
        let watermark = self.sequencer.call(&GetWatermark { generation });
        let watermark = self.expect(&self.sequencer, "sequencer", 1.0, watermark);
        Ok(try_join(watermark, unsealed).await?.0)
    }
}
