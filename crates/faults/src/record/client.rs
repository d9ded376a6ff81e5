//! Carries out a plan through the public client, and records each attempt.
//!
//! Times err on the side of the store: starts are taken before a call, and ends after it.

use std::future::Future;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use ledgerline_client::{Database, Error, ErrorKind, Scan, Transaction, Versionstamp};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::HistoryWriter;
use super::codec::{parse_stamp, parse_value, value_bytes, with_stamp};
use super::plan::Plan;
use crate::history::{
    Attempt, AttemptId, Event, Micros, Outcome, Promise, Query, Read, ReadVersion, Version, Write,
};

/// A call that outlives its timeout by this much will never return.
const HUNG_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Client {
    pub history_writer: Arc<HistoryWriter>,
    connection: Option<usize>,
    /// Replaced when the cluster is founded again.
    database: watch::Sender<Database>,
}

/// An attempt that is ready to commit, or has failed on the way there.
pub struct Prepared {
    transaction: Transaction,
    attempt: Attempt,
    result: Result<(), Error>,
}

impl Client {
    pub fn connect(
        cluster: &Path,
        history_writer: Arc<HistoryWriter>,
        connection: Option<usize>,
    ) -> anyhow::Result<Client> {
        let database = watch::Sender::new(Database::open(cluster)?);
        Ok(Client { history_writer, connection, database })
    }

    pub fn database(&self) -> Database {
        self.database.borrow().clone()
    }

    /// Stands for a restart of the application, except that calls under way run to their end.
    pub fn reconnect(&self, cluster: &Path) -> anyhow::Result<()> {
        self.database.send_replace(Database::open(cluster)?);
        Ok(())
    }

    /// Completes at the first [`Self::reconnect`] after this call.
    pub fn reconnected(&self) -> impl Future<Output = ()> + use<> {
        let mut database = self.database.subscribe();
        async move { drop(database.changed().await) }
    }

    /// Makes one attempt.
    pub async fn once(&self, plan: &Plan) -> Outcome {
        self.commit(self.prepare(plan).await).await
    }

    /// A fresh read version, however long that takes.
    pub async fn version(&self) -> Result<Version, Error> {
        Ok(self
            .database()
            .run(|transaction| async move { transaction.read_version().await })
            .await?
            .0)
    }

    pub async fn prepare(&self, plan: &Plan) -> Prepared {
        let attempt = Mutex::new(blank(
            AttemptId(self.history_writer.next_number(), 0),
            self.history_writer.now(),
        ));
        let transaction = self.with_timeout(plan).begin();
        let body = self.body(&transaction, plan, &attempt);
        let result = self.unless_hung(plan.timeout, body).await;
        Prepared { transaction, attempt: attempt.into_inner(), result }
    }

    pub async fn commit(&self, prepared: Prepared) -> Outcome {
        let Prepared { transaction, mut attempt, result } = prepared;
        let result = match result {
            Ok(()) => {
                attempt.sent = Some(self.history_writer.now());
                let timeout = transaction.options().timeout.unwrap_or_default();
                self.unless_hung(timeout, transaction.commit()).await
            }
            Err(error) => Err(error),
        };
        self.finish(attempt, outcome(result))
    }

    /// Leaves retries to the client's own loop, which promises to apply the plan exactly once.
    pub async fn in_retry_loop(&self, plan: &Plan) -> Outcome {
        let (number, began) = (self.history_writer.next_number(), self.history_writer.now());
        let current = Mutex::new(blank(AttemptId(number, 0), began));
        let mut attempts = 0;
        let database = self.with_timeout(plan);
        let run = database.run(|transaction| {
            if attempts > 0 {
                let next = blank(AttemptId(number, attempts), began);
                self.finish(std::mem::replace(&mut current.lock(), next), Outcome::Retried);
            }
            attempts += 1;
            let current = &current;
            async move { self.body(&transaction, plan, current).await.map(|()| transaction) }
        });
        let result = self.unless_hung(plan.timeout, run).await;
        self.finish(
            current.into_inner(),
            outcome(result.map(|transaction| transaction.committed())),
        )
    }

    fn with_timeout(&self, plan: &Plan) -> Database {
        let database = self.database();
        let mut options = *database.options();
        options.timeout = Some(plan.timeout);
        database.with_options(options)
    }

