//! The scenarios in `outside/` still run, and their checker still bites. It needs
//! `cargo build --release` first.

use std::path::Path;
use std::process::Command;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-promises");

fn can_make_networks() -> bool {
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c"]);
    command.arg("mount -t tmpfs tmpfs /run && ip netns add other && ip link add type veth");
    command.output().is_ok_and(|output| output.status.success())
}

#[test]
fn a_calm_record_passes_and_each_violation_planted_in_it_is_named() {
    if !can_make_networks() {
        return eprintln!("skipped: the scenarios need root, and namespaces");
    }
    let folder = tempfile::tempdir().unwrap();
    let status = Command::new(SCRIPT)
        .env("BIN", Path::new(env!("CARGO_BIN_EXE_ledgerline-faults")).parent().unwrap())
        .args(["calm", "seconds=8", "--plant", "--dir"])
        .arg(folder.path())
        .status()
        .unwrap();
    assert!(status.success(), "the record and the logs are in {}", folder.keep().display());
}
