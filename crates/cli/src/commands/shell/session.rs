//! Carrying statements out.

use std::{
    future::ready,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_client::{Database, Error, KeyRange, Options, Snapshot, SystemKeys, Transaction};

use super::{
    format::Format,
    listing::Listing,
    statement::{FORMS, Operation, Rows, SYNTAX, Statement},
};
use crate::{
    commands::{Cluster, status::Report},
    escape, terminal,
};

pub struct Session {
    cluster: Cluster,
    database: Database,
    options: Options,
    format: Format,
    /// The transaction between `begin` and `commit`, and when it began.
    open: Option<(Transaction, Instant)>,
    snapshot: Option<Snapshot>,
    over: bool,
}

impl Session {
    pub fn new(cluster: Cluster, database: Database, timeout: Duration, format: Format) -> Self {
        let options = Options { timeout: Some(timeout), ..Options::default() };
        Self { cluster, database, options, format, open: None, snapshot: None, over: false }
    }

    pub fn prompt(&self) -> &'static str {
        match (&self.open, &self.snapshot) {
            (Some(_), _) => "ledgerline*> ",
            (None, Some(_)) => "ledgerline@> ",
            (None, None) => "ledgerline> ",
        }
    }

    pub fn is_over(&self) -> bool {
        self.over
    }

    pub async fn finish(mut self) -> Result<()> {
        self.leave_snapshot().await;
        ensure!(self.open.is_none(), "the open transaction was not committed");
        Ok(())
    }

    /// Runs nothing unless all of `text` makes sense, and stops at the first error.
    pub async fn run(&mut self, text: &str) -> Result<()> {
        let statements = escape::split(text)?.into_iter().map(|words| Statement::parse(&words));
        for statement in statements.collect::<Result<Vec<_>>>()? {
            if !self.over {
                let output = match self.execute(statement).await {
                    Ok(output) => output,
                    Err(error) => return Err(self.explain(error).await),
                };
                terminal::print(output)?;
            }
        }
        Ok(())
    }

    /// Returns what to print.
    async fn execute(&mut self, statement: Statement) -> Result<String> {
        match statement {
            Statement::Operate(operation) => return self.operate(&operation).await,
            Statement::List(range, rows) => self.list(range, rows).await?,
            Statement::Watch(key) => return self.watch(&key).await,
            Statement::Commit => return self.commit().await,
            Statement::Status => return Ok(Report(&self.cluster.status().await?).to_string()),
            Statement::Help(name) => return help(name.as_deref()),
            Statement::Begin | Statement::Snapshot(_) | Statement::Present
                if self.open.is_some() =>
            {
                bail!("a transaction is open: `commit` or `rollback` it")
            }
            Statement::Begin => {
                let at_snapshot = self.snapshot.as_ref().map(Snapshot::begin);
                self.open =
                    Some((at_snapshot.unwrap_or_else(|| self.database().begin()), Instant::now()));
            }
            Statement::Snapshot(name) => return self.enter_snapshot(name.as_deref()).await,
            Statement::Present => self.leave_snapshot().await,
            Statement::Rollback => _ = self.open.take().context("no transaction is open")?,
            Statement::SystemKeys(true) => self.options.system_keys = SystemKeys::Read,
            Statement::SystemKeys(false) => self.options.system_keys = SystemKeys::Hidden,
            Statement::Format(format) => self.format = format,
            Statement::Exit => self.over = true,
        }
        Ok(String::new())
    }

    async fn enter_snapshot(&mut self, name: Option<&[u8]>) -> Result<String> {
        let database = self.database();
        let entering = async {
            match name {
                Some(name) => database.snapshot(&String::from_utf8_lossy(name)).await,
                None => database.take_snapshot(KeyRange::ALL).await,
            }
        };
        let snapshot = self.in_time(entering).await?;
        self.leave_snapshot().await;
        Ok(format!("reading at version {}\n", self.snapshot.insert(snapshot).version()))
    }

    /// An unnamed snapshot that is not deleted here lasts for another minute.
    async fn leave_snapshot(&mut self) {
        if let Some(own) = self.snapshot.take().filter(|it| it.record().name.is_none()) {
            _ = self.in_time(own.delete()).await;
        }
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let timeout = self.options.timeout.expect("a session has one");
        tokio::time::timeout(timeout, work).await.unwrap_or(Err(Error::TimedOut))
    }

    fn database(&self) -> Database {
        self.database.with_options(self.options)
    }

    /// The open transaction, with time for one more statement however long its user has thought.
    fn transaction(&self) -> Option<Transaction> {
        let (transaction, began) = self.open.as_ref()?;
        let timeout = self.options.timeout.map(|timeout| timeout + began.elapsed());
        transaction.configure(|options| *options = Options { timeout, ..self.options });
        Some(transaction.clone())
    }

    async fn list(&self, range: KeyRange, rows: Rows) -> Result<()> {
        let timeout = self.options.timeout.expect("a session has one");
        let mut listing = Listing {
            range,
            rows,
            format: self.format,
            deadline: (Instant::now() + timeout).into(),
        };
        let at_snapshot = self.snapshot.as_ref().map(Snapshot::begin);
        let Some(transaction) = self.transaction().or(at_snapshot) else {
            return listing.print_latest(&self.database()).await;
        };
        transaction.configure(|options| *options = Options { timeout: None, ..self.options });
        listing.print_in(&transaction).await
    }

    async fn operate(&self, operation: &Operation) -> Result<String> {
        let at_snapshot = self.snapshot.as_ref().map(Snapshot::begin);
        let at_snapshot = at_snapshot.inspect(|it| it.configure(|options| *options = self.options));
        ensure!(
            at_snapshot.is_none() || operation.is_read(),
            "a snapshot is only for reading: `present` leaves it"
        );
        Ok(match self.transaction().or(at_snapshot) {
            Some(transaction) => perform(transaction, operation, self.format).await?,
            None => {
                self.database()
                    .run(|transaction| perform(transaction, operation, self.format))
                    .await?
            }
        })
    }

    async fn commit(&mut self) -> Result<String> {
        let transaction =
            self.transaction().context("no transaction is open: `begin` opens one")?;
        self.open = None;
        Ok(match transaction.commit().await? {
            Some(stamp) => format!("committed at version {}\n", stamp.version),
            None => "committed; nothing was written\n".into(),
        })
    }

    async fn watch(&self, key: &[u8]) -> Result<String> {
        ensure!(self.open.is_none(), "a watch cannot wait inside a transaction");
        ensure!(self.snapshot.is_none(), "a snapshot never changes: `present` leaves it");
        // The timeout ends with the commit, where the watch begins.
        let changed = self.database().run(|transaction| ready(Ok(transaction.watch(key)))).await?;
        changed.await?;
        self.operate(&Operation::Get(key.into())).await
    }

    /// A timeout says little, so this adds what the cluster says about itself.
    async fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        if !matches!(error.downcast_ref(), Some(Error::TimedOut | Error::CommitTimedOut)) {
            return error;
        }
        match self.cluster.status().await.map(|status| (status.waiting_for, status.limited_by)) {
            Ok((Some(what), _)) => anyhow!("{error}: the cluster is waiting for {what}"),
            Ok((None, Some(limit))) => anyhow!("{error}: {limit}"),
            Ok((None, None)) => {
                let view = self.database().view().get();
                match view.iter().flat_map(|it| it.cluster_state.configuration.locks.held()).next()
                {
                    Some(lock) => anyhow!("{error}: a restore has locked {}", lock.range),
                    None => error,
                }
            }
            Err(reason) => anyhow!("{error}: {reason:#}"),
        }
    }
}

