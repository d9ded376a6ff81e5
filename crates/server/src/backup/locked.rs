//! Noting in the manifest when restores and imports had keys half written, by their notices.

use std::sync::Arc;

use ledgerline_backup::{
    Result,
    manifest::{LockedStretch, Manifest},
    restore::{Phase, Status, statuses},
};
use ledgerline_client::{Error, RestoreNotice};
use ledgerline_protocol::{KeyRange, Version, site::Site, tenants::RESTORE_NOTICES};

use super::Backup;

/// What has happened to the locks since a manifest was stored.
pub struct LockNews {
    /// That manifest's highest version.
    since: Version,
    /// That of the manifest which is about to be stored.
    through: Version,
    held: Vec<KeyRange>,
    site: Option<Arc<Site>>,
    notices: Notices,
    /// The version from which other keys may be half written than that manifest lists, and all the cluster's notices.
    to_list: Option<(Version, Notices)>,
}

type Notices = Vec<(Version, RestoreNotice)>;

async fn notices_after(backup: &Backup, version: Version) -> Result<Notices> {
    let keys = KeyRange::new(RestoreNotice::key(version.plus(1), 0), RESTORE_NOTICES.end);
    let rows = backup.database.run(|tx| tx.get_range(keys.clone())).await?.rows;
    let notices: Option<Notices> = rows.into_iter().map(RestoreNotice::decode).collect();
    Ok(notices.ok_or(Error::CorruptRestoreNotice)?)
}

/// A write-off's notice is the same as that of a restore which is given up, but leaves the keys locked.
async fn without_write_offs(backup: &Backup, mut notices: Notices) -> Result<Notices> {
    if notices.iter().any(|it| it.1.is_finished) {
        for Status { restore, .. } in statuses(&backup.database).await? {
            let seems_to_end = |(at, it): &(Version, RestoreNotice)| {
                it.is_finished
                    && *at > restore.phase_began
                    && it.range.covers(&restore.goal.target())
            };
            notices.retain(|it| restore.phase != Phase::Writing || !seems_to_end(it));
        }
    }
    Ok(notices)
}

impl LockNews {
    /// Unless that manifest `is_listed`, its half-written keys may be of another history, or missing.
    pub async fn read(
        backup: &Backup,
        since: Version,
        through: Version,
        is_listed: bool,
    ) -> Result<Self> {
        // The locks come first: one that has been lifted by then has left its last notice.
        let cluster_state = backup.host.cluster_state();
        let locks = cluster_state.iter().flat_map(|it| it.configuration.locks.held());
        let held = Vec::from_iter(locks.map(|lock| lock.range.clone()));
        let site = backup.host.site();
        // A lock may be older than the upgrade, before which no manifest could have it.
        let after = if held.is_empty() { since } else { Version(0) };
        let mut earlier = notices_after(backup, after).await?;
        let later = earlier.split_off(earlier.partition_point(|(at, _)| *at <= since));
        let first_end = later.iter().find(|it| it.1.is_finished).map(|it| it.0);
        let to_list = match if is_listed { first_end } else { Some(since.plus(1)) } {
            Some(first) => Some((first, notices_after(backup, Version(0)).await?)),
            None => None,
        };
        let last_of = |range: &KeyRange| earlier.iter().rfind(|it| it.1.range.covers(range));
        let open = held.iter().filter_map(last_of).filter(|it| !it.1.is_finished);
        let notices = open.cloned().chain(without_write_offs(backup, later).await?).collect();
        Ok(Self { since, through, held, site, notices, to_list })
    }

    pub fn add_to(&self, manifest: &mut Manifest) {
        self.notices.iter().for_each(|(at, notice)| manifest.add_notice(*at, notice));
        // A forced recovery can lift a lock without a notice, and what applications write
        // then must count. A stretch beyond the manifest may be newer than what is known of the locks.
        manifest.unlock(self.since.plus(1), |it| it.from <= self.through && !self.is_held(it));
        if let Some((first, notices)) = &self.to_list {
            manifest.list_half_written(*first, notices);
        }
    }

    /// A standby may lack the lock of an import that began under protocol 11.
    fn is_held(&self, LockedStretch { range, from, .. }: &LockedStretch) -> bool {
        let follows =
            |site: &Site| site.is_standby() && site.began < *from && site.is_exact_at(*from);
        self.held.iter().any(|it| it.covers(range)) || self.site.as_deref().is_some_and(follows)
    }
}
