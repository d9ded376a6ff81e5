//! A pipeline role's complaint that its generation is stuck starts a recovery, unless a
//! [dismissal](super::dismissal) will do. This decides which machine is at fault, so that the next generation avoids it.

use ledgerline_host::health::probation::{self, Charge};
use ledgerline_protocol::messages::control::Complain;

use super::state::Controller;

impl Controller {
    /// Keeps a generation's first complaint: it is the likeliest to name the cause, and the rest its effects.
    pub fn on_complaint(&self, complaint: Complain) {
        let (cluster_state, now) = (self.cluster_state(), self.host.runtime.now());
        // One busy node keeps roles waiting for each other. A complaint that outlasts that is repeated.
        let (signs, timeout) = (&self.host.vital_signs, self.host.settings.failure_timeout);
        if cluster_state.pipeline().any(|it| signs.is_busy(&it.address, timeout, now))
            && !self.roster.read(|roster| roster.steadiness.is_stuck(now))
        {
            return;
        }
        if let Some(generation) = &cluster_state.generation
            && generation.id() == complaint.generation
            && !self.is_matter_for_dismissal(generation, &complaint)
        {
            let first = self.complaint.take().filter(|it| it.generation == complaint.generation);
            self.complaint.set(first.or(Some(complaint)));
            self.notify();
        }
    }

    /// Puts whoever is at fault on probation, and gives the reason to recover.
    pub(super) fn judge(&self, complaint: Complain) -> String {
        let Complain { accuser, accused, symptom, lossy_peers, .. } = complaint;
        let (timeout, now) = (self.failure_timeout(), self.host.runtime.now());
        let has_just_recovered = self.has_recovered_within(probation::TERM + timeout);
        self.roster.update(|roster| {
            let is_overdue = |node| roster.get(node).is_some_and(|it| it.is_overdue(timeout, now));
            let losses = |node| roster.get(node).map_or(0, |it| it.report.links.lossy_peers);
            // If only one of the two is late with its heartbeat too, the fault is its own. Otherwise
            // it is as with a broken link, where a loss on that link alone says nothing of its ends.
            let is_clear = is_overdue(&accuser) != is_overdue(&accused);
            let is_accusers = match is_clear {
                true => is_overdue(&accuser),
                false => lossy_peers.max(losses(&accuser)) > losses(&accused).max(1),
            };
            let (culprit, other) =
                if is_accusers { (&accuser, &accused) } else { (&accused, &accuser) };
            roster.charge(culprit, Charge::Stuck, now);
            if has_just_recovered && !is_clear {
                roster.charge(other, Charge::Suspect, now);
            }
            match is_accusers {
                true => format!("{accuser} is late or loses packets, and so waits for {accused}"),
                false => format!("{accused} {symptom}"),
            }
        })
    }
}
