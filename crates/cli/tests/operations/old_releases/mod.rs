//! Data folders, backups and exports that the real builds of old releases wrote. `scripts/write-old-data` and
//! `scripts/write-old-exports` made the archives, and say what is in them. They are never changed.

mod writer;

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use ledgerline_cli::local::Plan;
use ledgerline_client::{Database, KeyRange};
use ledgerline_protocol::{ClusterFile, codec::PROTOCOL_VERSION_MIN};
use serde_json::Value;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{Fixture, LEDGERLINE, command, eventually, finish, upgrade::files_under};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/old_releases");
/// The backup's URL, as the cluster has stored it. Every process runs in the unpacked folder.
const BACKUP: &str = "file:///proc/self/cwd/backup";

struct OldCluster {
    nodes: Vec<Child>,
    plan: Plan,
    _dir: TempDir,
    _addresses: fs::File,
}

impl OldCluster {
    async fn unpack(name: &str) -> Self {
        let _addresses = lock_addresses(name).await;
        let dir = TempDir::new().unwrap();
        unpack_into(&dir, name).await;
        let plan = Plan::for_test(LEDGERLINE, dir.path());
        let file: ClusterFile =
            fs::read_to_string(plan.nodes_cluster_file()).unwrap().parse().unwrap();
        let host = file.seeds[0].as_str().split(':').next().unwrap().parse().unwrap();
        let (nodes, node_arguments) = (file.seeds.len(), vec!["--shard-size=400kB".into()]);
        let plan = Plan { host, nodes, pipeline_nodes: nodes - 3, node_arguments, ..plan };
        Self { nodes: Vec::new(), plan, _dir: dir, _addresses }
    }

    /// Older archives lack some parts.
    fn has(&self, name: &str) -> bool {
        self.plan.dir.join("expected").join(name).exists()
    }

    fn expected(&self, name: &str) -> String {
        fs::read_to_string(self.plan.dir.join("expected").join(name)).unwrap()
    }

    /// Kills the nodes that run, and starts all.
    async fn restart(&mut self) -> Database {
        self.kill().await;
        let start = |index| {
            let log = fs::File::create(self.plan.log_file(index)).unwrap();
            let mut node = command(&self.plan.argv(index)[1..]);
            node.current_dir(&self.plan.dir).stderr(Stdio::from(log)).spawn().unwrap()
        };
        self.nodes = (0..self.plan.nodes).map(start).collect();
        self.run(&["status", "--wait"]).await;
        Database::open(self.plan.nodes_cluster_file()).unwrap()
    }

    async fn kill(&mut self) {
        for mut node in self.nodes.drain(..) {
            node.kill().await.unwrap();
        }
    }

    async fn run(&self, arguments: &[&str]) -> String {
        self.run_on(self.plan.nodes_cluster_file(), arguments).await
    }

    async fn run_on(&self, cluster_file: PathBuf, arguments: &[&str]) -> String {
        let mut command = command(arguments);
        command.current_dir(&self.plan.dir).env("LEDGERLINE_CLUSTER", cluster_file);
        finish(command).await.output()
    }

    /// Restores the backup into `target`, and lists its rows.
    async fn restore(&self, target: &Fixture, arguments: &[&str]) -> String {
        let restore = [&["restore", "--overwrite", "--from", BACKUP], arguments].concat();
        self.run_on(target.cluster.cluster_file(), &restore).await;
        eventually(writer::list_rows(target.cluster.database())).await
    }
}

impl Drop for OldCluster {
    fn drop(&mut self) {
        for index in (0..self.plan.nodes).filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.plan.log_file(index)).unwrap_or_default();
            eprintln!("node {index}:\n{log}");
        }
    }
}

async fn unpack_into(dir: &TempDir, name: &str) {
    let mut tar = Command::new("tar");
    tar.arg("-xJf").arg(Path::new(ARCHIVES).join(format!("{name}.tar.xz"))).current_dir(dir);
    finish(tar).await.output();
}

/// Folders name their nodes' addresses, so one test on this machine at a time can run them.
pub(super) async fn lock_addresses(name: &str) -> fs::File {
    let path = env::temp_dir().join(format!("ledgerline-test-{name}.lock"));
    let file = fs::File::open(&path).or_else(|_| fs::File::create(&path)).unwrap();
    tokio::task::spawn_blocking(move || file.lock().map(|()| file)).await.unwrap().unwrap()
}

