//! Keeping out the nodes whose folders are of another run: see `node::runs`.
//!
//! Such a node is not on the roster, so it gets no role, and its positions count for nothing. It is told to stop
//! only while no recovery is due, since one may need its word that it has none of this run's votes and batches.

use std::time::Duration;

use ledgerline_host::advice;
use ledgerline_protocol::{
    BatchId, Descent,
    messages::control::{Heartbeat, HeartbeatReply},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::probe;

use super::state::Controller;

/// The node asks again as soon as its heartbeat is dropped.
const HOLD: Duration = Duration::from_millis(200);
/// A node that has not asked again in this time has been stopped.
const REMEMBERED: Duration = Duration::from_secs(5);
/// Even an idle cluster commits more often.
const COMMIT_AGE_MAX: Duration = Duration::from_secs(1);

impl Controller {
    /// Gives the responder back if the node is of this run.
    pub(super) fn admit(
        &self,
        heartbeat: &mut Heartbeat,
        responder: Responder<Heartbeat>,
    ) -> Option<Responder<Heartbeat>> {
        // A node that has missed this run's beginning may have gone on in the last one.
        if heartbeat.state.is_some_and(|state| state.run != self.cluster_state().run()) {
            heartbeat.report.watermark = BatchId::ORIGIN;
        }
        let (address, now) = (&heartbeat.info.process.address, self.host.runtime.now());
        let descent = heartbeat.state.map_or(Descent::Direct, |state| {
            self.host.after_inquiries(self.cluster_state().descent_of_id(state), state.run)
        });
        self.in_later_runs.borrow_mut().remove(address);
        let is_committing = || {
            let last_commit = self.roster.read(|roster| roster.last_commit);
            self.recovering_since.get().is_none()
                && last_commit.is_some_and(|at| now - at < COMMIT_AGE_MAX)
        };
        match descent {
            Descent::Direct => return Some(responder),
            Descent::Unproven => _ = self.in_later_runs.borrow_mut().insert(address.clone(), now),
            Descent::Diverged if is_committing() => {
                probe("controller: refused a node of another run");
                tracing::warn!(node = %address, "a node is refused: its folder is of another run");
                let (view, committed, copy_of, nodes) = Default::default();
                let directives = self.host.directives.get();
                responder.send(&HeartbeatReply {
                    view,
                    directives,
                    committed,
                    is_refused: true,
                    copy_of,
                    nodes,
                });
                return None;
            }
            Descent::Diverged => {}
        }
        let runtime = self.host.runtime.clone();
        self.tasks.spawn(async move {
            runtime.sleep(HOLD).await;
            drop(responder);
        });
        None
    }

    /// What a recovery that rests on disks must wait for, since they may all have gone back in time.
    pub(super) fn describe_later_runs(&self) -> Option<String> {
        let (mut nodes, now) = (self.in_later_runs.borrow_mut(), self.host.runtime.now());
        nodes.retain(|_, heard| now - *heard < REMEMBERED);
        (!nodes.is_empty()).then(|| advice::on_other_run(nodes.keys()))
    }
}
