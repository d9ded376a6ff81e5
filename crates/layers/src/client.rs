//! The Rust client as a [`Store`]. Its transactions can be handed to any layer as they are.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use ledgerline_client::{self as client, Database, KeyRange, Version};

use crate::{
    Claims, Continuity, Error, Prefetch, Result, Row, Scan, Store, Transaction,
    records::IndexChecks,
};

impl Store for Database {
    type Transaction = client::Transaction;

    fn begin(&self) -> client::Transaction {
        self.begin()
    }
}

/// Lets layers be used inside [`Database::try_run`].
impl client::BodyError for Error {
    fn store_error(&self) -> Option<&client::Error> {
        match self {
            Self::Client(error) => Some(error),
            _ => None,
        }
    }
}

async fn read_rows(
    tx: &client::Transaction,
    Scan { range, limit, reverse, snapshot }: Scan,
    prefetch: Option<Prefetch>,
) -> Result<Vec<Row>> {
    let scan = limit.into_iter().fold(range.into(), client::Scan::limit);
    let scan = prefetch.into_iter().fold(scan, client::Scan::prefetch);
    let scan = if reverse { scan.reverse() } else { scan };
    let page = if snapshot { tx.snapshot().get_range(scan) } else { tx.get_range(scan) };
    Ok(page.await?.rows)
}

impl Transaction for client::Transaction {
    async fn read_version(&self) -> Result<Version> {
        Ok(self.read_version().await?)
    }

    async fn get(&self, key: Vec<u8>) -> Result<Option<Bytes>> {
        Ok(self.get(key).await?)
    }

    fn scan(&self, scan: Scan) -> impl Future<Output = Result<Vec<Row>>> {
        read_rows(self, scan, None)
    }

    fn scan_and_prefetch(
        &self,
        scan: Scan,
        prefetch: Prefetch,
    ) -> impl Future<Output = Result<Vec<Row>>> {
        read_rows(self, scan, Some(prefetch))
    }

    async fn get_if_allowed(&self, key: Vec<u8>) -> Result<Option<Option<Bytes>>> {
        match self.beside(self.read_version().await?).get(key).await {
            Err(client::Error::Denied(_) | client::Error::Locked | client::Error::Snapshot(_)) => {
                Ok(None)
            }
            value => Ok(Some(value?)),
        }
    }

    async fn continuity(&self, range: &KeyRange, since: Version) -> Result<Continuity> {
        Ok(self.continuity(range, since).await?)
    }

    fn index_checks(&self) -> Arc<IndexChecks> {
        let checks = self.layer_cache::<IndexChecks>();
        checks.client.get_or_init(|| self.client_id());
        checks
    }

    async fn restored_at(&self, range: &KeyRange) -> Result<Option<Version>> {
        Ok(self.restored_at(range).await?)
    }

    fn set(&self, key: Vec<u8>, value: Vec<u8>) {
        self.set(key, value);
    }

    fn clear(&self, key: Vec<u8>) {
        self.clear(key);
    }

    fn clear_range(&self, range: KeyRange) {
        self.clear_range(range.begin, range.end);
    }

    fn add(&self, key: Vec<u8>, amount: i64) {
        self.add(key, amount);
    }

    fn add_without_conflict(&self, key: Vec<u8>, amount: i64) {
        self.without_write_conflicts().add(key, amount);
    }

    fn add_within(&self, key: Vec<u8>, amount: i64, bounds: RangeInclusive<i64>) {
        self.add_within(key, amount, bounds);
    }

    fn add_to_total(&self, key: Vec<u8>, amount: i128) {
        self.atomic(client::MutationKind::Add, &key, amount.to_le_bytes());
        self.atomic(client::MutationKind::CompareAndClear, key, [0; 16]);
    }

    fn lower_to(&self, key: Vec<u8>, number: u64) {
        self.atomic(client::MutationKind::Min, key, number.to_le_bytes());
    }

    fn set_versionstamped_key(&self, key: Vec<u8>, value: Vec<u8>) {
        self.set_versionstamped_key(key, value);
    }

    fn set_versionstamped_value(&self, key: Vec<u8>, value: Vec<u8>) {
        self.set_versionstamped_value(key, value);
    }

    fn set_versionstamped_value_unseen(&self, key: Vec<u8>, value: Vec<u8>) {
        self.set_versionstamped_value_unseen(key, value);
    }

    fn next_serial(&self) -> u64 {
        self.next_serial()
    }

    fn add_read_conflict_key(&self, key: &[u8]) {
        self.add_read_conflict_key(key);
    }

    fn add_read_conflict_range(&self, range: KeyRange) {
        self.add_read_conflict_range(range.begin, range.end);
    }

    fn add_write_conflict_key(&self, key: &[u8]) {
        self.add_write_conflict_key(key);
    }

    fn exclusively<T>(&self, change: impl FnOnce(&Self, &mut Claims) -> T) -> T {
        self.exclusively(change)
    }

    async fn commit(&self) -> Result<Version> {
        Ok(self.commit().await?.map_or(Version::default(), |stamp| stamp.version))
    }

    async fn on_error(&self, error: Error) -> Result<()> {
        let Error::Client(error) = error else { return Err(error) };
        Ok(self.on_error(error).await?)
    }
}
