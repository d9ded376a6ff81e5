//! An application that checks its own answers, for the scenario `application` in `outside/`:
//! `application CLUSTER_FILE SECONDS`. It prints a line `BROKEN ID: ...` for each broken promise.
//!
//! All its work shares one `Database`, so that a bad request can hurt its neighbours.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use ledgerline_client::{Database, Options, Scan};
use ledgerline_layers::queue::Queue;
use ledgerline_layers::records::{IndexEntries, Record, RecordStore};
use ledgerline_layers::{Error, tuple::Subspace};
use rand::random_range;
use tokio::time::Instant;

/// Two releases of the application index the same notes differently.
struct Note<const RELEASE: u8>(String);

impl<const RELEASE: u8> Record for Note<RELEASE> {
    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: bytes::Bytes) -> Option<Self> {
        String::from_utf8(bytes.into()).ok().map(Note)
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        if RELEASE == 1 {
            self.0.split(' ').for_each(|word| entries.add(0, word));
        } else {
            self.0.split(' ').for_each(|word| entries.add(0, word.to_uppercase()));
            entries.add(1, self.0.len() as u64);
        }
    }
}

/// Some are of several parts.
fn random_note<const RELEASE: u8>() -> Note<RELEASE> {
    let count = if random_range(0..10) == 0 { 6000 } else { random_range(1..6) };
    Note(Vec::from_iter((0..count).map(|_| format!("w{}", random_range(0..40)))).join(" "))
}

fn demand(promise: &str, holds: bool, text: String) {
    if !holds {
        println!("BROKEN {promise}: {text}");
    }
}

struct Application {
    db: Database,
    end: Instant,
}

