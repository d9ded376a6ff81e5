//! A worker's share of a restore: verifying or loading one part, stage by stage.
//!
//! Every transaction reads the [`Part`], and commits only while that is at the stage that it belongs
//! to. Within a stage, rows of range files may be set any number of times. But the log has atomic
//! operations, so each of its transactions also raises its lane's count, and so takes effect once.

use std::{cell::Cell, sync::Arc, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use ledgerline_client::{Database, Options, Priority, Transaction};
use ledgerline_protocol::{
    Key, KeyRange, MutationKind, Mutations, limits::KEY_BYTES_MAX, messages::changes::Committed,
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::probe;

use super::{
    ingest,
    lanes::{Lane, SortedLog},
    memory::{Budget, PART_MEMORY_BYTES_MAX, TRANSACTIONS_FOR_A_RANGE_FILE},
    plan::{Goal, Plan, Stage},
    state::{Part, Restore, Trouble, settle},
};
use crate::{
    Catalog, Error, Repository, Result, catalog::unless_damaged, manifest::LogFile, spawned,
};

const LOG_FILES_AT_ONCE: usize = 32;
const INGEST_ATTEMPTS_MAX: usize = 3;
const STORE_FAILURES_MAX: usize = 5;
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Works on a part until it is complete in the restore's present phase, or somebody else has changed
/// it. `on_stage` is called as each stage is completed.
///
/// If the store keeps failing, so does this. The caller must then open the backup anew, since its folder
/// may have been mounted again, or the restore given another place.
pub async fn run_part(
    database: &Database,
    catalog: &Catalog,
    id: u64,
    index: u64,
    on_stage: impl AsyncFn(),
) -> Result<()> {
    run_part_within(PART_MEMORY_BYTES_MAX, async |_| {}, database, catalog, id, index, on_stage)
        .await
}

/// Like [`run_part`], in about `memory_bytes`, or what one file or one stage of the log needs. It
/// calls `borrow` with that amount before it reads any, and keeps the result until it ends.
pub async fn run_part_within<Loan>(
    memory_bytes: usize,
    borrow: impl AsyncFnOnce(usize) -> Loan,
    database: &Database,
    catalog: &Catalog,
    id: u64,
    index: u64,
    on_stage: impl AsyncFn(),
) -> Result<()> {
    let system = &database.with_options(Options::system());
    let read = async |tx| futures::try_join!(Restore::read(&tx, id), Part::read(&tx, id, index));
    let (Some(restore), Some(part)) = system.try_run(read).await? else { return Ok(()) };
    let work = async {
        let plan = Plan::new(catalog, &restore.goal, part.range.clone()).await?;
        if part.bytes > 0 && plan.checksum() != part.plan_checksum {
            return Err(Error::CannotRestore(
                "the backup lists other files than when it began".into(),
            ));
        }
        // Applications may be using the keys outside the range, and have priority over the restore.
        let priority = if restore.goal.target() == KeyRange::USER {
            Priority::Normal
        } else {
            Priority::Batch
        };
        let database =
            system.with_options(Options { priority, read_your_writes: false, ..Options::system() });
        let (repository, goal) = (catalog.repository.clone(), restore.goal.clone());
        let rpc = database.rpc().separate();
        let budget = Budget::new(&plan, memory_bytes);
        let _loan = borrow(budget.bytes).await;
        Arc::new(Loader { database, rpc, repository, goal, plan, id, index, budget })
            .run(part, on_stage)
            .await
    };
    match work.await {
        Ok(()) => Ok(()),
        Err(Error::PartChanged) => {
            probe("restore: a worker found its part changed");
            Ok(())
        }
        Err(error) => restore.stop_if_hopeless(system, error).await,
    }
}

struct Loader {
    database: Database,
    /// For ingested rows, behind which no commit may wait.
    rpc: Rpc,
    repository: Repository,
    /// That of the whole restore. The plan's is narrowed to the part.
    goal: Goal,
    plan: Plan,
    id: u64,
    index: u64,
    budget: Budget,
}

impl Loader {
    async fn run(self: Arc<Self>, mut part: Part, on_stage: impl AsyncFn()) -> Result<()> {
        let database = &self.database;
        let (bytes, plan_checksum) = (self.plan.bytes(), self.plan.checksum());
        let mut failures = 0;
        loop {
            let stages = stream::iter(part.stage as usize..self.plan.stages.len());
            let is_writing = part.is_writing;
            let sort = |stage| spawned(database.runtime(), self.clone().sort(stage, is_writing));
            let mut stages = stages.map(sort).buffered(self.budget.log_stages);
            let attempt = async {
                while let Some(log) = stages.try_next().await? {
                    let stage = &self.plan.stages[part.stage as usize];
                    match stage {
                        _ if !is_writing => self.verify(stage).await?,
                        Stage::Ranges(bases) => self.load_ranges(&part, bases).await?,
                        Stage::Log(_) => self.replay(&part, &log).await?,
                    }
                    let done_bytes = part.done_bytes + self.plan.bytes_of(stage);
                    let next = Part {
                        stage: part.stage + 1,
                        done_bytes,
                        bytes,
                        plan_checksum,
                        ..part.clone()
                    };
                    self.advance(&part, &next).await?;
                    (part, failures) = (next, 0);
                    on_stage().await;
                }
                Ok(())
            };
            let why = match attempt.await {
                Err(error @ Error::Store(_)) if failures < STORE_FAILURES_MAX => error.to_string(),
                outcome => return outcome,
            };
            failures += 1;
            probe("restore: waits for the store");
            let complain = Restore::update(database, self.id, async |_, restore| {
                restore.trouble.get_or_insert(Trouble { why: why.clone(), needs_command: false });
                Ok(())
            });
            complain.await?.ok_or(Error::PartChanged)?;
            database.runtime().sleep(RETRY_AFTER).await;
        }
    }

    async fn check(&self, tx: &Transaction, part: &Part) -> Result<()> {
        let found = Part::read(tx, self.id, self.index).await?;
        if found.as_ref() == Some(part) { Ok(()) } else { Err(Error::PartChanged) }
    }

    async fn advance(&self, part: &Part, next: &Part) -> Result<()> {
        let advance = Restore::update(&self.database, self.id, async |tx, restore| {
            restore.trouble.take_if(|trouble| !trouble.needs_command);
            self.check(tx, part).await.map(|()| next.write(tx, self.id, self.index))
        });
        advance.await?.map(drop).ok_or(Error::PartChanged)
    }

    async fn verify(self: &Arc<Self>, stage: &Stage) -> Result<()> {
        let checks = stream::iter(self.plan.files(stage)).map(async |file| {
            let (this, blocks) = (self.clone(), self.repository.read_data(file).await?);
            self.repository.compute(move |_| this.check_key_lengths(&blocks)).await
        });
        let largest = self.plan.files(stage).iter().map(|file| file.content_bytes).max();
        let at_once = self.budget.verified_files(largest.unwrap_or(0) as usize);
        unless_damaged(checks.buffer_unordered(at_once)).await
    }

    fn check_key_lengths(&self, blocks: &[Committed]) -> Result<()> {
        let Goal { range, version, into_prefix: Some(prefix), .. } = &self.goal else {
            return Ok(());
        };
        let all =
            blocks.iter().filter(|it| it.version <= *version).flat_map(|it| it.mutations.iter());
        let wanted = all.filter(|it| it.kind != MutationKind::ClearRange && range.contains(it.key));
        match wanted.map(|it| it.key.len() - range.begin.len() + prefix.len()).max() {
            Some(bytes) if bytes > KEY_BYTES_MAX => Err(Error::CannotRestore(format!(
                "under the new prefix a key would have {bytes} bytes, and the limit is {KEY_BYTES_MAX}"
            ))),
            _ => Ok(()),
        }
    }

    async fn load_ranges(self: &Arc<Self>, part: &Part, bases: &[usize]) -> Result<()> {
        let load = async |&base: &usize| {
            let (this, blocks) =
                (self.clone(), self.repository.read_data(&self.plan.bases[base].file).await?);
            let cut = move |_: &Repository| {
                ingest::chunks(&this.plan.bases[base], &blocks, this.budget.chunk_bytes)
            };
            let chunks = self.repository.compute(cut).await;
            let may_ingest =
                !chunks.is_empty() && self.announce(part, &self.plan.bases[base].range).await?;
            for (mut rest, pieces) in chunks {
                let rows = self.repository.compute(move |_| ingest::joined(pieces)).await;
                while may_ingest
                    && !rest.is_empty()
                    && let Some(end) = self.ingest(part, &rest, &rows).await?
                {
                    rest.begin = end;
                }
                let lane = Lane::new(rows.iter().filter(|row| rest.contains(row.key)), &self.goal);
                let commits = stream::iter(lane.transactions).map(|rows| {
                    spawned(self.database.runtime(), self.clone().commit_rows(part.clone(), rows))
                });
                commits.buffer_unordered(TRANSACTIONS_FOR_A_RANGE_FILE).try_collect::<()>().await?;
            }
            Ok(())
        };
        stream::iter(bases).map(load).buffer_unordered(self.budget.range_files).try_collect().await
    }

    /// Whether rows of `range` may be ingested.
    async fn announce(&self, part: &Part, range: &KeyRange) -> Result<bool> {
        let announce = async |tx: Transaction| {
            let ((), is_followed) =
                futures::try_join!(self.check(&tx, part), ingest::is_followed(&tx, self.id))?;
            if !is_followed {
                ingest::announce(&tx, self.id, self.index, range);
            }
            Ok(!is_followed)
        };
        Ok(self.goal.target() == KeyRange::USER && settle(&self.database, announce).await?)
    }

    /// Ingests the first of the `rows` in `range`, and says up to which key. `None` if they must go through
    /// the logs, which wait for no owner.
    async fn ingest(&self, part: &Part, range: &KeyRange, rows: &Mutations) -> Result<Option<Key>> {
        let attempts = Cell::new(0);
        let attempt = async |tx: Transaction| {
            attempts.update(|count| count + 1);
            let ((), is_followed) =
                futures::try_join!(self.check(&tx, part), ingest::is_followed(&tx, self.id))?;
            if is_followed || attempts.get() > INGEST_ATTEMPTS_MAX {
                return Ok(None);
            }
            ingest::first_shard(&tx, &self.rpc, range, rows).await
        };
        while attempts.get() < INGEST_ATTEMPTS_MAX {
            if let Some(end) = settle(&self.database, &attempt).await? {
                return Ok(Some(end));
            }
        }
        probe("restore: fell back on the logs");
        Ok(None)
    }

    async fn commit_rows(self: Arc<Self>, part: Part, rows: Mutations) -> Result<()> {
        let (this, part, rows) = (&*self, &part, &rows);
        let commit =
            |tx| async move { this.check(&tx, part).await.map(|()| this.write(&tx, rows)) };
        settle(&self.database, commit).await
    }

    /// Empty unless the stage is of the log and is to be written.
    async fn sort(self: Arc<Self>, stage: usize, is_writing: bool) -> Result<SortedLog> {
        let (Stage::Log(files), true) = (&self.plan.stages[stage], is_writing) else {
            return Ok(SortedLog::default());
        };
        let reads = files.iter().map(|LogFile { range, file, .. }| {
            self.repository.read_data(file).map_ok(|commits| (range.clone(), commits))
        });
        let reads = Vec::from_iter(reads);
        let commits: Vec<_> = stream::iter(reads).buffered(LOG_FILES_AT_ONCE).try_collect().await?;
        let this = self.clone();
        Ok(self.repository.compute(move |_| SortedLog::new(&commits, &this.plan.bases)).await)
    }

    async fn replay(self: &Arc<Self>, part: &Part, log: &SortedLog) -> Result<()> {
        let commits = stream::iter((0..).zip(log.lanes(&self.plan.goal))).map(|(number, lane)| {
            spawned(self.database.runtime(), self.clone().commit_lane(part.clone(), number, lane))
        });
        commits.buffer_unordered(self.budget.lanes).try_collect().await
    }

    /// Commits what is left of a lane.
    async fn commit_lane(self: Arc<Self>, part: Part, number: u64, lane: Lane) -> Result<()> {
        let (this, part, transactions) = (&*self, &part, &lane.transactions);
        let key = &Part::count_key(self.id, self.index, number);
        let commit_next = |tx: Transaction| async move {
            let ((), count) = futures::try_join!(this.check(&tx, part), tx.get(key).err_into())?;
            let count = count.and_then(|count| Some(u64::from_be_bytes(*count.first_chunk()?)));
            let count = count.unwrap_or(0);
            let Some(mutations) = transactions.get(count as usize) else { return Ok(count) };
            this.write(&tx, mutations);
            tx.set(key, (count + 1).to_be_bytes());
            Ok(count + 1)
        };
        while settle(&self.database, commit_next).await? < transactions.len() as u64 {}
        Ok(())
    }

    /// Nobody can read the locked keys, so the writes need no conflict ranges.
    fn write(&self, tx: &Transaction, mutations: &Mutations) {
        let blind = tx.without_write_conflicts();
        for mutation in mutations.iter() {
            let key = self.goal.target_key(mutation.key);
            match mutation.kind {
                MutationKind::ClearRange => {
                    blind.clear_range(key, self.goal.target_key(mutation.operand))
                }
                kind => blind.atomic(kind, key, mutation.operand),
            }
        }
    }
}
