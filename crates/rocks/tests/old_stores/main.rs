//! The engine opens the stores that RocksDB wrote, and loses nothing in them.
//!
//! [`conversion`] and [`leftovers`] cut the power under the harness of the engine's conformance tests. Like those,
//! they take `ENGINE_SEEDS` and root.
#![cfg(target_os = "linux")]
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]
#![allow(dead_code, reason = "the harness has more than these tests use")]

mod conversion;
mod leftovers;
mod limits;
mod old_store;
mod opening;

#[path = "../../../engine/tests/conformance/disk.rs"]
mod disk;
#[path = "../../../engine/tests/conformance/model.rs"]
mod model;
#[path = "../../../engine/tests/conformance/mount.rs"]
mod mount;
#[path = "../../../engine/tests/numbered_rows/mod.rs"]
mod numbered_rows;
#[path = "../../../engine/tests/conformance/owner.rs"]
mod owner;
#[path = "../../../engine/tests/conformance/recovery.rs"]
mod recovery;
#[path = "../../../engine/tests/conformance/subject.rs"]
mod subject;
#[path = "../../../engine/tests/conformance/tree.rs"]
mod tree;
#[path = "../../../engine/tests/volume/mod.rs"]
mod volume;

use std::path::Path;

use ledgerline_engine::NativeEngine;
use subject::{Subject, during, has_fuse, run};

fn converting(folder: &Path, memory_bytes: usize, disk_reserve_bytes: u64) -> NativeEngine {
    NativeEngine::new(folder, memory_bytes, disk_reserve_bytes)
        .converting(ledgerline_rocks::OLD_LAYOUT)
}

/// These checks tear no write, so the size of a sector does not matter.
fn cut_power(check: fn(&Subject, usize, u64)) {
    let subject = Subject {
        open: |folder, bytes| Box::new(converting(folder, bytes, bytes as u64 / 2).into_custody()),
        load: model::Load::Heavy,
        cuts_expected: &[],
        files_with_rows: &[],
    };
    if has_fuse() {
        run(check, &subject, &[4096]);
    }
}

#[test]
fn conversion() {
    cut_power(conversion::check);
}

#[test]
fn leftovers() {
    cut_power(leftovers::check);
}
