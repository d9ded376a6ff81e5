//! Reading and changing the table of [tenants].

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use ledgerline_protocol::{
    messages::tenants::ConfirmTenants,
    stored,
    tenants::{self, APPROVAL_KEY, Rights, STAMP_KEY, STARTS, Starts, TENANTS, Tenant, WITHDRAWN},
};

use crate::{
    Address, Database, Error, Key, KeyRange, Options, Result, Transaction, Version, Versionstamp,
};

/// A value that is to be nothing but its commit's versionstamp.
const BARE_STAMP: [u8; Versionstamp::BYTES + size_of::<u32>()] = [0; _];
/// It outlasts the [`tenants::LEASE`] of a node that does not answer.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRM_RETRY: Duration = Duration::from_millis(100);

impl Database {
    /// Adds a tenant, or replaces its record. Takes an operator's certificate, and returns a version for
    /// [`Self::confirm_tenants`]. A name that was revoked is refused.
    pub async fn set_tenant(&self, name: &str, tenant: &Tenant) -> Result<Version> {
        self.change_tenant(name, Some(tenant), |_| {}).await
    }

    /// Likewise, also if the name was revoked. All certificates that were ever made for it then work again.
    pub async fn reinstate_tenant(&self, name: &str, tenant: &Tenant) -> Result<Version> {
        self.change_tenant(name, Some(tenant), |tx| tx.clear(tenants::withdrawn_key(name))).await
    }

    /// Removes a tenant's record if there is one. Its keys stay.
    pub async fn revoke_tenant(&self, name: &str) -> Result<Version> {
        self.change_tenant(name, None, |_| {}).await
    }

    pub async fn tenants(&self) -> Result<BTreeMap<String, Tenant>> {
        self.with_options(Options::system()).run(async |tx| tx.tenants().await).await
    }

    /// Whether all tenants are suspended, since a revocation may have been dropped, as of `tx`, which needs access to system keys.
    pub async fn are_tenants_suspended(&self, tx: &Transaction) -> Result<bool> {
        let Some(approved) = tx.get(APPROVAL_KEY).await? else { return Ok(false) };
        Ok(approved[..] != self.approval().await)
    }

    /// Has this site refuse all tenants, until [`Self::resume_tenants`].
    pub async fn suspend_tenants(&self) -> Result<()> {
        let suspend = async |tx: Transaction| {
            tx.suspend_tenants();
            Ok(())
        };
        self.with_options(Options::system()).run(suspend).await
    }

    /// Ends a suspension. First repeat the revocations that the forced recovery has dropped.
    pub async fn resume_tenants(&self) -> Result<()> {
        let approve = async |tx: Transaction| {
            tx.get(APPROVAL_KEY).await?;
            tx.set(APPROVAL_KEY, self.approval().await);
            Ok(())
        };
        self.with_options(Options::system()).run(approve).await
    }

    /// Makes sure in `tx` that the next forced recovery will suspend the tenants.
    pub async fn tie_tenants_to_history(&self, tx: &Transaction) -> Result<()> {
        if tx.get(APPROVAL_KEY).await?.is_none() {
            tx.set(APPROVAL_KEY, self.approval().await);
        }
        Ok(())
    }

    async fn approval(&self) -> [u8; 8] {
        tenants::approval(&self.view().wait_for(Option::clone).await.cluster_state.founding)
    }

    /// Roughly how many bytes lie under the prefixes that a tenant may write.
    pub async fn stored_bytes(&self, rights: &Rights) -> Result<u64> {
        let ranges = rights.writable.ranges();
        let sizes =
            self.run(|tx| try_join_all(ranges.iter().map(|it| tx.estimated_size(it.clone()))));
        Ok(sizes.await?.into_iter().sum())
    }

    /// Waits until `nodes` enforce the table as of `version`, and returns those that have not said so in time.
    /// By then, those serve no tenant by an older table either.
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

    async fn change_tenant(
        &self,
        name: &str,
        tenant: Option<&Tenant>,
        prepare: impl Fn(&Transaction),
    ) -> Result<Version> {
        let checked = tenants::check_name(name).and_then(|()| tenant.map_or(Ok(()), Tenant::check));
        checked.map_err(Error::Rejected)?;
        let commit = async |tx: Transaction| {
            prepare(&tx);
            futures::try_join!(tx.write_tenant(name, tenant), self.tie_tenants_to_history(&tx))?;
            tx.commit().await
        };
        let stamp = self.with_options(Options::system()).run(commit).await?;
        Ok(stamp.expect("the transaction has written").version)
    }
}

