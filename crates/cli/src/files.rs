//! Small files that others read, and that must therefore appear whole or not at all.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use ledgerline_protocol::ClusterFile;

pub fn read_cluster_file(path: &Path) -> Result<ClusterFile> {
    let name = path.display();
    let text = fs::read_to_string(path).map_err(|error| {
        anyhow!("cannot read the cluster file {name}: {error}; name the right one with --cluster")
    })?;
    text.parse().with_context(|| name.to_string())
}

pub fn write(path: &Path, text: impl AsRef<str>) -> Result<()> {
    write_with_mode(path, text.as_ref(), 0o644)
}

/// Writes a file that only its owner can read.
pub fn write_secret(path: &Path, text: impl AsRef<str>) -> Result<()> {
    write_with_mode(path, text.as_ref(), 0o600)
}

fn write_with_mode(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let draft = path.with_added_extension("new");
        fs::create_dir_all(folder)?;
        _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
