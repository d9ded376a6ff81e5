//! Tests of the source tree itself. They build in seconds, and need no other crate of ours.
#![allow(clippy::disallowed_methods, reason = "these tests read the real source tree")]

mod cycles;
mod documents;
mod layering;

use std::{
    fs,
    path::{Path, PathBuf},
};

const ROLES: [&str; 8] = [
    "proxy",
    "sequencer",
    "resolver",
    "log",
    "storage",
    "coordinator",
    "controller",
    "distributor",
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// Every file at any depth under `folder`, except hidden ones and what builds leave.
fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let is_source = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_string_lossy();
        !name.starts_with('.') && name != "target"
    };
    let expand = |path: PathBuf| if path.is_dir() { files_under(&path) } else { vec![path] };
    entries.filter(is_source).flat_map(expand).collect()
}
