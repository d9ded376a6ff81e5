//! Mutual TLS 1.3 under a cluster's own authority.
//!
//! A certificate names its holder's *kind*, not its host: whoever the authority has called a node
//! may be any node, so machines can be renamed and replaced without new certificates.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use ledgerline_protocol::{ClusterFile, Trust, tenants};
use parking_lot::Mutex;
use rustls::{
    AlertDescription, CertificateError, ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, verify_server_name},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier, danger::ClientCertVerifier},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{handshake_turns::URGENT, stream::Stream, verifier::NoIntermediates};

/// The environment variable that names a process's certificate file.
pub const CERTIFICATE_VARIABLE: &str = "LEDGERLINE_CERTIFICATE";
/// The certificate file that is used otherwise, if it lies beside the cluster file.
pub const CERTIFICATE_FILE: &str = "ledgerline.pem";

/// In TLS 1.3 a caller finishes its handshake before its certificate has been judged. It waits for
/// this byte, so that a refusal comes before any request is sent.
const WELCOME: u8 = b'+';
/// A caller is hung up on if its handshake is longer. Ours take about a kilobyte, and TLS would keep
/// 64 kB for each stranger.
const HANDSHAKE_BYTES_MAX: usize = 8 << 10;
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A handshake waits no longer than this for a slow disk, and goes on with the old certificate.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// The owner's group may read a secret: that is how container platforms hand them over.
const MODE_FORBIDDEN: u32 = 0o027;

/// Reads a PEM file with a private key, less any byte order mark, unless strangers could read or change it too.
pub fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    let mode = file.metadata()?.mode() & 0o777;
    if mode & MODE_FORBIDDEN != 0 {
        let path = path.display();
        return Err(io::Error::other(format!(
            "it holds a private key, but its mode is {mode:04o}: run `chmod 600 {path}`"
        )));
    }
    file.read_to_end(&mut bytes)?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}

/// The DNS name by which a certificate says what kind it is.
pub fn certificate_name(kind: Trust) -> &'static str {
    match kind {
        Trust::Client => "client.ledgerline.internal",
        Trust::Operator => "operator.ledgerline.internal",
        Trust::Node => "node.ledgerline.internal",
    }
}

/// A tenant's certificate has its name and this as a DNS name, and no other. So a release that knows no tenants
/// refuses it.
pub const TENANT_SUFFIX: &str = ".tenant.ledgerline.internal";

/// A process's key and certificate, and the authorities that it trusts. Clones share them.
#[derive(Clone)]
pub struct Tls {
    current: Arc<Mutex<Arc<Credentials>>>,
    source: Option<Arc<Source>>,
}

struct Credentials {
    kind: Trust,
    certificate: CertificateDer<'static>,
    verifier: Arc<dyn ClientCertVerifier>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

/// The file that the credentials came from.
struct Source {
    path: PathBuf,
    /// When the file was last read. `None` while it is being read.
    read_at: Mutex<Option<Instant>>,
    /// Why the file could not be used then, so that the same warning is logged only once.
    complaint: Mutex<Option<String>>,
}

impl Tls {
    /// Loads the file named by [`CERTIFICATE_VARIABLE`], or else the [`CERTIFICATE_FILE`] beside
    /// `cluster`'s file at `path`. With neither, connections are plain, unless `cluster` requires TLS.
    pub fn find(path: &Path, cluster: &ClusterFile) -> io::Result<Option<Self>> {
        if let Some(named) = std::env::var_os(CERTIFICATE_VARIABLE).filter(|name| !name.is_empty())
        {
            return Self::load(named.as_ref()).map(Some);
        }
        // A link to nothing, or a file that cannot be looked at, was meant to be a certificate.
        let beside = path.with_file_name(CERTIFICATE_FILE);
        match beside.symlink_metadata().map_err(|error| error.kind()) {
            Err(io::ErrorKind::NotFound) if cluster.requires_tls => Err(io::Error::other(format!(
                "the cluster file requires TLS (`:tls`), and there is no certificate: put one at {}, \
                 or name one in {CERTIFICATE_VARIABLE}",
                beside.display()
            ))),
            Err(io::ErrorKind::NotFound) => Ok(None),
            _ => Self::load(&beside).map(Some),
        }
    }

