//! Small files that others read, and that must therefore appear whole or not at all.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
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

/// Marks a cluster file, so that no process with a copy of it talks in plain text for want of its
/// certificate. Returns what to tell the operator, unless it was marked already.
pub fn require_tls(cluster_file: &Path) -> Option<String> {
    let name = cluster_file.display();
    let mark = || {
        let path = cluster_file.canonicalize()?;
        let (text, old) = (fs::read_to_string(&path)?, path.metadata()?);
        write(&path, ClusterFile::requiring_tls(&text))?;
        // Whoever could read it still must. Only root can give it back to another owner.
        _ = std::os::unix::fs::chown(&path, Some(old.uid()), Some(old.gid()));
        anyhow::Ok(fs::set_permissions(&path, old.permissions())?)
    };
    (!read_cluster_file(cluster_file).ok()?.requires_tls).then(|| match mark() {
        Ok(()) => format!("{name} now requires TLS (`:tls`). Hand out this copy of it."),
        Err(error) => format!("Add `:tls` to each address in {name}, to require TLS: {error:#}"),
    })
}

/// Some editors begin a file with a byte-order mark.
pub fn without_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// Writes a file that only its owner can read.
pub fn write(path: &Path, text: impl AsRef<str>) -> Result<()> {
    let write = || -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        let draft = path.with_added_extension("new");
        fs::create_dir_all(folder)?;
        _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
        file.write_all(text.as_ref().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
