//! A node's HTTP port: `/metrics` for Prometheus, `/health` for whoever restarts stuck processes,
//! and `/ready` for whoever must not stop the next node yet.
//!
//! It runs on a thread of its own, so that no caller can take time from the node's roles.

mod prometheus;

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Result;
use hyper::{
    Request, Response, StatusCode, body::Incoming, header::CONTENT_TYPE, server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use ledgerline_server::NodeHandle;
use time::OffsetDateTime;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::resources;

const CONNECTIONS_MAX: usize = 64;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_BYTES_MAX: usize = 16 << 10;
/// An event loop that does not answer in this time is stuck.
const OBSERVE_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Monitored {
    pub handle: NodeHandle,
    pub certificate_expiry: Option<OffsetDateTime>,
}

pub async fn start(address: SocketAddr, node: Monitored) -> Result<()> {
    let listener = resources::bind(address, || std::net::TcpListener::bind(address)).await?;
    listener.set_nonblocking(true)?;
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = tokio.enter();
        TcpListener::from_std(listener)?
    };
    std::thread::Builder::new()
        .name("monitor".into())
        .spawn(move || tokio.block_on(serve(listener, node)))?;
    Ok(())
}

async fn serve(listener: TcpListener, node: Monitored) {
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let node = node.clone();
        tokio::spawn(async move {
            _ = timeout(CONNECTION_TIMEOUT, converse(stream, &node)).await;
            drop(place);
        });
    }
}

async fn converse(stream: TcpStream, node: &Monitored) -> hyper::Result<()> {
    let service = service_fn(|request: Request<Incoming>| async move {
        let (status, body) = answer(request.uri().path(), node).await;
        let response = Response::builder().status(status);
        let response = response.header(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
        Ok::<_, Infallible>(response.body(body).expect("a valid response"))
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
    http.serve_connection(TokioIo::new(stream), service).await
}

async fn answer(path: &str, node: &Monitored) -> (StatusCode, String) {
    let Ok(Some(observation)) = timeout(OBSERVE_TIMEOUT, node.handle.observe()).await else {
        return (StatusCode::SERVICE_UNAVAILABLE, "the node is starting, or stuck\n".into());
    };
    match (path, observation.unready) {
        ("/metrics", _) => {
            (StatusCode::OK, prometheus::render(&observation, node.certificate_expiry))
        }
        ("/health", _) => (StatusCode::OK, "alive\n".into()),
        ("/ready", None) => (StatusCode::OK, "ready\n".into()),
        ("/ready", Some(why)) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
        _ => (StatusCode::NOT_FOUND, "try /metrics, /health or /ready\n".into()),
    }
}
