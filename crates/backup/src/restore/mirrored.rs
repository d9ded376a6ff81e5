//! A standby's record of an import at its primary, which it makes from the import's notices.
//!
//! The standby locks the keys before it takes the batch with the first notice, and adds a record to that batch. The last
//! notice removes the record, and so lifts the lock. After a failover between the two, it is an import whose command has died.

use ledgerline_client::RestoreNotice;
use ledgerline_protocol::{
    Key, Mutation, MutationKind, Mutations, MutationsBuilder, Version, locks::RangeLocks,
    messages::control::Configure, stored, tenants::RESTORE_NOTICES,
};

use super::{
    exclusions::UNFINISHED_MAX,
    import::Import,
    state::{CHANGES_KEY, JOBS, Phase, Restore, key},
};

/// The notices in one of the primary's batches.
pub struct MirroredNotices {
    /// The version of the batch before. The ids of new locks count from there.
    previous: Version,
    version: Version,
    notices: Vec<RestoreNotice>,
}

impl MirroredNotices {
    pub fn find(previous: Version, version: Version, mutations: &Mutations) -> Option<Self> {
        let rows = mutations.iter().filter(|it| RESTORE_NOTICES.contains(it.key));
        let rows = rows.map(|it| (Key::copy_from_slice(it.key), Key::copy_from_slice(it.operand)));
        let notices = rows.filter_map(RestoreNotice::decode).map(|it| it.1);
        let notices = Vec::from_iter(notices.filter(|it| !it.may_be_of_source()));
        (!notices.is_empty()).then_some(Self { previous, version, notices })
    }

    /// The imports that begin, each with its id.
    fn beginnings(&self) -> impl Iterator<Item = (u64, &RestoreNotice)> {
        let ids = (0..).map(|index| self.previous.0.wrapping_add(index));
        ids.zip(self.notices.iter().filter(|it| !it.is_finished))
    }

    /// A lock that must be added to these before the batch is taken.
    pub fn missing_lock(&self, locks: &RangeLocks) -> Option<Configure> {
        let (id, notice) = self.beginnings().find(|(id, _)| locks.held().all(|it| it.id != *id))?;
        Some(Configure::Lock {
            id,
            range: notice.range.clone(),
            present: self.previous,
            is_import: true,
        })
    }

    /// The batch's `mutations`, and those that bring the records up to date.
    pub fn with_records(&self, mutations: &Mutations, locks: &RangeLocks) -> Mutations {
        let mut all = MutationsBuilder::default();
        all.extend(mutations);
        for ended in
            locks.held().filter(|it| self.notices.iter().any(|by| by.range.covers(&it.range)))
        {
            all.push(Mutation::new(MutationKind::Clear, &key(JOBS, &[ended.id]), &[]));
        }
        for (id, RestoreNotice { range, version, .. }) in self.beginnings() {
            let (from, range) = ("the other site".into(), range.clone());
            let import = Import { from, range, version: *version, time: None, may_overwrite: true };
            let record = Restore { phase: Phase::Writing, ..import.record_at(id, self.version) };
            all.push(Mutation::new(MutationKind::Set, &key(JOBS, &[id]), &stored::encode(&record)));
        }
        all.push(Mutation::new(MutationKind::Add, CHANGES_KEY, &1u64.to_le_bytes()));
        all.finish()
    }
}

/// Whether a standby that has reached `version` may have placed the lock with this `id` for its next batch.
pub(super) fn is_ahead(id: u64, version: Version) -> bool {
    id.wrapping_sub(version.0) < UNFINISHED_MAX as u64
}
