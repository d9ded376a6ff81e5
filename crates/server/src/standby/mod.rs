//! What any node does for another [site](ledgerline_protocol::site): it [ships](ship) a primary's batches, tells of a
//! standby's progress, and answers as a witness.
//!
//! The standby's own side is `sequencer/src/follow.rs`. `controller/src/site.rs` changes roles, `proxy/src/site.rs` enforces
//! them, and [`primary`] stops one that has been replaced.

mod confirmation;
mod primary;
mod ship;

use std::{cell::RefCell, future::pending, rc::Rc, time::Duration};

use futures::{FutureExt, lock::Mutex};
use ledgerline_client::{Database, Options, Transaction};
use ledgerline_host::{
    Host,
    cursor::{place_hold, watermark},
};
use ledgerline_protocol::{
    Version, holds,
    messages::{
        Request,
        proxy::{Resolution, ResolveCommits},
        standby::{
            Acknowledge, AskWitness, ConfirmPrimary, FollowLimit, FollowProgress, Progress,
            ResolveAtStandby, Ship,
        },
    },
    site::{Site, Testimony},
};
use ledgerline_rpc::{Feed, Incoming, Responder, Rpc};
use ledgerline_runtime::{Signal, Tasks, race};

use self::primary::Primary;

/// The other site asks again and again, so its requests must not pile up during an outage.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two reports of progress on one stream. It grows with their number, which bounds their cost.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(3);
const REST_FOR_EACH_STREAM: Duration = Duration::from_micros(100);
/// Followed by an attachment. The value is a [`Testimony`]: its epoch and version in 8 bytes each, and a byte.
const WITNESS_PREFIX: &[u8] = b"\xff/witness/";

pub struct SiteService {
    host: Rc<Host>,
    tasks: Tasks,
    /// For reading the logs, and for passing requests on.
    rpc: Rpc,
    database: Database,
    /// The progress that the sequencer has last reported, while `relaying` is locked.
    relayed: Signal<Option<Progress>>,
    relaying: Mutex<()>,
    /// Set while this node has a primary's sequencer.
    primary: RefCell<Option<Rc<Primary>>>,
}

impl SiteService {
    pub fn new(host: Rc<Host>, tasks: Tasks, database: &Database) -> Rc<Self> {
        let (rpc, database) = (host.rpc.separate(), database.with_options(Options::system()));
        let this = Rc::new(Self {
            host,
            tasks,
            rpc,
            database,
            relayed: Signal::default(),
            relaying: Mutex::default(),
            primary: RefCell::default(),
        });
        this.tasks.spawn(this.clone().follow_generations());
        this
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        let (this, tasks) = (self.clone(), &self.tasks);
        match incoming.tag() {
            Ship::TAG => incoming.stream().map(|(ask, feed): (Ship, _)| {
                tasks.spawn(async move {
                    if let Ok(Some(last)) = feed.while_open(this.ship(ask, &feed)).await {
                        feed.finish(&last);
                    }
                })
            }),
            Acknowledge::TAG => {
                incoming.call().map(|(ask, reply)| tasks.spawn(this.acknowledge(ask, reply)))
            }
            FollowProgress::TAG => incoming.stream().map(|(ask, feed): (FollowProgress, _)| {
                tasks.spawn(async move { _ = feed.while_open(this.report(ask, &feed)).await })
            }),
            FollowLimit::TAG => {
                incoming.stream().map(|(ask, feed)| tasks.spawn(this.confirm_as_primary(ask, feed)))
            }
            ConfirmPrimary::TAG => {
                incoming.call().map(|(ask, reply)| tasks.spawn(this.confirm_as_standby(ask, reply)))
            }
            ResolveAtStandby::TAG => incoming.call().map(|(ask, reply): (ResolveAtStandby, _)| {
                tasks.spawn(async move {
                    let resolved = this.host.runtime.timeout(ANSWER_TIMEOUT, this.resolve(ask));
                    if let Ok(Some(resolutions)) = resolved.await {
                        reply.send(&resolutions);
                    }
                })
            }),
            AskWitness::TAG => {
                incoming.call().map(|(ask, reply)| tasks.spawn(this.testify(ask, reply)))
            }
            _ => None,
        }
    }

    async fn acknowledge(self: Rc<Self>, ask: Acknowledge, reply: Responder<Acknowledge>) {
        let Acknowledge { attachment, epoch, hold } = ask;
        let work = async {
            if self.is_primary_of(attachment, epoch) {
                reply.send(&watermark(&self.host).await.version);
                self.hold(attachment, epoch, hold?).await?;
            }
            Some(())
        };
        _ = self.host.runtime.timeout(ANSWER_TIMEOUT, work).await;
    }

    fn is_primary_of(&self, attachment: u64, epoch: u64) -> bool {
        self.host.site().is_some_and(|site| {
            site.is_primary()
                && site.peer.is_some()
                && (site.attachment, site.epoch) == (attachment, epoch)
        })
    }

