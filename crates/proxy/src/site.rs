//! What a proxy refuses because of its [site's](ledgerline_protocol::site) role.
//!
//! A client that wants the primary never names another role's generation. So if it gets an answer, that is from a
//! primary, and it knows the site's record.

use std::time::Duration;

use futures::{FutureExt, future::LocalBoxFuture};
use ledgerline_client::sites::Distant;
use ledgerline_protocol::{
    CommitId, ConflictRanges, Mutations, SYSTEM_BEGIN, Version,
    messages::{
        proxy::{Abort, Commit, Refusal, Resolution},
        standby::ResolveAtStandby,
    },
    site::{SiteRole, is_primarys_alone},
};

use super::Proxy;

/// A client gives a proxy only a little longer.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(1500);

/// Whether only a primary may take a commit with these parts. A standby's resolvers never see the applications' writes.
pub(super) fn needs_primary(mutations: &Mutations, conflicts: [&ConflictRanges; 2]) -> bool {
    mutations.iter().any(is_primarys_alone)
        || conflicts.iter().any(|it| it.iter().any(|range| range.begin() < SYSTEM_BEGIN))
}

impl Proxy {
    /// Whether a client that knows generation `ordinal` has yet to hear of the site's role, or of the versions
    /// that the present run has leapt over.
    pub(super) fn predates_role(&self, ordinal: u64) -> bool {
        self.site.as_ref().is_some_and(|site| ordinal < site.first_ordinal)
            || self
                .host
                .cluster_state()
                .and_then(|it| it.run())
                .is_some_and(|it| ordinal < it.ordinal)
    }

    /// Asks now for a [confirmation](ledgerline_host::site_fence), unless the site needs none.
    pub(super) fn confirm_site(&self) -> Option<LocalBoxFuture<'static, bool>> {
        let site = self.site.as_ref().filter(|site| site.needs_confirmation())?;
        Some(self.host.fence.confirm(&self.host.runtime, site).boxed_local())
    }

    /// The last version that an application's commit may get, if there is one.
    pub(super) fn limit(&self) -> Option<Version> {
        self.host.fence.limit(self.site.as_ref()?)
    }

    pub(super) fn refusal_by_site(&self, commit: &Commit) -> Option<Abort> {
        let (site, unavailable) = (self.site.as_ref()?, Abort::Refused(Refusal::Unavailable));
        let refusal = match site.role {
            _ if self.predates_role(commit.ordinal) => return Some(unavailable),
            SiteRole::Primary
                if self.limit().is_some_and(|it| it <= self.watermark.get().version) =>
            {
                unavailable
            }
            SiteRole::Primary => return None,
            _ => Abort::Invalid("this site is not the primary, and can only be read".into()),
        };
        needs_primary(&commit.mutations, [&commit.reads, &commit.writes]).then_some(refusal)
    }

    /// An attempt from before this may have committed at the other site, with no trace in these logs.
    pub(super) fn commit_ids_known_from(&self) -> Version {
        let primary = self.site.as_ref().filter(|site| site.is_primary());
        primary.and_then(|site| site.exact_from).unwrap_or_default()
    }

    /// What the other site knows of such attempts. Nothing, if it does not answer.
    pub(super) async fn resolve_at_standby(
        &self,
        attempts: Vec<(CommitId, Version)>,
    ) -> Option<Vec<Resolution>> {
        let site = self.site.as_ref().filter(|_| !attempts.is_empty())?;
        let standby = Distant::new(&self.host.runtime, site.peer.as_ref()?);
        let ask = ResolveAtStandby { attachment: site.attachment, attempts };
        self.host.runtime.timeout(STANDBY_TIMEOUT, standby.call(&ask)).await.ok()?
    }
}
