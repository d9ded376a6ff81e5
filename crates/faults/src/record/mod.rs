//! Drives clients against a cluster, and writes their history.
//!
//! A recording fills its key space, runs the load, and ends with an audit: it reads every key, and
//! then every receipt. Receipts come last, so that a commit that lands too late to be among them was
//! also too late for every recorded read.

mod client;
mod codec;
mod feed;
mod large;
mod load;
mod lone;
mod plan;
mod snapshots;

use std::fs::File;
use std::io::{self, BufWriter, Write as _};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use ledgerline_client::{Scan, key_after};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use self::client::{Client, Prepared};
use self::codec::{Space, parse_value};
pub use self::large::Large;
use self::load::Load;
pub use self::lone::Lone;
use self::plan::Plan;
use crate::history::{
    Demand, Event, Key, Micros, Outcome, Promise, Query, Restored, Version, Write,
};

/// Separate connections share no caches and no batches, like separate applications.
const CONNECTIONS: usize = 4;
const KEYS_PER_PAGE: Key = 500;
const RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, clap::Args)]
#[group(id = "load")]
pub struct Settings {
    /// How many transactions may be under way at once
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    pub clients: u64,
    /// Transactions a second, at most
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// How many keys to use. They average about 400 bytes
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..1 << 30))]
    pub keys: Key,
    /// How many more clients commit transactions of 1 to 10 MB throughout
    #[arg(long, default_value_t = 0)]
    pub large_clients: u64,
    /// Have the change feed place a hold, and stay away for longer than changes are kept without one
    #[arg(long)]
    pub held_feed: bool,
    /// Take one snapshot after another, and read each for 25 seconds
    #[arg(long)]
    pub snapshots: bool,
}

/// The history file, with the clock and the names that its events share.
pub struct HistoryWriter {
    space: Space,
    began: Instant,
    numbers: AtomicU64,
    /// Holds the first error instead, once a write has failed.
    file: Mutex<io::Result<BufWriter<File>>>,
}

impl HistoryWriter {
    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn write(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("events are plain data");
        line.push(b'\n');
        let mut file = self.file.lock();
        if let Ok(writer) = &mut *file
            && let Err(error) = writer.write_all(&line)
        {
            *file = Err(error);
        }
    }

    fn next_number(&self) -> u64 {
        self.numbers.fetch_add(1, Ordering::Relaxed)
    }

    fn close(&self) -> Result<()> {
        let file = std::mem::replace(&mut *self.file.lock(), Err(io::Error::other("closed")));
        file.and_then(|mut writer| writer.flush()).context("cannot write the history")
    }
}

pub struct Recorder {
    pub history_writer: Arc<HistoryWriter>,
    clients: Vec<Client>,
    settings: Settings,
    /// How long the cluster may take over something that it must do.
    time_limit: Duration,
    runtime: Handle,
    load: Load,
    feed: JoinHandle<()>,
    snapshots: Option<JoinHandle<()>>,
    /// The version through which the feed is complete.
    followed: watch::Receiver<Version>,
}

impl Recorder {
    /// Fills the key space and starts the load.
    pub async fn start(
        cluster: &Path,
        out: &Path,
        settings: Settings,
        seed: u64,
        time_limit: Duration,
    ) -> Result<Self> {
        let file = File::create(out).with_context(|| format!("cannot create {}", out.display()))?;
        let history_writer = Arc::new(HistoryWriter {
            space: Space::fresh(),
            began: Instant::now(),
            numbers: AtomicU64::new(0),
            file: Mutex::new(Ok(BufWriter::new(file))),
        });
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?.as_micros();
        let text = format!("the time of day is {since_1970} µs since 1970");
        history_writer.write(&Event::Fault(history_writer.now(), text));
        let connect = |index| Client::connect(cluster, history_writer.clone(), Some(index));
        let clients = (0..CONNECTIONS).map(connect).collect::<Result<Vec<_>>>()?;

        let first = timeout(time_limit, clients[0].version()).await;
        let (reached, followed) = watch::channel(first.context("the cluster does not answer")??);
        let feed = tokio::spawn(feed::follow(clients[1].clone(), reached, settings.held_feed));

        let mut rng = SmallRng::seed_from_u64(seed);
        for page in pages(settings.keys) {
            let filled = insist(&clients[0], Plan::fill(&mut rng, page), time_limit).await;
            ensure!(filled, "the cluster took no commit for {time_limit:?}");
        }
        let load = Load::start(&clients, settings, rng.random());
        let read_snapshots =
            || tokio::spawn(snapshots::keep_reading(clients[2].clone(), settings.keys));
        let snapshots = settings.snapshots.then(read_snapshots);
        let runtime = Handle::current();
        Ok(Recorder {
            history_writer,
            clients,
            settings,
            time_limit,
            runtime,
            load,
            feed,
            snapshots,
            followed,
        })
    }

