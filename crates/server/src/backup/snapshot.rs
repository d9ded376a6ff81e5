//! Reading all keys into range files, snapshot after snapshot, slowly enough not to disturb
//! applications.

use std::{convert::Infallible, pin::pin, time::Duration};

use futures::{TryStreamExt, stream};
use ledgerline_backup::{Error, Result, data_file::DataFile, page_size::PageSize};
use ledgerline_client::{Options, Scan, Transaction};
use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, Mutations, SYSTEM_BEGIN, Version, key_after,
};

use super::session::Session;
use crate::settings::SCAN_PAGE_BYTES;

const UPLOADS_AT_ONCE: usize = 2;
/// A restore holds dozens of range files in memory, so they stay smaller than log files may be.
const FILE_BYTES_MAX: usize = 4 << 20;
/// A range file is closed after this fraction of the version window, well before its read version
/// is too old.
const WINDOW_DIVISOR: u64 = 5;
/// A restore replays the log since its snapshot. A new snapshot is due when that log is this many
/// times the size of the last, and this many files long.
const LOG_RATIO_MAX: u64 = 2;
const LOG_FILES_MIN: u64 = 32;

impl Session<'_> {
    pub async fn take_snapshots(&self) -> Result<Infallible> {
        loop {
            self.checkpoints.wait_until(|_| self.is_snapshot_due()).await;
            let begin = self.manifest.borrow().next_key();
            let files = stream::try_unfold(
                (begin, PageSize::new(SCAN_PAGE_BYTES)),
                async |(begin, mut page)| {
                    if begin == SYSTEM_BEGIN {
                        return Ok::<_, Error>(None);
                    }
                    let (end, version, file) = self.read_range_file(&begin, &mut page).await?;
                    assert!(begin < end, "a range file covers no keys");
                    Ok(Some(((KeyRange::new(begin, end.clone()), version, file), (end, page))))
                },
            );
            let uploads = files.map_ok(async |(range, version, file)| {
                Ok((range, self.writer.put_range(version, file).await?))
            });
            let mut uploads = pin!(uploads.try_buffered(UPLOADS_AT_ONCE));
            while let Some((KeyRange { begin, end }, file)) = uploads.try_next().await? {
                self.manifest.borrow_mut().add_range(begin, end, file);
            }
        }
    }

    fn is_snapshot_due(&self) -> bool {
        let manifest = self.manifest.borrow();
        let Some(last) = manifest.current_snapshot() else { return true };
        let age = manifest.logged_through.unwrap_or_default().time_since(last.last);
        let log_bytes_max =
            (LOG_RATIO_MAX * last.bytes).max(LOG_FILES_MIN * self.file_bytes() as u64);
        manifest.unfinished.is_some()
            || age >= self.job.schedule.snapshot_interval
            || manifest.logged_bytes - last.logged_bytes >= log_bytes_max
    }

    /// The rows from `begin` on at one version, and the key before which they are complete.
    async fn read_range_file(
        &self,
        begin: &Key,
        page: &mut PageSize,
    ) -> Result<(Key, Version, DataFile)> {
        let options = Options { bulk_scans: true, read_your_writes: false, ..Options::default() };
        let database = self.backup.database.with_options(options);
        let file = database.run(|tx| self.read_rows(tx, begin.clone(), page.for_attempt())).await?;
        page.on_success();
        Ok(file)
    }

    async fn read_rows(
        &self,
        tx: Transaction,
        mut next: Key,
        page_bytes: usize,
    ) -> ledgerline_client::Result<(Key, Version, DataFile)> {
        let runtime = &self.backup.host.runtime;
        let (version, began) = (tx.read_version().await?, runtime.now());
        let time_max = Duration::from_micros(self.settings().window_versions / WINDOW_DIVISOR);
        let bytes_max = self.file_bytes().min(FILE_BYTES_MAX);
        let rate = self.job.schedule.snapshot_bytes_per_second.get();
        let mut file = DataFile::default();
        while next != SYSTEM_BEGIN && file.bytes() < bytes_max {
            let scan =
                Scan::new(next.clone(), SYSTEM_BEGIN).bytes_target(page_bytes.min(bytes_max));
            let page = match tx.snapshot().get_range(scan).await {
                Err(_) if file.bytes() > 0 => break,
                page => page?,
            };
            let rows =
                page.rows.iter().map(|(key, value)| Mutation::new(MutationKind::Set, key, value));
            file.push(version, &Mutations::from_iter(rows));
            next = match page.rows.last() {
                Some((last, _)) if page.more => key_after(last),
                _ => Key::from_static(SYSTEM_BEGIN),
            };
            let due = began + Duration::from_secs_f64(file.bytes() as f64 / rate as f64);
            if due > runtime.now() {
                runtime.sleep(due - runtime.now()).await;
            }
            if runtime.now() - began >= time_max {
                break;
            }
        }
        Ok((next, version, file))
    }
}
