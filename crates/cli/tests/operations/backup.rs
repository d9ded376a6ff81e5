//! Backups of real clusters, and restores into others. `scripts/test` provides `moto_server`, which
//! stands in for S3.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, SystemTime},
};

use ledgerline_backup::restore::{Phase, statuses};
use ledgerline_cli::local::{LocalCluster, Plan};
use ledgerline_client::{Database, KeyRange, Version};
use ledgerline_protocol::{Trust, status::Role};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    process::Command,
    time::sleep,
};

use crate::{
    Fixture, LEDGERLINE, command, eventually, fill, finish, monitoring::get_until, run, snapshot,
};

const OPERATIONS_GUIDE: &str = include_str!("../../../../docs/operations.md");
/// Written by 3cd6cf4, under two epochs, with a page and an expiry. It is never changed.
const OLD_BACKUP: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/backup-of-3cd6cf4");

/// A folder for a backup.
struct BackupFolder(TempDir);

impl BackupFolder {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self) -> PathBuf {
        self.0.path().join("backup")
    }

    fn url(&self) -> String {
        format!("file://{}", self.path().display())
    }

    fn copy_of(folder: impl AsRef<Path>) -> Self {
        let copy = Self::new();
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-r").arg(folder.as_ref()).arg(copy.path()).status().unwrap().success());
        copy
    }

    fn first_file_in(&self, folder: &str) -> PathBuf {
        let files = fs::read_dir(self.path().join(folder)).unwrap();
        files.map(|file| file.unwrap().path()).min().unwrap()
    }
}

impl Fixture {
    async fn backup_status_until(&self, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(async {
            loop {
                let status = self.run(&["backup", "status", "--json"]).await.output();
                match serde_json::from_str(&status).unwrap() {
                    status if holds(&status) => return status,
                    _ => sleep(Duration::from_millis(200)).await,
                }
            }
        })
        .await
    }

    /// Starts a restore, and returns its command in the half second between its clear and its first row.
    async fn restore_until_it_writes(&self, arguments: &[&str]) -> tokio::process::Child {
        let restore =
            command(arguments).arg("-C").arg(self.cluster.cluster_file()).spawn().unwrap();
        let restores = async || statuses(self.cluster.database()).await.unwrap();
        eventually(async {
            while restores().await.iter().all(|it| it.restore.phase != Phase::Writing) {}
        })
        .await;
        restore
    }

    /// Waits until the present can be restored, and returns its version.
    async fn backed_up(&self) -> Version {
        let present = present(self.cluster.database()).await;
        self.backup_status_until(|it| it["restorable_to"].as_u64() >= Some(present.0)).await;
        present
    }
}

async fn present(database: &Database) -> Version {
    eventually(database.run(|tx| tx.read_version())).await.unwrap()
}

