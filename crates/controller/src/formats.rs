//! A row of the [list of known nodes](crate::known_nodes).

use ledgerline_protocol::{Machine, NodeId, Zone, stored::Stored};
use serde::{Deserialize, Serialize};

use crate::KnownNode;

#[derive(Serialize, Deserialize)]
pub struct KnownNodeLayout {
    id: Option<u64>,
    machine: String,
    zone: Option<String>,
}

impl Stored for KnownNode {
    const NAME: &'static str = "known-node";
    const VERSION: u8 = 1;
    type Layout = KnownNodeLayout;

    fn to_layout(&self) -> KnownNodeLayout {
        let Self { id, machine, zone } = self;
        let zone = zone.as_ref().map(|zone| zone.as_str().into());
        KnownNodeLayout { id: id.map(|id| id.0), machine: machine.as_str().into(), zone }
    }

    fn from_layout(KnownNodeLayout { id, machine, zone }: KnownNodeLayout) -> Option<Self> {
        Some(Self { id: id.map(NodeId), machine: Machine::new(machine), zone: zone.map(Zone::new) })
    }
}
