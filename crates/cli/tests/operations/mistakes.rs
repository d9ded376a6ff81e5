//! An operator's slips get a clear answer, and cost nothing.

use std::{fs, path::Path};

use tempfile::TempDir;

use crate::{Fixture, Outcome, command, eventually, finish};

async fn run_in(dir: &Path, arguments: &str) -> Outcome {
    let mut command = command(&Vec::from_iter(arguments.split(' ')));
    command.current_dir(dir);
    finish(command).await
}

/// A folder with a cluster file whose nodes do not run.
async fn operators_folder() -> TempDir {
    let dir = TempDir::new().unwrap();
    run_in(dir.path(), "cluster-file 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3").await.output();
    dir
}

#[tokio::test]
async fn renewing_without_the_authority_replaces_no_certificate() {
    let dir = TempDir::new().unwrap();
    let node = || fs::read(dir.path().join("certificates/node.pem")).unwrap();
    run_in(dir.path(), "certificates").await.output();
    let before = node();
    fs::remove_file(dir.path().join("certificates/authority.pem")).unwrap();
    run_in(dir.path(), "certificates").await.fails_with(&["authority.pem", "--dir"]);
    assert_eq!(node(), before);
}

#[tokio::test]
async fn dev_leaves_the_files_of_another_cluster_alone() {
    let dir = operators_folder().await;
    let file = || fs::read(dir.path().join("ledgerline.cluster")).ok();
    let before = file();
    // So little memory that the nodes would not start.
    let outcome = run_in(dir.path(), "dev --dir . --nodes 3 --base-port 24400 --memory 1").await;
    assert_eq!(file(), before);
    assert!(outcome.stderr.contains("another --dir"), "{outcome:#?}");
}

#[tokio::test]
async fn values_that_cannot_work_are_refused() {
    let dir = TempDir::new().unwrap();
    let node = "node --data-dir data --address";
    for (arguments, complaint) in [
        (format!("{node} 0.0.0.0:4500"), "--listen"),
        (format!("{node} db1:0"), "port"),
        ("bench mix --keys 99999999999999999".into(), "lower --keys"),
        ("bench quillbox --size 9000PB".into(), "lower --size"),
        ("bench queue --queues 99999999999".into(), "from 1 to"),
        ("bench hot --share 0.99999999999".into(), "from 0 to 0.99"),
        ("bench hot --share 0.99 --rate 1000000".into(), "lower --rate"),
        (format!("{node} db1:4500 --machine="), "--machine"),
        (format!("{node} db1:4500 --failure-timeout 0s"), "10ms"),
        (format!("{node} db1:4500 --shard-size 0"), "4.0 KiB"),
        ("cluster-file db1:4500,db1:4500,db2:4500".into(), "at least 3"),
        ("bench quillbox --rate 1e12".into(), "10000000"),
        ("bench large --value 1MB".into(), "100000"),
        ("bench large --size 20MB".into(), "10000000"),
    ] {
        let outcome = run_in(dir.path(), &arguments).await;
        assert!(!outcome.success && outcome.stderr.contains(complaint), "{outcome:#?}");
    }
}

#[tokio::test]
async fn a_watch_in_the_shell_gives_up_on_a_cluster_that_is_down() {
    let dir = operators_folder().await;
    let mut shell = command(&["shell", "--timeout", "100ms", "--exec", "watch a"]);
    shell.current_dir(&dir);
    finish(shell).await.fails_with(&["timed out", "no node"]);
}

#[tokio::test]
async fn a_reader_that_leaves_early_causes_no_panic() {
    let fixture = Fixture::start(|_| {}).await;
    for name in ["check", "configure", "status"] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = command(&[name]);
        command.env("LEDGERLINE_CLUSTER", fixture.cluster.cluster_file()).stdout(writer);
        assert!(eventually(command.status()).await.unwrap().success(), "{name}");
    }
}
