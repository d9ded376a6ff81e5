//! Serves change feeds. Any node can, since a feed is only a cursor on the logs, and a client that
//! loses its node goes on at another from the last version that it got.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    rc::Rc,
    time::Duration,
};

use futures::{future::poll_immediate, lock::Mutex};
use ledgerline_backup::restore::expect_follower;
use ledgerline_client::{Database, Options};
use ledgerline_host::{
    Host,
    cursor::{CommitReader, NoEntry, change_hold, watermark},
    fence::run_fenced,
    pacing::feed_debts::FeedDebts,
    pause_if_large,
    redundancy::Redundancy,
};
use ledgerline_protocol::{
    KeyRange, Mutation, MutationKind, Mutations, Version,
    holds::FEED_PREFIX,
    limits::{KEY_BYTES_MAX, TRANSACTION_BYTES_MAX, VERSIONS_PER_SECOND},
    messages::{
        Request,
        changes::{Changes, Committed, FollowChanges, HoldChanges, HoldError, TooFarBehind},
        control::GetStatus,
    },
    site::SiteRole,
};
use ledgerline_rpc::{CallerId, Feed, Incoming, Quota, Rpc, StreamClosed};
use ledgerline_runtime::{Instant, Tasks, probe, race};

use crate::tenants::Tenants;

/// Each feed costs the logs as much as a storage server does, so a node serves only so many, and one
/// connection gets half. Beyond that it drops them, and their clients try other nodes.
const FEEDS_MAX: usize = 128;
/// Likewise for changes of holds. They are counted apart, since a reader keeps its feed open meanwhile.
const HOLD_CHANGES_MAX: usize = 64;
/// A [`Quota`] counts bytes, and assures everybody of a few. So a request counts as this many.
const REQUEST_WEIGHT: usize = 1 << 20;
/// A feed hands over whole commits, so a few of the largest must fit. Beyond this, a feed is ended,
/// and its client goes on from where it was.
const BYTES_MAX: usize = 32 << 20;
/// While a feed waits for its client, a log may still send it one of the largest batches.
const READ_AHEAD_BYTES: usize = TRANSACTION_BYTES_MAX;
const NAME_BYTES_MAX: usize = 100;
/// How often a feed whose keys do not change reports the version that it has reached.
const PROGRESS_VERSIONS: u64 = VERSIONS_PER_SECOND / 5;
/// A standby that has stopped may be about to fail over, which drops its own versions. For so long, feeds stay below.
const FAILOVER_VERSIONS: u64 = 30 * VERSIONS_PER_SECOND;
/// How often a client is told to stay, while its feed waits for logs that are slow, or may never come back.
const KEEP_ALIVE: Duration = Duration::from_millis(400);
/// Meanwhile the controller is asked about those logs once in so many times.
const KEEP_ALIVES_PER_INQUIRY: u32 = 10;
/// The commits count as lost after this multiple of `replace_after`, as they do for a backup.
const STALL_WAITS: u32 = 2;
/// How often a node that serves feeds notes that, for restores that begin later.
const WARN_RESTORES_EVERY: Duration = Duration::from_secs(10);

pub struct ChangeFeeds {
    host: Rc<Host>,
    tasks: Tasks,
    /// The connections over which feeds read the logs, and nothing else does.
    rpc: Rpc,
    database: Database,
    feeds: RefCell<Quota>,
    hold_changes: RefCell<Quota>,
    memory: RefCell<Quota>,
    debts: FeedDebts,
    tenants: Rc<Tenants>,
    /// One feed at a time may have to fetch a commit's chunks again, before it can count them.
    fetching: Rc<Mutex<()>>,
    warned_at: Cell<Option<Instant>>,
}

/// One feed's part of the memory.
struct Reservation<'a> {
    memory: &'a RefCell<Quota>,
    caller: CallerId,
    bytes: usize,
}

