//! `ledgerline completions`, which packages run for each shell.

use anyhow::Result;
use clap::{Args, CommandFactory};
use clap_complete::Shell;

use super::Command;
use crate::terminal::print;

#[derive(Args)]
pub struct Completions {
    shell: Shell,
}

impl Completions {
    pub fn run(self) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Command::command(), "ledgerline", &mut script);
        Ok(print(String::from_utf8(script)?)?)
    }
}
