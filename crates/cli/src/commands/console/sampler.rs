//! Asks the cluster how it is doing, once a second, and keeps a quarter of an hour of answers.
//!
//! It samples only while somebody has looked lately, and all viewers share the samples. So a
//! console that nobody opens costs nothing, and a hundred viewers cost the cluster as much as one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use ledgerline_client::{Database, admin};
use ledgerline_protocol::{
    Address, ClusterFile,
    messages::control::GetStatus,
    metrics::{NodeMetrics, Timings},
    status::{NodeStatus, RecoveryStatus, Status},
};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

/// How far the plots go back, and for how long sampling goes on after the last look.
const HISTORY: Duration = Duration::from_mins(15);
const PERIOD_MIN: Duration = Duration::from_secs(1);
/// Each sample asks every node, so a large cluster is sampled less often.
const PERIOD_PER_NODE: Duration = Duration::from_millis(25);
/// Hot ranges and the steps of a commit are steadier over several samples.
const SMOOTHING_SAMPLES: usize = 5;
const RECOVERIES_MAX: usize = 20;
const FIRST_SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
const NODE_TIMEOUT: Duration = Duration::from_millis(1500);

pub type Metrics = BTreeMap<Address, NodeMetrics>;

pub struct Sampler(Arc<Shared>);

#[derive(Default)]
struct Shared {
    samples: Mutex<Samples>,
    last_look: Mutex<Option<Instant>>,
    looked: Notify,
    sampled: Notify,
}

#[derive(Default)]
pub struct Samples {
    /// `None` until the first sample. An error if no node answered.
    pub status: Option<Result<Status, String>>,
    /// Every node that has been heard of, as it was last, and when that was.
    pub last_seen: BTreeMap<Address, (NodeStatus, Instant)>,
    /// The nodes' totals at the last few samples, oldest first.
    totals: VecDeque<Metrics>,
    pub points: VecDeque<Point>,
    /// The recoveries by generation, each with its Unix time. They are kept here because a new
    /// controller knows of none before its own.
    pub recoveries: BTreeMap<u64, (RecoveryStatus, f64)>,
}

/// One moment of the plots: rates a second, and latencies in seconds, by name.
#[derive(Serialize)]
pub struct Point {
    /// Unix time.
    pub time: f64,
    #[serde(flatten)]
    values: BTreeMap<String, f64>,
}

impl Sampler {
    pub fn start(database: Database, file: ClusterFile, names_clients: bool) -> Self {
        let shared = Arc::<Shared>::default();
        tokio::spawn(sample_while_watched(shared.clone(), database, file, names_clients));
        Self(shared)
    }

    pub async fn look<T>(&self, read: impl FnOnce(&Samples) -> T) -> T {
        let sampled = self.0.sampled.notified();
        *self.0.last_look.lock() = Some(Instant::now());
        self.0.looked.notify_one();
        if self.0.samples.lock().status.is_none() {
            _ = timeout(FIRST_SAMPLE_TIMEOUT, sampled).await;
        }
        read(&self.0.samples.lock())
    }
}

async fn sample_while_watched(
    shared: Arc<Shared>,
    database: Database,
    file: ClusterFile,
    names_clients: bool,
) {
    loop {
        shared.looked.notified().await;
        while shared.last_look.lock().is_some_and(|look| look.elapsed() < HISTORY) {
            let began = Instant::now();
            let mut known: BTreeSet<_> = shared.samples.lock().last_seen.keys().cloned().collect();
            known.extend(file.seeds.iter().cloned());
            let period = PERIOD_MIN.max(PERIOD_PER_NODE * known.len() as u32);
            let status = status(&database, &file, known).await;
            let mut totals = match &status {
                Ok(status) => admin::metrics(database.rpc(), status).await,
                Err(_) => Metrics::new(),
            };
            if !names_clients {
                totals.values_mut().for_each(NodeMetrics::hide_clients);
            }
            shared.samples.lock().add(status, totals);
            shared.sampled.notify_waiters();
            sleep_until(began + period).await;
        }
        *shared.samples.lock() = Samples::default();
    }
}

