//! Nodes whose names take longer to look up than a dial may take.

use std::fs;

use tokio::process::Command;

use crate::{Fixture, command, finish};

#[tokio::test]
async fn a_new_process_reaches_nodes_whose_names_are_slow_to_resolve() {
    let fixture = Fixture::start(|_| {}).await;
    let plan = fixture.cluster.plan();
    let (library, file) = (plan.dir.join("slow_names.so"), plan.dir.join("slow.cluster"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/slow_names.c");
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library);
    finish(cc).await.output();
    let (text, host) =
        (fs::read_to_string(fixture.cluster.cluster_file()).unwrap(), plan.host.to_string());
    fs::write(&file, text.replace(&host, "slow")).unwrap();

    let run = async |arguments: &[&str]| {
        let mut command = command(arguments);
        command.arg("--cluster").arg(&file).env("LD_PRELOAD", &library).env("SLOW_HOST", &host);
        finish(command).await
    };
    let (shell, status) = tokio::join!(
        run(&["shell", "--timeout", "60s", "--exec", "set a found; get a"]),
        run(&["status"]),
    );
    assert!(shell.output().contains("found"));
    // It asks only once. What it is told depends on the moment, but it must reach a node.
    assert!(status.stdout.contains(&host), "{status:#?}");
}