    /// Also follows the file from now on: see [`Self::refresh`].
    pub fn load(path: &Path) -> io::Result<Self> {
        let tls = read_secret(path).and_then(|pem| Self::from_pem(&pem)).map_err(|error| {
            let path = path.display();
            io::Error::new(error.kind(), format!("cannot use the certificate {path}: {error}"))
        })?;
        let (path, read_at) = (std::path::absolute(path)?, Mutex::new(Some(Instant::now())));
        Ok(Self { source: Some(Arc::new(Source { path, read_at, complaint: None.into() })), ..tls })
    }

    pub fn from_pem(pem: &[u8]) -> io::Result<Self> {
        let current = Arc::new(Mutex::new(Arc::new(Credentials::from_pem(pem)?)));
        Ok(Self { current, source: None })
    }

    pub fn kind(&self) -> Trust {
        self.current().kind
    }

    /// The process's certificate, in DER.
    pub fn certificate(&self) -> Vec<u8> {
        self.current().certificate.to_vec()
    }

    /// Reads the file again, unless that was done just now. Every handshake begins with this, so a
    /// certificate is replaced by replacing its file. A file that cannot be used changes nothing.
    pub async fn refresh(&self) {
        let Some(source) = self.source.clone() else { return };
        if source.read_at.lock().take_if(|at| at.elapsed() >= REFRESH_INTERVAL).is_none() {
            return;
        }
        let this = self.clone();
        let reading = tokio::task::spawn_blocking(move || {
            let complaint = this.replace_from(&source.path).err().map(|error| error.to_string());
            if std::mem::replace(&mut *source.complaint.lock(), complaint.clone()) != complaint
                && let Some(error) = complaint
            {
                tracing::error!(path = %source.path.display(), error, "keeping the old certificate");
            }
            *source.read_at.lock() = Some(Instant::now());
        });
        _ = tokio::time::timeout(REFRESH_TIMEOUT, reading).await;
    }

    fn replace_from(&self, path: &Path) -> io::Result<()> {
        let (old, new) = (self.current(), Credentials::from_pem(&read_secret(path)?)?);
        if new.kind != old.kind {
            return Err(io::Error::other(format!("it is of kind {:?}", new.kind).to_lowercase()));
        }
        let now = UnixTime::now();
        new.verifier.verify_client_cert(&new.certificate, &[], now).map_err(io::Error::other)?;
        if new.certificate != old.certificate {
            tracing::info!(path = %path.display(), "using a new certificate");
        }
        *self.current.lock() = Arc::new(new);
        Ok(())
    }

    fn current(&self) -> Arc<Credentials> {
        self.current.lock().clone()
    }

    pub(super) async fn connect(&self, stream: TcpStream) -> io::Result<Box<dyn crate::Socket>> {
        self.refresh().await;
        let connecting =
            self.current().connector.connect(server_name(Trust::Node), Stream::new(stream));
        let mut stream = connecting.await.map_err(explain)?;
        stream.get_mut().0.reads_ahead = true;
        match stream.read_u8().await.map_err(explain)? {
            WELCOME => Ok(Box::new(TlsStream::from(stream))),
            _ => Err(refused("it does not speak Ledgerline's protocol")),
        }
    }

    pub(super) async fn accept(&self, stream: TcpStream) -> io::Result<(TlsStream<Stream>, Trust)> {
        self.refresh().await;
        let mut stream = Stream::new(stream);
        stream.bytes_left = Some(HANDSHAKE_BYTES_MAX);
        let mut stream = self.current().acceptor.accept(stream).await.map_err(explain)?;
        stream.get_mut().0.bytes_left = None;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let trust = certificate.and_then(kind_of);
        let trust = trust.ok_or_else(|| refused("its certificate is of no known kind"))?;
        stream.get_mut().0.reads_ahead = trust == Trust::Node;
        stream.write_u8(WELCOME).await?;
        stream.flush().await?;
        Ok((stream.into(), trust))
    }
}

impl Credentials {
    /// Reads a private key, its certificate, and after that the authorities to trust: more than one
    /// while a cluster changes authority.
    fn from_pem(pem: &[u8]) -> io::Result<Self> {
        let shape = || io::Error::other("expected a file made by `ledgerline certificates`");
        let key = PrivateKeyDer::from_pem_slice(pem).map_err(|_| shape())?;
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
        match certificates.map_err(|_| shape())?.split_first() {
            Some((own, authorities)) if !authorities.is_empty() => {
                let kind = kind_of(own).ok_or_else(shape)?;
                Self::configure(kind, key, own, authorities).map_err(io::Error::other)
            }
            _ => Err(shape()),
        }
    }

