//! A node's HTTP port: `/metrics` for Prometheus, `/health` for whoever restarts stuck processes,
//! `/ready` for whoever must not stop the next node yet, and the console at `/`.
//!
//! It runs on a thread of its own, so that no caller can take time from the node's roles.

mod prometheus;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use hyper::StatusCode;
use ledgerline_client::Database;
use ledgerline_protocol::ClusterFile;
use ledgerline_runtime::real::{self, Tls};
use ledgerline_server::NodeHandle;
use time::OffsetDateTime;
use tokio::{net::TcpListener, sync::OnceCell, time::timeout};

use crate::{
    commands::console::Console,
    http::{self, Request, Response},
    resources,
};

/// An event loop that does not answer in this time is stuck.
const OBSERVE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Monitored {
    pub handle: NodeHandle,
    /// How the console reaches the cluster.
    pub cluster: ClusterFile,
    pub tls: Option<Tls>,
}

struct Monitor {
    node: Monitored,
    /// The console, made for its first visitor, since it is a client with connections of its own.
    console: OnceCell<Console>,
}

pub async fn start(address: SocketAddr, node: Monitored) -> Result<()> {
    let listener = resources::bind(address, || std::net::TcpListener::bind(address)).await?;
    listener.set_nonblocking(true)?;
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = tokio.enter();
        TcpListener::from_std(listener)?
    };
    let monitor = Arc::new(Monitor { node, console: OnceCell::new() });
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
        let Ok(Some(observation)) = timeout(OBSERVE_TIMEOUT, self.node.handle.observe()).await
        else {
            return http::text(StatusCode::SERVICE_UNAVAILABLE, "the node is starting, or stuck");
        };
        match (path, observation.unready) {
            ("/metrics", _) => {
                let certificate_expiry = self.certificate_expiry().await;
                let page = prometheus::render(observation, certificate_expiry);
                http::respond(StatusCode::OK, prometheus::MEDIA_TYPE, page)
            }
            ("/health", _) => http::text(StatusCode::OK, "alive"),
            (_, None) => http::text(StatusCode::OK, "ready"),
            (_, Some(why)) => {
                http::text(StatusCode::SERVICE_UNAVAILABLE, &format!("not ready: {why}"))
            }
        }
    }

    /// When the certificate that the next connection would use expires.
    async fn certificate_expiry(&self) -> Option<OffsetDateTime> {
        let tls = self.node.tls.as_ref()?;
        tls.refresh().await;
        crate::authority::expiry(tls).ok()
    }

    async fn console(&self) -> &Console {
        let Monitored { cluster, tls, .. } = &self.node;
        let connect = || Database::connect(real::runtime(tls.clone()), cluster);
        self.console.get_or_init(async || Console::public(connect(), cluster.clone())).await
    }
}