#[track_caller]
fn assert_same(found: &str, expected: &str, what: &str) {
    let difference = found.lines().zip(expected.lines()).find(|(one, other)| one != other);
    let (found_line, expected_line) = difference.unwrap_or_default();
    assert!(found == expected, "{what} differ: {found_line:.200} is not {expected_line:.200}");
}

/// The mutations in the output of `ledgerline changes`.
fn mutations(output: &str) -> Vec<Value> {
    let lines = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    lines.filter(|line| line.get("through").is_none()).collect()
}

/// So the rows of the load can only come from a recovery of the old logs.
fn check_only_logs_have_the_load(plan: &Plan) {
    let files = BTreeMap::from_iter((0..plan.nodes).flat_map(|it| files_under(&plan.data_dir(it))));
    let is_in = |part: &str, text: &str| {
        let mut within = files.iter().filter(|(path, _)| path.to_str().unwrap().contains(part));
        within.any(|(_, bytes)| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
    };
    let value = format!("<{}", writer::LOAD);
    assert!(is_in("/log-", &value) && !is_in("/storage/", &value));
    assert!(is_in("/storage/", "of round 0"), "values cannot be seen in the stores' files");
}

/// All that the load must have left: whole commits, which are the `acknowledged` ones and at most one more of each client.
async fn rows_of_load(database: &Database, acknowledged: &str) -> String {
    let mut rows = Vec::new();
    for client in 0..writer::LOAD_CLIENTS {
        let key = format!("{}{client}", writer::LOAD);
        let counter = eventually(database.run(|tx| tx.get(&key))).await.unwrap();
        let count = counter.as_ref().map_or(0, |it| u64::from_le_bytes(it[..].try_into().unwrap()));
        let own = acknowledged.lines().filter(|line| line.starts_with(&format!("{client} ")));
        let least = own.count() as u64;
        assert!((least..=least + 1).contains(&count), "client {client}: {count} of {least}");
        rows.extend(counter.map(|counter| (key.into(), counter)));
        let written = (0..count).flat_map(|number| writer::load_rows(client, number));
        rows.extend(written.map(|(key, value)| (key.into(), value.into())));
    }
    writer::lines(rows)
}

async fn check_opens(name: &str) {
    let (mut old, target) = (OldCluster::unpack(name).await, Fixture::start(|_| {}).await);
    let (backed_up, version) = (old.expected("backup-rows"), old.expected("backup-version"));
    let as_of_then = ["--version", version.trim()];
    assert_same(&old.restore(&target, &as_of_then).await, &backed_up, "rows of the old backup");

    let load = old.has("acknowledged").then(|| old.expected("acknowledged"));
    if load.is_some() {
        check_only_logs_have_the_load(&old.plan);
    }

    let database = old.restart().await;
    let rows = eventually(writer::list_rows(&database)).await;
    let (loaded, others): (String, String) =
        rows.split_inclusive('\n').partition(|row| row.starts_with(writer::LOAD));
    assert_same(&others, &old.expected("rows"), "rows");
    assert_same(&loaded, &rows_of_load(&database, &load.unwrap_or_default()).await, "the load");
    if old.has("status") && old.expected("status").contains(r#""kept""#) {
        let snapshot = eventually(database.snapshot("kept")).await;
        let rows = eventually(snapshot.unwrap().begin().get_range(KeyRange::USER)).await;
        assert_same(&writer::lines(rows.unwrap().rows), &backed_up, "rows of the snapshot");
        // One copy shares the files that were damaged for the quarantine, which `check` would report.
        if name.ends_with("recovered") {
            old.run(&["snapshot", "delete", "kept"]).await;
        }
    }
    let records = eventually(writer::list_records(&database)).await;
    assert_same(&records, &old.expected("records"), "records");
    let status: Value = serde_json::from_str(&old.run(&["status", "--json"]).await).unwrap();
    assert_eq!(status["cluster_version"], PROTOCOL_VERSION_MIN);

    let (position, last) = (old.expected("position"), old.expected("last-version"));
    let changes = old.run(&["changes", "--after", position.trim(), "--until", last.trim()]).await;
    let expected = mutations(&old.expected("changes"));
    assert!(expected.len() > 100 && mutations(&changes) == expected, "the feed differs");

    eventually(writer::write(&database, 3)).await;
    let rows = eventually(writer::list_rows(&database)).await;
    let records = eventually(writer::list_records(&database)).await;
    assert!(rows.contains("of round 3") && records.contains("round3"));
    let database = old.restart().await;
    assert_same(&eventually(writer::list_rows(&database)).await, &rows, "rows after a restart");
    assert_same(&eventually(writer::list_records(&database)).await, &records, "new records");
    old.run(&["check"]).await;

    old.run(&["backup", "stop"]).await;
    old.kill().await;
    assert_same(&old.restore(&target, &[]).await, &rows, "rows of the backup that went on");
    assert_same(&old.restore(&target, &as_of_then).await, &backed_up, "rows from before");
    for index in 0..old.plan.nodes {
        let quarantine = old.plan.data_dir(index).join("storage/quarantine");
        assert!(!quarantine.exists(), "node {index} has a store in quarantine");
    }
}

#[tokio::test]
async fn a_cluster_of_3cd6cf4_that_was_stopped_goes_on() {
    check_opens("3cd6cf4-stopped").await;
}

#[tokio::test]
async fn a_cluster_of_3cd6cf4_that_was_killed_goes_on() {
    check_opens("3cd6cf4-killed").await;
}

#[tokio::test]
async fn a_cluster_of_7f152596_that_was_stopped_goes_on() {
    check_opens("7f152596-stopped").await;
}

#[tokio::test]
async fn a_cluster_of_7f152596_that_was_killed_goes_on() {
    check_opens("7f152596-killed").await;
}

#[tokio::test]
async fn a_cluster_of_7f152596_goes_on_after_a_forced_recovery_new_addresses_and_a_quarantine() {
    check_opens("7f152596-recovered").await;
}

#[tokio::test]
async fn a_cluster_of_252a0406_that_was_stopped_goes_on() {
    check_opens("252a0406-stopped").await;
}

#[tokio::test]
async fn a_cluster_of_252a0406_that_was_killed_goes_on() {
    check_opens("252a0406-killed").await;
}

#[tokio::test]
async fn a_cluster_of_252a0406_goes_on_after_a_forced_recovery_new_addresses_and_a_quarantine() {
    check_opens("252a0406-recovered").await;
}

#[tokio::test]
async fn a_cluster_of_eca5f8b1_that_was_stopped_goes_on() {
    check_opens("eca5f8b1-stopped").await;
}

#[tokio::test]
async fn a_cluster_of_eca5f8b1_that_was_killed_under_load_goes_on() {
    check_opens("eca5f8b1-killed").await;
}

/// Both teams have chunks of two large commits that were acknowledged, and of a third that never ended.
#[tokio::test]
async fn a_cluster_of_eca5f8b1_with_two_teams_of_logs_that_was_killed_under_load_goes_on() {
    check_opens("eca5f8b1-teams").await;
}

#[tokio::test]
async fn a_cluster_of_eca5f8b1_goes_on_after_a_forced_recovery_new_addresses_and_a_quarantine() {
    check_opens("eca5f8b1-recovered").await;
}

/// No earlier release had `export`.
#[tokio::test]
async fn the_exports_of_252a0406_load_whole() {
    check_exports_load("252a0406").await;
}

#[tokio::test]
async fn the_exports_of_eca5f8b1_load_whole() {
    check_exports_load("eca5f8b1").await;
}

async fn check_exports_load(release: &str) {
    let (dir, target) = (TempDir::new().unwrap(), Fixture::start(|_| {}).await);
    unpack_into(&dir, &format!("{release}-stopped")).await;
    unpack_into(&dir, &format!("{release}-exports")).await;
    let (database, expected) = (target.cluster.database(), dir.path().join("expected"));
    let [rows, records] =
        ["rows", "records"].map(|it| fs::read_to_string(expected.join(it)).unwrap());
    for export in ["jsonl", "parquet", "one.jsonl", "one.parquet"] {
        let path = dir.path().join("exports").join(export);
        target.run(&["import", "--overwrite", "--from", path.to_str().unwrap()]).await.output();
        assert_same(&eventually(writer::list_rows(database)).await, &rows, export);
        assert_same(&eventually(writer::list_records(database)).await, &records, export);
    }
}
