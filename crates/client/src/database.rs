use std::{sync::Arc, time::Duration};

use ledgerline_protocol::{
    Address, ClusterFile, Gap, Version, View, Zone, messages::control::Configure,
    messages::sequencer::AdvanceVersion, site::SiteChange,
};
use ledgerline_rpc::{Rpc, RpcError};
use ledgerline_runtime::{Runtime, Signal};

use crate::{
    BodyError, Error, ErrorKind, Options, Result, SystemKeys, Transaction, cluster::Cluster,
    connection::Connection,
};

const ADVANCE_RETRY_AFTER: Duration = Duration::from_millis(50);
const ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection to a cluster. Make one for each process and clone it freely: the more transactions
/// share one, the better their requests are batched. A child of `fork` needs its own, on a runtime of its own.
#[derive(Clone)]
pub struct Database {
    pub(crate) connection: Arc<Connection>,
    options: Options,
}

impl Database {
    /// Returns at once. Transactions wait until the cluster has been found.
    ///
    /// If the cluster has a standby, or is one, they go to whichever site is the primary.
    pub fn connect(runtime: Runtime, cluster: &ClusterFile) -> Self {
        Self::start(Cluster::of_file(runtime, cluster, false))
    }

    /// Like [`Self::connect`], but keeps to that very cluster. At a standby, reads see an exact but older snapshot,
    /// and writes are rejected.
    pub fn connect_to_site(runtime: Runtime, cluster: &ClusterFile) -> Self {
        Self::start(Cluster::of_file(runtime, cluster, true))
    }

    /// For a node, which has connections and follows the view already.
    pub fn attach(rpc: Rpc, view: Signal<Option<Arc<View>>>) -> Self {
        Self::start(Cluster::new(rpc, view, Vec::new(), true))
    }

    fn start(cluster: Cluster) -> Self {
        Self { connection: Arc::new(Connection::start(cluster)), options: Options::default() }
    }

    /// Looks for the cluster at `file`'s addresses from now on, and transactions that wait go on there.
    /// Once it has reached a cluster, it does nothing for a file that names another, and returns false.
    pub fn follow(&self, file: &ClusterFile) -> bool {
        self.cluster().follow(file)
    }

    /// The addresses of the cluster file that it goes by.
    pub fn seeds(&self) -> Vec<Address> {
        self.cluster().seeds.lock().clone()
    }

    /// The same connection, with other defaults for its transactions.
    pub fn with_options(&self, options: Options) -> Self {
        Self { connection: self.connection.clone(), options }
    }

    /// Has reads go to the replicas in `zone`, for as long as those answer promptly. It holds for
    /// every handle on this connection.
    pub fn set_zone(&self, zone: Option<Zone>) {
        self.cluster().locations.set_zone(zone);
    }

