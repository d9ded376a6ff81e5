//! The sequencer of a standby, which takes its versions from the primary and none from the clock.
//!
//! Each of the primary's batches becomes one batch here, with the same version. Its mutations and commit ids are the
//! first payload, so versionstamps keep their meaning, and commits in doubt can be resolved at either site. The
//! standby's own transactions, such as its distributor's, follow in the same batch. They touch no mirrored key, and
//! use up no version. So while the primary is out of reach, nothing commits here.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::future::join;
use ledgerline_backup::restore::MirroredNotices;
use ledgerline_client::{Database, Options, Transaction, admin::send_change, sites::Distant};
use ledgerline_protocol::{
    BatchId, GenerationId, KEYSPACE_END, Key, Mutation, MutationKind, Version, holds,
    locks::RangeLocks,
    messages::{
        control::{Configure, GetStatus, Space},
        sequencer::Dropped,
        standby::{Acknowledge, Mirrored, Progress, Ship, Shipment},
    },
    site::{SEEDING_KEY, SOURCE_KEY, Site, SiteChange},
    tenants::APPROVAL_KEY,
};
use ledgerline_rpc::{RpcError, Seed};
use ledgerline_runtime::{Instant, probe, race};

use super::{InFlight, Sequencer};

/// A round has about one full payload's bytes. One with far more waits until it is alone.
const ROUNDS_IN_FLIGHT_MAX: usize = 16;
const FULL_PAYLOADS_OF_A_LARGE_ROUND: usize = 3;
/// An idle primary sends four batches a second. A node that is silent for this long is left for another, which gets
/// twice as long, up to the limit.
const SILENCE: Duration = Duration::from_millis(1500);
const SILENCE_MAX: Duration = Duration::from_secs(6);
const RETRY_AFTER: Duration = Duration::from_millis(20);
const RETRY_AFTER_MAX: Duration = Duration::from_millis(500);
const MEASURE_INTERVAL: Duration = Duration::from_millis(200);
const MEASURES_PER_HOLD: u64 = 5;
/// Beyond this backlog of its own storage, the standby pauses: for the backlog's length after every so many bytes.
const BACKLOG_MAX: Duration = Duration::from_millis(100);
const BYTES_PER_PAUSE: f64 = 8e6;
const SILENT: &str = "the primary sends nothing";
/// Stands for a source that has not been read yet. No primary has this generation.
const UNREAD_SOURCE: GenerationId = GenerationId { ordinal: 0, attempt: 0 };

struct Follower {
    sequencer: Rc<Sequencer>,
    site: Arc<Site>,
    /// Those with which the generation began.
    locks: RangeLocks,
    primary: Distant,
    database: Database,
    /// The last batch that has a number.
    last: Cell<BatchId>,
    /// A version of the primary's that this site has, or is about to.
    follows_from: Cell<Option<Version>>,
    /// The [`Mirrored::source`] from each of these versions on.
    sources: RefCell<Vec<(Version, Option<GenerationId>)>>,
}

impl Sequencer {
    pub(super) async fn follow_primary(self: Rc<Self>, site: Arc<Site>) {
        let (host, peer) = (&self.host, site.peer.as_ref().expect("a standby has a primary"));
        host.progress.set(Some(Progress {
            generation: self.generation(),
            attachment: site.attachment,
            epoch: site.epoch,
            version: site.exact_from.map(|_| self.logs.opening.version),
            lag: None,
            received_bytes: 0,
            trouble: None,
            source: Some(UNREAD_SOURCE),
        }));
        let database = Database::attach(host.rpc.clone(), host.view.clone());
        let this = Follower {
            locks: host
                .cluster_state()
                .map(|it| it.configuration.locks.clone())
                .unwrap_or_default(),
            primary: Distant::new(&host.runtime, peer),
            database: database.with_options(Options::system()),
            last: self.logs.opening.into(),
            follows_from: Cell::default(),
            sources: vec![(Version(0), Some(UNREAD_SOURCE))].into(),
            sequencer: self.clone(),
            site,
        };
        let upkeep = race(race(this.publish(), this.measure()), this.turn_away_while_stalled());
        let (never, ()) = join(race(this.follow(), upkeep), this.release_hold()).await;
        match never {}
    }
}