/// Without a controller, a node speaks only for itself. Then each of the `known` is asked in turn.
async fn status(
    database: &Database,
    file: &ClusterFile,
    mut known: BTreeSet<Address>,
) -> Result<Status, String> {
    let rpc = database.rpc();
    let mut status = admin::settled_status(rpc, file).await.map_err(|error| error.to_string())?;
    if status.available || status.nodes.len() > 1 {
        return Ok(status);
    }
    let view = database.view().get();
    known.extend(
        view.iter().flat_map(|view| view.cluster_state.processes()).map(|it| it.address.clone()),
    );
    known.extend(std::mem::take(&mut status.unheard));
    let ask = async |address: &Address| {
        let own =
            timeout(NODE_TIMEOUT, rpc.seed(address).call(&GetStatus { forwarded: true })).await;
        own.ok()?.ok()?.nodes.into_iter().find(|node| node.info.process.address == *address)
    };
    status.nodes.clear();
    for (address, node) in known.iter().zip(join_all(known.iter().map(ask)).await) {
        match node {
            Some(node) => status.nodes.push(node),
            None => status.unheard.push(address.clone()),
        }
    }
    Ok(status)
}

impl Samples {
    fn add(&mut self, status: Result<Status, String>, totals: Metrics) {
        let now = unix_time();
        if let Ok(status) = &status {
            self.remember(status, now);
        }
        self.status = Some(status);
        self.totals.push_back(totals);
        if self.totals.len() > SMOOTHING_SAMPLES + 1 {
            self.totals.pop_front();
        }
        self.points.push_back(Point::new(now, &self.over_last(1)));
        while self.points.pop_front_if(|old| now - old.time > HISTORY.as_secs_f64()).is_some() {}
    }

    fn remember(&mut self, status: &Status, now: f64) {
        if status.available {
            // The controller has forgotten the others, so they have left for good.
            self.last_seen.retain(|address, _| {
                let is_listed = |node: &NodeStatus| node.info.process.address == *address;
                status.unheard.contains(address) || status.nodes.iter().any(is_listed)
            });
        }
        for node in status.nodes.iter().filter(|node| node.down_for.is_none()) {
            self.last_seen
                .insert(node.info.process.address.clone(), (node.clone(), Instant::now()));
        }
        for recovery in &status.recoveries {
            let entry = self.recoveries.entry(recovery.generation);
            entry.or_insert((recovery.clone(), now - recovery.age.as_secs_f64()));
        }
        while self.recoveries.len() > RECOVERIES_MAX {
            self.recoveries.pop_first();
        }
    }

    /// What each node did in the last few seconds.
    pub fn recent(&self) -> Metrics {
        self.over_last(SMOOTHING_SAMPLES)
    }

    fn over_last(&self, samples: usize) -> Metrics {
        let earlier = || self.totals.iter().skip(self.totals.len().saturating_sub(samples + 1));
        let interval = |(address, now): (&Address, &NodeMetrics)| {
            let longest = earlier().find_map(|totals| now.since(totals.get(address)?))?;
            Some((address.clone(), longest))
        };
        self.totals.back().into_iter().flatten().filter_map(interval).collect()
    }
}

impl Point {
    fn new(time: f64, nodes: &Metrics) -> Self {
        let mut values = BTreeMap::<String, f64>::new();
        for node in nodes.values() {
            for name in node.counters.keys() {
                *values.entry(name.clone()).or_default() += node.rate(name);
            }
        }
        for stage in ["commit", "read_version"] {
            let timings = Timings::of_all(nodes.values(), stage);
            for (name, fraction) in [("p50", 0.5), ("p99", 0.99)] {
                let quantile = timings.quantile(fraction);
                values.extend(quantile.map(|time| (format!("{stage}_{name}"), time.as_secs_f64())));
            }
        }
        Self { time, values }
    }
}

#[allow(clippy::disallowed_methods, reason = "the plots show the time of day")]
pub fn unix_time() -> f64 {
    let since_1970 = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH);
    since_1970.map_or(0.0, |time| time.as_millis() as f64 / 1000.0)
}
