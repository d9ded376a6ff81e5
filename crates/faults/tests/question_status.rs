//! `healthy`, `/ready` and `vital_zones` on real processes. It needs `cargo build --release` first.

use std::process::Command;

#[test]
fn status_and_ready_tell_the_truth_about_lost_machines() {
    let folder = tempfile::tempdir().unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_ledgerline-faults"))
        .args(["--machines", "5", "--nodes-per-machine", "1", "--zones", "3"])
        .args(["--faults", "question-status", "--keys", "10000", "--clients", "20"])
        .args(["--rate", "200", "--dir"])
        .arg(folder.path().join("run"))
        .status()
        .unwrap();
    assert!(status.success(), "the history and the logs are in {}", folder.keep().display());
}
