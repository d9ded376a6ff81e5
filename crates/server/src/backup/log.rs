//! Copying the commit stream into log files.

use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_backup::{Error, Result, data_file::DataFile};
use ledgerline_protocol::{KeyRange, Version};
use ledgerline_runtime::{probe, race};

use super::session::Session;
use crate::cursor::{CommitReader, NoEntry};

const UPLOADS_AT_ONCE: usize = 4;
/// A log file that is not full is closed after this many checkpoint intervals.
const CHECKPOINTS_PER_FILE: u32 = 2;
/// The backup counts commits as lost once the logs have yielded nothing for this multiple of
/// `replace_after`.
const STALL_WAITS: u32 = 2;

impl Session<'_> {
    /// Copies the commits above `after`. Returns `Ok` only when the next commits are lost, which
    /// leaves a gap.
    pub async fn copy_log(&self, after: Version) -> Result<()> {
        let (host, rpc) = (&self.backup.host, self.backup.host.rpc.separate());
        let open = async || CommitReader::after(host, rpc.clone(), after, &KeyRange::USER).await;
        let Some(reader) = self.retry_read(open).await else { return Ok(()) };
        let files = stream::unfold((reader, after), async |(mut reader, after)| {
            let (through, file) = self.fill_log_file(&mut reader, after).await?;
            Some(((after, through, file), (reader, through)))
        });
        let uploads = files.map(async |(after, through, file)| {
            let file = match file.bytes() {
                0 => None,
                _ => Some(self.writer.put_log(through, file).await?),
            };
            Ok::<_, Error>((after, through, file))
        });
        let mut uploads = pin!(uploads.buffered(UPLOADS_AT_ONCE));
        while let Some((after, through, file)) = uploads.try_next().await? {
            self.manifest.borrow_mut().add_log(after, through, file);
        }
        Ok(())
    }

    /// Reads commits into `file` until it is full or due. Even an idle cluster commits empty
    /// batches, so versions serve as the timer.
    async fn fill_log_file(
        &self,
        reader: &mut CommitReader,
        after: Version,
    ) -> Option<(Version, DataFile)> {
        let span = self.checkpoint_interval() * CHECKPOINTS_PER_FILE;
        let mut file = DataFile::default();
        loop {
            let commit = self.retry_read(async || reader.next().await).await?;
            assert!(commit.version > after, "a commit would be in two log files");
            file.push(commit.version, &commit.mutations);
            if file.bytes() >= self.file_bytes() || commit.version.time_since(after) >= span {
                return Some((commit.version, file));
            }
        }
    }

    /// Retries `read` until it succeeds. `None` if the commits that it wants are trimmed, or have
    /// not come through many checkpoints, in which case every log that had them has lost its disk.
    async fn retry_read<T>(&self, mut read: impl AsyncFnMut() -> Result<T, NoEntry>) -> Option<T> {
        let reading = async {
            loop {
                match read().await {
                    Ok(found) => return Some(found),
                    Err(NoEntry::Trimmed) => return None,
                    Err(NoEntry::Lost) => {}
                }
            }
        };
        let stalled = async {
            let limit = STALL_WAITS * self.settings().replace_after;
            let checkpoints = limit.div_duration_f64(self.checkpoint_interval()).ceil() as u64;
            let due = self.checkpoints.get() + checkpoints.max(CHECKPOINTS_PER_FILE.into());
            self.checkpoints.wait_until(|count| *count > due).await;
            probe("backup: gave up waiting for the logs");
            None
        };
        race(reading, stalled).await
    }
}
