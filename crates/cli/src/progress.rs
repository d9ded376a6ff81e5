//! Telling a person how a long operation is going.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

/// Writes a line to standard error. Unlike `eprintln!`, carries on if nobody reads it any more.
pub fn note(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

/// One line on standard error, rewritten in place on a terminal and repeated elsewhere.
#[derive(Default)]
pub struct Progress {
    shown: String,
}

impl Progress {
    pub fn show(&mut self, line: String) {
        if io::stderr().is_terminal() {
            eprint!("\r\x1b[K{line}");
        } else if line != self.shown {
            note(&line);
        }
        self.shown = line;
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if io::stderr().is_terminal() && !self.shown.is_empty() {
            eprint!("\r\x1b[K");
        }
    }
}