impl Reservation<'_> {
    /// Says whether there was room.
    fn resize(&mut self, bytes: usize) -> bool {
        let memory = &mut *self.memory.borrow_mut();
        if self.bytes > 0 {
            memory.release(self.caller, std::mem::take(&mut self.bytes));
        }
        let has_room = bytes == 0 || memory.take(self.caller, bytes, BYTES_MAX);
        self.bytes = if has_room { bytes } else { 0 };
        has_room
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl ChangeFeeds {
    pub fn new(
        host: Rc<Host>,
        tasks: Tasks,
        database: &Database,
        tenants: Rc<Tenants>,
    ) -> Rc<Self> {
        // Holds are system keys, so this needs system access, but it gets only a client's priority.
        let options = Options { priority: Options::default().priority, ..Options::system() };
        let (database, (feeds, hold_changes, memory, fetching)) =
            (database.with_options(options), Default::default());
        let (rpc, debts) = (host.rpc.separate(), FeedDebts::default());
        Rc::new(Self {
            host,
            tasks,
            rpc,
            database,
            feeds,
            hold_changes,
            memory,
            debts,
            tenants,
            fetching,
            warned_at: Cell::default(),
        })
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) {
        let this = self.clone();
        if incoming.tag() == HoldChanges::TAG {
            if let Some((request, responder)) = incoming.call::<HoldChanges>()
                && let caller = responder.caller()
                && admit(&self.hold_changes, caller, HOLD_CHANGES_MAX)
            {
                self.tasks.spawn(async move {
                    let tenant = responder.rights().map(|it| it.name.as_str());
                    if let Ok(outcome) = this.hold(request, tenant).await {
                        responder.send(&outcome);
                    }
                    this.hold_changes.borrow_mut().release(caller, REQUEST_WEIGHT);
                });
            }
        } else if let Some((request, feed)) = incoming.stream::<FollowChanges>()
            && let caller = feed.caller()
            && admit(&self.feeds, caller, FEEDS_MAX)
        {
            self.tasks.spawn(async move {
                let upkeep = race(this.keep_restores_in_the_logs(), this.warn_later_restores());
                let follow = race(upkeep, this.follow(request, &feed));
                if let Ok(Err(TooFarBehind)) = feed.while_open(follow).await {
                    probe("change feed: its reader was too far behind");
                    feed.finish(&Err(TooFarBehind));
                }
                this.feeds.borrow_mut().release(caller, REQUEST_WEIGHT);
            });
        }
    }

    /// A feed cannot pass rows that a restore has [ingested](ledgerline_protocol::ingest).
    async fn keep_restores_in_the_logs<T>(&self) -> T {
        let mut told = None;
        loop {
            let next = self.host.wait_for_cluster_state(|it| {
                let lock =
                    it.configuration.locks.held().filter(|it| it.range == KeyRange::USER).last();
                lock.map(|lock| lock.id).filter(|id| Some(*id) != told)
            });
            let id = next.await;
            if ledgerline_backup::restore::note_follower(&self.database, id).await.is_ok() {
                told = Some(id);
            }
        }
    }

    /// The note outlasts the feed, which may end at once. One serves all feeds of this node.
    async fn warn_later_restores<T>(&self) -> T {
        let (runtime, kept) = (&self.host.runtime, self.host.settings.log_retention_versions);
        loop {
            if self.warned_at.get().is_none_or(|at| runtime.now() - at >= WARN_RESTORES_EVERY) {
                self.warned_at.set(Some(runtime.now()));
                let (database, margin) = (self.database.clone(), 3 * WARN_RESTORES_EVERY);
                self.tasks.spawn(async move {
                    let note = expect_follower(&database, kept + margin.as_micros() as u64);
                    _ = database.runtime().timeout(WARN_RESTORES_EVERY, note).await;
                });
            }
            runtime.sleep(WARN_RESTORES_EVERY).await;
        }
    }

    async fn follow(
        &self,
        FollowChanges { range, after }: FollowChanges,
        feed: &Feed<FollowChanges>,
    ) -> Result<(), TooFarBehind> {
        let is_legal = range.begin.len().max(range.end.len()) <= KEY_BYTES_MAX + 1;
        let Some(range) = range.intersection(&KeyRange::USER).filter(|_| is_legal) else {
            return Ok(());
        };
        let mut open_feed = self.debts.open(&self.host.runtime, feed.caller().client).await;
        // A sequencer that has been replaced may be behind, but a read version never is.
        if after > watermark(&self.host).await.version {
            let Ok(present) = self.database.run(|tx| tx.read_version()).await else {
                return Ok(());
            };
            if after > present {
                return Err(TooFarBehind);
            }
        }
        self.check_history(after)?;
        let open = async || CommitReader::after(&self.host, self.rpc.clone(), after, &range).await;
        let reader = race(persist(open), self.give_up_if_lost(feed, after)).await?;
        self.check_history(after)?;
        // Only a notice tells of the other site's gaps. No batch has a version in one.
        if reader.origin != after {
            let Ok(is_in_gap) = self.database.is_in_gap(after).await else { return Ok(()) };
            (!is_in_gap).then_some(()).ok_or(TooFarBehind)?;
        }
        let mut reader = reader.sharing(&self.fetching);
        if feed.send(&Ok(self.stretch(Vec::new(), after))).await.is_err() {
            return Ok(());
        }
        let mut reservation = Reservation { memory: &self.memory, caller: feed.caller(), bytes: 0 };
        let (mut commits, mut sent, mut reached) = (Vec::new(), after, after);
        let (runtime, is_entry_arriving) = (&self.host.runtime, reader.is_entry_arriving());
        let mut sent_at = runtime.now();
        loop {
            let next = persist(async || reader.next().await);
            // On a narrow link, the client would otherwise leave before a large entry has come.
            let keep_client = async {
                loop {
                    runtime.sleep(KEEP_ALIVE).await;
                    if is_entry_arriving.take() {
                        _ = feed.send(&Ok(Changes { through: sent, ..Changes::default() })).await;
                    }
                }
            };
            let next = race(next, keep_client);
            let Committed { version, mutations } =
                race(next, self.give_up_if_lost(feed, sent)).await?;
            self.check_history(sent)?;
            self.host.until_within_limit(version).await;
            let is_empty = mutations.is_empty();
            if !is_empty {
                self.host.until_within_horizon(version, feed.rights()).await;
            }
            if !is_empty || !self.is_detour(reached, version) {
                reached = version;
            }
            commits.extend(
                (!is_empty).then(|| Committed { version, mutations: cut(mutations, &range) }),
            );
            // A chunked commit is far larger than the group of entries that it came in.
            let bytes = commits.last().map_or(0, |last| last.mutations.packed().len());
            open_feed.held_bytes = reader.bytes() + bytes;
            if !reservation.resize(open_feed.held_bytes) {
                probe("change feed: had no room for a commit");
                return Ok(());
            }
            pause_if_large(bytes).await;
            let is_due = !commits.is_empty()
                || reached.since(sent) >= PROGRESS_VERSIONS
                || runtime.now() - sent_at >= KEEP_ALIVE;
            if is_due && (!reader.has_more() || bytes >= self.host.settings.batch_bytes) {
                let sent_bytes = commits.iter().map(|it| it.mutations.packed().len()).sum();
                let changes = Ok(self.stretch(std::mem::take(&mut commits), reached));
                let mut sending = pin!(feed.send(&changes));
                let outcome = match poll_immediate(&mut sending).await {
                    Some(outcome) => outcome,
                    None if reservation.resize(reader.bytes() + bytes + READ_AHEAD_BYTES) => {
                        sending.await
                    }
                    None => Err(StreamClosed),
                };
                if outcome.is_err() || !open_feed.pay_for(sent_bytes) {
                    return Ok(());
                }
                reservation.resize(reader.bytes());
                self.keep_to_rate(feed, sent_bytes, reached).await;
                (sent, sent_at) = (reached, runtime.now());
            }
        }
    }

    /// Whether a feed that has `reached` one version must not name that of a later, empty batch. A standby that was
    /// stopped has such batches in its logs, and no feed could go on from them after its failover.
    fn is_detour(&self, reached: Version, version: Version) -> bool {
        let Some(site) = self.host.site() else { return false };
        let landing = site.landing_after_stop(site.began);
        let has_just_stopped = site.role == SiteRole::Stopped
            && reached < landing
            && (landing..landing.plus(FAILOVER_VERSIONS)).contains(&version);
        has_just_stopped || site.has_dropped(version)
    }

    /// Pauses a tenant's feed that has just sent `bytes`, and everything `through` some version.
    async fn keep_to_rate(&self, feed: &Feed<FollowChanges>, bytes: usize, through: Version) {
        let Some(rights) = feed.rights() else { return };
        let keep_client = async {
            loop {
                self.host.runtime.sleep(KEEP_ALIVE).await;
                _ = feed.send(&Ok(Changes { through, ..Changes::default() })).await;
            }
        };
        race(self.tenants.pace_feed(&rights.name, bytes), keep_client).await
    }

    /// The node has read the logs as far as `through`, and so knows that version's generation.
    fn stretch(&self, commits: Vec<Committed>, through: Version) -> Changes {
        let generation = self.host.cluster_state().and_then(|state| {
            let own = state.generation_at(through)?;
            Some(state.site().map_or(own, |site| site.history_at(through, own)))
        });
        Changes { commits, through, generation }
    }

    /// Until a standby is seeded, its logs have rows that nobody committed, and lack earlier commits.
    /// Nor do any logs lead on from a version of another history.
    fn check_history(&self, after: Version) -> Result<(), TooFarBehind> {
        let is_dropped = self.host.cluster_state().is_some_and(|it| it.has_dropped(after));
        let is_exact = self.host.site().is_none_or(|it| it.is_exact_at(after));
        (is_exact && !is_dropped).then_some(()).ok_or(TooFarBehind)
    }

    /// Runs while a feed that has been sent everything `through` some version waits for the logs.
    ///
    /// Logs that are gone are only silent, and a client leaves a silent node for another, where the wait
    /// would begin again. So once the controller confirms that the next commits may have no copy, the
    /// client is kept here until they come or count as lost.
    async fn give_up_if_lost<T>(
        &self,
        feed: &Feed<FollowChanges>,
        through: Version,
    ) -> Result<T, TooFarBehind> {
        let (runtime, limit) = (&self.host.runtime, STALL_WAITS * self.host.settings.replace_after);
        let mut waited = Duration::ZERO;
        runtime.sleep(KEEP_ALIVE).await;
        loop {
            let may_be_lost = self.may_be_lost_above(through).await == Some(true);
            if may_be_lost && waited >= limit {
                probe("change feed: gave up waiting for the logs");
                return Err(TooFarBehind);
            }
            for _ in 0..KEEP_ALIVES_PER_INQUIRY {
                if may_be_lost {
                    _ = feed.send(&Ok(Changes { through, ..Changes::default() })).await;
                }
                runtime.sleep(KEEP_ALIVE).await;
                waited = if may_be_lost { waited + KEEP_ALIVE } else { Duration::ZERO };
            }
        }
    }

    /// `None` if there is no telling, as in an outage of the whole cluster.
    async fn may_be_lost_above(&self, version: Version) -> Option<bool> {
        let cluster_state = self.host.cluster_state()?;
        if cluster_state.generation.as_ref()?.logs.opening.version <= version {
            return Some(false);
        }
        let status =
            self.host.rpc.call(&self.host.controller.get()?, &GetStatus { forwarded: true });
        let status = status.await.ok().filter(|status| status.available)?;
        Some(Redundancy::of(&status, &cluster_state)?.may_have_lost_commits_above(version))
    }

    async fn hold(
        &self,
        HoldChanges { name, version, sent_at, spares_existing }: HoldChanges,
        tenant: Option<&str>,
    ) -> ledgerline_client::Result<Result<(), HoldError>> {
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
            return Ok(Err(HoldError::BadName(NAME_BYTES_MAX)));
        }
        let name = &format!("{FEED_PREFIX}{name}");
        let change =
            |tx| change_hold(tx, name, version, spares_existing, tenant, &self.host.settings);
        run_fenced(&self.database, sent_at, change).await
    }
}

fn admit(requests: &RefCell<Quota>, caller: CallerId, requests_max: usize) -> bool {
    requests.borrow_mut().take(caller, REQUEST_WEIGHT, requests_max * REQUEST_WEIGHT)
}

/// Asks again for an entry that only seems lost.
async fn persist<T>(mut read: impl AsyncFnMut() -> Result<T, NoEntry>) -> Result<T, TooFarBehind> {
    loop {
        match read().await {
            Ok(found) => return Ok(found),
            Err(NoEntry::Trimmed) => return Err(TooFarBehind),
            Err(NoEntry::Lost) => {}
        }
    }
}

/// Cuts range clears to `range`.
fn cut(mutations: Mutations, range: &KeyRange) -> Mutations {
    fn fit<'a>(mutation: Mutation<'a>, range: &'a KeyRange) -> Mutation<'a> {
        let Mutation { kind: kind @ MutationKind::ClearRange, key, operand } = mutation else {
            return mutation;
        };
        Mutation { kind, key: key.max(&range.begin), operand: operand.min(&range.end) }
    }
    if mutations.iter().all(|mutation| fit(mutation, range) == mutation) {
        return mutations;
    }
    mutations.iter().map(|mutation| fit(mutation, range)).collect()
}
