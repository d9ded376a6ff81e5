//! A worker's side of [ingestion](ledgerline_protocol::ingest), which spares the logs a restore's range files.
//!
//! Only a restore of all keys ingests. It has no application to give way to, and none to disturb when
//! servers write their windows early.

use std::{ops::Range, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Database, Leaps, Scan, Transaction, admin::shard_at};
use ledgerline_protocol::{
    Key, KeyRange, MutationKind, Mutations, MutationsBuilder, Version, codec,
    holds::HOLDS,
    ingest::{Ingest, Record},
    limits::COPIES,
    messages::changes::Committed,
};
use ledgerline_rpc::Rpc;

use super::{
    plan::Base,
    state::{FOLLOWED, FOLLOWED_UNTIL_KEY, INGESTING, key, settle},
};
use crate::{Result, job::as_system};

/// A row counts as at least this large, since a server takes in a chunk without a pause.
const ROW_BYTES_MIN: usize = 256;
/// A follower whose time a leap of the versions has cut short is expected for this long after it.
const AWAY_AFTER_LEAP_MAX: Duration = Duration::from_mins(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// The rows of a range file, in chunks that each have all the rows of a key range. A chunk is given as
/// pieces of the blocks, so nothing is copied yet.
pub fn chunks(
    base: &Base,
    blocks: &[Committed],
    chunk_bytes: usize,
) -> Vec<(KeyRange, Vec<Mutations>)> {
    let (mut chunks, mut rest, mut pieces, mut bytes) =
        (Vec::new(), base.range.clone(), Vec::new(), 0);
    for Committed { mutations: rows, .. } in blocks {
        // The rows are in key order, so those of a piece are adjacent.
        let mut piece = None::<Range<usize>>;
        for (row, place) in rows.placed().filter(|(row, _)| base.range.contains(row.key)) {
            if bytes >= chunk_bytes.max(1) {
                let begin = std::mem::replace(&mut rest.begin, Key::copy_from_slice(row.key));
                pieces.extend(piece.take().map(|piece| rows.slice(piece)));
                chunks
                    .push((KeyRange::new(begin, rest.begin.clone()), std::mem::take(&mut pieces)));
                bytes = 0;
            }
            bytes += row.packed_bytes().max(ROW_BYTES_MIN);
            piece = Some(piece.map_or(place.start, |piece| piece.start)..place.end);
        }
        pieces.extend(piece.map(|piece| rows.slice(piece)));
    }
    chunks.extend((!pieces.is_empty()).then_some((rest, pieces)));
    chunks
}

pub fn joined(pieces: Vec<Mutations>) -> Mutations {
    let mut rows = MutationsBuilder::with_capacity(pieces.iter().map(|it| it.packed().len()).sum());
    pieces.iter().for_each(|piece| rows.extend(piece));
    rows.finish()
}

/// Whether a backup or a change feed would miss rows that do not go through the logs.
pub async fn is_followed(tx: &Transaction, id: u64) -> Result<bool> {
    let (holds, feed) = futures::try_join!(
        tx.snapshot().get_range(Scan::from(&HOLDS).limit(1)),
        tx.get(key(FOLLOWED, &[id]))
    )?;
    if holds.rows.is_empty() {
        tx.add_read_conflict_range(HOLDS.begin, HOLDS.end);
    }
    Ok(!holds.rows.is_empty() || feed.is_some())
}

/// Has the restore with this `id` write through the logs from now on, for a feed that has no hold.
pub async fn note_follower(database: &Database, id: u64) -> Result<()> {
    let note = async |tx: Transaction| {
        tx.set(key(FOLLOWED, &[id]), []);
        Ok(())
    };
    as_system(database).try_run(note).await
}

/// Has the restores that begin within so many `versions` write through the logs. A feed's reader may be between two nodes
/// just then, or away for as long as the logs keep changes.
pub async fn expect_follower(database: &Database, versions: u64) -> Result<()> {
    let note = async |tx: Transaction| {
        let until = tx.read_version().await?.plus(versions);
        tx.atomic(MutationKind::Max, FOLLOWED_UNTIL_KEY, until.0.to_le_bytes());
        Ok(())
    };
    as_system(database).try_run(note).await
}

/// Call it before the restore with this `id` makes the versions leap.
pub async fn note_expected_follower(database: &Database, id: u64) -> Result<()> {
    let note = async |tx: Transaction| {
        let until = tx.snapshot().get(FOLLOWED_UNTIL_KEY).await?;
        let until = until.and_then(|it| Some(u64::from_le_bytes(*it.first_chunk()?)));
        let leaps = Leaps::read(&tx).await?;
        let is_ahead = |until: Version| {
            until >= leaps.noted
                || leaps.has_skipped(until) && leaps.age(until) < AWAY_AFTER_LEAP_MAX
        };
        if until.map(Version).is_some_and(is_ahead) {
            tx.set(key(FOLLOWED, &[id]), []);
        }
        Ok(())
    };
    settle(database, note).await
}

/// Notes that replicas may differ in `range`, until the part's stage is complete.
pub fn announce(tx: &Transaction, id: u64, index: u64, range: &KeyRange) {
    tx.set(
        key(INGESTING, &[id, index, codec::checksum(&range.begin)]),
        codec::encode(&(&range.begin, &range.end)),
    );
}

/// Makes the replicas of a restore's keys agree, before it is given up.
pub async fn clear_announced(tx: &Transaction, id: u64) -> Result<()> {
    for (_, value) in tx.get_range(KeyRange::prefix(&key(INGESTING, &[id]))).await?.rows {
        if let Ok((begin, end)) = codec::decode::<(Key, Key)>(&value) {
            tx.clear_range(begin, end);
        }
    }
    Ok(())
}

/// Gives the owners of the first shard of `range` their `rows`, and writes the record. Returns where
/// that shard's part ends, or `None` if it is moving, or an owner has not taken them.
pub async fn first_shard(
    tx: &Transaction,
    rpc: &Rpc,
    range: &KeyRange,
    rows: &Mutations,
) -> Result<Option<Key>> {
    let shard = shard_at(tx, &range.begin).await;
    let shard = match shard {
        // A destination may already count as complete, with a copy that lacks these rows.
        Ok(shard) if shard.moving.is_some() => return Ok(None),
        Ok(shard) if shard.owners.len() >= COPIES => shard,
        // A new cluster may have no map yet.
        Ok(_) | Err(ledgerline_client::Error::CorruptShardMap) => return Ok(None),
        Err(error) => return Err(error.into()),
    };
    let Some(range) = shard.range.intersection(range) else { return Ok(None) };
    let rows = match rows.iter().all(|row| range.contains(row.key)) {
        true => rows.clone(),
        false => rows.iter().filter(|row| range.contains(row.key)).collect(),
    };
    let (runtime, read_version) = (rpc.runtime(), tx.read_version().await?);
    let record = Record { read_version, nonce: runtime.random(), range };
    let answers = join_all(shard.owners.iter().map(async |owner| {
        let request = Ingest { node: owner.node, record: record.clone(), rows: rows.clone() };
        let answer = runtime.timeout(ANSWER_TIMEOUT, rpc.call(&owner.address, &request)).await;
        matches!(answer, Ok(Ok(Ok(()))))
    }));
    Ok(answers.await.into_iter().all(|has_rows| has_rows).then(|| {
        tx.without_write_conflicts()
            .set_versionstamped_value(Record::KEYS.begin, record.unstamped_value());
        record.range.end
    }))
}