    /// A hold that is broken needs no answer: the standby finds out if it needs what was trimmed.
    async fn hold(&self, attachment: u64, epoch: u64, version: Version) -> Option<()> {
        let place = async |tx: Transaction| {
            tx.read_version().await?;
            if self.is_primary_of(attachment, epoch) {
                _ = place_hold(&tx, holds::STANDBY, version, &self.host.settings).await?;
            }
            Ok(())
        };
        self.database.run(place).await.ok()
    }

    /// A site that has just handed over may go down before it has placed its own hold.
    async fn hold_from_the_start(&self, site: &Site) {
        let place = async |tx: Transaction| {
            let is_held = tx.get(holds::key(holds::STANDBY)).await?.is_some();
            if !is_held && self.is_primary_of(site.attachment, site.epoch) {
                _ = place_hold(&tx, holds::STANDBY, site.began, &self.host.settings).await?;
            }
            Ok(())
        };
        if site.peer.is_some() && !site.began_by_failover() {
            _ = self.database.run(place).await;
        }
    }

    async fn resolve(&self, ask: ResolveAtStandby) -> Option<Vec<Resolution>> {
        let cluster_state = self.host.cluster_state()?;
        let site =
            cluster_state.site().filter(|it| it.is_standby() && it.attachment == ask.attachment)?;
        let proxy = &cluster_state.generation.as_ref()?.proxies.first()?.address;
        let request = ResolveCommits {
            ordinal: cluster_state.ordinal(),
            run: cluster_state.run(),
            attempts: ask.attempts,
        };
        let resolutions = self.rpc.call(proxy, &request).await.ok()?.ok()?;
        let if_known = |(resolution, &(_, read_version))| match site.is_exact_at(read_version) {
            true => resolution,
            false => Resolution::Forgotten,
        };
        Some(resolutions.into_iter().zip(&request.attempts).map(if_known).collect())
    }

    async fn report(
        self: &Rc<Self>,
        ask: FollowProgress,
        feed: &Feed<FollowProgress>,
    ) -> Option<()> {
        let (host, cluster_state) = (&self.host, self.host.cluster_state()?);
        cluster_state.site().filter(|site| site.is_standby())?;
        let generation = cluster_state.generation.as_ref()?;
        let is_sequencer = generation.sequencer == host.info.process;
        let source = if is_sequencer { &host.progress } else { &self.relayed };
        let relay = async {
            if is_sequencer {
                return pending().await;
            }
            (!ask.forwarded).then_some(())?;
            // However many follow this node, one of them at a time follows the sequencer.
            let _turn = self.relaying.lock().await;
            self.relayed.set(None);
            let ask = FollowProgress { forwarded: true };
            let mut reports = self.rpc.stream(&generation.sequencer.address, &ask);
            loop {
                self.relayed.set(Some(reports.next().await.ok()?));
            }
        };
        let pass_on = async {
            let mut sent = None;
            while !feed.is_backed_up() && !feed.is_crowded() {
                let is_news =
                    |it: &&Progress| it.generation == generation.id() && Some(*it) != sent.as_ref();
                let progress = source.wait_for(|it| it.as_ref().filter(is_news).cloned()).await;
                feed.send(sent.insert(progress)).await.ok()?;
                let streams = Rc::strong_count(self) as u32;
                host.runtime.sleep(PROGRESS_INTERVAL.max(REST_FOR_EACH_STREAM * streams)).await;
            }
            None
        };
        race(race(relay, pass_on), host.superseded(generation.id()).map(|()| None)).await
    }

    async fn testify(self: Rc<Self>, ask: AskWitness, reply: Responder<AskWitness>) {
        let key = &[WITNESS_PREFIX, &ask.attachment.to_be_bytes()].concat();
        let judge = async |tx: Transaction| {
            tx.configure(|options| options.timeout = Some(Duration::from_secs(5)));
            let known = tx.get(key).await?.map_or(Some(Testimony::default()), |it| decode(&it));
            let verdict = known.map(|known| ask.claim.judge(known));
            if let Some(Ok(new @ Testimony { epoch, version, is_alone })) = verdict
                && Some(new) != known
            {
                let (epoch, version) = (epoch.to_be_bytes(), version.0.to_be_bytes());
                tx.set(key, [&epoch[..], &version, &[is_alone.into()]].concat());
            }
            Ok(verdict)
        };
        if let Ok(Some(verdict)) = self.database.run(judge).await {
            reply.send(&verdict);
        }
    }
}

fn decode(value: &[u8]) -> Option<Testimony> {
    let ([epoch, version], &[is_alone]) = value.as_chunks() else { return None };
    let [epoch, version] = [*epoch, *version].map(u64::from_be_bytes);
    Some(Testimony { epoch, version: Version(version), is_alone: is_alone != 0 })
}
