//! Finding and reading the cluster file, and the client that comes of it.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use ledgerline_client::{ClusterFile, Database, LazySnapshot};
use ledgerline_protocol::ClusterId;
use ledgerline_runtime::real;

use crate::{
    error::{Code, Result},
    network::Network,
};

const CLUSTER_FILE_VARIABLE: &str = "FDB_CLUSTER_FILE";
const DEFAULT_CLUSTER_FILES: [&str; 3] =
    ["ledgerline.cluster", "fdb.cluster", "/etc/foundationdb/fdb.cluster"];
const ADVISE_AFTER: Duration = Duration::from_secs(2);

pub enum Source {
    /// An empty path means the default cluster file.
    File(PathBuf),
    ConnectionString(Vec<u8>),
}

pub struct Connection {
    /// If the source is bad, it has no address to dial.
    pub client: Database,
    /// Where every transaction reads.
    pub snapshot: Option<LazySnapshot>,
    /// As in FoundationDB, a bad source fails each transaction, and not the opening of the database.
    pub usable: Result<()>,
    /// `None` if opened from a connection string.
    pub path: Option<PathBuf>,
    opened_with: ClusterFile,
    /// The connection string as it was given, which may be in FoundationDB's form.
    given: String,
}

/// A number cannot say which file is bad, or why.
type Failure = (Code, String);

impl Connection {
    /// Says on standard error what is wrong with the source, unless that was `known` already.
    pub fn open(source: &Source, known: Option<Code>) -> Result<Self> {
        let _inside = Network::get()?.tokio()?.enter();
        Self::connect(source).or_else(|(code, why)| {
            if known != Some(code) {
                eprintln!("libfdb_c: {why}");
            }
            let nowhere = ClusterFile { id: ClusterId(0), seeds: Vec::new(), requires_tls: false };
            let (client, given) = (Database::connect_with(None, &nowhere), String::new());
            let unusable = Self {
                client,
                snapshot: None,
                usable: Err(code),
                path: None,
                opened_with: nowhere,
                given,
            };
            if code == Code::TLS && known.is_none() { Err(code) } else { Ok(unusable) }
        })
    }

    fn connect(source: &Source) -> Result<Self, Failure> {
        let (text, path) = match source {
            Source::ConnectionString(text) => (text.clone(), None),
            Source::File(path) => read_cluster_file(path).map(|(text, path)| (text, Some(path)))?,
        };
        let text = String::from_utf8_lossy(&text);
        let cluster: ClusterFile = text.parse().map_err(|error| {
            let source = path.as_deref().unwrap_or(Path::new("the connection string"));
            (Code::INVALID_CLUSTER_FILE, format!("{}: {error}", source.display()))
        })?;
        let tls = real::Tls::find(path.as_deref().unwrap_or(Path::new("")), &cluster)
            .map_err(|error| (Code::TLS, error.to_string()))?;
        let client = match &path {
            Some(path) => Database::connect_following(tls, &cluster, path),
            None => Database::connect_with(tls, &cluster),
        };
        let mut lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let given = lines.find(|line| !line.is_empty() && !line.starts_with('#'));
        let given = given.unwrap_or_default().to_owned();
        if !given.starts_with("ledgerline:") {
            advise_unless_found(&client, given.clone());
        }
        let snapshot = crate::snapshots::named_by_variable(&client);
        Ok(Self { client, snapshot, usable: Ok(()), path, opened_with: cluster, given })
    }

    /// What the client goes by now.
    pub fn cluster_file(&self) -> ClusterFile {
        let id = self.client.rpc().cluster_identity().cluster();
        ClusterFile { id, seeds: self.client.seeds(), ..self.opened_with }
    }

    pub fn connection_string(&self) -> String {
        let file = self.cluster_file();
        if file == self.opened_with { self.given.clone() } else { file.to_string() }
    }
}

fn read_cluster_file(path: &Path) -> Result<(Vec<u8>, PathBuf), Failure> {
    let path = if path.as_os_str().is_empty() { default_cluster_file()? } else { path.into() };
    match std::fs::read(&path) {
        Ok(text) => Ok((text, path)),
        Err(error) => {
            let is_missing = error.kind() == ErrorKind::NotFound;
            let code = if is_missing { Code::NO_CLUSTER_FILE } else { Code::FILE_NOT_READABLE };
            Err((code, format!("{}: {error}", path.display())))
        }
    }
}

/// A file in FoundationDB's form may well be left over from a FoundationDB cluster. The program
/// would then wait in silence, or get an error that does not say why.
fn advise_unless_found(client: &Database, connection_string: String) {
    let (runtime, view) = (client.runtime().clone(), client.view().clone());
    client.runtime().spawn(async move {
        if runtime.timeout(ADVISE_AFTER, view.wait_until(Option::is_some)).await.is_err() {
            eprintln!(
                "libfdb_c: no Ledgerline cluster has answered to {connection_string}. This library \
                 cannot talk to FoundationDB: start Ledgerline's nodes with that same cluster \
                 file, or use the file that they were started with."
            );
        }
    });
}

fn default_cluster_file() -> Result<PathBuf, Failure> {
    let named = std::env::var_os(CLUSTER_FILE_VARIABLE).filter(|name| !name.is_empty());
    let found = || DEFAULT_CLUSTER_FILES.iter().map(PathBuf::from).find(|path| path.exists());
    named.map(PathBuf::from).or_else(found).ok_or_else(|| {
        (Code::NO_CLUSTER_FILE, format!("no cluster file: set {CLUSTER_FILE_VARIABLE}"))
    })
}
