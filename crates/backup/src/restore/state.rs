//! The state of restores, which is kept in the cluster that they fill.
//!
//! | key under `\xff/restore/` | value |
//! |---|---|
//! | `jobs/` and an id | a [`Restore`] |
//! | `parts/`, the id and an index | a [`Part`] |
//! | `counts/`, those two and a lane's index | how many of the lane's transactions have committed |
//! | `forecasts/`, the id and a key | a range of its [forecast](mod@super::forecast) |
//! | `ingesting/`, the id, an index and a hash | the bounds of a range that the part may be [ingesting](super::ingest) |
//! | `followed/` and the id | nothing: a change feed follows the restore |
//! | `followed-until` | the version up to which the reader of a recent feed may come back |
//! | `unreported/` and the id | nothing: no command has told of the restore's end |
//! | `changes` | a counter of the changes to any [`Restore`], for the leader to watch |
//! | `job`, `lanes/` | a restore that 7f152596 or an earlier release left unfinished |

use std::{num::NonZeroU32, time::Duration};

use futures::future::try_join_all;
use ledgerline_client::{Database, Error as Refusal, ErrorKind, Leaps, Pending, Transaction};
use ledgerline_protocol::{KeyRange, Version, stored};

use super::{
    earlier::CheckpointLayout,
    plan::{Goal, Moment},
};
use crate::{
    Damage, Error, Place, Result,
    job::{as_system, read_key, write_key},
};

pub(super) const JOBS: &[u8] = b"\xff/restore/jobs/";
const PARTS: &[u8] = b"\xff/restore/parts/";
const COUNTS: &[u8] = b"\xff/restore/counts/";
pub(super) const FORECASTS: &[u8] = b"\xff/restore/forecasts/";
pub(super) const INGESTING: &[u8] = b"\xff/restore/ingesting/";
pub(super) const FOLLOWED: &[u8] = b"\xff/restore/followed/";
pub(super) const UNREPORTED: &[u8] = b"\xff/restore/unreported/";
pub(super) const FOLLOWED_UNTIL_KEY: &[u8] = b"\xff/restore/followed-until";
pub(super) const CHANGES_KEY: &[u8] = b"\xff/restore/changes";
const EARLIER_KEY: &[u8] = b"\xff/restore/job";
const EARLIER_LANES: &[u8] = b"\xff/restore/lanes/";
/// The most damaged objects that a failure names.
const DAMAGE_KEPT: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restore {
    /// Zero for that of an earlier release.
    pub id: u64,
    pub place: Place,
    pub goal: Goal,
    /// How the goal's version was asked for.
    pub moment: Moment,
    pub may_overwrite: bool,
    pub workers: Option<NonZeroU32>,
    pub phase: Phase,
    pub phase_began: Version,
    /// The size of its files before compression, once it is planned.
    pub bytes: u64,
    /// Why it gets no further for now. It keeps trying.
    pub trouble: Option<Trouble>,
    /// Why it has stopped trying.
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Planning,
    Verifying,
    /// Only in this phase are its keys half written.
    Writing,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trouble {
    pub why: String,
    /// The nodes cannot open the backup, so a command that can must do the work.
    pub needs_command: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    Damaged(Vec<Damage>),
    NotEmpty,
    Other(String),
}

/// The keys that one worker restores, and how far it has got in the present phase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub range: KeyRange,
    pub is_writing: bool,
    /// The stages before this one are complete. They have `done_bytes` of the plan's `bytes`.
    pub stage: u64,
    pub done_bytes: u64,
    /// Zero, like the checksum, until the first stage has been verified.
    pub bytes: u64,
    pub plan_checksum: u64,
}

#[derive(Clone, Debug)]
pub struct Status {
    pub restore: Restore,
    /// How much of the present phase is done, from 0 to 1, and how long that has taken.
    pub done: f64,
    pub elapsed: Duration,
}

pub(super) fn key(prefix: &[u8], numbers: &[u64]) -> Vec<u8> {
    prefix.iter().copied().chain(numbers.iter().flat_map(|it| it.to_be_bytes())).collect()
}