#[tokio::test]
async fn a_backup_under_load_survives_two_deaths_and_restores_exact_snapshots() {
    let (mut source, destination) =
        (Fixture::start(|plan| plan.nodes = 5).await, BackupFolder::new());
    source.cluster.wait_for_full_strength().await;
    let database = source.cluster.database().clone();
    let mut bench = command(&["bench", "quillbox", "--size", "2MB", "--rate", "200", "--keep"]);
    bench.args(["--seconds", "8", "--threads", "2", "--json", "--cluster"]);
    bench.arg(source.cluster.cluster_file()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut bench = bench.spawn().unwrap();
    let mut progress = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
    while progress.next_line().await.unwrap().is_some_and(|line| !line.starts_with("loaded")) {}

    // So slow that the snapshot's files have different versions, with atomic adds between them.
    source
        .run(&["backup", "start", "--to", &destination.url(), "--snapshot-rate", "1MB"])
        .await
        .output();
    let status = source.cluster.wait_for(|status| status.backup().is_some()).await;
    let role = |role| status.nodes.iter().filter(move |node| node.roles.contains(&role));
    let mut victims = Vec::from_iter(role(Role::Distributor).chain(role(Role::Log)));
    victims.dedup_by_key(|node| node.info.id);
    for victim in &victims[..2] {
        let is_victim = |address| address == &victim.info.process.address;
        let index = source.cluster.nodes().iter().position(|node| is_victim(&node.address));
        source.cluster.node(index.unwrap()).kill();
    }
    source.backed_up().await;
    let (middle, middle_rows) = snapshot(&database).await;
    let report = eventually(bench.wait_with_output()).await.unwrap();
    let report: Value = serde_json::from_slice(&report.stdout).unwrap();
    assert_eq!(report["audited"], true, "{report}");
    let (end, end_rows) = snapshot(&database).await;
    source.run(&["backup", "stop"]).await.output();
    drop(source);

    let (target, from) = (Fixture::start(|_| {}).await, &destination.url());
    target.run(&["restore", "--from", from, "--version", &middle.to_string()]).await.output();
    let (restored_at, restored) = snapshot(target.cluster.database()).await;
    assert!(restored == middle_rows && restored_at > end);
    let seed = report["seed"].as_str().unwrap();
    let audit = ["bench", "quillbox", "--size", "2MB", "--resume", seed, "--keep", "--rate", "50"];
    target.run(&[&audit[..], &["--seconds", "0.5", "--warm-up", "0"]].concat()).await.output();

    target.run(&["restore", "--from", from]).await.fails_with(&["has data", "--overwrite"]);
    target.run(&["restore", "--from", from, "--overwrite"]).await.output();
    assert!(snapshot(target.cluster.database()).await.1 == end_rows);
}

#[tokio::test]
async fn a_mistaken_clear_is_undone_in_the_live_cluster_by_its_time() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let (database, from) = (fixture.cluster.database(), &destination.url());
    fixture.run(&["backup", "start", "--to", from]).await.output();
    fixture.shell("set a/1 one; set a/2 two; set b/1 old").await.output();
    // The estimate of a time's version errs early, by as long as a commit takes.
    fixture.backed_up().await;
    fixture.backed_up().await;
    let two_hours_west = SystemTime::now() - Duration::from_hours(2);
    let before = humantime::format_rfc3339_millis(two_hours_west).to_string();
    let before = before.replace('Z', "-02:00");
    sleep(Duration::from_millis(200)).await;
    fixture.shell("clear a/1; clear a/2; set a/3 junk; set b/1 new").await.output();
    fixture.backed_up().await;

    let restore = ["restore", "--from", from, "--prefix", "a/", "--time", &before];
    fixture.run(&restore).await.fails_with(&["has data", "--overwrite"]);
    let said = fixture.run(&[&restore[..], &["--overwrite"]].concat()).await.output();
    assert!(said.starts_with("Restoring") && said.contains("Z), in place of"), "{said}");
    let expected = [("a/1", "one"), ("a/2", "two"), ("b/1", "new")];
    assert_eq!(snapshot(database).await.1, expected.map(|(key, value)| (key.into(), value.into())));

    let late = ["restore", "--from", from, "--time", "2200-01-01T00:00:00Z"];
    fixture.run(&late).await.fails_with(&["ends earlier"]);
    let early = ["restore", "--from", from, "--version", "1"];
    fixture.run(&early).await.fails_with(&["cannot restore version 1", "it has versions"]);
    let elsewhere = BackupFolder::new().url();
    fixture.run(&["backup", "start", "--to", &elsewhere]).await.fails_with(&["stop it first"]);
}

