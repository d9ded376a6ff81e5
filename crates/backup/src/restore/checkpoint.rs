//! A restore's progress, which is kept in the cluster that it fills.
//!
//! | key | value |
//! |---|---|
//! | `\xff/restore/job` | the [`Checkpoint`] |
//! | `\xff/restore/lanes/` and a lane's index | how many of its transactions have committed |
//!
//! Every transaction of a restore reads the checkpoint and its lane's count, and raises that count
//! beside its writes. So each takes effect exactly once, however often the command is killed, and
//! even if two run at once.

use std::collections::BTreeMap;

use ledgerline_client::{Database, ErrorKind, RestoreNotice, Transaction};
use ledgerline_protocol::{KeyRange, METADATA_VERSION_KEY, Versionstamp};

use super::{lanes::Lane, plan::Goal};
use crate::{
    Error, Result,
    job::{Status, as_system, read_key, write_key},
};

const CHECKPOINT_KEY: &[u8] = b"\xff/restore/job";
const LANES: KeyRange = KeyRange::of_static(b"\xff/restore/lanes/", b"\xff/restore/lanes0");
/// The count of a lane that has no more to do.
pub(super) const FINISHED: u64 = u64::MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Drawn by each command that begins or resumes a restore, which ends any earlier one.
    pub id: u64,
    pub goal: Goal,
    pub plan_checksum: u64,
    /// The stages before this one are complete.
    pub stage: usize,
}

impl Checkpoint {
    pub(super) async fn read(tx: &Transaction) -> Result<Option<Self>> {
        read_key(tx, CHECKPOINT_KEY).await
    }

    /// Fails if a restore of `range` would destroy data without leave, or leave the keys of an
    /// unfinished one half written.
    pub(super) async fn check_may_begin(
        tx: &Transaction,
        range: &KeyRange,
        may_overwrite: bool,
    ) -> Result<()> {
        let is_replaced = |other: &Self| may_overwrite && range.covers(&other.goal.range);
        if let Some(other) = Self::read(tx).await?.filter(|other| !is_replaced(other)) {
            let Goal { range, version, .. } = other.goal;
            return Err(Error::OtherRestore { range, version });
        } else if may_overwrite {
            return Ok(());
        }
        let first = tx.get_range(ledgerline_client::Scan::from(range).limit(1)).await?;
        if first.rows.is_empty() { Ok(()) } else { Err(Error::NotEmpty(range.clone())) }
    }

    pub(super) async fn begin(&self, database: &Database, may_overwrite: bool) -> Result<()> {
        let range = &self.goal.range;
        let begin = async |tx: Transaction| {
            if Self::read(&tx).await?.is_some_and(|found| found.id == self.id) {
                return Ok(());
            }
            Self::check_may_begin(&tx, range, may_overwrite).await?;
            if may_overwrite {
                tx.clear_range(&range.begin, &range.end);
            }
            tx.clear_range(LANES.begin, LANES.end);
            write_key(&tx, CHECKPOINT_KEY, self);
            self.notice(&tx, false).await?.write(&tx);
            Ok(())
        };
        settle(database, begin).await
    }

    /// Gives the restore a new id, so that nothing more of an earlier command can commit.
    pub(super) async fn take_over(self, database: &Database) -> Result<Self> {
        let id = database.runtime().random();
        let take_over = async |tx: Transaction| {
            let found = Self::read(&tx).await?.filter(|found| [self.id, id].contains(&found.id));
            let own = Self { id, ..found.ok_or(Error::RestoreTakenOver)? };
            write_key(&tx, CHECKPOINT_KEY, &own);
            Ok(own)
        };
        settle(database, take_over).await
    }

    /// How many transactions have committed in each lane of this stage that has begun, or
    /// [`FINISHED`].
    pub(super) async fn lane_counts(&self, database: &Database) -> Result<BTreeMap<usize, u64>> {
        let read = async |tx: Transaction| {
            self.check(&tx).await?;
            let number = |bytes: &[u8]| Some(u64::from_be_bytes(*bytes.last_chunk()?));
            let rows = tx.get_range(LANES).await?.rows.into_iter();
            Ok(rows
                .filter_map(|(key, count)| Some((number(&key)? as usize, number(&count)?)))
                .collect())
        };
        settle(database, read).await
    }

