//! The processes that stand in front of a local cluster's nodes, when it is to have a round trip.

use std::{
    io::{BufRead, BufReader, Write},
    ops::Range,
    process::{Child, ChildStdout, Command, Stdio},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::{Plan, forwarder::Lateness, plan::pinned};

/// The most nodes behind one forwarder. More would wait for each other, and with thousands of
/// clients would run out of descriptors.
const NODES_IN_ONE_FORWARDER_MAX: usize = 4;

/// The forwarder processes. Dropping this kills them. They also end by themselves if this process
/// is killed.
#[derive(Default)]
pub struct Forwarders(Vec<Process>);

struct Process {
    child: Child,
    answers: Mutex<BufReader<ChildStdout>>,
}

impl Forwarders {
    /// Returns once they listen at these nodes' addresses.
    pub(super) fn start(&mut self, plan: &Plan, nodes: Range<usize>) -> Result<()> {
        let Some(delay) = &plan.delay else { return Ok(()) };
        // Neighbouring nodes have similar roles, so they go to different forwarders, unless they
        // share a namespace.
        let count = match plan.namespaces.is_empty() {
            true => nodes.len().div_ceil(NODES_IN_ONE_FORWARDER_MAX).max(delay.cores.len()),
            false => nodes.len(),
        };
        for (number, first) in nodes.clone().take(count).enumerate() {
            let core = delay.cores.iter().cycle().nth(number).map(std::slice::from_ref);
            let mut argv = [plan.enter_namespace(first), pinned(core.unwrap_or_default())].concat();
            argv.push(delay.program.to_string_lossy().into_owned());
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).arg("forward").arg(&plan.dir);
            command.args((first..nodes.end).step_by(count).map(|node| node.to_string()));
            let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
            let mut child = child.with_context(|| format!("cannot run {}", argv[0]))?;
            let answers = BufReader::new(child.stdout.take().expect("it is piped")).into();
            let process = Process { child, answers };
            process.lateness().context("a forwarder did not start")?;
            self.0.push(process);
        }
        Ok(())
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|process| process.child.id())
    }

    /// The lateness of all forwarders together.
    pub fn lateness(&self) -> Lateness {
        let each = self.0.iter().filter_map(|process| process.lateness().ok());
        each.fold(Lateness::default(), |sum, one| Lateness {
            chunks: sum.chunks + one.chunks,
            total: sum.total + one.total,
        })
    }
}

impl Process {
    fn lateness(&self) -> Result<Lateness> {
        let mut line = String::new();
        self.child.stdin.as_ref().expect("it is piped").write_all(b"\n")?;
        self.answers.lock().read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
