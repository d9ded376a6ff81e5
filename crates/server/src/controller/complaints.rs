//! A pipeline role's complaint that its generation is stuck always starts a recovery. This decides
//! which machine is at fault, so that the next generation avoids it.

use ledgerline_protocol::{Generation, messages::control::Complain};

use super::state::Controller;
use crate::health::probation::{self, Charge};

impl Controller {
    /// Keeps a generation's first complaint: it is the likeliest to name the cause, and the rest its effects.
    pub fn on_complaint(&self, complaint: Complain) {
        let generation = self.cluster_state().generation.as_ref().map(Generation::id);
        if generation == Some(complaint.generation) {
            let first = self.complaint.take().filter(|it| it.generation == complaint.generation);
            self.complaint.set(first.or(Some(complaint)));
            self.notify();
        }
    }

    /// Puts whoever is at fault on probation, and gives the reason to recover.
    pub(super) fn judge(&self, Complain { accuser, accused, symptom, .. }: Complain) -> String {
        let (timeout, now) = (self.failure_timeout(), self.host.runtime.now());
        let has_just_recovered = self.has_recovered_within(probation::TERM + timeout);
        self.roster.update(|roster| {
            let is_overdue = |node| roster.get(node).is_some_and(|it| it.is_overdue(timeout, now));
            // If only one of the two is late with its heartbeat too, the fault is its own.
            match (is_overdue(&accuser), is_overdue(&accused)) {
                (true, false) => roster.charge(&accuser, Charge::Stuck, now),
                (false, true) => roster.charge(&accused, Charge::Stuck, now),
                _ => {
                    roster.charge(&accused, Charge::Stuck, now);
                    if has_just_recovered {
                        roster.charge(&accuser, Charge::Suspect, now);
                    }
                }
            }
        });
        format!("{accused} {symptom}")
    }
}