    /// Commits what is left of one of this stage's lanes.
    pub(super) async fn commit_lane(
        &self,
        database: &Database,
        index: usize,
        lane: &Lane,
    ) -> Result<()> {
        let key = &[&LANES.begin[..], &(index as u64).to_be_bytes()].concat();
        let commit_next = |tx: Transaction| async move {
            let count = async { Ok(tx.get(key).await?) };
            let ((), count) = futures::try_join!(self.check(&tx), count)?;
            let count = count.and_then(|count| Some(u64::from_be_bytes(*count.first_chunk()?)));
            let count = count.unwrap_or(0) as usize;
            let Some(mutations) = lane.transactions.get(count) else { return Ok(FINISHED) };
            let blind = tx.without_write_conflicts();
            mutations.iter().for_each(|it| blind.atomic(it.kind, it.key, it.operand));
            tx.add_write_conflict_range(&lane.range.begin, &lane.range.end);
            let is_last = count + 1 == lane.transactions.len();
            let count = if is_last { FINISHED } else { count as u64 + 1 };
            tx.set(key, count.to_be_bytes());
            Ok(count)
        };
        while settle(database, commit_next).await? != FINISHED {}
        Ok(())
    }

    /// Moves on to the next stage. Call it once all of this stage's lanes have finished.
    pub(super) async fn advance(&mut self, database: &Database) -> Result<()> {
        let next = Self { stage: self.stage + 1, ..self.clone() };
        let advance = async |tx: Transaction| {
            if Self::read(&tx).await?.as_ref() != Some(&next) {
                self.check(&tx).await?;
                tx.clear_range(LANES.begin, LANES.end);
                write_key(&tx, CHECKPOINT_KEY, &next);
            }
            Ok(())
        };
        settle(database, advance).await?;
        *self = next;
        Ok(())
    }

    /// Ends the restore, and changes the metadata version, so that layers drop what they have
    /// cached.
    pub(super) async fn finish(self, database: &Database) -> Result<()> {
        let finish = async |tx: Transaction| {
            if Self::read(&tx).await?.is_some() {
                self.check(&tx).await?;
                tx.clear(CHECKPOINT_KEY);
                self.notice(&tx, true).await?.write(&tx);
                tx.set_versionstamped_value(METADATA_VERSION_KEY, [0; Versionstamp::BYTES + 4]);
            }
            Ok(())
        };
        settle(database, finish).await
    }

    /// A backup counts as this cluster's own if it is the last that the cluster has taken.
    async fn notice(&self, tx: &Transaction, is_finished: bool) -> Result<RestoreNotice> {
        let Goal { backup, range, version, .. } = self.goal.clone();
        let is_foreign = Status::read(&tx.snapshot()).await?.is_none_or(|it| it.job.id != backup);
        Ok(RestoreNotice { range, version, is_finished, is_foreign })
    }

    async fn check(&self, tx: &Transaction) -> Result<()> {
        let is_current = Self::read(tx).await?.as_ref() == Some(self);
        if is_current { Ok(()) } else { Err(Error::RestoreTakenOver) }
    }
}

/// Forgets the unfinished restore, and leaves its keys as they are. Returns its goal, if there was one.
pub async fn abandon(database: &Database) -> Result<Option<Goal>> {
    let abandon = async |tx: Transaction| {
        let found = Checkpoint::read(&tx).await?;
        if let Some(checkpoint) = &found {
            RestoreNotice::abandoned(checkpoint.goal.range.clone()).write(&tx);
        }
        tx.clear(CHECKPOINT_KEY);
        tx.clear_range(LANES.begin, LANES.end);
        Ok(found.map(|it| it.goal))
    };
    as_system(database).try_run(abandon).await
}

/// Runs a transaction that is safe to repeat, until its outcome is known.
pub(super) async fn settle<T, F>(database: &Database, body: impl Fn(Transaction) -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    loop {
        match database.try_run(&body).await {
            Err(Error::Transaction(error)) if error.kind() == ErrorKind::Unknown => {}
            outcome => return outcome,
        }
    }
}
