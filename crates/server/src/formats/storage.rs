//! The metadata that storage keeps in its engine.

use bytes::Bytes;
use ledgerline_protocol::{KeyRange, Version, stored::Stored};
use serde::{Deserialize, Serialize};

use super::cluster_state::BatchIdLayout;
use crate::storage::parts::Manifest;

#[derive(Serialize, Deserialize)]
pub struct ManifestLayout {
    position: BatchIdLayout,
    held: Vec<HeldLayout>,
}

#[derive(Serialize, Deserialize)]
struct HeldLayout {
    begin: Bytes,
    end: Bytes,
    version: u64,
}

/// Storage reads the manifest before any row. So its version also covers the rows: those of users,
/// which are stored as they are, and those of the size sample.
impl Stored for Manifest {
    const NAME: &'static str = "manifest";
    const VERSION: u8 = 2;
    type Layout = ManifestLayout;

    fn to_layout(&self) -> ManifestLayout {
        let Self { position, held } = self;
        let held = held.entries().iter().cloned().map(|(KeyRange { begin, end }, version)| {
            HeldLayout { begin, end, version: version.0 }
        });
        ManifestLayout { position: (*position).into(), held: held.collect() }
    }

    fn from_layout(ManifestLayout { position, held }: ManifestLayout) -> Option<Self> {
        let mut manifest = Self { position: position.into(), held: Default::default() };
        for HeldLayout { begin, end, version } in held {
            manifest.held.insert(KeyRange { begin, end }, Version(version));
        }
        Some(manifest)
    }
}
