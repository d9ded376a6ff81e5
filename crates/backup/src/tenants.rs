//! The table of [tenants](ledgerline_protocol::tenants) in a backup.
//!
//! The leader stores the whole table whenever it has changed. A restore takes the newest, whatever version of the data
//! it restores, so that going back in time undoes no revocation.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::{Database, Options};
use ledgerline_protocol::{
    Version, codec,
    stored::{FormatError, Stored},
    tenants::{STAMP_KEY, Starts, Tenant, TenantLayout},
};

use crate::Result;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantTable {
    pub tenants: BTreeMap<String, Tenant>,
    /// The names that were revoked, whose certificates are still valid.
    pub revoked: BTreeSet<String>,
    /// The table may lack a revocation, and grants nothing until an operator has approved it.
    pub is_suspended: bool,
    /// Where each tenant's rights start. Those of a tenant that is missing cover all versions.
    pub starts: BTreeMap<String, Starts>,
}

impl TenantTable {
    /// Gives the table to a cluster that has never had one, and says whether it did. Any other gets only the
    /// revoked names that it does not use.
    pub async fn restore(&self, database: &Database) -> Result<bool> {
        if *self == Self::default() {
            return Ok(false);
        }
        let database = database.with_options(Options::system());
        let restore = database.run(async |tx| {
            let (stamp, present) = futures::try_join!(tx.get(STAMP_KEY), tx.tenants())?;
            if stamp.is_none() {
                let write = self.tenants.iter().map(|(name, it)| tx.write_tenant(name, Some(it)));
                futures::future::try_join_all(write).await?;
                if self.is_suspended {
                    tx.suspend_tenants();
                }
            }
            let unused = self.revoked.iter().filter(|name| !present.contains_key(*name));
            unused.for_each(|name| tx.mark_revoked(name));
            Ok(stamp.is_none())
        });
        Ok(restore.await?)
    }
}

impl Stored for TenantTable {
    const NAME: &'static str = "backup-tenants";
    const VERSION: u8 = 2;
    /// Version 1 has only the first list.
    type Layout = (Vec<(String, TenantLayout)>, Vec<String>, bool, Vec<(String, Vec<u8>, u64)>);

    fn to_layout(&self) -> Self::Layout {
        let tenants = self.tenants.iter().map(|(name, tenant)| (name.clone(), tenant.to_layout()));
        let starts = self.starts.iter().flat_map(|(name, starts)| {
            starts.iter().map(|(prefix, start)| (name.clone(), prefix.to_vec(), start.0))
        });
        (
            tenants.collect(),
            self.revoked.iter().cloned().collect(),
            self.is_suspended,
            starts.collect(),
        )
    }

    fn from_layout((tenants, revoked, is_suspended, all_starts): Self::Layout) -> Option<Self> {
        let mut starts = BTreeMap::<_, Starts>::new();
        for (name, prefix, start) in all_starts {
            starts.entry(name).or_default().insert(prefix.into(), Version(start));
        }
        let tenants = tenants.into_iter().map(|(name, it)| Some((name, Tenant::from_layout(it)?)));
        Some(Self {
            tenants: tenants.collect::<Option<_>>()?,
            revoked: BTreeSet::from_iter(revoked),
            is_suspended,
            starts,
        })
    }

    fn decode_earlier(
        version: u8,
        layout: &[u8],
    ) -> Option<std::result::Result<Self, FormatError>> {
        let table =
            || Self::from_layout((codec::decode(layout).ok()?, Vec::new(), false, Vec::new()));
        (version == 1).then(|| table().ok_or(FormatError::malformed::<Self>()))
    }
}
