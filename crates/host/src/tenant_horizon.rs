//! The last version whose rows a node may show to a tenant.
//!
//! The [`LEASE`] bounds the age of a node's table of tenants by the clock, and at a primary versions follow the clock.
//! At a standby they do not: it may pass an hour's versions in a moment, or get another history's rows by seeding.
//! So there the table also ages by versions, and a read beyond it waits until the node has read the table again.

use std::{collections::BTreeMap, sync::Arc};

use ledgerline_protocol::{
    Version,
    site::Site,
    tenants::{LEASE, Rights},
};

/// The table of tenants, as the node has last read it.
#[derive(Default)]
pub struct TenantHorizon {
    pub read_at: Version,
    pub rights: BTreeMap<String, Arc<Rights>>,
}

impl TenantHorizon {
    /// `None` if it is unbounded.
    pub fn of(&self, rights: &Arc<Rights>, site: Option<&Site>) -> Option<Version> {
        let site = site?;
        if self.rights.get(&rights.name) != Some(rights) {
            // The connection is about to be closed.
            Some(Version(0))
        } else if !site.is_exact_at(self.read_at) || self.read_at < site.began {
            Some(self.read_at)
        } else {
            (!site.is_primary()).then(|| self.read_at.plus(LEASE.as_micros() as u64))
        }
    }
}
