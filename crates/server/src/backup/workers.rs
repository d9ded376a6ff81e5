//! Giving tasks to nodes, and noticing when one fails.
//!
//! A worker keeps no state, and a task that runs twice does no harm. So any doubt about a worker is
//! settled by dropping its task, and giving that to another. The last resort is the leader's own node.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    mem::{Discriminant, discriminant},
    rc::Rc,
    time::Duration,
};

use ledgerline_backup::{Error, Result};
use ledgerline_host::Host;
use ledgerline_protocol::{
    Address,
    limits::COPIES,
    messages::{
        backup::{RunTask, Task, TaskReport},
        control::GetStatus,
    },
    status::{NodeClass, NodeStatus, Role},
};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{Instant, probe};

use super::window;

/// A worker that copies nothing for this many windows loses its task, and one that has failed gets
/// none for as long.
const PATIENCE_WINDOWS: u32 = 6;
/// A part of a restore may take minutes to plan, or wait as long for its turn.
const RESTORE_PATIENCE_FACTOR: u32 = 20;
/// With so many storage servers, no pipeline node gets a task.
const SERVERS_ENOUGH: usize = 30;

pub struct Workers {
    host: Rc<Host>,
    /// The nodes that may get tasks, the least busy first.
    nodes: RefCell<Vec<Address>>,
    data_bytes: Cell<u64>,
    surveyed: Cell<Option<Instant>>,
    failed_at: RefCell<BTreeMap<Address, Instant>>,
    late_at: RefCell<BTreeMap<Address, Instant>>,
    running: RefCell<Vec<(Address, Discriminant<Task>)>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Placement {
    OwnNode,
    AnyNode,
}

/// A task that a node works on until this is dropped.
pub struct Running<'a> {
    workers: &'a Workers,
    node: Address,
    kind: Discriminant<Task>,
    reports: Replies<TaskReport>,
    patience: Duration,
}

pub struct Failure {
    node: Address,
    why: String,
}

impl Workers {
    pub fn new(host: Rc<Host>) -> Self {
        let (nodes, data_bytes, surveyed, failed_at, late_at, running) = Default::default();
        Self { host, nodes, data_bytes, surveyed, failed_at, late_at, running }
    }

    /// Asks the controller about the nodes, unless it has just been asked.
    pub async fn survey(&self) {
        let (host, now) = (&self.host, self.host.runtime.now());
        for times in [&self.failed_at, &self.late_at] {
            times.borrow_mut().retain(|_, then| now - *then < self.patience());
        }
        if self.surveyed.get().is_some_and(|then| now - then < window(host)) {
            return;
        }
        self.surveyed.set(Some(now));
        let status = host.rpc.call(host.address(), &GetStatus { forwarded: false });
        let Ok(Ok(status)) = host.runtime.timeout(window(host), status).await else { return };
        let stores = status.nodes.iter().filter_map(|node| node.report.storage.as_ref());
        self.data_bytes.set(stores.map(|it| it.bytes).sum::<u64>() / COPIES as u64);
        let is_well = |node: &&NodeStatus| node.down_for.is_none() && node.problem.is_none();
        let mut nodes = Vec::from_iter(status.nodes.iter().filter(is_well));
        // Every commit waits for these roles, so they are spared unless the cluster is tiny.
        let is_spare = |node: &&NodeStatus| {
            !node.roles.iter().any(|it| {
                matches!(it, Role::Sequencer | Role::Order | Role::Proxy | Role::Resolver)
            })
        };
        if nodes.iter().copied().filter(is_spare).count() >= COPIES {
            nodes.retain(is_spare);
        }
        // A pipeline node that is idle now gets its role when the load comes, and would keep its task.
        let is_server = |node: &&NodeStatus| node.info.class != NodeClass::Pipeline;
        if nodes.iter().copied().filter(is_server).count() >= SERVERS_ENOUGH {
            nodes.retain(is_server);
        }
        nodes.sort_by(|a, b| a.report.busy.total_cmp(&b.report.busy));
        self.nodes.replace(nodes.iter().map(|node| node.info.process.address.clone()).collect());
    }

