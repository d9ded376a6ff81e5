//! Namespaces of our own, so that there is nothing to clean up.
//!
//! The harness runs itself again as the first process of new process, mount and network namespaces.
//! However that process ends, the kernel kills the nodes and removes every mount, loop device and link.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const MARKER: &str = "LEDGERLINE_FAULTS_SANDBOX";
const UNSHARE: [&str; 6] = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];

pub fn is_entered() -> bool {
    std::env::var_os(MARKER).is_some()
}

/// Restarts this program inside a sandbox. Returns if it is in one, or lacks the privileges.
pub fn enter() -> Result<()> {
    if is_entered()
        || run(Command::new("unshare").args(UNSHARE).args(["ip", "link", "set", "lo", "up"]))
            .is_err()
    {
        return Ok(());
    }
    let mut command = Command::new("unshare");
    command.args(UNSHARE).arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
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
