//! What the controller has found out about [nodes of version 9](super::old_nodes).

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use ledgerline_protocol::{
    BatchNumber, GenerationId, Process, messages::log::Stripe, status::NodeReport,
};
use ledgerline_runtime::Instant;

use crate::redundancy::HarmlessGaps;

#[derive(Default)]
pub struct OldNodes {
    /// The nodes whose disks are being tested, and until when each counts.
    pub disks: RefCell<BTreeMap<Process, Instant>>,
    /// The teams that are kept and have an old member.
    pub teams: RefCell<BTreeMap<(GenerationId, usize), Rc<Team>>>,
}

/// Lasts until a member restarts, or the team retires.
pub struct Team {
    pub stripe: Stripe,
    /// Its last batch, if it is retired.
    pub end: Option<BatchNumber>,
    pub size: usize,
    /// Those that the controller has heard.
    pub members: Vec<Log>,
    pub pass: Cell<Option<Pass>>,
    pub last_pass_ended: Cell<Option<Instant>>,
}

pub struct Log {
    pub process: Process,
    /// The worst of the last pass and of this one.
    pub finding: Cell<Finding>,
    pub in_this_pass: Cell<Finding>,
    /// It has failed to answer in this pass, and is not waited for again.
    pub is_silent: Cell<bool>,
}

#[derive(Clone, Copy)]
pub struct Pass {
    pub next: BatchNumber,
    pub last: BatchNumber,
    /// How many batches to ask for. A log reads them all, unless it is stopped in time.
    pub step: u64,
    /// Whether it has looked for batches that nobody needs, which it does once.
    pub has_searched: bool,
}

/// Best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    Whole,
    /// Three others have each batch that it lacks.
    HarmlessGaps,
    Unknown,
    /// It lacks a batch that has fewer than three copies. The number is the end of that pass.
    Lacks(BatchNumber),
}

impl OldNodes {
    /// Adds what the old node would report of its log, if it could.
    pub fn complete(&self, process: &Process, report: &mut NodeReport) {
        for (&id, team) in self.teams.borrow().iter() {
            match team.finding_of(process) {
                Finding::Whole if team.end.is_some() => report.whole_logs.push(id),
                Finding::Lacks(last) => {
                    report.log_lacks_through = report.log_lacks_through.max(Some(last))
                }
                _ => {}
            }
        }
    }

    /// Of members of either release.
    pub fn harmless_gaps(&self) -> HarmlessGaps {
        let teams = self.teams.borrow();
        let retired = teams.iter().filter(|(_, team)| team.end.is_some());
        let logs = retired.flat_map(|(&id, team)| team.members.iter().map(move |log| (id, log)));
        let logs = logs.filter(|(_, log)| log.finding.get() == Finding::HarmlessGaps);
        logs.map(|(id, log)| (id, log.process.clone())).collect()
    }

    pub fn has_passed_disk_test(&self, process: &Process, now: Instant) -> bool {
        self.disks.borrow().get(process).is_some_and(|&until| now < until)
    }
}

impl Team {
    pub fn finding_of(&self, process: &Process) -> Finding {
        let log = self.members.iter().find(|log| log.process == *process);
        log.map_or(Finding::Unknown, |log| log.finding.get())
    }
}

impl Log {
    pub fn note(&self, finding: Finding) {
        self.in_this_pass.update(|worst| worst.max(finding));
        self.finding.update(|worst| worst.max(finding));
    }

    pub fn end_pass(&self) {
        self.is_silent.set(false);
        let found = self.in_this_pass.replace(Finding::Whole);
        if found != Finding::Unknown {
            self.finding.set(found);
        }
    }
}
