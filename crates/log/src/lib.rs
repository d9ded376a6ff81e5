//! The log: makes batches durable, and delivers them to subscribers once they are committed.
//!
//! Every node has one, which holds a stripe of each generation that recruited it, and perhaps copies of
//! other teams' stripes. Invariants:
//!
//! - A batch is acknowledged only once it is durable. Batches may arrive in any order.
//! - A log that falls behind its team may skip batches, but none that it has acknowledged.
//! - Nothing is delivered above the watermark, or above the chosen end of a retired generation.
//! - A sealed stripe takes no batch and confirms no read version, and stays sealed. A restart seals
//!   every stripe, so sealing needs no write.
//! - A batch above the filed mark stays in memory, so an unbroken log can hand over its whole tail
//!   even if its disk has failed.
//! - Another cluster's segments, or a clone's, are never counted, served or erased. Every request names its
//!   generation, whose id is random, and each segment's [name](segment_name) tells its founding.
//! - Commits that a forced recovery has dropped are [set aside](set_aside), and only an operator erases them.
//! - A disk that cannot be read is never taken for an empty one. Only a [bad sector](ledgerline_host::bad_sectors)
//!   counts as damage.
//!
//! Each stripe is a [`replica`], whose batches are made in [`staging`]. On disk they share one
//! [`store`] of [`segment`]s, and [`serve`] reads them back out. [`scrub`] looks for damage, [`repair`] fetches
//! what is lacking, and [`coverage`] says what the log can vouch for. In a generation with an order team, logs
//! [`spool`] payloads, or cuts as an [`order_log`].

mod archive;
mod assembly;
mod batch_cache;
mod coverage;
mod cuts;
mod filter;
mod formats;
pub mod frame;
pub mod index;
mod inherit;
mod left_behind;
mod order_log;
mod recent_ids;
mod repair;
mod replica;
mod runs;
mod scrub;
mod seal;
mod searches;
pub mod segment;
pub mod segment_name;
mod serve;
mod set_aside;
mod spool;
mod staged_payloads;
mod staging;
mod store;
mod unnamed;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    ops::RangeInclusive,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::channel::oneshot;
use ledgerline_host::{Host, health::DiskHealth, history, memory::Share};
use ledgerline_protocol::{
    BatchId, BatchNumber, BootId, ClusterState, GenerationId, Relation, Version,
    messages::{
        Request,
        log::{
            Advance, Append, Batch, ConfirmStaged, ConfirmUnsealed, Decision, DiscardDropped,
            FetchBatch, FetchRun, Fill, FindCommits, FollowSynced, GetLastCut, Inherit, KeepCut,
            LogError, Marks, Memory, Open, ReadDropped, Seal, Settled, Stage, StagePiece, Stripe,
            Subscribe,
        },
    },
};
use ledgerline_rpc::{Incoming, Responder};
use ledgerline_runtime::{Disk, Signal, Tasks, probe, race};

use self::{
    batch_cache::BatchCache,
    frame::{Frame, Record},
    index::{Index, Listing},
    recent_ids::RecentIds,
    replica::Replica,
    runs::UnsentRuns,
    searches::Searches,
    segment::{Location, Place, Segment},
    segment_name::Writer,
    set_aside::SetAside,
    store::{Store, Wanted},
    unnamed::Unnamed,
};

/// A heartbeat names only the newest. In the others, the log counts only as one that may have skipped batches.
const WHOLE_GENERATIONS_MAX: usize = 128;
/// How often the log trims, and tries again a disk that has failed.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(500);
/// With more unwritten batches than this, or than its memory holds, the log skips those that its
/// teammates have committed.
const UNWRITTEN_BATCHES_MAX: usize = 1 << 10;
/// How long the log waits for a batch that its teammates have already committed.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(50);

