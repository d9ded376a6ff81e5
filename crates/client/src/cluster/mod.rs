//! The cluster as one client sees it: where the servers are, which of them are well, and what to
//! do when they fail. It hides every failure that it can, and knows nothing of what a transaction
//! means.
//!
//! Each part owns its state, and uses only the parts above it here.
//!
//! | part | owns |
//! |---|---|
//! | `server` | what is known of one server. `hedge` asks a second if the first is slow |
//! | `any_node` | which nodes have failed a request that any could answer |
//! | `pipeline` | the routes into the current generation. `links` finds out which are cut |
//! | `views` | the nodes from which the cluster state is followed |
//! | `other_site` | what is known of the other site, if there is one |
//! | `locations` | the cache of the shard map |
//! | `read_queue` | the reads that are ready to be sent, each a `request` with its `reply` |
//! | `hot_values` | the values of keys that are read again and again. `hot_reads` finds those, for `dispatch` |
//! | `departures` | the commits that wait for the next round of read versions |
//! | `read_versions` | the transactions that wait to begin, in `waiting`'s order, for `turns`, or for the `retry_window` |
//! | `commits` | the commits in doubt |
//! | `storage` | nothing: it queues reads, and retries them. `shard_map` uses it to fill `locations` |
//! | `watches` | the watches that wait, of which equal ones share a request |
//! | `dispatch` | the reads in flight, and those that are `gathering` for a packet |
//! | `reporter` | what the cluster has not been told yet of how transactions went |

mod any_node;
mod commits;
mod confirmations;
mod departures;
mod dispatch;
mod early_reads;
mod gathering;
mod hedge;
mod hot_reads;
mod hot_values;
mod links;
mod locations;
mod other_site;
mod packed_map;
mod pipeline;
mod read_queue;
mod read_versions;
mod reply;
mod reporter;
mod request;
mod retry_window;
mod server;
mod shard_map;
mod storage;
mod stretch;
mod turns;
mod views;
mod waiting;
mod watches;

use std::sync::Arc;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{Address, ClusterFile, View, messages::proxy::Priority};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Runtime, Signal, probe, race};
pub use locations::Location;
pub(crate) use other_site::Failover;
use parking_lot::Mutex;
pub(crate) use read_versions::ReadVersion;
pub(crate) use reporter::Reporter;
pub(crate) use request::ScanPart;
pub(crate) use storage::Wanted;
pub(crate) use turns::TurnWait;
pub(crate) use waiting::Span;

use self::{
    any_node::AnyNode, commits::Commits, locations::Locations, other_site::OtherSite,
    pipeline::Pipeline, read_versions::ReadVersions, shard_map::ShardMap, storage::Storage,
    views::ViewFollower, watches::Watches,
};

/// Wires the parts together, and runs their background work.
pub(crate) struct Cluster {
    pub rpc: Rpc,
    pub view: Signal<Option<Arc<View>>>,
    /// Without any, someone else keeps the view fresh.
    pub seeds: Mutex<Vec<Address>>,
    pub read_versions: Arc<ReadVersions>,
    pub any_node: AnyNode,
    pub commits: Commits,
    pub locations: Arc<Locations>,
    pub storage: Storage,
    pub shard_map: ShardMap,
    pub watches: Watches,
    pub other_site: OtherSite,
    pub reporter: Reporter,
    pipeline: Pipeline,
}

impl Cluster {
    /// Unless it `stays`, it goes to whichever site is the primary.
    pub fn new(
        rpc: Rpc,
        view: Signal<Option<Arc<View>>>,
        seeds: Vec<Address>,
        stays: bool,
    ) -> Self {
        let pipeline = Pipeline::new(rpc.clone());
        let read_versions = Arc::new(ReadVersions::new(pipeline.clone(), seeds.is_empty()));
        let commits = Commits::new(pipeline.clone(), read_versions.departures.clone());
        let locations = Arc::new(Locations::new(rpc.clone()));
        let storage = Storage::new(pipeline.clone(), read_versions.clone(), locations.clone());
        let shard_map = ShardMap::new(read_versions.clone(), locations.clone(), storage.clone());
        let watches = Watches::new(storage.clone());
        Self {
            other_site: OtherSite::new(
                pipeline.clone(),
                read_versions.clone(),
                view.clone(),
                stays,
            ),
            rpc,
            view,
            seeds: seeds.into(),
            read_versions,
            any_node: AnyNode::default(),
            commits,
            locations,
            storage,
            shard_map,
            watches,
            reporter: Reporter::default(),
            pipeline,
        }
    }

