//! Noting in the manifest when restores and imports had keys half written, by their notices.

use std::sync::Arc;

use ledgerline_backup::{
    Result,
    manifest::{LockedStretch, Manifest},
};
use ledgerline_client::{Error, RestoreNotice};
use ledgerline_protocol::{KeyRange, Version, Versionstamp, site::Site, tenants::RESTORE_NOTICES};

use super::Backup;

/// What has happened to the locks since a manifest was stored.
pub struct LockNews {
    /// That manifest's highest version.
    since: Version,
    /// That of the manifest which is about to be stored.
    through: Version,
    held: Vec<KeyRange>,
    site: Option<Arc<Site>>,
    notices: Vec<(Version, RestoreNotice)>,
}

impl LockNews {
    pub async fn read(backup: &Backup, since: Version, through: Version) -> Result<Self> {
        // The locks come first: one that has been lifted by then has left its last notice.
        let cluster_state = backup.host.cluster_state();
        let locks = cluster_state.iter().flat_map(|it| it.configuration.locks.held());
        let held = Vec::from_iter(locks.map(|lock| lock.range.clone()));
        let site = backup.host.site();
        // A lock may be older than the upgrade, before which no manifest could have it.
        let after = if held.is_empty() { since } else { Version(0) };
        let first = Versionstamp { version: after.plus(1), index: 0 };
        let begin = [&RESTORE_NOTICES.begin[..], &first.to_bytes()].concat();
        let keys = KeyRange::new(begin, RESTORE_NOTICES.end);
        let rows = backup.database.run(|tx| tx.get_range(keys.clone())).await?.rows;
        let notices: Option<Vec<_>> = rows.into_iter().map(RestoreNotice::decode).collect();
        let mut earlier = notices.ok_or(Error::CorruptRestoreNotice)?;
        let later = earlier.split_off(earlier.partition_point(|(at, _)| *at <= since));
        let last_of = |range: &KeyRange| earlier.iter().rfind(|it| it.1.range.covers(range));
        let open = held.iter().filter_map(last_of).filter(|it| !it.1.is_finished);
        let notices = open.cloned().chain(later).collect();
        Ok(Self { since, through, held, site, notices })
    }

    pub fn add_to(&self, manifest: &mut Manifest) {
        self.notices.iter().for_each(|(at, notice)| manifest.add_notice(*at, notice));
        // A forced recovery can lift a lock without a notice, and what applications write
        // then must count. A stretch beyond the manifest may be newer than what is known of the locks.
        manifest.unlock(self.since.plus(1), |it| it.from <= self.through && !self.is_held(it));
    }

    /// A standby's sequencer of protocol 11 places no locks.
    fn is_held(&self, LockedStretch { range, from, .. }: &LockedStretch) -> bool {
        let follows =
            |site: &Site| site.is_standby() && site.began < *from && site.is_exact_at(*from);
        self.held.iter().any(|it| it.covers(range)) || self.site.as_deref().is_some_and(follows)
    }
}
