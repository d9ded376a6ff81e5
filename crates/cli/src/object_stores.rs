//! Finding the store that a backup's URL names, and the store for anything that speaks S3.

use std::{
    collections::BTreeSet,
    error::Error,
    fs::File,
    io::{self, Read},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, SinkExt, Stream, StreamExt, channel::mpsc, future::BoxFuture, stream::BoxStream,
};
use ledgerline_runtime::{ObjectStore, ObjectStores};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStoreExt, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use url::Url;

use crate::{aws, folder_store::FolderStore, s3_transport::Connector};

/// A restore has dozens of files on their way at once, so only silence is given up on soon.
const TIMEOUTS: [(ClientConfigKey, &str); 2] =
    [(ClientConfigKey::ReadTimeout, "30s"), (ClientConfigKey::Timeout, "15min")];
const THREADS: usize = 4;
/// A listing waits once its reader is this many names behind.
pub const NAMES_AHEAD_MAX: usize = 1024;
/// An error's text is cut here, since the cluster keeps it for every client to read.
const ERROR_CHARS_MAX: usize = 400;
const KEY_FILE_BYTES_MAX: u64 = 4096;

/// The threads for the object store's I/O, which the first call starts. Signing and encrypting megabytes
/// must not hold up a node's event loop.
pub fn io_threads() -> io::Result<Handle> {
    static RUNTIME: Mutex<Option<Runtime>> = Mutex::new(None);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(THREADS).thread_name("object-store").enable_all();
    Ok(match &mut *RUNTIME.lock() {
        Some(runtime) => runtime.handle().clone(),
        none => none.insert(builder.build()?).handle().clone(),
    })
}

/// Opens `file:///folder`, and `s3://bucket/prefix` with an optional `endpoint` and `region` in its
/// query. The process's environment gives the credentials, and whatever the URL leaves out.
#[derive(Clone, Copy)]
pub struct RealStores {
    retries_max: usize,
    retry_timeout: Duration,
}

impl RealStores {
    /// For a worker, which tries again anyway, and until then cannot say what is wrong.
    pub const HASTY: Self = Self { retries_max: 4, retry_timeout: Duration::from_secs(15) };
    /// For a command that makes millions of requests, and ends if one fails.
    pub const PATIENT: Self = Self { retries_max: 200, retry_timeout: Duration::from_mins(10) };
}

impl ObjectStores for RealStores {
    fn open(&self, url: &str) -> BoxFuture<'static, io::Result<Arc<dyn ObjectStore>>> {
        let (location, stores) = (Location::parse(url), *self);
        let open = move || location?.with_profile()?.open(stores);
        let opened = io_threads().map(|io| io.spawn_blocking(open));
        async { opened?.await?.map_err(|error| io::Error::other(format!("{error:#}"))) }.boxed()
    }

    fn read_key(&self, path: &str) -> BoxFuture<'static, io::Result<Bytes>> {
        let path = PathBuf::from(path);
        let read = move || {
            let found = path.metadata()?;
            if !found.is_file() || found.len() > KEY_FILE_BYTES_MAX {
                return Err(io::Error::other(format!(
                    "expected a file of at most {KEY_FILE_BYTES_MAX} bytes"
                )));
            }
            let mut key = Vec::new();
            File::open(path)?.take(KEY_FILE_BYTES_MAX).read_to_end(&mut key).map(|_| key.into())
        };
        async { io_threads()?.spawn_blocking(read).await? }.boxed()
    }
}

pub enum Location {
    Folder(PathBuf),
    S3 { bucket: Box<AmazonS3Builder>, prefix: Path },
}

