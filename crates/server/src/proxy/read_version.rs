//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over behind its back. A recovery seals at least one log of every team first, so one team whose
//! logs are all unsealed rules that out. Both facts must date from after the client asked: a
//! request never joins a round that is under way, and no watermark is ever cached.
//!
//! While the proxy is quiet, clients ask the logs themselves, which saves them a round trip: that
//! is the client's `shortcut`. A round leaves the logs out only if every request in it says so.

use std::{convert::Infallible, time::Duration};

use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{
    Mark,
    messages::{
        log::ConfirmUnsealed,
        proxy::{GetReadVersion, Granted},
        sequencer::GetWatermark,
    },
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Instant, Pacer};

use super::{Failed, Proxy, commit::log_result};

/// How long a busy proxy gathers requests between rounds. Busy clients gather for longer
/// themselves.
const REST: Duration = Duration::from_micros(500);
/// A round of fewer requests is not worth a rest.
const CROWD_REQUESTS: usize = 2;
/// A proxy is quiet while transactions begin this far apart on average, give or take a burst.
const QUIET_GAP: Duration = Duration::from_millis(1);
const QUIET_BURST: Duration = Duration::from_millis(20);
/// A commit counts as one more transaction for every so many bytes.
const QUIET_TRANSACTION_BYTES: usize = 16 << 10;
/// It is quiet again this soon after the load has gone.
const QUIET_AFTER_MAX: Duration = Duration::from_millis(200);

pub(super) struct Reader {
    pub reply: Responder<GetReadVersion>,
    /// It asks this generation's logs itself.
    pub is_confirming: bool,
}

/// When requests have come, which tells whether the proxy is quiet.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrivals {
    last: Instant,
    /// When the transactions so far would have begun at a quiet pace.
    due: Instant,
}

impl Arrivals {
    fn plus(self, transactions: u32, now: Instant) -> Self {
        let due = self.due.max(now) + QUIET_GAP * transactions;
        Self { due: due.min(now + QUIET_AFTER_MAX), ..self }
    }
}

impl Proxy {
    pub(super) fn admit_reader(&self, transactions: u32, reader: Reader) {
        let now = self.host.runtime.now();
        self.arrivals.update(|arrivals| Arrivals { last: now, ..arrivals.plus(transactions, now) });
        self.readers.update(|readers| readers.push(reader));
    }

    /// A bulk load has few transactions, but must not be drawn to the near proxy.
    pub(super) fn count_commit_bytes(&self, bytes: usize, now: Instant) {
        let transactions = (bytes / QUIET_TRANSACTION_BYTES) as u32;
        self.arrivals.update(|arrivals| arrivals.plus(transactions, now));
    }

    /// Runs one round at a time, so the more requests there are, the more each round serves.
    pub(super) async fn serve_read_versions(&self) -> Result<Infallible, Failed> {
        let (runtime, metrics) = (&self.host.runtime, &self.host.metrics);
        let mut pacer = Pacer::new(REST, CROWD_REQUESTS);
        loop {
            self.readers.wait_until(|readers| !readers.is_empty()).await;
            // They stay in the list meanwhile, so that a proxy that fails can tell them.
            let asked = self.readers.read(Vec::len);
            let (arrivals, now) = (self.arrivals.get(), runtime.now());
            let is_quiet = arrivals.due - now < QUIET_BURST;
            let rest = pacer.on_round(asked, arrivals.last, now).filter(|_| !is_quiet);
            let all_confirm = self.readers.read(|readers| readers.iter().all(|r| r.is_confirming));
            let round = async {
                match all_confirm {
                    true => self.unconfirmed_watermark().await,
                    false => self.confirmed_watermark().await,
                }
            };
            let Mark { version, .. } = self.host.timed(&metrics.stages.read_version, round).await?;
            metrics.read_versions.add(asked);
            let served: Vec<_> = self.readers.update(|readers| readers.drain(..asked).collect());
            served.into_iter().for_each(|r| r.reply.send(&Ok(Granted { version, is_quiet })));

            if let Some(rest) = rest {
                runtime.sleep_exactly(rest).await;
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
        Ok(try_join(self.unconfirmed_watermark(), unsealed).await?.0)
    }

    async fn unconfirmed_watermark(&self) -> Result<Mark, Failed> {
        let watermark = self.sequencer.call(&GetWatermark { generation: self.id() });
        self.expect(&self.sequencer, "sequencer", 1.0, watermark).await
    }
}
