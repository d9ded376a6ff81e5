//! A row of the [list of known nodes](crate::controller::known_nodes).

use ledgerline_protocol::{Machine, NodeId, stored::Stored};
use serde::{Deserialize, Serialize};

use crate::controller::KnownNode;

#[derive(Serialize, Deserialize)]
pub struct KnownNodeLayout {
    id: Option<u64>,
    machine: String,
}

impl Stored for KnownNode {
    const NAME: &'static str = "known-node";
    const VERSION: u8 = 1;
    type Layout = KnownNodeLayout;

    fn to_layout(&self) -> KnownNodeLayout {
        let Self { id, machine } = self;
        KnownNodeLayout { id: id.map(|id| id.0), machine: machine.as_str().into() }
    }

    fn from_layout(KnownNodeLayout { id, machine }: KnownNodeLayout) -> Option<Self> {
        Some(Self { id: id.map(NodeId), machine: Machine::new(machine) })
    }
}