    /// If the file requires TLS and the runtime has none, nothing is dialled, and every request is refused.
    pub fn of_file(runtime: Runtime, file: &ClusterFile, stays: bool) -> Self {
        let lacks_certificate = file.requires_tls && runtime.is_plain_text();
        let seeds = if lacks_certificate { Vec::new() } else { file.seeds.clone() };
        let cluster = Self::new(Rpc::new(runtime, file.id), Signal::default(), seeds, stays);
        if lacks_certificate {
            let reason =
                "the cluster file requires TLS (`:tls`), and this client has no certificate";
            cluster.pipeline.set_refusal(Some(reason.into()));
        }
        cluster
    }

    pub fn runtime(&self) -> &Runtime {
        self.rpc.runtime()
    }

    /// See [`Database::follow`](crate::Database::follow).
    pub fn follow(&self, file: &ClusterFile) -> bool {
        let may_follow = self.rpc.cluster_identity().set_cluster(file.id);
        if may_follow {
            self.seeds.lock().clone_from(&file.seeds);
        }
        may_follow
    }

    /// The background work, which never ends.
    pub async fn run(&self) {
        let loops = [
            self.follow_views().boxed(),
            self.adopt_views().boxed(),
            self.commits.resolve_commits_in_doubt().boxed(),
            links::watch_links(&self.pipeline).boxed(),
            self.reporter.run(&self.pipeline).boxed(),
        ];
        self.serve_requests_and(loops).await;
    }

    /// Takes the place of [`Self::run`] after a panic, so that nobody waits for ever. With the
    /// pipeline broken, requests fail as they do for a client that the cluster refuses.
    pub async fn fail_requests(&self) {
        self.pipeline.mark_broken();
        self.locations.end_round(Some(crate::Error::Broken));
        self.serve_requests_and([self.commits.fail_commits_in_doubt().boxed()]).await;
    }

    async fn serve_requests_and<'a>(&'a self, others: impl IntoIterator<Item = BoxFuture<'a, ()>>) {
        let loops = [
            self.read_versions.serve_rounds(Priority::Batch).boxed(),
            self.read_versions.serve_rounds(Priority::Normal).boxed(),
            self.read_versions.serve_rounds(Priority::System).boxed(),
            self.read_versions.retry_window.serve(self.pipeline.runtime()).boxed(),
            dispatch::send_reads(&self.storage).boxed(),
            self.shard_map.serve_lookups().boxed(),
        ];
        // Unlike a join, this polls only the loop that was woken.
        FuturesUnordered::from_iter(others.into_iter().chain(loops)).count().await;
    }

    async fn follow_views(&self) {
        while !self.seeds.lock().is_empty() {
            let views = ViewFollower::new(&self.rpc, &self.seeds, &self.view, &self.pipeline);
            let follow = views.run().then(|()| std::future::pending());
            let (site, view) = race(follow, self.other_site.watch(&views.hearsay)).await;
            probe("client: followed the primary to the other site");
            if self.pipeline.predates_sites() {
                self.other_site.on_leaving_first_history();
            }
            let (identity, theirs) = (self.rpc.cluster_identity(), &view.cluster_state);
            identity.move_to_site(site.id, &theirs.founding);
            identity.raise_cluster_version(theirs.cluster_version);
            *self.seeds.lock() = theirs.coordinators.addresses().cloned().collect();
            self.locations.forget_all();
            self.pipeline.set_refusal(None);
            self.view.set(Some(view.into()));
        }
    }

    async fn adopt_views(&self) {
        let mut adopted: Option<Arc<View>> = None;
        loop {
            let is_new =
                |view: &Arc<View>| adopted.as_ref().is_none_or(|old| !Arc::ptr_eq(old, view));
            let view = self.view.wait_for(|view| view.clone().filter(is_new)).await;
            if self.other_site.may_use(&view) {
                self.pipeline.adopt(&view);
                self.locations.adopt(&view);
            }
            adopted = Some(view);
        }
    }
}
