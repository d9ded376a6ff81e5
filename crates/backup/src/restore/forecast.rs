//! Tells the distributor where a restore's bytes will go, so that it can spread the shards first.
//!
//! Each range is a row, under the restore's id and the range's first key. The value is the range's
//! size, as eight big-endian bytes, and then its end.

use bytes::Buf;
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::{Key, KeyRange};

use super::state::{FORECASTS, Restore, key};
use crate::{Result, job::as_system};

/// With these limits, a forecast fits in one transaction.
const RANGES_MAX: usize = 4096;
const KEY_BYTES_MAX: usize = 256;

/// `runs` are the first keys and the sizes of consecutive range files.
pub(super) fn write(tx: &Transaction, Restore { id, goal, .. }: &Restore, runs: &[(Key, u64)]) {
    let (target, prefix) = (goal.target(), key(FORECASTS, &[*id]));
    let (mut end, mut bytes) = (target.end.to_vec(), 0);
    for runs in runs.chunks(runs.len().div_ceil(RANGES_MAX).max(1)).rev() {
        bytes += runs.iter().map(|(_, bytes)| bytes).sum::<u64>();
        let mut begin = goal.target_key(&runs[0].0).into_owned();
        begin.truncate(KEY_BYTES_MAX);
        if target.begin <= begin && begin < end {
            tx.set([&prefix, &begin[..]].concat(), [&bytes.to_be_bytes(), &end[..]].concat());
            (end, bytes) = (begin, 0);
        }
    }
}

/// The key ranges that the restore with this `id` fills, and about how many bytes each will have.
pub async fn forecast(database: &Database, id: u64) -> Result<Vec<(KeyRange, u64)>> {
    let prefix = key(FORECASTS, &[id]);
    let rows = as_system(database).run(|tx| tx.get_range(KeyRange::prefix(&prefix))).await?.rows;
    let ranges = rows.into_iter().filter_map(|(key, mut end)| {
        let bytes = end.try_get_u64().ok()?;
        Some((KeyRange { begin: key.slice(prefix.len()..), end }, bytes))
    });
    Ok(ranges.collect())
}
