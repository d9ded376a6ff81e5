//! Carrying statements out.

use std::{
    fmt::Write,
    future::ready,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_client::{Database, Error, Options, Scan, SystemKeys, Transaction};

use super::statement::{FORMS, Operation, Rows, SYNTAX, Statement};
use crate::{
    commands::{Cluster, status::Report},
    escape::{self, Escaped},
    terminal,
};

pub struct Session {
    cluster: Cluster,
    options: Options,
    /// The transaction between `begin` and `commit`, and when it began.
    open: Option<(Transaction, Instant)>,
    over: bool,
}

impl Session {
    pub fn new(cluster: Cluster, timeout: Duration) -> Self {
        let options = Options { timeout: Some(timeout), ..Options::default() };
        Self { cluster, options, open: None, over: false }
    }

    pub fn prompt(&self) -> &'static str {
        if self.open.is_some() { "ledgerline*> " } else { "ledgerline> " }
    }

    pub fn is_over(&self) -> bool {
        self.over
    }

    pub fn finish(self) -> Result<()> {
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
            Statement::Watch(key) => return self.watch(&key).await,
            Statement::Commit => return self.commit().await,
            Statement::Status => return Ok(Report(&self.cluster.status().await?).to_string()),
            Statement::Help(name) => return help(name.as_deref()),
            Statement::Begin => {
                ensure!(self.open.is_none(), "a transaction is open: `commit` or `rollback` it");
                self.open = Some((self.database().begin(), Instant::now()));
            }
            Statement::Rollback => _ = self.open.take().context("no transaction is open")?,
            Statement::SystemKeys(true) => self.options.system_keys = SystemKeys::Read,
            Statement::SystemKeys(false) => self.options.system_keys = SystemKeys::Hidden,
            Statement::Exit => self.over = true,
        }
        Ok(String::new())
    }

    fn database(&self) -> Database {
        self.cluster.database.with_options(self.options)
    }

    /// The open transaction, with time for one more statement however long its user has thought.
    fn transaction(&self) -> Option<Transaction> {
        let (transaction, began) = self.open.as_ref()?;
        let timeout = self.options.timeout.map(|timeout| timeout + began.elapsed());
        transaction.configure(|options| *options = Options { timeout, ..self.options });
        Some(transaction.clone())
    }

    async fn operate(&self, operation: &Operation) -> Result<String> {
        Ok(match self.transaction() {
            Some(transaction) => perform(transaction, operation).await?,
            None => self.database().run(|transaction| perform(transaction, operation)).await?,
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
            Ok((None, None)) => error,
            Err(reason) => anyhow!("{error}: {reason:#}"),
        }
    }
}

async fn perform(transaction: Transaction, operation: &Operation) -> Result<String, Error> {
    match operation {
        Operation::Get(key) => {
            let value = transaction.get(key).await?;
            return Ok(
                value.map_or("(not found)\n".into(), |value| format!("{}\n", Escaped(&value)))
            );
        }
        Operation::Range(begin, end, rows) => {
            return list(&transaction, Scan::new(begin.clone(), end.clone()), *rows).await;
        }
        Operation::Prefix(prefix, rows) => {
            return list(&transaction, Scan::prefix(prefix), *rows).await;
        }
        Operation::Set(key, value) => transaction.set(key, value),
        Operation::Add(key, delta) => transaction.add(key, *delta),
        Operation::Clear(key) => transaction.clear(key),
        Operation::ClearRange(begin, end) => transaction.clear_range(begin, end),
    }
    // Report a bad write now, or it would be blamed on the next statement.
    transaction.failure().map_or(Ok(String::new()), Err)
}

async fn list(transaction: &Transaction, scan: Scan, rows: Rows) -> Result<String, Error> {
    let scan = if rows.reverse { scan.reverse() } else { scan };
    let found = transaction.get_range(scan.limit(rows.limit.saturating_add(1))).await?.rows;
    let mut output = String::new();
    for (key, value) in found.iter().take(rows.limit) {
        _ = writeln!(output, "{} = {}", Escaped(key), Escaped(value));
    }
    if found.len() > rows.limit {
        output += "(and more: raise the `limit`)\n";
    }
    Ok(output)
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