impl Location {
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_over(AmazonS3Builder::from_env(), text)
    }

    /// What the URL says wins over all that the `environment` does.
    fn parse_over(environment: AmazonS3Builder, text: &str) -> Result<Self> {
        let expected = "expected file:///folder or s3://bucket/prefix";
        let url = Url::parse(text).ok().context(expected)?;
        let secret = "any client can read the URL, so give credentials in the nodes' environment";
        ensure!(url.username().is_empty() && url.password().is_none(), secret);
        ensure!(url.fragment().is_none(), "write a `#` in the URL as %23");
        ensure!(url.port().is_none(), "name a server as in s3://bucket?endpoint=http://host:9000");
        match (url.scheme(), url.host_str()) {
            ("file", None) if text.starts_with("file:/") && url.query().is_none() => {
                Ok(Self::Folder(url.to_file_path().ok().context(expected)?))
            }
            ("s3", Some(name)) => {
                let (mut bucket, mut seen) = (environment.with_bucket_name(name), BTreeSet::new());
                for (option, value) in url.query_pairs() {
                    ensure!(seen.insert(option.clone()), "the URL has `{option}` twice");
                    bucket = match &*option {
                        "endpoint" if value.contains(['@', '?']) => bail!(secret),
                        "endpoint" => with_endpoint(bucket, &value)?,
                        "region" if value.is_empty() => bail!("the URL's `region` is empty"),
                        "region" => bucket.with_region(value),
                        _ => bail!("the options are `endpoint` and `region`, not `{option}`"),
                    };
                }
                // In the virtual-hosted style, requests name no bucket but the one in the endpoint.
                if endpoint(&bucket).is_some_and(|it| !it.contains(&format!("://{name}."))) {
                    bucket = bucket.with_virtual_hosted_style_request(false);
                }
                Ok(Self::S3 { bucket: bucket.into(), prefix: Path::from_url_path(url.path())? })
            }
            _ => bail!(expected),
        }
    }

    fn with_profile(self) -> Result<Self> {
        let Self::S3 { bucket, prefix } = self else { return Ok(self) };
        let bucket = aws::with_profile(*bucket, |name| std::env::var(name).ok())?;
        Ok(Self::S3 { bucket: bucket.into(), prefix })
    }

    fn open(self, stores: RealStores) -> Result<Arc<dyn ObjectStore>> {
        let (mut bucket, prefix) = match self {
            Self::Folder(path) => {
                let name = path.display().to_string();
                return Ok(Arc::new(FolderStore::open(path).context(name)?));
            }
            Self::S3 { bucket, prefix } => (*bucket, prefix),
        };
        #[allow(deprecated, reason = "as for the nodes' own TLS, which has no other")]
        let provider = rustls::crypto::ring::default_provider();
        _ = provider.install_default();
        bucket = with_region(bucket)?;
        // Object Lock refuses a write without a checksum, and some stores cannot delete in bulk.
        bucket = bucket.with_checksum_algorithm(Checksum::SHA256).with_disable_bulk_delete(true);
        let mut options = Vec::from(TIMEOUTS);
        if endpoint(&bucket).is_some_and(|endpoint| endpoint.starts_with("http://")) {
            options.push((ClientConfigKey::AllowHttp, "true"));
            // No credentials must be fetched either, so a machine without authorities will do.
            if bucket.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some() {
                options.push((ClientConfigKey::NoSystemCertificates, "true"));
            }
        }
        for (key, value) in options {
            bucket = bucket.with_config(AmazonS3ConfigKey::Client(key), value);
        }
        let client = |max_retries| {
            let (backoff, retry_timeout) = (BackoffConfig::default(), stores.retry_timeout);
            let retry = RetryConfig { backoff, max_retries, retry_timeout };
            let bucket = bucket.clone().with_retry(retry).with_http_connector(Connector).build()?;
            anyhow::Ok(Arc::new(PrefixStore::new(bucket, prefix.clone())))
        };
        Ok(Arc::new(Store {
            retrying: client(stores.retries_max)?,
            once: client(0)?,
            io: io_threads()?,
        }))
    }
}

fn with_endpoint(bucket: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    let is_http = Url::parse(endpoint).is_ok_and(|url| matches!(url.scheme(), "http" | "https"));
    ensure!(is_http, "expected an `endpoint` such as https://host or http://host:9000");
    // S3 Express would ask AWS for a session, whatever the endpoint.
    Ok(bucket.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint).with_s3_express(false))
}

/// Asks the bucket for its region, if nothing names one. Stores other than AWS seldom care.
fn with_region(bucket: AmazonS3Builder) -> Result<AmazonS3Builder> {
    if bucket.get_config_value(&AmazonS3ConfigKey::Region).is_some() {
        return Ok(bucket);
    }
    let name = bucket.get_config_value(&AmazonS3ConfigKey::Bucket).expect("the URL names it");
    let ask = |server: &str| {
        io_threads()?.block_on(aws::region_of(&format!("{}/{name}", server.trim_end_matches('/'))))
    };
    let unknown = "cannot find the bucket's region: add ?region=NAME to the URL";
    Ok(match endpoint(&bucket) {
        Some(server) => {
            bucket.with_region(ask(&server).ok().flatten().unwrap_or("us-east-1".into()))
        }
        None => {
            bucket.with_region(ask("https://s3.amazonaws.com").context(unknown)?.context(unknown)?)
        }
    })
}

/// The endpoint that requests go to, unless that is AWS's own.
fn endpoint(bucket: &AmazonS3Builder) -> Option<String> {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    keys.iter().find_map(|key| bucket.get_config_value(key))
}

/// The names that a `walk` sends, and then its failure, if any.
pub fn listing(
    names: mpsc::Receiver<(String, u64)>,
    walk: BoxFuture<'static, io::Result<()>>,
) -> impl Stream<Item = io::Result<(String, u64)>> {
    names.map(Ok).chain(walk.into_stream().filter_map(async |outcome| outcome.err().map(Err)))
}

type Client = Arc<dyn object_store::ObjectStore>;

