//! `ledgerline shell`: transactions by hand.

mod format;
mod listing;
mod prompt;
mod session;
mod statement;

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Args;
use ledgerline_runtime::race;

use self::{format::Format, prompt::Prompt, session::Session};
use super::ClusterArgs;
use crate::terminal::say;

#[derive(Args)]
pub struct Shell {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Run these statements instead of prompting, and fail at the first error
    #[arg(long, short, value_name = "STATEMENTS")]
    exec: Option<String>,
    /// How long one statement may take, not counting the wait of a `watch`, or for the reader of its output
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = crate::units::duration)]
    timeout: Duration,
    /// How to print keys and values [default: readable on a terminal, and escaped elsewhere]
    #[arg(long, value_enum)]
    format: Option<Format>,
}

impl Shell {
    pub async fn run(self) -> Result<()> {
        let usual = if io::stdout().is_terminal() { Format::Readable } else { Format::Escaped };
        let mut session = Session::new(
            self.cluster.connect()?,
            self.cluster.connect_as_application()?,
            self.timeout,
            self.format.unwrap_or(usual),
        );
        let outcome = match self.exec {
            Some(script) => session.run(&script).await,
            None if io::stdin().is_terminal() => converse(&mut session).await,
            None => run_lines(&mut session).await,
        };
        outcome.and(session.finish().await)
    }
}

async fn run_lines(session: &mut Session) -> Result<()> {
    while !session.is_over()
        && let Some(line) = read_line().await?
    {
        session.run(line.trim_start_matches('\u{feff}')).await?;
    }
    Ok(())
}

async fn read_line() -> Result<Option<String>> {
    match tokio::task::spawn_blocking(|| io::stdin().lines().next().transpose()).await? {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            Err(error).context(r"a script is UTF-8, with \xNN for other bytes")
        }
        line => Ok(line?),
    }
}

async fn converse(session: &mut Session) -> Result<()> {
    say!("Type `help` for the statements, Tab to complete one, and Ctrl-D to leave.")?;
    let prompt = Prompt::new()?;
    while !session.is_over()
        && let Some(line) = prompt.read(session.prompt()).await?
    {
        let interrupted = async {
            tokio::signal::ctrl_c().await?;
            anyhow::bail!("interrupted; a commit under way may still take effect")
        };
        if let Err(error) = race(session.run(&line), interrupted).await {
            eprintln!("error: {error:#}");
        }
    }
    Ok(())
}
