//! What a proxy refuses because of its [site's](ledgerline_protocol::site) role.
//!
//! A client that wants the primary never names another role's generation. So if it gets an answer, that is from a
//! primary, and it knows the site's record.

use ledgerline_protocol::{
    Version,
    messages::proxy::{Abort, Commit, Refusal},
    site::{SiteRole, is_primarys_alone},
};

use super::Proxy;

impl Proxy {
    /// Whether a client that knows generation `ordinal` has yet to hear of the site's role.
    pub(super) fn predates_role(&self, ordinal: u64) -> bool {
        self.site.as_ref().is_some_and(|site| ordinal < site.first_ordinal)
    }

    /// Whether applications must not hear of `version`, because the standby may have replaced this primary.
    pub(super) fn is_fenced_at(&self, version: Version) -> bool {
        self.site.as_ref().is_some_and(|site| version > self.host.limit(site))
    }

    pub(super) fn refusal_by_site(&self, commit: &Commit) -> Option<Abort> {
        let (site, unavailable) = (self.site.as_ref()?, Abort::Refused(Refusal::Unavailable));
        let refusal = match site.role {
            _ if self.predates_role(commit.ordinal) => return Some(unavailable),
            SiteRole::Primary if self.is_fenced_at(self.watermark.get().version) => unavailable,
            SiteRole::Primary => return None,
            _ => Abort::Invalid("this site is not the primary, and can only be read".into()),
        };
        commit.mutations.iter().any(is_primarys_alone).then_some(refusal)
    }

    /// An attempt from before this may have committed at the other site, with no trace in these logs.
    pub(super) fn commit_ids_known_from(&self) -> Version {
        let primary = self.site.as_ref().filter(|site| site.is_primary());
        primary.and_then(|site| site.exact_from).unwrap_or_default()
    }
}
