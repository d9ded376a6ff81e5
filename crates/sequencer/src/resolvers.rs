//! The sequencer's side of the [routing](ledgerline_protocol::routing): it follows the cluster state's
//! map of resolvers, and sees that those keep up with its cuts.

use std::{convert::Infallible, future::pending, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_host::health::timing::TIMEOUTS_NONCRITICAL;
use ledgerline_protocol::{
    Process, ResolverPartition, Version,
    messages::{resolver::AwaitCut, sequencer::FollowRouting},
    routing::Routing,
};
use ledgerline_rpc::{Feed, Peer};
use ledgerline_runtime::{probe, provoke, race};

use super::{Sequencer, cuts::CutHistory};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(10);
/// A new resolver may take so many failure timeouts to hear of its role. Nothing waits for it meanwhile.
const GREETING_TIMEOUTS: f32 = 8.0;
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

impl Sequencer {
    /// To be called between rounds, with the `last` version that was given out.
    pub(super) fn update_routing(&self, last: Version) {
        let window_versions = self.host.settings.window_versions;
        // In the extra quarter, the map's resolvers free what is left of its history.
        let is_spent = |until| {
            last.since(until) > window_versions + window_versions / 4
                || Some(until) <= self.past_given_up.get()
        };
        if let Some(until) = self.routing.read(|routing| Some(routing.past.first()?.until))
            && (is_spent(until) || provoke("sequencer: dropped a past map early"))
        {
            self.routing.update(Routing::drop_oldest);
        }
        if let Some(map) = self.next_map.take() {
            probe("sequencer: switched to another map of resolvers");
            self.routing.update(|routing| routing.switch_to(map, last));
        }
    }

    fn has_map(&self, map: &[ResolverPartition]) -> bool {
        self.routing.read(|routing| routing.present == map)
    }

    pub fn on_follow_routing(self: &Rc<Self>, feed: Feed<FollowRouting>) {
        let routing = self.routing.clone();
        self.tasks.spawn(async move {
            loop {
                let sent = routing.get();
                let changed = routing.wait_until(|it| it.id != sent.id);
                if feed.send(&sent).await.is_err() || feed.while_open(changed).await.is_err() {
                    return;
                }
            }
        });
    }

    /// A map is adopted once its resolvers have caught up with the cuts.
    pub(super) async fn follow_maps(self: Rc<Self>) {
        let mut known = self.routing.read(|routing| routing.present.clone());
        loop {
            let resolvers = || known.iter().map(|partition| &partition.process);
            let is_seated = |it: &Process| self.routing.read(|r| r.seats().any(|seat| seat == it));
            let (seated, newcomers): (Vec<_>, Vec<_>) = resolvers().partition(|it| is_seated(it));
            let adopt = async {
                join_all(newcomers.iter().map(|it| self.greet(it))).await;
                // All commits may be waiting for this map, so it begins a round itself.
                self.next_map.replace(Some(known.clone()).filter(|map| !self.has_map(map)));
                self.pending.update(|_| ());
                self.watch_resolvers(&newcomers).await
            };
            let watch = race(self.watch_resolvers(&seated), self.watch_past_maps());
            let tend = async { match race(adopt, watch).await {} };
            let changed = self.host.wait_for_generation(self.generation(), |generation| {
                (generation.resolvers != known).then(|| generation.resolvers.clone())
            });
            known = race(changed, tend).await;
        }
    }

    async fn greet(&self, resolver: &Process) {
        let peer = self.host.resolver_rpc.peer(&resolver.address);
        let late = async {
            self.host.runtime.sleep_patiently(self.host.timeouts(GREETING_TIMEOUTS)).await;
            self.on_fault(&peer, "has not taken up its role, as resolver".into());
            pending().await
        };
        race(self.await_cuts(&peer), late).await;
    }

    /// Ends once the resolver has all the cuts so far, and returns their count.
    async fn await_cuts(&self, resolver: &Peer) -> u64 {
        let (generation, count) = (self.generation(), self.cuts.read(CutHistory::count));
        while resolver.call(&AwaitCut { generation, count }).await.is_err() {
            self.host.runtime.sleep(ASK_AGAIN_AFTER).await;
        }
        count
    }

    /// A resolver that has only a past map's keys cannot be dismissed, and if it lacks cuts, it spoils the checks that it
    /// has a part in. So its map is given up, and the reads that need that are too old.
    async fn watch_past_maps(&self) -> Infallible {
        loop {
            let routing =
                self.routing.wait_for(|it| (!it.past.is_empty()).then(|| it.clone())).await;
            let state = self.host.cluster_state();
            let dismissed =
                || state.iter().flat_map(|it| &it.generation).flat_map(|it| &it.dismissed);
            let is_unwatched = |resolver: &Process| {
                routing
                    .present
                    .iter()
                    .map(|it| &it.process)
                    .chain(dismissed())
                    .all(|it| it != resolver)
            };
            let watch = async |(until, resolver): (Version, &Process)| {
                let peer = self.host.resolver_rpc.peer(&resolver.address);
                let limit = self.host.timeouts(TIMEOUTS_NONCRITICAL);
                if self.host.runtime.patiently(limit, self.await_cuts(&peer)).await.is_err() {
                    probe("sequencer: gave up a past map, whose resolver lacked cuts");
                    self.past_given_up.update(|before| before.max(Some(until)));
                }
            };
            let past = routing.past.iter();
            let seats =
                past.flat_map(|map| map.partitions.iter().map(|it| (map.until, &it.process)));
            join_all(seats.filter(|(_, it)| is_unwatched(it)).map(watch)).await;
            self.host.runtime.sleep(WATCH_INTERVAL).await;
        }
    }

    /// One that lacks cuts gives verdicts that have expired, and no proofs. One in this process would be no quicker
    /// anywhere else.
    async fn watch_resolvers(&self, resolvers: &[&Process]) -> Infallible {
        let watch = async |peer: Peer| {
            loop {
                let (symptom, signs) =
                    ("keeps the sequencer waiting, as resolver", || peer.signs_of_life());
                let caught_up = self.await_cuts(&peer);
                let count =
                    self.complainer.watch(peer.address(), symptom, 1.0, signs, caught_up).await;
                self.host.runtime.sleep(WATCH_INTERVAL).await;
                self.cuts.wait_until(|cuts| cuts.count() > count).await;
            }
        };
        let remote = resolvers.iter().filter(|it| it.address != *self.host.address());
        join_all(remote.map(|it| watch(self.host.resolver_rpc.peer(&it.address)))).await;
        pending().await
    }
}
