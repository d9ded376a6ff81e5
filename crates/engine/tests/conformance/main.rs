//! What any engine must pass, on real files, against a plain model.
//!
//! An [`owner`] writes and reads at random, and checks each answer against the [`model`]. The disk under it is
//! a [`tree`] in memory behind a FUSE [`mount`], or else ext4. The checks are [`power_cuts`], [`recovery`],
//! [`damage`], [`custody`] and [`real_disk`], on three sizes of sector. An engine joins with a
//! [`Subject`] and a line of `conformance!`.
//!
//! `ENGINE_SEEDS=1..100` runs them for longer. A seed fixes the writes, but not the timing of the engine's
//! threads. Mounting takes root. Without that, the tests say so and pass.
#![cfg(target_os = "linux")]
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod custody;
mod damage;
mod disk;
mod model;
mod mount;
mod owner;
mod power_cuts;
mod real_disk;
mod recovery;
mod subject;
mod tree;
#[path = "../volume/mod.rs"]
mod volume;

use ledgerline_engine::NativeEngine;
use model::Load;
use subject::{Subject, during, has_fuse, run};

const NATIVE: Subject = Subject {
    open: |folder, bytes| {
        Box::new(NativeEngine::new(folder, bytes, bytes as u64 / 2).into_custody())
    },
    load: Load::Heavy,
    files_with_rows: &[".values", ".journal", "CHECKPOINT"],
    cuts_expected: &[
        "sync .values",
        "remove .values",
        "sync .journal",
        "remove .journal",
        "sync SYNCED",
        "rename to CHECKPOINT",
    ],
};

/// Its index fits in the larger memory and half fits in the smaller, so resident partitions flush their deltas, and are
/// paged out with them.
const SPARSE: Subject = Subject {
    open: |folder, bytes| Box::new(sparse_engine(folder, bytes).into_custody()),
    load: Load::Sparse,
    ..NATIVE
};

fn sparse_engine(folder: &std::path::Path, bytes: usize) -> NativeEngine {
    let bytes = bytes.clamp(256 << 10, 512 << 10);
    NativeEngine::new(folder, bytes, bytes as u64 / 2)
}

#[test]
fn the_sparse_load_reaches_the_flushes_of_deltas() {
    let (folder, mut owner) = (tempfile::tempdir().unwrap(), owner::Owner::new(0, SPARSE.load));
    let engine = sparse_engine(folder.path(), usize::MAX);
    owner.open(&engine).unwrap();
    (0..100).for_each(|_| owner.write_and_read(&engine).unwrap());
    assert!(engine.written().unwrap().deltas > 0);
}

macro_rules! conformance {
    ($engine:ident, $subject:ident) => {
        mod $engine {
            use crate::{has_fuse, volume::SECTOR_SIZES};
            conformance!($subject, SECTOR_SIZES, true => real_disk);
            conformance!($subject, SECTOR_SIZES, has_fuse() => power_cuts, damage, custody);
            // These tear no write, so the size of a sector does not matter.
            conformance!($subject, [4096], has_fuse() => recovery);
        }
    };
    ($subject:ident, $sector_sizes:expr, $can_run:expr => $($check:ident),*) => {
        $(#[test]
        fn $check() {
            if $can_run {
                crate::run(crate::$check::check, &crate::$subject, &$sector_sizes);
            }
        })*
    };
}

conformance!(native, NATIVE);
conformance!(sparse, SPARSE);
