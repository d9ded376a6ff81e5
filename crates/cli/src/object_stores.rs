//! The real object stores: a folder, and anything that speaks S3.

use std::{
    error::Error,
    fmt::Display,
    fs::Metadata,
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, SinkExt, StreamExt,
    channel::mpsc,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use ledgerline_runtime::{ObjectStore, ObjectStores};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStoreExt, RetryConfig, RetryError,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use tokio::runtime::{Builder, Runtime};
use url::Url;

/// Few retries, because the backup tries again anyway, and until then cannot say what is wrong.
const RETRIES_MAX: usize = 4;
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
/// A restore has dozens of files on their way at once, so only silence is given up on soon.
const TIMEOUTS: [(ClientConfigKey, &str); 2] =
    [(ClientConfigKey::ReadTimeout, "30s"), (ClientConfigKey::Timeout, "15min")];
const THREADS: usize = 4;
/// A listing waits once its reader is this many names behind.
const NAMES_AHEAD_MAX: usize = 1024;
/// The root of a file system has this folder even when empty, and only the superuser may read it.
const LOST_AND_FOUND: &str = "lost+found";
/// An error's text is cut here, since the cluster keeps it for every client to read.
const ERROR_CHARS_MAX: usize = 400;

/// A thread for the object store's I/O. Signing and encrypting megabytes must not hold up a node's
/// event loop.
static IO: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(THREADS).thread_name("object-store").enable_all();
    builder.build().expect("the process can start threads")
});

/// Opens `file:///folder`, and `s3://bucket/prefix` with an optional `endpoint` and `region` in its
/// query. Credentials come from the process's environment, as for AWS's own tools.
pub struct RealStores;

impl ObjectStores for RealStores {
    fn open(&self, url: &str) -> BoxFuture<'static, io::Result<Arc<dyn ObjectStore>>> {
        let location = Location::parse(url);
        let opened = IO.spawn_blocking(|| location?.open());
        async { opened.await?.map_err(|error| io::Error::other(format!("{error:#}"))) }.boxed()
    }
}

pub enum Location {
    Folder(PathBuf),
    S3 { bucket: Box<AmazonS3Builder>, prefix: Path },
}

impl Location {
    pub fn parse(text: &str) -> Result<Self> {
        let expected = "expected file:///folder or s3://bucket/prefix";
        let url = Url::parse(text).ok().context(expected)?;
        let secret = "any client can read the URL, so give credentials in the nodes' environment";
        ensure!(url.username().is_empty() && url.password().is_none(), secret);
        match (url.scheme(), url.host_str()) {
            ("file", None) if text.starts_with("file:/") && url.query().is_none() => {
                Ok(Self::Folder(url.to_file_path().ok().context(expected)?))
            }
            ("s3", Some(name)) => {
                let mut bucket = AmazonS3Builder::from_env().with_bucket_name(name);
                for (option, value) in url.query_pairs() {
                    bucket = match &*option {
                        "endpoint" => bucket.with_endpoint(value),
                        "region" => bucket.with_region(value),
                        _ => bail!("the options are `endpoint` and `region`, not `{option}`"),
                    };
                }
                Ok(Self::S3 { bucket: bucket.into(), prefix: Path::from_url_path(url.path())? })
            }
            _ => bail!(expected),
        }
    }

    fn open(self) -> Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(match self {
            Self::Folder(path) => {
                let opened =
                    std::fs::metadata(&path).with_context(|| path.display().to_string())?;
                ensure!(opened.is_dir(), "not a folder");
                let store = Arc::new(LocalFileSystem::new_with_prefix(&path)?.with_fsync(true));
                let folder = Some(Arc::new(Folder { path, opened }));
                Store { retrying: store.clone(), once: store, folder }
            }
            Self::S3 { bucket, prefix } => {
                #[allow(deprecated, reason = "as for the nodes' own TLS, which has no other")]
                let provider = rustls::crypto::ring::default_provider();
                _ = provider.install_default();
                let endpoint = bucket.get_config_value(&AmazonS3ConfigKey::Endpoint);
                let is_plain = endpoint.is_some_and(|endpoint| endpoint.starts_with("http://"));
                let bucket = if is_plain { bucket.with_allow_http(true) } else { *bucket };
                let bucket = TIMEOUTS.into_iter().fold(bucket, |bucket, (key, time)| {
                    bucket.with_config(AmazonS3ConfigKey::Client(key), time)
                });
                let client = |max_retries| {
                    let backoff = BackoffConfig::default();
                    let retry = RetryConfig { backoff, max_retries, retry_timeout: RETRY_TIMEOUT };
                    let bucket = bucket.clone().with_retry(retry).build()?;
                    anyhow::Ok(Arc::new(PrefixStore::new(bucket, prefix.clone())))
                };
                Store { retrying: client(RETRIES_MAX)?, once: client(0)?, folder: None }
            }
        }))
    }
}

type Client = Arc<dyn object_store::ObjectStore>;

struct Store {
    retrying: Client,
    /// Sends each request just once.
    once: Client,
    folder: Option<Arc<Folder>>,
}

struct Folder {
    path: PathBuf,
    opened: Metadata,
}

