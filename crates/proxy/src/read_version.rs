//! Read versions.
//!
//! The sequencer's watermark covers every acknowledged commit, unless a later generation has taken
//! over without its knowledge. A recovery first seals so many logs of every team that fewer than three
//! are left, so three unsealed logs of one team rule that out. Both facts must date from after the
//! client asked: a request never joins a round that is under way, and no watermark is ever cached.
//! Rounds overlap instead.
//!
//! A client can ask the logs itself, and save a round trip. Its request then needs only roles of this
//! node, and waits for no round.
//!
//! An [order team](super::order_team) gives both facts in one answer.

use std::{convert::Infallible, rc::Rc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{Either, try_join},
    stream::FuturesUnordered,
};
use ledgerline_host::pacing::{rounds, stream};
use ledgerline_protocol::{
    BatchId,
    early_reads::Probes,
    limits::COPIES,
    messages::{
        log::{ConfirmUnsealed, LogError},
        proxy::{GetReadVersion, Granted, Priority, Refusal},
        sequencer::GetWatermark,
    },
};
use ledgerline_rpc::{Peer, Responder, RpcError};
use ledgerline_runtime::{Instant, Signal, provoke};

use super::{Failed, Proxy};

const ROUNDS_IN_FLIGHT_MAX: usize = 256;
/// Requests that find this many waiting lose their probes, which bounds the memory of those.
const WAITING_WITH_PROBES_MAX: usize = 512;
/// A read version waits for its proofs as long again as it took, within these bounds. So a resolver
/// that is slow or frozen stops no reader.
const PROOF_WAIT: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(4));
/// Only its own confirmations show a proxy that its network is full. So while it sends much, it makes
/// one this often even if no client needs that.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// A request for a read version.
pub(super) struct Reader {
    pub reply: Responder<GetReadVersion>,
    pub probes: Probes,
    pub arrival: Instant,
    pub transactions_max: Option<u32>,
    /// The client is asking this generation's logs itself.
    is_confirming: bool,
    is_invited: bool,
    is_upkeep: bool,
}

#[derive(Default)]
pub(super) struct Readers {
    pub waiting: Vec<Reader>,
    rounds_in_flight: usize,
}

impl Readers {
    pub fn can_begin_round(&self) -> bool {
        !self.waiting.is_empty() && self.rounds_in_flight < ROUNDS_IN_FLIGHT_MAX
    }
}

/// Heartbeats find a frozen sequencer sooner. This outlasts two retransmissions, so that a proxy that
/// loses packets does not get the sequencer replaced.
pub(super) const SEQUENCER_TIMEOUTS: f32 = 3.0;

impl Proxy {
    /// Probes that are not permitted get no proof.
    pub(super) fn reader(
        &self,
        request: GetReadVersion,
        reply: Responder<GetReadVersion>,
    ) -> Reader {
        let GetReadVersion { probes, confirming, priority, is_upkeep, .. } = request;
        let waiting =
            [&self.readers, &self.confirming_readers].map(|it| it.read(|it| it.waiting.len()));
        let waiting = self.admission.waiting() + waiting.iter().sum::<usize>();
        // A standby's resolvers never see the primary's writes, and so can prove nothing.
        let is_standby = self.site.as_ref().is_some_and(|site| site.is_standby());
        let is_kept = waiting < WAITING_WITH_PROBES_MAX && probes.are_permitted() && !is_standby;
        let probes = if is_kept { probes } else { Probes::default() };
        self.host.metrics.early_reads.add(probes.ranges.iter().count());
        let arrival = self.host.runtime.now();
        let load_percent = self.host.directives.read(|directives| directives.load_percent);
        let is_invited = self.invitations.borrow_mut().on_request(arrival, load_percent)
            && priority == Priority::Normal
            && self.order_team.is_none()
            && self.network_load() < 1.0
            && self.sequencer.address() == self.host.address();
        let is_sample = self.network_load() > 0.0 && arrival >= self.next_sample.get();
        if is_sample {
            self.next_sample.set(arrival + SAMPLE_INTERVAL);
        }
        let is_confirming =
            confirming == Some(self.id()) && !is_sample && self.order_team.is_none();
        let is_upkeep = priority == Priority::System
            && reply.trust() != ledgerline_protocol::Trust::Client
            && is_upkeep;
        Reader {
            reply,
            probes,
            arrival,
            transactions_max: None,
            is_confirming,
            is_invited,
            is_upkeep,
        }
    }

    /// The site is confirmed first, so that the version is fresh when the client gets it.
    pub(super) fn admit_reader(&self, reader: Reader) {
        let line = self.line(!reader.is_confirming);
        let Some(confirmation) = (!reader.is_upkeep).then(|| self.confirm_site()).flatten() else {
            return line.update(|readers| readers.waiting.push(reader));
        };
        let (line, failed) = (line.clone(), self.failed.clone());
        self.tasks.spawn(async move {
            match confirmation.await && !failed.get() {
                true => line.update(|readers| readers.waiting.push(reader)),
                false => reader.reply.send(&Err(Refusal::Unavailable)),
            }
        });
    }

    /// The readers whose versions this proxy confirms, or the others.
    fn line(&self, is_confirmed: bool) -> &Signal<Readers> {
        if is_confirmed { &self.readers } else { &self.confirming_readers }
    }

