//! The table of [tenants](ledgerline_protocol::tenants) in a backup.
//!
//! The leader stores the whole table whenever it has changed. A restore takes the newest, whatever version of the data
//! it restores, so that going back in time undoes no revocation.

use std::collections::BTreeMap;

use ledgerline_client::{Database, Options};
use ledgerline_protocol::{
    stored::Stored,
    tenants::{STAMP_KEY, Tenant, TenantLayout},
};

use crate::Result;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantTable(pub BTreeMap<String, Tenant>);

impl TenantTable {
    /// Gives the table to a cluster that has never had one. Says whether it did.
    pub async fn restore(&self, database: &Database) -> Result<bool> {
        let database = database.with_options(Options::system());
        let restore = database.run(async |tx| {
            let is_wanted = !self.0.is_empty() && tx.get(STAMP_KEY).await?.is_none();
            if is_wanted {
                let write = self.0.iter().map(|(name, it)| tx.write_tenant(name, Some(it)));
                futures::future::try_join_all(write).await?;
            }
            Ok(is_wanted)
        });
        Ok(restore.await?)
    }
}

impl Stored for TenantTable {
    const NAME: &'static str = "backup-tenants";
    const VERSION: u8 = 1;
    type Layout = Vec<(String, TenantLayout)>;

    fn to_layout(&self) -> Self::Layout {
        self.0.iter().map(|(name, tenant)| (name.clone(), tenant.to_layout())).collect()
    }

    fn from_layout(layout: Self::Layout) -> Option<Self> {
        let tenants = layout.into_iter().map(|(name, it)| Some((name, Tenant::from_layout(it)?)));
        tenants.collect::<Option<_>>().map(Self)
    }
}
