//! Finalizing an upgrade: raising the cluster version. See [`ledgerline_protocol::release`].
//!
//! It takes a recovery, so that all roles of a generation go by one version.
//!
//! A node can be rolled back just after the controller has checked its release. That harms nobody else: it stops as
//! soon as it hears of the new version, and runs again once it is given the new release.

use ledgerline_protocol::{ProtocolVersion, status::upgrade};
use ledgerline_runtime::probe;

use super::{paxos::Deposed, state::Controller};

impl Controller {
    /// The inner result is the operator's answer.
    pub(super) async fn finalize(
        &self,
        version: ProtocolVersion,
    ) -> Result<Result<(), String>, Deposed> {
        if self.cluster_state().cluster_version < version && self.objection_to(version).is_none() {
            probe("controller: finalizing an upgrade");
            let reason = format!("an upgrade to version {version} is being finalized");
            self.recovering_since.set(Some(self.host.runtime.now()));
            self.recover(reason, Some(version)).await?;
            self.recovering_since.set(None);
        }
        if self.cluster_state().cluster_version >= version {
            return Ok(Ok(()));
        }
        Ok(Err(self.objection_to(version).unwrap_or("a recovery came between: try again".into())))
    }

    /// Why the cluster version cannot be raised to `version` now, if it cannot.
    pub(super) fn objection_to(&self, version: ProtocolVersion) -> Option<String> {
        let status = self.status();
        let mut obstacles = upgrade::obstacles(&status, version);
        if obstacles.is_empty() && self.is_reading_known_nodes() {
            obstacles.push(upgrade::Obstacle::UnknownOwners);
        }
        (!obstacles.is_empty())
            .then(|| format!("the upgrade cannot be finalized: {}", upgrade::describe(&obstacles)))
    }
}