    /// The size of one copy of the cluster's data, by the last survey.
    pub fn data_bytes(&self) -> u64 {
        self.data_bytes.get()
    }

    /// How many nodes can take tasks.
    pub fn available(&self) -> usize {
        let failed = self.failed_at.borrow();
        self.nodes.borrow().iter().filter(|node| !failed.contains_key(node)).count().max(1)
    }

    /// How many nodes have tasks.
    pub fn busy(&self) -> usize {
        BTreeSet::from_iter(self.running.borrow().iter().map(|(node, _)| node)).len()
    }

    pub fn start(&self, request: &RunTask, placement: Placement) -> Running<'_> {
        let (kind, mut running) = (discriminant(&request.task), self.running.borrow_mut());
        let load = |node: &&Address| {
            let own = running.iter().filter(|(other, _)| other == *node);
            let alike = own.clone().filter(|(_, other)| *other == kind).count();
            let was_late = self.late_at.borrow().contains_key(node);
            (alike + usize::from(was_late), was_late, own.count())
        };
        let (nodes, failed) = (self.nodes.borrow(), self.failed_at.borrow());
        let best = nodes.iter().filter(|node| !failed.contains_key(node)).min_by_key(load);
        let node = best.filter(|_| placement == Placement::AnyNode).unwrap_or(self.host.address());
        let is_restore = matches!(request.task, Task::Restore { .. });
        running.push((node.clone(), kind));
        Running {
            workers: self,
            node: node.clone(),
            kind,
            patience: self.patience() * if is_restore { RESTORE_PATIENCE_FACTOR } else { 1 },
            reports: self.host.rpc.stream(node, request),
        }
    }

    /// Spares the node for a while. Fails if it is the leader's own, since no other is a better bet.
    pub fn on_failure(&self, Failure { node, why }: Failure) -> Result<()> {
        if node == *self.host.address() {
            return Err(Error::Worker(why));
        }
        probe("backup: a worker failed");
        tracing::warn!(%node, why, "a backup worker has failed: another takes its task");
        self.failed_at.borrow_mut().insert(node, self.host.runtime.now());
        Ok(())
    }

    /// For a while the task's node counts as having one more. Being idle, it would be given the next late task.
    pub fn on_late(&self, task: &Running<'_>) {
        self.late_at.borrow_mut().insert(task.node.clone(), self.host.runtime.now());
    }

    /// The leader's own node has failed too, so the others were probably not at fault.
    pub fn forget_failures(&self) {
        self.failed_at.take();
    }

    fn patience(&self) -> Duration {
        PATIENCE_WINDOWS * window(&self.host)
    }
}

impl Running<'_> {
    /// The next report. Only the leader's own node may take any time, and only its signs of life are
    /// passed on.
    pub async fn next(&mut self) -> Result<TaskReport, Failure> {
        let host = &self.workers.host;
        let (is_own, since) = (self.node == *host.address(), host.runtime.now());
        loop {
            let silence_max = window(host).max(host.timeouts(4.0));
            match host.runtime.timeout(silence_max, self.reports.next()).await {
                Ok(Ok(TaskReport::Failed(why))) => return Err(self.failure(why)),
                Ok(Ok(TaskReport::Alive { .. })) if !is_own => {
                    if host.runtime.now() - since > self.patience {
                        return Err(self.failure("it gets no further"));
                    }
                }
                Ok(Ok(report)) => return Ok(report),
                Ok(Err(error)) => return Err(self.failure(error)),
                Err(_) if is_own => {}
                Err(_) => return Err(self.failure("it is silent")),
            }
        }
    }

    pub fn failure(&self, why: impl ToString) -> Failure {
        Failure { node: self.node.clone(), why: why.to_string() }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let mut running = self.workers.running.borrow_mut();
        let own = running.iter().position(|(node, kind)| *node == self.node && *kind == self.kind);
        running.swap_remove(own.expect("it was listed when it started"));
    }
}
