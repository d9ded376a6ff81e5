//! The processes that stand in front of a local cluster's nodes, when it is to have a round trip.

use std::{
    io::Read,
    ops::Range,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, ensure};

use super::{Plan, plan::pinned};

/// More would wait for each other, and with thousands of clients would run out of descriptors.
const NODES_IN_ONE_FORWARDER_MAX: usize = 4;

/// Dropping this kills them. They also end by themselves if this process is killed.
#[derive(Default)]
pub struct Forwarders(Vec<Child>);

impl Forwarders {
    /// Returns once they listen at these nodes' addresses.
    pub(super) fn start(&mut self, plan: &Plan, nodes: Range<usize>) -> Result<()> {
        let Some(delay) = &plan.delay else { return Ok(()) };
        // Nodes in a row have like roles, so they are dealt out, unless a namespace ties them.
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
            let ready = child.stdout.take().expect("it is piped").read_exact(&mut [0]);
            self.0.push(child);
            ensure!(ready.is_ok(), "a forwarder did not start");
        }
        Ok(())
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(Child::id)
    }
}

impl Drop for Forwarders {
    fn drop(&mut self) {
        for child in &mut self.0 {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}
