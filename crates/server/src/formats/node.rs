//! The values in a node's twin files.

use std::sync::Arc;

use ledgerline_protocol::{
    Ballot, BootId, ClusterId, FoundingId, NodeId, messages::coordinator::Proposal, stored::Stored,
};
use serde::{Deserialize, Serialize};

use super::cluster_state::ClusterStateLayout;
use crate::{coordinator::acceptor::Register, node::Identity};

#[derive(Serialize, Deserialize)]
pub struct IdentityLayout {
    cluster: u64,
    founding: Option<u64>,
    node: u64,
    state: Option<ClusterStateLayout>,
}

impl Stored for Identity {
    const NAME: &'static str = "identity";
    const VERSION: u8 = 6;
    type Layout = IdentityLayout;

    fn to_layout(&self) -> IdentityLayout {
        let Self { cluster, founding, node, cluster_state } = self;
        IdentityLayout {
            cluster: cluster.0,
            founding: founding.map(|id| id.0),
            node: node.0,
            state: cluster_state.as_deref().map(Into::into),
        }
    }

    fn from_layout(layout: IdentityLayout) -> Option<Self> {
        let IdentityLayout { cluster, founding, node, state } = layout;
        let cluster_state = match state {
            Some(state) => Some(Arc::new(state.load()?)),
            None => None,
        };
        let founding = founding.map(FoundingId);
        Some(Self { cluster: ClusterId(cluster), founding, node: NodeId(node), cluster_state })
    }
}

#[derive(Serialize, Deserialize)]
pub struct RegisterLayout {
    appointment: ClusterStateLayout,
    promised: BallotLayout,
    accepted_ballot: BallotLayout,
    accepted_state: ClusterStateLayout,
    is_blank: bool,
}

impl Stored for Register {
    const NAME: &'static str = "register";
    const VERSION: u8 = 6;
    type Layout = RegisterLayout;

    fn to_layout(&self) -> RegisterLayout {
        let Self { appointment, promised, accepted: Proposal { ballot, cluster_state }, is_blank } =
            self;
        RegisterLayout {
            appointment: (&**appointment).into(),
            promised: (*promised).into(),
            accepted_ballot: (*ballot).into(),
            accepted_state: (&**cluster_state).into(),
            is_blank: *is_blank,
        }
    }

    fn from_layout(layout: RegisterLayout) -> Option<Self> {
        let RegisterLayout { appointment, promised, accepted_ballot, accepted_state, is_blank } =
            layout;
        Some(Self {
            appointment: Arc::new(appointment.load()?),
            promised: promised.into(),
            accepted: Proposal {
                ballot: accepted_ballot.into(),
                cluster_state: Arc::new(accepted_state.load()?),
            },
            is_blank,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct BallotLayout {
    round: u64,
    boot: u64,
}

impl From<Ballot> for BallotLayout {
    fn from(Ballot { round, boot }: Ballot) -> Self {
        Self { round, boot: boot.0 }
    }
}

impl From<BallotLayout> for Ballot {
    fn from(BallotLayout { round, boot }: BallotLayout) -> Self {
        Self { round, boot: BootId(boot) }
    }
}
