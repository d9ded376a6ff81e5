//! The metadata that storage keeps in its engine, and in each store's header.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_host::formats::ids::BatchIdLayout;
use ledgerline_protocol::{
    ClusterId, FoundingId, KeyRange, NodeId, Version, codec,
    stored::{self, FormatError, Stored},
};
use serde::{Deserialize, Serialize};

use crate::StoreHeader;
use crate::manifest::{Manifest, Operations};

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

impl DeferredLayout {
    fn of((key, &Operations { id, count }): (&Vec<u8>, &Operations)) -> Self {
        Self { key: key.clone().into(), id, count }
    }
}

impl HeldLayout {
    fn of((KeyRange { begin, end }, version): &(KeyRange, Version)) -> Self {
        Self { begin: begin.clone(), end: end.clone(), version: version.0 }
    }
}

type Held = (KeyRange, Version);

/// Encodes the manifests of one write after another. A terabyte's has thousands of ranges, of which a
/// write changes few, so it keeps the others' bytes.
#[derive(Default)]
pub struct ManifestEncoder {
    /// The last manifest's ranges, each with the length of its encoding.
    held: Vec<(Held, usize)>,
    bytes: Vec<u8>,
}

impl ManifestEncoder {
    /// With its checksum.
    pub fn encode(&mut self, Manifest { position, held, deferred }: &Manifest) -> Vec<u8> {
        self.update(held.entries());
        let mut out = Vec::with_capacity(self.bytes.len() + 64);
        out.push(Manifest::VERSION);
        codec::encode_into(&(BatchIdLayout::from(*position), self.held.len()), &mut out);
        out.extend_from_slice(&self.bytes);
        codec::encode_into(&Vec::from_iter(deferred.iter().map(DeferredLayout::of)), &mut out);
        stored::with_checksum(out)
    }

    fn update(&mut self, new: &[Held]) {
        fn alike<'a>(pairs: impl Iterator<Item = (&'a (Held, usize), &'a Held)>) -> (usize, usize) {
            let same = pairs.take_while(|((old, _), new)| old == *new);
            same.fold((0, 0), |(count, bytes), ((_, length), _)| (count + 1, bytes + length))
        }
        let (head, head_bytes) = alike(self.held.iter().zip(new));
        let (tail, tail_bytes) =
            alike(self.held[head..].iter().rev().zip(new[head..].iter().rev()));
        let mut middle = Vec::new();
        let changed = new[head..new.len() - tail].iter().map(|entry| {
            let before = middle.len();
            codec::encode_into(&HeldLayout::of(entry), &mut middle);
            (entry.clone(), middle.len() - before)
        });
        self.held.splice(head..self.held.len() - tail, changed);
        self.bytes.splice(head_bytes..self.bytes.len() - tail_bytes, middle);
    }
}

/// Storage reads the manifest before any row. So its version also covers the rows: those of users,
/// which are stored as they are, those of the size sample, and those of deferred operations.
impl Stored for Manifest {
    const NAME: &'static str = "manifest";
    const VERSION: u8 = 3;
    type Layout = ManifestLayout;

    fn to_layout(&self) -> ManifestLayout {
        let Self { position, held, deferred } = self;
        let held = held.entries().iter().map(HeldLayout::of);
        let deferred = deferred.iter().map(DeferredLayout::of);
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::parts::encode_manifest;

    proptest! {
        #[test]
        fn the_encoder_gives_what_a_whole_encoding_does(
            steps in prop::collection::vec((0..600u16, 0..4u16, prop::option::weighted(0.8, 0..300u64)), 0..400),
        ) {
            let (mut manifest, mut encoder) = (Manifest::default(), ManifestEncoder::default());
            for (begin, length, version) in steps {
                let [begin, end] = [begin, begin + length].map(|it| it.to_be_bytes().to_vec());
                match version {
                    Some(version) => manifest.held.insert(KeyRange::new(begin, end), Version(version)),
                    None => {
                        manifest.held.remove(&KeyRange::new(begin.clone(), end));
                        manifest.position.version.0 += 50;
                        Arc::make_mut(&mut manifest.deferred).insert(begin, Operations { id: 1, count: 200 });
                    }
                }
                prop_assert_eq!(encoder.encode(&manifest), encode_manifest(&manifest));
            }
        }
    }
}
