//! The course of a run: found a cluster, work it through a storm, let it heal, and audit it.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::future::{OptionFuture, join};
use ledgerline_client::Transaction;
use ledgerline_protocol::{KeyRange, Trust, Version, limits::COPIES};
use ledgerline_runtime::race;

use crate::{
    audit,
    backup::BackupDrill,
    change_feed::Follower,
    clients::Client,
    cluster::{Cluster, Machine},
    dares::Dare,
    dropped_history,
    faults::FaultInjector,
    mistakes::Stage,
    model::{self, History, Row, Snapshots},
    operator::Operator,
    probes,
    snapshot_drill::SnapshotDrill,
    stale_proxy,
    tenant_drill::TenantDrill,
};

/// How long the cluster gets for each thing that it owes us once nothing is wrong.
pub const TIME_LIMIT: Duration = Duration::from_secs(60);
/// Long enough for a request that has just arrived to commit.
const LANDING: Duration = Duration::from_millis(500);
/// What the documents promise, with five machines or more of which at most two are in trouble.
pub const PAUSE_MAX: Duration = Duration::from_secs(10);
const COMMIT_EVERY: Duration = Duration::from_millis(200);
const SETTLED: Duration = Duration::from_secs(2);
const DARE_CHANCE: f64 = 0.2;
const DROPPED_HISTORY_CHANCE: f64 = 0.03;

pub async fn tell(cluster: Rc<Cluster>, history: History) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history.clone()).await?;
    let clients = story.start_clients();
    let injector = FaultInjector::new(&cluster, &story.operator, &clients);
    let fault_mix = &cluster.scenario.fault_mix;
    let allowed = fault_mix.duration + fault_mix.overrun() + TIME_LIMIT;
    let backup =
        cluster.scenario.backup.then(|| BackupDrill::new(&cluster, &story.operator.database));
    let follower = cluster.scenario.change_feed.then(|| Follower::new(&cluster));
    let drill = cluster.scenario.snapshots.then(|| SnapshotDrill::new(&cluster, &story.operator));
    let tenant = cluster.scenario.tenant.then(|| TenantDrill::new(&cluster, &story.operator));
    let readers = async {
        let backup = OptionFuture::from(backup.as_ref().map(BackupDrill::disturb));
        let follower = follower.as_ref().map(|follower| follower.follow(Version(u64::MAX)));
        let drill = OptionFuture::from(drill.as_ref().map(SnapshotDrill::run));
        let tenant = OptionFuture::from(tenant.as_ref().map(TenantDrill::run));
        futures::join!(backup, OptionFuture::from(follower), drill, tenant);
        std::future::pending().await
    };
    let provocations =
        probes::provoking(cluster.rng.fork(), cluster.sleep(cluster.scenario.fault_mix.duration));
    let faults = join(provocations, race(injector.run_faults(), readers));
    story.within(allowed, "let the operator finish", faults).await?;
    cluster.bucket.set_trouble(None);
    tracing::info!("the faults are over");
    if cluster.scenario.lasting_fault {
        story.eventually("heal", async || Ok(story.fresh_complaint().await)).await?;
        if story.operator.with_status(|status| status.failures_survivable) == Some(2) {
            story
                .demand_progress(injector.inflict_lasting_fault(story.demand_stability()))
                .await??;
        }
    }
    let stage = Stage { cluster: &cluster, story: &story, history: &history, injector: &injector };
    stage.before_audit().await?;
    let (contents, snapshots) = story.audit(&clients).await?;
    tenant.map_or(Ok(()), |tenant| tenant.check(&contents))?;
    if let Some(follower) = follower {
        story.within(TIME_LIMIT, "bring a change feed up to date", follower.catch_up()).await?;
        follower.check(&snapshots)?;
    }
    if let Some(drill) = drill {
        drill.conclude(&story, &snapshots).await?;
    }
    match backup {
        Some(backup) => backup.conclude(&story, &snapshots, &contents).await,
        None if cluster.rng.chance(DROPPED_HISTORY_CHANCE) => {
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            dropped_history::tell(&cluster.executor, cluster.rng.fork()).await
        }
        None if cluster.rng.chance(DARE_CHANCE) => {
            let dare = cluster.rng.pick(&[Dare::RemoveHeldLogs, Dare::FailBesideBadDisks]);
            dare.play(&cluster, &story).await
        }
        None => stage.after_audit(&contents).await,
    }
}

pub struct Story {
    pub operator: Rc<Operator>,
    cluster: Rc<Cluster>,
    history: History,
}

impl Story {
    pub async fn found(cluster: Rc<Cluster>, history: History) -> Result<Self, String> {
        let operator = Operator::new(&cluster);
        operator.found().await?;
        Ok(Self::watch(cluster, operator, history))
    }

    /// Goes on with a cluster that has been founded.
    pub fn watch(cluster: Rc<Cluster>, operator: Rc<Operator>, history: History) -> Self {
        cluster.executor.spawn(&cluster.director, operator.clone().keep_watch());
        cluster
            .executor
            .spawn(&cluster.director, stale_proxy::keep_asking(cluster.clone(), operator.clone()));
        Self { operator, cluster, history }
    }

    /// Goes on with the founding that a new client joins.
    pub fn start_afresh(&self) -> Self {
        let operator = Operator::at(&self.cluster, self.operator.machine);
        Self::watch(self.cluster.clone(), operator, History::default())
    }

    pub fn start_clients(&self) -> Vec<Rc<Client>> {
        Client::start_all(&self.cluster, &self.history)
    }

