//! Reading out, loading and discarding the stores and logs that nodes have set aside.

mod newest_stores;

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use futures::{Stream, TryStreamExt, future::try_join_all, stream};
use ledgerline_protocol::{
    Address, Key, KeyRange, Value, key_after,
    messages::{
        Call,
        log::{Batch, DiscardDropped, ReadDropped},
        storage::{DiscardSetAside, Holdings, ReadSetAside, Salvaged, StoreHoldings, StoreState},
    },
    status::{Status, StorageReport, health::LAG_MAX},
};
use ledgerline_rpc::Rpc;

use self::newest_stores::Part;
use super::requests::{AdminError, call};
use crate::{Database, Transaction};

const ROWS_PER_TRANSACTION: usize = 1000;

/// A store that a node keeps because it has rows that were written off.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SetAsideStore {
    pub node: Address,
    pub name: String,
}

/// How many rows a load has written, and how many it has left out since their keys had values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    pub written: usize,
    pub present: usize,
    /// How many of those values are not the store's.
    pub differing: usize,
    /// The newer stores that were read in its place, for some keys.
    pub newer_stores: Vec<SetAsideStore>,
    /// The stores that may be of later write-offs, and have other values for keys that have none now. Those keys were left
    /// out, since an older value would keep theirs from being loaded.
    pub left_to: BTreeSet<SetAsideStore>,
}

impl SetAsideStore {
    /// Those of one node, each with what it holds.
    pub async fn list(rpc: &Rpc, node: &Address) -> Result<Vec<(Self, StoreHoldings)>, AdminError> {
        let named = |store: StoreHoldings| match &store.state {
            StoreState::SetAside(name) => {
                Some((Self { node: node.clone(), name: name.clone() }, store))
            }
            _ => None,
        };
        Ok(call(rpc, node, &Holdings::ALL).await?.stores.into_iter().filter_map(named).collect())
    }

    /// The nodes that may yet set a store aside, or have one out of reach, each with the reason.
    pub fn unasked(status: &Status) -> BTreeMap<&Address, &'static str> {
        let down =
            status.nodes.iter().filter(|it| it.down_for.is_some()).map(|it| &it.info.process);
        let down = down.filter(|it| !status.safe_to_remove.contains(&it.machine));
        let keepers = status.silent_keepers.iter().filter(|it| it.snapshot.is_none());
        let known = down.clone().map(|it| &it.address).chain(keepers.map(|it| &it.address));
        let mut all = BTreeMap::from_iter(known.chain(&status.unheard).map(|at| (at, "is down")));
        let servers = status.distribution.iter().flat_map(|it| &it.servers_in_use);
        let servers = servers.filter(|it| status.unheard.contains(&it.address));
        let named = down
            .map(|it| (&it.address, &it.machine))
            .chain(servers.map(|it| (&it.address, &it.machine)));
        for (address, _) in named.filter(|(_, machine)| status.declared_lost.contains(machine)) {
            all.remove(address);
        }
        let is_unsettled = |it: &StorageReport| {
            it.is_rebuilding
                || it.holds_shards && status.version.time_since(it.applied.version) > LAG_MAX
        };
        for node in status.nodes.iter().filter(|it| it.down_for.is_none()) {
            if node.report.is_opening_store || node.report.storage.iter().any(is_unsettled) {
                all.insert(
                    &node.info.process.address,
                    "is opening, replaying or rebuilding a store",
                );
            }
        }
        all
    }

    /// The rows of `range` that were written off, in order, a page at a time.
    pub fn written_off_rows(
        &self,
        rpc: &Rpc,
        range: KeyRange,
    ) -> impl Stream<Item = Result<Vec<(Key, Value)>, AdminError>> {
        self.pages(rpc, ReadSetAside { name: self.name.clone(), range, is_written_off_only: true })
    }

    /// Likewise for all its rows, including old values of keys that the cluster never lost.
    pub fn all_rows(
        &self,
        rpc: &Rpc,
        range: KeyRange,
    ) -> impl Stream<Item = Result<Vec<(Key, Value)>, AdminError>> {
        self.pages(rpc, ReadSetAside { name: self.name.clone(), range, is_written_off_only: false })
    }

    /// Writes each written-off row of `range` whose key has no value now. So it can be repeated, and
    /// never replaces what has been written since. Keys that a newer store of the same write-off has too are read
    /// from that one, or an overwritten value would take the place of the last.
    pub async fn load(&self, database: &Database, range: KeyRange) -> Result<Loaded, AdminError> {
        self.plan_load(database, range).await?.carry_out(database).await
    }

    /// The first half of [`Self::load`], which changes nothing.
    pub async fn plan_load(
        &self,
        database: &Database,
        range: KeyRange,
    ) -> Result<Load, AdminError> {
        let parts = newest_stores::instead_of(self, database, &range).await?;
        Ok(Load { named: self.clone(), parts })
    }

    pub async fn discard(&self, rpc: &Rpc) -> Result<(), AdminError> {
        ask(rpc, &self.node, &DiscardSetAside { name: self.name.clone() })
            .await?
            .map_err(AdminError::Rejected)
    }

    /// For an error of this store in the load of another.
    fn blame(&self, error: &AdminError) -> AdminError {
        AdminError::Rejected(format!(
            "{error}. That was with the newer store {} {}. If it is damaged, load what it \
             can give, and discard it",
            self.node, self.name
        ))
    }

    fn pages(
        &self,
        rpc: &Rpc,
        first: ReadSetAside,
    ) -> impl Stream<Item = Result<Vec<(Key, Value)>, AdminError>> {
        stream::try_unfold(first, move |mut request| async move {
            let Salvaged { rows, next } =
                ask(rpc, &self.node, &request).await?.map_err(AdminError::Rejected)?;
            Ok(next.map(|next| {
                request.range.begin = next;
                (rows.rows, request)
            }))
        })
    }
}