pub struct Log {
    host: Rc<Host>,
    tasks: Tasks,
    disk: Arc<dyn Disk>,
    /// Whether the disk has been read. Until then the log cannot say what it lacks.
    loaded: Signal<bool>,
    /// By generation and team.
    replicas: RefCell<BTreeMap<(GenerationId, usize), Rc<Replica>>>,
    unnamed: Unnamed,
    set_aside: SetAside,
    /// Bounded by the batches in flight, and by [`Self::skip_backlog`].
    unwritten: RefCell<Vec<Unwritten>>,
    is_write_due: Signal<bool>,
    writes_begun: Cell<u64>,
    writes_ended: Signal<u64>,
    /// Of the last that ended.
    write_error: Signal<Option<LogError>>,
    cache: RefCell<BatchCache>,
    recent_ids: RefCell<RecentIds>,
    /// Of the batches that are on their way to new logs.
    sending_bytes: Cell<usize>,
    unsent_runs: UnsentRuns,
    trim: Cell<BatchNumber>,
    /// About how much of the disk holds batches that are wanted.
    kept_bytes: Cell<u64>,
    /// See [`Store::has_bad_blocks`].
    has_bad_blocks: Cell<bool>,
    searches: Searches,
    pub disk_health: DiskHealth,
}

struct Unwritten {
    frame: Frame,
    /// What its batch was made of, if that is spooled.
    parts: Option<(Decision, Vec<Place>)>,
    waiter: Waiter,
}

enum Waiter {
    Open(Responder<Open>),
    Append(Responder<Append>),
    Inherit(Responder<Inherit>),
    Copy(oneshot::Sender<Result<(), LogError>>),
    /// For a [`replica::Filing`]. It asks for no write.
    Filing(oneshot::Sender<Result<(), LogError>>),
}

impl Waiter {
    fn answer(self, reply: &Result<(), LogError>) {
        match self {
            Self::Open(responder) => responder.send(reply),
            Self::Append(responder) => responder.send(reply),
            Self::Inherit(responder) => responder.send(reply),
            Self::Copy(sender) | Self::Filing(sender) => _ = sender.send(reply.clone()),
        }
    }
}

impl Log {
    pub fn start(host: Rc<Host>, tasks: Tasks, disk: Arc<dyn Disk>) -> Rc<Self> {
        let this = Rc::new(Self {
            disk_health: DiskHealth::new(host.runtime.clone(), "log"),
            host,
            tasks: tasks.clone(),
            disk,
            loaded: Signal::new(false),
            replicas: RefCell::default(),
            unnamed: Unnamed::default(),
            set_aside: SetAside::default(),
            unwritten: RefCell::default(),
            is_write_due: Signal::default(),
            writes_begun: Cell::default(),
            writes_ended: Signal::default(),
            write_error: Signal::default(),
            cache: RefCell::default(),
            recent_ids: RefCell::default(),
            searches: Searches::default(),
            sending_bytes: Cell::default(),
            unsent_runs: UnsentRuns::default(),
            trim: Cell::default(),
            kept_bytes: Cell::default(),
            has_bad_blocks: Cell::default(),
        });
        tasks.spawn(this.clone().write());
        tasks.spawn(this.clone().follow_generations());
        tasks.spawn(this.clone().scrub());
        tasks.spawn(this.clone().repair());
        this
    }

    pub fn is_loading(&self) -> bool {
        !self.loaded.get()
    }