#[tokio::test]
async fn damage_is_named_before_anything_is_written_and_a_killed_restore_goes_on() {
    let (source, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let from = &destination.url();
    fill(source.cluster.database(), "old/", 30).await;
    source.run(&["backup", "start", "--to", from]).await.output();
    source.backed_up().await;
    // Too little for a second snapshot, so the restore needs every file.
    fill(source.cluster.database(), "new/", 20).await;
    let (_, rows) = snapshot(source.cluster.database()).await;
    source.run(&["backup", "stop"]).await.output();
    drop(source);

    let target = Fixture::start(|_| {}).await;
    target.run(&["backup", "start", "--to", from]).await.fails_with(&["another backup"]);
    type Damage = fn(&Path, &[u8]);
    let damages: [(_, _, Damage); 4] = [
        ("ranges", "is missing", |file, _| fs::remove_file(file).unwrap()),
        ("logs", "should have", |file, bytes| fs::write(file, &bytes[1..]).unwrap()),
        ("logs", "checksum", |file, bytes| fs::write(file, vec![0; bytes.len()]).unwrap()),
        ("manifests", "checksum", |file, bytes| fs::write(file, &bytes[1..]).unwrap()),
    ];
    for (folder, fault, damage) in damages {
        let file = destination.first_file_in(folder);
        let (name, bytes) = (file.file_name().unwrap().to_str().unwrap(), fs::read(&file).unwrap());
        damage(&file, &bytes);
        let restore = target.run(&["restore", "--from", from]).await;
        for outcome in [restore, run(&["backup", "verify", "--from", from]).await] {
            let error = outcome.stderr.lines().last().unwrap_or_default();
            assert!(!outcome.success && error.contains(name) && error.contains(fault), "{error}");
        }
        fs::write(file, bytes).unwrap();
    }
    assert_eq!(snapshot(target.cluster.database()).await.1, []);

    let mut restore = target.restore_until_it_writes(&["restore", "--from", from]).await;
    restore.kill().await.unwrap();
    // The keys are locked, so this read waits for the end.
    assert!(snapshot(target.cluster.database()).await.1 == rows);
    let status = target.run(&["restore", "status", "--json"]).await.output();
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(status["restores"].as_array().unwrap().last().unwrap()["phase"], "finished");
}

#[tokio::test]
async fn a_restore_that_finished_unseen_passes_for_the_next_only_while_its_keys_are_unchanged() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let (database, from) = (fixture.cluster.database(), &destination.url());
    fill(database, "ada/", 50).await;
    let rows = snapshot(database).await.1;
    fixture.run(&["backup", "start", "--to", from]).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    let restore = ["restore", "--from", from, "--overwrite", "--yes"];
    let mut first =
        command(&restore[..4]).arg("-C").arg(fixture.cluster.cluster_file()).spawn().unwrap();
    eventually(async { while statuses(database).await.unwrap().is_empty() {} }).await;
    first.kill().await.unwrap();
    let is_running = async || statuses(database).await.unwrap()[0].restore.is_running();
    eventually(async { while is_running().await {} }).await;

    fixture.shell("set later note").await.output();
    // A script that tries until it succeeds must not erase that commit either.
    for _ in 0..2 {
        fixture.run(&restore[..4]).await.fails_with(&["without its command", "--yes"]);
    }
    assert_eq!(snapshot(database).await.1.len(), rows.len() + 1);
    fixture.run(&restore).await.output();
    assert!(snapshot(database).await.1 == rows);
}

