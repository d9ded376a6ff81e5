//! Connecting by a cluster file on disk, and following that file as it changes.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use ledgerline_runtime::real;

use crate::{ClusterFile, Database, Zone};

const ZONE_VARIABLE: &str = "LEDGERLINE_ZONE";
const SITE_VARIABLE: &str = "LEDGERLINE_SITE";
const DURABILITY_VARIABLE: &str = "LEDGERLINE_DURABILITY";
const REREAD_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("cannot open the cluster file {}: {reason}", .path.display())]
pub struct OpenError {
    pub path: PathBuf,
    pub reason: Box<dyn std::error::Error + Send + Sync>,
}

impl Database {
    /// Connects to the cluster that a cluster file names, and [follows](Self::follow) that file
    /// as it changes. Call it inside a tokio runtime.
    ///
    /// It uses TLS if `$LEDGERLINE_CERTIFICATE` names a certificate, or if `ledgerline.pem`
    /// lies beside the cluster file. `$LEDGERLINE_ZONE` may name the zone that it runs in.
    /// `LEDGERLINE_SITE=local` [keeps it to that site](Self::connect_to_site), and `LEDGERLINE_DURABILITY=remote`
    /// has it [wait for the standby](Self::wait_for_standby).
    pub fn open(path: impl AsRef<Path>) -> Result<Self, OpenError> {
        let path = path.as_ref();
        let open = || {
            let cluster: ClusterFile = std::fs::read_to_string(path)?.parse()?;
            Ok(Self::connect_following(real::Tls::find(path, &cluster)?, &cluster, path))
        };
        open().map_err(|reason| OpenError { path: path.into(), reason })
    }

    /// Like [`Self::open`], for a caller that has read the files, and wants no later changes.
    pub fn connect_with(tls: Option<real::Tls>, cluster: &ClusterFile) -> Self {
        let is_set =
            |name, value| std::env::var(name).is_ok_and(|it| it.eq_ignore_ascii_case(value));
        let database = match is_set(SITE_VARIABLE, "local") {
            true => Self::connect_to_site(real::runtime(tls), cluster),
            false => Self::connect(real::runtime(tls), cluster),
        };
        database.report_transactions();
        database.wait_for_standby(is_set(DURABILITY_VARIABLE, "remote"));
        let zone = std::env::var(ZONE_VARIABLE).ok().filter(|zone| !zone.is_empty());
        database.set_zone(zone.map(Zone::new));
        database
    }

    /// Like [`Self::open`], for a caller that has read `cluster` from `path`. It passes over a file
    /// that cannot be read, and one that requires TLS if it has no certificate.
    pub fn connect_following(tls: Option<real::Tls>, cluster: &ClusterFile, path: &Path) -> Self {
        let database = Self::connect_with(tls, cluster);
        database.keep_following(path);
        database
    }

    /// [Follows](Self::follow) the cluster file at `path` as it changes, for as long as this connection lasts.
    pub fn keep_following(&self, path: &Path) {
        let (runtime, connection) = (self.runtime().clone(), Arc::downgrade(&self.connection));
        let has_tls = !runtime.is_plain_text();
        // The program may change its folder.
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        self.runtime().spawn(async move {
            loop {
                runtime.sleep(REREAD_EVERY).await;
                let path = path.clone();
                let read = move || std::fs::read_to_string(path).ok()?.parse::<ClusterFile>().ok();
                let file = tokio::task::spawn_blocking(read).await.ok().flatten();
                let Some(connection) = connection.upgrade() else { return };
                if let Some(file) = file.filter(|file| has_tls || !file.requires_tls) {
                    connection.cluster.follow(&file);
                }
            }
        });
    }
}
