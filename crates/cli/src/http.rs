//! A small read-only HTTP server, for ports that anyone may reach.
//!
//! Its connections are bounded in number, size and time. At the bound it closes the oldest instead
//! of refusing the newest, so sockets that are opened and left idle cannot lock out a health check.

use std::{collections::VecDeque, convert::Infallible, time::Duration};

use bytes::{Buf, Bytes, buf::Chain};
use http_body_util::Full;
use hyper::{
    Method, StatusCode,
    body::Incoming,
    header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{
    net::{TcpListener, TcpStream},
    task::{JoinHandle, yield_now},
    time::{sleep, timeout},
};

const CONNECTIONS_MAX: usize = 128;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_BYTES_MAX: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// Even if a key got into a page as markup, it could neither run nor send anything anywhere.
const CONTENT_POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub type Request = hyper::Request<Incoming>;
/// Its body has two parts, which callers that are slow to read share with all others.
pub type Response = hyper::Response<Full<Chain<Bytes, Bytes>>>;

/// Answers one request on each connection. It never ends.
pub async fn serve<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    answer: impl Fn(Request) -> F + Clone + Send + Sync + 'static,
) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() == CONNECTIONS_MAX {
            connections.pop_front().inspect(|oldest| oldest.abort());
        }
        let conversation = timeout(CONNECTION_TIMEOUT, converse(stream, answer.clone()));
        connections.push_back(tokio::spawn(conversation));
        // However fast connections come, each gets its turn before it is the oldest.
        yield_now().await;
    }
}

async fn converse<F: Future<Output = Response>>(stream: TcpStream, answer: impl Fn(Request) -> F) {
    let service = service_fn(|request: Request| {
        let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
        let response = is_read.then(|| answer(request));
        async {
            Ok::<_, Infallible>(match response {
                Some(response) => response.await,
                None => text(StatusCode::METHOD_NOT_ALLOWED, "this port is read-only"),
            })
        }
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(REQUEST_BYTES_MAX);
    _ = http.serve_connection(TokioIo::new(stream), service).await;
}

pub fn respond(status: StatusCode, media_type: &str, body: impl Into<Bytes>) -> Response {
    respond_in_parts(status, media_type, body.into(), Bytes::new())
}

pub fn respond_in_parts(
    status: StatusCode,
    media_type: &str,
    head: Bytes,
    rest: Bytes,
) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(CONTENT_TYPE, format!("{media_type}; charset=utf-8"))
        .header(CONTENT_SECURITY_POLICY, CONTENT_POLICY)
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(CACHE_CONTROL, "no-store")
        .body(Full::new(head.chain(rest)))
        .expect("the headers are valid")
}

pub fn text(status: StatusCode, line: &str) -> Response {
    respond(status, "text/plain", format!("{line}\n"))
}
