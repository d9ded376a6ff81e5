//! The upgrade from the last release, with which this build shares no protocol version, as `docs/upgrades.md` gives it.

use std::{cell::Cell, fs, time::Duration};

use futures::future::join_all;
use ledgerline_cli::local::Signal;
use ledgerline_client::KeyRange;
use ledgerline_protocol::codec::PROTOCOL_VERSION;
use ledgerline_runtime::race;
use serde_json::Value;
use tokio::{process::Command, time::sleep};

use super::{Application, Build, NODES, files_under};
use crate::{Fixture, Outcome, eventually, finish, increment, standby::replicate};

const OLD_SPEAKS: &str = "protocol versions 11 to 12";
const WRITERS: usize = 4;

fn new_speaks() -> String {
    format!("protocol version {PROTOCOL_VERSION}")
}

impl Build {
    /// `None` in a tree without its history.
    async fn last() -> Option<Self> {
        let commit = include_str!("../../last-release").trim();
        let found = Command::new("git").args(["cat-file", "-e", commit]).output().await;
        if !found.is_ok_and(|it| it.status.success()) {
            eprintln!("skipped: the last release is built from git's history");
            return None;
        }
        Some(Self::make(Some(commit)).await.expect("the last release does not build"))
    }

    async fn found(&self, nodes: usize) -> Fixture {
        Fixture::start(|plan| (plan.nodes, plan.program) = (nodes, self.program())).await
    }

    async fn shell(&self, fixture: &Fixture, statements: &str) -> Outcome {
        let mut shell = self.command(fixture, "shell --timeout 100s");
        shell.args(["--exec", statements]);
        finish(shell).await
    }

    /// Runs a node in the folder of `index` until it exits, and returns its last words.
    async fn fail_to_start(&self, fixture: &Fixture, index: usize) -> String {
        let mut node = Command::new(self.program());
        node.args(&fixture.cluster.plan().argv(index)[1..]).kill_on_drop(true);
        let outcome = finish(node).await;
        assert!(!outcome.success, "{outcome:#?}");
        outcome.stderr.lines().last().unwrap_or_default().into()
    }

    async fn check_refuses_folder(&self, fixture: &Fixture, words: &[&str]) {
        let folder = fixture.cluster.plan().data_dir(0);
        let before = files_under(&folder);
        let reason = self.fail_to_start(fixture, 0).await;
        assert!(words.iter().all(|word| reason.contains(word)), "{words:?}: {reason}");
        assert!(files_under(&folder) == before, "a node that was refused changed its folder");
    }

    /// Its command line, its C library and a new node of it all say which versions each end speaks.
    async fn check_is_refused(&self, fixture: &Fixture) {
        let versions = [OLD_SPEAKS, &new_speaks()];
        self.shell(fixture, "set refused 1").await.fails_with(&versions);
        self.run(fixture, "status").await.fails_with(&versions);
        let added = fixture.cluster.nodes().len();
        let reason = self.fail_to_start(fixture, added).await;
        assert!(versions.iter().all(|it| reason.contains(it)), "{reason}");
        fs::remove_dir_all(fixture.cluster.plan().data_dir(added)).unwrap();
        let mut job = Build::this().command(fixture, "bench quillbox --size 1MB");
        job.arg("--client-lib").arg(self.0.join("libfdb_c.so"));
        let outcome = finish(job).await;
        let is_explained = versions.iter().all(|it| outcome.stderr.contains(it));
        assert!(!outcome.success && is_explained, "{outcome:#?}");
    }

    /// Ends all nodes of `site` with `signal`, and starts them with this build.
    async fn replace(&self, site: &mut Fixture, signal: Signal) {
        eventually(stop_all(site, signal)).await;
        site.cluster.set_program(self.program());
        eventually(site.cluster.restart_all()).await.unwrap();
    }

    /// Has each writer set one key after another, and counts those that were acknowledged.
    async fn keep_writing(&self, fixture: &Fixture, acknowledged: &[Cell<usize>; WRITERS]) {
        join_all(acknowledged.iter().enumerate().map(async |(writer, count)| {
            loop {
                let set = format!("set ledger/{writer}/{:06} written", count.get());
                self.shell(fixture, &set).await.output();
                count.set(count.get() + 1);
            }
        }))
        .await;
    }
}

