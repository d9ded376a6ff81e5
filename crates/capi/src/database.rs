//! A connection to a cluster, and the defaults that its transactions start from.

use std::{
    ffi::c_int,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_client::{Error, Options, Zone};
use ledgerline_runtime::Instant;
use parking_lot::Mutex;

use crate::{
    connection::{Connection, Source},
    error::{Code, Result},
    network,
    options::{self, DatabaseOption},
    settings::{Settings, integer},
};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);
const WATCHES_MAX_DEFAULT: usize = 10_000;
const WATCHES_MAX_LIMIT: i64 = 1_000_000;

/// A database handle. Its transactions keep it alive.
pub struct FDBDatabase {
    source: Source,
    connection: Mutex<Arc<Connection>>,
    /// As `DATACENTER_ID` has set it.
    zone: Mutex<Option<Zone>>,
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
    pub fn open(source: Source) -> Result<Self> {
        let mut defaults = Settings::default();
        defaults.ports_in_addresses = !network::api_predates(630);
        Ok(Self {
            connection: Arc::new(Connection::open(&source, None)?).into(),
            source,
            zone: Mutex::default(),
            defaults: Mutex::new(defaults),
            watches: AtomicUsize::new(0),
            watches_max: AtomicUsize::new(WATCHES_MAX_DEFAULT),
            busyness: Mutex::default(),
        })
    }

    /// If the source was bad, it is read again.
    pub fn connection(&self) -> Arc<Connection> {
        let mut connection = self.connection.lock();
        if let Err(known) = connection.usable
            && let Ok(new) = Connection::open(&self.source, Some(known))
        {
            self.zone.lock().clone().into_iter().for_each(|zone| new.client.set_zone(Some(zone)));
            *connection = Arc::new(new);
        }
        connection.clone()
    }

    pub fn set_option(&self, number: c_int, value: &[u8]) -> Result<()> {
        match options::DATABASE.find(number)? {
            Some(DatabaseOption::Every(option)) => self.defaults.lock().apply(option, value)?,
            Some(DatabaseOption::MaxWatches) => {
                self.watches_max.store(integer(value, 0..=WATCHES_MAX_LIMIT)? as usize, Relaxed);
            }
            Some(DatabaseOption::DatacenterId) => {
                let zone = Zone::new(String::from_utf8_lossy(value));
                let zone = (!value.is_empty()).then_some(zone);
                self.zone.lock().clone_from(&zone);
                self.connection().client.set_zone(zone);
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
        let runtime = self.connection().client.runtime().clone();
        let mut last = self.busyness.lock();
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
        let connection = self.connection();
        let version = connection.client.with_options(options).begin().read_version();
        let connection_string = connection.connection_string();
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
