//! Keeps what Ledgerline stores from the machine's other users.
//!
//! New files and folders are private by the process's umask. Folders that
//! exist already are closed when they are opened. An operator shares a folder with its group by
//! setting its set-group-id bit.

use std::{
    fs::{self, Metadata, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use rustix::{fs::Mode, process};

const GROUP: u32 = 0o070;
const GROUP_AND_OTHERS: u32 = 0o077;
const GROUP_OR_OTHERS_WRITE: u32 = 0o022;
/// A folder that was made under the usual umask, in one that has the set-group-id bit.
const INHERITED_MODE: u32 = 0o2755;

/// Makes everything that this process and its children create private.
pub fn set_umask() {
    process::umask(Mode::RWXG | Mode::RWXO);
}

/// The permission bits by which the operator has shared `folder` with its group, if any.
pub fn shared_bits(folder: &Metadata) -> u32 {
    let mode = folder.mode() & 0o7777;
    let is_shared = mode & Mode::SGID.bits() != 0 && mode != INHERITED_MODE;
    if is_shared { mode & GROUP } else { 0 }
}

/// Closes `folder`, and those of its entries whose names begin with one of `own_prefixes`.
///
/// A folder that another user may write to stays open, because that user may be the nodes'. Its
/// entries then keep the data private, as they do where the folder is not ours to change. Failures
/// are ignored, since a read-only folder, or a file system without modes, must still open.
pub fn close_folder(folder: &Path, own_prefixes: &[&str]) {
    let Ok(metadata) = fs::metadata(folder) else { return };
    let unwanted = GROUP_AND_OTHERS & !shared_bits(&metadata);
    let close = |path: &Path| match fs::metadata(path).map(|it| it.mode()) {
        Ok(mode) if mode & unwanted != 0 => {
            _ = fs::set_permissions(path, Permissions::from_mode(mode & !unwanted));
        }
        _ => {}
    };
    if metadata.mode() & unwanted & GROUP_OR_OTHERS_WRITE == 0 {
        close(folder);
    }
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name();
        let is_own = own_prefixes.iter().any(|it| name.to_string_lossy().starts_with(it));
        // Another user's symbolic link could lead anywhere.
        let is_trusted = |it: Metadata| [0, process::geteuid().as_raw()].contains(&it.uid());
        if is_own && entry.metadata().is_ok_and(is_trusted) {
            close(&entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_closed_as_far_as_its_other_writers_allow() {
        // The folder's mode before and after, and then that of our entry in it.
        let cases = [
            (0o755, 0o700, 0o600),
            (0o2755, 0o2700, 0o600),
            (0o2775, 0o2770, 0o660),
            (0o770, 0o770, 0o600),
            (0o1777, 0o1777, 0o600),
        ];
        for (before, after, entry) in cases {
            let folder = tempfile::tempdir().unwrap();
            let paths = ["", "log-1", "stranger"].map(|name| folder.path().join(name));
            paths[1..].iter().for_each(|path| fs::write(path, "").unwrap());
            for (path, mode) in paths.iter().zip([before, 0o664, 0o664]) {
                fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
            }
            close_folder(folder.path(), &["log-"]);
            let modes = paths.map(|path| fs::metadata(path).unwrap().mode() & 0o7777);
            assert_eq!(modes, [after, entry, 0o664], "{before:o}");
        }
    }
}
