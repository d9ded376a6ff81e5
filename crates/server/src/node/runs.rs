//! Whether to believe a cluster state of a later run than the node's own.
//!
//! Either the node has missed a recovery from a power cut, or the teller's folder is from a copy of the cluster that
//! has run. A controller's word settles that, since most coordinators have elected it. But they may need the cluster
//! state in order to elect one. So the node asks those who must know of that run, and its own logs.
//!
//! A run that has really begun here was on three disks, of which two may have gone bad. Hence fewer than three
//! folders can be enough, but only once the others have had their say, as they must after a power cut anyway. A single
//! one must be that of a log, and so few logs must lack the run that a recovery could go on from it.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{
    ClusterState, Descent, Process,
    limits::COPIES,
    messages::control::{AskAboutRun, RunEvidence},
};
use ledgerline_runtime::probe;

use super::state::Node;

/// How long silent nodes have to refute what three folders say.
const REFUTAL_TIME: Duration = Duration::from_millis(500);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(3);
const INQUIRY_REST: Duration = Duration::from_millis(20);

impl Node {
    pub(super) async fn inquire_into_runs(self: Rc<Self>) {
        let host = &self.host;
        loop {
            host.other_runs.wait_until(|runs| !runs.unproven.is_empty()).await;
            for (run, told) in host.other_runs.update(|runs| std::mem::take(&mut runs.unproven)) {
                match self.is_of_this_cluster(&told).await {
                    // A node that has a controller hears of its cluster's runs from that.
                    Some(true) if host.controller.read(Option::is_none) => {
                        probe("node: believed in a run that it had missed");
                        host.adopt(told);
                    }
                    Some(false) => _ = host.other_runs.update(|runs| runs.refuted.insert(run)),
                    _ => {}
                }
            }
            host.runtime.sleep(INQUIRY_REST).await;
        }
    }

    /// `None` if the answers do not tell. The node is then told again.
    async fn is_of_this_cluster(&self, told: &Arc<ClusterState>) -> Option<bool> {
        let (host, began) = (&self.host, self.host.runtime.now());
        let own = host.cluster_state().filter(|_| host.descent(told) == Descent::Unproven)?;
        let request = &AskAboutRun { told: told.clone(), askers: own.run() };
        let asked =
            first_team(&own).iter().chain(first_team(told)).chain(&told.coordinators.members);
        let asked = BTreeMap::from_iter(asked.map(|it| (&it.address, &it.machine)));
        let ask = async |(at, machine)| (at, machine, host.bypass.call(at, request).await);
        let mut replies = FuturesUnordered::from_iter(asked.into_iter().map(ask));
        let (mut answers, mut witnesses) = (BTreeMap::new(), Vec::new());
        while let limit = if witnesses.len() >= COPIES { REFUTAL_TIME } else { INQUIRY_TIMEOUT }
            && let left = (began + limit) - host.runtime.now()
            && let Ok(Some((at, machine, reply))) = host.runtime.timeout(left, replies.next()).await
        {
            let Ok(evidence) = reply else { continue };
            match evidence {
                RunEvidence::Seen => return Some(true),
                RunEvidence::Refuted => return Some(false),
                RunEvidence::Stored if !witnesses.contains(&machine) => witnesses.push(machine),
                RunEvidence::Stored | RunEvidence::Nothing => {}
            }
            answers.insert(at, evidence);
        }
        let (logs, lost) = (first_team(told), host.lost.get().logs);
        let is_silent =
            |it: &&Process| !answers.contains_key(&it.address) && !lost.contains(&it.machine);
        let silent_logs = logs.iter().filter(is_silent).count();
        let lacks = |log: &&Process| answers.get(&log.address) != Some(&RunEvidence::Stored);
        let is_proven = match witnesses.len() {
            COPIES.. => true,
            _ if told.coordinators.members.iter().any(|it| is_silent(&it)) => false,
            // The third has gone bad, so only one more machine may have.
            2 => silent_logs < 2,
            _ => silent_logs == 0 && logs.iter().filter(lacks).count() < COPIES,
        };
        is_proven.then_some(true)
    }

    pub(super) async fn on_ask_about_run(&self, ask: AskAboutRun) -> RunEvidence {
        let AskAboutRun { told, askers } = ask;
        let has_run = |it: &ClusterState| told.run().is_some_and(|run| it.has_run(run));
        let view = self.host.view.get();
        if let Some(view) = view.as_ref().filter(|view| has_run(&view.cluster_state)) {
            return if view.controller.is_some() { RunEvidence::Seen } else { RunEvidence::Stored };
        }
        let logs = self.log.memberships().await;
        let own = view.as_ref().map(|view| &view.cluster_state);
        if own.is_some_and(|own| own.run() == askers && self.refutes(own, &told)) {
            RunEvidence::Refuted
        } else if logs.keys().any(|(generation, _)| Some(*generation) == told.id().generation)
            || self.coordinator.inspect().is_some_and(|(_, it)| has_run(&it.accepted.cluster_state))
        {
            RunEvidence::Stored
        } else {
            RunEvidence::Nothing
        }
    }

    fn refutes(&self, own: &ClusterState, told: &ClusterState) -> bool {
        let next = told.runs.iter().find(|run| run.first_generation.ordinal == own.ordinal() + 1);
        let committed = own.id().generation.and_then(|it| self.log.watermark_of(it));
        own.descent(told) == Descent::Diverged
            || next.is_some_and(|run| committed > Some(run.after))
    }
}

pub(super) fn first_team(cluster_state: &ClusterState) -> &[Process] {
    cluster_state.generation.as_ref().map_or(&[], |generation| &generation.logs.teams[0])
}