/// The stores that a load will read, each for some keys.
pub struct Load {
    named: SetAsideStore,
    parts: Vec<Part>,
}

impl Load {
    /// The stores that will be read in place of the named one, for some keys.
    pub fn newer_stores(&self) -> Vec<SetAsideStore> {
        let stores = BTreeSet::from_iter(self.parts.iter().map(|it| &it.store));
        stores.into_iter().filter(|it| **it != self.named).cloned().collect()
    }

    /// A key that was cleared looks like one that was written off, so its row comes back too.
    pub async fn carry_out(self, database: &Database) -> Result<Loaded, AdminError> {
        let mut loaded = Loaded { newer_stores: self.newer_stores(), ..Loaded::default() };
        for Part { range, store, later } in &self.parts {
            let mut pages = pin!(self.rows_of(store, database.rpc(), range.clone()));
            while let Some(page) = pages.try_next().await? {
                let overwritten = self.overwritten(&page, later, database.rpc()).await?;
                for rows in page.chunks(ROWS_PER_TRANSACTION) {
                    let done = database.run(|tx| set_absent(tx, rows, &overwritten)).await;
                    let done = done.map_err(|error| {
                        AdminError::Rejected(format!("cannot load rows: {error}"))
                    })?;
                    loaded.written += done.written;
                    loaded.present += done.present;
                    loaded.differing += done.differing;
                    loaded.left_to.extend(done.left_to);
                }
            }
        }
        Ok(loaded)
    }

    /// The keys of `page` for which some of the `later` stores have other values, each with the last of those.
    async fn overwritten<'a>(
        &self,
        page: &[(Key, Value)],
        later: &'a [SetAsideStore],
        rpc: &Rpc,
    ) -> Result<BTreeMap<Key, &'a SetAsideStore>, AdminError> {
        let mut overwritten = BTreeMap::new();
        let Some((first, last)) = page.first().zip(page.last()) else { return Ok(overwritten) };
        let differs = |(key, value): &(Key, Value)| {
            page.binary_search_by(|row| row.0.cmp(key)).is_ok_and(|at| page[at].1 != *value)
        };
        for store in later {
            let range = KeyRange::new(first.0.clone(), key_after(&last.0));
            let mut pages = pin!(self.rows_of(store, rpc, range));
            while let Some(rows) = pages.try_next().await? {
                overwritten.extend(rows.into_iter().filter(differs).map(|(key, _)| (key, store)));
            }
        }
        Ok(overwritten)
    }

    fn rows_of(
        &self,
        store: &SetAsideStore,
        rpc: &Rpc,
        range: KeyRange,
    ) -> impl Stream<Item = Result<Vec<(Key, Value)>, AdminError>> {
        store.written_off_rows(rpc, range).map_err(move |error| match *store == self.named {
            true => error,
            false => store.blame(&error),
        })
    }
}

/// The commits in a node's log that a forced recovery has dropped.
pub struct SetAsideLog {
    pub node: Address,
}

impl SetAsideLog {
    /// A page at a time, in the order in which the log wrote them. The node may be of a superseded history.
    pub fn batches(&self, rpc: &Rpc) -> impl Stream<Item = Result<Vec<Batch>, AdminError>> {
        stream::try_unfold((rpc.unaffiliated(), 0), move |(rpc, page)| async move {
            let batches = ask(&rpc, &self.node, &ReadDropped { page }).await?;
            Ok(batches.map_err(AdminError::Rejected)?.map(|batches| (batches, (rpc, page + 1))))
        })
    }

    pub async fn discard(&self, rpc: &Rpc) -> Result<(), AdminError> {
        call(rpc, &self.node, &DiscardDropped).await
    }
}

/// With no time limit, since opening or deleting a large store takes long.
async fn ask<R: Call>(rpc: &Rpc, node: &Address, request: &R) -> Result<R::Reply, AdminError> {
    let reply = rpc.call(node, request).await;
    reply.map_err(|reason| AdminError::Unreachable { address: node.clone(), reason })
}

async fn set_absent(
    tx: Transaction,
    rows: &[(Key, Value)],
    overwritten: &BTreeMap<Key, &SetAsideStore>,
) -> crate::Result<Loaded> {
    let present = try_join_all(rows.iter().map(|(key, _)| tx.get(key))).await?;
    let mut done = Loaded::default();
    for ((key, value), now) in rows.iter().zip(present) {
        match (now, overwritten.get(key)) {
            (Some(now), _) => {
                done.present += 1;
                done.differing += usize::from(now != *value);
            }
            (None, Some(&store)) => _ = done.left_to.insert(store.clone()),
            (None, None) => {
                tx.set(key, value);
                done.written += 1;
            }
        }
    }
    Ok(done)
}