pub(super) fn clear_under(tx: &Transaction, prefix: &[u8], numbers: &[u64]) {
    let range = KeyRange::prefix(&key(prefix, numbers));
    tx.clear_range(range.begin, range.end);
}

impl Restore {
    pub fn new(id: u64, place: Place, goal: Goal) -> Self {
        let (may_overwrite, workers, phase_began, bytes, trouble, failure) = Default::default();
        let (moment, phase) = (Moment::Version(goal.version), Phase::Planning);
        Self {
            id,
            place,
            goal,
            moment,
            may_overwrite,
            workers,
            phase,
            phase_began,
            bytes,
            trouble,
            failure,
        }
    }

    pub fn is_running(&self) -> bool {
        self.phase != Phase::Finished && self.failure.is_none()
    }

    /// Whether it is the record of an [import](super::Import).
    pub fn is_import(&self) -> bool {
        self.goal.snapshot == 0
    }

    /// Whether the cluster must work on it. Only its command works on an import.
    pub fn needs_driver(&self) -> bool {
        self.is_running() && !self.is_import()
    }

    /// Whether it still claims its keys.
    pub fn is_unfinished(&self) -> bool {
        self.is_running() || self.phase == Phase::Writing
    }

    pub fn error(&self) -> Option<Error> {
        Some(match self.failure.clone()? {
            Failure::Damaged(all) => Error::Damaged(all),
            Failure::NotEmpty => Error::NotEmpty(self.goal.target()),
            Failure::Other(why) => Error::CannotRestore(why),
        })
    }

    pub(super) async fn read(tx: &Transaction, id: u64) -> Result<Option<Self>> {
        read_key(tx, &key(JOBS, &[id])).await
    }

    /// All that the cluster remembers, in the order in which their present phases began.
    pub async fn read_all(tx: &Transaction) -> Result<Vec<Self>> {
        let rows = tx.get_range(KeyRange::prefix(JOBS));
        let earlier: Option<CheckpointLayout> = read_key(tx, EARLIER_KEY).await?;
        let mut all = Vec::from_iter(earlier.map(|checkpoint| Self {
            phase: Phase::Writing,
            failure: Some(Failure::Other(
                "an earlier release began it, so it must begin again".into(),
            )),
            ..Self::new(0, Place { url: String::new(), key_file: None }, checkpoint.goal())
        }));
        for (_, value) in rows.await?.rows {
            all.push(stored::decode(&value)?);
        }
        all.sort_by_key(|restore| restore.phase_began);
        Ok(all)
    }

    pub(super) fn write(&self, tx: &Transaction) {
        write_key(tx, &key(JOBS, &[self.id]), self);
        tx.add(CHANGES_KEY, 1);
    }

    pub(super) fn remove(&self, tx: &Transaction) {
        if self.id == 0 {
            tx.clear(EARLIER_KEY);
            clear_under(tx, EARLIER_LANES, &[]);
        }
        [JOBS, PARTS, COUNTS, FORECASTS, INGESTING, FOLLOWED, UNREPORTED]
            .iter()
            .for_each(|prefix| clear_under(tx, prefix, &[self.id]));
        tx.add(CHANGES_KEY, 1);
    }

    /// Changes the restore with this `id` if it runs, and returns what it is then.
    pub(super) async fn update(
        database: &Database,
        id: u64,
        change: impl AsyncFn(&Transaction, &mut Self) -> Result<()>,
    ) -> Result<Option<Self>> {
        let update = async |tx: Transaction| {
            let Some(old) = Self::read(&tx, id).await?.filter(Self::is_running) else {
                return Ok(None);
            };
            let mut new = old.clone();
            change(&tx, &mut new).await?;
            if new.phase != old.phase {
                new.phase_began = tx.read_version().await?;
            }
            if new != old {
                new.write(&tx);
            }
            Ok(Some(new))
        };
        settle(&as_system(database), update).await
    }

