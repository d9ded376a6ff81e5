//! What any node does for another [site](ledgerline_protocol::site): it [ships](ship) a primary's batches, tells of a
//! standby's progress, and answers as a witness.
//!
//! The standby's own side is `sequencer/follow.rs`. `controller/site.rs` changes roles, `proxy/site.rs` enforces
//! them, and [`fence`] keeps a primary within its witness's limit.

pub mod fence;
mod ship;

use std::{future::pending, rc::Rc, time::Duration};

use futures::{FutureExt, lock::Mutex};
use ledgerline_client::{Database, Options, Transaction};
use ledgerline_protocol::{
    Version, holds,
    messages::{
        Request,
        standby::{Acknowledge, AskWitness, FollowLimit, FollowProgress, Progress, Ship},
    },
    site::Testimony,
};
use ledgerline_rpc::{Feed, Incoming, Responder, Rpc};
use ledgerline_runtime::{Signal, Tasks, race};

use crate::{
    cursor::{place_hold, watermark},
    host::Host,
};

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
}

impl SiteService {
    pub fn new(host: Rc<Host>, tasks: Tasks, database: &Database) -> Rc<Self> {
        let (rpc, database) = (host.rpc.separate(), database.with_options(Options::system()));
        Rc::new(Self {
            host,
            tasks,
            rpc,
            database,
            relayed: Signal::default(),
            relaying: Mutex::default(),
        })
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
            FollowLimit::TAG => incoming.stream().map(|(ask, feed): (FollowLimit, _)| {
                let host = self.host.clone();
                tasks
                    .spawn(async move { _ = feed.while_open(fence::tell(&host, ask, &feed)).await })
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
        // The standby asks again and again, so these must not pile up during an outage.
        _ = self.host.runtime.timeout(Duration::from_secs(2), work).await;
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
            if let Some(Ok(Testimony { epoch, version, is_alone })) = verdict {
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
