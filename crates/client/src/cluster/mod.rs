//! The cluster as one client sees it: where the servers are, which of them are well, and what to
//! do when they fail. It hides every failure that it can, and knows nothing of what a transaction
//! means.
//!
//! - `views` follows the cluster state, and `locations` its shard map.
//! - `server` keeps what is known of each server, and `hedge` asks a second if the first is slow.
//! - `proxies` holds the ways into the pipeline, and `links` finds out which of them are cut.
//! - `read_versions`, with `turns`, begins a transaction, in the order that `waiting` keeps.
//!   `storage` serves its reads, and `commits` ends it.

mod commits;
mod hedge;
mod links;
mod locations;
mod proxies;
mod read_versions;
mod server;
mod storage;
mod turns;
mod views;
mod waiting;

use std::sync::Arc;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{Address, View, messages::proxy::Priority};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{Runtime, Signal};
pub use locations::Location;
pub(crate) use read_versions::ReadVersion;
pub(crate) use storage::{Stretch, Wanted};
pub(crate) use turns::Claim;

use self::{commits::Doubts, locations::Locations, proxies::Pipeline, read_versions::ReadVersions};

pub(crate) struct Cluster {
    pub rpc: Rpc,
    pub view: Signal<Option<Arc<View>>>,
    pipeline: Signal<Pipeline>,
    read_versions: ReadVersions,
    doubts: Doubts,
    locations: Locations,
}

impl Cluster {
    pub fn new(rpc: Rpc, view: Signal<Option<Arc<View>>>) -> Self {
        Self {
            doubts: Doubts::new(rpc.runtime()),
            rpc,
            view,
            pipeline: Signal::default(),
            read_versions: ReadVersions::new(),
            locations: Locations::default(),
        }
    }

    pub fn runtime(&self) -> &Runtime {
        self.rpc.runtime()
    }

    /// The background work, which never ends. Without `seeds`, someone else keeps the view fresh.
    pub async fn run(&self, seeds: &[Address]) {
        let loops = [
            self.follow_views(seeds).boxed(),
            self.adopt_views().boxed(),
            self.resolve_doubts().boxed(),
            self.watch_links().boxed(),
        ];
        self.serve_requests_and(loops).await;
    }

    /// Takes the place of [`Self::run`] after a panic, so that nobody waits for ever. With the
    /// pipeline broken, requests fail as they do for a client that the cluster refuses.
    pub async fn fail_requests(&self) {
        self.mark_broken();
        self.fail_lookups_under_way();
        self.serve_requests_and([self.abandon_doubts().boxed()]).await;
    }

    async fn serve_requests_and<'a>(&'a self, others: impl IntoIterator<Item = BoxFuture<'a, ()>>) {
        let loops = [
            self.serve_rounds(Priority::Batch).boxed(),
            self.serve_rounds(Priority::Normal).boxed(),
            self.serve_rounds(Priority::System).boxed(),
            self.look_up_locations().boxed(),
        ];
        // Unlike a join, this polls only the loop that was woken.
        FuturesUnordered::from_iter(others.into_iter().chain(loops)).count().await;
    }

    async fn adopt_views(&self) {
        let mut adopted: Option<Arc<View>> = None;
        loop {
            let is_new =
                |view: &Arc<View>| adopted.as_ref().is_none_or(|old| !Arc::ptr_eq(old, view));
            let view = self.view.wait_for(|view| view.clone().filter(is_new)).await;
            self.adopt_generation(&view);
            self.adopt_map_holders(&view);
            self.adopt_homes(&view);
            adopted = Some(view);
        }
    }
}
