//! An S3 server for backups too large to keep. It checks each range file and log file, and discards it.
//! The small objects that a backup needs to go on stay in memory. Any bucket and any credentials will do.
//! Where one machine's network is too little, several sinks take the files, and one keeps the small objects.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use ledgerline_backup::data_file;
use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use tokio::net::{TcpListener, TcpStream};

const REPORT_EVERY: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Arguments {
    /// Back up, without a key, to s3://bucket/backup?endpoint=http://ADDRESS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// Check only the range files and log files, and pass all other requests to this other sink
    #[arg(long, value_name = "HOST:PORT")]
    keeper: Option<String>,
}

#[derive(Default)]
struct Sink {
    /// By bucket and name, as in a request's path.
    kept: BTreeMap<String, Bytes>,
    files: u64,
    /// Of the files' mutations.
    bytes: u64,
    fault: Option<anyhow::Error>,
}

/// Runs until a file fails its check.
pub async fn run(Arguments { listen, keeper }: Arguments) -> Result<()> {
    let (listener, sink) =
        (std::net::TcpListener::bind(listen)?, Arc::new(Mutex::new(Sink::default())));
    listener.set_nonblocking(true)?;
    let (threads, serving) =
        (tokio::runtime::Runtime::new()?, serve(listener, sink.clone(), keeper));
    let server = std::thread::spawn(move || threads.block_on(serving));
    while !server.is_finished() {
        let (since, before) = (Instant::now(), sink.lock().bytes);
        tokio::time::sleep(REPORT_EVERY).await;
        let Sink { files, bytes, fault, .. } = &mut *sink.lock();
        fault.take().map_or(Ok(()), Err)?;
        let rate = (*bytes - before) as f64 / since.elapsed().as_secs_f64();
        println!("checked {files} files, {} MB, now at {:.0} MB/s", *bytes / 1_000_000, rate / 1e6);
    }
    server.join().expect("the server has panicked")
}

async fn serve(
    listener: std::net::TcpListener,
    sink: Arc<Mutex<Sink>>,
    keeper: Option<String>,
) -> Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        let (stream, sink) = (TokioIo::new(listener.accept().await?.0), sink.clone());
        let keeper = keeper.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            let (sink, keeper) = (sink.clone(), keeper.clone());
            async move {
                let answer = match keeper.filter(|_| !is_data_file(request.uri().path())) {
                    Some(keeper) => {
                        pass_on(&keeper, request).await.unwrap_or(Err(StatusCode::BAD_GATEWAY))
                    }
                    None => answer(sink, request).await,
                };
                let (status, body) =
                    answer.map_or_else(|it| (it, Bytes::new()), |it| (StatusCode::OK, it));
                let response = Response::builder().status(status).header("etag", "\"0\"");
                Ok::<_, Infallible>(response.body(Full::new(body)).expect("its head is valid"))
            }
        });
        tokio::spawn(http1::Builder::new().serve_connection(stream, service));
    }
}

fn is_data_file(path: &str) -> bool {
    matches!(path.rsplit('/').nth(1), Some("logs" | "ranges"))
}

async fn pass_on(keeper: &str, request: Request<Incoming>) -> Result<Result<Bytes, StatusCode>> {
    let stream = TokioIo::new(TcpStream::connect(keeper).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    tokio::spawn(connection);
    let (head, body) = sender.send_request(request).await?.into_parts();
    let body = body.collect().await?.to_bytes();
    Ok(if head.status.is_success() { Ok(body) } else { Err(head.status) })
}

async fn answer(sink: Arc<Mutex<Sink>>, request: Request<Incoming>) -> Result<Bytes, StatusCode> {
    let (head, body) = request.into_parts();
    let path = head.uri.path();
    match (head.method, head.uri.query()) {
        (Method::GET, None) => {
            return sink.lock().kept.get(path).cloned().ok_or(StatusCode::NOT_FOUND);
        }
        (Method::GET, Some(query)) => return Ok(sink.lock().list(path, query).into()),
        (Method::DELETE, _) => _ = sink.lock().kept.remove(path),
        (Method::PUT, _) => {
            let body = body.collect().await.map_err(|_| StatusCode::BAD_REQUEST)?.to_bytes();
            if is_data_file(path) {
                let hash =
                    head.headers.get("x-amz-content-sha256").map_or(&[][..], |it| it.as_bytes());
                let checked = check(path, hash, &body).context(path.to_owned());
                let sink = &mut *sink.lock();
                match checked {
                    Ok(bytes) => (sink.files, sink.bytes) = (sink.files + 1, sink.bytes + bytes),
                    Err(fault) => sink.fault = Some(fault),
                }
            } else {
                sink.lock().kept.insert(path.into(), body);
            }
        }
        _ => {}
    }
    Ok(Bytes::new())
}

/// Returns the size of the file's mutations.
fn check(path: &str, hash: &[u8], file: &Bytes) -> Result<u64> {
    ensure!(hex::decode(hash)? == digest(&SHA256, file).as_ref(), "it fails its checksum");
    let blocks = data_file::decode(file).context("it cannot be decoded")?;
    let last: u64 = path.rsplit(['/', '-']).nth(2).context("its name has no version")?.parse()?;
    let versions = blocks.iter().map(|block| block.version.0);
    ensure!(versions.chain([last]).is_sorted(), "its versions are out of order");
    Ok(blocks.iter().map(|block| block.mutations.packed().len() as u64).sum())
}

impl Sink {
    fn list(&self, bucket: &str, query: &str) -> String {
        let prefix =
            url::form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "prefix");
        let (bucket, prefix) =
            (format!("{}/", bucket.trim_end_matches('/')), prefix.unwrap_or_default().1);
        let objects = self.kept.iter().filter_map(|(path, bytes)| {
            let (name, size) =
                (path.strip_prefix(&bucket).filter(|it| it.starts_with(&*prefix))?, bytes.len());
            Some(format!(
                "<Contents><Key>{name}</Key><Size>{size}</Size>\
                 <LastModified>2000-01-01T00:00:00Z</LastModified></Contents>"
            ))
        });
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(objects))
    }
}
