//! The list of all nodes, among the system keys.
//!
//! A dead node sends a new controller nothing, and neither the cluster state nor the shard map need name
//! it. Without this list it would be forgotten: status would say healthy, and an upgrade could be
//! finalized behind its back. A node stays listed until another is heard at its address, its disk is
//! heard at another, or it is silent while its machine is excluded or declared lost.
//!
//! Status and upgrades go by the list, and a machine keeps the zone that a silent node named. The
//! controller never waits for the list.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use ledgerline_client::{Database, Options, Result, Transaction};
use ledgerline_protocol::{Address, Key, KeyRange, Machine, stored};

use super::{
    roster::{KnownNode, KnownNodes, Roster},
    state::Controller,
};

pub const NODES: KeyRange = KeyRange::of_static(b"\xff/nodes/", b"\xff/nodes0");
const INTERVAL: Duration = Duration::from_millis(500);

impl Controller {
    pub(super) async fn keep_known_nodes(&self, database: &Database) -> Infallible {
        let (database, mut saved) = (database.with_options(Options::system()), None);
        loop {
            if saved.is_none()
                && let Ok(known) = database.run(async |tx| read(&tx).await).await
            {
                self.roster.update(|roster| roster.inherit(known.clone()));
                saved = Some(known);
            }
            let known = &self.roster.read(Roster::known_nodes);
            if saved.as_ref().is_some_and(|saved| saved != known)
                && database.run(|tx| write(tx, known)).await.is_ok()
            {
                saved = Some(known.clone());
            }
            self.stored_nodes.replace(saved.as_ref().map(|it| machines_of(it.values())));
            self.host.runtime.sleep(INTERVAL).await;
        }
    }

    /// Whether there may be nodes that this controller does not know of yet.
    pub(super) fn is_reading_known_nodes(&self) -> bool {
        !self.roster.read(Roster::has_inherited)
    }

    /// Stops expecting the silent nodes of the machines that are excluded or declared lost.
    pub(super) fn give_up_nodes(&self) {
        self.keepers.borrow_mut().give_up(&self.lost.borrow());
        let mut machines = BTreeSet::clone(&self.lost.borrow());
        machines.extend(self.cluster_state().configuration.excluded.iter().cloned());
        if !machines.is_empty() {
            self.roster.update(|roster| {
                roster.forget_kept_data(&self.lost.borrow());
                roster.give_up(machines)
            });
        }
    }
}

pub(super) fn machines_of<'a>(nodes: impl Iterator<Item = &'a KnownNode>) -> BTreeSet<Machine> {
    nodes.map(|node| node.machine.clone()).collect()
}

pub fn key(address: &Address) -> Key {
    [&NODES.begin[..], address.as_str().as_bytes()].concat().into()
}

pub fn decode((key, value): (&[u8], &[u8])) -> Option<(Address, KnownNode)> {
    let address = str::from_utf8(&key[NODES.begin.len()..]).ok()?;
    Some((Address::new(address), stored::decode(value).ok()?))
}

async fn read(tx: &Transaction) -> Result<KnownNodes> {
    let rows = tx.get_range(NODES).await?.rows;
    Ok(rows.iter().filter_map(|(key, value)| decode((key, value))).collect())
}

async fn write(tx: Transaction, nodes: &KnownNodes) -> Result<()> {
    let old = read(&tx).await?;
    old.keys().filter(|at| !nodes.contains_key(at)).for_each(|at| tx.clear(key(at)));
    for (at, node) in nodes.iter().filter(|(at, node)| old.get(at) != Some(node)) {
        tx.set(key(at), stored::encode(node));
    }
    Ok(())
}