async fn stop_all(site: &mut Fixture, signal: Signal) {
    let nodes = 0..site.cluster.nodes().len();
    nodes.clone().for_each(|node| site.cluster.node(node).signal(signal));
    for node in nodes {
        while site.cluster.node(node).exit_status().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Ends while the writers are still at it.
async fn write_some(build: &Build, fixture: &Fixture, acknowledged: &[Cell<usize>; WRITERS]) {
    let goal = acknowledged.iter().map(Cell::get).max().unwrap() + 20;
    let reached = async {
        while acknowledged.iter().any(|count| count.get() < goal) {
            sleep(Duration::from_millis(1)).await;
        }
    };
    eventually(race(build.keep_writing(fixture, acknowledged), reached)).await;
}

/// Each writer's last key may have been set without an answer.
async fn check_nothing_is_lost(fixture: &Fixture, acknowledged: &[Cell<usize>; WRITERS]) {
    for (writer, count) in acknowledged.iter().map(Cell::get).enumerate() {
        let prefix = format!("ledger/{writer}/");
        let read =
            fixture.cluster.database().run(|tx| tx.get_range(KeyRange::prefix(prefix.as_bytes())));
        let rows = eventually(read).await.unwrap().rows;
        assert!((count..=count + 1).contains(&rows.len()), "{} rows of {count}", rows.len());
        for (number, (key, value)) in rows.into_iter().enumerate() {
            assert_eq!((key, value), (format!("{prefix}{number:06}").into(), "written".into()));
        }
    }
}

async fn upgrade_under_load(signal: Signal) {
    let (Some(old), new) = (Build::last().await, Build::this()) else { return };
    let (mut fixture, acknowledged) = (old.found(NODES).await, Default::default());
    let application = Application::start(&fixture, &old).await;
    write_some(&old, &fixture, &acknowledged).await;
    new.replace(&mut fixture, signal).await;

    new.run(&fixture, "status --wait").await.output();
    check_nothing_is_lost(&fixture, &acknowledged).await;
    let progress = new.run(&fixture, "upgrade status").await.output();
    assert!(progress.contains(&format!("at version {PROTOCOL_VERSION}")), "{progress}");
    assert!(progress.contains("nothing to finalize"), "{progress}");
    new.run(&fixture, "check").await.output();
    application.check_fails_with(&[OLD_SPEAKS, &new_speaks()]).await;

    let application = Application::start(&fixture, &new).await;
    write_some(&new, &fixture, &acknowledged).await;
    application.check_nothing_failed().await;
    let count = increment(fixture.cluster.database()).await;
    new.check_outlasts_a_crash_of_all(&mut fixture, count).await;
    check_nothing_is_lost(&fixture, &acknowledged).await;
}

#[tokio::test]
async fn a_cluster_of_the_last_release_that_is_stopped_under_load_goes_on() {
    upgrade_under_load(Signal::TERM).await;
}

#[tokio::test]
async fn a_cluster_of_the_last_release_that_is_killed_under_load_goes_on() {
    upgrade_under_load(Signal::KILL).await;
}

#[tokio::test]
async fn each_release_refuses_the_nodes_and_clients_of_the_other() {
    let (Some(old), new) = (Build::last().await, Build::this()) else { return };
    let mut fixture = old.found(3).await;
    new.check_is_refused(&fixture).await;
    assert!(eventually(fixture.cluster.node(0).stop()).await.success());
    new.check_refuses_folder(&fixture, &["still runs the old release", "stop all nodes"]).await;
    old.restart(&mut fixture, 0).await;
    old.shell(&fixture, "set kept value").await.output();

    new.replace(&mut fixture, Signal::TERM).await;
    new.run(&fixture, "status --wait").await.output();
    old.check_is_refused(&fixture).await;
    assert!(eventually(fixture.cluster.node(0).stop()).await.success());
    old.check_refuses_folder(&fixture, &["version", "this node with the release that"]).await;
    new.restart(&mut fixture, 0).await;
    assert!(new.shell(&fixture, "get kept").await.output().contains("value"));
}

#[tokio::test]
async fn a_standby_that_is_upgraded_before_its_primary_catches_up_and_can_take_over() {
    let (Some(old), new) = (Build::last().await, Build::this()) else { return };
    let (mut east, mut west, mut witness) = tokio::join!(old.found(3), old.found(3), old.found(3));
    let mut attach = old.command(&west, "standby attach");
    attach.arg("--primary").arg(east.cluster.cluster_file());
    attach.arg("--witness").arg(witness.cluster.cluster_file());
    finish(attach).await.output();
    old.run(&west, "standby status --wait").await.output();
    let acknowledged = Default::default();
    write_some(&old, &east, &acknowledged).await;

    new.replace(&mut west, Signal::TERM).await;
    let names_both_versions = async {
        loop {
            let status = new.run(&west, "standby status").await.stdout;
            if status.contains(OLD_SPEAKS) && status.contains(&new_speaks()) {
                break;
            }
        }
    };
    eventually(names_both_versions).await;
    // The witness lets the primary go on alone.
    write_some(&old, &east, &acknowledged).await;
    new.replace(&mut east, Signal::KILL).await;
    new.replace(&mut witness, Signal::TERM).await;

    new.run(&west, "standby status --wait").await.output();
    replicate(east.cluster.database()).await;
    let json = new.run(&west, "standby status --json").await.output();
    assert!(!serde_json::from_str::<Value>(&json).unwrap()["witness"].is_null(), "{json}");
    assert!(new.run(&west, "standby switchover").await.output().contains("Nothing was lost"));
    eventually(stop_all(&mut east, Signal::KILL)).await;
    check_nothing_is_lost(&west, &acknowledged).await;
    assert_eq!(increment(west.cluster.database()).await, 1);
}
