//! The metadata that storage keeps in its engine, and in each store's header.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::formats::ids::BatchIdLayout;
use ledgerline_protocol::{
    ClusterId, FoundingId, KeyRange, NodeId, Version, codec,
    stored::{FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use crate::StoreHeader;
use crate::parts::{Manifest, Operations};

#[derive(Serialize, Deserialize)]
pub struct ManifestLayout {
    position: BatchIdLayout,
    held: Vec<HeldLayout>,
    deferred: Vec<DeferredLayout>,
}

/// Version 2 has no deferred keys.
type SecondLayout = (BatchIdLayout, Vec<HeldLayout>);

#[derive(Serialize, Deserialize)]
struct DeferredLayout {
    key: Bytes,
    id: u64,
    count: u64,
}

#[derive(Serialize, Deserialize)]
struct HeldLayout {
    begin: Bytes,
    end: Bytes,
    version: u64,
}

/// Storage reads the manifest before any row. So its version also covers the rows: those of users,
/// which are stored as they are, those of the size sample, and those of deferred operations.
impl Stored for Manifest {
    const NAME: &'static str = "manifest";
    const VERSION: u8 = 3;
    type Layout = ManifestLayout;

    fn to_layout(&self) -> ManifestLayout {
        let Self { position, held, deferred } = self;
        let held = held.entries().iter().cloned().map(|(KeyRange { begin, end }, version)| {
            HeldLayout { begin, end, version: version.0 }
        });
        let deferred = deferred.iter().map(|(key, &Operations { id, count })| DeferredLayout {
            key: key.clone().into(),
            id,
            count,
        });
        ManifestLayout {
            position: (*position).into(),
            held: held.collect(),
            deferred: deferred.collect(),
        }
    }

    fn from_layout(ManifestLayout { position, held, deferred }: ManifestLayout) -> Option<Self> {
        let deferred = deferred
            .into_iter()
            .map(|DeferredLayout { key, id, count }| (key.into(), Operations { id, count }));
        let deferred = Arc::new(deferred.collect());
        let mut manifest = Self { position: position.into(), held: Default::default(), deferred };
        for HeldLayout { begin, end, version } in held {
            manifest.held.insert(KeyRange { begin, end }, Version(version));
        }
        Some(manifest)
    }

    fn decode_earlier(version: u8, layout: &[u8]) -> Option<Result<Self, FormatError>> {
        (version == 2).then(|| {
            let manifest =
                codec::decode::<SecondLayout>(layout).ok().and_then(|(position, held)| {
                    Self::from_layout(ManifestLayout { position, held, deferred: Vec::new() })
                });
            manifest.ok_or(FormatError::Malformed { name: Self::NAME, version })
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoreHeaderLayout {
    cluster: u64,
    node: u64,
    founding: Option<u64>,
}

impl Stored for StoreHeader {
    const NAME: &'static str = "store-header";
    const VERSION: u8 = 1;
    type Layout = StoreHeaderLayout;

    fn to_layout(&self) -> StoreHeaderLayout {
        let Self { cluster, node, founding } = self;
        StoreHeaderLayout { cluster: cluster.0, node: node.0, founding: founding.map(|id| id.0) }
    }

    fn from_layout(
        StoreHeaderLayout { cluster, node, founding }: StoreHeaderLayout,
    ) -> Option<Self> {
        let founding = founding.map(FoundingId);
        Some(Self { cluster: ClusterId(cluster), node: NodeId(node), founding })
    }
}
