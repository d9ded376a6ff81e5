//! The real object stores: a folder, and anything that speaks S3.

use std::{io, path::PathBuf, sync::Arc, sync::LazyLock, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use ledgerline_runtime::{ObjectStore, ObjectStores};
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectStoreExt, RetryConfig,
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
            Self::Folder(folder) => {
                let name = || folder.display().to_string();
                ensure!(std::fs::metadata(&folder).with_context(name)?.is_dir(), "not a folder");
                let store = LocalFileSystem::new_with_prefix(&folder)?.with_fsync(true);
                Store { store: Arc::new(store), folder: Some(folder) }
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
                let (backoff, max_retries) = (BackoffConfig::default(), RETRIES_MAX);
                let retry = RetryConfig { backoff, max_retries, retry_timeout: RETRY_TIMEOUT };
                let store = PrefixStore::new(bucket.with_retry(retry).build()?, prefix);
                Store { store: Arc::new(store), folder: None }
            }
        }))
    }
}

#[derive(Clone)]
struct Store {
    store: Arc<dyn object_store::ObjectStore>,
    folder: Option<PathBuf>,
}

impl Store {
    fn run<T: Send + 'static, F: Future<Output = object_store::Result<T>> + Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(Arc<dyn object_store::ObjectStore>, Path) -> F,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (folder, operation) = (self.folder.clone(), operation(self.store.clone(), name.into()));
        let task = IO.spawn(async move {
            // A folder that has gone is a store that is down. It must not be made afresh, or read
            // as empty.
            if let Some(folder) = folder {
                let named = |error| io::Error::other(format!("{}: {error}", folder.display()));
                tokio::fs::metadata(&folder).await.map_err(named)?;
            }
            operation.await.map_err(io::Error::other)
        });
        async { task.await? }.boxed()
    }
}

impl ObjectStore for Store {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run(name, async |store, path| store.put(&path, bytes.into()).await.map(drop))
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        self.run(name, async |store, path| match found(store.get(&path).await)? {
            Some(object) => object.bytes().await.map(Some),
            None => Ok(None),
        })
    }

    fn list(&self, folder: &str) -> BoxFuture<'static, io::Result<Vec<String>>> {
        self.run(folder, async |store, path| {
            store.list(Some(&path)).map_ok(|it| it.location.to_string()).try_collect().await
        })
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run(name, async |store, path| found(store.delete(&path).await).map(drop))
    }
}

fn found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}