    /// Stops the restore for an `error` that another attempt would meet again, unless it has left the
    /// phase that met it. Passes on any other error.
    pub(super) async fn stop_if_hopeless(&self, database: &Database, error: Error) -> Result<()> {
        let failure = match error {
            Error::Damaged(all) => Failure::Damaged(all.into_iter().take(DAMAGE_KEPT).collect()),
            Error::NotEmpty(_) => Failure::NotEmpty,
            Error::NotRestorable { .. } | Error::CannotRestore(_) => {
                Failure::Other(error.to_string())
            }
            Error::Transaction(
                Refusal::TransactionTooLarge { .. }
                | Refusal::TooManyItems { .. }
                | Refusal::KeyTooLarge { .. }
                | Refusal::Rejected(_),
            ) => Failure::Other(error.to_string()),
            error => return Err(error),
        };
        let stop = Self::update(database, self.id, async |_, found| {
            found.failure = (found.phase == self.phase).then(|| failure.clone());
            Ok(())
        });
        stop.await.map(drop)
    }
}

impl Part {
    pub(super) fn new(range: KeyRange) -> Self {
        Self { range, is_writing: false, stage: 0, done_bytes: 0, bytes: 0, plan_checksum: 0 }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.stage > 0 && self.done_bytes == self.bytes
    }

    pub(super) async fn read(tx: &Transaction, id: u64, index: u64) -> Result<Option<Self>> {
        read_key(tx, &key(PARTS, &[id, index])).await
    }

    pub(super) async fn read_all(tx: &Transaction, id: u64) -> Result<Vec<Self>> {
        let rows = tx.get_range(KeyRange::prefix(&key(PARTS, &[id]))).await?.rows;
        rows.iter().map(|(_, value)| Ok(stored::decode(value)?)).collect()
    }

    /// Also forgets the counts of the last stage's lanes, and the ranges that it ingested.
    pub(super) fn write(&self, tx: &Transaction, id: u64, index: u64) {
        write_key(tx, &key(PARTS, &[id, index]), self);
        [COUNTS, INGESTING].iter().for_each(|prefix| clear_under(tx, prefix, &[id, index]));
    }

    pub(super) fn count_key(id: u64, index: u64, lane: u64) -> Vec<u8> {
        key(COUNTS, &[id, index, lane])
    }
}

impl Status {
    pub(super) async fn read(tx: &Transaction, restore: Restore) -> Result<Self> {
        let parts = Part::read_all(tx, restore.id).await?;
        let shares = parts.iter().map(|part| part.done_bytes as f64 / part.bytes.max(1) as f64);
        let done = shares.fold(0.0, |sum, share| sum + share) / parts.len().max(1) as f64;
        Ok(Self { done, elapsed: Leaps::read(tx).await?.age(restore.phase_began), restore })
    }

    /// What the rest of the present phase will take, at its pace so far.
    pub fn time_left(&self) -> Option<Duration> {
        let seconds = self.elapsed.as_secs_f64() * (1.0 - self.done) / self.done;
        Duration::try_from_secs_f64(seconds).ok().filter(|_| self.restore.is_running())
    }
}

/// The unfinished restores, and the last few others.
pub async fn statuses(database: &Database) -> Result<Vec<Status>> {
    let read = async |tx: Transaction| {
        try_join_all(Restore::read_all(&tx).await?.into_iter().map(|it| Status::read(&tx, it)))
            .await
    };
    as_system(database).try_run(read).await
}

/// All restores, and a future that ends when one changes.
pub async fn watch(database: &Database) -> Result<(Vec<Restore>, Pending<()>)> {
    let read = async |tx: Transaction| {
        Ok((Restore::read_all(&tx.snapshot()).await?, tx.watch(CHANGES_KEY)))
    };
    as_system(database).try_run(read).await
}

/// Returns the restore if it still runs.
pub async fn note_trouble(
    database: &Database,
    id: u64,
    trouble: Option<Trouble>,
) -> Result<Option<Restore>> {
    let note = Restore::update(database, id, async |_, restore| {
        restore.trouble = trouble.clone();
        Ok(())
    });
    note.await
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