#[tokio::test]
async fn a_restore_that_was_cut_short_shows_and_outlasts_other_restores_and_expiries() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let (database, from) = (fixture.cluster.database(), &destination.url());
    fill(database, "ada/", 50).await;
    fixture.shell("set bob/1 note").await.output();
    let rows = snapshot(database).await.1;
    fixture.run(&["backup", "start", "--to", from]).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    let restore = |prefix| ["restore", "--from", from, "--prefix", prefix, "--overwrite"];
    let cut_short = async || {
        let mut ada = fixture.restore_until_it_writes(&restore("ada/")).await;
        let (files, away) = (destination.path().join("ranges"), destination.0.path().join("away"));
        fs::rename(&files, &away).unwrap();
        assert!(!eventually(ada.wait()).await.unwrap().success());
        fs::rename(away, files).unwrap();
    };

    cut_short().await;
    fixture.run(&restore("ada/1")).await.fails_with(&["ada/", "unfinished", "--abandon"]);
    fixture.run(&restore("bob/")).await.output();
    let import = ["import", "--from", "/dev/null", "--client-lib", "none", "--overwrite"];
    fixture.run(&import).await.fails_with(&["ada/", "unfinished"]);
    let status = fixture.run(&["backup", "status"]).await.output();
    assert!(status.contains("CUT SHORT") && status.contains("ada/"), "{status}");
    eventually(async { while !fixture.run(&["status"]).await.stdout.contains("CUT SHORT") {} })
        .await;
    fixture.run(&["backup", "start", "--to", from, "--snapshot-every", "1s"]).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    let said = fixture.run(&["backup", "expire", "--yes", "--keep", "0s"]).await.output();
    assert!(said.contains("stays, for a restore"), "{said}");
    assert!(fixture.run(&restore("ada/")[..5]).await.output().contains("Resumed"));
    assert!(snapshot(database).await.1 == rows);

    cut_short().await;
    assert!(fixture.run(&["restore", "--abandon"]).await.output().contains("half written"));
    let ada = &KeyRange::prefix(b"ada/");
    let continuity = database.run(async |tx| tx.continuity(ada, Version(0)).await).await;
    assert_ne!(continuity.unwrap(), ledgerline_client::Continuity::Restoring);
    fixture.run(&[&restore("bob/")[..], &["--into-prefix", "ada/"]].concat()).await.output();
    let expected = [("ada/1", "note"), ("bob/1", "note")];
    assert_eq!(snapshot(database).await.1, expected.map(|(key, value)| (key.into(), value.into())));
}

#[tokio::test]
async fn an_encrypted_backup_shows_no_data_and_refuses_a_wrong_key_or_a_swapped_object() {
    let (fixture, [ours, other]) =
        (Fixture::start(|_| {}).await, [(); 2].map(|()| BackupFolder::new()));
    let [key, wrong, short] = [("key", 32), ("wrong", 40), ("short", 31)].map(|(name, length)| {
        let path = ours.0.path().join(name);
        fs::write(&path, "k".repeat(length)).unwrap();
        path.to_str().unwrap().to_owned()
    });
    let start = async |to: &BackupFolder, key| {
        fixture.run(&["backup", "start", "--to", &to.url(), "--key-file", key]).await
    };
    start(&ours, &short).await.fails_with(&["32 random bytes"]);
    fixture.shell("set secret-1 secret").await.output();
    for (folder, write) in [(&other, "set a b"), (&ours, "set secret-2 secret")] {
        start(folder, &key).await.output();
        fixture.shell(write).await.output();
        fixture.run(&["backup", "stop"]).await.output();
    }
    let mut grep = Command::new("grep");
    grep.args(["-r", "secret\\|ranges/"]).arg(ours.path());
    assert_eq!(grep.status().await.unwrap().code(), Some(1), "it has data or names in the clear");

    let (from, rows) = (&ours.url(), snapshot(fixture.cluster.database()).await.1);
    let restore = async |from, key| {
        fixture.run(&["restore", "--from", from, "--overwrite", "--key-file", key]).await
    };
    fixture.run(&["restore", "--from", from, "--overwrite"]).await.fails_with(&["--key-file"]);
    fixture.run(&["backup", "start", "--to", from]).await.fails_with(&["--key-file"]);
    restore(from, &wrong).await.fails_with(&["another key"]);
    let plain = BackupFolder::copy_of(OLD_BACKUP);
    let plain_url = plain.url();
    restore(&plain_url, &key).await.fails_with(&["not encrypted"]);
    fixture.shell("clear secret-1; clear secret-2").await.output();
    restore(from, &key).await.output();
    assert_eq!(snapshot(fixture.cluster.database()).await.1, rows);
    fixture.run(&["backup", "verify"]).await.output();

    let foreign = other.first_file_in("manifests");
    fs::remove_file(ours.first_file_in("manifests")).unwrap();
    fs::copy(&foreign, ours.path().join(foreign.strip_prefix(other.path()).unwrap())).unwrap();
    restore(from, &key).await.fails_with(&["manifests/", "fails authentication"]);
}