struct Store {
    retrying: Client,
    /// Sends each request just once.
    once: Client,
    io: Handle,
}

impl Store {
    fn run<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        client: &Client,
        name: &str,
        operation: impl FnOnce(Client, Path) -> F,
    ) -> BoxFuture<'static, io::Result<T>> {
        let task = self.io.spawn(operation(client.clone(), name.into()));
        async { task.await?.map_err(|error| io::Error::other(without_secrets(&error))) }.boxed()
    }

    fn write(
        &self,
        client: &Client,
        name: &str,
        bytes: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.run(client, name, async |store, path| store.put(&path, bytes.into()).await.map(drop))
    }
}

impl ObjectStore for Store {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.write(&self.retrying, name, bytes)
    }

    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.write(&self.once, name, bytes)
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        self.run(&self.retrying, name, async |store, path| match found(store.get(&path).await)? {
            Some(object) => object.bytes().await.map(Some),
            None => Ok(None),
        })
    }

    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let (mut sender, listed) = mpsc::channel(NAMES_AHEAD_MAX);
        let walk = self.run(&self.retrying, folder, async move |store, path| {
            let mut objects = store.list(Some(&path));
            while let Some(object) = objects.next().await.transpose()? {
                // Some tools mark a folder in a bucket by an empty object of that name.
                if object.location != path
                    && sender.send((object.location.to_string(), object.size)).await.is_err()
                {
                    break;
                }
            }
            Ok(())
        });
        listing(listed, walk).boxed()
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.io.spawn_blocking(work);
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        let delete = async |store: Client, path| found(store.delete(&path).await).map(drop);
        self.run(&self.retrying, name, delete)
    }
}

fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// An error's text, for logs and for any client. A server's answer may quote the request, with its
/// credentials, so only its status and its error code are kept.
fn without_secrets(error: &object_store::Error) -> String {
    let mut text = error.to_string();
    let mut causes = std::iter::successors(error.source(), |cause| (*cause).source());
    let answer = causes.find_map(|cause| cause.downcast_ref::<RetryError>()?.body());
    if let Some(body) = answer.filter(|body| !body.is_empty()) {
        let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
        let code =
            code.map(|(code, _)| code).filter(|code| code.chars().all(char::is_alphanumeric));
        text = text.replace(body, code.unwrap_or_default());
    }
    text.chars().take(ERROR_CHARS_MAX).collect()
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use ledgerline_backup::{Repository, Writer, manifest::Manifest};
    use tokio::{
        io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
        net::TcpListener,
    };

    use super::*;

    const REGION: &str = "x-amz-bucket-region: far-away-1";
    const TOKEN: &str = "MADE-UP-SESSION-TOKEN";

    /// Gives each request, by its number and head, a status and a body.
    type Answer = fn(usize, &str) -> (u16, String);

    fn credentials() -> AmazonS3Builder {
        let builder = AmazonS3Builder::new().with_access_key_id("id");
        builder.with_secret_access_key("secret").with_token(TOKEN)
    }

    async fn bucket(answer: Answer) -> Arc<dyn ObjectStore> {
        bucket_of(RealStores::HASTY, answer).await
    }

    async fn bucket_of(stores: RealStores, answer: Answer) -> Arc<dyn ObjectStore> {
        let url = format!("s3://bucket/notes?region=any&endpoint={}", serve(answer).await);
        Location::parse_over(credentials(), &url).unwrap().open(stores).unwrap()
    }

    /// Starts a server on loopback, and returns its URL.
    async fn serve(answer: Answer) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            for number in 0.. {
                let (mut socket, mut head) =
                    (BufReader::new(listener.accept().await.unwrap().0), String::new());
                while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
                let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
                let mut content = vec![0; length.map_or(0, |length| length.parse().unwrap())];
                socket.read_exact(&mut content).await.unwrap();
                let (status, body) = answer(number, &head);
                let fields = format!(
                    "location: /elsewhere\r\netag: 0\r\nconnection: close\r\ncontent-length: {}",
                    body.len()
                );
                let response = format!("HTTP/1.1 {status} \r\n{fields}\r\n{REGION}\r\n\r\n{body}");
                socket.write_all(response.as_bytes()).await.unwrap();
            }
        });
        url
    }

    #[tokio::test]
    async fn a_write_of_the_manifest_that_may_still_land_is_a_failure() {
        let times_out_once = |number, _: &str| (if number == 0 { 504 } else { 200 }, String::new());
        let writer = Writer::new(Repository::new(bucket(times_out_once).await), 1);
        assert!(writer.put_manifest(&Manifest::default()).await.is_err());
        let writer = Writer::new(Repository::new(bucket(times_out_once).await), 1);
        writer.put_page(Vec::new()).await.expect("what is written once is tried again");
    }

    #[tokio::test]
    async fn an_answer_that_is_not_the_stores_own_is_a_failure() {
        let store = bucket(|_, _| (200, "<Error><Code>InternalError</Code></Error>".into())).await;
        assert!(store.list("a").try_collect::<Vec<_>>().await.is_err(), "an empty listing");
        let store = bucket(|_, _| (404, "404 page not found".into())).await;
        assert!(store.get("a").await.is_err() && store.delete("a").await.is_err());
        let store = bucket(|_, _| (404, "<Error><Code>NoSuchKey</Code></Error>".into())).await;
        assert_eq!(store.get("a").await.unwrap(), None);
    }

    #[tokio::test]
    async fn a_write_that_is_redirected_to_a_page_is_a_failure() {
        let store =
            bucket(|_, head| (if head.starts_with("GET") { 200 } else { 303 }, String::new()));
        assert!(store.await.put("a", "content".into()).await.is_err());
    }

    #[tokio::test]
    async fn the_url_wins_over_every_variable() {
        let named = serve(|_, head| {
            let is_right = head.starts_with("PUT /bucket/notes/a ") && head.contains("/eu-west-1/");
            (if is_right { 200 } else { 400 }, String::new())
        });
        let (named, other) = (named.await, serve(|_, _| (403, String::new())).await);
        let variables = [
            ("aws_endpoint_url_s3", &*other),
            ("aws_endpoint_url", &other),
            ("aws_virtual_hosted_style_request", "true"),
            ("aws_region", "us-west-2"),
            ("aws_bucket", "other"),
        ];
        let environment = variables.into_iter().fold(credentials(), |all, (name, value)| {
            all.with_config(name.parse().unwrap(), value)
        });
        let url = format!("s3://bucket/notes?endpoint={named}&region=eu-west-1");
        let store = Location::parse_over(environment, &url).unwrap().open(RealStores::HASTY);
        store.unwrap().put("a", Bytes::new()).await.unwrap();
    }

    #[tokio::test]
    async fn requests_name_the_buckets_own_region_and_suit_object_lock() {
        let server = serve(|_, head| {
            let is_right = match head.split(' ').next().unwrap() {
                "PUT" => head.contains("x-amz-checksum-sha256: "),
                method => method == "DELETE",
            };
            (if is_right && head.contains("/far-away-1/s3/") { 200 } else { 403 }, String::new())
        });
        let url = format!("s3://bucket/notes?endpoint={}", server.await);
        let open = move || Location::parse_over(credentials(), &url)?.open(RealStores::HASTY);
        let store = io_threads().unwrap().spawn_blocking(open).await.unwrap().unwrap();
        store.put("a", "content".into()).await.unwrap();
        store.delete("a").await.unwrap();
    }

    #[test]
    fn a_url_carries_no_credentials() {
        let parse = |endpoint| Location::parse(&format!("s3://b?region=a&endpoint={endpoint}"));
        assert!(parse("http://127.0.0.1:9000").is_ok());
        for endpoint in ["http://key:secret@127.0.0.1:9000", "http://127.0.0.1:9000/?token=secret"]
        {
            assert!(parse(endpoint).is_err(), "{endpoint}");
        }
    }

    #[test]
    fn no_part_of_a_url_is_dropped() {
        for url in [
            "file:///backups/#1",
            "s3://minio:9000/bucket",
            "s3://bucket?region=a&region=b",
            "s3://bucket?region=",
            "s3://bucket?endpoint=minio:9000",
        ] {
            assert!(Location::parse(url).is_err(), "{url}");
        }
    }

    #[tokio::test]
    async fn a_command_outlasts_more_refusals_than_a_worker() {
        let slows_down = |number, _: &str| (if number < 6 { 503 } else { 200 }, String::new());
        assert!(bucket(slows_down).await.get("a").await.is_err());
        bucket_of(RealStores::PATIENT, slows_down).await.get("a").await.unwrap();
    }

    #[tokio::test]
    async fn an_error_is_short_and_has_nothing_that_the_store_quotes() {
        let store = bucket(|_, head| {
            assert!(head.contains(TOKEN));
            let quote = format!("<Message>{head}</Message>").repeat(200);
            (403, format!("<Error><Code>ExpiredToken</Code>{quote}</Error>"))
        });
        let store = store.await;
        let errors = [
            store.put("a", Bytes::new()).await.unwrap_err(),
            store.replace("a", Bytes::new()).await.unwrap_err(),
            store.get("a").await.unwrap_err(),
            store.list("a").try_collect::<Vec<_>>().await.unwrap_err(),
            store.delete("a").await.unwrap_err(),
        ];
        for error in errors.map(|error| error.to_string()) {
            assert!(error.contains("403") && error.ends_with("ExpiredToken"), "{error}");
            assert!(!error.contains(TOKEN) && error.len() <= ERROR_CHARS_MAX, "{error}");
        }
    }
}
