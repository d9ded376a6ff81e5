//! The rows that a tenant gets in place of the [system keys that name others' keys](tenants::is_filtered).

use ledgerline_client::{Database, Error, Options, RestoreNotice, Result, Transaction};
use ledgerline_protocol::{
    Key, KeyRange, Value, Version, codec, key_after,
    messages::storage::{ReadError, Rows, Scan},
    shard_map::{SHARDS, Shard, shard_key},
    tenants::{self, Rights},
};

const ROWS_MAX: usize = 256;
/// A scan ends after so many readable ranges and gaps. A client needs two, for the shards on both sides of a key.
const PIECES_MAX: usize = 3;

/// Answers a scan at a version of the last few seconds.
pub async fn scan(database: &Database, scan: &Scan, rights: &Rights) -> Result<Rows, ReadError> {
    assert!(tenants::is_filtered(&scan.range));
    let tx = database.with_options(Options::system()).begin();
    tx.set_read_version(scan.version);
    let rows = match SHARDS.covers(&scan.range) {
        true => shards(&tx, scan, rights).await,
        false => notices(&tx, scan, rights).await,
    };
    rows.map_err(|error| match error {
        Error::TooOld | Error::Snapshot(_) => ReadError::TooOld,
        Error::FutureVersion => ReadError::Behind(Version(0)),
        _ => ReadError::Overloaded,
    })
}

/// Answers a scan of a snapshot. Notices are never changed, so the present ones tell which it has. Its readers need no
/// shard map.
pub async fn scan_snapshot(
    database: &Database,
    scan: &Scan,
    rights: &Rights,
) -> Result<Rows, ReadError> {
    if SHARDS.covers(&scan.range) {
        return Err(ReadError::NotHere);
    }
    let database = database.with_options(Options::system());
    database.run(async |tx| notices(&tx, scan, rights).await).await.or(Err(ReadError::Overloaded))
}

/// The notices of the restores that touched readable keys, each narrowed to those.
async fn notices(tx: &Transaction, scan: &Scan, rights: &Rights) -> Result<Rows> {
    let stored = read(tx, scan.range.clone(), scan.reverse, usize::MAX).await?;
    let narrowed = stored.into_iter().filter_map(|(key, value)| {
        let (committed, notice) = RestoreNotice::decode((key.clone(), value))?;
        let notice = match notice.gap() {
            Some(_) => notice,
            None => RestoreNotice { range: rights.readable.narrow(&notice.range)?, ..notice },
        };
        (committed <= scan.version).then(|| (key, notice.encode().into()))
    });
    let is_asked = !scan.reverse && scan.range.end == key_after(RestoreNotice::READABLE_KEY);
    let readable = (is_asked && !scan.range.is_empty()).then(|| {
        (RestoreNotice::READABLE_KEY.into(), codec::encode(rights.readable.ranges()).into())
    });
    Ok(limited(narrowed.chain(readable).collect(), scan, false))
}

/// A map in which shards are cut to the readable ranges, and each gap between those is one shard.
async fn shards(tx: &Transaction, scan: &Scan, rights: &Rights) -> Result<Rows> {
    let mut pieces =
        Vec::from_iter(rights.readable.tiling().into_iter().filter_map(|(piece, is_readable)| {
            let keys = KeyRange::new(shard_key(&piece.begin), shard_key(&piece.end));
            let has_rows = is_readable || scan.range.contains(&keys.begin);
            Some((piece, is_readable, keys.intersection(&scan.range).filter(|_| has_rows)?))
        }));
    if scan.reverse {
        pieces.reverse();
    }
    let mut rows = Vec::new();
    for (index, (piece, is_readable, keys)) in pieces.into_iter().enumerate() {
        if rows.len() > rows_max(scan) || index >= PIECES_MAX && !rows.is_empty() {
            return Ok(limited(rows, scan, true));
        }
        let after_first = key_after(&shard_key(&piece.begin));
        let mut stored = Vec::new();
        if is_readable {
            let inner = KeyRange::new(keys.begin.clone().max(after_first.clone()), keys.end);
            stored = read(tx, inner, scan.reverse, rows_max(scan) + 1).await?;
        }
        if keys.begin < after_first {
            let first = read(tx, KeyRange::new(SHARDS.begin, after_first), true, 1).await?;
            let place = if scan.reverse { stored.len() } else { 0 };
            stored.splice(place..place, first);
        }
        for (_, value) in stored {
            let shard = Shard::decode(&value).or(Err(Error::CorruptShardMap))?;
            let cut = shard.range.intersection(&piece).ok_or(Error::CorruptShardMap)?;
            let shard = Shard {
                range: if is_readable { cut } else { piece.clone() },
                moving: None,
                ..shard
            };
            rows.push((shard_key(&shard.range.begin), shard.encode().into()));
        }
    }
    Ok(limited(rows, scan, false))
}

async fn read(
    tx: &Transaction,
    range: KeyRange,
    reverse: bool,
    rows: usize,
) -> Result<Vec<(Key, Value)>> {
    if range.is_empty() {
        return Ok(Vec::new());
    }
    let scan = ledgerline_client::Scan::from(range).limit(rows);
    Ok(tx.get_range(if reverse { scan.reverse() } else { scan }).await?.rows)
}

fn rows_max(scan: &Scan) -> usize {
    (scan.rows_max as usize).clamp(1, ROWS_MAX)
}

fn limited(mut rows: Vec<(Key, Value)>, scan: &Scan, more: bool) -> Rows {
    let more = more || rows.len() > rows_max(scan);
    rows.truncate(rows_max(scan));
    Rows { rows, more }
}