impl Follower {
    async fn follow(&self) -> Infallible {
        let (runtime, site) = (&self.sequencer.host.runtime, &self.site);
        let (mut seeded_to, ()) = join(self.recall_seeding(), self.recall_source()).await;
        let first = runtime.random_below(self.primary.seeds().len());
        let (mut nodes, mut failures) = (self.primary.seeds().iter().cycle().skip(first), 0u32);
        let mut silent = 0;
        loop {
            let (attachment, epoch, after) = (site.attachment, site.epoch, self.last.get().version);
            self.follows_from.set(seeded_to.as_ref().map(|_| after));
            let insists = failures as usize >= self.primary.seeds().len();
            let ask = Ship { attachment, epoch, after, seeded_to: seeded_to.clone(), insists };
            let node = self.primary.rpc().seed(nodes.next().expect("a site has an address"));
            let silence = SILENCE_MAX.min(SILENCE * (1 + failures / 2));
            let trouble = self.receive(&node, &ask, silence, &mut seeded_to).await;
            failures = if self.last.get().version > after { 0 } else { 100.min(failures + 1) };
            if failures > 1 {
                // Some of the primary's nodes may be down, and the others' reason says more.
                silent = if trouble == SILENT { silent + 1 } else { 0 };
                if silent == 0 || silent >= self.primary.seeds().len() || failures == 2 {
                    self.set_trouble(Some(trouble));
                }
                runtime.sleep(RETRY_AFTER_MAX.min(RETRY_AFTER * failures)).await;
            }
        }
    }

    /// As for [`Ship::seeded_to`], at the generation's opening.
    async fn recall_seeding(&self) -> Option<Key> {
        if self.site.exact_from.is_some() {
            return Some(Key::from_static(KEYSPACE_END));
        }
        self.recall(SEEDING_KEY, &self.site.attachment.to_be_bytes()).await
    }

    async fn recall_source(&self) {
        let stored = self.recall(SOURCE_KEY, &self.source_prefix()).await.unwrap_or_default();
        let source = <[_; 2]>::try_from(stored.as_chunks().0).ok().map(|numbers| {
            let [ordinal, attempt] = numbers.map(u64::from_be_bytes);
            GenerationId { ordinal, attempt }
        });
        self.sources.replace(vec![(Version(0), source)]);
        self.update(|progress| progress.source = source);
    }

    /// What follows `prefix` in the value of `key`.
    async fn recall(&self, key: &[u8], prefix: &[u8]) -> Option<Key> {
        loop {
            if let Ok(value) = self.database.run(|tx| tx.get(key)).await {
                return value?.strip_prefix(prefix).map(Key::copy_from_slice);
            }
            self.sequencer.host.runtime.sleep(RETRY_AFTER_MAX).await;
        }
    }

    fn source_prefix(&self) -> Vec<u8> {
        [self.site.attachment, self.site.epoch].map(u64::to_be_bytes).concat()
    }

    fn source_at(&self, version: Version) -> Option<GenerationId> {
        self.sources.borrow().iter().rfind(|(from, _)| *from <= version)?.1
    }

    /// Has the first batch from each of the primary's generations record that.
    fn note_source(&self, batch: &mut Mirrored) {
        if self.source_at(batch.version) != batch.source {
            self.sources.borrow_mut().push((batch.version, batch.source));
            let mut value = self.source_prefix();
            let id = batch.source.iter().flat_map(|it| [it.ordinal, it.attempt]);
            value.extend(id.flat_map(u64::to_be_bytes));
            let note = Mutation::new(MutationKind::Set, SOURCE_KEY, &value);
            batch.mutations = batch.mutations.iter().chain([note]).collect();
        }
    }

    /// Takes in one stream, and says why it has ended.
    async fn receive(
        &self,
        node: &Seed,
        ask: &Ship,
        silence: Duration,
        seeded_to: &mut Option<Key>,
    ) -> String {
        let (runtime, &Ship { attachment, epoch, .. }) = (&self.sequencer.host.runtime, ask);
        let mut stream = node.stream(ask);
        loop {
            let is_seeded = seeded_to.as_deref() == Some(KEYSPACE_END);
            if is_seeded && self.site.exact_from.is_none() {
                match self.end_with(Configure::Site(SiteChange::Seeded { attachment })).await {}
            }
            let mut arrival = node.watch_arrival();
            let mut next = runtime.patiently(silence, stream.next()).await;
            while next.is_err() && arrival.goes_on() {
                next = runtime.patiently(silence, stream.next()).await;
            }
            match next.unwrap_or(Err(RpcError::Lost)) {
                Ok(Shipment::Batches { mut batches, seeded_to: reached, follows }) => {
                    let own =
                        self.source_at(self.last.get().version).filter(|_| seeded_to.is_some());
                    if own.zip(follows).is_some_and(|(own, theirs)| own != theirs) {
                        return Shipment::DIVERGED.into();
                    }
                    if let (None, Some(first)) = (&seeded_to, batches.first_mut()) {
                        // A suspension here was of the table that is now being replaced.
                        let resume = Mutation::new(MutationKind::Clear, APPROVAL_KEY, b"");
                        first.mutations = first.mutations.iter().chain([resume]).collect();
                    }
                    *seeded_to = Some(reached);
                    self.mirror_under_locks(batches).await;
                }
                Ok(Shipment::HandedOver(at)) => {
                    match self
                        .end_with(Configure::Site(SiteChange::TakeOver { attachment, epoch, at }))
                        .await {}
                }
                Ok(Shipment::Gone) if is_seeded => {
                    return "the primary's logs no longer have the commits that the standby needs: \
                            seed it again, with `ledgerline standby attach`"
                        .into();
                }
                Ok(Shipment::Gone) => {
                    probe("standby: began its seeding again");
                    *seeded_to = None;
                    return "seeding fell behind the primary's logs, and begins again".into();
                }
                Ok(Shipment::Refused(why)) => return why,
                Err(RpcError::Refused(why)) => return format!("{} refuses: {why}", node.address()),
                Err(_) => return SILENT.into(),
            }
        }
    }

