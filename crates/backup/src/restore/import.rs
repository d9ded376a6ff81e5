//! An import: a restore whose rows come from its command, and not from a backup.
//!
//! It has the same record, lock, notices and leap of the versions. If the command dies, the keys stay
//! locked, until another import or restore replaces it or an operator abandons it.

use std::time::Duration;

use ledgerline_client::{Database, Options, Priority, RestoreNotice, Transaction};
use ledgerline_protocol::{Key, KeyRange, Value, Version};

use super::{
    exclusions::{admit, check_site, check_unclaimed},
    lock,
    plan::{Goal, Sizes},
    state::{Failure, Phase, Restore, settle},
    target,
};
use crate::{Error, Place, Result, manifest::BackupId};

pub struct Import {
    /// Names the source, for `restore status`.
    pub from: String,
    pub range: KeyRange,
    /// The source's version, and its time since 1970.
    pub version: Version,
    pub time: Option<Duration>,
    pub may_overwrite: bool,
}

/// Writes to the locked keys of an import.
pub struct ImportWriter {
    database: Database,
    id: u64,
}

impl Import {
    /// Fails if the site or another restore would refuse it, before its source is read at length.
    pub async fn check(&self, database: &Database) -> Result<()> {
        let database = &database.with_options(Options::system());
        let all = database.try_run(async |tx| Restore::read_all(&tx).await).await?;
        let record = self.record(database).await?;
        check_site(database, &record)?;
        check_unclaimed(&all, &record)
    }

    /// Locks and clears the keys, has `load` fill them, and unlocks them if it has succeeded.
    pub async fn run<T, E: From<Error> + std::fmt::Display>(
        self,
        database: &Database,
        load: impl AsyncFnOnce(&ImportWriter) -> Result<T, E>,
    ) -> Result<T, E> {
        let database = &database.with_options(Options::system());
        let record = &self.record(database).await?;
        settle(database, async |tx| admit(database, &tx, record).await).await?;
        let options = Options { priority: Priority::Normal, ..Options::system() };
        let writer = ImportWriter { database: database.with_options(options), id: record.id };
        let work = async {
            target::begin_writing(database, record, self.version, self.time).await?;
            RestoreNotice::wait_until_heard(database).await.map_err(Error::from)?;
            let loaded = load(&writer).await?;
            writer.finish(database).await?;
            Ok::<T, E>(loaded)
        };
        let outcome = work.await;
        if let Err(error) = &outcome {
            let stop = Restore::update(database, record.id, async |_, found| {
                found.failure = Some(Failure::Other(format!("{error:#}")));
                Ok(())
            });
            stop.await?;
        }
        lock::lift_unused_locks(database).await?;
        outcome
    }

    async fn record(&self, database: &Database) -> Result<Restore> {
        let present = database.run(|tx| tx.read_version()).await?;
        Ok(self.record_at(database.runtime().random().max(1), present))
    }

    pub(super) fn record_at(&self, id: u64, phase_began: Version) -> Restore {
        let goal = Goal {
            backup: BackupId(0),
            range: self.range.clone(),
            into_prefix: None,
            version: self.version,
            snapshot: 0,
            sizes: Sizes::default(),
        };
        let place = Place { url: self.from.clone(), key_file: None };
        let (may_overwrite, phase) = (self.may_overwrite, Phase::Verifying);
        Restore { may_overwrite, phase, phase_began, ..Restore::new(id, place, goal) }
    }
}

impl ImportWriter {
    /// Sets the `rows`, in one transaction.
    pub async fn write(&self, rows: &[(Key, Value)]) -> Result<()> {
        let commit = async |tx: Transaction| {
            self.check(&tx, Phase::Writing).await?;
            let blind = tx.without_write_conflicts();
            rows.iter().for_each(|(key, value)| blind.set(key, value));
            Ok(())
        };
        settle(&self.database, commit).await
    }

    /// Passes on that the source had left `range` half written, `through` one of its versions.
    pub async fn note_half_written(&self, range: &KeyRange, through: Version) -> Result<()> {
        let commit = async |tx: Transaction| {
            self.check(&tx, Phase::Writing).await?;
            RestoreNotice::half_written_at_source(range.clone(), through).write(&tx);
            Ok(())
        };
        settle(&self.database, commit).await
    }

    async fn finish(&self, database: &Database) -> Result<()> {
        database.try_run(async |tx| self.check(&tx, Phase::Writing).await).await?;
        lock::check_held(database, self.id).await?;
        target::finish(database, self.id).await?;
        database.try_run(async |tx| self.check(&tx, Phase::Finished).await).await
    }

    /// Fails if the import was abandoned or replaced. This read also lets `tx` past the lock.
    async fn check(&self, tx: &Transaction, phase: Phase) -> Result<()> {
        let found = Restore::read(tx, self.id).await?.ok_or(Error::RestoreGone)?;
        match found.error() {
            None if found.phase == phase => Ok(()),
            error => Err(error.unwrap_or(Error::RestoreGone)),
        }
    }
}