#[tokio::test]
async fn a_backup_that_can_restore_nothing_does_not_look_fresh() {
    let fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    let (destination, plan) = (BackupFolder::new(), fixture.cluster.plan());
    fill(fixture.cluster.database(), "notes/", 30).await;
    let start = ["backup", "start", "--to", &destination.url(), "--snapshot-rate", "1kB"];
    fixture.run(&start).await.output();
    let pages = (0..plan.nodes).map(|index| {
        Box::pin(async move {
            let has_backup = |_, page: &str| page.contains("\nledgerline_cluster_backup_running 1");
            get_until(&plan.metrics_address(index).unwrap(), "/metrics", has_backup).await
        })
    });
    let page = futures::future::select_all(pages).await.0;
    for sample in ["restorable 0", "behind 1", "lag_seconds +Inf"] {
        assert!(page.contains(&format!("\nledgerline_cluster_backup_{sample}\n")), "{page}");
    }
    let status = fixture.run(&["status"]).await.output();
    assert!(status.contains("BEHIND") && !status.contains("nothing to do"), "{status}");
}

#[tokio::test]
async fn a_clients_certificate_is_refused_before_anything_is_waited_for() {
    let fixture = Fixture::start(|plan| plan.tls = true).await;
    let client = fixture.cluster.plan().certificate(Trust::Client);
    let stop = ["backup", "stop", "--certificate", client.to_str().unwrap()];
    fixture.run(&stop).await.fails_with(&["certificate of kind operator"]);
}

#[tokio::test]
async fn a_store_that_is_down_shows_in_status_and_leaves_no_gap() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let start = ["backup", "start", "--to", &destination.url(), "--snapshot-every", "1s"];
    fixture.run(&start).await.output();
    let first = fixture.backed_up().await;
    let away = destination.0.path().join("away");
    fs::rename(destination.path(), &away).unwrap();
    fixture.shell("set during outage").await.output();
    fixture.backup_status_until(|status| status["trouble"].is_string()).await;
    fixture.cluster.wait_for(|status| status.backup().is_some_and(|it| it.is_behind())).await;
    let status = fixture.run(&["status"]).await.stdout;
    assert!(status.contains("BEHIND") && status.contains("See to the backup"), "{status}");

    fs::rename(away, destination.path()).unwrap();
    fixture.backed_up().await;
    let status = fixture.backup_status_until(|status| status["trouble"].is_null()).await;
    assert!(status["gaps"] == 0 && status["restorable_from"].as_u64() <= Some(first.0), "{status}");

    fixture.backed_up().await;
    let oldest = destination.first_file_in("ranges");
    for slip in [["--keep", "0s"], ["--before", "999999999999999999"]] {
        let refused = fixture.run(&[&["backup", "expire"][..], &slip].concat()).await;
        assert!(refused.stdout.contains("This deletes") && oldest.exists(), "{refused:?}");
        refused.fails_with(&["--yes"]);
    }
    fixture.run(&["backup", "expire", "--yes", "--keep", "0s"]).await.output();
    assert!(!oldest.exists());
    fixture.run(&["backup", "verify"]).await.output();
}

#[tokio::test]
async fn a_stop_waits_for_the_present_or_fails_and_leaves_the_backup_running() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let start = ["backup", "start", "--to", &destination.url()];
    fixture.run(&start).await.output();
    fixture.backed_up().await;
    let away = destination.0.path().join("away");
    fs::rename(destination.path(), &away).unwrap();
    fixture.shell("set last acknowledged").await.output();
    fixture.backup_status_until(|status| status["trouble"].is_string()).await;
    fixture.run(&["backup", "stop"]).await.fails_with(&["not backed up", "--now", "trouble"]);

    let present = present(fixture.cluster.database()).await;
    let return_of_the_store = async {
        sleep(Duration::from_secs(1)).await;
        fs::rename(&away, destination.path()).unwrap();
    };
    tokio::join!(fixture.run(&["backup", "stop"]), return_of_the_store).0.output();
    let status = fixture.backup_status_until(|status| status["running"] == false).await;
    assert!(status["gaps"] == 0 && status["restorable_to"].as_u64() >= Some(present.0), "{status}");

    fixture.run(&start).await.output();
    fs::rename(destination.path(), &away).unwrap();
    assert!(fixture.run(&["backup", "stop", "--now"]).await.output().contains("is stopped"));
}