    /// With disks at their reserve, the standby takes only what can free them: batches that add nothing, and those
    /// that its own commits and the moves of its shards need.
    async fn await_room(&self, batches: &[Mirrored]) {
        let Sequencer { host, pending, .. } = &*self.sequencer;
        let is_clear =
            |it: Mutation| matches!(it.kind, MutationKind::Clear | MutationKind::ClearRange);
        loop {
            let space = host.directives.read(|directives| directives.admission.space);
            if space == Space::Enough {
                return self.set_trouble(None);
            }
            self.set_trouble(Some(Progress::SHORT_OF_DISK.into()));
            if space == Space::Low
                && (batches.iter().all(|batch| batch.mutations.iter().all(is_clear))
                    || pending.read(|it| it.has_ready())
                    || self.are_shards_moving().await == Some(true))
            {
                return;
            }
            host.runtime.sleep(5 * RETRY_AFTER).await;
        }
    }

    async fn are_shards_moving(&self) -> Option<bool> {
        let host = &self.sequencer.host;
        let status = host.rpc.call(&host.controller.get()?, &GetStatus { forwarded: true });
        let status = host.runtime.timeout(SILENCE, status).await.ok()?.ok()?;
        Some(status.distribution?.shards_moving > 0)
    }

    /// Keys that the primary imports are locked here too, before the first batch that changes them.
    async fn mirror_under_locks(&self, mut batches: Vec<Mirrored>) {
        // A seeding shows nothing, and does not end during an import.
        let checked = if self.site.exact_from.is_some() { batches.len() } else { 0 };
        let mut reached = self.last.get().version;
        for index in 0..checked {
            let Mirrored { version, mutations, .. } = &mut batches[index];
            let previous = std::mem::replace(&mut reached, *version);
            let Some(notices) = MirroredNotices::find(previous, *version, mutations) else {
                continue;
            };
            if let Some(lock) = notices.missing_lock(&self.locks) {
                batches.truncate(index);
                if !batches.is_empty() {
                    self.mirror(batches).await;
                }
                match self.end_with(lock).await {}
            }
            *mutations = notices.with_records(mutations, &self.locks);
        }
        self.mirror(batches).await;
    }

    /// Begins one round, once there is room for it.
    async fn mirror(&self, batches: Vec<Mirrored>) {
        let (sequencer, host) = (&self.sequencer, &self.sequencer.host);
        self.await_room(&batches).await;
        let bytes: usize = batches.iter().map(|it| it.mutations.packed().len()).sum();
        let is_large = bytes > FULL_PAYLOADS_OF_A_LARGE_ROUND * host.settings.batch_bytes;
        let rounds_max = if is_large { 1 } else { ROUNDS_IN_FLIGHT_MAX };
        sequencer.in_flight.wait_until(|rounds| rounds.len() < rounds_max).await;
        sequencer.update_routing(self.last.get().version);
        let batches = Vec::from_iter(batches.into_iter().map(|mut batch| {
            self.note_source(&mut batch);
            let batch_id =
                BatchId { number: self.last.get().number.next(), version: batch.version };
            assert!(batch_id.version > self.last.replace(batch_id).version, "a version came twice");
            self.follows_from.update(|from| from.or(Some(batch.version)));
            let team = sequencer.logs.team_of(batch_id.number);
            let own = sequencer.pending.update(|pending| pending.take(team));
            let mirrored = sequencer.stage(batch_id, batch.mutations, batch.commits);
            sequencer.commit_batch(sequencer.decide(batch_id, Some(mirrored), own))
        }));
        let end = self.last.get();
        sequencer.in_flight.update(|rounds| rounds.push_back(InFlight { end, answers: None }));
        sequencer.tasks.spawn(sequencer.end_round(end, batches));
        self.update(|progress| progress.received_bytes += bytes as u64);

        let backlog = host.directives.read(|directives| directives.admission.backlog);
        if backlog > BACKLOG_MAX {
            let pause = backlog.min(SILENCE).mul_f64(bytes as f64 / BYTES_PER_PAUSE);
            if pause >= Duration::from_millis(1) {
                host.runtime.sleep(pause).await;
            }
        }
    }

