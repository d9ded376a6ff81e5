//! The values in a node's twin files.

use std::sync::Arc;

use ledgerline_host::formats::{
    cluster_state::{AdditionsLayout, ClusterStateLayout, FirstAdditionsLayout},
    ids::{BatchIdLayout, GenerationIdLayout},
    lineage::{FoundingLayout, LoadFounding, SixthFoundingLayout},
};
use ledgerline_protocol::{
    Address, ClusterId, FoundingId, NodeId, codec,
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use crate::node::{Bookmark, Identity, OvertakenBy};

/// The earlier version of the identity that is only its base layout.
const BASE_VERSION: u8 = 7;

#[derive(Serialize, Deserialize)]
pub struct IdentityLayout {
    base: BaseIdentityLayout,
    additions: AdditionsLayout,
}

#[derive(Serialize, Deserialize)]
pub struct BaseIdentityLayout<F: LoadFounding = FoundingLayout> {
    cluster: u64,
    founding: Option<u64>,
    node: u64,
    state: Option<ClusterStateLayout<F>>,
    stopped_by: Vec<F>,
    contacts: Vec<String>,
    has_adopted_stores: bool,
}

type SixthIdentityLayout = (u64, Option<u64>, u64, Option<ClusterStateLayout<SixthFoundingLayout>>);

impl<F: LoadFounding> BaseIdentityLayout<F> {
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
    const VERSION: u8 = 9;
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
        let base = BaseIdentityLayout {
            cluster: cluster.0,
            founding: founding.map(|id| id.0),
            node: node.0,
            state: cluster_state.as_deref().map(Into::into),
            stopped_by: stopped_by.iter().map(Into::into).collect(),
            contacts: contacts.iter().map(Address::to_string).collect(),
            has_adopted_stores: *has_adopted_stores,
        };
        let additions = cluster_state.as_deref().map(Into::into).unwrap_or_default();
        IdentityLayout { base, additions }
    }

    fn from_layout(IdentityLayout { base, additions }: IdentityLayout) -> Option<Self> {
        let mut identity = base.load()?;
        match &mut identity.cluster_state {
            Some(state) => additions.add_to(Arc::make_mut(state)),
            None => additions.is_empty().then_some(())?,
        }
        Some(identity)
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        let load = |(cluster, founding, node, state): SixthIdentityLayout| {
            let (stopped_by, contacts, has_adopted_stores) = Default::default();
            BaseIdentityLayout {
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
        let identity = match version {
            6 => codec::decode(layout).ok().and_then(load),
            BASE_VERSION => codec::decode(layout).ok().and_then(<BaseIdentityLayout>::load),
            8 => codec::decode(layout).ok().and_then(|(base, first): (_, FirstAdditionsLayout)| {
                Self::from_layout(IdentityLayout { base, additions: first.into() })
            }),
            _ => return None,
        };
        Some(identity.ok_or(FormatError::Malformed { name: Self::NAME, version }))
    }
}

#[derive(Serialize, Deserialize)]
pub struct BookmarkLayout {
    founding: u64,
    run: Option<GenerationIdLayout>,
    batch: BatchIdLayout,
}

impl Stored for Bookmark {
    const NAME: &'static str = "bookmark";
    const VERSION: u8 = 1;
    type Layout = BookmarkLayout;

    fn to_layout(&self) -> BookmarkLayout {
        let Self { founding, run, batch } = *self;
        BookmarkLayout { founding: founding.0, run: run.map(Into::into), batch: batch.into() }
    }

    fn from_layout(BookmarkLayout { founding, run, batch }: BookmarkLayout) -> Option<Self> {
        Some(Self { founding: FoundingId(founding), run: run.map(Into::into), batch: batch.into() })
    }
}

#[derive(Serialize, Deserialize)]
pub struct OvertakenByLayout {
    state: ClusterStateLayout,
    additions: AdditionsLayout,
}

impl Stored for OvertakenBy {
    const NAME: &'static str = "overtaken";
    const VERSION: u8 = 2;
    type Layout = OvertakenByLayout;

    fn to_layout(&self) -> OvertakenByLayout {
        OvertakenByLayout { state: (&*self.0).into(), additions: (&*self.0).into() }
    }

    fn from_layout(OvertakenByLayout { state, additions }: OvertakenByLayout) -> Option<Self> {
        let mut state = state.load()?;
        additions.add_to(&mut state);
        Some(Self(Arc::new(state)))
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        let load = |(state, first): (_, FirstAdditionsLayout)| {
            Self::from_layout(OvertakenByLayout { state, additions: first.into() })
        };
        let malformed = FormatError::Malformed { name: Self::NAME, version };
        (version == 1).then(|| codec::decode(layout).ok().and_then(load).ok_or(malformed))
    }
}