    pub fn queues(&self) -> [(&'static str, usize); 4] {
        let read_back = self.replicas.borrow().values().map(|it| it.read_back_bytes()).sum();
        [
            ("log_unwritten_batches", self.unwritten.borrow().len()),
            ("log_cached_bytes", self.cache.borrow().bytes()),
            ("log_read_back_bytes", read_back),
            ("log_staged_bytes", self.staged_bytes()),
        ]
    }

    /// The generations of which the log is or was a member, each with the index of its team. With each
    /// is the boot that wrote the stripe, or else this one.
    pub async fn memberships(&self) -> BTreeMap<(GenerationId, usize), BootId> {
        self.loaded.wait_until(|loaded| *loaded).await;
        let replicas = self.replicas.borrow();
        let named = replicas.iter().filter(|(id, _)| !self.unnamed.contains(**id));
        let boot = |it: &Replica| it.writer.map_or(self.host.info.process.boot, |it| it.boot);
        named.map(|(id, replica)| (*id, boot(replica))).collect()
    }

    /// How far the log has got in the node's own history, if it has a part in it. A tail may have been
    /// acknowledged, although no watermark covers it. The outer `None` is until the disk has been read.
    pub fn newest_version(&self, with_tail: bool) -> Option<Option<Version>> {
        let (cluster_state, founding) = (self.host.cluster_state(), self.host.rpc.founding());
        let current = cluster_state.as_ref().and_then(|it| Some(it.generation.as_ref()?.id()));
        let replicas = self.replicas.borrow();
        let own = replicas.values().filter(|it| it.is_in_history(founding, current));
        let version = |it: &Rc<Replica>| match with_tail {
            true => it.newest_version(),
            false => it.watermark.get().version,
        };
        self.loaded.get().then(|| own.map(version).max())
    }

    /// Leaves out a generation that a forced recovery has ended, whose last commits may be dropped.
    /// Of what another founding wrote, only the current generation counts: that founding may have gone on.
    /// So may an earlier run.
    pub fn watermark(&self) -> BatchId {
        let Some(cluster_state) = self.host.cluster_state() else { return BatchId::ORIGIN };
        let forced = history::forced_to_end(&cluster_state);
        let current = cluster_state.generation.as_ref().map(|it| it.id());
        let is_own = |it: &&Rc<Replica>| it.is_in_history(Some(cluster_state.founding.id), current);
        let replicas = self.replicas.borrow();
        let kept = replicas.values().filter(|it| Some(it.stripe.generation.ordinal) != forced);
        let run_began = cluster_state.run().map_or(0, |run| run.ordinal);
        let kept = kept.filter(|it| it.stripe.generation.ordinal >= run_began);
        kept.filter(is_own).map(|replica| replica.watermark.get()).max().unwrap_or_default()
    }

    pub fn watermark_of(&self, generation: GenerationId) -> Option<BatchId> {
        self.replicas_of(generation).iter().map(|replica| replica.watermark.get()).max()
    }

    /// See [`NodeReport::log_lacks_through`](ledgerline_protocol::status::NodeReport).
    pub fn lacks_through(&self) -> Option<BatchNumber> {
        let cluster_state = self.host.cluster_state().filter(|_| self.loaded.get())?;
        let own = &self.host.info.process;
        let (mut lacks_through, mut end) = (BatchNumber(0), None);
        for logs in cluster_state.log_sets().rev() {
            for (team, members) in logs.teams.iter().enumerate() {
                let log = members.iter().find(|it| it.address == own.address);
                let replica = self.replica_for(logs.generation, team);
                let coverage = replica.as_ref().map(|replica| replica.coverage.borrow());
                // What this boot has skipped is on three other logs. A gap from before may be anything.
                let gap = match &coverage {
                    _ if log.is_none_or(|log| log == own) => BatchNumber(0),
                    Some(coverage) => coverage.last_gap(end?),
                    None => end?,
                };
                // Even if the log is no member: it may have been made one, and not have heard yet.
                let end = end.or(replica.as_ref().map(|it| it.watermark.get().number));
                let damaged = coverage.zip(end).map(|(it, end)| it.last_damaged(end));
                lacks_through = lacks_through.max(gap).max(damaged.unwrap_or_default());
            }
            end = Some(logs.first.previous());
        }
        Some(lacks_through)
    }

    /// See [`NodeReport::whole_logs`](ledgerline_protocol::status::NodeReport).
    pub fn whole_generations(&self) -> Vec<(GenerationId, usize)> {
        let Some(cluster_state) = self.host.cluster_state().filter(|_| self.loaded.get()) else {
            return Vec::new();
        };
        let retired = cluster_state.retired.iter().zip(cluster_state.log_sets().skip(1));
        let whole = retired.flat_map(|(logs, next)| {
            let replicas = self.replicas_of(logs.generation).into_iter();
            replicas.filter(|replica| self.is_whole(replica, next.first.previous()))
        });
        let whole = Vec::from_iter(whole.map(|replica| id_of(replica.stripe)));
        whole.into_iter().rev().take(WHOLE_GENERATIONS_MAX).collect()
    }

    fn is_whole(&self, replica: &Replica, end: BatchNumber) -> bool {
        replica.coverage.borrow().is_whole(self.trim.get(), end)
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) {
        if self.loaded.get() {
            self.dispatch(incoming);
            return;
        }
        let this = self.clone();
        self.tasks.spawn(async move {
            this.loaded.wait_until(|loaded| *loaded).await;
            this.dispatch(incoming);
        });
    }

    fn dispatch(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        let this = self.clone();
        match incoming.tag() {
            Open::TAG => incoming.call().map(|(open, reply)| self.on_open(open, reply)),
            Stage::TAG => incoming.notice().map(|stage| self.on_stage(stage)),
            StagePiece::TAG => incoming.call().map(|(piece, reply)| self.on_piece(piece, reply)),
            Settled::TAG => incoming.notice().map(|settled| self.on_settled(settled)),
            ConfirmStaged::TAG => incoming
                .call()
                .map(|(ask, reply)| self.confirm_staged(ask, |outcome| reply.send(outcome))),
            KeepCut::TAG => incoming.call().map(|(cut, reply)| self.on_cut(cut, reply)),
            GetLastCut::TAG => incoming.call().map(|(ask, reply)| reply.send(&self.last_cut(ask))),
            FollowSynced::TAG => incoming.stream().map(|(request, feed)| {
                self.tasks.spawn(async move { _ = this.feed_synced(request, feed).await })
            }),
            Append::TAG => incoming.call().map(|(append, reply)| self.on_append(append, reply)),
            Advance::TAG => incoming.notice().map(|advance| self.on_advance(advance)),
            Inherit::TAG => {
                incoming.call().map(|(ask, reply)| self.tasks.spawn(this.inherit(ask, reply)))
            }
            ConfirmUnsealed::TAG => {
                incoming.call().map(|(ConfirmUnsealed { generation }, reply)| {
                    reply.send(&self.unsealed(generation).map(drop))
                })
            }
            Seal::TAG => incoming.call::<Seal>().map(|(seal, reply)| {
                self.tasks.begin(async move { _ = this.seal(seal).await.map(|it| reply.send(&it)) })
            }),
            FetchBatch::TAG => {
                incoming.call().map(|(ask, reply)| self.tasks.spawn(this.hand_over(ask, reply)))
            }
            FetchRun::TAG => {
                incoming.call().map(|(ask, reply)| self.tasks.spawn(this.hand_over_run(ask, reply)))
            }
            Fill::TAG => incoming
                .call::<Fill>()
                .map(|(fill, reply)| reply.send(&self.on_fill(fill).is_some())),
            Subscribe::TAG => incoming.stream().map(|(request, feed)| {
                self.tasks.spawn(async move { _ = this.feed_subscriber(request, feed).await })
            }),
            FindCommits::TAG => incoming.call::<FindCommits>().map(|(request, reply)| {
                self.tasks.spawn(async move {
                    if let Some(_admitted) = this.searches.admit(request.ids.len()) {
                        reply.send(&this.find_commits(request).await);
                    }
                })
            }),
            ReadDropped::TAG => incoming.call().map(|(ReadDropped { page }, reply)| {
                self.tasks.spawn(async move { reply.send(&this.read_dropped(page).await) })
            }),
            DiscardDropped::TAG => incoming.call().map(|(DiscardDropped, reply)| {
                self.set_aside.discard();
                reply.send(&())
            }),
            _ => None,
        }
    }

    fn replicas_of(&self, generation: GenerationId) -> Vec<Rc<Replica>> {
        let replicas = self.replicas.borrow();
        replicas.range(teams_of(generation)).map(|(_, replica)| replica.clone()).collect()
    }

    fn find(
        &self,
        generation: GenerationId,
        fits: impl Fn(&Replica) -> bool,
    ) -> Option<Rc<Replica>> {
        let replicas = self.replicas.borrow();
        replicas.range(teams_of(generation)).map(|(_, it)| it).find(|it| fits(it)).cloned()
    }

    /// The replica whose stripe has batch `number`.
    fn replica_with(&self, generation: GenerationId, number: BatchNumber) -> Option<Rc<Replica>> {
        self.find(generation, |replica| replica.stripe.has(number))
    }

    fn replica_for(&self, generation: GenerationId, team: usize) -> Option<Rc<Replica>> {
        self.replicas.borrow().get(&(generation, team)).cloned()
    }

    fn unsealed(&self, generation: GenerationId) -> Result<Rc<Replica>, LogError> {
        self.find(generation, |replica| !replica.sealed.get()).ok_or(LogError::Sealed)
    }

    fn on_open(&self, Open { boot, stripe, spools }: Open, reply: Responder<Open>) {
        // An earlier boot may have taken batches for this generation, and been sealed.
        if boot != self.host.info.process.boot {
            return reply.send(&Err(LogError::Sealed));
        }
        let mut replicas = self.replicas.borrow_mut();
        replicas
            .entry(id_of(stripe))
            .or_insert_with(|| Replica::new(stripe, Memory::Unbroken, None, spools));
        let frame = Frame { stripe, watermark: BatchId::ORIGIN, batch: None };
        self.queue(frame, None, Waiter::Open(reply));
    }

    fn queue(&self, frame: Frame, parts: Option<(Decision, Vec<Place>)>, waiter: Waiter) {
        if !matches!(waiter, Waiter::Filing(_)) {
            self.is_write_due.set(true);
        }
        self.unwritten.borrow_mut().push(Unwritten { frame, parts, waiter });
    }

    /// The `replica` is not sealed.
    fn accept(
        &self,
        replica: &Replica,
        batch: Batch,
        parts: Option<(Decision, Vec<Place>)>,
        waiter: Waiter,
    ) {
        self.cache.borrow_mut().add(replica.stripe.generation, &batch);
        let batch = Rc::new(batch);
        replica.insert_cached(batch.clone());
        let watermark = replica.filed.get();
        self.queue(Frame { stripe: replica.stripe, watermark, batch: Some(batch) }, parts, waiter);
        self.skip_backlog(replica);
    }

    /// Drops unwritten batches that the team has committed. Nobody waits for a log whose disk has
    /// stalled, so nothing else would stop its memory filling.
    fn skip_backlog(&self, replica: &Replica) {
        let bytes_max = self.host.settings.memory(Share::LogCache);
        let mut unwritten = self.unwritten.borrow_mut();
        let bytes = unwritten.iter().map(|it| it.frame.bytes_expected());
        if unwritten.len() <= UNWRITTEN_BATCHES_MAX && bytes.sum::<usize>() <= bytes_max {
            return;
        }
        let committed = replica.filed.get().number;
        let is_committed = |Unwritten { frame, waiter, .. }: &mut Unwritten| {
            matches!(waiter, Waiter::Append(_) | Waiter::Filing(_))
                && frame.stripe == replica.stripe
                && frame.batch.as_ref().is_some_and(|batch| batch.batch_id.number <= committed)
        };
        for Unwritten { frame, waiter, .. } in unwritten.extract_if(.., is_committed) {
            probe("log: skipped a batch to catch up with its team");
            frame.batch.inspect(|batch| replica.skip(batch.batch_id.number));
            waiter.answer(&Err(LogError::Skipped));
        }
        self.shrink_cache();
    }

    /// The only task that touches the store. Whatever arrives during one sync shares the next.
    async fn write(self: Rc<Self>) {
        let mut store = self.load().await;
        let runtime = &self.host.runtime;
        let mut last_upkeep = runtime.now();
        loop {
            let wanted = self.is_write_due.wait_until(|is_due| *is_due);
            race(wanted, async { runtime.tick(UPKEEP_INTERVAL).await }).await;
            self.is_write_due.set(false);
            self.writes_begun.update(|begun| begun + 1);
            self.flush(&mut store).await;
            self.writes_ended.set(self.writes_begun.get());
            if runtime.now() - last_upkeep >= UPKEEP_INTERVAL {
                last_upkeep = runtime.now();
                self.lend_to_replicas();
                self.trim(&mut store);
            }
            self.shrink_cache();
        }
    }

    async fn load(&self) -> Store {
        let Host { runtime, settings, halt, .. } = &*self.host;
        loop {
            let mut replicas = BTreeMap::new();
            let visit = |segment: &Rc<Segment>, index: &Index| {
                for &Listing { stripe, watermark, ref batches, has_spool } in index.listings() {
                    let replica = replicas.entry(id_of(stripe));
                    let replica = replica.or_insert_with(|| {
                        Replica::new(stripe, Memory::FromDisk, segment.name.writer, false)
                    });
                    replica.raise(Marks::at(watermark));
                    for &(batch_id, extent) in batches {
                        replica.insert_location(batch_id, Location::new(segment.clone(), extent));
                    }
                    if has_spool {
                        replica.left_behind.add(segment.clone());
                    }
                }
            };
            let opened = async {
                let (disk, files) = (self.disk.clone(), self.disk.list().await?);
                self.unnamed.load(&files);
                Store::open(runtime.clone(), disk, files, settings, halt.clone(), visit).await
            };
            let opened = opened.await;
            self.disk_health.note(opened.as_ref().err());
            if let Ok(store) = opened {
                replicas.values().for_each(|replica| replica.coverage.borrow_mut().on_loaded());
                self.replicas.replace(replicas);
                self.has_bad_blocks.set(store.has_bad_blocks());
                self.loaded.set(true);
                return store;
            }
            runtime.sleep(UPKEEP_INTERVAL).await;
        }
    }

    /// Takes all that is to be written in one step, so that each payload goes either by itself or in its batch.
    async fn flush(&self, store: &mut Store) {
        let boot = self.host.info.process.boot;
        let writer = self.host.rpc.founding().map(|founding| Writer { founding, boot });
        let unwritten = self.unwritten.take();
        let stripes = Vec::from_iter(unwritten.iter().map(|it| it.frame.stripe));
        let segment = store.segment_for(&stripes, writer);
        let (mut records, places): (Vec<_>, Vec<_>) =
            self.unspooled(segment.as_ref()).into_iter().unzip();
        let mut waiters = Vec::with_capacity(unwritten.len());
        for Unwritten { frame, parts, waiter } in unwritten {
            records.push(self.record_for(frame, parts, segment.as_ref()));
            waiters.push(waiter);
        }
        if records.is_empty() && self.disk_health.error().is_none() {
            return;
        }
        let write = self.disk_health.watch(store.append(&records, writer));
        let written = self.host.timed(&self.host.metrics.stages.log_sync, write).await;
        let reply = written.as_ref().map(drop).map_err(|error| LogError::Disk(error.to_string()));
        let replica_of = |record: &Record| {
            let (stripe, _) = record.head();
            self.replica_for(stripe.generation, stripe.team())
        };
        if written.is_err() {
            // A replica whose write has failed keeps its batches in memory, so it must take no
            // more.
            records.iter().filter_map(replica_of).for_each(|replica| replica.close());
        }
        let mut locations = written.unwrap_or_default().into_iter();
        places.iter().for_each(|place| _ = place.replace(locations.next().or(place.take())));
        for (record, location) in records[places.len()..].iter().zip(locations) {
            if let (Some(replica), Some(batch_id)) = (replica_of(record), record.batch_id()) {
                replica.insert_location(batch_id, location);
            }
        }
        if !places.is_empty() {
            self.replicas.borrow().values().for_each(|replica| replica.cuts.note_synced());
        }
        self.write_error.set(reply.clone().err());
        waiters.into_iter().for_each(|waiter| waiter.answer(&reply));
    }

    fn trim(self: &Rc<Self>, store: &mut Store) {
        let Some(cluster_state) = self.host.cluster_state() else { return };
        let relation = |it: Writer| cluster_state.founding.compare_at(it.founding, Version(0));
        for file in store.disown(|writer| relation(writer) == Some(Relation::Unrelated)) {
            tracing::warn!(%file, "the log leaves a file of another cluster as it is: move it away");
        }
        let freed = self.review_dropped(store);
        let trim = self.trim.get().max(self.host.directives.read(|directives| directives.trim));
        self.trim.set(trim);
        let unchosen = |generation: &GenerationId| generation.ordinal > cluster_state.ordinal();
        let attempts: Vec<_> =
            self.replicas.borrow().keys().map(|it| it.0).filter(unchosen).collect();
        let spared = self.found_on_disk(trim);
        let wanted = |generation| match wanted(&cluster_state, &attempts, generation, trim) {
            Wanted::None if spared.contains(&generation) && !unchosen(&generation) => {
                Wanted::Above(trim)
            }
            wanted => wanted,
        };
        self.replicas.borrow_mut().retain(|&(generation, _), replica| {
            match wanted(generation) {
                Wanted::None => return false,
                Wanted::Above(trim) if replica.stripe.is_of_order_team() => return trim.0 == 0,
                Wanted::Above(trim) => replica.forget_through(trim),
                Wanted::AboveAndTail(trim) => {
                    replica.forget_through(trim.min(replica.filed.get().number))
                }
            }
            true
        });
        let own = &self.host.info.process;
        // An earlier boot wrote no batch of the history after one of this boot's generations opened.
        let are_old_batches_trimmed = cluster_state.generation.as_ref().is_some_and(|current| {
            current.logs.teams.iter().flatten().any(|log| log == own)
                && current.logs.opening.number <= trim
        });
        let mut surplus = store.trim(wanted, !are_old_batches_trimmed);
        surplus.extend(self.unnamed.forget(|generation, team| {
            let logs = cluster_state.retired.iter().filter(|logs| logs.generation == generation);
            let mut named = logs.flat_map(|logs| self.teams_named_in(logs));
            matches!(wanted(generation), Wanted::None)
                || named.any(|named| team.is_none_or(|team| team == named))
        }));
        surplus.extend(freed);
        self.kept_bytes.set(store.kept_bytes());
        self.has_bad_blocks.set(store.has_bad_blocks());
        if !surplus.is_empty() {
            let disk = self.disk.clone();
            self.tasks.spawn(async move {
                for name in surplus {
                    probe("log: removed a segment");
                    // A file that stays behind is found and trimmed again after a restart.
                    _ = disk.remove(&name).await;
                }
            });
        }
    }

    /// The generations that the log found on its disk, until it hears of a `trim` point. Only a cluster that
    /// works has one. A cluster state that cannot recover may be of another history, and must cost no batch.
    fn found_on_disk(&self, trim: BatchNumber) -> Vec<GenerationId> {
        let replicas = self.replicas.borrow();
        let found = replicas.values().filter(|it| trim.0 == 0 && it.memory == Memory::FromDisk);
        found.map(|replica| replica.stripe.generation).collect()
    }

    /// Opens each generation at its first watermark, and closes it when the next is chosen.
    async fn follow_generations(self: Rc<Self>) {
        let mut ordinal = 0;
        loop {
            let newer =
                |r: &Arc<ClusterState>| r.generation.clone().filter(|_| r.ordinal() > ordinal);
            let generation = self.host.wait_for_cluster_state(newer).await;
            ordinal = generation.id().ordinal;
            let Ok(replica) = self.unsealed(generation.id()) else { continue };
            replica.raise(Marks::at(generation.logs.opening));
            self.find_listeners(&replica, &generation.logs);
            self.host.superseded(generation.id()).await;
            replica.close();
            replica.staging.update(|staging| staging.clear());
        }
    }
}

/// Whether a file of this name belongs with the log, in whatever format.
pub fn is_own_file(name: &str) -> bool {
    segment_name::SegmentName::parse(name).is_some() || name.starts_with(unnamed::PREFIX)
}

fn id_of(stripe: Stripe) -> (GenerationId, usize) {
    (stripe.generation, stripe.team())
}

fn teams_of(generation: GenerationId) -> RangeInclusive<(GenerationId, usize)> {
    (generation, 0)..=(generation, usize::MAX)
}

/// Which of a generation's batches to keep. Each of the `attempts` to recover has a copy of the
/// tail, and they may fail without end.
fn wanted(
    cluster_state: &ClusterState,
    attempts: &[GenerationId],
    generation: GenerationId,
    trim: BatchNumber,
) -> Wanted {
    if attempts.iter().any(|attempt| attempt.is_retry_of(generation)) {
        probe("log: dropped the tail of an attempt that failed");
        Wanted::None
    } else if cluster_state.retired.iter().any(|logs| logs.generation == generation) {
        Wanted::Above(trim)
    } else if generation.ordinal > cluster_state.ordinal()
        || cluster_state.generation.as_ref().is_some_and(|current| current.id() == generation)
    {
        Wanted::AboveAndTail(trim)
    } else {
        Wanted::None
    }
}
