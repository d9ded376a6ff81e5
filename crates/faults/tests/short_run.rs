//! The whole harness on real processes, with a light load. It needs `cargo build --release` first.

use std::process::Command;

#[test]
fn a_real_cluster_keeps_its_promises_through_each_fault() {
    let folder = tempfile::tempdir().unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_ledgerline-faults"))
        .args(["--nodes", "5", "--keys", "10000", "--clients", "50", "--rate", "500", "--dir"])
        .arg(folder.path().join("run"))
        .status()
        .unwrap();
    assert!(status.success(), "the history and the logs are in {}", folder.keep().display());
}
