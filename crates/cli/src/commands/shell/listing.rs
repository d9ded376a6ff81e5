//! Listing a range of any length, at one version and in bounded memory.
//!
//! Printed rows cannot be taken back, so a transaction that has printed cannot be retried. A short
//! range is therefore read whole before it is printed. A long one is read again from a snapshot,
//! which needs no retries, and waits for a slow reader.

use std::{
    fmt::Write as _,
    io::{self, Write},
    time::Duration,
};

use anyhow::{Result, bail};
use futures::{Stream, TryStreamExt, stream};
use ledgerline_client::{Database, Error, Key, KeyRange, Options, Scan, Transaction, Value};
use tokio::time::{Instant, timeout, timeout_at};

use super::{format::Format, statement::Rows};

/// A range is long from this size on, or from this many rows.
const LONG_BYTES: usize = 8 << 20;
const LONG_ROWS: usize = 200_000;
const PRINT_BYTES: usize = 256 << 10;
/// A snapshot that is not deleted in this time ends by itself.
const DELETE_WAIT: Duration = Duration::from_millis(500);

pub struct Listing {
    pub range: KeyRange,
    pub rows: Rows,
    pub format: Format,
    /// It moves back by the time for which the reader of the output holds the listing up.
    pub deadline: Instant,
}

impl Listing {
    pub async fn print_in(&mut self, transaction: &Transaction) -> Result<()> {
        self.print(transaction.scan(self.scan(usize::MAX))).await
    }

    pub async fn print_latest(&mut self, database: &Database) -> Result<()> {
        let start = self.scan(LONG_ROWS).bytes_target(LONG_BYTES);
        let page = database.run(|transaction| transaction.get_range(start.clone())).await?;
        if !page.more || page.rows.len() > self.rows.limit {
            return self.print(stream::iter(page.rows.into_iter().map(Ok))).await;
        }
        drop(page);
        // A cluster has room for only a few snapshots. Without one, five seconds may still do.
        let patience = self.deadline.saturating_duration_since(Instant::now()) / 2;
        let snapshot = timeout(patience, database.take_snapshot(self.range.clone())).await;
        let snapshot = snapshot.ok().and_then(Result::ok);
        let transaction = snapshot.as_ref().map_or_else(|| database.begin(), |it| it.begin());
        let options = Options { timeout: None, bulk_scans: true, ..*database.options() };
        transaction.configure(|it| *it = options);
        let outcome = self.print_in(&transaction.snapshot()).await;
        if let Some(snapshot) = snapshot {
            _ = timeout(DELETE_WAIT, snapshot.delete()).await;
        }
        match outcome {
            Err(error) if error.downcast_ref() == Some(&Error::TimedOut) => {
                bail!("timed out before the end of this long range: raise --timeout")
            }
            outcome => outcome,
        }
    }

    /// One row beyond the limit tells whether there are more.
    fn scan(&self, rows_max: usize) -> Scan {
        let scan = Scan::new(self.range.begin.clone(), self.range.end.clone());
        let scan = scan.limit(self.rows.limit.saturating_add(1).min(rows_max));
        if self.rows.reverse { scan.reverse() } else { scan }
    }

    async fn print(
        &mut self,
        mut rows: impl Stream<Item = Result<(Key, Value), Error>> + Unpin,
    ) -> Result<()> {
        let (mut count, mut text) = (0, String::new());
        while let Some((key, value)) =
            timeout_at(self.deadline, rows.try_next()).await.unwrap_or(Err(Error::TimedOut))?
        {
            count += 1;
            if count > self.rows.limit {
                text += "(and more: raise the `limit`)\n";
            } else {
                writeln!(text, "{} = {}", self.format.word(&key), self.format.word(&value))?;
            }
            if text.len() >= PRINT_BYTES {
                let began = Instant::now();
                if !write(std::mem::take(&mut text)).await? {
                    return Ok(());
                }
                self.deadline += began.elapsed();
            }
        }
        write(text).await.map(drop)
    }
}

/// Returns whether anybody still reads. Waits on another thread, so that the snapshot is renewed.
async fn write(text: String) -> Result<bool> {
    match tokio::task::spawn_blocking(move || io::stdout().write_all(text.as_bytes())).await? {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        outcome => Ok(outcome.map(|()| true)?),
    }
}
