//! The values in a node's twin files.

use std::sync::Arc;

use ledgerline_protocol::{
    Address, Ballot, BootId, ClusterId, FoundingId, NodeId, codec,
    messages::coordinator::Proposal,
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use super::{
    cluster_state::ClusterStateLayout,
    lineage::{FoundingLayout, LoadFounding, SixthFoundingLayout},
};
use crate::{coordinator::acceptor::Register, node::Identity};

#[derive(Serialize, Deserialize)]
pub struct IdentityLayout<F: LoadFounding = FoundingLayout> {
    cluster: u64,
    founding: Option<u64>,
    node: u64,
    state: Option<ClusterStateLayout<F>>,
    stopped_by: Vec<F>,
    contacts: Vec<String>,
    has_adopted_stores: bool,
}

type SixthIdentityLayout = (u64, Option<u64>, u64, Option<ClusterStateLayout<SixthFoundingLayout>>);

impl<F: LoadFounding> IdentityLayout<F> {
    fn load(self) -> Option<Identity> {
        let Self { cluster, founding, node, state, stopped_by, contacts, has_adopted_stores } =
            self;
        Some(Identity {
            cluster: ClusterId(cluster),
            founding: founding.map(FoundingId),
            node: NodeId(node),
            cluster_state: match state {
                Some(state) => Some(Arc::new(state.load()?)),
                None => None,
            },
            stopped_by: stopped_by.into_iter().map(F::load).collect::<Option<_>>()?,
            contacts: contacts.into_iter().map(Address::new).collect(),
            has_adopted_stores,
        })
    }
}

impl Stored for Identity {
    const NAME: &'static str = "identity";
    const VERSION: u8 = 7;
    type Layout = IdentityLayout;

    fn to_layout(&self) -> IdentityLayout {
        let Self {
            cluster,
            founding,
            node,
            cluster_state,
            stopped_by,
            contacts,
            has_adopted_stores,
        } = self;
        IdentityLayout {
            cluster: cluster.0,
            founding: founding.map(|id| id.0),
            node: node.0,
            state: cluster_state.as_deref().map(Into::into),
            stopped_by: stopped_by.iter().map(Into::into).collect(),
            contacts: contacts.iter().map(Address::to_string).collect(),
            has_adopted_stores: *has_adopted_stores,
        }
    }

    fn from_layout(layout: IdentityLayout) -> Option<Self> {
        layout.load()
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        (version == 6).then(|| {
            let load = |(cluster, founding, node, state): SixthIdentityLayout| {
                let (stopped_by, contacts, has_adopted_stores) = Default::default();
                IdentityLayout {
                    cluster,
                    founding,
                    node,
                    state,
                    stopped_by,
                    contacts,
                    has_adopted_stores,
                }
                .load()
            };
            let identity = codec::decode(layout).ok().and_then(load);
            identity.ok_or(FormatError::Malformed { name: Self::NAME, version })
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct RegisterLayout<F: LoadFounding = FoundingLayout> {
    appointment: ClusterStateLayout<F>,
    promised: BallotLayout,
    accepted_ballot: BallotLayout,
    accepted_state: ClusterStateLayout<F>,
    is_blank: bool,
}

impl<F: LoadFounding> RegisterLayout<F> {
    fn load(self) -> Option<Register> {
        let Self { appointment, promised, accepted_ballot, accepted_state, is_blank } = self;
        Some(Register {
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

impl Stored for Register {
    const NAME: &'static str = "register";
    const VERSION: u8 = 7;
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
        layout.load()
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        (version == 6).then(|| {
            let layout = codec::decode::<RegisterLayout<SixthFoundingLayout>>(layout);
            let register = layout.ok().and_then(RegisterLayout::load);
            register.ok_or(FormatError::Malformed { name: Self::NAME, version })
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