#[tokio::test]
async fn a_backup_takes_only_an_empty_place_and_expires_only_its_own_files() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let others = [
        "logs/2026-12-31.log",
        "logs/2026-12-31",
        "pages/errors/404-not-found.html",
        "pages/logs/00000000000000000001-1-1",
        "pages/manifests/00000000000000000001",
        "expired/99999999999999999-notes",
    ];
    let others = others.map(|name| destination.path().join(name));
    let plant = |file: &PathBuf| {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "precious").unwrap();
    };
    let start = ["backup", "start", "--to", &destination.url()];
    plant(&others[0]);
    fixture.run(&start).await.fails_with(&["not empty", "2026-12-31.log"]);
    fs::remove_file(&others[0]).unwrap();

    fixture.run(&start).await.output();
    fixture.backed_up().await;
    others.iter().for_each(plant);
    fixture.run(&["backup", "expire", "--keep", "14d"]).await.output();
    assert_eq!(others.iter().find(|file| !file.exists()), None);
    fixture.run(&["backup", "verify"]).await.output();
}

#[tokio::test]
async fn status_lists_nothing_that_has_expired_or_that_a_copy_lacks() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let url = &destination.url();
    fixture.run(&["backup", "start", "--to", url, "--snapshot-every", "1s"]).await.output();
    let mut versions = Vec::new();
    for _ in 0..4 {
        fixture.shell("set key value").await.output();
        versions.push(fixture.backed_up().await);
    }
    fixture.run(&["backup", "stop"]).await.output();

    let copy = BackupFolder::copy_of(destination.path());
    fs::remove_dir_all(copy.path().join("logs")).unwrap();
    let start = ["backup", "start", "--to", &copy.url()];
    fixture.run(&start).await.fails_with(&["logs/", "is missing"]);

    let oldest =
        async || fixture.backup_status_until(|_| true).await["restorable_from"].to_string();
    let (first, before) = (oldest().await, versions[2].to_string());
    let left =
        run(&["backup", "expire", "--yes", "--before", &before, "--from", url]).await.output();
    let second = oldest().await;
    assert!(
        second != first && left.contains(&format!("from version {second} ")),
        "{second} {left}"
    );

    // The cluster's own expiry shows even to one who cannot reach the store.
    let left = fixture.run(&["backup", "expire", "--yes", "--keep", "0s"]).await.output();
    let moved = BackupFolder::new();
    fs::rename(destination.path(), moved.path()).unwrap();
    assert!(left.contains(&format!("from version {} ", oldest().await)), "{left}");
    assert!(fixture.run(&["backup", "status"]).await.output().contains("UNCONFIRMED"));
    fixture.run(&["backup", "start", "--to", &moved.url()]).await.output();
}

#[tokio::test]
async fn stop_lists_nothing_that_has_just_expired() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let url = &destination.url();
    // A worker learns of an expiry by itself only now and then.
    for _ in 0..2 {
        fixture.run(&["backup", "start", "--to", url, "--snapshot-every", "1s"]).await.output();
        fixture.backed_up().await;
        fixture.backed_up().await;
        let left =
            run(&["backup", "expire", "--yes", "--keep", "0s", "--from", url]).await.output();
        let said = fixture.run(&["backup", "stop"]).await.output();
        let oldest = said.split_once("restore versions ").unwrap().1.split(' ').next().unwrap();
        assert!(left.contains(&format!("from version {oldest} ")), "{left}{said}");
    }
}

#[tokio::test]
async fn start_fails_for_an_older_copy_that_the_nodes_cannot_reach() {
    let (fixture, destination) = (Fixture::start(|_| {}).await, BackupFolder::new());
    let start = ["backup", "start", "--to", &destination.url()];
    fixture.run(&start).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    let copy = BackupFolder::copy_of(destination.path());
    fixture.run(&start).await.output();
    fixture.run(&["backup", "stop"]).await.output();

    // Each process finds another folder by this name.
    let mut start = command(&["backup", "start", "--to", "file:///proc/self/cwd/backup", "-C"]);
    start.arg(fixture.cluster.cluster_file()).current_dir(copy.0.path());
    finish(start).await.fails_with(&["keeps trying", "trouble"]);
}

