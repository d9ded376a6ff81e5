//! Keys that FoundationDB's bindings and layers read but that we do not store: those from
//! `\xff\xff` up, and the shard boundaries under `\xff/keyServers/`.

use std::{os::unix::ffi::OsStrExt, sync::Arc};

use futures::FutureExt;
use ledgerline_client::{Key, KeyRange, Pending, SystemKeys, Transaction, Value};
use ledgerline_protocol::KEYSPACE_END;

use crate::{
    answer::Answer,
    connection::Connection,
    error::{Code, Result},
    network::api_predates,
    range::RangeRead,
    settings::Settings,
    stamped_keys::StampedKeys,
    status,
};

const SPECIAL_END: &[u8] = b"\xff\xff\xff";
const BOUNDARIES: &[u8] = b"\xff/keyServers/";
const TRANSACTION: KeyRange =
    KeyRange::of_static(b"\xff\xff/transaction/", b"\xff\xff/transaction0");
const CONFLICTING_KEYS: &[u8] = b"\xff\xff/transaction/conflicting_keys/";
const READ_CONFLICTS: &[u8] = b"\xff\xff/transaction/read_conflict_range/";
const WRITE_CONFLICTS: &[u8] = b"\xff\xff/transaction/write_conflict_range/";
const TENANTS: KeyRange =
    KeyRange::of_static(b"\xff\xff/management/tenant/map/", b"\xff\xff/management/tenant/map0");

pub fn is_special(key: &[u8]) -> bool {
    KEYSPACE_END <= key && key < SPECIAL_END
}

pub async fn get(connection: Arc<Connection>, key: Key) -> Result<Answer> {
    let value = match &key[..] {
        b"\xff\xff/status/json" => Some(status::json(&connection).await.to_string().into()),
        b"\xff\xff/connection_string" => Some(connection.connection_string().into()),
        b"\xff\xff/cluster_file_path" => {
            connection.path.as_ref().map(|path| path.as_os_str().as_bytes().to_vec().into())
        }
        _ if api_predates(630) => return Err(Code::KEY_OUTSIDE_LEGAL_RANGE),
        key if TENANTS.contains(key) => None,
        _ => return Err(Code::NO_SUCH_SPECIAL_KEY),
    };
    Ok(Answer::Value(value))
}

pub fn get_range(
    transaction: &Transaction,
    stamped_keys: &StampedKeys,
    settings: &Settings,
    read: &RangeRead,
) -> Result<Answer> {
    let module = [TRANSACTION, TENANTS].into_iter().find(|it| it.contains(&read.begin.key));
    match module.ok_or(Code::NO_SUCH_SPECIAL_KEY)? {
        module if read.end.key <= module.end => {}
        // The answer would lack the rows of the modules that we do not have.
        _ if settings.special_keys_relaxed => return Err(Code::UNSUPPORTED),
        _ => return Err(Code::SPECIAL_KEYS_ACROSS_MODULES),
    }
    let has_offsets = (read.begin.offset, read.end.offset) != (1, 1);
    let reaches = |prefix| match has_offsets {
        true => TRANSACTION.contains(&read.begin.key),
        false => KeyRange::prefix(prefix).intersects(&read.between_pivots()),
    };
    let mut rows = Vec::new();
    if reaches(CONFLICTING_KEYS) && settings.report_conflicting_keys {
        rows.extend(edges(CONFLICTING_KEYS, transaction.conflicting_range()));
    }
    if reaches(READ_CONFLICTS) {
        rows.extend(edges(READ_CONFLICTS, transaction.read_conflict_ranges()));
    }
    if reaches(WRITE_CONFLICTS) {
        rows.extend(edges(WRITE_CONFLICTS, stamped_keys.write_conflict_ranges(transaction)));
    }
    Ok(read.answer_from(rows))
}

/// Ranges as rows: "1" where one begins, and "0" where it ends.
fn edges(prefix: &[u8], ranges: impl IntoIterator<Item = KeyRange>) -> Vec<(Key, Value)> {
    let row = |key: &[u8], value: &'static str| ([prefix, key].concat().into(), value.into());
    ranges.into_iter().flat_map(|range| [row(&range.begin, "1"), row(&range.end, "0")]).collect()
}

/// There are no tenants, so deleting them all succeeds. Every other write fails.
pub fn write(settings: &Settings, cleared: Option<(&[u8], &[u8])>) -> Result<()> {
    match cleared {
        _ if api_predates(700) => Err(Code::KEY_OUTSIDE_LEGAL_RANGE),
        _ if !settings.special_key_writes => Err(Code::SPECIAL_KEY_WRITES_DISABLED),
        Some((begin, end)) if *TENANTS.begin <= *begin && *end <= *TENANTS.end => Ok(()),
        _ => Err(Code::UNSUPPORTED),
    }
}

pub fn reads_boundaries(settings: &Settings, read: &RangeRead) -> bool {
    read.begin.key.starts_with(BOUNDARIES) && settings.client.system_keys != SystemKeys::Hidden
}

/// One row, with an empty value, for the first key of each shard.
pub fn boundaries(transaction: &Transaction, read: RangeRead) -> Pending<Answer> {
    let bound = |key: &Key| match key.strip_prefix(BOUNDARIES) {
        Some(bound) => key.slice_ref(bound).min(KeyRange::ALL.end),
        None => KeyRange::ALL.end,
    };
    let (begin, end) = (bound(&read.begin.key), bound(&read.end.key));
    let locations = transaction
        .first_locations(KeyRange::new(begin.clone(), end.max(begin)), read.rows_needed());
    async move {
        let row = |begin: &[u8]| ([BOUNDARIES, begin].concat().into(), Value::new());
        Ok(read.answer_from(locations.await?.iter().map(|shard| row(&shard.range.begin)).collect()))
    }
    .boxed()
}
