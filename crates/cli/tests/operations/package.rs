//! The Debian packages and the tarball, built from this build's binary and library.

use std::path::Path;

use tempfile::TempDir;
use tokio::process::Command;

use crate::{LEDGERLINE, finish};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[tokio::test]
async fn the_package_installs_and_its_nodes_serve() {
    if !rustix::process::geteuid().is_root() || !Path::new("/etc/debian_version").exists() {
        return eprintln!("skipped: installing the package takes root, on Debian or a relative");
    }
    let (built, dir) = (Path::new(LEDGERLINE).parent().unwrap(), TempDir::new().unwrap());
    let mut package = Command::new(format!("{ROOT}/scripts/package"));
    package.arg("--from").arg(built).arg("--to").arg(dir.path());
    finish(package).await.output();

    // With files, ports and processes of its own, so that nothing is left on this machine.
    let mut install = Command::new("unshare");
    install.args(["--mount", "--net", "--pid", "--mount-proc", "--kill-child"]).kill_on_drop(true);
    install.arg(format!("{ROOT}/crates/cli/tests/operations/package.sh")).current_dir(dir.path());
    finish(install).await.output();
}
