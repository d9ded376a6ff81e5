//! Namespaces of our own, so that there is nothing to clean up.
//!
//! A program runs itself again in new mount and network namespaces, so no rule can touch another
//! program's packets. Every mount, loop device and link ends with the last process there.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const MARKER: &str = "LEDGERLINE_SANDBOX";

/// Options of `unshare` that also make the program a first process. However it ends, the kernel then kills its children.
pub const AS_FIRST_PROCESS: &[&str] = &["--pid", "--fork", "--kill-child", "--mount-proc"];

pub fn is_entered() -> bool {
    std::env::var_os(MARKER).is_some()
}

/// Restarts this program inside a sandbox. Returns if it is in one, or lacks the privileges.
pub fn enter(options: &[&str]) -> Result<()> {
    let options = [&["--net", "--mount"], options].concat();
    if is_entered()
        || run(Command::new("unshare").args(&options).args(["ip", "link", "set", "lo", "up"]))
            .is_err()
    {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(&options).arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    Err(command.env(MARKER, "1").exec()).context("cannot run unshare")
}

/// Runs a tool to its end, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let (out, err) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    ensure!(output.status.success(), "{command:?} failed: {out}{}", err.trim_end());
    Ok(out.into_owned())
}

/// Like [`run`], for a command whose words hold no spaces.
pub fn run_line(line: &str) -> Result<String> {
    let mut words = line.split(' ');
    run(Command::new(words.next().unwrap_or_default()).args(words))
}
