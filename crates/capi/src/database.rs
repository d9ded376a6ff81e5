//! A connection to a cluster, and the defaults that its transactions start from.

use std::{
    ffi::c_int,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_client::{ClusterFile, Database, Error, Options, Zone};
use ledgerline_runtime::{Instant, real};
use parking_lot::Mutex;

use crate::{
    error::{Code, Result},
    network::{self, Network},
    options::{self, DatabaseOption},
    settings::{Settings, integer},
};

const CLUSTER_FILE_VARIABLE: &str = "FDB_CLUSTER_FILE";
const DEFAULT_CLUSTER_FILES: [&str; 3] =
    ["ledgerline.cluster", "fdb.cluster", "/etc/foundationdb/fdb.cluster"];
const ADVISE_AFTER: Duration = Duration::from_secs(2);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
const WATCHES_MAX_DEFAULT: usize = 10_000;
const WATCHES_MAX_LIMIT: i64 = 1_000_000;

/// A database handle. Its transactions keep it alive.
pub struct FDBDatabase {
    pub client: Database,
    pub cluster: ClusterFile,
    /// The connection string as it was given, which may be in FoundationDB's form.
    pub connection_string: String,
    /// `None` if opened from a connection string.
    pub cluster_path: Option<PathBuf>,
    defaults: Mutex<Settings>,
    watches: AtomicUsize,
    watches_max: AtomicUsize,
    busyness: Mutex<Busyness>,
}

/// Counts against the limit on watches for as long as it lives.
pub struct WatchPermit(Arc<FDBDatabase>);

#[derive(Default)]
struct Busyness {
    measured_at: Instant,
    busy_total: Duration,
    share: f64,
}

impl FDBDatabase {
    /// An empty `path` means the default cluster file.
    pub fn open(path: &Path) -> Result<Self> {
        let path = if path.as_os_str().is_empty() { default_cluster_file()? } else { path.into() };
        let text = std::fs::read(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Code::NO_CLUSTER_FILE,
            _ => Code::FILE_NOT_READABLE,
        })?;
        Self::connect(&text, Some(path))
    }

    pub fn connect(cluster: &[u8], cluster_path: Option<PathBuf>) -> Result<Self> {
        let _inside = Network::get()?.tokio()?.enter();
        let text = String::from_utf8_lossy(cluster);
        let cluster: ClusterFile = text.parse().map_err(|error| {
            let source = cluster_path.as_deref().unwrap_or(Path::new("the connection string"));
            eprintln!("libfdb_c: {}: {error}", source.display());
            Code::INVALID_CLUSTER_FILE
        })?;
        let tls = real::Tls::find(cluster_path.as_deref().unwrap_or(Path::new("")), &cluster)
            .map_err(|error| {
                eprintln!("libfdb_c: {error}"); // A number cannot say which file, or why.
                Code::TLS
            })?;
        let mut defaults = Settings::default();
        defaults.ports_in_addresses = !network::api_predates(630);
        let client = Database::connect_with(tls, &cluster);
        let line =
            text.lines().map(str::trim).find(|line| !line.is_empty() && !line.starts_with('#'));
        let connection_string = line.unwrap_or_default().to_owned();
        if !connection_string.starts_with("ledgerline:") {
            advise_unless_found(&client, connection_string.clone());
        }
        Ok(Self {
            client,
            connection_string,
            cluster,
            cluster_path,
            defaults: Mutex::new(defaults),
            watches: AtomicUsize::new(0),
            watches_max: AtomicUsize::new(WATCHES_MAX_DEFAULT),
            busyness: Mutex::default(),
        })
    }

    pub fn set_option(&self, number: c_int, value: &[u8]) -> Result<()> {
        match options::DATABASE.find(number)? {
            Some(DatabaseOption::Every(option)) => self.defaults.lock().apply(option, value)?,
            Some(DatabaseOption::MaxWatches) => {
                self.watches_max.store(integer(value, 0..=WATCHES_MAX_LIMIT)? as usize, Relaxed);
            }
            Some(DatabaseOption::DatacenterId) => {
                let zone = Zone::new(String::from_utf8_lossy(value));
                self.client.set_zone((!value.is_empty()).then_some(zone));
            }
            None => {}
        }
        Ok(())
    }

    pub fn defaults(&self) -> Settings {
        *self.defaults.lock()
    }

    pub fn permit_watch(self: &Arc<Self>) -> Result<WatchPermit> {
        let others = self.watches.fetch_add(1, Relaxed);
        let permit = WatchPermit(self.clone());
        if others < self.watches_max.load(Relaxed) {
            Ok(permit)
        } else {
            Err(Code::TOO_MANY_WATCHES)
        }
    }

    /// The share of recent time, a second at least, for which the network thread had work.
    pub fn busyness(&self) -> f64 {
        let (runtime, mut last) = (self.client.runtime(), self.busyness.lock());
        let elapsed = runtime.now() - last.measured_at;
        if elapsed >= Duration::from_secs(1) {
            let busy_total = runtime.usage().busy;
            let share =
                busy_total.saturating_sub(last.busy_total).div_duration_f64(elapsed).min(1.0);
            *last = Busyness { measured_at: last.measured_at + elapsed, busy_total, share };
        }
        last.share
    }

    /// The client's status as JSON. Healthy means that the cluster has just answered a request for a
    /// read version, if only to say that it is overloaded.
    pub fn client_status(&self) -> impl Future<Output = String> + use<> {
        let options = Options { timeout: Some(HEALTH_TIMEOUT), ..Options::system() };
        let version = self.client.with_options(options).begin().read_version();
        let connection_string = self.connection_string.clone();
        async move {
            let healthy = matches!(version.await, Ok(_) | Err(Error::Overloaded));
            serde_json::json!({ "Healthy": healthy, "ConnectionRecord": connection_string })
                .to_string()
        }
    }
}

impl Drop for WatchPermit {
    fn drop(&mut self) {
        self.0.watches.fetch_sub(1, Relaxed);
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

fn default_cluster_file() -> Result<PathBuf> {
    let named = std::env::var_os(CLUSTER_FILE_VARIABLE).filter(|name| !name.is_empty());
    let found = || DEFAULT_CLUSTER_FILES.iter().map(PathBuf::from).find(|path| path.exists());
    named.map(PathBuf::from).or_else(found).ok_or(Code::NO_CLUSTER_FILE)
}