    /// Has the controller end this generation with `change`, once all that has come is durable.
    async fn end_with(&self, mut change: Configure) -> Infallible {
        let host = &self.sequencer.host;
        self.sequencer.watermark.wait_until(|it| *it == self.last.get()).await;
        loop {
            let controller = host.controller.wait_for(Clone::clone).await;
            let answer =
                host.runtime.timeout(SILENCE, send_change(&host.rpc, &controller, &change)).await;
            if let Ok(Ok(Err(why))) = answer {
                self.set_trouble(Some(why));
            }
            // The versions stand still meanwhile, and lifted locks must age to make room.
            if let Configure::Lock { present, .. } = &mut change {
                *present = present.plus((5 * RETRY_AFTER).as_micros() as u64);
            }
            host.runtime.sleep(5 * RETRY_AFTER).await;
        }
    }

    async fn publish(&self) -> Infallible {
        loop {
            let watermark = self.sequencer.watermark();
            self.update(|progress| {
                progress.version = self.site.exact_from.map(|_| watermark.version);
                progress.source = self.source_at(watermark.version);
            });
            self.sequencer.watermark.wait_until(|it| *it > watermark).await;
        }
    }

    /// Measures the lag, and moves the hold on the primary's logs.
    async fn measure(&self) -> Infallible {
        let (runtime, &Site { attachment, epoch, .. }) =
            (&self.sequencer.host.runtime, &*self.site);
        let (mut measured, mut count) = (None, 0);
        let publish = |measured: Option<(Duration, Instant)>| {
            self.update(|it| it.lag = measured.map(|(lag, at)| lag + (runtime.now() - at)));
        };
        loop {
            let (before, pause) =
                (self.sequencer.watermark().version, runtime.sleep(MEASURE_INTERVAL));
            if self.follows_from.get().is_some_and(|from| from <= before) {
                let hold = (count % MEASURES_PER_HOLD == 0).then_some(before);
                // A call over a broken link takes long to fail.
                let age = async {
                    loop {
                        runtime.sleep(MEASURE_INTERVAL).await;
                        publish(measured);
                    }
                };
                let ask = Acknowledge { attachment, epoch, hold };
                let present = race(self.primary.call(&ask), age).await.filter(|it| *it >= before);
                // The primary has answered about halfway through the call.
                let meanwhile = before.plus(self.sequencer.watermark().version.since(before) / 2);
                let now = runtime.now();
                measured = present.map(|it| (it.time_since(meanwhile), now)).or(measured);
                publish(measured);
                count += u64::from(present.is_some());
            }
            pause.await;
        }
    }

    /// A proxy that is kept waiting would bring about a recovery.
    async fn turn_away_while_stalled(&self) -> Infallible {
        let Sequencer { host, pending, teams, .. } = &*self.sequencer;
        loop {
            let before = self.last.get();
            host.runtime.sleep(host.timeouts(2.0)).await;
            while self.last.get() == before && pending.read(|it| it.has_ready()) {
                probe("standby: turned away its own commits, for want of the primary");
                for request in (0..teams.len()).flat_map(|team| pending.update(|it| it.take(team)))
                {
                    self.sequencer.drop_order(request, Dropped::PastDeadline);
                }
                self.sequencer.publish_cut(before.version);
            }
        }
    }

    /// A site that was the primary has held its logs for the other.
    async fn release_hold(&self) {
        let release = async |tx: Transaction| {
            tx.clear(holds::key(holds::STANDBY));
            Ok(())
        };
        while self.database.run(release).await.is_err() {
            self.sequencer.host.runtime.sleep(RETRY_AFTER_MAX).await;
        }
    }

    fn set_trouble(&self, trouble: Option<String>) {
        let progress = &self.sequencer.host.progress;
        if progress.read(|it| it.as_ref().is_some_and(|it| it.trouble != trouble)) {
            trouble
                .iter()
                .for_each(|trouble| tracing::warn!(trouble, "the standby does not follow"));
            self.update(|progress| progress.trouble = trouble);
        }
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        let is_own = |it: &&mut Progress| it.generation == self.sequencer.generation();
        self.sequencer.host.progress.update(|it| it.as_mut().filter(is_own).map(change));
    }
}
