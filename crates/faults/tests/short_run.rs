//! The whole harness on real processes, with a light load. It needs `cargo build --release` first.

use std::process::Command;

/// These contain the others' kills, freezes, empty disks and power cuts, and take two minutes.
const FAULTS: &str = "mid-recovery,partition,one-way-partition,partial-partition,flipped-bits,\
                      full-disks,power-loss,take-status-at-its-word,storm,old-logs,flood";

#[test]
fn a_real_cluster_keeps_its_promises() {
    let folder = tempfile::tempdir().unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_ledgerline-faults"))
        .args(["--machines", "5", "--nodes-per-machine", "1", "--faults", FAULTS])
        .args(["--keys", "10000", "--clients", "50", "--rate", "500", "--snapshots", "--dir"])
        .arg(folder.path().join("run"))
        .status()
        .unwrap();
    assert!(status.success(), "the history and the logs are in {}", folder.keep().display());
}
