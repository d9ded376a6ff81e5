//! The sequencer's side of the [routing](ledgerline_protocol::routing): it follows the cluster state's
//! map of resolvers, and has them check each batch.

use std::{cell::Cell, collections::BTreeMap, convert::Infallible, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    BatchId, BatchNumber, KeyRange, Process, ResolverPartition, Version,
    messages::{
        proxy::Abort,
        resolver::{CheckBatch, Prove},
        sequencer::Order,
    },
    routing::{Routing, RoutingId},
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::{probe, provoke, race};

use super::Sequencer;

const GREET_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// A new resolver may take so many failure timeouts to hear of its role. Nothing waits for it meanwhile.
const GREETING_TIMEOUTS: f32 = 8.0;

pub(super) struct Resolvers {
    pub routing: Routing,
    /// The map for the next round, whose resolvers have all answered.
    next_map: Option<Vec<ResolverPartition>>,
    /// Every resolver that has had a batch in this generation.
    links: BTreeMap<Process, Rc<Link>>,
}

struct Link {
    peer: Peer,
    last_sent: Cell<BatchNumber>,
    /// The routing of that batch.
    last_routing: Cell<Option<RoutingId>>,
    batches_checked: Cell<u64>,
}

impl Resolvers {
    pub fn new(routing: Routing) -> Self {
        Self { routing, next_map: None, links: BTreeMap::new() }
    }

    /// To be called between rounds, with the `last` version that was given out.
    pub fn update_routing(&mut self, last: Version, window_versions: u64) {
        // In the extra quarter, the map's resolvers free what is left of its history.
        let is_spent = |until| last.since(until) > window_versions + window_versions / 4;
        if let Some(oldest) = self.routing.past.first()
            && (is_spent(oldest.until) || provoke("sequencer: dropped a past map early"))
        {
            self.routing.drop_oldest();
        }
        if let Some(map) = self.next_map.take().filter(|map| *map != self.routing.present) {
            probe("sequencer: switched to another map of resolvers");
            self.routing.switch_to(map, last);
        }
    }
}

impl Sequencer {
    pub(super) async fn follow_maps(self: Rc<Self>) {
        let mut known = self.resolvers.borrow().routing.present.clone();
        let mut newcomers = Vec::new();
        loop {
            let adopt = async {
                join_all(newcomers.iter().map(|resolver| self.greet(resolver))).await;
                self.resolvers.borrow_mut().next_map = Some(known.clone());
                std::future::pending().await
            };
            let changed = self.host.wait_for_generation(self.generation(), |generation| {
                (generation.resolvers != known).then(|| generation.resolvers.clone())
            });
            known = race(changed, adopt).await;
            newcomers = known.iter().map(|partition| partition.process.clone()).collect();
            newcomers.retain(|it| self.resolvers.borrow().routing.seats().all(|seat| seat != it));
        }
    }

    /// Ends once the node has started its resolver, so that no batch waits for that.
    async fn greet(&self, resolver: &Process) {
        let (runtime, peer) = (&self.host.runtime, self.host.resolver_rpc.peer(&resolver.address));
        let request =
            Prove { generation: self.generation(), range: KeyRange::ALL, probes: Vec::new() };
        let answered = async {
            while peer.call(&request).await.is_err() {
                runtime.sleep(GREET_AGAIN_AFTER).await;
            }
        };
        let late = async {
            runtime.sleep_patiently(self.host.timeouts(GREETING_TIMEOUTS)).await;
            self.on_fault(&peer, "has not taken up its role, as resolver".into());
            std::future::pending().await
        };
        race(answered, late).await;
    }

    /// Sends the batch now: each order with the index of its first transaction. The future has the
    /// transactions that lack some resolver's consent.
    pub(super) fn check(
        self: &Rc<Self>,
        batch_id: BatchId,
        orders: &[(u16, &Order)],
    ) -> impl Future<Output = BTreeMap<u16, Abort>> + use<> {
        let Resolvers { routing, links, .. } = &mut *self.resolvers.borrow_mut();
        let mut shares = BTreeMap::from_iter(routing.seats().map(|seat| (seat, Vec::new())));
        for &(first_index, order) in orders {
            for (seat, share) in routing.seats().zip(&order.shares) {
                shares.entry(seat).or_default().push((first_index, share.clone()));
            }
        }
        let replies = join_all(shares.into_iter().map(|(resolver, shares)| {
            let link = links.entry(resolver.clone()).or_insert_with(|| self.link_to(resolver));
            let previous = link.last_sent.replace(batch_id.number);
            let is_news = link.last_routing.replace(Some(routing.id)) != Some(routing.id);
            let (generation, duty) =
                (self.generation(), is_news.then(|| routing.duty_of(resolver)));
            let reply =
                link.peer.call(&CheckBatch { generation, batch_id, previous, duty, shares });
            let (this, link) = (self.clone(), link.clone());
            async move {
                let reply = race(reply, async { match this.watch_resolver(&link).await {} }).await;
                link.batches_checked.update(|count| count + 1);
                match reply {
                    Ok(aborts) => return aborts,
                    Err(error) => this.on_fault(&link.peer, format!("{error}, as resolver")),
                }
                std::future::pending().await
            }
        }));
        async move {
            let mut aborts = BTreeMap::new();
            for (index, abort) in replies.await.into_iter().flatten() {
                if abort == Abort::TooOld || !aborts.contains_key(&index) {
                    aborts.insert(index, abort);
                }
            }
            aborts
        }
    }

    fn link_to(&self, resolver: &Process) -> Rc<Link> {
        Rc::new(Link {
            peer: self.host.resolver_rpc.peer(&resolver.address),
            last_sent: self.logs.opening.number.into(),
            last_routing: Cell::default(),
            batches_checked: Cell::default(),
        })
    }

    /// One that is still receiving a large batch shows that by signs of life. One in this process
    /// would be no quicker anywhere else.
    async fn watch_resolver(&self, Link { peer, batches_checked, .. }: &Link) -> Infallible {
        if peer.address() == self.host.address() {
            return std::future::pending().await;
        }
        let symptom = "keeps the sequencer waiting, as resolver";
        let (checked, signs) = (|| batches_checked.get(), || peer.signs_of_life());
        self.complainer.watch_queue(peer.address(), symptom, 1.0, checked, signs).await
    }
}
