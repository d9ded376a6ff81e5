//! What a proxy knows of the other proxies and of the resolvers, which change within its generation.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    rc::Rc,
};

use bytes::Bytes;
use ledgerline_host::{Host, pause_if_large};
use ledgerline_protocol::{
    Generation, KeyRange, ResolverPartition,
    messages::sequencer::{Dropped, Order, Ordered},
    routing::{self, Routing, RoutingId},
    share::{self, Check},
};
use ledgerline_rpc::{Peer, RpcError};

use super::{
    Proxy,
    shares::{self, Partitions},
};

pub(super) struct Routes {
    /// How many proxies there are.
    pub proxies: Cell<usize>,
    /// The cluster state's map of resolvers, for probes.
    pub map: RefCell<ResolverMap>,
    /// For commits. It changes only when the sequencer returns an order.
    routing: RefCell<Rc<Routing>>,
}

pub(super) struct ResolverMap {
    source: Vec<ResolverPartition>,
    pub partitions: Partitions,
    pub resolvers: Vec<(KeyRange, Peer)>,
}

impl Routes {
    pub fn new(host: &Host, generation: &Generation, revision: u64) -> Self {
        let Generation { proxies, resolvers, logs, .. } = generation;
        let routing = Routing::first(revision, resolvers.clone(), logs.opening.version);
        Self {
            proxies: proxies.len().into(),
            map: ResolverMap::new(host, resolvers.clone()).into(),
            routing: Rc::new(routing).into(),
        }
    }
}

impl ResolverMap {
    fn new(host: &Host, source: Vec<ResolverPartition>) -> Self {
        let resolvers = source.iter().enumerate().map(|(place, partition)| {
            (routing::range_of(&source, place), host.rpc.peer(&partition.process.address))
        });
        Self { partitions: Partitions::of(&source), resolvers: resolvers.collect(), source }
    }
}

impl Proxy {
    pub(super) async fn follow_routes(&self) -> Infallible {
        let Routes { proxies, map, .. } = &self.routes;
        loop {
            let changed = self.host.wait_for_generation(self.id(), |it| {
                (it.proxies.len() != proxies.get() || it.resolvers != map.borrow().source)
                    .then(|| (it.proxies.len(), it.resolvers.clone()))
            });
            let (count, resolvers) = changed.await;
            proxies.set(count);
            map.replace(ResolverMap::new(&self.host, resolvers));
        }
    }

    /// See [`Partitions::payload_bytes_max`].
    pub(super) fn payload_bytes_max(&self) -> usize {
        self.routes.map.borrow().partitions.payload_bytes_max()
    }

    /// The shares of a payload of so many `bytes`, and the routing that they follow.
    pub(super) async fn split(&self, checks: &[Check], bytes: usize) -> (RoutingId, Vec<Bytes>) {
        pause_if_large(bytes).await;
        let routing = self.routes.routing.borrow().clone();
        let shares = shares::split(&routing, checks).into_iter();
        pause_if_large(bytes).await;
        let shares = shares.map(|checks| share::encode(&checks)).collect();
        pause_if_large(bytes).await;
        (routing.id, shares)
    }

    /// Sends the order, and again with new shares of its `checks` whenever the routing has changed.
    pub(super) async fn order(
        &self,
        mut order: Order,
        checks: &[Check],
    ) -> Result<Result<Ordered, Dropped>, RpcError> {
        loop {
            let reply = self.sequencer.call(&order);
            order.shares.clear();
            match reply.await {
                Ok(Err(Dropped::Rerouted(routing))) => self.routes.routing.replace(routing.into()),
                reply => return reply,
            };
            (order.routing, order.shares) = self.split(checks, order.bytes).await;
        }
    }
}
