//! Any node's side of a backup: it carries out the leader's tasks, and keeps nothing of them.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::OptionFuture, lock::Mutex, stream};
use ledgerline_backup::{
    Catalog, Error, Repository, Result, Writer, data_file::DataFile, manifest::BackupId,
    page_size::PageSize, restore,
};
use ledgerline_client::{Options, Priority, Scan, Transaction};
use ledgerline_host::{
    cursor::{CommitReader, NoEntry},
    memory::Share,
    settings::SCAN_PAGE_BYTES,
};
use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, Mutations, Version, key_after,
    messages::backup::{Place, RunTask, Task, TaskReport},
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Instant, race};
use tokio::sync::Semaphore;

use super::{Backup, window};

const LOG_UPLOADS_AT_ONCE: usize = 4;
const RANGE_UPLOADS_AT_ONCE: usize = 2;
pub const FILES_IN_MEMORY: usize = LOG_UPLOADS_AT_ONCE + RANGE_UPLOADS_AT_ONCE;
/// A restore holds many range files in memory, so they stay smaller than log files may be.
const RANGE_FILE_BYTES_MAX: usize = 4 << 20;
/// Further parts wait. With two, a small restore need not wait for a large one.
const RESTORES_AT_ONCE: usize = 2;

pub struct Worker {
    /// The backup of the last task, unless that failed. Opening one takes several requests.
    opened: RefCell<Option<(Place, Repository)>>,
    /// Tasks that copy rows take turns, which bounds their memory.
    copying_rows: Mutex<()>,
    restoring: Semaphore,
    /// Parts that need more than their usual memory take turns.
    restoring_large_files: Mutex<()>,
}

impl Default for Worker {
    fn default() -> Self {
        let (opened, copying_rows, restoring_large_files) = Default::default();
        Self {
            opened,
            copying_rows,
            restoring: Semaphore::new(RESTORES_AT_ONCE),
            restoring_large_files,
        }
    }
}

struct Work<'a> {
    backup: &'a Backup,
    feed: &'a Feed<RunTask>,
    /// Since when it has waited for the logs, if it does.
    reading_since: Cell<Option<Instant>>,
}

impl Backup {
    /// For one part. All together get half of the cache.
    pub(super) fn restore_memory_bytes(&self) -> usize {
        let bytes = self.host.settings.memory(Share::Cache) / (2 * RESTORES_AT_ONCE);
        bytes.min(restore::PART_MEMORY_BYTES_MAX)
    }

    pub async fn on_run_task(self: Rc<Self>, request: RunTask, feed: Feed<RunTask>) {
        let work = Work { backup: &self, feed: &feed, reading_since: Cell::default() };
        let outcome = feed.while_open(race(work.run(request), work.show_life())).await;
        if let Ok(Err(error)) = outcome {
            self.worker.opened.take();
            feed.finish(&TaskReport::Failed(error.to_string()));
        }
    }
}