    /// Reads every key and commits, and records that the cluster had to allow it. Returns whether it did.
    pub async fn demand_service(&self, promise: Promise, occasion: &str) -> bool {
        self.demand(promise, occasion, true).await
    }

    /// Like [`Self::demand_service`], for when the cluster may refuse commits.
    pub async fn demand_reads(&self, promise: Promise, occasion: &str) -> bool {
        self.demand(promise, occasion, false).await
    }

    async fn demand(&self, promise: Promise, occasion: &str, needs_commit: bool) -> bool {
        let (from, began, keys) = (self.history_writer.now(), Instant::now(), self.settings.keys);
        let commit = needs_commit.then(|| Plan::new(Vec::new(), vec![Write::Add(0, 1)]));
        let plans = commit.into_iter().chain(pages(keys).map(Plan::scan));
        let calls = plans.zip(self.clients.iter().cycle()).map(|(plan, client)| async move {
            insist(client, plan, self.time_limit.saturating_sub(began.elapsed())).await
        });
        let served: Vec<bool> = stream::iter(calls).buffer_unordered(CONNECTIONS).collect().await;
        let during = from..self.history_writer.now();
        self.history_writer.write(&Event::Demand(Demand {
            promise,
            occasion: occasion.into(),
            during,
            keys,
            needs_commit,
        }));
        !served.contains(&false)
    }

    /// What applications must do once the cluster has been founded again.
    pub fn reconnect(&self, cluster: &Path) -> Result<()> {
        let _runtime = self.runtime.enter();
        self.clients.iter().try_for_each(|client| client.reconnect(cluster))
    }

    /// What all of the recording's keys begin with.
    pub fn prefix(&self) -> &str {
        self.history_writer.space.prefix()
    }

    /// The addresses of each team of logs, as a client last heard.
    pub fn log_teams(&self) -> Vec<Vec<String>> {
        let view = self.clients[0].database().view().get();
        let generation = view.as_ref().and_then(|view| view.cluster_state.generation.as_ref());
        let teams = generation.into_iter().flat_map(|generation| &generation.logs.teams);
        teams.map(|team| team.iter().map(|log| log.address.to_string()).collect()).collect()
    }

    /// Holds the load back, or lets it go on.
    pub fn pause_load(&self, is_paused: bool) {
        self.load.is_paused.store(is_paused, Ordering::Relaxed);
    }

    /// Returns once a commit has succeeded, or patience has run out.
    pub async fn await_commit(&self) {
        insist(&self.clients[0], Plan::new(Vec::new(), vec![Write::Add(0, 1)]), self.time_limit)
            .await;
    }

    pub fn keys(&self) -> Key {
        self.settings.keys
    }

    /// Starts a large transaction, which ends once it has been read back.
    pub fn start_large(&self, large: Large) -> JoinHandle<()> {
        tokio::spawn(large.run(self.clients[rand::random_range(0..CONNECTIONS)].clone()))
    }

    /// Gets many small transactions ready to commit all at once.
    pub async fn prepare_flood(&self, count: usize) -> Flood {
        let prepare = |client: &Client| {
            let (client, keys) = (client.clone(), self.settings.keys);
            tokio::spawn(async move {
                let prepared = join_all((0..count / CONNECTIONS).map(|_| async {
                    let counter = rand::random_range(0..keys) / 4 * 4;
                    // One in fifty reads first, so that some conflict.
                    let read = rand::random_ratio(1, 50).then_some((Query::Get(counter), false));
                    let mut plan =
                        Plan::new(read.into_iter().collect(), vec![Write::Add(counter, 1)]);
                    plan.timeout = Duration::from_secs(30);
                    client.prepare(&plan).await
                }));
                let prepared = prepared.await;
                prepared.into_iter().map(|prepared| (client.clone(), prepared)).collect::<Vec<_>>()
            })
        };
        let parts = join_all(self.clients.iter().map(prepare)).await;
        Flood(parts.into_iter().flat_map(|part| part.expect("a client panicked")).collect())
    }

