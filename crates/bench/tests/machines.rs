//! The scripts for a run on separate machines work. How fast is not for a test to say.

use std::{path::Path, process::Command};

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/machines");

#[test]
fn the_digest_of_a_made_up_run_has_the_right_figures() {
    let tests = Path::new(SCRIPTS).join("tests/test_digest.py");
    assert!(Command::new("python3").arg(tests).status().unwrap().success());
}

/// Needs `ledgerline` and `libfdb_c.so`, which `scripts/test` builds.
#[test]
fn a_rehearsal_goes_from_the_kit_to_the_digest() {
    let mut trial = Command::new("unshare");
    trial.args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c"]);
    trial.arg("mount -t tmpfs tmpfs /run && ip link add type bridge && ip link add type veth");
    if !trial.output().is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped: a rehearsal needs root, and namespaces");
    }
    let build = Path::new(env!("CARGO_BIN_EXE_ledgerline-bench")).parent().unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut rehearse = Command::new(Path::new(SCRIPTS).join("rehearse"));
    let output = rehearse.args([build, folder.path()]).args(["50", "1", "100", "8"]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let digest = String::from_utf8(output.stdout).unwrap();
    for part in ["12 machines. 2 of 2 clients passed", "Step 1: 200 offered", " storage | "] {
        assert!(digest.contains(part), "no `{part}` in:\n{digest}");
    }
}
