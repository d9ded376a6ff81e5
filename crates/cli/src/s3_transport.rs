//! The HTTP under the S3 client, which lets through only answers that are the store's own.
//!
//! That client takes any 200 for a listing, and any 404 for a missing object. It follows redirects, one
//! of which turns a write into a read. Gateways give all of these, and S3 itself the first.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use reqwest::{Certificate, Method, NoProxy, Proxy, StatusCode, redirect::Policy};
use tokio::time::{Instant, timeout};

const SILENCE_MAX: Duration = Duration::from_secs(30);
const UPLOAD_TIME_MAX: Duration = Duration::from_mins(15);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REDIRECTS_MAX: usize = 10;
/// The time of a smaller upload says little about the link.
const MEASURED_BYTES_MIN: u64 = 256 << 10;

/// Shared by all stores, since a failure has a store opened anew.
static UPLOADS: UploadPace = UploadPace(AtomicU64::new(0));

#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let reads = ReqwestConnector::default().connect(options)?;
        let writes = client_for_writes(options)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { reads, writes: HttpClient::new(writes) }))
    }
}

/// Follows only the redirects that keep a request's method.
fn client_for_writes(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    use ClientConfigKey::*;
    let option = |key| options.get_config_value(&key);
    let is_on = |key| {
        option(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()))
    };
    let redirects = Policy::custom(|attempt| match attempt.status().as_u16() {
        307 | 308 if attempt.previous().len() <= REDIRECTS_MAX => attempt.follow(),
        _ => attempt.stop(),
    });
    let mut client = reqwest::Client::builder()
        .user_agent("ledgerline")
        .redirect(redirects)
        .http1_only()
        .connect_timeout(CONNECT_TIMEOUT)
        .https_only(!is_on(AllowHttp))
        .danger_accept_invalid_certs(is_on(AllowInvalidCertificates));
    if is_on(NoSystemCertificates) {
        client = client.tls_certs_only([]);
    }
    if let Some(url) = option(ProxyUrl) {
        let excluded = option(ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        let authority = option(ProxyCaCertificate).map(|pem| Certificate::from_pem(pem.as_bytes()));
        client = client
            .proxy(Proxy::all(url)?.no_proxy(excluded))
            .tls_certs_merge(authority.transpose()?);
    }
    client.build()
}

#[derive(Debug)]
struct Transport {
    reads: HttpClient,
    writes: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let answer = match *request.method() {
            Method::PUT | Method::DELETE => {
                let bytes = request.body().content_length() as u64;
                UPLOADS.limit(bytes, self.writes.execute(request)).await?
            }
            _ => self.reads.execute(request).await?,
        };
        let is_genuine: fn(&str) -> bool = match answer.status() {
            StatusCode::NOT_FOUND => |text| text.is_empty() || text.contains("NoSuchKey"),
            status if status.is_success() && is_listing => {
                |text| text.contains("ListBucketResult") || text.contains("ListObjectsV2")
            }
            _ => return Ok(answer),
        };
        let (mut head, body) = answer.into_parts();
        let body = body.bytes().await?;
        if !is_genuine(&String::from_utf8_lossy(&body)) {
            head.status = StatusCode::BAD_GATEWAY;
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The nanoseconds that an upload is allowed for each byte: twice what the last one took, or had taken
/// when it was given up. Buffers on the way hide an upload's progress, so silence cannot be measured.
struct UploadPace(AtomicU64);

impl UploadPace {
    fn allowed(&self, bytes: u64) -> Duration {
        let transfer = Duration::from_nanos(self.0.load(Relaxed).saturating_mul(bytes));
        (SILENCE_MAX + transfer).min(UPLOAD_TIME_MAX)
    }

    fn on_ended(&self, bytes: u64, after: Duration) {
        if bytes >= MEASURED_BYTES_MIN {
            self.0.store(2 * after.as_nanos() as u64 / bytes, Relaxed);
        }
    }

    async fn limit<T>(
        &self,
        bytes: u64,
        upload: impl Future<Output = Result<T, HttpError>>,
    ) -> Result<T, HttpError> {
        let began = Instant::now();
        let outcome = timeout(self.allowed(bytes), upload).await;
        if !matches!(outcome, Ok(Err(_))) {
            self.on_ended(bytes, began.elapsed());
        }
        outcome.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upload_that_timed_out_gets_longer_until_the_link_is_fast_again() {
        let (pace, bytes) = (UploadPace(AtomicU64::new(0)), 4 << 20);
        assert_eq!(pace.allowed(bytes), SILENCE_MAX);
        pace.on_ended(bytes, SILENCE_MAX);
        pace.on_ended(1000, Duration::ZERO);
        assert!(pace.allowed(bytes) > 2 * SILENCE_MAX);
        pace.on_ended(bytes, Duration::ZERO);
        assert_eq!(pace.allowed(bytes), SILENCE_MAX);
    }
}
