//! Which of the stores that are set aside has the last state of each key. A shard's owners may have
//! stopped at different times.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    Key, KeyRange,
    messages::{control::GetStatus, storage::StoreHoldings},
    shard_map::WrittenOff,
    status::{Role, health::set_aside},
};
use ledgerline_rpc::Rpc;

use super::SetAsideStore;
use crate::{
    Database, Options,
    admin::requests::{AdminError, call},
};

pub(super) struct Part {
    pub range: KeyRange,
    /// The newest store that was written off with the named one.
    pub store: SetAsideStore,
    /// The newest store of each later write-off.
    pub later: Vec<SetAsideStore>,
}

/// Divides what `named` has of `range` into parts, in order.
pub(super) async fn instead_of(
    named: &SetAsideStore,
    database: &Database,
    range: &KeyRange,
) -> Result<Vec<Part>, AdminError> {
    let stores = in_reach(database.rpc(), named).await?;
    let Some((_, own)) = stores.iter().find(|(store, _)| store == named) else {
        return Err(AdminError::Rejected(format!("no store named {:?} is set aside", named.name)));
    };
    let write_offs = write_offs(database).await?;
    // A store that has applied a write-off has lost the rows from before that.
    let write_offs_applied = |holds: &StoreHoldings, key: &Key| {
        let applied = write_offs.iter().filter(|it| it.version <= holds.durable.version);
        applied.filter(|it| it.range.contains(key)).count()
    };
    let mut newer =
        Vec::from_iter(stores.iter().filter(|it| it.1.durable.version > own.durable.version));
    newer.sort_by_key(|(_, holds)| holds.durable.version);
    let ranges = stores.iter().flat_map(|(_, holds)| &holds.ranges);
    let ranges = ranges.chain(write_offs.iter().map(|it| &it.range)).chain([range]);
    let cuts = BTreeSet::from_iter(ranges.flat_map(|it| [&it.begin, &it.end]));
    let mut parts = Vec::new();
    for (&begin, &end) in cuts.iter().zip(cuts.iter().skip(1)) {
        if range.contains(begin) && has(own, begin) {
            let mut newest = BTreeMap::from([(write_offs_applied(own, begin), named)]);
            for (store, holds) in newer.iter().filter(|(_, holds)| has(holds, begin)) {
                newest.insert(write_offs_applied(holds, begin), store);
            }
            let (range, mut stores) =
                (KeyRange::new(begin.clone(), end.clone()), newest.into_values().cloned());
            parts.extend(stores.next().map(|store| Part { range, store, later: stores.collect() }));
        }
    }
    Ok(parts)
}

fn has(StoreHoldings { ranges, .. }: &StoreHoldings, key: &Key) -> bool {
    ranges.get(ranges.partition_point(|it| it.end <= *key)).is_some_and(|it| it.contains(key))
}

/// The stores that are set aside. Fails if one may be out of reach.
async fn in_reach(
    rpc: &Rpc,
    named: &SetAsideStore,
) -> Result<Vec<(SetAsideStore, StoreHoldings)>, AdminError> {
    let status = call(rpc, &named.node, &GetStatus { forwarded: false }).await?;
    if !status.nodes.iter().any(|node| node.roles.contains(&Role::Controller)) {
        let reason = "the cluster has no controller to say which nodes have newer stores";
        return Err(AdminError::Rejected(reason.into()));
    }
    let unasked = Vec::from_iter(
        SetAsideStore::unasked(&status).into_iter().map(|(at, why)| format!("{at} {why}")),
    );
    if !unasked.is_empty() {
        return Err(AdminError::Rejected(format!(
            "other nodes can have rows that may be newer: {}. Start those and let them finish, or if a \
             machine is gone for good, see `ledgerline declare-lost`",
            unasked.join(", ")
        )));
    }
    let keepers =
        status.nodes.iter().filter(|it| it.down_for.is_none() && !set_aside(it).is_empty());
    let mut stores = Vec::new();
    for node in BTreeSet::from_iter(keepers.map(|it| &it.info.process.address).chain([&named.node]))
    {
        stores.extend(SetAsideStore::list(rpc, node).await?);
    }
    Ok(stores)
}

async fn write_offs(database: &Database) -> Result<Vec<WrittenOff>, AdminError> {
    let system = database.with_options(Options::system());
    let page = system.run(|tx| tx.get_range(WrittenOff::KEYS)).await;
    let page =
        page.map_err(|error| AdminError::Rejected(format!("cannot read the write-offs: {error}")))?;
    Ok(page.rows.iter().filter_map(|(key, value)| WrittenOff::decode(key, value)).collect())
}