#[tokio::test]
async fn a_backup_that_3cd6cf4_wrote_is_verified_restored_and_expired() {
    let (fixture, backup) = (Fixture::start(|_| {}).await, BackupFolder::copy_of(OLD_BACKUP));
    let from = &backup.url();
    assert!(run(&["backup", "verify", "--from", from]).await.output().contains("All 13 files"));
    let check = async |moment: &[&str], expected: [(&'static str, &'static str); 3]| {
        fixture.run(&[&["restore", "--from", from, "--overwrite"], moment].concat()).await.output();
        let rows = snapshot(fixture.cluster.database()).await.1;
        assert_eq!(rows, expected.map(|(key, value)| (key.into(), value.into())));
    };
    check(&["--version", "262403502"], [("a/1", "one"), ("a/2", "two"), ("b/1", "old")]).await;
    check(&["--time", "2027-01-02T04:06:26.973Z"], [("a/2", "two"), ("b/1", "old"), ("c", "new")])
        .await;
    run(&["backup", "expire", "--yes", "--keep", "1s", "--from", from]).await.output();
    check(&[], [("b/1", "later"), ("c", "new"), ("d", "last")]).await;
}

#[tokio::test]
async fn the_guides_restore_drill_works_as_written_on_a_backup_in_s3() {
    let dir = TempDir::new().unwrap();
    let plan = Plan::for_test(LEDGERLINE, dir.path().join("source"));
    let address = format!("{}:24800", plan.host);
    let mut s3 = Command::new("moto_server");
    s3.args(["--host", &plan.host.to_string(), "--port", "24800"]);
    let _s3 = s3.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    eventually(make_bucket(&address)).await;

    // Nodes and commands alike find their credentials in the environment.
    let program = dir.path().join("ledgerline");
    let script = "AWS_ACCESS_KEY_ID=id AWS_SECRET_ACCESS_KEY=secret exec";
    let staged = dir.path().join("staged");
    fs::write(&staged, format!("#!/bin/sh\n{script} {LEDGERLINE} \"$@\"\n")).unwrap();
    fs::set_permissions(&staged, fs::Permissions::from_mode(0o755)).unwrap();
    // Copied by another process: one that this one forks meanwhile would keep the file busy.
    let mut copy = Command::new("cp");
    copy.args([&staged, &program]);
    finish(copy).await.output();
    let source = eventually(LocalCluster::start(Plan { nodes: 3, program, ..plan })).await.unwrap();
    fill(source.database(), "notes/", 3).await;

    let drill = OPERATIONS_GUIDE.split_once("### A restore drill").unwrap().1;
    let drill = drill.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
    let shell = async |script: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-e", "-c", script]).current_dir(dir.path()).kill_on_drop(true);
        shell.env("PATH", format!("{}:{}", dir.path().display(), std::env::var("PATH").unwrap()));
        shell.env("BACKUP", format!("s3://vault/a/b?endpoint=http://{address}&region=eu-west-1"));
        shell.env("PORT", rand::random_range(20_000..24_000).to_string());
        shell.env("SOURCE", source.cluster_file());
        finish(shell).await.output()
    };
    shell(r#"ledgerline backup start -C "$SOURCE" --to "$BACKUP""#).await;
    shell(r#"ledgerline shell -C "$SOURCE" --exec "set canary chirp""#).await;
    shell(r#"ledgerline backup stop -C "$SOURCE""#).await;
    let output = shell(drill).await;
    assert!(output.contains("Restored all keys") && output.contains("chirp"), "{output}");
}

async fn make_bucket(address: &str) {
    let mut socket = loop {
        match TcpStream::connect(address).await {
            Ok(socket) => break socket,
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    };
    let request = format!("PUT /vault HTTP/1.0\r\nHost: {address}\r\nContent-Length: 0\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.contains(" 200 "), "{response}");
}