    pub async fn commit(&self) {
        let commit = async |transaction: Transaction| {
            transaction.set("progress", "");
            Ok(())
        };
        while self.operator.database.run(commit).await.is_err() {
            self.operator.look_again().await;
        }
    }

    /// Holds the cluster to its promise of progress for as long as `body` takes: a client that
    /// reads and writes never waits longer than [`PAUSE_MAX`]. Faults may strike its links too.
    pub async fn demand_progress<T>(&self, body: impl Future<Output = T>) -> Result<T, String> {
        let cluster = &self.cluster;
        // The promise is for a client whose file names one live node, and any two machines may fail.
        let mut file = cluster.file();
        let is_named = |machine: &Rc<Machine>| {
            machine.nodes.iter().any(|node| file.seeds.contains(&node.address))
        };
        let (named, others): (Vec<_>, Vec<_>) = cluster.machines().into_iter().partition(is_named);
        let added = others.iter().take(COPIES.saturating_sub(named.len()));
        file.seeds.extend(added.map(|machine| machine.nodes[0].address.clone()));
        let machine = cluster.network.add_machine();
        let runtime = cluster.director.runtime(&cluster.network, machine, Trust::Client);
        let database = ledgerline_client::Database::connect(runtime, &file);
        let update = async |transaction: Transaction| {
            transaction.get("progress").await?;
            transaction.set("progress", "");
            Ok(())
        };
        let work = async {
            loop {
                let commit = async {
                    while database.run(update).await.is_err() {
                        self.cluster.sleep(COMMIT_EVERY).await;
                    }
                };
                let began = self.cluster.timeline().now();
                self.within(PAUSE_MAX, "resume commits", commit).await?;
                tracing::debug!(took = ?self.cluster.timeline().now() - began, "committed");
                self.cluster.sleep(COMMIT_EVERY).await;
            }
        };
        race(async { Ok(body.await) }, work).await
    }

    /// Demands reads and commits, and then a stretch without a recovery.
    async fn demand_stability(&self) -> Result<(), String> {
        let database = &self.operator.database;
        let generation = || database.view().get().map(|view| view.cluster_state.ordinal());
        let unsettled = async || {
            self.commit().await;
            let before = generation();
            audit::read_all(database, model::MODELLED).await?;
            self.cluster.sleep(SETTLED).await;
            self.commit().await;
            Ok((generation() != before).then(|| "it keeps recovering".into()))
        };
        self.eventually("work around a lasting fault", unsettled).await
    }

    async fn fresh_complaint(&self) -> Option<String> {
        self.operator.look_again().await;
        self.operator.complaint()
    }

    pub async fn heal(&self) -> Result<(), String> {
        let unrest = async || {
            let complaint = self.fresh_complaint().await;
            let moving = self.operator.shards_moving().filter(|&shards| shards > 0);
            Ok(complaint.or(moving.map(|n| format!("{n} shards are moving"))))
        };
        self.eventually("heal", unrest).await
    }

    /// Demands progress and healing, and then checks all that has happened.
    pub async fn conclude(&self, clients: &[Rc<Client>]) -> Result<(), String> {
        self.audit(clients).await.map(drop)
    }

    /// Likewise, and returns the cluster's last contents and the model's earlier ones.
    async fn audit(&self, clients: &[Rc<Client>]) -> Result<(Vec<Row>, Snapshots), String> {
        self.within(TIME_LIMIT, "commit", self.commit()).await?;
        clients.iter().for_each(|client| client.close());
        let working = || clients.iter().find_map(|client| client.still_working());
        self.eventually("answer its clients", async || Ok(working())).await?;
        self.heal().await?;
        tracing::info!("the cluster has healed");
        // A commit whose outcome is unknown may still land, and must be judged like the rest.
        let landed = self.cluster.network.held_until() + LANDING;
        if let Some(wait) = landed.checked_sub(self.cluster.timeline().now()) {
            self.cluster.sleep(wait).await;
        }

        let database = &self.operator.database;
        let contents = audit::read_all(database, KeyRange::USER);
        let contents = self.within(TIME_LIMIT, "serve the audit", contents).await??;
        let snapshots = model::check(&self.history, &contents)?;
        let replicas = async || audit::check_replicas(&self.cluster, database, &contents).await;
        self.eventually("keep three copies", replicas).await?;
        Ok((contents, snapshots))
    }

    pub async fn within<T>(
        &self,
        limit: Duration,
        duty: &str,
        work: impl Future<Output = T>,
    ) -> Result<T, String> {
        let give_up = async {
            self.cluster.sleep(limit).await;
            let complaint = self.operator.complaint().unwrap_or("status finds no fault".into());
            Err(format!("progress: the cluster did not {duty} within {limit:.0?} ({complaint})"))
        };
        race(async { Ok(work.await) }, give_up).await
    }

    /// Waits until `obstacle` finds none. An error from it is a violation at once.
    pub async fn eventually(
        &self,
        duty: &str,
        obstacle: impl AsyncFn() -> Result<Option<String>, String>,
    ) -> Result<(), String> {
        let last = RefCell::new(String::new());
        let cleared = async {
            while let Some(found) = obstacle().await? {
                last.replace(found);
                self.cluster.sleep(Duration::from_millis(200)).await;
            }
            Ok(())
        };
        let cleared = self.within(TIME_LIMIT, duty, cleared).await;
        let last = last.take();
        cleared
            .map_err(|late| if late.contains(&last) { late } else { format!("{late}: {last}") })?
    }
}
