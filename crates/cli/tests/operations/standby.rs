//! Two sites on real processes.

use std::{process::Stdio, time::Duration};

use ledgerline_client::{Database, KeyRange, Options, RestoreNotice, Transaction};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time::sleep,
};

use crate::{Fixture, built, command, eventually, fill, finish, increment};

pub async fn standby_of(primary: &Fixture) -> Fixture {
    let standby = Fixture::start(|plan| {
        plan.standby_of = Some(primary.cluster.cluster_file());
        (plan.site_round_trip, plan.base_port) = (Some(Duration::from_millis(20)), 24600);
        plan.tls = primary.cluster.plan().tls;
    });
    let standby = standby.await;
    standby.run(&["standby", "status", "--wait"]).await.output();
    standby
}

async fn json(site: &Fixture, subject: &str) -> Value {
    serde_json::from_str(&site.run(&[subject, "status", "--json"]).await.output()).unwrap()
}

async fn local_shell(site: &Fixture, statements: &str) -> crate::Outcome {
    let mut shell = command(&["shell", "--timeout", "60s", "--exec", statements, "--cluster"]);
    shell.arg(site.cluster.cluster_file()).env("LEDGERLINE_SITE", "local");
    finish(shell).await
}

pub async fn replicate(database: &Database) -> u64 {
    let present = eventually(database.run(|tx: Transaction| tx.read_version())).await.unwrap();
    assert_eq!(eventually(database.replicated(present)).await, Ok(true));
    present.0
}