impl Folder {
    /// A folder that has gone is a store that is down. So is the mount point that is left of a shared
    /// one: it would read as empty, and keep writes on this machine.
    async fn check_is_same(&self) -> io::Result<()> {
        let named =
            |error: &dyn Display| io::Error::other(format!("{}: {error}", self.path.display()));
        let now = tokio::fs::metadata(&self.path).await.map_err(|error| named(&error))?;
        let is_same = (now.dev(), now.ino()) == (self.opened.dev(), self.opened.ino());
        if is_same { Ok(()) } else { Err(named(&"it has been unmounted or replaced")) }
    }
}

impl Store {
    fn run<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        client: &Client,
        name: &str,
        operation: impl FnOnce(Client, Path) -> F,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (folder, operation) = (self.folder.clone(), operation(client.clone(), name.into()));
        let task = IO.spawn(async move {
            if let Some(folder) = &folder {
                folder.check_is_same().await?;
            }
            let outcome = operation.await;
            if let Some(folder) = &folder {
                folder.check_is_same().await?;
            }
            outcome.map_err(|error| io::Error::other(without_secrets(&error)))
        });
        async { task.await? }.boxed()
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
        let may_be_a_mount = folder.is_empty() && self.folder.is_some();
        let listing = self.run(&self.retrying, folder, async move |store, path| {
            let (mut files, mut folders) = (Vec::new(), vec![path.clone()]);
            if may_be_a_mount {
                let top = store.list_with_delimiter(None).await?;
                (files, folders) = (top.objects, top.common_prefixes);
                folders.retain(|folder| folder.as_ref() != LOST_AND_FOUND);
            }
            let inside = stream::iter(folders).flat_map(|folder| store.list(Some(&folder)));
            let mut objects = stream::iter(files).map(Ok).chain(inside);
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
        let failure = listing.into_stream().filter_map(async |outcome| outcome.err().map(Err));
        listed.map(Ok).chain(failure).boxed()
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

    const TOKEN: &str = "MADE-UP-SESSION-TOKEN";

    /// A bucket whose server gives each request, by its number and head, a status and a body.
    async fn bucket(answer: fn(usize, &str) -> (u16, String)) -> Arc<dyn ObjectStore> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let bucket = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_bucket_name("bucket")
            .with_access_key_id("id")
            .with_secret_access_key("secret")
            .with_token(TOKEN);
        tokio::spawn(async move {
            for number in 0.. {
                let (mut socket, mut head) =
                    (BufReader::new(listener.accept().await.unwrap().0), String::new());
                while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
                let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
                let mut content = vec![0; length.map_or(0, |length| length.parse().unwrap())];
                socket.read_exact(&mut content).await.unwrap();
                let (status, body) = answer(number, &head);
                let fields =
                    format!("etag: 0\r\nconnection: close\r\ncontent-length: {}", body.len());
                let response = format!("HTTP/1.1 {status} \r\n{fields}\r\n\r\n{body}");
                socket.write_all(response.as_bytes()).await.unwrap();
            }
        });
        Location::S3 { bucket: bucket.into(), prefix: "notes".into() }.open().unwrap()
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
    async fn a_listing_stays_out_of_the_lost_and_found_of_a_file_system() {
        let root = tempfile::tempdir().unwrap();
        let store = Location::Folder(root.path().into()).open().unwrap();
        for name in ["backup", "logs/1", "lost+found/2"] {
            store.put(name, Bytes::new()).await.unwrap();
        }
        let names: Vec<_> = store.list("").map_ok(|(name, _)| name).try_collect().await.unwrap();
        assert_eq!(names, ["backup", "logs/1"]);
    }

    /// Leaves an empty folder at `path`, as unmounting does, and returns where the old one is.
    fn unmount(path: &std::path::Path) -> PathBuf {
        let away = path.with_file_name("away");
        std::fs::rename(path, &away).unwrap();
        std::fs::create_dir(path).unwrap();
        away
    }

    #[tokio::test]
    async fn a_folder_that_is_unmounted_for_a_moment_takes_no_write_and_does_not_read_as_empty() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("shared");
        std::fs::create_dir(&path).unwrap();
        let store = Location::Folder(path.clone()).open().unwrap();
        store.put("manifests/1", Bytes::new()).await.unwrap();

        let away = unmount(&path);
        assert!(store.put("logs/1", Bytes::new()).await.is_err(), "it took a write");
        assert!(store.replace("manifests/1", Bytes::new()).await.is_err());
        assert!(store.get("manifests/1").await.is_err());
        assert!(store.list("manifests").try_collect::<Vec<_>>().await.is_err());
        std::fs::rename(away, &path).expect("nothing was written to the mount point");
        assert_eq!(store.get("manifests/1").await.unwrap(), Some(Bytes::new()));
    }

    #[tokio::test]
    async fn a_request_fails_if_its_folder_is_unmounted_meanwhile() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("shared");
        std::fs::create_dir(&path).unwrap();
        let folder = Folder { opened: std::fs::metadata(&path).unwrap(), path: path.clone() };
        let client: Client = Arc::new(LocalFileSystem::new_with_prefix(&path).unwrap());
        let store = Store { retrying: client.clone(), once: client, folder: Some(folder.into()) };
        let write = store.run(&store.once, "logs/1", async move |client, name| {
            unmount(&path);
            client.put(&name, Bytes::new().into()).await
        });
        assert!(write.await.is_err());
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
