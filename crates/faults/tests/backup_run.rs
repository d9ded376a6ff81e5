//! The harness with TLS and a backup, which is restored in the end. It needs `cargo build --release` first.

use std::process::Command;

const FAULTS: &str = "expire-backup,renew-certificates,mid-recovery,power-cut";

#[test]
fn a_real_cluster_with_tls_keeps_its_promises_and_its_backup_restores() {
    let folder = tempfile::tempdir().unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_ledgerline-faults"))
        .args(["--machines", "5", "--nodes-per-machine", "1", "--faults", FAULTS])
        .args(["--keys", "10000", "--clients", "20", "--rate", "200", "--tls", "--backup", "--dir"])
        .arg(folder.path().join("run"))
        .status()
        .unwrap();
    assert!(status.success(), "the history and the logs are in {}", folder.keep().display());
}