#[tokio::test]
async fn quillbox_through_the_c_api_and_a_backup_go_on_across_a_switchover_and_back() {
    let (east, folder) = (Fixture::start(|_| {}).await, TempDir::new().unwrap());
    fill(east.cluster.database(), "old/", 3).await;
    let url = format!("file://{}", folder.path().display());
    east.run(&["backup", "start", "--to", &url]).await.output();
    let west = standby_of(&east).await;

    let mut bench = command(&["bench", "quillbox", "--size", "2MB", "--rate", "200", "--json"]);
    bench.args(["--seconds", "5", "--threads", "2", "--warm-up", "0", "--client-lib"]);
    bench.arg(built("libfdb_c.so")).arg("--cluster").arg(east.cluster.cluster_file());
    let mut bench = bench.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    while progress.next_line().await.unwrap().is_some_and(|line| !line.starts_with("loaded")) {}

    assert!(west.run(&["standby", "switchover"]).await.output().contains("Nothing was lost"));
    east.shell("set moved west").await.output();
    let version = replicate(west.cluster.database()).await;
    assert!(local_shell(&east, "get moved").await.output().contains("west"));
    local_shell(&east, "set moved east").await.fails_with(&["not the primary"]);
    eventually(async {
        while json(&east, "backup").await["restorable_to"].as_u64() < Some(version) {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    west.run(&["restore", "--from", &url]).await.fails_with(&["standby detach"]);

    east.run(&["standby", "status", "--wait"]).await.output();
    east.run(&["standby", "switchover"]).await.output();
    let output = eventually(bench.wait_with_output()).await.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success() && report["audited"] == true, "{report}");
}

#[tokio::test]
async fn an_import_from_the_targets_own_standby_is_refused() {
    let east = Fixture::start(|_| {}).await;
    let west = standby_of(&east).await;
    let file = west.cluster.cluster_file();
    let import =
        ["import", "--from", file.to_str().unwrap(), "--client-lib", "none", "--overwrite"];
    east.run(&import).await.fails_with(&["other site"]);
}

#[tokio::test]
async fn a_lost_primary_is_replaced_and_rejoins_with_tls() {
    let mut east = Fixture::start(|plan| plan.tls = true).await;
    let (west, database) = (standby_of(&east).await, east.cluster.database().clone());
    let status = json(&west, "standby").await;
    assert!(status["role"] == "standby" && status["lag_seconds"].is_number(), "{status}");
    database.wait_for_standby(true);
    assert_eq!(increment(&database).await, 1);
    database.wait_for_standby(false);

    (0..3).for_each(|node| east.cluster.node(node).kill());
    west.run(&["standby", "failover"]).await.fails_with(&["--yes"]);
    assert!(west.run(&["standby", "failover", "--yes"]).await.output().contains("are dropped"));
    assert_eq!(increment(&database).await, 2);
    let kept = json(&west, "standby").await["dropped"][0]["after"].as_u64().unwrap();
    let kept = ledgerline_client::Version(kept);
    assert_eq!(database.was_dropped(kept).await, Ok(false));
    assert_eq!(database.was_dropped(kept.plus(1)).await, Ok(true));

    eventually(east.cluster.restart_all()).await.unwrap();
    eventually(async {
        while !east.run(&["standby", "status"]).await.stdout.contains("has stopped") {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    let primary = west.cluster.cluster_file();
    let attach = ["standby", "attach", "--primary", primary.to_str().unwrap(), "--yes"];
    east.run(&attach[..4]).await.fails_with(&["--yes"]);
    east.run(&attach).await.output();
    east.run(&["standby", "status", "--wait"]).await.output();
    east.run(&["standby", "switchover"]).await.output();
    assert_eq!(increment(&database).await, 3);

    let large = async |tx: Transaction| {
        (0..95).for_each(|row| tx.set([b'z', row], vec![row; 100_000]));
        Ok(())
    };
    eventually(database.run(large)).await.unwrap();
    replicate(&database).await;

    east.run(&["standby", "detach", "--yes"]).await.output();
    assert!(east.run(&["standby", "status"]).await.output().contains("detached"));
    west.run(&["standby", "failover", "--yes"]).await.fails_with(&["runs as a primary"]);
    assert_eq!(increment(&database).await, 4);
}

#[tokio::test]
async fn a_detached_standby_refuses_what_it_cannot_commit_until_it_has_stopped() {
    let (east, folder) = (Fixture::start(|_| {}).await, TempDir::new().unwrap());
    east.shell("set kept here").await.output();
    let west = standby_of(&east).await;
    east.run(&["standby", "detach", "--yes"]).await.output();
    eventually(async {
        while !west.run(&["standby", "status"]).await.stdout.contains("detach --force") {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    let file = folder.path().join("rows.jsonl");
    let export = async || {
        let mut export = command(&["export", "--to", file.to_str().unwrap(), "--cluster"]);
        export.arg(west.cluster.cluster_file()).env("LEDGERLINE_SITE", "local");
        finish(export).await
    };
    export().await.fails_with(&["detach --force"]);
    west.run(&["backup", "stop", "--now"]).await.fails_with(&["detach --force"]);
    west.run(&["standby", "detach", "--yes", "--force"]).await.output();
    export().await.output();
    assert!(std::fs::read_to_string(&file).unwrap().contains("kept"));
}

/// Commits what an import of some keys does as it begins, or as it ends.
async fn mark_import(site: &Fixture, is_finished: bool) {
    let system = site.cluster.database().with_options(Options::system());
    let range = KeyRange::prefix(b"imported/");
    let notice = RestoreNotice { is_finished, ..RestoreNotice::abandoned(range.clone()) };
    let commit = system.run(async |tx| {
        tx.clear_range(range.begin.clone(), range.end.clone());
        notice.write(&tx);
        Ok(())
    });
    eventually(commit).await.unwrap();
}

#[tokio::test]
async fn a_primary_that_was_lost_during_an_import_shows_its_dropped_commits() {
    let mut east = Fixture::start(|_| {}).await;
    let mut west = standby_of(&east).await;
    mark_import(&east, false).await;
    replicate(east.cluster.database()).await;
    (0..3).for_each(|node| west.cluster.node(node).kill());
    east.shell("set dropped 1").await.output();
    (0..3).for_each(|node| east.cluster.node(node).kill());
    eventually(west.cluster.restart_all()).await.unwrap();
    west.run(&["standby", "failover", "--yes"]).await.output();
    let kept = json(&west, "standby").await["dropped"][0]["after"].to_string();
    eventually(east.cluster.restart_all()).await.unwrap();
    eventually(async {
        while json(&east, "standby").await["role"] != "stopped" {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;

    let mut feed = command(&["changes", "--after", &kept, "--cluster"]);
    feed.arg(east.cluster.cluster_file()).env("LEDGERLINE_SITE", "local");
    let mut feed = feed.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    eventually(async { while !lines.next_line().await.unwrap().unwrap().contains("dropped") {} })
        .await;
}

/// With one site, a feed takes the locks' word that nothing is being imported.
#[tokio::test]
async fn a_held_feed_goes_on_after_an_import_that_outlasts_its_hold() {
    let limit = ["--hold-limit", "32s"].map(String::from);
    let east = Fixture::start(|plan| plan.node_arguments = limit.into()).await;
    let (_west, database) = (standby_of(&east).await, east.cluster.database());
    let mut feed = command(&["changes", "--hold", "job", "--cluster"]);
    let mut feed = feed.arg(east.cluster.cluster_file()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    let mut read = async || lines.next_line().await.unwrap().expect("the feed has ended");
    eventually(read()).await;
    mark_import(&east, false).await;
    let until_broken = async |is_broken| {
        while database.broken_hold("job").await.is_some() != is_broken {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let import = async {
        eventually(until_broken(true)).await;
        mark_import(&east, true).await;
        eventually(until_broken(false)).await;
    };
    tokio::select! {
        () = import => {}
        () = async { loop { read().await; } } => {}
    }
}
