//! Exports that are interrupted, slow, damaged, or saved by an editor.

use std::{fs, time::Duration};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Fixture, Outcome, eventually, snapshot, standby::standby_of};

struct Desk {
    fixture: Fixture,
    dir: TempDir,
}

impl Desk {
    async fn new() -> Self {
        let fixture = Fixture::start(|_| {}).await;
        fixture.shell("set a/1 one; set a/2 two; set b three").await.output();
        Self { fixture, dir: TempDir::new().unwrap() }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.dir.path().display())
    }

    async fn export(&self, name: &str, more: &[&str]) -> Outcome {
        self.fixture.run(&[&["export", "--to", &self.path(name)], more].concat()).await
    }

    async fn import(&self, name: &str, more: &[&str]) -> Outcome {
        self.fixture.run(&[&["import", "--from", &self.path(name)], more].concat()).await
    }

    /// Leaves `out` as an export of `a/` does that is killed after its only part.
    async fn interrupt_an_export(&self) {
        self.fixture.run(&["snapshot", "create", "own", "--prefix", "a/"]).await.output();
        self.export("out", &["--snapshot", "own"]).await.output();
        let path = self.path("out/_export.json");
        let mut contents: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        contents["written"] = json!([[0, contents["totals"].take()]]);
        contents["owns_snapshot"] = true.into();
        fs::write(path, contents.to_string()).unwrap();
    }
}

#[tokio::test]
async fn an_export_of_all_keys_does_not_go_on_with_one_of_a_prefix() {
    let desk = Desk::new().await;
    desk.interrupt_an_export().await;
    desk.export("out", &[]).await.fails_with(&["it is of the keys", "a/"]);
}

#[tokio::test]
async fn a_resumed_export_writes_a_part_again_that_has_lost_rows() {
    let desk = Desk::new().await;
    desk.interrupt_an_export().await;
    fs::write(desk.path("out/part-000000.jsonl"), "").unwrap();
    let said = desk.export("out", &["--prefix", "a/"]).await.output();
    assert!(said.contains("Exported 2 rows of the keys"), "{said}");
}

#[tokio::test]
async fn an_export_goes_on_at_the_site_that_has_its_snapshot_after_a_switchover() {
    let desk = Desk::new().await;
    let west = standby_of(&desk.fixture).await;
    desk.interrupt_an_export().await;
    west.run(&["standby", "switchover"]).await.output();
    west.run(&["snapshot", "create", "own"]).await.output();
    fs::write(desk.path("out/part-000000.jsonl"), "").unwrap();
    let said = desk.export("out", &["--prefix", "a/"]).await.output();
    assert!(said.contains("Exported 2 rows of the keys"), "{said}");
}

#[tokio::test]
async fn an_export_does_not_go_on_with_a_version_that_a_failover_has_dropped() {
    let mut desk = Desk::new().await;
    let mut west = standby_of(&desk.fixture).await;
    (0..3).for_each(|node| west.cluster.node(node).kill());
    desk.interrupt_an_export().await;
    (0..3).for_each(|node| desk.fixture.cluster.node(node).kill());
    eventually(west.cluster.restart_all()).await.unwrap();
    west.run(&["standby", "failover", "--yes"]).await.output();
    eventually(desk.fixture.cluster.restart_all()).await.unwrap();
    eventually(async {
        while !desk.fixture.run(&["standby", "status"]).await.stdout.contains("has stopped") {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    desk.export("out", &["--prefix", "a/"]).await.fails_with(&["a failover has dropped"]);
}

/// Known issue: switchover-breaks-export.
#[tokio::test]
#[should_panic(expected = "the export does not go on")]
async fn an_export_goes_on_after_a_switchover_with_the_new_primarys_file() {
    let desk = Desk::new().await;
    let west = standby_of(&desk.fixture).await;
    desk.interrupt_an_export().await;
    west.run(&["standby", "switchover"]).await.output();
    let said = west.run(&["export", "--to", &desk.path("out"), "--prefix", "a/"]).await;
    assert!(!said.stderr.contains("remove it to begin anew"), "the export does not go on");
    said.output();
}

#[tokio::test]
async fn a_running_export_renews_its_snapshot() {
    let desk = Desk::new().await;
    desk.interrupt_an_export().await;
    // The export waits at this pipe, which nobody writes.
    let part = desk.path("out/part-000000.jsonl");
    fs::remove_file(&part).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(part).status().unwrap().success());
    let database = desk.fixture.cluster.database();
    let renewed = async || database.snapshot("own").await.unwrap().record().renewed;
    let before = renewed().await;
    let renewal = async {
        while renewed().await == before {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        outcome = desk.export("out", &["--prefix", "a/"]) => panic!("{outcome:?}"),
        () = renewal => {}
    }
}

#[tokio::test]
async fn an_export_that_an_editor_has_saved_is_loaded() {
    let desk = Desk::new().await;
    let (_, rows) = snapshot(desk.fixture.cluster.database()).await;
    desk.export("out.jsonl", &[]).await.output();
    for path in ["out.jsonl", "out.jsonl.export.json"].map(|name| desk.path(name)) {
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        fs::write(path, format!("\u{feff}{text}\r\n")).unwrap();
    }
    desk.import("out.jsonl", &["--overwrite"]).await.output();
    assert_eq!(snapshot(desk.fixture.cluster.database()).await.1, rows);
}

#[tokio::test]
async fn no_flipped_bit_in_the_header_of_a_parquet_page_makes_an_import_panic() {
    let desk = Desk::new().await;
    let sets = String::from_iter((0..256).map(|row| format!("set notes/{row:05} xx; ")));
    desk.fixture.shell(&format!("begin; {sets}commit")).await.output();
    desk.export("out.parquet", &["--prefix", "notes/"]).await.output();
    let whole = fs::read(desk.path("out.parquet")).unwrap();
    for bit in 4 * 8..24 * 8 {
        let mut damaged = whole.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(desk.path("out.parquet"), damaged).unwrap();
        let Outcome { stderr, .. } = desk.import("out.parquet", &[]).await;
        assert!(stderr.contains("nothing was written") && !stderr.contains("panicked"), "{stderr}");
    }
}

#[tokio::test]
async fn a_leap_of_the_versions_does_not_backdate_the_export_of_a_snapshot() {
    let desk = Desk::new().await;
    let database = desk.fixture.cluster.database();
    let began = database.runtime().unix_time().as_secs();
    desk.fixture.run(&["snapshot", "create", "own"]).await.output();
    let taken = database.snapshot("own").await.unwrap().version();
    database.advance_version_past(taken.plus(1 << 40)).await.unwrap();
    desk.export("out", &["--snapshot", "own"]).await.output();
    let contents = fs::read(desk.path("out/_export.json")).unwrap();
    let dated = serde_json::from_slice::<Value>(&contents).unwrap()["unix_seconds"].as_u64();
    assert!(dated > Some(began - 60), "{dated:?} is before {began}");
}
