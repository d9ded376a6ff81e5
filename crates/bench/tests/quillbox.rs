//! The main benchmark runs from end to end. How fast is not for a test to say.

use std::process::Command;

use serde_json::Value;

/// Needs `ledgerline` and `libfdb_c.so`, which `scripts/test` builds.
#[test]
fn it_loads_measures_and_audits() {
    let arguments = "quillbox --nodes 5 --memory 256MiB --data 2MB --clients 30 --length 1s \
                     --warm-up 0s --processes 2 --threads 1 --connections 8 --unpinned --json";
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline-bench"));
    let output = command.args(arguments.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let step = &report["steps"][0];
    assert!(report["audited"] == true && step["errors"] == 0, "{report}");
    assert!(step["kinds"]["sync"]["p50_ms"].as_f64().unwrap() > 1.0, "{report}");
    assert_eq!(step["cpu"]["servers"].as_array().unwrap().len(), 5);
}