impl Application {
    /// Has so many workers repeat `step` until the end, and counts the steps that gave `true`.
    async fn repeat(&self, workers: usize, pause_ms: u64, step: impl AsyncFn() -> bool) -> i64 {
        let work = async |_| {
            let mut count = 0;
            while Instant::now() < self.end {
                count += i64::from(step().await);
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
            count
        };
        join_all((0..workers).map(work)).await.into_iter().sum()
    }

    async fn number(&self, key: &str) -> Result<i64> {
        let value = self.db.run(|tx| async move { tx.get(key).await }).await?;
        value.map_or(Ok(0), |value| Ok(i64::from_le_bytes(value[..].try_into()?)))
    }

    async fn count(&self) -> Result<()> {
        let add = async || {
            let body = |tx: ledgerline_client::Transaction| async move {
                tx.add("app/count", 1);
                Ok(())
            };
            self.db.run(body).await.is_ok()
        };
        let (acknowledged, count) =
            (self.repeat(30, 5, add).await, self.number("app/count").await?);
        println!("{acknowledged} additions");
        demand("T1", count == acknowledged, format!("{acknowledged} additions came to {count}"));
        Ok(())
    }

    /// Sends commits that are too large by their values, or by reads that were never awaited.
    async fn oversize(&self) -> Result<()> {
        let options =
            Options { retry_limit: Some(20), size_limit: usize::MAX, ..*self.db.options() };
        let (db, runs_max) = (self.db.with_options(options), Cell::new(0));
        let send = async || {
            let (by_reads, megabytes, mut runs) = (rand::random(), random_range(11..20), 0);
            let outcome = db.run(|tx| {
                runs += 1;
                for n in 0..if by_reads { 1000 } else { 10 * megabytes } {
                    match by_reads {
                        true => drop(tx.get_range(Scan::prefix(format!("app/{n:<9000}")))),
                        false => tx.set(format!("app/large/{n}"), [1; 100_000]),
                    }
                }
                tx.add("app/oversized", 1);
                async { Ok(()) }
            });
            let is_committed = outcome.await.is_ok();
            demand("T10", by_reads || !is_committed, format!("{megabytes} MB were committed"));
            runs_max.set(runs_max.get().max(runs));
            is_committed
        };
        let (acknowledged, count) =
            (self.repeat(1, 700, send).await, self.number("app/oversized").await?);
        demand(
            "P4",
            count == acknowledged,
            format!("{count} large commits, of {acknowledged} acknowledged"),
        );
        demand("T10", runs_max.get() <= 20, "an oversized commit was retried to the limit".into());
        Ok(())
    }

    /// Saves and deletes a few records at once, now and then the same one twice.
    async fn change_records<const RELEASE: u8>(&self) {
        let notes = &RecordStore::<Note<RELEASE>>::new(Subspace::from("notes"));
        let change = async || {
            let draw = |_| (random_range(0..30), (random_range(0..4) > 0).then(random_note));
            let changes = &Vec::from_iter((0..random_range(1..5)).map(draw));
            let outcome = self.db.try_run(|tx| async move {
                let apply = async |(id, note): &(u64, Option<Note<RELEASE>>)| match note {
                    Some(note) => notes.save(&tx, *id, note).await,
                    None => notes.delete(&tx, *id).await,
                };
                try_join_all(changes.iter().map(apply)).await
            });
            let is_done = outcome.await.is_ok();
            let repeats = |n: usize| changes[..n].iter().any(|it| it.0 == changes[n].0);
            demand("L3", is_done || (0..changes.len()).any(repeats), "a plain save failed".into());
            is_done
        };
        println!("{} changes of records", self.repeat(3, 20, change).await);
    }

    /// Runs both releases side by side. Once the second has indexed all anew, nothing may be stale.
    async fn keep_records(&self) -> Result<()> {
        tokio::join!(self.change_records::<1>(), self.change_records::<2>());
        let (notes, mut cursor) = (&RecordStore::<Note<2>>::new(Subspace::from("notes")), None);
        loop {
            let from = &cursor;
            let page =
                self.db.try_run(|tx| async move { notes.reindex(&tx, from.clone(), 7).await });
            cursor = page.await?;
            if cursor.is_none() {
                break;
            }
        }
        let audit = self.db.try_run(|tx| async move { notes.audit(&tx).await }).await;
        demand("L1", audit.is_ok(), format!("the audit says {:?}", audit.err()));
        Ok(())
    }

    /// Pushes 0, 1, 2 and so on. Each pop must give the number that the last one left in a key.
    async fn queue(&self) -> Result<()> {
        let (queue, next) = (&Queue::new(Subspace::from("jobs")), Cell::new(0i64));
        let push = async || {
            let first = next.replace(next.get() + 3);
            let outcome = self.db.try_run(|tx| async move {
                queue.push(&tx, (first..first + 3).map(|n| n.to_le_bytes().to_vec()));
                Ok::<_, Error>(())
            });
            outcome.await.is_ok()
        };
        let wrong = Cell::new(0);
        let pop = async || {
            let outcome = self.db.try_run(|tx| async move {
                let due = tx.get("app/popped").await?;
                let due = due.map_or(0, |it| i64::from_le_bytes(it[..].try_into().unwrap()));
                let items = try_join_all((0..random_range(1..4)).map(|_| queue.pop(&tx))).await?;
                let number = |item: bytes::Bytes| i64::from_le_bytes(item[..].try_into().unwrap());
                let mut items = Vec::from_iter(items.into_iter().flatten().map(number));
                items.sort();
                tx.add("app/popped", items.len() as i64);
                Ok::<_, Error>(items.iter().copied().eq(due..due + items.len() as i64))
            });
            wrong.set(wrong.get() + i64::from(!outcome.await.is_ok_and(|is_right| is_right)));
            true
        };
        let (pushes, _) = tokio::join!(self.repeat(1, 10, push), self.repeat(3, 20, pop));
        let left = self.db.try_run(|tx| async move { queue.peek(&tx, 1 << 20).await }).await?.len();
        let popped = self.number("app/popped").await?;
        println!("{} items pushed, {popped} popped, and {left} left", 3 * pushes);
        demand("L2", popped + left as i64 == 3 * pushes, "items were lost or repeated".into());
        demand(
            "L2",
            wrong.get() == 0,
            format!("{} pops failed, or were out of order", wrong.get()),
        );
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument = |n| std::env::args().nth(n).context("usage: application CLUSTER_FILE SECONDS");
    let end = Instant::now() + Duration::from_secs(argument(2)?.parse()?);
    let app = Application { db: Database::open(argument(1)?)?, end };
    tokio::try_join!(app.count(), app.oversize(), app.keep_records(), app.queue()).map(drop)
}
