//! What a server does at the record of an [ingestion](ledgerline_protocol::ingest).

use std::time::Duration;

use ledgerline_protocol::{Version, ingest::Record};
use ledgerline_runtime::probe;

use super::assignment::Shards;
use super::gate::{self, Case};
use super::shared::Shared;
use super::store::Store;

const READ_RETRY_AFTER: Duration = Duration::from_millis(100);

/// Gives up the record's range, unless the store has its rows. Call it before the entry at `version`.
pub async fn check(shared: &Shared, shards: &Shards, record: &Record, version: Version) {
    let older = || shared.store.borrow_mut().before_record(&record.range, version);
    if older().is_empty() {
        return;
    }
    let has_receipt = has_receipt(shared, record).await;
    let ranges = &older();
    if has_receipt {
        shared.store.borrow().watches.wake_all();
    } else if shared.is_quarantined {
        ranges.ranges().for_each(|range| shared.store.borrow_mut().seal(range));
    } else if let Some(permit) = gate::judge(&Case::MissedIngestion { ranges }).permit() {
        probe("storage: had missed ingested rows");
        shards.copy_again(&permit);
    }
    shared.changed.set(());
}

async fn has_receipt(shared: &Shared, record: &Record) -> bool {
    let key = Store::receipt_key(record.read_version, record.nonce);
    loop {
        let found = shared.engine.get_urgently(vec![key.clone()]).await;
        match found.and_then(|found| shared.check_engine().map(|()| found)) {
            Ok(found) => return found[0].is_some(),
            Err(_) if shared.is_quarantined => return false,
            Err(error) => _ = shared.on_read_error(error),
        }
        shared.host.runtime.sleep(READ_RETRY_AFTER).await;
    }
}
