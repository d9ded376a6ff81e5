//! Noticing that a proxy, which the cluster finds well, cannot be reached from here.
//!
//! A slow answer proves nothing, since commits and read versions may be queued on purpose. So a
//! proxy that has been asked something and says nothing at all is pinged, and only if that fails is
//! it *cut off*. Requests then go to the other proxies or, failing those, through a relay, and its
//! commits are in doubt. A wrong verdict costs those a retry, and ends with the first sign of life.
//! It also doubles the timeout: otherwise, where all machines are slow, no request would finish.
//!
//! A proxy that is overloaded holds back the requests of all its clients. If thousands of them then
//! pinged it every few milliseconds, it would have time for nothing else. So pings back off.
//!
//! Relays, and resolvers that are asked for turns, are watched in the same way.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_runtime::{probe, race};

use super::{pipeline::Pipeline, server::Server};

/// The silence before a ping doubles with each ping that is answered, and shrinks again by an eighth
/// whenever none is needed.
const SILENCE_MIN: Duration = Duration::from_millis(20);
const SILENCE_MAX: Duration = Duration::from_millis(250);
/// A ping may take this long, and a few of the server's usual latencies.
const PING_TIMEOUT: Duration = Duration::from_millis(40);
const PING_LATENCIES: u32 = 4;
/// A verdict was wrong if the proxy answers within so many timeouts more.
const WRONG_WITHIN_TIMEOUTS: u32 = 4;
const PING_TIMEOUT_MAX: Duration = Duration::from_secs(4);
const WRONG_VERDICT_LASTS: Duration = Duration::from_secs(60);
const REDIAL_DELAY: Duration = Duration::from_millis(200);

pub(super) async fn watch_links(pipeline: &Pipeline) {
    loop {
        let proxies = pipeline.last_known_proxies().await;
        let watches = join_all(proxies.watched().map(|server| watch_link(pipeline, server)));
        race(pipeline.generation_after(proxies.ordinal), async { _ = watches.await }).await;
    }
}

async fn watch_link(pipeline: &Pipeline, server: &Server) {
    let runtime = pipeline.runtime();
    let (mut time_limit, mut last_verdict) = (PING_TIMEOUT, runtime.now());
    let mut silence = SILENCE_MIN;
    loop {
        server.in_use().await;
        if runtime.now() - last_verdict > WRONG_VERDICT_LASTS {
            time_limit = PING_TIMEOUT;
        }
        let before = server.peer.signs_of_life();
        runtime.sleep(silence).await;
        if server.peer.signs_of_life() != before {
            silence = SILENCE_MIN.max(silence - silence / 8);
            continue;
        }
        let latency = server.rank(runtime.now()).latency;
        _ = runtime.patiently(time_limit + latency * PING_LATENCIES, server.peer.ping()).await;
        if server.peer.signs_of_life() != before {
            silence = SILENCE_MAX.min(silence * 2);
            continue;
        }
        probe("client: was cut off from a part of the pipeline");
        last_verdict = runtime.now();
        server.set_cut_off(true);
        pipeline.reroute();
        while server.peer.ping().await.is_err() {
            runtime.sleep(REDIAL_DELAY).await;
        }
        if runtime.now() - last_verdict < time_limit * WRONG_WITHIN_TIMEOUTS {
            time_limit = PING_TIMEOUT_MAX.min(time_limit * 2);
        }
        server.set_cut_off(false);
        pipeline.reroute();
    }
}
