//! Snapshots and exports, by the commands.

use std::{fs, time::Duration};

use ledgerline_client::KeyRange;
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{Fixture, eventually, fill, snapshot};

fn copies_on_disk(fixture: &Fixture, node: usize) -> usize {
    fs::read_dir(fixture.cluster.plan().data_dir(node).join("storage/snapshots"))
        .map_or(0, Iterator::count)
}

#[tokio::test]
async fn a_snapshot_outlasts_its_rows_a_restart_and_two_machines() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    fill(fixture.cluster.database(), "bulk/", 4).await;
    fixture.shell("set a old").await.output();
    let (_, rows) = snapshot(fixture.cluster.database()).await;
    let created =
        fixture.run(&["snapshot", "create", "audit", "--keep", "1h", "--json"]).await.output();
    let version = serde_json::from_str::<Value>(&created).unwrap()["version"].clone();
    let script =
        "clearrange b c; set a new; snapshot audit; get a; present; get a; snapshot; get a";
    let output = fixture.shell(script).await.output();
    assert!(
        output.starts_with(&format!("reading at version {version}\nold\nnew\n"))
            && output.ends_with("new\n")
    );
    fixture.shell("snapshot audit; set a b").await.fails_with(&["only for reading"]);
    fixture.run(&["snapshot", "create", "audit"]).await.fails_with(&["`audit` exists already"]);
    fixture.run(&["snapshot", "delete", "other"]).await.fails_with(&["no snapshot `other`"]);
    let list = async |fixture: &Fixture| {
        serde_json::from_str::<Vec<Value>>(
            &fixture.run(&["snapshot", "list", "--json"]).await.output(),
        )
        .unwrap()
    };
    eventually(async {
        while list(&fixture).await[0]["disk_bytes"] == 0
            || (0..5).map(|it| copies_on_disk(&fixture, it)).sum::<usize>() < 3
        {
            fixture.shell("snapshot audit; get a").await.output();
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    assert!(fixture.run(&["status"]).await.output().contains(&format!("audit: version {version}")));

    eventually(fixture.cluster.wait_for_full_strength()).await;
    let keepers = Vec::from_iter((0..5).filter(|node| copies_on_disk(&fixture, *node) > 0));
    fixture.cluster.restart(keepers[2]).await.unwrap();
    eventually(fixture.cluster.wait_for_full_strength()).await;
    keepers[..2].iter().for_each(|node| fixture.cluster.node(*node).kill());
    let audit = eventually(fixture.cluster.database().snapshot("audit")).await.unwrap();
    assert!(eventually(audit.begin().get_range(KeyRange::USER)).await.unwrap().rows == rows);

    fixture.run(&["snapshot", "delete", "audit"]).await.output();
    assert!(list(&fixture).await.is_empty());
    eventually(async {
        while copies_on_disk(&fixture, keepers[2]) > 0 {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    fixture.shell("snapshot audit").await.fails_with(&["`audit` was deleted"]);
}

#[tokio::test]
async fn an_export_goes_on_after_an_interruption_and_is_loaded_only_if_it_is_whole() {
    let (fixture, dir) = (Fixture::start(|_| {}).await, TempDir::new().unwrap());
    let (database, path) =
        (fixture.cluster.database(), |name: &str| format!("{}/{name}", dir.path().display()));
    fill(database, "bulk/", 20).await;
    fixture.shell(r#"set "" ""; set "\xfe\x00\\x41\"" "\xff\né\\""#).await.output();
    let (_, rows) = snapshot(database).await;
    let export = async |name: &str, more: &[&str]| {
        fixture.run(&[&["export", "--to", &path(name)], more].concat()).await
    };
    let load =
        async |name: &str| fixture.run(&["import", "--from", &path(name), "--overwrite"]).await;
    export("one.parquet", &[]).await.output();
    export("one.jsonl", &[]).await.output();
    assert!(
        export("none.parquet", &["--prefix", "none"]).await.output().contains("Exported 0 rows")
    );
    assert_eq!(fixture.run(&["snapshot", "list"]).await.output(), "There are no snapshots.\n");
    export("one.jsonl", &[]).await.fails_with(&["exists already"]);
    export("own.jsonl", &["--snapshot", "typo"]).await.fails_with(&["there is no snapshot"]);
    fs::write(path("own.jsonl"), "not an export").unwrap();
    export("own.jsonl", &[]).await.fails_with(&["exists already"]);
    export("", &[]).await.fails_with(&["is not empty"]);

    fixture.run(&["snapshot", "create", "s"]).await.output();
    fixture.shell("clearrange bulk/5 bulk/6; set later 1").await.output();
    export("folder", &["--snapshot", "s"]).await.output();
    let mut contents: Value =
        serde_json::from_slice(&fs::read(path("folder/_export.json")).unwrap()).unwrap();
    contents["totals"].take();
    fs::write(path("folder/_export.json"), contents.to_string()).unwrap();
    fs::rename(path("folder/part-000001.jsonl"), path("folder/part-000001.jsonl.unfinished"))
        .unwrap();
    load("folder").await.fails_with(&["has not finished"]);
    export("folder", &["--snapshot", "s", "--prefix", "b"])
        .await
        .fails_with(&["it is of the keys"]);
    export("folder", &["--snapshot", "s"]).await.output();
    for name in ["folder", "one.parquet", "one.jsonl", "none.parquet"] {
        load(name).await.output();
        assert!(snapshot(database).await.1 == rows, "{name} has other rows");
    }

    let text = fs::read_to_string(path("one.jsonl")).unwrap();
    fs::write(path("one.jsonl"), text.replacen("7.0 ", "7.1 ", 1)).unwrap();
    fs::File::options().write(true).open(path("one.parquet")).unwrap().set_len(1000).unwrap();
    fs::remove_file(path("folder/part-000000.jsonl")).unwrap();
    for name in ["folder", "one.parquet", "one.jsonl"] {
        let outcome = load(name).await;
        assert!(!outcome.success && outcome.stderr.contains("nothing was written"), "{outcome:#?}");
    }
    assert!(snapshot(database).await.1 == rows);
}
