//! Reading and changing the table of [tenants].

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join_all, try_join_all};
use ledgerline_protocol::{
    messages::tenants::ConfirmTenants,
    stored,
    tenants::{self, Rights, STAMP_KEY, TENANTS, Tenant},
};

use crate::{Address, Database, Error, Options, Result, Transaction, Version, Versionstamp};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRM_RETRY: Duration = Duration::from_millis(100);

impl Database {
    /// Adds a tenant, or replaces its record. Takes an operator's certificate, and returns a version for
    /// [`Self::confirm_tenants`].
    pub async fn set_tenant(&self, name: &str, tenant: &Tenant) -> Result<Version> {
        tenants::check_name(name).and_then(|()| tenant.check()).map_err(Error::Rejected)?;
        self.change_tenant(name, Some(tenant)).await
    }

    /// Likewise, removes a tenant's record if there is one. Its keys stay.
    pub async fn revoke_tenant(&self, name: &str) -> Result<Version> {
        self.change_tenant(name, None).await
    }

    pub async fn tenants(&self) -> Result<BTreeMap<String, Tenant>> {
        self.with_options(Options::system()).run(async |tx| tx.tenants().await).await
    }

    /// Roughly how many bytes lie under the prefixes that a tenant may write.
    pub async fn stored_bytes(&self, rights: &Rights) -> Result<u64> {
        let ranges = rights.writable.ranges();
        let sizes =
            self.run(|tx| try_join_all(ranges.iter().map(|it| tx.estimated_size(it.clone()))));
        Ok(sizes.await?.into_iter().sum())
    }

    /// Waits until `nodes` enforce the table as of `version`, and returns those that have not said so in time.
    pub async fn confirm_tenants(&self, version: Version, nodes: &[Address]) -> Vec<Address> {
        let unconfirmed = async |node: &Address| {
            let confirmed = async {
                while self.rpc().call(node, &ConfirmTenants(version)).await.is_err() {
                    self.runtime().sleep(CONFIRM_RETRY).await;
                }
            };
            self.runtime().timeout(CONFIRM_TIMEOUT, confirmed).await.err().map(|_| node.clone())
        };
        join_all(nodes.iter().map(unconfirmed)).await.into_iter().flatten().collect()
    }

    async fn change_tenant(&self, name: &str, tenant: Option<&Tenant>) -> Result<Version> {
        let commit = |tx: Transaction| {
            tx.write_tenant(name, tenant);
            tx.commit()
        };
        let stamp = self.with_options(Options::system()).run(commit).await?;
        Ok(stamp.expect("the transaction has written").version)
    }
}

impl Transaction {
    /// Writes a tenant's record, or with `None` removes it. Takes access to system keys.
    pub fn write_tenant(&self, name: &str, tenant: Option<&Tenant>) {
        match tenant {
            Some(tenant) => self.set(tenants::key(name), stored::encode(tenant)),
            None => self.clear(tenants::key(name)),
        }
        self.set_versionstamped_value(STAMP_KEY, [0; Versionstamp::BYTES + size_of::<u32>()]);
    }

    /// Takes access to system keys. A record that cannot be decoded is left out, and so grants nothing.
    pub async fn tenants(&self) -> Result<BTreeMap<String, Tenant>> {
        let rows = self.get_range(TENANTS).await?.rows;
        let decoded = rows.iter().filter_map(|(key, value)| {
            let name = str::from_utf8(&key[TENANTS.begin.len()..]).ok()?;
            Some((name.into(), stored::decode(value).ok()?))
        });
        Ok(decoded.collect())
    }
}