impl Transaction {
    /// Writes a tenant's record, or with `None` removes it. Takes access to system keys.
    ///
    /// Its rights to the keys that it could read before keep their starts. The others start at this commit.
    pub async fn write_tenant(&self, name: &str, tenant: Option<&Tenant>) -> Result<()> {
        let rows = KeyRange::prefix(&tenants::starts_key(name));
        let key = |prefix: &Key| [&rows.begin[..], prefix].concat();
        let withdrawn = tenants::withdrawn_key(name);
        let (mut starts, record, mark) = futures::try_join!(
            self.starts_in(rows.clone()),
            self.get(tenants::key(name)),
            self.get(&withdrawn)
        )?;
        if tenant.is_some() && mark.is_some() {
            return Err(Error::Rejected(format!(
                "the tenant `{name}` was revoked, and new rights would revive all its certificates. \
                 Use a new name, or if none has leaked, `ledgerline tenant set --reinstate`"
            )));
        }
        let mut old = starts.remove(name).unwrap_or_default();
        // Protocol 11 stored records without their starts. A right that has none covers all versions.
        let previous = record.as_ref().and_then(|it| stored::decode::<Tenant>(it).ok());
        let held = || previous.iter().flat_map(Tenant::prefixes);
        old.retain(|started, _| held().any(|prefix| started.starts_with(prefix)));
        for prefix in held() {
            old.entry(prefix.clone()).or_default();
        }
        self.clear_range(&rows.begin, &rows.end);
        let prefixes = || tenant.into_iter().flat_map(Tenant::prefixes);
        let is_kept = |old: &&Key| prefixes().any(|prefix| old.starts_with(prefix));
        for prefix in prefixes().chain(old.keys().filter(is_kept)) {
            let covering = old.iter().filter(|(old, _)| prefix.starts_with(old));
            match covering.map(|(_, start)| *start).min() {
                Some(version) => {
                    self.set(key(prefix), Versionstamp { version, index: 0 }.to_bytes())
                }
                None => self.set_versionstamped_value(key(prefix), BARE_STAMP),
            }
        }
        match tenant {
            Some(tenant) => self.set(tenants::key(name), stored::encode(tenant)),
            None => self.clear(tenants::key(name)),
        }
        if tenant.is_none() && record.is_some() {
            self.mark_revoked(name);
        }
        self.set_versionstamped_value(STAMP_KEY, BARE_STAMP);
        Ok(())
    }

    /// Lasts until [`Database::resume_tenants`]. Takes access to system keys.
    pub fn suspend_tenants(&self) {
        self.set(APPROVAL_KEY, "");
    }

    /// Keeps a name that has no record from getting one, unless it is reinstated. Takes access to system keys.
    pub fn mark_revoked(&self, name: &str) {
        self.set(tenants::withdrawn_key(name), "");
        self.set_versionstamped_value(STAMP_KEY, BARE_STAMP);
    }

    /// Takes access to system keys.
    pub async fn revoked_tenants(&self) -> Result<BTreeSet<String>> {
        let name = |key: &Key| String::from_utf8_lossy(&key[WITHDRAWN.begin.len()..]).into();
        Ok(self.get_range(WITHDRAWN).await?.rows.iter().map(|(key, _)| name(key)).collect())
    }

    /// Where each tenant's rights start. Takes access to system keys.
    pub async fn tenants_starts(&self) -> Result<BTreeMap<String, Starts>> {
        self.starts_in(STARTS).await
    }

    async fn starts_in(&self, range: KeyRange) -> Result<BTreeMap<String, Starts>> {
        let mut all = BTreeMap::<String, Starts>::new();
        for (key, value) in self.get_range(range).await?.rows {
            let mut parts = key[STARTS.begin.len()..].splitn(2, |byte| *byte == b'/');
            let name = String::from_utf8_lossy(parts.next().unwrap_or_default()).into();
            // A start that cannot be decoded never comes.
            let start = value.first_chunk().map_or(u64::MAX, |it| u64::from_be_bytes(*it));
            let prefix = key.slice_ref(parts.next().unwrap_or_default());
            all.entry(name).or_default().insert(prefix, Version(start));
        }
        Ok(all)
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
