//! Which of the stores that are set aside has the last state of each key. A shard's owners may have
//! stopped at different times.
//!
//! A newer store is read in place of the named one only if it is certain to have grown out of the same rows.
//! One that was started empty in between would hide them all. Where that is in doubt, the named store is read,
//! and the other only keeps out the values that it may have overwritten.

use std::{collections::BTreeSet, future::ready, pin::pin, time::Duration};

use futures::TryStreamExt;
use ledgerline_protocol::{
    Key, KeyRange, Version,
    messages::{control::GetStatus, storage::StoreHoldings},
    shard_map::WrittenOff,
    status::{Role, Status, health::set_aside},
};
use ledgerline_rpc::Rpc;

use super::SetAsideStore;
use crate::{
    Database, Options,
    admin::requests::{AdminError, call},
};

/// A node also opens a store in the ordinary course, as when it has given up its last shard.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const SETTLING_POLL: Duration = Duration::from_millis(100);

pub(super) struct Part {
    pub range: KeyRange,
    /// The newest store that was written off with the named one.
    pub store: SetAsideStore,
    /// The stores that may be newer still, oldest first.
    pub later: Vec<SetAsideStore>,
}

/// What is known of a store's row of one key.
#[derive(Clone, Copy)]
struct Age {
    /// Its version is one of these, or between them.
    earliest: Version,
    latest: Version,
    /// How many write-offs of the key came before it, if that is certain.
    write_offs: Option<usize>,
}

impl Age {
    /// `None` if the store lacks `key`. `write_offs` has the versions of those of that key, in order.
    fn of(holds: &StoreHoldings, key: &Key, write_offs: &[Version]) -> Option<Self> {
        let at = holds.versions.partition_point(|(range, _)| range.end <= *key);
        let (_, version) = holds.versions.get(at).filter(|(range, _)| range.contains(key))?;
        let up_to = |version| write_offs.partition_point(|it| *it <= version);
        Some(match *version {
            Some(it) => Self { earliest: it, latest: it, write_offs: Some(up_to(it)) },
            // The first write-off that the store met has sealed the row, and no store records which that was.
            None => Self {
                earliest: write_offs.first()?.minus(1),
                latest: write_offs[up_to(holds.durable.version).saturating_sub(1)].minus(1),
                write_offs: (write_offs.len() == 1).then_some(0),
            },
        })
    }

    fn may_follow(self, other: Self) -> bool {
        self.latest > other.earliest
    }

    fn continues(self, other: Self) -> bool {
        self.may_follow(other) && self.write_offs.is_some() && self.write_offs == other.write_offs
    }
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
    let ranges = stores.iter().flat_map(|(_, holds)| &holds.versions).map(|(range, _)| range);
    let ranges = ranges.chain(write_offs.iter().map(|it| &it.range));
    let cuts = BTreeSet::from_iter(ranges.flat_map(|it| [&it.begin, &it.end]));
    let mut parts = Vec::new();
    for (&begin, &end) in cuts.iter().zip(cuts.iter().skip(1)) {
        let whole = KeyRange::new(begin.clone(), end.clone());
        let versions = write_offs.iter().filter(|it| it.range.contains(begin)).map(|it| it.version);
        let versions = Vec::from_iter(versions);
        let age_of = |holds| Age::of(holds, begin, &versions);
        let Some((range, own)) = whole.intersection(range).zip(age_of(own)) else { continue };
        let others = stores.iter().filter(|(store, _)| store != named && !versions.is_empty());
        let mut others =
            Vec::from_iter(others.filter_map(|(it, holds)| Some((it, age_of(holds)?))));
        others.sort_by_key(|(_, age)| age.latest);
        let mut newest = (named, own);
        for &(store, age) in others.iter().rev().filter(|(_, age)| age.continues(own)) {
            if has_rows(store, database.rpc(), whole.clone()).await? {
                newest = (store, age);
                break;
            }
        }
        let later = others.iter().filter(|(_, age)| age.may_follow(newest.1));
        let later = later.map(|(store, _)| (*store).clone()).collect();
        parts.push(Part { range, store: newest.0.clone(), later });
    }
    Ok(parts)
}

/// A new owner's range dates from the version before its write-off, as the last copy may. It differs in being empty.
async fn has_rows(store: &SetAsideStore, rpc: &Rpc, range: KeyRange) -> Result<bool, AdminError> {
    let pages = store.written_off_rows(rpc, range).try_filter(|page| ready(!page.is_empty()));
    Ok(pin!(pages).try_next().await.map_err(|error| store.blame(&error))?.is_some())
}

/// The stores that are set aside. Fails if one may be out of reach.
async fn in_reach(
    rpc: &Rpc,
    named: &SetAsideStore,
) -> Result<Vec<(SetAsideStore, StoreHoldings)>, AdminError> {
    let status = status_once_stores_settle(rpc, named).await?;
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

/// Asks again for a moment while the only nodes in the way are running.
async fn status_once_stores_settle(rpc: &Rpc, named: &SetAsideStore) -> Result<Status, AdminError> {
    let deadline = rpc.runtime().now() + SETTLING_TIME;
    loop {
        let status = call(rpc, &named.node, &GetStatus { forwarded: false }).await?;
        let up = status.nodes.iter().filter(|it| it.down_for.is_none());
        let up = BTreeSet::from_iter(up.map(|it| &it.info.process.address));
        let unasked = SetAsideStore::unasked(&status);
        let may_settle = !unasked.is_empty() && unasked.keys().all(|at| up.contains(at));
        if !may_settle || rpc.runtime().now() >= deadline {
            return Ok(status);
        }
        rpc.runtime().sleep(SETTLING_POLL).await;
    }
}

async fn write_offs(database: &Database) -> Result<Vec<WrittenOff>, AdminError> {
    let system = database.with_options(Options::system());
    let page = system.run(|tx| tx.get_range(WrittenOff::KEYS)).await;
    let page =
        page.map_err(|error| AdminError::Rejected(format!("cannot read the write-offs: {error}")))?;
    Ok(page.rows.iter().filter_map(|(key, value)| WrittenOff::decode(key, value)).collect())
}
