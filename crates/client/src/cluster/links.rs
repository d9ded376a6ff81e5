//! Noticing that a proxy, which the cluster finds well, cannot be reached well from here.
//!
//! A slow answer proves nothing, since commits and read versions may be queued on purpose. So a
//! proxy that has been asked something and is silent or slow is pinged, and judged by that:
//!
//! - If the ping takes long, the link is *avoided*. New requests go to the other proxies or, failing
//!   those, through a relay, and those under way go on. That loses nothing, so the limit is fixed.
//! - If nothing at all arrives, it is *cut off*, and its commits are in doubt too. A wrong verdict
//!   costs those a retry, and where all machines are slow, none would ever finish. So this limit
//!   doubles whenever the proxy turns out to be alive, and no relay did any better meanwhile.
//!
//! Either ends with an answer to a ping. But if a relay did better, the link was at fault, and each
//! time it is avoided for longer, as long as relays keep answering.
//!
//! A proxy that is overloaded holds back the requests of all its clients. If thousands of them then
//! pinged it every few milliseconds, it would have time for nothing else. So pings back off.
//!
//! Relays, and resolvers that are asked for turns, are watched in the same way.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{join, join_all, pending},
    stream::FuturesUnordered,
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::{Instant, probe, race};

use super::{
    pipeline::{Pipeline, Proxies},
    server::{Link, Server},
};

/// The silence before a ping doubles with each ping that is answered, and shrinks again by an eighth
/// whenever none is needed.
const SILENCE_MIN: Duration = Duration::from_millis(20);
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// A ping may meet silence for this long at first, and a few of the server's usual latencies.
const PING_TIMEOUT: Duration = Duration::from_millis(40);
const PING_LATENCIES: u32 = 4;
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(4);
const PING_TIMEOUT_HALF_LIFE: Duration = Duration::from_secs(20);
/// A link on which a ping takes longer is avoided.
const PING_SLOW: Duration = Duration::from_millis(350);
/// How much longer a link is avoided after its second fault, and at most.
const AVOIDANCE_FIRST: Duration = Duration::from_secs(1);
const AVOIDANCE_MAX: Duration = Duration::from_secs(16);
const FAULT_REMEMBERED: Duration = Duration::from_secs(60);
/// Relays that have not answered for this long are no reason to avoid a link that does.
const RELAY_SILENCE_MAX: Duration = Duration::from_secs(1);
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// Routes that have been replaced are checked this often for requests that still use them.
const OLD_ROUTES_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn watch_links(pipeline: &Pipeline) {
    let mut watches = FuturesUnordered::new();
    loop {
        let proxies = pipeline.last_known_proxies().await;
        watches.push(watch_routes(pipeline, proxies.clone()));
        let watching = async {
            while watches.next().await.is_some() {}
            pending().await
        };
        race(pipeline.routes_after(&proxies), watching).await;
    }
}

/// Ends with their generation, or once no request can be waiting on them.
async fn watch_routes(pipeline: &Pipeline, proxies: Arc<Proxies>) {
    let proxies = &*proxies;
    let watches =
        join_all(proxies.watched().map(|server| Watcher { pipeline, proxies, server }.run()));
    let unused = async {
        pipeline.routes_after(proxies).await;
        while proxies.are_routes_shared() {
            pipeline.runtime().sleep(OLD_ROUTES_INTERVAL).await;
        }
    };
    race(race(pipeline.generation_after(proxies.term), unused), async { _ = watches.await }).await;
}

struct Watcher<'a> {
    pipeline: &'a Pipeline,
    proxies: &'a Proxies,
    server: &'a Server,
}

impl Watcher<'_> {
    async fn run(self) {
        let (runtime, server) = (self.pipeline.runtime(), self.server);
        let (mut time_limit, mut limit_changed) = (PING_TIMEOUT, runtime.now());
        let (mut avoidance, mut last_fault) = (Duration::ZERO, runtime.now());
        let mut silence = SILENCE_MIN;
        loop {
            server.in_use().await;
            while time_limit > PING_TIMEOUT
                && runtime.now() - limit_changed > PING_TIMEOUT_HALF_LIFE
            {
                time_limit = PING_TIMEOUT.max(time_limit / 2);
                limit_changed = limit_changed + PING_TIMEOUT_HALF_LIFE;
            }
            let before = server.peer.signs_of_life();
            runtime.sleep(silence).await;
            let (is_silent, began) = (server.peer.signs_of_life() == before, runtime.now());
            if !is_silent && !server.is_slow() {
                silence = SILENCE_MIN.max(silence - silence / 8);
                continue;
            }
            let patience = time_limit + server.rank(began).latency * PING_LATENCIES;
            race(self.ping_until_answered(), self.judge_wait(patience, is_silent)).await;
            let link = server.link();
            if link == Link::Well {
                silence = SILENCE_MAX.min(silence * 2);
                continue;
            }
            if self.proxies.has_relay_answered_since(began, server) {
                if began - last_fault > FAULT_REMEMBERED {
                    avoidance = Duration::ZERO;
                }
                self.avoid_until(runtime.now() + avoidance).await;
                avoidance = (avoidance * 2).clamp(AVOIDANCE_FIRST, AVOIDANCE_MAX);
                last_fault = runtime.now();
            } else if link != Link::Avoided && runtime.now() - began < time_limit + PING_TIMEOUT_MAX
            {
                (time_limit, limit_changed) = (PING_TIMEOUT_MAX.min(time_limit * 2), runtime.now());
            }
            self.set(Link::Well);
        }
    }

    async fn ping_until_answered(&self) {
        loop {
            let before = self.server.peer.signs_of_life();
            match self.server.peer.ping().await {
                Ok(()) => return,
                Err(RpcError::Refused(reason)) => self.set(Link::Refused(reason)),
                Err(_) if self.server.peer.signs_of_life() == before => self.set(Link::CutOff),
                Err(_) => {}
            }
            self.pipeline.runtime().sleep(REDIAL_DELAY).await;
        }
    }

    /// Gives its verdicts as the wait for a ping goes on. It never ends.
    async fn judge_wait(&self, patience: Duration, was_silent: bool) {
        let (runtime, server) = (self.pipeline.runtime(), self.server);
        let avoid = async {
            runtime.sleep_patiently(PING_SLOW).await;
            if server.link() == Link::Well {
                probe("client: avoided a slow link");
                self.set(Link::Avoided);
            }
        };
        let cut_off = async {
            // A ping may wait behind a large request, during which the node sends a few signs a second.
            let mut wait = if was_silent { patience } else { patience + SILENCE_MAX };
            loop {
                let before = server.peer.signs_of_life();
                runtime.sleep_patiently(wait).await;
                if server.peer.signs_of_life() == before && !server.is_cut_off() {
                    return self.set(Link::CutOff);
                }
                wait = patience + SILENCE_MAX;
            }
        };
        join(avoid, cut_off).await;
        pending().await
    }

    async fn avoid_until(&self, end: Instant) {
        let (runtime, mut since) = (self.pipeline.runtime(), Instant::default());
        while runtime.now() < end && self.proxies.has_relay_answered_since(since, self.server) {
            self.set(Link::Avoided);
            since = runtime.now();
            runtime.sleep(RELAY_SILENCE_MAX).await;
        }
    }

    fn set(&self, link: Link) {
        if self.server.link() != link {
            if link == Link::CutOff {
                probe("client: was cut off from a part of the pipeline");
            }
            self.server.set_link(link);
            self.pipeline.reroute();
        }
    }
}