    async fn unless_hung<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tokio::time::timeout(timeout + HUNG_AFTER, call).await.unwrap_or_else(|_| {
            let text = format!(
                "a call ignored its timeout of {timeout:?}, at {} µs",
                self.history_writer.now()
            );
            self.history_writer.write(&Event::Complaint(Promise::Progress, text));
            Err(Error::CommitTimedOut)
        })
    }

    async fn body(
        &self,
        transaction: &Transaction,
        plan: &Plan,
        attempt: &Mutex<Attempt>,
    ) -> Result<(), Error> {
        if !plan.queries.is_empty() && !plan.reads_first {
            self.learn_version(transaction, attempt).await?;
        }
        pause(plan.pause_before_reads).await;
        let reads = plan.queries.iter().map(|&(query, snapshot)| async move {
            let read = self.read(transaction, query, snapshot).await?;
            attempt.lock().reads.push(read);
            Ok(())
        });
        join_all(reads).await.into_iter().collect::<Result<(), Error>>()?;
        if plan.reads_first {
            self.learn_version(transaction, attempt).await?;
        }
        pause(plan.pause_before_commit).await;

        let mut attempt = attempt.lock();
        plan.writes.iter().for_each(|write| self.write(transaction, write));
        if !plan.writes.is_empty() {
            transaction
                .set_versionstamped_key(self.history_writer.space.receipt(attempt.id), Vec::new());
        }
        attempt.writes = plan.writes.clone();
        attempt.sent = Some(self.history_writer.now());
        Ok(())
    }

    async fn learn_version(
        &self,
        transaction: &Transaction,
        attempt: &Mutex<Attempt>,
    ) -> Result<(), Error> {
        let version = transaction.read_version().await?.0;
        attempt.lock().read_version =
            Some(ReadVersion { version, received: self.history_writer.now() });
        Ok(())
    }

    pub async fn read(
        &self,
        transaction: &Transaction,
        query: Query,
        snapshot: bool,
    ) -> Result<Read, Error> {
        let (space, asked) = (&self.history_writer.space, self.history_writer.now());
        let reader = if snapshot { transaction.snapshot() } else { transaction.clone() };
        let rows = match query {
            Query::Get(key) => reader
                .get(space.key(key))
                .await?
                .iter()
                .map(|value| (key, parse_value(value)))
                .collect(),
            Query::Scan { begin, end, limit, reverse } => {
                let scan = Scan::new(space.key(begin), space.key(end));
                let scan = if reverse { scan.reverse() } else { scan };
                let scan = if let Some(limit) = limit { scan.limit(limit) } else { scan };
                // Both ways of scanning must give the same.
                let rows: Vec<_> = match (begin + end) % 3 {
                    0 => reader.scan(scan).try_collect().await?,
                    _ => reader.get_range(scan).await?.rows,
                };
                rows.iter().map(|(key, value)| (space.parse_key(key), parse_value(value))).collect()
            }
        };
        Ok(Read { query, snapshot, asked, rows })
    }

    fn write(&self, transaction: &Transaction, write: &Write) {
        let space = &self.history_writer.space;
        match *write {
            Write::Set(key, value) => transaction.set(space.key(key), value_bytes(value)),
            Write::SetToStamp(key) => {
                transaction.set_versionstamped_value(space.key(key), with_stamp(Vec::new()))
            }
            Write::Add(key, delta) => transaction.add(space.key(key), delta),
            Write::Clear(key) => transaction.clear(space.key(key)),
            Write::ClearRange(begin, end) => {
                transaction.clear_range(space.key(begin), space.key(end))
            }
        }
    }

    fn finish(&self, attempt: Attempt, outcome: Outcome) -> Outcome {
        self.history_writer.write(&Event::Attempt(Attempt {
            connection: self.connection,
            ended: self.history_writer.now(),
            outcome,
            ..attempt
        }));
        outcome
    }
}

fn blank(id: AttemptId, began: Micros) -> Attempt {
    let (reads, writes) = (Vec::new(), Vec::new());
    Attempt {
        id,
        connection: None,
        began,
        read_version: None,
        reads,
        writes,
        sent: None,
        ended: began,
        outcome: Outcome::Unknown,
    }
}

fn outcome(result: Result<Option<Versionstamp>, Error>) -> Outcome {
    match result {
        Ok(Some(stamp)) => Outcome::Committed(parse_stamp(&stamp.to_bytes()).expect("ten bytes")),
        Ok(None) => Outcome::ReadOnly,
        Err(error) if error.kind() == ErrorKind::Unknown => Outcome::Unknown,
        Err(error) => Outcome::Refused(error.code()),
    }
}

async fn pause(length: Duration) {
    if !length.is_zero() {
        sleep(length).await;
    }
}
