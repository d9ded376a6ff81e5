//! The list of *keepers*, among the system keys: the nodes that have a part of a snapshot, or rows set aside.
//!
//! The shard map does not name such data, and a silent node tells a new controller nothing. Without the list,
//! its machine would be called safe to remove. An entry stays until the node says that it no longer has the
//! data, the snapshot has ended, or the machine is declared lost.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use ledgerline_client::{Database, Options, Result, Transaction};
use ledgerline_protocol::{
    Address, KeyRange,
    snapshots::SnapshotId,
    status::{DroppedCommits, SilentKeeper},
    stored,
};

use super::{
    kept_data::{Keepers, List},
    known_nodes::machines_of,
    roster::{KnownNode, Member},
    state::Controller,
};

/// A key goes on with a snapshot's id or [`SET_ASIDE`], a slash and the node's address.
const KEEPERS: KeyRange = KeyRange::of_static(b"\xff/keepers/", b"\xff/keepers0");
const SET_ASIDE: &str = "set-aside";
const INTERVAL: Duration = Duration::from_millis(500);

impl Controller {
    pub(super) async fn keep_keepers(&self, database: &Database) -> Infallible {
        let database = database.with_options(Options::system());
        let mut saved = loop {
            match database.run(async |tx| read(&tx).await).await {
                Ok(list) => break list,
                Err(_) => self.host.runtime.sleep(INTERVAL).await,
            }
        };
        if let Keepers::Unread(lost) = self.keepers.replace(Keepers::Read(saved.clone())) {
            self.keepers.borrow_mut().give_up(&lost);
        }
        loop {
            if let Some(list) = self.review_keepers().filter(|list| *list != saved)
                && database.run(|tx| write(tx, &list)).await.is_ok()
            {
                saved = list;
            }
            self.stored_keepers.replace(Some(machines_of(saved.values())));
            self.host.runtime.sleep(INTERVAL).await;
        }
    }

    /// `None` until the list has been read.
    pub(super) fn silent_keepers(&self) -> Option<Vec<SilentKeeper>> {
        let is_silent = |keeper: &SilentKeeper| {
            let is_away = |member: &Member| member.out_of_reach_since().is_some();
            self.roster.read(|roster| roster.get(&keeper.address).is_none_or(is_away))
        };
        let all = self.review_keepers()?.into_iter().map(|((address, snapshot), node)| {
            SilentKeeper { address, machine: node.machine, snapshot }
        });
        Some(all.filter(is_silent).collect())
    }

    /// Brings the list up to date with the running nodes' reports, and returns it.
    fn review_keepers(&self) -> Option<List> {
        let Keepers::Read(list) = &mut *self.keepers.borrow_mut() else { return None };
        self.roster.read(|roster| {
            let has_told = |member: &&Member| {
                let report = &member.report;
                !report.is_opening_store && report.dropped_commits != DroppedCommits::Unknown
            };
            let (addresses, ids): (BTreeSet<_>, BTreeSet<_>) = roster
                .up()
                .filter(has_told)
                .map(|it| (&it.process().address, Some(it.info.id)))
                .unzip();
            list.retain(|(at, _), node| !addresses.contains(at) && !ids.contains(&node.id));
            for Member { info, report, .. } in roster.up() {
                let has_rows = report.dropped_commits == DroppedCommits::SetAside
                    || report.storage.iter().any(|it| !it.set_aside.is_empty());
                let snapshots = report.storage.iter().flat_map(|it| &it.snapshots);
                for kept in snapshots.map(|it| Some(it.0)).chain(has_rows.then_some(None)) {
                    let machine = info.process.machine.clone();
                    let node = KnownNode { id: Some(info.id), machine, zone: None };
                    list.insert((info.process.address.clone(), kept), node);
                }
            }
        });
        if let Some(map) = &*self.distribution.borrow() {
            list.retain(|(_, kept), _| kept.is_none_or(|id| map.may_have_snapshot(id)));
        }
        Some(list.clone())
    }
}

fn key((address, snapshot): &(Address, Option<SnapshotId>)) -> Vec<u8> {
    let kept = snapshot.map_or(SET_ASIDE.into(), |id| id.to_string());
    [&KEEPERS.begin[..], format!("{kept}/{address}").as_bytes()].concat()
}

async fn read(tx: &Transaction) -> Result<List> {
    let rows = tx.get_range(KEEPERS).await?.rows.into_iter();
    let entries = rows.filter_map(|(key, value)| {
        let (kept, address) = str::from_utf8(&key[KEEPERS.begin.len()..]).ok()?.split_once('/')?;
        Some(((Address::new(address), SnapshotId::parse(kept)), stored::decode(&value).ok()?))
    });
    Ok(entries.collect())
}

async fn write(tx: Transaction, list: &List) -> Result<()> {
    tx.clear_range(KEEPERS.begin, KEEPERS.end);
    list.iter().for_each(|(entry, node)| tx.set(key(entry), stored::encode(node)));
    Ok(())
}