    fn configure(
        kind: Trust,
        key: PrivateKeyDer<'static>,
        own: &CertificateDer<'static>,
        authorities: &[CertificateDer<'static>],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.cipher_suites = vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);

        let nodes = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        // Sessions are never resumed, so every connection checks the certificates' dates anew.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(NoIntermediates(nodes.build()?)))
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        client.alpn_protocols.extend((kind != Trust::Client).then(|| URGENT.to_vec()));
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let verifier = Arc::new(NoIntermediates(callers.build()?));
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![own.clone()], key)?;
        server.send_tls13_tickets = 0;
        Ok(Self {
            kind,
            certificate: own.clone(),
            verifier,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }
}

fn server_name(kind: Trust) -> ServerName<'static> {
    certificate_name(kind).try_into().expect("our names are valid")
}

fn kind_of(certificate: &CertificateDer) -> Option<Trust> {
    if tenant_of(certificate).ok()?.is_some() {
        return Some(Trust::Client);
    }
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    let kinds = [Trust::Client, Trust::Operator, Trust::Node];
    kinds.into_iter().find(|&kind| verify_server_name(&parsed, &server_name(kind)).is_ok())
}

/// A certificate that names a tenant has only that tenant's rights, whatever else it names.
pub(super) fn tenant_of(certificate: &CertificateDer) -> io::Result<Option<String>> {
    let parsed = webpki::EndEntityCert::try_from(certificate)
        .map_err(|error| refused(format!("its certificate is malformed: {error}")))?;
    let mut names = (parsed.valid_dns_names())
        .filter_map(|name| name.to_ascii_lowercase().strip_suffix(TENANT_SUFFIX).map(String::from));
    match (names.next(), names.next()) {
        (None, _) => Ok(None),
        (Some(name), None) => tenants::check_name(&name).map_err(refused).map(|()| Some(name)),
        _ => Err(refused("its certificate names more than one tenant")),
    }
}

/// What tells one holder from another. A certificate's bytes do not: anybody can give it a second,
/// equally good signature.
pub(super) fn public_key(certificate: &CertificateDer) -> io::Result<Vec<u8>> {
    let parsed = ParsedCertificate::try_from(certificate).map_err(io::Error::other)?;
    Ok(parsed.subject_public_key_info().to_vec())
}

pub(super) fn refused(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, reason.into())
}

/// Says what to do about a failed handshake. A broken connection stays what it is.
fn explain(error: io::Error) -> io::Error {
    use CertificateError::*;
    use rustls::Error::{AlertReceived, InvalidCertificate};
    let Some(cause) = error.get_ref().and_then(|cause| cause.downcast_ref()) else { return error };
    refused(match cause {
        InvalidCertificate(UnknownIssuer | BadSignature) => {
            "its certificate is from another authority: use a certificate of that cluster"
        }
        InvalidCertificate(Expired | ExpiredContext { .. }) => {
            "its certificate has expired: renew it with `ledgerline certificates`"
        }
        InvalidCertificate(NotValidYet | NotValidYetContext { .. }) => {
            "its certificate is not valid yet: check this machine's clock"
        }
        InvalidCertificate(
            NotValidForName
            | NotValidForNameContext { .. }
            | InvalidPurpose
            | InvalidPurposeContext { .. },
        ) => "its certificate is not a node's",
        AlertReceived(AlertDescription::CertificateExpired) => {
            "this process's certificate has expired: renew it with `ledgerline certificates`, \
             or check that node's clock"
        }
        AlertReceived(AlertDescription::UnknownCA | AlertDescription::DecryptError) => {
            "this process's certificate is from another authority: use one of that cluster"
        }
        other => return refused(format!("the TLS handshake failed: {other}")),
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_byte_order_mark_is_no_part_of_a_certificate_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\u{feff}-----BEGIN").unwrap();
        assert_eq!(super::read_secret(file.path()).unwrap(), b"-----BEGIN");
    }
}
