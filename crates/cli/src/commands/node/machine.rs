//! The machine that a node is on, when the operator has not named it.
//!
//! A host's name will do, unless the node is in a container, which has a host name of its own. Containers
//! on one kernel would then pass for machines, and one disk could have every copy.

use std::{fs, os::unix::fs::MetadataExt};

use anyhow::{Result, ensure};

use crate::resources;

/// Linux gives this inode number to the first UTS namespace, which has the host's own name.
const HOST_UTS_NAMESPACE: u64 = 0xEFFF_FFFE;

/// A folder that is in use keeps its name even in a container, so that its cluster goes on. Status then
/// counts all such nodes of one kernel as one machine.
pub fn default_name(is_folder_new: bool) -> Result<String> {
    let namespace = fs::metadata("/proc/self/ns/uts");
    ensure!(
        !is_folder_new || namespace.is_ok_and(|it| it.ino() == HOST_UTS_NAMESPACE),
        "this node seems to be in a container, whose host name does not say which nodes fail \
         together: pass --machine, or set LEDGERLINE_MACHINE, with the name of the host"
    );
    Ok(resources::host_name())
}
