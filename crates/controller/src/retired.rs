//! Keeping the list of retired logs short.
//!
//! A generation that has batches of its own must be listed until the trim point passes them, and the
//! list is sent to every node after each election. If that took longer than the failure timeout, no
//! controller would last. So once the list has its allowed length, the wait before an *optional* recovery
//! doubles with every few entries more. Then a machine that keeps failing no longer gets its roles back.
//!
//! A recovery that commits may depend on never waits: one dead store holds the trim point still for as
//! long as its repair takes, and the promise of progress stands meanwhile.

use std::time::Duration;

use ledgerline_protocol::{ClusterState, codec};

use super::{roster::Roster, state::Controller};

/// Any cluster is allowed so many.
const ALLOWED_MIN: usize = 128;
/// A controller's copies for all nodes take a tenth of a second at a third of a gigabit.
const SENT_BYTES_MAX: usize = 4 << 20;
const FIRST_WAIT: Duration = Duration::from_millis(500);
const ENTRIES_PER_DOUBLING: usize = 4;
/// That is 68 years.
const DOUBLINGS_MAX: usize = 32;

impl Controller {
    /// The `reason` for an optional recovery, if that need not wait. Otherwise status is told.
    pub(super) fn unless_put_off(&self, roster: &Roster, reason: &str) -> Option<String> {
        let cluster_state = self.cluster_state();
        let wait = self.wait_for_retired(roster, &cluster_state);
        if wait.is_zero() {
            return Some(reason.into());
        }
        self.waiting_for.replace(Some(format!(
            "a recovery, because {reason}. It is put off for {} s, since the logs have not been trimmed \
             through {} recoveries: mend what causes those, and any store that makes nothing durable",
            wait.as_secs() + 1,
            cluster_state.retired.len()
        )));
        None
    }

    /// How much longer it must wait, unless the list gets shorter.
    fn wait_for_retired(&self, roster: &Roster, cluster_state: &ClusterState) -> Duration {
        let nodes = roster.members().len().max(1);
        let bytes_max = self.host.settings.cluster_state_bytes_max.min(SENT_BYTES_MAX / nodes);
        let Some(excess) = excess(cluster_state, bytes_max) else { return Duration::ZERO };
        let doublings = (excess / ENTRIES_PER_DOUBLING).min(DOUBLINGS_MAX);
        let wait = FIRST_WAIT.mul_f64((1u64 << doublings) as f64);
        wait.saturating_sub(self.host.runtime.now() - self.last_recovery.get())
    }
}

/// By how many entries the list is too long, if it has its allowed length.
fn excess(cluster_state: &ClusterState, bytes_max: usize) -> Option<usize> {
    let count = Some(cluster_state.retired.len()).filter(|&count| count >= ALLOWED_MIN)?;
    let bytes =
        codec::in_version(cluster_state.cluster_version, || codec::encoded_len(cluster_state));
    count.checked_sub(ALLOWED_MIN.max(count * bytes_max / bytes))
}