    /// Waits for the cluster to work, stops the load, and audits.
    pub async fn audit(&self) {
        self.demand_service(Promise::Progress, "after the last fault").await;
        let Recorder { history_writer, clients, settings, time_limit, load, .. } = self;
        load.stop().await;
        self.snapshots.iter().for_each(JoinHandle::abort);
        for page in pages(settings.keys) {
            if !insist(&clients[0], Plan::scan(page), *time_limit).await {
                return;
            }
        }
        let note = |key: &[u8], _: &[u8]| {
            history_writer.write(&match history_writer.space.parse_receipt(key) {
                Some((id, stamp)) => Event::Receipt(id, stamp),
                None => {
                    Event::Complaint(Promise::NoPhantoms, format!("nobody wrote the key {key:?}"))
                }
            });
        };
        if read_all(&clients[0], history_writer.space.receipts(), *time_limit, note).await {
            history_writer.write(&Event::Audited);
            self.await_feed().await;
        }
        self.feed.abort();
    }

    /// The feed must get to the present, whether or not anything is being committed.
    pub async fn await_feed(&self) {
        let Ok(present) = self.version().await else { return };
        let mut followed = self.followed.clone();
        let absence = if self.settings.held_feed { feed::ABSENCE } else { Duration::ZERO };
        let waited =
            timeout(self.time_limit + absence, followed.wait_for(|&through| through >= present));
        if !matches!(waited.await, Ok(Ok(_))) {
            let text = format!("the feed never reached version {present}");
            self.history_writer.write(&Event::Complaint(Promise::ChangeFeeds, text));
        }
    }

    pub async fn version(&self) -> Result<Version> {
        Ok(timeout(self.time_limit, self.clients[0].version()).await??)
    }

    /// After the audit, records what a restore to `version` has left.
    pub async fn read_restored(&self, version: Version) {
        let (space, mut rows, mut receipts) = (&self.history_writer.space, Vec::new(), Vec::new());
        let note = |key: &[u8], value: &[u8]| match space.parse_receipt(key) {
            Some(receipt) => receipts.push(receipt),
            None => rows.push((space.parse_key(key), parse_value(value))),
        };
        let is_read = read_all(&self.clients[0], space.everything(), self.time_limit, note).await;
        self.history_writer.write(&match is_read {
            true => Event::Restored(Restored { version, rows, receipts }),
            false => Event::Complaint(Promise::Backups, "a restore could not be read".into()),
        });
    }

    pub fn close(self) -> Result<()> {
        self.history_writer.close()
    }
}

pub struct Flood(Vec<(Client, Prepared)>);

impl Flood {
    /// Starts every commit. The count is of those that have been sent and not answered.
    pub fn release(self) -> (JoinSet<()>, Arc<AtomicU64>) {
        let (mut commits, in_flight) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        for (client, prepared) in self.0 {
            let in_flight = in_flight.clone();
            commits.spawn(async move {
                in_flight.fetch_add(1, Ordering::Relaxed);
                client.commit(prepared).await;
                in_flight.fetch_sub(1, Ordering::Relaxed);
            });
        }
        (commits, in_flight)
    }
}

fn pages(keys: Key) -> impl Iterator<Item = std::ops::Range<Key>> {
    (0..keys)
        .step_by(KEYS_PER_PAGE as usize)
        .map(move |begin| begin..keys.min(begin + KEYS_PER_PAGE))
}

/// Repeats a plan until it succeeds. It never drops an attempt, which would go unrecorded.
async fn insist(client: &Client, plan: Plan, time_limit: Duration) -> bool {
    let began = Instant::now();
    while began.elapsed() < time_limit {
        if let Outcome::Committed(_) | Outcome::ReadOnly = client.once(&plan).await {
            return true;
        }
        sleep(RETRY_DELAY).await;
    }
    false
}

/// Reads keys that no longer change, in as many transactions as it takes. Returns whether it read them all.
async fn read_all(
    client: &Client,
    (mut begin, end): (Vec<u8>, Vec<u8>),
    time_limit: Duration,
    mut on_row: impl FnMut(&[u8], &[u8]),
) -> bool {
    loop {
        let scan = || Scan::new(begin.clone(), end.clone()).limit(5000);
        let database = client.database();
        let read = database.run(|transaction| transaction.get_range(scan()));
        let Ok(Ok(page)) = timeout(time_limit, read).await else { return false };
        let Some((last, _)) = page.rows.last() else { return true };
        page.rows.iter().for_each(|(key, value)| on_row(key, value));
        begin = key_after(last).to_vec();
    }
}
