//! What a proxy knows of the other proxies and of the resolvers, which change within its generation.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    convert::Infallible,
    rc::Rc,
    time::Duration,
};

use ledgerline_host::Host;
use ledgerline_protocol::{
    Generation, KeyRange, Process, ResolverPartition,
    messages::{resolver::AwaitCut, sequencer::FollowRouting},
    routing::{self, Routing},
};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::{Signal, race};

use super::{Proxy, shares::Partitions};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// The sequencer notices a frozen resolver sooner. A proxy's complaint is for a link that is broken.
const RESOLVER_TIMEOUTS: f32 = 2.0;

pub(super) struct Routes {
    /// How many proxies there are.
    pub proxies: Cell<usize>,
    /// The cluster state's map of resolvers, for probes.
    pub map: RefCell<ResolverMap>,
    /// For commits. It is the sequencer's, or an earlier one, or until that has spoken a guess.
    pub routing: Signal<Rc<Routing>>,
    /// To each resolver that has been asked for a check.
    links: RefCell<BTreeMap<Process, Rc<ResolverLink>>>,
}

pub(super) struct ResolverLink {
    process: Process,
    peer: Peer,
    usual: Rpc,
    is_suspect: Cell<bool>,
    /// Payloads have ceased to wait for it, so they no longer bound its queue. It gets no more until it has answered.
    pub is_given_up: Cell<bool>,
    pub shares_checked: Cell<u64>,
}

impl ResolverLink {
    pub fn peer(&self) -> Peer {
        self.peer.fallback(&self.usual).unwrap_or_else(|| self.peer.clone())
    }

    pub fn signs_of_life(&self) -> u64 {
        self.peer.signs_of_life()
    }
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
            routing: Signal::new(Rc::new(routing)),
            links: RefCell::default(),
        }
    }

    /// `routing` is from the sequencer, but may have been overtaken.
    pub fn learn(&self, routing: Routing) {
        if self.routing.read(|known| known.id != routing.id && !routing.precedes(known)) {
            self.routing.set(Rc::new(routing));
        }
    }

    pub fn link_to(&self, host: &Host, resolver: &Process) -> Rc<ResolverLink> {
        let links = &mut *self.links.borrow_mut();
        let link = links.entry(resolver.clone()).or_insert_with(|| {
            let (peer, usual) = (host.resolver_rpc.peer(&resolver.address), host.rpc.clone());
            Rc::new(ResolverLink {
                process: resolver.clone(),
                peer,
                usual,
                is_suspect: false.into(),
                is_given_up: false.into(),
                shares_checked: Cell::default(),
            })
        });
        link.clone()
    }
}

impl ResolverMap {
    fn new(host: &Host, source: Vec<ResolverPartition>) -> Self {
        let resolvers = source.iter().enumerate().map(|(place, partition)| {
            let peer = host.resolver_rpc.peer(&partition.process.address);
            // So that the first commit need not wait for a connection.
            drop(peer.ping());
            (routing::range_of(&source, place), peer)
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
                    .then(|| (it.proxies.len(), it.resolvers.clone(), it.dismissed.clone()))
            });
            let (count, resolvers, dismissed) = changed.await;
            // Checks that need its past must not wait to find it silent.
            dismissed
                .iter()
                .for_each(|it| self.routes.link_to(&self.host, it).is_given_up.set(true));
            proxies.set(count);
            map.replace(ResolverMap::new(&self.host, resolvers));
        }
    }

    /// See [`Partitions::payload_bytes_max`].
    pub(super) fn payload_bytes_max(&self) -> usize {
        self.routes.map.borrow().partitions.payload_bytes_max()
    }

    pub(super) async fn follow_routing(&self) -> Infallible {
        loop {
            let mut routings = self.sequencer.stream(&FollowRouting { generation: self.id() });
            while let Ok(routing) = routings.next().await {
                self.routes.learn(routing);
            }
            self.host.runtime.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// The resolver is suspect until it answers, or has no seat. Meanwhile the proxy complains, if it is in the present map.
    pub(super) fn suspect(self: &Rc<Self>, link: &Rc<ResolverLink>) {
        if link.is_suspect.replace(true) {
            return;
        }
        let (this, link) = (self.clone(), link.clone());
        self.tasks.spawn(async move {
            let routing = &this.routes.routing;
            let answered = async {
                let request = AwaitCut { generation: this.id(), count: 0 };
                while link.peer().call(&request).await.is_err() {
                    this.host.runtime.sleep(ASK_AGAIN_AFTER).await;
                }
            };
            let replaced = async {
                let is_past =
                    |it: &Rc<Routing>| it.present.iter().all(|it| it.process != link.process);
                let (accused, symptom) =
                    (&link.process.address, "keeps a proxy waiting, as resolver");
                let (done, signs) = (|| link.shares_checked.get(), || link.signs_of_life());
                let late =
                    this.complainer.watch_queue(accused, symptom, RESOLVER_TIMEOUTS, done, signs);
                race(routing.wait_until(is_past), async { match late.await {} }).await;
                routing.wait_until(|it| it.seats().all(|seat| *seat != link.process)).await;
            };
            race(race(answered, replaced), this.failed.wait_until(|failed| *failed)).await;
            link.is_suspect.set(false);
            link.is_given_up.set(false);
        });
    }
}
