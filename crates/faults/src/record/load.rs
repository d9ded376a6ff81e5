//! The clients that run throughout a recording.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use ledgerline_client::{Error, Pending};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::Settings;
use super::client::Client;
use super::large::Large;
use super::plan::Plan;
use crate::history::{Event, Key, Outcome, Value, Watch, WatchEnd, Write};

const SLOW_CLIENTS: u64 = 24;
const CONTENDERS: u64 = 12;
/// The contenders all start together, this often, and each commits a few times.
pub const CONTEST_PERIOD: Duration = Duration::from_millis(200);
const COMMITS_PER_CONTEST: usize = 3;
const WATCHERS: u64 = 4;
/// A watcher with this many unanswered watches makes no more.
const WATCHES_MAX: usize = 200;
/// How long a watch may take to fire once the load has stopped.
const WATCH_GRACE: Duration = Duration::from_secs(60);

pub struct Load {
    stopping: Arc<AtomicBool>,
    /// While this is set, no client begins a transaction.
    pub is_paused: Arc<AtomicBool>,
    tasks: Mutex<JoinSet<()>>,
}

impl Load {
    pub fn start(clients: &[Client], settings: Settings, seed: u64) -> Load {
        let (stopping, mut tasks) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
        let is_paused = Arc::new(AtomicBool::new(false));
        let mut seeds = SmallRng::seed_from_u64(seed);
        let mut user = |index: u64| User {
            client: clients[index as usize % clients.len()].clone(),
            rng: SmallRng::from_rng(&mut seeds),
            settings,
            stopping: stopping.clone(),
            is_paused: is_paused.clone(),
        };
        for index in 0..settings.clients {
            tasks.spawn(user(index).transact());
        }
        for index in 0..SLOW_CLIENTS {
            tasks.spawn(user(index).run_slowly());
        }
        let unused_key = Arc::new(AtomicU32::new(settings.keys));
        for index in 0..WATCHERS {
            tasks.spawn(user(index).watch(user(index + 1).client, unused_key.clone()));
        }
        for index in 0..CONTENDERS {
            tasks.spawn(user(index).contend());
        }
        for index in 0..settings.large_clients {
            tasks.spawn(user(index).transact_in_bulk());
        }
        Load { stopping, is_paused, tasks: Mutex::new(tasks) }
    }

    pub async fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
        let tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.join_all().await;
    }
}

struct User {
    client: Client,
    rng: SmallRng,
    settings: Settings,
    stopping: Arc<AtomicBool>,
    is_paused: Arc<AtomicBool>,
}

impl User {
    /// Waits out a hush.
    async fn may_go_on(&self) -> bool {
        while self.is_paused.load(Ordering::Relaxed) {
            sleep(Duration::from_millis(50)).await;
        }
        !self.stopping.load(Ordering::Relaxed)
    }

    async fn transact(mut self) {
        let period =
            Duration::from_secs_f64(self.settings.clients as f64 / self.settings.rate as f64);
        sleep(period.mul_f64(self.rng.random())).await;
        let mut ticks = interval(period.max(Duration::from_micros(1)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while self.may_go_on().await {
            ticks.tick().await;
            let plan = Plan::random(&mut self.rng, self.settings.keys);
            if self.rng.random() {
                self.client.once(&plan).await;
            } else {
                self.client.in_retry_loop(&plan).await;
            }
        }
    }

    async fn transact_in_bulk(mut self) {
        while self.may_go_on().await {
            Large::random(&mut self.rng, self.settings.keys).run(self.client.clone()).await;
        }
    }

    async fn contend(mut self) {
        let period = CONTEST_PERIOD.as_micros() as u64;
        while self.may_go_on().await {
            sleep(Duration::from_micros(period - self.client.history_writer.now() % period)).await;
            for _ in 0..COMMITS_PER_CONTEST {
                self.client
                    .in_retry_loop(&Plan::contended(&mut self.rng, self.settings.keys))
                    .await;
            }
        }
    }

    async fn run_slowly(mut self) {
        while self.may_go_on().await {
            self.client.once(&Plan::slow(&mut self.rng, self.settings.keys)).await;
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Watches one fresh key after another, and has `writer` change each a little later.
    async fn watch(mut self, writer: Client, unused_key: Arc<AtomicU32>) {
        let mut watches = JoinSet::new();
        while self.may_go_on().await {
            while watches.try_join_next().is_some() {}
            let key = unused_key.fetch_add(1, Ordering::Relaxed);
            let reconnected = self.client.reconnected();
            let armed = if watches.len() < WATCHES_MAX { self.arm(key).await.ok() } else { None };
            sleep(Duration::from_millis(self.rng.random_range(0..20))).await;
            let Some(watch) = armed else { continue };
            let (written, on_written) = oneshot::channel();
            watches.spawn(follow(
                self.client.clone(),
                key,
                async move {
                    tokio::select! {
                        result = watch => result,
                        () = reconnected => Err(Error::TimedOut),
                    }
                },
                on_written,
                self.stopping.clone(),
            ));
            sleep(Duration::from_millis(self.rng.random_range(0..600))).await;
            let plan = Plan::new(Vec::new(), vec![Write::Set(key, Value::Counter(1))]);
            if let Outcome::Committed(_) = writer.in_retry_loop(&plan).await {
                let _ = written.send(());
            }
        }
        watches.join_all().await;
    }

    async fn arm(&self, key: Key) -> Result<Pending<()>, Error> {
        let transaction = self.client.database().begin();
        let key = self.client.history_writer.space.key(key);
        let arming = async {
            transaction.get(&key).await?;
            let watch = transaction.watch(&key);
            transaction.commit().await.map(|_| watch)
        };
        tokio::time::timeout(Duration::from_secs(10), arming).await.unwrap_or(Err(Error::TimedOut))
    }
}

/// Records how a watch ends. One whose key was `written` gets until well after the load has stopped.
async fn follow(
    client: Client,
    key: Key,
    watch: impl Future<Output = Result<(), Error>>,
    written: oneshot::Receiver<()>,
    stopping: Arc<AtomicBool>,
) {
    let time_limit = async {
        if written.await.is_ok() {
            while !stopping.load(Ordering::Relaxed) {
                sleep(Duration::from_secs(1)).await;
            }
            sleep(WATCH_GRACE).await;
        }
    };
    let end = tokio::select! {
        biased;
        result = watch => match result {
            Ok(()) => WatchEnd::Fired(client.history_writer.now()),
            Err(error) => WatchEnd::Failed(error.code()),
        },
        () = time_limit => WatchEnd::Waiting,
    };
    client.history_writer.write(&Event::Watch(Watch { key, end }));
}
