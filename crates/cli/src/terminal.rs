//! What commands print: results on standard output, and how things are going on standard error.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Args;

const REPEAT_AFTER: Duration = Duration::from_secs(1);

/// Writes a line to standard error. Unlike `eprintln!`, carries on if nobody reads it any more.
pub fn note(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Writes a command's result to standard output. Unlike `print!`, lets a reader leave early.
pub fn print(text: impl Display) -> io::Result<()> {
    match io::stdout().write_all(text.to_string().as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// Like `println!`, by way of [`print()`].
macro_rules! say {
    ($($line:tt)+) => {
        $crate::terminal::print(format_args!("{}\n", format_args!($($line)+)))
    };
}
pub(crate) use say;

/// The yes that a command needs before it destroys anything.
#[derive(Args)]
pub struct Consent {
    /// Go on without being asked. Without this or a terminal, nothing is changed
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    pub fn is_given_in_advance(&self) -> bool {
        self.yes
    }

    /// Succeeds with `--yes`, or if the user types `word`. First show what would be done.
    pub fn ask(&self, word: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        ensure!(io::stdin().is_terminal(), "nothing was changed: to go on, add --yes");
        eprint!("Type `{word}` to go on: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(answer.trim() == word, "nothing was changed");
        Ok(())
    }
}

/// One line on standard error, rewritten in place on a terminal and repeated elsewhere.
#[derive(Default)]
pub struct Progress {
    shown: Option<(String, Instant)>,
}

impl Progress {
    pub fn show(&mut self, line: String) {
        let is_stale = |(old, at): &(String, Instant)| *old != line && at.elapsed() >= REPEAT_AFTER;
        if io::stderr().is_terminal() {
            // Turn off line wrapping, which would leave all but the last row behind.
            eprint!("\r\x1b[K\x1b[?7l{line}\x1b[?7h");
        } else if self.shown.as_ref().is_none_or(is_stale) {
            note(&line);
        } else {
            return;
        }
        self.shown = Some((line, Instant::now()));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if io::stderr().is_terminal() && self.shown.is_some() {
            eprint!("\r\x1b[K");
        }
    }
}