impl Work<'_> {
    async fn run(&self, RunTask { place, backup, task }: RunTask) -> Result<()> {
        let repository = self.open(place, BackupId(backup)).await?;
        match task {
            Task::CopyLog { writer, range, after, round_versions } => {
                let writer = Writer::of_task(repository, writer);
                self.copy_log(&writer, &range, after, round_versions).await?;
                self.report(TaskReport::Trimmed).await
            }
            Task::CopyRows { writer, range, bytes_per_second, yields } => {
                let _turn = self.backup.worker.copying_rows.lock().await;
                let writer = Writer::of_task(repository, writer);
                self.copy_rows(&writer, range, bytes_per_second.max(1), yields).await
            }
            Task::Restore { id, part } => {
                let _turn = self.backup.worker.restoring.acquire().await;
                let catalog = Catalog::load(repository).await?;
                let on_stage = async || _ = self.report(TaskReport::Advanced).await;
                let Backup { host, database, worker, .. } = self.backup;
                let usual_bytes = self.backup.restore_memory_bytes();
                let borrow = async |bytes| {
                    let turn = OptionFuture::from(
                        (bytes > usual_bytes).then(|| worker.restoring_large_files.lock()),
                    );
                    (turn.await, host.loans.borrow(&host.runtime, bytes).await)
                };
                restore::run_part_within(
                    usual_bytes,
                    borrow,
                    database,
                    &catalog,
                    id,
                    part,
                    on_stage,
                )
                .await?;
                self.report(TaskReport::Done).await
            }
        }
    }

    async fn open(&self, place: Place, id: BackupId) -> Result<Repository> {
        let opened = &self.backup.worker.opened;
        let known = opened.borrow().clone().filter(|(known, _)| *known == place);
        // A folder may have been mounted anew since.
        if let Some((_, repository)) = known
            && repository.check_id(id).await.is_ok()
        {
            return Ok(repository);
        }
        let repository = self.backup.open(&place, id).await?;
        opened.replace(Some((place, repository.clone())));
        Ok(repository)
    }

    async fn report(&self, report: TaskReport) -> Result<()> {
        self.feed.send(&report).await.map_err(|_| Error::Deposed)
    }

    async fn show_life(&self) -> Result<()> {
        let (runtime, tick) = (&self.backup.host.runtime, self.backup.tick());
        loop {
            runtime.sleep(tick).await;
            let is_starved = self.reading_since.get().is_some_and(|it| runtime.now() - it >= tick);
            self.report(TaskReport::Alive { is_starved }).await?;
        }
    }

    /// Returns `Ok` only when the next commits are trimmed, or a seeding has taken their place.
    async fn copy_log(
        &self,
        writer: &Writer,
        range: &KeyRange,
        after: Version,
        round_versions: u64,
    ) -> Result<()> {
        let (host, rpc) = (&self.backup.host, self.backup.host.rpc.separate());
        let open = async || CommitReader::after(host, rpc.clone(), after, range).await;
        let Some(reader) = self.retry_read(open).await else { return Ok(()) };
        let files = stream::unfold((reader, after), async |(mut reader, after)| {
            let (through, file) = self.fill_log_file(&mut reader, after, round_versions).await?;
            Some(((through, file), (reader, through)))
        });
        let uploads = files.map(async |(through, file)| {
            let (file, sample) = match file.bytes() {
                0 => (None, Vec::new()),
                _ => writer.put_log(through, file).await.map(|(file, keys)| (Some(file), keys))?,
            };
            Ok::<_, Error>(TaskReport::Logged { through, file, sample })
        });
        let mut uploads = pin!(uploads.buffered(LOG_UPLOADS_AT_ONCE));
        while let Some(report) = uploads.try_next().await? {
            self.report(report).await?;
        }
        Ok(())
    }

    /// Reads commits into a file until it is full or the round ends. Even an idle cluster commits
    /// empty batches, so versions serve as the timer.
    async fn fill_log_file(
        &self,
        reader: &mut CommitReader,
        after: Version,
        round_versions: u64,
    ) -> Option<(Version, DataFile)> {
        let (mut file, bytes_max) = (DataFile::default(), self.backup.file_bytes());
        loop {
            let commit = self.retry_read(async || reader.next().await).await?;
            self.backup.is_seeded_at(after).then_some(())?;
            assert!(commit.version > after, "a commit would be in two log files");
            file.push(commit.version, &commit.mutations);
            if file.bytes() >= bytes_max || ends_round(after, commit.version, round_versions) {
                return Some((commit.version, file));
            }
        }
    }

    /// Retries `read` until it succeeds. `None` if the commits that it wants are trimmed.
    async fn retry_read<T>(&self, mut read: impl AsyncFnMut() -> Result<T, NoEntry>) -> Option<T> {
        self.reading_since.set(Some(self.backup.host.runtime.now()));
        loop {
            let outcome = read().await;
            if !matches!(outcome, Err(NoEntry::Lost)) {
                self.reading_since.set(None);
                return outcome.ok();
            }
        }
    }

    async fn copy_rows(
        &self,
        writer: &Writer,
        range: KeyRange,
        rate: u64,
        yields: bool,
    ) -> Result<()> {
        let options = Options { bulk_scans: true, read_your_writes: false, ..Options::default() };
        let database = &self.backup.database.with_options(options);
        let page = PageSize::new(SCAN_PAGE_BYTES.min(rate as usize));
        let files = stream::try_unfold((range, page), async |(mut rest, mut page)| {
            if rest.is_empty() {
                return Ok::<_, Error>(None);
            }
            let file =
                database.run(|tx| self.read_rows(tx, rest.clone(), page.for_attempt(), rate));
            let (file, ()) = futures::join!(file, self.give_way(yields));
            let (end, version, file) = file?;
            page.on_success();
            assert!(rest.begin < end, "a range file covers no keys");
            rest.begin = end.clone();
            Ok(Some(((end, version, file), (rest, page))))
        });
        let uploads = files.map_ok(async |(end, version, file)| {
            Ok(TaskReport::Copied { end, file: writer.put_range(version, file).await? })
        });
        let mut uploads = pin!(uploads.try_buffered(RANGE_UPLOADS_AT_ONCE));
        while let Some(report) = uploads.try_next().await? {
            self.report(report).await?;
        }
        Ok(())
    }

    /// Waits, for at most a window, until the cluster admits work of batch priority.
    async fn give_way(&self, yields: bool) {
        if yields {
            let Backup { host, database, .. } = self.backup;
            let batch =
                database.with_options(Options { priority: Priority::Batch, ..Options::default() });
            _ = host.runtime.timeout(window(host), batch.run(|tx| tx.read_version())).await;
        }
    }

    /// The first rows of `rest` at one version, and the key before which they are complete. The file is
    /// closed after a tick, well before its read version is too old.
    async fn read_rows(
        &self,
        tx: Transaction,
        mut rest: KeyRange,
        page_bytes: usize,
        rate: u64,
    ) -> ledgerline_client::Result<(Key, Version, DataFile)> {
        let runtime = &self.backup.host.runtime;
        let (began, version) = (runtime.now(), tx.read_version().await?);
        let bytes_max = self.backup.file_bytes().min(RANGE_FILE_BYTES_MAX);
        let mut file = DataFile::default();
        while !rest.is_empty() && file.bytes() < bytes_max {
            let scan = Scan::from(&rest).bytes_target(page_bytes.min(bytes_max));
            let page = match tx.snapshot().get_range(scan).await {
                Err(_) if file.bytes() > 0 => break,
                page => page?,
            };
            let rows =
                page.rows.iter().map(|(key, value)| Mutation::new(MutationKind::Set, key, value));
            file.push(version, &Mutations::from_iter(rows));
            rest.begin = match page.rows.last() {
                Some((last, _)) if page.more => key_after(last),
                _ => rest.end.clone(),
            };
            let due = began + Duration::from_secs_f64(file.bytes() as f64 / rate as f64);
            if due > runtime.now() {
                runtime.sleep(due - runtime.now()).await;
            }
            if runtime.now() - began >= self.backup.tick() {
                break;
            }
        }
        Ok((rest.begin, version, file))
    }
}

/// Whether the batch at `version` ends the round that was open at `after`.
pub fn ends_round(after: Version, version: Version, round_versions: u64) -> bool {
    version.0.checked_div(round_versions) > after.0.checked_div(round_versions)
}