async fn perform(
    transaction: Transaction,
    operation: &Operation,
    format: Format,
) -> Result<String, Error> {
    match operation {
        Operation::Get(key) => {
            let value = transaction.get(key).await?;
            return Ok(value.map_or("(not found)\n".into(), |value| format.word(&value) + "\n"));
        }
        Operation::Set(key, value) => transaction.set(key, value),
        Operation::Add(key, delta) => transaction.add(key, *delta),
        Operation::AddWithin(key, [delta, least, most]) => {
            transaction.add_within(key, *delta, *least..=*most)
        }
        Operation::Clear(key) => transaction.clear(key),
        Operation::ClearRange(begin, end) => transaction.clear_range(begin, end),
    }
    // Report a bad write now, or it would be blamed on the next statement.
    transaction.failure().map_or(Ok(String::new()), Err)
}

fn help(name: Option<&[u8]>) -> Result<String> {
    let forms = FORMS.iter().filter(|form| name.is_none_or(|name| name == form.name.as_bytes()));
    let lines = forms.map(|form| {
        format!("  {:<41}{}\n", format!("{} {}", form.name, form.arguments), form.meaning)
    });
    let lines: String = lines.collect();
    ensure!(!lines.is_empty(), "there is no such statement: try `help`");
    Ok(if name.is_some() { lines } else { format!("{lines}\n{SYNTAX}\n") })
}