    pub(super) async fn serve_confirming_readers(self: &Rc<Self>) -> Infallible {
        loop {
            self.confirming_readers.wait_until(Readers::can_begin_round).await;
            self.tasks.spawn(self.serve_readers(None));
        }
    }

    /// Asks now, for all who wait for the word of a `team` of logs, or all who do not. The future answers
    /// them.
    pub(super) fn serve_readers(
        self: &Rc<Self>,
        team: Option<usize>,
    ) -> impl Future<Output = ()> + use<> {
        let is_confirmed = team.is_some();
        let mut round = self.line(is_confirmed).update(|readers| {
            readers.rounds_in_flight += 1;
            std::mem::take(&mut readers.waiting)
        });
        let (this, acknowledged, began) =
            (self.clone(), self.watermark.get(), self.host.runtime.now());
        let asked = match &self.order_team {
            Some(logs) => Either::Left(self.ask_order_team(logs)),
            None => Either::Right(self.ask_sequencer(team)),
        };
        let proving = self.prove(&mut round);
        async move {
            let metrics = &this.host.metrics;
            let confirmed = match asked {
                Either::Left(answer) => Either::Left(Box::pin(answer(&this))),
                Either::Right(answer) => Either::Right(answer(&this)),
            };
            let confirmed = this.host.timed(&metrics.stages.read_version, confirmed);
            let version = match this.unless_failed(confirmed).await {
                Ok(watermark) => {
                    assert!(watermark >= acknowledged, "a read version misses a commit");
                    this.raise_watermark(watermark);
                    Ok(watermark.version)
                }
                Err(Failed) => Err(Refusal::Unavailable),
            };
            let time = this.host.runtime.now() - began;
            if is_confirmed {
                this.last_confirmation.set(time);
            }
            metrics.read_versions.add(round.len());
            let wait = time.clamp(PROOF_WAIT.0, PROOF_WAIT.1);
            let proven_at = version.clone().unwrap_or_default();
            let proofs = proving.finish(&this.host.runtime, wait, proven_at).await;
            let (load_percent, interval) =
                this.host.directives.read(|it| (it.load_percent, it.stream_interval));
            let round_interval = rounds::of_proxy(this.routes.proxies.get(), load_percent);
            let is_provoked = provoke("proxy: said that storage lags");
            let storage_lag =
                stream::lag(interval, round_interval) + PROOF_WAIT.1 * is_provoked.into();
            for (reader, proof) in round.into_iter().zip(proofs) {
                metrics.early_reads_proven.add(proof.unwritten.count_ones() as usize);
                let granted = |version| Granted {
                    version,
                    proof,
                    is_confirmed,
                    invites: reader.is_invited,
                    load_percent,
                    stretched_interval: this.stretched_interval(),
                    storage_lag,
                    transactions_max: reader.transactions_max,
                };
                reader.reply.send(&version.clone().map(granted));
            }
            this.line(is_confirmed).update(|readers| readers.rounds_in_flight -= 1);
        }
    }

    /// Asks now, and the logs of `team` too. Ends with the sequencer's watermark.
    fn ask_sequencer(
        &self,
        team: Option<usize>,
    ) -> impl AsyncFnOnce(&Self) -> Result<BatchId, Failed> + use<> {
        let generation = self.id();
        let watermark = self.sequencer.call(&GetWatermark { generation });
        let confirmations = team.map(|team| {
            let logs = self.log_teams[team].iter();
            (team, logs.map(|log| log.call(&ConfirmUnsealed { generation })).collect())
        });
        async move |this| {
            let watermark =
                this.expect(&this.sequencer, "sequencer", SEQUENCER_TIMEOUTS, watermark);
            let confirmed = try_join(watermark, async {
                let Some((team, replies)) = confirmations else { return Ok(Vec::new()) };
                Box::pin(this.await_confirmations(&this.log_teams[team], replies)).await
            });
            Ok(confirmed.await?.0)
        }
    }

    /// Ends with the answers of the first three of the `team` to say that they are not sealed.
    pub(super) async fn await_confirmations<T>(
        &self,
        team: &[Peer],
        replies: Vec<impl Future<Output = Result<Result<T, LogError>, RpcError>>>,
    ) -> Result<Vec<T>, Failed> {
        let numbered = replies.into_iter().enumerate().map(|(at, it)| it.map(move |it| (at, it)));
        let mut replies = FuturesUnordered::from_iter(numbered);
        let (mut silent, mut confirmed) = (Vec::from_iter(0..team.len()), Vec::new());
        while confirmed.len() < COPIES {
            let (suspect, late) = (team[silent[0]].address(), "keeps a proxy waiting, as log");
            let reached = || team[silent[0]].requests_reached();
            let reply = self.complainer.watch(suspect, late, 2.0, reached, replies.next()).await;
            let (member, reply) = reply.expect("enough logs may still answer");
            silent.retain(|&other| other != member);
            match reply.map_err(|it| it.to_string()).and_then(|it| it.map_err(|it| it.to_string()))
            {
                Ok(answer) => confirmed.push(answer),
                Err(_) if confirmed.len() + silent.len() >= COPIES => {}
                Err(error) => return Err(self.fail(&team[member], format!("{error}, as log"))),
            }
        }
        Ok(confirmed)
    }
}
