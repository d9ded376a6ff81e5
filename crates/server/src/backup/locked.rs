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
        let first = Versionstamp { version: since.plus(1), index: 0 };
        let begin = [&RESTORE_NOTICES.begin[..], &first.to_bytes()].concat();
        let keys = KeyRange::new(begin, RESTORE_NOTICES.end);
        let rows = backup.database.run(|tx| tx.get_range(keys.clone())).await?.rows;
        let notices: Option<_> = rows.into_iter().map(RestoreNotice::decode).collect();
        Ok(Self {
            since,
            through,
            held,
            site,
            notices: notices.ok_or(Error::CorruptRestoreNotice)?,
        })
    }

    pub fn add_to(&self, manifest: &mut Manifest) {
        let failovers = self.site.iter().flat_map(|site| site.dropped_stretches());
        add_in_order(manifest, &self.notices, failovers.map(|(_, resumed)| resumed));
        // A failover or a forced recovery lifts a lock without a notice, and what applications write
        // then must count. A stretch beyond the manifest may be newer than what is known of the locks.
        manifest.unlock(self.since.plus(1), |it| it.from <= self.through && !self.is_held(it));
    }

    /// A standby does not know its primary's locks, but none outlasts a change of roles.
    fn is_held(&self, LockedStretch { range, from, .. }: &LockedStretch) -> bool {
        let follows =
            |site: &Site| site.is_standby() && site.began < *from && site.is_exact_at(*from);
        self.held.iter().any(|it| it.covers(range)) || self.site.as_deref().is_some_and(follows)
    }
}

/// No lock outlasts a failover, so a later notice must not be what ends an earlier stretch.
fn add_in_order(
    manifest: &mut Manifest,
    notices: &[(Version, RestoreNotice)],
    failovers: impl Iterator<Item = Version>,
) {
    let mut failovers = failovers.peekable();
    for (at, notice) in notices {
        while let Some(resumed) = failovers.next_if(|resumed| resumed <= at) {
            manifest.unlock(resumed, |it| it.from < resumed);
        }
        manifest.add_notice(*at, notice);
    }
    for resumed in failovers {
        manifest.unlock(resumed, |it| it.from < resumed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failover_ends_an_imports_stretch_before_the_next_import_does() {
        let notice = |(at, is_finished)| {
            (Version(at), RestoreNotice { is_finished, ..RestoreNotice::abandoned(KeyRange::USER) })
        };
        let stretches = |failover: Option<u64>| {
            let (mut manifest, notices) =
                (Manifest::default(), [(10, false), (50, false), (60, true)].map(notice));
            add_in_order(&mut manifest, &notices, failover.map(Version).into_iter());
            Vec::from_iter(manifest.locked.iter().map(|it| (it.from.0, it.until.unwrap().0)))
        };
        assert_eq!(stretches(None), [(10, 60), (50, 60)]);
        assert_eq!(stretches(Some(20)), [(10, 20), (50, 60)]);
    }

    #[test]
    fn a_failover_ends_an_imports_stretch_that_no_notice_follows() {
        let began =
            RestoreNotice { is_finished: false, ..RestoreNotice::abandoned(KeyRange::USER) };
        let mut manifest = Manifest::default();
        add_in_order(&mut manifest, &[(Version(10), began)], [Version(20)].into_iter());
        assert_eq!(manifest.locked[0].until, Some(Version(20)));
    }
}
