//! Reading the shard map, which is ordinary data among the system keys.
//!
//! One background loop does all lookups, so a thousand transactions that miss together cause one.

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{
    Key, KeyRange, SYSTEM_BEGIN, Version, key_after,
    messages::proxy::Priority,
    shard_map::{SHARDS, shard_key},
};

use super::{
    locations::{Location, Locations, Position},
    read_versions::{ReadVersion, ReadVersions},
    storage::{Storage, Wanted},
};
use crate::{Error, ErrorKind, Result, backoff::Backoff};

/// How many shards on each side of a wanted key come along with it.
const NEIGHBOURS: usize = 64;
/// How many shards a listing asks for at once. A server gives fewer if they take many bytes.
const PAGE_SHARDS: usize = 4096;
const LOOKUPS_AT_ONCE: usize = 8;
const RETRY: Backoff = Backoff::from_millis(5, 500);

pub(crate) struct ShardMap {
    read_versions: Arc<ReadVersions>,
    locations: Arc<Locations>,
    storage: Storage,
}

impl ShardMap {
    pub(super) fn new(
        read_versions: Arc<ReadVersions>,
        locations: Arc<Locations>,
        storage: Storage,
    ) -> Self {
        Self { read_versions, locations, storage }
    }

    pub(super) async fn serve_lookups(&self) {
        let mut backoff = RETRY;
        loop {
            self.locations.lookup_due().await;
            let failure = self.look_up_wanted().await.err();
            let has_failed = failure.is_some();
            self.locations.end_round(failure.filter(|error| error.kind() == ErrorKind::Fatal));
            if has_failed {
                backoff.wait(self.read_versions.runtime()).await;
            } else {
                backoff = RETRY;
            }
        }
    }

    /// Looks up a few of the wanted keys, spread out so that their neighbours cover many others.
    async fn look_up_wanted(&self) -> Result<()> {
        let version = self.read_versions.ask(Priority::System).get().await?;
        let wanted = self.locations.take_wanted();
        let keys = wanted.iter().step_by(wanted.len().div_ceil(LOOKUPS_AT_ONCE).max(1));
        let around = |key: &Key| self.shards_around(version, key.clone(), NEIGHBOURS, NEIGHBOURS);
        for shards in try_join_all(keys.map(around)).await? {
            self.locations.remember(&shards);
        }
        Ok(())
    }

    /// Up to so many shards that begin at or before `key`, and so many after it.
    async fn shards_around(
        &self,
        version: Version,
        key: Key,
        rows_before: usize,
        rows_after: usize,
    ) -> Result<Vec<Location>> {
        let pivot = key_after(&shard_key(&key));
        let before = KeyRange::new(SHARDS.begin, pivot.clone());
        let after = KeyRange::new(pivot, SHARDS.end);
        let wanted = |reverse, rows| Wanted { reverse, rows, bytes: usize::MAX, is_bulk: false };
        let (version, moves) = (ReadVersion::Given(version), self.locations.moves());
        let (before, after) = try_join(
            self.storage.scan(&version, before, wanted(true, rows_before), None),
            self.storage.scan(&version, after, wanted(false, rows_after), None),
        )
        .await?;
        // Each site has a map of its own, at the same versions.
        if self.locations.moves() != moves {
            return Err(Error::TooOld);
        }
        before.rows.iter().chain(&after.rows).map(|row| self.locations.decode(row)).collect()
    }

    /// The first `limit` shards that touch `range`. A long list may outlast a read version, and then
    /// goes on from the map as it is by then, with no gap and no overlap.
    pub async fn shards(&self, range: &KeyRange, limit: usize) -> Result<Vec<Location>> {
        let present = || self.read_versions.ask(Priority::System).get();
        let (mut version, mut has_served) = (present().await?, false);
        let mut shards: Vec<Location> = Vec::new();
        let mut next = range.begin.clone();
        while next < range.end && shards.len() < limit {
            let rows = if shards.is_empty() { NEIGHBOURS } else { PAGE_SHARDS };
            let mut found = match self.shards_around(version, next.clone(), 1, rows).await {
                Err(Error::TooOld) if has_served => {
                    (version, has_served) = (present().await?, false);
                    continue;
                }
                found => found?,
            };
            has_served = true;
            self.locations.remember(&found);
            if found.is_empty() {
                let holders = self.locations.locate(Position::At(SYSTEM_BEGIN)).await?;
                let addresses = holders.addresses().cloned().collect();
                found.push(Location { range: KeyRange::ALL, addresses });
            }
            found.retain(|shard| shard.range.end > next && shard.range.begin < range.end);
            found.sort_by(|a, b| a.range.cmp(&b.range));
            // A tenant's rows are cut to its rights, which the nodes that gave them may know differently.
            let joined = found.windows(2).take_while(|it| it[0].range.end == it[1].range.begin);
            found.truncate(1 + joined.count());
            if let Some(first) = found.first_mut().filter(|_| !shards.is_empty()) {
                first.range.begin = next;
            }
            next = found.last().ok_or(Error::CorruptShardMap)?.range.end.clone();
            shards.extend(found);
        }
        shards.truncate(limit);
        Ok(shards)
    }
}
