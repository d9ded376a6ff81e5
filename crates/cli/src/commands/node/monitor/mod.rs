//! A node's HTTP port: `/metrics` for Prometheus, `/health` for whoever restarts stuck processes,
//! `/ready` for whoever must not stop the next node yet, and the console at `/`.
//!
//! It runs on a thread of its own, so that no caller can take time from the node's roles. Only an
//! observation takes theirs, and all callers share one.

mod prometheus;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use hyper::StatusCode;
use ledgerline_client::Database;
use ledgerline_protocol::ClusterFile;
use ledgerline_runtime::real::{self, Tls};
use ledgerline_server::NodeHandle;
use time::OffsetDateTime;
use tokio::{
    net::TcpListener,
    sync::{Notify, OnceCell, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    commands::console::Console,
    http::{self, Request, Response},
    resources,
};

/// An event loop that does not answer in this time is stuck.
const OBSERVE_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between two observations, however many ask.
const OBSERVE_PAUSE: Duration = Duration::from_millis(100);
/// A request waits for the next observation only if the last is older than this. In a flood, one
/// that waits is soon the oldest connection, and is closed.
const OBSERVATION_AGE_MAX: Duration = Duration::from_millis(250);

pub struct Monitored {
    pub handle: NodeHandle,
    /// How the console reaches the cluster.
    pub cluster: ClusterFile,
    pub tls: Option<Tls>,
    /// Whether the port shows who uses the cluster, which no tenant's certificate may ask.
    pub names_clients: bool,
}

struct Monitor {
    node: Monitored,
    /// The console, made for its first visitor, since it is a client with connections of its own.
    console: OnceCell<Console>,
    wanted: Notify,
    /// The last observation, and when it ended. It is `None` if the node did not answer.
    last: watch::Sender<Option<(Instant, Option<Observed>)>>,
}

#[derive(Clone)]
struct Observed {
    unready: Option<String>,
    metrics: Bytes,
}

pub async fn start(address: SocketAddr, node: Monitored) -> Result<()> {
    let listener = resources::bind(address, || std::net::TcpListener::bind(address)).await?;
    listener.set_nonblocking(true)?;
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = tokio.enter();
        TcpListener::from_std(listener)?
    };
    let (console, wanted, last) = Default::default();
    let monitor = Arc::new(Monitor { node, console, wanted, last });
    tokio.spawn(monitor.clone().observe_when_wanted());
    let serve = http::serve(listener, move |request| monitor.clone().answer(request));
    std::thread::Builder::new().name("monitor".into()).spawn(move || tokio.block_on(serve))?;
    Ok(())
}

impl Monitor {
    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let path = request.uri().path();
        if !matches!(path, "/metrics" | "/health" | "/ready") {
            return self.console().await.answer(&request).await;
        }
        let Some(Observed { unready, metrics }) = self.observed().await else {
            return http::text(StatusCode::SERVICE_UNAVAILABLE, "the node is starting, or stuck");
        };
        match (path, unready) {
            ("/metrics", _) => http::respond(StatusCode::OK, prometheus::MEDIA_TYPE, metrics),
            ("/health", _) => http::text(StatusCode::OK, "alive"),
            (_, None) => http::text(StatusCode::OK, "ready"),
            (_, Some(why)) => {
                http::text(StatusCode::SERVICE_UNAVAILABLE, &format!("not ready: {why}"))
            }
        }
    }

    async fn observed(&self) -> Option<Observed> {
        let (asked, mut last) = (Instant::now(), self.last.subscribe());
        self.wanted.notify_one();
        let is_recent = |at: Instant| asked.saturating_duration_since(at) <= OBSERVATION_AGE_MAX;
        let last = last.wait_for(|last| last.as_ref().is_some_and(|(at, _)| is_recent(*at))).await;
        last.ok()?.clone()?.1
    }

    async fn observe_when_wanted(self: Arc<Self>) {
        loop {
            self.wanted.notified().await;
            let expiry = self.certificate_expiry().await;
            let observation = timeout(OBSERVE_TIMEOUT, self.node.handle.observe()).await;
            let mut observation = observation.ok().flatten();
            if let Some(seen) = observation.as_mut().filter(|_| !self.node.names_clients) {
                seen.metrics.hide_clients();
            }
            let observed = observation.map(|observation| Observed {
                unready: observation.unready.map(String::from),
                metrics: prometheus::render(observation, expiry).into(),
            });
            self.last.send_replace(Some((Instant::now(), observed)));
            sleep(OBSERVE_PAUSE).await;
        }
    }

    /// When the certificate that the next connection would use expires.
    async fn certificate_expiry(&self) -> Option<OffsetDateTime> {
        let tls = self.node.tls.as_ref()?;
        tls.refresh().await;
        crate::authority::expiry(tls).ok()
    }

    async fn console(&self) -> &Console {
        let Monitored { cluster, tls, names_clients, .. } = &self.node;
        let connect = || Database::connect_to_site(real::runtime(tls.clone()), cluster);
        self.console
            .get_or_init(async || Console::public(connect(), cluster.clone(), *names_clients))
            .await
    }
}
