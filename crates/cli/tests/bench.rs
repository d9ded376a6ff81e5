//! `ledgerline bench` against real nodes.

use std::process::Stdio;

use ledgerline_cli::local::{LocalCluster, Plan};
use ledgerline_client::Scan;
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_ledgerline");

async fn cluster() -> (LocalCluster, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (LocalCluster::start(Plan::for_test(PROGRAM, dir.path())).await.unwrap(), dir)
}

/// Returns once the data has been loaded.
async fn bench(cluster: &LocalCluster, arguments: &str) -> Child {
    let mut command = Command::new(PROGRAM);
    command.arg("bench").args(arguments.split(' ')).arg("--cluster").arg(cluster.cluster_file());
    command.args(["--json", "--threads", "2", "--warm-up", "0"]).kill_on_drop(true);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    while progress.next_line().await.unwrap().is_some_and(|line| !line.starts_with("loaded")) {}
    child
}

async fn outcome(child: Child) -> (bool, Value) {
    let output = child.wait_with_output().await.unwrap();
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
}

#[tokio::test]
async fn every_workload_passes_and_leaves_nothing_behind() {
    let (cluster, _dir) = cluster().await;
    for job in [
        "quillbox --size 2MB --rate 100,200",
        "hot --style page --share 0.2 --clients 8",
        "queue --clients 8",
        "mix --keys 2000 --clients 8",
        "latency",
    ] {
        let (passed, report) =
            outcome(bench(&cluster, &format!("{job} --seconds 0.5")).await).await;
        assert!(passed && report["audited"] == true, "{report}");
        assert_eq!(report["steps"][0]["errors"], 0, "{report}");
    }
    let left = cluster.database().run(|tx| tx.get_range(Scan::prefix(b"\x02").limit(1)));
    assert_eq!(left.await.unwrap().rows, []);
}

#[tokio::test]
async fn quillbox_passes_although_two_nodes_are_killed() {
    let (mut cluster, _dir) = cluster().await;
    cluster.wait_for_full_strength().await;
    let child = bench(&cluster, "quillbox --size 2MB --clients 20 --seconds 2").await;
    cluster.node(0).kill();
    cluster.node(2).kill();
    let (passed, report) = outcome(child).await;
    assert!(passed && report["audited"] == true, "{report}");
    assert_eq!(report["steps"][0]["abandoned"], 0, "{report}");
}

#[tokio::test]
async fn a_row_lost_behind_its_back_fails_the_run() {
    let (cluster, _dir) = cluster().await;
    let child = bench(&cluster, "quillbox --size 1MB --rate 200 --seconds 600").await;
    let lose_first_row = cluster.database().run(async |tx| {
        let page = tx.get_range(Scan::prefix(b"\x02quillbox").limit(1)).await?;
        tx.clear(&page.rows[0].0);
        Ok(())
    });
    lose_first_row.await.unwrap();
    let (passed, report) = outcome(child).await;
    assert!(!passed && report["wrong_answer"] == true, "{report}");
}