    /// Has the cluster told of the transactions that have a [tag](Options::tag) or are slow, for `ledgerline top` and
    /// the metrics. It holds for every handle on this connection. `open` and the C library have called it.
    pub fn report_transactions(&self) {
        self.cluster().reporter.turn_on();
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn runtime(&self) -> &Runtime {
        self.cluster().runtime()
    }

    /// How long requests should wait for others to share their system calls: not at all while the cluster
    /// has CPU to spare.
    pub fn linger(&self) -> std::time::Duration {
        self.connection.cluster.read_versions.linger()
    }

    /// Likewise, while both this client and its proxy are busy enough to stretch their rounds.
    pub fn stretched_linger(&self) -> std::time::Duration {
        self.connection.cluster.read_versions.stretched_linger()
    }

    pub fn rpc(&self) -> &Rpc {
        &self.cluster().rpc
    }

    /// The newest view of the cluster that this client has seen.
    pub fn view(&self) -> &Signal<Option<Arc<View>>> {
        &self.cluster().view
    }

    fn cluster(&self) -> &Cluster {
        &self.connection.cluster
    }

    /// Returns once the cluster's versions are above `version` for good, so that new versionstamps
    /// sort after those of data from elsewhere. If they have to leap, the transactions under way
    /// become too old. Takes an operator's certificate.
    pub async fn advance_version_past(&self, version: Version) -> Result<()> {
        if version >= AdvanceVersion::MAX {
            return Err(Error::Rejected(format!("version {version} is too high")));
        }
        while self.run(|tx| tx.read_version()).await? <= version {
            let view = self.view().wait_for(Clone::clone).await;
            let pause = self.runtime().sleep(ADVANCE_RETRY_AFTER);
            let reply = self.ask_to_leap(&view, version);
            if let Ok(Some(RpcError::Refused(why))) =
                self.runtime().timeout(ADVANCE_TIMEOUT, reply).await
            {
                return Err(Error::Refused(why));
            }
            pause.await;
        }
        Ok(())
    }

    /// Returns the request's failure, if any.
    async fn ask_to_leap(&self, view: &View, past: Version) -> Option<RpcError> {
        // The site that a failover has replaced may have used any of those versions.
        let site = view.cluster_state.site().filter(|it| it.dropped_stretches().next().is_some());
        let landing = site.map(|it| it.landing_beyond(past)).filter(|to| *to < AdvanceVersion::MAX);
        if let Some((site, to)) = site.filter(|it| it.began_by_failover()).zip(landing) {
            let request = Configure::Site(SiteChange::Leap { attachment: site.attachment, to });
            return self.rpc().call(view.controller.as_ref()?, &request).await.err();
        }
        let generation = view.cluster_state.generation.as_ref()?;
        let to = landing.unwrap_or(past.plus(1));
        let request = AdvanceVersion { generation: generation.id(), to };
        self.rpc().call(&generation.sequencer.address, &request).await.err()
    }

    /// Waits until the standby too has all commits up to `version`, after which no failover to it drops them.
    /// False if one has dropped `version` first. It is an error if the cluster has no standby.
    pub async fn replicated(&self, version: Version) -> Result<bool> {
        let other_site = &self.cluster().other_site;
        let is_kept = other_site.replicated(version).await?;
        Ok(is_kept && !(other_site.is_long_past(version) && self.is_in_gap(version).await?))
    }

    /// Has every commit wait until it is [replicated](Self::replicated). One that a failover drops meanwhile counts
    /// as not committed, and is retried. It holds for every handle on this connection.
    pub fn wait_for_standby(&self, waits: bool) {
        self.cluster().other_site.commits_wait.store(waits, std::sync::atomic::Ordering::Relaxed);
    }

    /// Whether a failover has dropped `version`, so that what was read or committed there may be gone.
    pub async fn was_dropped(&self, version: Version) -> Result<bool> {
        let is_listed = self.run(|_| self.cluster().other_site.was_dropped(version)).await?;
        Ok(is_listed || self.is_in_gap(version).await?)
    }

    /// Whether this cluster is a site, and its history has leapt over `version`, at either site.
    #[doc(hidden)]
    pub async fn is_in_gap(&self, version: Version) -> Result<bool> {
        Ok(self.gaps_of_sites().await?.iter().any(|gap| gap.contains(version)))
    }

    pub(crate) async fn gaps_of_sites(&self) -> Result<Vec<Gap>> {
        let state = async || self.view().wait_for(Option::clone).await.cluster_state.clone();
        if state().await.site().is_none() {
            return Ok(Vec::new());
        }
        let reader = self.with_options(Options { system_keys: SystemKeys::Read, ..self.options });
        let mut gaps = reader.run(async |tx| tx.recorded_gaps().await).await?;
        gaps.extend(state().await.gaps());
        Ok(gaps)
    }

    /// A transaction to commit and retry by hand. Most callers want [`Self::run`].
    pub fn begin(&self) -> Transaction {
        Transaction::new(self.connection.clone(), self.options)
    }

    /// Runs `body` in a transaction and commits it, again and again until it commits.
    ///
    /// On `Ok`, exactly one run of `body` took effect, so it need not be idempotent. On an error
    /// none did, unless its kind is [`ErrorKind::Unknown`]: then one may have. Neither holds
    /// for a `body` that commits by itself, and then goes on.
    pub async fn run<T, F>(&self, body: impl FnMut(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.try_run(body).await
    }

    /// Like [`Self::run`], for a body with errors of its own. They end the loop with nothing
    /// committed.
    pub async fn try_run<T, E, F>(&self, mut body: impl FnMut(Transaction) -> F) -> Result<T, E>
    where
        E: BodyError,
        F: Future<Output = Result<T, E>>,
    {
        let tx = self.begin();
        loop {
            let error = match body(tx.clone()).await {
                Ok(output) if tx.is_committed() => return Ok(output),
                Ok(output) => match tx.commit().await {
                    Ok(_) => return Ok(output),
                    Err(error) if error.kind() == ErrorKind::NotCommitted => error,
                    Err(error) => return Err(error.into()),
                },
                Err(error) => match error.store_error() {
                    // A body is free to commit by itself, and then it must not run again.
                    Some(cause) if cause.kind() == ErrorKind::NotCommitted && !tx.may_commit() => {
                        cause.clone()
                    }
                    _ => return Err(error),
                },
            };
            tx.on_error(error).await?;
        }
    }
}
